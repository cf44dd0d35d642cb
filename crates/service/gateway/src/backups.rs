//! Backups that this node makes for the administrator, under its configured `http.backup_location`.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kenvat_backup::{BackupOptions, BackupStore, Progress, Summary, create_backup};
use kenvat_client::Operator;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, oneshot};

use crate::SharedState;
use crate::administration::Administrator;
use crate::error::{ApiError, ApiResult};
use crate::extract::Checked;

const MAX_NAME_BYTES: usize = 128;
/// A stalled store keeps this many threads blocked.
const MAX_READER_COUNT: usize = 8;
/// Longer than the retries of an object store's client.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Backups {
    location: Option<String>,
    /// Only the store says whether a backup is complete, because it may have been moved, or written by another node.
    last_job: Mutex<Option<Arc<Job>>>,
    reader_permits: Arc<Semaphore>,
}

struct Job {
    /// Tells this job's failure from that of an earlier one with the same name on another node.
    id: String,
    name: String,
    progress: Progress,
    result: Mutex<Option<Result<(), String>>>,
}

impl Job {
    fn is_running(&self) -> bool {
        self.result.lock().is_none()
    }

    fn describe_progress(&self) -> Json<Value> {
        let (copied_bytes, total_bytes) = (self.progress.copied_bytes(), self.progress.total_bytes());
        Json(json!({ "state": "running", "job_id": self.id, "copied_bytes": copied_bytes, "total_bytes": total_bytes }))
    }

    /// Runs on a thread of its own, so that its checksums delay no request.
    fn run(&self, operator: &Operator, location: &str) -> anyhow::Result<Summary> {
        let (store, options) = (BackupStore::create(location)?, BackupOptions::default());
        Ok(block_on(create_backup(operator, &store, &options, &self.progress))?.to_summary())
    }
}

impl Backups {
    pub fn new(location: Option<String>) -> Self {
        Self { location, last_job: Mutex::default(), reader_permits: Arc::new(Semaphore::new(MAX_READER_COUNT)) }
    }

    fn find_job(&self, name: &str) -> Option<Arc<Job>> {
        self.last_job.lock().clone().filter(|job| job.name == name)
    }

    /// Returns `None` if `location` holds no complete backup. The read has a thread of its own, which may block for good
    /// without delaying other requests or the exit of the process.
    async fn read_summary(&self, location: &str) -> Result<Option<Summary>, String> {
        let read_on_thread = async {
            let permit = self.reader_permits.clone().acquire_owned().await?;
            let ((sender, receiver), location) = (oneshot::channel(), location.to_owned());
            thread::Builder::new().name("backup-reader".to_owned()).spawn(move || {
                let _permit = permit;
                let store = BackupStore::open_if_present(&location);
                _ = sender
                    .send(store.and_then(|store| store.map_or(Ok(None), |store| block_on(store.find_manifest()))));
            })?;
            receiver.await?
        };
        match tokio::time::timeout(READ_TIMEOUT, read_on_thread).await {
            Ok(Ok(manifest)) => Ok(manifest.map(|manifest| manifest.to_summary())),
            Ok(Err(error)) => Err(format!("{error:#}")),
            Err(_) => Err(format!("{location} gave no answer within {READ_TIMEOUT:?}")),
        }
    }

    /// A name is one path component, so that the administrator token cannot write elsewhere on the node.
    fn resolve_name(&self, name: &str) -> ApiResult<String> {
        let is_valid = name.len() <= MAX_NAME_BYTES
            && name.starts_with(|character: char| character.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !is_valid {
            return Err(ApiError::new_invalid_request(format!(
                "a backup's name has at most {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', and starts with a letter or digit"
            )));
        }
        let location = self.location.as_ref();
        let location = location.ok_or_else(|| ApiError::new_not_found("this node has no http.backup_location"))?;
        Ok(format!("{}/{name}", location.trim_end_matches('/')))
    }
}

/// Starts the backup, unless it is running here or is complete.
pub async fn start_backup(
    State(state): State<SharedState>,
    Administrator(operator): Administrator,
    Checked(Path(name)): Checked<Path<String>>,
) -> ApiResult<Json<Value>> {
    let location = state.backups.resolve_name(&name)?;
    if let Some(job) = state.backups.find_job(&name).filter(|job| job.is_running()) {
        return Ok(job.describe_progress());
    }
    if let Some(summary) = state.backups.read_summary(&location).await.map_err(ApiError::new_unavailable)? {
        return Ok(describe_complete_backup(&summary));
    }
    let mut last_job = state.backups.last_job.lock();
    match last_job.as_ref().filter(|job| job.is_running()) {
        Some(job) if job.name == name => return Ok(job.describe_progress()),
        Some(job) => {
            let message = format!("this node is making backup {}", job.name);
            return Err(ApiError::new_refusal(StatusCode::CONFLICT, "Conflict", message));
        }
        None => {}
    }
    let id = format!("{:016x}", rand::random::<u64>());
    let job = Arc::new(Job { id, name, progress: Progress::default(), result: Mutex::default() });
    let (running_job, response) = (job.clone(), job.describe_progress());
    let run_job = move || {
        let result = running_job.run(&operator, &location).map_err(|error| format!("{error:#}"));
        tracing::info!(location, ?result, "a backup has ended");
        *running_job.result.lock() = Some(result.map(drop));
    };
    thread::Builder::new().name("backup".to_owned()).spawn(run_job).map_err(ApiError::new_unavailable)?;
    *last_job = Some(job);
    Ok(response)
}

pub async fn get_backup(
    State(state): State<SharedState>,
    _: Administrator,
    Checked(Path(name)): Checked<Path<String>>,
) -> ApiResult<Json<Value>> {
    let location = state.backups.resolve_name(&name)?;
    let job = state.backups.find_job(&name);
    if let Some(job) = job.as_ref().filter(|job| job.is_running()) {
        return Ok(job.describe_progress());
    }
    let failure = job.and_then(|job| Some((job.id.clone(), job.result.lock().clone()?.err()?)));
    match (state.backups.read_summary(&location).await, failure) {
        (Ok(Some(summary)), _) => Ok(describe_complete_backup(&summary)),
        (Ok(None), Some((id, message))) => Ok(Json(json!({ "state": "failed", "job_id": id, "message": message }))),
        (Ok(None), None) => Err(ApiError::new_not_found(format!("{location} holds no complete backup"))),
        (Err(error), None) => Err(ApiError::new_unavailable(error)),
        // The manifest of a failed job may have been written all the same.
        (Err(error), Some((_, message))) => {
            Err(ApiError::new_unavailable(format!("{error}; this node's last attempt ended with: {message}")))
        }
    }
}

fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

fn describe_complete_backup(summary: &Summary) -> Json<Value> {
    Json(json!({ "state": "complete", "backup": summary }))
}
