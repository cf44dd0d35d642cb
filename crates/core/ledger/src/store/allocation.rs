//! Chooses the ids of local purses and of offers.
//!
//! A purse id is never reused, because each use of a row has a higher generation. After a restore, the lost turns may have used the
//! next rows and generations, so the allocator skips a random number of both.

use kenvat_interface::limits::MAX_PARTITION_COUNT;
use kenvat_interface::{OfferId, PurseId};
use kenvat_protocol::AccountId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{LEDGER_STORE_VALUES, create_key};
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};

use super::Store;
use super::ids::{GENERATION_SHIFT, LIST_START_GENERATION, ROW_COUNT};
use super::pages::RowAddress;
use super::records::{modify_record, put_record, read_record};
use super::rows::Row;
use crate::ids::{create_local_id, is_local_purse};

const ROW_STATE_KEY: StateKey = create_key(LEDGER_STORE_VALUES, 0);
/// The last rows are only for the payouts that have no destination, which cannot be refused.
const RESERVED_ROW_COUNT: u32 = 1 << 20;
/// The last unreserved rows are only for the accounts that have fewer than [`MIN_ACCOUNT_ROW_COUNT`].
const SMALL_ACCOUNT_ROW_COUNT: u32 = 1 << 20;
const MIN_ACCOUNT_ROW_COUNT: u64 = 256;
/// An account has one share of the rows for each such part of its `max_purses`, and at least one.
const PURSES_PER_SHARE: u64 = 1 << 22;
/// The local purses and spending facets that a shard's callers can create, in all ledgers together.
pub const SHARD_PURSE_CAPACITY: u32 = ROW_COUNT - RESERVED_ROW_COUNT;
/// Free rows wait until there are this many, so that repeated closing advances each row's generation slowly. Lost turns then
/// use fewer generations than a restore skips.
const MIN_FREE_ROW_COUNT: u32 = 1024;
const MIN_SKIPPED_GENERATION_COUNT: u32 = 512;
const RANDOM_SKIPPED_GENERATION_COUNT: u32 = 3072;
/// A row is retired when it is freed beyond this generation. Every free row thus has room for a skip, and then for any partition.
const MAX_FREE_GENERATION: u32 =
    LIST_START_GENERATION - MIN_SKIPPED_GENERATION_COUNT - RANDOM_SKIPPED_GENERATION_COUNT - MAX_PARTITION_COUNT;

#[derive(Default, Serialize, Deserialize)]
struct RowState {
    /// No row from this index on has been used.
    next_unused_index: u32,
    /// The length of the queue of free rows, which their [`Row::value`]s link.
    free_count: u32,
    first_free_index: u32,
    last_free_index: u32,
    /// The last one for which ids were skipped.
    id_epoch: u32,
    /// Changes with `id_epoch`, and is 0 only before the first change. A row with another count skips generations.
    id_epoch_count: u8,
}

pub struct Allocator {
    rows: RowState,
    /// Each leader counts up from a random base, which makes offer ids distinct across shards, failovers and restores.
    last_offer_id: Option<OfferId>,
}

impl Allocator {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let rows = state.read_value(ROW_STATE_KEY)?.map(|value| decode_value(&value)).transpose()?;
        Ok(Self { rows: rows.unwrap_or_default(), last_offer_id: None })
    }

    /// Returns an upper bound of the local rows that have been used.
    pub(super) fn get_used_row_count(&self) -> u32 {
        self.rows.next_unused_index
    }
}

fn get_row_count_key(account: AccountId) -> StateKey {
    StateKey::new(LEDGER_STORE_VALUES, [3, account.0, 0])
}

/// Adds `difference` to the number of rows of `account`, unless the purse `id` is a fixed one.
pub(super) fn count_account_rows(
    account: AccountId,
    id: PurseId,
    difference: i64,
    host: &mut dyn Host,
) -> Result<(), StateError> {
    if !is_local_purse(id) {
        return Ok(());
    }
    modify_record(get_row_count_key(account), |count: &mut u64| *count = count.saturating_add_signed(difference), host)
}

impl RowState {
    fn adopt_id_epoch(&mut self, host: &mut dyn Host) {
        if self.id_epoch != host.get_id_epoch() {
            self.id_epoch = host.get_id_epoch();
            self.id_epoch_count = self.id_epoch_count.checked_add(1).unwrap_or(1);
            let remaining_count = SHARD_PURSE_CAPACITY.saturating_sub(self.next_unused_index);
            self.next_unused_index += remaining_count / 256 + (self.id_epoch >> 12) % (remaining_count / 64 + 1);
            put_record(ROW_STATE_KEY, self, host);
        }
    }

