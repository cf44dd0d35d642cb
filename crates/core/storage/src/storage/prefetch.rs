//! Loads old entries into the operating system's cache on the disk thread, so that the worker reads them without blocking.

use std::ops::Range;
use std::time::Duration;

use kenvat_protocol::{ShardId, Timestamp};

use super::Storage;
use crate::job::Task;
use crate::log::BLOCK_BYTES;
use crate::replica::Replica;

/// A request that has waited this long, behind slow writes, no longer delays its reader.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct PrefetchRequest {
    shard: ShardId,
    first_index: u64,
    requested_at: Timestamp,
}

/// Returns the prefix of `indexes` that the log holds and that takes about `max_bytes` to read.
fn limit_indexes(replica: &Replica, mut indexes: Range<u64>, max_bytes: usize) -> Range<u64> {
    let (Range { start, end }, mut size_bytes) = (indexes.clone(), 0);
    let first_excluded = indexes.find(|&index| {
        let slot = replica.get_entry(index).filter(|_| size_bytes < max_bytes);
        slot.map(|slot| size_bytes += BLOCK_BYTES + slot.length as usize).is_none()
    });
    start..first_excluded.unwrap_or(end)
}

impl Storage {
    /// Returns the end of the prefix of `indexes` that needs no disk access, and requests the entries after it.
    pub(super) fn request_prefetch(&mut self, shard: ShardId, indexes: Range<u64>) -> u64 {
        let Some(replica) = self.replicas.get(&shard) else { return indexes.end };
        let is_on_disk =
            |&index: &u64| replica.get_entry(index).is_some_and(|slot| slot.data.is_none() && !slot.is_prefetched);
        let Some(first_index) =
            limit_indexes(replica, indexes.clone(), self.options.job_step_bytes / 2).find(is_on_disk)
        else {
            return indexes.end;
        };
        match self.prefetch_requests.iter().find(|request| request.shard == shard) {
            Some(request) if self.now - request.requested_at >= REQUEST_TIMEOUT => return indexes.end,
            Some(_) => {}
            None => self.prefetch_requests.push_back(PrefetchRequest { shard, first_index, requested_at: self.now }),
        }
        self.is_planning_due = true;
        first_index
    }

    /// The request stays queued until its task completes.
    pub(super) fn plan_prefetch(&mut self) -> Option<Task> {
        let &PrefetchRequest { shard, first_index, .. } = self.prefetch_requests.front()?;
        let slots = self.replicas.get(&shard).into_iter().flat_map(|replica| {
            let indexes = limit_indexes(replica, first_index..u64::MAX, self.options.job_step_bytes / 2);
            indexes.map_while(|index| replica.get_entry(index).filter(|slot| slot.data.is_none()))
        });
        Some(Task::PrefetchEntries(slots.map(|slot| (slot.address, slot.length)).collect()))
    }

    pub(super) fn finish_prefetch(&mut self, entry_count: usize) {
        let request = self.prefetch_requests.pop_front().expect("a request stays queued while its task runs");
        let Some(replica) = self.replicas.get_mut(&request.shard) else { return };
        for index in (request.first_index..).take(entry_count) {
            if let Some(slot) = replica.get_entry_mut(index) {
                slot.is_prefetched = true;
            }
        }
    }
}
