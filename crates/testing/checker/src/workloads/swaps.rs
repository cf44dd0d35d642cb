//! Two traders that swap and transfer, with races between settlement, cancel and deadline.
//!
//! A pair runs one swap at a time and nobody else uses its purses, so the history determines every balance it reads.

use std::time::Duration;

use anyhow::Result;
use kenvat_client::Reference;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::sync::Notify;

use super::agents::Agents;
use super::context::{Context, encode_reference};
use super::market::{LEDGER_COUNT, Purse, Trader, has_policy};
use crate::history::{AgentKind, Amount, Offer, Operation};

/// For offers that are expected to settle. It bounds the wait if the other side is refused with `Overloaded`.
pub const LONG_TIMEOUT_US: u64 = 3_000_000;
/// About the latency of a swap, so that each side of a race wins sometimes.
const RACE_WINDOW_US: u64 = 60_000;
const ROUNDS_PER_AGENT: u32 = 200;
/// For offers with an absolute deadline, which expire at once on a shard whose time is further ahead than this.
const DISTANT_TIMEOUT_US: u64 = 60_000_000;
const ROUNDS_PER_DISTANT_DEADLINE: u32 = 40;
const MAX_DISTANT_CANCEL_DELAY_MS: u64 = 500;

pub struct TraderPair {
    pub traders: [Trader; 2],
    pub agents: Agents,
}

pub fn choose_race_delay_us() -> u64 {
    rand::random_range(1..=RACE_WINDOW_US >> rand::random_range(0..4))
}

/// Returns a random part of `balance`, which is empty only if `balance` is.
pub fn choose_part(balance: &Amount) -> Amount {
    match balance {
        Amount::Units(unit_count) => Amount::Units(rand::random_range(1..1000).min(*unit_count)),
        Amount::Items(items) => {
            let mut part: Vec<u64> =
                items.choose_multiple(&mut rand::rng(), rand::random_range(1..=2)).copied().collect();
            part.sort_unstable();
            Amount::Items(part)
        }
    }
}

/// Returns more than any ledger's supply.
fn create_excessive_amount(amount: &Amount) -> Amount {
    match amount {
        Amount::Units(unit_count) => Amount::Units(unit_count + (1 << 40)),
        Amount::Items(items) => Amount::Items([items.as_slice(), &[1 << 40]].concat()),
    }
}

impl TraderPair {
    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let end = Notify::new();
        let run_rounds = async {
            while context.wait_for_next_round().await {
                self.run_round(context).await?;
                if rand::random_ratio(1, ROUNDS_PER_AGENT) {
                    self.agents.replace_correct_agent(context).await?;
                }
            }
            end.notify_one();
            Ok(())
        };
        tokio::try_join!(run_rounds, self.agents.run_dishonest_agent(context, end.notified())).map(drop)
    }

    async fn run_round(&self, context: &Context) -> Result<()> {
        let ledgers = [(); 2].map(|()| rand::random_range(0..LEDGER_COUNT));
        let sources = [0, 1].map(|side| &self.traders[side].purses[ledgers[side]]);
        let balances = tokio::try_join!(sources[0].read_balance(context), sources[1].read_balance(context))?;
        let gives = [choose_part(&balances.0), choose_part(&balances.1)];
        if gives.iter().all(|give| give.count() > 0) && rand::random_ratio(9, 10) {
            self.run_swap(context, ledgers, &gives).await;
        } else {
            let side = rand::random_range(0..2);
            let destination = &self.traders[1 - side].purses[ledgers[side]];
            send_transfers(context, sources[side], destination, [&balances.0, &balances.1][side]).await;
        }
        Ok(())
    }

    async fn run_swap(&self, context: &Context, ledgers: [usize; 2], gives: &[Amount; 2]) {
        let (agent, agent_kind, is_agent_correct) = self.agents.choose_agent();
        let swap = rand::random_range(0..1 << 53);
        let has_distant_deadline = rand::random_ratio(1, ROUNDS_PER_DISTANT_DEADLINE);
        let is_racing = !is_agent_correct || rand::random_ratio(1, 2);
        let run_side = async |side: usize| {
            let trader = &self.traders[side];
            let mut offer = Offer {
                swap,
                source: trader.purses[ledgers[side]].name,
                destination: trader.purses[ledgers[1 - side]].name,
                give: gives[side].clone(),
                want: gives[1 - side].clone(),
                timeout_us: if is_racing { 3 * choose_race_delay_us() } else { LONG_TIMEOUT_US },
                is_cancellable: rand::random_ratio(9, 10),
                agent: agent_kind,
                is_vetoed: has_policy(ledgers[side]) && agent.vat() == self.agents.blocked.vat(),
            };
            let mut cancel_delay = None;
            match is_racing.then(|| rand::random_range(0..16)) {
                Some(0) => offer.give = create_excessive_amount(&offer.give),
                Some(1) => offer.want = create_excessive_amount(&offer.want),
                Some(2..4) => cancel_delay = Some(Duration::ZERO),
                Some(4..8) => cancel_delay = Some(Duration::from_micros(choose_race_delay_us())),
                Some(8..10) => tokio::time::sleep(Duration::from_micros(choose_race_delay_us())).await,
                _ => {}
            }
            if has_distant_deadline {
                // No settlement is possible, so the offer stays open until its cancel.
                (offer.timeout_us, offer.is_cancellable) = (DISTANT_TIMEOUT_US, true);
                offer.want = create_excessive_amount(&gives[1 - side]);
                cancel_delay = Some(Duration::from_millis(rand::random_range(0..MAX_DISTANT_CANCEL_DELAY_MS)));
            }
            send_offer(context, trader, &agent, offer, cancel_delay).await;
        };
        tokio::join!(run_side(0), run_side(1));
    }
}

