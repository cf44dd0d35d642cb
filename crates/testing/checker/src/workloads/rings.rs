//! Three traders, each of which wants what the next one gives, and a client that settles them with change and fees.

use std::time::Duration;

use anyhow::{Context as _, Result};
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use kenvat_client::Reference;
use serde_json::{Value, json};

use super::agents::ClientAgent;
use super::context::{Context, encode_reference};
use super::market::{LEDGER_COUNT, Purse, Trader};
use super::swaps::{choose_part, choose_race_delay_us, send_offer};
use crate::history::{AgentKind, Amount, Offer, Operation};

pub const RING_SIZE: usize = 3;
/// Bounds the wait for the other receipts after one offer has ended.
const TIMEOUT_US: u64 = 400_000;
const UNITS_PER_CHANGE_UNIT: u64 = 4;
const UNITS_PER_FEE_UNIT: u64 = 8;

pub struct TraderRing {
    pub traders: Vec<Trader>,
    pub agent: ClientAgent,
    /// One for each ledger, in the agent's session.
    pub fee_purses: Vec<Purse>,
}

/// Returns 0 for items, which have neither change nor a fee.
fn divide_units(amount: &Amount, divisor: u64) -> u64 {
    if let Amount::Units(unit_count) = amount { unit_count / divisor } else { 0 }
}

fn compute_payout(give: &Amount) -> Amount {
    match *give {
        Amount::Units(count) => Amount::Units(count - count / UNITS_PER_CHANGE_UNIT - count / UNITS_PER_FEE_UNIT),
        Amount::Items(_) => give.clone(),
    }
}

impl TraderRing {
    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        while context.wait_for_next_round().await {
            let choose_ledger = || rand::random_range(0..LEDGER_COUNT);
            let sources = Vec::from_iter(self.traders.iter().map(|trader| &trader.purses[choose_ledger()]));
            let balances = try_join_all(sources.iter().map(|source| source.read_balance(context))).await?;
            if balances.iter().all(|balance| balance.count() > 0) {
                self.run_settlement(context, &sources, &Vec::from_iter(balances.iter().map(choose_part))).await?;
                self.fee_purses[sources[0].name.ledger].read_balance(context).await?;
            }
        }
        Ok(())
    }

    async fn run_settlement(&self, context: &Context, sources: &[&Purse], gives: &[Amount]) -> Result<()> {
        let swap = rand::random_range(0..1 << 53);
        let make_offer = |index: usize| {
            let (trader, next_index) = (&self.traders[index], (index + 1) % RING_SIZE);
            let offer = Offer {
                swap,
                source: sources[index].name,
                destination: trader.purses[sources[next_index].name.ledger].name,
                give: gives[index].clone(),
                want: compute_payout(&gives[next_index]),
                timeout_us: if rand::random_ratio(1, 8) { choose_race_delay_us() } else { TIMEOUT_US },
                is_cancellable: true,
                agent: AgentKind::Client,
                is_vetoed: false,
            };
            let cancel_delay = rand::random_ratio(1, 8).then(|| Duration::from_micros(choose_race_delay_us()));
            send_offer(context, trader, &self.agent.reference, offer, cancel_delay)
        };
        let receipts = join_all((0..RING_SIZE).map(make_offer)).shared();
        let settle_offers = async {
            tokio::select! {
                _ = receipts.clone() => Ok(()),
                offers = self.receive_offers(swap) => self.propose_settlement(context, swap, sources, gives, offers?).await,
            }
        };
        tokio::join!(receipts.clone(), settle_offers).1
    }

    async fn receive_offers(&self, swap: u64) -> Result<Vec<(Reference, Value)>> {
        let mut offers = Vec::new();
        while offers.len() < RING_SIZE {
            match self.agent.receive_offer().await? {
                (escrow, offer, offer_swap) if offer_swap == swap => offers.push((escrow, offer)),
                (escrow, ..) => escrow.release()?,
            }
        }
        Ok(offers)
    }

    async fn propose_settlement(
        &self,
        context: &Context,
        swap: u64,
        sources: &[&Purse],
        gives: &[Amount],
        offers: Vec<(Reference, Value)>,
    ) -> Result<()> {
        let allocations = Vec::from_iter(offers.iter().map(|(_, offer)| {
            let change = offer[3].as_u64().map(|unit_count| unit_count / UNITS_PER_CHANGE_UNIT);
            json!({"offer_id": offer[0], "payout": offer[5], "change": change})
        }));
        let (mut fees, mut fee_arguments) = (Vec::new(), Vec::new());
        for (source, give) in sources.iter().zip(gives) {
            let (purse, unit_count) = (&self.fee_purses[source.name.ledger], divide_units(give, UNITS_PER_FEE_UNIT));
            fees.push((purse.name, Amount::Units(unit_count)));
            fee_arguments.push(json!({"destination": encode_reference(&purse.reference), "amount": unit_count}));
        }
        let (escrow, _) = offers.first().context("`offers` is empty")?;
        let arguments = json!([allocations, fee_arguments]);
        _ = context.recorder.send_call(Operation::Settle { swap, fees }, escrow, "settle", &arguments).await;
        Ok(offers.into_iter().try_for_each(|(escrow, _)| escrow.release())?)
    }
}
