//! The holds, in two tiers.
//!
//! A new hold is resident: it is in memory, and in one [slot](super::slots). Most holds end there. When all slots are in use, one
//! moves to the archive, which is on disk only and is charged to its owner's ledger bytes. A large hold starts there.

use std::collections::hash_map::Entry;

use kenvat_interface::{Amount, OfferId, PurseId};
use kenvat_protocol::codec::{Reader, decode_value, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{ARCHIVED_HOLDS, LEDGER_STORE_VALUES, RESIDENT_HOLDS, create_key};
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId};
use kenvat_shard_state::{Failure, Host};

use super::Store;
use super::failures::require;
use super::hold_index::HoldIndex;
use super::ids::Access;
use super::records::{get_range_from, put_record, read_amount, write_amount};
use super::rows::{MAY_HAVE_ARCHIVED_HOLDS, Row};
use super::slots::{SlotRecord, SlotTable};
use super::usage::BYTES_PER_WEIGHT;
use crate::ids::Owner;
use crate::ids::{HoldKey, PurseKey};

const ARCHIVED_WEIGHT_KEY: StateKey = create_key(LEDGER_STORE_VALUES, 1);
/// A larger hold is never resident, which bounds the memory of a slot.
const MAX_RESIDENT_HOLD_BYTES: usize = 512;
/// An upper bound of the usual encoding, without items and the extension.
const BASE_HOLD_BYTES: usize = 64;

const IS_CANCELLABLE: u8 = 1;
const IS_CANCEL_SENT: u8 = 1 << 1;
const IS_RELEASED: u8 = 1 << 2;
const HAS_TOKEN: u8 = 1 << 3;
const HAS_SPENDING_FACET: u8 = 1 << 4;

/// An amount that has left its purse for an offer. It keeps that purse open.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    pub key: HoldKey,
    pub amount: Amount,
    /// The shard of the escrow, which alone releases the hold.
    pub escrow: ShardId,
    pub offer_id: OfferId,
    pub owner: Owner,
    pub spending_facet: Option<PurseId>,
    /// See [`Access::period_index`].
    pub period_index: u32,
    pub is_cancellable: bool,
    pub is_cancel_sent: bool,
    /// Whether `amount` has been paid out or returned, so that it no longer counts in the [totals](super::Totals).
    pub is_released: bool,
    /// What the service keeps until the offer's receipt is sent. It is usually empty, and the store does not read it.
    pub extension: Vec<u8>,
}

pub struct Holds {
    max_resident_count: usize,
    slots: SlotTable<Hold>,
    slot_indexes: HoldIndex,
    total_resident_weight: u64,
    /// By ledger and [scope](Owner::iterate_scopes). No entry is 0. It is absent until a caller needs more than the total.
    resident_weights: Option<HashMap<(VatId, Owner), u64>>,
    /// Passes over the slots in rotation.
    eviction_index: u32,
    /// That of all accounts. While it is 0, no function reads the archive.
    pub archived_weight: u64,
}

impl HoldKey {
    fn get_archive_key(self) -> StateKey {
        self.purse.get_record_key(ARCHIVED_HOLDS, self.offer_key)
    }
}

/// Returns what a hold of `amount` counts towards `max_open_offers`.
#[inline]
fn weigh_amount(amount: &Amount) -> u64 {
    amount.items().len().max(1) as u64
}

impl Hold {
    /// Returns the purse and the spending facet that a refund or change returns to.
    #[inline]
    pub fn get_source(&self) -> Access {
        Access { purse: self.key.purse, spending_facet: self.spending_facet, period_index: self.period_index }
    }
}

