//! A backup of a loaded cluster is restored on another number of nodes, with crashes during both.

use std::cell::Cell;
use std::time::Duration;

use futures::executor::block_on;
use kenvat_backup::archive::Archive;
use kenvat_backup::{BackupStore, Progress, TokenPolicy, read_restore_settings, restore_backup};
use kenvat_interface::{Audit, Decode, Handle, NoArguments};
use kenvat_protocol::Timestamp;
use rand::Rng;

use super::run_script_with_seed;
use crate::client::Object;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::run_disturbed_backup;
use crate::scenario::{form_cluster, run_phase, run_supervised, set_up_workloads};
use crate::simulation::Simulation;
use crate::violation::Result;
use crate::{RunOptions, Simulator};

/// Later than every deadline of the workload.
const RESTORE_DELAY_US: i64 = 30 * 86_400_000_000;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct LedgerPage {
    items: Vec<LedgerEntry>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct LedgerEntry {
    audit: Handle,
}

fn create_backup_under_load(seed: u64) -> BackupStore {
    let mut store = None;
    run_script_with_seed(4, seed, async |simulation| {
        let (workloads, open_offer_count) = (set_up_workloads(simulation).await?, Cell::new(0));
        let create_backup = async {
            simulation.wait_until(|_| open_offer_count.get() > 0).await;
            run_disturbed_backup(simulation, seed as usize % 4, Duration::from_millis(700)).await
        };
        store = futures::try_join!(workloads[0].run_load(&open_offer_count), create_backup)?.1;
        workloads[0].verify_final_state().await
    });
    store.expect("one short fault does not fail every attempt")
}

async fn wait_until_balanced_without_holds(simulation: &Simulation, auditor: Object<'_>) -> Result {
    let mut audit: Audit = auditor.call_until_admitted("audit", &NoArguments).await?;
    loop {
        audit = match audit.report {
            None => auditor.call_until_admitted("audit", &(audit.run,)).await?,
            Some(report) => {
                assert!(report.is_balanced, "{report:?}");
                if report.hold_count == 0 {
                    return Ok(());
                }
                simulation.sleep(Duration::from_millis(200)).await;
                auditor.call_until_admitted("audit", &NoArguments).await?
            }
        };
    }
}

async fn restore_with_crashes(simulation: &Simulation, store: &BackupStore, to_time_us: Option<u64>) {
    form_cluster(simulation).await;
    let crash_nodes = async {
        for _ in 0..3 {
            simulation.sleep_randomly(10_000..400_000).await;
            let cluster = &mut *simulation.cluster.borrow_mut();
            let node_index = cluster.random.random_range(0..cluster.nodes.len());
            cluster.stop_node(node_index, true);
        }
    };
    let progress = Progress::default();
    let restore = async {
        match Archive::find(store).await? {
            Some(archive) => archive.restore_cut(simulation, to_time_us, TokenPolicy::Keep, &progress).await.map(drop),
            None => restore_backup(simulation, store, TokenPolicy::Keep, &progress).await.map(drop),
        }
    };
    futures::join!(restore, crash_nodes).0.unwrap();
}

pub(super) async fn audit_ledgers(simulation: &Simulation) -> Result {
    let administration = simulation.open_session(&ADMIN_TOKEN).await?;
    let ledgers: LedgerPage = administration.call("list_ledgers", &(None::<u64>,)).await?;
    assert_eq!(ledgers.items.len(), 3);
    for ledger in ledgers.items {
        wait_until_balanced_without_holds(simulation, administration.session.get_object(ledger.audit)).await?;
    }
    Ok(())
}

/// Runs `script` in a new cluster into which `store` has been restored.
pub(super) fn run_after_restore(seed: u64, store: &BackupStore, script: impl AsyncFnOnce(&Simulation) -> Result) {
    run_after_restore_to_time(seed, store, None, script);
}

pub(super) fn run_after_restore_to_time(
    seed: u64,
    store: &BackupStore,
    to_time_us: Option<u64>,
    script: impl AsyncFnOnce(&Simulation) -> Result,
) {
    let options = RunOptions { node_count: Some([3, 5][seed as usize % 2]), ..RunOptions::default() };
    run_after_restore_with_options(&options, seed, store, to_time_us, script);
}

pub(super) fn run_after_restore_with_options(
    options: &RunOptions,
    seed: u64,
    store: &BackupStore,
    to_time_us: Option<u64>,
    script: impl AsyncFnOnce(&Simulation) -> Result,
) {
    let (settings, _) = block_on(read_restore_settings(store)).unwrap();
    let (engine, restore) = (Simulator::default().engine.clone(), Some(settings));
    let simulation = Simulation::new_with_restore(seed, options, engine, restore);
    simulation.cluster.borrow_mut().nodes.iter_mut().for_each(|node| node.clock_offset_us = RESTORE_DELAY_US);
    simulation.load_end.set(Timestamp::ZERO);
    simulation
        .is_loss_accepted
        .set(block_on(store.find_manifest()).unwrap().is_some_and(|manifest| manifest.loss.is_some()));
    let report = simulation.run_to_end(async |simulation| {
        let restore = async {
            restore_with_crashes(simulation, store, to_time_us).await;
            script(simulation).await
        };
        run_supervised(simulation, run_phase(simulation, "restore", restore)).await
    });
    assert_eq!(report.violation, None, "seed {seed}");
}

#[test]
fn restored_cluster_balances_and_ends_every_offer() {
    for seed in 0..8 {
        run_after_restore(seed, &create_backup_under_load(seed), audit_ledgers);
    }
}
