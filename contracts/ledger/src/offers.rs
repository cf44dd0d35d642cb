//! Creating, cancelling and inspecting holds.

use kenvat::rights::limits::MAX_TIMEOUT_US;
use kenvat::rights::{Amount, EntryKind, HoldInfo, OfferId, OfferInfo, OfferState, PurseId, PurseRef, Receipt, Terms};
use kenvat::system::{get_escrow_vat_id, get_ledger_vat_id, get_reference_target};
use kenvat::{Decode, Encode, Page, Reference, Reply, Result, Role, ensure, get_own_vat, get_time_us};

use crate::LedgerState;
use crate::budget::{Caller, Pool, weigh_amount};
use crate::facets::{Access, is_purse_object};
use crate::journal::Details;
use crate::operations::Operation;
use crate::payouts::create_refund_receipt;
use crate::protocol::{EscrowPeerRef, HoldKey, OfferOrigin, send_required};

#[derive(Encode, Decode)]
#[value(positional)]
pub struct OfferRequest {
    pub source: Access,
    pub offer_key: u64,
    pub agent: Reference,
    pub destination: PurseRef,
    pub terms: Terms,
}

/// An amount that left its purse for an offer. Only `escrow` releases it.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct Hold {
    pub amount: Amount,
    pub escrow: u64,
    pub offer_id: OfferId,
    /// The account whose budget has `weight` reserved.
    pub account: u64,
    pub weight: u32,
    pub is_cancellable: bool,
    pub is_cancel_sent: bool,
    pub spending_facet: Option<PurseId>,
}

#[derive(Encode, Decode)]
pub enum OfferEntry {
    /// The id of the operation that waits for the policy, or for earlier operations that do.
    Pending(u64),
    Held(Hold),
}

impl OfferRequest {
    /// Checks what does not depend on the ledger's state.
    #[inline]
    pub fn check_arguments(&self) -> Result {
        let is_agent = matches!(Role::from_vat_id(self.agent.get_vat()), Some(Role::Contract | Role::Session));
        ensure!(is_agent, InvalidArgument, "`agent` must be an object of a contract or of a client");
        ensure!(self.destination.has_role(Role::Ledger), InvalidArgument, "`destination` is not in a genuine ledger");
        // Its payout would go to a new purse, which no policy can refuse.
        let is_purse = is_purse_object(get_reference_target(&self.destination).1);
        ensure!(is_purse, InvalidArgument, "`destination` is an object of a ledger, but not a purse");
        let Terms { deadline_us, timeout_us, .. } = self.terms;
        let lifetime_us = timeout_us.or(deadline_us.map(|deadline_us| deadline_us.saturating_sub(get_time_us())));
        ensure!(
            lifetime_us.is_some_and(|lifetime_us| lifetime_us <= MAX_TIMEOUT_US),
            InvalidArgument,
            "`terms` needs a `timeout_us` or a `deadline_us` that is at most {MAX_TIMEOUT_US} microseconds away"
        );
        Ok(())
    }
}

impl LedgerState {
    /// Funds an offer, and passes it to the escrow with the right to send its receipt.
    #[inline(always)]
    pub fn create_hold(&mut self, caller: Caller, request: OfferRequest, reply: &mut Reply<Receipt>) -> Result {
        let OfferRequest { source, offer_key, agent, destination, terms } = request;
        let (account, escrow, offer_id) = (caller.account, get_escrow_vat_id(agent.get_vat()), self.last_offer_id + 1);
        let (pool, weight) = Pool::weigh_hold(&terms.give);
        self.check_debit(source, &terms.give)?;
        self.budget.reserve_usage(caller, pool, weight)?;
        EscrowPeerRef::from_vat(escrow)
            .add(
                (offer_id, HoldKey(source.purse, offer_key), account),
                (&agent, &destination, &terms),
                OfferOrigin { time_us: get_time_us(), is_delegated: caller.is_delegated, age_us: None },
                self.journal.capacity > 0,
            )
            .admit_once()
            .forward(reply)
            .inspect_err(|_| self.budget.release_usage(account, pool, weight))?;

        self.last_offer_id = offer_id;
        self.apply_debit(source, &terms.give);
        self.record_entry(EntryKind::Hold, source.purse, &terms.give, Details::from_offer(offer_key));
        self.audit.record_hold_change(source.purse, offer_key, terms.give.count(), 1);
        let hold = Hold {
            amount: terms.give,
            escrow,
            offer_id,
            account,
            weight,
            is_cancellable: terms.is_cancellable != Some(false),
            is_cancel_sent: false,
            spending_facet: source.spending_facet,
        };
        self.purses[source.purse].offers.insert(offer_key, OfferEntry::Held(hold));
        Ok(())
    }

