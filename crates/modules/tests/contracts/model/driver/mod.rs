//! Sends the calls of a phase to a cluster, and plays the policy and the agent meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, PendingCall, ShardId, SpawnOptions, create_own_handle};
use kenvat_interface::{
    Allocation, Amount, Audit, Encode, Fee, Fill, Group, Handle, ItemRange, LedgerOptions, NoArguments, Operation,
    PolicyRequest, PurseId, Supply, Terms, encode_payload,
};
use kenvat_protocol::session::{ClientHandle, Command};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::answers::RawAnswer;
use super::program::*;
use super::reference::{Implementation, Model, Rules};
use super::{Placement, Profile};
use crate::ledger_conversion::RELEASED_LEDGERS;
use crate::market::{FIXTURE, Market};
use crate::relay::build_relay;

mod answers;
mod observation;

const SHARD_COUNT: u32 = 4;
const SESSION_CALLER_COUNT: usize = 2;
const LONG_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
/// The virtual time after which a call counts as unanswered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// The session of [`AGENT_ACCOUNT`] has one object for each ledger, from this id on. It is the agent of that ledger's
/// offers and the listener of its purses.
const FIRST_OBSERVER_ID: u64 = 1;

pub fn create_amount(ledger: usize, quantity: Quantity) -> Amount {
    match ledger {
        ITEM_LEDGER => Amount::from_items((0..64).filter(|item| quantity >> item & 1 == 1)),
        _ => Amount::Units(quantity),
    }
}

struct KnownPurse {
    ledger: usize,
    id: PurseId,
    account: usize,
    epoch: u32,
    /// The balance after the last journal entry that was read.
    journal_balance: Quantity,
}

pub struct Driver {
    market: Market,
    rng: ChaCha8Rng,
    profile: Profile,
    rules: Rules,
    faults: Faults,
    /// By account.
    homes: [Handle; 3],
    account_ids: [u64; 3],
    /// By ledger, and by the account of a caller.
    observers: [[Handle; SESSION_CALLER_COUNT]; LEDGER_COUNT],
    /// The contracts through which the callers that are no sessions call.
    relays: [Handle; SESSION_CALLER_COUNT],
    policy: Option<Handle>,
    /// The number of requests that the policy is known to have, and the unanswered ones with their verdicts.
    policy_requests: (usize, Vec<(usize, bool)>),
    purses: Vec<KnownPurse>,
    /// The listed purses for which `recover_purses` was called. It returns no unapproved one.
    sought_purses: BTreeSet<(usize, PurseId)>,
    /// By reference and account.
    handles: BTreeMap<(Reference, usize), Handle>,
    /// The escrow and the id of each offer that the agent has received.
    offers: BTreeMap<OfferTag, (Handle, u64)>,
    /// By ledger and partition.
    journal_cursors: BTreeMap<(usize, u32), u64>,
    pending_calls: Vec<(CallId, Call, PendingCall)>,
    answers: Vec<(CallId, Call, RawAnswer)>,
    /// The audits that run beside the calls.
    pending_audits: Vec<(Handle, PendingCall)>,
}

