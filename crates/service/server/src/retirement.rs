//! Opens a stopped node's data directory for a salvage, and keeps that node from starting again.
//!
//! A node that ran after its replicas were copied could confirm turns that the salvage lacks.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kenvat_protocol::{NodeId, WorkerId};
use kenvat_storage::{FileSystem, OsFileSystem};

const MARKER_FILE: &str = "retired";

/// Holds the lock of the directory.
pub struct RetiredDirectory {
    pub cluster_id: String,
    /// Their directories are read-only.
    pub workers: Vec<(WorkerId, OsFileSystem)>,
    /// Why the marker is missing, as on a failing or read-only disk.
    pub marker_error: Option<io::Error>,
    _root: OsFileSystem,
}

pub(crate) fn check_marker(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(MARKER_FILE);
    ensure!(
        !path.exists(),
        "`kenvat backup collect` has retired this data directory; start the node with an empty one, or delete {} if no \
         salvage of this cluster will be used",
        path.display()
    );
    Ok(())
}

/// Needs neither the identity file nor a token: the names of the workers' directories say whose they are.
pub fn retire_data_directory(path: &Path) -> Result<RetiredDirectory> {
    let root = OsFileSystem::open_read_only(path).map_err(|error| {
        let hint = if error.kind() == io::ErrorKind::ResourceBusy { "; stop its node first" } else { "" };
        anyhow::anyhow!("cannot open the data directory {error}{hint}")
    })?;
    let mut names = root.list_files().with_context(|| format!("cannot list {}", path.display()))?;
    names.sort();
    let workers = Vec::from_iter(names.iter().filter_map(|name| Some((name, parse_worker_name(name)?))));
    let &(_, (cluster_id, first_worker)) = workers.first().with_context(|| {
        format!(
            "{} has no replicas; if that node's data is lost, name it in `kenvat backup salvage --without`",
            path.display()
        )
    })?;
    ensure!(
        workers.iter().all(|&(_, (id, worker))| (id, worker.node()) == (cluster_id, first_worker.node())),
        "{} has the directories of several nodes; move each node's into a directory of its own",
        path.display()
    );
    let open_worker =
        |&(name, (_, worker)): &(&String, _)| Ok((worker, OsFileSystem::open_read_only(path.join(name))?));
    Ok(RetiredDirectory {
        cluster_id: cluster_id.to_owned(),
        workers: workers.iter().map(open_worker).collect::<io::Result<_>>()?,
        // An empty file needs no free block.
        marker_error: File::create(path.join(MARKER_FILE)).and_then(|_| root.sync_directory()).err(),
        _root: root,
    })
}

/// Returns the cluster id and the worker in a name of the form `worker-CLUSTER-NODE.INDEX`.
fn parse_worker_name(name: &str) -> Option<(&str, WorkerId)> {
    let (cluster_id, worker) = name.strip_prefix("worker-")?.split_once('-')?;
    let (node, index) = worker.split_once('.')?;
    Some((cluster_id, WorkerId::new(NodeId(node.parse::<u16>().ok()?.into()), index.parse().ok()?)))
}
