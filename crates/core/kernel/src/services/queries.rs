//! The operator's reads of a shard's records.

use kenvat_protocol::events::read_events;
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::state::StateError;

use super::Services;
use crate::Context;

impl Services {
    pub fn answer_query(&mut self, query: &ShardQuery, context: &mut Context<'_>) -> Result<ShardAnswer, StateError> {
        Ok(match *query {
            ShardQuery::Settlements(query) => {
                ShardAnswer::Settlements(self.escrow.escrow.read_feed(query, context.state)?)
            }
            ShardQuery::Usage(ref query) => {
                ShardAnswer::Usage(self.vats.query_usage(query, &mut context.as_vat_context())?)
            }
            ShardQuery::Events { start } => ShardAnswer::Events(read_events(start, context.state)?),
        })
    }
}
