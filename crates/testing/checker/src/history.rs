//! The record of a run: one JSON [`Line`] for each request, response and fault.
//!
//! A request is written before it is sent, and a response after it is received. So if one call's response is on an
//! earlier line than another call's request, the first call ended before the second began.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use kenvat_client::protocol::status::Metrics;
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Unix time, advanced by the monotonic clock.
    pub time_us: u64,
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The call id, which counts from 0, the operation, and the vat that is called, if any.
    Request(usize, Operation, Option<u64>),
    Response(usize, Response),
    FaultInjected(String),
    FaultEnded(String),
    /// From this line on, the nodes' clocks differ from the checker's by at most this many microseconds in sum.
    ClockSkew(u64),
    /// A disk may be nearly full at any time of the run, which lowers the quotas.
    DisksMayFill,
    /// A node crashed, the cluster did not recover, or a workload could not continue.
    Failure(String),
    /// How much some counters of the nodes grew, by metric name.
    NodeMetrics(Metrics),
    /// The last line of a complete record.
    End,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Any call that only has to succeed, such as a spawn.
    Prepare {
        method: String,
    },
    /// Adds 1 and returns the new count. The adds of one `writer` must run in the order of their requests.
    Add {
        counter: u64,
        writer: Option<u64>,
    },
    /// Adds 1 as numbered command `sequence` of the counter's only session. It is repeated after client crashes.
    NumberedAdd {
        counter: u64,
        sequence: u64,
    },
    ReadCount {
        counter: u64,
    },
    /// Permits `QuotaExceeded` as the response to the counter's adds.
    LowerQuotas {
        counter: u64,
    },
    /// Returns how many of the vat's checksums have been wrong.
    VerifyHeap {
        vat: u64,
    },
    /// A turn that adds, sends and then traps. The checks of its counter and stream find any effect.
    Trap,
    /// Makes one vat send `count` numbered messages to another, and returns how many it sent.
    SendMessages {
        stream: u64,
        count: u64,
    },
    ReadSender {
        stream: u64,
    },
    ReadReceiver {
        stream: u64,
    },
    CreateLedger {
        treasury: PurseName,
        supply: Amount,
    },
    Transfer {
        source: PurseName,
        destination: PurseName,
        amount: Amount,
    },
    /// A transfer under an idempotency key. Only the first with each key has an effect.
    KeyedTransfer {
        key: u64,
        source: PurseName,
        destination: PurseName,
        amount: Amount,
    },
    /// A step of concurrent transfers from a new purse that holds `initial_unit_count`, to an empty one.
    Contend {
        race: u64,
        initial_unit_count: u64,
        step: ContentionStep,
    },
    /// A step of a [sale in parts to groups of offers](kenvat_test_market::sale).
    Sell {
        sale: u64,
        step: SaleStep,
    },
    Program(ProgramCall),
    /// Returns the next batch of the feed, as `[shard, number, [[offer_key, payout]]]` for each settlement.
    ReadSettlements,
    /// Returns the whole feed of a new cluster, into which `time_us` of the run's archive was restored.
    ReadRestoredSettlements {
        time_us: u64,
    },
    /// Returns the `turn_count` of a counter that has no call in progress.
    ReadUsage {
        counter: u64,
    },
    Offer(Offer),
    Cancel {
        swap: u64,
        source: PurseName,
    },
    /// An agent's proposal that breaks offer safety or conservation.
    ProposeUnsafeSettlement {
        swap: u64,
    },
    /// A valid settlement of all offers of `swap`. It is refused if one of them has ended.
    Settle {
        swap: u64,
        fees: Vec<(PurseName, Amount)>,
    },
    ReadBalance {
        purse: PurseName,
    },
    Audit {
        ledger: usize,
    },
    /// A read through a reference that is about to expire.
    PollExpiry,
    Unauthorized(DenialReason),
    /// The import fails if the new code `is_defective`.
    Upgrade {
        vat: u64,
        code_hash: String,
        is_defective: bool,
        /// Whether the upgrade may drop tasks instead of waiting for them.
        #[serde(default)]
        drops_tasks: bool,
    },
    ReadCodeHash {
        vat: u64,
    },
    Suspend {
        vat: u64,
    },
    Resume {
        vat: u64,
    },
    RotateAdminToken,
    /// Opens a session with a new administrator token, which the root shard may not have yet.
    PollAdminToken,
    /// Names an added shard to the root shard, which may not know of it yet.
    PollShard,
    CountHostileActions {
        behavior: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PurseName {
    pub ledger: usize,
    /// The vat that holds the purse, or 0 for the treasury.
    pub owner: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Amount {
    Units(u64),
    Items(Vec<u64>),
}

impl Amount {
    pub fn count(&self) -> u64 {
        match self {
            Self::Units(unit_count) => *unit_count,
            Self::Items(items) => items.len() as u64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentionStep {
    Transfer {
        unit_count: u64,
    },
    /// Revokes the references through which the transfers go.
    Revoke,
    /// The reads follow the responses to all other steps.
    ReadSource,
    ReadDestination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SaleStep {
    Offer {
        index: u64,
    },
    Cancel,
    /// The result is null, or the reason of the escrow's refusal.
    Propose {
        buyer: u64,
        is_safe: bool,
    },
    /// Reads the source or the destination of an offer, which no other offer uses, after its receipt.
    ReadPurse {
        index: u64,
        is_source: bool,
    },
}

/// A call of a short, random program on a ledger of its own, whose whole supply starts in the treasury.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgramCall {
    pub program: u64,
    /// The index of the session.
    pub caller: usize,
    pub is_fungible: bool,
    /// Whether the ledger's policy refuses this call.
    pub is_vetoed: bool,
    /// Whether the program's spending facet is a wallet's. An earlier history does not say.
    pub has_wallet: Option<bool>,
    pub action: Action,
}

/// Purses are indexes below [`Action::PURSE_COUNT`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// `id` is the memo, and the idempotency key if `is_keyed`. A withdrawal has no `destination`.
    Move {
        method: MoveMethod,
        id: u64,
        is_keyed: bool,
        source: usize,
        destination: Option<usize>,
        amount: Amount,
    },
    /// It wants nothing, and its agent swaps it with any other offer of the program.
    Offer {
        offer_key: u64,
        uses_facet: bool,
        source: usize,
        destination: usize,
        amount: Amount,
    },
    Cancel {
        offer_key: u64,
        source: usize,
    },
    /// Only this and `ReadStatement` can use the reference that a revocation has returned.
    ReadBalance {
        purse: usize,
        is_renewed: bool,
    },
    ReadLimit,
    /// Without a `purse`, it applies to the ledger.
    SetFrozen {
        purse: Option<usize>,
        is_frozen: bool,
    },
    /// A deletion of the purse's account revokes it too. It first disables that account, and closes the purse if it is empty.
    Revoke {
        purse: usize,
        deletes_account: bool,
    },
    /// Closes the spending facet, or deletes its wallet.
    CloseFacet,
    ClosePurse {
        purse: usize,
    },
    /// It follows the responses to all other actions.
    ReadStatement {
        purse: usize,
    },
    Audit,
}

impl Action {
    pub const PURSE_COUNT: usize = 4;
    pub const TREASURY: usize = 0;
    /// The purse of the program's only spending facet.
    pub const FACET_PURSE: usize = 1;
    pub const FACET_LIMIT: u64 = 5;
    /// The number of units, or of items from id 0.
    pub const SUPPLY_COUNT: u64 = 16;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveMethod {
    Transfer,
    /// A transfer through the spending facet.
    Spend,
    Deposit,
    Withdraw,
    Issue,
    Redeem,
    Seize,
}

/// One side of a swap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub swap: u64,
    pub source: PurseName,
    pub destination: PurseName,
    pub give: Amount,
    pub want: Amount,
    pub timeout_us: u64,
    pub is_cancellable: bool,
    pub agent: AgentKind,
    /// Whether the policy of the source's ledger blocks the agent.
    pub is_vetoed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AgentKind {
    Correct,
    /// It proposes no settlement.
    Defective,
    /// It guesses the ids of other offers, tries to settle them, and rejects them with the reason "guessed".
    Hostile,
    /// Its proposals are in the history.
    Client,
}

/// Why a request has no authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DenialReason {
    NeverGivenTarget,
    NeverGivenArgument,
    Dropped,
    Narrowed,
    /// A narrowed reference that was attenuated again with more methods.
    Widened,
    /// A narrowed reference that a contract stored and returned.
    NarrowedAndRelayed,
    NarrowedArgument,
    Expired,
    ReadOnlyFacet,
    RevokedFacet,
    ExceededSpendingLimit,
    UnknownToken,
    RevokedToken,
    RevokedSession,
    RotatedToken,
    /// A session that was opened with a token before its rotation.
    RotatedSession,
    /// A replaced administrator token, or one that its holder exported.
    RotatedAdminToken,
    RotatedAdminSession,
    /// A request to the control group with a replaced administrator token.
    RotatedAdminRequest,
    ClosedSession,
    WrongSessionKey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Ok(Value),
    /// The cluster claims that the call had no effect.
    Rejected {
        status: String,
        message: String,
    },
    SessionEnded(String),
    OutcomeUnknown(String),
    /// The workload crashed its own client before the reply was read.
    Interrupted,
    /// A request that is safe to repeat timed out.
    Unavailable(String),
    Failed(String),
}

pub fn read_history(path: &Path) -> Result<Vec<Line>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(index, text): (usize, std::io::Result<String>)| {
        serde_json::from_str(&text?).with_context(|| format!("{}, line {}", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}
