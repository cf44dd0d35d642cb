//! Orders one sender's calls that name the same purse, although they go to different partitions of its ledger.
//!
//! A payment goes to the partition of its target, its *route*. If its first argument is a purse of another partition, the
//! sender's kernel adds barrier messages, each of which keeps its position among the sender's calls to its receiver:
//!
//! | Message | Receiver | Effect | Its reply goes to the other partition, once |
//! |---|---|---|---|
//! | `lock` | The argument's partition | Later calls of that purse wait for the reply to `finish`. | earlier calls of that purse have run |
//! | `wait` | The route, before the payment | The payment waits for the reply to `lock`. | |
//! | `finish` | The route, after the payment | | the payment has run |
//!
//! Any refusal is a reply too, so a barrier ends however its payment does, and with any ledger code. `wait` and the reply to
//! `lock` are omitted if [`PurseCalls`] shows that there is no earlier call to wait for.

use kenvat_interface::{Decoder, Handle, encode_payload};
use kenvat_protocol::VatId;
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::flow_control::Flow;
use crate::object_ids::LEDGER_BARRIER_OBJECT;
use crate::value::Value;

/// Exceeds the encoded size of one payment's three barrier messages.
pub const MAX_BARRIER_BYTES: u64 = 256;
/// These bits are set in a barrier's id, and the lower ones are random.
const BARRIER_ID_FLAGS: u64 = 3 << 59;
/// The id in a reply that no partition waits for. Only code without barriers sends it.
const UNUSED_BARRIER_ID: u64 = BARRIER_ID_FLAGS;

// The layout of a ledger's object ids, from `contracts/ledger/src/facets.rs`. References store them, so it never changes.
const TREASURY_OBJECT: u64 = 8;
const MINT_FLAG: u64 = 1 << 62;
const AUDITOR_FLAG: u64 = 1 << 61;
const EPOCH_SHIFT: u32 = 48;
const FACET_COUNT: u64 = 4;
const SPENDING_FACET: u64 = 3;

/// Identifies a purse, whichever facet names it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct PurseKey {
    partition: VatId,
    /// `None` for a spending facet, whose purse only its partition knows.
    number: Option<u64>,
}

impl PurseKey {
    /// Like [`Self::from_object`], except that a call of the mint names the treasury.
    fn from_target(partition: VatId, object_id: u64) -> Option<Self> {
        let is_mint = object_id == ROOT_OBJECT || object_id & (MINT_FLAG | AUDITOR_FLAG) == MINT_FLAG;
        Self::from_object(partition, if is_mint { TREASURY_OBJECT } else { object_id })
    }

    /// Returns `None` unless the object is a purse.
    fn from_object(partition: VatId, object_id: u64) -> Option<Self> {
        let number =
            (object_id % FACET_COUNT != SPENDING_FACET).then_some(object_id % (1 << EPOCH_SHIFT) / FACET_COUNT);
        (object_id >= TREASURY_OBJECT && object_id & MINT_FLAG == 0).then_some(Self { partition, number })
    }

    fn may_equal(self, other: Self) -> bool {
        self.partition == other.partition && self.number.zip(other.number).is_none_or(|(left, right)| left == right)
    }
}

/// Returns the first argument of `message`, if that is a payment within a partitioned ledger.
#[inline]
fn find_purse_argument(message: &Message) -> Option<&ObjectReference> {
    let MessageKind::Call { target, method, .. } = &message.kind else { return None };
    if !target.vat.is_partition() {
        return None;
    }
    let Reference::Object(purse) = message.references.first()? else { return None };
    let is_in_ledger = purse.vat.get_ledger_vat() == target.vat.get_ledger_vat();
    (is_in_ledger && matches!(&method[..], b"transfer" | b"issue" | b"deposit" | b"redeem")).then_some(purse)
}

/// Returns the flow of the `lock` that `message` causes. That flow must admit the call too.
#[inline]
pub fn find_lock_flow(message: &Message) -> Option<Flow> {
    find_purse_argument(message)
        .filter(|purse| purse.vat != message.receiver())
        .map(|purse| Flow { target: purse.vat, account: message.account })
}

