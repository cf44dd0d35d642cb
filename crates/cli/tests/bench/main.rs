//! Runs every benchmark, briefly, on real processes.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use kenvat_client::Client;
use kenvat_client::interface::Amount;
use kenvat_client::objects::{Administration, Home};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_kenvat");
const SMALL_NODES: &str = "--workers-per-node 1 --shards-per-worker 2";
const SAMPLE_TRACE: &str = include_str!("../../../testing/bench/samples/trace.jsonl");

fn start_command(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).arg("--json").current_dir(directory);
    command.env_remove("KENVAT_PROFILE").env_remove("KENVAT_TOKEN");
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Returns the report of a run that must have no violation and nothing unfinished.
fn read_report(process: Child) -> Value {
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["violation_count"] == 0 && report["unfinished_count"] == 0, "{report}");
    report
}

fn run_benchmark(arguments: &str) -> Value {
    read_report(start_command(&std::env::temp_dir(), &format!("bench {arguments} {SMALL_NODES}")))
}

fn start_cluster() -> LocalCluster {
    let options = LocalClusterOptions::new(BINARY, 3);
    LocalCluster::start(LocalClusterOptions { workers_per_node: Some(1), shards_per_worker: Some(2), ..options })
        .unwrap()
}

fn start_remote_benchmark(cluster: &LocalCluster, arguments: &str) -> Child {
    cluster.admin_profile().save(&cluster.directory().join("bench.toml")).unwrap();
    let address = cluster.addresses()[0];
    start_command(cluster.directory(), &format!("bench {arguments} --profile bench.toml --cluster {address}"))
}

#[test]
fn demo_accounts_for_every_unit_through_a_kill() {
    let report = read_report(start_command(&std::env::temp_dir(), "demo"));
    assert!(report["settled_count"].as_u64() > Some(0) && report["refunded_count"].as_u64() > Some(0), "{report}");
    assert_eq!((&report["checked_purse_count"], &report["faults"][0]["action"]), (&json!(3_700), &json!("kill")));
}

#[test]
fn partitioned_currency_is_on_one_side_of_every_swap() {
    let report =
        run_benchmark("swap --local-nodes 3 --scale 0.001 --rate 200 --duration-s 2 --hot-share 1 --partitions 4");
    assert!(report["settled_count"].as_u64() > Some(0) && report["audited_ledger_count"] == 10, "{report}");
}

#[test]
fn swaps_settle_through_typescript_agents() {
    let report = run_benchmark("swap --local-nodes 3 --scale 0.001 --rate 200 --duration-s 2 --typescript-agents 1");
    assert!(report["settled_count"].as_u64() > Some(0), "{report}");
}

#[test]
fn swaps_survive_every_action_and_target() {
    let directory = tempfile::tempdir().unwrap();
    // Only node 3 loses data, so the promises hold however slowly it recovers.
    let faults = json!([
        {"at_s": 0.5, "action": "kill", "target": {"leader_of_issuer": 0}, "duration_s": 0.5},
        {"at_s": 1.5, "action": "slow_disk", "target": "previous", "duration_s": 0.5},
        {"at_s": 2.5, "action": "pause", "target": {"leader_of_agent": 0}, "duration_s": 0.8},
        {"at_s": 3.5, "action": "partition", "target": {"follower_of_issuer": 0}, "duration_s": 0.8, "one_way": true},
        {"at_s": 4.5, "action": "partition", "target": {"random_nodes": 2}, "duration_s": 0.8},
        {"at_s": 5.5, "action": "rollback", "target": {"node": 3}, "duration_s": 0.2},
        {"at_s": 6.5, "action": "wipe", "target": {"node": 3}, "duration_s": 0.2},
        {"at_s": 7.5, "action": "kill", "target": "all", "duration_s": 0.2},
    ]);
    std::fs::write(directory.path().join("faults.json"), faults.to_string()).unwrap();
    let arguments = "bench swap --local-nodes 4 --scale 0.001 --rate 200 --duration-s 9 --faults faults.json";
    let report = read_report(start_command(directory.path(), &format!("{arguments} {SMALL_NODES}")));
    let counts = ["settled_count", "refunded_count", "rejected_count"].map(|field| report[field].as_u64().unwrap());
    assert_eq!(counts.iter().sum::<u64>(), 1_800);
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.len() == 8 && faults[0]["nodes"] == faults[1]["nodes"] && faults[7]["nodes"] == json!([0, 1, 2, 3]));
    assert!(report["max_stall_ms"].is_number() && report["unaffected_p99_ms"].is_number());
}

