//! Limits the calls of `recover_purses` that await their pages. A page returns to the kernel outside flow control, and its work
//! is charged only then.

use kenvat_protocol::{AccountId, HashMap, ShardId};

/// For each [`PageRequester`].
const MAX_PENDING_PAGE_COUNT: u32 = 512;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PageRequester {
    pub account: AccountId,
    /// Delegated tokens have their own limit, so that they cannot use up the owner's.
    pub is_delegated: bool,
    /// The shard of the ledger or of its first partition, which forwards the call to the others.
    pub ledger_shard: ShardId,
}

/// A new leader counts only its own calls.
#[derive(Default)]
pub struct PendingPages {
    requesters: HashMap<u64, PageRequester>,
    counts: HashMap<PageRequester, u32>,
}

impl PendingPages {
    pub fn is_full(&self, requester: PageRequester) -> bool {
        self.counts.get(&requester).is_some_and(|&count| count >= MAX_PENDING_PAGE_COUNT)
    }

    pub fn insert_call(&mut self, call_id: u64, requester: PageRequester) {
        self.requesters.insert(call_id, requester);
        *self.counts.entry(requester).or_default() += 1;
    }

    pub fn remove_call(&mut self, call_id: u64) {
        let Some(requester) = self.requesters.remove(&call_id) else { return };
        if let Some(count @ 2..) = self.counts.remove(&requester) {
            self.counts.insert(requester, count - 1);
        }
    }
}
