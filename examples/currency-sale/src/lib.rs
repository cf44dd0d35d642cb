//! Sells a currency from its treasury, at a fixed price in another currency, until a cap is reached.
//!
//! A buyer makes an offer to this contract. Its root object is safe to publish.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kenvat::rights::{Agent, CloseReason, Offer, OfferId, PurseRef, fill_offer};
use kenvat::{Contract, Reply, Result, Role, Shared, ensure};

/// Keeps the waiting requests from filling the heap. Purchases and price queries each have this limit.
const MAX_REQUEST_COUNT: usize = 16_384;

enum Request {
    Purchase(OfferId),
    Price(u64, Reply<u64>),
}

/// The account of a purchase, or `None` for a price query.
type Requester = Option<u64>;

#[derive(Default)]
struct Stock {
    /// The units that are neither sold nor pending.
    remaining_units: u64,
    /// The units of the purchases that can still fail.
    pending_units: u64,
    /// Each in order of arrival. None is empty.
    queues: BTreeMap<Requester, VecDeque<Request>>,
    /// The keys of `queues`, which are served in rotation, so that one account's failing purchases delay another's by one
    /// attempt. The next request waits while the outcome of a pending purchase can change its answer.
    rotation: VecDeque<Requester>,
    /// The offers in `queues` that are still open.
    waiting_offers: BTreeMap<OfferId, Offer>,
    /// The purchases in `queues`.
    purchase_count: usize,
}

impl Stock {
    fn can_answer(&self, unit_count: u64) -> bool {
        unit_count <= self.remaining_units || self.pending_units == 0
    }

    fn count_requests(&self, requester: Requester) -> usize {
        self.queues.get(&requester).map_or(0, VecDeque::len)
    }

    fn push_request(&mut self, requester: Requester, request: Request) {
        let queue = self.queues.entry(requester).or_default();
        if queue.is_empty() {
            self.rotation.push_back(requester);
        }
        queue.push_back(request);
    }

    fn push_query(&mut self, unit_count: u64, reply: &mut Reply<u64>) -> Result {
        ensure!(self.count_requests(None) < MAX_REQUEST_COUNT, Overloaded, "too many queries are waiting");
        self.push_request(None, Request::Price(unit_count, reply.take()));
        Ok(())
    }

    /// An account gets at most half of the capacity that the others leave.
    fn push_purchase(&mut self, offer: Offer) {
        if self.purchase_count + self.count_requests(Some(offer.account)) >= MAX_REQUEST_COUNT {
            return offer.reject("too many purchases are waiting");
        }
        self.purchase_count += 1;
        self.push_request(Some(offer.account), Request::Purchase(offer.id));
        self.waiting_offers.insert(offer.id, offer);
    }

    fn pop_request(&mut self) -> Option<Request> {
        let requester = self.rotation.pop_front()?;
        let request = self.queues.get_mut(&requester)?.pop_front()?;
        if self.count_requests(requester) == 0 {
            self.queues.remove(&requester);
        } else {
            self.rotation.push_back(requester);
        }
        self.purchase_count -= usize::from(requester.is_some());
        Some(request)
    }

    fn can_answer_first(&self) -> bool {
        self.rotation.front().is_some_and(|requester| match &self.queues[requester][0] {
            Request::Purchase(id) => {
                self.waiting_offers.get(id).is_none_or(|offer| self.can_answer(offer.want.count()))
            }
            Request::Price(unit_count, _) => self.can_answer(*unit_count),
        })
    }
}

/// Ends when it is dropped. A failed turn drops it with an unknown outcome, and its units then count as sold.
struct Reservation {
    sale: CurrencySale,
    unit_count: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.sale.stock.borrow_mut().pending_units -= self.unit_count;
        kenvat::spawn(self.sale.clone().answer_waiting_requests());
    }
}

#[derive(Clone)]
struct CurrencySale {
    treasury: PurseRef,
    proceeds: PurseRef,
    unit_price: u64,
    /// Is shared with the tasks of the purchases in progress.
    stock: Shared<Stock>,
}

