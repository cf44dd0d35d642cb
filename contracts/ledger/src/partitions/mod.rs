//! A ledger whose purses are divided among several vats. `docs/partitioned-ledgers.md` describes the protocol.
//!
//! Units leave a partition only in a message to another partition, which cannot be refused once it is sent. Each such
//! message carries its sender's [`CutState`] number, through which an audit counts the units that are in transit.

mod audit;
mod facets;
mod payouts;
mod peers;
mod remote_calls;
mod transfer_check;
mod transfers;

use alloc::string::String;
use alloc::vec::Vec;

use kenvat::rights::{AccountUsage, Amount, EntryKind, PolicyRef, PurseId, PurseRef, Receipt, choose_partition};
use kenvat::system::{PEER_OBJECT, create_direct_reference, get_ledger_vat_id};
use kenvat::{Decode, Encode, IdMap, Page, Reply, Result, ensure, get_own_vat, get_sender_vat};

use self::audit::{AuditRun, AuditStep, CutState, StepResult};
pub use self::facets::{PartitionChoice, PartitionedAuditor, PartitionedLedger};
pub use self::payouts::ChangeRoute;
use self::payouts::PooledSettlement;
pub use self::peers::Peers;
use self::remote_calls::RemoteCalls;
pub use self::remote_calls::{Purpose, REVOCATION_FLAG, UNLOCK_FLAG};
use self::transfer_check::TransferCheck;
pub use self::transfers::{DepositRequest, Destination, InFlightCounts};
use crate::LedgerState;
use crate::budget::Caller;
use crate::facets::{Access, Epoch, create_full_facet};
use crate::journal::Details;
use crate::payouts::PayoutOrigin;
use crate::purse_table::get_generation;
use crate::queue::Stage;
use crate::revocation::Authority;
use crate::settings::Setting;

/// The vats of a ledger. An ordinary ledger is its own only partition.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct Partitions {
    vats: Vec<u64>,
    own_index: u32,
}

impl Partitions {
    /// `vats` comes from the kernel, which also chose their ids, or is `None` for an ordinary ledger.
    pub fn new(vats: Option<Vec<u64>>) -> Result<Self> {
        let own_vat = get_own_vat();
        let vats = vats.unwrap_or_else(|| alloc::vec![own_vat]);
        let is_valid = vats.iter().all(|&vat| get_ledger_vat_id(vat) == get_ledger_vat_id(own_vat));
        let own_index = vats.iter().position(|&vat| vat == own_vat).filter(|_| is_valid);
        let own_index = own_index.ok_or_else(|| kenvat::format_error!(InvalidArgument, "expected only `options`"))?;
        let partitions = Self { vats, own_index: own_index as u32 };
        ensure!(!partitions.has_duplicates(), InvalidArgument, "expected only `options`");
        Ok(partitions)
    }

    pub fn has_duplicates(&self) -> bool {
        (1..self.vats.len()).any(|index| self.vats[..index].contains(&self.vats[index]))
    }

    #[inline(always)]
    pub fn count(&self) -> u32 {
        self.vats.len() as u32
    }

    #[inline(always)]
    pub fn is_partitioned(&self) -> bool {
        self.count() > 1
    }

    pub fn own_index(&self) -> u32 {
        self.own_index
    }

    pub fn get_vat(&self, partition: u32) -> u64 {
        // An operation of a ledger whose duplicate partitions were removed can name a higher index.
        self.vats.get(partition as usize).copied().unwrap_or_else(get_own_vat)
    }

    /// Returns the partition of `purse`, unless that is this one.
    #[inline(always)]
    pub fn find_remote_partition(&self, purse: PurseId) -> Option<u32> {
        let partition = if self.is_partitioned() { get_generation(purse) % self.count() } else { 0 };
        (partition != self.own_index).then_some(partition)
    }

    /// Returns the partition of a new purse, unless that is this one. By default, all purses of one caller share a
    /// partition, so that its calls keep their order.
    pub fn choose_remote_partition(&self, partition: Option<u32>) -> Result<Option<u32>> {
        let count = self.count();
        let partition = partition.unwrap_or_else(|| choose_partition(get_sender_vat(), count));
        ensure!(partition < count, InvalidArgument, "`partition` {partition} is not below partition_count {count}");
        Ok((partition != self.own_index).then_some(partition))
    }

