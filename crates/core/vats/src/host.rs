//! What the vats lend to the shard's native services: the shard's state, an inbox, and the accounts' budgets.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::message::{Message, ShardTime};
use kenvat_protocol::operator::OrphanedPayout;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::usage::NO_VAT;
use kenvat_protocol::versions::FormatVersion;
use kenvat_protocol::{AccountId, Role, Timestamp, VatId, tables};
use kenvat_shard_state::batch_limits::{MESSAGE_OVERHEAD_BYTES, SLICE_OUTPUT_BYTES};
use kenvat_shard_state::cost::Credit;
use kenvat_shard_state::{
    AccountQuotas, AccountStatus, Admission, Host, MessageSink, Payer, Quotas, ScanPage, Usage, VatStatus, WorkKind,
};
use rand::Rng;

use crate::state::keys::get_vat_key;
use crate::state::vat::VatRecord;
use crate::{Shared, VatContext, Vats};

pub struct ShardHost<'a, 'context> {
    shared: &'a mut Shared,
    context: &'a mut VatContext<'context>,
    sink: &'a mut dyn MessageSink,
    /// The size of the operation's messages.
    sent_bytes: usize,
    written_bytes: usize,
}

impl Shared {
    #[inline]
    pub fn create_host<'a, 'context>(
        &'a mut self,
        context: &'a mut VatContext<'context>,
        sink: &'a mut dyn MessageSink,
    ) -> ShardHost<'a, 'context> {
        self.clock.update_time(context.clock);
        ShardHost { shared: self, context, sink, sent_bytes: 0, written_bytes: 0 }
    }
}

impl Vats {
    /// Returns the environment of one operation of a native service. [`Self::write_changes`] includes its writes.
    #[inline]
    pub fn create_host<'a, 'context>(
        &'a mut self,
        context: &'a mut VatContext<'context>,
        sink: &'a mut dyn MessageSink,
    ) -> ShardHost<'a, 'context> {
        self.shared.create_host(context, sink)
    }

    /// Returns whether messages that [`Self::deliver`] has queued for the native service `id` may remain.
    pub fn has_service_inbox(&self, id: VatId) -> bool {
        self.table.contains_key(&id)
    }

    /// Removes the next message that [`Self::deliver`] has queued for the native service `id`. The caller must handle it in
    /// the open batch.
    pub fn pop_service_message(
        &mut self,
        id: VatId,
        state: &mut dyn StateReader,
    ) -> Result<Option<Message>, StateError> {
        let Some(vat) = self.table.get_mut(&id) else { return Ok(None) };
        let Some((message, source)) = self.shared.find_next_message(vat, state)? else { return Ok(None) };
        self.shared.consume_message(vat, source, message.account);
        Ok(Some(message))
    }

    /// Makes an idle shard save its steady time often enough for the ledger service's next `deadline`.
    pub fn set_service_deadline(&mut self, deadline: Option<Timestamp>) {
        self.shared.scheduling.service_deadline = deadline;
    }
}

impl Host for ShardHost<'_, '_> {
    fn get_time(&self) -> &ShardTime {
        self.shared.clock.time()
    }

    fn get_cluster_time_us(&self) -> u64 {
        self.context.clock.unix_time_us
    }

    fn get_max_clock_lag_us(&self) -> u64 {
        self.context.runtime.max_clock_lag_us
    }

    fn get_steady_time_us(&self) -> u64 {
        self.shared.clock.get_steady_time_us()
    }

    fn get_format_version(&self) -> FormatVersion {
        self.shared.format.get_version(self.context.runtime.format_version)
    }

    fn get_shard_count(&self) -> u32 {
        self.context.shard_count
    }

    fn get_id_epoch(&self) -> u32 {
        self.shared.id_epoch
    }

    fn get_admin_token_generation(&self) -> u64 {
        self.context.runtime.admin_token_generation
    }

