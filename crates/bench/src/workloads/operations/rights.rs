//! Operations of ledgers and escrows.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use kenvat_client::objects::{Purse, audit_ledger};
use kenvat_client::{Reference, Status};
use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{Amount, AuditReport, Outcome, Receipt, Terms};

use super::{Limits, Suite};
use crate::deployment::retry_overloaded;
use crate::generator::{map_concurrently, spawn_vats};
use crate::market::{IssuerKind, IssuerPlan, create_issuer};

const INITIAL_UNITS: u64 = 1 << 40;
const BULK_CALL_COUNT: usize = 2_048;
const OPEN_OFFER_TIMEOUT: Duration = Duration::from_secs(3_600);

async fn create_treasury(suite: &Suite<'_>, kind: IssuerKind, has_policy: bool) -> Result<Purse> {
    let treasury = create_issuer(
        suite.home,
        suite.issuer_count.replace(suite.issuer_count.get() + 1),
        IssuerPlan { kind, has_policy },
    )
    .await?;
    Ok(Purse(treasury))
}

async fn transfer_amount(source: &Purse, destination: &Purse, amount: impl Into<Amount>) -> Result<()> {
    let amount = amount.into();
    retry_overloaded(|| source.transfer(destination, &amount, None)).await
}

async fn check_balance(purse: &Purse, expected_count: u64) -> Result<()> {
    let count = retry_overloaded(|| purse.get_balance()).await?.count();
    ensure!(count == expected_count, "the balance is {count}, expected {expected_count}");
    Ok(())
}

async fn run_audit(ledger: &Reference) -> Result<AuditReport> {
    let report = retry_overloaded(|| audit_ledger(ledger)).await?;
    ensure!(report.is_balanced, "the audit found {report:?}");
    Ok(report)
}

/// Times a transfer, a balance read and an audit. `suffix` says what is special about the ledger.
async fn time_fungible_ledger(suite: &Suite<'_>, treasury: &Purse, suffix: &str) -> Result<()> {
    let (payee, paid_count) = (treasury.withdraw(&Amount::Units(0)).await?, Cell::new(0));
    let transfer = async |_| transfer_amount(treasury, &payee, 1).await.map(|()| paid_count.update(|count| count + 1));
    suite.time_operation(&format!("transfer{suffix}"), Limits::SMALL, transfer).await?;
    suite
        .time_operation(&format!("balance{suffix}"), Limits::SMALL, async |_| {
            check_balance(&payee, paid_count.get()).await
        })
        .await?;
    let (ledger, limits) = (treasury.get_ledger().await?, Limits { concurrency: 1, ..Limits::LARGE });
    suite.time_operation(&format!("audit{suffix}"), limits, async |_| run_audit(&ledger.0).await.map(drop)).await
}

pub(super) async fn time_transfers(suite: &Suite<'_>) -> Result<()> {
    let treasury = create_treasury(suite, IssuerKind::Fungible, false).await?;
    let create_purse = async |_| Ok(retry_overloaded(|| treasury.withdraw(&Amount::Units(1))).await?.0.release()?);
    suite
        .time_once("create_many_purses", map_concurrently(0..suite.options.large_count, BULK_CALL_COUNT, create_purse))
        .await?;
    time_fungible_ledger(suite, &treasury, "_among_many_purses").await?;
    time_fungible_ledger(suite, &create_treasury(suite, IssuerKind::Fungible, false).await?, "").await?;
    time_fungible_ledger(suite, &create_treasury(suite, IssuerKind::Fungible, true).await?, "_with_policy").await
}