/// Returns the second argument of a payment, if it is a number of units.
fn read_unit_count(payload: &[u8]) -> Option<u64> {
    let mut handles = [Handle { kind: Handle::SLOT, value: 0 }];
    let mut decoder = Decoder::new(payload, &mut handles);
    decoder.begin_array().and_then(|_| decoder.skip_value()).and_then(|_| decoder.read_u64()).ok()
}

/// Returns the call id with which the SDK passes a reply to `Contract::handle_reply`.
const fn encode_call_id(barrier_id: u64) -> u64 {
    barrier_id << 2 | 2
}

/// What a message to a partition does to the barrier with this id.
#[derive(Clone, Copy)]
pub enum BarrierEvent {
    Start(u64),
    End(u64),
    UnusedReply,
}

impl BarrierEvent {
    #[inline]
    pub fn from_message(message: &Message) -> Option<Self> {
        match &message.kind {
            _ if !is_barrier_message(message) => None,
            MessageKind::Reply { target, .. } if target.call_id >> 2 == UNUSED_BARRIER_ID => Some(Self::UnusedReply),
            MessageKind::Reply { target, .. } => Some(Self::End(target.call_id >> 2)),
            MessageKind::Call { method, .. } if method == "finish" => None,
            MessageKind::Call { .. } => {
                let mut decoder = Decoder::new(&message.payload, &mut []);
                decoder.begin_array().and_then(|_| decoder.read_u64()).ok().map(Self::Start)
            }
        }
    }
}

/// Returns the reply that another partition awaits, if `message` is a `lock` whose barrier has already ended.
pub fn create_skipped_reply(message: &Message) -> Option<Message> {
    let MessageKind::Call { reply: Some(target), .. } = message.kind else { return None };
    (target.call_id != encode_call_id(UNUSED_BARRIER_ID))
        .then(|| Value::Null.to_reply(message.receiver(), message.account, target))
}

/// Returns whether `message` is a `lock`, a `wait`, a `finish` or the reply to one.
#[inline]
pub fn is_barrier_message(message: &Message) -> bool {
    message.receiver().is_partition()
        && match &message.kind {
            MessageKind::Call { target, .. } => target.object_id == LEDGER_BARRIER_OBJECT,
            MessageKind::Reply { target, .. } => target.call_id >> 61 == encode_call_id(BARRIER_ID_FLAGS) >> 61,
        }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct PurseCall {
    /// `None` if the sender's kernel cannot recognize the call's reply.
    call_id: Option<u64>,
    /// Its partition is the route.
    target: PurseKey,
    other_purse: Option<PurseKey>,
}

/// A bounded superset of one sender's calls of purses in partitioned ledgers that may not have run yet.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurseCalls<const CAPACITY: usize> {
    calls: Vec<PurseCall>,
    /// The routes of the calls that exceeded `CAPACITY`. Those may name any purse of their ledger.
    overflowed_routes: Vec<VatId>,
    /// Whether there may be calls on any route.
    has_unknown_calls: bool,
}

