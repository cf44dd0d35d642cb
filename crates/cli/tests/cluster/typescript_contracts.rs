//! TypeScript projects, from `kenvat new` to their logs. `sdk/typescript/test` covers the SDK.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::objects::{Code, SpawnOptions};
use kenvat_client::retry_while_overloaded;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, build_command, call_method, create_account, create_operator};

const MANUAL: &str = include_str!("../../../../docs/typescript-contracts.md");

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_project_passes_its_tests_and_logs_the_line_of_an_error() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let directory = fixture.cluster.directory();
    build_command(directory, "new my-counter --language typescript").assert_prints("my-counter/src/contract.ts");
    build_command(directory, "test my-counter").assert_prints("pass 2");

    let source_path = directory.join("my-counter/src/contract.ts");
    let failing_method =
        "private count = 0n;\n  divide(ratio: Ratio): bigint {\n    return this.count / ratio.divisor;\n  }";
    let source = fs::read_to_string(&source_path)?.replace("private count = 0n;", failing_method);
    fs::write(&source_path, &source)?;
    build_command(directory, "build my-counter").assert_fails_with("Cannot find name 'Ratio'");
    fs::write(&source_path, source.clone() + "interface Ratio { divisor: Unsigned }")?;
    let built = build_command(directory, "build my-counter").get_json()?;
    let deployed = fixture.build_account_command("deploy counter").arg(directory.join("my-counter")).get_json()?;
    assert_eq!(deployed["code_hash"], built["code_hash"]);
    assert_eq!(fixture.build_account_command("call counter add 5").get_json()?, 5);
    fixture.build_account_command("describe counter").assert_prints("divide(ratio: Ratio) -> bigint");
    fixture.build_account_command("describe counter").assert_prints("type Ratio = { divisor: Unsigned }");

    let line_number = 1 + source.lines().position(|line| line.contains(".divisor")).context("no method was added")?;
    fixture.build_account_command(r#"call counter divide {"divisor":0}"#).assert_fails_with("RangeError");
    fixture.build_account_command("logs counter").assert_prints(&format!("at src/contract.ts:{line_number}"));
    Ok(())
}

#[test]
fn examples_of_the_manual_build_and_pass() -> Result<()> {
    let directory = tempfile::tempdir()?;
    build_command(directory.path(), "new stock --language typescript").assert_prints("Created");
    for block in MANUAL.split("```ts,file=").skip(1) {
        let (path, text) = block.split("```").next().and_then(|block| block.split_once('\n')).context("no code")?;
        fs::write(directory.path().join("stock").join(path), text)?;
    }
    build_command(directory.path(), "build stock/src/prices.ts").assert_prints("Built");
    build_command(directory.path(), "test stock").assert_prints("the stock survives a crash");
    Ok(())
}

fn sum_resident_bytes(fixture: &Fixture) -> Result<u64> {
    let read_resident_bytes = |node_index| {
        let process_id = fixture.cluster.get_process_id(node_index).context("a node has ended")?;
        let statistics = fs::read_to_string(format!("/proc/{process_id}/statm"))?;
        Ok(4096 * statistics.split(' ').nth(1).context("statm is too short")?.parse::<u64>()?)
    };
    (0..fixture.cluster.node_count()).map(read_resident_bytes).sum()
}

/// The SDK's test contract is the largest at hand. Each copy gets its own hash, and serves calls.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_memory_of_30_000_distinct_contracts() -> Result<()> {
    let fixture = Fixture::start_with_workers(3, 2).await?;
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript/test/contracts/probe.ts");
    let built = build_command(fixture.cluster.directory(), "build").arg(source).get_json()?;
    let module = fs::read(built["module"].as_str().context("no module")?)?;
    let (initial_bytes, start) = (sum_resident_bytes(&fixture)?, Instant::now());
    let deploy_contracts = async |account_index: u16| {
        let (home, _) = create_account(&fixture.cluster, &fixture.client, &format!("author-{account_index}")).await?;
        for index in 0..300 {
            let code = [&module[..], &[0, 4, 1, b'v'], &(300 * account_index + index).to_le_bytes()].concat();
            let contract = retry_while_overloaded(|| home.spawn(SpawnOptions::new(Code::Inline(&code)))).await?.root;
            call_method(&contract, "add_around", json!([1, "none"])).await?;
            call_method(&contract, "create_ticket", json!([7])).await?;
        }
        anyhow::Ok(())
    };
    // The first third also fills the caches of the storage and of the allocator, whose sizes are bounded.
    for accounts in [0..33, 33..100] {
        try_join_all(accounts.clone().map(deploy_contracts)).await?;
        let grown_bytes = sum_resident_bytes(&fixture)? - initial_bytes;
        println!("with {} contracts, the three nodes grew by {grown_bytes} bytes", 300 * accounts.end);
    }
    println!("modules of {} bytes, deployed in {:?}", module.len(), start.elapsed());
    let (_, _, workers) = create_operator(&fixture)?.get_cluster_status().await?;
    let shard_metrics = workers.iter().flat_map(|worker| &worker.shards).map(|shard| &shard.metrics);
    let all_metrics = Vec::from_iter(shard_metrics.chain(workers.iter().map(|worker| &worker.metrics)));
    let storage_names =
        ["storage_entry_cache_bytes", "storage_memtable_bytes", "storage_index_bytes", "storage_table_bytes"];
    for name in ["resident_vats", "resident_vat_bytes", "sandbox_modules", "standby_bytes"].iter().chain(&storage_names)
    {
        println!("{name}: {}", all_metrics.iter().filter_map(|metrics| metrics.get(*name)).sum::<u64>());
    }
    Ok(())
}
