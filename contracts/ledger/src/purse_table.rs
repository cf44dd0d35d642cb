//! The purse records, and the list of each account's purses.

use alloc::vec::Vec;
use core::ops::{Index, IndexMut};

use kenvat::rights::PurseId;
use kenvat::{Decode, Encode, IdMap, Page, Result, StateReader, StateWriter};

use crate::budget::{Budget, Pool};
use crate::facets::MAX_REVOCABLE_PURSE;
use crate::offers::OfferEntry;

/// The low bits of a purse id are its record's index, and the rest is its generation. That starts at the partition's
/// index and grows by the number of partitions each time the record is reused, so a purse id also names its partition.
///
/// Half of the indexes are beyond the purse capacity, so there is always one for an overflow purse.
const INDEX_BITS: u32 = 25;
/// Records are allocated in blocks, so that growth never copies them.
const RECORDS_PER_BLOCK: usize = 1024;
const NO_INDEX: u32 = u32::MAX;
const NO_ACCOUNT: u64 = 0;

pub struct PurseRecord {
    /// Zero in a non-fungible ledger.
    pub unit_count: u64,
    /// By offer key.
    pub offers: IdMap<OfferEntry>,
    generation: u32,
    /// [`NO_ACCOUNT`] if the record is free.
    account: u64,
    /// The links of the account's list. `next_index` also links the free records.
    previous_index: u32,
    next_index: u32,
}

#[derive(Encode, Decode)]
#[value(positional)]
struct AccountPurses {
    first_index: u32,
    /// Receives the payouts to unusable destinations while the account is at its quota.
    overflow_purse: Option<PurseId>,
}

pub struct PurseTable {
    blocks: Vec<Vec<PurseRecord>>,
    record_count: u32,
    first_free_index: u32,
    accounts: IdMap<AccountPurses>,
    first_generation: u32,
    generation_step: u32,
    /// Unless it is 0, lost turns may have used each record's next generations. A record skips those when it is next used.
    pub skip_seed: u32,
    /// By `index / 64`, a bit for each record that has skipped. An upgrade forgets them, which only repeats the skip.
    skipped_records: IdMap<u64>,
}

#[inline(always)]
pub fn get_index(purse: PurseId) -> u32 {
    purse as u32 % (1 << INDEX_BITS)
}

#[inline(always)]
pub fn get_generation(purse: PurseId) -> u32 {
    (purse >> INDEX_BITS) as u32
}

/// Returns the cursor that stands for the start of an account's list in `partition`. No record has its index.
pub fn create_list_start(partition: u32) -> u64 {
    (u64::from(partition + 1) << INDEX_BITS) - 1
}

pub fn is_list_start(cursor: u64) -> bool {
    get_index(cursor) == get_index(create_list_start(0))
}

impl Index<PurseId> for PurseTable {
    type Output = PurseRecord;

    /// Ignores the generation, so the caller must know that the purse exists.
    #[inline(always)]
    fn index(&self, purse: PurseId) -> &PurseRecord {
        let index = get_index(purse) as usize;
        &self.blocks[index / RECORDS_PER_BLOCK][index % RECORDS_PER_BLOCK]
    }
}

impl IndexMut<PurseId> for PurseTable {
    #[inline(always)]
    fn index_mut(&mut self, purse: PurseId) -> &mut PurseRecord {
        let index = get_index(purse) as usize;
        &mut self.blocks[index / RECORDS_PER_BLOCK][index % RECORDS_PER_BLOCK]
    }
}

impl PurseTable {
    pub fn new(partition: u32, partition_count: u32) -> Self {
        Self {
            blocks: Vec::new(),
            record_count: 0,
            first_free_index: NO_INDEX,
            accounts: IdMap::new(),
            first_generation: partition,
            generation_step: partition_count,
            skip_seed: 0,
            skipped_records: IdMap::new(),
        }
    }

    #[inline]
    pub fn contains_purse(&self, purse: PurseId) -> bool {
        let record = self.get_record(get_index(purse));
        record.is_some_and(|record| u64::from(record.generation) == purse >> INDEX_BITS && record.account != NO_ACCOUNT)
    }

    pub fn is_owned_by(&self, purse: PurseId, account: u64) -> bool {
        self.contains_purse(purse) && self[purse].account == account
    }

    pub fn get_owner(&self, purse: PurseId) -> u64 {
        self[purse].account
    }

    /// Returns the ids of the records from `start_index`, including those that are free.
    pub fn create_id_page(&self, start_index: u64) -> Page<PurseId> {
        let indexes = start_index..self.record_count.into();
        Page::from_entries(indexes.map_while(|index| Some((index, self.get_id(index as u32)?, 1))))
    }

    /// Returns the record at `index`, which may be free.
    #[inline]
    pub fn get_record(&self, index: u32) -> Option<&PurseRecord> {
        self.blocks.get(index as usize / RECORDS_PER_BLOCK)?.get(index as usize % RECORDS_PER_BLOCK)
    }

    pub fn get_id(&self, index: u32) -> Option<PurseId> {
        Some(u64::from(self.get_record(index)?.generation) << INDEX_BITS | u64::from(index))
    }

    /// Returns the one purse by which an account can exceed its quota, if it is open.
    pub fn find_overflow_purse(&self, account: u64) -> Option<PurseId> {
        self.accounts.get(account)?.overflow_purse.filter(|&purse| self.contains_purse(purse))
    }

    pub fn set_overflow_purse(&mut self, account: u64, purse: PurseId) {
        self.get_account(account).overflow_purse = Some(purse);
    }