impl Driver {
    pub fn new(profile: Profile, rules: Rules, faults: Faults, seed: u64) -> Self {
        let mut options = HarnessOptions { seed, shard_count: SHARD_COUNT, ..HarnessOptions::default() };
        options.kernel.vats.legacy_ledger_module = (!rules.may_be_native()).then(|| RELEASED_LEDGERS[2].into());
        let (mut market, mut rng) = (Market::new(options), ChaCha8Rng::seed_from_u64(seed));
        let homes = [market.home, market.create_account("customer"), market.create_account("agent")];
        let mut spawn_contract = |market: &mut Market, home, module: &[u8], arguments: &dyn Encode| {
            let shard = Some(ShardId(rng.random_range(1..=SHARD_COUNT)));
            let options = SpawnOptions { shard, ..SpawnOptions::default() };
            market.spawn_with_options(home, module, arguments, options).unwrap().root
        };
        let relay = build_relay(Some(8));
        let relays = [0, 1].map(|account| spawn_contract(&mut market, homes[account], &relay, &NoArguments));
        let policy = rules.has_policy.then(|| spawn_contract(&mut market, homes[ISSUER_ACCOUNT], FIXTURE, &(0,)));
        let observers = [0, 1].map(|ledger| {
            let arguments = (format!("observer-{ledger}"), create_own_handle(FIRST_OBSERVER_ID + ledger));
            let path: String = market.call(homes[AGENT_ACCOUNT], "publish", &arguments).unwrap();
            [0, 1].map(|account| market.call(homes[account], "lookup", &(&path,)).unwrap())
        });
        let account_ids = homes.map(|home| market.get_vat_id(home).0);
        let (policy_requests, purses, handles, offers, journal_cursors, pending_calls, answers, pending_audits) =
            Default::default();
        let mut driver = Self {
            market,
            rng,
            profile,
            rules,
            faults,
            homes,
            account_ids,
            observers,
            relays,
            policy,
            policy_requests,
            purses,
            sought_purses: BTreeSet::new(),
            handles,
            offers,
            journal_cursors,
            pending_calls,
            answers,
            pending_audits,
        };
        (0..LEDGER_COUNT).for_each(|ledger| driver.create_ledger(ledger));
        driver
    }

    fn get_partition_count(&self, ledger: usize) -> u32 {
        if self.profile.placement == Placement::Partitions { self.profile.count_positions(ledger) } else { 1 }
    }

    fn create_ledger(&mut self, ledger: usize) {
        let supply = match ledger {
            ITEM_LEDGER => Supply::Items(ItemRange { first: 0, last: ITEM_COUNT - 1 }),
            _ => Supply::Units(SUPPLIES[ledger]),
        };
        let options = LedgerOptions {
            policy: self.policy,
            policy_timeout_us: Some(LONG_TIMEOUT.as_micros() as u64),
            ..LedgerOptions::new("test", supply).with_partition_count(self.get_partition_count(ledger))
        };
        let facets = self.market.as_client().open_ledger(&options).unwrap();
        if self.rules.has_journal {
            self.market.call::<()>(facets.mint, "enable_journal", &(10_000,)).unwrap();
        }
        self.identify_purse(ledger, ISSUER_ACCOUNT, facets.treasury);
        self.purses[ledger].journal_balance = SUPPLIES[ledger];
        for (facet, handle) in [(Facet::Mint, facets.mint), (Facet::Public, facets.public_facet)] {
            self.handles.insert((Reference { purse: ledger, epoch: 0, facet }, ISSUER_ACCOUNT), handle);
        }
    }

    /// Returns the handle for `reference` in the session of `account`.
    fn get_handle(&mut self, reference: Reference, account: usize) -> Handle {
        if let Some(&handle) = self.handles.get(&(reference, account)) {
            return handle;
        }
        let (_, &original) = self.handles.range((reference, 0)..=(reference, AGENT_ACCOUNT)).next().unwrap();
        let handle = self.market.share_reference(original, self.homes[account]).unwrap();
        *self.handles.entry((reference, account)).or_insert(handle)
    }

    fn create_terms(&self, source: Reference, terms: OfferTerms) -> Terms {
        let [give, want] = [(source, terms.give), (terms.destination, terms.want)]
            .map(|(reference, quantity)| create_amount(self.purses[reference.purse].ledger, quantity));
        let timeout = if terms.is_short_lived { Duration::from_millis(3) } else { LONG_TIMEOUT };
        let is_cancellable = Some(terms.is_cancellable);
        let (min_fill, group) = (terms.min_fill, terms.group.map(|id| Group { id, size: GROUP_SIZE }));
        Terms { is_cancellable, min_fill, group, ..Terms::new(give, want).with_data(&terms.tag).with_timeout(timeout) }
    }

