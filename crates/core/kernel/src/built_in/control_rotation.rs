//! Ends the control references of an account's contracts when its token is rotated.
//!
//! Each shard counts the account's rotations, and accepts only the control facets of that generation. The home's request to
//! count one follows its earlier spawns and `GrantControl` requests, so whatever the old token has asked for ends too.
//!
//! The home lists the shards that it has asked for a control facet, so that the outage of any other delays no rotation.
//!
//! A shard that has been unavailable can get a control's call before that request. So each call goes to the home and back before it runs.

use std::collections::BTreeSet;

use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{CONTROL_GENERATIONS, create_key};
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::Failure;
use kenvat_shard_state::keys::read_counter;
use kenvat_shard_state::object_ids::{MAX_CONTROL_GENERATION, find_controlled_vat};
use serde::{Deserialize, Serialize};

use super::accounts::NamedAccount;
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, REPLY_NULL};
use crate::work_budget::MESSAGE_COST;

/// A rotation that has replaced the token, and is answered when the listed shards have ended the control references.
#[derive(Serialize, Deserialize)]
pub struct PendingRotation {
    owner: NamedAccount,
    missing_reply_count: u32,
}

const SHARD_LIST_SECTION: u64 = 1;

/// How many forced salvages have found this shard damaged. No account has the id 0.
pub const LOSS_COUNT_KEY: StateKey = StateKey::new(CONTROL_GENERATIONS, [0, 3, 0]);
/// The generations that each of those skips. It exceeds the rotations that one account makes in a period of lost turns.
const SKIPPED_GENERATION_COUNT: u64 = 1 << 12;

/// Appends the write that ends every control facet of a shard that has lost turns. A lost rotation would otherwise revive the
/// facets from before it, and the next rotation those from after it.
pub fn write_control_revocation(state: &mut dyn StateReader, batch: &mut WriteBatch) -> Result<(), StateError> {
    batch.put(LOSS_COUNT_KEY, &encode_value(&(read_counter(state, LOSS_COUNT_KEY)? + 1)));
    Ok(())
}

fn create_shard_key(account: AccountId, shard: ShardId) -> StateKey {
    StateKey::new(CONTROL_GENERATIONS, [account.0, SHARD_LIST_SECTION, shard.0.into()])
}

/// An account from version 0.3.0 or earlier lacks this key, and may have control facets on any shard.
fn create_complete_list_key(account: AccountId) -> StateKey {
    StateKey::new(CONTROL_GENERATIONS, [account.0, 2, 0])
}

impl BuiltInObjects<'_, '_> {
    /// Must accompany the creation of `account`.
    pub(super) fn create_control_shard_list(&mut self, account: AccountId) {
        self.services.overlay.put_record(create_complete_list_key(account), &());
    }

    /// Must accompany each request of the home that `shard` can answer with a control facet.
    pub(super) fn insert_control_shard(&mut self, account: AccountId, shard: ShardId) -> Result<(), StateError> {
        if !self.has_record(create_shard_key(account, shard))? {
            self.services.overlay.put_record(create_shard_key(account, shard), &());
        }
        Ok(())
    }

    /// The result includes the home's shard, for [`Self::check_rotation_count`].
    fn list_control_shards(&mut self, call: &Call<'_>, account: AccountId) -> Result<BTreeSet<ShardId>, StateError> {
        if !self.has_record(create_complete_list_key(account))? || self.has_lost_turns()? {
            return Ok((1..=call.shard_count).map(ShardId).collect());
        }
        let range = StateKey::get_prefix_range(CONTROL_GENERATIONS, &[account.0, SHARD_LIST_SECTION]);
        let entries = self.services.overlay.scan_bytes(self.context.state, range, usize::MAX)?;
        Ok(entries.iter().map(|(key, _)| ShardId(key.parts[2] as u32)).chain([self.services.shard]).collect())
    }

