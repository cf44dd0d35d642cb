//! Creates vats. The home checks the quota and picks a shard; that shard runs the first turn and answers.

use bytes::Bytes;
use kenvat_protocol::abi::ROOT_OBJECT;
use kenvat_protocol::message::{MAX_PAYLOAD_BYTES, Message, ObjectReference, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, ShardId, Status};
use kenvat_shard_state::object_ids::get_control_facet;
use kenvat_shard_state::{Failure, Refusal, Value, check_quota, check_size};
use kenvat_vats::{SpawnRequest, VatCode};
use minicbor::data::Type;
use minicbor::decode::Error;
use serde::{Deserialize, Serialize};

use super::accounts::AccountRecord;
use super::arguments::{Argument, ArgumentReader, EncodedItem};
use super::code::{CodeSource, CodeUse};
use super::partitions::decode_partitioned_options;
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, PeerRequest, REPLY_NULL, data_map};

#[derive(Serialize, Deserialize)]
pub struct VatParameters {
    pub account: AccountId,
    is_upgradable: bool,
    pub arguments: Bytes,
}

#[derive(Default)]
struct SpawnOptions {
    code: Option<CodeSource>,
    arguments: Option<EncodedItem>,
    is_upgradable: Option<bool>,
    shard: Option<ShardId>,
}

impl Argument for SpawnOptions {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let mut options = Self::default();
        reader.read_fields(|name, reader| {
            match (name, reader.decoder.datatype()?) {
                ("code", _) => options.code = reader.read_argument()?,
                ("arguments", Type::Array | Type::ArrayIndef | Type::Null) => {
                    options.arguments = reader.read_argument()?
                }
                ("arguments", _) => return Err(Error::message("field \"arguments\" must be an array")),
                ("upgradable", _) => options.is_upgradable = reader.read_argument()?,
                ("shard", _) => options.shard = reader.read_argument()?,
                _ => return Err(Error::message(format!("unknown field {name:?}"))),
            }
            Ok(())
        })?;
        Ok(options)
    }
}

impl BuiltInObjects<'_, '_> {
    /// Returns the account's record with one more vat, which the caller saves once nothing can fail.
    fn reserve_vat(&mut self, parameters: &VatParameters) -> Result<AccountRecord, Failure> {
        check_size("size of the start arguments", parameters.arguments.len(), MAX_PAYLOAD_BYTES)?;
        self.reserve_vats(parameters.account, 1)
    }

    pub(super) fn reserve_vats(&mut self, account: AccountId, vat_count: u64) -> Result<AccountRecord, Failure> {
        let mut record = self.read_account(account)?;
        record.vat_count += vat_count;
        let quotas = self.get_quotas(account)?;
        check_quota!(quotas.max_vats, record.vat_count)?;
        Ok(record)
    }

    /// Tells the home of `account` that one of its vats was deleted or did not start.
    pub(super) fn report_released_vat(&mut self, account: AccountId) {
        self.send_request(account, account.home_vat().shard(), &PeerRequest::ReleaseVat(account), None);
    }

    pub(super) fn release_vat(&mut self, account: AccountId) -> MethodResult {
        let mut record = self.read_account(account)?;
        record.vat_count = record.vat_count.saturating_sub(1);
        self.save_account(account, &record);
        REPLY_NULL
    }

    pub(super) fn choose_shard(&mut self) -> ShardId {
        self.services.placement_cursor = self.services.placement_cursor % self.context.shard_count + 1;
        ShardId(self.services.placement_cursor)
    }

    /// An account's first vat joins its home and its sessions, since an end user's only contract is the one that they
    /// call. Homes are placed in rotation too, and the account's rotation continues from here, so vats still spread evenly.
    fn choose_contract_shard(&mut self, vat_count: u64) -> ShardId {
        if vat_count == 1 {
            self.services.placement_cursor = self.services.shard.0 - 1;
        }
        self.choose_shard()
    }

