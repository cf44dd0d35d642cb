//! What clients do, and the checks on what they get back.

mod account;
mod authority;
mod interventions;
mod market;
mod repeats;
mod sales;
mod streams;
mod swaps;
mod wallet;

use std::cell::Cell;
use std::time::Duration;

pub use account::Account;
use futures::future::{try_join, try_join4, try_join5};
use market::Market;
use rand::Rng;
use streams::Streams;
pub use wallet::Wallet;

use crate::client::Object;
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::Result;

const GATE_CHECK_DURATION: Duration = Duration::from_millis(200);

/// Stalls the disks of all nodes but one for [`GATE_CHECK_DURATION`].
fn stall_quorums(simulation: &Simulation) {
    let cluster = &mut *simulation.cluster.borrow_mut();
    let working_index = cluster.random.random_range(0..cluster.nodes.len());
    for (_, node) in cluster.nodes.iter_mut().enumerate().filter(|(index, _)| *index != working_index) {
        node.disk_stalled_until = cluster.now + GATE_CHECK_DURATION;
    }
}

async fn repeat_at_random_times(simulation: &Simulation, count: usize, operation: impl AsyncFn() -> Result) -> Result {
    let operation = &operation;
    run_concurrently((0..count).map(|_| async move {
        let delay = simulation.random().random_range(Duration::ZERO..simulation.configuration.load_duration);
        simulation.sleep(delay).await;
        operation().await
    }))
    .await
}

/// Two accounts that trade with each other, and a set of message streams.
pub struct Workload<'a> {
    simulation: &'a Simulation,
    administration: Object<'a>,
    market: Market<'a>,
    streams: Streams<'a>,
    /// A session that is never given a reference besides this one, its account's home.
    unprivileged_home: Object<'a>,
}

impl<'a> Workload<'a> {
    pub async fn set_up(simulation: &'a Simulation, administration: Object<'a>, index: usize) -> Result<Self> {
        let create_account = |side| Account::create(simulation, administration, format!("{side}-{index}"));
        let (left, right) = try_join(create_account("left"), create_account("right")).await?;
        let (market, streams) =
            try_join(Market::set_up(simulation, &left, &right), Streams::set_up(simulation, &right)).await?;
        Ok(Self {
            simulation,
            administration,
            market,
            streams,
            unprivileged_home: simulation.open_session(&left.token).await?,
        })
    }

    /// Starts operations at random times of the load phase, and returns when all have ended.
    pub async fn run_load(&self, open_offer_count: &Cell<u64>) -> Result {
        let simulation = self.simulation;
        let swap_burst = async || {
            let swap_count = simulation.random().random_range(1..=3);
            run_concurrently((0..swap_count).map(|_| swaps::run_swap(&self.market, open_offer_count))).await
        };
        try_join5(
            try_join4(
                repeat_at_random_times(simulation, 24, swap_burst),
                repeat_at_random_times(simulation, 3, async || sales::run_sale(&self.market, open_offer_count).await),
                repeat_at_random_times(simulation, 8, async || self.market.run_transfer().await),
                repeat_at_random_times(simulation, 4, async || self.market.run_keyed_transfer().await),
            ),
            repeat_at_random_times(simulation, 30, async || self.streams.send_burst().await),
            repeat_at_random_times(simulation, 2, async || self.intervene().await),
            self.run_audits(),
            repeat_at_random_times(simulation, 4, async || {
                authority::attempt_call(&self.market, self.unprivileged_home).await
            }),
        )
        .await
        .map(drop)
    }

    /// An audit is exact only if every message that crosses its cut counts, so it runs all the time.
    async fn run_audits(&self) -> Result {
        while self.simulation.now() < self.simulation.load_end.get() {
            self.market.audit_ledgers().await?;
            self.simulation.record_coverage("audits under load", 1);
        }
        Ok(())
    }

    pub async fn verify_final_state(&self) -> Result {
        try_join(self.market.verify_purses(), self.streams.verify_delivery()).await.map(drop)
    }

    /// Runs one swap and one burst, and then calls every trader, ledger and checker.
    pub async fn run_probe(&self) -> Result {
        try_join(swaps::run_swap(&self.market, &Cell::new(0)), self.streams.send_burst()).await?;
        self.verify_final_state().await
    }

    /// Like [`Self::run_probe`] with a swap that must be paid, and so waits for no deadline.
    #[cfg(test)]
    pub async fn run_paid_probe(&self) -> Result {
        try_join(swaps::run_paid_swap(&self.market), self.streams.send_burst()).await?;
        self.verify_final_state().await
    }

    #[cfg(test)]
    pub async fn run_one_sided_swap(&self, timeout: std::time::Duration) -> Result {
        swaps::run_one_sided_swap(&self.market, timeout).await
    }

    pub async fn check_output_gate(&self) -> Result {
        self.streams.check_output_gate().await?;
        self.market.check_balance_gate().await
    }
}
