//! Makes a backup from the data directories of a stopped cluster, however many of them are left.
//!
//! Each machine [collects](collect_node) its replicas into one location. A [`Salvage`] then takes the highest log of each shard.
//! If those have every committed entry, they agree on every channel, and are an ordinary backup. Otherwise it appends a repair
//! to each shard, so that a restore needs no knowledge of the loss. `journal/salvage.md` has the reasons.

mod collect;
mod report;
mod selection;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kenvat_kernel::restore::{ChannelPosition, LedgerFormat, ShardRepair};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::{NodeId, ShardId, VatId};

use self::collect::{MapKnowledge, ReplicaCopy};
pub use self::collect::{NodeCopy, NodeDirectory, collect_node};
pub use self::report::{SalvageReport, ShardLoss};
use self::selection::{Candidate, Fork, select_replica};
use crate::counters::{ChannelSides, ShardCounters, apply_operations, check_channels, list_ledger_formats};
use crate::manifest::{AcceptedLoss, Manifest, ShardManifest};
use crate::parts::{PartWriter, map_shards, read_parts};
use crate::{BackupStore, Progress};

#[derive(Clone, Debug, Default)]
pub struct SalvageOptions {
    /// The members of the cluster whose last directories are gone. They have no copy, or an earlier snapshot.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Node ids or names of copies. A forked shard continues on their side.
    pub preferred_copies: Vec<String>,
}

/// The chosen replicas of a collection.
pub struct Salvage<'a> {
    pub report: SalvageReport,
    collection: &'a BackupStore,
    replicas: BTreeMap<ShardId, ReplicaCopy>,
    /// From shard 1.
    counters: Vec<ShardCounters>,
    admin_token_generation: u64,
}

impl<'a> Salvage<'a> {
    /// Reads and compares the best replica of every shard. It writes nothing.
    pub async fn plan(collection: &'a BackupStore, options: &SalvageOptions, progress: &Progress) -> Result<Self> {
        let copies = collection.read_node_copies().await?;
        let (knowledge, mut report) = summarize_copies(&copies, options)?;
        let replicas = select_replicas(&copies, options, &mut report)?;
        progress.start_copy(sum_part_bytes(&replicas));
        let read_shard = |shard| read_replica(collection, replicas.get(&shard), progress, async |_| Ok(()));
        let last_shard = replicas.keys().last().map_or(0, |shard| shard.0);
        let mut counters = map_shards(knowledge.shard_count.max(last_shard) as usize, read_shard).await?;
        // Every map that names a shard may be lost, together with its replicas.
        let is_used = |position: &ChannelPosition| *position != ChannelPosition::default();
        let last_peer_index = counters.iter().filter_map(|shard| shard.positions.iter().rposition(is_used)).max();
        counters.resize_with(counters.len().max(last_peer_index.map_or(0, |index| index + 1)), Default::default);
        ensure!(!replicas.is_empty(), "no copy has a replica of any shard");

        let missing_shards = (1..=counters.len() as u32).map(ShardId).filter(|shard| !replicas.contains_key(shard));
        report.unproven_shards.extend(missing_shards.clone());
        report.record_channel_losses(&counters);
        for shard in missing_shards {
            if knowledge.initialized_shards.contains(&shard) || report.damaged_shards.contains_key(&shard) {
                report.record_loss(shard).is_missing = true;
            }
        }
        check_conversion(&list_ledger_formats(&counters), &report)?;
        Ok(Self { report, collection, replicas, counters, admin_token_generation: knowledge.admin_token_generation })
    }

