//! A shard's ledger service: the purses and holds of all ledgers on that shard, and the order of their calls.
//! `docs/internals/ledger.md` traces a swap and a transfer, and `journal/native-ledger.md` has the reasons.
//!
//! A call passes three layers, and only the first two can make it wait:
//!
//! 1. The `entry`, on the caller's shard, orders the calls of one caller.
//! 2. The `steps`, on the shard of the call's source, wait for verdicts and for reservations.
//! 3. The `methods` turn the records of the [`store`] into a result.
//!
//! Nothing is undone, so every method checks everything before its first change.

mod accounts;
mod audit;
mod call;
pub mod call_limits;
pub mod call_times;
pub mod conversion;
mod decoding;
pub mod destination_check;
mod diversions;
mod encoding;
mod entry;
pub mod escrow_messages;
mod expiring_facets;
mod fences;
mod footprint;
pub mod ids;
pub mod journal;
pub mod lanes;
pub mod messages;
mod methods;
pub mod offer_extension;
mod operation;
mod outbox;
mod payouts;
mod policy;
mod prefetch;
mod queries;
mod receipts;
mod registration;
mod repair;
mod settings;
pub mod settlement;
mod spending_facets;
mod steps;
pub mod store;
mod woken_work;

use std::collections::VecDeque;

use kenvat_interface::LedgerOptions;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::{Message, ObjectReference};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{LEDGER_SERVICE_VALUES, create_key};
use kenvat_protocol::{AccountId, BatchId, ShardId, VatId};
use kenvat_shard_state::{Failure, Host, RefusalRule};
use serde::{Deserialize, Serialize};

pub use self::accounts::PursePosition;
use self::audit::Audit;
use self::call_times::ReportedTimes;
use self::entry::Entry;
use self::fences::Fences;
use self::journal::{CongestedFlows, Journals};
use self::messages::PeerMessage;
use self::methods::AnsweredKeys;
use self::operation::Operation;
use self::outbox::Outbox;
use self::policy::Verdicts;
use self::queries::Queries;
use self::registration::KnownRegistrations;
pub use self::registration::is_registration_request;
use self::settings::SettingsCache;
pub use self::spending_facets::WalletFacetOrder;
use self::steps::{StepId, Steps};
use self::store::{Store, StoreOptions};
use self::woken_work::Backlog;

const COUNTERS_KEY: StateKey = create_key(LEDGER_SERVICE_VALUES, 0);

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counters {
    /// Numbers the calls of the entry, the steps and the requests to policies.
    last_number: u64,
    /// The last one for which numbers were skipped.
    id_epoch: u32,
    orphaned_payout_count: u64,
}

/// The ledger service of one shard, on its leader. Like the kernel, it runs ahead of the disk.
pub struct LedgerService {
    shard: ShardId,
    store: Store,
    entry: Entry,
    steps: Steps,
    fences: Fences,
    backlog: Backlog,
    /// What woken calls and steps have used since [`Self::pop_woken_fuel`] was last called.
    woken_fuel: Vec<(AccountId, u64)>,
    outbox: Outbox,
    verdicts: Verdicts,
    settings: SettingsCache,
    registrations: KnownRegistrations,
    answered_keys: AnsweredKeys,
    reported_times: ReportedTimes,
    journals: Journals,
    congested_flows: CongestedFlows,
    queries: Queries,
    /// The messages from this service to itself. It is empty between operations, so none is ever stored.
    local_messages: VecDeque<(AccountId, PeerMessage)>,
    audit: Audit<StepId>,
    /// Whether [`Counters::id_epoch`] has been compared with the shard's, which is constant under one leader.
    has_id_epoch: bool,
    counters: Counters,
    written_counters: (Counters, audit::Counters),
}

impl LedgerService {
    /// Opens the committed state. It reads the resident holds, and the unfinished calls and steps.
    pub fn open(shard: ShardId, options: StoreOptions, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (counters, audit_counters) =
            state.read_value(COUNTERS_KEY)?.map(|value| decode_value(&value)).transpose()?.unwrap_or_default();
        let mut verdicts = Verdicts::open(state)?;
        let (mut steps, entry) = (Steps::open(shard, &mut verdicts, state)?, Entry::open(state)?);
        for (number, call, reservation) in entry.iterate_reservations() {
            steps.insert_reservation(
                (StepId { entry: shard, number }, number),
                call.clone(),
                reservation.clone(),
                true,
            );
        }
        Ok(Self {
            shard,
            store: Store::open(shard, options, state)?,
            entry,
            queries: Queries::open(&steps),
            steps,
            fences: Fences::open(state)?,
            backlog: Backlog::default(),
            woken_fuel: Vec::new(),
            outbox: Outbox::open(state)?,
            verdicts,
            settings: SettingsCache::default(),
            registrations: KnownRegistrations::default(),
            answered_keys: AnsweredKeys::open(state)?,
            reported_times: ReportedTimes::default(),
            journals: Journals::open(state)?,
            congested_flows: CongestedFlows::default(),
            local_messages: VecDeque::new(),
            has_id_epoch: false,
            audit: Audit::new(audit_counters),
            counters,
            written_counters: (counters, audit_counters),
        })
    }

