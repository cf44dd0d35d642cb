//! Creates a ledger in the ledger service of its home shard.

use kenvat_interface::{Handle, LedgerOptions, decode_payload};
use kenvat_protocol::message::{ObjectReference, Reference};
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::{AccountStatus, Failure, References};

use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest};

/// Decodes and checks the options of `create_ledger`, whose handles are indexes into `references`.
fn decode_options(options: &[u8], references: &References) -> Result<LedgerOptions<ObjectReference>, Failure> {
    let mut handles = Vec::from_iter((0..references.len() as u64).map(|value| Handle { kind: Handle::SLOT, value }));
    let options = decode_payload::<LedgerOptions>(options, &mut handles)
        .and_then(|options| options.check_values().map(|()| options));
    let LedgerOptions { name, supply, policy, policy_timeout_us, partition_count, is_seizable } =
        options.map_err(|error| {
            Failure::new_refusal(error.status(), format!("invalid `options` of create_ledger: {}", error.message()))
        })?;
    let policy = match policy.map(|handle| &references[handle.value as usize]) {
        Some(Reference::Object(policy)) => Some(policy.clone()),
        Some(Reference::Reply(_)) => return Err(Failure::new_invalid_argument("`policy` must be an object")),
        None => None,
    };
    Ok(LedgerOptions { name, supply, policy, policy_timeout_us, partition_count, is_seizable })
}

impl BuiltInObjects<'_, '_> {
    /// Creates an ordinary ledger that the home of `account` has reserved. `arguments` is an array with only the options.
    pub(super) fn start_ledger(&mut self, call: &Call<'_>, account: AccountId, arguments: &[u8]) -> MethodResult {
        let vat = self.services.vats.allocate_ledger_id();
        self.insert_ledger(call, account, &arguments[1..], vec![vat])
            .inspect_err(|_| self.report_released_vat(account))?;
        self.send_request(
            call.caller.account,
            ShardId::ROOT,
            &PeerRequest::RegisterLedger { vat, account },
            call.caller.reply,
        );
        Ok(Outcome::Deferred)
    }

    /// Creates the ledger whose id is the first of `partitions`, which is on this shard.
    pub(super) fn insert_ledger(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        options: &[u8],
        partitions: Vec<VatId>,
    ) -> Result<(), Failure> {
        // A deletion visits this shard once, and can do so while the other partitions start.
        if let status @ AccountStatus::Deleted { .. } = self.get_overrides(account)?.get_status() {
            status.check_enabled(account)?;
        }
        let (vat, options) = (partitions[0], decode_options(options, call.references)?);
        self.services
            .call_ledger(self.context, |ledger, host| ledger.create_ledger(vat, account, options, partitions, host))?;
        Ok(self.services.vats.insert_ledger_record(vat, account, &mut self.context.as_vat_context())?)
    }
}
