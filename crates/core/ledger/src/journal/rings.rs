//! The journals of the partitions on this shard: their creation, and the appending of entries.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use kenvat_interface::limits::{MAX_ENTRY_ITEM_COUNT, MIN_JOURNAL_AGE_US};
use kenvat_interface::{Amount, Encode, Encoder, PurseId};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{JOURNALS, LEDGER_RECORDS, create_key};
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId};
use kenvat_shard_state::{Failure, Flow, Host};
use serde::{Deserialize, Serialize};

use super::entries::NewEntry;
use super::expiry::ExpiryQueue;
use super::heads::Heads;
use super::numbering::Numbering;
use crate::ids::Owner;
use crate::store::records::{put_record, read_record};
use crate::store::require;

/// What the issuer pays in advance for each entry, so that no quota can refuse one.
const ENTRY_BYTES: u64 = 512;
/// A journal takes its disk space in steps of this many entries.
const STEP_ENTRY_COUNT: u64 = 512;

/// The arguments of `enable_journal`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalSize {
    pub entry_count: u64,
    /// The age at which an entry is erased, if it is still among the newest `entry_count`.
    pub max_age_us: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JournalPosition {
    pub last_number: u64,
    pub last_erased_number: u64,
    pub numbering: Numbering,
}

/// The journal of one partition.
#[derive(Serialize, Deserialize)]
pub struct Ring {
    pub vat: VatId,
    pub size: JournalSize,
    pub position: JournalPosition,
    /// The steady time of its entry in the [`ExpiryQueue`]. Present while there are entries and a maximum age.
    pub expiry_us: Option<u64>,
    /// Where the next step of [`Heads::delete_stale_heads`] starts.
    pub next_checked_purse: PurseId,
    issuer: AccountId,
    /// The entries that have taken no disk space yet.
    unstored_count: u64,
}

/// The rings that have been read, by the vat of their partition. Each change is also written at once.
#[derive(Default)]
pub struct Rings(HashMap<VatId, Ring>);

pub struct Journals {
    pub(super) rings: Rings,
    pub(super) heads: Heads,
    pub(super) expiries: ExpiryQueue,
}

impl JournalSize {
    fn get_charged_bytes(self) -> i64 {
        i64::try_from(self.entry_count.saturating_mul(ENTRY_BYTES)).unwrap_or(i64::MAX)
    }

    pub fn check_values(self) -> Result<(), Failure> {
        require!(self.entry_count > 0, InvalidArgument, "`entry_count` must be at least 1");
        require!(
            self.max_age_us.is_none_or(|age_us| age_us >= MIN_JOURNAL_AGE_US),
            InvalidArgument,
            "`max_age_us` must be at least {MIN_JOURNAL_AGE_US}, which is 1 minute"
        );
        Ok(())
    }
}

impl Ring {
    /// Returns the number of the oldest retained entry.
    pub fn get_first_number(&self) -> u64 {
        self.position.last_number.saturating_sub(self.size.entry_count).max(self.position.last_erased_number) + 1
    }

    pub fn get_next_number(&self) -> u64 {
        self.position.last_number + 1
    }

    /// The first part omits the vat's shard, as it does in the rings of Wasm ledgers.
    pub fn get_record_key(&self, number: u64) -> StateKey {
        StateKey::new(LEDGER_RECORDS, [self.vat.index() << 2 | self.vat.0 & 3, number % self.size.entry_count, 0])
    }

    /// Charges the issuer's disk space for the step that contains the newest entry.
    #[inline]
    fn take_disk_space(&mut self, host: &mut dyn Host) -> Result<(), StateError> {
        let unstored_count =
            self.size.entry_count.saturating_sub(self.position.last_number.next_multiple_of(STEP_ENTRY_COUNT));
        self.set_unstored_count(unstored_count, host)
    }

    #[inline]
    fn set_unstored_count(&mut self, unstored_count: u64, host: &mut dyn Host) -> Result<(), StateError> {
        if unstored_count != self.unstored_count {
            let unstored_bytes = &mut host.modify_usage(self.issuer)?.disk.unstored_journal_bytes;
            let other_bytes = unstored_bytes.saturating_sub(self.unstored_count.saturating_mul(ENTRY_BYTES));
            *unstored_bytes = other_bytes.saturating_add(unstored_count.saturating_mul(ENTRY_BYTES));
            self.unstored_count = unstored_count;
        }
        Ok(())
    }

    pub fn save(&self, host: &mut dyn Host) {
        put_record(create_key(JOURNALS, self.vat.0), self, host);
    }
}

impl Rings {
    pub fn find_ring(&mut self, vat: VatId, host: &mut dyn Host) -> Result<Option<&mut Ring>, StateError> {
        Ok(match self.0.entry(vat) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => read_record(create_key(JOURNALS, vat.0), host)?.map(|ring| entry.insert(ring)),
        })
    }
}

