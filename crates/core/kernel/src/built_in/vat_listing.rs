//! Lists an account's vats by scanning the records of each shard in turn, which costs spawning no index.

use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use kenvat_shard_state::object_ids::{find_controlled_vat, get_control_facet};
use kenvat_shard_state::{Failure, Value};
use minicbor::data::Type;
use minicbor::decode::Error;

use super::arguments::{Argument, ArgumentReader};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, data_map};

/// The records that one page covers, whichever account they belong to.
const SCANNED_RECORD_COUNT: usize = 1024;

impl BuiltInObjects<'_, '_> {
    fn request_vat_page(&mut self, call: &Call<'_>, account: AccountId, cursor: Option<VatId>) -> MethodResult {
        let start = cursor.unwrap_or(get_first_cursor(ShardId::ROOT));
        self.admit_request(call, start.shard())?;
        let request = PeerRequest::ListVatsWithShardCount { account, start, shard_count: call.shard_count };
        self.forward_call(call, start.shard(), &request)
    }

    pub(super) fn list_vat_page(&mut self, call: &Call<'_>, account: AccountId, start: VatId) -> MethodResult {
        let context = &mut self.context.as_vat_context();
        let vats = self.services.vats.list_vats(start, SCANNED_RECORD_COUNT + 1, context)?;

        let next_shard = Some(ShardId(start.shard().0 + 1)).filter(|shard| shard.0 <= call.shard_count);
        let next = vats.get(SCANNED_RECORD_COUNT).map(|&(vat, _)| vat).or(next_shard.map(get_first_cursor));
        let own_vats = vats.iter().take(SCANNED_RECORD_COUNT).filter(|(_, description)| description.account == account);
        let items = own_vats.map(|(vat, description)| {
            data_map!(
                vat: vat.0,
                role: if vat.role() == Some(Role::Ledger) { "ledger" } else { "contract" },
                state: description.state,
                heap_bytes: description.heap_bytes,
                inbox_message_count: description.inbox_message_count
            )
        });
        let (items, next) = (Value::Array(items.collect()), Value::from_data(next.map(|vat| vat.0)));
        Ok(Outcome::Reply(Value::Map(vec![("items", items), ("next", next)])))
    }

    /// Answers with the control facet of `vat`, which is on this shard, if it is a contract of `account`.
    pub(super) fn grant_control(&mut self, account: AccountId, vat: VatId) -> MethodResult {
        if vat.role() != Some(Role::Contract) || self.get_vat_description(vat)?.account != account {
            return Err(Failure::new_refusal(
                Status::Forbidden,
                format!("vat {vat} is not a contract of account {account}"),
            ));
        }
        Ok(Outcome::Reply(Value::Reference(get_control_facet(vat, self.read_control_generation(account)?))))
    }
}

fn get_first_cursor(shard: ShardId) -> VatId {
    VatId::new(shard, Role::Contract, 0)
}

pub fn list_own_vats(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (cursor,) = call.decode_arguments()?;
    objects.request_vat_page(call, call.owner_account(), cursor)
}

pub fn list_account_vats(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, cursor) = call.decode_arguments()?;
    let account = objects.resolve_account(selector)?;
    objects.request_vat_page(call, account, cursor)
}

/// A contract's vat id, or its control reference, which may be revoked.
struct ContractSelector(VatId);

impl Argument for ContractSelector {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        if reader.decoder.datatype()? != Type::Tag {
            return reader.read_argument().map(Self);
        }
        let control = find_controlled_vat(&reader.read_argument()?);
        control.map(|(vat, _)| Self(vat)).ok_or_else(|| Error::message("expected a vat id or a control reference"))
    }
}

/// Without this, a contract whose control reference is lost would use its account's quotas for ever.
pub fn recover_control(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (ContractSelector(vat),) = call.decode_arguments()?;
    objects.admit_request(call, vat.shard())?;
    objects.insert_control_shard(call.owner_account(), vat.shard())?;
    objects.forward_call(call, vat.shard(), &PeerRequest::GrantControl { account: call.owner_account(), vat })
}
