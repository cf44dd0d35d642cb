//! The reads that need other shards than that of their step: histories, the auditor's methods and `recover_purses`.
//!
//! A query changes nothing, so its state is in memory only, and a new leader starts it again under another number. The other shards
//! keep no state: each [`Request`] gets one [`Response`] at once. Every result returns through the step, which checks the caller's
//! reference again.
//!
//! A read of a purse's history must not include its caller's later calls. So its request is sent in its turn, and stays in its step.

mod flushes;
mod listings;
mod requests;

use std::collections::{BTreeSet, VecDeque};

use kenvat_interface::{AccountUsage, OutcomeSearch, PurseId};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, HashMap, ShardId, Status, VatId};
use kenvat_shard_state::{Failure, Refusal};
use serde::{Deserialize, Serialize};

use self::flushes::{FlushMessage, PartitionFlush};
use self::listings::{Listing, ListingScope};
use self::requests::{PAGE_WEIGHT, Response};
pub use self::requests::{Request, create_unknown_purse_failure};
use crate::call::{Call, Method, Query};
use crate::ids::{HoldKey, LedgerObject, PurseKey, is_local_purse};
use crate::journal::{StatementRequest, create_disabled_failure};
use crate::messages::PeerMessage;
use crate::methods::Progress;
use crate::operation::{Answer, Operation};
use crate::settings::Settings;
use crate::steps::{StepId, Steps, Viewer, Wait};
use crate::store::{create_closed_refusal, require};

/// The [weight](Request::get_weight) of the unanswered requests of one account to one shard. A response cannot be refused, and can be
/// far larger than its request.
const MAX_SENT_WEIGHT: usize = 32 * PAGE_WEIGHT;

#[derive(Debug, Serialize, Deserialize)]
pub enum QueryMessage {
    /// Each has the number of its query.
    Request(u64, Request),
    Response(u64, Response),
    Flush(FlushMessage),
}

enum QueryState {
    /// The next response is the answer.
    Single,
    /// As [`Self::Single`], for a request that an earlier leader has sent. It is repeated in case a salvage has lost it. Otherwise
    /// the first response arrives first.
    Inherited(ShardId, Request),
    Usage {
        usage: AccountUsage,
        remaining_count: usize,
    },
    Listing(Listing),
    /// A page of the journal of `vat`. If it reaches the end, it is read again after a flush.
    JournalPage {
        vat: VatId,
        cursor: Option<u64>,
    },
}

struct PendingQuery {
    step: StepId,
    ledger: VatId,
    account: AccountId,
    /// The steady time after which the query answers without the shards that it still waits for.
    deadline_us: Option<u64>,
    state: QueryState,
}

/// The requests of one account to one shard.
#[derive(Default)]
struct RequestQueue {
    /// The weight of each unanswered request, by the number of its query.
    sent_weights: HashMap<u64, usize>,
    total_sent_weight: usize,
    waiting_requests: VecDeque<(u64, Request)>,
}

#[derive(Default)]
pub struct Queries {
    /// By number, which is also the call id of a reply from an escrow.
    pending: HashMap<u64, PendingQuery>,
    deadlines: BTreeSet<(u64, u64)>,
    request_queues: HashMap<(AccountId, ShardId), RequestQueue>,
    /// By the vat of their partition.
    flushes: HashMap<VatId, PartitionFlush>,
}

impl Queries {
    pub fn open(steps: &Steps) -> Self {
        let mut queries = Self::default();
        for (number, step, call, shard, request) in steps.iterate_history_reads() {
            queries.insert_query(number, step, call, QueryState::Inherited(shard, request.clone()));
            queries.set_deadline(number, Some(0));
        }
        queries
    }

