//! Nodes that are declared lost or removed.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use kenvat_client::{Client, ClientOptions, Profile};
use kenvat_modules::COUNTER;
use kenvat_protocol::operator::OperatorRequest;
use kenvat_protocol::{NodeId, WorkerId};
use serde_json::json;

use crate::fixture::{Fixture, ProcessGuard, RunCommand, call_method, wait_until};

fn get_node_id(fixture: &Fixture, node_index: usize) -> NodeId {
    fixture.cluster.get_node_id(node_index).expect("the node has been ready")
}

async fn wait_until_not_ready(fixture: &Fixture, node_index: usize) -> Result<()> {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--output", "/dev/null", "--write-out", "%{http_code}"]);
    curl.arg(fixture.cluster.get_http_url(node_index) + "/readyz");
    wait_until(async || Ok(curl.capture_output(true)? == "503")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_node_can_be_removed_and_status_asks_for_its_replacement() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.cluster.wipe_node(fixture.find_node(NodeId(3)))?;
    fixture.build_admin_command("cluster declare-lost 3 --yes").assert_prints("Node 3 is fenced");
    fixture.wait_for_status_text("2 of 2 nodes are reachable").await?;
    fixture.build_admin_command("cluster remove 3").assert_prints("Node 3 is removed");
    fixture.wait_for_status_text("start a node with an empty data directory").await?;
    assert!(!fixture.build_admin_command("status").capture_output(true)?.contains("start that node"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn removed_node_is_not_ready_and_answers_no_token() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let node = get_node_id(&fixture, 1);
    fixture.build_admin_command(&format!("cluster drain {node}")).assert_prints("is drained");
    fixture.build_admin_command(&format!("cluster remove {node}")).assert_prints("is removed");
    wait_until_not_ready(&fixture, 1).await?;
    // A client would count an open connection as a way into the cluster.
    let profile =
        Profile { addresses: vec![fixture.cluster.addresses()[1].to_string()], ..fixture.cluster.admin_profile() };
    wait_until(async || Ok(Client::connect(&profile).await.is_err())).await?;
    let status = format!("status --cluster {}", fixture.cluster.addresses()[1]);
    fixture.build_admin_command(&status).assert_fails_with("the cluster is unavailable");
    for _ in 0..5 {
        fixture.wait_for_status_text("healthy; 3 of 3 nodes are reachable").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_without_replicas_is_not_ready_while_it_is_cut_off() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    fixture.build_admin_command(&format!("cluster drain {}", get_node_id(&fixture, 3))).assert_prints("is drained");
    fixture.cluster.partition_nodes(&[3], false)?;
    wait_until_not_ready(&fixture, 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn drain_fails_when_it_is_cancelled() -> Result<()> {
    let fixture = Fixture::start(4).await?;
    let shards = fixture.wait_until_healthy()?;
    let control_nodes = shards[0].list_nodes();
    // The only spare machine for some replicas is paused, so the drain cannot end.
    fixture.cluster.pause_node((0..4).find(|index| !control_nodes.contains(index)).context("no fourth node")?)?;
    let (node, log_path) = (get_node_id(&fixture, control_nodes[2]), fixture.cluster.directory().join("drain.log"));
    let mut drain = fixture.build_admin_command(&format!("cluster drain {node}"));
    let mut drain = ProcessGuard(drain.stdout(Stdio::null()).stderr(fs::File::create(&log_path)?).spawn()?);
    fixture.wait_for_status_text("draining").await?;
    fixture.build_admin_command(&format!("cluster activate {node}")).assert_prints("is active");
    assert!(!drain.0.wait()?.success());
    let log = fs::read_to_string(log_path)?;
    assert!(log.contains("was cancelled"), "{log}");
    Ok(())
}

/// `declare-lost` must work without the control group, so a worker cannot ask that whether its token is current.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "a replaced token has declared a node lost")]
async fn known_issue_node_that_has_missed_a_rotation_refuses_the_replaced_token() {
    let fixture = Fixture::start(3).await.unwrap();
    let (cluster, stale_index) = (&fixture.cluster, 2);
    cluster.partition_nodes(&[stale_index], false).unwrap();
    let rotation = format!("cluster rotate-admin-token --output-profile new.toml --cluster {}", cluster.addresses()[0]);
    fixture.build_admin_command(&rotation).assert_prints("is replaced");

    let profile = Profile { addresses: vec![cluster.addresses()[stale_index].to_string()], ..cluster.admin_profile() };
    let client = Client::connect_lazily(&profile, ClientOptions::default()).unwrap();
    let [own_node, node] = [stale_index, 1].map(|node_index| cluster.get_node_id(node_index).unwrap());
    let request = OperatorRequest::DeclareLost { worker: WorkerId::new(own_node, 0), node };
    let result = client.send_operator_request(profile.token.unwrap().secret, request).await;
    assert!(result.is_err(), "a replaced token has declared a node lost");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn declaration_with_a_replaced_token_has_no_effect_once_the_nodes_reconnect() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, directory) = (&fixture.cluster, fixture.cluster.directory());
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let (stale_index, victim) = (2, get_node_id(&fixture, 1));
    let partition = cluster.partition_nodes(&[stale_index], false)?;
    let connected_node = format!("--cluster {}", cluster.addresses()[0]);
    let rotation = format!("cluster rotate-admin-token --output-profile new.toml {connected_node}");
    fixture.build_admin_command(&rotation).assert_prints("is replaced");
    let declaration = format!("cluster declare-lost {victim} --yes --cluster {}", cluster.addresses()[stale_index]);
    fixture.build_admin_command(&declaration).assert_fails_with("unreachable workers");
    fs::rename(directory.join("new.toml"), cluster.admin_profile_path())?;

    cluster.heal_partition(partition)?;
    fixture.build_admin_command(&format!("status --wait {connected_node}")).assert_prints("healthy; 3 of 3");
    cluster.kill_node(0)?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    Ok(())
}
