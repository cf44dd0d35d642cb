//! Asks an issuer's policy for its verdicts.
//!
//! The shard of a call's source asks as soon as the call has arrived there, so the verdicts of a pipeline are concurrent. A call
//! without a verdict has taken nothing, not even its key. It delays only its own caller, and the policy is an ordinary caller.

mod purse_approvals;

use std::collections::BTreeSet;

use kenvat_interface::{Amount, NoArguments};
use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::message::{Message, ObjectReference, ReplyTarget};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, HashMap, Status, VatId};
use kenvat_shard_state::{Failure, Flow, Refusal, check_restriction, outgoing, truncate_reason};
use serde::{Deserialize, Serialize};

use self::purse_approvals::PurseApprovals;
use crate::call::{Call, Method};
use crate::encoding::EncodedRefusal;
use crate::ids::{Owner, PurseKey, get_service_vat};
use crate::lanes::Slot;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::steps::StepId;
use crate::store::FinalFailure;

const APPROVE_METHOD: &str = "approve";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Unrequested,
    /// Until a steady time, from a vat.
    Awaited {
        deadline_us: u64,
        policy: VatId,
    },
    Approved {
        policy: VatId,
    },
    Refused(EncodedRefusal),
}

#[derive(Clone, Copy)]
pub enum Requester {
    Step { id: StepId, ledger: VatId, owner: Owner, weight: u64 },
    PurseApproval(Slot),
}

pub struct Verdicts {
    /// By call id, with the deadline.
    requests: HashMap<u64, (u64, Requester)>,
    deadlines: BTreeSet<(u64, u64)>,
    /// The weight of the steps that await a verdict, by ledger, for each account and each delegated token.
    weights: HashMap<(VatId, Owner), u64>,
    purse_approvals: PurseApprovals,
}

impl Requester {
    /// A step weighs 1, and 1 for each item after the first, and for each 8 bytes of its memo or data after the first 8.
    pub fn from_step(id: StepId, call: &Call) -> Self {
        let weigh_amount = |amount: &Amount| amount.items().len().saturating_sub(1);
        let weigh_bytes = |size: usize| (size / 8).saturating_sub(1);
        let weight = 1
            + call.get_debit_amount().map_or(0, weigh_amount)
            + match &call.method {
                Method::Offer(offer) => {
                    weigh_amount(&offer.terms.want) + weigh_bytes(offer.terms.data.as_bytes().len())
                }
                Method::Transfer(transfer) => weigh_bytes(transfer.memo.as_ref().map_or(0, String::len)),
                _ => 0,
            };
        Self::Step { id, ledger: call.ledger, owner: call.owner, weight: weight as u64 }
    }
}

impl Verdicts {
    /// The steps add their own requests.
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let purse_approvals = PurseApprovals::open(state)?;
        let requests = Vec::from_iter(purse_approvals.iterate_requests());
        let mut verdicts = Self {
            requests: HashMap::default(),
            deadlines: BTreeSet::new(),
            weights: HashMap::default(),
            purse_approvals,
        };
        for (slot, call_id, deadline_us) in requests {
            verdicts.insert_request(call_id, deadline_us, Requester::PurseApproval(slot));
        }
        Ok(verdicts)
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        self.purse_approvals
            .has_unread_records()
            .then_some(0)
            .or(self.deadlines.first().map(|&(deadline_us, _)| deadline_us))
    }

    /// Returns the weight of the calls of `scope`, an account or a token, that await a verdict on this shard.
    pub fn get_weight(&self, ledger: VatId, scope: Owner) -> u64 {
        self.weights.get(&(ledger, scope)).copied().unwrap_or(0)
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.purse_approvals.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.purse_approvals.write_changes(batch);
    }

    pub fn insert_request(&mut self, call_id: u64, deadline_us: u64, requester: Requester) {
        self.requests.insert(call_id, (deadline_us, requester));
        self.deadlines.insert((deadline_us, call_id));
        self.add_weight(requester, 1);
    }

    pub fn remove_request(&mut self, call_id: u64) -> Option<Requester> {
        let (deadline_us, requester) = self.requests.remove(&call_id)?;
        self.deadlines.remove(&(deadline_us, call_id));
        self.add_weight(requester, -1);
        Some(requester)
    }

    fn add_weight(&mut self, requester: Requester, sign: i64) {
        let Requester::Step { ledger, owner, weight, .. } = requester else { return };
        for scope in owner.iterate_scopes() {
            let total = self.weights.entry((ledger, scope)).or_default();
            *total = total.strict_add_signed(sign * weight.cast_signed());
            if *total == 0 {
                self.weights.remove(&(ledger, scope));
            }
        }
    }
}

/// Converts the error of `approve`, which `sender` has sent, into that of its operation.
fn convert_policy_error(status: Status, text: &str, sender: VatId) -> Refusal {
    let reason = truncate_reason(text);
    match status {
        Status::Overloaded => Refusal::new(status, reason),
        // The call has not reached the policy. A policy that passes on the error of its own call names another vat.
        Status::VatDeleted | Status::VatSuspended if reason.starts_with(&format!("vat {sender} ")) => Refusal::new(
            Status::Forbidden,
            format!("no verdict, because the vat of the issuer's policy refused the call: {reason}"),
        ),
        _ => FinalFailure::PolicyVeto.create_refusal(format_args!("{reason}")),
    }
}

