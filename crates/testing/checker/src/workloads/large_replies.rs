//! Numbered replies beyond their window, which the sender's shard holds together with its later messages.

use anyhow::{Context as _, Result};
use kenvat_client::interface::ByteString;
use kenvat_client::json::encode_json;
use kenvat_client::protocol::session::{Command, ROOT_SLOT};
use kenvat_client::{Arguments, Reference, Reply, Session};
use serde_json::{Value, json};

use super::context::{Context, describe_preparation, encode_reference};
use super::counters::read_count;
use super::streams::Stream;
use crate::history::Operation;

const ROUNDS_PER_BURST: u32 = 400;
/// The replies of a burst are about twice the largest window.
const LARGE_REPLY_COUNT: u64 = 36;
const LARGE_REPLY_BYTES: u64 = 900_000;
/// The receiver consumes nothing for this long.
const STALLED_ROUND_COUNT: u32 = 75;

pub struct LargeReplies {
    /// Its numbers continue through the replies of `sender` to `receiver`.
    stream: Stream,
    /// In the session of `receiver`.
    sender: Reference,
    receiver: Reference,
    /// Replies to `session`.
    counter: Reference,
    session: Session,
}

/// Returns a vat that is not paced, and whose account withholds releases from its first large reply on.
async fn spawn_vat(context: &Context) -> Result<Reference> {
    let home = context.create_home().await?;
    let quotas = json!({"fuel_per_second": 1_u64 << 50, "max_session_event_bytes": 1024, "max_queued_messages": 200});
    context.set_quotas(describe_preparation("set_quotas"), &home, quotas).await?;
    Ok(context.spawn_vat(&home, kenvat_modules::HEAP_CHECKER).await?.root)
}

impl LargeReplies {
    pub async fn deploy(context: &Context) -> Result<Self> {
        let (sender, receiver, counter) = tokio::try_join!(spawn_vat(context), spawn_vat(context), spawn_vat(context))?;
        context.call_method(&sender, "add_segment", json!([])).await?;
        Ok(Self {
            stream: Stream::connect(context, sender.vat().0, sender.clone(), &receiver).await?,
            sender: context.share_reference(&sender, &receiver.session().root()).await?,
            session: context.open_session(&context.export_token(&counter).await?).await?,
            receiver,
            counter,
        })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        tokio::try_join!(
            self.stream.run_until_stopped(context),
            self.stall_contract(context),
            self.stall_session(context)
        )?;
        self.stream.wait_until_drained(context).await?;
        read_count(context, &self.counter).await
    }

    async fn stall_contract(&self, context: &Context) -> Result<()> {
        let operation = Operation::SendMessages { stream: self.sender.vat().0, count: LARGE_REPLY_COUNT };
        let arguments = json!([encode_reference(&self.sender), LARGE_REPLY_COUNT, LARGE_REPLY_BYTES]);
        while context.wait_for_random_round(ROUNDS_PER_BURST).await {
            let call = context.recorder.send_call(operation.clone(), &self.receiver, "request_numbers", &arguments);
            // This call runs after the first turn of that one.
            context.call_method(&self.receiver, "get_count", json!([])).await?;
            context.suspend_vat(self.receiver.vat(), STALLED_ROUND_COUNT).await?;
            _ = call.await;
        }
        Ok(())
    }

    /// Alternates large and small replies. It pairs them with the requests in order, so a reordering shows in the counts.
    async fn stall_session(&self, context: &Context) -> Result<()> {
        let operation = Operation::Add { counter: self.counter.vat().0, writer: Some(self.session.id().0) };
        let (mut sequence, mut event_index) = (0, 0);
        while context.wait_for_random_round(ROUNDS_PER_BURST).await {
            let mut call_ids = Vec::new();
            for _ in 0..2 * LARGE_REPLY_COUNT {
                sequence += 1;
                let Arguments { payload, handles } = encode_json(&json!([sequence % 2 * LARGE_REPLY_BYTES]))?;
                let command = Command::Call {
                    target_slot: ROOT_SLOT,
                    method: "take_number".to_owned(),
                    payload,
                    handles,
                    is_urgent: false,
                };
                call_ids.push(context.recorder.write_request(operation.clone(), Some(self.counter.vat())));
                self.session.submit_numbered_command(sequence, command)?;
            }
            context.wait_for_rounds(STALLED_ROUND_COUNT).await;
            for call_id in call_ids {
                let event = self.session.wait_for_events(event_index, 1).await?.pop().context("no event arrived")?;
                event_index = event.index;
                let reply = Reply::from_event(self.session.clone(), event);
                let result = reply.and_then(|reply| reply.decode::<(u64, ByteString)>());
                context.recorder.write_response(call_id, result.map(|(number, _)| Value::from(number + 1)));
                self.session.confirm_events(event_index);
            }
        }
        Ok(())
    }
}
