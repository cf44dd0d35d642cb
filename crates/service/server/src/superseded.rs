//! Keeps a superseded data directory from starting again, as a service manager would make it do.
//!
//! Without the marker, a replaced directory would take over whenever the other process restarts, and that of a resumed
//! snapshot would bring its diverged log.

use std::fs;
use std::path::Path;

use anyhow::{Error, Result, ensure};
use kenvat_node::WorkerError;
use tracing::warn;

use crate::data_directory::write_private_file;

const MARKER_FILE: &str = "superseded";
/// Outlasts the marker, so that the start after an operator has deleted that takes the node's address back.
const DISPLACED_FILE: &str = "displaced";

pub(crate) fn check_marker(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(MARKER_FILE);
    ensure!(
        !path.exists(),
        "this data directory is superseded; {} records why its last process exited: {}",
        path.display(),
        fs::read_to_string(&path).unwrap_or_default().trim()
    );
    Ok(())
}

pub(crate) fn is_displaced(data_directory: &Path) -> bool {
    data_directory.join(DISPLACED_FILE).exists()
}

/// Records that the cluster map has this directory's address again.
pub(crate) fn clear_displacement(data_directory: &Path) {
    if is_displaced(data_directory)
        && let Err(error) = fs::remove_file(data_directory.join(DISPLACED_FILE))
    {
        warn!(%error, "cannot remove the file {DISPLACED_FILE} from the data directory");
    }
}

/// Marks the directory if `error` says that another process has taken over, or that this one was resumed from a snapshot.
pub(crate) fn record_exit(data_directory: &Path, error: &Error) {
    // The marker comes first, since the other file alone would let the directory take over.
    let file_names: &[&str] = match error.downcast_ref() {
        Some(WorkerError::Superseded(_) | WorkerError::Moved { .. }) => &[MARKER_FILE, DISPLACED_FILE],
        Some(WorkerError::ResumedFromSnapshot(_)) => &[MARKER_FILE],
        _ => &[],
    };
    let reason = format!("{}\n", error.root_cause());
    let write_file = |name| write_private_file(&data_directory.join(name), reason.as_bytes());
    if let Err(error) = file_names.iter().try_for_each(write_file) {
        warn!(error = format!("{error:#}"), "cannot mark the data directory as superseded");
    }
}
