//! Vats whose long turns count, send numbered messages and write to a checksummed heap.

use anyhow::Result;
use kenvat_client::Reference;
use serde_json::json;

use super::Context;
use super::counters::SharedCounter;
use super::streams::Stream;
use crate::history::Operation;

/// Each has 512 KiB. Followers keep a vat of 8 MiB or more in a standby.
const LARGE_SEGMENT_COUNT: usize = 18;
/// The segments that a vat adds during the run.
const ADDED_SEGMENT_COUNT: usize = 8;
const ROUNDS_PER_ADDED_SEGMENT: u32 = 200;
const ROUNDS_PER_TRAP: u32 = 8;

pub struct ChecksummedHeap {
    vat: Reference,
    initial_segment_count: usize,
    counter: SharedCounter,
    stream: Stream,
}

impl ChecksummedHeap {
    pub async fn deploy(context: &Context, is_large: bool) -> Result<Self> {
        let vat = context.spawn_vat(&context.create_home().await?, kenvat_modules::HEAP_CHECKER).await?.root;
        let initial_segment_count = if is_large { LARGE_SEGMENT_COUNT } else { 1 };
        for _ in 0..initial_segment_count {
            context.call_method(&vat, "add_segment", json!([])).await?;
        }
        let receiver = context.spawn_vat(&context.create_home().await?, kenvat_modules::SEQUENCE_CHECKER).await?.root;
        let stream = Stream::connect(context, vat.vat().0, vat.clone(), &receiver).await?;
        Ok(Self { counter: SharedCounter::connect(context, vat.clone()).await?, stream, vat, initial_segment_count })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let (segment_count, ..) = tokio::try_join!(
            self.run_rounds(context),
            self.counter.run_until_stopped(context),
            self.stream.run_until_stopped(context),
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
            if segment_count < self.initial_segment_count + ADDED_SEGMENT_COUNT
                && rand::random_ratio(1, ROUNDS_PER_ADDED_SEGMENT)
            {
                context.call_method(&self.vat, "add_segment", json!([])).await?;
                segment_count += 1;
            }
        }
        Ok(segment_count)
    }

    async fn verify_segment(&self, context: &Context, index: usize) -> Result<()> {
        let operation = Operation::VerifyHeap { vat: self.vat.vat().0 };
        context.require_call(operation, &self.vat, "verify_segment", json!([index])).await.map(drop)
    }
}