    /// Returns whether the homes of this shard may have forgotten some of their contracts.
    pub(super) fn has_lost_turns(&mut self) -> Result<bool, StateError> {
        self.has_record(LOSS_COUNT_KEY)
    }

    fn read_rotation_count(&mut self, account: AccountId) -> Result<u32, StateError> {
        Ok(self.read_record(create_key(CONTROL_GENERATIONS, account.0))?.unwrap_or(0))
    }

    pub(super) fn read_control_generation(&mut self, account: AccountId) -> Result<u32, StateError> {
        let skipped_count = self.read_record::<u64>(LOSS_COUNT_KEY)?.unwrap_or(0) * SKIPPED_GENERATION_COUNT;
        let generation = u64::from(self.read_rotation_count(account)?) + skipped_count;
        Ok((generation % (u64::from(MAX_CONTROL_GENERATION) + 1)) as u32)
    }

    /// Returns the vat of the facet `control`, unless a rotation has ended that.
    pub(super) fn resolve_control(&mut self, control: &ObjectReference) -> Result<VatId, Failure> {
        let (vat, generation) = find_controlled_vat(control).expect("only a control facet has these methods");
        let account = self.get_vat_description(vat)?.account;
        self.services.check_account_enabled(account, self.context)?;
        if generation != self.read_control_generation(account)? {
            let reason = "the control reference was revoked by a rotation of its account's token, or by a forced \
                          salvage; the account's home returns a new one from recover_control";
            return Err(Failure::new_refusal(Status::Retired, reason));
        }
        Ok(vat)
    }

    /// Returns the shard of the home of `vat`, if a call of its control must pass through that.
    pub(super) fn find_confirming_shard(&mut self, vat: VatId) -> Result<Option<ShardId>, Failure> {
        let home_shard = self.get_vat_description(vat)?.account.home_vat().shard();
        Ok((home_shard != vat.shard() && self.has_format_version_5()).then_some(home_shard))
    }

    /// No other shard has counted more rotations than this one, which is the home's.
    pub(super) fn check_rotation_count(&mut self, account: AccountId) -> Result<(), Failure> {
        if self.read_rotation_count(account)? == MAX_CONTROL_GENERATION {
            let reason = format!("account {account} has reached the limit of {MAX_CONTROL_GENERATION} rotations");
            return Err(Failure::new_refusal(Status::LimitExceeded, reason));
        }
        Ok(())
    }

    pub(super) fn start_control_rotation(&mut self, call: &Call<'_>, owner: NamedAccount) -> MethodResult {
        let shards = self.list_control_shards(call, owner.account)?;
        let missing_reply_count = shards.len() as u32;
        self.charge_work(call, MESSAGE_COST * missing_reply_count);
        let (target, request) = (self.allocate_reply_target(), PeerRequest::RetireControls(owner.account));
        for shard in shards {
            self.send_request(call.caller.account, shard, &request, Some(target));
        }
        let rotation = PendingRotation { owner, missing_reply_count };
        self.save_pending_call(target.call_id, &PendingCall::new(call, Continuation::Rotation(rotation)));
        Ok(Outcome::Deferred)
    }

    /// Also cancels the upgrades in progress, which could otherwise replace the code after the owner has checked it.
    pub(super) fn retire_controls(&mut self, account: AccountId) -> MethodResult {
        let rotation_count = self.read_rotation_count(account)? + 1;
        self.services.overlay.put_record(create_key(CONTROL_GENERATIONS, account.0), &rotation_count);
        self.cancel_upgrade_requests(account)?;
        self.services.vats.cancel_upgrades(account, &mut self.context.as_vat_context())?;
        REPLY_NULL
    }

    /// Counts one shard's answer, and returns whether it was the last.
    pub(super) fn continue_rotation(&mut self, rotation: &mut PendingRotation, caller: Caller) -> bool {
        rotation.missing_reply_count -= 1;
        if rotation.missing_reply_count == 0 {
            self.answer_caller(caller, &rotation.owner.clone().into_value());
        }
        rotation.missing_reply_count == 0
    }
}
