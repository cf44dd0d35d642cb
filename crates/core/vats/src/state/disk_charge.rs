//! What a vat counts towards its account's disk space.
//!
//! Only the written blocks of a heap are stored. A small heap is therefore granted a multiple of those, and not its whole size. While
//! its account has an allowance, a turn cannot write more than the rest of that grant and of the allowance.

use kenvat_protocol::abi::MAX_LOG_BYTES;
use kenvat_shard_state::ENTRY_BYTES;
use serde::{Deserialize, Serialize};

use super::logs::RETAINED_ENTRY_COUNT;
use super::vat::Vat;
use crate::Shared;

/// The least grant. Half of it covers the writes of an ordinary turn.
const MIN_HEAP_GRANT_BYTES: u64 = 8 << 10;
/// A vat with fewer references, timers and log entries is not charged for them.
const MIN_ENTRY_BYTES: u64 = 16 << 10;

/// The default grants the whole heap, as earlier versions did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCharge {
    /// The part of the heap's size that is not granted.
    unstored_heap_bytes: u64,
    entry_bytes: u64,
}

impl Vat {
    fn get_granted_heap_bytes(&self) -> u64 {
        self.record.heap_bytes - self.record.disk_charge.unstored_heap_bytes
    }

    /// Returns what a turn can write without a larger grant, or `None` if the whole heap is granted.
    pub fn get_unused_heap_grant(&self) -> Option<u64> {
        let heap = &self.instance.as_ref().filter(|instance| !instance.is_pinned())?.heap;
        (self.record.disk_charge.unstored_heap_bytes > 0)
            .then(|| self.get_granted_heap_bytes().saturating_sub(heap.get_stored_bytes().unwrap_or(u64::MAX)))
    }
}

impl Shared {
    /// Must follow each turn of a contract. The charges change in powers of two, so most turns write nothing.
    #[inline]
    pub fn update_disk_charge(&mut self, vat: &mut Vat) {
        let Some(instance) = vat.instance.as_ref().filter(|instance| !instance.is_pinned()) else { return };
        let timer_count = instance.timers.as_ref().map_or(0, |timers| timers.get_loaded_count() as u64);
        let entry_bytes = (instance.clist.weight() + timer_count) * ENTRY_BYTES
            + vat.record.log_entry_count.min(RETAINED_ENTRY_COUNT) * MAX_LOG_BYTES as u64;
        let charged_bytes = vat.record.disk_charge.entry_bytes;
        let is_entry_charge_current = (charged_bytes / 4..=charged_bytes.max(MIN_ENTRY_BYTES)).contains(&entry_bytes);

        let (heap_bytes, stored_bytes) = (vat.record.heap_bytes, instance.heap.get_stored_bytes());
        let granted_bytes = stored_bytes
            .map_or(heap_bytes, |bytes| (2 * bytes).next_power_of_two().max(MIN_HEAP_GRANT_BYTES))
            .min(heap_bytes);
        // A reload can drop blocks that hold their initial content again.
        let is_grant_current = (granted_bytes..=2 * granted_bytes).contains(&vat.get_granted_heap_bytes());
        if !(is_entry_charge_current && is_grant_current) {
            let entry_bytes = match entry_bytes {
                _ if is_entry_charge_current => charged_bytes,
                ..=MIN_ENTRY_BYTES => 0,
                _ => entry_bytes.next_power_of_two(),
            };
            self.change_disk_charge(vat, (granted_bytes, stored_bytes), entry_bytes);
        }
    }

    /// Grants `granted_bytes` as far as the account's allowance permits, but at least the stored blocks.
    #[cold]
    fn change_disk_charge(
        &mut self,
        vat: &mut Vat,
        (granted_bytes, stored_bytes): (u64, Option<u64>),
        entry_bytes: u64,
    ) {
        let account = vat.record.account;
        let unused_bytes = self.accounts.get_allowance(account).get_unused_heap_bytes(self.accounts.get_usage(account));
        let max_bytes = vat.get_granted_heap_bytes().saturating_add(unused_bytes.unwrap_or(u64::MAX));
        let granted_bytes = granted_bytes.min(max_bytes).max(stored_bytes.unwrap_or(0));
        let charge =
            DiskCharge { unstored_heap_bytes: vat.record.heap_bytes.saturating_sub(granted_bytes), entry_bytes };
        if charge != vat.record.disk_charge {
            self.replace_disk_charge(vat, charge);
            self.save_record(vat);
        }
    }

    /// Grants the whole heap of `vat`. The caller must save its record.
    pub fn grant_whole_heap(&mut self, vat: &mut Vat) {
        self.replace_disk_charge(vat, DiskCharge { unstored_heap_bytes: 0, ..vat.record.disk_charge });
    }

    /// The caller must save or delete the record of `vat`.
    pub fn replace_disk_charge(&mut self, vat: &mut Vat, charge: DiskCharge) {
        let previous = std::mem::replace(&mut vat.record.disk_charge, charge);
        if previous != charge {
            let disk = &mut self.accounts.modify_allocation(vat.record.account).disk;
            disk.unstored_heap_bytes =
                disk.unstored_heap_bytes + charge.unstored_heap_bytes - previous.unstored_heap_bytes;
            disk.entry_bytes = disk.entry_bytes + charge.entry_bytes - previous.entry_bytes;
        }
    }
}