    fn insert_query(&mut self, number: u64, step: StepId, call: &Call, state: QueryState) {
        let (ledger, account) = (call.ledger, call.owner.account);
        self.pending.insert(number, PendingQuery { step, ledger, account, deadline_us: None, state });
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_us, _)| deadline_us)
    }

    /// Returns whether a reply with `call_id` belongs to a query.
    pub fn is_pending(&self, call_id: u64) -> bool {
        self.pending.contains_key(&call_id)
    }

    fn set_deadline(&mut self, number: u64, deadline_us: Option<u64>) {
        let Some(query) = self.pending.get_mut(&number) else { return };
        if let Some(previous_us) = std::mem::replace(&mut query.deadline_us, deadline_us) {
            self.deadlines.remove(&(previous_us, number));
        }
        self.deadlines.extend(deadline_us.map(|deadline_us| (deadline_us, number)));
    }

    fn set_state(&mut self, number: u64, state: QueryState) {
        self.pending.entry(number).and_modify(|query| query.state = state);
    }

    /// Returns whether a new request of `account` to `shard` would have to wait.
    fn is_congested(&self, account: AccountId, shard: ShardId) -> bool {
        self.request_queues.get(&(account, shard)).is_some_and(|queue| queue.total_sent_weight >= MAX_SENT_WEIGHT)
    }
}

fn get_partition_vat(settings: &Settings, partition: u32) -> Result<VatId, Failure> {
    let count = settings.partition_count();
    require!(partition < count, InvalidArgument, "`partition` {partition} is not below partition_count {count}");
    Ok(settings.partitions[partition as usize])
}