    /// Writes the backup with the random `id` to `store`, which must not hold one. It accepts the loss in [`Self::report`].
    pub async fn write_backup(&self, store: &BackupStore, id: u64, progress: &Progress) -> Result<Manifest> {
        store.check_unused().await?;
        progress.start_copy(sum_part_bytes(&self.replicas));
        let (id, damaged_shards) = (id.to_be_bytes(), BTreeSet::from_iter(self.report.damaged_shards.keys().copied()));
        let write_shard = |shard| self.write_shard(PartWriter::new(store, id, shard), shard, &damaged_shards, progress);
        let result = async {
            let (shards, (counters, suspended_vats)): (Vec<_>, (Vec<_>, Vec<_>)) =
                map_shards(self.counters.len(), write_shard).await?.into_iter().unzip();
            check_channels(&counters).map(|()| (shards, suspended_vats.concat()))
        }
        .await;
        if result.is_err() {
            store.discard_parts(id).await;
        }
        let (shards, suspended_vats) = result?;
        let manifest = Manifest {
            id,
            kenvat_version: env!("CARGO_PKG_VERSION").to_owned(),
            unix_time_s: self.report.first_copy_unix_time_s,
            admin_token_generation: self.admin_token_generation,
            shards,
            loss: (!damaged_shards.is_empty()).then_some(AcceptedLoss { damaged_shards, suspended_vats }),
        };
        store.write_manifest(&manifest).await.map(|()| manifest)
    }

    async fn write_shard(
        &self,
        mut writer: PartWriter<'_>,
        shard: ShardId,
        damaged_shards: &BTreeSet<ShardId>,
        progress: &Progress,
    ) -> Result<(ShardManifest, (ShardCounters, Vec<VatId>))> {
        let channels =
            (1..=self.counters.len() as u32).map(|peer| ChannelSides::new(&self.counters, ShardId(peer), shard));
        let accepted_sequences = channels.map(|channel| channel.get_agreeing_sequence()).collect();
        let (repair, replica) = (ShardRepair { shard, accepted_sequences, damaged_shards }, self.replicas.get(&shard));
        let (mut state, mut suspended_vats) = (MemoryState::default(), Vec::new());
        let copy_chunk = async |chunk: bytes::Bytes| {
            apply_operations(&mut state, &chunk, |key| repair.needs_key(key))?;
            writer.write_fragment(&chunk).await
        };
        read_replica(self.collection, replica, progress, copy_chunk).await?;
        if !damaged_shards.is_empty() {
            let batch;
            (batch, suspended_vats) = repair.build_batch(&mut state)?;
            writer.write_fragment(&batch.into_bytes()).await?;
        }
        let (parts, counters) = writer.finish_parts().await?;
        let position = replica.map(|replica| replica.log.last).unwrap_or_default();
        Ok((ShardManifest { position, parts }, (counters, suspended_vats)))
    }
}

/// Fails if shards have lost turns during a conversion of the ledgers. A shard that is behind the others could never finish it,
/// because they may have deleted the ledgers whose messages it awaits.
fn check_conversion(formats: &[LedgerFormat], report: &SalvageReport) -> Result<()> {
    let is_converting = formats.contains(&LedgerFormat::Converting)
        || (formats.contains(&LedgerFormat::Wasm) && formats.contains(&LedgerFormat::Native));
    ensure!(
        !is_converting || report.damaged_shards.is_empty(),
        "shards {} have lost confirmed turns, and the copies are from during the conversion of the ledgers, which cannot finish \
         without those turns, even with --force; collect a directory or disk snapshot that has them, or restore the backup, or \
         salvage disk snapshots, from before the conversion",
        format_ids(report.damaged_shards.keys().copied())
    );
    Ok(())
}

