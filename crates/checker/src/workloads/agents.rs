//! The agents to which a pair of traders makes offers: one correct, the others defective or dishonest.

use anyhow::{Context as _, Result};
use kenvat_client::protocol::session::EventKind;
use kenvat_client::{Reference, Reply};
use serde_json::{Value, json};

use super::Context;
use crate::history::Operation;

/// The references to agents are in the traders' session.
pub struct Agents {
    correct: Reference,
    /// A correct agent that the policies veto.
    pub blocked: Reference,
    /// A contract with none of an agent's methods.
    unresponsive: Reference,
    deleted: Reference,
    /// An object of the session of `dishonest_home`.
    dishonest: Reference,
    dishonest_home: Reference,
}

impl Agents {
    pub async fn deploy(context: &Context, home: &Reference) -> Result<Self> {
        let spawn_agent = || context.spawn_vat(home, kenvat_modules::SWAP_AGENT);
        let deleted = spawn_agent().await?;
        context.call_method(&deleted.control.0, "delete", json!([])).await?;
        let dishonest_home = context.create_home().await?;
        let path = context.call_method(&dishonest_home, "publish", json!(["agent", {"$own": 1}])).await?.to_json()?;
        Ok(Self {
            correct: spawn_agent().await?.root,
            blocked: spawn_agent().await?.root,
            unresponsive: context.spawn_vat(home, kenvat_modules::COUNTER).await?.root,
            deleted: deleted.root,
            dishonest: context.fetch_reference(home, "lookup", json!([path])).await?,
            dishonest_home,
        })
    }

    /// Returns an agent, and whether it settles every matching pair of offers.
    pub fn choose_agent(&self) -> (&Reference, bool) {
        let defective_agents = [&self.blocked, &self.unresponsive, &self.deleted, &self.dishonest];
        defective_agents.get(rand::random_range(0..24)).map_or((&self.correct, true), |agent| (agent, false))
    }

    /// Answers each offer to the dishonest agent with settlements of that offer alone.
    pub async fn run_dishonest_agent(&self, context: &Context, is_finished: impl Fn() -> bool) -> Result<()> {
        let (session, mut last_index) = (self.dishonest_home.session(), 0);
        while !is_finished() {
            context.wait_for_next_round().await;
            session.request_position();
            for event in session.list_events(last_index, usize::MAX) {
                last_index = event.index;
                if matches!(&event.kind, EventKind::Message { method, .. } if method == "handle_offer") {
                    let message = Reply::from_event(session.clone(), event)?;
                    propose_unsafe_settlements(context, message.get_reference(0)?, &message.to_json()?).await?;
                }
                session.confirm_events(last_index);
            }
        }
        Ok(())
    }
}

async fn propose_unsafe_settlements(context: &Context, escrow: Reference, arguments: &Value) -> Result<()> {
    let (offer, swap) = (&arguments[1], arguments[2].as_u64().context("the offer's data is no swap id")?);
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
