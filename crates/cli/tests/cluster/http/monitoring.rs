//! The OpenAPI description as a whole, the administrator's views, metrics and readiness.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use kenvat_client::json::convert_bytes;
use serde_json::json;

use super::api::Api;
use crate::fixture::{RunCommand, build_command, wait_until};

/// Sums the samples of `name`, which must exist.
fn sum_metric(api: &Api, node_index: usize, name: &str) -> Result<f64> {
    let text = api.build_curl(node_index, "/metrics").capture_output(true)?;
    let samples = text.lines().filter(|line| line.starts_with(&format!("kenvat_{name}{{")));
    let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
    values.reduce(|sum, value| sum + value).with_context(|| format!("no metric {name} in:\n{text}"))
}

fn use_leadership_operations(api: &Api) -> Result<()> {
    let administrator =
        api.create_caller(api.fixture.cluster.admin_profile().token.context("no token")?.expose_secret());
    let list_exclusions = || {
        let status = api.fixture.build_admin_command("status").get_json()?;
        anyhow::Ok([0, 1, 2].map(|index| status["nodes"][index]["leader_exclusion"].as_str().map(str::to_owned)))
    };
    api.create_caller(api.fixture.token.expose_secret()).send_request(0, "PUT /v1/nodes/2/cordon", "", 401)?;
    administrator.send_request(0, "PUT /v1/leader-zones?zones=zone-0", "", 204)?;
    for request_line in
        ["PUT /v1/nodes/2/cordon", "PUT /v1/nodes/3/maintenance?duration_s=600", "DELETE /v1/leader-zones"]
    {
        administrator.send_request(0, request_line, "", 204)?;
    }
    assert_eq!(list_exclusions()?, [None, Some("cordoned".to_owned()), Some("maintenance".to_owned())]);
    for request_line in ["DELETE /v1/nodes/2/cordon", "DELETE /v1/nodes/3/maintenance", "DELETE /v1/leader-zones"] {
        administrator.send_request(0, request_line, "", 204)?;
    }
    assert_eq!(list_exclusions()?, [None, None, None]);
    Ok(())
}

fn use_every_operation(api: &Api) -> Result<()> {
    let session = api.open_session()?;
    let options = json!([{ "name": "gold", "supply": { "units": u64::MAX } }]);
    let ledger = session.call_method(0, 1, &json!(0), "create_ledger", options)?;
    let treasury = session.call_method(0, 2, &ledger["root"], "get_treasury", json!([]))?;
    let options = json!([{ "code": convert_bytes(kenvat_modules::SWAP_AGENT), "shard": 2 }]);
    let agent = session.call_method(0, 3, &json!(0), "spawn", options)?;
    let terms = json!({ "give": 5, "want": 6, "data": 1, "timeout_us": 600_000_000 });
    let offer =
        json!({ "target": treasury, "method": "make_offer", "arguments": [u64::MAX, agent["root"], treasury, terms] });
    session.send_request(
        0,
        "POST /calls?confirm=3&wait_ms=0",
        json!({ "first_sequence": 4, "commands": [offer] }),
        200,
    )?;
    session.send_request(1, "GET /calls/4?wait_ms=0", "", 202)?;
    let mut expected_offer = session.call_method(0, 5, &treasury, "inspect_offer", json!([u64::MAX]))?;
    assert_eq!(expected_offer["waiting_for"], agent["vat"]);
    assert_eq!(session.send_request(0, "GET /calls/4/state", "", 200)?["state"], "unanswered");
    session.send_request(0, "POST /claims", json!({ "expected_epoch": 0 }), 200)?;
    for (request_line, expected_status) in [("GET /events", 200), ("GET", 200), ("DELETE", 204)] {
        session.send_request(0, request_line, "", expected_status)?;
    }

    api.create_caller(api.fixture.token.expose_secret()).send_request(
        1,
        "POST /v1/calls",
        json!({ "method": "get_account" }),
        200,
    )?;
    let administrator =
        api.create_caller(api.fixture.cluster.admin_profile().token.context("no token")?.expose_secret());
    let get_path = |path: &str| administrator.send_request(2, &format!("GET {path}"), "", 200);
    let mut offer = get_path(&format!("/v1/ledgers/{}/purses/0/offers/{}", ledger["vat"], u64::MAX))?;
    // Only the operator's inspection has the data, and the escrow's list lacks what only the ledger knows.
    assert_eq!(offer.as_object_mut().context("no offer")?.remove("data"), Some(json!(1)));
    assert_eq!(offer, expected_offer);
    assert_eq!(expected_offer.as_object_mut().context("no offer")?.remove("is_cancellable"), Some(json!(true)));
    assert_eq!(get_path("/v1/shards/2/offers")?["entries"], json!([expected_offer]));
    administrator.send_request(2, &format!("GET /v1/ledgers/{}/purses/0/offers/1", ledger["vat"]), "", 404)?;
    administrator.send_request(2, "GET /v1/shards/99/offers", "", 422)?;
    for (query, expected_entries) in
        [(format!("ledger={}", ledger["vat"]), json!([expected_offer])), ("account=1".into(), json!([]))]
    {
        assert_eq!(get_path(&format!("/v1/shards/2/offers?{query}"))?["entries"], expected_entries);
    }
    let report = get_path("/v1/audits")?["entries"][0].take();
    let names = get_path(&format!("/v1/names?ids={},7", ledger["vat"]))?["names"].take();
    assert_eq!(names, json!({ ledger["vat"].to_string(): report["name"] }));
    administrator.send_request(2, "GET /v1/names?ids=gold", "", 400)?;
    assert_eq!((&report["result"], &report["hold_total"]), (&json!("balanced"), &json!(5)));
    let offer_id =
        expected_offer["id"]["$int"].as_str().map_or_else(|| expected_offer["id"].to_string(), str::to_owned);
    for expected_status in [204, 404] {
        administrator.send_request(2, &format!("DELETE /v1/shards/2/offers/{offer_id}"), "", expected_status)?;
    }
    assert_eq!(report["purse_total"]["$int"], (u64::MAX - 5).to_string());
    administrator.send_request(2, "POST /v1/settlements", json!({ "wait_ms": 1 }), 200)?;
    administrator.send_request(2, "PUT /v1/backups/daily", "", 200)?;
    [
        "/v1/backups/daily",
        "/v1/usage?by_vat=true&period=day",
        "/v1/cluster/events",
        "/v1/offers",
        "/v1/cluster",
        "/v1/openapi.json",
        "/metrics",
        "/healthz",
        "/readyz",
    ]
    .into_iter()
    .try_for_each(|path| get_path(path).map(drop))
}