/// Fails unless every member of every map has a copy or is one of `options.lost_nodes`.
fn summarize_copies(copies: &[NodeCopy], options: &SalvageOptions) -> Result<(MapKnowledge, SalvageReport)> {
    let first_copy = copies.first().context("the collection is empty; run `kenvat backup collect` on each machine")?;
    let (mut knowledge, mut faults) = (MapKnowledge::default(), Vec::new());
    for copy in copies {
        ensure!(
            copy.cluster_id == first_copy.cluster_id,
            "copy {} is of cluster {}, and copy {} of cluster {}; collect each cluster into a location of its own",
            first_copy.name,
            first_copy.cluster_id,
            copy.name,
            copy.cluster_id
        );
        knowledge.merge_knowledge(&copy.knowledge);
        faults.extend(copy.faults.iter().cloned());
    }
    let collected_nodes = BTreeSet::from_iter(copies.iter().map(|copy| copy.node));
    let missing_nodes = &(&knowledge.nodes - &knowledge.removed_nodes) - &collected_nodes;
    ensure!(
        missing_nodes.is_subset(&options.lost_nodes),
        "nodes {} have no copy; run `kenvat backup collect` for their data directories, or if those are gone, add --without {}",
        format_ids(&missing_nodes - &options.lost_nodes),
        Vec::from_iter(missing_nodes.iter().map(NodeId::to_string)).join(",")
    );
    let times = copies.iter().map(|copy| copy.unix_time_s);
    let report = SalvageReport {
        copy_count: copies.len(),
        first_copy_unix_time_s: times.clone().min().unwrap_or_default(),
        last_copy_unix_time_s: times.max().unwrap_or_default(),
        missing_nodes,
        faults,
        ..SalvageReport::default()
    };
    Ok((knowledge, report))
}

fn select_replicas(
    copies: &[NodeCopy],
    options: &SalvageOptions,
    report: &mut SalvageReport,
) -> Result<BTreeMap<ShardId, ReplicaCopy>> {
    let is_named = |copy: &NodeCopy, name: &String| *name == copy.name || *name == copy.node.to_string();
    for name in &options.preferred_copies {
        ensure!(copies.iter().any(|copy| is_named(copy, name)), "--prefer {name} names no copy and no collected node");
    }
    let mut candidates: BTreeMap<ShardId, Vec<Candidate>> = BTreeMap::new();
    for copy in copies {
        let is_preferred = options.preferred_copies.iter().any(|name| is_named(copy, name));
        let is_outdated = options.lost_nodes.contains(&copy.node);
        for replica in &copy.replicas {
            candidates.entry(replica.shard).or_default().push(Candidate { copy, replica, is_preferred, is_outdated });
        }
    }
    let (mut replicas, mut fork_lines) = (BTreeMap::new(), String::new());
    for (shard, candidates) in candidates {
        match select_replica(&candidates) {
            Ok(None) => {}
            Ok(Some(selection)) => {
                report.unproven_shards.extend((!selection.is_proven).then_some(shard));
                if selection.is_forked {
                    report.record_loss(shard).is_forked = true;
                }
                replicas.insert(shard, selection.replica.clone());
            }
            Err(Fork([first_side, second_side])) => {
                fork_lines += &format!("\n  shard {shard}: {} or {}", first_side.join(", "), second_side.join(", "));
            }
        }
    }
    ensure!(
        fork_lines.is_empty(),
        "these shards have two histories, and only one can continue; name a copy of that side for each in --prefer:{fork_lines}"
    );
    Ok(replicas)
}

fn sum_part_bytes(replicas: &BTreeMap<ShardId, ReplicaCopy>) -> u64 {
    replicas.values().flat_map(|replica| &replica.parts).map(|part| part.size_bytes).sum()
}

/// A shard without a replica is empty.
async fn read_replica(
    collection: &BackupStore,
    replica: Option<&ReplicaCopy>,
    progress: &Progress,
    visit_chunk: impl AsyncFnMut(bytes::Bytes) -> Result<()>,
) -> Result<ShardCounters> {
    let Some(ReplicaCopy { id, worker, shard, parts, .. }) = replica else { return Ok(ShardCounters::default()) };
    let result = read_parts(collection, (*id, *shard, parts), progress, visit_chunk).await;
    result.with_context(|| {
        format!(
            "cannot copy shard {shard} of node {node}; if the collection is damaged, delete its files copies/{node}-*.json, \
             and collect that node again",
            node = worker.node()
        )
    })
}