    fn create_placement(&self, position: u32) -> Option<Box<dyn Encode>> {
        match self.profile.placement {
            Placement::Local => None,
            Placement::Partitions => Some(Box::new(position)),
            Placement::Spread => Some(Box::new(BTreeMap::from([("spread", position)]))),
        }
    }

    fn encode_ledger_call(&mut self, call: &LedgerCall) -> (&'static str, Box<dyn Encode>) {
        let (account, ledger) = (call.get_account(), self.purses[call.target.purse].ledger);
        let (key, observer) = (call.key.map(|key| key.to_string()), self.observers[ledger][account]);
        let amount = call.get_movement().map(|movement| create_amount(ledger, movement.amount));
        match call.method {
            Method::CreatePurse { position } => ("create_purse", Box::new((self.create_placement(position),))),
            Method::Withdraw { position, .. } => ("withdraw", Box::new((amount, self.create_placement(position), key))),
            Method::Transfer { destination, memo, .. } => {
                ("transfer", Box::new((self.get_handle(destination, account), amount, memo.to_string(), key)))
            }
            Method::Deposit { source, memo, .. } => {
                ("deposit", Box::new((self.get_handle(source, account), amount, memo.to_string())))
            }
            Method::Issue { destination, .. } => {
                ("issue", Box::new((self.get_handle(destination, account), amount, None::<String>, key)))
            }
            Method::Redeem { source, .. } => ("redeem", Box::new((self.get_handle(source, account), amount, key))),
            Method::MakeOffer { offer_key, terms } => {
                let destination = self.get_handle(terms.destination, account);
                ("make_offer", Box::new((offer_key, observer, destination, self.create_terms(call.target, terms))))
            }
            Method::SubmitOffer(terms) => {
                let destination = self.get_handle(terms.destination, account);
                ("submit_offer", Box::new((key, observer, destination, self.create_terms(call.target, terms))))
            }
            Method::WaitForReceipt => ("wait_for_receipt", Box::new((key,))),
            Method::CancelOffer(offer_key) => ("cancel_offer", Box::new((offer_key,))),
            Method::InspectOffer(offer_key) => ("inspect_offer", Box::new((offer_key,))),
            Method::FindOutcome(offer_key) => ("find_outcome", Box::new((offer_key,))),
            Method::GetId => ("get_id", Box::new(NoArguments)),
            Method::GetBalance => ("get_balance", Box::new(NoArguments)),
            Method::GetStatement => ("get_statement", Box::new(NoArguments)),
            Method::ListHolds => ("list_holds", Box::new(NoArguments)),
            Method::CreateSpendingFacet { limit } => ("create_spending_facet", Box::new((limit,))),
            Method::GetSpendingLimit => ("get_spending_limit", Box::new(NoArguments)),
            Method::SetListener(is_set) => ("set_listener", Box::new((is_set.then_some(observer),))),
            Method::Close => ("close", Box::new(NoArguments)),
            Method::SetFrozen(is_frozen) => ("set_frozen", Box::new((is_frozen,))),
        }
    }

    fn encode_decision(&mut self, model: &Model, decision: &Decision) -> (OfferTag, &'static str, Box<dyn Encode>) {
        match decision {
            Decision::Reject(tag) => (*tag, "reject", Box::new((self.offers[tag].1, "no"))),
            Decision::Swap(tags) => (tags[0], "swap", Box::new(tags.map(|tag| self.offers[&tag].1))),
            Decision::Settle { shares, fills, fees } => {
                let allocations = Vec::from_iter(shares.iter().map(|share| {
                    let offer = &model.offers[&share.tag];
                    let payout = create_amount(model.get_ledger(offer.terms.destination), share.payout);
                    let change = Some(create_amount(model.get_ledger(offer.source), share.change));
                    Allocation { offer_id: self.offers[&share.tag].1, payout, change }
                }));
                let fees = Vec::from_iter(fees.iter().map(|&(destination, amount)| Fee {
                    destination: self.get_handle(destination, AGENT_ACCOUNT),
                    amount: create_amount(model.get_ledger(destination), amount),
                }));
                let fills = Vec::from_iter(fills.iter().map(|fill| {
                    let offer = &model.offers[&fill.tag];
                    let payout = create_amount(model.get_ledger(offer.terms.destination), fill.payout);
                    Fill::new(
                        self.offers[&fill.tag].1,
                        payout,
                        create_amount(model.get_ledger(offer.source), fill.spent),
                    )
                }));
                (shares[0].tag, "settle", Box::new((allocations, fees, fills)))
            }
        }
    }

