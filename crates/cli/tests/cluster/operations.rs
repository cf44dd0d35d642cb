//! The operator's commands.

mod unavailable_shards;

use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::interface::Outcome;
use kenvat_modules::COUNTER;
use kenvat_protocol::NodeId;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, call_method, wait_until};
use crate::swaps::{LONG_OFFER_TIMEOUT, Market};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_names_the_command_that_ends_an_outage() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture
        .build_admin_command("cluster declare-lost 3 --yes --join-token-file credentials/join-token")
        .assert_fails_with("node 3 is running");

    let (returning_node, lost_node) = (fixture.find_node(NodeId(2)), fixture.find_node(NodeId(3)));
    fixture.cluster.kill_node(returning_node)?;
    fixture.cluster.wipe_node(lost_node)?;
    fixture.wait_for_status_text("a commit needs 2 of 3 replicas, and nodes 2, 3 are unreachable").await?;
    fixture.wait_for_status_text("first add a node to replace it, and then run `kenvat cluster drain 3`").await?;
    fixture.cluster.restart_node(returning_node)?;
    fixture.wait_for_status_text("`kenvat cluster declare-lost 3 --yes --join-token-file FILE`").await?;
    fixture
        .build_admin_command("cluster declare-lost 3 --yes --join-token-file credentials/join-token")
        .assert_prints("Node 3 is fenced");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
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
    assert_eq!(build("vat suspend --account alice").get_json()?["vat_count"], 1);
    add.assert_fails_with("VatSuspended");
    let vats = build("vat list --account alice").get_json()?;
    assert_eq!((&vats[0]["vat"], &vats[0]["state"]), (&vat, &json!("suspended")));
    assert_eq!(build("vat list --all --profile new.toml").get_json()?, vats);
    build("vat resume --account alice").assert_prints("running");
    assert_eq!(add.capture_output(true)?, "1\n");
    build(&format!("logs {vat}")).assert_prints("added 1");
    build(&format!("describe {vat}")).assert_prints("role: contract");
    build(&format!("vat delete {vat}")).assert_prints("deleted");
    add.assert_fails_with("VatDeleted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn attenuates_exports_and_revokes_a_reference() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let build = |arguments: &str| fixture.build_account_command(arguments);
    std::fs::write(fixture.cluster.directory().join("counter.wasm"), COUNTER)?;
    build("deploy counter counter.wasm").assert_prints("Deployed");
    build("reference attenuate counter expired --lifetime-s 0").assert_prints("Saved");
    build("call expired add 1").assert_fails_with("expired at");
    build("reference attenuate counter adder --methods add --lifetime-s 3600").assert_prints("Saved");

    let exported = build("reference export adder --label kiosk").get_json()?;
    let token = exported["token"].as_str().unwrap_or_default();
    let call_with_token = |call: &str| fixture.build_admin_command(&format!("call . {call} --token {token}"));
    call_with_token("add 5").assert_prints("5");
    call_with_token("get_count").assert_fails_with("does not permit");
    build("reference tokens").assert_prints("kiosk");
    build(&format!("reference revoke {token}")).assert_prints("revoked");
    call_with_token("add 5").assert_fails_with("unknown or revoked");
    Ok(())
}

/// Creates a cluster in `directory`, and starts three nodes that share the default machine name.
fn start_nodes_on_one_machine(directory: &Path, create_log: impl Fn() -> Result<Stdio>) -> Result<Vec<ProcessGuard>> {
    let reservations: Vec<_> = (0..3).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<_, _>>()?;
    let addresses: Vec<_> = reservations.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?;
    let describe_node = |index: usize| {
        format!("--address {} --seed {} --cores 1 --data-directory node-{index}", addresses[index], addresses[0])
    };
    build_command(directory, &format!("cluster create --nodes 3 {}", describe_node(0))).capture_output(true)?;
    drop(reservations);
    let start_node = |index| {
        let arguments =
            format!("node --join-token-file join-token --http-listen-address 127.0.0.1:0 {}", describe_node(index));
        Ok(ProcessGuard(build_command(directory, &arguments).stderr(create_log()?).spawn()?))
    };
    (0..3).map(start_node).collect()
}

