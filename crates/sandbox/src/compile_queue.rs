//! Shares the compiler's time, and the room for native code, among accounts.

use std::collections::BTreeMap;

use kenvat_protocol::fair_queue::FairQueue;
use kenvat_protocol::{AccountId, CodeHash};

use crate::Module;
use crate::instrument::Optimization;

/// Native code takes up to three memory mappings per module, of the 65,530 that Linux allows a process by default.
const SLOT_COUNT: usize = 5_000;
/// A module takes one slot for each such part of its resident size, which bounds the memory too.
const SLOT_BYTES: usize = 256 << 10;
/// A module is simple if compiling it takes at most this long in the worst case.
const MAX_SIMPLE_COMPILE_NS: u64 = 2_000_000_000;

/// A compilation cannot be interrupted, so each lane needs its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompileLane {
    /// System contracts, and modules that cannot take long.
    Simple,
    Complex,
}

#[derive(Default)]
pub struct CompileQueue {
    lanes: [FairQueue<(Module, Optimization)>; 2],
    /// The account and the slot count of each third-party module that is queued or compiled.
    charges: BTreeMap<CodeHash, (AccountId, usize)>,
    account_slot_counts: BTreeMap<AccountId, usize>,
    used_slot_count: usize,
}

impl CompileQueue {
    pub fn get_queued_count(&self) -> usize {
        self.lanes.iter().map(FairQueue::len).sum()
    }

    /// Queues `module` before those of third parties.
    pub fn push_system_module(&mut self, module: Module) {
        self.lanes[CompileLane::Simple as usize].push_item(AccountId::default(), 0, (module, Optimization::Enabled));
    }

    /// Returns false if `account` would hold more than half as many slots as are free.
    pub fn push_module(&mut self, module: &Module, optimization: Optimization, account: AccountId) -> bool {
        let slot_count = module.resident_bytes().div_ceil(SLOT_BYTES);
        let account_slot_count = self.account_slot_counts.entry(account).or_default();
        if 2 * (*account_slot_count + slot_count) > SLOT_COUNT - self.used_slot_count {
            return false;
        }
        *account_slot_count += slot_count;
        self.used_slot_count += slot_count;
        self.charges.insert(module.hash(), (account, slot_count));
        let max_duration_ns = module.compile_cost().max_duration_ns;
        let lane = if max_duration_ns <= MAX_SIMPLE_COMPILE_NS { CompileLane::Simple } else { CompileLane::Complex };
        self.lanes[lane as usize].push_item(account, max_duration_ns, (module.clone(), optimization));
        true
    }

    pub fn pop_module(&mut self, lane: CompileLane) -> Option<(Module, Optimization)> {
        self.lanes[lane as usize].pop_item()
    }

    /// Frees the slots of a module that has been unloaded.
    pub fn release_module(&mut self, hash: CodeHash) {
        if let Some((account, slot_count)) = self.charges.remove(&hash) {
            self.account_slot_counts.entry(account).and_modify(|count| *count -= slot_count);
            self.used_slot_count -= slot_count;
        }
    }
}
