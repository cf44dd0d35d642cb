//! The operator's commands.

use anyhow::Result;
use kenvat_client::interface::Outcome;
use kenvat_modules::{COUNTER, ESCROW, LEDGER};
use kenvat_protocol::NodeId;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, call_method, open_administration};
use crate::swaps::{LONG_OFFER_TIMEOUT, Market};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_names_the_command_that_ends_an_outage() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    fixture.build_admin_command("cluster declare-lost 3 --yes").assert_fails_with("node 3 is running");

    let (returning_node, lost_node) = (fixture.find_node(NodeId(2)), fixture.find_node(NodeId(3)));
    fixture.cluster.kill_node(returning_node)?;
    fixture.cluster.wipe_node(lost_node)?;
    fixture.wait_for_status_text("a commit needs 2 of 3 replicas, and nodes 2, 3 are unreachable").await?;
    fixture.cluster.restart_node(returning_node)?;
    fixture.wait_for_status_text("`kenvat cluster declare-lost 3 --yes`").await?;
    fixture.build_admin_command("cluster declare-lost 3 --yes").assert_prints("Node 3 is fenced");
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upgrades_ledgers_and_an_escrow_under_load() -> Result<()> {
    /// An empty custom section named "2", which changes a module's hash and nothing else.
    const CUSTOM_SECTION: &[u8] = &[0, 2, 1, b'2'];
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    let escrow = administration.get_escrow(market.agent.vat().shard().0).await?.vat;
    let ledgers = [0, 1].map(|side| market.treasuries[side].0.vat().0);
    for (name, module) in [("ledger.wasm", LEDGER), ("escrow.wasm", ESCROW), ("counter.wasm", COUNTER)] {
        std::fs::write(fixture.cluster.directory().join(name), [module, CUSTOM_SECTION].concat())?;
    }
    let swap_id = market.allocate_swap_id();
    let open_offer = market.make_offer(0, swap_id, LONG_OFFER_TIMEOUT);

    let upgrade_each_contract = async {
        for (vat, module, wrong_module) in
            [(ledgers[0], "ledger", "escrow"), (escrow, "escrow", "ledger"), (ledgers[1], "ledger", "counter")]
        {
            let old_code_hash = administration.describe_vat(vat).await?.code_hash;
            let arguments = format!("vat upgrade {vat} {module}.wasm");
            fixture.build_account_command(&arguments).assert_fails_with("needs the administrator token");
            fixture.build_admin_command(&format!("vat upgrade {vat} {wrong_module}.wasm")).capture_output(false)?;
            assert_eq!(administration.describe_vat(vat).await?.code_hash, old_code_hash);
            fixture.build_admin_command(&arguments).assert_prints("upgraded");
            assert_ne!(administration.describe_vat(vat).await?.code_hash, old_code_hash);
            market.assert_swap_is_paid().await?;
        }
        Ok(())
    };
    market.run_swaps_during(&fixture, upgrade_each_contract).await?;

    let outcomes = tokio::try_join!(open_offer, market.make_offer(1, swap_id, LONG_OFFER_TIMEOUT))?;
    assert_eq!(outcomes, (Outcome::Paid, Outcome::Paid), "an offer stays open through the upgrades");
    assert_eq!(fixture.build_admin_command("audit").get_json()?["balanced_count"], 2);
    market.assert_balances_match_receipts().await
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
