//! Vats and calls across failover and restarts.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::interface::{Amount, LedgerOptions, Outcome, Receipt, Supply, Terms};
use kenvat_client::objects::Purse;
use kenvat_modules::{COUNTER, SWAP_AGENT, TRADER};
use kenvat_protocol::NodeId;
use serde_json::json;

use crate::fixture::{Fixture, call_method, wait_until, with_timeout};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn suspended_task_resumes_on_another_node() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (trader, agent) = (fixture.spawn_vat(TRADER, None).await?, fixture.spawn_vat(SWAP_AGENT, None).await?);
    let mut treasuries = Vec::new();
    for key in 0..2u64 {
        let mint = fixture.home.create_ledger(&LedgerOptions::new("units", Supply::Units(100))).await?.root;
        let treasury = mint.get_treasury().await?;
        trader.call_typed::<()>("add_purse", &(key, treasury.withdraw(&Amount::Units(10)).await?)).await?;
        treasuries.push(treasury);
    }
    let terms = Terms::new(5, 5).with_data(&1u64).with_timeout(Duration::from_secs(600));
    let trade = trader.call_typed::<Receipt<Purse>>("trade", &(1u64, &agent, 0u64, 1u64, &terms));
    let offering_purse: Purse = trader.call_typed("get_purse", &(0u64,)).await?;
    wait_until(async || Ok(offering_purse.get_balance().await? == Amount::Units(5))).await?;

    fixture.cluster.wipe_node(fixture.wait_until_healthy()?[trader.vat().shard().0 as usize].leader)?;
    let counter_receipt = with_timeout(treasuries[1].make_offer(1, &agent, &treasuries[0], &terms)).await??;
    assert_eq!((with_timeout(trade).await??.outcome, counter_receipt.outcome), (Outcome::Paid, Outcome::Paid));
    assert_eq!(call_method(&trader, "get_paid_count", json!([])).await?, 1, "the code after the await ran once");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rolling_restart_fails_no_call() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counters = try_join_all((0..6).map(|_| fixture.spawn_vat(COUNTER, None))).await?;
    let add_to_all = move |round: u64| {
        let replies: Vec<_> = counters.iter().map(|counter| counter.call_json("add", &json!([1]))).collect();
        async move {
            for reply in replies {
                assert_eq!(reply.await?.to_json()?, round + 1);
            }
            Ok(())
        }
    };
    let restart_each_node = |fixture: &Fixture| {
        for node_index in 0..3 {
            fixture.cluster.stop_nodes([node_index])?;
            let log = fs::read_to_string(fixture.cluster.get_log_path(node_index))?;
            assert!(log.contains("node stopped") && !log.contains("before all leadership"), "{log}");
            fixture.cluster.restart_node(node_index)?;
            fixture.wait_until_healthy()?;
        }
        Ok(())
    };
    assert!(!fixture.run_under_load(add_to_all, restart_each_node).await?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn graceful_change_of_leader_loses_no_usage() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let get_turn_count = async || -> Result<u64> {
        let report = call_method(&fixture.home.0, "get_usage", json!([])).await?;
        report["usage"]["turn_count"].as_u64().context("the usage has no turn_count")
    };
    let leader = fixture.wait_until_healthy()?[counter.vat().shard().0 as usize].leader;
    let mut expected_count = get_turn_count().await?;
    // The first hand-over is that of a shutdown, and the second returns the shard to its preferred node.
    for is_shutdown in [true, false] {
        call_method(&counter, "add", json!([1])).await?;
        expected_count += 1;
        if is_shutdown {
            fixture.cluster.stop_nodes([leader])?;
        } else {
            fixture.cluster.restart_node(leader)?;
            let shard_index = counter.vat().shard().0 as usize;
            wait_until(async || Ok(fixture.wait_until_healthy()?[shard_index].leader == leader)).await?;
        }
        assert_eq!(get_turn_count().await?, expected_count, "is_shutdown {is_shutdown}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn founder_rejoins_without_its_identity_while_all_nodes_restart() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, founder) = (&fixture.cluster, fixture.find_node(NodeId::FOUNDER));
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    assert_eq!(call_method(&counter, "add", json!([5])).await?, 5);
    for is_wiped in [false, true] {
        (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
        if is_wiped {
            cluster.wipe_node(founder)?;
        } else {
            for name in ["identity", "identity.copy"] {
                fs::write(cluster.get_data_directory(founder).join(name), [0x55; 200])?;
            }
        }
        (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
        fixture.wait_until_healthy()?;
        assert_eq!(cluster.get_node_id(founder), Some(NodeId::FOUNDER));
        assert_eq!(call_method(&counter, "get_count", json!([])).await?, 5);
    }
    Ok(())
}

/// Returns the directories in `/proc` of the memory holders that share the address space of a process with `command_line`.
fn list_memory_holders(command_line: &[u8]) -> Result<Vec<std::path::PathBuf>> {
    let is_holder = |path: &std::path::PathBuf| {
        std::fs::read(path.join("comm")).is_ok_and(|name| name == b"memory-holder\n")
            && std::fs::read(path.join("cmdline")).is_ok_and(|text| text == command_line)
    };
    Ok(std::fs::read_dir("/proc")?.flatten().map(|entry| entry.path()).filter(is_holder).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn memory_holder_keeps_no_file_of_its_node_and_ends_with_it() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let process_id = fixture.cluster.get_process_id(0).expect("the node is running");
    let command_line = std::fs::read(format!("/proc/{process_id}/cmdline"))?;
    let holders = list_memory_holders(&command_line)?;
    assert_eq!(holders.len(), 1);
    assert_eq!(std::fs::read_dir(holders[0].join("fd"))?.count(), 1, "only the pipe is open");

    fixture.cluster.kill_node(0)?;
    crate::fixture::wait_until(async || Ok(list_memory_holders(&command_line)?.is_empty())).await
}