    fn get_pending_offer(&self, operation_id: u64) -> &OfferRequest {
        match self.pending.operations.get(operation_id).map(|pending| &pending.operation) {
            Some(Operation::Offer(request, _)) => request,
            _ => unreachable!("a pending entry is removed together with its operation"),
        }
    }

    /// Ends an offer that has no hold yet, or sends its one cancel behind it to the escrow.
    pub fn request_cancel(&mut self, caller: Access, offer_key: u64) -> Result {
        let check_facet = |offer_facet| {
            let is_permitted = caller.spending_facet.is_none() || caller.spending_facet == offer_facet;
            ensure!(is_permitted, Forbidden, "offer {offer_key} was not made through this spending facet");
            Ok(())
        };
        let cancel_id = self.pending.get_current_id();
        match self.purses[caller.purse].offers.get_mut(offer_key) {
            Some(OfferEntry::Held(hold)) => {
                check_facet(hold.spending_facet)?;
                ensure!(hold.is_cancellable, Forbidden, "offer {offer_key} cannot be cancelled before its deadline");
                if !core::mem::replace(&mut hold.is_cancel_sent, true) {
                    send_required(EscrowPeerRef::from_vat(hold.escrow).cancel(hold.offer_id), &mut Reply::default());
                }
            }
            Some(&mut OfferEntry::Pending(operation_id)) => {
                check_facet(self.get_pending_offer(operation_id).source.spending_facet)?;
                if let Some(Operation::Offer(request, mut reply)) = self.abort_pending(operation_id) {
                    reply.send_value(create_refund_receipt(request.terms.give, "cancelled"));
                }
            }
            None => {
                if let Some((_, call)) = self.pending.find_waiting_offer(caller.purse, offer_key, cancel_id) {
                    check_facet(call.get_spending_facet())?;
                }
            }
        }
        // An overtaken duplicate would open once the first offer has ended.
        self.pending.cancel_waiting_offers(caller.spending_facet.unwrap_or(caller.purse), offer_key, cancel_id);
        Ok(())
    }

    fn describe_entry(&self, offer_key: u64, entry: &OfferEntry) -> HoldInfo {
        let (amount, escrow) = match entry {
            OfferEntry::Pending(operation_id) => (&self.get_pending_offer(*operation_id).terms.give, None),
            OfferEntry::Held(hold) => (&hold.amount, Some(hold.escrow)),
        };
        HoldInfo { offer_key, amount: amount.clone(), escrow }
    }

    pub fn create_hold_page(&self, purse: PurseId, cursor: Option<u64>) -> Page<HoldInfo> {
        self.purses[purse].offers.create_page(cursor, |offer_key, entry| {
            let info = self.describe_entry(offer_key, entry);
            let weight = 1 + weigh_amount(&info.amount) as usize;
            (info, weight)
        })
    }

    /// Answers for an offer without a hold, and lets the escrow answer for any other.
    pub fn describe_offer(&self, purse: PurseId, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result {
        let ledger = get_ledger_vat_id(get_own_vat());
        let create_info = |entry, state, waiting_for| OfferInfo {
            state,
            waiting_for,
            give_ledger: ledger,
            purse,
            offer_key,
            give: self.describe_entry(offer_key, entry).amount,
            id: None,
            want_ledger: None,
            want: None,
            deadline_us: None,
            account: None,
            is_agent_suspended: None,
        };
        match self.purses[purse].offers.get(offer_key) {
            Some(entry @ OfferEntry::Held(hold)) => {
                let fallback = create_info(entry, OfferState::AwaitingPayout, ledger);
                EscrowPeerRef::from_vat(hold.escrow).describe_offer(hold.offer_id, fallback).forward(reply)?;
            }
            entry => {
                let policy = self.get_policy_vat().unwrap_or(ledger);
                reply.send_value(entry.map(|entry| create_info(entry, OfferState::AwaitingPolicy, policy)));
            }
        }
        Ok(())
    }
}