async fn wait_for_formation_message(directory: &Path, expected_text: &str) -> Result<()> {
    let mut command = build_command(directory, "cluster form --profile admin.toml --timeout-s 2");
    wait_until(async || Ok(command.capture_output(false)?.contains(expected_text))).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_serve_and_exit_while_their_log_pipe_is_full() -> Result<()> {
    let (directory, (_unread_end, mut log_pipe)) = (tempfile::tempdir()?, std::io::pipe()?);
    fcntl_setfl(&log_pipe, OFlags::NONBLOCK)?;
    while log_pipe.write(b"x").is_ok() {}
    fcntl_setfl(&log_pipe, OFlags::empty())?;
    let mut nodes = start_nodes_on_one_machine(directory.path(), || Ok(log_pipe.try_clone()?.into()))?;
    wait_for_formation_message(directory.path(), "3 of 3 nodes are running").await?;
    kill_process(Pid::from_child(&nodes[0].0), Signal::TERM)?;
    wait_until(async || Ok(nodes[0].0.try_wait()?.is_some())).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn formation_says_that_nodes_share_a_machine() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _nodes = start_nodes_on_one_machine(directory.path(), || Ok(Stdio::null()))?;
    wait_for_formation_message(
        directory.path(),
        "waiting: 3 of 3 nodes are running, on 1 of at least 3 machines; the replicas",
    )
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_finds_and_refunds_an_offer_to_a_suspended_agent() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let offer = market.make_offer(0, market.allocate_swap_id(), LONG_OFFER_TIMEOUT);
    let list_offers = |filter: String| {
        Ok::<_, anyhow::Error>(
            fixture.build_admin_command(&format!("offer list {filter}")).get_json()?["offers"].take(),
        )
    };
    crate::fixture::wait_until(async || Ok(list_offers("--account tester".into())?[0].is_object())).await?;
    assert_eq!(list_offers(format!("--ledger {}", market.agent.vat()))?, serde_json::json!([]));
    fixture.build_admin_command("offer list --account nobody").assert_fails_with("no account has the name");
    fixture.build_admin_command("offer list --ledger nothing").assert_fails_with("no ledger has the name");
    fixture.build_admin_command(&format!("vat suspend {}", market.agent.vat())).capture_output(true)?;
    let table = fixture.build_admin_command("offer list").capture_output(true)?;
    assert!(table.contains("(suspended)"), "{table}");

    let row = Vec::from_iter(table.lines().nth(1).unwrap_or_default().split_whitespace());
    let command = format!("offer refund {} {}", row[0], row[1]);
    fixture.build_account_command(&command).capture_output(false)?;
    fixture.build_admin_command(&command).assert_prints("Refunded");
    assert_eq!(offer.await?, Outcome::Refunded);
    fixture.build_admin_command(&command).assert_fails_with("has no open offer");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn suspension_of_an_account_includes_its_starting_contracts() -> Result<()> {
    const VAT_COUNT: usize = 6;
    let fixture = Fixture::start(3).await?;
    let account = fixture.home.0.vat();
    // These `Start` turns are long, and run one after another.
    let module = wat::parse_str(
        r#"(memory (export "memory") 2)
        (func (export "kenvat_turn") (param $index i32)
          (loop (br_if 0 (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 100000000)))))"#,
    )?;
    let spawns = try_join_all((0..VAT_COUNT).map(|_| fixture.spawn_vat(&module, Some(account.shard()))));
    let list_vats = || fixture.build_admin_command(&format!("vat list --account {account}")).get_json();
    let suspend_vats = async {
        wait_until(async || Ok(list_vats()?[VAT_COUNT - 1].is_object())).await?;
        fixture.build_admin_command(&format!("vat suspend --account {account}")).get_json()
    };
    let (_, report) = tokio::try_join!(spawns, suspend_vats)?;
    assert_eq!(report["vat_count"], VAT_COUNT);
    let vats = list_vats()?;
    assert!((0..VAT_COUNT).all(|index| vats[index]["state"] == "suspended"), "{vats}");
    Ok(())
}