    pub fn get_peer(&self, partition: u32) -> PartitionPeerRef {
        PartitionPeerRef::from_vat(self.get_vat(partition))
    }

    /// Returns the index of the partition whose vat is `vat`.
    fn find_index(&self, vat: u64) -> u32 {
        self.vats.iter().position(|&candidate| candidate == vat).expect("the vat is a partition of this ledger") as u32
    }

    pub fn get_next_peer(&self) -> Option<PartitionPeerRef> {
        self.vats.get(self.own_index as usize + 1).map(|&vat| PartitionPeerRef::from_vat(vat))
    }
}

/// What only a partitioned ledger uses.
#[derive(Default)]
pub struct PartitionState {
    /// By purse id.
    pub in_flight: IdMap<InFlightCounts>,
    /// By the key that the escrow chose.
    pub settlements: IdMap<PooledSettlement>,
    pub cut: CutState,
    /// Only the first partition coordinates audits.
    pub audit_run: AuditRun,
    /// The remote call of the latest reset, until it has ended. No audit step starts meanwhile.
    pub reset_call_id: Option<u64>,
    pub remote_calls: RemoteCalls,
    pub peers: Peers,
    transfer_check: Option<TransferCheck>,
}

/// A partition as the others call it. None of these methods can fail. The frequent ones have short names because each name
/// is logged with its message.
#[kenvat::interface]
pub trait PartitionPeer {
    /// Credits a payout that left a hold of the sender, and sends its receipt.
    #[allow(clippy::too_many_arguments, reason = "a flat argument list is the cheapest to decode")]
    fn pay(
        &mut self,
        cut_number: u64,
        destination: PurseId,
        account: u64,
        amount: Amount,
        change: Option<ChangeRoute>,
        origin: Option<PayoutOrigin>,
        receipt: &mut Reply<Receipt>,
    );
    /// Adds what the sender's holds contribute to a settlement that this partition pays out.
    fn contribute(&mut self, cut_number: u64, settlement_key: u64, unit_count: u64);
    /// Credits a transfer and answers it, or returns it.
    #[allow(clippy::too_many_arguments, reason = "a flat argument list is the cheapest to decode")]
    fn receive(
        &mut self,
        cut_number: u64,
        source: Access,
        destination: Destination,
        amount: Amount,
        memo: Option<String>,
        reply: &mut Reply<Option<PurseRef>>,
    );
    /// Confirms that a transfer from `source` was credited.
    fn confirm(&mut self, source: PurseId);
    /// Takes back a transfer, and answers it with `error`, which is a status and a message.
    fn reverse(&mut self, cut_number: u64, source: Access, amount: Amount, error: (u32, String), reply: &mut Reply);
    /// Starts a transfer that was requested at its destination.
    fn pull(&mut self, request: DepositRequest, reply: &mut Reply);
    /// Follows the `receive` or the failure of a `pull`. Only a deposit that the code of 0.2.0 has started waits for it.
    fn end_deposit(&mut self, destination: PurseId);
    fn create_purse(&mut self, is_delegated: bool, reply: &mut Reply<PurseRef>);
    fn recover_purses(&self, cursor: Option<u64>, reply: &mut Reply<Page<PurseRef>>);
    /// Adds the usage of this partition and all later ones to `usage`.
    fn sum_usage(&self, account: u64, usage: AccountUsage, reply: &mut Reply<AccountUsage>);
    fn set_policy(&mut self, policy: PolicyRef, reply: &mut Reply);
    fn set_frozen(&mut self, authority: Authority, is_frozen: bool, reply: &mut Reply);
    fn run_audit_step(&mut self, step: AuditStep);
    fn finish_audit_step(&mut self, result: StepResult);
    /// Is confirmed once all units that the sender sent before its cut have arrived.
    fn flush(&self);
    fn confirm_flush(&mut self);
    /// Forgets the answers that this partition awaits, and passes the call on to the next.
    fn reset(&mut self, cut_number: u64, reply: &mut Reply);
    fn enable_journal(&mut self, issuer: u64, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply);
    /// Says that the sender has this method and the following ones. See [`Peers`].
    fn announce_upgrade(&mut self, is_answer: bool);
    fn apply_setting(&mut self, setting: Setting);
    /// Like `enable_journal`, for this partition alone.
    fn apply_journal(&mut self, issuer: u64, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply);
    /// Answers a transfer with `error`, or with the error for its `destination` if that cannot receive.
    fn refuse_transfer(&self, destination: PurseId, epoch: Epoch, error: (u32, String), reply: &mut Reply);
    /// Is confirmed once this partition has answered all earlier transfers of the sender. See [`TransferCheck`].
    fn check_transfers(&self, check_id: u64);
    fn confirm_check(&mut self, check_id: u64);
    /// Says that the `pull` with `call_id` waits for the verdict on an earlier operation of its source. As in an ordinary ledger,
    /// it then delays only the operations that a policy can delay.
    fn report_policy_wait(&mut self, call_id: u64);
}

