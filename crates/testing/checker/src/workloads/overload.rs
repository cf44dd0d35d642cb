//! Bursts of adds that exceed a channel's credit or an account's quotas, so that some are rejected.

use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use kenvat_client::Reference;
use kenvat_client::json::convert_bytes;
use serde_json::json;

use super::Context;
use super::counters::read_count;
use crate::history::Operation;

const ROUNDS_PER_BURST: u32 = 100;
const CALLS_PER_BURST: usize = 4_000;
const CALLS_PER_STEP: usize = 20;
/// A burst must outlast the delay after which its shard advises the client to refuse calls.
const STEP_INTERVAL: Duration = Duration::from_millis(1);
const PADDING_BYTES: usize = 8 << 10;

pub struct OverloadedCounter {
    counter: Reference,
    padding_bytes: usize,
}

impl OverloadedCounter {
    pub async fn deploy(context: &Context, has_small_quotas: bool) -> Result<Self> {
        let home = context.create_home().await?;
        let counter = context.spawn_vat(&home, kenvat_modules::HEAP_CHECKER).await?.root;
        if has_small_quotas {
            let quotas = json!({"max_pending_calls": 200, "max_session_event_bytes": 1024, "max_queued_messages": 100});
            context.set_quotas(Operation::LowerQuotas { counter: counter.vat().0 }, &home, quotas).await?;
        }
        Ok(Self { counter, padding_bytes: if has_small_quotas { 0 } else { PADDING_BYTES } })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        while context.wait_for_next_round().await {
            if rand::random_ratio(1, ROUNDS_PER_BURST) {
                self.send_burst(context).await;
                read_count(context, &self.counter).await?;
            }
        }
        read_count(context, &self.counter).await
    }

    async fn send_burst(&self, context: &Context) {
        let operation = Operation::Add { counter: self.counter.vat().0, writer: Some(self.counter.session().id().0) };
        let arguments = json!([1, convert_bytes(&vec![1; self.padding_bytes])]);
        let wait_for_step = async |index: usize| {
            if index.is_multiple_of(CALLS_PER_STEP) {
                tokio::time::sleep(STEP_INTERVAL).await;
            }
        };
        let steps = futures_util::stream::iter(0..CALLS_PER_BURST).then(wait_for_step);
        let calls = steps.map(|()| context.recorder.send_call(operation.clone(), &self.counter, "add", &arguments));
        calls.buffer_unordered(CALLS_PER_BURST).count().await;
    }
}
