//! Lists and closes an account's sessions. They are on the shards of their tokens, so a list scans each shard in turn.

use kenvat_protocol::{AccountId, Role, ShardId, VatId};
use kenvat_shard_state::{Failure, Value};
use serde::{Deserialize, Serialize};

use super::accounts::AccountSelector;
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, data_map};
use crate::work_budget::SCAN_COST;

#[derive(Serialize, Deserialize)]
pub struct SessionTask {
    account: AccountId,
    min_idle_ms: u64,
    /// The session to close, or the start of the page.
    session: VatId,
    /// For a page, the shards that the caller's shard knows of.
    shard_count: Option<u32>,
}

fn get_first_cursor(shard: ShardId) -> VatId {
    VatId::new(shard, Role::Session, 0)
}

impl BuiltInObjects<'_, '_> {
    fn forward_session_task(&mut self, call: &Call<'_>, task: SessionTask) -> MethodResult {
        let session = task.session;
        if session.role() != Some(Role::Session) {
            return Err(Failure::new_invalid_argument(format!("{session} is not a session's id or a page's `next`")));
        }
        self.admit_request(call, session.shard())?;
        self.forward_call(call, session.shard(), &PeerRequest::Sessions(task))
    }

    pub(super) fn run_session_task(&mut self, call: &Call<'_>, task: SessionTask) -> MethodResult {
        let (index, filter) = (task.session.index(), (task.account, task.min_idle_ms));
        let Some(shard_count) = task.shard_count else {
            return Ok(Outcome::Reply(Value::from_data(self.sessions.close_session(
                index,
                filter,
                self.services,
                self.context,
            )?)));
        };
        self.charge_work(call, SCAN_COST);
        let (sessions, next_index) = self.sessions.list_sessions(index, filter, self.services, self.context)?;
        let (shard, shard_count) = (self.services.shard, self.record_shard_count(shard_count));
        let next_shard_cursor = (shard.0 < shard_count).then(|| get_first_cursor(ShardId(shard.0 + 1)));
        let next = next_index.map(|index| VatId::new(shard, Role::Session, index)).or(next_shard_cursor);
        let items = sessions.into_iter().map(|description| {
            data_map!(
                session: description.session.0,
                vat: description.vat.0,
                idle_ms: description.idle_ms,
                idle_timeout_ms: description.idle_timeout_ms,
                pending_call_count: description.pending_call_count,
                event_bytes: description.event_bytes
            )
        });
        let (items, next) = (Value::Array(items.collect()), Value::from_data(next.map(|session| session.0)));
        Ok(Outcome::Reply(Value::Map(vec![("items", items), ("next", next)])))
    }

    fn request_session_page(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        min_idle_ms: Option<u64>,
        cursor: Option<VatId>,
    ) -> MethodResult {
        let (session, min_idle_ms) = (cursor.unwrap_or(get_first_cursor(ShardId::ROOT)), min_idle_ms.unwrap_or(0));
        self.forward_session_task(
            call,
            SessionTask { account, min_idle_ms, session, shard_count: Some(call.shard_count) },
        )
    }

    fn request_session_end(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        session: VatId,
        min_idle_ms: Option<u64>,
    ) -> MethodResult {
        self.forward_session_task(
            call,
            SessionTask { account, min_idle_ms: min_idle_ms.unwrap_or(0), session, shard_count: None },
        )
    }

    /// Without `selector`, it is the operator.
    fn resolve_session_owner(
        &mut self,
        call: &Call<'_>,
        selector: Option<AccountSelector>,
    ) -> Result<AccountId, Failure> {
        selector.map_or(Ok(call.owner_account()), |selector| self.resolve_account(selector))
    }
}

pub fn list_own_sessions(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (min_idle_ms, cursor) = call.decode_arguments()?;
    objects.request_session_page(call, call.owner_account(), min_idle_ms, cursor)
}

pub fn list_account_sessions(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, min_idle_ms, cursor) = call.decode_arguments()?;
    let account = objects.resolve_session_owner(call, selector)?;
    objects.request_session_page(call, account, min_idle_ms, cursor)
}

pub fn close_own_session(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (session, min_idle_ms) = call.decode_arguments()?;
    objects.request_session_end(call, call.owner_account(), session, min_idle_ms)
}

pub fn close_account_session(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, session, min_idle_ms) = call.decode_arguments()?;
    let account = objects.resolve_session_owner(call, selector)?;
    objects.request_session_end(call, account, session, min_idle_ms)
}