    fn generate_random_u64(&mut self) -> u64 {
        self.context.runtime.rng.random()
    }

    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.shared.overlay.read_bytes(self.context.state, key)
    }

    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError> {
        self.shared.overlay.scan_bytes(self.context.state, range, limit)
    }

    fn scan_page(&mut self, range: RangeInclusive<StateKey>, limit: usize) -> Result<ScanPage, StateError> {
        self.shared.overlay.scan_page(self.context.state, range, limit)
    }

    fn put_value(&mut self, key: StateKey, value: Bytes) {
        self.written_bytes += size_of::<StateKey>() + value.len();
        self.shared.overlay.put_bytes(key, value);
    }

    fn delete_value(&mut self, key: StateKey) {
        self.written_bytes += size_of::<StateKey>();
        self.shared.overlay.delete(key);
    }

    fn take_written_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.written_bytes) as u64
    }

    fn get_committed_state(&mut self) -> &mut dyn StateReader {
        self.context.state
    }

    fn get_quotas(&mut self, account: AccountId) -> Result<Quotas, StateError> {
        self.shared.accounts.read_quotas(account, self.context.state)
    }

    fn get_account_quotas(&mut self, account: AccountId) -> Result<AccountQuotas, StateError> {
        self.shared.accounts.get_account_quotas(account, self.context.state)
    }

    fn get_account_status(&mut self, account: AccountId) -> Result<AccountStatus, StateError> {
        self.shared.accounts.read_status(account, self.context.state)
    }

    fn poll_disabled_account(&mut self) -> Option<AccountId> {
        self.shared.disabled_accounts.pop_first()
    }

    #[inline]
    fn is_ledger_space_full(&mut self, account: AccountId) -> Result<bool, StateError> {
        self.shared.accounts.is_ledger_space_full(account, self.context.state)
    }

    fn get_usage(&mut self, account: AccountId) -> Result<&Usage, StateError> {
        self.shared.accounts.load_account(account, self.context.state)?;
        Ok(self.shared.accounts.get_usage(account))
    }

    fn modify_usage(&mut self, account: AccountId) -> Result<&mut Usage, StateError> {
        self.shared.accounts.load_account(account, self.context.state)?;
        Ok(self.shared.accounts.modify_allocation(account))
    }

    #[inline]
    fn is_vat_draining(&self, vat: VatId) -> bool {
        self.shared.scheduling.drain_deadlines.iter().any(|&(_, draining_vat)| draining_vat == vat)
    }

    fn get_vat_status(&mut self, vat: VatId) -> Result<VatStatus, StateError> {
        let state = &mut *self.context.state;
        if vat.role() == Some(Role::Session) {
            // A session is committed before its objects reach a ledger, and one that is ending starts its own refunds.
            let record = state.read_value(tables::create_key(tables::SESSIONS, vat.index()))?;
            return Ok(if record.is_some() { VatStatus::Running } else { VatStatus::Deleted });
        }
        Ok(match self.shared.overlay.read_record::<VatRecord>(state, get_vat_key(tables::VAT_RECORDS, vat))? {
            Some(record) if record.is_suspended => VatStatus::Suspended,
            Some(_) => VatStatus::Running,
            None => VatStatus::Deleted,
        })
    }

    fn record_orphaned_payout(&mut self, payout: OrphanedPayout) {
        self.shared.orphaned_payouts.insert_discarded(&payout, &mut self.shared.overlay);
    }

    fn get_admission(&mut self) -> &mut dyn Admission {
        self.sink
    }

    fn send_message(&mut self, message: Message) {
        self.sent_bytes += MESSAGE_OVERHEAD_BYTES as usize + message.payload.len();
        self.sink.send(message);
    }

    fn send_receipt(&mut self, message: Message) {
        self.sent_bytes += MESSAGE_OVERHEAD_BYTES as usize + message.payload.len();
        self.sink.send_receipt(message);
    }

    fn start_measurement(&mut self, account: Option<AccountId>, unwritten_bytes: usize) -> bool {
        self.shared.finish_step(self.context.runtime);
        self.shared.work_meter.start_step(account.map(|account| Payer(account, WorkKind::Background)));
        self.shared.work_meter.has_time()
            && self.shared.overlay.dirty_bytes() + self.sent_bytes + unwritten_bytes < SLICE_OUTPUT_BYTES
    }

    fn has_slow_deliveries(&self, account: AccountId) -> bool {
        self.context.runtime.cost_limiter.exceeds_credit(Payer(account, WorkKind::Deliveries))
    }

    fn must_defer_background_work(&self, account: AccountId) -> bool {
        let (limiter, payer) = (&self.context.runtime.cost_limiter, Payer(account, WorkKind::Background));
        limiter.find_debt(payer).is_some() || limiter.must_postpone_step(payer)
    }

    fn charge_background_work(&mut self, account: AccountId, cost: Duration) {
        self.shared.counters.background_cost += cost;
        self.shared.charge_cost(Payer(account, WorkKind::Background), NO_VAT, cost, Credit::NONE, self.context.runtime);
    }
}
