//! The reads that need other shards than that of their step. The native service has none of them yet.

use kenvat_protocol::Status;
use kenvat_protocol::state::StateError;
use kenvat_shard_state::Refusal;

use crate::call::Call;
use crate::operation::Operation;
use crate::steps::StepId;

impl Operation<'_> {
    /// Starts a delegated step, also again after a failover. [`Self::finish_step`] ends it.
    pub fn start_query(&mut self, step: StepId, call: &Call) -> Result<(), StateError> {
        let reason = format!("the native ledger has no `{}` yet", call.get_method_name());
        self.finish_step(step, Err(Refusal::new(Status::UnknownMethod, reason)))
    }
}
