//! A ledger's idempotency keys and history, through HTTP, the command line and the Rust client.

use anyhow::Result;
use kenvat_client::interface::{Amount, IdempotencyKey, LedgerOptions, Outcome, Status, Supply, Terms};
use serde_json::{Value, json};

use super::api::{Api, Caller};
use crate::fixture::{RunCommand, TEST_TIMEOUT};

/// An HTTP session that numbers its calls.
struct NumberedSession<'a> {
    caller: Caller<'a>,
    last_sequence: u64,
}

impl<'a> NumberedSession<'a> {
    fn open(api: &'a Api) -> Result<Self> {
        Ok(Self { caller: api.open_session()?, last_sequence: 0 })
    }

    fn call_method(&mut self, target: &Value, method: &str, arguments: Value) -> Result<Value> {
        self.last_sequence += 1;
        self.caller.call_method(0, self.last_sequence, target, method, arguments)
    }

    /// Returns the error of a call that must fail.
    fn call_for_error(&mut self, target: &Value, method: &str, arguments: Value) -> Result<Value> {
        self.last_sequence += 1;
        let request_line = format!("PUT /calls/{}?wait_ms=60000", self.last_sequence);
        let body = json!({ "target": target, "method": method, "arguments": arguments });
        Ok(self.caller.send_request(0, &request_line, body, 422)?["error"].take())
    }

