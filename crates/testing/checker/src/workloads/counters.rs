//! Sessions on different shards that add to and read one counter.

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::Reference;
use serde_json::{Value, json};

use super::Context;
use crate::history::Operation;

const MAX_PIPELINE_DEPTH: usize = 4;

pub struct SharedCounter {
    /// Each in its own session.
    references: [Reference; 3],
}

impl SharedCounter {
    pub async fn deploy(context: &Context, module: &[u8]) -> Result<Self> {
        let counter = context.spawn_vat(&context.create_home().await?, module).await?.root;
        Self::connect(context, counter).await
    }

    /// Opens two more sessions for `counter`, which is in a home's session.
    pub async fn connect(context: &Context, counter: Reference) -> Result<Self> {
        let in_other_account = context.share_reference(&counter, &context.create_home().await?).await?;
        // This session is on the counter's shard, so its calls use no channel.
        let on_same_shard = context.open_session(&context.export_token(&counter).await?).await?.root();
        Ok(Self { references: [counter, in_other_account, on_same_shard] })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let run_session = async |reference| {
            while context.wait_for_next_round().await {
                let depth = rand::random_range(1..=MAX_PIPELINE_DEPTH);
                join_all((0..depth).map(|_| send_random_call(context, reference))).await;
            }
        };
        join_all(self.references.iter().map(run_session)).await;
        read_count(context, &self.references[0]).await
    }
}

pub async fn read_count(context: &Context, counter: &Reference) -> Result<()> {
    let operation = Operation::ReadCount { counter: counter.vat().0 };
    context.require_call(operation, counter, "get_count", json!([])).await.map(drop)
}

fn send_random_call(context: &Context, reference: &Reference) -> impl Future {
    let (operation, method, arguments) = choose_call(reference);
    context.recorder.send_call(operation, reference, method, &arguments)
}

/// Returns a random operation on a counter, with its method and arguments.
pub fn choose_call(reference: &Reference) -> (Operation, &'static str, Value) {
    let (counter, writer) = (reference.vat().0, Some(reference.session().id().0));
    match rand::random_range(0..10) {
        0 => (Operation::Add { counter, writer: None }, "add_later", json!([1, rand::random_range(0..100)])),
        1..5 => (Operation::Add { counter, writer }, "add", json!([1])),
        _ => (Operation::ReadCount { counter }, "get_count", json!([])),
    }
}
