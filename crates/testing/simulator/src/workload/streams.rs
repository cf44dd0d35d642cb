//! Streams of numbered messages between every pair of sequence checkers.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join_all;
use kenvat_interface::Decode;
use rand::Rng;

use super::account::Account;
use super::{GATE_CHECK_DURATION, stall_quorums};
use crate::client::Object;
use crate::configuration::RandomChoices;
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::{Result, ensure};

const CHECKER_COUNT: usize = 3;
/// Stream `n` goes from checker `n / CHECKER_COUNT` to checker `n % CHECKER_COUNT`.
const STREAM_COUNT: usize = CHECKER_COUNT * CHECKER_COUNT;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Counts {
    sent_count: u64,
    received_count: u64,
    violation_count: u64,
}

pub struct Streams<'a> {
    simulation: &'a Simulation,
    checkers: Vec<Object<'a>>,
    /// By stream: the messages that replies have confirmed as sent.
    sent_counts: [Cell<u64>; STREAM_COUNT],
}

impl<'a> Streams<'a> {
    pub async fn set_up(simulation: &'a Simulation, owner: &Account<'a>) -> Result<Self> {
        let checkers = (0..CHECKER_COUNT).map(|_| owner.spawn_vat(kenvat_modules::SEQUENCE_CHECKER));
        Ok(Self { simulation, checkers: try_join_all(checkers).await?, sent_counts: Default::default() })
    }

    pub async fn send_burst(&self) -> Result {
        let stream = self.simulation.random().random_range(0..STREAM_COUNT);
        let count = self.simulation.random().random_range(1..12_u64);
        let padding_bytes = self.simulation.random().choose_value(&[0_u64, 0, 0, 100, 100, 1000, 1000, 12_000]);
        let (sender, receiver) = (self.checkers[stream / CHECKER_COUNT], self.checkers[stream % CHECKER_COUNT]);
        // A request makes the sender alternate small messages with padded replies, which can wait for their window.
        let calls = [(sender, "send_messages", receiver), (receiver, "request_messages", sender)];
        let (target, method, peer) = self.simulation.random().choose_value(&calls);
        let sent_count = match target.call(method, &(peer, stream, count, padding_bytes)).await {
            Err(error) if error.is_temporary_refusal() => 0,
            result => result?,
        };
        self.sent_counts[stream].update(|total| total + sent_count);
        self.simulation.record_coverage("numbered messages", sent_count);
        Ok(())
    }

    /// Call this after every burst has its reply.
    pub async fn verify_delivery(&self) -> Result {
        run_concurrently((0..STREAM_COUNT).map(|stream| self.verify_stream(stream))).await
    }

    async fn verify_stream(&self, stream: usize) -> Result {
        let (expected_count, deadline) = (self.sent_counts[stream].get(), self.simulation.now() + DELIVERY_TIMEOUT);
        let Counts { sent_count, .. } =
            self.checkers[stream / CHECKER_COUNT].call_until_admitted("get_counts", &(stream,)).await?;
        ensure!(sent_count == expected_count, Delivery, "stream {stream} sent {sent_count}, expected {expected_count}");
        loop {
            let counts: Counts =
                self.checkers[stream % CHECKER_COUNT].call_until_admitted("get_counts", &(stream,)).await?;
            let is_in_transit = counts.received_count < sent_count && self.simulation.now() < deadline;
            let is_valid = counts.violation_count == 0 && (is_in_transit || counts.received_count == sent_count);
            ensure!(is_valid, Delivery, "stream {stream} sent {sent_count}, and its receiver has {counts:?}");
            if !is_in_transit {
                return Ok(());
            }
            self.simulation.sleep(Duration::from_millis(300)).await;
        }
    }

    /// Requires silence while no new turn can reach two disks.
    pub async fn check_output_gate(&self) -> Result {
        stall_quorums(self.simulation);
        let mut burst = std::pin::pin!(self.send_burst());
        let early_result = self.simulation.run_with_timeout(GATE_CHECK_DURATION, &mut burst).await;
        ensure!(early_result.is_none(), Durability, "a call was answered while only one disk could write");
        burst.await
    }
}