impl<const CAPACITY: usize> PurseCalls<CAPACITY> {
    pub fn new(has_unknown_calls: bool) -> Self {
        Self { has_unknown_calls, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.overflowed_routes.is_empty() && !self.has_unknown_calls
    }

    pub fn awaits_replies(&self) -> bool {
        self.calls.iter().any(|call| call.call_id.is_some())
    }

    /// Forgets the calls that are not listed, if the sender's `unanswered_count` shows that all of them have ended.
    pub fn reconcile_count(&mut self, unanswered_count: u64) {
        if unanswered_count == self.calls.len() as u64 {
            (self.overflowed_routes, self.has_unknown_calls) = Default::default();
        }
    }

    /// Returns whether the call was listed.
    pub fn remove_call(&mut self, call_id: u64) -> bool {
        let index = self.calls.iter().position(|call| call.call_id == Some(call_id));
        let is_listed = index.map(|index| self.calls.remove(index)).is_some();
        if self.calls.len() < self.calls.capacity() / 8 {
            self.calls.shrink_to_fit();
        }
        is_listed
    }

    fn insert_call(&mut self, call: PurseCall) {
        let route = call.target.partition;
        if call.call_id.is_none() && self.calls.contains(&call) {
            return;
        }
        // The calls that are never removed leave half of the capacity to the others.
        let has_room =
            call.call_id.is_some() || self.calls.iter().filter(|call| call.call_id.is_none()).count() < CAPACITY / 2;
        if has_room && self.calls.len() < CAPACITY {
            self.calls.push(call);
        } else if !self.overflowed_routes.contains(&route) {
            self.has_unknown_calls |= self.overflowed_routes.len() == CAPACITY;
            self.overflowed_routes.extend((!self.has_unknown_calls).then_some(route));
        }
    }

    /// Returns whether a call on another route than `route` may name `purse`.
    fn has_conflict(&self, route: VatId, purse: PurseKey) -> bool {
        let is_other_route = |vat: VatId| vat != route && vat.get_ledger_vat() == route.get_ledger_vat();
        let names_purse =
            |call: &PurseCall| call.other_purse.iter().chain([&call.target]).any(|key| key.may_equal(purse));
        self.has_unknown_calls
            || self.overflowed_routes.iter().copied().any(is_other_route)
            || self.calls.iter().any(|call| is_other_route(call.target.partition) && names_purse(call))
    }

    /// Passes `message` and its barrier messages to `send`. `call_id` is that of a later [`Self::remove_call`].
    pub fn send_message(
        &mut self,
        message: Message,
        call_id: Option<u64>,
        rng: &mut impl Rng,
        mut send: impl FnMut(Message),
    ) {
        let MessageKind::Call { target, method, .. } = &message.kind else { return send(message) };
        let route = target.vat;
        let Some(target) = PurseKey::from_target(route, target.object_id).filter(|_| route.is_partition()) else {
            return send(message);
        };
        let argument = find_purse_argument(&message);
        let other_purse = argument.and_then(|purse| PurseKey::from_object(purse.vat, purse.object_id));
        self.insert_call(PurseCall { call_id, target, other_purse });
        let Some((argument, purse)) = argument.zip(other_purse).filter(|(argument, _)| argument.vat != route) else {
            return send(message);
        };

        let Message { sender, account, .. } = message;
        let create_call = |(receiver, peer), method: &'static str, payload: Vec<u8>, barrier_id| {
            let reply = Some(ReplyTarget { vat: peer, call_id: encode_call_id(barrier_id), account });
            let target = ObjectReference::new(receiver, LEDGER_BARRIER_OBJECT);
            let kind =
                MessageKind::Call { target, method: method.into(), reply, is_pre_admitted: true, is_urgent: false };
            Message { sender, account, kind, references: Default::default(), payload: payload.into() }
        };
        let (id, object_id) = (BARRIER_ID_FLAGS | rng.random_range(1..1u64 << 59), argument.object_id);
        let (is_debit, must_wait) = (matches!(&method[..], b"deposit" | b"redeem"), self.has_conflict(route, purse));
        let debit_count = is_debit.then(|| read_unit_count(&message.payload).unwrap_or(0));
        let needs_approval = matches!(&method[..], b"transfer" | b"deposit");
        let payload = encode_payload(&(id, object_id, route.0, debit_count, needs_approval, must_wait)).0;
        send(create_call((purse.partition, route), "lock", payload, if must_wait { id } else { UNUSED_BARRIER_ID }));
        if must_wait {
            send(create_call((route, route), "wait", encode_payload(&(id, object_id, is_debit)).0, UNUSED_BARRIER_ID));
        }
        send(message);
        send(create_call((route, purse.partition), "finish", encode_payload(&(id, object_id)).0, id));
    }
}
