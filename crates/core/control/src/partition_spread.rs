//! Which shards should have different leaders, because they run partitions of the same ledger.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{ShardId, VatId, WorkerId};

pub(crate) struct PartitionSpread {
    /// Indexed by shard id.
    ledgers_by_shard: Vec<Vec<VatId>>,
    shards_by_ledger: BTreeMap<VatId, BTreeSet<ShardId>>,
}

impl PartitionSpread {
    /// `ledgers_by_shard` is indexed by shard id. A ledger on more shards than there are workers must share them anyway,
    /// so it is balanced by load alone.
    pub fn new<'a>(ledgers_by_shard: impl Iterator<Item = &'a [VatId]>, worker_count: usize) -> Self {
        let ledgers_by_shard = Vec::from_iter(ledgers_by_shard.map(<[VatId]>::to_vec));
        let mut shards_by_ledger = BTreeMap::<_, BTreeSet<_>>::new();
        for (shard, ledgers) in (0..).map(ShardId).zip(&ledgers_by_shard) {
            ledgers.iter().for_each(|&ledger| _ = shards_by_ledger.entry(ledger).or_default().insert(shard));
        }
        shards_by_ledger.retain(|_, shards| shards.len() <= worker_count);
        Self { ledgers_by_shard, shards_by_ledger }
    }

    /// Counts the partitions on the other shards that `worker` should lead whose ledger is also on `shard`.
    pub fn count_peers(&self, map: &ClusterMap, shard: ShardId, worker: WorkerId) -> usize {
        let peers =
            self.ledgers_by_shard[shard.0 as usize].iter().filter_map(|ledger| self.shards_by_ledger.get(ledger));
        peers.flatten().filter(|&&peer| peer != shard && map.placements[peer.0 as usize].replicas[0] == worker).count()
    }
}
