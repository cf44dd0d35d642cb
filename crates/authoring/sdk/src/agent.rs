//! The agent's side of the escrow protocol.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::OnceCell;
use core::ops::Deref;

use kenvat_interface::{Allocation, CloseReason, Fill, OfferId, OfferView};

use crate::local::VatLocal;
use crate::object::run_method;
use crate::rights::{EscrowRef, Fee};
use crate::{
    Call, ConstText, Decode, DecodeOwned, Encode, Error, Result, Role, Shared, Status, ensure, format_error, is_sent_by,
};

const MIN_RETRY_DELAY_US: u64 = 10_000;
const MAX_RETRY_DELAY_US: u64 = 500_000;

/// The escrow of this vat's shard, from the first offer that it sent.
pub(crate) static ESCROW: VatLocal<OnceCell<EscrowRef>> = VatLocal::new(OnceCell::new());

/// An object that receives offers and proposes settlements. Only a genuine escrow can call these methods.
pub trait Agent: Sized + 'static {
    /// The type of an offer's `data`. An offer whose data has another type is rejected before the agent sees it.
    type Data: DecodeOwned;

    /// Receives a funded offer, which stays open until it is settled, rejected, cancelled or expires.
    fn handle_offer(&mut self, offer: Offer, data: Self::Data);

    /// Replaces [`Self::handle_offer`] for an offer of a group. The default rejects it. See [`crate::rights::OfferGroups`].
    fn handle_group_offer(&mut self, offer: Offer, _data: Self::Data) {
        offer.reject("the agent does not accept groups");
    }

    /// Learns that an offer was refunded without this agent's decision.
    fn handle_offer_closed(&mut self, offer_id: OfferId, reason: CloseReason, data: Self::Data);

    /// Replaces [`Self::handle_offer_closed`] for an offer whose data is no [`Self::Data`]. Either the agent never saw that
    /// offer, or it did before an upgrade that changed the type. The default writes a warning to the log.
    fn handle_unreadable_offer_closed(&mut self, offer_id: OfferId, _reason: CloseReason) {
        crate::log!(Warn, "offer {offer_id} was refunded, and its data is not of the agent's type");
    }

    /// Learns that a settlement was refused, and which of its offers are still open. The default rejects them.
    fn handle_settlement_refused(&mut self, open_offer_ids: Vec<OfferId>, reason: &str) {
        for offer_id in open_offer_ids {
            reject_offer(offer_id, reason);
        }
    }

    #[doc(hidden)]
    const METHOD_NAMES: &'static str = "handle_offer, handle_offer_closed, handle_settlement_refused";
    #[doc(hidden)]
    const DESCRIPTION: ConstText = ConstText::Parts(&[
        ConstText::Literal(concat!(
            r#"{"doc":"Called by the escrow. Pass this object to a purse's make_offer.","interface":"Agent","#,
            r#""method":"handle_offer","parameters":[{"name":"escrow","type":"EscrowRef"},"#,
            r#"{"name":"offer","type":"Offer"},{"name":"data","type":""#
        )),
        <Self::Data as Decode<'_>>::TYPE_NAME,
        ConstText::Literal(concat!(r#""}],"result":"()"}"#, "\n")),
    ]);

    #[doc(hidden)]
    #[inline]
    fn dispatch_method(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        if call.has_method("handle_offer") {
            run_method(this, call, accept_offer)
        } else if call.has_method("handle_offer_closed") {
            run_method(this, call, accept_closure)
        } else if call.has_method("handle_settlement_refused") {
            run_method(this, call, accept_refusal)
        } else if call.has_method("handle_group_offer") {
            run_method(this, call, accept_offer)
        } else {
            Ok(false)
        }
    }
}

#[inline(always)]
fn begin_escrow_call(call: &mut Call<'_>) -> Result {
    ensure!(is_sent_by(Role::Escrow), Forbidden, "only an escrow can call an agent; use a purse's make_offer");
    call.arguments.begin_array().map(drop)
}

#[inline(always)]
fn accept_offer<T: Agent>(this: &Shared<T>, call: &mut Call<'_>) -> Result {
    begin_escrow_call(call)?;
    _ = ESCROW.set(call.arguments.read()?);
    let offer: Offer = call.arguments.read()?;
    match call.arguments.read() {
        Ok(data) if offer.group.is_some() => this.borrow_mut().handle_group_offer(offer, data),
        Ok(data) => this.borrow_mut().handle_offer(offer, data),
        Err(error) => offer.reject(error.add_context("data").message()),
    }
    Ok(())
}

fn accept_closure<T: Agent>(this: &Shared<T>, call: &mut Call<'_>) -> Result {
    begin_escrow_call(call)?;
    let (offer_id, reason) = (call.arguments.read()?, call.arguments.read()?);
    match call.arguments.read() {
        Ok(data) => this.borrow_mut().handle_offer_closed(offer_id, reason, data),
        Err(_) => this.borrow_mut().handle_unreadable_offer_closed(offer_id, reason),
    }
    Ok(())
}

fn accept_refusal<T: Agent>(this: &Shared<T>, call: &mut Call<'_>) -> Result {
    begin_escrow_call(call)?;
    this.borrow_mut().handle_settlement_refused(call.arguments.read()?, call.arguments.read()?);
    Ok(())
}

/// A funded offer that was made to this vat. It dereferences to its terms.
#[derive(Debug, Encode, Decode)]
#[value(crate = crate)]
pub struct Offer(pub(crate) OfferView);

impl Deref for Offer {
    type Target = OfferView;

    fn deref(&self) -> &OfferView {
        &self.0
    }
}

impl Offer {
    /// Returns whether this offer gives at least what `other` wants.
    #[inline]
    pub fn satisfies(&self, other: &Self) -> bool {
        self.give_ledger == other.want_ledger && self.give.covers(&other.want)
    }

    /// Returns whether each offer gives at least what the other wants.
    #[inline]
    pub fn matches(&self, other: &Self) -> bool {
        self.satisfies(other) && other.satisfies(self)
    }

    /// See [`reject_offer`].
    #[inline]
    pub fn reject(self, reason: &str) {
        reject_offer(self.id, reason);
    }
}

#[inline(always)]
fn get_escrow() -> Result<&'static EscrowRef> {
    ESCROW.get().ok_or_else(|| format_error!("this vat has received no offer"))
}

