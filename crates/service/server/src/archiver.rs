//! The thread that uploads this node's part of the cluster's archive.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use kenvat_backup::BackupStore;
use kenvat_backup::archive::{ArchiveSource, UploadLimits, run_uploader};
use kenvat_protocol::archive::ShardLogs;
use tokio::sync::oneshot;

use crate::mailbox::{Input, Mailbox};
use crate::threads::lower_thread_priority;

/// The compressed log of one worker that may wait for the store.
const QUEUED_BYTES_PER_WORKER: u32 = 64 << 20;
const WORKERS_PER_BASE: usize = 4;

struct WorkerSource<'a> {
    mailbox: &'a Mailbox,
    spool_directory: PathBuf,
}

impl ArchiveSource for WorkerSource<'_> {
    async fn call_logs<T: Send + 'static>(&self, call: impl FnOnce(&mut dyn ShardLogs) -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.mailbox.send(Input::Call(Box::new(|worker| _ = sender.send(call(worker)))));
        match result.await {
            Ok(result) => result,
            // The worker has failed, which ends the process.
            Err(_) => std::future::pending().await,
        }
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn open_store(&self, location: &str) -> Result<Rc<BackupStore>> {
        BackupStore::open(location).map(Rc::new)
    }

    fn open_spool(&self) -> Result<Rc<BackupStore>> {
        BackupStore::create(self.spool_directory.to_str().context("the data directory's path is not UTF-8")?)
            .map(Rc::new)
    }
}

/// Compression and file access run on the runtime's further threads, which inherit the priority and exist only while there is an archive.
pub(crate) fn run_archiver(workers: &[Mailbox], data_directory: &Path) -> Result<()> {
    lower_thread_priority();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("archive-jobs").build()?;
    let max_queued_bytes = QUEUED_BYTES_PER_WORKER.saturating_mul(workers.len() as u32);
    let limits = UploadLimits::new(max_queued_bytes, workers.len().div_ceil(WORKERS_PER_BASE));
    let sources = Vec::from_iter(workers.iter().enumerate().map(|(index, mailbox)| WorkerSource {
        mailbox,
        spool_directory: data_directory.join(format!("archive-spool/{index}")),
    }));
    runtime.block_on(join_all(sources.iter().map(|source| run_uploader(source, &limits))));
    Ok(())
}
