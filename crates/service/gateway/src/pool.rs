//! The pools that all requests share. A holding is released by its `Drop`, or earlier by its eviction, and never twice.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use kenvat_protocol::HashMap;
use kenvat_protocol::client::{Holding, Party, select_evictions};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Who a connection or a request acts for. Its holdings follow it when it is identified.
#[derive(Clone)]
pub struct Holder(Arc<HolderState>);

struct HolderState {
    party: Mutex<Party>,
    /// Orders holders by their last activity.
    activity_stamp: AtomicU64,
}

fn create_activity_stamp() -> u64 {
    static LAST_STAMP: AtomicU64 = AtomicU64::new(0);
    LAST_STAMP.fetch_add(1, Ordering::Relaxed)
}

/// Returns the party of a peer that has proved nothing. One IPv6 host has a whole /64.
pub fn create_anonymous_party(peer: IpAddr) -> Party {
    let member = match peer.to_canonical() {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
    };
    Party { account: None, member }
}

impl Holder {
    pub fn new(party: Party) -> Self {
        Self(Arc::new(HolderState { party: Mutex::new(party), activity_stamp: create_activity_stamp().into() }))
    }

    pub fn party(&self) -> Party {
        *self.0.party.lock()
    }

    pub fn set_party(&self, party: Party) {
        *self.0.party.lock() = party;
    }

    /// Makes this holder the last of its party to be evicted.
    pub fn record_activity(&self) {
        self.0.activity_stamp.store(create_activity_stamp(), Ordering::Relaxed);
    }
}

struct Entry {
    holder: Holder,
    size: usize,
    eviction: CancellationToken,
}

#[derive(Default)]
struct Entries {
    by_id: HashMap<u64, Entry>,
    last_id: u64,
    total_size: usize,
    eviction_count: u64,
}

impl Entries {
    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        self.by_id.remove(&id).inspect(|entry| self.total_size -= entry.size)
    }
}

/// Never refuses or delays a newcomer. Beyond its capacity, it evicts holdings of the party that has the most.
pub struct Pool {
    capacity: usize,
    entries: Mutex<Entries>,
}

pub struct PoolHolding {
    pool: Arc<Pool>,
    id: u64,
}

impl Pool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, entries: Mutex::default() })
    }

    pub fn total_size(&self) -> usize {
        self.entries.lock().total_size
    }

    pub fn eviction_count(&self) -> u64 {
        self.entries.lock().eviction_count
    }

    /// An eviction cancels `eviction`, which must make the caller free what it holds.
    pub fn add_holding(self: &Arc<Self>, holder: &Holder, size: usize, eviction: &CancellationToken) -> PoolHolding {
        let entries = &mut *self.entries.lock();
        entries.last_id += 1;
        let id = entries.last_id;
        entries.by_id.insert(id, Entry { holder: holder.clone(), size: 0, eviction: eviction.clone() });
        self.resize_entry(entries, id, size);
        PoolHolding { pool: self.clone(), id }
    }

    fn resize_entry(&self, entries: &mut Entries, id: u64, size: usize) {
        let Some(entry) = entries.by_id.get_mut(&id) else { return };
        entries.total_size = entries.total_size - std::mem::replace(&mut entry.size, size) + size;
        if entries.total_size <= self.capacity {
            return;
        }
        let describe_entry = |(&key, Entry { holder, size, .. }): (&u64, &Entry)| Holding {
            key,
            party: holder.party(),
            size: *size,
            rank: holder.0.activity_stamp.load(Ordering::Relaxed),
        };
        for id in select_evictions(&Vec::from_iter(entries.by_id.iter().map(describe_entry)), self.capacity) {
            entries.remove_entry(id).inspect(|entry| entry.eviction.cancel());
            entries.eviction_count += 1;
        }
    }
}

impl PoolHolding {
    pub fn resize(&self, size: usize) {
        self.pool.resize_entry(&mut self.pool.entries.lock(), self.id, size);
    }
}

impl Drop for PoolHolding {
    fn drop(&mut self) {
        self.pool.entries.lock().remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::AccountId;

    use super::*;

    #[test]
    fn holdings_follow_their_holder_and_are_released_once() {
        let pool = Pool::new(10);
        let (holders, evictions) =
            ([(); 2].map(|()| Holder::new(Party::ANONYMOUS)), [(); 2].map(|()| CancellationToken::new()));
        let holdings = [(0, 7), (1, 2)].map(|(index, size)| pool.add_holding(&holders[index], size, &evictions[index]));
        holders
            .iter()
            .zip(1..)
            .for_each(|(holder, id)| holder.set_party(Party { account: Some(AccountId(id)), member: 0 }));
        holdings[1].resize(5);
        assert_eq!((evictions.each_ref().map(CancellationToken::is_cancelled), pool.total_size()), ([true, false], 5));
        holdings[0].resize(9);
        assert_eq!((pool.total_size(), pool.eviction_count()), (5, 1), "an evicted holding stays released");
        drop(holdings);
        assert_eq!(pool.total_size(), 0);
    }
}
