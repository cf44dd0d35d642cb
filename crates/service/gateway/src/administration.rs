//! The views behind the console, and the operator's refund. The cluster checks the administrator token on every request.

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::StreamExt;
use kenvat_client::audit::{self, AuditSummary, LedgerAudit, list_ledgers, list_stale_shards};
use kenvat_client::json::{convert_integer, parse_integer};
use kenvat_client::load::LoadRanking;
use kenvat_client::names::find_names;
use kenvat_client::objects::Administration;
use kenvat_client::offers::{self, DEFAULT_OFFER_LIMIT, OfferSearch};
use kenvat_client::{Operator, Token};
use kenvat_protocol::session::SESSION_IDLE_TIMEOUTS;
use kenvat_protocol::status::{Metric, ShardStatus, WorkerStatus};
use kenvat_protocol::{ShardId, VatId};
use kenvat_server::health::ClusterHealth;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::time::timeout;

use crate::SharedState;
use crate::cluster::CLUSTER_TIMEOUT;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Bearer, Checked};
use crate::monitoring::list_latency_bounds_us;

const AUDIT_PAGE_LEDGER_COUNT: usize = 50;
const RANKED_ROW_COUNT: usize = 10;
const MAX_NAME_COUNT: usize = 100;
/// The console polls every shard of the cluster, so it gets only what it shows. `/metrics` has the rest.
const SHARD_METRICS: [Metric; 7] = [
    Metric::TurnsTotal,
    Metric::LedgerCallsTakenTotal,
    Metric::FailedTurnsTotal,
    Metric::OverloadedCallsTotal,
    Metric::Vats,
    Metric::InboxMessages,
    Metric::OutboxMessages,
];

/// A token that the cluster has just accepted as the administrator's.
pub struct Administrator(pub Operator);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    cursor: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OfferQuery {
    cursor: Option<u64>,
    ledger: Option<u64>,
    account: Option<u64>,
    agent: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NameQuery {
    /// Separated by commas.
    ids: String,
}

impl FromRequestParts<SharedState> for Administrator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let Bearer(Token { secret, .. }) = Bearer::from_request_parts(parts, state).await?;
        let operator = Operator { client: state.cluster.get_client()?, token: Token { shard: ShardId::ROOT, secret } };
        operator.get_cluster_map().await?;
        Ok(Self(operator))
    }
}

impl Administrator {
    /// Runs `query` in a new session, which is closed even if the request is cancelled.
    async fn run_query<Answer: Future<Output = ApiResult<Value>>>(
        &self,
        query: impl FnOnce(Administration) -> Answer,
    ) -> ApiResult<Json<Value>> {
        let session = self.0.client.open_session_with_timeout(&self.0.token, *SESSION_IDLE_TIMEOUTS.start()).await?;
        let session = scopeguard::guard(session, |session| drop(tokio::spawn(async move { session.close().await })));
        let query_timeout = 3 * CLUSTER_TIMEOUT;
        let answer = timeout(query_timeout, query(Administration(session.root()))).await;
        answer
            .map_err(|_| ApiError::new_unavailable(format!("a shard gave no answer within {query_timeout:?}")))?
            .map(Json)
    }
}

pub async fn get_cluster(Administrator(operator): Administrator) -> ApiResult<Json<Value>> {
    let (settings, map, statuses) = operator.get_cluster_status().await?;
    let ranking = LoadRanking::from_statuses(&statuses, RANKED_ROW_COUNT);
    Ok(Json(json!({
        "load": { "vats": ranking.list_vat_rows(), "accounts": ranking.list_account_rows() },
        "health": ClusterHealth::diagnose(&settings, &map, &statuses),
        "latency_bounds_us": Value::from_iter(list_latency_bounds_us()),
        "workers": Value::from_iter(statuses.iter().map(summarize_worker)),
    })))
}

pub async fn get_names(
    administrator: Administrator,
    Checked(Query(NameQuery { ids })): Checked<Query<NameQuery>>,
) -> ApiResult<Json<Value>> {
    let ids: Option<Vec<u64>> = ids.split(',').take(MAX_NAME_COUNT + 1).map(|id| id.trim().parse().ok()).collect();
    let ids = ids.filter(|ids| ids.len() <= MAX_NAME_COUNT).ok_or_else(|| {
        ApiError::new_invalid_request(format!(
            "ids must be 1 to {MAX_NAME_COUNT} unsigned integers, separated by commas"
        ))
    })?;
    let query =
        async |administration| Ok(json!({ "names": find_names(&administration, ids.into_iter().collect()).await }));
    administrator.run_query(query).await
}

