//! Sessions of two accounts that spend more than one purse holds, while its creator revokes it.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::Reference;
use serde_json::json;

use super::context::{Context, encode_reference};
use super::swaps::choose_race_delay_us;
use crate::history::{ContentionStep, Operation};

const PARTITION_COUNT: u32 = 2;
const INITIAL_UNIT_COUNT: u64 = 100;
/// With this mean amount, the transfers of both sessions exceed [`INITIAL_UNIT_COUNT`] by half.
const MEAN_UNIT_COUNT: u64 = 15;
const TRANSFERS_PER_SESSION: usize = 5;
const ROUNDS_PER_RACE: u32 = 4;

pub struct ContendedPurses {
    /// The first has created the purses.
    homes: [Reference; 2],
    treasury: Reference,
}

impl ContendedPurses {
    pub async fn deploy(context: &Context) -> Result<Self> {
        let homes = [context.create_home().await?, context.create_home().await?];
        let options =
            json!([{"name": "contention", "supply": {"units": 1_u64 << 40}, "partition_count": PARTITION_COUNT}]);
        let mint = context.fetch_reference(&homes[0], "create_ledger", options).await?;
        Ok(Self { treasury: context.fetch_reference(&mint, "get_treasury", json!([])).await?, homes })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut race = 0;
        while context.wait_for_random_round(ROUNDS_PER_RACE).await {
            race += 1;
            self.run_race(context, race).await?;
        }
        Ok(())
    }

    /// Returns a new purse in the session of each home.
    async fn create_purse(&self, context: &Context, unit_count: u64) -> Result<[Reference; 2]> {
        let arguments = json!([unit_count, rand::random_range(0..PARTITION_COUNT)]);
        let purse = context.fetch_reference(&self.treasury, "withdraw", arguments).await?;
        let shared_purse = context.share_reference(&purse, &self.homes[1]).await?;
        Ok([purse, shared_purse])
    }

    async fn run_race(&self, context: &Context, race: u64) -> Result<()> {
        let describe_step = |step| Operation::Contend { race, initial_unit_count: INITIAL_UNIT_COUNT, step };
        let (sources, destinations) =
            tokio::try_join!(self.create_purse(context, INITIAL_UNIT_COUNT), self.create_purse(context, 0))?;
        let sleep_randomly = || tokio::time::sleep(Duration::from_micros(choose_race_delay_us()));
        let send_transfer = async |index: usize| {
            let unit_count = rand::random_range(1..2 * MEAN_UNIT_COUNT);
            let operation = describe_step(ContentionStep::Transfer { unit_count });
            let arguments = json!([encode_reference(&destinations[index % 2]), unit_count]);
            sleep_randomly().await;
            _ = context.recorder.send_call(operation, &sources[index % 2], "transfer", &arguments).await;
        };
        let revoke_source = async {
            sleep_randomly().await;
            let (operation, arguments) =
                (describe_step(ContentionStep::Revoke), json!([encode_reference(&sources[0])]));
            context.require_call(operation, &self.homes[0], "revoke_purse", arguments).await
        };
        let (_, reply) = tokio::join!(join_all((0..2 * TRANSFERS_PER_SESSION).map(&send_transfer)), revoke_source);
        let new_source = reply?.get_reference(0)?;
        join_all([0, 1].map(&send_transfer)).await;
        for (step, purse) in
            [(ContentionStep::ReadSource, &new_source), (ContentionStep::ReadDestination, &destinations[0])]
        {
            context.require_call(describe_step(step), purse, "get_balance", json!([])).await?;
        }
        Ok(())
    }
}
