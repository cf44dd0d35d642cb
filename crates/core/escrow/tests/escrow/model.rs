//! Drives an escrow with arbitrary actions and crashes, and compares it with a map of open offers. The fuzz target `escrow`
//! shares this file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_escrow::{Escrow, OPERATOR_OBJECT};
use kenvat_interface::{
    Allocation, Amount, Decoder, Encode, Handle, NoArguments, OfferFilter, OfferId, OfferInfo, Page, Terms,
    decode_payload, encode_payload,
};
use kenvat_protocol::abi::{PEER_OBJECT, ROOT_OBJECT};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget, ShardTime};
use kenvat_protocol::state::{MemoryState, StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::versions::{FormatVersion, RELEASE_VERSIONS};
use kenvat_protocol::{AccountId, BatchId, OverloadCause, Role, ShardId, VatId};
use kenvat_shard_state::{AccountQuotas, Admission, Flow, Host, Quotas, ScanPage, Usage, VatStatus};

const SHARD: ShardId = ShardId(1);
const SESSION: VatId = VatId::new(ShardId(2), Role::Session, 1);
const HANDLE: Handle = Handle { kind: Handle::SLOT, value: 0 };
/// An action is a selector and its operands.
pub const ACTION_BYTES: usize = 5;
pub const DELETE_AGENT: u8 = 28;

pub fn get_ledger(index: u8) -> VatId {
    VatId::new(ShardId(2), Role::Ledger, u64::from(index % 2) + 1)
}

pub fn get_account(index: u8) -> AccountId {
    AccountId(VatId::new(SHARD, Role::Account, u64::from(index % 3) + 1).0)
}

#[derive(Clone, Default)]
pub struct TestHost {
    pub time: ShardTime,
    pub state: MemoryState,
    pub messages: Vec<Message>,
    pub postponed_account: Option<AccountId>,
    pub quota: u64,
    pub read_count: u64,
    /// A store keeps them until it compacts, and a scan takes time for each one that it passes.
    deleted_keys: BTreeSet<StateKey>,
    pub passed_deletion_count: usize,
}

impl Host for TestHost {
    fn get_time(&self) -> &ShardTime {
        &self.time
    }

    fn get_format_version(&self) -> FormatVersion {
        RELEASE_VERSIONS.newest
    }

    fn get_max_clock_lag_us(&self) -> u64 {
        0
    }

    fn get_steady_time_us(&self) -> u64 {
        self.time.time_us
    }

    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        Ok(self.scan_values(key..=key, 1)?.pop().map(|(_, value)| value))
    }

    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError> {
        self.read_count += 1;
        let entries = self.state.values.range(range.clone()).take(limit);
        let entries = Vec::from_iter(entries.map(|(key, value)| (*key, value.clone().into())));
        let last_key = entries.get(limit - 1).map_or(*range.end(), |(key, _)| *key);
        self.passed_deletion_count += self.deleted_keys.range(*range.start()..=last_key).count();
        Ok(entries)
    }

    fn scan_page(&mut self, range: RangeInclusive<StateKey>, limit: usize) -> Result<ScanPage, StateError> {
        let mut entries = self.scan_values(range, limit + 1)?;
        let next_key = entries.get(limit).map(|(key, _)| *key);
        entries.truncate(limit);
        Ok(ScanPage { entries, next_key })
    }

    fn put_value(&mut self, key: StateKey, value: Bytes) {
        self.state.values.insert(key, value.into());
    }

    fn delete_value(&mut self, key: StateKey) {
        assert!(self.state.values.remove(&key).is_some(), "{key:?} is not stored");
        self.deleted_keys.insert(key);
    }

    fn get_committed_state(&mut self) -> &mut dyn StateReader {
        &mut self.state
    }

    fn get_shard_count(&self) -> u32 {
        2
    }

    fn get_id_epoch(&self) -> u32 {
        0
    }

    fn get_admin_token_generation(&self) -> u64 {
        0
    }

    fn generate_random_u64(&mut self) -> u64 {
        unreachable!("the escrow is deterministic")
    }

    fn get_quotas(&mut self, _account: AccountId) -> Result<Quotas, StateError> {
        Ok(Quotas { max_open_offers: self.quota, ..Quotas::default() })
    }

    fn get_account_quotas(&mut self, account: AccountId) -> Result<AccountQuotas, StateError> {
        self.get_quotas(account).map(|quotas| AccountQuotas { configured: quotas, lowered: quotas })
    }

    fn get_usage(&mut self, _account: AccountId) -> Result<&Usage, StateError> {
        unreachable!("the escrow counts its offers itself")
    }

    fn modify_usage(&mut self, _account: AccountId) -> Result<&mut Usage, StateError> {
        unreachable!("the escrow counts its offers itself")
    }

    fn get_vat_status(&mut self, _agent: VatId) -> Result<VatStatus, StateError> {
        Ok(VatStatus::Running)
    }

    fn get_admission(&mut self) -> &mut dyn Admission {
        self
    }

    fn send_message(&mut self, message: Message) {
        self.messages.push(message);
    }
}

