//! One swap, in which the second offer, a cancel and the deadline may race.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join3;
use kenvat_interface::{Amount, Outcome, Receipt, Terms};
use rand::Rng;

use super::market::{AGENT_COUNT, LEDGER_COUNT, Market, TRADER_COUNT};
#[cfg(test)]
use super::repeats::EARLY_REPEAT_DELAY_US;
use super::repeats::LATE_REPEAT_DELAY_US;
use crate::configuration::RandomChoices;
use crate::monitor::MAX_TIME_ERROR;
use crate::violation::{Result, ensure};

struct Side {
    trader_index: usize,
    ledger_index: usize,
    give: Amount,
}

struct Swap<'a> {
    market: &'a Market<'a>,
    id: u64,
    agent_index: usize,
    sides: [Side; 2],
    timeout: Duration,
    max_repeat_delay_us: u64,
    open_offer_count: &'a Cell<u64>,
}

fn draw_distinct_pair(random: &mut impl Rng, count: usize) -> [usize; 2] {
    let first = random.random_range(0..count);
    [first, (first + random.random_range(1..count)) % count]
}

/// Chooses two traders and two ledgers, and debits what each side gives.
fn draw_sides(market: &Market<'_>) -> [Side; 2] {
    let simulation = market.simulation;
    let trader_indexes = draw_distinct_pair(&mut *simulation.random(), TRADER_COUNT);
    let ledger_indexes = draw_distinct_pair(&mut *simulation.random(), LEDGER_COUNT);
    [0, 1].map(|side_index| {
        let (trader_index, ledger_index) = (trader_indexes[side_index], ledger_indexes[side_index]);
        Side { trader_index, ledger_index, give: market.debit_random_amount(trader_index, ledger_index) }
    })
}

/// Makes an offer that has no counterpart, and waits for its refund.
#[cfg(test)]
pub async fn run_one_sided_swap(market: &Market<'_>, timeout: Duration) -> Result {
    let (id, open_offer_count) = (market.swap_count.replace(market.swap_count.get() + 1), &Cell::new(0));
    let swap = Swap {
        market,
        id,
        agent_index: 0,
        sides: draw_sides(market),
        timeout,
        max_repeat_delay_us: LATE_REPEAT_DELAY_US,
        open_offer_count,
    };
    swap.record_outcome(1, Outcome::Refunded);
    swap.make_offer(0).await.map(drop)
}

/// Runs a swap that nothing races. The caller bounds its time.
#[cfg(test)]
pub async fn run_paid_swap(market: &Market<'_>) -> Result {
    let (id, open_offer_count) = (market.swap_count.replace(market.swap_count.get() + 1), &Cell::new(0));
    let (agent_index, timeout) = (id as usize % AGENT_COUNT, Duration::from_secs(60));
    // The caller times the swap, so it must not sleep for seconds before it repeats a keyed offer.
    let (sides, max_repeat_delay_us) = (draw_sides(market), EARLY_REPEAT_DELAY_US);
    let swap = Swap { market, id, agent_index, sides, timeout, max_repeat_delay_us, open_offer_count };
    let outcomes = futures::future::try_join(swap.make_offer(0), swap.make_offer(1)).await?;
    ensure!(outcomes == (Outcome::Paid, Outcome::Paid), Availability, "swap {id} ended with {outcomes:?}");
    Ok(())
}

pub async fn run_swap(market: &Market<'_>, open_offer_count: &Cell<u64>) -> Result {
    let (simulation, sides) = (market.simulation, draw_sides(market));
    let [has_short_timeout, is_cancelled, is_one_sided] =
        [4, 5, 12].map(|denominator| simulation.random().random_ratio(1, denominator));
    let timeout_us = if has_short_timeout { 1000..500_000 } else { 1_000_000..4_000_000 };
    let timeout = simulation.random().draw_duration(timeout_us);
    let agent_index = simulation.random().random_range(0..AGENT_COUNT);
    let id = market.swap_count.replace(market.swap_count.get() + 1);
    let swap =
        Swap { market, id, agent_index, sides, timeout, max_repeat_delay_us: LATE_REPEAT_DELAY_US, open_offer_count };

    let second_offer = async {
        simulation.sleep_randomly(10..200_000).await;
        if is_one_sided { Ok(swap.record_outcome(1, Outcome::Refunded)) } else { swap.make_offer(1).await }
    };
    let cancel = async {
        simulation.sleep_randomly(10..200_000).await;
        if is_cancelled { swap.cancel_first_offer().await } else { Ok(()) }
    };
    let (first_outcome, second_outcome, ()) = try_join3(swap.make_offer(0), second_offer, cancel).await?;
    ensure!(first_outcome == second_outcome, EscrowOutcome, "swap {id} ended {first_outcome:?} and {second_outcome:?}");
    simulation.record_coverage(&format!("swap {first_outcome:?}"), 1);
    Ok(())
}

