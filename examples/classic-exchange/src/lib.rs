//! The escrow exchange of Dr. SES (Miller, Van Cutsem and Tulloh, 2013), for the purses of `classic-mint`.
//!
//! It moves both payments into purses that only it holds, and then pays both parties or refunds them. It uses no system
//! contract, so each party trusts both mints and this code, whose hash it can read from its invitation.

use std::time::Duration;

use kenvat::{Encode, Exported, Reply, Result, Shared, Status, ensure};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[kenvat::interface]
pub trait Purse {
    fn create_purse(&self) -> PurseRef;
    fn deposit(&mut self, source: PurseRef, amount: u64) -> Result;
}

#[derive(Default)]
struct ExchangeHost;

#[kenvat::object]
impl ExchangeHost {
    /// Returns one invitation for each party. The left party gives `left_amount` for `right_amount`.
    pub fn create_exchange(&self, left_amount: u64, right_amount: u64) -> Vec<Exported<Invitation>> {
        let exchange = Shared::<Exchange>::default();
        let invite = |give, want| Exported::new(Invitation { terms: Terms { give, want }, exchange: exchange.clone() });
        let invitations = vec![invite(left_amount, right_amount), invite(right_amount, left_amount)];
        exchange.borrow_mut().invitation_ids = invitations.iter().map(Exported::object_id).collect();
        invitations
    }
}

#[derive(Clone, Copy, Encode)]
struct Terms {
    give: u64,
    want: u64,
}

struct Party {
    invitation_id: u64,
    amount: u64,
    source: PurseRef,
    destination: PurseRef,
    reply: Reply,
}

#[derive(Default)]
struct Exchange {
    invitation_ids: Vec<u64>,
    first_party: Option<Party>,
}

impl Exchange {
    fn retire_invitations(&mut self) {
        self.invitation_ids.drain(..).for_each(kenvat::retire_object);
    }
}

struct Invitation {
    terms: Terms,
    exchange: Shared<Exchange>,
}

#[kenvat::object]
impl Invitation {
    pub fn get_terms(&self) -> Terms {
        self.terms
    }

    /// Pays from `source` and receives into `destination`, once both parties have accepted. Answers when that has ended.
    pub fn accept_terms(&self, source: PurseRef, destination: PurseRef, reply: &mut Reply) -> Result {
        let (invitation_id, mut exchange) = (kenvat::get_target_object(), self.exchange.borrow_mut());
        let is_repeated = exchange.first_party.as_ref().is_some_and(|party| party.invitation_id == invitation_id);
        ensure!(!is_repeated, "this invitation was already accepted");
        let party = Party { invitation_id, amount: self.terms.give, source, destination, reply: reply.take() };
        let Some(first_party) = exchange.first_party.take() else {
            exchange.first_party = Some(party);
            return Ok(());
        };
        exchange.retire_invitations();
        kenvat::spawn(run_exchange(first_party, party));
        Ok(())
    }

    /// Ends the exchange before both parties have accepted. No money has moved by then.
    pub fn cancel_exchange(&self) {
        let mut exchange = self.exchange.borrow_mut();
        exchange.retire_invitations();
        if let Some(mut party) = exchange.first_party.take() {
            party.reply.send_error("the exchange was cancelled".into());
        }
    }
}

async fn run_exchange(mut left: Party, mut right: Party) {
    match (escrow_payment(&left, &right).await, escrow_payment(&right, &left).await) {
        (Ok(left_payment), Ok(right_payment)) => {
            left.reply.send_result(release_payment(&right_payment, &left.destination, right.amount).await);
            right.reply.send_result(release_payment(&left_payment, &right.destination, left.amount).await);
        }
        (left_payment, right_payment) => {
            refund_party(left, left_payment).await;
            refund_party(right, right_payment).await;
        }
    }
}

/// Returns a new purse that holds the payment of `payer`.
async fn escrow_payment(payer: &Party, payee: &Party) -> Result<PurseRef> {
    // Otherwise the payee could name a fake purse, and receive the payer's `source` as the argument of `deposit`.
    ensure!(payer.source.get_vat() == payee.destination.get_vat(), "the parties named different mints");
    let payment = payee.destination.create_purse().await?;
    payment.deposit(&payer.source, payer.amount).await?;
    Ok(payment)
}

async fn refund_party(mut party: Party, payment: Result<PurseRef>) {
    let refund = async { release_payment(&payment?, &party.source, party.amount).await };
    party.reply.send_error(refund.await.err().unwrap_or_else(|| "refunded: the other party did not pay".into()));
}

/// The outcome is already decided, so a temporary refusal is retried.
async fn release_payment(payment: &PurseRef, destination: &PurseRef, amount: u64) -> Result {
    loop {
        match destination.deposit(payment, amount).await {
            Err(error) if matches!(error.status(), Status::Overloaded | Status::VatSuspended) => {}
            result => return result,
        }
        kenvat::sleep(RETRY_DELAY).await?;
    }
}

kenvat::export_contract!(ExchangeHost: Default);