impl Admission for TestHost {
    fn admit_call(&mut self, _: VatId, _: Flow, _: bool) -> Result<(), OverloadCause> {
        Ok(())
    }

    fn find_flow_exceeding_window(&self, account: AccountId, _: Role) -> Option<Flow> {
        (self.postponed_account == Some(account)).then_some(Flow { target: get_ledger(0), account })
    }
}

#[derive(Clone)]
pub struct OpenOffer {
    pub account: AccountId,
    pub agent: VatId,
    pub give_ledger: VatId,
    pub want_ledger: VatId,
    pub terms: Terms,
}

/// What a crash restores.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub host: TestHost,
    pub offers: BTreeMap<OfferId, OpenOffer>,
    /// Agents with a lower index are deleted.
    first_agent_index: u64,
}

pub struct Driver {
    pub escrow: Escrow,
    pub current: Snapshot,
    committed: Snapshot,
    max_resident_count: usize,
    last_batch: u64,
    max_time_us: u64,
    /// The offers whose holds a `pay` or `distribute` has released.
    pub paid_count: usize,
}

pub fn get_method(message: &Message) -> &[u8] {
    if let MessageKind::Call { method, .. } = &message.kind { method } else { b"" }
}

/// Returns the offer keys of the holds that `message` releases. The driver uses each offer's id as its key.
fn list_released_holds(message: &Message) -> Vec<OfferId> {
    let mut decoder = Decoder::new(&message.payload, &mut []);
    _ = decoder.begin_array();
    match get_method(message) {
        b"pay" | b"refund" => vec![decoder.read::<(u64, u64)>().unwrap().1],
        b"distribute" => {
            decoder.read::<Vec<((u64, u64), Option<Amount>)>>().unwrap().iter().map(|hold| hold.0.1).collect()
        }
        _ => Vec::new(),
    }
}

impl Driver {
    pub fn new(max_resident_count: usize) -> Self {
        let mut current = Snapshot {
            host: TestHost {
                time: ShardTime { time_us: 1000, ..ShardTime::default() },
                quota: u64::MAX,
                ..TestHost::default()
            },
            ..Snapshot::default()
        };
        let escrow = Escrow::open(SHARD, max_resident_count, &mut current.host.state).unwrap();
        Self {
            escrow,
            committed: current.clone(),
            current,
            max_resident_count,
            last_batch: 0,
            max_time_us: 0,
            paid_count: 0,
        }
    }

    /// Returns the size of what the escrow has added to the batch.
    pub fn commit_batch(&mut self) -> usize {
        let mut batch = WriteBatch::default();
        self.last_batch += 1;
        let estimated_bytes = self.escrow.estimate_unwritten_bytes();
        self.escrow.write_changes(&mut batch, BatchId(self.last_batch));
        self.escrow.handle_commit(BatchId(self.last_batch));
        let batch = batch.into_bytes();
        assert!(batch.len() <= estimated_bytes);
        self.current.host.state.apply_batch(&batch).unwrap();
        self.committed = self.current.clone();
        batch.len()
    }

