//! A node answers from the session's current state, and reads every value as the manual defines it.

use anyhow::Result;
use kenvat_client::json::convert_bytes;
use serde_json::{Value, json};

use super::api::Api;
use crate::fixture::RunCommand;

#[tokio::test(flavor = "multi_thread")]
async fn cached_events_are_not_served_after_a_confirmation_or_a_close_elsewhere() -> Result<()> {
    let api = Api::start().await?;
    let (call, poll) = (json!({ "method": "get_account" }), json!({ "first_sequence": 3, "commands": [] }));
    let open_cached_session = || {
        let session = api.open_session()?;
        (1..=2).try_for_each(|sequence| {
            session.send_request(0, &format!("PUT /calls/{sequence}"), &call, 200).map(drop)
        })?;
        anyhow::Ok(session)
    };
    for batch_line in ["POST /calls", "POST /calls?pipelined=true"] {
        let session = open_cached_session()?;
        session.send_request(1, "GET ?confirm=1", "", 200)?;
        assert_eq!(session.send_request(0, batch_line, &poll, 200)?["events"][0]["index"], 2);
    }
    for (request_line, body) in [("POST /calls", &poll), ("POST /calls?pipelined=true", &poll), ("PUT /calls/2", &call)]
    {
        let session = open_cached_session()?;
        session.send_request(1, "DELETE", "", 204)?;
        session.send_request(0, request_line, body, 410)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nesting_limit_counts_cbor_levels_and_unknown_reserved_keys_are_refused() -> Result<()> {
    let api = Api::start().await?;
    let session = api.open_session()?;
    let code = convert_bytes(kenvat_modules::COUNTER);
    let counter = session.call_method(0, 1, &Value::from(0), "spawn", json!([{ "code": code }]))?["root"].take();
    let format_call = |argument: &str| format!(r#"{{"target":{counter},"method":"missing","arguments":[{argument}]}}"#);
    let nest_maps = |count| format!(r#"{}{{"$int":"0"}}{}"#, r#"{"$map":[[0,"#.repeat(count), "]]}".repeat(count));
    session.send_request(0, "PUT /calls/2", format_call(&nest_maps(100)), 400)?;
    for key in ["$serde_json::private::RawValue", r"\u0024serde_json::private::RawValue"] {
        let value = format!(r#"{{"{key}":"0"}}"#);
        for body in
            [format_call(&value), format!(r#"{{"target":{value},"method":"a"}}"#), format!(r#"{{"drop":[{value}]}}"#)]
        {
            session.send_request(0, "PUT /calls/2", body, 400)?;
        }
    }
    let reply = session.send_request(0, "PUT /calls/2", format_call(&nest_maps(99)), 422)?;
    assert_eq!(reply["error"]["code"], "UnknownMethod");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_have_the_format_of_their_content_type() -> Result<()> {
    let api = Api::start().await?;
    let text = api.build_curl(0, "/metrics").args(["--header", "Accept: text/plain"]).capture_output(true)?;
    assert!(text.contains("\n# TYPE kenvat_http_evictions_total counter\n") && !text.contains("# EOF"), "{text}");
    assert!(text.contains("\n# HELP kenvat_http_evictions_total ") && text.contains(r#"le="+Inf""#), "{text}");
    Ok(())
}
