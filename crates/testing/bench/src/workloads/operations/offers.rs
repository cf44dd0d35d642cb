//! Offers that are settled, cancelled or expired at once.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use kenvat_client::Reference;
use kenvat_client::objects::Purse;
use kenvat_interface::{Amount, Outcome, Receipt, Terms};

use super::{Limits, Suite};
use crate::deployment::retry_overloaded;

pub(super) const OPEN_OFFER_TIMEOUT: Duration = Duration::from_secs(3_600);

/// `expected_reason` is that of a refund, or `None` for a payout.
pub(super) fn check_receipt(
    receipt: &Receipt<Purse>,
    expected_units: u64,
    expected_reason: Option<&str>,
) -> Result<()> {
    ensure!(
        (receipt.outcome == Outcome::Paid) == expected_reason.is_none()
            && receipt.reason.as_deref() == expected_reason
            && receipt.amount == Amount::Units(expected_units),
        "got {receipt:?}, expected {expected_units} units and reason {expected_reason:?}"
    );
    Ok(())
}

/// Two purses of different ledgers that trade with each other.
pub(super) struct OfferDesk {
    purses: [Purse; 2],
    agent: Reference,
    next_key: Cell<u64>,
}

impl OfferDesk {
    pub(super) fn new(purses: [Purse; 2], agent: Reference) -> Self {
        Self { purses, agent, next_key: Cell::new(0) }
    }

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
        check_receipt(&retry_overloaded(send_offer).await?, 1, expected_reason)
    }

    pub(super) async fn time_offers(&self, suite: &Suite<'_>, suffix: &str) -> Result<()> {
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
}
