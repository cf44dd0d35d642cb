//! Puts load on each shard that is added during the run.

use anyhow::Result;
use futures_util::{TryStreamExt, stream};
use serde_json::json;

use super::Context;
use super::counters::SharedCounter;
use super::streams::Stream;
use crate::history::Operation;

const ROUNDS_PER_POLL: u32 = 5;

pub async fn run_until_stopped(context: &Context) -> Result<()> {
    let wait_for_next_shard = async |last_shard: u32| {
        while context.wait_for_rounds(ROUNDS_PER_POLL).await {
            if context.operator.get_cluster_map().await?.shard_count() > last_shard {
                return Ok(Some((last_shard + 1, last_shard + 1)));
            }
        }
        Ok(None)
    };
    let shards = stream::try_unfold(context.shard_count.get(), wait_for_next_shard);
    shards.try_for_each_concurrent(None, |shard| load_shard(context, shard)).await
}

async fn load_shard(context: &Context, shard: u32) -> Result<()> {
    while context.call_administration(Operation::PollShard, "get_escrow", json!([shard])).await.is_err() {
        context.wait_for_next_round().await;
    }
    let home = context.create_home().await?;
    let spawn_vat = async |module| anyhow::Ok(context.spawn_vat_on_shard(&home, module, shard).await?.root);
    let counter = SharedCounter::connect(context, spawn_vat(kenvat_modules::COUNTER).await?).await?;
    // From here on, agents and hostile contracts are spawned there too.
    context.shard_count.set(shard.max(context.shard_count.get()));
    let local = spawn_vat(kenvat_modules::SEQUENCE_CHECKER).await?;
    let remote = context.spawn_vat(&home, kenvat_modules::SEQUENCE_CHECKER).await?.root;
    let outgoing = Stream::connect(context, local.vat().0, local.clone(), &remote).await?;
    let incoming = Stream::connect(context, remote.vat().0, remote, &local).await?;
    tokio::try_join!(
        counter.run_until_stopped(context),
        outgoing.run_until_stopped(context),
        incoming.run_until_stopped(context),
    )
    .map(drop)
}
