//! JSON lines between a supervised node and its parent process, over the node's standard input and output.
//!
//! Only the process that starts `kenvat node --supervised` holds this pipe, so no network client can inject a fault.

use std::io::{self, BufRead, Write};
use std::time::Duration;

use kenvat_protocol::NodeId;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// From the parent: the complete set of faults, which replaces the previous set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultSettings {
    /// Frames to these nodes are lost.
    pub blocked_nodes: Vec<NodeId>,
    /// Is added to every sync of a file or directory.
    pub sync_delay: Duration,
    /// Is added to the wall clock.
    pub clock_offset_us: i64,
    /// Replaces the available and the total bytes that the disk reports.
    pub disk_space: Option<(u64, u64)>,
}

/// From the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeEvent {
    Ready(NodeId),
    /// Acknowledges one [`FaultSettings`].
    FaultsApplied,
}

pub fn write_record(mut pipe: impl Write, record: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(record)?;
    line.push(b'\n');
    pipe.write_all(&line)?;
    pipe.flush()
}

/// Yields records until the pipe closes or carries something else.
pub fn read_records<T: DeserializeOwned>(pipe: impl BufRead) -> impl Iterator<Item = T> {
    pipe.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

/// Makes the kernel kill this process, even while it is paused, when the thread that started it ends.
pub fn bind_lifetime_to_parent() -> io::Result<()> {
    Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
}
