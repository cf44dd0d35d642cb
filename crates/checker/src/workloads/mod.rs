//! The clients of a run. Each loops until the run stops, and then reads its final state.

mod agents;
mod authority;
mod context;
mod counters;
mod crashing_client;
mod market;
mod streams;
mod swaps;

use anyhow::Result;
use futures_util::future::try_join_all;

use self::authority::AuthorityProbes;
pub(crate) use self::context::Context;
use self::counters::SharedCounter;
use self::crashing_client::CrashingClient;
use self::market::Market;
use self::streams::Streams;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    /// Scales the load: each unit adds a shared counter, 4 streams, 2 pairs of traders and an authority probe
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub scale: u16,
    /// The mean delay between two rounds of one client
    #[arg(long, default_value_t = 40)]
    pub delay_ms: u32,
}

pub(crate) struct Workloads {
    counters: Vec<SharedCounter>,
    crashing_clients: Vec<CrashingClient>,
    probes: Vec<AuthorityProbes>,
    streams: Streams,
    market: Market,
}

impl Workloads {
    pub async fn deploy(context: &Context) -> Result<Self> {
        /// Each one has a thread, and makes new connections after every crash.
        const MAX_CRASHING_CLIENT_COUNT: usize = 4;
        let scale = usize::from(context.options.scale);
        let (counters, crashing_clients, probes, streams, market) = tokio::try_join!(
            try_join_all((0..scale).map(|_| SharedCounter::deploy(context))),
            try_join_all(
                (0..scale.min(MAX_CRASHING_CLIENT_COUNT)).map(|index| CrashingClient::deploy(context, index % 2 == 0))
            ),
            try_join_all((0..scale).map(|_| AuthorityProbes::deploy(context))),
            Streams::deploy(context, 2 * scale),
            Market::deploy(context, 2 * scale),
        )?;
        Ok(Self { counters, crashing_clients, probes, streams, market })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        tokio::try_join!(
            try_join_all(self.counters.iter().map(|counter| counter.run_until_stopped(context))),
            try_join_all(self.crashing_clients.iter().map(|client| client.run_until_stopped(context))),
            try_join_all(self.probes.iter().map(|probes| probes.run_until_stopped(context))),
            self.streams.run_until_stopped(context),
            self.market.run_until_stopped(context),
        )?;
        Ok(())
    }
}
