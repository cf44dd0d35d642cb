//! Tells a salvage or a restore how far a stored shard is in the conversion of its ledgers.

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_shard_state::keys::TIME_LIMIT_KEY;

use super::{CONVERSION_KEY, NATIVE_LEDGER_KEY, Record, Stage};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LedgerFormat {
    /// The shard is new, and takes the format of the others.
    #[default]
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

    /// Returns the batch that the root needs in a restore of shards with `formats`, which start with its own. An empty root
    /// would take itself for that of a new cluster, and lead no conversion of the others.
    pub fn build_root_batch(formats: &[Self]) -> Option<WriteBatch> {
        (formats.first() == Some(&Self::Undecided) && formats.contains(&Self::Wasm)).then(|| {
            let mut batch = WriteBatch::default();
            batch.put(CONVERSION_KEY, &encode_value(&Record::new(Stage::Draining)));
            batch
        })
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