    /// Creates a ledger whose home is this shard. `partitions` has the vat of each partition, and starts with `ledger`.
    pub fn create_ledger(
        &mut self,
        ledger: VatId,
        issuer: AccountId,
        options: LedgerOptions<ObjectReference>,
        partitions: Vec<VatId>,
        host: &mut dyn Host,
    ) -> Result<(), Failure> {
        let mut operation = Operation::new(self, host);
        operation.create_ledger(ledger, issuer, options, partitions)?;
        Ok(operation.finish().map(drop)?)
    }

    /// Decides whether `sender`, which is on this shard, may send a new call of `account` to a ledger.
    #[inline]
    pub fn admit_call(&self, sender: VatId, account: AccountId, is_urgent: bool) -> Result<(), RefusalRule> {
        if is_urgent { Ok(()) } else { self.entry.admit_call(sender, account) }
    }

    /// Handles a call of a ledger's object from this shard, or a message for the [service's vat](ids::get_service_vat) from
    /// `origin`. Returns its cost in fuel. `token` is the [`ids::Owner::token`] of a calling session, and otherwise 0.
    #[inline]
    pub fn handle_message(
        &mut self,
        origin: ShardId,
        token: u64,
        message: &mut Message,
        host: &mut dyn Host,
    ) -> Result<u64, StateError> {
        let mut operation = Operation::new(self, host);
        operation.dispatch_message(origin, token, message)?;
        operation.finish()
    }

    /// Returns an account whose woken calls or steps have run, and their fuel. That is part of the fuel of the message that has woken them.
    #[inline]
    pub fn pop_woken_fuel(&mut self) -> Option<(AccountId, u64)> {
        self.woken_fuel.pop()
    }

    /// Does the work that no message triggers, or that one has left over, for about `max_fuel`.
    pub fn run_step(&mut self, max_fuel: u64, host: &mut dyn Host) -> Result<(), StateError> {
        Operation::new(self, host).run_background_work(max_fuel)
    }

    /// Returns the steady time at which [`Self::run_step`] next has work.
    pub fn next_deadline_us(&self) -> Option<u64> {
        let has_ready_work = self.steps.has_ready_slot() || !self.answered_keys.is_empty();
        let deadlines_us = [
            has_ready_work.then_some(0),
            self.entry.next_deadline_us(),
            self.steps.next_deadline_us(),
            self.fences.next_deadline_us(),
            self.outbox.next_deadline_us(),
            self.verdicts.next_deadline_us(),
            self.backlog.next_deadline_us(),
            self.store.next_expiry_steady_us().filter(|&expiry_us| expiry_us <= self.backlog.get_expiry_limit_us()),
            self.journals.next_expiry_steady_us(),
            self.congested_flows.next_deadline_us(),
            self.queries.next_deadline_us(),
            self.audit.next_deadline_us(),
        ];
        deadlines_us.into_iter().flatten().min()
    }

    /// Returns whether an answer can depend on the steady time although [`Self::next_deadline_us`] has none.
    pub fn may_have_periods(&self) -> bool {
        self.store.may_have_periods
    }

    /// Returns the number of unfinished calls of this shard's vats and sessions, and of the offers that wait for their flows.
    pub fn waiting_call_count(&self) -> usize {
        self.entry.call_count() + self.outbox.message_count()
    }

    /// The part of [`Self::waiting_call_count`] that is in the outbox.
    pub fn waiting_offer_count(&self) -> usize {
        self.outbox.message_count()
    }

    /// Returns the number of calls that wait or have a reservation at this shard's purses.
    pub fn step_count(&self) -> usize {
        self.steps.step_count()
    }

    /// Returns the number of callers for which this shard has a fence against payouts.
    pub fn fence_count(&self) -> usize {
        self.fences.len()
    }

    /// Iterates over the ledger and the number of units or items of each transfer that has left a purse of this shard, and has not
    /// ended.
    pub fn iterate_reservations(&self) -> impl Iterator<Item = (VatId, u64)> {
        self.steps.iterate_reservations()
    }

    /// Returns how many parts of decisions have named a hold that does not exist. Any is a sign of lost data or of a defect.
    pub fn orphaned_payout_count(&self) -> u64 {
        self.counters.orphaned_payout_count
    }

    /// Estimates what [`Self::write_changes`] would add. It is zero only if there is nothing to add.
    pub fn estimate_unwritten_bytes(&self) -> usize {
        usize::from((self.counters, self.audit.counters()) != self.written_counters) * size_of::<Counters>()
            + self.store.estimate_unwritten_bytes()
            + self.entry.estimate_unwritten_bytes()
            + self.steps.estimate_unwritten_bytes()
            + self.outbox.estimate_unwritten_bytes()
            + self.verdicts.estimate_unwritten_bytes()
    }

    /// Adds the net changes since the last call to `batch`, which must also get the writes that the [`Host`] has buffered.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        let counters = (self.counters, self.audit.counters());
        if std::mem::replace(&mut self.written_counters, counters) != counters {
            batch.put(COUNTERS_KEY, &encode_value(&counters));
        }
        self.store.write_changes(batch, batch_id);
        self.entry.write_changes(batch);
        self.steps.write_changes(batch);
        self.outbox.write_changes(batch);
        self.verdicts.write_changes(batch);
    }

    /// Records that all batches through `batch_id` have committed.
    pub fn handle_commit(&mut self, batch_id: BatchId) {
        self.store.handle_commit(batch_id);
    }

    fn allocate_number(&mut self) -> u64 {
        self.counters.last_number += 1;
        self.counters.last_number
    }
}