impl Journals {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self { rings: Rings::default(), heads: Heads::default(), expiries: ExpiryQueue::open(state)? })
    }

    /// Succeeds if `issuer` has room for those journals of `vats`, which are on this shard, that do not exist yet.
    pub fn check_space(
        &mut self,
        vats: &[VatId],
        issuer: AccountId,
        size: JournalSize,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        let mut new_count = 0;
        for &vat in vats {
            new_count += u64::from(self.rings.find_ring(vat, host)?.is_none());
        }
        let (quota, used_bytes) =
            (host.get_quotas(issuer)?.max_shard_ledger_bytes, host.get_usage(issuer)?.get_limited_ledger_bytes());
        require!(
            size.entry_count.saturating_mul(new_count)
                <= quota.min(i64::MAX as u64).saturating_sub(used_bytes) / ENTRY_BYTES,
            QuotaExceeded,
            "{} entries of {ENTRY_BYTES} bytes in each of {new_count} partitions exceed the issuer's unused \
             max_shard_ledger_bytes on shard {}, which a nearly full disk also lowers",
            size.entry_count,
            vats[0].shard()
        );
        Ok(())
    }

    /// Enables the journal of `vat` at the expense of `issuer`, or changes its maximum age. It checks no quota.
    pub fn configure_journal(
        &mut self,
        vat: VatId,
        issuer: AccountId,
        size: JournalSize,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        size.check_values()?;
        if let Some(ring) = self.rings.find_ring(vat, host)? {
            let entry_count = ring.size.entry_count;
            require!(
                entry_count == size.entry_count,
                InvalidArgument,
                "the journal already has `entry_count` {entry_count}, which cannot be changed"
            );
            ring.size = size;
            // That step finds the time of the oldest entry.
            self.expiries.schedule_expiry(ring, size.max_age_us.map(|_| 0), host);
            ring.save(host);
            return Ok(());
        }
        // In a restored shard, the first entry jumps too, because the lost turns may have enabled this journal.
        Ok(self.import_journal(vat, issuer, size, JournalPosition::default(), host)?)
    }

    /// Creates the journal of `vat` beyond every quota. The records up to `position` are those that a Wasm ledger has left.
    pub fn import_journal(
        &mut self,
        vat: VatId,
        issuer: AccountId,
        size: JournalSize,
        position: JournalPosition,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let expiry_us = (size.max_age_us.is_some() && position.last_number > 0).then_some(0);
        let mut ring = Ring { vat, size, position, expiry_us: None, next_checked_purse: 0, issuer, unstored_count: 0 };
        ring.take_disk_space(host)?;
        self.expiries.schedule_expiry(&mut ring, expiry_us, host);
        ring.save(host);
        self.rings.0.insert(vat, ring);
        Owner::from(issuer).charge_bytes(size.get_charged_bytes(), host)
    }

    /// Moves all charges for the journal of `vat`, if it has one, to `heir`. It checks no quota.
    pub fn reassign_journal(&mut self, vat: VatId, heir: AccountId, host: &mut dyn Host) -> Result<(), StateError> {
        let Some(ring) = self.rings.find_ring(vat, host)? else { return Ok(()) };
        ring.set_unstored_count(0, host)?;
        Owner::from(std::mem::replace(&mut ring.issuer, heir)).charge_bytes(-ring.size.get_charged_bytes(), host)?;
        ring.take_disk_space(host)?;
        ring.save(host);
        Owner::from(heir).charge_bytes(ring.size.get_charged_bytes(), host)
    }

    /// Notes the newest entry of a converted purse, which also needs [`Store::mark_journal_entry`](crate::store::Store).
    pub fn import_head(&mut self, vat: VatId, purse: PurseId, number: u64, host: &mut dyn Host) {
        self.heads.write_head(vat, purse, number, host);
    }

    /// Appends `entry` of the shard `origin` to the journal of `vat`. A partition without one drops it. If the journal has no space for
    /// its next step, `origin` refuses further debits.
    pub fn append_entry(
        &mut self,
        origin: ShardId,
        vat: VatId,
        entry: &NewEntry,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let Some(ring) = self.rings.find_ring(vat, host)? else { return Ok(()) };
        let (steady_time_us, first_new_number) = (host.get_steady_time_us(), ring.get_next_number());
        ring.position.numbering.adopt_id_epoch(first_new_number, host);
        let mut previous_number = self.heads.read_head(ring, entry.purse, !entry.is_first, host)?;
        let mut append_record = |amount| {
            ring.position.last_number += 1;
            let number = ring.position.last_number;
            let record = entry.create_record([previous_number, number], amount, steady_time_us);
            let value = Encoder::run_on_stack(|encoder| {
                record.encode(encoder);
                Bytes::copy_from_slice(encoder.bytes())
            });
            host.put_value(ring.get_record_key(number), value);
            previous_number = number;
        };
        match entry.amount.items() {
            [] => append_record(entry.amount.clone()),
            items => items.chunks(MAX_ENTRY_ITEM_COUNT).for_each(|items| append_record(Amount::Items(items.into()))),
        }
        self.heads.write_head(vat, entry.purse, ring.position.last_number, host);
        self.heads.delete_stale_heads(ring, first_new_number, host)?;
        ring.take_disk_space(host)?;
        if ring.unstored_count > 0 && host.is_ledger_space_full(ring.issuer)? {
            host.get_admission().stop_journal(origin, Flow { target: vat, account: ring.issuer });
        }
        if ring.expiry_us.is_none() {
            let expiry_us = ring.get_expiry_us(steady_time_us);
            self.expiries.schedule_expiry(ring, expiry_us, host);
        }
        ring.save(host);
        Ok(())
    }
}
