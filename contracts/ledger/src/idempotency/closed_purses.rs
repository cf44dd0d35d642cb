//! Keeps the revoked references of a closed purse from using its keys, whose results can contain other purses.
//!
//! Closing frees a purse's epoch. A record in the key table, whose fingerprint is that epoch, outlasts the purse's keys.

use kenvat::rights::PurseId;
use kenvat::rights::limits::MAX_KEY_RETENTION_US;
use kenvat::{Result, ensure};

use super::table::{KeyRecord, RECORD_ID_MASK};
use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::Epoch;

/// The receipt of the purse's last offer, with which that key's retention starts, may still be on its way.
const EPOCH_RETENTION_US: u64 = 2 * MAX_KEY_RETENTION_US;

impl LedgerState {
    /// Returns the id and the checksum of the record for `purse`.
    fn locate_final_epoch(&self, purse: PurseId) -> (u64, u64) {
        let [record_id, checksum] = self.keys.hash_value(&("closed purse", purse));
        (record_id & RECORD_ID_MASK, checksum)
    }

    /// Must precede the closing of `purse`, which fails if its account has no space for the record.
    pub fn keep_final_epoch(&mut self, purse: PurseId) -> Result {
        let epoch = self.revocations.get_epoch(purse);
        if epoch == 0 || !self.keys.has_secret() {
            return Ok(());
        }
        let ((record_id, checksum), account) = (self.locate_final_epoch(purse), self.purses.get_owner(purse));
        ensure!(
            !self.keys.records.contains_key(record_id),
            Conflict,
            "the purse's hash equals that of a key; retry later"
        );
        self.budget.reserve_usage(Caller { account, is_delegated: false }, Pool::Keys, 1)?;
        self.keys.records.insert(record_id, KeyRecord::new(checksum, epoch.into(), account, None));
        self.schedule_key_expiry(record_id, EPOCH_RETENTION_US);
        Ok(())
    }

    /// Returns the epoch in which `purse` was closed, if it had been revoked and can still have keys.
    pub fn find_final_epoch(&self, purse: PurseId) -> Option<Epoch> {
        let (record_id, checksum) = self.keys.has_secret().then(|| self.locate_final_epoch(purse))?;
        let record = self.keys.records.get(record_id).filter(|record| record.checksum == checksum)?;
        Some(record.fingerprint as Epoch)
    }
}
