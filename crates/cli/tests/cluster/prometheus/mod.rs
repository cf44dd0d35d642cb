//! The alert rules and the dashboard in `monitoring/`, with a real Prometheus and real faults.

mod server;

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::json::convert_bytes;
use kenvat_local_cluster::LocalClusterOptions;
use kenvat_modules::{COUNTER, REGISTRY};
use kenvat_protocol::ShardId;
use serde_json::{Value, json};
use tokio::time::sleep;

use self::server::{Prometheus, get_instance, get_monitoring_path};
use crate::fixture::{Fixture, RunCommand, call_method, wait_until};

const GIB: u64 = 1 << 30;

async fn start_monitored_cluster(node_configuration: &str) -> Result<(Fixture, Prometheus)> {
    let fixture = Fixture::start_with_options(LocalClusterOptions {
        zone_count: Some(3),
        shards_per_worker: Some(1),
        node_configuration: node_configuration.to_owned(),
        ..Fixture::create_options(3, 1)
    });
    let fixture = fixture.await?;
    (0..3).try_for_each(|node_index| fixture.cluster.set_disk_space(node_index, 900 * GIB, 1000 * GIB))?;
    let prometheus = Prometheus::start(&fixture.cluster).await?;
    Ok((fixture, prometheus))
}

fn select_alert(name: &str, labels: &str) -> String {
    format!("ALERTS{{alertname=\"Kenvat{name}\",alertstate=\"firing\",{labels}}}")
}

fn select_node_alert(fixture: &Fixture, name: &str, node_index: usize) -> String {
    select_alert(name, &format!("instance=\"{}\"", get_instance(&fixture.cluster, node_index)))
}

/// Waits until none of `alerts` fires, and then repeats `continue_fault` until each has fired.
async fn assert_fires_during(
    prometheus: &Prometheus,
    alerts: &[String],
    mut continue_fault: impl AsyncFnMut() -> Result<()>,
) -> Result<()> {
    for alert in alerts {
        prometheus.wait_for_data(&format!("absent({alert})")).await?;
    }
    for alert in alerts {
        let firing = wait_until(async || continue_fault().await.and_then(|()| prometheus.has_data(alert)));
        firing.await.with_context(|| format!("{alert} does not fire"))?;
    }
    Ok(())
}

