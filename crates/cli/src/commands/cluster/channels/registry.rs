//! The part of `kenvat cluster reopen-channels` that repairs shard 1's lists of ledgers, accounts and published paths.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::Status;
use kenvat_client::objects::Administration;
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::{ShardId, VatId};
use serde::Serialize;

use super::{Leaders, POLL_INTERVAL};
use crate::commands::ledger_registration::{format_lost_ledgers, list_ledger_ids};

const CONCURRENT_SHARD_COUNT: usize = 16;

#[derive(Default, Serialize)]
pub struct RegistryChanges {
    /// The shards whose entries the lists may have lacked, and now have.
    reconciled_shards: BTreeSet<ShardId>,
    /// They have no leader, or their channel with the root shard is stopped.
    unreconciled_shards: BTreeSet<ShardId>,
    added_ledgers: BTreeSet<VatId>,
    /// They no longer exist.
    lost_ledgers: BTreeSet<VatId>,
}

impl RegistryChanges {
    pub fn has_changes(&self) -> bool {
        !(self.reconciled_shards.is_empty() && self.added_ledgers.is_empty() && self.lost_ledgers.is_empty())
    }

    pub fn format_text(&self) -> String {
        let Self { reconciled_shards, unreconciled_shards, added_ledgers, lost_ledgers } = self;
        let lines = [
            ("Shard 1 again lists the ledgers, accounts and paths of shards", format_ids(reconciled_shards)),
            ("Added to the list of ledgers:", format_ids(added_ledgers)),
            ("Run this command for these shards once they are available:", format_ids(unreconciled_shards)),
        ];
        let lines = lines.into_iter().filter(|(_, ids)| !ids.is_empty()).map(|(text, ids)| format!("{text} {ids}."));
        Vec::from_iter(lines.chain(format_lost_ledgers(lost_ledgers))).join("\n")
    }
}

impl Leaders {
    /// Makes the lists agree with every shard from which the loss on `shard` can have separated them. The changes are
    /// relative to `old_ledgers`, or else to the current list.
    pub async fn reconcile_registry(
        &self,
        administration: &Administration,
        shard: ShardId,
        old_ledgers: Option<BTreeSet<VatId>>,
    ) -> Result<RegistryChanges> {
        let stale_shards = administration.list_stale_shards().await?;
        let old_ledgers = match old_ledgers {
            Some(ledgers) => ledgers,
            None => list_ledger_ids(administration).await?,
        };
        reconcile_pages(administration, ShardId::ROOT).await?;
        let peers = self.list_shards().filter(|&peer| peer != ShardId::ROOT && [ShardId::ROOT, peer].contains(&shard));
        let reconcile_peer = async |peer| {
            let shards = BTreeSet::from([ShardId::ROOT, peer]);
            let is_reconciled = self.find_leader(peer).is_ok()
                && tokio::select! {
                    result = reconcile_pages(administration, peer) => result.map(|()| true)?,
                    result = self.wait_for_stopped_shard(&shards) => result.map(|_| false)?,
                };
            anyhow::Ok((peer, is_reconciled))
        };
        let results: Vec<_> =
            stream::iter(peers).map(&reconcile_peer).buffer_unordered(CONCURRENT_SHARD_COUNT).try_collect().await?;
        let new_ledgers = list_ledger_ids(administration).await?;
        let mut changes = RegistryChanges {
            added_ledgers: &new_ledgers - &old_ledgers,
            lost_ledgers: &old_ledgers - &new_ledgers,
            ..RegistryChanges::default()
        };
        for (peer, is_reconciled) in results {
            if !is_reconciled {
                changes.unreconciled_shards.insert(peer);
            } else if stale_shards.contains(&peer.0) {
                changes.reconciled_shards.insert(peer);
            }
        }
        Ok(changes)
    }
}

async fn reconcile_pages(administration: &Administration, shard: ShardId) -> Result<()> {
    let mut cursor: Option<String> = None;
    loop {
        match administration.reconcile_registry(shard.0, cursor.as_deref()).await {
            Ok(None) => return Ok(()),
            Err(error) if error.status() == Some(Status::Overloaded) => tokio::time::sleep(POLL_INTERVAL).await,
            result => cursor = result?,
        }
    }
}