impl PartitionPeerRef {
    #[inline]
    pub fn from_vat(partition_vat: u64) -> Self {
        Self(create_direct_reference(partition_vat, PEER_OBJECT))
    }
}

impl PartitionPeer for LedgerState {
    #[inline]
    fn pay(
        &mut self,
        cut_number: u64,
        destination: PurseId,
        account: u64,
        amount: Amount,
        change: Option<ChangeRoute>,
        origin: Option<PayoutOrigin>,
        receipt: &mut Reply<Receipt>,
    ) {
        self.record_arrival(cut_number, amount.count());
        self.credit_remote_payout(destination, (account, amount, change), origin.unwrap_or_default(), receipt);
    }

    fn contribute(&mut self, cut_number: u64, settlement_key: u64, unit_count: u64) {
        self.record_arrival(cut_number, unit_count);
        self.extend_settlement(settlement_key, unit_count, None);
    }

    fn receive(
        &mut self,
        cut_number: u64,
        source: Access,
        destination: Destination,
        amount: Amount,
        memo: Option<String>,
        reply: &mut Reply<Option<PurseRef>>,
    ) {
        self.record_arrival(cut_number, amount.count());
        self.receive_transfer(source, destination, amount, memo, reply);
    }

    fn confirm(&mut self, source: PurseId) {
        self.record_transfer_answer(source);
        self.end_in_flight(source, |counts| &mut counts.outgoing_count);
    }

    fn reverse(&mut self, cut_number: u64, source: Access, amount: Amount, error: (u32, String), reply: &mut Reply) {
        self.record_arrival(cut_number, amount.count());
        if self.purses.contains_purse(source.purse) {
            self.reverse_debit(source, &amount);
            self.record_entry(EntryKind::Reversal, source.purse, &amount, Details::default());
        } else {
            // Only a reset lets a purse close while its transfer is in flight.
            self.credit_payout(None, Caller::from_sender().account, amount, PayoutOrigin::default());
        }
        reply.send_error(transfers::decode_error(error));
        self.confirm(source.purse);
    }

    fn pull(&mut self, request: DepositRequest, reply: &mut Reply) {
        self.start_pull(request, reply);
    }

    fn report_policy_wait(&mut self, call_id: u64) {
        self.release_selected_locks(call_id, |lock| lock.lane.0 == Stage::Partitions);
    }

    fn end_deposit(&mut self, destination: PurseId) {
        self.end_in_flight(destination, |counts| &mut counts.deposit_count);
    }

    fn create_purse(&mut self, is_delegated: bool, reply: &mut Reply<PurseRef>) {
        reply.send_result(self.insert_purse(Caller { is_delegated, ..Caller::from_sender() }).map(create_full_facet));
    }

    fn recover_purses(&self, cursor: Option<u64>, reply: &mut Reply<Page<PurseRef>>) {
        let result = self.send_purse_page(cursor, reply);
        reply.send_if_error(result);
    }