    pub fn restart_escrow(&mut self) {
        self.current = self.committed.clone();
        self.escrow = Escrow::open(SHARD, self.max_resident_count, &mut self.current.host.state).unwrap();
    }

    /// Removes the offers whose holds the escrow has just released, and returns their ids and all messages.
    fn take_output(&mut self) -> (BTreeSet<OfferId>, Vec<Message>) {
        let (messages, mut ids) = (std::mem::take(&mut self.current.host.messages), BTreeSet::new());
        for message in &messages {
            for id in list_released_holds(message) {
                let offer = self.current.offers.remove(&id).expect("a hold is released once");
                assert_eq!(message.receiver(), offer.give_ledger);
                self.paid_count += usize::from(get_method(message) != b"refund");
                ids.insert(id);
            }
        }
        (ids, messages)
    }

    fn send_call(&mut self, sender: VatId, object_id: u64, method: &'static str, payload: Vec<u8>, objects: &[VatId]) {
        let (account, target) = (get_account(0), ObjectReference::new(self.escrow.id(), object_id));
        let reply = (object_id != ROOT_OBJECT).then_some(ReplyTarget { vat: SESSION, call_id: 1, account });
        let kind = MessageKind::Call {
            target,
            method: method.into(),
            reply,
            is_pre_admitted: false,
            is_urgent: false,
            growth_bytes: 0,
        };
        let references = objects.iter().map(|&vat| Reference::Object(ObjectReference::new(vat, 9))).collect();
        let message = Message { sender, account, kind, references, payload: payload.into() };
        self.escrow.handle_message(&mut { message }, &mut self.current.host).unwrap();
    }

    pub fn call_method(
        &mut self,
        sender: VatId,
        object_id: u64,
        method: &'static str,
        arguments: &dyn Encode,
    ) -> (BTreeSet<OfferId>, Vec<Message>) {
        self.send_call(sender, object_id, method, encode_payload(arguments).0, &[]);
        self.take_output()
    }

    pub fn get_agent(&self, index: u8) -> VatId {
        VatId::new(SHARD, Role::Contract, self.current.first_agent_index + u64::from(index % 2) + 1)
    }

    /// Returns whether the escrow has accepted the offer.
    pub fn add_offer(&mut self, id: OfferId, offer: OpenOffer) -> bool {
        let payload = encode_payload(&(id, (0, id), offer.account.0, HANDLE, HANDLE, &offer.terms)).0;
        self.send_call(offer.give_ledger, PEER_OBJECT, "add", payload, &[offer.agent, offer.want_ledger]);
        let [message] = &std::mem::take(&mut self.current.host.messages)[..] else {
            panic!("`add` causes one message")
        };
        assert_eq!(message.account, offer.account);
        let is_accepted = get_method(message) == b"handle_offer";
        assert!(is_accepted || list_released_holds(message) == [id]);
        is_accepted && self.current.offers.insert(id, offer).is_none_or(|_| panic!("id {id} was in use"))
    }

    /// Runs one step, and returns the offers that it has refunded.
    pub fn run_step(&mut self, max_fuel: u64) -> BTreeSet<OfferId> {
        let unexpired_ids = Vec::from_iter(self.current.offers.keys().copied().filter(|&id| !self.has_ended(id)));
        self.escrow.run_step(max_fuel, &mut self.current.host).unwrap();
        let ids = self.take_output().0;
        assert!(!unexpired_ids.iter().any(|id| ids.contains(id)), "an offer was refunded early");
        ids
    }

    fn has_ended(&self, id: OfferId) -> bool {
        let (offer, current) = (&self.current.offers[&id], &self.current);
        offer.terms.deadline_us <= Some(current.host.time.time_us) || offer.agent.index() <= current.first_agent_index
    }