    /// Schedules the first turn of a vat that its home has reserved. `code` is the outcome of storing its module.
    pub(super) fn start_vat(
        &mut self,
        call: &Call<'_>,
        code: Result<VatCode, Refusal>,
        VatParameters { account, is_upgradable, arguments }: VatParameters,
    ) -> Result<Result<(), Refusal>, StateError> {
        let target = self.allocate_reply_target();
        let (payload, references, reply) = (arguments, call.references.clone(), Some(target));
        let result = match code {
            Ok(code) => {
                let request = SpawnRequest { code, account, is_upgradable, payload, references, reply };
                self.services.vats.spawn(request, &mut self.context.as_vat_context())?.map(drop)
            }
            Err(refusal) => Err(refusal),
        };
        match result {
            Ok(()) => {
                // A rotation during the first turn must end this control facet too.
                let continuation = Continuation::SpawnWithGeneration(account, self.read_control_generation(account)?);
                self.save_pending_call(target.call_id, &PendingCall::new(call, continuation));
            }
            Err(_) => self.report_released_vat(account),
        }
        Ok(result)
    }

    /// Handles the outcome of a vat's first turn. The sender of `outcome` is that vat.
    pub(super) fn finish_spawn(
        &mut self,
        (account, generation): (AccountId, u32),
        caller: Caller,
        status: Status,
        outcome: &Message,
    ) {
        let vat = outcome.sender;
        if status != Status::Ok {
            self.report_released_vat(account);
            self.forward_error(caller, status, outcome);
        } else if vat.role() == Some(Role::Ledger) {
            self.send_request(
                caller.account,
                ShardId::ROOT,
                &PeerRequest::RegisterLedger { vat, account },
                caller.reply,
            );
        } else {
            let (root, control) = (ObjectReference::new(vat, ROOT_OBJECT), get_control_facet(vat, generation));
            self.answer_caller(caller, &data_map!(vat: vat.0; root: root, control: control));
        }
    }
}

pub fn spawn_contract(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (SpawnOptions { code, arguments, is_upgradable, shard },) = call.decode_arguments()?;
    let code = code.ok_or_else(|| Failure::new_invalid_argument("spawn needs the field \"code\""))?;
    let arguments = arguments.map_or_else(|| Value::Array(Vec::new()).encode().0, |item| item.0);
    let account = call.owner_account();
    let parameters = VatParameters { account, is_upgradable: is_upgradable.unwrap_or(false), arguments };
    let record = objects.reserve_vat(&parameters)?;
    let shard = shard.unwrap_or_else(|| objects.choose_contract_shard(record.vat_count));
    objects.share_quotas(account, shard)?;
    let outcome = objects.send_code(call, account, code, shard, CodeUse::Spawn(parameters))?;
    objects.insert_control_shard(account, shard)?;
    objects.save_account(account, &record);
    Ok(outcome)
}

pub fn create_ledger(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    // The ledger would take a second argument for the kernel's list of its partitions.
    let (EncodedItem(options),) = call.decode_arguments()?;
    // The only reference among the options is the policy. A call to a client succeeds as soon as it is saved.
    if call.references.iter().any(|policy| policy.vat().role() == Some(Role::Session)) {
        return Err(Failure::new_invalid_argument("`policy` must be an object of a contract, not of a client"));
    }
    if let Some(options) = decode_partitioned_options(call) {
        return objects.create_partitioned_ledger(call, &options);
    }
    let account = call.owner_account();
    let (arguments, _) = Value::Array(vec![Value::Data(options.into())]).encode();
    let parameters = VatParameters { account, is_upgradable: false, arguments };
    let record = objects.reserve_vat(&parameters)?;
    // Every operation makes a round trip to the policy.
    let shard = match call.references.first() {
        Some(Reference::Object(policy)) => policy.vat.shard(),
        _ => objects.choose_shard(),
    };
    objects.admit_request(call, shard)?;
    objects.share_quotas(account, shard)?;
    objects.save_account(account, &record);
    objects.forward_call(call, shard, &PeerRequest::StartLedger(parameters))
}