/// Sends a decision, and repeats it with backoff while it is refused as overloaded. A lost decision would leave its offers
/// open until their deadlines.
#[inline(always)]
fn send_decision(send: impl Fn(&EscrowRef) -> Result + 'static) -> Result {
    let escrow = get_escrow()?;
    match send(escrow) {
        Err(error) if error.status() == Status::Overloaded => retry_decision(Box::new(move || send(escrow))),
        result => return result,
    }
    Ok(())
}

#[cold]
#[inline(never)]
fn retry_decision(send: Box<dyn Fn() -> Result>) {
    crate::spawn(async move {
        let mut delay_us = MIN_RETRY_DELAY_US;
        while let Err(error) = crate::sleep_until(crate::get_time_us() + delay_us).await.and_then(|()| send()) {
            if error.status() != Status::Overloaded {
                return crate::log!(Warn, "a decision did not reach the escrow: {error}");
            }
            delay_us = MAX_RETRY_DELAY_US.min(2 * delay_us);
        }
    });
}

/// Asks the escrow to refund an offer, and retries under overload.
#[inline(never)]
pub fn reject_offer(offer_id: OfferId, reason: &str) {
    let log_error = |error: Error| crate::log!(Warn, "offer {offer_id} was not rejected: {error}");
    let reason = Box::<str>::from(reason);
    send_decision(move |escrow| escrow.reject(offer_id, &reason).send()).unwrap_or_else(log_error);
}

/// Proposes that each offer receives all that the other gives, and retries under overload. See
/// [`Agent::handle_settlement_refused`].
#[inline]
pub fn settle_swap(left: &Offer, right: &Offer) -> Result {
    let (left_id, right_id) = (left.id, right.id);
    send_decision(move |escrow| escrow.swap(left_id, right_id).send())
}

/// As [`settle_swap`], for any settlement.
pub fn propose_settlement(allocations: Vec<Allocation>, fees: Vec<Fee>) -> Result {
    send_decision(move |escrow| escrow.settle(&allocations[..], &fees[..]).send())
}

/// Proposes a settlement, whose outcome the returned request can await. The caller handles `Overloaded`.
pub fn settle_offers<'a>(
    allocations: &'a [Allocation],
    fees: &'a [Fee],
) -> Result<crate::Request<'a, impl Encode, ()>> {
    Ok(get_escrow()?.settle(allocations, fees))
}

/// As [`settle_offers`], for fills. At least one of them must end its offer.
pub fn settle_fills<'a>(fills: &'a [Fill], fees: &'a [Fee]) -> Result<crate::Request<'a, impl Encode, ()>> {
    Ok(get_escrow()?.0.create_request("settle", (crate::NoArguments, fees, fills)))
}