    fn get_account(&mut self, account: u64) -> &mut AccountPurses {
        self.accounts.get_or_insert_with(account, || AccountPurses { first_index: NO_INDEX, overflow_purse: None })
    }

    fn append_record(&mut self, record: PurseRecord) {
        match self.blocks.last_mut() {
            Some(block) if block.len() < RECORDS_PER_BLOCK => block.push(record),
            _ => {
                self.blocks.push(Vec::with_capacity(RECORDS_PER_BLOCK));
                return self.append_record(record);
            }
        }
        self.record_count += 1;
    }

    pub fn skip_generations(&mut self, skip_seed: u32) {
        (self.skip_seed, self.skipped_records) = (skip_seed, IdMap::new());
    }

    /// Returns the id to use in place of `purse`. It skips a fraction of the remaining generations, so that none runs out.
    #[inline(never)]
    fn apply_skip(&mut self, purse: PurseId) -> PurseId {
        let (index, bit) = (get_index(purse), 1 << (purse % 64));
        let bits = self.skipped_records.get_or_insert_with((index / 64).into(), || 0);
        if core::mem::replace(bits, *bits | bit) & bit != 0 {
            return purse;
        }
        let remaining_count =
            (get_generation(MAX_REVOCABLE_PURSE) - 1).saturating_sub(get_generation(purse)) / self.generation_step;
        let skipped_count = remaining_count / 64 + self.skip_seed % (remaining_count / 8 + 1);
        purse + (u64::from(skipped_count * self.generation_step) << INDEX_BITS)
    }

    pub fn insert_record(&mut self, account: u64) -> PurseId {
        let free_purse = self.get_id(self.first_free_index);
        let purse = free_purse.unwrap_or(u64::from(self.first_generation) << INDEX_BITS | u64::from(self.record_count));
        let purse = if self.skip_seed == 0 { purse } else { self.apply_skip(purse) };
        let next_index = core::mem::replace(&mut self.get_account(account).first_index, get_index(purse));
        if next_index != NO_INDEX {
            self[next_index.into()].previous_index = get_index(purse);
        }
        let (offers, generation) = (IdMap::new(), get_generation(purse));
        let record = PurseRecord { unit_count: 0, offers, generation, account, previous_index: NO_INDEX, next_index };
        match free_purse {
            Some(purse) => self.first_free_index = core::mem::replace(&mut self[purse], record).next_index,
            None => self.append_record(record),
        }
        purse
    }

    /// Frees the record of an empty purse, and returns its account.
    pub fn remove_record(&mut self, purse: PurseId) -> u64 {
        let PurseRecord { account, previous_index, next_index, generation, .. } = self[purse];
        match previous_index {
            NO_INDEX => self.get_account(account).first_index = next_index,
            _ => self[previous_index.into()].next_index = next_index,
        }
        if next_index != NO_INDEX {
            self[next_index.into()].previous_index = previous_index;
        }
        self[purse].account = NO_ACCOUNT;
        // A record that has used its last generation stays unused, so that no purse id repeats and each can be revoked.
        if let Some(generation) = generation
            .checked_add(self.generation_step)
            .filter(|&generation| generation < get_generation(MAX_REVOCABLE_PURSE))
        {
            (self[purse].generation, self[purse].next_index) = (generation, self.first_free_index);
            self.first_free_index = get_index(purse);
        }
        account
    }

    /// Iterates over an account's purses from `start`, newest first. Returns `None` if `start` is not one of them.
    pub fn iterate_account(&self, account: u64, start: Option<PurseId>) -> Option<impl Iterator<Item = PurseId>> {
        let is_valid_start = start.is_none_or(|purse| self.is_owned_by(purse, account));
        let first_purse = start.or_else(|| self.get_id(self.accounts.get(account)?.first_index));
        is_valid_start.then(|| core::iter::successors(first_purse, |&purse| self.get_id(self[purse].next_index)))
    }

    /// Writes everything, each purse followed by its offers.
    pub async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&(self.record_count, self.first_free_index)).await;
        for record in self.blocks.iter().flatten() {
            let PurseRecord { unit_count, offers, generation, account, previous_index, next_index } = record;
            let has_offers = !offers.is_empty();
            writer.write_record(&(unit_count, generation, account, previous_index, next_index, has_offers)).await;
            if has_offers {
                writer.write_sequence(offers.iter()).await;
            }
        }
        writer.write_sequence(self.accounts.iter()).await;
    }

    /// Fills an empty table, and counts its purses in `budget`.
    pub async fn import_state(
        &mut self,
        reader: &mut StateReader,
        budget: &mut Budget,
        prepare_entry: impl Fn(&mut OfferEntry, &mut Budget),
    ) -> Result {
        let (record_count, first_free_index): (u32, u32) = reader.read_record().await?;
        self.first_free_index = first_free_index;
        for _ in 0..record_count {
            let (unit_count, generation, account, previous_index, next_index, has_offers) =
                reader.read_record().await?;
            let mut offers = IdMap::new();
            while has_offers && let Some((offer_key, mut entry)) = reader.read_element().await? {
                prepare_entry(&mut entry, budget);
                offers.insert(offer_key, entry);
            }
            if account != NO_ACCOUNT {
                budget.add_usage(account, Pool::Purses, 1);
            }
            self.append_record(PurseRecord { unit_count, offers, generation, account, previous_index, next_index });
        }
        self.accounts = reader.read_id_map().await?;
        Ok(())
    }
}
