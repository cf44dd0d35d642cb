//! One ledger with many purses, and one escrow with many open offers from them.
//!
//! Operations are timed before and after the two grow. Both are then upgraded, every node is killed, every offer is
//! ended, and every purse is compared with what its receipts imply.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use kenvat_client::objects::{Administration, Purse};
use kenvat_client::{ClientError, Reference, Status};
use kenvat_interface::{Amount, Receipt, Terms};

use super::Suite;
use super::offers::{OPEN_OFFER_TIMEOUT, OfferDesk, check_receipt};
use super::rights::{check_balance, create_treasury, run_audit, time_fungible_ledger};
use crate::deployment::retry_overloaded;
use crate::generator::{map_concurrently, spawn_vats};
use crate::market::IssuerKind;

const BULK_CALL_COUNT: usize = 4_096;
/// They share one shard, and so one escrow. One agent would exceed its heap quota.
const AGENT_COUNT: usize = 16;
const DESK_UNITS: u64 = 1 << 40;

/// The report's count of the offers that were meant to stay open, with their repeats. Each is also in one count below.
const SENT_COUNT_NAME: &str = "sent_offer_count";
/// The call failed with `Overloaded`, before any hold.
const REFUSED_COUNT_NAME: &str = "refused_offer_count";
/// The escrow refunded the offer because of overload.
const DECLINED_COUNT_NAME: &str = "declined_offer_count";
/// Indexed by [`Ending`].
const ENDING_COUNT_NAMES: [&str; 3] = ["paid_offer_count", "cancelled_offer_count", "expired_offer_count"];

type PendingReceipt = LocalBoxFuture<'static, Result<Receipt<Purse>, ClientError>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Settled,
    Cancelled,
    Expired,
}

/// Everything about an open offer follows from its number, which is also its key, its swap id and its purse's index.
#[derive(Clone, Copy)]
struct PlannedOffer(u64);

impl PlannedOffer {
    fn get_ending(self) -> Ending {
        [Ending::Settled, Ending::Cancelled, Ending::Expired][self.0 as usize % 3]
    }

    /// Returns the units that the offer gives and wants.
    fn get_amounts(self) -> (u64, u64) {
        (1 + self.0 % 97, 1 + self.0 % 89)
    }
}

/// The escrow declines an offer to a congested agent.
fn is_declined_for_overload(receipt: &Receipt<Purse>) -> bool {
    receipt.reason.as_deref().is_some_and(|reason| reason.starts_with("declined") && reason.contains("overloaded"))
}

fn get_initial_units(purse_index: usize) -> u64 {
    100 + purse_index as u64
}

struct LargeMarket<'a> {
    suite: &'a Suite<'a>,
    purses: Vec<Purse>,
    agents: Vec<Reference>,
    /// In the small ledger, it receives the payouts of the open offers.
    payee: Purse,
    /// The purses of the other side of every settlement, in the large and in the small ledger.
    counterparty: [Purse; 2],
    expiry_time: SystemTime,
}