async fn assert_fires_after(
    prometheus: &Prometheus,
    alerts: &[String],
    fault: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mut fault = Some(fault);
    assert_fires_during(prometheus, alerts, async || fault.take().map_or(Ok(()), |fault| fault())).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failures_of_nodes_and_zones_fire_their_alerts() -> Result<()> {
    let (fixture, prometheus) = start_monitored_cluster("").await?;
    let (cluster, leader) = (&fixture.cluster, fixture.wait_until_healthy()?[1].leader);
    let select_alerts = |name: &str, node_index: usize| {
        [
            select_node_alert(&fixture, name, node_index),
            select_alert("ZoneDown", &format!("zone=\"zone-{node_index}\"")),
        ]
    };
    assert_fires_after(&prometheus, &select_alerts("NodeDown", leader), || cluster.pause_node(leader)).await?;
    cluster.resume_node(leader)?;

    let (leader, mut partition) = (fixture.wait_until_healthy()?[1].leader, None);
    let cut_off_leader = || cluster.partition_nodes(&[leader], false).map(|id| partition = Some(id));
    assert_fires_after(&prometheus, &select_alerts("NodeNotReady", leader), cut_off_leader).await?;
    cluster.heal_partition(partition.context("no partition")?)?;

    fixture.wait_until_healthy()?;
    assert_fires_after(&prometheus, &select_alerts("NodeDown", 0), || cluster.kill_node(0)).await?;
    assert_fires_after(&prometheus, &[select_alert("ShardUnavailable", "")], || cluster.kill_node(1)).await?;
    assert_fires_after(&prometheus, &[select_alert("ClusterDown", "")], || cluster.kill_node(2)).await?;
    // All nodes have stopped, and one does not return.
    let alerts = [select_alert("NeedsOperator", "kind=\"unhealthy_shard\""), select_alert("ShardUnavailable", "")];
    assert_fires_after(&prometheus, &alerts, || (0..2).try_for_each(|node_index| cluster.restart_node(node_index)))
        .await
}

/// A lack of CPU time and packet loss raise the same alarm. `liveness/tests.rs` tests that a node detects them.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn flapping_link_and_slow_disks_fire_their_alerts() -> Result<()> {
    let (fixture, prometheus) = start_monitored_cluster("").await?;
    let (cluster, leader) = (&fixture.cluster, fixture.wait_until_healthy()?[1].leader);
    let interrupt_link = async || {
        let partition = cluster.partition_nodes(&[leader], false)?;
        sleep(Duration::from_millis(1_200)).await;
        cluster.heal_partition(partition)?;
        sleep(Duration::from_millis(1_200)).await;
        Ok(())
    };
    assert_fires_during(&prometheus, &[select_node_alert(&fixture, "NodeUnhealthy", leader)], interrupt_link).await?;

    // On a loaded host this alert may fire before the fault.
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    (0..3).try_for_each(|node_index| cluster.set_sync_delay(node_index, Duration::from_millis(600)))?;
    wait_until(async || {
        call_method(&counter, "add", json!([1])).await?;
        prometheus.has_data(&select_alert("CommitsSlow", ""))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lack_of_capacity_and_a_stale_archive_fire_their_alerts_and_every_panel_has_data() -> Result<()> {
    let (fixture, prometheus) = start_monitored_cluster("vat_memory_mib = 2\nthreads_per_worker = 2").await?;
    let cluster = &fixture.cluster;
    let alerts = [select_node_alert(&fixture, "DiskFilling", 1)];
    assert_fires_after(&prometheus, &alerts, || cluster.set_disk_space(1, 190 * GIB, 1000 * GIB)).await?;
    let status = fixture.build_admin_command("status --wait").capture_output(true)?;
    let node = cluster.get_node_id(1).context("the node has no id")?;
    assert!(status.contains(&format!("Warning: The disk of node {node} is filling up\n")), "{status}");

    // They hold 10 MiB.
    let create_registry = async |_| {
        let registry = fixture.spawn_vat(REGISTRY, Some(ShardId(2))).await?;
        call_method(&registry, "put", json!(["key", convert_bytes(&[7; 20 << 10]), []])).await.map(|_| registry)
    };
    let registries = try_join_all((0..512).map(create_registry)).await?;
    let call_registries = async || {
        let calls =
            registries.iter().map(|registry| call_method(registry, "put", json!(["a", convert_bytes(&[1]), []])));
        try_join_all(calls).await.map(drop)
    };
    assert_fires_during(&prometheus, &[select_alert("WorkingSetExceedsMemory", "")], &call_registries).await?;
    wait_until(async || {
        call_registries().await?;
        let status = fixture.build_admin_command("status").output()?.stdout;
        Ok(String::from_utf8(status)?.contains("of the turns of shards 2 load a vat that was evicted"))
    })
    .await?;

    let archive_path = cluster.directory().join("archive");
    fixture.build_admin_command(&format!("archive start {}", archive_path.display())).capture_output(true)?;
    let dashboard: Value = serde_json::from_slice(&fs::read(get_monitoring_path("dashboard.json"))?)?;
    let panels = dashboard["panels"].as_array().context("the dashboard has no panels")?;
    for panel in panels.iter().filter(|panel| panel["type"] != "row") {
        for target in panel["targets"].as_array().context("a panel has no targets")? {
            let query = target["expr"].as_str().context("a target has no expression")?;
            prometheus.wait_for_data(&query.replace("$job", "kenvat").replace("$__rate_interval", "5m")).await?;
        }
    }

    // An upload may create the directory again at any time, so it is replaced in one step.
    let file_path = cluster.directory().join("file");
    let break_store = || {
        fs::write(&file_path, "")?;
        let (directory, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        Ok(rustix::fs::renameat_with(directory, &file_path, directory, &archive_path, flags)?)
    };
    assert_fires_after(&prometheus, &[select_alert("ArchiveBehind", "")], break_store).await?;
    let stop_archive = || fixture.build_admin_command("archive stop").capture_output(true).map(drop);
    assert_fires_after(&prometheus, &[select_alert("ArchiveStopped", "")], stop_archive).await
}

/// Covers the delays, and the rules that need hours of samples.
#[test]
fn rules_pass_their_unit_tests() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/prometheus");
    let arguments = ["test", "rules", "rule-tests.yml", "slow-rule-tests.yml"];
    Command::new("promtool").args(arguments).current_dir(directory).assert_prints("SUCCESS");
}
