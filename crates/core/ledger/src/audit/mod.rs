//! Sums each ledger's purses and holds at a consistent cut of the whole cluster, while calls and swaps continue.
//!
//! A ledger's home collects its `audit` calls ([`calls`]). Shard 1 runs one round for all ledgers that are due ([`rounds`]), in
//! which every shard counts its records ([`cut`]). Only [`Counters`] are durable, so a failover repeats a round and never changes a
//! result. `journal/ledger-audit.md` has the reasons.

mod calls;
mod cut;
mod rounds;
mod service;
#[cfg(test)]
mod tests;

use std::ops::AddAssign;

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use serde::{Deserialize, Serialize};

use self::calls::Calls;
pub use self::calls::{AuditAnswer, AuditCall};
use self::cut::Cut;
use self::rounds::Rounds;

const COORDINATOR: ShardId = ShardId::ROOT;
/// It bounds the size of each message.
const MAX_LEDGER_COUNT: usize = 4096;
/// How often a call that waits has the shards asked for their progress.
const POLL_INTERVAL_US: u64 = 500_000;
/// A shard that has owed an answer or an acknowledgment for this long is reported as missing.
const MISSING_SHARD_US: u64 = 1_000_000;
/// A question is repeated after this time, because reopening a channel can discard its answer.
const REPEAT_INTERVAL_US: u64 = 10_000_000;

/// Returns the least time between two rounds, or two requests of one home. It bounds the coordinator's rate of messages.
fn get_min_interval_us(shard_count: u32) -> u64 {
    20_000 + 500 * u64::from(shard_count)
}

/// The sums of one ledger on some shards. A message that crosses the cut can make those of the holds negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    pub purse_total: i128,
    /// Includes the units or items that are reserved or in a message.
    pub hold_total: i128,
    pub purse_count: i64,
    pub hold_count: i64,
}

impl AddAssign for Sums {
    fn add_assign(&mut self, other: Self) {
        self.purse_total += other.purse_total;
        self.hold_total += other.hold_total;
        self.purse_count += other.purse_count;
        self.hold_count += other.hold_count;
    }
}

pub type LedgerSums = Vec<(VatId, Sums)>;

/// A home's request for a round that starts after it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subject {
    pub ledger: VatId,
    /// Whether a round without the missing shards satisfies it.
    pub allows_partial: bool,
}

/// The first field of most is the number of a round, which is that of its cut.
#[derive(Debug, Serialize, Deserialize)]
pub enum AuditMessage {
    /// From a home to the coordinator, with the `run` for each subject. [`Self::Status`] answers it.
    Request(Vec<(Subject, u64)>),
    /// With the missing shards.
    Status(Vec<ShardId>),
    /// To a home, with the shards that the sums omit.
    Report(Vec<(VatId, u64, Sums)>, Vec<ShardId>),

    /// From the coordinator to every shard except the listed ones. It has the round's ledgers; 0.4.0 omitted more than 16.
    Cut(u64, Vec<ShardId>, Option<Vec<VatId>>),
    /// The sender has counted its records, and its messages from before the cut have been applied. `max_peer` is the highest shard
    /// to which it had sent any.
    Flushed {
        round: u64,
        max_peer: ShardId,
        scan_time_us: u64,
    },
    /// From the coordinator to a shard that it awaits.
    Poll(u64),
    /// With the shards that the sender awaits, or `None` if it has nothing left to do in that round.
    Progress(u64, Option<Vec<ShardId>>),
    /// From the coordinator to the first shard of a group, with the ledgers and the whole group.
    CollectGroup(u64, Vec<VatId>, Vec<ShardId>),
    Collect(u64, Vec<VatId>),
    /// `None` if the sender no longer has its count.
    Sums(u64, Option<LedgerSums>),
    GroupSums(u64, LedgerSums),
    /// The round cannot complete. The second field is the sender's cut number, which the next round must exceed.
    Lost(u64, u64),
}

