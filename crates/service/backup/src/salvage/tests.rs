use kenvat_protocol::WorkerId;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::state::{StateKey, WriteBatch};
use kenvat_protocol::tables::SHARD_VALUES;

use super::*;

/// The last part but one of a key of [`SHARD_VALUES`], and the index of the conversion's stage that its value holds.
type StoredFormat = (u64, u8);

const WASM: StoredFormat = (0, 0);
const NATIVE: StoredFormat = (3, 0);
const UNDECIDED: StoredFormat = (4, 0);
const DRAINING: StoredFormat = (4, 1);
const FROZEN: StoredFormat = (4, 2);

/// Plans the salvage of two shards with `formats`. With `is_damaged`, a third shard has lost all its replicas.
async fn plan_salvage(formats: [StoredFormat; 2], is_damaged: bool) -> Result<()> {
    let (collection, node, mut replicas) = (BackupStore::new_in_memory(), NodeId(1), Vec::new());
    for (shard, (key_part, stage)) in [ShardId(1), ShardId(2)].into_iter().zip(formats) {
        let (mut batch, id) = (WriteBatch::default(), [shard.0 as u8; 8]);
        let record = match stage {
            2 => encode_value(&(stage, 1_u64, 0_u64, None::<String>)),
            _ => encode_value(&(stage, 0_u64, None::<String>)),
        };
        batch.put(StateKey::new(SHARD_VALUES, [0, key_part, 0]), &record);
        let mut writer = PartWriter::new(&collection, id, shard);
        writer.write_fragment(&batch.into_bytes()).await?;
        let (parts, mut log) = (writer.finish_parts().await?.0, kenvat_replication::LogSummary::default());
        (log.last.index, log.is_complete) = (1, true);
        replicas.push(ReplicaCopy { id, worker: WorkerId::new(node, 0), shard, log, parts });
    }
    let shard_count = 2 + u32::from(is_damaged);
    let initialized_shards = (1..=shard_count).map(ShardId).collect();
    let knowledge = MapKnowledge { shard_count, initialized_shards, ..MapKnowledge::default() };
    let (name, cluster_id) = ("1-00000000".to_owned(), "cluster".to_owned());
    let copy = NodeCopy { name, node, cluster_id, unix_time_s: 0, knowledge, replicas, faults: Vec::new() };
    collection.write_node_copy(&copy).await?;
    let salvage = Salvage::plan(&collection, &SalvageOptions::default(), &Progress::default()).await?;
    assert_eq!(!salvage.report.damaged_shards.is_empty(), is_damaged);
    Ok(())
}

#[tokio::test]
async fn refuses_a_loss_during_the_conversion_of_ledgers() {
    for formats in [[NATIVE, DRAINING], [NATIVE, FROZEN], [NATIVE, WASM], [DRAINING, NATIVE], [FROZEN, FROZEN]] {
        let error = plan_salvage(formats, true).await.expect_err("the salvage accepted the loss").to_string();
        assert!(error.contains("shards 3 have lost") && error.contains("from before the conversion"), "{error}");
        plan_salvage(formats, false).await.unwrap();
    }
}

#[tokio::test]
#[should_panic(expected = "from before the conversion")]
async fn known_issue_loss_during_the_conversion_of_ledgers_is_salvaged() {
    plan_salvage([NATIVE, FROZEN], true).await.unwrap();
}

#[tokio::test]
async fn accepts_a_loss_before_and_after_the_conversion_of_ledgers() {
    for formats in [[WASM, WASM], [DRAINING, WASM], [NATIVE, NATIVE], [NATIVE, UNDECIDED]] {
        plan_salvage(formats, true).await.unwrap();
    }
}

/// Returns whether a shard on nodes 1 to 3 is proven, with one copy for each node id and `is_complete` in `copies`.
async fn is_shard_proven(copies: &[(u32, bool)], lost_nodes: &[u32]) -> Result<bool> {
    let (collection, shard) = (BackupStore::new_in_memory(), ShardId(1));
    for (index, &(node, is_complete)) in (0..).zip(copies) {
        let (node, id, mut log) = (NodeId(node), [index; 8], kenvat_replication::LogSummary::default());
        (log.last.index, log.is_complete) = (1, is_complete);
        log.membership.voters = (1..=3).map(|node| WorkerId::new(NodeId(node), 0)).collect();
        let parts = PartWriter::new(&collection, id, shard).finish_parts().await?.0;
        let replicas = vec![ReplicaCopy { id, worker: WorkerId::new(node, 0), shard, log, parts }];
        let (name, cluster_id, knowledge) = (format!("{node}-{index}"), "cluster".to_owned(), MapKnowledge::default());
        let copy = NodeCopy { name, node, cluster_id, unix_time_s: 0, knowledge, replicas, faults: Vec::new() };
        collection.write_node_copy(&copy).await?;
    }
    let options = SalvageOptions { lost_nodes: lost_nodes.iter().copied().map(NodeId).collect(), ..Default::default() };
    Ok(Salvage::plan(&collection, &options, &Progress::default()).await?.report.unproven_shards.is_empty())
}

#[tokio::test]
async fn snapshot_of_a_lost_directory_proves_nothing() -> Result<()> {
    assert!(is_shard_proven(&[(1, true), (2, true)], &[3]).await?);
    assert!(!is_shard_proven(&[(1, true), (2, true)], &[2, 3]).await?);
    assert!(!is_shard_proven(&[(1, true), (2, true), (2, false)], &[3]).await?);
    Ok(())
}
