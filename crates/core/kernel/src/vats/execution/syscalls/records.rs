//! The records that a ledger keeps outside its heap, for its journal.
//!
//! Their space is charged when it is reserved, so that no quota can refuse the write of a payout. The ledger is trusted to
//! use only as many indexes as it has reserved.

use bytes::Bytes;
use kenvat_protocol::abi::MAX_RECORD_BYTES;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, Role, Status, tables};
use kenvat_sandbox::{Guest, TurnFailure};

use super::{ENTRY_BYTES, PAYLOAD_BYTE_FUEL, SyscallResult, TurnHost, check_condition};
use crate::vats::state::keys::encode_vat;

const WRITE_FUEL: u64 = 4000;
/// A read can miss the store's cache.
const READ_FUEL: u64 = 20_000;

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
    pub(super) fn read_record(&mut self, [index, pointer]: [u64; 2], guest: &mut Guest) -> SyscallResult {
        self.check_ledger_role()?;
        let (overlay, key) = (self.overlay.ok_or(Status::Forbidden)?, self.get_record_key(index));
        guest.charge_fuel(READ_FUEL)?;
        let value = overlay.read_bytes(self.state, key).map_err(|error| self.save_state_error(error))?;
        let Some(value) = value else { return Ok(0) };
        guest.prepare_write(pointer, value.len() as u64)?.copy_from_slice(&value);
        Ok(value.len() as u64)
    }
}
