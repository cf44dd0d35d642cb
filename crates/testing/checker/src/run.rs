//! Records one run: deploy, apply load while faults occur, drain, and read the final state.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use futures_util::future::{try_join, try_join_all};
use kenvat_client::Profile;
use kenvat_local_cluster::LocalCluster;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::faults::{FaultInjector, FaultKind, FaultOptions, FaultPlan};
use crate::history::Entry;
use crate::operator::MIN_NODE_COUNT_FOR_DRAIN;
use crate::recorder::Recorder;
use crate::restores::Archive;
use crate::workloads::{Context, LoadOptions, Workloads, repeat_admin_token_rotations};

/// Limits the deployment, and the wait for outstanding calls after the load has stopped.
const PHASE_TIMEOUT: Duration = Duration::from_secs(180);
const MEMBERSHIP_CHANGE_INTERVAL: Duration = Duration::from_secs(16);

#[derive(Clone, Debug, clap::Args)]
pub struct RemoteOptions {
    /// The administrator's profile
    #[arg(long, env = "KENVAT_PROFILE")]
    pub profile: PathBuf,
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    pub duration_s: u64,
    /// Rotate the administrator token every few seconds, and rewrite the profile each time
    #[arg(long)]
    pub rotate_admin_token: bool,
    /// Add a shard about every 20 seconds, and in a cluster of four or more nodes drain one for a while
    #[arg(long)]
    pub change_membership: bool,
    /// Accept the refusals that a nearly full disk causes
    #[arg(long)]
    pub permit_full_disks: bool,
}

/// Records load on a running cluster, whose faults are the caller's to inject.
pub fn record_remote_run(options: &RemoteOptions, load: LoadOptions, history_path: &Path) -> Result<()> {
    let rotated_profile_path = options.rotate_admin_token.then_some(options.profile.as_path());
    record_load(Profile::load(&options.profile)?, rotated_profile_path, load, history_path, async |context| {
        if options.permit_full_disks {
            context.recorder.write_entry(Entry::DisksMayFill);
        }
        let end = Instant::now() + Duration::from_secs(options.duration_s);
        while options.change_membership && Instant::now() < end {
            let change = tokio::time::timeout_at(end + PHASE_TIMEOUT, change_membership(context));
            change.await.context("a membership change did not complete")??;
            tokio::time::sleep_until(end.min(Instant::now() + MEMBERSHIP_CHANGE_INTERVAL)).await;
        }
        tokio::time::sleep_until(end).await;
        Ok(())
    })?
    .finish_history()
}

async fn change_membership(Context { operator, recorder, .. }: &Context) -> Result<()> {
    recorder.write_entry(Entry::FaultInjected(format!("{:?}", FaultKind::AddShard)));
    operator.add_shard().await?;
    let nodes = Vec::from_iter(operator.get_cluster_map().await?.members().map(|node| node.id));
    if let Some(&node) = nodes.choose(&mut rand::rng()).filter(|_| nodes.len() >= MIN_NODE_COUNT_FOR_DRAIN) {
        recorder.write_entry(Entry::FaultInjected(format!("{:?} of node {node}", FaultKind::Drain)));
        operator.interrupt_drain(node).await?;
    }
    Ok(())
}

/// Records load on `cluster` for as long as the faults take. It replaces the cluster's credentials.
pub fn record_local_run(
    cluster: &Arc<LocalCluster>,
    load: LoadOptions,
    faults: FaultOptions,
    history_path: &Path,
) -> Result<()> {
    let archive = (faults.restore_count > 0).then(|| Archive::start(cluster)).transpose()?;
    let mut profile = cluster.admin_profile();
    let plan = FaultPlan::new(cluster, &faults, &mut profile)?;
    let recorder = record_load(profile, Some(&cluster.admin_profile_path()), load, history_path, async |context| {
        let (cluster, recorder, operator) = (cluster.clone(), context.recorder.clone(), context.operator.clone());
        tokio::task::spawn_blocking(move || FaultInjector::inject_faults(&cluster, &recorder, operator, plan)).await?
    })?;
    if let Some(Err(error)) = archive.map(|archive| archive.record_restores(cluster, faults.restore_count, &recorder)) {
        record_failure(&recorder, &error);
    }
    recorder.finish_history()
}

/// Records load on `cluster` for as long as `run_procedure` takes. That may block, and may stop nodes.
pub fn record_procedure(
    cluster: &Arc<LocalCluster>,
    load: LoadOptions,
    history_path: &Path,
    run_procedure: fn(&LocalCluster) -> Result<()>,
) -> Result<()> {
    record_load(cluster.admin_profile(), None, load, history_path, async |context| {
        context.recorder.write_entry(Entry::FaultInjected("a procedure".to_owned()));
        let cluster = cluster.clone();
        tokio::task::spawn_blocking(move || run_procedure(&cluster)).await?
    })?
    .finish_history()
}

/// Once the cluster has answered, a failure goes into the history, where the check reports it.
fn record_load(
    profile: Profile,
    rotated_profile_path: Option<&Path>,
    load: LoadOptions,
    history_path: &Path,
    run_faults: impl AsyncFnOnce(&Context) -> Result<()>,
) -> Result<Arc<Recorder>> {
    let recorder = Arc::new(Recorder::create(history_path)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.block_on(Context::connect(profile, load, recorder.clone()))?;
    if let Err(error) = runtime.block_on(run_phases(&context, rotated_profile_path, run_faults)) {
        record_failure(&recorder, &error);
    }
    // After a failure, a blocking task may wait for ever for a cluster that does not answer.
    runtime.shutdown_background();
    Ok(recorder)
}

fn record_failure(recorder: &Recorder, error: &anyhow::Error) {
    eprintln!("The run failed: {error:#}");
    recorder.write_entry(Entry::Failure(format!("{error:#}")));
}

async fn run_phases(
    context: &Context,
    rotated_profile_path: Option<&Path>,
    run_faults: impl AsyncFnOnce(&Context) -> Result<()>,
) -> Result<()> {
    let Ok(workloads) = tokio::time::timeout(PHASE_TIMEOUT, Workloads::deploy(context)).await else {
        bail!("the deployment did not finish within {PHASE_TIMEOUT:?}");
    };
    let workloads = workloads?;
    eprintln!("The load has started.");
    let limit_load = async {
        run_faults(context).await?;
        context.stop_workloads();
        tokio::time::sleep(PHASE_TIMEOUT).await;
        bail!("the workloads did not finish within {PHASE_TIMEOUT:?} after the load stopped")
    };
    let rotations = try_join_all(rotated_profile_path.map(|path| repeat_admin_token_rotations(context, path)));
    tokio::select! {
        result = try_join(workloads.run_until_stopped(context), rotations) => result.map(drop),
        result = limit_load => result,
    }
}
