//! Vats whose long turns count, send numbered messages and write to a checksummed heap, between upgrades and suspensions.

use anyhow::Result;
use kenvat_client::Reference;
use kenvat_client::objects::SpawnedVat;
use serde_json::json;

use super::Context;
use super::counters::SharedCounter;
use super::streams::Stream;
use super::upgrades::upgrade_vat;
use crate::history::Operation;

/// Each has 512 KiB. Followers keep a vat of 8 MiB or more in a standby.
const LARGE_SEGMENT_COUNT: usize = 18;
/// The segments that a vat adds during the run.
const ADDED_SEGMENT_COUNT: usize = 8;
/// At 256 bytes each, they add 24 MiB in about ten minutes.
const GROWING_MESSAGE_COUNT: u64 = 100_000;
const ROUNDS_PER_ADDED_SEGMENT: u32 = 200;
const ROUNDS_PER_TRAP: u32 = 8;
const ROUNDS_PER_UPGRADE: u32 = 30;
const ROUNDS_PER_SUSPENSION: u32 = 80;
const SUSPENDED_ROUND_COUNT: u32 = 4;

pub struct ChecksummedHeap {
    vat: Reference,
    control: Reference,
    /// Whether the vat is upgraded and suspended, which leaves time for few other calls. It then does not grow.
    is_interrupted: bool,
    initial_segment_count: usize,
    counter: SharedCounter,
    outgoing: Stream,
    incoming: Stream,
}

impl ChecksummedHeap {
    pub async fn deploy(context: &Context, is_large: bool, is_interrupted: bool) -> Result<Self> {
        let SpawnedVat { root: vat, control } =
            context.spawn_vat(&context.create_home().await?, kenvat_modules::HEAP_CHECKER).await?;
        let initial_segment_count = if is_large { LARGE_SEGMENT_COUNT } else { 1 };
        for _ in 0..initial_segment_count {
            context.call_method(&vat, "add_segment", json!([])).await?;
        }
        if !is_interrupted {
            context.call_method(&vat, "grow_with_messages", json!([GROWING_MESSAGE_COUNT])).await?;
        }
        let peer = context.spawn_vat(&context.create_home().await?, kenvat_modules::SEQUENCE_CHECKER).await?.root;
        let outgoing = Stream::connect(context, vat.vat().0, vat.clone(), &peer).await?;
        let incoming = Stream::connect(context, peer.vat().0, peer, &vat).await?;
        let counter = SharedCounter::connect(context, vat.clone()).await?;
        Ok(Self { vat, control: control.0, is_interrupted, counter, outgoing, incoming, initial_segment_count })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let (segment_count, ..) = tokio::try_join!(
            self.run_rounds(context),
            self.counter.run_until_stopped(context),
            self.outgoing.run_until_stopped(context),
            self.incoming.run_until_stopped(context),
            self.repeat_upgrades(context),
            self.repeat_suspensions(context),
        )?;
        for index in 0..segment_count {
            self.verify_segment(context, index).await?;
        }
        Ok(())
    }

    /// Returns the final number of segments.
    async fn run_rounds(&self, context: &Context) -> Result<usize> {
        let mut segment_count = self.initial_segment_count;
        while context.wait_for_next_round().await {
            if rand::random_ratio(1, ROUNDS_PER_TRAP) {
                _ = context.recorder.send_call(Operation::Trap, &self.vat, "trap_after_writes", &json!([])).await;
                self.verify_segment(context, rand::random_range(0..segment_count)).await?;
            }
            if !self.is_interrupted
                && segment_count < self.initial_segment_count + ADDED_SEGMENT_COUNT
                && rand::random_ratio(1, ROUNDS_PER_ADDED_SEGMENT)
            {
                context.call_method(&self.vat, "add_segment", json!([])).await?;
                segment_count += 1;
            }
        }
        Ok(segment_count)
    }

    async fn repeat_upgrades(&self, context: &Context) -> Result<()> {
        while self.wait_for_interruption(context, ROUNDS_PER_UPGRADE).await {
            upgrade_vat(context, self.vat.vat(), &self.control, kenvat_modules::HEAP_CHECKER).await?;
        }
        Ok(())
    }

    /// A suspension also ends an upgrade that has transferred only part of the state.
    async fn repeat_suspensions(&self, context: &Context) -> Result<()> {
        while self.wait_for_interruption(context, ROUNDS_PER_SUSPENSION).await {
            context.suspend_vat(self.vat.vat(), SUSPENDED_ROUND_COUNT).await?;
        }
        Ok(())
    }

    /// Returns false if there is no further one. The wait grows with the heap, as does the duration of an upgrade.
    async fn wait_for_interruption(&self, context: &Context, rounds_per_segment: u32) -> bool {
        self.is_interrupted
            && context.wait_for_random_round(rounds_per_segment * self.initial_segment_count as u32).await
    }

    async fn verify_segment(&self, context: &Context, index: usize) -> Result<()> {
        let operation = Operation::VerifyHeap { vat: self.vat.vat().0 };
        context.require_call(operation, &self.vat, "verify_segment", json!([index])).await.map(drop)
    }
}