    fn is_due(&self, id: OfferId) -> bool {
        self.has_ended(id) && self.current.host.postponed_account != Some(self.current.offers[&id].account)
    }

    pub fn run_until_idle(&mut self, max_fuel: u64) {
        self.run_step(max_fuel);
        while self.escrow.next_deadline_us().is_some_and(|deadline_us| deadline_us <= self.current.host.time.time_us) {
            self.run_step(max_fuel);
        }
        // The offers of a deleted agent may wait until a time that was set back has caught up.
        let is_late = |(&id, offer): (&OfferId, &OpenOffer)| {
            let time_us = self.current.host.time.time_us;
            self.is_due(id) && (time_us >= self.max_time_us || offer.terms.deadline_us <= Some(time_us))
        };
        assert!(!self.current.offers.iter().any(is_late), "an offer has outlived its deadline");
    }

    fn select_id(&self, index: u8) -> OfferId {
        self.current.offers.keys().nth(usize::from(index) % (self.current.offers.len() + 1)).copied().unwrap_or(7)
    }

    fn find_decidable_offer(&self, id: OfferId, agent: VatId) -> Option<&OpenOffer> {
        let is_open =
            |offer: &&OpenOffer| offer.agent == agent && offer.terms.deadline_us > Some(self.current.host.time.time_us);
        self.current.offers.get(&id).filter(is_open)
    }

    fn check_new_offer(&mut self, [id, parties, amounts, lifetime]: [u8; 4]) {
        // Some offers are too large to be resident, and some reuse an id.
        let data = "x".repeat(if amounts >= 224 { 600 } else { 0 });
        let deadline_us = self.current.host.time.time_us + u64::from(lifetime);
        let terms = Terms::new(u64::from(amounts % 2 + 1), u64::from(amounts / 2 % 3))
            .with_data(&data)
            .with_deadline_us(deadline_us);
        let (give_ledger, want_ledger) = (get_ledger(parties), get_ledger(parties / 2));
        let (agent, id) = (self.get_agent(parties / 4), give_ledger.index() << 40 | u64::from(id));
        let should_accept = lifetime > 0 && !self.current.offers.contains_key(&id);
        let offer = OpenOffer { account: get_account(parties / 8), agent, give_ledger, want_ledger, terms };
        assert_eq!(self.add_offer(id, offer), should_accept);
    }

    fn check_settlement(&mut self, [left_id, right_id]: [OfferId; 2], agent: VatId, is_swap: bool) {
        let satisfies = |payer: &OpenOffer, payee: &OpenOffer| {
            payer.give_ledger == payee.want_ledger && payer.terms.give.covers(&payee.terms.want)
        };
        let offers = self.find_decidable_offer(left_id, agent).zip(self.find_decidable_offer(right_id, agent));
        let is_valid =
            left_id != right_id && offers.is_some_and(|(left, right)| satisfies(left, right) && satisfies(right, left));
        let allocations = [(left_id, right_id), (right_id, left_id)].map(|(offer_id, payer_id)| {
            let payer = self.current.offers.get(&payer_id).filter(|_| is_valid);
            Allocation {
                offer_id,
                payout: payer.map_or(Amount::Units(9), |payer| payer.terms.give.clone()),
                change: None,
            }
        });
        let (ids, _) = if is_swap {
            self.call_method(agent, ROOT_OBJECT, "swap", &(left_id, right_id))
        } else {
            self.call_method(agent, ROOT_OBJECT, "settle", &(allocations, NoArguments))
        };
        assert_eq!(ids, BTreeSet::from_iter([left_id, right_id].into_iter().filter(|_| is_valid)));
    }

