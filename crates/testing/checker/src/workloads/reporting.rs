//! The operator's reads of the feed of settlements and of the usage counters.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::protocol::operator::OperatorError;
use kenvat_client::settlements::{
    Settlement, SettlementCursor, SettlementError, SettlementOptions, SettlementReader, SettlementStart,
};
use kenvat_client::usage::UsageOptions;
use kenvat_client::{ClientError, Operator};
use serde_json::{Value, json};

use super::Context;
use super::counters::read_count;
use crate::history::Operation;

const MAX_FOLLOW_DURATION_MS: u64 = 2000;
const MAX_BATCH_SIZE: usize = 256;
const MAX_PIPELINE_DEPTH: usize = 8;
const ROUNDS_PER_USAGE_REPORT: u32 = 4;

#[derive(Default)]
pub struct FeedReader {
    /// Absent before the first batch.
    cursor: Option<SettlementCursor>,
}

fn create_operator(context: &Context) -> Operator {
    Operator { client: context.client.clone(), token: context.operator.get_newest_token() }
}

/// A worker accepts the newest administrator token only once it has heard of the rotation.
fn is_transient(error: &ClientError) -> bool {
    matches!(error, ClientError::Unavailable { .. } | ClientError::Operator(OperatorError::Unauthorized))
}

pub fn encode_settlement(Settlement { shard, entry }: &Settlement) -> Value {
    let offers = entry.offers.iter().map(|offer| json!([offer.offer_key, offer.payout.count()]));
    json!([shard, entry.number, Vec::from_iter(offers)])
}

impl FeedReader {
    /// Each reader is dropped at a random time, and its successor continues from the cursor.
    pub async fn run_until_stopped(&mut self, context: &Context) -> Result<()> {
        while context.wait_for_next_round().await {
            let duration = Duration::from_millis(rand::random_range(0..MAX_FOLLOW_DURATION_MS));
            tokio::time::timeout(duration, self.read_batches(context, true)).await.ok().transpose()?;
        }
        Ok(())
    }

    pub async fn read_to_end(&mut self, context: &Context) -> Result<()> {
        while !self.read_batches(context, false).await? {
            context.wait_for_next_round().await;
        }
        Ok(())
    }

    /// Returns whether it has reached the end.
    async fn read_batches(&mut self, context: &Context, follow: bool) -> Result<bool> {
        let start = self.cursor.clone().map_or(SettlementStart::Oldest, SettlementStart::After);
        let read_all = async {
            let options = SettlementOptions { start, follow, accept_gaps: false };
            let mut reader = SettlementReader::open(create_operator(context), options).await?;
            while let Some(batch) = reader.read_batch(rand::random_range(1..=MAX_BATCH_SIZE)).await? {
                let call_id = context.recorder.write_request(Operation::ReadSettlements, None);
                context.recorder.write_response(call_id, Ok(batch.settlements.iter().map(encode_settlement).collect()));
                self.cursor = Some(batch.cursor);
            }
            Ok(())
        };
        match read_all.await {
            Err(SettlementError::Client(error)) if is_transient(&error) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

/// Alternates between adds to a counter and reports of its usage.
pub async fn compare_usage_until_stopped(context: &Context) -> Result<()> {
    let home = context.create_home().await?;
    let reference = context.spawn_vat(&home, kenvat_modules::COUNTER).await?.root;
    let (counter, writer) = (reference.vat().0, Some(reference.session().id().0));
    let options = UsageOptions { account: Some(home.vat().0), by_vat: true, ..UsageOptions::default() };
    while context.wait_for_random_round(ROUNDS_PER_USAGE_REPORT).await {
        let send_add =
            |_| context.recorder.send_call(Operation::Add { counter, writer }, &reference, "add", &json!([1]));
        join_all((0..rand::random_range(1..=MAX_PIPELINE_DEPTH)).map(send_add)).await;
        let turn_count = match create_operator(context).read_usage(&options, None).await {
            Err(error) if is_transient(&error) => continue,
            result => result.map(|(rows, _)| {
                let rows = rows.iter().filter(|row| row.vat.is_some_and(|vat| vat.0 == counter));
                rows.map(|row| row.turn_count.0).sum::<u64>().into()
            }),
        };
        let call_id = context.recorder.write_request(Operation::ReadUsage { counter }, None);
        context.recorder.write_response(call_id, turn_count);
    }
    read_count(context, &reference).await
}