    /// Returns the command for `call`, and a reference of the session that sends it.
    fn create_command(&mut self, model: &Model, call: &Call) -> (Handle, Command) {
        let (target, relay, (method, arguments)) = match call {
            Call::Ledger(call) => {
                let relay = call.caller.checked_sub(SESSION_CALLER_COUNT).map(|index| self.relays[index]);
                (self.get_handle(call.target, call.get_account()), relay, self.encode_ledger_call(call))
            }
            &Call::Revoke(reference) => {
                let account = self.purses[reference.purse].account;
                let method = if reference.purse < LEDGER_COUNT { "revoke_mint" } else { "revoke_purse" };
                (self.homes[account], None, (method, Box::new((self.get_handle(reference, account),)) as _))
            }
            Call::Decide(decision) => {
                let (tag, method, arguments) = self.encode_decision(model, decision);
                (self.offers[&tag].0, None, (method, arguments))
            }
        };
        let (payload, mut handles) = encode_payload(&*arguments);
        handles.extend(relay.map(|_| target));
        let handles = handles.into_iter().map(|handle| ClientHandle::Slot(handle.value)).collect();
        let (target_slot, method, payload) = (relay.unwrap_or(target).value, method.into(), payload.into());
        (target, Command::Call { target_slot, method, payload, handles, is_urgent: false })
    }

    /// Gives some of the verdicts that are due, in a random order. Returns whether any was due.
    fn answer_policy_requests(&mut self) -> bool {
        let Some(policy) = self.policy else { return false };
        let requests: Vec<PolicyRequest> = self.market.query(policy, "list_policy_requests");
        let is_vetoed = |request: &PolicyRequest| match request.operation {
            Operation::CreatePurse => request.account == self.account_ids[CUSTOMER_ACCOUNT],
            _ => request.amount.as_ref().is_some_and(|amount| amount.count() == VETOED_COUNT),
        };
        let (known_count, unanswered) = &mut self.policy_requests;
        unanswered.extend(requests.iter().map(is_vetoed).enumerate().skip(*known_count));
        *known_count = requests.len();
        unanswered.shuffle(&mut self.rng);
        let is_any_due = !unanswered.is_empty();
        for (index, is_vetoed) in unanswered.split_off(self.rng.random_range(0..=unanswered.len() / 2)) {
            self.market.start_call(policy, "answer_policy_request", &(index, is_vetoed.then_some("vetoed")));
        }
        is_any_due
    }

    fn start_audit(&mut self, ledger: usize) {
        let facet = self.handles[&(Reference { purse: ledger, epoch: 0, facet: Facet::Public }, ISSUER_ACCOUNT)];
        self.pending_audits.push((facet, self.market.start_call(facet, "audit", &NoArguments)));
    }

    fn advance_time(&mut self, duration: Duration) {
        self.market.advance_time(duration);
        self.collect_answers();
        for (facet, call) in std::mem::take(&mut self.pending_audits) {
            match self.market.poll_reply::<Audit>(call).map(Result::unwrap) {
                None => self.pending_audits.push((facet, call)),
                Some(Audit { report: Some(report), .. }) => assert!(report.is_balanced, "under load: {report:?}"),
                Some(audit) => self.pending_audits.push((facet, self.market.start_call(facet, "audit", &(audit.run,)))),
            }
        }
    }