#[tokio::test(flavor = "multi_thread")]
async fn openapi_description_matches_every_operation() -> Result<()> {
    let api = Api::start().await?;
    api.fixture.wait_until_healthy()?;
    use_every_operation(&api)?;
    use_leadership_operations(&api)?;
    let (mut described_operations, mut routed_operations) = (BTreeSet::new(), BTreeSet::new());
    for (path, operations) in api.description["paths"].as_object().context("no paths")? {
        let described_methods = operations.as_object().context("no operations")?.keys();
        described_operations.extend(described_methods.map(|method| (method.clone(), path.clone())));
        let response = api.build_curl(0, path).args(["--include", "--request", "TRACE"]).capture_output(true)?;
        let allow_header = response.lines().find_map(|line| line.strip_prefix("allow: ")).context("no Allow header")?;
        let routed_methods = allow_header.split(',').filter(|&method| method != "HEAD");
        routed_operations.extend(routed_methods.map(|method| (method.to_lowercase(), path.clone())));
    }
    assert_eq!(described_operations, routed_operations);
    assert_eq!(described_operations, api.used_operations.take());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_and_readiness_follow_the_node_and_an_idle_gateway_disconnects() -> Result<()> {
    let api = Api::start().await?;
    let root_leader = api.fixture.wait_until_healthy()?[1].leader;
    assert_eq!(sum_metric(&api, 0, "http_cluster_clients")?, 0.0);
    use_every_operation(&api)?;
    assert_eq!(sum_metric(&api, 2, "http_cluster_clients")?, 1.0);
    wait_until(async || {
        Ok(sum_metric(&api, 0, "http_cluster_clients")? + sum_metric(&api, 2, "http_cluster_clients")? == 0.0)
    })
    .await?;
    for name in ["commit_latency_seconds_count", "shard_batches_total", "log_syncs_total", "process_resident_bytes"] {
        assert!(sum_metric(&api, root_leader, name)? > 0.0, "{name}");
    }

    (1..3).try_for_each(|node_index| api.fixture.cluster.kill_node(node_index))?;
    wait_until(async || Ok(sum_metric(&api, 0, "ready")? == 0.0)).await?;
    let caller = api.create_caller(String::new());
    caller.send_request(0, "GET /readyz", "", 503)?;
    caller.send_request(0, "GET /healthz", "", 200)?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn administrator_makes_a_backup_under_the_configured_location() -> Result<()> {
    let api = Api::start().await?;
    let administrator =
        api.create_caller(api.fixture.cluster.admin_profile().token.context("no token")?.expose_secret());
    api.create_caller(api.fixture.token.expose_secret()).send_request(0, "PUT /v1/backups/daily", "", 401)?;
    administrator.send_request(0, "PUT /v1/backups/..%2Fdaily", "", 400)?;
    administrator.send_request(0, "GET /v1/backups/daily", "", 404)?;
    assert_eq!(administrator.send_request(0, "PUT /v1/backups/daily", "", 200)?["state"], "running");
    wait_until(async || Ok(administrator.send_request(0, "GET /v1/backups/daily", "", 200)?["state"] != "running"))
        .await?;
    let expected_summary = build_command(api.fixture.cluster.directory(), "backup verify backups/daily").get_json()?;
    for (node_index, method) in [(0, "GET"), (1, "GET"), (1, "PUT")] {
        let state = administrator.send_request(node_index, &format!("{method} /v1/backups/daily"), "", 200)?;
        assert_eq!(state, json!({ "state": "complete", "backup": expected_summary }));
    }
    Ok(())
}
