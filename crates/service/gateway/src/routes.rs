//! The table of routes, and what applies to every request.

use std::pin::pin;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, delete, get, post, put};
use axum::{Extension, Router};
use futures_util::future::{Either, select};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower_http::cors::{AllowHeaders, Any, CorsLayer};

use crate::body::{RequestBody, charge_response};
use crate::error::ApiError;
use crate::pool::PoolHolding;
use crate::requester::{Connection, Requester};
use crate::{SharedState, administration, assets, backups, call_times, leadership, monitoring, records, sessions};

const OPENAPI_DESCRIPTION: &str = include_str!("../openapi.json");
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

pub fn list_api_routes() -> Vec<(&'static str, MethodRouter<SharedState>)> {
    vec![
        ("/v1/sessions", post(sessions::open_session)),
        ("/v1/sessions/{id}", get(sessions::get_position).delete(sessions::close_session)),
        ("/v1/sessions/{id}/calls", post(sessions::submit_batch)),
        ("/v1/sessions/{id}/calls/{sequence}", get(sessions::get_reply).put(sessions::submit_call)),
        ("/v1/sessions/{id}/calls/{sequence}/state", get(sessions::get_call_state)),
        ("/v1/sessions/{id}/claims", post(sessions::claim_session)),
        ("/v1/sessions/{id}/events", get(sessions::list_events)),
        ("/v1/calls", post(sessions::run_single_call)),
        ("/v1/cluster", get(administration::get_cluster)),
        ("/v1/nodes/{node}/cordon", put(leadership::set_cordon).delete(leadership::set_cordon)),
        ("/v1/nodes/{node}/maintenance", put(leadership::start_maintenance).delete(leadership::end_maintenance)),
        ("/v1/leader-zones", put(leadership::set_leader_zones).delete(leadership::clear_leader_zones)),
        ("/v1/names", get(administration::get_names)),
        ("/v1/audits", get(administration::audit_ledgers)),
        ("/v1/settlements", post(records::read_settlements)),
        ("/v1/usage", get(records::read_usage)),
        ("/v1/cluster/events", get(records::list_events)),
        ("/v1/offers", get(administration::search_offers)),
        ("/v1/shards/{shard}/offers", get(administration::list_offers)),
        ("/v1/shards/{shard}/offers/{offer_id}", delete(administration::refund_offer)),
        ("/v1/ledgers/{ledger}/purses/{purse}/offers/{offer_key}", get(administration::inspect_offer)),
        ("/v1/backups/{name}", get(backups::get_backup).put(backups::start_backup)),
        ("/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], OPENAPI_DESCRIPTION))),
        ("/metrics", get(monitoring::get_metrics)),
        ("/healthz", get(monitoring::check_liveness)),
        ("/readyz", get(monitoring::check_readiness)),
    ]
}

pub fn build_router(state: SharedState) -> Router {
    // Any page may call the API: authority comes from a header that the page must supply, never from a cookie.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods(Any)
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([call_times::TIME])
        .max_age(PREFLIGHT_MAX_AGE);
    let add_route = |router: Router<SharedState>, (path, handlers): (&str, MethodRouter<SharedState>)| {
        let handlers = handlers.fallback(refuse_method);
        router.route(path, if path.starts_with("/v1/") { handlers.layer(cors.clone()) } else { handlers })
    };
    list_api_routes()
        .into_iter()
        .fold(assets::build_router(), add_route)
        .fallback(async || ApiError::new_not_found("no such path; /v1/openapi.json lists the paths"))
        .layer(middleware::from_fn_with_state(state.clone(), supervise_request))
        .with_state(state)
}

async fn refuse_method(method: Method) -> ApiError {
    let message = format!("this path has no method {method}; the Allow header lists its methods");
    ApiError::new_refusal(StatusCode::METHOD_NOT_ALLOWED, "InvalidRequest", message)
}

/// Charges the request and its bodies to their pools, counts the response and keeps it out of caches.
async fn supervise_request(
    State(state): State<SharedState>,
    Extension(connection): Extension<Connection>,
    mut request: Request,
    next: Next,
) -> Response {
    let (requester, eviction) = (Requester::new(&connection), CancellationToken::new());
    let _request_holding = state.requests.add_holding(&requester.holder, 1, &eviction);
    let body_holding = state.body_bytes.add_holding(&requester.holder, 0, &eviction);
    request.extensions_mut().insert(requester.clone());
    let response = eviction.run_until_cancelled(pin!(run_handler(request, body_holding, next))).await;
    let response = response.unwrap_or_else(|| {
        let message = "this node has too many requests or bytes in progress, and this caller has the most";
        ApiError::new_unavailable(message).into_response()
    });
    // Only closing its connection frees a response that the peer does not read.
    let mut response =
        charge_response(response, state.body_bytes.add_holding(&requester.holder, 0, &connection.eviction)).await;
    state.monitor.count_response(response.status());
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if let Some(time_ms) = state.cluster.get_cluster_time_ms() {
        response.headers_mut().insert(call_times::TIME, time_ms.into());
    }
    response
}

async fn run_handler(mut request: Request, body_holding: PoolHolding, next: Next) -> Response {
    if request.body().is_end_stream() && request.method() == Method::GET {
        return next.run(request).await;
    }
    let (body, read_body) = RequestBody::new(std::mem::take(request.body_mut()), body_holding);
    request.extensions_mut().insert(body);
    match select(pin!(next.run(request)), pin!(read_body)).await {
        Either::Left((response, read_body)) => (timeout(DISCARD_TIMEOUT, read_body).await, response).1,
        Either::Right(((), response)) => response.await,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The tests on real processes check the methods, statuses and bodies of these paths.
    #[test]
    fn openapi_description_lists_exactly_the_routed_paths() {
        let description: serde_json::Value = serde_json::from_str(OPENAPI_DESCRIPTION).unwrap();
        let described_paths: BTreeSet<_> =
            description["paths"].as_object().unwrap().keys().map(String::as_str).collect();
        assert_eq!(described_paths, list_api_routes().into_iter().map(|(path, _)| path).collect());
    }
}
