//! Runs a cluster as child processes on loopback, and injects faults.
//!
//! Nodes are ordinary `kenvat node` processes with real sockets, TLS and disks. Each counts as a machine of its own.

mod cluster;
pub mod control_pipe;
mod faults;
mod layout;
mod node_process;
mod replacement;

pub use cluster::{LocalCluster, LocalClusterOptions};
pub use faults::PartitionId;
pub use layout::ADMIN_PROFILE_PATH;
pub use replacement::Replacement;
