//! Sells numbered seats, with a limit for each account, and redeems each ticket once at the door.
//!
//! A ticket is an item of a ledger, so its holder can resell it through any agent. The root object is safe to publish.

mod queues;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use kenvat::rights::{Agent, Amount, CloseReason, Offer, OfferId, PurseRef, fill_offer};
use kenvat::{Contract, Encode, Result, Role, Shared, ensure};

use crate::queues::{Budget, QueueEntry, Queues, Reservation, wake_first_entries};

/// All waiting calls of `get_seat_state` share the budget of this account, which makes no offers.
const QUERY_ACCOUNT: u64 = 0;

#[derive(Clone, Copy, PartialEq, Encode)]
enum SeatState {
    Sold,
    Redeemed,
}

#[derive(Clone, Copy, Default)]
struct SeatCounts {
    paid: u64,
    /// In purchases that can still fail, including those that wait for their seats.
    pending: u64,
}

/// Includes the purchases in progress, so that concurrent offers cannot exceed the limit.
#[derive(Default)]
struct Sales {
    seats: BTreeMap<u64, SeatState>,
    seat_count_by_account: BTreeMap<u64, SeatCounts>,
    /// The seats whose purchase can still fail.
    pending_seats: BTreeSet<u64>,
    /// The open offers that have not reserved their seats yet, with the entries on which they wait.
    waiting_offers: BTreeMap<OfferId, Rc<QueueEntry>>,
    /// A purchase stays in the queues of its seats until it has ended.
    seat_queues: Shared<Queues>,
    /// The offers that are not within their account's limit yet.
    account_queues: Shared<Queues>,
    budget: Shared<Budget>,
}

impl Sales {
    /// Fails if paid purchases rule out this one. Returns whether it is within `limit` with the pending ones too.
    fn check_purchase(&self, account: u64, seats: &[u64], limit: u64) -> Result<bool> {
        ensure!(!seats.is_empty(), "`want` must list at least one seat");
        let counts = self.seat_count_by_account.get(&account).copied().unwrap_or_default();
        let seat_count = counts.paid + seats.len() as u64;
        ensure!(seat_count <= limit, "{seat_count} seats exceed the limit of {limit} for one account");
        for seat in seats {
            ensure!(!self.seats.contains_key(seat) || self.pending_seats.contains(seat), "seat {seat} is sold");
        }
        Ok(seat_count + counts.pending <= limit)
    }
}

/// Counts an offer's seats as pending in its account until it is dropped.
struct LimitReservation {
    sales: Shared<Sales>,
    account: u64,
    seat_count: u64,
}

impl LimitReservation {
    fn new(sales: &Shared<Sales>, offer: &Offer) -> Self {
        let (account, seat_count) = (offer.account, offer.want.items().len() as u64);
        sales.borrow_mut().seat_count_by_account.entry(account).or_default().pending += seat_count;
        Self { sales: sales.clone(), account, seat_count }
    }
}

impl Drop for LimitReservation {
    fn drop(&mut self) {
        self.sales.borrow_mut().seat_count_by_account.entry(self.account).or_default().pending -= self.seat_count;
        wake_first_entries(&self.sales.borrow().account_queues, &[self.account]);
    }
}

/// Reserves seats until it is dropped. A failed turn drops it with an unknown outcome, and the seats then count as sold.
struct Purchase {
    sales: Shared<Sales>,
    account: u64,
    seats: Vec<u64>,
    has_failed: bool,
    _seat_entry: Rc<QueueEntry>,
    _limit_reservation: LimitReservation,
}

impl Purchase {
    fn new(
        sales: &Shared<Sales>,
        offer: &Offer,
        seat_entry: Rc<QueueEntry>,
        limit_reservation: LimitReservation,
    ) -> Self {
        let (account, seats) = (offer.account, offer.want.items().to_vec());
        sales.borrow_mut().seats.extend(seats.iter().map(|&seat| (seat, SeatState::Sold)));
        sales.borrow_mut().pending_seats.extend(&seats);
        Self {
            sales: sales.clone(),
            account,
            seats,
            has_failed: false,
            _seat_entry: seat_entry,
            _limit_reservation: limit_reservation,
        }
    }
}

impl Drop for Purchase {
    fn drop(&mut self) {
        let mut sales = self.sales.borrow_mut();
        self.seats.iter().for_each(|seat| _ = sales.pending_seats.remove(seat));
        if self.has_failed {
            self.seats.iter().for_each(|seat| _ = sales.seats.remove(seat));
        } else {
            sales.seat_count_by_account.entry(self.account).or_default().paid += self.seats.len() as u64;
        }
    }
}

/// Waits for the purchases whose outcomes decide `offer`, and then reserves its seats.
///
/// The offer joins its seats' queues only once it is within `limit`, so one account has at most `limit` entries in them.
async fn reserve_seats(sales: &Shared<Sales>, offer: &Offer, limit: u64) -> Result<Purchase> {
    let get_entry = || sales.borrow().waiting_offers.get(&offer.id).cloned().ok_or("the offer has closed");
    let check_purchase = || {
        get_entry()?;
        sales.borrow().check_purchase(offer.account, offer.want.items(), limit)
    };
    if !check_purchase()? {
        get_entry()?.wait_until_first_and(|| !matches!(check_purchase(), Ok(false))).await;
        check_purchase()?;
    }
    let limit_reservation = LimitReservation::new(sales, offer);
    let seat_entry = QueueEntry::new(&sales.borrow().seat_queues, offer.want.items());
    sales.borrow_mut().waiting_offers.insert(offer.id, Rc::new(seat_entry));
    get_entry()?.wait_until_first().await;
    check_purchase()?;
    Ok(Purchase::new(sales, offer, get_entry()?, limit_reservation))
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
        if sales.borrow().pending_seats.contains(&seat) {
            let _reservation = Reservation::new(&sales.borrow().budget, QUERY_ACCOUNT, 1)?;
            let entry = QueueEntry::new(&sales.borrow().seat_queues, &[seat]);
            entry.wait_until_first().await;
        }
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
        let (seat_price, limit) = (self.seat_price, self.max_seats_per_account);
        let (treasury, proceeds, sales) = (self.treasury.clone(), self.proceeds.clone(), self.sales.clone());
        let item_count = offer.give.items().len() + offer.want.items().len();
        let reservation = match Reservation::new(&sales.borrow().budget, offer.account, item_count) {
            Ok(reservation) => reservation,
            Err(error) => return offer.reject(error.message()),
        };
        let account_entry = QueueEntry::new(&sales.borrow().account_queues, &[offer.account]);
        sales.borrow_mut().waiting_offers.insert(offer.id, Rc::new(account_entry));
        kenvat::spawn(async move {
            let result = reserve_seats(&sales, &offer, limit).await;
            drop(reservation);
            let is_open = sales.borrow_mut().waiting_offers.remove(&offer.id).is_some();
            match result {
                Ok(mut purchase) => {
                    let price = seat_price * offer.want.count();
                    purchase.has_failed = fill_offer(offer, &treasury, &proceeds, price).await.is_err();
                }
                Err(error) if is_open => offer.reject(error.message()),
                Err(_) => {}
            }
        });
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, (): ()) {
        if let Some(entry) = self.sales.borrow_mut().waiting_offers.remove(&offer_id) {
            entry.leave_queues();
        }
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