impl LargeMarket<'_> {
    fn get_agent(&self, offer: PlannedOffer) -> &Reference {
        &self.agents[offer.0 as usize % AGENT_COUNT]
    }

    fn count_offer(&self, count_name: &str) {
        self.suite.measurements.borrow_mut().add_count(count_name, 1);
    }

    /// Also adds the counts that are zero to the report.
    fn check_offer_counts(&self) -> Result<()> {
        let counts = &mut self.suite.measurements.borrow_mut().counts;
        let mut get_count = |name: &str| *counts.entry(name.to_owned()).or_default();
        let names = ENDING_COUNT_NAMES.into_iter().chain([REFUSED_COUNT_NAME, DECLINED_COUNT_NAME]);
        let (sent_count, ended_count) = (get_count(SENT_COUNT_NAME), names.map(get_count).sum::<u64>());
        ensure!(ended_count == sent_count, "{ended_count} of {sent_count} offers have ended: {counts:?}");
        Ok(())
    }

    fn send_offer(&self, offer: PlannedOffer) -> PendingReceipt {
        self.count_offer(SENT_COUNT_NAME);
        let (give, want) = offer.get_amounts();
        let mut terms = Terms::new(give, want).with_data(&offer.0).with_timeout(OPEN_OFFER_TIMEOUT);
        if offer.get_ending() == Ending::Expired {
            terms.deadline_us = self.expiry_time.duration_since(UNIX_EPOCH).ok().map(|time| time.as_micros() as u64);
        }
        self.purses[offer.0 as usize].make_offer(offer.0, self.get_agent(offer), &self.payee, &terms).boxed_local()
    }

    async fn open_offers(&self) -> Result<Vec<(PlannedOffer, PendingReceipt)>> {
        let mut unsent_offers = Vec::from_iter((0..self.suite.options.open_offers as u64).rev().map(PlannedOffer));
        let mut open_offers = Vec::with_capacity(unsent_offers.len());
        let mut are_agents_suspended = self.suite.options.suspend_agents && !unsent_offers.is_empty();
        if are_agents_suspended {
            self.set_agents_suspended(true).await?;
        }
        // They wait for the next pass, because suspended agents would have them declined forever.
        let mut refused_offers = Vec::new();
        while !unsent_offers.is_empty() {
            let offers = unsent_offers.split_off(unsent_offers.len().saturating_sub(BULK_CALL_COUNT));
            let mut batch = Vec::from_iter(offers.iter().rev().map(|&offer| (offer, self.send_offer(offer))));
            // Calls keep their order, so after this reply every refusal of the ledger has arrived.
            retry_overloaded(|| self.purses[0].get_id()).await?;
            refused_offers.extend(self.remove_refused_offers(&mut batch)?);
            open_offers.extend(batch);
            if unsent_offers.is_empty() {
                self.wait_for_escrow().await?;
                unsent_offers = self.remove_refused_offers(&mut open_offers)?;
                unsent_offers.append(&mut refused_offers);
                if are_agents_suspended || !unsent_offers.is_empty() {
                    // Before the repeats, each offer has either a hold or a receipt.
                    self.check_hold_count(open_offers.len()).await?;
                }
                if std::mem::take(&mut are_agents_suspended) {
                    self.set_agents_suspended(false).await?;
                }
            }
        }
        Ok(open_offers)
    }

    async fn open_administration(&self) -> Result<Administration> {
        let generator = self.suite.generator;
        Ok(Administration(generator.client.open_session(&generator.run.admin_token).await?.root()))
    }

    async fn set_agents_suspended(&self, is_suspended: bool) -> Result<()> {
        let administration = self.open_administration().await?;
        for vat in self.agents.iter().map(|agent| agent.vat().0) {
            if is_suspended {
                retry_overloaded(|| administration.suspend_vat(vat)).await?;
            } else {
                retry_overloaded(|| administration.resume_vat(vat)).await?;
            }
        }
        Ok(administration.0.session().close().await?)
    }

    /// An offer past its deadline is refunded on arrival, behind every earlier offer that the escrow has declined.
    async fn wait_for_escrow(&self) -> Result<()> {
        let terms = Terms::new(0, 0).with_deadline_us(1);
        let send_offer = || self.purses[0].make_offer(u64::MAX, &self.agents[0], &self.payee, &terms);
        check_receipt(&retry_overloaded(send_offer).await?, 0, Some("expired"))
    }

    /// Removes and returns the offers that overload has ended. Fails if any other has ended.
    fn remove_refused_offers(&self, offers: &mut Vec<(PlannedOffer, PendingReceipt)>) -> Result<Vec<PlannedOffer>> {
        let (mut refused_offers, mut declined_numbers) = (Vec::new(), BTreeMap::<_, Vec<u64>>::new());
        for (offer, mut receipt) in std::mem::take(offers) {
            match tokio::task::unconstrained(&mut receipt).now_or_never() {
                None => offers.push((offer, receipt)),
                Some(Err(error)) if error.status() == Some(Status::Overloaded) => {
                    self.count_offer(REFUSED_COUNT_NAME);
                    refused_offers.push(offer);
                }
                Some(Ok(receipt)) if is_declined_for_overload(&receipt) => {
                    check_receipt(&receipt, offer.get_amounts().0, receipt.reason.as_deref())?;
                    self.count_offer(DECLINED_COUNT_NAME);
                    declined_numbers.entry(receipt.reason.unwrap_or_default()).or_default().push(offer.0);
                    refused_offers.push(offer);
                }
                Some(result) => bail!("offer {} ended with {result:?}", offer.0),
            }
        }
        for (reason, numbers) in declined_numbers {
            let (count, first, last) = (numbers.len(), numbers[0], numbers[numbers.len() - 1]);
            let line = format!("{count} offers from number {first} to {last} were refunded: {reason:?}");
            self.suite.generator.run.progress.print_line(line);
        }
        Ok(refused_offers)
    }

    async fn check_hold_count(&self, expected_count: usize) -> Result<()> {
        let count = run_audit(&retry_overloaded(|| self.purses[0].get_ledger()).await?.0).await?.hold_count;
        ensure!(
            expected_count == 0 || SystemTime::now() < self.expiry_time,
            "offers expired before all were counted; raise --expiry-s {}",
            self.suite.options.expiry_s
        );
        ensure!(count == expected_count as u64, "the ledger has {count} holds, expected {expected_count}");
        Ok(())
    }

    /// Does nothing on a cluster that others use.
    async fn restart_nodes(&self) -> Result<()> {
        let (suite, generator) = (self.suite, self.suite.generator);
        if generator.run.get_local_cluster().is_err() {
            return Ok(());
        }
        let administration = self.open_administration().await?;
        let escrow = administration.get_escrow(self.agents[0].vat().shard().0).await?;
        let restart_and_call = async {
            suite.restart_nodes()?;
            Ok(tokio::try_join!(self.purses[0].get_id(), escrow.inspection.get_usage(0))?)
        };
        suite.time_once("restart_large_ledger_and_escrow", restart_and_call).await?;
        Ok(administration.0.session().close().await?)
    }

    async fn end_offer(&self, offer: PlannedOffer, receipt: PendingReceipt) -> Result<()> {
        let (give, want) = offer.get_amounts();
        match offer.get_ending() {
            Ending::Settled => {
                let terms = Terms::new(want, give).with_data(&offer.0).with_timeout(OPEN_OFFER_TIMEOUT);
                let [destination, source] = &self.counterparty;
                let send_offer = || source.make_offer(offer.0, self.get_agent(offer), destination, &terms);
                let mut other_receipt = retry_overloaded(send_offer).await?;
                while is_declined_for_overload(&other_receipt) {
                    other_receipt = retry_overloaded(send_offer).await?;
                }
                check_receipt(&other_receipt, give, None)?;
                check_receipt(&receipt.await?, want, None)
            }
            Ending::Cancelled => {
                retry_overloaded(|| self.purses[offer.0 as usize].cancel_offer(offer.0)).await?;
                check_receipt(&receipt.await?, give, Some("cancelled"))
            }
            Ending::Expired => check_receipt(&receipt.await?, give, Some("expired")),
        }
    }

    async fn end_offers(&self, mut open_offers: Vec<(PlannedOffer, PendingReceipt)>) -> Result<()> {
        for (name, ending) in [
            ("settle_open_offers", Ending::Settled),
            ("cancel_open_offers", Ending::Cancelled),
            ("expire_open_offers", Ending::Expired),
        ] {
            if ending == Ending::Expired {
                tokio::time::sleep(self.expiry_time.duration_since(SystemTime::now()).unwrap_or_default()).await;
            }
            let offers = open_offers.extract_if(.., |(offer, _)| offer.get_ending() == ending);
            let end_offer = async |(offer, receipt)| {
                self.end_offer(offer, receipt).await.map(|()| self.count_offer(ENDING_COUNT_NAMES[ending as usize]))
            };
            self.suite.time_once(name, map_concurrently(offers, BULK_CALL_COUNT, end_offer)).await?;
        }
        self.check_offer_counts()
    }

    async fn check_purses(&self) -> Result<()> {
        let get_settled_amounts = |index: usize| match PlannedOffer(index as u64) {
            offer if index < self.suite.options.open_offers && offer.get_ending() == Ending::Settled => {
                offer.get_amounts()
            }
            _ => (0, 0),
        };
        let check_purse =
            async |(index, purse)| check_balance(purse, get_initial_units(index) - get_settled_amounts(index).0).await;
        map_concurrently(self.purses.iter().enumerate(), BULK_CALL_COUNT, check_purse).await?;
        let settled_amounts = (0..self.purses.len()).map(get_settled_amounts);
        let (given, received) = settled_amounts.fold((0, 0), |sums, (give, want)| (sums.0 + give, sums.1 + want));
        check_balance(&self.payee, received).await?;
        check_balance(&self.counterparty[0], DESK_UNITS + given).await?;
        check_balance(&self.counterparty[1], DESK_UNITS - received).await?;
        self.check_hold_count(0).await
    }
}

