//! Operations on one vat: those of its control facet, the operator's, and attestation for any holder of a reference.

use kenvat_ledger::ids::LedgerObject;
use kenvat_protocol::message::{ObjectReference, Restriction};
use kenvat_protocol::{Role, Status, VatId};
use kenvat_shard_state::{Failure, Value};
use kenvat_vats::VatDescription;
use serde::{Deserialize, Serialize};

use super::code::{CodeSource, CodeTransfer, CodeUse, UpgradeOptions};
use super::ledger_interface::list_ledger_methods;
use super::{BuiltInObjects, Call, Method, MethodResult, Outcome, PeerRequest, REPLY_NULL};
use crate::work_budget::SCAN_COST;

/// The methods of a control facet.
pub const METHODS: &[Method] = &[
    ("describe", "", |objects, call| {
        let () = call.decode_arguments()?;
        objects.request_controlled_operation(call, VatOperation::DescribeInDetail)
    }),
    ("get_logs", "after_index?", |objects, call| {
        let (after_index,) = call.decode_arguments()?;
        objects.request_controlled_operation(call, VatOperation::GetLogs { after_index })
    }),
    ("upgrade", "{code, drain_timeout_ms?, drop_tasks?, dry_run?}", upgrade_vat),
    ("delete", "", |objects, call| {
        let () = call.decode_arguments()?;
        objects.request_controlled_operation(call, VatOperation::Delete)
    }),
];

#[derive(Serialize, Deserialize)]
pub enum VatOperation {
    /// Reports what any holder of a reference with this restriction may know.
    Attest(Restriction),
    DescribeInDetail,
    GetLogs {
        after_index: Option<u64>,
    },
    SetSuspended(bool),
    Delete,
}

#[derive(Default, Serialize)]
struct Description {
    vat: u64,
    role: String,
    code_hash: Option<String>,
    upgradable: bool,
    interface: Option<String>,
    methods: Option<Vec<String>>,
    expiry_us: Option<u64>,
    details: Option<Details>,
}

#[derive(Serialize)]
struct Details {
    account: u64,
    state: &'static str,
    heap_bytes: u64,
    inbox_message_count: u64,
}

impl BuiltInObjects<'_, '_> {
    fn request_operation(&mut self, call: &Call<'_>, vat: VatId, operation: VatOperation) -> MethodResult {
        if !matches!(operation, VatOperation::Delete) {
            self.admit_request(call, vat.shard())?;
            self.charge_work(call, SCAN_COST);
        }
        self.forward_call(call, vat.shard(), &PeerRequest::OperateOnVat(vat, operation))
    }

    fn request_controlled_operation(&mut self, call: &Call<'_>, operation: VatOperation) -> MethodResult {
        let vat = self.resolve_control(call.target)?;
        let Some(home_shard) = self.find_confirming_shard(vat)? else {
            return self.request_operation(call, vat, operation);
        };
        self.admit_request(call, home_shard)?;
        if !matches!(operation, VatOperation::Delete) {
            self.charge_work(call, SCAN_COST);
        }
        let request = Box::new(PeerRequest::OperateThroughControl(call.target.clone(), operation));
        self.forward_call(call, home_shard, &PeerRequest::Echo(vat.shard(), request))
    }

    pub(super) fn run_operation(&mut self, vat: VatId, operation: VatOperation) -> MethodResult {
        match operation {
            VatOperation::Attest(restriction) => self.create_description(vat, restriction, false),
            VatOperation::DescribeInDetail => self.create_description(vat, Restriction::default(), true),
            VatOperation::GetLogs { after_index } => {
                self.get_vat_description(vat)?;
                let context = &mut self.context.as_vat_context();
                Ok(Outcome::Reply(Value::from_data(self.services.vats.read_logs(
                    vat,
                    after_index.unwrap_or(0),
                    context,
                )?)))
            }
            VatOperation::SetSuspended(is_suspended) => {
                self.services.vats.set_suspended(vat, is_suspended, &mut self.context.as_vat_context())??;
                REPLY_NULL
            }
            VatOperation::Delete => {
                let VatDescription { account, state, .. } = self.get_vat_description(vat)?;
                self.services.vats.delete(vat, &mut self.context.as_vat_context())??;
                self.services.refund_agent_offers(vat, self.context);
                // A spawn that is still waiting fails, and releases the vat itself.
                if state != "starting" {
                    self.report_released_vat(account);
                }
                REPLY_NULL
            }
        }
    }

