//! Matches limit orders for a base currency that is priced in a quote currency. The root object is safe to publish.
//!
//! An order is an offer whose `data` is its limit price for one base unit. An offer is decided once, so an order fills
//! completely or not at all: a new order trades with the best resting orders whose quantities add up to its own, at their
//! prices. Buyers pay the fee, and get back what they did not spend.
//!
//! An order leaves the book while it is being settled. If a cancel beats that settlement, the other orders return, and are
//! matched again with those that have missed them. A trade has the price of its older order.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat::rights::limits::MAX_SETTLEMENT_ENTRY_COUNT;
use kenvat::rights::{Agent, Allocation, Amount, CloseReason, Fee, Offer, OfferId, PurseRef};
use kenvat::rights::{reject_offer, settle_offers};
use kenvat::{Contract, Decode, Reference, Result, Role, Shared, Status, ensure, get_time_us};

/// Bounds the fuel of one turn, whatever the size of the book.
const MAX_SCANNED_ORDER_COUNT: usize = 256;
/// Bounds the search for a combination of orders. A single order of the required quantity is found regardless.
const MAX_COMBINATION_COUNT: usize = 32_768;
/// Bounds the fuel of that search, in which each combination can be compared with every later order.
const MAX_COMPARISON_COUNT: usize = 1 << 20;
const OVERLOAD_DELAY: Duration = Duration::from_millis(10);
const BASIS_POINTS_PER_UNIT: u64 = 10_000;
/// Keeps all sums and fees within 64 bits.
const MAX_ORDER_VALUE: u64 = 1 << 44;

#[derive(Clone, Copy, PartialEq, Decode)]
enum Side {
    Buy,
    Sell,
}

#[derive(Clone, Copy)]
struct Order {
    offer_id: OfferId,
    side: Side,
    price: u64,
    quantity: u64,
    /// The units that the offer gives.
    funds: u64,
    deadline_us: u64,
    sequence: u64,
    /// The `search_count` of the book at the last search for this order.
    search_number: u64,
    /// The number of the first search that took this order for a settlement that failed, or `u64::MAX`.
    hiding_search: u64,
}

impl Order {
    /// Sorts the best price first, and then the oldest order.
    fn get_priority(&self) -> (u64, u64) {
        (if self.side == Side::Buy { u64::MAX - self.price } else { self.price }, self.sequence)
    }

    fn accepts_price(&self, price: u64) -> bool {
        if self.side == Side::Buy { price <= self.price } else { price >= self.price }
    }
}

/// Finds orders whose quantities add up to a total. It prefers an earlier order to all later ones.
#[derive(Default)]
struct CombinationSearch {
    combination_count: usize,
    comparison_count: usize,
    /// For each total that was not reached, how many orders were available, and how many could be used.
    failed_totals: BTreeMap<u64, (usize, usize)>,
}

impl CombinationSearch {
    fn find_orders(&mut self, orders: &[Order], total: u64, max_count: usize) -> Option<Vec<Order>> {
        self.combination_count += 1;
        let max_count = max_count.min(orders.len());
        if self.failed_totals.get(&total).is_some_and(|&limits| orders.len() <= limits.0 && max_count <= limits.1) {
            return None;
        }
        for (index, order) in orders.iter().enumerate() {
            self.comparison_count += 1;
            if order.quantity == total {
                return Some(vec![*order]);
            }
            if order.quantity < total
                && max_count > 1
                && self.combination_count < MAX_COMBINATION_COUNT
                && self.comparison_count < MAX_COMPARISON_COUNT
                && let Some(mut found) = self.find_orders(&orders[index + 1..], total - order.quantity, max_count - 1)
            {
                found.push(*order);
                return Some(found);
            }
        }
        self.failed_totals.insert(total, (orders.len(), max_count));
        None
    }
}

struct Book {
    base_ledger: u64,
    /// A purse of the quote currency.
    fee_purse: PurseRef,
    fee_basis_points: u64,
    /// The resting orders, and those in a settlement that the escrow has not answered.
    open_orders: BTreeMap<OfferId, Order>,
    /// By side and priority.
    resting_orders: [BTreeMap<(u64, u64), Order>; 2],
    /// The resting orders to match again, by whether they were makers and by sequence. Takers go first, as on arrival.
    retried_orders: BTreeMap<(bool, u64), Order>,
    /// Later searches may have missed the orders of a failed settlement, and are not in `retried_orders` yet.
    last_valid_search: Option<u64>,
    last_sequence: u64,
    search_count: u64,
}

impl Book {
    fn compute_fee(&self, value: u64) -> u64 {
        value * self.fee_basis_points / BASIS_POINTS_PER_UNIT
    }

