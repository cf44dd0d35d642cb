//! What a native service, such as the escrow or the ledger, needs from its shard.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::message::{Expiry, Message, ShardTime};
use kenvat_protocol::operator::OrphanedPayout;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{AccountId, VatId};

use crate::{AccountQuotas, AccountStatus, Admission, Quotas, ScanPage, Usage};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VatStatus {
    Running,
    Suspended,
    Deleted,
}

/// The shard during one operation of a native service. The operation's writes and messages go into one batch.
pub trait Host {
    /// Returns the shard's time, which is constant during the operation.
    fn get_time(&self) -> &ShardTime;

    /// Returns the shard's time in microseconds since the Unix epoch.
    fn get_time_us(&self) -> u64 {
        self.get_time().time_us
    }

    /// Returns the cluster's time, which is behind the shard's after most clocks have stepped back.
    fn get_cluster_time_us(&self) -> u64 {
        self.get_time_us()
    }

    fn has_expired(&self, expiry: &Expiry) -> bool {
        expiry.has_passed(self.get_time())
    }

    /// Returns how far the shard's time may jump forward although most clocks are correct.
    fn get_max_clock_lag_us(&self) -> u64;

    /// Returns a time in microseconds that neither a step of the clocks nor a reset changes.
    fn get_steady_time_us(&self) -> u64;

    /// Returns the format version that the operation's writes and messages may use. It never decreases.
    fn get_format_version(&self) -> FormatVersion;

    /// Returns the number of shards that this worker knows. Their ids are `1..=shard_count`, and the count never decreases
    /// under one leader.
    fn get_shard_count(&self) -> u32;

    /// Returns a number that changes whenever the shard's state may have lost committed ids, as in a restore.
    fn get_id_epoch(&self) -> u32;

    /// Returns the generation of the current administrator token.
    fn get_admin_token_generation(&self) -> u64;

    /// Returns a number that no client can predict.
    fn generate_random_u64(&mut self) -> u64;

    /// Reads the shard's state, including the writes of [`Self::put_value`] and [`Self::delete_value`] that have not committed.
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError>;

    /// Like [`Self::read_value`], for the first `limit` entries of `range`.
    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError>;

    /// See [`StateOverlay::scan_page`](crate::StateOverlay::scan_page).
    fn scan_page(&mut self, range: RangeInclusive<StateKey>, limit: usize) -> Result<ScanPage, StateError>;

    fn put_value(&mut self, key: StateKey, value: Bytes);

    fn delete_value(&mut self, key: StateKey);

    /// Returns the size of the operation's writes since the last call.
    fn take_written_bytes(&mut self) -> u64 {
        0
    }

    /// Returns the committed state, for the tables that the service writes into each batch itself.
    fn get_committed_state(&mut self) -> &mut dyn StateReader;

    /// Returns the quotas of `account`, as lowered by the storage allowance.
    fn get_quotas(&mut self, account: AccountId) -> Result<Quotas, StateError>;

    /// Like [`Self::get_quotas`], for [`check_quota`](crate::check_quota).
    fn get_account_quotas(&mut self, account: AccountId) -> Result<AccountQuotas, StateError>;

    fn get_account_status(&mut self, _account: AccountId) -> Result<AccountStatus, StateError> {
        Ok(AccountStatus::Enabled)
    }

    /// Returns `account` unless it is deleted, and otherwise the account that now has its purses. Heirs form no cycle.
    fn resolve_heir(&mut self, mut account: AccountId) -> Result<AccountId, StateError> {
        while let AccountStatus::Deleted { heir } = self.get_account_status(account)? {
            account = heir;
        }
        Ok(account)
    }

    /// Returns an account that the operator has disabled or deleted under this leader, and that no earlier call has returned.
    fn poll_disabled_account(&mut self) -> Option<AccountId> {
        None
    }

    /// Returns whether the ledger data of `account` has reached its storage allowance.
    fn is_ledger_space_full(&mut self, _account: AccountId) -> Result<bool, StateError> {
        Ok(false)
    }

    fn get_usage(&mut self, account: AccountId) -> Result<&Usage, StateError>;

    /// Returns the usage of `account` for a change. The batch then writes the account's record, so hot paths avoid this.
    fn modify_usage(&mut self, account: AccountId) -> Result<&mut Usage, StateError>;

    /// Returns the status of a contract or a session of this shard.
    fn get_vat_status(&mut self, vat: VatId) -> Result<VatStatus, StateError>;

    /// Returns whether an upgrade of a contract of this shard waits for its tasks.
    fn is_vat_draining(&self, _vat: VatId) -> bool {
        false
    }

    /// Lists a payout that a ledger cannot apply for the operator, and raises an alarm.
    fn record_orphaned_payout(&mut self, _payout: OrphanedPayout) {}

    fn get_admission(&mut self) -> &mut dyn Admission;

    /// Sends `message`. The roles and shards of its sender and receiver decide whether it arrives in the same batch.
    fn send_message(&mut self, message: Message);

    /// Sends a ledger's `message` that reveals only committed state, which a contract of this shard may get in the same batch.
    fn send_receipt(&mut self, message: Message) {
        self.send_message(message);
    }

    /// Ends the running step of a loop, and starts one whose measured time `account` pays for. Returns false if the slice has no
    /// time or its batch no space left, in which case the loop must continue in a later slice. `unwritten_bytes` is what the
    /// service will add to the batch itself.
    fn start_measurement(&mut self, _account: Option<AccountId>, _unwritten_bytes: usize) -> bool {
        true
    }

    /// Returns whether the messages of `account` from other shards have just taken much more time than they bring credit.
    fn has_slow_deliveries(&self, _account: AccountId) -> bool {
        false
    }

    /// Returns whether the work that `account` has not requested, such as the expiry of its offers, must wait for the cost limiter.
    fn must_defer_background_work(&self, _account: AccountId) -> bool {
        false
    }

    /// Charges `account` for such work.
    fn charge_background_work(&mut self, _account: AccountId, _cost: Duration) {}
}
