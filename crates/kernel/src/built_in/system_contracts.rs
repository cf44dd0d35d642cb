//! The kernel's part in ledgers and escrows: their registry, their privileged facets and their upgrade.

use bytes::Bytes;
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::{MAX_PAYLOAD_BYTES, Message, MessageKind, ObjectReference};
use kenvat_protocol::state::StateKey;
use kenvat_protocol::{AccountId, Role, VatId};

use super::arguments::EncodedItem;
use super::code::{CodeUse, UpgradeOptions};
use super::{BuiltInObjects, Call, MethodResult, Outcome, data_map};
use crate::failure::{Failure, check_size};
use crate::flow_control::Flow;
use crate::object_ids::{ESCROW_INSPECTION_OBJECT, LEDGER_AUDIT_OBJECT, LEDGER_RECOVERY_OBJECT};
use crate::tables::LEDGERS;
use crate::value::Value;
use crate::vats::MessageSink;

const RECOVERY_METHOD: &[u8] = b"recover_purses";

impl BuiltInObjects<'_, '_> {
    /// Answers `create_ledger`, so that no audit misses a ledger that is in use. The list grows only at its end, so that
    /// no reader of its pages misses one either.
    pub(super) fn register_ledger(&mut self, vat: VatId, account: AccountId) -> MethodResult {
        let key = StateKey::new(LEDGERS, [0, u64::MAX, self.services.allocate_serial()]);
        self.services.overlay.put_record(key, &(vat, account));
        Ok(Outcome::Reply(data_map!(vat: vat.0; root: ObjectReference::new(vat, ROOT_OBJECT))))
    }
}

pub fn list_ledgers(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(LEDGERS, 0, cursor, |(vat, account): (VatId, AccountId)| {
        data_map!(vat: vat.0, account: account.0; audit: ObjectReference::new(vat, LEDGER_AUDIT_OBJECT))
    })
}

pub fn get_escrow(_objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (shard,) = call.decode_arguments()?;
    let vat = VatId::new(shard, Role::Escrow, 0);
    Ok(Outcome::Reply(data_map!(vat: vat.0; inspection: ObjectReference::new(vat, ESCROW_INSPECTION_OBJECT))))
}

pub fn upgrade_system_contract(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (vat, UpgradeOptions { code, .. }): (VatId, _) = call.decode_arguments()?;
    if vat.role() != Some(Role::Ledger) {
        let hint = if vat.role() == Some(Role::Escrow) { "; an escrow is upgraded with its nodes" } else { "" };
        return Err(Failure::new_invalid_argument(format!("vat {vat} is not a ledger{hint}")));
    }
    objects.send_code(call, call.owner_account(), code, vat.shard(), CodeUse::Upgrade(vat))
}

/// Calls the ledger's recovery facet, which trusts the account on the message.
pub fn recover_purses(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (ObjectReference { vat, .. }, options): (_, Option<EncodedItem>) = call.decode_arguments()?;
    if vat.role() != Some(Role::Ledger) {
        return Err(Failure::new_invalid_argument(format!("vat {vat} is not a ledger")));
    }
    check_size("payload size", call.payload.len(), MAX_PAYLOAD_BYTES)?;
    let (router, account) = (&mut objects.services.router, call.owner_account());
    router.admit_call(account.home_vat(), Flow { target: vat, account }, false)?;
    let (payload, _) = Value::Array(vec![options.map_or(Value::Null, |item| Value::Data(item.0.into()))]).encode();
    let (target, method) = (ObjectReference::new(vat, LEDGER_RECOVERY_OBJECT), Bytes::from_static(RECOVERY_METHOD));
    let kind = MessageKind::Call { target, method, reply: call.caller.reply, is_pre_admitted: false, is_urgent: false };
    router.send(Message { sender: account.home_vat(), account, kind, references: call.references.clone(), payload });
    Ok(Outcome::Deferred)
}
