//! The services of a cluster, and stand-ins for its channels, escrows and policies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kenvat_interface::{
    Amount, Decode, Encode, Handle, LedgerOptions, NoArguments, PolicyRequest, Supply, Terms, decode_payload,
    encode_payload,
};
use kenvat_ledger::LedgerService;
use kenvat_ledger::call_times::{CallTime, stamp_call};
use kenvat_ledger::destination_check::{AwaitedCheck, CheckId, create_check_request, disable_destination};
use kenvat_ledger::escrow_messages::{EscrowMessage, FundedOffer};
use kenvat_ledger::ids::{HoldKey, LedgerObject, PurseKey};
use kenvat_ledger::settlement::{DecidedOffer, HoldId, build_refund, create_opening_notice};
use kenvat_ledger::store::StoreOptions;
use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::tables::{ACCEPTED_LOSSES, create_key};
use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use kenvat_shard_state::testing::MemoryHost;
use kenvat_shard_state::{Host, Quotas};
use rand::Rng;
use rand::seq::IteratorRandom;

pub const SHARD_COUNT: u32 = 4;
pub const ACCOUNT: AccountId = AccountId(VatId::new(ShardId(1), Role::Account, 1).0);
pub const SUPPLY: u64 = 1_000_000;
/// Stands for the next of a call's references.
pub const REFERENCE: Handle = Handle { kind: Handle::SLOT, value: 0 };
pub const POLICY: ObjectReference = ObjectReference::new(VatId::new(ShardId(4), Role::Contract, 90), 0);
pub const AGENT: ObjectReference = ObjectReference::new(VatId::new(ShardId(4), Role::Contract, 91), 0);
pub const ESCROW: VatId = VatId::new(ShardId(4), Role::Escrow, 0);

pub type CallId = u64;

pub const fn get_caller(shard: u32) -> VatId {
    VatId::new(ShardId(shard), Role::Contract, 1)
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
pub enum Location {
    Spread(u64),
}

pub const fn place_on(shard: u32) -> Location {
    Location::Spread(shard as u64 - 1)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub status: Status,
    pub payload: Vec<u8>,
    pub references: Vec<ObjectReference>,
}

impl Reply {
    #[track_caller]
    pub fn decode<T: for<'a> Decode<'a>>(&self) -> T {
        assert_eq!(self.status, Status::Ok, "{}", String::from_utf8_lossy(&self.payload));
        decode_payload(&self.payload, &mut vec![REFERENCE; self.references.len()]).unwrap()
    }

    #[track_caller]
    pub fn get_reference(&self) -> ObjectReference {
        self.decode::<Handle>();
        self.references[0].clone()
    }
}

/// An `add` that the escrow has got.
#[derive(Clone)]
pub struct OpenOffer {
    pub id: u64,
    pub hold: HoldKey,
    pub give: Amount,
    pub destination: ObjectReference,
    pub reply: Option<ReplyTarget>,
}

impl OpenOffer {
    pub fn to_decided_offer(&self) -> DecidedOffer<'_> {
        let Self { id, hold, ref give, ref destination, reply } = *self;
        DecidedOffer {
            extension: None,
            id,
            hold,
            account: ACCOUNT,
            is_delegated: false,
            has_journal: false,
            give,
            destination,
            funding_time_us: None,
            reply,
        }
    }
}

pub struct Shard {
    pub service: LedgerService,
    pub host: MemoryHost,
}

