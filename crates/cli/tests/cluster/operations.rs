//! The operator's commands.

use std::process::Stdio;

use anyhow::{Context, Result};
use kenvat_modules::COUNTER;
use kenvat_protocol::{NodeId, ShardId};
use serde_json::json;

use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, call_method, wait_until};

async fn wait_for_status_text(fixture: &Fixture, expected_text: &str) -> Result<()> {
    let mut text = String::new();
    let result = wait_until(async || {
        text = String::from_utf8(fixture.build_admin_command("status").output()?.stdout)?;
        Ok(text.contains(expected_text))
    });
    result.await.with_context(|| format!("expected {expected_text:?} in:\n{text}"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_names_the_command_that_ends_an_outage() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture.build_admin_command("cluster declare-lost 3 --yes").assert_fails_with("node 3 is running");

    let (returning_node, lost_node) = (fixture.find_node(NodeId(2)), fixture.find_node(NodeId(3)));
    fixture.cluster.kill_node(returning_node)?;
    fixture.cluster.wipe_node(lost_node)?;
    wait_for_status_text(&fixture, "a commit needs 2 of 3 replicas, and nodes 2, 3 are unreachable").await?;
    fixture.cluster.restart_node(returning_node)?;
    wait_for_status_text(&fixture, "`kenvat cluster declare-lost 3 --yes`").await?;
    fixture.build_admin_command("cluster declare-lost 3 --yes").assert_prints("Node 3 is fenced");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaces_the_founder_and_adds_shards() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture.build_admin_command("cluster drain 1").assert_fails_with("add a node first");
    fixture.build_admin_command("cluster remove 1").assert_fails_with("drain it first");

    // The port is reserved on 127.0.0.1, so no other test uses it on another loopback address.
    let seed = fixture.cluster.addresses()[1];
    let arguments = format!(
        "node --seed {seed} --address 127.0.0.2:{} --workers 1 --data-directory added --join-token-file credentials/join-token",
        seed.port()
    );
    let _process = ProcessGuard(build_command(fixture.cluster.directory(), &arguments).stderr(Stdio::null()).spawn()?);
    wait_for_status_text(&fixture, "4 of 4 nodes are reachable").await?;
    fixture.build_admin_command("cluster drain 1").assert_prints("Node 1 is drained");
    fixture.build_admin_command("cluster remove 1").assert_prints("Node 1 is removed");
    fixture.cluster.wipe_node(fixture.find_node(NodeId::FOUNDER))?;

    fixture.build_admin_command("cluster add-shards --total 9").assert_prints("9 shards");
    wait_for_status_text(&fixture, "healthy; 3 of 3 nodes are reachable, 9 of 9 shards are available").await?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
    assert_eq!(call_method(&fixture.spawn_vat(COUNTER, Some(ShardId(9))).await?, "add", json!([1])).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn manages_accounts_quotas_and_vats() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let build = |arguments: &str| fixture.build_admin_command(arguments);
    std::fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    build("account create alice --output-profile old.toml").assert_prints("old.toml");
    build("account rotate alice --output-profile old.toml").assert_fails_with("old.toml exists");
    let vat = build("deploy first counter.wasm --profile old.toml").get_json()?["vat"].clone();

    build("account rotate alice --output-profile new.toml").assert_prints("new.toml");
    build("call first add 1 --profile old.toml").assert_fails_with("token");
    build("account list").assert_prints("alice");
    assert_eq!(build("account quotas alice max_vats=1").get_json()?["quotas"]["max_vats"], 1);
    assert_eq!(build("account usage --profile new.toml").get_json()?["usage"]["vat_count"], 1);

    let mut add = build("call first add 1 --profile new.toml");
    build(&format!("vat suspend {vat}")).assert_prints("suspended");
    add.assert_fails_with("VatSuspended");
    build(&format!("vat resume {vat}")).assert_prints("running");
    assert_eq!(add.capture_output(true)?, "1\n");
    build(&format!("logs {vat}")).assert_prints("added 1");
    build(&format!("describe {vat}")).assert_prints("role: contract");
    build(&format!("vat delete {vat}")).assert_prints("deleted");
    add.assert_fails_with("VatDeleted");
    Ok(())
}
