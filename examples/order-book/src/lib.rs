//! Matches limit orders for a base currency that is priced in a quote currency. The root object is safe to publish.
//!
//! An order is an offer whose `data` is its limit price for one base unit. With `min_fill` it fills in parts, and otherwise
//! completely or not at all. A new order trades with the best resting orders, and a trade has the price of its older order.
//! Buyers pay the fee, and get back what they did not spend.
//!
//! A part of an order leaves the book while it is being settled. If a cancel beats that settlement, the other parts return, and
//! are matched again with the orders that have missed them.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat::rights::limits::MAX_SETTLEMENT_ENTRY_COUNT;
use kenvat::rights::{Agent, Amount, CloseReason, Fee, Fill, Offer, OfferId, PurseRef};
use kenvat::rights::{reject_offer, settle_fills};
use kenvat::{Contract, Decode, Reference, Result, Role, Shared, Status, ensure, get_time_us};

/// Bounds the fuel of one turn, whatever the size of the book.
const MAX_SCANNED_ORDER_COUNT: usize = 256;
/// Bounds the search for a combination of orders. A single order of the required quantity is found regardless.
const MAX_COMBINATION_COUNT: usize = 32_768;
/// Bounds the fuel of that search, in which each combination can be compared with every later order.
const MAX_COMPARISON_COUNT: usize = 1 << 20;
const MAX_MAKER_COUNT: usize = MAX_SETTLEMENT_ENTRY_COUNT - 1;
const OVERLOAD_DELAY: Duration = Duration::from_millis(10);
const BASIS_POINTS_PER_UNIT: u64 = 10_000;
/// Keeps all sums and fees within 64 bits.
const MAX_ORDER_VALUE: u64 = 1 << 44;

#[derive(Clone, Copy, PartialEq, Decode)]
enum Side {
    Buy,
    Sell,
}

/// An order, or a part of one.
#[derive(Clone, Copy)]
struct Order {
    offer_id: OfferId,
    side: Side,
    price: u64,
    quantity: u64,
    /// Of any part, including what a fill leaves.
    min_quantity: u64,
    /// The units that the offer gives, and the quantity for which it gives them.
    funds: (u64, u64),
    /// Whether the book keeps another part. Otherwise this one ends the offer, even if an earlier part has failed to settle.
    has_rest: bool,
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

    /// Returns the part with `quantity`, if the order can be split there.
    fn get_part(&self, quantity: u64) -> Option<Self> {
        let rest = self.quantity - quantity;
        (rest == 0 || quantity.min(rest) >= self.min_quantity).then_some(Self { quantity, has_rest: rest > 0, ..*self })
    }
}

