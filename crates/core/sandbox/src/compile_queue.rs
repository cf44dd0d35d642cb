//! Shares the compiler's time, and the room for native code, among accounts.

use std::collections::BTreeMap;

use kenvat_protocol::fair_queue::FairQueue;
use kenvat_protocol::{AccountId, CodeHash};

use crate::Module;
use crate::native::CompileLimits;

/// Native code takes up to three memory mappings per module, of the 65,530 that Linux allows a process by default.
const SLOT_COUNT: usize = 5_000;
/// A module takes one slot for each such part of its native code, which bounds the memory too.
const SLOT_BYTES: usize = 256 << 10;
/// The engine's cache and the queue hold a module that no vat runs.
const IDLE_HOLDER_COUNT: usize = 2;

/// Each lane needs its own thread, so that a slow compilation delays only its like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompileLane {
    /// The first attempt for every module.
    Simple,
    /// The modules whose first attempt took too long.
    Complex,
}

impl CompileLane {
    pub fn get_limits(self) -> CompileLimits {
        let max_cpu_time_s = if self == Self::Simple { 2 } else { 30 };
        CompileLimits { max_cpu_time_s, max_memory_bytes: 384 << 20, max_artifact_bytes: 32 << 20 }
    }
}

#[derive(Default)]
pub struct CompileQueue {
    lanes: [FairQueue<Module>; 2],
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
        self.lanes[CompileLane::Simple as usize].push_item(AccountId::default(), 0, module);
    }

    /// Returns false if `account` has no slot for `module`.
    pub fn push_module(&mut self, module: &Module, account: AccountId) -> bool {
        let is_accepted = self.acquire_slots(module.hash(), account, 1);
        if is_accepted {
            self.lanes[CompileLane::Simple as usize].push_item(account, 1, module.clone());
        }
        is_accepted
    }

    /// Queues the second attempt for `module`.
    pub fn push_complex_module(&mut self, module: &Module) {
        let account = self.charges.get(&module.hash()).map(|&(account, _)| account).unwrap_or_default();
        self.lanes[CompileLane::Complex as usize].push_item(account, 1, module.clone());
    }

    /// Skips the third-party modules that no vat runs any longer. Those of an attack would occupy the compiler for minutes after its end.
    pub fn pop_module(&mut self, lane: CompileLane) -> Option<Module> {
        loop {
            let module = self.lanes[lane as usize].pop_item()?;
            if module.count_holders() > IDLE_HOLDER_COUNT || self.release_module(module.hash()).is_none() {
                return Some(module);
            }
            module.reset_promotion();
        }
    }

    pub fn is_third_party_module(&self, hash: CodeHash) -> bool {
        self.charges.contains_key(&hash)
    }

    /// Charges the account of a compiled module for `size_bytes`. Returns false if that exceeds its share.
    pub fn charge_native_code(&mut self, hash: CodeHash, size_bytes: usize) -> bool {
        if size_bytes <= SLOT_BYTES {
            return true;
        }
        let account = self.release_module(hash);
        account.is_none_or(|account| self.acquire_slots(hash, account, size_bytes.div_ceil(SLOT_BYTES)))
    }

    /// Frees the slots of a module, and returns the account that held them.
    pub fn release_module(&mut self, hash: CodeHash) -> Option<AccountId> {
        let (account, slot_count) = self.charges.remove(&hash)?;
        self.account_slot_counts.entry(account).and_modify(|count| *count -= slot_count);
        self.used_slot_count -= slot_count;
        Some(account)
    }

    /// Returns false if `account` would hold more than half as many slots as are free.
    fn acquire_slots(&mut self, hash: CodeHash, account: AccountId, slot_count: usize) -> bool {
        let account_slot_count = self.account_slot_counts.entry(account).or_default();
        if 2 * (*account_slot_count + slot_count) > SLOT_COUNT - self.used_slot_count {
            return false;
        }
        *account_slot_count += slot_count;
        self.used_slot_count += slot_count;
        self.charges.insert(hash, (account, slot_count));
        true
    }
}