    fn check_refund(&mut self, id: OfferId, selector: u8) {
        let (agent, ledger, offer) =
            (self.get_agent(selector / 3), get_ledger(selector / 3), self.current.offers.get(&id));
        let (is_permitted, (ids, _)) = match selector % 3 {
            0 => (
                self.find_decidable_offer(id, agent).is_some(),
                self.call_method(agent, ROOT_OBJECT, "reject", &(id, "no")),
            ),
            1 => (
                offer.is_some_and(|offer| offer.give_ledger == ledger),
                self.call_method(ledger, PEER_OBJECT, "cancel", &(id,)),
            ),
            _ => (offer.is_some(), self.call_method(SESSION, OPERATOR_OBJECT, "refund_offer", &(id,))),
        };
        assert_eq!(ids, BTreeSet::from_iter(is_permitted.then_some(id)));
    }

    pub fn check_listing(&mut self, account: Option<AccountId>) {
        let filter = OfferFilter { account: account.map(|account| account.0), ..OfferFilter::default() };
        let (mut ids, mut cursor) = (Vec::new(), Some(0));
        while cursor.is_some() {
            let (_, messages) = self.call_method(SESSION, OPERATOR_OBJECT, "list_offers", &(cursor, &filter));
            let page: Page<OfferInfo> = decode_payload(&messages[0].payload, &mut []).unwrap();
            ids.extend(page.entries.iter().filter_map(|info| info.id));
            cursor = page.next;
        }
        let offers =
            self.current.offers.iter().filter(|(_, offer)| account.is_none_or(|account| account == offer.account));
        assert_eq!(ids, Vec::from_iter(offers.map(|(&id, _)| id)));
    }

    /// `payload` is the argument of a malformed call.
    pub fn run_action(&mut self, [selector, operands @ ..]: [u8; ACTION_BYTES], payload: &[u8]) {
        let ([first, second, third, _], host) = (operands, &mut self.current.host);
        match selector % 32 {
            0..12 => self.check_new_offer(operands),
            12..18 => self.check_settlement(
                [first, second].map(|index| self.select_id(index)),
                self.get_agent(third),
                third < 128,
            ),
            18 | 19 => self.check_refund(self.select_id(first), second),
            20 => host.time.time_us += u64::from(first / 4),
            21 => host.time.time_us -= u64::from(first / 8).min(host.time.time_us - 1),
            22 => _ = self.run_step(u64::from(first) * 200),
            23 => self.run_until_idle(u64::from(first) * 200),
            24 => host.postponed_account = (first < 128).then(|| get_account(first)),
            25 | 26 => _ = self.commit_batch(),
            27 => self.restart_escrow(),
            DELETE_AGENT if first < 64 => {
                let agent = self.get_agent(0);
                self.escrow.handle_deleted_agent(agent, |key| self.current.host.put_value(key, Bytes::new()));
                self.current.first_agent_index += 1;
            }
            29 => self.check_listing((first < 128).then(|| get_account(first))),
            _ => {
                let methods = [
                    (ROOT_OBJECT, "swap"),
                    (ROOT_OBJECT, "settle"),
                    (ROOT_OBJECT, "reject"),
                    (OPERATOR_OBJECT, "list_offers"),
                ];
                let (object_id, method) = methods[usize::from(first) % methods.len()];
                let sender = if object_id == ROOT_OBJECT { self.get_agent(second) } else { SESSION };
                self.send_call(sender, object_id, method, payload.into(), &[get_ledger(third)]);
                self.take_output();
            }
        }
        self.max_time_us = self.max_time_us.max(self.current.host.time.time_us);
        assert_eq!(self.escrow.open_offer_count(), self.current.offers.len() as u64);
    }

    /// Lets every offer expire, which must leave no key and no usage.
    pub fn check_end(&mut self) {
        self.check_listing(None);
        (self.current.host.time.time_us, self.current.host.postponed_account) = (u64::MAX / 2, None);
        self.run_until_idle(100_000);
        self.commit_batch();
        assert_eq!(self.current.host.state, MemoryState::default());
        for account in (0..3).map(get_account) {
            let (_, messages) = self.call_method(SESSION, OPERATOR_OBJECT, "get_usage", &(account.0,));
            assert_eq!(decode_payload(&messages[0].payload, &mut []), Ok(kenvat_interface::AccountUsage::default()));
        }
    }
}