async fn create_desk_purses(treasuries: &[Purse; 2]) -> Result<[Purse; 2]> {
    let [first, second] = treasuries.each_ref().map(|treasury| treasury.withdraw(&Amount::Units(DESK_UNITS)));
    Ok([first.await?, second.await?])
}

pub(super) async fn time_large_ledger(suite: &Suite<'_>) -> Result<()> {
    let (purse_count, offer_count) =
        (suite.options.large_count.max(suite.options.open_offers), suite.options.open_offers);
    let create_ledger = || create_treasury(suite, IssuerKind::Fungible, false);
    let treasuries = [create_ledger().await?, create_ledger().await?];
    let agent = spawn_vats(suite.home, kenvat_modules::SWAP_AGENT, [None]).await?.remove(0);
    let agents = spawn_vats(suite.home, kenvat_modules::SWAP_AGENT, [Some(agent.vat().shard()); AGENT_COUNT]).await?;
    let desk = OfferDesk::new(create_desk_purses(&treasuries).await?, agent);
    time_fungible_ledger(suite, &treasuries[0], "").await?;
    desk.time_offers(suite, "").await?;

    let create_purse =
        async |index| retry_overloaded(|| treasuries[0].withdraw(&get_initial_units(index).into())).await;
    let purses =
        suite.time_once("create_many_purses", map_concurrently(0..purse_count, BULK_CALL_COUNT, create_purse)).await?;
    time_fungible_ledger(suite, &treasuries[0], "_among_many_purses").await?;

    let (payee, counterparty) =
        (treasuries[1].withdraw(&Amount::Units(0)).await?, create_desk_purses(&treasuries).await?);
    let expiry_time = SystemTime::now() + Duration::from_secs(suite.options.expiry_s.into());
    let market = LargeMarket { suite, purses, agents, payee, counterparty, expiry_time };
    let open_offers = suite.time_once("open_many_offers", market.open_offers()).await?;
    market.check_hold_count(offer_count).await?;
    desk.time_offers(suite, "_among_many_offers").await?;

    market.restart_nodes().await?;
    market.end_offers(open_offers).await?;
    suite.time_once("check_all_purses", market.check_purses()).await?;
    for (name, count) in [("open_offer_count", offer_count), ("checked_purse_count", purse_count)] {
        suite.measurements.borrow_mut().add_count(name, count as u64);
    }
    Ok(())
}
