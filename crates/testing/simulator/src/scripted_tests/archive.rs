//! Random times of an archive that was written under faults are restored, and compared with what clients had been told.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use kenvat_backup::BackupStore;
use kenvat_backup::archive::{ArchiveOptions, start_archive};
use kenvat_interface::Decode;
use kenvat_protocol::Timestamp;
use kenvat_protocol::operator::ControlRequest;
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::status::Metric;
use rand::seq::IndexedRandom;

use super::membership::send_control_request;
use super::restore::{audit_ledgers, run_after_restore_to_time, run_after_restore_with_options};
use super::simulate_script_with_options;
use crate::RunOptions;
use crate::archive::SimulatedArchive;
use crate::client::Object;
use crate::cluster::Cluster;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::FaultInjector;
use crate::monitor::MAX_TIME_ERROR;
use crate::scenario::set_up_workloads;
use crate::simulation::Simulation;
use crate::violation::Result;
use crate::workload::{Account, Workload};

/// Checker `n` sends stream `n` to the next one.
const CHECKER_COUNT: usize = 3;
const RESTORED_TIME_COUNT: usize = 2;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Counts {
    sent_count: u64,
    received_count: u64,
    violation_count: u64,
}

/// The true time at which each message of one stream was confirmed as sent.
type ConfirmationTimes = RefCell<Vec<u64>>;