    fn register_order(&mut self, offer: &Offer, price: u64) -> Result<Order> {
        let (&Amount::Units(funds), &Amount::Units(want)) = (&offer.give, &offer.want) else {
            return Err("`give` and `want` must be numbers of units".into());
        };
        let (base, quote) = (self.base_ledger, self.fee_purse.get_vat());
        let ledgers = (offer.give_ledger, offer.want_ledger);
        ensure!(ledgers == (base, quote) || ledgers == (quote, base), "this book trades ledgers {base} and {quote}");
        let (side, quantity) = if offer.give_ledger == base { (Side::Sell, funds) } else { (Side::Buy, want) };
        let value = quantity.saturating_mul(price);
        ensure!((1..=MAX_ORDER_VALUE).contains(&value), "the order's value {value} is not in 1..={MAX_ORDER_VALUE}");
        let cost = value + self.compute_fee(value);
        ensure!(side == Side::Sell || funds >= cost, "`give` must be at least {cost}, which includes the fee");
        ensure!(side == Side::Buy || want <= value, "`want` must be at most {value}");

        self.last_sequence += 1;
        let (offer_id, deadline_us, sequence) = (offer.id, offer.deadline_us, self.last_sequence);
        let order = Order {
            offer_id,
            side,
            price,
            quantity,
            funds,
            deadline_us,
            sequence,
            search_number: 0,
            hiding_search: u64::MAX,
        };
        self.open_orders.insert(offer_id, order);
        Ok(order)
    }

    fn is_open(&self, order: &Order) -> bool {
        get_time_us() < order.deadline_us && self.open_orders.contains_key(&order.offer_id)
    }

    /// Removes and returns the resting orders that fill `taker`, if there are any.
    fn take_makers(&mut self, taker: &Order) -> Option<Vec<Order>> {
        let resting_orders = self.resting_orders[1 - taker.side as usize].values().take(MAX_SCANNED_ORDER_COUNT);
        let (mut candidates, mut total, time_us) = (Vec::new(), 0, get_time_us());
        for maker in resting_orders.filter(|maker| time_us < maker.deadline_us && maker.quantity <= taker.quantity) {
            // No later order is needed if the best ones add up.
            if !taker.accepts_price(maker.price)
                || total == taker.quantity && candidates.len() < MAX_SETTLEMENT_ENTRY_COUNT
            {
                break;
            }
            total += maker.quantity;
            candidates.push(*maker);
        }
        let makers =
            CombinationSearch::default().find_orders(&candidates, taker.quantity, MAX_SETTLEMENT_ENTRY_COUNT - 1)?;
        makers.iter().for_each(|maker| _ = self.resting_orders[maker.side as usize].remove(&maker.get_priority()));
        Some(makers)
    }

    /// Puts back the open `orders` of the failed settlement of `taker`. They are matched again, and so are the orders whose
    /// search has missed them.
    fn restore_orders(&mut self, taker: &Order, orders: &[Order]) {
        for order in orders {
            // Another settlement may have taken the order before the searches that had missed it were repeated.
            let hiding_search = order.hiding_search.min(taker.search_number);
            let order = &Order { hiding_search, ..*order };
            self.last_valid_search = Some(self.last_valid_search.unwrap_or(u64::MAX).min(hiding_search));
            self.resting_orders[order.side as usize].insert(order.get_priority(), *order);
            self.retried_orders.insert((order.side != taker.side, order.sequence), *order);
        }
    }

    /// Adds the best orders that cross the book and were searched after `last_valid_search` to `retried_orders`.
    fn queue_invalid_searches(&mut self) {
        if let Some(last_valid_search) = self.last_valid_search.take() {
            for (orders, other_orders) in self.resting_orders.iter().zip(self.resting_orders.iter().rev()) {
                let best_price = other_orders.values().next().map(|order| order.price);
                let crosses_book = |order: &&Order| best_price.is_some_and(|price| order.accepts_price(price));
                let crossing_orders = orders.values().take(MAX_SCANNED_ORDER_COUNT).take_while(crosses_book);
                for order in crossing_orders.filter(|order| order.search_number > last_valid_search) {
                    self.retried_orders.insert((false, order.sequence), *order);
                }
            }
        }
    }

    /// Removes and returns the next order to match again that is still resting.
    fn take_retried_order(&mut self) -> Option<Order> {
        loop {
            if self.retried_orders.keys().next().is_none_or(|&(is_maker, _)| is_maker) {
                self.queue_invalid_searches();
            }
            let (_, order) = self.retried_orders.pop_first()?;
            if self.is_open(&order)
                && let Some(order) = self.resting_orders[order.side as usize].remove(&order.get_priority())
            {
                return Some(order);
            }
        }
    }

    fn remove_order(&mut self, offer_id: OfferId) {
        if let Some(order) = self.open_orders.remove(&offer_id) {
            self.resting_orders[order.side as usize].remove(&order.get_priority());
        }
    }

