//! The layout of the vats' part of the shard state, tables 1 to 31 and 96 to 98.

use std::ops::{ControlFlow, RangeInclusive};

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{CodeHash, Role, ShardId, VatId};

/// `[vat, section, index]`: what a vat's turns change.
pub const TABLE_DATA: u8 = 1;
/// `[vat]`: the vat's record.
pub const TABLE_RECORD: u8 = 2;
/// `[vat, deadline_us, timer_id]`: the account that is charged for the timer.
pub const TABLE_TIMER: u8 = 3;
/// `[vat]`: a lower bound of the vat's earliest deadline.
pub const TABLE_WAKEUP: u8 = 4;
/// `[inbox, sender, sequence]`: a queued message.
pub const TABLE_INBOX: u8 = 5;
/// `[inbox]`: the counters of an inbox that is not empty.
pub const TABLE_INBOX_COUNTERS: u8 = 6;
/// `[hash]`: a module as it was uploaded.
pub const TABLE_MODULE_CODE: u8 = 7;
/// `[hash]`: a module's reference count.
pub const TABLE_MODULE_COUNT: u8 = 8;
/// `[account]`: quotas and usage.
pub const TABLE_ACCOUNT: u8 = 9;
/// `[vat]`: an unfinished upgrade.
pub const TABLE_UPGRADE: u8 = 10;
/// `[table, vat, section]`: a key range that is being deleted.
pub const TABLE_RECLAMATION: u8 = 11;
const TABLE_SHARD: u8 = 12;
/// `[vat]`: what an unfinished upgrade does about tasks.
pub const TABLE_DRAIN_POLICY: u8 = 13;
/// `[vat, call_id]`: a call that a task of an upgradable contract awaits.
pub const TABLE_AWAITED_CALL: u8 = 14;
/// `[vat]`: the account of a vat that was suspended because a node died in it.
pub const TABLE_CRASH_SUSPENSION: u8 = 16;
/// `[hash]`: a module's interface, once it has been asked for.
pub const TABLE_MODULE_INTERFACE: u8 = 15;
/// `[role's vat with index 0, account]`: the count of the account's calls in the inboxes of vats with that role.
pub const TABLE_WAITING_CALLS: u8 = 19;
/// `[hash]`: the account that is charged for a module, and the module's size.
pub const TABLE_MODULE_CHARGE: u8 = 20;
/// `[account]`: the total size of the modules for which the account is charged.
pub const TABLE_MODULE_BYTES: u8 = 21;
/// `[vat, call_id]` of the reply: an unanswered validation of a module.
pub const TABLE_VALIDATION: u8 = 27;
/// `[vat, index]`: a record that a ledger keeps outside its heap.
pub const TABLE_LEDGER_RECORD: u8 = 30;
/// `[peer shard]`: the operator has accepted that this shard or the peer has lost committed state.
pub const TABLE_ACCEPTED_LOSS: u8 = 96;
/// `[index]`: a payout that was discarded because of such a loss.
pub const TABLE_DISCARDED_PAYOUT: u8 = 97;
/// The number of discarded payouts, and of those that the operator has listed.
pub const PAYOUT_COUNTERS_KEY: StateKey = StateKey::new(98, [0; 3]);

/// An upper bound of every time that the shard has revealed.
pub const TIME_LIMIT_KEY: StateKey = StateKey::new(TABLE_SHARD, [0; 3]);
/// The index of the newest vat.
pub const LAST_VAT_INDEX_KEY: StateKey = StateKey::new(TABLE_SHARD, [1, 0, 0]);
pub const VAT_COUNT_KEY: StateKey = StateKey::new(TABLE_SHARD, [2, 0, 0]);
/// The disk space that the shard's accounts can fill without passing a quota again.
pub const GRANTED_BYTES_KEY: StateKey = StateKey::new(TABLE_SHARD, [3, 0, 0]);

/// Indexed by the position in the ring of log entries.
pub const SECTION_LOG: u64 = 1;
/// Indexed by c-list page.
pub const SECTION_CLIST: u64 = 2;
/// Indexed by c-list slot.
pub const SECTION_RESTRICTION: u64 = 3;
/// The section of a vat's first heap. Each upgrade attempt uses the next one. It is indexed by page.
pub const SECTION_FIRST_HEAP: u64 = 4;
/// Page 0 is the stack, which is never stored, so its index holds the heap's header.
pub const HEAP_HEADER_INDEX: u64 = 0;

/// Returns the key part for `vat`. It omits the shard, which saves three bytes in every operation.
pub fn encode_vat(vat: VatId) -> u64 {
    vat.index() << 2 | vat.0 & 3
}

/// Reverses [`encode_vat`].
pub fn decode_vat(shard: ShardId, part: u64) -> VatId {
    VatId(VatId::new(shard, Role::Contract, part >> 2).0 | part & 3)
}

pub fn get_vat_key(table: u8, vat: VatId) -> StateKey {
    StateKey::new(table, [encode_vat(vat), 0, 0])
}

pub fn get_data_key(vat: VatId, section: u64, index: u64) -> StateKey {
    StateKey::new(TABLE_DATA, [encode_vat(vat), section, index])
}

pub fn get_section_range(vat: VatId, section: u64) -> RangeInclusive<StateKey> {
    StateKey::get_prefix_range(TABLE_DATA, &[encode_vat(vat), section])
}

/// Returns a key made of the first 192 bits of `hash`.
pub fn get_module_key(table: u8, hash: CodeHash) -> StateKey {
    let words = hash.0.as_chunks::<8>().0;
    StateKey::new(table, std::array::from_fn(|index| u64::from_le_bytes(words[index])))
}

/// Visits the first `limit` keys of `range`, and stops at the first error of `visit`.
pub fn scan_keys(
    state: &mut dyn StateReader,
    range: RangeInclusive<StateKey>,
    mut limit: usize,
    mut visit: impl FnMut(StateKey, &[u8]) -> Result<(), StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(());
    state.scan_range(range, &mut |key, value| {
        result = visit(key, value);
        limit -= 1;
        if result.is_ok() && limit > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    result
}