#[kenvat::object(Agent)]
impl CurrencySale {
    /// Returns what `unit_count` units cost, if that many are still for sale. It waits for the purchases that decide this.
    pub fn get_price(&self, unit_count: u64, reply: &mut Reply<u64>) -> Result {
        if self.stock.borrow().can_answer(unit_count) {
            reply.send_value(self.compute_price(unit_count)?);
        } else {
            self.stock.borrow_mut().push_query(unit_count, reply)?;
        }
        Ok(())
    }
}

impl CurrencySale {
    fn compute_price(&self, unit_count: u64) -> Result<u64> {
        let remaining_units = self.stock.borrow().remaining_units;
        ensure!(
            (1..=remaining_units).contains(&unit_count),
            "{unit_count} units requested, {remaining_units} for sale"
        );
        Ok(unit_count * self.unit_price)
    }

    fn answer_first_request(&self) {
        if self.stock.borrow().can_answer_first() {
            let request = self.stock.borrow_mut().pop_request();
            request.into_iter().for_each(|request| self.answer_request(request));
        }
    }

    fn answer_request(&self, request: Request) {
        match request {
            Request::Price(unit_count, mut reply) => reply.send_result(self.compute_price(unit_count)),
            Request::Purchase(offer_id) => {
                let Some(offer) = self.stock.borrow_mut().waiting_offers.remove(&offer_id) else { return };
                self.start_purchase(offer);
            }
        }
    }

    fn start_purchase(&self, offer: Offer) {
        let unit_count = offer.want.count();
        let price = match self.compute_price(unit_count) {
            Ok(price) => price,
            Err(error) => return offer.reject(error.message()),
        };
        // Other offers arrive while the task waits, so the units are reserved first.
        self.stock.borrow_mut().remaining_units -= unit_count;
        self.stock.borrow_mut().pending_units += unit_count;
        let reservation = Reservation { sale: self.clone(), unit_count };
        kenvat::spawn(async move {
            let Reservation { sale, unit_count } = &reservation;
            if fill_offer(offer, &sale.treasury, &sale.proceeds, price).await.is_err() {
                sale.stock.borrow_mut().remaining_units += unit_count;
            }
        });
    }

    async fn answer_waiting_requests(self) {
        while self.stock.borrow().can_answer_first() {
            // One turn has no fuel for any number of requests.
            _ = kenvat::sleep(Duration::ZERO).await;
            self.answer_first_request();
        }
    }
}

impl Agent for CurrencySale {
    type Data = ();

    fn handle_offer(&mut self, offer: Offer, (): ()) {
        // A list of items is too large to keep in the queue.
        let must_wait = !self.stock.borrow().queues.is_empty() || !self.stock.borrow().can_answer(offer.want.count());
        if must_wait && offer.give.items().len() + offer.want.items().len() > 0 {
            return offer.reject("`give` and `want` must be numbers of units");
        }
        self.stock.borrow_mut().push_purchase(offer);
        self.answer_first_request();
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, (): ()) {
        if self.stock.borrow_mut().waiting_offers.remove(&offer_id).is_some() {
            kenvat::spawn(self.clone().answer_waiting_requests());
        }
    }
}

impl Contract for CurrencySale {
    type Arguments = (PurseRef, PurseRef, u64, u64);

    fn start((treasury, proceeds, unit_price, max_units): Self::Arguments) -> Result<Self> {
        ensure!(
            treasury.has_role(Role::Ledger) && proceeds.has_role(Role::Ledger),
            "expected purses of genuine ledgers"
        );
        ensure!(
            max_units.checked_mul(unit_price).is_some(),
            "max_units {max_units} at unit_price {unit_price} overflow"
        );
        let stock = Stock { remaining_units: max_units, ..Stock::default() };
        Ok(Self { treasury, proceeds, unit_price, stock: Shared::new(stock.into()) })
    }
}

kenvat::export_contract!(CurrencySale);