    /// Returns each order's share of a trade, and the fee.
    fn allocate_trade(&self, taker: &Order, makers: &[Order]) -> (Vec<Allocation>, Fee) {
        let get_price = |maker: &Order| if maker.sequence < taker.sequence { maker.price } else { taker.price };
        let mut values = Vec::from_iter(makers.iter().map(|maker| (maker, maker.quantity * get_price(maker))));
        values.push((taker, values.iter().map(|(_, value)| value).sum()));
        let (mut allocations, mut total_fee) = (Vec::new(), 0);
        for (order, value) in values {
            let fee = if order.side == Side::Buy { self.compute_fee(value) } else { 0 };
            let (payout, change) = match order.side {
                Side::Buy => (order.quantity, order.funds - value - fee),
                Side::Sell => (value, 0),
            };
            allocations.push(Allocation {
                offer_id: order.offer_id,
                payout: payout.into(),
                change: Some(change.into()),
            });
            total_fee += fee;
        }
        (allocations, Fee { destination: self.fee_purse.clone(), amount: total_fee.into() })
    }
}

/// Starts to settle `taker` against resting orders, or else makes it a resting order.
fn match_order(book: &Shared<Book>, mut taker: Order) {
    book.borrow_mut().search_count += 1;
    taker.search_number = book.borrow().search_count;
    let makers = book.borrow_mut().take_makers(&taker);
    match makers {
        Some(makers) => kenvat::spawn(settle_trade(book.clone(), taker, makers)),
        None => _ = book.borrow_mut().resting_orders[taker.side as usize].insert(taker.get_priority(), taker),
    }
}

async fn settle_trade(book: Shared<Book>, taker: Order, mut orders: Vec<Order>) {
    let (allocations, fee) = book.borrow().allocate_trade(&taker, &orders);
    let result = async { settle_offers(&allocations, &[fee])?.await }.await;
    orders.push(taker);
    let is_overloaded = result.as_ref().is_err_and(|error| error.status() == Status::Overloaded);
    // The escrow reports a cancel before it answers the settlement that the cancel has beaten.
    let is_retried = result.is_err() && !orders.iter().all(|order| book.borrow().is_open(order))
        || is_overloaded && kenvat::sleep(OVERLOAD_DELAY).await.is_ok();
    let (open_orders, ended_orders): (Vec<_>, _) =
        orders.into_iter().partition(|order| is_retried && book.borrow().is_open(order));
    for order in ended_orders {
        book.borrow_mut().open_orders.remove(&order.offer_id);
        if let Err(error) = &result {
            reject_offer(order.offer_id, error.message());
        }
    }
    if is_retried {
        book.borrow_mut().restore_orders(&taker, &open_orders);
        match_retried_orders(&book).await;
    }
}

/// The tasks of all failed settlements share this work.
async fn match_retried_orders(book: &Shared<Book>) {
    loop {
        // One turn has the fuel for one search, and settlements that fail together share one scan of the book.
        _ = kenvat::sleep(Duration::ZERO).await;
        let Some(order) = book.borrow_mut().take_retried_order() else { return };
        match_order(book, order);
    }
}

struct OrderBook(Shared<Book>);

#[kenvat::object(Agent)]
impl OrderBook {
    /// Returns `[price, quantity]` of the best resting orders of the side `buy` or `sell`.
    pub fn list_orders(&self, side: Side) -> Vec<(u64, u64)> {
        let book = self.0.borrow();
        let orders = book.resting_orders[side as usize].values().take(MAX_SCANNED_ORDER_COUNT);
        orders.map(|order| (order.price, order.quantity)).collect()
    }
}

impl Agent for OrderBook {
    type Data = u64;

    fn handle_offer(&mut self, offer: Offer, price: u64) {
        let order = self.0.borrow_mut().register_order(&offer, price);
        match order {
            Ok(order) => match_order(&self.0, order),
            Err(error) => offer.reject(error.message()),
        }
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, _price: u64) {
        self.0.borrow_mut().remove_order(offer_id);
    }
}

impl Contract for OrderBook {
    type Arguments = (Reference, PurseRef, u64);

    fn start((base, fee_purse, fee_basis_points): Self::Arguments) -> Result<Self> {
        ensure!(base.has_role(Role::Ledger) && fee_purse.has_role(Role::Ledger), "expected references into ledgers");
        let base_ledger = base.get_vat();
        ensure!(base_ledger != fee_purse.get_vat(), "`base` and `fee_purse` are both in ledger {base_ledger}");
        ensure!(fee_basis_points <= BASIS_POINTS_PER_UNIT, "fee_basis_points {fee_basis_points} exceeds 100%");
        let (open_orders, resting_orders, retried_orders, last_valid_search, last_sequence, search_count) =
            Default::default();
        let book = Book {
            base_ledger,
            fee_purse,
            fee_basis_points,
            open_orders,
            resting_orders,
            retried_orders,
            last_valid_search,
            last_sequence,
            search_count,
        };
        Ok(Self(Shared::new(book.into())))
    }
}

kenvat::export_contract!(OrderBook);