impl Operation<'_> {
    /// Starts a delegated step, also again after a failover. [`Self::finish_step`] ends it.
    pub fn start_query(&mut self, step: StepId, call: &Call) -> Result<(), StateError> {
        if let Method::Query(Query::Audit { run, allows_partial }) = call.method {
            return self.start_audit(step, (call.ledger, call.owner.account), run, allows_partial);
        }
        let number = self.service.allocate_number();
        self.service.queries.insert_query(number, step, call, QueryState::Single);
        match self.load_settings(call.ledger).and_then(|settings| self.send_first_requests(number, call, &settings)) {
            Ok(()) => Ok(()),
            Err(failure) => self.finish_query(number, Err(failure.into_refusal()?)),
        }
    }

    /// Runs `get_statement`, or `find_outcome` with `offer_key`, up to the request for the journal's shard.
    pub fn run_history_read(
        &mut self,
        call: &Call,
        cursor: Option<u64>,
        offer_key: Option<u64>,
        settings: &Settings,
    ) -> Result<Progress, Failure> {
        let (shard, request) = self.create_statement_request(call, cursor, offer_key, settings)?;
        if let Some(offer_key) = offer_key
            && self.is_offer_open(call, offer_key, settings)?
        {
            return Ok(Progress::from_value(&OutcomeSearch { is_open: true, ..OutcomeSearch::default() }));
        }
        Ok(match self.service.queries.is_congested(call.owner.account, shard) {
            true => Progress::Wait(Wait::Responses(call.owner.account, shard)),
            false => Progress::Reading(shard, request),
        })
    }

    /// `number` is the step's, which a new leader still knows.
    pub fn send_history_request(&mut self, number: u64, step: StepId, call: &Call, shard: ShardId, request: Request) {
        self.service.queries.insert_query(number, step, call, QueryState::Single);
        self.send_query_request(number, shard, request);
    }

    fn send_first_requests(&mut self, number: u64, call: &Call, settings: &Settings) -> Result<(), Failure> {
        let (shard, request) = match call.method {
            Method::RecoverPurses { cursor } => {
                return self.start_listing(number, ListingScope::Account, cursor, settings);
            }
            Method::Query(Query::ListPurses { partition, cursor }) => {
                get_partition_vat(settings, partition)?;
                return self.start_listing(number, ListingScope::Partition(partition), cursor, settings);
            }
            Method::Query(Query::ListHolds { purse_id, cursor }) => {
                let purse = self.locate_purse(purse_id, settings)?;
                (purse.shard(), Request::ListHolds { purse, cursor })
            }
            Method::Query(Query::InspectOffer { purse_id, offer_key }) => {
                let purse = self.locate_purse(purse_id, settings)?;
                (purse.shard(), Request::InspectOffer(HoldKey { purse, offer_key }))
            }
            Method::Query(Query::GetUsage { account }) => {
                // An account can make offers and use keys through the purses of others, on shards where it has none.
                let (shards, usage) = (self.list_registered_shards(call.ledger)?, AccountUsage::default());
                self.service.queries.set_state(number, QueryState::Usage { usage, remaining_count: shards.len() });
                for shard in shards {
                    self.send_query_request(
                        number,
                        shard,
                        Request::GetUsage { ledger: call.ledger, account: AccountId(account) },
                    );
                }
                return Ok(());
            }
            Method::Query(Query::ReadJournal { partition, cursor }) => {
                let vat = get_partition_vat(settings, partition)?;
                settings.journal.ok_or_else(create_disabled_failure)?;
                self.service.queries.set_state(number, QueryState::JournalPage { vat, cursor });
                (vat.shard(), Request::ReadJournal { vat, cursor, missing_shards: Vec::new() })
            }
            _ => unreachable!("`{}` is no query", call.get_method_name()),
        };
        self.send_query_request(number, shard, request);
        Ok(())
    }

    /// The request follows the purse's entries on their channel, so its response has all of them.
    fn create_statement_request(
        &mut self,
        call: &Call,
        cursor: Option<u64>,
        offer_key: Option<u64>,
        settings: &Settings,
    ) -> Result<(ShardId, Request), Failure> {
        settings.journal.ok_or_else(create_disabled_failure)?;
        let purse = get_called_purse(call)?;
        let row = self.service.store.find_purse(purse, self.host)?.ok_or_else(create_closed_refusal)?;
        let statement = StatementRequest { purse: purse.id, has_entries: row.has_journal_entries, cursor };
        let vat = settings.get_partition_vat(purse);
        Ok((vat.shard(), Request::ReadStatement { vat, statement, offer_key }))
    }

    fn is_offer_open(&mut self, call: &Call, offer_key: u64, settings: &Settings) -> Result<bool, Failure> {
        // The caller's earlier offers have ended their steps, because `find_outcome` follows them.
        let viewer = Viewer { caller: call.caller, number: 0 };
        Ok(self.describe_offer(HoldKey { purse: get_called_purse(call)?, offer_key }, settings, viewer)?.0.is_some())
    }

    /// Returns the key of an auditor's `purse_id`, unless that names no shard.
    fn locate_purse(&self, id: PurseId, settings: &Settings) -> Result<PurseKey, Failure> {
        let purse = PurseKey::new(settings.ledger, id);
        let purse = if is_local_purse(id) { purse } else { PurseKey::new(settings.get_partition_vat(purse), id) };
        let has_shard = (1..=self.host.get_shard_count()).contains(&purse.shard().0);
        if has_shard { Ok(purse) } else { Err(create_unknown_purse_failure(id)) }
    }

    fn send_query_request(&mut self, number: u64, shard: ShardId, request: Request) {
        let queries = &mut self.service.queries;
        let Some(account) = queries.pending.get(&number).map(|query| query.account) else { return };
        let queue = queries.request_queues.entry((account, shard)).or_default();
        if queue.total_sent_weight >= MAX_SENT_WEIGHT {
            return queue.waiting_requests.push_back((number, request));
        }
        queue.total_sent_weight += request.get_weight();
        queue.total_sent_weight -= queue.sent_weights.insert(number, request.get_weight()).unwrap_or(0);
        self.send_peer(shard, account, PeerMessage::Query(QueryMessage::Request(number, request)));
    }

    /// Notes that `shard` has answered a request of query `number`, and sends the waiting ones that then fit.
    fn release_request(&mut self, number: u64, account: AccountId, shard: ShardId) {
        let Some(queue) = self.service.queries.request_queues.get_mut(&(account, shard)) else { return };
        let Some(weight) = queue.sent_weights.remove(&number) else { return };
        queue.total_sent_weight -= weight;
        while let Some(queue) = self.service.queries.request_queues.get_mut(&(account, shard))
            && queue.total_sent_weight < MAX_SENT_WEIGHT
        {
            match queue.waiting_requests.pop_front() {
                Some((number, request)) => self.send_query_request(number, shard, request),
                None if queue.sent_weights.is_empty() => {
                    self.service.queries.request_queues.remove(&(account, shard));
                    self.service.steps.end_wait(Wait::Responses(account, shard));
                }
                None => {
                    self.service.steps.wake_first(Wait::Responses(account, shard));
                    return;
                }
            }
        }
    }

    pub fn handle_query_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        message: QueryMessage,
    ) -> Result<(), StateError> {
        match message {
            QueryMessage::Request(number, request) => {
                let response = self.serve_request((origin, number), account, request)?;
                self.send_peer(origin, account, PeerMessage::Query(QueryMessage::Response(number, response)));
                Ok(())
            }
            QueryMessage::Response(number, response) => {
                self.release_request(number, account, origin);
                self.handle_query_response(number, response)
            }
            QueryMessage::Flush(message) => {
                self.handle_flush_message(origin, account, message);
                Ok(())
            }
        }
    }

    /// The response to a query that has ended, or that an earlier leader has started, is ignored.
    fn handle_query_response(&mut self, number: u64, response: Response) -> Result<(), StateError> {
        let Some(query) = self.service.queries.pending.get_mut(&number) else { return Ok(()) };
        match (&mut query.state, response) {
            (_, Response::Forwarded) => Ok(()),
            (&mut QueryState::JournalPage { vat, .. }, Response::Answer { result, is_journal_end: true }) => {
                match self.start_flush(number, vat)? {
                    true => Ok(()),
                    false => {
                        self.finish_query(number, result.map(Answer::from_payload).map_err(|error| error.to_refusal()))
                    }
                }
            }
            (_, Response::Answer { result, .. }) => {
                self.finish_query(number, result.map(Answer::from_payload).map_err(|error| error.to_refusal()))
            }
            (
                QueryState::Usage { usage, remaining_count },
                Response::Usage([offer_weight, purse_count, key_weight]),
            ) => {
                usage.offer_weight = usage.offer_weight.saturating_add(offer_weight);
                usage.purse_count = usage.purse_count.saturating_add(purse_count);
                usage.key_weight =
                    Some(usage.key_weight.unwrap_or(0).saturating_add(key_weight)).filter(|&weight| weight > 0);
                *remaining_count -= 1;
                match (*remaining_count == 0).then(|| Answer::from_value(usage)) {
                    Some(answer) => self.finish_query(number, Ok(answer)),
                    None => Ok(()),
                }
            }
            (QueryState::Listing(listing), Response::Purses(purses, next_position)) => {
                listing.add_purses(purses, next_position);
                self.continue_listing(number)
            }
            (_, response) => Err(StateError(format!("query {number} has got the response {response:?}"))),
        }
    }

    /// Handles an escrow's answer to an auditor's `inspect_offer`.
    pub fn handle_query_reply(&mut self, call_id: u64, status: Status, reply: &Message) -> Result<(), StateError> {
        let result = match status {
            Status::Ok => Ok(Answer::from_payload(reply.payload.to_vec())),
            _ => Err(Refusal::new(status, String::from_utf8_lossy(&reply.payload))),
        };
        self.finish_query(call_id, result)
    }

    pub fn expire_queries(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while let Some(&(deadline_us, number)) = self.service.queries.deadlines.first()
            && deadline_us <= self.host.get_steady_time_us()
            && self.fuel_used < max_fuel
        {
            self.charge_transition();
            self.service.queries.set_deadline(number, None);
            match self.service.queries.pending[&number].state {
                QueryState::JournalPage { vat, .. } => self.end_flush_wait(number, vat),
                QueryState::Inherited(shard, ref request) => self.send_query_request(number, shard, request.clone()),
                _ => self.interrupt_listing(number).map(drop)?,
            }
            if !self.start_measurement(None) {
                break;
            }
        }
        Ok(())
    }

    fn finish_query(&mut self, number: u64, result: Result<Answer, Refusal>) -> Result<(), StateError> {
        self.service.queries.set_deadline(number, None);
        let query = self.service.queries.pending.remove(&number);
        query.map_or(Ok(()), |query| self.finish_step(query.step, result))
    }
}

/// Only a full or a read-only facet has a history, so the target's key is that of the purse.
fn get_called_purse(call: &Call) -> Result<PurseKey, Failure> {
    if let LedgerObject::Purse(purse) = call.target { Ok(purse.key) } else { Err(create_closed_refusal().into()) }
}
