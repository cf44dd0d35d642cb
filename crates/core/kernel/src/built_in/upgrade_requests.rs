//! Keeps a contract's upgrades in order while one of them fetches its module from the home on another shard.

use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{PENDING_CALLS, UPGRADE_REQUESTS, create_key};
use kenvat_protocol::{AccountId, OverloadCause, Role, ShardId, Status, VatId};
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::{Failure, Refusal};
use serde::{Deserialize, Serialize};

use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest};

/// An upgrade stops excluding others after this long, because a shard that lost committed state may never reply.
const UPGRADE_LOCK_TIMEOUT_US: u64 = 3_600_000_000;

#[derive(Serialize, Deserialize)]
struct UpgradeRequest {
    /// The pending call that receives the outcome.
    call_id: u64,
    start_us: u64,
}

fn create_request_key(vat: VatId) -> StateKey {
    create_key(UPGRADE_REQUESTS, vat.0)
}

impl BuiltInObjects<'_, '_> {
    /// Fails while an earlier request to upgrade `vat` is unanswered, and replaces one that has timed out.
    pub(super) fn admit_upgrade(&mut self, vat: VatId) -> Result<(), Failure> {
        let Some(request) = self.read_record::<UpgradeRequest>(create_request_key(vat))? else { return Ok(()) };
        if self.context.clock.unix_time_us.abs_diff(request.start_us) < UPGRADE_LOCK_TIMEOUT_US {
            let reason = format!("{}: vat {vat} is already being upgraded", OverloadCause::VatBusy);
            return Err(Failure::new_refusal(Status::Overloaded, reason));
        }
        self.services.overlay.delete(create_request_key(vat));
        Ok(())
    }

    /// Sends `request` to `home_shard`, and excludes other upgrades of `vat` until it is answered.
    pub(super) fn request_upgrade(
        &mut self,
        call: &Call<'_>,
        vat: VatId,
        home_shard: ShardId,
        request: &PeerRequest,
    ) -> MethodResult {
        self.services.vats.begin_module_wait(vat, &mut self.context.as_vat_context())??;
        let call_id = self.await_request(call, home_shard, request, Continuation::Upgrade(vat));
        let start_us = self.context.clock.unix_time_us;
        self.services.overlay.put_record(create_request_key(vat), &UpgradeRequest { call_id, start_us });
        Ok(Outcome::Deferred)
    }

    /// Makes [`Self::check_upgrade_request`] refuse the modules that are on their way to the contracts of `account`.
    pub(super) fn cancel_upgrade_requests(&mut self, account: AccountId) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(UPGRADE_REQUESTS, &[]);
        for (key, _) in self.services.overlay.scan_bytes(self.context.state, range, usize::MAX)? {
            let vat = VatId(key.parts[0]);
            let description = self.services.vats.describe(vat, &mut self.context.as_vat_context())?;
            if description.is_some_and(|description| description.account == account) {
                self.services.overlay.delete(key);
                self.services.vats.end_module_wait(vat);
            }
        }
        Ok(())
    }

    fn is_current_request(&mut self, vat: VatId, call_id: u64) -> Result<bool, StateError> {
        let request = self.read_record::<UpgradeRequest>(create_request_key(vat))?;
        Ok(request.is_some_and(|request| request.call_id == call_id))
    }

    /// Refuses an upgrade that is answered through `reply`, if its module has arrived after a later upgrade or a rotation.
    pub(super) fn check_upgrade_request(
        &mut self,
        vat: VatId,
        reply: Option<ReplyTarget>,
    ) -> Result<Result<(), Refusal>, StateError> {
        if let Some(target) = reply
            && target.vat == get_kernel_vat(self.services.shard)
            && vat.role() == Some(Role::Contract)
            && !self.is_current_request(vat, target.call_id)?
            && !matches!(
                self.read_record(create_key(PENDING_CALLS, target.call_id))?,
                Some(PendingCall { continuation: Continuation::OneWayCall(_), .. })
            )
        {
            let reason = format!(
                "vat {vat} was not upgraded: its account's token was rotated before the module arrived, or that took more \
                 than an hour, and the vat has had a later upgrade"
            );
            return Ok(Err(Refusal::new(Status::LimitExceeded, reason)));
        }
        Ok(Ok(()))
    }

    pub(super) fn finish_upgrade_request(
        &mut self,
        vat: VatId,
        call_id: u64,
        caller: Caller,
        (status, reply): (Status, &Message),
    ) -> Result<(), StateError> {
        if self.is_current_request(vat, call_id)? {
            self.services.overlay.delete(create_request_key(vat));
            self.services.vats.end_module_wait(vat);
        }
        self.forward_error(caller, status, reply);
        Ok(())
    }
}
