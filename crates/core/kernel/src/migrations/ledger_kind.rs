//! Keeps a shard with the kind of ledger with which it was created.

use kenvat_protocol::ShardId;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::SHARD_VALUES;
use kenvat_shard_state::StateOverlay;
use kenvat_shard_state::keys::TIME_LIMIT_KEY;

use crate::Context;

/// Exists if the shard has the native ledger service.
const NATIVE_LEDGER_KEY: StateKey = StateKey::new(SHARD_VALUES, [0, 3, 0]);

/// Returns whether `shard` has the native ledger service. A shard that has never had a leader follows the worker's options.
pub fn select_native_ledger(
    shard: ShardId,
    overlay: &mut StateOverlay,
    context: &mut Context<'_>,
) -> Result<bool, StateError> {
    if context.state.read_value(NATIVE_LEDGER_KEY)?.is_some() {
        return Ok(true);
    }
    if !context.runtime.options.is_ledger_native {
        return Ok(false);
    }
    if context.state.read_value(TIME_LIMIT_KEY)?.is_some() {
        return Err(StateError(format!("shard {shard} was created for Wasm ledgers; unset KENVAT_NATIVE_LEDGER")));
    }
    overlay.put_record(NATIVE_LEDGER_KEY, &());
    Ok(true)
}