    fn sum_usage(&self, account: u64, usage: AccountUsage, reply: &mut Reply<AccountUsage>) {
        let AccountUsage { offer_weight, purse_count, key_weight } = self.get_account_usage(account);
        let usage = AccountUsage {
            offer_weight: usage.offer_weight.saturating_add(offer_weight),
            purse_count: usage.purse_count.saturating_add(purse_count),
            key_weight: usage.key_weight.into_iter().chain(key_weight).reduce(u32::saturating_add),
        };
        match self.partitions.get_next_peer() {
            Some(peer) => {
                let result = peer.sum_usage(account, usage).admit_once().forward(reply);
                reply.send_if_error(result);
            }
            None => reply.send_value(usage),
        }
    }

    fn set_policy(&mut self, policy: PolicyRef, reply: &mut Reply) {
        self.pass_setting_on(Setting::Policy(policy), reply);
    }

    fn set_frozen(&mut self, authority: Authority, is_frozen: bool, reply: &mut Reply) {
        self.pass_setting_on(Setting::Frozen(authority, is_frozen), reply);
    }

    fn announce_upgrade(&mut self, is_answer: bool) {
        self.record_announcement(is_answer);
    }

    fn apply_setting(&mut self, setting: Setting) {
        self.apply_direct_setting(setting);
    }

    fn apply_journal(&mut self, issuer: u64, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply) {
        let result = self.configure_journal(issuer, entry_count, max_age_us);
        reply.send_result(result.map(|()| self.settings.record_direct_journal()));
    }

    fn refuse_transfer(&self, destination: PurseId, epoch: Epoch, error: (u32, String), reply: &mut Reply) {
        reply.send_error(self.check_destination(destination, epoch).err().unwrap_or(transfers::decode_error(error)));
    }

    fn enable_journal(&mut self, issuer: u64, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply) {
        let result = self.start_journal(issuer, entry_count, max_age_us, reply);
        reply.send_if_error(result);
    }

    fn run_audit_step(&mut self, step: AuditStep) {
        self.execute_audit_step(step);
    }

    fn finish_audit_step(&mut self, result: StepResult) {
        self.collect_step_result(result);
    }

    fn flush(&self) {
        send_notice(PartitionPeerRef::from_vat(get_sender_vat()).confirm_flush());
    }

    fn confirm_flush(&mut self) {
        self.count_flush_confirmation();
    }

    fn check_transfers(&self, check_id: u64) {
        send_notice(PartitionPeerRef::from_vat(get_sender_vat()).confirm_check(check_id));
    }

    fn confirm_check(&mut self, check_id: u64) {
        self.record_check_answer(check_id);
    }

    fn reset(&mut self, cut_number: u64, reply: &mut Reply) {
        self.abandon_audit(cut_number);
        for (purse, _) in core::mem::take(&mut self.partition.in_flight).iter() {
            self.pending.wake_purse(purse);
        }
        self.abandon_remote_calls();
        self.settings.forget_direct_changes();
        self.rediscover_peers();
        self.pending.schedule_drain();
        match self.partitions.get_next_peer() {
            Some(peer) => crate::protocol::send_required(peer.reset(cut_number), reply),
            None => reply.send_value(()),
        }
    }
}

/// What only the operator asks of a ledger.
#[kenvat::interface]
pub trait Repair {
    fn set_ledger_frozen(&mut self, is_frozen: bool, reply: &mut Reply);
    /// Follows a shard's loss of committed state, and with it of messages for which partitions would wait for ever.
    fn reset_partitions(&mut self, reply: &mut Reply);
}

impl Repair for LedgerState {
    fn set_ledger_frozen(&mut self, is_frozen: bool, reply: &mut Reply) {
        self.change_setting(Setting::Frozen(Authority::Operator, is_frozen), reply);
    }

    fn reset_partitions(&mut self, reply: &mut Reply) {
        // This partition may have lost the latest cuts, but they were far fewer than the seconds since 1970.
        let cut_number = self.partition.cut.number.max(kenvat::get_time_us() / 1_000_000) + 1;
        let purpose = (Caller::from_sender().account, Purpose::Reset);
        let call_id = self.start_remote_call(purpose, 1, Vec::new(), reply.take());
        self.partition.reset_call_id = Some(call_id.0);
        self.reset(cut_number, &mut call_id.create_reply());
    }
}

/// Sends a one-way message on which the protocol depends.
pub fn send_notice(request: kenvat::Request<'_, impl Encode, ()>) {
    crate::protocol::send_required(request, &mut Reply::default());
}