/// The audit's durable state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    cut_number: u64,
    /// The highest `run` that this shard has requested.
    last_run: u64,
}

/// What the audit needs from its service.
pub trait AuditHost {
    fn get_steady_time_us(&self) -> u64;
    fn get_shard_count(&self) -> u32;
    /// Starts a scan that counts the purses and holds as they are now. Returns the sums of the reservations.
    fn start_scan(&mut self) -> LedgerSums;
    /// Lets the scan omit the records of other ledgers than `ledgers`.
    fn narrow_scan(&mut self, ledgers: &[VatId]) -> Result<(), StateError>;
    /// Continues the scan, and returns its result once.
    fn advance_scan(&mut self) -> Result<Option<LedgerSums>, StateError>;
    /// Charges `account` for the scans of all shards for a ledger with `record_count` purses and holds, which has shared its round with
    /// others: `ledger_count` in all.
    fn charge_scan(&mut self, _account: AccountId, _record_count: u64, _ledger_count: usize) {}
    /// Returns the sequence number of the last message to each shard that has been sent one, this one included.
    fn list_sent_sequences(&mut self) -> Vec<(ShardId, u64)>;
    fn get_acknowledged_sequence(&mut self, peer: ShardId) -> u64;
}

/// `Step` names a call that waits for its answer.
pub struct Audit<Step> {
    counters: Counters,
    calls: Calls<Step>,
    rounds: Rounds,
    cut: Cut,
    /// The service must send these, and give these answers, after each operation of the audit.
    messages: Vec<(ShardId, AuditMessage)>,
    answers: Vec<(Step, AuditAnswer)>,
}

impl<Step> Audit<Step> {
    pub fn new(counters: Counters) -> Self {
        let (calls, rounds, cut, messages, answers) = Default::default();
        Self { counters, calls, rounds, cut, messages, answers }
    }

    /// The batch that has the audit's messages must store these.
    #[inline]
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Every message of the service and of the shard's escrow carries this number.
    #[inline]
    pub fn cut_number(&self) -> u64 {
        self.counters.cut_number
    }

    pub fn handle_message(&mut self, origin: ShardId, message: AuditMessage, host: &mut impl AuditHost) {
        use AuditMessage::*;
        match message {
            Request(subjects) => self.handle_request(origin, subjects, host),
            Status(missing_shards) => self.calls.handle_status(missing_shards),
            Report(entries, omitted_shards) => self.handle_report(entries, &omitted_shards, host),
            Cut(round, omitted_shards, ledgers) => self.handle_cut(round, omitted_shards, ledgers, host),
            Flushed { round, max_peer, scan_time_us } => self.handle_flush(origin, round, max_peer, scan_time_us, host),
            Poll(round) => self.handle_poll(round, host),
            Progress(round, awaited_shards) => self.handle_progress(origin, round, awaited_shards, host),
            CollectGroup(round, ledgers, group) => self.start_collection(round, ledgers, group, host),
            Collect(round, ledgers) => self.send_sums(origin, round, &ledgers),
            Sums(round, sums) => self.handle_sums(origin, round, sums),
            GroupSums(round, sums) => self.handle_group_sums(origin, round, sums, host),
            Lost(round, cut_number) => self.handle_loss(origin, round, cut_number, host),
        }
    }

    /// Returns the steady time at which [`Self::run_step`] has work.
    pub fn next_deadline_us(&self) -> Option<u64> {
        let deadlines = [self.calls.next_deadline_us(), self.rounds.next_deadline_us(), self.cut.next_deadline_us()];
        deadlines.into_iter().flatten().min()
    }

    /// No message to this shard's own service may be waiting in memory, because this can take a cut.
    pub fn run_step(&mut self, host: &mut impl AuditHost) -> Result<(), StateError> {
        self.advance_calls(host);
        self.start_due_round(host);
        self.advance_count(host)
    }
}