impl SlotRecord for Hold {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        let flags = [
            (self.is_cancellable, IS_CANCELLABLE),
            (self.is_cancel_sent, IS_CANCEL_SENT),
            (self.is_released, IS_RELEASED),
            (self.owner.token != 0, HAS_TOKEN),
            (self.spending_facet.is_some(), HAS_SPENDING_FACET),
        ];
        output.push(flags.into_iter().fold(0, |bits, (is_set, flag)| if is_set { bits | flag } else { bits }));
        let HoldKey { purse, offer_key } = self.key;
        for value in [purse.vat.0, purse.id, offer_key, self.escrow.0.into(), self.owner.account.0] {
            write_varint(output, value);
        }
        output.extend_from_slice(&self.offer_id.to_le_bytes());
        for value in [Some(self.owner.token).filter(|&token| token != 0), self.spending_facet].into_iter().flatten() {
            write_varint(output, value);
        }
        if self.spending_facet.is_some() {
            write_varint(output, self.period_index.into());
        }
        write_amount(output, &self.amount);
        output.extend_from_slice(&self.extension);
    }

    fn decode(bytes: &[u8]) -> Result<Self, StateError> {
        let mut reader = Reader::new(bytes);
        let flags = reader.read_u8()?;
        let purse = PurseKey::new(VatId(reader.read_varint()?), reader.read_varint()?);
        let key = HoldKey { purse, offer_key: reader.read_varint()? };
        let (escrow, account) = (ShardId(reader.read_varint_u32()?), AccountId(reader.read_varint()?));
        let offer_id = OfferId::from_le_bytes(reader.read_value()?);
        let mut read_optional = |flag| (flags & flag != 0).then(|| reader.read_varint()).transpose();
        let owner = Owner { account, token: read_optional(HAS_TOKEN)?.unwrap_or(0) };
        let spending_facet = read_optional(HAS_SPENDING_FACET)?;
        let period_index = read_optional(HAS_SPENDING_FACET)?.unwrap_or(0) as u32;
        Ok(Self {
            key,
            amount: read_amount(&mut reader)?,
            escrow,
            offer_id,
            owner,
            spending_facet,
            period_index,
            is_cancellable: flags & IS_CANCELLABLE != 0,
            is_cancel_sent: flags & IS_CANCEL_SENT != 0,
            is_released: flags & IS_RELEASED != 0,
            extension: reader.remaining().to_vec(),
        })
    }

    #[inline]
    fn estimate_bytes(&self) -> usize {
        BASE_HOLD_BYTES + size_of_val(self.amount.items()) + self.extension.len()
    }
}

impl Holds {
    pub fn open(max_resident_count: usize, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let slots = SlotTable::<Hold>::open(RESIDENT_HOLDS, state)?;
        let mut slot_indexes = HoldIndex::default();
        slots.iter().for_each(|(index, hold)| _ = slot_indexes.insert(hold.key, index));
        Ok(Self {
            max_resident_count: max_resident_count.max(1),
            slot_indexes,
            total_resident_weight: slots.iter().map(|(_, hold)| weigh_amount(&hold.amount)).sum(),
            slots,
            resident_weights: None,
            eviction_index: 0,
            archived_weight: state.read_value(ARCHIVED_WEIGHT_KEY)?.map_or(Ok(0), |value| decode_value(&value))?,
        })
    }

    pub fn iterate_resident_holds(&self) -> impl Iterator<Item = &Hold> {
        self.slots.iter().map(|(_, hold)| hold)
    }

    /// Returns an upper bound of the weight of any account's holds.
    #[inline]
    pub fn get_total_weight(&self) -> u64 {
        self.total_resident_weight + self.archived_weight
    }

    pub fn get_resident_weight(&mut self, ledger: VatId, scope: Owner) -> u64 {
        let weights = self.resident_weights.get_or_insert_with(|| {
            let mut weights = HashMap::default();
            self.slots.iter().for_each(|(_, hold)| add_scope_weights(&mut weights, hold, 1));
            weights
        });
        weights.get(&(ledger, scope)).copied().unwrap_or(0)
    }

    /// Adds the weight of `hold` if `sign` is 1, and subtracts it if that is -1.
    #[inline]
    fn add_resident_weight(&mut self, hold: &Hold, sign: i64) {
        self.total_resident_weight =
            self.total_resident_weight.strict_add_signed(sign * weigh_amount(&hold.amount) as i64);
        self.resident_weights.iter_mut().for_each(|weights| add_scope_weights(weights, hold, sign));
    }

    #[inline]
    fn get_slot(&self, index: u32) -> &Hold {
        self.slots.get(index).expect("each entry of slot_indexes has a hold")
    }

    #[inline]
    fn insert_resident_hold(&mut self, hold: Hold) {
        self.add_resident_weight(&hold, 1);
        let is_new = self.slot_indexes.insert(hold.key, self.slots.insert(hold));
        assert!(is_new, "a hold was inserted without check_hold");
    }

    /// Frees a slot whose entry the caller has removed from `slot_indexes`.
    #[inline]
    fn free_slot(&mut self, index: u32) -> Hold {
        let hold = self.slots.remove(index).expect("each entry of slot_indexes has a hold");
        self.add_resident_weight(&hold, -1);
        hold
    }

