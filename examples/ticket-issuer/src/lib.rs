//! Sells numbered seats, with a limit for each account, and redeems each ticket once at the door.
//!
//! A ticket is an item of a ledger, so its holder can resell it through any agent. The root object is safe to publish.

use std::collections::BTreeMap;

use kenvat::rights::{Agent, Amount, CloseReason, Offer, OfferId, PurseRef, fill_offer};
use kenvat::{Contract, Encode, Reply, Result, Role, Shared, ensure};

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
    /// The seats whose purchase can still fail, and the queries that wait for its outcome.
    pending_seats: BTreeMap<u64, Vec<Reply<Option<SeatState>>>>,
}

impl Sales {
    fn reserve_seats(&mut self, account: u64, seats: &[u64], limit: u64) -> Result {
        ensure!(!seats.is_empty(), "`want` must list at least one seat");
        let seat_count = self.seat_count_by_account.get(&account).unwrap_or(&0) + seats.len() as u64;
        ensure!(seat_count <= limit, "{seat_count} seats exceed the limit of {limit} for one account");
        for seat in seats {
            ensure!(
                !self.pending_seats.contains_key(seat),
                "another purchase of seat {seat} is in progress; retry later"
            );
            ensure!(!self.seats.contains_key(seat), "seat {seat} is sold");
        }
        self.seat_count_by_account.insert(account, seat_count);
        self.seats.extend(seats.iter().map(|&seat| (seat, SeatState::Sold)));
        self.pending_seats.extend(seats.iter().map(|&seat| (seat, Vec::new())));
        Ok(())
    }

    fn release_seats(&mut self, account: u64, seats: &[u64]) {
        self.seat_count_by_account.entry(account).and_modify(|seat_count| *seat_count -= seats.len() as u64);
        for seat in seats {
            self.seats.remove(seat);
        }
    }

    fn finish_purchase(&mut self, seats: &[u64]) {
        for seat in seats {
            for mut reply in self.pending_seats.remove(seat).into_iter().flatten() {
                reply.send_value(self.seats.get(seat).copied());
            }
        }
    }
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
    pub fn get_seat_state(&self, seat: u64, reply: &mut Reply<Option<SeatState>>) {
        let mut sales = self.sales.borrow_mut();
        match sales.pending_seats.get_mut(&seat) {
            Some(replies) => replies.push(reply.take()),
            None => reply.send_value(sales.seats.get(&seat).copied()),
        }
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
        if let Err(error) = self.sales.borrow_mut().reserve_seats(account, &seats, self.max_seats_per_account) {
            return offer.reject(error.message());
        }
        let price = self.seat_price * seats.len() as u64;
        let (treasury, proceeds, sales) = (self.treasury.clone(), self.proceeds.clone(), self.sales.clone());
        kenvat::spawn(async move {
            if fill_offer(offer, &treasury, &proceeds, price).await.is_err() {
                sales.borrow_mut().release_seats(account, &seats);
            }
            sales.borrow_mut().finish_purchase(&seats);
        });
    }

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, (): ()) {}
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
