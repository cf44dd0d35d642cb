//! Many honest offers that rest from before the load, and that expire or are cancelled at one instant within it.
//!
//! The market's own traders make them, each for one unit and to an agent of the market, so the final check of every purse
//! also finds a missing refund. A thread and sessions of their own keep them from delaying the measured swaps in the generator.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use kenvat_client::{ClientError, Reference, Status};
use kenvat_interface::{Amount, Outcome, Receipt, Terms};
use kenvat_protocol::HashMap;
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use crate::generator::{Generator, LocalVat, list_sessions};
use crate::load::{RunClock, SECOND_US, get_unix_time_us};
use crate::market::Market;
use crate::measure::{Latencies, Measurements};
use crate::options::{LoadOptions, parse_count};
use crate::side_client::SideClient;

/// Above the keys of the measured offers.
const FIRST_OFFER_KEY: u64 = 1 << 62;
/// How long no offer may end before all count as open.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const CALLS_PER_ROUND: usize = 256;
const DEFAULT_OFFERS_PER_SECOND: usize = 25_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum MassEnd {
    #[default]
    Expire,
    Cancel,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct MassOfferOptions {
    /// Open this many further offers before the load, and end them all at the start of its middle third
    #[arg(long, value_name = "N", value_parser = parse_count(100_000_000))]
    pub mass_offers: Option<usize>,
    /// How those offers end
    #[arg(long, value_name = "END", value_enum, default_value_t, requires = "mass_offers")]
    pub mass_end: MassEnd,
    /// The time for opening them, which their deadline needs in advance [default: 10, and 1 for each 25,000]
    #[arg(long, value_name = "SECONDS", requires = "mass_offers", value_parser = parse_count(86_400))]
    pub mass_setup_s: Option<usize>,
}

/// An offer of one unit. `agent` is an index into the generator's share of the agents.
#[derive(Clone, Copy)]
pub struct MassOffer {
    pub trader: u32,
    pub agent: u32,
    pub issuers: [u32; 2],
}

type OfferResult = (usize, Result<Receipt<Reference>, ClientError>);

/// The part that runs on the side thread.
struct OfferBook {
    traders: HashMap<u32, LocalVat>,
    offers: Vec<MassOffer>,
    /// Several generators can use one purse, so each has its own range of keys.
    first_offer_key: u64,
    /// Swap ids count down from here, so that they differ from the measured swaps' and still take four bytes.
    first_swap_id: u64,
    swap_id_step: u64,
    deadline_us: u64,
    receipts: FuturesUnordered<futures_util::future::BoxFuture<'static, OfferResult>>,
    measurements: Measurements,
}

/// One generator's open offers.
pub struct MassOffers {
    side_client: SideClient,
    book: OfferBook,
    end: MassEnd,
}

impl MassOffers {
    /// Opens `offers`, and delays the start of the load so that their deadline is the start of its disturbed period.
    pub async fn open(
        generator: &Generator,
        market: &Market,
        agents: &[u32],
        offers: Vec<MassOffer>,
        options: &MassOfferOptions,
        load: &LoadOptions,
    ) -> Result<Self> {
        let side_client = SideClient::connect(&generator.run.profile).await?;
        let traders = std::collections::BTreeSet::from_iter(offers.iter().map(|offer| offer.trader));
        let trader_vats = Vec::from_iter(traders.iter().map(|&trader| market.traders[trader as usize].clone()));
        let agent_vats = Vec::from_iter(agents.iter().map(|&agent| market.agents[agent as usize].clone()));
        let local_vats = generator.localize_vats_for(&side_client.client, &trader_vats, &agent_vats).await?;

        let total_count = options.mass_offers.unwrap_or_default();
        let setup_s = options.mass_setup_s.unwrap_or(10 + total_count / DEFAULT_OFFERS_PER_SECOND) as u64;
        let times_us = generator.gather_values("mass offers", get_unix_time_us()).await?;
        let start_us = times_us.into_iter().max().unwrap_or_default() + setup_s * SECOND_US;
        generator.run.earliest_start_us.store(start_us, Ordering::Relaxed);
        let cancel_margin_s =
            if options.mass_end == MassEnd::Cancel { generator.run.options.drain_timeout_s } else { 0 };
        let mut book = OfferBook {
            traders: traders.into_iter().zip(local_vats).collect(),
            offers,
            first_offer_key: FIRST_OFFER_KEY + ((generator.index as u64) << 32),
            first_swap_id: u64::from(u32::MAX) - generator.index as u64,
            swap_id_step: generator.count as u64,
            deadline_us: start_us + load.get_disturbed_period_us().start + u64::from(cancel_margin_s) * SECOND_US,
            receipts: FuturesUnordered::new(),
            measurements: Measurements::default(),
        };
        let open_offers = side_client.spawn_task(async move { book.open_offers(start_us).await.map(|()| book) });
        let bar = generator.run.progress.begin_phase("threads' mass offers opened", 1);
        let book = open_offers.await?;
        bar.inc(1);
        generator.run.progress.finish_phase("threads' mass offers opened");
        Ok(Self { side_client, book, end: options.mass_end })
    }

    /// Ends the offers, and measures the time from the common instant to each refund.
    pub async fn end_offers(self, generator: &Generator, load: &LoadOptions) -> Result<Measurements> {
        let (clock, end_us) = (*generator.run.clock.wait().await, load.get_disturbed_period_us().start);
        let delay_us = clock.start_unix_us.saturating_sub(generator.run.earliest_start_us.load(Ordering::Relaxed));
        ensure!(
            delay_us < SECOND_US / 2,
            "the load started {delay_us} µs after its planned time; raise --mass-setup-s"
        );
        let drain_timeout = Duration::from_secs(generator.run.options.drain_timeout_s.into());
        self.side_client.spawn_task(self.book.end_offers(self.end, clock, end_us, drain_timeout)).await
    }
}

impl OfferBook {
    fn submit_offer(&mut self, index: usize) {
        let MassOffer { trader, agent, issuers } = self.offers[index];
        let (trader, swap_id) = (&self.traders[&trader], self.first_swap_id - index as u64 * self.swap_id_step);
        let terms = Terms::new(1, 1).with_data(&swap_id).with_deadline_us(self.deadline_us);
        let agent = &trader.shared_references[agent as usize];
        let arguments = (self.first_offer_key + index as u64, agent, issuers[0], issuers[1], terms);
        self.receipts.push(trader.reference.call_typed("trade", &arguments).map(move |result| (index, result)).boxed());
    }

    /// Spreads the offers over the first two thirds of the time until `start_us`, and repeats those that overload ends.
    async fn open_offers(&mut self, start_us: u64) -> Result<()> {
        let (first_time_us, mut next_index) = (get_unix_time_us(), 0);
        let duration_us = (start_us.saturating_sub(first_time_us) * 2 / 3).max(1);
        let (mut ended_indexes, mut last_submission_us) = (Vec::new(), first_time_us);
        loop {
            while let Some(Some((index, result))) = unconstrained(self.receipts.next()).now_or_never() {
                let is_overload = match &result {
                    Ok(receipt) => receipt.reason.as_ref().is_some_and(|reason| reason.starts_with("declined")),
                    Err(error) => error.status() == Some(Status::Overloaded),
                };
                ensure!(is_overload, "a mass offer ended before the load: {result:?}");
                ended_indexes.push(index);
            }
            let now_us = get_unix_time_us();
            let open_count = self.receipts.len();
            ensure!(
                now_us < start_us,
                "only {open_count} of {} offers are open in time; raise --mass-setup-s",
                self.offers.len()
            );
            let due_count =
                (self.offers.len() as u64 * (now_us - first_time_us).min(duration_us) / duration_us) as usize;
            let repeated_indexes = ended_indexes.split_off(ended_indexes.len().saturating_sub(CALLS_PER_ROUND));
            self.measurements.add_count("mass_repeated_offer_count", repeated_indexes.len() as u64);
            for index in repeated_indexes.into_iter().chain(std::mem::replace(&mut next_index, due_count)..due_count) {
                self.submit_offer(index);
                last_submission_us = now_us;
            }
            if open_count == self.offers.len() && now_us - last_submission_us >= QUIET_PERIOD.as_micros() as u64 {
                self.measurements.add_count("mass_offer_count", open_count as u64);
                return Ok(());
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    async fn end_offers(
        mut self,
        end: MassEnd,
        clock: RunClock,
        end_us: u64,
        drain_timeout: Duration,
    ) -> Result<Measurements> {
        clock.sleep_until(end_us).await;
        let (mut latencies, expected_reason) = (Latencies::default(), ["expired", "cancelled"][end as usize]);
        let collect_receipts = async {
            while let Some((_, result)) = unconstrained(self.receipts.next()).await {
                latencies.record_latency(clock.get_time_us() - end_us, 1);
                if !matches!(&result, Ok(Receipt { outcome: Outcome::Refunded, amount: Amount::Units(1), reason: Some(reason), .. }) if reason == expected_reason)
                {
                    self.measurements.record_violation(format!("a mass offer was not {expected_reason}: {result:?}"));
                }
            }
        };
        let cancelled_offers = if end == MassEnd::Cancel { &self.offers[..] } else { &[] };
        let finish_offers = async {
            tokio::join!(cancel_offers(&self.traders, cancelled_offers, self.first_offer_key), collect_receipts).0
        };
        if let Ok(refused_count) = timeout(drain_timeout, finish_offers).await {
            self.measurements.add_count("mass_refused_cancel_count", refused_count?);
        }
        self.measurements.add_count("mass_unfinished_count", self.receipts.len() as u64);
        self.measurements.distributions.insert("mass_refund".into(), latencies);
        for session in list_sessions(self.traders.values()) {
            session.close().await?;
        }
        Ok(self.measurements)
    }
}

/// Sends all cancels without waiting for replies, and repeats the refused ones. Returns the number of refusals.
async fn cancel_offers(traders: &HashMap<u32, LocalVat>, offers: &[MassOffer], first_offer_key: u64) -> Result<u64> {
    let (mut indexes, mut refused_count) = (Vec::from_iter(0..offers.len()), 0);
    while !indexes.is_empty() {
        let mut replies = Vec::with_capacity(indexes.len());
        for round_indexes in std::mem::take(&mut indexes).chunks(CALLS_PER_ROUND) {
            replies.extend(round_indexes.iter().map(|&index| {
                let MassOffer { trader, issuers, .. } = offers[index];
                let arguments = (issuers[0], first_offer_key + index as u64);
                (index, traders[&trader].reference.call_typed::<()>("cancel_offer", &arguments))
            }));
            tokio::task::yield_now().await;
        }
        for (index, reply) in replies {
            match reply.await {
                Err(error) if error.status() == Some(Status::Overloaded) => indexes.push(index),
                result => result?,
            }
        }
        refused_count += indexes.len() as u64;
        sleep(RETRY_DELAY).await;
    }
    Ok(refused_count)
}
