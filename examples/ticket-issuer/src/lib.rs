//! Sells numbered seats, with a limit for each account, and redeems each ticket once at the door.
//!
//! A ticket is an item of a ledger, so its holder can resell it through any agent. The root object is safe to publish.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat::rights::{Agent, Amount, CloseReason, Offer, OfferId, PurseRef, fill_offer};
use kenvat::{Contract, Encode, Result, Role, Shared, ensure};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Encode)]
enum SeatState {
    Sold,
    Redeemed,
}

/// Includes the purchases in progress, so that concurrent offers cannot exceed the limit.
#[derive(Default)]
struct Sales {
    seats: BTreeMap<u64, SeatState>,
    seat_count_by_account: BTreeMap<u64, u64>,
    /// The seats whose purchase can still fail.
    pending_seats: BTreeSet<u64>,
    /// The open offers that have not reserved their seats yet.
    waiting_offers: BTreeSet<OfferId>,
}

impl Sales {
    fn reserve_seats(&mut self, account: u64, seats: &[u64], limit: u64) -> Result {
        ensure!(!seats.is_empty(), "`want` must list at least one seat");
        let seat_count = self.seat_count_by_account.get(&account).unwrap_or(&0) + seats.len() as u64;
        ensure!(seat_count <= limit, "{seat_count} seats exceed the limit of {limit} for one account");
        for seat in seats {
            ensure!(!self.seats.contains_key(seat), "seat {seat} is sold");
        }
        self.seat_count_by_account.insert(account, seat_count);
        self.seats.extend(seats.iter().map(|&seat| (seat, SeatState::Sold)));
        self.pending_seats.extend(seats);
        Ok(())
    }

    fn release_seats(&mut self, account: u64, seats: &[u64]) {
        self.seat_count_by_account.entry(account).and_modify(|seat_count| *seat_count -= seats.len() as u64);
        for seat in seats {
            self.seats.remove(seat);
        }
    }
}

/// Returns once none of `seats` is being purchased. It polls, because one turn has no fuel to resume any number of tasks.
async fn wait_for_purchases(sales: &Shared<Sales>, seats: &[u64]) -> Result {
    let mut interval = MIN_POLL_INTERVAL;
    while seats.iter().any(|seat| sales.borrow().pending_seats.contains(seat)) {
        kenvat::sleep(interval).await?;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
    }
    Ok(())
}

struct TicketIssuer {
    treasury: PurseRef,
    proceeds: PurseRef,
    seat_price: u64,
    max_seats_per_account: u64,
    sales: Shared<Sales>,
}

#[kenvat::object(Agent)]
impl TicketIssuer {
    /// Returns `sold`, `redeemed`, or null for an unsold seat. During a purchase of the seat, it waits for the outcome.
    pub async fn get_seat_state(this: Shared<Self>, seat: u64) -> Result<Option<SeatState>> {
        let sales = this.borrow().sales.clone();
        wait_for_purchases(&sales, &[seat]).await?;
        Ok(sales.borrow().seats.get(&seat).copied())
    }

    /// Takes the ticket for `seat` out of `purse`. The door admits the visitor only if its own call succeeds.
    pub async fn redeem_ticket(this: Shared<Self>, purse: PurseRef, seat: u64) -> Result {
        let state = this.borrow().sales.borrow().seats.get(&seat).copied();
        ensure!(state != Some(SeatState::Redeemed), "the ticket for seat {seat} was already used");
        ensure!(state.is_some(), "seat {seat} was not sold");
        // The visitor's purse may be a fake, so the call goes to the treasury. Of two concurrent calls, the ledger
        // lets only one move the ticket.
        let deposit = this.borrow().treasury.deposit(&purse, Amount::from([seat]), None::<&str>).start()?;
        deposit.await?;
        this.borrow().sales.borrow_mut().seats.insert(seat, SeatState::Redeemed);
        Ok(())
    }
}

impl Agent for TicketIssuer {
    type Data = ();

    fn handle_offer(&mut self, offer: Offer, (): ()) {
        let (account, seats) = (offer.account, offer.want.items().to_vec());
        let (seat_price, limit) = (self.seat_price, self.max_seats_per_account);
        let (treasury, proceeds, sales) = (self.treasury.clone(), self.proceeds.clone(), self.sales.clone());
        sales.borrow_mut().waiting_offers.insert(offer.id);
        kenvat::spawn(async move {
            let result = wait_for_purchases(&sales, &seats).await;
            if !sales.borrow_mut().waiting_offers.remove(&offer.id) {
                return;
            }
            if let Err(error) = result.and_then(|()| sales.borrow_mut().reserve_seats(account, &seats, limit)) {
                return offer.reject(error.message());
            }
            if fill_offer(offer, &treasury, &proceeds, seat_price * seats.len() as u64).await.is_err() {
                sales.borrow_mut().release_seats(account, &seats);
            }
            seats.iter().for_each(|seat| _ = sales.borrow_mut().pending_seats.remove(seat));
        });
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, (): ()) {
        self.sales.borrow_mut().waiting_offers.remove(&offer_id);
    }
}

impl Contract for TicketIssuer {
    type Arguments = (PurseRef, PurseRef, u64, u64);

    fn start((treasury, proceeds, seat_price, max_seats_per_account): Self::Arguments) -> Result<Self> {
        ensure!(
            treasury.has_role(Role::Ledger) && proceeds.has_role(Role::Ledger),
            "expected purses of genuine ledgers"
        );
        ensure!(seat_price.checked_mul(max_seats_per_account).is_some(), "seat_price {seat_price} is too large");
        Ok(Self { treasury, proceeds, seat_price, max_seats_per_account, sales: Shared::default() })
    }
}

kenvat::export_contract!(TicketIssuer);
