//! Records one run: deploy, apply load while faults occur, drain, and read the final state.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use kenvat_client::Profile;
use kenvat_local_cluster::LocalCluster;

use crate::faults::{FaultInjector, FaultOptions};
use crate::history::Entry;
use crate::recorder::Recorder;
use crate::workloads::{Context, LoadOptions, Workloads};

/// Limits the deployment, and the wait for outstanding calls after the load has stopped.
const PHASE_TIMEOUT: Duration = Duration::from_secs(180);

/// Records `duration` of load on a running cluster, whose faults are the caller's to inject.
pub fn record_remote_run(profile: Profile, load: LoadOptions, duration: Duration, history_path: &Path) -> Result<()> {
    record_run(profile, load, history_path, async |_| {
        tokio::time::sleep(duration).await;
        Ok(())
    })
}

/// Records load on `cluster` for as long as the faults take.
pub fn record_local_run(
    cluster: &Arc<LocalCluster>,
    load: LoadOptions,
    faults: FaultOptions,
    history_path: &Path,
) -> Result<()> {
    let cluster = cluster.clone();
    record_run(cluster.admin_profile(), load, history_path, async |recorder| {
        tokio::task::spawn_blocking(move || FaultInjector::inject_faults(&cluster, &recorder, &faults)).await?
    })
}

/// Once the cluster has answered, a failure goes into the history, where the check reports it.
fn record_run(
    profile: Profile,
    load: LoadOptions,
    history_path: &Path,
    run_faults: impl AsyncFnOnce(Arc<Recorder>) -> Result<()>,
) -> Result<()> {
    let recorder = Arc::new(Recorder::create(history_path)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.block_on(Context::connect(profile, load, recorder.clone()))?;
    if let Err(error) = runtime.block_on(run_phases(&context, run_faults)) {
        eprintln!("The run failed: {error:#}");
        recorder.write_entry(Entry::Failure(format!("{error:#}")));
    }
    // After a failure, a blocking task may wait for ever for a cluster that does not answer.
    runtime.shutdown_background();
    recorder.finish_history()
}

async fn run_phases(context: &Context, run_faults: impl AsyncFnOnce(Arc<Recorder>) -> Result<()>) -> Result<()> {
    let Ok(workloads) = tokio::time::timeout(PHASE_TIMEOUT, Workloads::deploy(context)).await else {
        bail!("the deployment did not finish within {PHASE_TIMEOUT:?}");
    };
    let workloads = workloads?;
    eprintln!("The load has started.");
    let limit_load = async {
        run_faults(context.recorder.clone()).await?;
        context.stop_workloads();
        tokio::time::sleep(PHASE_TIMEOUT).await;
        bail!("the workloads did not finish within {PHASE_TIMEOUT:?} after the load stopped")
    };
    tokio::select! {
        result = workloads.run_until_stopped(context) => result,
        result = limit_load => result,
    }
}