/// Returns the items with the given numbers. Their ids are scattered, so that no purse can store them as ranges.
fn create_items(numbers: impl Iterator<Item = u64>) -> Amount {
    Amount::from_items(numbers.map(|number| number.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

/// Times moving `bundle_size` items out of a purse of `item_count` and back, which is two transfers.
async fn time_item_transfers(suite: &Suite<'_>, name: &str, item_count: usize, bundle_size: usize) -> Result<Purse> {
    let treasury = create_treasury(suite, IssuerKind::NonFungible, false).await?;
    let (owner, payee) = tokio::try_join!(treasury.withdraw(&Amount::from([])), treasury.withdraw(&Amount::from([])))?;
    let create_bundle = |start: usize, size: usize| create_items(start as u64..item_count.min(start + size) as u64);
    let fill_purse = async |start| transfer_amount(&treasury, &owner, create_bundle(start, MAX_ITEM_COUNT)).await;
    map_concurrently((0..item_count).step_by(MAX_ITEM_COUNT), Limits::LARGE.concurrency, fill_purse).await?;

    let free_bundles = RefCell::new(VecDeque::from_iter((0..item_count).step_by(bundle_size)));
    let limits = Limits { concurrency: Limits::SMALL.concurrency.min(free_bundles.borrow().len()), ..Limits::SMALL };
    let move_bundle = async |_| {
        let start = free_bundles.borrow_mut().pop_front().expect("there is a bundle for each concurrent call");
        transfer_amount(&owner, &payee, create_bundle(start, bundle_size)).await?;
        transfer_amount(&payee, &owner, create_bundle(start, bundle_size)).await?;
        free_bundles.borrow_mut().push_back(start);
        Ok(())
    };
    suite.time_operation(name, limits, move_bundle).await?;
    Ok(owner)
}

pub(super) async fn time_items(suite: &Suite<'_>) -> Result<()> {
    let purse = time_item_transfers(suite, "item_round_trip", MAX_ITEM_COUNT, 1).await?;
    suite
        .time_operation("balance_of_4096_items", Limits::LARGE, async |_| {
            check_balance(&purse, MAX_ITEM_COUNT as u64).await
        })
        .await?;
    time_item_transfers(suite, "item_round_trip_among_many_items", suite.options.large_count, 1).await?;
    time_item_transfers(suite, "round_trip_of_4096_items", Limits::LARGE.concurrency * MAX_ITEM_COUNT, MAX_ITEM_COUNT)
        .await?;
    Ok(())
}

/// Two purses of different ledgers that trade with each other.
struct OfferDesk {
    purses: [Purse; 2],
    agent: Reference,
    next_key: Cell<u64>,
}

impl OfferDesk {
    fn allocate_key(&self) -> u64 {
        self.next_key.replace(self.next_key.get() + 1)
    }

    /// Sends one side's offer, and its cancel if that is the `expected_reason` for a refund. Checks the receipt.
    async fn run_offer(
        &self,
        side_index: usize,
        key: u64,
        timeout: Duration,
        expected_reason: Option<&str>,
    ) -> Result<()> {
        let (source, destination) = (&self.purses[side_index], &self.purses[1 - side_index]);
        let terms = Terms::new(1, 1).with_data(&key).with_timeout(timeout);
        let send_offer = || {
            let receipt = source.make_offer(key, &self.agent, destination, &terms);
            let cancel = (expected_reason == Some("cancelled")).then(|| source.cancel_offer(key));
            async {
                futures_util::future::OptionFuture::from(cancel).await.transpose()?;
                receipt.await
            }
        };
        let receipt: Receipt<Purse> = retry_overloaded(send_offer).await?;
        let is_paid = receipt.outcome == Outcome::Paid;
        ensure!(
            is_paid == expected_reason.is_none() && receipt.reason.as_deref() == expected_reason,
            "unexpected {receipt:?}"
        );
        Ok(())
    }

    async fn time_offers(&self, suite: &Suite<'_>, suffix: &str) -> Result<()> {
        let settle = async |_| {
            let key = self.allocate_key();
            let run_side = |side_index| self.run_offer(side_index, key, OPEN_OFFER_TIMEOUT, None);
            tokio::try_join!(run_side(0), run_side(1)).map(drop)
        };
        suite.time_operation(&format!("settle{suffix}"), Limits::SMALL, settle).await?;
        let cancel = async |_| self.run_offer(0, self.allocate_key(), OPEN_OFFER_TIMEOUT, Some("cancelled")).await;
        suite.time_operation(&format!("cancel{suffix}"), Limits::SMALL, cancel).await?;
        let expire = async |_| self.run_offer(0, self.allocate_key(), Duration::from_millis(1), Some("expired")).await;
        suite.time_operation(&format!("expire{suffix}"), Limits::SMALL, expire).await
    }

    /// Leaves `offer_count` offers open with `idle_agent`, which never decides.
    async fn open_offers(&self, idle_agent: &Reference, offer_count: usize) -> Result<()> {
        let ([source, destination], terms) = (&self.purses, Terms::new(1, 1).with_timeout(OPEN_OFFER_TIMEOUT));
        let mut open_count = 0;
        while open_count < offer_count {
            let send_offer = |_| source.make_offer(self.allocate_key(), idle_agent, destination, &terms);
            let receipts = Vec::from_iter((0..BULK_CALL_COUNT.min(offer_count - open_count)).map(send_offer));
            // Calls keep their order, so after this reply every refusal has arrived.
            retry_overloaded(|| source.get_balance()).await?;
            for receipt in receipts {
                match tokio::task::unconstrained(receipt).now_or_never() {
                    None => open_count += 1,
                    Some(Err(error)) if error.status() == Some(Status::Overloaded) => {}
                    Some(result) => anyhow::bail!("offer {open_count} ended with {result:?}"),
                }
            }
        }
        Ok(())
    }
}

pub(super) async fn time_offers(suite: &Suite<'_>) -> Result<()> {
    let create_purse = async || {
        anyhow::Ok(
            create_treasury(suite, IssuerKind::Fungible, false).await?.withdraw(&Amount::Units(INITIAL_UNITS)).await?,
        )
    };
    let agent = spawn_vats(suite.home, kenvat_modules::SWAP_AGENT, [None]).await?.remove(0);
    let idle_agent =
        spawn_vats(suite.home, kenvat_modules::SEQUENCE_CHECKER, [Some(agent.vat().shard())]).await?.remove(0);
    let desk = OfferDesk { purses: [create_purse().await?, create_purse().await?], agent, next_key: Cell::new(0) };
    desk.time_offers(suite, "").await?;
    let offer_count = suite.options.open_offers;
    suite.time_once("open_many_offers", desk.open_offers(&idle_agent, offer_count)).await?;
    desk.time_offers(suite, "_among_many_offers").await?;
    let hold_count = run_audit(&desk.purses[0].get_ledger().await?.0).await?.hold_count;
    ensure!(hold_count == offer_count as u64, "the ledger has {hold_count} holds, expected {offer_count}");
    suite.measurements.borrow_mut().add_count("open_offer_count", hold_count);
    Ok(())
}
