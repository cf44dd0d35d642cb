//! Transfers, balances and audits.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use anyhow::{Result, ensure};
use kenvat_client::Reference;
use kenvat_client::objects::{Purse, audit_ledger};
use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{Amount, AuditReport};

use super::{Limits, Suite};
use crate::deployment::retry_overloaded;
use crate::generator::map_concurrently;
use crate::market::{IssuerKind, IssuerPlan, create_issuer};

pub(super) async fn create_treasury(suite: &Suite<'_>, kind: IssuerKind, has_policy: bool) -> Result<Purse> {
    let treasury = create_issuer(
        suite.home,
        suite.issuer_count.replace(suite.issuer_count.get() + 1),
        IssuerPlan { kind, has_policy, partition_count: 1 },
    )
    .await?;
    Ok(Purse(treasury))
}

async fn transfer_amount(source: &Purse, destination: &Purse, amount: impl Into<Amount>) -> Result<()> {
    let amount = amount.into();
    retry_overloaded(|| source.transfer(destination, &amount, None)).await
}

pub(super) async fn check_balance(purse: &Purse, expected_count: u64) -> Result<()> {
    let count = retry_overloaded(|| purse.get_balance()).await?.count();
    ensure!(count == expected_count, "the balance is {count}, expected {expected_count}");
    Ok(())
}

pub(super) async fn run_audit(ledger: &Reference) -> Result<AuditReport> {
    let report = retry_overloaded(|| audit_ledger(ledger)).await?;
    ensure!(report.is_balanced, "the audit found {report:?}");
    Ok(report)
}

/// Times a transfer, a balance read and an audit. `suffix` says what is special about the ledger.
pub(super) async fn time_fungible_ledger(suite: &Suite<'_>, treasury: &Purse, suffix: &str) -> Result<()> {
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

pub(super) async fn time_policy(suite: &Suite<'_>) -> Result<()> {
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
