//! Reads what is left of the replicas in a damaged log. `journal/salvage.md` has the reasons.
//!
//! Each result is a log that its replica once had, but perhaps not its last one. No node may therefore run with it.

use std::cmp::Reverse;

use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::{HashSet, ShardId};

use super::Storage;
use super::kept_files::copy_replica;
use super::recovery::{RecoveredState, write_open_frame};
use crate::StorageError;
use crate::disk::FileName;
use crate::log::{LogAddress, LogScan, Record, RecordVisitor, ReplicaRecord};
use crate::replica::Replica;

/// Replays a log across its gaps.
#[derive(Default)]
struct FragmentReplay {
    state: RecoveredState,
    /// The replicas that have had a record since the last gap.
    changed_shards: HashSet<ShardId>,
    /// The replicas that have had an entry since the last gap.
    joined_shards: HashSet<ShardId>,
    /// The replicas as of each gap, since later records may depend on missing ones.
    candidates: Vec<(ShardId, Replica)>,
}

impl RecordVisitor for FragmentReplay {
    fn visit_record(&mut self, record: Record, data: &[u8], address: LogAddress) -> Result<(), DecodeError> {
        if let Record::Replica(shard, change) = record {
            self.changed_shards.insert(shard);
            let replica = self.state.replicas.entry(shard).or_default();
            let get_term = |index| replica.get_entry(index).map(|slot| slot.term);
            let are_entries_stale = match change {
                // The gap may have replaced the earlier entries, unless one leader has written this entry and the one before it.
                ReplicaRecord::Entry { position, .. } => {
                    self.joined_shards.insert(shard) && get_term(position.index.wrapping_sub(1)) != Some(position.term)
                }
                ReplicaRecord::Manifest { flushed } => flushed > replica.get_last_position(),
                _ => false,
            };
            if are_entries_stale {
                replica.entries.clear();
            }
        }
        self.state.visit_record(record, data, address)
    }

    fn handle_gap(&mut self) {
        self.joined_shards.clear();
        for shard in self.changed_shards.drain() {
            let Some(replica) = self.state.replicas.get(&shard) else { continue };
            let (metadata, manifest) = (replica.metadata.clone(), replica.manifest.clone());
            let (compacted, entries, flushed) = (replica.compacted, replica.entries.clone(), replica.flushed);
            self.candidates
                .push((shard, Replica { metadata, manifest, compacted, entries, flushed, ..Replica::default() }));
        }
    }

    fn skips_invalid_frames(&self) -> bool {
        true
    }
}

impl Storage {
    /// Gives each replica the highest intact log that remains of it in the [unreadable log](Self::has_unreadable_log), if that is
    /// higher than its current one. Call it directly after [`Self::open`], and only on an [overlay](crate::OverlayFileSystem).
    pub fn salvage_unreadable_log(&mut self) -> Result<(), StorageError> {
        let Some(incident) = self.kept_files.incidents.iter().rfind(|incident| incident.replica.is_none()) else {
            return Ok(());
        };
        let numbers = Vec::from_iter(self.disk.list_files()?.into_iter().filter_map(|name| match name {
            FileName::Segment(number) if number <= incident.last_segment => Some(number),
            _ => None,
        }));
        let mut replay = FragmentReplay::default();
        LogScan::run(&self.disk, &numbers, &mut replay)?;
        replay.handle_gap();
        replay.candidates.sort_by_key(|(_, replica)| Reverse(replica.get_replayed_position()));
        for (shard, candidate) in replay.candidates {
            let current_last = self.replicas.get(&shard).map(Replica::get_last_position).unwrap_or_default();
            if candidate.get_replayed_position() <= current_last {
                continue;
            }
            match copy_replica(&self.disk, shard, candidate, &mut self.log) {
                Ok(replica) => _ = self.replicas.insert(shard, replica),
                Err(StorageError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
            write_open_frame(&self.disk, &mut self.log)?;
        }
        Ok(())
    }
}
