//! The clients of a run. Each loops until the run stops, and then reads its final state.

mod added_shards;
mod admin_token;
mod agents;
mod authority;
mod contention;
mod context;
mod counters;
mod coverage;
mod crashing_client;
mod heaps;
mod hostile;
mod large_replies;
mod market;
mod overload;
mod probes;
mod programs;
mod repeats;
mod reporting;
mod rings;
mod sales;
mod streams;
mod swaps;
mod upgrades;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::try_join_all;

pub(crate) use self::admin_token::repeat_admin_token_rotations;
use self::authority::AuthorityProbes;
use self::contention::ContendedPurses;
pub(crate) use self::context::Context;
use self::counters::SharedCounter;
use self::crashing_client::CrashingClient;
use self::heaps::ChecksummedHeap;
use self::hostile::HostileAccount;
use self::large_replies::LargeReplies;
use self::market::Market;
use self::overload::OverloadedCounter;
use self::reporting::FeedReader;
pub(crate) use self::reporting::encode_settlement;
use self::sales::Sales;
use self::streams::Streams;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    /// Scales the load: each unit adds a shared counter, 4 streams, 2 pairs of traders and an authority probe
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub scale: u16,
    /// How many random ledger programs run at once
    #[arg(long = "programs", default_value_t = 16)]
    pub program_count: u16,
    /// The mean delay between two rounds of one client
    #[arg(long, default_value_t = 40)]
    pub delay_ms: u32,
}

pub(crate) struct Workloads {
    counters: Vec<SharedCounter>,
    crashing_clients: Vec<CrashingClient>,
    heaps: Vec<ChecksummedHeap>,
    overloaded_counters: Vec<OverloadedCounter>,
    probes: Vec<AuthorityProbes>,
    streams: Streams,
    market: Market,
    contended_purses: ContendedPurses,
    sales: Sales,
    large_replies: LargeReplies,
    hostile_account: HostileAccount,
}

impl Workloads {
    pub async fn deploy(context: &Context) -> Result<Self> {
        /// Each one has a thread, and makes new connections after every crash.
        const MAX_CRASHING_CLIENT_COUNT: usize = 4;
        /// Half of them have heaps of over 8 MiB. Half as many again are upgraded and suspended.
        const MAX_HEAP_COUNT: usize = 8;
        const MAX_OVERLOADED_COUNTER_COUNT: usize = 3;
        let scale = usize::from(context.options.scale);
        let counter_modules =
            std::iter::repeat_n(kenvat_modules::COUNTER, scale).chain([kenvat_modules::TYPESCRIPT_COUNTER]);
        let heap_count = scale.min(MAX_HEAP_COUNT);
        let deploy_heap = |index: usize| match index.checked_sub(heap_count) {
            None => ChecksummedHeap::deploy(context, index.is_multiple_of(2), false),
            // Upgrading a large heap takes seconds, so only the second of these has one.
            Some(index) => ChecksummedHeap::deploy(context, index == 1, true),
        };
        let (counters, crashing_clients, heaps, overloaded_counters, probes, streams, market) = tokio::try_join!(
            try_join_all(counter_modules.map(|module| SharedCounter::deploy(context, module))),
            try_join_all(
                (0..scale.min(MAX_CRASHING_CLIENT_COUNT)).map(|index| CrashingClient::deploy(context, index % 2 == 0))
            ),
            try_join_all((0..heap_count + heap_count.div_ceil(2)).map(deploy_heap)),
            try_join_all(
                (0..scale.min(MAX_OVERLOADED_COUNTER_COUNT))
                    .map(|index| OverloadedCounter::deploy(context, index % 2 == 1))
            ),
            try_join_all((0..scale).map(|_| AuthorityProbes::deploy(context))),
            Streams::deploy(context, 2 * scale),
            Market::deploy(context, 2 * scale),
        )?;
        let hostile_account = HostileAccount::deploy(context, &market).await?;
        let large_replies = LargeReplies::deploy(context).await?;
        Ok(Self {
            counters,
            crashing_clients,
            heaps,
            overloaded_counters,
            probes,
            streams,
            market,
            contended_purses: ContendedPurses::deploy(context).await?,
            sales: Sales::deploy(context).await?,
            large_replies,
            hostile_account,
        })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut feed_reader = FeedReader::default();
        tokio::try_join!(
            try_join_all(self.counters.iter().map(|counter| counter.run_until_stopped(context))),
            try_join_all(self.crashing_clients.iter().map(|client| client.run_until_stopped(context))),
            try_join_all(self.heaps.iter().map(|heap| heap.run_until_stopped(context))),
            try_join_all(self.overloaded_counters.iter().map(|counter| counter.run_until_stopped(context))),
            try_join_all(self.probes.iter().map(|probes| probes.run_until_stopped(context))),
            self.streams.run_until_stopped(context),
            self.market.run_until_stopped(context),
            self.contended_purses.run_until_stopped(context),
            self.sales.run_until_stopped(context),
            try_join_all((0..context.options.program_count).map(|_| programs::run_until_stopped(context))),
            feed_reader.run_until_stopped(context),
            reporting::compare_usage_until_stopped(context),
            self.hostile_account.run_until_stopped(context),
            added_shards::run_until_stopped(context),
            self.large_replies.run_until_stopped(context),
            coverage::record_node_metrics(context).map(Ok),
        )?;
        feed_reader.read_to_end(context).await
    }
}