#[derive(Default)]
pub struct Cluster {
    pub shards: Vec<Shard>,
    /// By sender and receiver. None is empty.
    channels: BTreeMap<(ShardId, ShardId), VecDeque<Message>>,
    /// Their channels deliver nothing.
    pub stopped_shards: BTreeSet<u32>,
    pub replies: BTreeMap<CallId, Reply>,
    /// The unanswered requests to the policy.
    pub requests: VecDeque<(ReplyTarget, PolicyRequest)>,
    pub offers: Vec<OpenOffer>,
    /// Each with the check that it awaits.
    unopened_offers: VecDeque<(OpenOffer, AwaitedCheck)>,
    /// When the destination of each check was revoked, if it was.
    reports: BTreeMap<CheckId, Option<CallTime>>,
    requested_checks: BTreeSet<CheckId>,
    pub cancelled_offer_ids: Vec<u64>,
    /// The listener's object id and the payload of each `handle_deposit`.
    pub deposits: Vec<(u64, Vec<u8>)>,
    /// The account of the next calls.
    pub account: AccountId,
    last_call_id: CallId,
    /// The serial number of the delegated token that makes the next calls, or 0.
    pub token: u64,
    /// The time of its shard at which the next call was made, if it has waited before its entry.
    pub stamp_us: Option<u64>,
    /// That of the next ledgers.
    pub policy_timeout_us: Option<u64>,
    ledger_count: u64,
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_quotas(Quotas::default())
    }

    pub fn with_quotas(quotas: Quotas) -> Self {
        let open_shard = |shard| {
            let mut host = MemoryHost::new(ShardId(shard), SHARD_COUNT, quotas);
            Shard {
                service: LedgerService::open(ShardId(shard), StoreOptions::default(), &mut host.state).unwrap(),
                host,
            }
        };
        Self { shards: (1..=SHARD_COUNT).map(open_shard).collect(), account: ACCOUNT, ..Self::default() }
    }

    /// Returns the mint of a new ledger of units, whose home is shard 1.
    pub fn create_ledger(&mut self, has_policy: bool) -> ObjectReference {
        self.create_ledger_with_supply(Supply::Units(SUPPLY), has_policy)
    }

    pub fn create_ledger_with_supply(&mut self, supply: Supply, has_policy: bool) -> ObjectReference {
        self.ledger_count += 1;
        let (ledger, Shard { service, host }) =
            (VatId::new(ShardId(1), Role::Ledger, self.ledger_count), &mut self.shards[0]);
        let options = LedgerOptions {
            policy: has_policy.then_some(POLICY),
            is_seizable: Some(true),
            policy_timeout_us: self.policy_timeout_us,
            ..LedgerOptions::new("coin", supply)
        };
        assert!(service.create_ledger(ledger, ACCOUNT, options, vec![ledger], host).is_ok());
        LedgerObject::Mint(0).to_reference(ledger)
    }

    pub fn open_purse(&mut self, mint: &ObjectReference, shard: u32, amount: u64) -> ObjectReference {
        let treasury = self.call(mint, "get_treasury", &NoArguments, &[]).get_reference();
        self.call(&treasury, "withdraw", &(amount, place_on(shard)), &[]).get_reference()
    }

    pub fn get_balance(&mut self, purse: &ObjectReference) -> u64 {
        self.call(purse, "get_balance", &NoArguments, &[]).decode()
    }

    pub fn start_revocation(&mut self, purse: &ObjectReference) -> CallId {
        let facet = LedgerObject::Recovery.to_reference(purse.vat);
        self.start_call(ACCOUNT.home_vat(), &facet, "revoke_purse", &(REFERENCE,), &[purse])
    }

    pub fn start_offer(
        &mut self,
        caller: VatId,
        source: &ObjectReference,
        offer_key: u64,
        destination: &ObjectReference,
        give: u64,
    ) -> CallId {
        let terms = Terms { timeout_us: Some(1), ..Terms::new(give, 0) };
        self.start_call(caller, source, "make_offer", &(offer_key, REFERENCE, REFERENCE, terms), &[&AGENT, destination])
    }

    pub fn start_call(
        &mut self,
        caller: VatId,
        target: &ObjectReference,
        method: &'static str,
        arguments: &impl Encode,
        references: &[&ObjectReference],
    ) -> CallId {
        self.last_call_id += 1;
        let reply = Some(ReplyTarget { vat: caller, call_id: self.last_call_id, account: self.account });
        let kind = MessageKind::Call {
            target: target.clone(),
            method: method.into(),
            reply,
            is_pre_admitted: false,
            is_urgent: false,
            growth_bytes: 0,
        };
        let references = references.iter().map(|&reference| Reference::Object(reference.clone())).collect();
        let mut message = Message {
            sender: caller,
            account: self.account,
            kind,
            references,
            payload: encode_payload(arguments).0.into(),
        };
        self.stamp_us.take().into_iter().for_each(|time_us| stamp_call(&mut message, time_us));
        self.handle_message(caller.shard(), caller.shard(), message);
        self.last_call_id
    }

    /// Makes a call from a vat of shard 1 that makes no other, and approves it.
    #[track_caller]
    pub fn call(
        &mut self,
        target: &ObjectReference,
        method: &'static str,
        arguments: &impl Encode,
        references: &[&ObjectReference],
    ) -> Reply {
        let request_count = self.requests.len();
        let call = self.start_call(VatId::new(ShardId(1), Role::Session, 1), target, method, arguments, references);
        self.run_until_idle();
        if self.requests.len() > request_count {
            self.answer_request(request_count, true);
            self.run_until_idle();
        }
        self.replies.remove(&call).unwrap_or_else(|| panic!("`{method}` has no answer"))
    }

    pub fn get_status(&self, call: CallId) -> Option<Status> {
        self.replies.get(&call).map(|reply| reply.status)
    }

    pub fn answer_request(&mut self, index: usize, is_approved: bool) {
        let (target, _) = self.requests.remove(index).unwrap();
        let status = if is_approved { Status::Ok } else { Status::Application };
        self.send_message(
            POLICY.vat.shard(),
            Message::new_reply(POLICY.vat, ACCOUNT, target, status, "blocked".into()),
        );
    }

    pub fn refund_offer(&mut self, index: usize) {
        let OpenOffer { id: offer_id, hold: key, reply, .. } = self.offers.remove(index);
        let (shard, apply) = build_refund(HoldId { key, offer_id }, ACCOUNT, reply, "expired");
        self.send_message(ESCROW.shard(), apply.into_message(ESCROW, shard, 0));
        self.run_until_idle();
    }

    pub fn send_message(&mut self, origin: ShardId, message: Message) {
        self.channels.entry((origin, message.receiver().shard())).or_default().push_back(message);
    }

    fn handle_message(&mut self, origin: ShardId, shard: ShardId, message: Message) {
        let Shard { service, host } = &mut self.shards[shard.0 as usize - 1];
        service.handle_message(origin, self.token, &mut { message }, host).unwrap();
        self.collect_messages(shard);
    }

    fn collect_messages(&mut self, shard: ShardId) {
        for message in std::mem::take(&mut self.shards[shard.0 as usize - 1].host.messages) {
            self.send_message(shard, message);
        }
    }

    /// Replaces the service of `shard` by one that has read its committed state.
    pub fn fail_over(&mut self, shard: u32) {
        let Shard { service, host } = &mut self.shards[shard as usize - 1];
        host.commit_batch(|batch, batch_id| service.write_changes(batch, batch_id));
        host.discard_changes();
        *service = LedgerService::open(ShardId(shard), StoreOptions::default(), &mut host.state).unwrap();
    }

    /// Lets `shard` continue from its last commit, as a forced salvage does: its later turns and its messages in flight are lost.
    pub fn lose_turns(&mut self, shard: u32) {
        self.channels.retain(|&(sender, _), _| sender.0 != shard);
        let Shard { service, host } = &mut self.shards[shard as usize - 1];
        host.discard_changes();
        host.id_epoch += 1;
        host.put_value(create_key(ACCEPTED_LOSSES, shard.into()), Default::default());
        *service = LedgerService::open(ShardId(shard), StoreOptions::default(), &mut host.state).unwrap();
    }

    fn list_open_channels(&self) -> Vec<(ShardId, ShardId)> {
        let is_open = |(sender, receiver): &(ShardId, ShardId)| {
            !self.stopped_shards.contains(&sender.0) && !self.stopped_shards.contains(&receiver.0)
        };
        self.channels.keys().copied().filter(is_open).collect()
    }

    fn deliver_message(&mut self, channel @ (origin, shard): (ShardId, ShardId)) {
        let queue = self.channels.get_mut(&channel).unwrap();
        let message = queue.pop_front().unwrap();
        if queue.is_empty() {
            self.channels.remove(&channel);
        }
        if message.receiver().role() == Some(Role::Ledger) {
            return self.handle_message(origin, shard, message);
        }
        let references = Vec::from_iter(message.references.iter().map(|reference| match reference {
            Reference::Object(object) => object.clone(),
            Reference::Reply(_) => panic!("a ledger passes no right to reply as an argument"),
        }));
        match message.kind {
            MessageKind::Reply { target, status } => {
                let reply = Reply { status, payload: message.payload.to_vec(), references };
                let has_lost_turns = self.shards.iter().any(|shard| shard.host.id_epoch > 0);
                let is_first = self.replies.insert(target.call_id, reply).is_none();
                assert!(is_first || has_lost_turns, "call {} has two answers", target.call_id);
            }
            MessageKind::Call { method, reply, .. } if method == "approve" => {
                self.requests.push_back((
                    reply.unwrap(),
                    decode_payload::<(PolicyRequest,)>(&message.payload, &mut []).unwrap().0,
                ));
            }
            MessageKind::Call { method, target, .. } if method == "handle_deposit" => {
                self.deposits.push((target.object_id, message.payload.to_vec()));
            }
            MessageKind::Call { method, target, reply: Some(reply), .. }
                if method == "describe_offer" || method == ATTEST_METHOD =>
            {
                let payload = encode_payload(&true).0.into();
                self.send_message(shard, Message::new_reply(target.vat, ACCOUNT, reply, Status::Ok, payload));
            }
            MessageKind::Call { method, .. } if method == "cancel" => {
                self.cancelled_offer_ids.push(decode_payload::<(u64,)>(&message.payload, &mut []).unwrap().0);
            }
            MessageKind::Call { method, reply, .. } if method.is_empty() => {
                match decode_value(&message.payload).unwrap() {
                    EscrowMessage::Add(FundedOffer { id, hold: (purse, offer_key), terms, check, .. }) => {
                        let hold = HoldKey { purse: PurseKey { vat: message.sender, id: purse }, offer_key };
                        let destination = references[1].clone();
                        self.unopened_offers
                            .push_back((OpenOffer { id, hold, give: terms.give, destination, reply }, check));
                    }
                    EscrowMessage::DestinationChecked(check, is_revoked) => {
                        _ = self.reports.insert(check, is_revoked.then(Default::default))
                    }
                    EscrowMessage::DestinationRevoked(check, time) => _ = self.reports.insert(check, Some(time)),
                }
                self.open_checked_offers();
            }
            MessageKind::Call { method, .. } => panic!("unexpected call of {method:?}"),
        }
    }

    /// Does what a failover does to an escrow.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
        self.requested_checks.clear();
    }

    /// Requests each missing report once, as an escrow does after a delay.
    pub fn request_reports(&mut self) {
        for (offer, check) in self.unopened_offers.clone() {
            if let Some(id) =
                check.get_id().filter(|&id| !self.reports.contains_key(&id) && self.requested_checks.insert(id))
            {
                self.send_message(ESCROW.shard(), create_check_request(id, &offer.destination, (ESCROW, ACCOUNT), 0));
            }
        }
    }

    fn open_checked_offers(&mut self) {
        let is_checked = |check: &AwaitedCheck, reports: &BTreeMap<_, _>| {
            check.get_id().is_none_or(|check| reports.contains_key(&check))
        };
        while let Some((mut offer, check)) =
            self.unopened_offers.pop_front_if(|(_, check)| is_checked(check, &self.reports))
        {
            if check.is_diverted(check.get_id().and_then(|id| self.reports[&id])) {
                disable_destination(&mut offer.destination);
            }
            if let Some(notice) = create_opening_notice(&offer.to_decided_offer(), ESCROW, 0) {
                self.send_message(ESCROW.shard(), notice);
            }
            self.offers.push(offer);
        }
    }

    fn list_due_shards(&self) -> Vec<u32> {
        let is_due = |shard: &u32| {
            let Shard { service, host } = &self.shards[*shard as usize - 1];
            service.next_deadline_us().is_some_and(|deadline_us| deadline_us <= host.get_steady_time_us())
        };
        (1..=SHARD_COUNT).filter(|shard| !self.stopped_shards.contains(shard)).filter(is_due).collect()
    }

    fn run_step(&mut self, shard: u32, max_fuel: u64) {
        let Shard { service, host } = &mut self.shards[shard as usize - 1];
        service.run_step(max_fuel, host).unwrap();
        self.collect_messages(ShardId(shard));
    }

    /// Delivers the messages that are in the channels now, and returns whether there was any work.
    fn deliver_messages(&mut self) -> bool {
        let mut has_worked = false;
        let counts = Vec::from_iter(
            self.list_open_channels().into_iter().map(|channel| (channel, self.channels[&channel].len())),
        );
        for (channel, message_count) in counts {
            (0..message_count).for_each(|_| self.deliver_message(channel));
            has_worked = true;
        }
        has_worked
    }

    /// Like [`Self::run_round`], with at most one background step for each shard.
    pub fn run_slices(&mut self) {
        self.deliver_messages();
        self.list_due_shards().into_iter().for_each(|shard| self.run_step(shard, 1_000_000));
    }

    /// Delivers the messages that are in the channels now, and does all due work. Returns whether there was any.
    pub fn run_round(&mut self) -> bool {
        let mut has_worked = self.deliver_messages();
        while let Some(&shard) = self.list_due_shards().first() {
            self.run_step(shard, 1_000_000);
            has_worked = true;
        }
        has_worked
    }

    pub fn run_until_idle(&mut self) {
        while self.run_round() {}
    }

    /// Delivers one message, runs a short step, answers one request or causes a failover. Returns false if nothing is left to do.
    pub fn run_random_event(&mut self, random: &mut impl Rng, is_approved: impl Fn(&PolicyRequest) -> bool) -> bool {
        let (channels, due_shards) = (self.list_open_channels(), self.list_due_shards());
        let Some(index) = (0..channels.len() + due_shards.len() + self.requests.len().min(1)).choose(random) else {
            return false;
        };
        // Slices end at any point, which moves woken work to the backlog.
        let step_count = [0, 1, u64::MAX][random.random_range(0..3)];
        self.shards.iter_mut().for_each(|shard| shard.host.remaining_step_count = step_count);
        if random.random_ratio(1, 30) {
            self.fail_over(random.random_range(1..=SHARD_COUNT));
        } else if let Some(&channel) = channels.get(index) {
            self.deliver_message(channel);
        } else if let Some(&shard) = due_shards.get(index - channels.len()) {
            self.run_step(shard, 1);
        } else {
            let index = random.random_range(0..self.requests.len());
            self.answer_request(index, is_approved(&self.requests[index].1));
        }
        self.shards.iter_mut().for_each(|shard| shard.host.remaining_step_count = u64::MAX);
        true
    }

    pub fn advance_time(&mut self, duration_us: u64) {
        self.run_until_idle();
        for Shard { host, .. } in &mut self.shards {
            // A shard whose time is ahead runs at half speed.
            let delay_us = host.time_lead_us.min(duration_us / 2);
            host.time_lead_us -= delay_us;
            host.time.time_us += duration_us - delay_us;
            host.steady_time_us += duration_us;
        }
        self.run_until_idle();
    }

    #[track_caller]
    pub fn assert_nothing_waits(&self) {
        for (shard, Shard { service, .. }) in (1..).zip(&self.shards) {
            let counts = (service.waiting_call_count(), service.step_count(), service.iterate_reservations().count());
            assert_eq!(counts, (0, 0, 0), "shard {shard} has calls, steps or reservations");
        }
    }
}