#[test]
fn replay_writes_each_result_and_then_each_purse() {
    let directory = tempfile::tempdir().unwrap();
    let many_items = Vec::from_iter((0..5_000).map(|number| u64::MAX - 2 * number).rev());
    let create_swap = |left_amount: u64, right_delay_us: Option<u64>, cancel_after_us: Option<u64>, timeout_us: u64| {
        json!({"type": "swap", "at_us": 990_000, "agent": 0, "left": {"trader": 0, "issuer": 0, "amount": left_amount},
            "right": {"trader": 1, "issuer": 1, "amount": [u64::MAX]},
            "right_delay_us": right_delay_us, "cancel_after_us": cancel_after_us, "timeout_us": timeout_us})
    };
    let mut trace = SAMPLE_TRACE.replace("[7,8]", &json!([&[7], &many_items[..]].concat()).to_string());
    for swap in [create_swap(1, None, Some(0), 600_000_000), create_swap(501, Some(0), None, 200_000)] {
        trace += &format!("{swap}\n");
    }
    std::fs::write(directory.path().join("trace.jsonl"), trace).unwrap();
    let arguments = format!("bench replay trace.jsonl --local-nodes 3 --history history.jsonl {SMALL_NODES}");
    read_report(start_command(directory.path(), &arguments));

    let history = std::fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    let lines = Vec::from_iter(history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let select_fields = |lines: &[Value], fields: [&str; 3]| {
        let mut rows = Vec::from_iter(lines.iter().map(|line| fields.map(|field| line[field].clone())));
        rows.sort_by_key(|row| (row[0].as_u64(), row[1].to_string()));
        json!(rows)
    };
    let expected_results = json!([
        [8, "left", "paid"],
        [8, "right", "paid"],
        [9, null, "ok"],
        [10, null, "ok"],
        [11, "left", "refunded"],
        [12, "left", "rejected"],
        [12, "right", "refunded"],
    ]);
    assert_eq!(select_fields(&lines[..7], ["line", "side", "outcome"]), expected_results);
    let expected_purses = json!([[0, 0, 375], [0, 1, [7]], [1, 0, 125], [1, 1, many_items]]);
    assert_eq!(select_fields(&lines[7..], ["trader", "issuer", "amount"]), expected_purses);
}

/// Returns a trace in which 40 traders swap, transfer and read, and the final units of each trader's two purses.
fn create_ring_trace() -> (String, Vec<[u64; 2]>) {
    let mut lines =
        vec![json!({"type": "header", "version": 1, "issuer_count": 2, "trader_count": 40, "agent_count": 3})];
    lines.extend((0..2).map(|issuer| json!({"type": "issuer", "issuer": issuer, "kind": "fungible"})));
    lines.extend(
        (0..80).map(|index| json!({"type": "purse", "trader": index / 2, "issuer": index % 2, "amount": 10_000})),
    );
    let mut balances = vec![[10_000; 2]; 40];
    for index in 0..400 {
        let (left, right, amount, at_us) = (index % 40, (index + 1 + index / 40) % 40, 1 + index as u64, index * 1_000);
        let is_cancelled = index % 10 == 0;
        lines.push(json!({"type": "swap", "at_us": at_us, "agent": index % 3, "timeout_us": 600_000_000,
            "left": {"trader": left, "issuer": 0, "amount": amount}, "right": {"trader": right, "issuer": 1, "amount": 2},
            "right_delay_us": (!is_cancelled).then_some(index % 2 * 5_000), "cancel_after_us": is_cancelled.then_some(0)}));
        lines.push(json!({"type": "transfer", "at_us": at_us, "issuer": 1, "from": left, "to": right, "amount": 7}));
        let (paid_amount, returned_amount) = if is_cancelled { (0, 0) } else { (amount, 2) };
        balances[left] = [balances[left][0] - paid_amount, balances[left][1] + returned_amount - 7];
        balances[right] = [balances[right][0] + paid_amount, balances[right][1] + 7 - returned_amount];
    }
    (lines.iter().map(|line| format!("{line}\n")).collect(), balances)
}

#[test]
fn processes_replay_one_trace_and_a_later_run_reuses_its_setup() {
    let (cluster, (trace, expected_balances)) = (start_cluster(), create_ring_trace());
    std::fs::write(cluster.directory().join("trace.jsonl"), trace).unwrap();
    let arguments = "replay trace.jsonl --deployment ring";
    let start_process = |index| {
        let flags =
            format!("--threads 2 --process-count 2 --process-index {index} --run-name first --history {index}.jsonl");
        start_remote_benchmark(&cluster, &format!("{arguments} {flags}"))
    };
    let [first_report, second_report] = [1, 0].map(start_process).map(read_report);
    let (mut balances, mut result_count) = (vec![[0; 2]; 40], 0);
    for index in 0..2 {
        for line in std::fs::read_to_string(cluster.directory().join(format!("{index}.jsonl"))).unwrap().lines() {
            let line: Value = serde_json::from_str(line).unwrap();
            let get_number = |name: &str| line[name].as_u64().unwrap();
            match line["type"].as_str() {
                Some("purse") => {
                    balances[get_number("trader") as usize][get_number("issuer") as usize] += get_number("amount")
                }
                _ => result_count += 1,
            }
        }
    }
    assert_eq!((balances, result_count), (expected_balances, 400 + 360 + 400));
    let later_report = read_report(start_remote_benchmark(&cluster, &format!("{arguments} --threads 3")));
    for report in [first_report, second_report, later_report] {
        let counts =
            ["settled_count", "refunded_count", "other_ok_count", "checked_purse_count"].map(|name| &report[name]);
        assert_eq!(counts, [360, 40, 400, 80], "{report}");
    }
}

#[test]
fn realistic_swaps_settle_through_the_http_api() {
    let report = run_benchmark("swap --local-nodes 3 --scale 0.0003 --rate 100 --duration-s 2 --realistic --http");
    assert!(report["settled_count"].as_u64() > Some(100) && report["unchecked_purse_count"].is_null(), "{report}");
}

#[test]
fn many_threads_share_the_busiest_cells() {
    let report = run_benchmark("swap --local-nodes 3 --scale 0.002 --rate 1000 --duration-s 2 --threads 16");
    assert!(report["settled_count"].as_u64() > Some(1_000) && report["checked_purse_count"] == 14_800, "{report}");
}

#[test]
fn processes_share_a_deployment_and_a_later_run_reuses_it() {
    let cluster = start_cluster();
    let arguments = "swap --scale 0.006 --rate 300 --duration-s 2 --deployment shared";
    let start_process = |index| {
        let flags = format!("--threads 1 --process-count 2 --process-index {index} --run-name first --external-faults");
        start_remote_benchmark(&cluster, &format!("{arguments} {flags}"))
    };
    let [first_report, second_report] = [1, 0].map(start_process).map(read_report);
    assert_eq!(first_report["timeline"], second_report["timeline"]);
    let later_report = read_report(start_remote_benchmark(&cluster, &format!("{arguments} --threads 3 --seed 2")));
    for report in [first_report, later_report] {
        assert!(report["checked_purse_count"] == 120_000 && report["audited_ledger_count"] == 60, "{report}");
    }
}

#[test]
fn run_waits_for_the_offers_of_an_interrupted_run() {
    let cluster = start_cluster();
    let start_run = |flags: &str| {
        start_remote_benchmark(
            &cluster,
            &format!("swap --scale 0.001 --rate 100 --threads 2 --deployment reused {flags}"),
        )
    };
    read_report(start_run("--duration-s 1"));
    let mut interrupted_run = start_run("--duration-s 3 --mass-offers 12 --mass-setup-s 10");
    let count_offers = || {
        let output = start_command(cluster.directory(), "offer list --profile bench.toml").wait_with_output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["offers"].as_array().unwrap().len()
    };
    while count_offers() < 12 {
        assert!(interrupted_run.try_wait().unwrap().is_none(), "the run ended before its offers were seen");
    }
    interrupted_run.kill().unwrap();
    interrupted_run.wait().unwrap();
    assert_eq!(read_report(start_run("--duration-s 1"))["checked_purse_count"], 3700);
}

#[test]
fn help_does_not_promise_a_default_cluster() {
    let help = start_command(&std::env::temp_dir(), "bench swap --help").wait_with_output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    assert!(help.contains("--profile") && !help.contains("kenvat dev"), "{help}");
}

async fn transfer_between_benchmark_purses(cluster: &LocalCluster) -> anyhow::Result<()> {
    let profile = cluster.admin_profile();
    let client = Client::connect(&profile).await?;
    let administration = Administration(client.open_session(&profile.token.unwrap()).await?.root());
    let account = administration.find_account("bench-audit-traders-0").await?.unwrap().account;
    let home = Home(client.open_session(&administration.replace_token(account).await?).await?.root());
    let ledger = home.lookup("bench-audit-issuers-0/issuer-0").await?;
    let purses = home.recover_purses(&ledger, None).await?.entries;
    purses[0].transfer(&purses[1], &Amount::Units(1), None).await?;
    Ok(())
}

#[tokio::test]
async fn transfer_that_no_generator_made_is_a_violation() -> anyhow::Result<()> {
    let cluster = start_cluster();
    let mut process =
        start_remote_benchmark(&cluster, "hot-mint --purses 40 --rate 50 --duration-s 15 --deployment audit");
    let mut progress = std::io::BufRead::lines(std::io::BufReader::new(process.stderr.take().unwrap()));
    assert!(progress.any(|line| line.unwrap().contains("settled")), "the load never started");

    let transfer_result = transfer_between_benchmark_purses(&cluster).await;
    let output = process.wait_with_output()?;
    transfer_result?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert!(!output.status.success() && report["violation_count"] == 2, "{report}");
    Ok(())
}

#[test]
fn hot_mint_runs_with_a_policy() {
    let report = run_benchmark("hot-mint --local-nodes 3 --purses 500 --policy --rate 500 --duration-s 1 --threads 1");
    assert!(report["settled_count"] == 500 && report["checked_purse_count"] == 500, "{report}");
}

#[test]
fn numbered_messages_survive_random_faults() {
    let report =
        run_benchmark("messages --local-nodes 4 --vats 40 --rate 500 --duration-s 8 --random-faults 4 --threads 2");
    assert!(report["pair_count"] == 1_600 && report["message_count"].as_u64() > Some(0), "{report}");
}

#[test]
fn backlog_drains_completely() {
    assert_eq!(run_benchmark("backlog --local-nodes 5 --vats 20 --messages 20000")["backlog_message_count"], 20_000);
}

#[test]
fn every_other_operation_gives_its_expected_result() {
    let report = run_benchmark(
        "operations --local-nodes 3 --large-count 5000 --open-offers 3000 --expiry-s 20 --cold-vats 10 --period-ms 1",
    );
    assert!(report["open_offer_count"] == 3_000 && report["checked_purse_count"] == 5_000, "{report}");
    assert!(
        report["restart_large_ledger_and_escrow_s"].is_number()
            && report["restart_and_call_all_cold_vats_s"].is_number(),
        "{report}"
    );
}

#[test]
fn transfers_to_traders_on_other_shards_match_every_purse() {
    let report = run_benchmark("hot-mint --local-nodes 3 --purses 200 --remote-destinations --rate 200 --duration-s 2");
    assert!(report["settled_count"].as_u64() > Some(0) && report["checked_purse_count"] == 200, "{report}");
}

#[test]
fn offers_to_congested_agents_are_refunded_and_repeated() {
    let report = run_benchmark(
        "operations --local-nodes 3 --groups ledger --large-count 1000 --open-offers 40000 --expiry-s 30 --period-ms 1 \
         --suspend-agents",
    );
    assert!(report["declined_offer_count"].as_u64() > Some(0) && report["open_offer_count"] == 40_000, "{report}");
    let get_count = |name: &str| report[format!("{name}_offer_count")].as_u64().unwrap();
    assert_eq!(["paid", "cancelled", "expired"].map(get_count), [13_334, 13_333, 13_333]);
    assert_eq!(get_count("sent"), 40_000 + get_count("declined") + get_count("refused"));
}

#[test]
fn swaps_complete_beside_every_hostile_behavior() {
    let report = run_benchmark("swap --local-nodes 3 --scale 0.001 --rate 100 --duration-s 6 --hostile");
    assert!(report["rejected_count"] == 0 && report["hostile_cheating_agent_count"].as_u64() > Some(0), "{report}");
    assert!(report["node_counters"]["failed_turns_total"].as_u64() > Some(0), "{report}");
}

#[test]
fn colluding_accounts_flood_cancels_and_share_a_deadline() {
    let arguments = "--rate 100 --duration-s 3 --hostile cancel_flood,shared_deadline --hostile-accounts 2 --threads 2";
    let report = run_benchmark(&format!("swap --local-nodes 3 --scale 0.001 {arguments}"));
    for name in ["hostile_cancel_flood_count", "hostile_shared_deadline_count"] {
        assert!(report[name].as_u64() > Some(0), "{report}");
    }
    assert!(report["disturbed_p99_ms_by_second"][0].as_f64() > Some(0.0), "{report}");
}

#[test]
fn mass_offers_are_all_refunded() {
    let processes = ["expire", "cancel"].map(|end| {
        let arguments = format!("--rate 100 --duration-s 3 --mass-offers 2000 --mass-end {end} {SMALL_NODES}");
        start_command(&std::env::temp_dir(), &format!("bench swap --local-nodes 3 --scale 0.001 {arguments}"))
    });
    for report in processes.map(read_report) {
        assert!(report["mass_offer_count"] == 2000 && report["mass_unfinished_count"] == 0, "{report}");
        assert!(report["mass_refund_max_ms"].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn burst_replaces_the_rate_for_a_third_of_the_load() {
    let report =
        run_benchmark("hot-mint --local-nodes 3 --purses 2000 --rate 100 --burst-rate 1000 --duration-s 3 --threads 1");
    assert_eq!(report["settled_count"], 100 + 1000 + 100, "{report}");
}
