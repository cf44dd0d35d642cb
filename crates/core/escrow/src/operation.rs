//! One step of the escrow: selects the method of a call, answers it, and counts the work.

use kenvat_interface::{Encode, Error, OfferId, format_error};
use kenvat_ledger::escrow_messages::EscrowMessage;
use kenvat_ledger::settlement::Apply;
use kenvat_protocol::ShardId;
use kenvat_protocol::abi::{PEER_OBJECT, ROOT_OBJECT};
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, Status, VatId};
use kenvat_shard_state::outgoing::{Call, encode_payload};
use kenvat_shard_state::{Flow, Host, Refusal, refuse_message};

use crate::store::StoredOffer;
use crate::{Escrow, OPERATOR_OBJECT};

// A unit of fuel is about a fifth of a nanosecond, as in a contract.
const MESSAGE_FUEL: u64 = 1_500;
pub const BYTE_FUEL: u64 = 10;
/// Reading an archived offer, or writing or deleting its keys.
pub const ARCHIVE_FUEL: u64 = 10_000;
/// Once a message has cost this much, the postponed ones that it lets run wait for [`Escrow::run_step`].
const MAX_RESUMPTION_FUEL: u64 = 100_000;

/// The method by which the escrow sends itself a message that must wait for a commit. Its payload is that message.
const DEFER_METHOD: &str = "defer";
/// In a right to reply that a ledger has passed on, stands for the account of the message.
pub const IMPLIED_ACCOUNT: AccountId = AccountId(0);

/// Why a method has not changed anything.
pub enum Failure {
    /// The caller's error.
    Refused(Error),
    State(StateError),
}

pub type MethodResult<T = ()> = Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<StateError> for Failure {
    fn from(error: StateError) -> Self {
        Self::State(error)
    }
}

/// Returns a [`Failure::Refused`], written as for [`format_error!`], unless the condition holds.
macro_rules! require {
    ($condition:expr, $($error:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(kenvat_interface::format_error!($($error)+).into());
        }
    };
}
pub(crate) use require;

pub struct Operation<'a> {
    pub escrow: &'a mut Escrow,
    pub host: &'a mut dyn Host,
    pub time_us: u64,
    pub fuel_used: u64,
    /// Whether the running method has been postponed before.
    pub is_resuming: bool,
}

pub fn get_reply_target(message: &Message) -> Option<ReplyTarget> {
    match message.kind {
        MessageKind::Call { reply, .. } => reply,
        MessageKind::Reply { .. } => None,
    }
}

