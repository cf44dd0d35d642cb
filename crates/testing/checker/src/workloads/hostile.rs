//! An account whose contracts misbehave, also towards a ledger and the escrows that the traders use.

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::Reference;
use rand::seq::SliceRandom;
use serde_json::json;

use super::context::{Context, encode_reference};
use super::market::{Market, Purse};
use crate::history::Operation;

const BEHAVIOR_DURATION_US: u64 = 1_500_000;
/// Most vats are deleted before their behavior ends.
const ROUNDS_PER_BEHAVIOR: u32 = 25;

pub struct HostileAccount {
    home: Reference,
    /// It is empty, and no behavior may change that.
    purse: Purse,
}

impl HostileAccount {
    pub async fn deploy(context: &Context, market: &Market) -> Result<Self> {
        let home = context.create_home().await?;
        Ok(Self { purse: market.create_empty_purse(context, &home).await?, home })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut behaviors = kenvat_modules::HOSTILE_BEHAVIORS;
        behaviors.shuffle(&mut rand::rng());
        for behavior in behaviors.iter().cycle() {
            self.run_behavior(context, behavior).await?;
            self.purse.read_balance(context).await?;
            if !context.wait_for_next_round().await {
                break;
            }
        }
        Ok(())
    }

    async fn run_behavior(&self, context: &Context, behavior: &str) -> Result<()> {
        let vats = try_join_all([(); 2].map(|()| context.spawn_vat(&self.home, kenvat_modules::HOSTILE))).await?;
        let run_vat = async |index: usize| {
            let (vat, peer) = (&vats[index], encode_reference(&vats[1 - index].root));
            let arguments = json!([behavior, BEHAVIOR_DURATION_US, peer, encode_reference(&self.purse.reference)]);
            context.call_method(&vat.root, "start_behavior", arguments).await?;
            context.wait_for_rounds(ROUNDS_PER_BEHAVIOR).await;
            let operation = Operation::CountHostileActions { behavior: behavior.to_owned() };
            context.require_call(operation, &vat.root, "get_action_count", json!([])).await?;
            context.call_method(&vat.control.0, "delete", json!([])).await
        };
        try_join_all([0, 1].map(run_vat)).await.map(drop)
    }
}