    fn has_unreserved_row(&self) -> bool {
        self.next_unused_index < SHARD_PURSE_CAPACITY
    }
}

impl Store {
    /// The id is below 2^62, as those of the offers that earlier versions have stored.
    #[inline]
    pub fn allocate_offer_id(&mut self, host: &mut dyn Host) -> OfferId {
        let last_id = self.allocator.last_offer_id.get_or_insert_with(|| host.generate_random_u64() >> 3);
        *last_id += 1;
        *last_id
    }

    /// Returns whether [`Self::allocate_row`] has a row for `account` without using the reserved ones.
    ///
    /// All accounts share the rows, and `max_purses` limits only one ledger. So an account has at most as many rows as it leaves to
    /// the others, or a multiple of that if the operator has raised its quota.
    pub fn has_free_row(&mut self, account: AccountId, host: &mut dyn Host) -> Result<bool, StateError> {
        let rows = &mut self.allocator.rows;
        rows.adopt_id_epoch(host);
        let remaining_count = SHARD_PURSE_CAPACITY.saturating_sub(rows.next_unused_index) + rows.free_count;
        let factor = (host.get_quotas(account)?.max_purses / PURSES_PER_SHARE).max(1);
        let shared_count = u64::from(remaining_count.saturating_sub(SMALL_ACCOUNT_ROW_COUNT));
        let limit = shared_count.saturating_mul(factor).max(MIN_ACCOUNT_ROW_COUNT);
        // No account has more rows than have been used.
        let has_share = u64::from(rows.next_unused_index) < limit
            || read_record(get_row_count_key(account), host)?.unwrap_or(0_u64) < limit;
        Ok(remaining_count > 0 && has_share)
    }

    /// Returns a new id in `partition`, and a row that has only its generation and `id_epoch_count`. The caller must write it.
    pub(super) fn allocate_row(
        &mut self,
        (partition, partition_count): (u32, u32),
        host: &mut dyn Host,
    ) -> Result<Option<(PurseId, Row)>, StateError> {
        assert!(
            partition < partition_count && partition_count <= MAX_PARTITION_COUNT,
            "partition {partition} is invalid"
        );
        self.allocator.rows.adopt_id_epoch(host);
        let state = &self.allocator.rows;
        let reuses_row = state.free_count >= if state.has_unreserved_row() { MIN_FREE_ROW_COUNT } else { 1 };
        let row_index = if reuses_row { state.first_free_index } else { state.next_unused_index };
        if row_index == ROW_COUNT {
            return Ok(None);
        }
        let free_row = self.read_row(RowAddress::new_local(row_index), host)?;
        let state = &mut self.allocator.rows;
        if reuses_row {
            (state.first_free_index, state.free_count) = (free_row.value as u32, state.free_count - 1);
        } else {
            state.next_unused_index += 1;
        }
        put_record(ROW_STATE_KEY, state, host);

        let mut generation = free_row.generation;
        if free_row.id_epoch_count != state.id_epoch_count {
            generation += MIN_SKIPPED_GENERATION_COUNT + state.id_epoch % RANDOM_SKIPPED_GENERATION_COUNT;
        }
        let high_bits = (create_local_id(self.shard, generation, row_index) >> GENERATION_SHIFT) as u32;
        generation += (partition + partition_count - high_bits % partition_count) % partition_count;
        let row = Row { generation, id_epoch_count: state.id_epoch_count, ..Row::default() };
        Ok(Some((create_local_id(self.shard, generation, row_index), row)))
    }

    /// Frees `row`, which is at `address`. A fixed row is never used again.
    pub(super) fn free_row(&mut self, address: RowAddress, row: &Row, host: &mut dyn Host) -> Result<(), StateError> {
        let generation = row.generation.saturating_add(1);
        self.write_row(address, &Row { generation, id_epoch_count: row.id_epoch_count, ..Row::default() }, host)?;
        if !address.is_local() || generation > MAX_FREE_GENERATION {
            return Ok(());
        }
        if self.allocator.rows.free_count == 0 {
            self.allocator.rows.first_free_index = address.row_index;
        } else {
            let last_address = RowAddress::new_local(self.allocator.rows.last_free_index);
            let last_row = self.read_row(last_address, host)?;
            self.write_row(last_address, &Row { value: address.row_index.into(), ..last_row }, host)?;
        }
        let state = &mut self.allocator.rows;
        (state.last_free_index, state.free_count) = (address.row_index, state.free_count + 1);
        put_record(ROW_STATE_KEY, state, host);
        Ok(())
    }
}
