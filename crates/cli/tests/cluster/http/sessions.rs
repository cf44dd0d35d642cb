//! Sessions over HTTP: exactly-once calls, events, errors and secrets.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::json::convert_bytes;
use kenvat_protocol::session::MAX_FENCED_SEQUENCE_COUNT;
use serde_json::{Value, json};

use super::api::{Api, Caller};
use crate::fixture::{ProcessGuard, RunCommand};

/// Uses sequence number 1.
fn spawn_counter(session: &Caller<'_>) -> Result<Value> {
    let arguments = json!([{ "code": convert_bytes(kenvat_modules::COUNTER) }]);
    Ok(session.call_method(0, 1, &json!(0), "spawn", arguments)?["root"].take())
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_from_curl_survives_the_loss_of_its_node() -> Result<()> {
    let api = Api::start().await?;
    let session_leader = api.fixture.wait_until_healthy()?[api.fixture.token.shard.0 as usize].leader;
    let mut script = Command::new("../../examples/curl/swap.sh");
    script
        .arg("../modules/wasm/swap-agent.wasm")
        .args((0..3).map(|offset| api.get_tls_url((session_leader + offset) % 3)));
    script.env("KENVAT_TOKEN", api.fixture.token.expose_secret()).env("CURL_CA_BUNDLE", api.get_ca_path());
    let mut process = ProcessGuard(script.env("no_proxy", "*").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(process.0.stdout.take().context("no pipe")?).lines();

    assert!(lines.next().context("the script ended before its offer")??.contains("Kill any node now"));
    api.fixture.cluster.kill_node(session_leader)?;
    drop(process.0.stdin.take());
    let expected_lines = [
        r#"Bob's receipt: {"amount":{"$int":"9007199254740993"},"outcome":"paid","settlement":[1,1]}"#,
        r#"Alice's receipt: {"amount":30,"outcome":"paid","settlement":[1,1]}"#,
        r#"Alice: {"$int":"18437736874454810622"} gold, 30 silver"#,
        r#"Bob: {"$int":"9007199254740993"} gold, 970 silver"#,
    ];
    assert_eq!(lines.collect::<Result<Vec<_>, _>>()?, expected_lines);
    assert!(process.0.wait()?.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_is_repeated_through_every_node_runs_once() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let counter = spawn_counter(&session)?;
    for sequence in 2..8 {
        for node_index in (0..3).map(|offset| (sequence as usize + offset) % 3) {
            assert_eq!(session.call_method(node_index, sequence, &counter, "add", json!([1]))?, sequence - 1);
        }
    }
    session.call_method(0, 8, &counter, "add", json!([1]))?;
    let expected_position = json!({ "admitted_sequence": 8, "confirmed_event": 8, "last_event": 8 });
    assert_eq!(session.send_request(1, "GET ?confirm=8", "", 200)?, expected_position, "node 1 has a stale cache");
    session.send_request(
        1,
        "PUT /calls/8?wait_ms=0",
        json!({ "target": counter, "method": "add", "arguments": [1] }),
        409,
    )?;
    assert_eq!(session.call_method(2, 9, &counter, "get_count", json!([]))?, 7);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_ends_the_earlier_epoch_on_every_node() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let spawn = json!({ "method": "spawn", "arguments": [{ "code": convert_bytes(kenvat_modules::COUNTER) }] });
    let counter = session.send_request(0, "PUT /calls/1?epoch=0", spawn, 200)?["result"]["root"].take();
    let add = |amount: u64| json!({ "target": counter, "method": "add", "arguments": [amount] });
    // Node 0 keeps this command, which follows a gap, for as long as it has the session.
    let batch = json!({ "first_sequence": 3, "commands": [add(100)] });
    session.send_request(0, "POST /calls?epoch=0&pipelined=true", batch, 200)?;

    let (claim, last_skipped) = (json!({ "expected_epoch": 0, "oldest_sequence": 1 }), MAX_FENCED_SEQUENCE_COUNT + 2);
    let expected_grant =
        json!({ "is_granted": true, "epoch": 1, "admitted_sequence": last_skipped, "replyless": [[2, last_skipped]] });
    assert_eq!(session.send_request(1, "POST /claims", &claim, 200)?, expected_grant);
    assert_eq!(session.send_request(2, "POST /claims", &claim, 200)?, json!({ "is_granted": false, "epoch": 1 }));
    for (node_index, sequence) in (0..3).zip(last_skipped + 1..) {
        let result = session.send_request(node_index, &format!("PUT /calls/{sequence}?epoch=1"), add(1), 200)?;
        assert_eq!(result["result"], node_index + 1);
        for epoch in [0, 2] {
            for (request_line, body) in [
                (format!("PUT /calls/{}", sequence + 1), add(100).to_string()),
                ("GET /events".into(), String::new()),
                ("DELETE ".into(), String::new()),
            ] {
                let error = session.send_request(node_index, &format!("{request_line}?epoch={epoch}"), body, 409)?;
                assert_eq!(error["error"]["code"], "SessionTakenOver");
            }
        }
    }
    for (query, sequence, expected_state) in [("", 1, "saved"), ("", 3, "replyless"), ("&confirm=1", 1, "confirmed")] {
        let answer = session.send_request(0, &format!("GET /calls/{sequence}/state?epoch=1{query}"), "", 200)?;
        assert_eq!(answer["state"], expected_state);
    }

    let mut wrong_session = session.clone();
    wrong_session.secret = format!("{}{}", &session.secret[..session.secret.len() - 32], "0".repeat(32));
    wrong_session.send_request(0, "POST /claims", json!({ "expected_epoch": 1 }), 410)?;
    wrong_session.send_request(0, "GET ?epoch=2", "", 410)?;
    session.send_request(0, "POST /claims", "{}", 400)?;
    session.send_request(0, "GET /events", "", 200)?;
    session.send_request(0, "GET ?epoch=1", "", 200)?;
    assert_eq!(session.call_method(0, last_skipped + 4, &counter, "add", json!([1]))?, 4);
    session.send_request(0, "GET ?epoch=1", "", 409).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn errors_state_the_outcome_and_the_cause() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let counter = spawn_counter(&session)?;
    let format_call =
        |method, amount: u64| json!({ "target": counter, "method": method, "arguments": [amount] }).to_string();
    let nested_call = format!(r#"{{"method": "a", "arguments": {}}}"#, "[".repeat(100_000));
    let wide_call = json!({ "method": "a", "arguments": vec![0; 1 << 21] }).to_string();
    for (request_line, body, expected_status, expected_outcome, expected_text) in [
        ("PUT /calls/2", "{", 400, "not_submitted", "line 1 column 1"),
        ("PUT /calls/2", r#"{"metod": "a"}"#, 400, "not_submitted", "unknown field `metod`"),
        ("PUT /calls/2", r#"{"method": "a", "drop": []}"#, 400, "not_submitted", "exactly one of"),
        ("PUT /calls/2", r#"{"method": "a", "arguments": [{"$int": 1.5}]}"#, 400, "not_submitted", "$int"),
        ("PUT /calls/2", &nested_call, 400, "not_submitted", "recursion limit"),
        ("PUT /calls/2", &wide_call, 413, "not_submitted", "above 67108864"),
        ("PUT /calls/2", &" ".repeat(17 << 20), 413, "not_submitted", "exceeds 16777216"),
        ("PUT /calls/0", "", 400, "not_submitted", "sequence 0 is outside"),
        (
            "POST /calls",
            r#"{"first_sequence": 2, "commands": [{"drop": []}, {}]}"#,
            400,
            "not_submitted",
            "exactly one",
        ),
        ("GET /events?wait_ms=60001", "", 400, "not_submitted", "exceeds 60000"),
        ("GET /events?token=1", "", 400, "not_submitted", "unknown field `token`"),
        ("GET /calls/2", "", 404, "unknown", "not been admitted"),
        ("PUT /calls/2", &format_call("ad", 1), 422, "rejected", "get_count"),
        ("PUT /calls/4?wait_ms=0", &format_call("add", 5), 503, "unknown", "still waits for command 3"),
        ("PUT /calls/3", r#"{"target": 99, "method": "a"}"#, 422, "rejected", "slot 99"),
        ("PUT /calls/5", &format_call("add", u64::MAX), 422, "failed", "would overflow"),
    ] {
        let error = session.send_request(0, request_line, body, expected_status)?["error"].take();
        assert!(error["outcome"] == expected_outcome && error.to_string().contains(expected_text), "{error}");
    }
    assert_eq!(session.send_request(1, "GET /calls/4", "", 200)?["result"], 5, "the call with an unknown outcome ran");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_are_checked_on_every_request_and_never_repeated() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    spawn_counter(&session)?;
    let change_secret = |secret: &str| format!("{}{}", &secret[..secret.len() - 32], "0".repeat(32));
    let mut wrong_session = session.clone();
    wrong_session.secret = change_secret(&session.secret);
    // Only node 0 has the session in its cache.
    for node_index in [0, 1] {
        for request_line in ["GET /events", "GET /calls/1", "DELETE"] {
            wrong_session.send_request(node_index, request_line, "", 410)?;
        }
        session.send_request(node_index, "GET /calls/1", "", 200)?;
    }
    let token = api.fixture.token.expose_secret();
    wrong_session.secret = token.clone();
    let mut texts = vec![
        wrong_session.send_request(0, "GET", "", 401)?.to_string(),
        api.create_caller(change_secret(&token)).send_request(0, "POST /v1/sessions", "", 401)?.to_string(),
    ];
    for path in ["cluster", "audits", "shards/1/offers", "ledgers/1/purses/0/offers/1"] {
        texts.push(api.create_caller(token.clone()).send_request(0, &format!("GET /v1/{path}"), "", 401)?.to_string());
    }
    texts.push(api.create_caller(String::new()).send_request(0, "GET /metrics", "", 200)?.to_string());
    texts.push(fs::read_to_string(api.fixture.cluster.get_log_path(0))?);
    for secret in [&token, &session.secret] {
        assert!(!texts.concat().contains(&secret[secret.len() - 32..]));
    }

    session.send_request(2, "DELETE", "", 204)?;
    let response = session.send_request(0, "PUT /calls/2", json!({ "method": "get_account" }), 410)?;
    assert_eq!(response["error"]["outcome"], "unknown");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_arrive_by_long_poll_until_they_are_confirmed() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let ledger =
        session.call_method(0, 1, &json!(0), "create_ledger", json!([{ "name": "a", "supply": { "units": 9 } }]))?;
    let treasury = session.call_method(0, 2, &ledger["root"], "get_treasury", json!([]))?;
    let purse = session.call_method(0, 3, &treasury, "withdraw", json!([0]))?;
    let commands = json!([
        { "target": purse, "method": "set_listener", "arguments": [{ "$own": 7 }] },
        { "target": treasury, "method": "transfer", "arguments": [purse, 4, "rent"] },
        { "target": purse, "attenuate": { "methods": ["get_balance"] } },
    ]);
    session.send_request(0, "POST /calls?after=3", json!({ "first_sequence": 4, "commands": commands }), 200)?;
    session.send_request(0, "PUT /calls/7", json!({ "drop": [treasury] }), 204)?;

    let mut events = Vec::new();
    while events.len() < 7 {
        let page = session.send_request(1, &format!("GET /events?after={}", events.len()), "", 200)?;
        events.extend(page["events"].as_array().context("no events")?.clone());
    }
    let message = events.iter().find(|event| event["object"] == 7).context("no message")?;
    assert_eq!((&message["method"], &message["arguments"][0]["memo"]), (&json!("handle_deposit"), &json!("rent")));
    session.send_request(1, "GET /events?confirm=6", "", 200)?;
    assert_eq!(session.send_request(2, "GET /events", "", 200)?["events"], json!(events[6..]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn open_request_that_is_repeated_through_every_node_opens_one_session() -> Result<()> {
    let api = Api::start().await?;
    let mut caller = api.create_caller(api.fixture.token.expose_secret());
    let mut open_session = |node_index, key: String, expected_status| {
        caller.idempotency_key = Some(key);
        caller.send_request(node_index, "POST /v1/sessions", "", expected_status)
    };
    let expected_session = open_session(0, "a".repeat(32), 201)?;
    for node_index in 0..3 {
        assert_eq!(open_session(node_index, "a".repeat(32), 201)?, expected_session);
    }
    assert_ne!(open_session(0, "b".repeat(32), 201)?["id"], expected_session["id"]);
    assert!(open_session(0, "1".into(), 400)?.to_string().contains("Idempotency-Key length 1"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn used_number_gets_the_answer_of_its_first_command() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let (drop_command, call) = (json!({ "drop": [] }), json!({ "method": "get_account" }));
    let expected_reply = session.send_request(0, "PUT /calls/1", &call, 200)?;
    session.send_request(0, "PUT /calls/2", &drop_command, 204)?;
    let expected_error = session.send_request(0, "PUT /calls/3", json!({ "method": "missing" }), 422)?;
    // This offer has no reply during the test.
    let home = json!(0);
    let mint = session.call_method(0, 4, &home, "create_ledger", json!([{ "name": "a", "supply": { "units": 9 } }]))?;
    let treasury = session.call_method(0, 5, &mint["root"], "get_treasury", json!([]))?;
    let code = convert_bytes(kenvat_modules::SWAP_AGENT);
    let agent = session.call_method(0, 6, &home, "spawn", json!([{ "code": code }]))?;
    let terms = json!({ "give": 1, "want": 1, "data": 1, "timeout_us": 3_600_000_000_u64 });
    let offer = json!({ "target": treasury, "method": "make_offer", "arguments": [1, agent["root"], treasury, terms] });
    session.send_request(0, "PUT /calls/7?wait_ms=0", offer, 202)?;

    for node_index in 0..3 {
        for (method, body) in [("PUT", drop_command.to_string()), ("PUT", call.to_string()), ("GET", String::new())] {
            let send_request = |sequence: u64, expected_status| {
                session.send_request(
                    node_index,
                    &format!("{method} /calls/{sequence}?wait_ms=0"),
                    &body,
                    expected_status,
                )
            };
            assert_eq!(send_request(1, 200)?, expected_reply);
            send_request(2, 204)?;
            assert_eq!(send_request(3, 422)?, expected_error);
            send_request(7, 202)?;
        }
    }
    session.send_request(0, "GET ?confirm=1", "", 200)?;
    session.send_request(1, "PUT /calls/1?wait_ms=0&confirm=1", &drop_command, 409)?;
    for node_index in 0..3 {
        let error = session.send_request(node_index, "GET /calls/1?wait_ms=60000&confirm=1", "", 409)?["error"].take();
        assert_eq!([&error["code"], &error["outcome"]], ["ReplyConfirmed", "unknown"]);
        session.send_request(node_index, "GET /calls/7?wait_ms=0", "", 202)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_gets_200_only_once_it_is_admitted() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let create_batch = |first_sequence: u64| json!({ "first_sequence": first_sequence, "commands": [{ "drop": [] }] });
    // An unconfirmed event ends the wait for events at once.
    session.call_method(0, 1, &json!(0), "get_account", json!([]))?;
    for (sequence, wait_ms) in (2..).zip([0, 1, 20_000]) {
        let page = session.send_request(0, &format!("POST /calls?wait_ms={wait_ms}"), create_batch(sequence), 200)?;
        assert_eq!(page["admitted_sequence"], sequence);
    }
    let page = session.send_request(0, "POST /calls?pipelined=true", create_batch(6), 200)?;
    assert_eq!((&page["admitted_sequence"], &page["events"][0]["sequence"]), (&json!(4), &json!(1)));
    let error = session.send_request(0, "POST /calls?wait_ms=0", create_batch(6), 503)?;
    assert!(error.to_string().contains("still waits for command 5"), "{error}");

    let commands = vec![json!({ "target": 99, "method": "a" }); 1100];
    session.send_request(1, "POST /calls", json!({ "first_sequence": 5, "commands": commands }), 200)?;
    let page = session.send_request(1, "POST /calls?wait_ms=0", create_batch(2000), 202)?;
    assert_eq!(page["events"].as_array().map(Vec::len), Some(1024), "a blocked batch still yields a full page");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_at_the_event_quota_gets_the_events_that_block_it() -> Result<()> {
    let api = Api::start().await?;
    api.fixture.build_admin_command("account quotas tester max_session_event_bytes=1").capture_output(true)?;
    let (session, command) = (api.open_session()?, json!({ "target": 99, "method": "a" }));
    let batch = json!({ "first_sequence": 1, "commands": vec![&command; 1000] });
    let page = session.send_request(0, "POST /calls", batch, 202)?;
    let last_index = page["events"].as_array().context("no events")?.len();
    assert!((1..1000).contains(&last_index), "the page has {last_index} events");

    let batch = json!({ "first_sequence": last_index + 1, "commands": [command] });
    session.send_request(0, &format!("POST /calls?confirm={last_index}"), batch, 200)?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_ends_the_commands_that_wait_behind_a_gap() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let counter = spawn_counter(&session)?;
    let commands = json!([{ "target": counter, "method": "add", "arguments": [100] }]);
    session.send_request(0, "POST /calls?pipelined=true", json!({ "first_sequence": 3, "commands": commands }), 200)?;
    let fence_sequence = 2 + MAX_FENCED_SEQUENCE_COUNT;
    session.send_request(0, &format!("PUT /calls/{fence_sequence}"), json!({ "fence": true }), 204)?;
    for sequence in [2, 3] {
        session.send_request(1, &format!("PUT /calls/{sequence}"), &commands[0], 204)?;
    }
    assert_eq!(session.call_method(2, fence_sequence + 1, &counter, "add", json!([1]))?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_returns_no_reply_that_was_confirmed_through_another() -> Result<()> {
    let api = Api::start().await?;
    let command = json!({ "method": "get_account" }).to_string();
    let empty_batch = json!({ "first_sequence": 4, "commands": [] }).to_string();
    for (request, body, expected_status) in [
        ("GET /events?after=1&wait_ms=0", "", 200),
        ("POST /calls?after=1&wait_ms=0", &empty_batch, 200),
        ("GET /calls/2", "", 409),
        ("PUT /calls/2", &command, 409),
    ] {
        let session = api.open_session()?;
        let send_call = |sequence: u64| session.send_request(1, &format!("PUT /calls/{sequence}"), &command, 200);
        let replies = (1..=3).map(send_call).collect::<Result<Vec<_>>>()?;
        session.send_request(0, "GET ?confirm_replies=2", "", 200)?;
        let answer = session.send_request(1, request, body, expected_status)?;
        if expected_status == 200 {
            assert_eq!(answer["events"], json!([replies[2]]), "{request}");
        }
        assert_eq!(send_call(1)?, replies[0]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_skips_more_than_a_page_of_replies_that_were_confirmed_through_another() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let commands = vec![json!({ "target": 99, "method": "a" }); 1500];
    session.send_request(1, "POST /calls", json!({ "first_sequence": 1, "commands": commands }), 200)?;
    session.send_request(1, "GET /calls/1500", "", 422)?;
    for indexes in Vec::from_iter((2..1500).map(|index| index.to_string())).chunks(256) {
        session.send_request(0, &format!("GET ?confirm_replies={}", indexes.join(",")), "", 200)?;
    }
    let page = session.send_request(1, "GET /events", "", 200)?;
    let events = page["events"].as_array().context("no events")?;
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event["index"])), [1, 1500]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn later_page_of_a_pipelined_client_has_no_reply_that_was_confirmed_through_another_node() -> Result<()> {
    assert_pages_omit_confirmed_replies(&Api::start().await?, Duration::from_millis(100))
}

#[tokio::test(flavor = "multi_thread")]
async fn immediate_page_of_a_pipelined_client_has_no_reply_that_was_confirmed_through_another_node() -> Result<()> {
    let api = Api::start().await?;
    (0..100).try_for_each(|_| assert_pages_omit_confirmed_replies(&api, Duration::ZERO))
}

/// Requests pages from one node, starting `delay` after a confirmation through another.
fn assert_pages_omit_confirmed_replies(api: &Api, delay: Duration) -> Result<()> {
    let session = api.open_session()?;
    let commands = vec![json!({ "target": 99, "method": "a" }); 41];
    session.send_request(1, "POST /calls", json!({ "first_sequence": 1, "commands": commands }), 200)?;
    session.send_request(1, "GET /calls/41", "", 422)?;
    let even_indexes = Vec::from_iter((2..41).step_by(2).map(|index| index.to_string()));
    session.send_request(0, &format!("GET ?confirm_replies={}", even_indexes.join(",")), "", 200)?;
    std::thread::sleep(delay);
    // Each page starts at a confirmed reply that no earlier page has included.
    for after_index in (1..41).step_by(2).rev() {
        let request = format!("POST /calls?pipelined=true&after={after_index}");
        let page = session.send_request(1, &request, json!({ "first_sequence": 42, "commands": [] }), 200)?;
        assert_eq!(page["events"][0]["index"], after_index + 2, "the page has a confirmed reply");
    }
    Ok(())
}
