//! Usage reports and the log of events, through kills of nodes and a restore.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::objects::{Administration, Home};
use kenvat_client::usage::UsageOptions;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::{Value, json};

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, call_method, create_account, create_operator, open_administration,
};

fn read_json_lines(mut command: std::process::Command) -> Result<Vec<Value>> {
    Ok(command.arg("--json").capture_output(true)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_and_events_are_complete_after_kills_and_a_restore() -> Result<()> {
    let (start, fixture) = (std::time::Instant::now(), Fixture::start(3).await?);
    create_account(&fixture.cluster, &fixture.client, "idle").await?;
    let counters = try_join_all([2, 3, 4].map(|shard| fixture.spawn_vat(COUNTER, Some(ShardId(shard))))).await?;
    let root = open_administration(&fixture.cluster, &fixture.client).await?.0;
    let narrowed = root.attenuate(Some(vec!["create_account".into()]), None).await?;
    let token = Home(root.clone()).create_token(&narrowed, Some("=onboarding")).await?;
    let onboarding = Administration(fixture.client.open_session(&token).await?.root());
    // The accounts fill more than one page of events.
    for node_index in 0..3 {
        let calls = counters.iter().flat_map(|counter| (0..500).map(|_| counter.call_json("add", &json!([1]))));
        let calls = try_join_all(calls);
        let creations = try_join_all(
            (0..600).map(|index| onboarding.create_account_with_token(&format!("user-{node_index}-{index}"))),
        );
        call_method(&counters[0], "get_count", json!([])).await?;
        fixture.cluster.kill_node(node_index)?;
        tokio::try_join!(calls, creations)?;
        fixture.cluster.restart_node(node_index)?;
        fixture.wait_until_healthy()?;
    }
    for arguments in
        ["account rotate idle", "cluster add-shards --total 7", "cluster add-shards --total 7", "backup create backup"]
    {
        fixture.build_admin_command(arguments).capture_output(true)?;
    }

    let rows = read_json_lines(fixture.build_admin_command("account usage --all --by-vat --since 1d"))?;
    let select_turn_counts = |rows: &[Value]| {
        let rows = rows.iter().filter(|row| row["name"] == "tester" && row["vat"] != 0);
        BTreeMap::from_iter(rows.map(|row| (row["vat"].as_u64(), row["turn_count"].as_u64())))
    };
    // A contract's start is a turn too.
    let expected_counts = BTreeMap::from_iter(
        counters.iter().zip([1504, 1501, 1501]).map(|(counter, count)| (Some(counter.vat().0), Some(count))),
    );
    assert_eq!(select_turn_counts(&rows), expected_counts);
    assert!(rows.iter().all(|row| row["cost_ns"].as_u64() > Some(0)), "{rows:?}");
    assert!(rows.iter().all(|row| row["vat"] == 0 || row["stored_byte_hours"] == 0), "{rows:?}");
    let options_of_account = UsageOptions { account: Some(fixture.home.0.vat().0), ..UsageOptions::default() };
    let (totals, usage) = (
        create_operator(&fixture)?.read_usage(&options_of_account, None).await?.0,
        fixture.home.get_usage().await?.usage,
    );
    assert_eq!(
        Vec::from_iter(totals.iter().map(|row| (row.turn_count.0, row.fuel_used.0))),
        [(4506, usage["fuel_used"])]
    );
    let max_byte_hours =
        (usage["heap_bytes"] + usage["ledger_bytes"]) as f64 * (start.elapsed().as_secs_f64() + 5.0) / 3600.0;
    assert!((1..=max_byte_hours as u64).contains(&totals[0].stored_byte_hours.0), "{totals:?}, {usage:?}");
    let text =
        fixture.build_admin_command("account usage tester --until 2020-01-01 --period day").capture_output(true)?;
    assert_eq!(text, "account,name,vat,start,turn_count,fuel_used,written_bytes,cost_ns,stored_byte_hours\n");
    fixture.build_admin_command("account usage tester --period hour").assert_prints(",tester,,20");
    fixture.build_admin_command("account usage --by-vat").assert_fails_with("pass --all");
    fixture.build_admin_command("account usage --all --since 1h --until 2h").assert_fails_with("must be after");
    fixture.build_account_command("account usage --all").assert_fails_with("needs the administrator token");
    fixture.build_account_command("cluster events").assert_fails_with("does not permit");

    let summarize_events = |events: &[Value]| {
        let mut actions = Vec::from_iter(
            events.iter().map(|event| format!("{} {}", event["action"], event["token_label"]).replace('"', "")),
        );
        assert_eq!(actions.iter().filter(|action| *action == "create_account =onboarding").count(), 1800);
        actions.dedup();
        actions
    };
    let events = read_json_lines(fixture.build_admin_command("cluster events"))?;
    let mut expected_actions = vec![
        "form_cluster administrator",
        "create_account administrator",
        "export_token administrator",
        "create_account =onboarding",
        "rotate_token administrator",
        "add_shards administrator",
        "start_backup administrator",
    ];
    assert_eq!(summarize_events(&events), expected_actions);
    let additions =
        Vec::from_iter(events.iter().filter(|event| event["action"] == "add_shards").map(|event| &event["arguments"]));
    assert_eq!(additions, [&json!({ "total": 7 })]);
    fixture.build_admin_command("cluster events --since 1h").assert_prints(",'=onboarding,");

    let options = LocalClusterOptions {
        workers_per_node: Some(1),
        restore_location: Some(fixture.cluster.directory().join("backup").display().to_string()),
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    };
    let cluster = LocalCluster::start(options)?;
    let build_command = |arguments: &str| {
        let mut command = fixture.build_admin_command(arguments);
        command.env("KENVAT_PROFILE", cluster.admin_profile_path());
        command
    };
    build_command("restore backup --keep-tokens").assert_prints("Restored backup");
    assert_eq!(select_turn_counts(&read_json_lines(build_command("account usage --all --by-vat"))?), expected_counts);
    let mut actions = summarize_events(&read_json_lines(build_command("cluster events"))?);
    actions.retain(|action| !action.starts_with("start_backup"));
    expected_actions.truncate(5);
    assert_eq!(actions, [&expected_actions[1..], &["form_cluster administrator", "restore administrator"]].concat());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn events_record_each_change_of_nodes_settings_and_accounts_once() -> Result<()> {
    let options =
        LocalClusterOptions { zone_count: Some(3), shards_per_worker: Some(1), ..Fixture::create_options(4, 1) };
    let fixture = Fixture::start_with_options(options).await?;
    let archive_location = fixture.cluster.directory().join("archive").display().to_string();
    let describe_archive = |is_running| json!({ "location": archive_location, "interval_s": 1, "retention_s": 86_400, "is_running": is_running });
    let account = create_account(&fixture.cluster, &fixture.client, "leaver").await?.0.0.vat().0;
    let spare_node = fixture.cluster.get_node_id(3).expect("the node has been ready").0;
    let mut event_count = read_json_lines(fixture.build_admin_command("cluster events"))?.len();
    // A command without an action changes nothing.
    for (arguments, expected_action, expected_arguments) in [
        ("cluster cordon 2", "set_cordoned", json!({ "nodes": [2], "is_cordoned": true })),
        ("cluster cordon 2", "", json!(null)),
        ("cluster uncordon 2", "set_cordoned", json!({ "nodes": [2], "is_cordoned": false })),
        ("cluster maintenance 1 --for 1h", "set_maintenance", json!({ "nodes": [1], "duration_s": 3600 })),
        ("cluster maintenance 1 --end", "set_maintenance", json!({ "nodes": [1], "duration_s": null })),
        ("cluster leader-zones zone-0 zone-1", "set_leader_zones", json!({ "zones": ["zone-0", "zone-1"] })),
        ("cluster leader-zones --all", "set_leader_zones", json!({ "zones": [] })),
        ("archive start archive", "set_archive", describe_archive(true)),
        ("archive stop", "set_archive", describe_archive(false)),
        (&format!("cluster drain {spare_node}"), "set_draining", json!({ "node": spare_node, "is_draining": true })),
        (&format!("cluster remove {spare_node}"), "remove_node", json!({ "node": spare_node })),
        ("account disable leaver", "set_account_disabled", json!({ "account": account, "is_disabled": true })),
        ("account enable leaver", "set_account_disabled", json!({ "account": account, "is_disabled": false })),
        (
            "account delete leaver --sweep-to tester",
            "delete_account",
            json!({ "account": account, "sweep_to": fixture.home.0.vat().0 }),
        ),
    ] {
        fixture.build_admin_command(arguments).capture_output(true)?;
        let events = read_json_lines(fixture.build_admin_command("cluster events"))?;
        // The control group and shard 1 may have slightly different times.
        let new_events = events
            .iter()
            .filter(|event| event["action"] == expected_action && event["arguments"] == expected_arguments);
        let expected_count = usize::from(!expected_action.is_empty());
        let labels = Vec::from_iter(new_events.map(|event| &event["token_label"]));
        assert_eq!(labels, vec!["administrator"; expected_count], "{arguments}: {events:#?}");
        event_count += expected_count;
        assert_eq!(events.len(), event_count, "{arguments}: {events:#?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn usage_of_a_deleted_account_is_reported_by_its_id() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.spawn_vat(COUNTER, None).await?;
    for arguments in ["account create heir", "account delete tester --sweep-to heir"] {
        fixture.build_admin_command(arguments).capture_output(true)?;
    }
    let id = fixture.home.0.vat();
    let rows = read_json_lines(fixture.build_admin_command(&format!("account usage {id} --since 1d")))?;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row["turn_count"].as_u64())), [Some(1)]);
    fixture.build_admin_command("account usage tester --since 1d").assert_fails_with("no account has the name");
    Ok(())
}