/// `cursor` is an index into the list of ledgers, which grows only at its end.
pub async fn audit_ledgers(
    administrator: Administrator,
    Checked(Query(PageQuery { cursor })): Checked<Query<PageQuery>>,
) -> ApiResult<Json<Value>> {
    let query = async |administration| {
        let stale_shards = list_stale_shards(&administration).await?;
        let mut ledgers = list_ledgers(&administration).await?;
        let ledger_count = ledgers.len();
        let start = (cursor.unwrap_or(0) as usize).min(ledger_count);
        let end = (start + AUDIT_PAGE_LEDGER_COUNT).min(ledger_count);
        let audits: Vec<_> =
            audit::audit_ledgers(&administration, ledgers.drain(start..end).collect(), audit::Completeness::Required)
                .collect()
                .await;
        let mut page = json!(AuditSummary::from_audits(&audits).with_stale_shards(&stale_shards));
        page["ledger_count"] = ledger_count.into();
        page["entries"] = audits.iter().map(LedgerAudit::to_json).collect();
        page["next"] = (end < ledger_count).then_some(end).into();
        Ok(page)
    };
    administrator.run_query(query).await
}

pub async fn list_offers(
    administrator: Administrator,
    Checked(Path(shard)): Checked<Path<u32>>,
    Checked(Query(OfferQuery { cursor, ledger, account, agent })): Checked<Query<OfferQuery>>,
) -> ApiResult<Json<Value>> {
    let query = async |administration: Administration| {
        let (escrow, filter) =
            (administration.get_escrow(shard).await?, json!({ "ledger": ledger, "account": account, "agent": agent }));
        Ok(escrow.inspection.0.call_json("list_offers", &json!([cursor, filter])).await?.to_json()?)
    };
    administrator.run_query(query).await
}

pub async fn search_offers(
    administrator: Administrator,
    Checked(Query(search)): Checked<Query<OfferSearch>>,
) -> ApiResult<Json<Value>> {
    if let Some(limit) = search.limit.filter(|&limit| limit > DEFAULT_OFFER_LIMIT) {
        return Err(ApiError::new_invalid_request(format!("limit {limit} exceeds {DEFAULT_OFFER_LIMIT}")));
    }
    let shard_count = administrator.0.get_cluster_map().await?.1.shard_count();
    let query = async |administration| Ok(json!(offers::search_offers(&administration, shard_count, &search).await?));
    administrator.run_query(query).await
}

pub async fn refund_offer(
    administrator: Administrator,
    Checked(Path((shard, id))): Checked<Path<(u32, u64)>>,
) -> ApiResult<StatusCode> {
    let query = async |administration: Administration| {
        let was_open = administration.get_escrow(shard).await?.inspection.refund_offer(id).await?;
        let create_error = || {
            ApiError::new_not_found(format!("shard {shard} has no open offer {id}: it has ended, or was never made"))
        };
        was_open.then_some(Value::Null).ok_or_else(create_error)
    };
    administrator.run_query(query).await.map(|_| StatusCode::NO_CONTENT)
}

pub async fn inspect_offer(
    administrator: Administrator,
    Checked(Path((ledger, purse, offer_key))): Checked<Path<(u64, u64, u64)>>,
) -> ApiResult<Json<Value>> {
    let query = async |administration: Administration| {
        let entry = list_ledgers(&administration).await?.into_iter().find(|entry| entry.vat == ledger);
        let auditor = entry.ok_or_else(|| ApiError::new_not_found(format!("vat {ledger} is not a ledger")))?.audit;
        match auditor.0.call_json("inspect_offer", &json!([purse, offer_key])).await?.to_json()? {
            Value::Null => Err(ApiError::new_not_found(format!(
                "purse {purse} has no offer with key {offer_key}: it has ended, or was never made"
            ))),
            mut offer => {
                // A ledger's auditor does not learn what an offer tells its agent.
                if let (Some(agent), Some(id)) = (parse_integer(&offer["waiting_for"]), offer.get("id")) {
                    let escrow = administration.get_escrow(VatId(agent).shard().0).await?.inspection;
                    if let Some(data) = escrow.0.call_json("inspect_offer", &json!([id])).await?.to_json()?.get("data")
                    {
                        offer["data"] = data.clone();
                    }
                }
                Ok(offer)
            }
        }
    };
    administrator.run_query(query).await
}

fn summarize_worker(status: &WorkerStatus) -> Value {
    json!({
        "node": status.worker.node(),
        "incarnation": status.incarnation.to_string(),
        "time_us": status.cluster_time_us,
        "process_cpu_microseconds_total": status.metrics.get_value(Metric::ProcessCpuMicrosecondsTotal),
        "commit_latency_counts": status.commit_latency.bucket_counts,
        "shards": Value::from_iter(status.shards.iter().map(summarize_shard)),
    })
}

fn summarize_shard(status: &ShardStatus) -> Value {
    let metrics = SHARD_METRICS.map(|metric| (metric.name().to_owned(), json!(status.metrics.get_value(metric))));
    let hottest_vats = status.hottest_vats.iter().map(|activity| {
        json!({
            "vat": convert_integer(activity.vat.0),
            "role": activity.vat.role().map(|role| format!("{role:?}").to_lowercase()),
            "account": convert_integer(activity.account.0),
            "turn_count": activity.turn_count,
            "inbox_message_count": activity.inbox_message_count,
        })
    });
    json!({ "shard": status.shard, "metrics": Map::from_iter(metrics), "hottest_vats": Value::from_iter(hottest_vats) })
}
