//! Nodes that are declared lost or removed.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use kenvat_client::{Client, ClientError, ClientOptions, Operator, Profile};
use kenvat_modules::COUNTER;
use kenvat_protocol::operator::{OperatorError, OperatorRequest};
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use kenvat_server::JoinToken;
use serde_json::json;

use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, call_method, wait_until};

fn get_node_id(fixture: &Fixture, node_index: usize) -> NodeId {
    fixture.cluster.get_node_id(node_index).expect("the node has been ready")
}

/// Returns the body, followed by the status code.
fn read_http_path(fixture: &Fixture, node_index: usize, path: &str) -> Result<String> {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}"]);
    curl.arg(fixture.cluster.get_http_url(node_index) + path).capture_output(true)
}

async fn wait_until_not_ready(fixture: &Fixture, node_index: usize) -> Result<()> {
    wait_until(async || Ok(read_http_path(fixture, node_index, "/readyz")?.ends_with("503"))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn lost_node_can_be_removed_and_status_asks_for_its_replacement() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.cluster.wipe_node(fixture.find_node(NodeId(3)))?;
    fixture
        .build_admin_command("cluster declare-lost 3 --yes --join-token-file credentials/join-token")
        .assert_prints("Node 3 is fenced");
    fixture.wait_for_status_text("2 of 2 nodes are reachable").await?;
    fixture.build_admin_command("cluster remove 3").assert_prints("Node 3 is removed");
    fixture.wait_for_status_text("start a node with an empty data directory").await?;
    assert!(!fixture.build_admin_command("status").capture_output(true)?.contains("start that node"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refused_declaration_of_several_nodes_fences_none() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let node_indexes = [2, 3].map(|id| fixture.find_node(NodeId(id)));
    node_indexes.into_iter().try_for_each(|node_index| fixture.cluster.kill_node(node_index))?;
    fixture
        .build_admin_command("cluster declare-lost 2,3 --yes --join-token-file credentials/join-token")
        .assert_fails_with("the control group would have one replica");
    node_indexes.into_iter().try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    fixture.build_admin_command("status --wait").assert_prints("healthy; 3 of 3");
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

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_that_has_missed_a_rotation_shows_the_replaced_token_only_its_health() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, directory, stale_index) = (&fixture.cluster, fixture.cluster.directory(), 2);
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let [stale_node, connected_node] =
        [stale_index, 0].map(|index| format!("--cluster {}", cluster.addresses()[index]));
    // This gives the node a lease, which the rotation must outlast.
    fixture.build_admin_command(&format!("top {stale_node}")).capture_output(true)?;
    let partition = cluster.partition_nodes(&[stale_index], false)?;
    let rotation = format!("cluster rotate-admin-token --output-profile new.toml {connected_node}");
    fixture.build_admin_command(&rotation).assert_prints("is replaced");

    let profile = Profile { addresses: vec![cluster.addresses()[stale_index].to_string()], ..cluster.admin_profile() };
    let operator = Operator {
        client: Client::connect_lazily(&profile, ClientOptions::default())?,
        token: profile.token.context("no token")?,
    };
    let (worker, node) = (WorkerId::new(get_node_id(&fixture, stale_index), 0), get_node_id(&fixture, 1));
    let result = operator.send_request(OperatorRequest::DeclareLost { worker, nodes: vec![node] }).await;
    assert!(matches!(result, Err(ClientError::Operator(OperatorError::Unauthorized))), "{result:?}");
    let result =
        operator.send_request(OperatorRequest::ResetTime { worker, shard: ShardId::ROOT, generation: 1 }).await;
    assert!(result.is_err_and(|error| error.to_string().contains("has not confirmed the administrator token")));
    assert!(operator.client.get_worker_status(&operator.token, worker).await?.is_redacted);
    fs::rename(directory.join("new.toml"), cluster.admin_profile_path())?;

    cluster.heal_partition(partition)?;
    fixture.build_admin_command(&format!("status --wait {connected_node}")).assert_prints("healthy; 3 of 3");
    cluster.kill_node(0)?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn shards_that_wait_for_an_operator_raise_an_alarm_and_leave_the_other_nodes_ready() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let (cluster, shards) = (&fixture.cluster, fixture.wait_until_healthy()?);
    let [returning_index, lost_index, survivor_index] = shards[1].list_nodes()[..] else { bail!("no three replicas") };
    [returning_index, lost_index].into_iter().try_for_each(|node_index| cluster.kill_node(node_index))?;
    cluster.restart_node(returning_index)?;
    let has_alarm = || Ok(read_http_path(&fixture, survivor_index, "/metrics")?.contains("kind=\"unhealthy_shard\""));
    wait_until(async || has_alarm()).await?;
    for node_index in (0..5).filter(|&node_index| node_index != lost_index) {
        assert!(read_http_path(&fixture, node_index, "/readyz")?.ends_with("200"), "node index {node_index}");
    }

    let command = format!("cluster declare-lost {} --yes --join-token-file", get_node_id(&fixture, lost_index));
    fixture.wait_for_status_text(&command).await?;
    fs::write(cluster.directory().join("other-token"), JoinToken::generate().expose_secret())?;
    fixture.build_admin_command(&format!("{command} other-token")).assert_fails_with("is not the join token");
    // No profile is needed.
    let command = format!("{command} credentials/join-token --cluster {}", cluster.addresses()[survivor_index]);
    build_command(cluster.directory(), &command).assert_prints("is fenced");
    wait_until(async || Ok(!has_alarm()?)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_resumes_the_shards_of_a_node_that_returns_later() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, counter, node) =
        (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?, get_node_id(&fixture, 2));
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    let command = format!("cluster resume-without {node} --yes --join-token-file");
    let resume = || fixture.build_admin_command(&format!("{command} credentials/join-token"));
    resume().assert_fails_with("is running");
    (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
    (0..2).try_for_each(|node_index| cluster.restart_node(node_index))?;
    fixture.wait_for_status_text(&command).await?;
    resume().assert_prints("have resumed without node");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);
    cluster.restart_node(2)?;
    fixture.wait_until_healthy()?;
    cluster.kill_node(0)?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 3);
    // Each running worker has one event, whichever nodes have led the control group since.
    let events = fixture.build_admin_command("cluster events").capture_output(true)?;
    let arguments =
        Vec::from_iter(events.lines().filter_map(|line| line.split_once(",vouch_for_disk,")).map(|parts| parts.1));
    assert!(arguments.len() >= 2 && arguments.iter().all(|text| text.contains("absent_nodes=[")), "{events}");
    assert_eq!(std::collections::BTreeSet::from_iter(&arguments).len(), arguments.len(), "{events}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn five_nodes_resume_without_an_operator_after_a_clean_stop_from_which_one_does_not_return() -> Result<()> {
    let fixture = Fixture::start(5).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 1);
    let absent_index = fixture.wait_until_healthy()?[counter.vat().shard().0 as usize].leader;
    cluster.stop_nodes(0..5)?;
    (0..5).filter(|&index| index != absent_index).try_for_each(|index| cluster.restart_node(index))?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);
    cluster.restart_node(absent_index)?;
    fixture.wait_until_healthy().map(drop)
}
