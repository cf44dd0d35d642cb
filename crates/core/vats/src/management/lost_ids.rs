//! Suspends the contracts of a shard that has lost committed turns, if they could number a new object like a lost one.
//! Other shards may still refer to the lost object, and the kernel cannot tell the two apart.

use std::collections::hash_map::Entry;

use kenvat_protocol::abi::{ID_EPOCH_MARKER, ID_EPOCH_SECTION};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{HashMap, ShardId, VatId, tables};
use kenvat_shard_state::is_system_contract;
use kenvat_shard_state::keys::scan_keys;
use wasmparser::{Parser, Payload};

use crate::state::keys::{decode_vat, get_module_key};
use crate::state::vat::VatRecord;

/// Returns whether [`write_suspensions`] needs `key`.
pub fn is_suspension_key(key: StateKey) -> bool {
    [tables::VAT_RECORDS, tables::MODULE_CODE].contains(&key.table)
}

/// Appends the writes that suspend each contract whose module does not promise to follow `id_epoch`, and returns those.
pub fn write_suspensions(
    shard: ShardId,
    state: &mut dyn StateReader,
    batch: &mut WriteBatch,
) -> Result<Vec<VatId>, StateError> {
    let mut records = Vec::new();
    scan_keys(state, StateKey::get_prefix_range(tables::VAT_RECORDS, &[]), usize::MAX, |key, value| {
        records.push((key, decode_vat(shard, key.parts[0]), decode_value::<VatRecord>(value)?));
        Ok(())
    })?;
    let (mut checked_modules, mut suspended_vats) = (HashMap::default(), Vec::new());
    for (key, vat, record) in records.into_iter().filter(|&(_, vat, _)| !is_system_contract(vat)) {
        if let Entry::Vacant(entry) = checked_modules.entry(record.code_hash) {
            let code = state.read_value(get_module_key(tables::MODULE_CODE, record.code_hash))?;
            entry.insert(code.is_some_and(|code| follows_id_epoch(&code)));
        }
        if !checked_modules[&record.code_hash] {
            batch.put(key, &encode_value(&VatRecord { is_suspended: true, ..record }));
            suspended_vats.push(vat);
        }
    }
    Ok(suspended_vats)
}

fn follows_id_epoch(code: &[u8]) -> bool {
    let sections = Parser::new(0).parse_all(code).map_while(Result::ok).filter_map(|payload| match payload {
        Payload::CustomSection(section) if section.name() == ID_EPOCH_SECTION => Some(section.data()),
        _ => None,
    });
    sections.eq([ID_EPOCH_MARKER])
}