impl Operation<'_> {
    /// Returns the fuel that `function` has used.
    #[inline]
    pub fn run(
        escrow: &mut Escrow,
        host: &mut dyn Host,
        function: impl FnOnce(&mut Operation<'_>) -> Result<(), StateError>,
    ) -> Result<u64, StateError> {
        let mut operation = Operation { escrow, time_us: host.get_time_us(), host, fuel_used: 0, is_resuming: false };
        function(&mut operation).map(|()| operation.fuel_used)
    }

    /// Ends a step of a loop. Returns whether the loop must continue in a later slice, for lack of fuel, time or space.
    pub fn must_yield(&mut self, max_fuel: u64) -> bool {
        self.fuel_used >= max_fuel || !self.host.start_measurement(None, self.escrow.estimate_unwritten_bytes())
    }

    #[inline]
    pub fn dispatch_message(&mut self, message: &mut Message) -> Result<(), StateError> {
        self.fuel_used += MESSAGE_FUEL + message.payload.len() as u64 * BYTE_FUEL;
        match &message.kind {
            MessageKind::Call { target, method, .. }
                if method.is_empty()
                    && target.object_id == PEER_OBJECT
                    && message.sender.role() == Some(Role::Ledger) =>
            {
                match decode_value(&message.payload)? {
                    EscrowMessage::Add(offer) => self.receive_offer(message, offer)?,
                    EscrowMessage::DestinationChecked(id, is_revoked) => {
                        self.escrow.postponed.record_report(id, is_revoked.then(Default::default))
                    }
                    EscrowMessage::DestinationRevoked(id, time) => self.escrow.postponed.record_report(id, Some(time)),
                }
            }
            _ => self.run_method(message)?,
        }
        self.resume_ready_messages(MAX_RESUMPTION_FUEL)
    }

    #[inline]
    pub fn run_method(&mut self, message: &mut Message) -> Result<(), StateError> {
        match self.call_method(message) {
            Ok(()) => Ok(()),
            Err(Failure::Refused(error)) => {
                let message = self.refund_refused_add(message.take(), &error);
                self.refuse_message(&message, &error);
                Ok(())
            }
            Err(Failure::State(error)) => Err(error),
        }
    }

    #[inline]
    fn call_method(&mut self, message: &Message) -> MethodResult {
        let MessageKind::Call { target, method, .. } = &message.kind else {
            return Err(format_error!(InvalidArgument, "the escrow requests no reply").into());
        };
        let has_reply_right = message.references.iter().any(|reference| matches!(reference, Reference::Reply(_)));
        require!(!has_reply_right, InvalidArgument, "the escrow takes no right to reply as an argument");
        let is_from_ledger = message.sender.role() == Some(Role::Ledger);
        match (target.object_id, &method[..]) {
            (ROOT_OBJECT, b"swap") => self.swap_offers(message),
            (ROOT_OBJECT, b"settle") => self.settle_offers(message),
            (ROOT_OBJECT, b"reject") => self.reject_offer(message),
            (ROOT_OBJECT, _) => Err(create_method_error(method, "swap, settle, reject")),
            (PEER_OBJECT, b"cancel") if is_from_ledger => self.cancel_offer(message),
            (PEER_OBJECT, b"describe_offer") if is_from_ledger => self.describe_offer(message),
            (PEER_OBJECT, b"add") if is_from_ledger => self.add_wasm_offer(message, false),
            (PEER_OBJECT, b"add_journaled") if is_from_ledger => self.add_wasm_offer(message, true),
            (PEER_OBJECT, b"is_open") if is_from_ledger => self.confirm_open_offer(message),
            (PEER_OBJECT, b"check_holds") if is_from_ledger => self.check_holds(message),
            (PEER_OBJECT, b"relay_receipt") if is_from_ledger => self.relay_receipt(message),
            (PEER_OBJECT, b"decline") if !is_from_ledger => self.decline_failed_offer(message),
            (PEER_OBJECT, b"defer") if message.sender == self.escrow.id => self.resume_deferred_message(message),
            // Its effects would reach agents in the batch of the calling turn.
            (OPERATOR_OBJECT, _) if self.is_local_contract(message.sender) => {
                self.defer_message(message);
                Ok(())
            }
            (OPERATOR_OBJECT, _) => self.call_operator_method(method, message),
            _ => Err(format_error!(Forbidden, "the caller cannot use this object of the escrow").into()),
        }
    }

    fn is_local_contract(&self, vat: VatId) -> bool {
        vat.role() == Some(Role::Contract) && vat.shard() == self.escrow.id.shard()
    }

    /// Sends or handles `message` once the open batch has committed. It waits in the shard's channel to itself.
    #[cold]
    fn defer_message(&mut self, message: &Message) {
        let mut payload = Vec::new();
        message.encode(&mut payload);
        self.send_call(
            message.account,
            Call { payload: payload.into(), ..Call::to_peer(self.escrow.id, DEFER_METHOD, &()) },
        );
    }

    #[cold]
    fn resume_deferred_message(&mut self, wrapper: &Message) -> MethodResult {
        let message = Message::decode(&wrapper.payload.to_bytes()).map_err(StateError::from)?;
        let MessageKind::Call { method, .. } = &message.kind else {
            self.host.send_message(message);
            return Ok(());
        };
        match self.call_operator_method(method, &message) {
            Err(Failure::Refused(error)) => self.refuse_message(&message, &error),
            result => result?,
        }
        Ok(())
    }

    #[inline]
    pub fn find_offer(&mut self, id: OfferId) -> Result<Option<StoredOffer>, StateError> {
        let found = self.escrow.offers.find_offer(id, self.host)?;
        match &found {
            Some(stored) => self.charge_offer(stored),
            None if self.escrow.offers.archive.offer_count() > 0 => self.fuel_used += ARCHIVE_FUEL,
            None => {}
        }
        Ok(found)
    }

    #[inline]
    pub fn charge_offer(&mut self, stored: &StoredOffer) {
        self.fuel_used += stored.record_bytes as u64 * BYTE_FUEL + u64::from(stored.is_archived()) * ARCHIVE_FUEL;
    }

    /// Decides an offer. The caller must pay or refund it in this operation.
    #[inline]
    pub fn remove_offer(&mut self, stored: &StoredOffer) {
        self.escrow.offers.remove_offer(stored, self.host);
    }

    #[inline]
    pub fn send_call(&mut self, account: AccountId, call: Call) {
        self.send_message(call.into_message(self.escrow.id, account));
    }

    #[inline]
    pub fn send_apply(&mut self, shard: ShardId, mut apply: Apply) {
        apply.date_fees(self.host, shard);
        self.send_message(apply.into_message(self.escrow.id, shard, self.escrow.cut_number));
    }

    #[inline]
    pub fn send_message(&mut self, message: Message) {
        self.fuel_used += MESSAGE_FUEL + message.payload.len() as u64 * BYTE_FUEL;
        self.host.send_message(message);
    }

    /// Returns whether `account` may send a new call to `agent` now.
    #[inline]
    pub fn can_call_agent(&mut self, account: AccountId, agent: VatId) -> bool {
        self.host.get_admission().admit_call(self.escrow.id, Flow { target: agent, account }, false).is_ok()
    }

    /// Answers `call` if it has requested a reply.
    #[inline]
    pub fn send_result(&mut self, call: &Message, value: &impl Encode) {
        if let Some(target) = get_reply_target(call) {
            self.send_reply(
                call,
                Message::new_reply(self.escrow.id, call.account, target, Status::Ok, encode_payload(value).to_bytes()),
            );
        }
    }

    fn send_reply(&mut self, call: &Message, mut reply: Message) {
        if let MessageKind::Reply { target: ReplyTarget { account: account @ IMPLIED_ACCOUNT, .. }, .. } =
            &mut reply.kind
        {
            *account = call.account;
        }
        self.fuel_used += MESSAGE_FUEL + reply.payload.len() as u64 * BYTE_FUEL;
        // A contract of this shard gets a message at once, so only the answer to its own decision may go directly.
        let is_decision = matches!(&call.kind, MessageKind::Call { target, .. } if target.object_id == ROOT_OBJECT);
        if self.is_local_contract(reply.receiver()) && !(is_decision && reply.receiver() == call.sender) {
            self.defer_message(&reply);
        } else {
            self.host.send_message(reply);
        }
    }

    #[cold]
    pub fn refuse_message(&mut self, message: &Message, error: &Error) {
        let refusal = Refusal::new(error.status(), error.message());
        refuse_message(message.clone(), &refusal, |reply| self.send_reply(message, reply));
    }
}

#[cold]
pub fn create_method_error(method: &[u8], expected_names: &str) -> Failure {
    let method = String::from_utf8_lossy(method);
    format_error!(UnknownMethod, "unknown method `{method}`; expected one of: {expected_names}").into()
}
