//! The records that a ledger keeps outside its heap, for its journal.
//!
//! Their space is charged when it is reserved, so that no quota can refuse the write of a payout. The ledger is trusted to
//! use only as many indexes as it has reserved.

use bytes::Bytes;
use kenvat_protocol::abi::{MAX_READ_RECORD_COUNT, MAX_RECORD_BYTES};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, Role, Status, tables};
use kenvat_sandbox::{Guest, TurnFailure};

use super::{ENTRY_BYTES, PAYLOAD_BYTE_FUEL, SyscallResult, TurnHost, check_condition};
use crate::state::keys::encode_vat;

const WRITE_FUEL: u64 = 4000;
/// A read can miss the store's cache.
const READ_FUEL: u64 = 20_000;
/// Each further record of a read is usually in the same block.
const NEIGHBOR_READ_FUEL: u64 = 600;

impl TurnHost<'_> {
    fn check_ledger_role(&self) -> Result<(), Status> {
        check_condition(self.vat.role() == Some(Role::Ledger), Status::Forbidden)
    }

    fn get_record_key(&self, index: u64) -> StateKey {
        StateKey::new(tables::LEDGER_RECORDS, [encode_vat(self.vat), index, 0])
    }

    pub(super) fn save_state_error(&mut self, error: StateError) -> TurnFailure {
        TurnFailure::Internal(self.state_error.insert(error).to_string())
    }

    #[inline(never)]
    pub(super) fn reserve_records(&mut self, [account, record_count]: [u64; 2]) -> SyscallResult {
        self.check_ledger_role()?;
        check_condition(self.effects.record_reservation.is_none(), Status::Forbidden)?;
        let (account, size_bytes) = (AccountId(account), record_count.saturating_mul(MAX_RECORD_BYTES as u64));
        self.accounts.load_account(account, self.state).map_err(|error| self.save_state_error(error))?;
        check_condition(size_bytes <= self.accounts.get_unused_ledger_bytes(account), Status::QuotaExceeded)?;
        self.effects.record_reservation = Some((account, size_bytes));
        Ok(0)
    }

    #[inline(never)]
    pub(super) fn write_record(&mut self, [index, pointer, length]: [u64; 3], guest: &mut Guest) -> SyscallResult {
        self.check_ledger_role()?;
        check_condition(length <= MAX_RECORD_BYTES as u64, Status::LimitExceeded)?;
        guest.charge_fuel(WRITE_FUEL + length * PAYLOAD_BYTE_FUEL)?;
        let record = (self.get_record_key(index), Bytes::copy_from_slice(guest.read(pointer, length)?));
        self.effects.content_bytes += length + ENTRY_BYTES;
        self.effects.records.push(record);
        Ok(0)
    }

    #[inline(never)]
    pub(super) fn read_records(&mut self, words: [u64; 4], guest: &mut Guest) -> SyscallResult {
        let [first_index, count, length_pointer, output_pointer] = words;
        self.check_ledger_role()?;
        check_condition((1..=MAX_READ_RECORD_COUNT as u64).contains(&count), Status::LimitExceeded)?;
        let overlay = self.overlay.ok_or(Status::Forbidden)?;
        let range = self.get_record_key(first_index)..=self.get_record_key(first_index.saturating_add(count - 1));
        guest.charge_fuel(READ_FUEL + (count - 1) * NEIGHBOR_READ_FUEL)?;
        let records =
            overlay.scan_bytes(self.state, range, usize::MAX).map_err(|error| self.save_state_error(error))?;
        let mut lengths = [[0; 2]; MAX_READ_RECORD_COUNT];
        for (key, value) in records {
            let offset = key.parts[1] - first_index;
            guest.write(output_pointer.saturating_add(offset * MAX_RECORD_BYTES as u64), &value)?;
            lengths[offset as usize] = (value.len() as u16).to_le_bytes();
        }
        guest.write(length_pointer, lengths[..count as usize].as_flattened())?;
        Ok(0)
    }
}