/// Finds whole orders whose quantities add up to a total. It prefers an earlier order to all later ones.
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

        let min_quantity = offer
            .min_fill
            .map_or(quantity, |min_fill| if side == Side::Buy { min_fill } else { min_fill.div_ceil(price) });
        self.last_sequence += 1;
        let (offer_id, deadline_us, sequence) = (offer.id, offer.deadline_us, self.last_sequence);
        let order = Order {
            offer_id,
            side,
            price,
            quantity,
            min_quantity,
            funds: (funds, quantity),
            has_rest: false,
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

    /// Yields the best resting orders at prices that `taker` accepts.
    fn iterate_makers(&self, taker: Order) -> impl Iterator<Item = &Order> {
        let (makers, time_us) = (self.resting_orders[1 - taker.side as usize].values(), get_time_us());
        let makers = makers.take(MAX_SCANNED_ORDER_COUNT).take_while(move |maker| taker.accepts_price(maker.price));
        makers.filter(move |maker| time_us < maker.deadline_us)
    }

    /// Returns a part of `taker`, and the parts of the resting orders that fill it.
    fn find_trade(&self, taker: &Order) -> Option<(Order, Vec<Order>)> {
        let (mut parts, mut total) = (Vec::new(), 0);
        for maker in self.iterate_makers(*taker) {
            if total == taker.quantity || parts.len() == MAX_MAKER_COUNT {
                break;
            }
            if let Some(part) = maker.get_part(maker.quantity.min(taker.quantity - total)) {
                total += part.quantity;
                parts.push(part);
            }
        }
        if let Some(part) = taker.get_part(total) {
            return Some((part, parts));
        }
        let makers =
            Vec::from_iter(self.iterate_makers(*taker).filter(|maker| maker.quantity <= taker.quantity).copied());
        Some((*taker, CombinationSearch::default().find_orders(&makers, taker.quantity, MAX_MAKER_COUNT)?))
    }

    /// Makes `part` resting, together with any other resting part of its order.
    fn insert_part(&mut self, part: Order) {
        let orders = &mut self.resting_orders[part.side as usize];
        let quantity = part.quantity + orders.get(&part.get_priority()).map_or(0, |rest| rest.quantity);
        orders.insert(part.get_priority(), Order { quantity, has_rest: false, ..part });
    }

    fn remove_part(&mut self, part: &Order) {
        let orders = &mut self.resting_orders[part.side as usize];
        match orders.get_mut(&part.get_priority()) {
            Some(order) if part.has_rest => order.quantity -= part.quantity,
            _ => _ = orders.remove(&part.get_priority()),
        }
    }

    /// Puts back the open `orders` of the failed settlement of `taker`. They are matched again, and so are the orders whose
    /// search has missed them.
    fn restore_orders(&mut self, taker: &Order, orders: &[Order]) {
        for order in orders {
            // Another settlement may have taken the order before the searches that had missed it were repeated.
            let hiding_search = order.hiding_search.min(taker.search_number);
            let order = &Order { hiding_search, ..*order };
            self.last_valid_search = Some(self.last_valid_search.unwrap_or(u64::MAX).min(hiding_search));
            self.insert_part(*order);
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

    /// Returns the fill of each part of a trade, and the fee.
    fn create_fills(&self, taker: &Order, makers: &[Order]) -> (Vec<Fill>, Fee) {
        let get_price = |maker: &Order| if maker.sequence < taker.sequence { maker.price } else { taker.price };
        let mut values = Vec::from_iter(makers.iter().map(|maker| (maker, maker.quantity * get_price(maker))));
        values.push((taker, values.iter().map(|(_, value)| value).sum()));
        let (mut fills, mut total_fee) = (Vec::new(), 0);
        for (&Order { offer_id, side, quantity, funds: (funds, funded_quantity), has_rest, .. }, value) in values {
            let mut fill = Fill::new(offer_id, value, quantity);
            if side == Side::Buy {
                // The rounding of a part's fee must not exceed the price that the escrow checks.
                let max_cost = u128::from(funds) * u128::from(quantity) / u128::from(funded_quantity);
                let cost = (value + self.compute_fee(value)).min(max_cost as u64);
                fill = Fill::new(offer_id, quantity, cost);
                total_fee += cost - value;
            }
            fills.push(if has_rest { fill } else { fill.end_offer() });
        }
        (fills, Fee { destination: self.fee_purse.clone(), amount: total_fee.into() })
    }
}

/// Starts to settle `taker` against resting orders, and makes what is left of it a resting order.
fn match_order(shared_book: &Shared<Book>, mut taker: Order) {
    let book = &mut *shared_book.borrow_mut();
    book.search_count += 1;
    taker.search_number = book.search_count;
    book.insert_part(taker);
    if let Some((taker, makers)) = book.find_trade(&taker) {
        makers.iter().chain([&taker]).for_each(|part| book.remove_part(part));
        kenvat::spawn(settle_trade(shared_book.clone(), taker, makers));
    }
}

async fn settle_trade(book: Shared<Book>, taker: Order, mut orders: Vec<Order>) {
    let (fills, fee) = book.borrow().create_fills(&taker, &orders);
    let result = async { settle_fills(&fills, &[fee])?.await }.await;
    let is_continued = taker.has_rest && orders.len() == MAX_MAKER_COUNT;
    orders.push(taker);
    let Err(error) = result else {
        orders.iter().filter(|order| !order.has_rest).for_each(|order| book.borrow_mut().remove_order(order.offer_id));
        if is_continued {
            book.borrow_mut().retried_orders.insert((false, taker.sequence), taker);
            match_retried_orders(&book).await;
        }
        return;
    };
    // The escrow reports a cancel before it answers the settlement that the cancel has beaten.
    let is_retried = !orders.iter().all(|order| book.borrow().is_open(order))
        || error.status() == Status::Overloaded && kenvat::sleep(OVERLOAD_DELAY).await.is_ok();
    let (open_orders, ended_orders): (Vec<_>, _) =
        orders.into_iter().partition(|order| is_retried && book.borrow().is_open(order));
    for order in ended_orders {
        book.borrow_mut().remove_order(order.offer_id);
        reject_offer(order.offer_id, error.message());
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