/// Pipelines transfers and reads, and records their responses in call order, in which they must take effect even if
/// only some wait for a policy. The second transfer spends the units or items of the first again.
async fn send_transfers(context: &Context, source: &Purse, destination: &Purse, balance: &Amount) {
    let send_call =
        |operation, method, arguments| context.recorder.send_call(operation, &source.reference, method, &arguments);
    let mut pending_replies = Vec::new();
    for amount in [choose_part(balance), balance.clone(), create_excessive_amount(balance), choose_part(balance)] {
        let arguments = json!([encode_reference(&destination.reference), amount]);
        let operation = Operation::Transfer { source: source.name, destination: destination.name, amount };
        pending_replies.push(send_call(operation, "transfer", arguments));
        pending_replies.push(send_call(Operation::ReadBalance { purse: source.name }, "get_balance", json!([])));
    }
    for pending_reply in pending_replies {
        _ = pending_reply.await;
    }
}

/// Makes the offer through the trader vat or directly on the purse, and cancels it along the same path.
pub async fn send_offer(
    context: &Context,
    trader: &Trader,
    agent: &Reference,
    offer: Offer,
    cancel_delay: Option<Duration>,
) {
    let Offer { swap, source, destination, .. } = offer;
    let agent = encode_reference(agent);
    let is_absolute = offer.timeout_us == DISTANT_TIMEOUT_US;
    let terms = json!({
        "give": offer.give,
        "want": offer.want,
        // The hostile agent accepts no data.
        "data": (offer.agent != AgentKind::Hostile).then_some(swap),
        "timeout_us": (!is_absolute).then_some(offer.timeout_us),
        "deadline_us": is_absolute.then(|| context.recorder.get_time_us() + offer.timeout_us),
        "is_cancellable": offer.is_cancellable,
    });
    let (target, method, arguments, cancel_arguments) = if rand::random_ratio(1, 3) {
        let destination = encode_reference(&trader.purses[destination.ledger].reference);
        (&trader.purses[source.ledger].reference, "make_offer", json!([swap, agent, destination, terms]), json!([swap]))
    } else {
        let method = if rand::random() { "make_offer" } else { "trade" };
        (
            &trader.vat,
            method,
            json!([swap, agent, source.ledger, destination.ledger, terms]),
            json!([source.ledger, swap]),
        )
    };
    let receipt = context.recorder.send_call(Operation::Offer(offer), target, method, &arguments);
    let send_cancel = async {
        let Some(cancel_delay) = cancel_delay else { return };
        if !cancel_delay.is_zero() {
            tokio::time::sleep(cancel_delay).await;
        }
        _ = context
            .recorder
            .send_call(Operation::Cancel { swap, source }, target, "cancel_offer", &cancel_arguments)
            .await;
    };
    _ = tokio::join!(receipt, send_cancel);
}