    /// Returns whether a call that does not wait for the end of an offer, or an audit, is unanswered.
    fn is_answer_due(&self) -> bool {
        let awaits_receipt = |call: &Call| {
            matches!(call, Call::Ledger(LedgerCall { method: Method::MakeOffer { .. } | Method::WaitForReceipt, .. }))
        };
        !self.pending_audits.is_empty() || self.pending_calls.iter().any(|(_, call, _)| !awaits_receipt(call))
    }

    fn convert_ledgers(&mut self) {
        let duration = Duration::from_micros(self.rng.random_range(0..8000));
        self.advance_time(duration);
        self.market.cluster().restart_with_native_ledger();
    }

    /// Runs `calls`, whose ids start at `first_id`. `model` has the state before them.
    pub fn run_phase(&mut self, model: &Model, first_id: CallId, calls: Vec<Call>) -> Phase {
        let commands = Vec::from_iter(calls.iter().map(|call| self.create_command(model, call)));
        let (audit_index, mut recorded_calls) = (self.rng.random_range(0..calls.len().max(1)), Vec::new());
        self.market.cluster().set_faults(self.faults);
        let is_converted = model.rules.implementation == Implementation::Both;
        let conversion_index = is_converted.then(|| self.rng.random_range(0..calls.len().max(1)));
        let has_outage = self.faults.crash_probability > 0.0 && !is_converted && self.rng.random();
        let outage = has_outage
            .then(|| (self.rng.random_range(0..=audit_index), ShardId(self.rng.random_range(1..=SHARD_COUNT))));
        for (index, (call, (session, command))) in calls.into_iter().zip(commands).enumerate() {
            if index == audit_index {
                (0..LEDGER_COUNT).for_each(|ledger| self.start_audit(ledger));
            }
            outage.filter(|outage| outage.0 == index).inspect(|outage| self.market.cluster().stop_shard(outage.1));
            if self.rng.random_ratio(1, 6) {
                // The test awaits the policy's list of requests.
                if outage.is_none_or(|outage| index < outage.0) {
                    self.answer_policy_requests();
                }
                let duration = Duration::from_micros(self.rng.random_range(500..6000));
                self.advance_time(duration);
            }
            let (id, answered_calls) = (first_id + index as u64, self.answers.iter().map(|answer| answer.0).collect());
            self.pending_calls.push((id, call.clone(), self.market.submit_command(session, command)));
            recorded_calls.push(RecordedCall { id, call, answered_calls });
            if conversion_index == Some(index) {
                self.convert_ledgers();
            }
        }
        if let Some((_, shard)) = outage {
            // It stays below the 3 s after which a cancel or a freeze overtakes its caller's calls.
            let duration = Duration::from_millis(self.rng.random_range(20..1000));
            self.advance_time(duration);
            self.market.cluster().start_shard(shard);
        }
        if is_converted && recorded_calls.is_empty() {
            self.convert_ledgers();
        }
        let deadline_us = self.market.get_time_us() + ANSWER_TIMEOUT.as_micros() as u64;
        while (self.answer_policy_requests() || self.is_answer_due()) && self.market.get_time_us() < deadline_us {
            self.advance_time(Duration::from_millis(20));
        }
        assert!(self.pending_audits.is_empty(), "an audit did not end within {ANSWER_TIMEOUT:?}");
        self.market.cluster().set_faults(Faults::default());
        loop {
            // A client asks for a lost answer again within this time.
            self.market.advance_time(Duration::from_millis(500));
            self.market.run_until_idle();
            if !self.answer_policy_requests() {
                break;
            }
        }
        self.collect_answers();
        self.observe_phase(recorded_calls)
    }

    pub fn assert_no_alarm(&mut self) {
        let alarms = Vec::from_iter(self.market.cluster().get_statuses().flat_map(|status| status.alarms));
        assert!(alarms.is_empty(), "{alarms:?}");
        assert_eq!(self.market.cluster().sum_metric("failed_turns_total"), 0);
    }
}
