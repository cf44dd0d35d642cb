//! One worker of a node, as a sans-IO state machine.
//!
//! A [`Worker`] joins storage, replication, the kernels of the shards that it leads, and routing. The server and the
//! simulator drive the same code: they pass in frames, disk completions and the time, call [`Worker::advance`], and
//! carry out the frames, kernel jobs and disk jobs that result.

mod clients;
mod cluster_clock;
mod control_leader;
mod cut_clock;
mod elections;
mod frame;
mod liveness;
mod options;
mod recurrence;
mod rounds;
mod routing;
mod worker;

pub use kenvat_control::{ControlOptions, create_founding_map};
pub use kenvat_kernel::{JobLane, JobQueues};
pub use liveness::{HostProbe, MonitorEvent, NodeMonitor};
pub use options::{RoutingOptions, WorkerOptions};
pub use recurrence::Recurrence;
pub use rounds::Round;
pub use worker::{
    KernelCompletion, KernelJob, MAX_KERNEL_THREAD_COUNT, Worker, WorkerConfig, WorkerError, read_stored_map,
};

use kenvat_protocol::{ConnectionId, WorkerId};

/// Receives a worker's frames. It may drop any of them.
pub trait FrameSink {
    fn send_peer_frame(&mut self, to: WorkerId, frame: &[u8]);
    fn send_client_frame(&mut self, to: ConnectionId, frame: &[u8]);
    /// Closes the connection after its frames are sent.
    fn close_client(&mut self, connection: ConnectionId);
}
