//! Problems that leave every shard available, and that `kenvat status` must nevertheless name and fail for.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tokio::time::sleep;

use crate::fixture::{Fixture, RunCommand, ShardHealth, wait_until};
use crate::swaps::Market;

const DAY_US: i64 = 86_400_000_000;

/// Returns the first problem of `kind`, and checks that `kenvat status` fails while it lists one.
fn find_problem(fixture: &Fixture, kind: &str) -> Result<Option<Value>> {
    let output = fixture.build_admin_command("status --json").output()?;
    let health: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let problem = health["problems"].as_array().into_iter().flatten().find(|problem| problem["kind"] == kind);
    if problem.is_some() && kind == "excluded_leader" {
        assert!(!String::from_utf8_lossy(&output.stderr).contains(kind), "it needs no operator: {output:?}");
    } else {
        assert!(problem.is_none() || (!output.status.success() && health["condition"] != "healthy"), "{output:?}");
    }
    Ok(problem.cloned())
}

async fn wait_for_problem(fixture: &Fixture, kind: &str) -> Result<Value> {
    let mut problem = None;
    wait_until(async || {
        problem = find_problem(fixture, kind)?;
        Ok(problem.is_some())
    })
    .await?;
    Ok(problem.unwrap_or_default())
}

#[tokio::test(flavor = "multi_thread")]
async fn names_a_wrong_clock_and_resets_shards_that_are_ahead() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let market = Market::create(&fixture).await?;
    let set_skew = |skew_us| (0..3).try_for_each(|node_index| fixture.cluster.set_clock_skew(node_index, skew_us));
    fixture.build_admin_command("status --wait").assert_prints(env!("CARGO_PKG_VERSION"));

    fixture.cluster.set_clock_skew(0, DAY_US)?;
    let problem = wait_for_problem(&fixture, "wrong_clock").await?;
    assert_eq!(problem["summary"], "Node 1 has a wrong clock");
    assert!(problem["cause"].to_string().contains(" ahead of those of nodes"), "{problem}");
    market.assert_swap_is_paid().await?;
    assert_eq!(find_problem(&fixture, "shard_time_ahead")?, None);
    fixture.build_admin_command("cluster reset-time --yes").assert_fails_with("the clocks must agree first");

    set_skew(DAY_US)?;
    fixture.wait_until_healthy()?;
    market.assert_swap_is_paid().await?;
    set_skew(0)?;
    wait_for_problem(&fixture, "shard_time_ahead").await?;
    wait_until(async || Ok(find_problem(&fixture, "wrong_clock")?.is_none())).await?;
    fixture.build_account_command("cluster reset-time --yes").assert_fails_with("does not permit this request");
    fixture.build_admin_command("cluster reset-time").assert_fails_with("add --yes");
    // The command asks for a repetition if a leader changes meanwhile.
    wait_until(async || Ok(fixture.build_admin_command("cluster reset-time --yes").output()?.status.success())).await?;
    fixture.wait_until_healthy()?;
    market.assert_swap_is_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn names_a_crash_loop_also_while_the_node_is_down() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let cluster = &fixture.cluster;
    wait_until(async || {
        cluster.kill_node(0)?;
        let problem = find_problem(&fixture, "crash_loop")?;
        cluster.restart_node(0)?;
        cluster.wait_until_ready()?;
        Ok(problem.is_some_and(|problem| problem["summary"] == "Node 1 is in a crash loop"))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_flapping_link_leads_nothing_and_status_says_why() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (cluster, node_index) = (&fixture.cluster, fixture.wait_until_healthy()?[1].leader);
    let node = cluster.get_node_id(node_index).expect("the node has been ready");
    wait_until(async || {
        let partition = cluster.partition_nodes(&[node_index], false)?;
        sleep(Duration::from_millis(1_200)).await;
        cluster.heal_partition(partition)?;
        sleep(Duration::from_millis(1_200)).await;
        let Some(problem) = find_problem(&fixture, "excluded_leader")? else { return Ok(false) };
        assert_eq!(problem["summary"], format!("Node {node} leads no shard that another node can lead"));
        assert!(problem["cause"].to_string().contains("lost contact with it"), "{problem}");
        Ok(true)
    })
    .await?;
    // A healthy node would have its shards back by now.
    sleep(Duration::from_secs(3)).await;
    let is_led_elsewhere = |shard: &ShardHealth| shard.leader.is_some_and(|leader| leader.node() != node);
    wait_until(async || Ok(fixture.get_shard_health()?.iter().all(is_led_elsewhere))).await?;
    assert!(find_problem(&fixture, "excluded_leader")?.is_some());
    Ok(())
}
