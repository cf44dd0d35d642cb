//! [Sales](kenvat_test_market::sale) in which a hostile agent's proposals, cancels and deadlines race. Each offer has its own purses.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use kenvat_client::Reference;
use kenvat_test_market::sale::{self, BUYER_COUNT, OFFER_COUNT};
use serde_json::json;

use super::context::{Context, encode_reference};
use super::swaps::choose_race_delay_us;
use crate::history::{Operation, SaleStep};

const TIMEOUT_US: u64 = 400_000;
const ROUNDS_PER_SALE: u32 = 8;

pub struct Sales {
    /// Of the goods and of the coins.
    treasuries: [Reference; 2],
    broker: Reference,
}

impl Sales {
    pub async fn deploy(context: &Context) -> Result<Self> {
        let (home, agent_home) = (context.create_home().await?, context.create_home().await?);
        let create_treasury = async |name: &str| {
            let options = json!([{"name": name, "supply": {"units": 1_u64 << 40}}]);
            let mint = context.fetch_reference(&home, "create_ledger", options).await?;
            context.fetch_reference(&mint, "get_treasury", json!([])).await
        };
        let hostile = context.spawn_vat(&agent_home, kenvat_modules::HOSTILE).await?.root;
        let broker = context.fetch_reference(&hostile, "create_broker", json!([])).await?;
        let treasuries = [create_treasury("goods").await?, create_treasury("coins").await?];
        Ok(Self { treasuries, broker: context.share_reference(&broker, &home).await? })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut id = 0;
        while context.wait_for_random_round(ROUNDS_PER_SALE).await {
            id += 1;
            let purses = try_join_all((0..OFFER_COUNT).map(|index| self.create_purses(context, id, index))).await?;
            let offers = (0..).zip(&purses).map(|(index, purses)| self.run_offer(context, id, index, purses));
            let buyers = (0..BUYER_COUNT).map(|buyer| self.propose_settlements(context, id, buyer));
            tokio::join!(try_join_all(offers), join_all(buyers)).0?;
        }
        Ok(())
    }

    /// Returns the source and the destination of an offer.
    async fn create_purses(&self, context: &Context, id: u64, index: u64) -> Result<(Reference, Reference)> {
        let create_purse = |ledger: usize, unit_count: u64| {
            let arguments = json!([unit_count, {"spread": context.choose_shard()}]);
            context.fetch_reference(&self.treasuries[ledger], "withdraw", arguments)
        };
        let give_ledger = usize::from(index > 0);
        tokio::try_join!(
            create_purse(give_ledger, sale::create_terms(id, index).give.count()),
            create_purse(1 - give_ledger, 0)
        )
    }

    async fn run_offer(
        &self,
        context: &Context,
        id: u64,
        index: u64,
        (source, destination): &(Reference, Reference),
    ) -> Result<()> {
        let (terms, offer_key) = (sale::create_terms(id, index), sale::get_tag(id, index));
        let describe_step = |step| Operation::Sell { sale: id, step };
        let terms = json!({
            "give": terms.give.count(),
            "want": terms.want.count(),
            "data": offer_key,
            "timeout_us": if rand::random_ratio(1, 12) { choose_race_delay_us() } else { TIMEOUT_US },
            "min_fill": terms.min_fill,
            "group": terms.group.map(|group| json!({"id": group.id, "size": group.size})),
        });
        let arguments = json!([offer_key, encode_reference(&self.broker), encode_reference(destination), terms]);
        let receipt =
            context.recorder.send_call(describe_step(SaleStep::Offer { index }), source, "make_offer", &arguments);
        let send_cancel = async {
            if rand::random_ratio(1, 8) {
                tokio::time::sleep(Duration::from_micros(choose_race_delay_us())).await;
                _ = context
                    .recorder
                    .send_call(describe_step(SaleStep::Cancel), source, "cancel_offer", &json!([offer_key]))
                    .await;
            }
        };
        _ = tokio::join!(receipt, send_cancel);
        let read_purse = |purse, is_source| {
            context.require_call(
                describe_step(SaleStep::ReadPurse { index, is_source }),
                purse,
                "get_balance",
                json!([]),
            )
        };
        tokio::try_join!(read_purse(source, true), read_purse(destination, false)).map(drop)
    }

    async fn propose_settlements(&self, context: &Context, id: u64, buyer: u64) {
        for (fills, is_safe) in sale::list_proposals(id, buyer) {
            let fills = fills.iter().map(|fill| json!([fill.offer_id, fill.payout.count(), fill.spent.count()]));
            let operation = Operation::Sell { sale: id, step: SaleStep::Propose { buyer, is_safe } };
            _ = context.recorder.send_call(operation, &self.broker, "settle", &json!([Vec::from_iter(fills)])).await;
        }
    }
}
