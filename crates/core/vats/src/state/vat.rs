//! One vat's record and its entry in the table. An evicted vat without pending work has no entry.

use kenvat_protocol::codec::decode_trailer;
use kenvat_protocol::{AccountId, CodeHash, VatId};
use kenvat_shard_state::{SYSTEM_ACCOUNT, is_system_contract};
use serde::{Deserialize, Serialize};

use super::batches::BatchNumber;
use super::disk_charge::DiskCharge;
use crate::delivery::arrivals::ArrivalList;
use crate::delivery::inbox::Inbox;
use crate::execution::long_turn::LongTurn;
use crate::management::drain::Drain;
use crate::management::upgrade::PendingUpgrade;
use crate::residency::instance::Instance;
use crate::residency::memory_holders::MemoryOwner;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VatState {
    /// The vat has no stored record. Its entry exists only to refuse messages.
    #[default]
    Deleted,
    /// The next turn is the `Start` turn.
    Starting,
    Started,
}

/// The part of a vat's state that rarely changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VatRecord {
    pub state: VatState,
    pub is_suspended: bool,
    pub is_upgradable: bool,
    pub account: AccountId,
    pub code_hash: CodeHash,
    pub heap_bytes: u64,
    pub heap_section: u64,
    /// The section of the latest upgrade attempt. None is reused, because it may still be being deleted.
    pub last_heap_section: u64,
    pub log_entry_count: u64,
    /// The calls of a contract whose replies have not arrived. System contracts do not maintain it.
    pub pending_call_count: u64,
    /// The calls that a contract has not answered, rounded down.
    pub owed_reply_count: u64,
    #[serde(deserialize_with = "decode_trailer")]
    pub disk_charge: DiskCharge,
}

/// Selects one of a vat's inboxes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InboxKind {
    /// Messages that did not run in the batch in which they arrived.
    Backlog = 0,
    /// Messages that were set aside while the vat was suspended or draining. They run before all others.
    Deferred = 1,
}

/// What must happen before a vat can do anything.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// The end of a job: its own, that of its module, or one that frees its account's capacity.
    Job,
    Commit(BatchNumber),
    Retry,
}

#[derive(Default)]
pub struct Vat {
    pub id: VatId,
    pub record: VatRecord,
    pub instance: Option<Instance>,
    /// Each of them follows its sender's messages in the inboxes.
    pub arrivals: ArrivalList,
    /// Indexed by [`InboxKind`].
    pub inboxes: [Option<Box<Inbox>>; 2],
    pub upgrade: Option<Box<PendingUpgrade>>,
    /// `Some` while the upgrade waits for tasks, or for its module.
    pub drain: Option<Box<Drain>>,
    /// It runs before any other turn.
    pub long_turn: Option<Box<LongTurn>>,
    pub wait: Option<Wait>,
    /// The vat's wakeup has passed, and has not been reset.
    pub has_due_timers: bool,
    /// Alternates, so that neither timers nor messages starve the other.
    pub is_timer_next: bool,
    pub is_scheduled: bool,
    /// The vat is in the list that the next batch visits.
    pub is_dirty: bool,
    /// Its position in that list.
    pub dirty_index: u32,
    /// The change of [`VatRecord::pending_call_count`] that has not been saved. An eviction saves it.
    pub unsaved_call_count: i16,
    pub turn_count: u64,
    /// A moving average, which turns the length of the backlog into a delay.
    pub mean_turn_fuel: u64,
    /// The fuel of the consecutive turns that have extended a chain of `Continue` turns. A new leader starts from zero.
    pub chain_fuel: u64,
}

impl Vat {
    /// Returns the account whose share and allocations the vat uses. Others decide what a ledger holds and does, so
    /// it does not count for the account that created it.
    pub fn get_charged_account(&self) -> AccountId {
        if is_system_contract(self.id) { SYSTEM_ACCOUNT } else { self.record.account }
    }

    pub fn get_pending_call_count(&self) -> u64 {
        self.record.pending_call_count.strict_add_signed(self.unsaved_call_count.into())
    }

    pub fn get_memory_owner(&self) -> MemoryOwner {
        MemoryOwner { account: self.record.account, is_system: is_system_contract(self.id) }
    }

    /// Returns whether the instance is completely loaded, and not taken by a job.
    pub fn is_resident(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.load_cursor.is_none())
    }

    /// Returns whether a `Continue` turn must precede all other inputs. Only a resident vat knows that, and a deleted
    /// one keeps its instance until the next batch.
    #[inline]
    pub fn has_continuation(&self) -> bool {
        let timers = self.instance.as_ref().and_then(|instance| instance.timers.as_ref());
        timers.is_some_and(|timers| timers.has_continuation())
            && self.is_resident()
            && self.record.state == VatState::Started
    }

    /// Returns whether the resident vat's `Continue` turn is postponed until the next retry.
    #[inline]
    pub fn has_blocked_continuation(&self) -> bool {
        let timers = self.instance.as_ref().and_then(|instance| instance.timers.as_ref());
        timers.is_some_and(|timers| timers.has_blocked_continuation())
    }

    /// Returns the instance, which the caller has loaded.
    pub fn get_instance(&mut self) -> &mut Instance {
        self.instance.as_mut().expect("the vat is resident")
    }

    pub fn get_message_count(&self) -> u64 {
        let queued_count: u64 = self.inboxes.iter().flatten().map(|inbox| inbox.counters().message_count).sum();
        queued_count + self.arrivals.message_count()
    }

    /// Returns whether the entry holds nothing but the record.
    pub fn is_removable(&self) -> bool {
        self.instance.is_none()
            && !(self.is_scheduled || self.is_dirty || self.has_due_timers)
            && self.upgrade.is_none()
            && self.drain.is_none()
            && self.long_turn.is_none()
            && self.wait.is_none()
            && self.inboxes.iter().all(Option::is_none)
    }
}
