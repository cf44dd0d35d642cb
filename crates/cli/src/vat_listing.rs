//! Calls `list_vats` for all shards at once, so that an unavailable one does not hide the others.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use kenvat_client::audit::ANSWER_TIMEOUT;
use kenvat_client::json::parse_integer;
use kenvat_client::{ClientError, Reference, Status, retry_while_overloaded};
use kenvat_protocol::{Role, ShardId, VatId};
use serde_json::Value;
use tokio::time::timeout;

const CONCURRENT_SHARD_COUNT: usize = 64;

/// Returns the vats of `account`, or else of the home `root`, and the shards that left a call unanswered. It reads at most
/// `max_page_count` pages of each shard, and fails if the shard of `root` is unavailable.
pub async fn list_available_vats(
    root: &Reference,
    account: Option<u64>,
    max_page_count: usize,
) -> Result<(Vec<Value>, Vec<ShardId>)> {
    let own_shard = root.vat().shard();
    let list_shard = async |shard| {
        let vats = list_shard_vats(root, account, shard, max_page_count).await?;
        // Every call passes through `own_shard`, so during its outage a timeout does not even show that `shard` exists.
        ensure!(
            vats.is_some() || shard != own_shard && list_shard_vats(root, account, own_shard, 1).await?.is_some(),
            "shard {own_shard} gave no answer; run the command again"
        );
        Ok(vats)
    };
    let list_shard = async |shard| (shard, list_shard(shard).await);
    let mut results = pin!(stream::iter((1..).map(ShardId)).map(list_shard).buffered(CONCURRENT_SHARD_COUNT));
    let (mut vats, mut unavailable_shards) = (Vec::new(), Vec::new());
    while let Some((shard, result)) = results.next().await {
        let get_status = |error: &anyhow::Error| error.downcast_ref().and_then(ClientError::status);
        match result {
            Ok(Some(shard_vats)) => vats.extend(shard_vats),
            Ok(None) => unavailable_shards.push(shard),
            // The caller's own shard refuses a cursor beyond the last shard.
            Err(error) if shard != ShardId::ROOT && get_status(&error) == Some(Status::InvalidArgument) => break,
            Err(error) => return Err(error),
        }
    }
    Ok((vats, unavailable_shards))
}

/// Returns `None` if `shard` leaves a call unanswered.
async fn list_shard_vats(
    root: &Reference,
    account: Option<u64>,
    shard: ShardId,
    max_page_count: usize,
) -> Result<Option<Vec<Value>>> {
    let (mut vats, mut cursor) = (Vec::new(), VatId::new(shard, Role::Contract, 0));
    for _ in 0..max_page_count {
        let arguments = Value::from_iter(account.into_iter().chain([cursor.0]));
        let call = retry_while_overloaded(|| root.call_json("list_vats", &arguments));
        let Ok(reply) = timeout(ANSWER_TIMEOUT, call).await else { return Ok(None) };
        let page = reply?.to_json()?;
        vats.extend_from_slice(page["items"].as_array().context("list_vats returned no items")?);
        match parse_integer(&page["next"]).map(VatId) {
            Some(next_cursor) if next_cursor.shard() == shard => cursor = next_cursor,
            _ => break,
        }
    }
    Ok(Some(vats))
}
