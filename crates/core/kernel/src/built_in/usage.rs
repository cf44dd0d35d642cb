//! Usage and quotas. Every shard counts and enforces its own; the home adds them up and distributes changes.

use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId};
use kenvat_shard_state::{AccountQuotas, DEFAULTS_ACCOUNT, Failure, NamedValues, QuotaOverrides, Value};
use serde::{Deserialize, Serialize};

use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest, data_map};
use crate::Runtime;
use crate::work_budget::MESSAGE_COST;

/// Beside its usage, a shard answers with the number of shards that it knows of.
const SHARD_COUNT_FIELD: &str = "shard_count";

/// A home's exchange with every shard, in which it sends its quotas and receives the usage.
#[derive(Serialize, Deserialize)]
pub struct UsageQuery {
    missing_reply_count: u32,
    /// The sum so far, if the caller has asked for it.
    usage: Option<NamedValues>,
    quotas: QuotaOverrides,
}

#[derive(Serialize, Deserialize)]
pub struct QueryScope {
    account: AccountId,
    /// The shards through this id have been asked.
    shard_count: u32,
}

fn decode_answer(payload: &[u8]) -> NamedValues {
    minicbor_serde::from_slice(payload).unwrap_or_default()
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn get_quotas(&mut self, account: AccountId) -> Result<AccountQuotas, StateError> {
        self.services.vats.get_account_quotas(account, &mut self.context.as_vat_context())
    }

    pub(super) fn get_overrides(&mut self, account: AccountId) -> Result<QuotaOverrides, StateError> {
        self.services.vats.get_quota_overrides(account, &mut self.context.as_vat_context())
    }

    /// Returns every quota with the limit that the operator's settings give it.
    fn list_limits(&self, overrides: &QuotaOverrides) -> NamedValues {
        self.services.vats.default_quotas().apply_overrides(overrides).list_limits()
    }

    /// Precedes a home's request to `shard`, which may have been added after the quotas were last changed.
    pub(super) fn share_quotas(&mut self, account: AccountId, shard: ShardId) -> Result<(), StateError> {
        let quotas = self.get_overrides(account)?;
        if !quotas.0.is_empty() {
            self.send_request(account, shard, &PeerRequest::ExchangeQuotas { account, quotas }, None);
        }
        Ok(())
    }

    pub(super) fn set_overrides(&mut self, account: AccountId, quotas: &QuotaOverrides) -> Result<(), StateError> {
        self.services.vats.set_quota_overrides(account, quotas, &mut self.context.as_vat_context())
    }

    /// Adopts the home's quotas, and answers with this shard's usage.
    pub(super) fn exchange_quotas(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        quotas: &QuotaOverrides,
    ) -> MethodResult {
        self.set_overrides(account, quotas)?;
        let vat_usage = self.services.vats.report_usage(account, &mut self.context.as_vat_context())?;
        let mut usage = vat_usage.list_values();
        let module_bytes = self.services.vats.read_module_bytes(account, &mut self.context.as_vat_context())?;
        usage.insert("module_bytes".into(), module_bytes);
        usage.insert("disk_bytes".into(), vat_usage.get_disk_bytes());
        usage.insert("reserved_disk_bytes".into(), self.services.vats.get_reserved_disk_bytes(account));
        usage.insert("refused_call_count".into(), self.services.router.flow_control.get_refusal_count(account));
        // One query reaches all shards of a thread, of which only the first may count its rates.
        let Runtime { usage_queries, vats, .. } = &mut *self.context.runtime;
        let is_first = call.caller.reply.is_some_and(|reply| usage_queries.insert(account, reply) != Some(reply));
        let rates = if is_first { vats.cost_limiter.get_account_rates(account) } else { Default::default() };
        usage.insert("used_ns_per_s".into(), rates.used_ns_per_s);
        usage.insert("reserved_ns_per_s".into(), rates.reserved_ns_per_s);
        usage.insert(SHARD_COUNT_FIELD.into(), self.services.known_shard_count.into());
        Ok(Outcome::Reply(Value::from_data(usage)))
    }

    pub(super) fn collect_usage(&mut self, call: &Call<'_>, account: AccountId) -> MethodResult {
        let record = self.read_account(account)?;
        let usage = [
            ("token_count".into(), record.token_count),
            ("name_count".into(), record.name_count),
            ("uploaded_bytes".into(), record.uploaded_bytes),
        ];
        self.start_usage_query(call, account, Some(usage.into()), false)
    }

    pub(super) fn change_quotas(&mut self, call: &Call<'_>, account: AccountId, changes: NamedValues) -> MethodResult {
        if account != DEFAULTS_ACCOUNT {
            self.read_account(account)?;
        }
        let mut quotas = self.get_overrides(account)?;
        let limits = self.list_limits(&quotas);
        if let Some(name) = changes.keys().find(|name| !limits.contains_key(*name)) {
            let names = limits.into_keys().collect::<Vec<_>>().join(", ");
            return Err(Failure::new_invalid_argument(format!("unknown quota {name:?}; expected one of {names}")));
        }
        quotas.0.extend(changes);
        self.set_overrides(account, &quotas)?;
        self.start_usage_query(call, account, None, false)
    }

    /// Sends the account's overrides, which contain its status, to every shard. The answer is null.
    pub(super) fn distribute_status(&mut self, call: &Call<'_>, account: AccountId) -> MethodResult {
        self.start_usage_query(call, account, None, true)
    }

    fn start_usage_query(
        &mut self,
        call: &Call<'_>,
        account: AccountId,
        usage: Option<NamedValues>,
        is_status_change: bool,
    ) -> MethodResult {
        self.charge_work(call, MESSAGE_COST * call.shard_count);
        let quotas = QuotaOverrides(self.get_quotas(account)?.configured.list_limits());
        let target = self.allocate_reply_target();
        let mut query = UsageQuery { missing_reply_count: 0, usage, quotas };
        let mut scope = QueryScope { account, shard_count: 0 };
        self.query_further_shards(&mut query, &mut scope, call.caller, target)?;
        let continuation =
            if is_status_change { Continuation::StatusChange } else { Continuation::UsageQueryWithScope };
        self.save_pending_call(target.call_id, &PendingCall::new(call, continuation(query, scope)));
        Ok(Outcome::Deferred)
    }

    /// Asks the known shards that are not in `scope` yet.
    fn query_further_shards(
        &mut self,
        query: &mut UsageQuery,
        scope: &mut QueryScope,
        caller: Caller,
        target: ReplyTarget,
    ) -> Result<(), StateError> {
        let request =
            PeerRequest::ExchangeQuotas { account: scope.account, quotas: self.get_overrides(scope.account)? };
        while scope.shard_count < self.services.known_shard_count {
            scope.shard_count += 1;
            query.missing_reply_count += 1;
            self.send_request(caller.account, ShardId(scope.shard_count), &request, Some(target));
        }
        Ok(())
    }

    /// Includes the shards of which an answer tells, because its sender may have [copied](super::quota_copy) older quotas to them.
    pub(super) fn extend_usage_query(
        &mut self,
        query: &mut UsageQuery,
        scope: &mut QueryScope,
        caller: Caller,
        (target, payload): (ReplyTarget, &[u8]),
    ) -> Result<(), StateError> {
        self.record_shard_count(decode_answer(payload).get(SHARD_COUNT_FIELD).map_or(0, |&count| count as u32));
        self.query_further_shards(query, scope, caller, target)
    }

    /// Adds one shard's answer, and returns whether it was the last.
    pub(super) fn continue_usage_query(&mut self, query: &mut UsageQuery, caller: Caller, payload: &[u8]) -> bool {
        if let Some(usage) = &mut query.usage {
            for (name, value) in decode_answer(payload).into_iter().filter(|(name, _)| name != SHARD_COUNT_FIELD) {
                let sum = usage.entry(name).or_default();
                *sum = sum.saturating_add(value);
            }
        }
        query.missing_reply_count -= 1;
        if query.missing_reply_count > 0 {
            return false;
        }
        let quotas = self.list_limits(&query.quotas);
        let result = match &query.usage {
            Some(usage) => data_map!(usage: usage, quotas: quotas),
            None => Value::from_data(quotas),
        };
        self.answer_caller(caller, &result);
        true
    }
}

pub fn get_own_usage(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let () = call.decode_arguments()?;
    (1..=call.shard_count).try_for_each(|shard| objects.admit_request(call, ShardId(shard)))?;
    objects.collect_usage(call, call.owner_account())
}

pub fn get_account_usage(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector,) = call.decode_arguments()?;
    objects.forward_to_home(call, selector, PeerRequest::CollectUsage)
}

pub fn set_quotas(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (selector, changes) = call.decode_arguments()?;
    objects.forward_to_home(call, selector, |account| PeerRequest::ChangeQuotas { account, changes })
}

pub fn set_default_quotas(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (changes,) = call.decode_arguments()?;
    objects.change_quotas(call, DEFAULTS_ACCOUNT, changes)
}