    pub(super) fn get_vat_description(&mut self, vat: VatId) -> Result<VatDescription, Failure> {
        let description = self.services.vats.describe(vat, &mut self.context.as_vat_context())?;
        description.ok_or_else(|| Failure::new_refusal(Status::VatDeleted, format!("vat {vat} is deleted or unknown")))
    }

    fn create_description(&mut self, vat: VatId, restriction: Restriction, has_details: bool) -> MethodResult {
        let (expiry_us, methods) = (restriction.expiry.get_time_us(), restriction.methods);
        let role = vat.role().map(|role| format!("{role:?}").to_lowercase()).unwrap_or_default();
        let attested_vat = if has_details { vat } else { vat.get_ledger_vat() };
        let mut description = Description { vat: attested_vat.0, role, methods, expiry_us, ..Description::default() };
        if !matches!(vat.role(), Some(Role::Kernel | Role::Account | Role::Session | Role::Escrow)) {
            let VatDescription { account, code_hash, is_upgradable, state, heap_bytes, inbox_message_count, .. } =
                self.get_vat_description(vat)?;
            description.upgradable = is_upgradable;
            if self.services.router.is_for_ledger_entry(vat) {
                description.interface = Some(list_ledger_methods(None));
            } else {
                description.code_hash = Some(code_hash.to_string());
                description.interface =
                    self.services.vats.read_interface(code_hash, &mut self.context.as_vat_context())?;
            }
            description.details =
                has_details.then_some(Details { account: account.0, state, heap_bytes, inbox_message_count });
        }
        Ok(Outcome::Reply(Value::from_data(description)))
    }
}

fn upgrade_vat(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (UpgradeOptions { code, policy },) = call.decode_arguments()?;
    let vat = objects.resolve_control(call.target)?;
    let account = objects.get_vat_description(vat)?.account;
    let home_shard = account.home_vat().shard();
    objects.admit_upgrade(vat)?;
    let code_use = CodeUse::UpgradeWithPolicy(vat, policy);
    let request = match code {
        CodeSource::Uploaded(hash) if home_shard != vat.shard() => {
            PeerRequest::SendUpgradeWithPolicy { account, hash, vat, policy }
        }
        CodeSource::Inline(code) if objects.find_confirming_shard(vat)?.is_some() => {
            objects.admit_request(call, home_shard)?;
            PeerRequest::Echo(
                vat.shard(),
                Box::new(PeerRequest::UseCode(CodeTransfer::from_inline_code(code)?, code_use)),
            )
        }
        _ => return objects.send_code(call, account, code, vat.shard(), code_use),
    };
    objects.request_upgrade(call, vat, home_shard, &request)
}

pub fn describe_reference(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (ObjectReference { vat, restriction, object_id },) = call.decode_arguments()?;
    // No ledger is ever deleted, and the object id names the facet, so no other shard is needed.
    if objects.services.router.is_for_ledger_entry(vat) {
        let Restriction { methods, expiry } = restriction.as_deref().cloned().unwrap_or_default();
        return Ok(Outcome::Reply(Value::from_data(Description {
            vat: vat.get_ledger_vat().0,
            role: "ledger".into(),
            interface: Some(list_ledger_methods(LedgerObject::parse(vat, object_id))),
            methods,
            expiry_us: expiry.get_time_us(),
            ..Description::default()
        })));
    }
    objects.request_operation(call, vat, VatOperation::Attest(restriction.as_deref().cloned().unwrap_or_default()))
}

pub fn describe_vat(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (vat,) = call.decode_arguments()?;
    objects.request_operation(call, vat, VatOperation::DescribeInDetail)
}

pub fn get_vat_logs(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (vat, after_index) = call.decode_arguments()?;
    objects.request_operation(call, vat, VatOperation::GetLogs { after_index })
}

pub fn set_vat_suspended(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>, is_suspended: bool) -> MethodResult {
    let (vat,) = call.decode_arguments()?;
    objects.request_operation(call, vat, VatOperation::SetSuspended(is_suspended))
}

pub fn delete_vat(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (vat,) = call.decode_arguments()?;
    objects.request_operation(call, vat, VatOperation::Delete)
}
