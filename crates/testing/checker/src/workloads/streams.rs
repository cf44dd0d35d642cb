//! Streams of numbered one-way messages between pairs of vats.

use anyhow::{Context as _, Result};
use futures_util::future::try_join_all;
use kenvat_client::Reference;
use rand::seq::IndexedRandom;
use serde_json::json;

use super::context::{Context, encode_reference};
use crate::history::Operation;

const STREAMS_PER_VAT: usize = 2;

pub struct Streams(Vec<Stream>);

pub struct Stream {
    id: u64,
    sender: Reference,
    /// In the sender's session.
    receiver_argument: Reference,
    /// In a session on the receiver's shard, which can be read while the sender's shard is down.
    receiver: Reference,
}

impl Streams {
    pub async fn deploy(context: &Context, vat_count: usize) -> Result<Self> {
        let spawn_checker =
            async |_| context.spawn_vat(&context.create_home().await?, kenvat_modules::SEQUENCE_CHECKER).await;
        let vats = try_join_all((0..vat_count).map(spawn_checker)).await?;
        let connect_stream = async |index: usize| {
            let sender = vats[index % vat_count].root.clone();
            let receiver = &vats.choose(&mut rand::rng()).context("vat_count is 0")?.root;
            Stream::connect(context, index as u64, sender, receiver).await
        };
        Ok(Self(try_join_all((0..vat_count * STREAMS_PER_VAT).map(connect_stream)).await?))
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        try_join_all(self.0.iter().map(|stream| stream.run_until_stopped(context))).await.map(drop)
    }
}

impl Stream {
    /// Both references must be in sessions of homes.
    pub async fn connect(context: &Context, id: u64, sender: Reference, receiver: &Reference) -> Result<Self> {
        let receiver_argument = context.share_reference(receiver, &sender.session().root()).await?;
        let receiver = context.open_session(&context.export_token(receiver).await?).await?.root();
        Ok(Self { id, sender, receiver_argument, receiver })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let send_bursts = async {
            while context.wait_for_next_round().await {
                self.send_burst(context).await?;
            }
            Ok(())
        };
        let poll_counts = async {
            while context.wait_for_next_round().await {
                self.is_drained(context).await?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(send_bursts, poll_counts)?;
        self.wait_until_drained(context).await
    }

    pub async fn wait_until_drained(&self, context: &Context) -> Result<()> {
        while !self.is_drained(context).await? {
            context.wait_for_next_round().await;
        }
        Ok(())
    }

    /// Some bursts exceed what a channel may send without credit, and some messages exceed an outbox chunk.
    async fn send_burst(&self, context: &Context) -> Result<()> {
        let (count, padding_bytes) = match rand::random_range(0..100) {
            0 => (3, 40_000),
            1 => (200, 200),
            _ => (rand::random_range(1..10), rand::random_range(0..100)),
        };
        let arguments = json!([encode_reference(&self.receiver_argument), self.id, count, padding_bytes]);
        let operation = Operation::SendMessages { stream: self.id, count };
        context.require_call(operation, &self.sender, "send_messages", arguments).await.map(drop)
    }

    /// Reads the receiver first, so that the sender must know of every message that it reports.
    async fn is_drained(&self, context: &Context) -> Result<bool> {
        let stream = self.id;
        let read_counts = async |operation, vat| {
            anyhow::Ok(context.require_call(operation, vat, "get_counts", json!([stream])).await?.to_json()?)
        };
        let receiver_counts = read_counts(Operation::ReadReceiver { stream }, &self.receiver).await?;
        let sender_counts = read_counts(Operation::ReadSender { stream }, &self.sender).await?;
        Ok(receiver_counts["received_count"].as_u64() >= sender_counts["sent_count"].as_u64())
    }
}
