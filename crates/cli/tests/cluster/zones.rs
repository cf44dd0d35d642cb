//! Zones, cordons and maintenance on real nodes.

use std::net::TcpListener;
use std::process::Stdio;

use anyhow::Result;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::{Value, json};

use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, call_method, wait_until};

fn create_options(node_count: usize) -> LocalClusterOptions {
    LocalClusterOptions { zone_count: Some(3), shards_per_worker: Some(1), ..Fixture::create_options(node_count, 1) }
}

fn list_items<'a>(status: &'a Value, name: &str) -> impl Iterator<Item = &'a Value> {
    status[name].as_array().expect("it is a list").iter()
}

/// Returns the zones of the nodes that lead a shard.
fn list_leading_zones(fixture: &Fixture) -> Result<Vec<String>> {
    let status = fixture.build_admin_command("status --wait").get_json()?;
    let nodes = list_items(&status, "nodes").filter(|node| node["leader_count"] != 0);
    let mut zones = Vec::from_iter(nodes.filter_map(|node| Some(node["zone"].as_str()?.to_owned())));
    zones.sort();
    Ok(zones)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_zone_stops_no_shard_and_is_replaced_by_one_command() -> Result<()> {
    let fixture = Fixture::start_with_options(create_options(6)).await?;
    assert_eq!(fixture.wait_until_healthy()?[0].list_nodes().len(), 5);
    let mut counters = Vec::new();
    for shard in 1..=6 {
        counters.push(fixture.spawn_vat(COUNTER, Some(ShardId(shard))).await?);
    }
    let add_to_counters = async |expected_count: u64| {
        for counter in &counters {
            assert_eq!(call_method(counter, "add", json!([1])).await?, expected_count);
        }
        anyhow::Ok(())
    };
    add_to_counters(1).await?;
    let declaration = "cluster declare-lost --zone Zone-0 --yes --join-token-file credentials/join-token";
    fixture.cluster.wipe_node(0)?;
    fixture.build_admin_command(declaration).assert_fails_with("is running, and has replicas; instead of the zone");
    fixture.cluster.wipe_node(3)?;
    add_to_counters(2).await?;
    fixture.wait_for_status_text("Zone zone-0 is unreachable").await?;

    // The new node has the lost zone's name.
    let (address, seed) = (TcpListener::bind("127.0.0.1:0")?.local_addr()?, fixture.cluster.addresses()[1]);
    let flags = "--workers 1 --cores 1 --http-listen-address 127.0.0.1:0 --join-token-file credentials/join-token";
    let arguments =
        format!("node --data-directory new --machine new --zone zone-0 --address {address} --seed {seed} {flags}");
    let _node = ProcessGuard(build_command(fixture.cluster.directory(), &arguments).stderr(Stdio::null()).spawn()?);
    fixture.wait_for_status_text("5 of 7 nodes are reachable").await?;
    fixture.build_admin_command(declaration).assert_prints("are fenced");
    fixture.build_admin_command("status --wait").assert_prints("healthy; 5 of 5 nodes");
    let events = fixture.build_admin_command("cluster events").capture_output(true)?;
    assert_eq!([",declare_lost,", ",join_node,"].map(|action| events.matches(action).count()), [2, 1], "{events}");

    [1, 4].into_iter().try_for_each(|node_index| fixture.cluster.kill_node(node_index))?;
    add_to_counters(3).await
}

#[tokio::test]
async fn replicas_spread_when_a_restart_changes_the_zones() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let get_status = async |zone_count: usize| {
        let directory = Some(directory.path().to_owned());
        let cluster =
            LocalCluster::start(LocalClusterOptions { zone_count: Some(zone_count), directory, ..create_options(4) })?;
        let mut status = Value::Null;
        wait_until(async || {
            status = build_command(cluster.directory(), "status --wait --timeout-s 90")
                .env("KENVAT_PROFILE", cluster.admin_profile_path())
                .get_json()?;
            let get_zone = |index: usize| format!("zone-{}", index % zone_count);
            let has_zone = |node: &Value| {
                node["zone"]
                    == get_zone(
                        cluster
                            .addresses()
                            .iter()
                            .position(|address| node["address"] == address.to_string())
                            .expect("it is a member"),
                    )
            };
            Ok(list_items(&status, "nodes").all(has_zone))
        })
        .await?;
        anyhow::Ok(status)
    };
    let status = get_status(2).await?;
    assert!(list_items(&status, "shards").all(|shard| shard["critical_zone"].is_string()), "{status}");
    assert!(list_items(&status, "problems").all(|problem| problem["kind"] == "critical_zone"), "{status}");
    assert!(status["problems"][0]["summary"].to_string().contains("An outage of zone zone-0 would stop shards"));
    let status = get_status(3).await?;
    assert!(list_items(&status, "shards").all(|shard| shard["critical_zone"].is_null()), "{status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cordon_maintenance_and_leader_zones_move_leaderships() -> Result<()> {
    let fixture = Fixture::start_with_options(create_options(3)).await?;
    fixture.build_admin_command("cluster cordon 9").assert_fails_with("the cluster has no node 9");
    fixture.build_admin_command("cluster leader-zones mars").assert_fails_with("the zones are zone-0, zone-1, zone-2");
    fixture.build_admin_command("cluster maintenance 1 --for 8d").assert_fails_with("at most 7days");

    fixture.build_admin_command("cluster leader-zones zone-0").assert_prints("Leader zones: zone-0");
    assert_eq!(list_leading_zones(&fixture)?, ["zone-0"]);
    fixture.build_admin_command("cluster maintenance --zone zone-1 --for 1h").assert_prints("in maintenance for 1h");
    fixture.build_admin_command("cluster cordon 1").assert_prints("Node 1 is cordoned");
    assert_eq!(list_leading_zones(&fixture)?, ["zone-2"]);
    fixture.build_admin_command("status").assert_prints("why: it is cordoned");

    fixture.build_admin_command("cluster uncordon 1").assert_prints("Node 1 is uncordoned");
    wait_until(async || Ok(list_leading_zones(&fixture)? == ["zone-0"])).await?;
    fixture.build_admin_command("cluster maintenance --zone zone-1 --end").assert_prints("out of maintenance");
    fixture.build_admin_command("cluster leader-zones --all").assert_prints("Leader zones: all");
    assert_eq!(fixture.build_admin_command("status --wait").get_json()?["problems"], json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolled_back_directory_keeps_the_zone_that_was_given_last() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let cluster = &fixture.cluster;
    let start_node = |flags: &str| {
        let flags = format!("--http-listen-address 127.0.0.1:0 --join-token-file credentials/join-token {flags}");
        let mut command = build_command(cluster.directory(), &format!("node --cores 1 {flags}"));
        command
            .arg("--data-directory")
            .arg(cluster.get_data_directory(2))
            .stderr(Stdio::null())
            .spawn()
            .map(ProcessGuard)
    };
    cluster.kill_node(2)?;
    cluster.save_data_copy(2)?;
    let process = start_node("--zone north")?;
    fixture.wait_for_status_text("north").await?;
    drop(process);
    cluster.roll_back_node(2)?;
    let process = start_node("")?;
    let count_zone_names = || {
        let identity = std::fs::read(cluster.get_data_directory(2).join("identity"))?;
        anyhow::Ok(identity.windows(5).filter(|bytes| bytes == b"north").count())
    };
    wait_until(async || Ok(count_zone_names()? > 0)).await?;
    drop(process);
    assert_eq!(
        count_zone_names()?,
        2,
        "the identity's map and descriptor differ, which the next start takes for a move"
    );
    Ok(())
}