async fn send_messages(
    simulation: &Simulation,
    checkers: &[Object<'_>],
    stream: usize,
    times_us: &ConfirmationTimes,
) -> Result {
    while simulation.is_load_running() {
        let arguments = (checkers[(stream + 1) % CHECKER_COUNT], stream, 1_u64, 0_u64);
        let sent_count: usize = checkers[stream].call_until_admitted("send_messages", &arguments).await?;
        times_us.borrow_mut().extend(vec![simulation.cluster.borrow().get_true_time_us(); sent_count]);
        simulation.sleep_randomly(1000..100_000).await;
    }
    Ok(())
}

/// Returns the number of messages that the restored sender has sent, once the receiver has exactly those.
async fn wait_for_delivery(simulation: &Simulation, home: Object<'_>, stream: usize) -> Result<u64> {
    let get_counts = async |index: usize| -> Result<Counts> {
        let checker = home.fetch_object("get_reference", &(index.to_string(),)).await?;
        Ok(checker.call_until_admitted("get_counts", &(stream,)).await?)
    };
    let sent_count = get_counts(stream).await?.sent_count;
    loop {
        let Counts { received_count, violation_count, .. } = get_counts((stream + 1) % CHECKER_COUNT).await?;
        assert!(violation_count == 0 && received_count <= sent_count, "{received_count} of {sent_count} arrived");
        if received_count == sent_count {
            return Ok(sent_count);
        }
        simulation.sleep(Duration::from_millis(200)).await;
    }
}

#[test]
fn restored_time_has_every_confirmed_turn_and_each_message_once() {
    let mut truncated_stream_count = 0;
    for seed in 0..6 {
        let (mut result, confirmations) = (None, <[ConfirmationTimes; CHECKER_COUNT]>::default());
        let options = RunOptions { node_count: Some(4), has_archive: true, ..RunOptions::default() };
        let report = simulate_script_with_options(&options, seed, async |simulation| {
            let (workloads, archive) = (set_up_workloads(simulation).await?, SimulatedArchive::new(simulation));
            let administration = simulation.open_session(&ADMIN_TOKEN).await?;
            let account = Account::create(simulation, administration, "streams".to_owned()).await?;
            let mut checkers = Vec::new();
            for index in 0..CHECKER_COUNT {
                checkers.push(account.spawn_vat(kenvat_modules::SEQUENCE_CHECKER).await?);
                account.home.call::<()>("set_reference", &(index.to_string(), checkers[index])).await?;
            }
            let run_load = async {
                archive.start(None).await?;
                archive.wait_until_current().await?;
                simulation.load_end.set(simulation.now() + simulation.configuration.load_duration);
                let (injector, open_offer_count) = (FaultInjector::new(simulation), Cell::new(0));
                simulation.cluster.borrow_mut().wrong_clock_index.get_or_insert(0);
                let streams = (0..CHECKER_COUNT)
                    .map(|stream| send_messages(simulation, &checkers, stream, &confirmations[stream]));
                let outages = archive.inject_outages().map(Ok);
                futures::try_join!(
                    workloads[0].run_load(&open_offer_count),
                    try_join_all(streams),
                    injector.inject_faults(),
                    outages
                )?;
                archive.wait_until_current().await
            };
            archive.run_beside(run_load).await?;
            let (mut times_s, load_times_us) = (archive.list_restorable_times_s().await?, confirmations[0].borrow());
            let newest_s = times_s.pop();
            times_s.retain(|time_s| {
                (load_times_us[0]..load_times_us[load_times_us.len() - 1]).contains(&(time_s * 1_000_000))
            });
            let times_s = times_s.choose_multiple(&mut *simulation.random(), RESTORED_TIME_COUNT).copied();
            result = Some((archive.store.clone(), account.token, Vec::from_iter(times_s.chain(newest_s))));
            Ok(())
        });
        assert_eq!(report.violation, None, "seed {seed}");
        let confirmations = confirmations.map(RefCell::into_inner);
        let (store, token, times_s) = result.expect("the script has ended");
        for time_us in times_s.into_iter().map(|time_s| time_s * 1_000_000) {
            run_after_restore_to_time(seed, &store, Some(time_us), async |simulation| {
                let home = simulation.open_session(&token).await?;
                for (stream, times_us) in confirmations.iter().enumerate() {
                    let confirmed_count =
                        times_us.partition_point(|&at_us| at_us + (MAX_TIME_ERROR.as_micros() as u64) < time_us);
                    let sent_count = wait_for_delivery(simulation, home, stream).await? as usize;
                    assert!(
                        sent_count >= confirmed_count,
                        "seed {seed}: {sent_count} of {confirmed_count} are restored"
                    );
                    truncated_stream_count += usize::from(sent_count < times_us.len());
                }
                audit_ledgers(simulation).await
            });
        }
    }
    assert!(truncated_stream_count > 0, "no restored time was during the load");
}

/// Archives a cluster during `script`, and requires every second to be restorable. Returns the store and those seconds.
fn archive_without_gap(seed: u64, script: impl AsyncFnOnce(&Simulation, &BackupStore)) -> (Rc<BackupStore>, Vec<u64>) {
    let (mut result, options) = (None, RunOptions { node_count: Some(4), has_archive: true, ..RunOptions::default() });
    let report = simulate_script_with_options(&options, seed, async |simulation| {
        let (workloads, mut archive) = (set_up_workloads(simulation).await?, SimulatedArchive::new(simulation));
        archive.queue_sizes_bytes = &[1 << 20];
        let run_script = async {
            archive.start(None).await?;
            archive.wait_until_current().await?;
            script(simulation, &archive.store).await;
            workloads[0].run_probe().await?;
            simulation.sleep(Duration::from_secs(5)).await;
            archive.wait_until_current().await
        };
        archive.run_beside(run_script).await?;
        result = Some((archive.store.clone(), archive.list_restorable_times_s().await?));
        archive.verify_cuts().await
    });
    assert_eq!(report.violation, None, "seed {seed}");
    let (store, times_s) = result.expect("the script has ended");
    assert_no_gap(seed, &times_s);
    (store, times_s)
}

fn assert_no_gap(seed: u64, times_s: &[u64]) {
    assert!(times_s.windows(2).all(|pair| pair[1] <= pair[0] + 1), "the archive has a gap: seed {seed}, {times_s:?}");
}

fn create_options(node_count: usize) -> RunOptions {
    RunOptions { node_count: Some(node_count), has_archive: true, ..RunOptions::default() }
}

#[test]
fn shards_that_a_restored_cluster_adds_leave_no_gap() {
    let (store, _) = archive_without_gap(0, async |_, _| {});
    run_after_restore_with_options(&create_options(3), 0, &store, None, async |simulation| {
        let mut archive = SimulatedArchive::new(simulation);
        archive.queue_sizes_bytes = &[1 << 20];
        let add_shards = async {
            archive.start(None).await?;
            simulation.sleep(Duration::from_secs(6)).await;
            send_control_request(simulation, ControlRequest::GrowShards { shard_count: 11 }).await;
            simulation.sleep(Duration::from_secs(10)).await;
            archive.wait_until_current().await
        };
        archive.run_beside(add_shards).await?;
        assert_no_gap(0, &archive.list_restorable_times_s().await?);
        archive.verify_cuts().await
    });
}

const LONG_INTERVAL_S: u64 = 20;

/// Like [`archive_without_gap`], with a long interval, near whose start `script` begins.
fn archive_long_intervals(seed: u64, script: impl AsyncFnOnce(&Simulation, &Workload<'_>) -> Result) {
    let report = simulate_script_with_options(&create_options(3), seed, async |simulation| {
        let (workloads, mut archive) = (set_up_workloads(simulation).await?, SimulatedArchive::new(simulation));
        archive.queue_sizes_bytes = &[1 << 20];
        let set_interval = async |interval_s| {
            let options = ArchiveOptions { interval_s: Some(interval_s), ..ArchiveOptions::default() };
            start_archive(simulation, &archive.store, options).await.unwrap();
        };
        let run_script = async {
            archive.start(None).await?;
            archive.wait_until_current().await?;
            set_interval(LONG_INTERVAL_S as u32).await;
            simulation.wait_until(|cluster| cluster.get_true_time_us() / 1_000_000 % LONG_INTERVAL_S == 1).await;
            script(simulation, &workloads[0]).await?;
            simulation.sleep(Duration::from_secs(8)).await;
            // A short interval only shortens the wait for the next restorable time.
            set_interval(1).await;
            simulation.sleep(Duration::from_secs(12)).await;
            archive.wait_until_current().await
        };
        archive.run_beside(run_script).await?;
        let ranges = archive.list_ranges().await?;
        assert_eq!(ranges.len(), 1, "the archive has a gap: seed {seed}, {ranges:?}");
        archive.verify_cuts().await
    });
    assert_eq!(report.violation, None, "seed {seed}");
}

/// Restarts a node late in a long interval, in which the load writes more than the logs keep. `seed` must draw `max_log_bytes`.
fn restart_node_late_in_a_long_interval(seed: u64, max_log_bytes: u64) {
    archive_long_intervals(seed, async |simulation, workload| {
        assert_eq!(simulation.configuration.worker_options.storage.max_log_bytes, max_log_bytes, "seed {seed}");
        simulation.load_end.set(simulation.now() + Duration::from_secs(LONG_INTERVAL_S - 4));
        let stop_node = async {
            simulation.sleep(Duration::from_secs(LONG_INTERVAL_S - 5)).await;
            simulation.cluster.borrow_mut().stop_node(seed as usize % 3, true);
        };
        let open_offer_count = Cell::new(0);
        futures::join!(workload.run_load(&open_offer_count), stop_node).0
    });
}

#[test]
fn failover_late_in_a_long_interval_leaves_no_gap() {
    [0, 1, 14].into_iter().for_each(|seed| restart_node_late_in_a_long_interval(seed, 16 << 20));
}

/// The load overwrites these logs within about 2 s. Whether one seed has a gap depends on its timing, so this runs several.
#[test]
fn failover_leaves_no_gap_if_the_load_overwrites_the_logs_meanwhile() {
    [2, 3, 5, 6, 7, 8].into_iter().for_each(|seed| restart_node_late_in_a_long_interval(seed, 1 << 20));
}

async fn replace_two_nodes(simulation: &Simulation) {
    let node_count = simulation.cluster.borrow().nodes.len();
    for node_index in 0..2 {
        simulation.cluster.borrow_mut().add_node();
        simulation.wait_until(|cluster| cluster.nodes[node_count + node_index].is_running()).await;
        simulation.sleep(Duration::from_secs(2)).await;
        let node = simulation.cluster.borrow().nodes[node_index].id.expect("the node has joined");
        let map_version = simulation.cluster.borrow().find_newest_map().expect("nodes are running").version;
        send_control_request(simulation, ControlRequest::SetDraining { node, is_draining: true, map_version }).await;
        let is_drained = |cluster: &Cluster| {
            let placements = &cluster.find_newest_map().expect("nodes are running").placements;
            placements.iter().flat_map(|placement| placement.members()).all(|worker| worker.node() != node)
        };
        simulation.wait_until(is_drained).await;
    }
}

#[test]
fn replacement_of_nodes_in_an_outage_of_the_store_leaves_no_gap() {
    for seed in 0..4 {
        archive_without_gap(seed, async |simulation, store| {
            store.simulate_outage(true);
            simulation.sleep(Duration::from_secs(seed * 3)).await;
            replace_two_nodes(simulation).await;
            simulation.sleep(Duration::from_secs(10)).await;
            store.simulate_outage(false);
        });
    }
}

/// Each new replica starts from a snapshot, and leads within the same interval.
#[test]
fn replacement_of_nodes_leaves_no_gap() {
    for seed in 0..3 {
        archive_long_intervals(seed, async |simulation, _| {
            replace_two_nodes(simulation).await;
            Ok(())
        });
    }
}

/// Returns the largest lag that a running worker reports, and whether any has the archive's alarm.
fn get_reported_lag(simulation: &Simulation) -> (Duration, bool) {
    let statuses = Vec::from_iter(simulation.cluster.borrow().iter_workers().map(|(_, worker)| worker.get_status()));
    let lag_us = statuses.iter().map(|status| status.metrics.get_value(Metric::ArchiveLagMicroseconds)).max();
    let mut alarms = statuses.iter().flat_map(|status| &status.alarms);
    (Duration::from_micros(lag_us.unwrap_or(0)), alarms.any(|alarm| alarm.kind == ProblemKind::ArchiveBehind))
}

#[test]
fn lag_includes_the_shards_without_a_leader() {
    archive_without_gap(0, async |simulation, _| {
        for node_index in 0..3 {
            let cluster = &mut *simulation.cluster.borrow_mut();
            cluster.stop_node(node_index, true);
            cluster.nodes[node_index].stopped_until = Timestamp(cluster.now.0 + 21_000_000);
        }
        simulation.sleep(Duration::from_secs(20)).await;
        let (lag, has_alarm) = get_reported_lag(simulation);
        assert!(lag > Duration::from_secs(15) && has_alarm, "the lag is {lag:?}");
    });
}

#[test]
fn lag_does_not_fall_when_every_leader_changes_during_an_outage_of_the_store() {
    archive_without_gap(0, async |simulation, store| {
        store.simulate_outage(true);
        simulation.sleep(Duration::from_secs(15)).await;
        for node_index in 0..4 {
            simulation.cluster.borrow_mut().nodes[node_index].paused_until = simulation.now() + Duration::from_secs(2);
            simulation.sleep(Duration::from_secs(4)).await;
        }
        let (lag, _) = get_reported_lag(simulation);
        assert!(lag > Duration::from_secs(25), "the lag is {lag:?}");
        store.simulate_outage(false);
    });
}

#[test]
fn added_shards_leave_no_gap() {
    for seed in 0..3 {
        let mut growth_time_s = 0;
        let (store, _) = archive_without_gap(seed, async |simulation, _| {
            simulation.sleep_randomly(1..1_000_000).await;
            growth_time_s = simulation.cluster.borrow().get_true_time_us() / 1_000_000;
            send_control_request(simulation, ControlRequest::GrowShards { shard_count: 11 }).await;
        });
        let time_us = (growth_time_s + seed) * 1_000_000;
        run_after_restore_to_time(seed, &store, Some(time_us), async |simulation| audit_ledgers(simulation).await);
    }
}

/// A node loses power after `delay_s` of an outage of the store, which lasts longer than any log.
fn fail_over_during_outage(seed: u64, delay_s: u64) {
    archive_without_gap(seed, async |simulation, store| {
        store.simulate_outage(true);
        simulation.sleep(Duration::from_secs(delay_s)).await;
        simulation.cluster.borrow_mut().stop_node(seed as usize % 4, true);
        simulation.sleep(Duration::from_secs(30 - delay_s)).await;
        store.simulate_outage(false);
    });
}

#[test]
fn new_leader_keeps_its_log_during_an_outage_of_the_store() {
    (0..4).for_each(|seed| fail_over_during_outage(seed, 0));
}

#[test]
fn returning_leader_does_not_wait_for_its_earlier_queue() {
    for seed in 0..2 {
        archive_without_gap(seed, async |simulation, store| {
            store.simulate_outage(true);
            simulation.sleep(Duration::from_secs(3)).await;
            simulation.cluster.borrow_mut().nodes[1].paused_until = simulation.now() + Duration::from_secs(1);
            simulation.sleep(Duration::from_secs(45)).await;
            store.simulate_outage(false);
        });
    }
}

#[test]
fn cluster_whose_disks_are_all_rolled_back_starts_a_new_chain() {
    let options = RunOptions { node_count: Some(3), has_archive: true, ..RunOptions::default() };
    let report = simulate_script_with_options(&options, 0, async |simulation| {
        let (_workloads, archive) = (set_up_workloads(simulation).await?, SimulatedArchive::new(simulation));
        let stop_nodes = || (0..3).for_each(|node_index| simulation.cluster.borrow_mut().stop_node(node_index, true));
        let disks = Vec::from_iter(simulation.cluster.borrow().nodes.iter().flat_map(|node| node.disks.clone()));
        let run_script = async {
            archive.start(None).await?;
            archive.wait_until_current().await?;
            stop_nodes();
            let images = Vec::from_iter(disks.iter().map(|disk| disk.copy_image()));
            simulation.sleep(Duration::from_secs(40)).await;
            stop_nodes();
            disks.iter().zip(&images).for_each(|(disk, image)| disk.restore_image(image));
            let result = simulation.run_with_timeout(Duration::from_secs(20), archive.wait_until_current()).await;
            result.expect("the archive waits for the log to reach its earlier index")
        };
        archive.run_beside(run_script).await?;
        archive.verify_cuts().await
    });
    assert_eq!(report.violation, None);
}

/// No log has the segments from the start of the outage any more.
#[test]
fn crash_late_in_an_outage_of_the_store_leaves_no_gap() {
    (0..4).for_each(|seed| fail_over_during_outage(seed, 25));
}

/// Only one replica has the shard's last entries, and its other shards overwrite them before the next leader is elected.
#[test]
fn long_wait_of_a_shard_leaves_no_gap() {
    for seed in 0..4 {
        archive_without_gap(seed, async |simulation, _| {
            let replicas = simulation.cluster.borrow().find_newest_map().unwrap().placements[1].replicas.clone();
            let end = simulation.now() + Duration::from_secs(45);
            for (&worker, is_wiped) in replicas[1..].iter().zip([false, true]) {
                simulation.sleep(Duration::from_secs(2)).await;
                let cluster = &mut *simulation.cluster.borrow_mut();
                let node_index = cluster.find_node_index(worker).unwrap();
                cluster.stop_node(node_index, true);
                cluster.nodes[node_index].stopped_until = end;
                let disks = cluster.nodes[node_index].disks.iter().filter(|_| is_wiped);
                disks.for_each(|disk| disk.restore_image(&Default::default()));
            }
            simulation.sleep(Duration::from_secs(45)).await;
        });
    }
}

#[test]
fn two_crashes_in_an_outage_of_the_store_leave_no_gap() {
    archive_without_gap(1, async |simulation, store| {
        store.simulate_outage(true);
        for node_index in [0, 2] {
            simulation.sleep(Duration::from_secs(20)).await;
            simulation.cluster.borrow_mut().stop_node(node_index, true);
        }
        simulation.sleep(Duration::from_secs(10)).await;
        store.simulate_outage(false);
    });
}

#[test]
fn restart_of_all_replicas_in_an_outage_of_the_store_leaves_no_gap() {
    archive_without_gap(1, async |simulation, store| {
        store.simulate_outage(true);
        simulation.sleep(Duration::from_secs(30)).await;
        (0..4).for_each(|node_index| simulation.cluster.borrow_mut().stop_node(node_index, true));
        simulation.sleep(Duration::from_secs(5)).await;
        store.simulate_outage(false);
    });
}
