//! A shard's escrow: holds the offers made to the shard's agents, and decides each one once.
//!
//! An offer is decided by the operation that removes its record, and that operation sends every payout of the decision. The
//! kernel puts both into one batch. Nothing here is undone, so each method checks everything before its first change.
//!
//! A ledger sends `add` once for each hold, and the escrow answers it with exactly one release of
//! that hold. The right to reply to `make_offer` travels with those messages. `docs/rights.md` has the methods, and
//! `journal/native-escrow.md` the reasons for the storage layout.

mod account_offers;
mod arguments;
mod conversion;
mod deleted_agents;
mod expiry;
mod feed;
mod fills;
mod groups;
mod inspection;
mod lifecycle;
mod offer;
mod operation;
mod paused_agents;
mod postponed;
mod settlement;
mod store;
mod surplus_items;
mod time_reset;
mod wasm_ledger;

use kenvat_protocol::message::Message;
use kenvat_protocol::prefetch::Lookahead;
use kenvat_protocol::settlement_feed::{FeedPage, FeedQuery};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{BatchId, Role, ShardId, VatId};
use kenvat_shard_state::Host;

pub use self::account_offers::OfferPosition;
use self::arguments::peek_offer_ids;
pub use self::feed::MAX_FEED_BYTES;
use self::feed::SettlementFeed;
pub use self::offer::BYTES_PER_WEIGHT;
use self::operation::Operation;
use self::postponed::PostponedMessages;
use self::{deleted_agents::DeletedAgents, expiry::ExpiryQueue, store::OfferStore, time_reset::TimeoutScan};

/// The object that the kernel gives to the operator.
pub const OPERATOR_OBJECT: u64 = kenvat_shard_state::object_ids::ESCROW_INSPECTION_OBJECT;
/// The default number of offers that an escrow keeps in memory. They take at most 24 MiB, and 7 MiB at an ordinary size.
pub const DEFAULT_RESIDENT_OFFER_COUNT: usize = 32_768;

/// The escrow of one shard, on its leader. Like the kernel, it runs ahead of the disk.
pub struct Escrow {
    id: VatId,
    offers: OfferStore,
    postponed: PostponedMessages,
    expiries: ExpiryQueue,
    deleted_agents: DeletedAgents,
    timeout_scan: Option<TimeoutScan>,
    feed: SettlementFeed,
    /// The latest cut of the ledgers' audit, which every message to a ledger service carries.
    cut_number: u64,
    /// Whether the cluster's ledgers are native services. Wasm ledgers get other messages, and have no feed.
    pub is_ledger_native: bool,
}

impl Escrow {
    /// Opens the committed state. It reads the resident offers, and one record for each account that has others.
    pub fn open(shard: ShardId, max_resident_count: usize, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            id: VatId::new(shard, Role::Escrow, 0),
            offers: OfferStore::open(max_resident_count, state)?,
            postponed: PostponedMessages::open(state)?,
            expiries: ExpiryQueue::default(),
            deleted_agents: DeletedAgents::open(state)?,
            timeout_scan: TimeoutScan::open(state)?,
            feed: SettlementFeed::open(state)?,
            cut_number: 0,
            is_ledger_native: false,
        })
    }

    pub fn id(&self) -> VatId {
        self.id
    }

    pub fn open_offer_count(&self) -> u64 {
        self.offers.get_count()
    }

    /// Returns the highest number that [`Self::observe_cut`] or a ledger's `add` has reported. The shard's ledger service must
    /// take that cut before it handles another message.
    #[inline]
    pub fn cut_number(&self) -> u64 {
        self.cut_number
    }

    /// Must report the cut number of the shard's ledger service before each operation.
    #[inline]
    pub fn observe_cut(&mut self, cut_number: u64) {
        self.cut_number = self.cut_number.max(cut_number);
    }

    /// Handles a message for the escrow, and returns its cost in fuel.
    #[inline]
    pub fn handle_message(&mut self, message: &mut Message, host: &mut dyn Host) -> Result<u64, StateError> {
        Operation::run(self, host, |operation| operation.dispatch_message(message))
    }

    /// Loads the offers that `messages` will look up into the cache.
    pub fn prefetch_messages(&self, messages: &[&Message]) {
        let ids = messages.iter().filter_map(|message| peek_offer_ids(message)).flatten().flatten();
        self.offers.resident.prefetch_offers(&Lookahead::from_iter(ids));
        messages.iter().for_each(|message| self.offers.usage.prefetch_weight(message.account));
    }

    /// Refunds expired offers and those of deleted agents, and maintains the settlement feed, for about `max_fuel`.
    pub fn run_step(&mut self, max_fuel: u64, host: &mut dyn Host) -> Result<(), StateError> {
        Operation::run(self, host, |operation| {
            operation.resume_ready_messages(max_fuel / 4 + 1)?;
            operation.run_postponement_timers(max_fuel / 3 + 1)?;
            operation.mark_orphaned_offers(max_fuel / 2)?;
            operation.correct_timeouts(max_fuel / 2)?;
            operation.expire_offers(max_fuel)?;
            operation.maintain_feed(max_fuel)
        })
        .map(drop)
    }

    /// Returns the time at which [`Self::run_step`] next has work.
    pub fn next_deadline_us(&self) -> Option<u64> {
        let deadlines_us =
            [self.offers.next_deadline_us(), self.expiries.next_deadline_us(), self.feed.next_deadline_us()];
        if self.deleted_agents.is_empty() && self.timeout_scan.is_none() {
            deadlines_us.into_iter().flatten().min()
        } else {
            Some(0)
        }
    }

    /// Returns stored records of the settlement feed. `state` is the committed state.
    pub fn read_feed(&self, query: FeedQuery, state: &mut dyn StateReader) -> Result<FeedPage, StateError> {
        self.feed.read_records(query, state)
    }

    /// Like [`Self::next_deadline_us`], for the work that is due at a steady time.
    pub fn next_steady_deadline_us(&self) -> Option<u64> {
        self.postponed.next_deadline_us()
    }

    /// Estimates what [`Self::write_changes`] would add. It is zero only if there is nothing to add.
    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.offers.estimate_unwritten_bytes()
            + self.postponed.estimate_unwritten_bytes()
            + self.feed.estimate_unwritten_bytes()
    }

    /// Adds the net changes of the resident offers, and the settlements, since the last call to `batch`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        self.offers.write_changes(batch, batch_id);
        self.postponed.write_changes(batch);
        self.feed.write_changes(batch, batch_id);
    }

    /// Records that all batches through `batch_id` have committed.
    pub fn handle_commit(&mut self, batch_id: BatchId) {
        self.offers.handle_commit(batch_id);
        self.feed.handle_commit(batch_id);
    }
}
