//! The table of routes, and what applies to every request.

use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use tower_http::cors::{Any, CorsLayer};

use crate::body::RequestBody;
use crate::error::ApiError;
use crate::{SharedState, administration, assets, monitoring, sessions};

const OPENAPI_DESCRIPTION: &str = include_str!("../openapi.json");
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);

fn list_api_routes() -> Vec<(&'static str, MethodRouter<SharedState>)> {
    vec![
        ("/v1/sessions", post(sessions::open_session)),
        ("/v1/sessions/{id}", get(sessions::get_position).delete(sessions::close_session)),
        ("/v1/sessions/{id}/calls", post(sessions::submit_batch)),
        ("/v1/sessions/{id}/calls/{sequence}", get(sessions::get_reply).put(sessions::submit_call)),
        ("/v1/sessions/{id}/events", get(sessions::list_events)),
        ("/v1/cluster", get(administration::get_cluster)),
        ("/v1/audits", get(administration::audit_ledgers)),
        ("/v1/shards/{shard}/offers", get(administration::list_offers)),
        ("/v1/ledgers/{ledger}/purses/{purse}/offers/{offer_key}", get(administration::inspect_offer)),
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
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, sessions::IDEMPOTENCY_KEY])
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

/// Applies the request limit, counts the response and keeps it out of caches.
async fn supervise_request(State(state): State<SharedState>, request: Request, next: Next) -> Response {
    let mut response = match state.request_permits.try_acquire() {
        Ok(_permit) => run_handler(request, next).await,
        Err(_) => {
            let message =
                format!("this node has {} requests in progress (http.max_connections)", state.max_connections);
            ApiError::new_unavailable(message).into_response()
        }
    };
    state.monitor.count_response(response.status());
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

async fn run_handler(mut request: Request, next: Next) -> Response {
    let body = RequestBody::new(std::mem::take(request.body_mut()));
    request.extensions_mut().insert(body.clone());
    let response = next.run(request).await;
    body.discard_remainder().await;
    response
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
