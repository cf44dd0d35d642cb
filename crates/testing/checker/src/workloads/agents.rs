//! The agents to which a pair of traders makes offers: two correct, the others defective or dishonest.

use std::cell::{Cell, RefCell};

use anyhow::{Context as _, Result};
use kenvat_client::protocol::session::EventKind;
use kenvat_client::{Reference, Reply};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Context;
use crate::history::{AgentKind, Operation};

/// The references to agents are in the session of `home`, which is the traders'.
pub struct Agents {
    home: Reference,
    /// One in Rust, and one in TypeScript.
    correct: RefCell<[Reference; 2]>,
    /// A correct agent that the policies veto.
    pub blocked: Reference,
    others: Vec<(Reference, AgentKind)>,
    dishonest: ClientAgent,
}

/// An agent that is an object of the session of `home`.
pub struct ClientAgent {
    pub home: Reference,
    /// In the traders' session.
    pub reference: Reference,
    last_event_index: Cell<u64>,
}

impl Agents {
    pub async fn deploy(context: &Context, home: &Reference) -> Result<Self> {
        let spawn_agent = || context.spawn_vat(home, kenvat_modules::SWAP_AGENT);
        let (blocked, deleted) = (spawn_agent().await?.root, spawn_agent().await?);
        context.call_method(&deleted.control.0, "delete", json!([])).await?;
        let dishonest = ClientAgent::deploy(context, home).await?;
        let hostile = context.spawn_vat(&dishonest.home, kenvat_modules::HOSTILE).await?.root;
        let answer = ["trap", "endless_loop"].choose(&mut rand::rng());
        let impostor = context.fetch_reference(&hostile, "create_impostor", json!([answer])).await?;
        let others = vec![
            (blocked.clone(), AgentKind::Correct),
            (deleted.root, AgentKind::Defective),
            // It has none of an agent's methods.
            (context.spawn_vat(home, kenvat_modules::COUNTER).await?.root, AgentKind::Defective),
            (context.share_reference(&impostor, home).await?, AgentKind::Defective),
            (context.share_reference(&hostile, home).await?, AgentKind::Hostile),
            (dishonest.reference.clone(), AgentKind::Client),
        ];
        let correct = RefCell::new(spawn_correct_agents(context, home).await?);
        Ok(Self { home: home.clone(), correct, blocked, others, dishonest })
    }

    /// Returns an agent, its kind, and whether it settles every matching pair of offers.
    pub fn choose_agent(&self) -> (Reference, AgentKind, bool) {
        match self.others.get(rand::random_range(0..4 * self.others.len())) {
            Some((agent, kind)) => (agent.clone(), *kind, false),
            None => (self.correct.borrow()[rand::random_range(0..2)].clone(), AgentKind::Correct, true),
        }
    }

    /// Moves later swaps to another escrow, which can be that of an added shard.
    pub async fn replace_correct_agent(&self, context: &Context) -> Result<()> {
        self.correct.replace(spawn_correct_agents(context, &self.home).await?);
        Ok(())
    }

    /// Answers each offer to the dishonest agent with settlements of that offer alone, until `end` completes.
    pub async fn run_dishonest_agent(&self, context: &Context, end: impl Future) -> Result<()> {
        tokio::pin!(end);
        loop {
            let (escrow, offer, swap) = tokio::select! {
                _ = &mut end => return Ok(()),
                offer = self.dishonest.receive_offer() => offer?,
            };
            propose_unsafe_settlements(context, escrow, &offer, swap).await?;
        }
    }
}

async fn spawn_correct_agents(context: &Context, home: &Reference) -> Result<[Reference; 2]> {
    let spawn_agent = async |module| anyhow::Ok(context.spawn_vat(home, module).await?.root);
    Ok(tokio::try_join!(spawn_agent(kenvat_modules::SWAP_AGENT), spawn_agent(kenvat_modules::TYPESCRIPT_SWAP_AGENT))?
        .into())
}

impl ClientAgent {
    pub async fn deploy(context: &Context, trader_home: &Reference) -> Result<Self> {
        let home = context.create_home().await?;
        let path = context.call_method(&home, "publish", json!(["agent", {"$own": 1}])).await?.to_json()?;
        let reference = context.fetch_reference(trader_home, "lookup", json!([path])).await?;
        Ok(Self { home, reference, last_event_index: Cell::new(0) })
    }

    /// Returns the arguments of the next `handle_offer`: the escrow, the offer and the swap id. It is cancel-safe.
    pub async fn receive_offer(&self) -> Result<(Reference, Value, u64)> {
        let session = self.home.session();
        loop {
            for event in session.wait_for_events(self.last_event_index.get(), 1).await? {
                self.last_event_index.set(event.index);
                session.confirm_events(event.index);
                if matches!(&event.kind, EventKind::Message { method, .. } if method == "handle_offer") {
                    let message = Reply::from_event(session.clone(), event)?;
                    let arguments = message.to_json()?;
                    let swap = arguments[2].as_u64().context("the offer's data is no swap id")?;
                    return Ok((message.get_reference(0)?, arguments[1].clone(), swap));
                }
            }
        }
    }
}

async fn propose_unsafe_settlements(context: &Context, escrow: Reference, offer: &Value, swap: u64) -> Result<()> {
    let (offer_id, give, want) = (&offer[0], &offer[3], &offer[5]);
    // The first creates the payout from nothing, and the second pays nothing.
    let allocations = [
        json!({"offer_id": offer_id, "payout": want, "change": give}),
        json!({"offer_id": offer_id, "payout": 0, "change": give}),
    ];
    for allocation in allocations {
        let operation = Operation::ProposeUnsafeSettlement { swap };
        _ = context.recorder.send_call(operation, &escrow, "settle", &json!([[allocation], []])).await;
    }
    Ok(escrow.release()?)
}
