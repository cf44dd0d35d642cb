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

/// Marks the directory if `error` says that this process is superseded, or was resumed from a snapshot.
pub(crate) fn record_exit(data_directory: &Path, error: &Error) {
    if let Some(reason @ (WorkerError::Superseded(_) | WorkerError::ResumedFromSnapshot(_))) = error.downcast_ref()
        && let Err(error) = write_private_file(&data_directory.join(MARKER_FILE), format!("{reason}\n").as_bytes())
    {
        warn!(error = format!("{error:#}"), "cannot mark the data directory as superseded");
    }
}
