//! Makes shard 1's lists of ledgers, accounts and published paths agree with the other shards. They differ after a forced
//! salvage.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::audit::{ANSWER_TIMEOUT, list_ledgers};
use kenvat_client::objects::Administration;
use kenvat_client::{ClientError, Status, retry_while_overloaded};
use kenvat_protocol::{Role, ShardId, VatId};
use tokio::time::timeout;

use crate::connection::ConnectionArguments;
use crate::output::join_ids;

const CONCURRENT_SHARD_COUNT: usize = 16;

pub async fn list_ledger_ids(administration: &Administration) -> Result<BTreeSet<VatId>> {
    Ok(list_ledgers(administration).await?.iter().map(|ledger| VatId(ledger.vat)).collect())
}

/// Names every one of `ledgers`, because no other record of them remains.
pub fn format_lost_ledgers(ledgers: &BTreeSet<VatId>) -> Option<String> {
    let ids = join_ids(ledgers);
    (!ids.is_empty()).then(|| format!("Lost with all their units: ledgers {ids}."))
}

/// Also unlists the ledgers that no longer exist.
pub async fn register_unlisted_ledgers(
    administration: &Administration,
    connection: &ConnectionArguments,
) -> Result<()> {
    let (_, map) = connection.connect_operator()?.get_cluster_map().await?;
    let iterate_peers = || stream::iter(ShardId::ROOT.0 + 1..=map.shard_count()).map(|index| Ok(ShardId(index)));
    // A check that waited for an unavailable shard would unlist a ledger later, when no command reports it.
    iterate_peers()
        .try_for_each_concurrent(CONCURRENT_SHARD_COUNT, |shard| check_availability(administration, shard))
        .await?;

    reconcile_shard(administration, ShardId::ROOT).await?;
    iterate_peers()
        .try_for_each_concurrent(CONCURRENT_SHARD_COUNT, |shard| reconcile_shard(administration, shard))
        .await
}

/// Fails if `shard` is unavailable.
async fn check_availability(administration: &Administration, shard: ShardId) -> Result<()> {
    match call_shard(shard, || administration.describe_vat(VatId::new(shard, Role::Ledger, 0).0)).await? {
        Err(error) if error.status() != Some(Status::VatDeleted) => Err(error.into()),
        _ => Ok(()),
    }
}

async fn reconcile_shard(administration: &Administration, shard: ShardId) -> Result<()> {
    let mut cursor: Option<String> = None;
    loop {
        cursor = call_shard(shard, || administration.reconcile_registry(shard.0, cursor.as_deref())).await??;
        if cursor.is_none() {
            return Ok(());
        }
    }
}

/// Returns the result of `call`, or fails if `shard` gives none within [`ANSWER_TIMEOUT`].
async fn call_shard<T, F: Future<Output = Result<T, ClientError>>>(
    shard: ShardId,
    call: impl FnMut() -> F,
) -> Result<Result<T, ClientError>> {
    let result = timeout(ANSWER_TIMEOUT, retry_while_overloaded(call)).await.ok();
    result.with_context(|| format!("shard {shard} gave no answer within {ANSWER_TIMEOUT:?}"))
}
