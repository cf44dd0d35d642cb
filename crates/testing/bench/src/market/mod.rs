//! A marketplace of issuers, agents and traders: its set-up, the execution of operations, and the check of every purse.

mod balances;
mod check;
mod exchange;
mod executor;
mod history;
mod operation;
mod setup;
mod swap;
mod trader_accounts;

use anyhow::Result;
pub use balances::Balances;
pub use exchange::Exchange;
pub use executor::OperationSource;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
pub use history::History;
pub use operation::{JsonAmount, Operation, PurseName, Side, Swap};
pub use setup::{
    DEFAULT_TRADERS_PER_ACCOUNT, InitialPurse, IssuerKind, IssuerPlan, Market, MarketLayout, MarketShare, Population,
    create_issuer,
};

use crate::generator::Generator;
use crate::load::drive_load;
use crate::measure::Measurements;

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
    let exchange = share.exchange.clone();
    let mut executor = executor::Executor::new(generator, market, &mut share, source, clock);
    let run_load = async {
        let own_load = drive_load(&mut executor, clock, generator.run.options.drain_timeout_s);
        let ((), other_measurements) = tokio::try_join!(own_load, other_load)?;
        let unfinished_count = generator.wait_for_end(executor.unanswered_call_count).await;
        executor.exchange_final_notes().await;
        Ok((other_measurements, unfinished_count))
    };
    let relay_notes = OptionFuture::from(exchange.as_ref().map(|exchange| exchange.relay_notes(generator)));
    let ((other_measurements, unfinished_count), _) = tokio::try_join!(run_load, relay_notes.map(Option::transpose))?;
    let mut measurements = executor.into_measurements().merge(other_measurements);
    if let Some(transport) = share.http_transport.take() {
        transport.stop().await?;
    }
    check::check_purses(generator, market, &share, &mut measurements).await?;
    check::audit_ledgers(generator, market, unfinished_count == 0, &mut measurements).await?;
    Ok(measurements)
}
