//! Data directories that start at other addresses, or without some of their files.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use kenvat_client::objects::Home;
use kenvat_client::{Client, ClientOptions, Operator, Profile, Token};
use kenvat_local_cluster::{ADMIN_PROFILE_PATH, LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeState, Placement};
use serde_json::json;

use crate::fixture::{
    BINARY, Fixture, ProcessGuard, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, wait_until,
};

const NODE_COUNT: usize = 5;
const CREDENTIALS: &str = "--join-token-file credentials/join-token --http-listen-address 127.0.0.1:0";

fn build_options(directory: &Path, ip_address: Ipv4Addr) -> LocalClusterOptions {
    let (directory, workers_per_node, timeout) = (Some(directory.to_owned()), Some(1), TEST_TIMEOUT);
    LocalClusterOptions {
        directory,
        ip_address,
        workers_per_node,
        timeout,
        ..LocalClusterOptions::new(BINARY, NODE_COUNT)
    }
}

/// Starts the cluster in `directory` at `ip_address`, and waits until its map has the new addresses.
async fn resume_cluster(directory: &Path, ip_address: Ipv4Addr, token: Token) -> Result<Fixture> {
    let (profile_path, host) = (directory.join(ADMIN_PROFILE_PATH), ip_address.to_string());
    let mut profile = Profile::load(&profile_path)?;
    profile.addresses.iter_mut().for_each(|address| address.replace_range(..address.find(':').unwrap(), &host));
    profile.save(&profile_path)?;
    let cluster = LocalCluster::start(build_options(directory, ip_address))?;
    let operator = Operator { client: connect_client(&cluster)?, token: profile.token.unwrap() };
    wait_until(async || {
        Ok(operator.get_cluster_map().await?.1.nodes.iter().all(|node| node.descriptor.address.starts_with(&host)))
    })
    .await?;
    let client = connect_client(&cluster)?;
    Ok(Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn whole_cluster_moves_to_new_addresses_and_back() -> Result<()> {
    let (directory, [first_ip, second_ip]) =
        (tempfile::tempdir()?, [1, 2].map(|host| Ipv4Addr::new(127, 107, 119, host)));
    let mut fixture = Fixture::start_with_options(build_options(directory.path(), first_ip)).await?;
    fixture.home.set_reference("counter", &fixture.spawn_vat(COUNTER, None).await?).await?;
    for (expected_count, ip_address) in [(1, second_ip), (2, first_ip), (3, first_ip)] {
        let token = fixture.token;
        drop(fixture);
        fixture = resume_cluster(directory.path(), ip_address, token).await?;
        assert_eq!(
            call_method(&fixture.home.get_reference("counter").await?, "add", json!([1])).await?,
            expected_count
        );
        fixture.wait_until_healthy()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cluster_without_its_worker_directories_waits_for_them() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    let operator = Operator { client: fixture.client.clone(), token: cluster.admin_profile().token.unwrap() };
    wait_until(async || {
        let (_, map, statuses) = operator.get_cluster_status().await?;
        let is_known_everywhere = statuses.iter().all(|status| status.map_version == map.version);
        Ok(is_known_everywhere && map.placements.iter().all(|placement| placement.is_initialized))
    })
    .await?;
    cluster.stop_nodes(0..3)?;
    let mut moves = Vec::new();
    for node_index in 0..3 {
        for entry in fs::read_dir(cluster.get_data_directory(node_index))? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                moves.push((entry.path(), cluster.directory().join(entry.file_name())));
            }
        }
    }
    moves.iter().try_for_each(|(path, saved_path)| fs::rename(path, saved_path))?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text("lost").await?;
    let (_, _, statuses) = operator.get_cluster_status().await?;
    assert!(statuses.iter().flat_map(|status| &status.replicas).all(|replica| replica.last_index == 0));

    cluster.stop_nodes(0..3)?;
    moves
        .iter()
        .try_for_each(|(path, saved_path)| fs::remove_dir_all(path).and_then(|()| fs::rename(saved_path, path)))?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    assert_eq!(call_method(&counter, "get_count", json!([])).await?, 5);
    Ok(())
}

fn start_node(fixture: &Fixture, name: &str, arguments: &str) -> Result<ProcessGuard> {
    let directory = fixture.cluster.directory();
    let log = fs::File::options().create(true).append(true).open(directory.join(format!("{name}.log")))?;
    Ok(ProcessGuard(build_command(directory, &format!("node {CREDENTIALS} {arguments}")).stderr(log).spawn()?))
}

/// Returns an address for another process. The port is reserved on 127.0.0.1, so no other test uses it at `host`.
fn get_spare_address(fixture: &Fixture, node_index: usize, host: u8) -> String {
    format!("127.0.0.{host}:{}", fixture.cluster.addresses()[node_index].port())
}

async fn wait_for_map(fixture: &Fixture, node_index: usize, is_expected: impl Fn(&ClusterMap) -> bool) -> Result<()> {
    let addresses = vec![fixture.cluster.addresses()[node_index].to_string()];
    let profile = Profile { addresses, ..fixture.cluster.admin_profile() };
    wait_until(async || {
        let client = Client::connect_lazily(&profile, ClientOptions::default())?;
        let operator = Operator { client, token: profile.token.expect("the profile has a token") };
        Ok(is_expected(&operator.get_cluster_map().await?.1))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_without_its_identity_takes_the_settings_of_its_first_join_instead_of_the_defaults() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, addresses) = (&fixture.cluster, fixture.cluster.addresses());
    cluster.kill_node(2)?;
    let directory = cluster.get_data_directory(2);
    ["identity", "identity.copy"].iter().try_for_each(|name| fs::write(directory.join(name), ""))?;
    let arguments =
        format!("--seed {} --address {} --data-directory {}", addresses[0], addresses[2], directory.display());
    build_command(cluster.directory(), &format!("node {CREDENTIALS} {arguments} --workers 2"))
        .assert_fails_with("joined with 1");
    let _node = start_node(&fixture, "returned", &format!("{arguments} --cores 4"))?;
    fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_at_the_address_of_a_stopped_member_joins_again_with_its_own_id() -> Result<()> {
    let fixture = Fixture::start(7).await?;
    let (cluster, addresses) = (&fixture.cluster, fixture.cluster.addresses());
    let control_indexes = fixture.wait_until_healthy()?[0].list_nodes();
    let mut other_indexes = Vec::from_iter((0..7).filter(|index| !control_indexes.contains(index)));
    other_indexes.sort_by_key(|&index| cluster.get_node_id(index));
    let (stopped_index, moved_index, seed_index) = (other_indexes[0], other_indexes[1], control_indexes[0]);
    let (node, directory) = (cluster.get_node_id(moved_index).unwrap(), cluster.get_data_directory(moved_index));
    cluster.stop_nodes(other_indexes)?;
    let address = addresses[stopped_index].to_string();
    let arguments =
        format!("--seed {} --address {address} --data-directory {}", addresses[seed_index], directory.display());
    let moved_node = start_node(&fixture, "moved", &arguments)?;
    wait_for_map(&fixture, seed_index, |map| map.get_node(node).unwrap().descriptor.address == address).await?;
    drop(moved_node);

    ["identity", "identity.copy"].iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    let (_node, log_path) = (start_node(&fixture, "returned", &arguments)?, cluster.directory().join("returned.log"));
    wait_until(async || Ok(fs::read_to_string(&log_path)?.contains(&format!("starting node={node}")))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn outdated_seed_gives_away_the_id_of_no_lost_or_moved_node() -> Result<()> {
    for has_moved in [false, true] {
        let fixture = Fixture::start(7).await?;
        let (cluster, control_indexes) = (&fixture.cluster, fixture.wait_until_healthy()?[0].list_nodes());
        let other_indexes = Vec::from_iter((0..7).filter(|index| !control_indexes.contains(index)));
        let (seed_index, node_index, control_index) = (other_indexes[0], other_indexes[1], control_indexes[0]);
        let (addresses, node) = (cluster.addresses(), cluster.get_node_id(node_index).expect("the node was ready"));
        cluster.partition_nodes(&[seed_index], false)?;
        cluster.kill_node(node_index)?;
        // The seed must not learn of the move from the moved process either, which no partition covers.
        cluster.pause_node(seed_index)?;
        if has_moved {
            let (address, directory) =
                (get_spare_address(&fixture, node_index, 2), cluster.get_data_directory(node_index));
            let arguments = format!(
                "--seed {} --address {address} --data-directory {}",
                addresses[control_index],
                directory.display()
            );
            let _moved_node = start_node(&fixture, "moved", &arguments)?;
            wait_for_map(&fixture, control_index, |map| map.get_node(node).unwrap().descriptor.address == address)
                .await?;
        } else {
            let arguments = format!(
                "cluster declare-lost {node} --yes --join-token-file credentials/join-token --cluster {}",
                addresses[control_index]
            );
            fixture.build_admin_command(&arguments).output()?;
            wait_for_map(&fixture, control_index, |map| map.get_node(node).unwrap().state == NodeState::Removed)
                .await?;
        }
        cluster.resume_node(seed_index)?;
        let arguments = format!(
            "--seed {} --address {} --machine local-{node_index} --workers 1 --data-directory empty",
            addresses[seed_index], addresses[node_index]
        );
        let _empty_node = start_node(&fixture, "empty", &arguments)?;
        let log_path = cluster.directory().join("empty.log");
        wait_until(async || Ok(fs::read_to_string(&log_path)?.contains("starting node="))).await?;
        let log = fs::read_to_string(&log_path)?;
        assert!(log.contains("starting node=8"), "{log}");
    }
    Ok(())
}

/// The operator's machine loses `removed_paths`, which are relative to the cluster's directory.
async fn form_rolled_back_founder(removed_paths: &[&str]) -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, founder) = (&fixture.cluster, fixture.find_node(NodeId::FOUNDER));
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture.wait_until_healthy()?;
    for path in removed_paths.iter().map(|path| cluster.directory().join(path)) {
        fs::rename(&path, path.with_added_extension("removed"))?;
    }
    cluster.stop_nodes(0..3)?;
    cluster.wipe_node(founder)?;
    fs::create_dir(cluster.get_data_directory(founder))?;
    fs::copy(cluster.get_founding_identity_path(), cluster.get_data_directory(founder).join("identity"))?;
    cluster.restart_node(founder)?;
    let start_new_node = |host| {
        let (seed, address) = (cluster.addresses()[founder], get_spare_address(&fixture, founder, host));
        let name = format!("new-{host}");
        start_node(&fixture, &name, &format!("--seed {seed} --address {address} --workers 1 --data-directory {name}"))
    };
    let _new_nodes = [start_new_node(2)?, start_new_node(3)?];
    fixture.wait_for_status_text("3 of 3 nodes have joined").await?;
    let output = fixture.build_admin_command("cluster form").output()?;
    assert!(!output.status.success(), "a second cluster is formed");
    assert!(String::from_utf8(output.stderr)?.contains("was already formed"));

    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text("healthy; 5 of 5 nodes are reachable").await?;
    fixture.build_admin_command("cluster form").assert_prints("The cluster is formed");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn original_directory_takes_its_address_back_once_its_marker_is_deleted() -> Result<()> {
    for is_original_running in [true, false] {
        let fixture = Fixture::start(3).await?;
        let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
        let (node, directory) = (cluster.get_node_id(2).expect("the node was ready"), cluster.get_data_directory(2));
        let (addresses, copy_address) = (cluster.addresses(), get_spare_address(&fixture, 2, 2));
        let wait_for_address = async |address: &str| {
            wait_for_map(&fixture, 0, |map| map.get_node(node).unwrap().descriptor.address == address).await
        };
        if is_original_running {
            cluster.pause_node(2)?
        } else {
            cluster.stop_nodes([2])?
        }
        Command::new("cp").arg("-r").arg(&directory).arg(cluster.directory().join("copy")).capture_output(true)?;
        if is_original_running {
            cluster.resume_node(2)?;
        }
        let arguments =
            format!("--seed {},{} --address {copy_address} --data-directory copy", addresses[0], addresses[1]);
        let copy = start_node(&fixture, "copy", &arguments)?;
        wait_for_address(&copy_address).await?;
        assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
        drop(copy);
        if !is_original_running {
            cluster.restart_node(2)?;
        }
        wait_until(async || Ok(cluster.get_exit_status(2).is_some())).await?;

        fs::remove_file(directory.join("superseded"))?;
        cluster.kill_node(2)?;
        cluster.restart_node(2)?;
        wait_for_address(&addresses[2].to_string()).await?;
        fixture.wait_until_healthy()?;
        assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);
        wait_until(async || Ok(!directory.join("displaced").exists())).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_at_the_former_address_of_a_moved_node_is_another_machine() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let start_node_at = async |name: &str, node: u32, host: u8| {
        let (seed, address) = (fixture.cluster.addresses()[0], get_spare_address(&fixture, 0, host));
        let arguments = format!("--seed {seed} --address {address} --workers 1 --data-directory {name}");
        let process = start_node(&fixture, name, &arguments)?;
        wait_for_map(&fixture, 0, |map| {
            map.get_node(NodeId(node)).is_some_and(|node| node.descriptor.address == address)
        })
        .await?;
        wait_until(async || Ok(fixture.cluster.directory().join(name).join("identity").exists())).await?;
        anyhow::Ok(process)
    };
    drop(start_node_at("moved", 4, 2).await?);
    let _nodes = [start_node_at("moved", 4, 3).await?, start_node_at("new", 5, 2).await?];
    wait_for_map(&fixture, 0, |map| {
        assert_eq!([3, 4].map(|index| map.nodes[index].descriptor.get_machine()), ["127.0.0.3", "127.0.0.2"]);
        true
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replicas_separate_when_a_node_starts_on_the_machine_of_another() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let (cluster, addresses) = (&fixture.cluster, fixture.cluster.addresses());
    let nodes = [0, 3].map(|node_index| cluster.get_node_id(node_index).expect("the node was ready"));
    fixture.wait_until_healthy()?;
    cluster.stop_nodes([3])?;
    let directory = cluster.get_data_directory(3);
    let arguments = format!("--address {} --machine local-0 --data-directory {}", addresses[3], directory.display());
    let _node = start_node(&fixture, "moved", &arguments)?;
    let has_both = |placement: &Placement| nodes.iter().all(|&node| placement.members().any(|id| id.node() == node));
    wait_for_map(&fixture, 0, |map| !map.placements.iter().any(has_both)).await?;
    fixture.wait_for_status_text("healthy; 4 of 4 nodes are reachable").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cluster_that_is_left_with_one_machine_serves_and_is_degraded() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    cluster.stop_nodes(0..3)?;
    let start_nodes = || {
        let start_one = |node_index| {
            let directory = cluster.get_data_directory(node_index);
            start_node(&fixture, "moved", &format!("--machine laptop --data-directory {}", directory.display()))
        };
        (0..3).map(start_one).collect::<Result<Vec<_>>>()
    };
    // At the second start, every map shows one machine from the beginning.
    for expected_count in [1, 2] {
        let _nodes = start_nodes()?;
        fixture.wait_for_status_text("the replicas on nodes 1, 2, 3 share a machine").await?;
        assert_eq!(call_method(&counter, "add", json!([1])).await?, expected_count);
    }
    Ok(())
}

/// Stops two of three nodes, and starts empty ones with `machine_flags` at their addresses. Then starts the two at new addresses.
async fn move_nodes_whose_addresses_are_reused(machine_flags: [&str; 2]) -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    let (addresses, mut processes) = (cluster.addresses(), Vec::new());
    let read_log = |name: &str| fs::read_to_string(cluster.directory().join(format!("{name}.log")));
    cluster.stop_nodes(1..3)?;
    for (index, flag) in (1..3).zip(machine_flags) {
        let (name, seed, address) = (format!("new-{index}"), addresses[0], addresses[index]);
        let arguments = format!("--seed {seed} --address {address} --data-directory {name} {flag}");
        processes.push(start_node(&fixture, &name, &arguments)?);
        wait_until(async || {
            Ok(["still joining", "starting node="]
                .map(|text| read_log(&name).is_ok_and(|log| log.contains(text)))
                .contains(&true))
        })
        .await?;
    }
    let has_no_names = machine_flags == ["", ""];
    let is_waiting = |index| read_log(&format!("new-{index}")).is_ok_and(|log| log.contains("the shard waits"));
    wait_until(async || Ok(!has_no_names || (1..3).all(is_waiting))).await?;
    for index in 1..3 {
        let (address, directory) = (get_spare_address(&fixture, index, 2), cluster.get_data_directory(index));
        let arguments = format!("--seed {} --address {address} --data-directory {}", addresses[0], directory.display());
        processes.push(start_node(&fixture, &format!("moved-{index}"), &arguments)?);
    }
    let count_superseded =
        || (1..3).filter(|&index| cluster.get_data_directory(index).join("superseded").exists()).count();
    let have_joined = || (1..3).all(|index| cluster.directory().join(format!("new-{index}/identity")).exists());
    let has_moved = |map: &ClusterMap| {
        map.nodes.iter().any(|node| !addresses.iter().any(|old| old.to_string() == node.descriptor.address))
    };
    if has_no_names {
        // The first one to return lets the other's replacement be rebuilt.
        wait_for_map(&fixture, 0, |map| count_superseded() == 2 || has_moved(map)).await?;
        assert!(count_superseded() < 2, "both moved nodes are superseded");
    } else {
        wait_for_map(&fixture, 0, |map| count_superseded() > 0 || map.nodes.len() == 5 && have_joined()).await?;
        assert_eq!(count_superseded(), 0);
        fixture.wait_for_status_text("healthy; 5 of 5 nodes are reachable").await?;
    }
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn other_machines_at_the_addresses_of_moving_nodes_get_new_ids() -> Result<()> {
    move_nodes_whose_addresses_are_reused(["--machine new-1", "--machine new-2"]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn unnamed_machines_at_the_addresses_of_moving_nodes_yield_to_the_intact_directories() -> Result<()> {
    move_nodes_whose_addresses_are_reused(["", ""]).await
}

const FORMATION_RECORD_PATH: &str = "credentials/admin.toml.formed";
const KNOWN_NODES_PATH: &str = "known-nodes";

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolled_back_founder_forms_no_second_cluster_with_other_nodes() -> Result<()> {
    form_rolled_back_founder(&[KNOWN_NODES_PATH]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolled_back_founder_forms_no_second_cluster_for_an_operator_who_has_seen_the_first() -> Result<()> {
    form_rolled_back_founder(&[FORMATION_RECORD_PATH]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "a second cluster is formed")]
async fn known_issue_rolled_back_founder_forms_no_second_cluster_without_any_local_file() {
    form_rolled_back_founder(&[FORMATION_RECORD_PATH, KNOWN_NODES_PATH]).await.unwrap();
}
