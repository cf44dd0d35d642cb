//! Tells a salvage how far a stored shard is in the conversion of its ledgers.

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_shard_state::keys::TIME_LIMIT_KEY;

use super::{CONVERSION_KEY, NATIVE_LEDGER_KEY, Record, Stage};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerFormat {
    /// The shard is new, and takes the format of the others.
    Undecided,
    /// The shard has not frozen its Wasm ledgers.
    Wasm,
    Converting,
    Native,
}

impl LedgerFormat {
    /// Returns whether [`Self::read_from`] needs `key`.
    pub fn needs_key(key: StateKey) -> bool {
        [CONVERSION_KEY, NATIVE_LEDGER_KEY, TIME_LIMIT_KEY].contains(&key)
    }

    pub fn read_from(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let record: Option<Record> = state.read_value(CONVERSION_KEY)?.map(|value| decode_value(&value)).transpose()?;
        Ok(match record.map(|record| record.stage) {
            Some(Stage::Undecided) => Self::Undecided,
            Some(Stage::Draining) => Self::Wasm,
            Some(_) => Self::Converting,
            None if state.read_value(NATIVE_LEDGER_KEY)?.is_some() => Self::Native,
            None if state.read_value(TIME_LIMIT_KEY)?.is_some() => Self::Wasm,
            None => Self::Undecided,
        })
    }
}
