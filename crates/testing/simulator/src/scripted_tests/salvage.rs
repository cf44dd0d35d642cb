//! A loaded cluster loses power and disks, and is salvaged into a new one.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::executor::block_on;
use futures::future::{Either, select, try_join};
use kenvat_backup::{BackupStore, NodeDirectory, Progress, Salvage, SalvageOptions, SalvageReport, collect_node};
use kenvat_client::Token;
use kenvat_interface::Handle;
use kenvat_storage::SimulatedFileSystem;
use rand::seq::SliceRandom;

use super::restore::{audit_ledgers, run_after_restore};
use super::run_script_with_seed;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::stop_all_nodes;
use crate::scenario::set_up_workloads;
use crate::simulation::Simulation;
use crate::violation::Result;
use crate::workload::{Account, Workload};

const NODE_COUNT: usize = 5;

/// What the old cluster leaves.
struct Remains {
    store: BackupStore,
    report: SalvageReport,
    /// Its account has a counter with the name `counter`.
    token: Token,
    /// The last count that a client has received.
    confirmed_count: u64,
}

/// All nodes lose power under load. `lost_count` of them lose their disks, and those of `rolled_back_count` others return to
/// earlier times, each to another.
fn salvage_loaded_cluster(seed: u64, lost_count: usize, rolled_back_count: usize) -> Remains {
    let (mut remains, mut options) = (None, SalvageOptions::default());
    run_script_with_seed(NODE_COUNT, seed, async |simulation| {
        let (workloads, open_offer_count) = (set_up_workloads(simulation).await?, Cell::new(0));
        let account = Account::create(simulation, simulation.open_session(&ADMIN_TOKEN).await?, "owner".into()).await?;
        let (counter, confirmed_count) = (account.spawn_vat(kenvat_modules::COUNTER).await?, Cell::new(0));
        account.home.call::<()>("set_reference", &("counter", counter)).await?;
        let count_calls = async {
            loop {
                confirmed_count.set(counter.call_until_admitted("add", &(1_u64,)).await?);
            }
        };
        let mut node_indexes = Vec::from_iter(0..NODE_COUNT);
        node_indexes.shuffle(&mut *simulation.random());
        let (lost_indexes, remaining_indexes) = node_indexes.split_at(lost_count);
        let save_images = async {
            let mut images = Vec::new();
            for &node_index in &remaining_indexes[..rolled_back_count] {
                simulation.sleep_randomly(1_000..100_000).await;
                let disks = simulation.cluster.borrow().nodes[node_index].disks.clone();
                images.extend(disks.into_iter().map(|disk| (disk.copy_image(), disk)));
            }
            simulation.sleep(Duration::from_millis(500)).await;
            simulation.wait_until(|_| open_offer_count.get() > 0).await;
            simulation.sleep_randomly(1..20_000).await;
            images
        };
        let load = pin!(try_join::<_, _>(workloads[0].run_load(&open_offer_count), count_calls));
        let images = match select(load, pin!(save_images)).await {
            Either::Left((result, _)) => return result.map(|((), ())| ()),
            Either::Right((images, _)) => images,
        };
        let cluster = &mut *simulation.cluster.borrow_mut();
        stop_all_nodes(cluster, true);
        images.iter().for_each(|(image, disk)| SimulatedFileSystem::restore_image(disk, image));
        options.lost_nodes = lost_indexes.iter().filter_map(|&node_index| cluster.nodes[node_index].id).collect();
        let open_directory = |&node_index: &usize| {
            let node = &cluster.nodes[node_index];
            let workers = node.list_workers().zip(node.disks.iter().map(|disk| Arc::new(disk.clone()) as _)).collect();
            let copy_id = (node_index as u64) << 32;
            NodeDirectory { cluster_id: "simulated".to_owned(), workers, copy_id, time: SystemTime::UNIX_EPOCH }
        };
        remains =
            Some((Vec::from_iter(remaining_indexes.iter().map(open_directory)), account.token, confirmed_count.get()));
        Ok(())
    });
    let (directories, token, confirmed_count) = remains.expect("the script has ended");
    let (collection, store, progress) =
        (BackupStore::new_in_memory(), BackupStore::new_in_memory(), &Progress::default());
    for directory in directories {
        block_on(collect_node(directory, &collection, progress)).unwrap();
    }
    let salvage = block_on(Salvage::plan(&collection, &options, progress)).unwrap();
    block_on(salvage.write_backup(&store, seed, progress)).unwrap();
    Remains { store, report: salvage.report, token, confirmed_count }
}

async fn read_count(simulation: &Simulation, token: &Token) -> Result<u64> {
    let home = simulation.open_session(token).await?;
    let counter: Handle = home.call_until_admitted("get_reference", &("counter",)).await?;
    Ok(home.session.get_object(counter).call_until_admitted("add", &(0_u64,)).await?)
}

#[test]
fn salvage_without_one_disk_has_every_confirmed_turn() {
    for seed in 0..6 {
        let Remains { store, report, token, confirmed_count } =
            salvage_loaded_cluster(seed, 1 - seed as usize % 2, seed as usize % 2);
        assert!(report.damaged_shards.is_empty() && report.unproven_shards.is_empty(), "seed {seed}: {report:?}");
        run_after_restore(seed, &store, async |simulation| {
            audit_ledgers(simulation).await?;
            // One call may have been in progress.
            let count = read_count(simulation, &token).await?;
            assert!([confirmed_count, confirmed_count + 1].contains(&count), "seed {seed}: {count}, {confirmed_count}");
            Ok(())
        });
    }
}

#[test]
fn cluster_of_a_forced_salvage_runs_a_new_workload_and_stops_no_channel() {
    // No shard is damaged if the one intact node has a replica of each. Each `lost_count` needs two damaged clusters.
    let mut damaged_counts = [0; 3];
    for seed in 0..18 {
        let lost_count = seed as usize % 3;
        if damaged_counts[lost_count] == 2 {
            continue;
        }
        let Remains { store, report, .. } = salvage_loaded_cluster(seed, lost_count, 4 - lost_count);
        damaged_counts[lost_count] += usize::from(!report.damaged_shards.is_empty());
        run_after_restore(seed, &store, async |simulation| {
            let administration = simulation.open_session(&ADMIN_TOKEN).await?;
            let shard_count = simulation.cluster.borrow().find_newest_map().map_or(0, |map| map.shard_count());
            for shard in 1..=shard_count {
                let mut cursor: Option<String> = None;
                while let Some(next) =
                    administration.call_until_admitted("reconcile_registry", &(shard, &cursor)).await?
                {
                    cursor = Some(next);
                }
            }
            Workload::set_up(simulation, administration, 9).await?.run_probe().await
        });
    }
    assert_eq!(damaged_counts, [2; 3]);
}