    /// Removes a resident hold, of which there must be one.
    fn evict_hold(&mut self) -> Hold {
        loop {
            self.eviction_index = (self.eviction_index + 1) % self.slots.slot_count();
            if let Some(hold) = self.slots.get(self.eviction_index) {
                self.slot_indexes.remove(hold.key);
                return self.free_slot(self.eviction_index);
            }
        }
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.slots.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.slots.write_changes(batch);
    }
}

fn add_scope_weights(weights: &mut HashMap<(VatId, Owner), u64>, hold: &Hold, sign: i64) {
    let weight = weigh_amount(&hold.amount);
    for scope in hold.owner.iterate_scopes() {
        match weights.entry((hold.key.purse.ledger(), scope)) {
            Entry::Occupied(entry) if sign < 0 && *entry.get() == weight => _ = entry.remove(),
            entry => {
                let total = entry.or_default();
                *total = total.strict_add_signed(sign * weight as i64);
            }
        }
    }
}

impl Store {
    pub fn resident_hold_count(&self) -> usize {
        self.holds.slots.len()
    }

    /// Starts to load the resident holds of `keys`, or the positions that their purses would have in the index.
    #[inline]
    pub fn prefetch_holds(&self, keys: &[HoldKey]) {
        let indexes = keys.iter().filter_map(|&key| self.holds.slot_indexes.get(key));
        indexes.for_each(|index| self.holds.slots.prefetch_slot(index));
    }

    /// Succeeds if `key` is unused, and `owner` has room for a hold of `amount`.
    #[inline]
    pub fn check_hold(
        &mut self,
        key: HoldKey,
        amount: &Amount,
        owner: Owner,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        let is_unused = !self.contains_hold(key, host)?;
        require!(is_unused, InvalidArgument, "the purse already has an open offer with offer_key {}", key.offer_key);
        let (ledger, weight, quotas) = (key.purse.ledger(), weigh_amount(amount), host.get_quotas(owner.account)?);
        owner.check_bytes_against(weight * BYTES_PER_WEIGHT, quotas.max_shard_ledger_bytes, host)?;

        self.check_offer_weight(ledger, owner, (weight, quotas.max_open_offers), |_| 0, host)
    }

    /// Stores a hold of an open purse under an unused key. It changes no balance.
    #[inline]
    pub fn insert_hold(&mut self, hold: Hold, host: &mut dyn Host) -> Result<(), StateError> {
        if hold.estimate_bytes() > MAX_RESIDENT_HOLD_BYTES {
            return self.archive_hold(&hold, host);
        }
        if self.holds.slots.len() >= self.holds.max_resident_count {
            let evicted_hold = self.holds.evict_hold();
            self.archive_hold(&evicted_hold, host)?;
        }
        self.holds.insert_resident_hold(hold);
        Ok(())
    }

    #[inline]
    pub fn contains_hold(&mut self, key: HoldKey, host: &mut dyn Host) -> Result<bool, StateError> {
        Ok(self.holds.slot_indexes.get(key).is_some() || self.find_archived_hold(key, host)?.is_some())
    }

    pub fn find_hold(&mut self, key: HoldKey, host: &mut dyn Host) -> Result<Option<Hold>, StateError> {
        match self.holds.slot_indexes.get(key) {
            Some(index) => Ok(Some(self.holds.get_slot(index).clone())),
            None => self.find_archived_hold(key, host),
        }
    }

    /// Removes and returns the hold of `key`, if there is one that satisfies `predicate`. It changes no balance.
    #[inline]
    pub fn remove_hold_if(
        &mut self,
        key: HoldKey,
        predicate: impl FnOnce(&Hold) -> bool,
        host: &mut dyn Host,
    ) -> Result<Option<Hold>, StateError> {
        if let Some(index) = self.holds.slot_indexes.get(key) {
            return Ok(predicate(self.holds.get_slot(index)).then(|| {
                self.holds.slot_indexes.remove(key);
                self.holds.free_slot(index)
            }));
        }
        let hold = self.find_archived_hold(key, host)?.filter(predicate);
        if let Some(hold) = &hold {
            self.write_archive(hold, false, host)?;
        }
        Ok(hold)
    }

