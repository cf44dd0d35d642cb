//! The kernel's part in ledgers and escrows: their registry and their privileged facets.

use std::ops::RangeInclusive;

use kenvat_escrow::MAX_FEED_BYTES;
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::LEDGERS;
use kenvat_protocol::{AccountId, Role, VatId};
use kenvat_shard_state::Failure;
use kenvat_shard_state::object_ids::{OPERATOR_ACCOUNT, get_inspection_object, get_listed_auditor_facet};

use super::paging::create_page_reply;
use super::partitions::PartitionLayout;
use super::{BuiltInObjects, Call, MethodResult, Outcome, data_map};

const RETENTION_SIZES_BYTES: RangeInclusive<u64> = 64 << 10..=MAX_FEED_BYTES;

fn create_index_key(ledger: VatId) -> StateKey {
    StateKey::new(LEDGERS, [1, ledger.0, 0])
}

impl BuiltInObjects<'_, '_> {
    /// Answers `create_ledger`, so that no audit misses a ledger that is in use. The list grows only at its end, so that
    /// no reader of its pages misses one either.
    pub(super) fn register_ledger(&mut self, vat: VatId, account: AccountId) -> MethodResult {
        let key = self.find_ledger_key(vat)?;
        let key = key.unwrap_or_else(|| StateKey::new(LEDGERS, [0, u64::MAX, self.services.allocate_serial()]));
        self.index_ledger(vat, key);
        self.services.overlay.put_record(key, &(vat, account));
        Ok(Outcome::Reply(data_map!(vat: vat.0; root: ObjectReference::new(vat, ROOT_OBJECT))))
    }

    /// Records that the list has `vat` at `key`.
    pub(super) fn index_ledger(&mut self, vat: VatId, key: StateKey) {
        self.services.overlay.put_record(create_index_key(vat), &key.parts);
    }

    fn find_ledger_key(&mut self, vat: VatId) -> Result<Option<StateKey>, StateError> {
        Ok(self.read_record(create_index_key(vat))?.map(|parts| StateKey::new(LEDGERS, parts)))
    }

    /// Removes a ledger that its shard has lost.
    pub(super) fn unlist_ledger(&mut self, vat: VatId) -> Result<(), StateError> {
        for key in self.find_ledger_key(vat)?.into_iter().chain([create_index_key(vat)]) {
            self.services.overlay.delete(key);
        }
        Ok(())
    }
}

pub fn list_ledgers(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    let (ledgers, next) = objects.read_page::<(VatId, AccountId)>(LEDGERS, 0, cursor)?;
    let (mut items, generation) = (Vec::new(), objects.read_admin_token_generation()?);
    for (vat, account) in ledgers {
        let (partitions, audit) =
            (objects.read_layout(vat)?.map(PartitionLayout::list_vats), get_listed_auditor_facet(vat, generation));
        items.push(data_map!(vat: vat.0, account: account.0, partitions: partitions; audit: audit));
    }
    Ok(create_page_reply(items, next))
}

pub fn get_escrow(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (shard,) = call.decode_arguments()?;
    let vat = VatId::new(shard, Role::Escrow, 0);
    let object_id = get_inspection_object(objects.read_admin_token_generation()?);
    Ok(Outcome::Reply(data_map!(vat: vat.0; inspection: ObjectReference::new(vat, object_id))))
}

/// The feeds count against the operator's own quota, which is distributed like any other.
pub fn set_settlement_retention(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (size_bytes,): (u64,) = call.decode_arguments()?;
    if !RETENTION_SIZES_BYTES.contains(&size_bytes) {
        return Err(Failure::new_invalid_argument(format!(
            "size_bytes {size_bytes} is outside {RETENTION_SIZES_BYTES:?}"
        )));
    }
    objects.change_quotas(call, OPERATOR_ACCOUNT, [("max_shard_ledger_bytes".into(), size_bytes)].into())
}