impl Swap<'_> {
    async fn make_offer(&self, side_index: usize) -> Result<Outcome> {
        let (own, other, market) = (&self.sides[side_index], &self.sides[1 - side_index], self.market);
        let terms = Terms::new(own.give.clone(), other.give.clone()).with_data(&self.id).with_timeout(self.timeout);
        self.open_offer_count.update(|count| count + 1);
        let start = market.simulation.now();
        let result = self.request_receipt(side_index, &terms).await;
        self.open_offer_count.update(|count| count - 1);
        let Some(receipt) = result? else { return Ok(self.record_outcome(side_index, Outcome::Refunded)) };
        let (elapsed, timeout) = (market.simulation.now() - start, self.timeout);
        let is_early = receipt.reason.as_deref() == Some("expired") && elapsed + MAX_TIME_ERROR < timeout;
        let is_explained = !is_early || market.simulation.cluster.borrow().wrong_clock_index.is_none();
        ensure!(is_explained, Deadline, "swap {} expired after {elapsed:?} of {timeout:?}", self.id);
        let expected = &self.get_received_side(side_index, receipt.outcome).give;
        let is_exact = receipt.amount == *expected && receipt.change.is_none() && receipt.purse.is_none();
        ensure!(is_exact, EscrowOutcome, "swap {} gave {receipt:?}, expected {expected:?}", self.id);
        Ok(self.record_outcome(side_index, receipt.outcome))
    }

    /// Returns `None` if the offer was refused.
    async fn request_receipt(&self, side_index: usize, terms: &Terms) -> Result<Option<Receipt>> {
        let (own, other, market) = (&self.sides[side_index], &self.sides[1 - side_index], self.market);
        // Only the first offer is cancelled, which needs its offer key.
        if side_index == 1 && market.simulation.random().random_ratio(1, 4) {
            let (key, ledgers) = (format!("swap-{}", self.id), [own.ledger_index, other.ledger_index]);
            let parties = (own.trader_index, self.agent_index);
            return market.make_keyed_offer(&key, parties, ledgers, terms, self.max_repeat_delay_us).await;
        }
        let agent = market.agents[self.agent_index][side_index];
        let arguments = (self.id, agent, own.ledger_index, other.ledger_index, terms);
        // With `trade`, a task stays suspended in the trader's heap until the receipt arrives.
        let method = market.simulation.random().choose_value(&["make_offer", "trade"]);
        match market.traders[own.trader_index][side_index].call(method, &arguments).await {
            Err(error) if error.is_temporary_refusal() => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Returns the side whose amount goes to side `side_index`.
    fn get_received_side(&self, side_index: usize, outcome: Outcome) -> &Side {
        &self.sides[if outcome == Outcome::Paid { 1 - side_index } else { side_index }]
    }

    fn record_outcome(&self, side_index: usize, outcome: Outcome) -> Outcome {
        let received = self.get_received_side(side_index, outcome);
        self.market.credit_amount(self.sides[side_index].trader_index, received.ledger_index, &received.give);
        outcome
    }

    async fn cancel_first_offer(&self) -> Result {
        let Side { trader_index, ledger_index, .. } = self.sides[0];
        match self.market.traders[trader_index][0].call("cancel_offer", &(ledger_index, self.id)).await {
            Err(error) if error.is_temporary_refusal() => Ok(()),
            result => Ok(result?),
        }
    }
}
