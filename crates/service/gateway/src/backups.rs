//! Backups that this node makes for the administrator, under its configured `http.backup_location`.

use std::sync::Arc;
use std::thread;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kenvat_backup::{BackupOptions, BackupStore, Progress, Summary, create_backup};
use kenvat_client::Operator;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::SharedState;
use crate::administration::Administrator;
use crate::error::{ApiError, ApiResult};
use crate::extract::Checked;

const MAX_NAME_BYTES: usize = 128;

pub struct Backups {
    location: Option<String>,
    last_job: Mutex<Option<Arc<Job>>>,
}

struct Job {
    name: String,
    progress: Progress,
    result: Mutex<Option<Result<Summary, String>>>,
}

impl Job {
    fn describe_state(&self) -> Json<Value> {
        match &*self.result.lock() {
            Some(Ok(summary)) => describe_complete_backup(summary),
            Some(Err(message)) => Json(json!({ "state": "failed", "message": message })),
            None => {
                let (copied_bytes, total_bytes) = (self.progress.copied_bytes(), self.progress.total_bytes());
                Json(json!({ "state": "running", "copied_bytes": copied_bytes, "total_bytes": total_bytes }))
            }
        }
    }

    /// Runs on a thread of its own, so that its checksums delay no request.
    fn run(&self, operator: &Operator, location: &str) -> anyhow::Result<Summary> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (store, options) = (BackupStore::create(location)?, BackupOptions::default());
        Ok(runtime.block_on(create_backup(operator, &store, &options, &self.progress))?.to_summary())
    }
}

impl Backups {
    pub fn new(location: Option<String>) -> Self {
        Self { location, last_job: Mutex::default() }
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
    if let Ok(summary) = read_summary(&location).await {
        return Ok(describe_complete_backup(&summary));
    }
    let mut last_job = state.backups.last_job.lock();
    match &*last_job {
        Some(job) if job.name == name && !matches!(*job.result.lock(), Some(Err(_))) => return Ok(job.describe_state()),
        Some(job) if job.result.lock().is_none() => {
            let message = format!("this node is making backup {}", job.name);
            return Err(ApiError::new_refusal(StatusCode::CONFLICT, "Conflict", message));
        }
        _ => {}
    }
    let job = Arc::new(Job { name, progress: Progress::default(), result: Mutex::default() });
    let (running_job, response) = (job.clone(), job.describe_state());
    let run_job = move || {
        let result = running_job.run(&operator, &location).map_err(|error| format!("{error:#}"));
        tracing::info!(location, ?result, "a backup has ended");
        *running_job.result.lock() = Some(result);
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
    let job = state.backups.last_job.lock().clone().filter(|job| job.name == name);
    if let Some(job) = job {
        return Ok(job.describe_state());
    }
    let summary = read_summary(&location).await.map_err(|error| ApiError::new_not_found(format!("{error:#}")))?;
    Ok(describe_complete_backup(&summary))
}

async fn read_summary(location: &str) -> anyhow::Result<Summary> {
    Ok(BackupStore::open(location)?.read_manifest().await?.to_summary())
}

fn describe_complete_backup(summary: &Summary) -> Json<Value> {
    Json(json!({ "state": "complete", "backup": summary }))
}
