//! The cost limiter on real workers. Each step waits for a condition, so no result depends on the machine's speed.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::objects::{Code, SpawnOptions};
use kenvat_modules::{COUNTER, HOSTILE};
use kenvat_protocol::ShardId;
use kenvat_protocol::status::Metric;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, create_account, create_operator, wait_until, with_timeout};

const SHARD: ShardId = ShardId(2);
const BEHAVIORS: [&str; 4] = ["heap_writes", "heap_writes", "large_messages", "large_messages"];
const FLOOD_DURATION: Duration = Duration::from_secs(3_600);

#[tokio::test(flavor = "multi_thread")]
async fn floods_wait_for_the_pool_while_other_calls_and_their_deletion_proceed() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (counter, operator) = (fixture.spawn_vat(COUNTER, Some(SHARD)).await?, create_operator(&fixture)?);
    // The honest calls keep the pool at its least rate. A stalled machine can get some refused, which has no effect.
    let count_throttled_accounts = async || {
        let calls = (0..200).map(|_| counter.call_json("add", &json!([1])));
        let results = with_timeout(futures_util::future::join_all(calls)).await?;
        let statuses = operator.get_cluster_status().await?.2;
        let shards = statuses.iter().flat_map(|status| &status.shards).filter(|status| status.shard == SHARD);
        let count: u64 = shards.map(|status| status.metrics.get_value(Metric::ThrottledAccounts)).sum();
        anyhow::Ok(results.iter().all(Result::is_ok).then_some(count))
    };

    let mut vats = Vec::new();
    for index in 0..BEHAVIORS.len() {
        let (home, _) = create_account(&fixture.cluster, &fixture.client, &format!("hostile-{index}")).await?;
        let options = SpawnOptions { shard: Some(SHARD.0), ..SpawnOptions::new(Code::Inline(HOSTILE)) };
        vats.push(with_timeout(home.spawn(options)).await??);
    }
    wait_until(async || Ok(count_throttled_accounts().await? == Some(0))).await?;
    for (vat, behavior) in vats.iter().zip(BEHAVIORS) {
        let arguments = (behavior, FLOOD_DURATION.as_micros() as u64, &vat.root, &vat.root);
        with_timeout(vat.root.call_typed::<()>("start_behavior", &arguments)).await??;
    }
    wait_until(async || Ok(count_throttled_accounts().await? >= Some(BEHAVIORS.len() as u64))).await?;

    let report = fixture.build_admin_command("account usage hostile-0").get_json()?;
    assert!(report["usage"]["used_ns_per_s"].is_u64() && report["usage"]["reserved_ns_per_s"].is_u64(), "{report}");
    with_timeout(try_join_all(vats.iter().map(|vat| vat.control.delete()))).await??;
    wait_until(async || Ok(count_throttled_accounts().await? == Some(0))).await
}
