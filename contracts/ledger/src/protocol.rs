//! The messages between ledgers and escrows.
//!
//! A ledger sends `add` once for each hold, and the escrow answers it with exactly one `pay`, `refund` or entry of
//! `distribute`. The right to reply to `make_offer` travels with those messages to the ledger that credits the purse.
//! The frequent methods have short names because each name is logged with its message.

use alloc::vec::Vec;

use kenvat::rights::{Amount, OfferId, OfferInfo, PurseId, PurseRef, Receipt, Terms};
use kenvat::system::{PEER_OBJECT, create_direct_reference};
use kenvat::{Decode, Encode, Reference, Reply, Request, get_time_us};

/// The object of a ledger or an escrow that the kernel gives to the operator.
pub const OPERATOR_OBJECT: u64 = 1;

/// Names a hold within its ledger.
#[derive(Clone, Copy, Encode, Decode)]
pub struct HoldKey(pub PurseId, pub u64);

/// When an offer was funded or a fee was allocated, and whether a token for less than its whole account did that.
#[derive(Clone, Copy, Encode, Decode)]
#[value(positional)]
pub struct OfferOrigin {
    pub time_us: u64,
    pub is_delegated: bool,
    /// For how long the offer was open, in steady time. The escrow adds it to a payout.
    pub age_us: Option<u64>,
}

impl OfferOrigin {
    /// Returns `time_us`, or an earlier time if the offer's age shows that its shards are ahead of this one.
    pub fn estimate_time_us(&self) -> u64 {
        self.time_us.min(get_time_us().saturating_sub(self.age_us.unwrap_or(0)))
    }
}

/// A purse that receives part of a settlement.
#[derive(Encode, Decode)]
#[value(positional)]
pub struct Credit {
    pub destination: PurseRef,
    /// The account that receives the amount if `destination` is unusable.
    pub account: u64,
    pub amount: Amount,
    /// Empty for a fee.
    pub receipt: Reply<Receipt>,
    /// The ledger that returns the payee's change, and that change.
    pub change: Option<(u64, Amount)>,
    /// As in [`LedgerPeer::pay`].
    pub offer_key: Option<u64>,
    /// As in [`LedgerPeer::pay`].
    pub origin: Option<OfferOrigin>,
}

/// Joins the parts of a settlement that has holds in several partitions of one ledger: a key that no other settlement
/// has, and the vat of the partition that gets the credits.
#[derive(Clone, Copy, Encode, Decode)]
pub struct SettlementPool(pub u64, pub u64);

/// An escrow as ledgers call it.
#[kenvat::interface]
pub trait EscrowPeer {
    fn cancel(&mut self, offer_id: OfferId);
    /// Answers whether the offer was accepted and is still undecided.
    fn is_open(&self, offer_id: OfferId) -> bool;
    /// Answers with the offer, or with `fallback` if it is already decided.
    fn describe_offer(&self, offer_id: OfferId, fallback: OfferInfo) -> Option<OfferInfo>;
    /// Is answered by [`LedgerPeer::refund_unknown_holds`], if some of `holds` have no open offer.
    fn check_holds(&mut self, holds: Vec<(OfferId, HoldKey)>);
    /// Passes a receipt to the ledger that returns its change, behind the message that credits that change.
    fn relay_receipt(&self, ledger: u64, receipt: Receipt, reply: &mut Reply<Receipt>);
}

/// A ledger as escrows call it. None of these methods can fail.
#[kenvat::interface]
pub trait LedgerPeer {
    /// Pays a whole hold to one payee. `offer_key` is that of the payee's offer, if the hold came with `add_journaled`.
    /// `origin` is that of the payee's offer, if both offers came with one.
    fn pay(
        &mut self,
        hold: HoldKey,
        destination: PurseRef,
        account: u64,
        offer_key: Option<u64>,
        origin: Option<OfferOrigin>,
        receipt: &mut Reply<Receipt>,
    );
    fn refund(&mut self, hold: HoldKey, reason: &str, receipt: &mut Reply<Receipt>);
    /// Releases holds, each with the change for its source purse, and pays the rest as `credits`.
    fn distribute(&mut self, holds: Vec<(HoldKey, Option<Amount>)>, credits: Vec<Credit>, pool: Option<SettlementPool>);
    fn deliver_receipt(&self, receipt: Receipt) -> Receipt;
    fn refund_unknown_holds(&mut self, holds: Vec<(OfferId, HoldKey)>);
}

impl EscrowPeerRef {
    /// Opens a funded offer. With `has_journal`, the escrow tells this ledger which offers its hold pays.
    #[inline(always)]
    pub fn add<'a>(
        &'a self,
        (offer_id, hold, account): (OfferId, HoldKey, u64),
        (agent, destination, terms): (&'a Reference, &'a PurseRef, &'a Terms),
        origin: OfferOrigin,
        has_journal: bool,
    ) -> Request<'a, impl Encode, Receipt> {
        let method = if has_journal { "add_journaled" } else { "add" };
        self.create_request(method, (offer_id, hold, account, agent, destination, terms, origin))
    }

    #[inline]
    pub fn from_vat(escrow: u64) -> Self {
        Self(create_direct_reference(escrow, PEER_OBJECT))
    }
}

impl LedgerPeerRef {
    #[inline]
    pub fn from_vat(ledger: u64) -> Self {
        Self(create_direct_reference(ledger, PEER_OBJECT))
    }
}

/// Sends a message on which a hold depends. The kernel does not refuse it; if it ever did, the panic undoes the turn
/// instead of losing the message.
#[inline(always)]
pub fn send_required<T>(request: Request<'_, impl Encode, T>, reply: &mut Reply<T>) {
    if let Err(error) = request.skip_admission().forward(reply) {
        panic!("a pre-admitted message was refused: {error}");
    }
}