/// How a request has ended.
enum Response<'a> {
    Reply(Status, &'a Message),
    Timeout { timeout_us: u64 },
}

impl Response<'_> {
    /// Returns the verdict on an operation. With `proves_deletion`, the request was for the policy's attestation, which only the
    /// kernel answers, so a contract cannot feign its deletion.
    fn to_result(&self, proves_deletion: bool) -> Result<(), Refusal> {
        match *self {
            Self::Timeout { timeout_us } => {
                Err(FinalFailure::PolicyTimeout.create_refusal(format_args!("policy_timeout_us {timeout_us}")))
            }
            Self::Reply(Status::VatDeleted, _) if proves_deletion => Ok(()),
            Self::Reply(..) if proves_deletion => {
                let reason = "it still exists, and only a deleted policy can be replaced";
                Err(FinalFailure::PolicyVeto.create_refusal(format_args!("{reason}")))
            }
            Self::Reply(Status::Ok, _) => Ok(()),
            Self::Reply(status, reply) => {
                Err(convert_policy_error(status, &String::from_utf8_lossy(&reply.payload), reply.sender))
            }
        }
    }
}

impl Operation<'_> {
    /// Asks the policy about the step `id`, whose source is `purse`.
    pub fn request_verdict(
        &mut self,
        (id, call_id): (StepId, u64),
        call: &Call,
        purse: Option<PurseKey>,
        settings: &Settings,
    ) -> Result<Verdict, Failure> {
        let Some(policy) = &settings.policy else { return Ok(Verdict::Unrequested) };
        let (requester, account) = (Requester::from_step(id, call), call.owner.account);
        // A Wasm ledger has admitted a converted call, and its request may still fill the policy's flow.
        if !call.is_converted
            && let Requester::Step { ledger, owner, weight, .. } = requester
        {
            let get_waiting_weight = |scope| self.service.verdicts.get_weight(ledger, scope);
            let quota = self.host.get_quotas(account)?.max_open_offers;
            self.service.store.check_offer_weight(ledger, owner, (weight, quota), get_waiting_weight, self.host)?;
        }
        let subject = self.service.store.read_subject(call.get_spending_facet(), account, self.host)?;
        let request = match call.create_policy_request(purse, subject) {
            Some(request) => {
                check_restriction(policy, APPROVE_METHOD.as_bytes(), self.host.get_time())?;
                outgoing::Call::new(policy.clone(), APPROVE_METHOD, &(request,))
            }
            None => {
                outgoing::Call::new(ObjectReference::new(policy.vat, policy.object_id), ATTEST_METHOD, &NoArguments)
            }
        };
        if !call.is_converted {
            self.host.get_admission().admit_call(call.ledger, Flow { target: policy.vat, account }, false)?;
        }
        let deadline_us = self.send_request(request, (call_id, account), requester, settings);
        Ok(Verdict::Awaited { deadline_us, policy: policy.vat })
    }

    /// Returns the deadline of the answer.
    fn send_request(
        &mut self,
        request: outgoing::Call,
        (call_id, account): (u64, AccountId),
        requester: Requester,
        settings: &Settings,
    ) -> u64 {
        let reply = Some(ReplyTarget { vat: get_service_vat(self.shard()), call_id, account });
        self.send_message(
            outgoing::Call { reply, is_pre_admitted: false, ..request }.into_message(settings.ledger, account),
        );
        let deadline_us = self.host.get_steady_time_us().saturating_add(settings.policy_timeout_us);
        self.service.verdicts.insert_request(call_id, deadline_us, requester);
        deadline_us
    }

    /// A reply to a request that has timed out, or whose step has ended, is ignored.
    pub fn handle_policy_reply(&mut self, call_id: u64, status: Status, reply: &Message) -> Result<(), StateError> {
        let requester = self.service.verdicts.remove_request(call_id);
        requester.map_or(Ok(()), |requester| self.handle_response(requester, &Response::Reply(status, reply)))
    }

    pub fn expire_verdicts(&mut self, max_fuel: u64) -> Result<(), StateError> {
        while let Some(&(deadline_us, call_id)) = self.service.verdicts.deadlines.first()
            && deadline_us <= self.host.get_steady_time_us()
            && self.fuel_used < max_fuel
            && let Some(requester) = self.service.verdicts.remove_request(call_id)
        {
            self.charge_transition();
            let ledger = match requester {
                Requester::Step { ledger, .. } => Some(ledger),
                Requester::PurseApproval(slot) => self.service.verdicts.purse_approvals.find_ledger(slot),
            };
            let timeout_us = ledger
                .map(|ledger| self.get_settings(ledger))
                .transpose()?
                .map_or(0, |settings| settings.policy_timeout_us);
            self.handle_response(requester, &Response::Timeout { timeout_us })?;
            if !self.start_measurement(None) {
                break;
            }
        }
        Ok(())
    }

    fn handle_response(&mut self, requester: Requester, response: &Response<'_>) -> Result<(), StateError> {
        let slot = match requester {
            Requester::PurseApproval(slot) => slot,
            Requester::Step { id, .. } => {
                self.record_verdict(id, |call, policy| {
                    match response.to_result(matches!(call.method, Method::Configure(_))) {
                        Ok(()) => Verdict::Approved { policy },
                        Err(refusal) => Verdict::Refused(refusal.into()),
                    }
                });
                return Ok(());
            }
        };
        self.finish_purse_approval(slot, response.to_result(false).is_ok())
    }
}