    fn get_reference(&mut self, name: &str) -> Result<Value> {
        self.call_method(&json!(0), "get_reference", json!([name]))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_has_one_effect_through_every_interface_and_a_failover() -> Result<()> {
    let api = Api::start().await?;
    let (fixture, home, key) = (&api.fixture, &api.fixture.home, IdempotencyKey::new);
    let options = LedgerOptions::new("coin", Supply::Units(1000)).with_partition_count(2);
    let mint = home.create_ledger(&options).await?.root;
    let (treasury, agent) = (mint.get_treasury().await?, fixture.spawn_vat(kenvat_modules::SWAP_AGENT, None).await?);
    let wallet = treasury.withdraw_once(key("wallet"), &Amount::Units(50), Some(1)).await?;
    for (name, reference) in [("mint", &mint.0), ("treasury", &treasury.0), ("wallet", &wallet.0), ("agent", &agent)] {
        home.set_reference(name, reference).await?;
    }
    let leader = fixture.wait_until_healthy()?[wallet.0.vat().shard().0 as usize].leader;
    let terms = Terms::new(5, 1).with_data(&7).with_timeout(TEST_TIMEOUT * 10);
    let calls = (
        wallet.transfer_once(key("rent"), &treasury, &Amount::Units(20), None),
        mint.issue_once(key("top-up"), &wallet, &Amount::Units(3), None),
        mint.redeem_once(key("cash-out"), &wallet, &Amount::Units(1)),
        wallet.submit_offer(key("order"), &agent, &wallet, &terms),
    );
    fixture.cluster.kill_node(leader)?;
    let ((), (), (), offer) = tokio::try_join!(calls.0, calls.1, calls.2, calls.3)?;
    assert!(offer.receipt.is_none());
    fixture.cluster.restart_node(leader)?;
    fixture.wait_until_healthy()?;

    for arguments in
        ["wallet transfer @treasury 20 null rent", "mint issue @wallet 3 null top-up", "mint redeem @wallet 1 cash-out"]
    {
        fixture.build_account_command(&format!("call {arguments}")).assert_prints("null");
    }
    fixture.build_account_command("call wallet transfer @treasury 21 null rent").assert_fails_with("(Conflict)");

    let mut session = NumberedSession::open(&api)?;
    let (http_treasury, http_agent) = (session.get_reference("treasury")?, session.get_reference("agent")?);
    let http_wallet = session.call_method(&http_treasury, "withdraw", json!([50, 1, "wallet"]))?;
    let long_key = json!({ "key": "rent", "retention_us": 604_800_000_000_u64 });
    session.call_method(&http_wallet, "transfer", json!([http_treasury, 20, null, long_key]))?;
    let error = session.call_for_error(&http_wallet, "transfer", json!([http_treasury, 20, "May", "rent"]))?;
    assert_eq!([&error["outcome"], &error["code"]], ["rejected", "Conflict"]);
    let http_terms = json!({ "give": 5, "want": 1, "data": 7, "timeout_us": terms.timeout_us });
    let repeat =
        session.call_method(&http_wallet, "submit_offer", json!(["order", http_agent, http_wallet, http_terms]))?;
    assert_eq!(repeat, json!({ "offer_key": offer.offer_key }));

    wallet.cancel_offer(offer.offer_key).await?;
    assert_eq!(wallet.wait_for_receipt(key("order")).await?.outcome, Outcome::Refunded);
    fixture.build_account_command("call wallet wait_for_receipt order").assert_prints("cancelled");
    assert_eq!(wallet.wait_for_receipt(key("rent")).await.unwrap_err().status(), Some(Status::Conflict));
    assert_eq!(wallet.get_balance().await?, Amount::Units(32));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn history_explains_a_swap_through_http() -> Result<()> {
    let api = Api::start().await?;
    let (mut session, home) = (NumberedSession::open(&api)?, json!(0));
    let options = json!({ "name": "coin", "supply": { "units": u64::MAX }, "partition_count": 2 });
    let mint = session.call_method(&home, "create_ledger", json!([options]))?["root"].take();
    let treasury = session.call_method(&mint, "get_treasury", json!([]))?;
    let error = session.call_for_error(&treasury, "get_statement", json!([]))?;
    assert_eq!(error["code"], "Forbidden");
    session.call_method(&mint, "enable_journal", json!([4, 86_400_000_000_u64]))?;
    let agent = api.fixture.spawn_vat(kenvat_modules::SWAP_AGENT, None).await?;
    api.fixture.home.set_reference("agent", &agent).await?;
    let agent = session.get_reference("agent")?;
    let wallet = session.call_method(&treasury, "withdraw", json!([50, 1]))?;
    session.call_method(&wallet, "transfer", json!([treasury, 1, "<b>\"rent\"\n"]))?;
    let create_terms = |give, want| json!({ "give": give, "want": want, "data": 1, "timeout_us": 3_600_000_000_u64 });
    let offer = session.call_method(&wallet, "submit_offer", json!(["order", agent, wallet, create_terms(9, 4)]))?;
    session.call_method(&treasury, "make_offer", json!([7, agent, treasury, create_terms(4, 9)]))?;
    session.call_method(&wallet, "wait_for_receipt", json!(["order"]))?;

    let (key, reader) = (&offer["offer_key"], session.call_method(&wallet, "get_read_only_facet", json!([]))?);
    let statement = session.call_method(&reader, "get_statement", json!([]))?;
    let fields = ["kind", "amount", "counterparty", "offer_key", "memo"];
    let summarize_entry = |entry: &Value| Value::from_iter(fields.map(|field| entry[field].clone()));
    let entries = Vec::from_iter(statement["entries"].as_array().into_iter().flatten().map(summarize_entry));
    // The two partitions' messages can arrive in either order.
    for expected_entry in [json!(["payout", 4, 0, key, null]), json!(["release", 9, 0, key, null])] {
        assert!(entries[..2].contains(&expected_entry), "{statement}");
    }
    assert_eq!(entries[2..], [json!(["hold", 9, null, key, null]), json!(["debit", 1, 0, null, "<b>\"rent\"\n"])]);
    assert_eq!(statement["is_truncated"], true);
    assert_eq!(session.call_method(&reader, "find_outcome", json!([key]))?["outcome"], "paid");

    let auditor = session.call_method(&mint, "get_auditor", json!([]))?;
    let page = session.call_method(&auditor, "read_journal", json!([1, 1]))?;
    assert_eq!([&page["missed_count"], &page["entries"][0]["number"], &page["next"]], [1, 2, 6]);
    let purses = session.call_method(&auditor, "list_purses", json!([0]))?;
    assert_eq!(purses["entries"][0]["balance"], json!({ "$int": (u64::MAX - 44).to_string() }));
    Ok(())
}