    /// Returns the result of `modify`, if `key` has a hold. `modify` must not change the hold's key.
    pub fn modify_hold<T>(
        &mut self,
        key: HoldKey,
        modify: impl FnOnce(&mut Hold) -> T,
        host: &mut dyn Host,
    ) -> Result<Option<T>, StateError> {
        let Some(mut hold) = self.remove_hold_if(key, |_| true, host)? else { return Ok(None) };
        let result = modify(&mut hold);
        self.insert_hold(hold, host)?;
        Ok(Some(result))
    }

    /// Returns at most `limit` holds of `purse`, by offer key from `first_offer_key` on, and the key at which to continue. The result
    /// can be short, or empty.
    pub fn list_holds(
        &mut self,
        purse: PurseKey,
        first_offer_key: u64,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<Hold>, Option<u64>), StateError> {
        let first_key = HoldKey { purse, offer_key: first_offer_key };
        let indexes = self.holds.slot_indexes.iterate_from(first_key).take(limit + 1);
        let (mut holds, mut next_key) = (Vec::from_iter(indexes.map(|index| self.holds.get_slot(index).clone())), None);
        if self.may_have_archived_holds(purse, host)? {
            let page = host.scan_page(get_range_from(first_key.get_archive_key(), 2), limit)?;
            for (_, value) in page.entries {
                holds.push(Hold::decode(&value)?);
            }
            next_key = page.next_key.map(|key| key.parts[2]);
            holds.retain(|hold| next_key.is_none_or(|next_key| hold.key.offer_key < next_key));
            holds.sort_unstable_by_key(|hold| hold.key.offer_key);
        }
        let next_key = holds.get(limit).map(|hold| hold.key.offer_key).or(next_key);
        holds.truncate(limit);
        Ok((holds, next_key))
    }

    pub(super) fn has_holds(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<bool, StateError> {
        let first_key = HoldKey { purse, offer_key: 0 };
        Ok(self.holds.slot_indexes.iterate_from(first_key).next().is_some()
            || self.may_have_archived_holds(purse, host)?
                && !host.scan_values(get_range_from(first_key.get_archive_key(), 2), 1)?.is_empty())
    }

    #[inline]
    fn may_have_archived_holds(&mut self, purse: PurseKey, host: &mut dyn Host) -> Result<bool, StateError> {
        Ok(self.holds.archived_weight > 0
            && self.find_purse_row(purse, host)?.is_some_and(|row| row.has_flag(MAY_HAVE_ARCHIVED_HOLDS)))
    }

    #[inline]
    fn find_archived_hold(&mut self, key: HoldKey, host: &mut dyn Host) -> Result<Option<Hold>, StateError> {
        if !self.may_have_archived_holds(key.purse, host)? {
            return Ok(None);
        }
        host.read_value(key.get_archive_key())?.map(|value| Hold::decode(&value)).transpose()
    }

    #[inline(never)]
    fn archive_hold(&mut self, hold: &Hold, host: &mut dyn Host) -> Result<(), StateError> {
        let row = self.get_purse_row(hold.key.purse, host)?;
        self.write_row(hold.key.purse.into(), &Row { flags: row.flags | MAY_HAVE_ARCHIVED_HOLDS, ..row }, host)?;
        self.write_archive(hold, true, host)
    }

    /// Adds `hold` to the archive if `is_insertion`, and otherwise removes it.
    #[inline(never)]
    fn write_archive(&mut self, hold: &Hold, is_insertion: bool, host: &mut dyn Host) -> Result<(), StateError> {
        let (key, mut weight_difference) = (hold.key.get_archive_key(), weigh_amount(&hold.amount) as i64);
        if let Some(scan) = &mut self.totals_scan {
            scan.count_archived_hold_once(key, (!is_insertion).then_some(hold));
        }
        if is_insertion {
            let mut record = Vec::with_capacity(hold.estimate_bytes());
            hold.encode(&mut record);
            host.put_value(key, record.into());
        } else {
            host.delete_value(key);
            weight_difference = -weight_difference;
        }
        self.holds.archived_weight = self.holds.archived_weight.saturating_add_signed(weight_difference);
        put_record(ARCHIVED_WEIGHT_KEY, &self.holds.archived_weight, host);
        let (ledger, charge) = (hold.key.purse.ledger(), (weight_difference, BYTES_PER_WEIGHT));
        hold.owner.charge_usage(ledger, |usage| &mut usage.archived_hold_weight, charge, host)
    }
}
