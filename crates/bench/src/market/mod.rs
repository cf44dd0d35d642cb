//! A marketplace of issuers, agents and traders: its set-up, the execution of operations, and the check of every purse.

mod balances;
mod check;
mod executor;
mod history;
mod operation;
mod setup;
mod swap;

use anyhow::Result;
pub use balances::Balances;
pub use executor::OperationSource;
pub use history::History;
pub use operation::{JsonAmount, Operation, PurseName, Side, Swap};
pub use setup::{InitialPurse, IssuerKind, IssuerPlan, Market, MarketLayout, MarketShare, Population, create_issuer};

use crate::generator::Generator;
use crate::load::drive_load;
use crate::measure::{Measurements, Outcome};

/// Runs the operations of `source` on a generator's `share` of the market, then checks every purse of that share.
pub async fn run_market_load(
    generator: &Generator,
    market: &Market,
    share: MarketShare,
    source: impl OperationSource,
) -> Result<Measurements> {
    run_market_load_beside(generator, market, share, source, async { Ok(Measurements::default()) }).await
}

/// As [`run_market_load`], concurrently with `other_load`, which also ends before the checks.
pub async fn run_market_load_beside(
    generator: &Generator,
    market: &Market,
    mut share: MarketShare,
    source: impl OperationSource,
    other_load: impl Future<Output = Result<Measurements>>,
) -> Result<Measurements> {
    let clock = generator.wait_for_start().await;
    let mut executor = executor::Executor::new(&generator.run, market, &mut share, source, clock);
    let own_load = drive_load(&mut executor, clock, generator.run.options.drain_timeout_s);
    let ((), other_measurements) = tokio::try_join!(own_load, other_load)?;
    let mut measurements = executor.into_measurements().merge(other_measurements);
    let other_unfinished_count = measurements.counts.get(executor::OTHER_COUNT_NAMES[Outcome::Unfinished as usize]);
    let own_unfinished_count = measurements.get_count(Outcome::Unfinished) + other_unfinished_count.unwrap_or(&0);
    let unfinished_count = generator.wait_for_end(own_unfinished_count).await;
    check::check_purses(generator, market, &share, &mut measurements).await?;
    check::audit_ledgers(generator, market, unfinished_count == 0, &mut measurements).await?;
    Ok(measurements)
}
