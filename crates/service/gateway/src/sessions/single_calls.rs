//! One call in one request. The node opens a session for it, so only an idempotency key makes a repeat safe.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::future::try_join_all;
use kenvat_client::json::{InputValue, decode_json_text, encode_json};
use kenvat_client::names::{TOKEN_TARGET_NAME, list_named_references, resolve_name};
use kenvat_client::{ClientError, Reference, Reply, Status, Token};
use kenvat_protocol::Role;
use kenvat_protocol::session::Command;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::commands::check_tree_size;
use super::{check_token_shard, check_wait_ms};
use crate::SharedState;
use crate::body::{RequestBody, build_json_response, parse_body};
use crate::call_times::CallTime;
use crate::cluster::CLUSTER_TIMEOUT;
use crate::error::{ApiError, ApiResult, Outcome};
use crate::extract::{Bearer, Checked};
use crate::requester::Requester;

/// Ends the session if this node fails before it has closed it.
const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_BODY_BYTES: usize = 2 << 20;
const MAX_NAME_COUNT: usize = 64;
/// The methods of ledgers that move rights, each with the index of its key among the arguments, or with its keyed replacement.
const KEYED_METHODS: [(&str, Result<usize, &str>); 7] = [
    ("transfer", Ok(3)),
    ("withdraw", Ok(2)),
    ("issue", Ok(3)),
    ("redeem", Ok(2)),
    ("seize", Ok(3)),
    ("deposit", Err("transfer")),
    ("make_offer", Err("submit_offer")),
];

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CallQuery {
    wait_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `method`")]
struct CallBody {
    target: Option<String>,
    method: String,
    #[serde(default)]
    arguments: Vec<InputValue>,
    save: Option<String>,
}

#[derive(Serialize)]
struct ResultBody {
    result: Box<RawValue>,
}

pub async fn run_single_call(
    State(state): State<SharedState>,
    Bearer(token): Bearer<Token>,
    Checked(Query(CallQuery { wait_ms })): Checked<Query<CallQuery>>,
    call_time: CallTime,
    Extension(requester): Extension<Requester>,
    Extension(body): Extension<RequestBody>,
) -> ApiResult<Response> {
    let wait_duration = check_wait_ms(wait_ms)?;
    check_token_shard(&token)?;
    let client = state.cluster.get_client()?;
    let session =
        client.open_session_with_timeout(&token, SESSION_IDLE_TIMEOUT).await.map_err(ApiError::from_open_error)?;
    let session = scopeguard::guard(session, |session| drop(tokio::spawn(async move { session.close().await })));
    let (party, root) = (session.party(), session.root());
    requester.identify_party(party);
    let bytes = body.read_bytes().await?;
    let size_bytes = bytes.len();
    let parse_call = move || {
        if bytes.len() > MAX_BODY_BYTES {
            return Err(ApiError::new_limit_exceeded(format!("body size {} exceeds {MAX_BODY_BYTES}", bytes.len())));
        }
        check_tree_size(&bytes)?;
        parse_body::<CallBody>(&bytes)
    };
    let CallBody { target, method, arguments, save } =
        state.conversions.run_conversion(party, size_bytes, parse_call).await?;
    let mut arguments = Value::from_iter(arguments.into_iter().map(|argument| argument.0));
    let lookup = resolve_names(&root, target.as_deref().unwrap_or(TOKEN_TARGET_NAME), &mut arguments);
    let target = limit_wait(wait_duration.max(CLUSTER_TIMEOUT), lookup).await?;
    check_key(&target, &method, &arguments)?;
    let encode_arguments = move || encode_json(&arguments).map_err(ApiError::new_invalid_request);
    let arguments = state.conversions.run_conversion(party, size_bytes, encode_arguments).await?;
    let (payload, handles) = (arguments.payload, arguments.handles);
    let mut command = Command::Call { target_slot: target.slot(), method, payload, handles, is_urgent: false };
    call_time.date_command(&mut command);
    let reply = session.submit_command(command);
    // The closing of the session would discard a call that is not admitted, however often it is repeated.
    let Ok(reply) = timeout(wait_duration, reply).await else {
        _ = timeout(CLUSTER_TIMEOUT.saturating_sub(wait_duration), session.flush()).await;
        return Err(create_timeout_error(wait_duration));
    };
    let reply = reply?;
    if let Some(name) = &save {
        let (size_bytes, reply) = (reply.payload.len(), reply.clone());
        let find_reference = move || ApiResult::Ok(reply.order_references().into_iter().next());
        let reference = state.conversions.run_conversion(party, size_bytes, find_reference).await?;
        limit_wait(wait_duration.max(CLUSTER_TIMEOUT), save_reference(&root, name, reference)).await?;
    }
    let Reply { payload, references, .. } = reply;
    let size_bytes = payload.len();
    let build_response = move || {
        let result = decode_json_text(&payload, &references).map_err(|error| {
            ApiError::new_refusal(StatusCode::UNPROCESSABLE_ENTITY, "UndecodablePayload", error)
                .with_outcome(Outcome::Failed)
        })?;
        build_json_response(StatusCode::OK, &ResultBody { result })
    };
    state.conversions.run_conversion(party, size_bytes, build_response).await
}

fn create_timeout_error(wait_duration: Duration) -> ApiError {
    ApiError::new_unavailable(format!("the call has no reply after {wait_duration:?}"))
}

async fn limit_wait<T>(wait_duration: Duration, future: impl Future<Output = ApiResult<T>>) -> ApiResult<T> {
    timeout(wait_duration, future).await.map_err(|_| create_timeout_error(wait_duration))?
}

/// Replaces each name in `arguments` by its slot, and returns the reference that `target` names.
async fn resolve_names(root: &Reference, target: &str, arguments: &mut Value) -> ApiResult<Reference> {
    let (mut values, mut references) = (list_named_references(arguments), BTreeMap::from([(target.to_owned(), None)]));
    for value in &values {
        let name =
            value.as_str().ok_or_else(|| ApiError::new_invalid_request("without a session, `$ref` must be a name"))?;
        references.insert(name.to_owned(), None);
        if references.len() > MAX_NAME_COUNT {
            return Err(ApiError::new_limit_exceeded(format!("the call has more than {MAX_NAME_COUNT} names")));
        }
    }
    let lookups = references.iter_mut().map(async |(name, reference): (&String, &mut Option<Reference>)| {
        *reference = Some(resolve_name(root, name).await.map_err(|error| match error {
            ClientError::Rejected { status, message } | ClientError::Failed { status, message } => {
                ClientError::Rejected { status, message: format!("{message} (for the name {name:?})") }
            }
            ClientError::UnexpectedReply { .. } => {
                let message = format!("the token's target has returned no reference for the name {name:?}");
                ClientError::Rejected { status: Status::InvalidReference, message }
            }
            error => error,
        })?);
        Ok::<_, ClientError>(())
    });
    try_join_all(lookups).await?;
    let get_reference = |name: &str| references[name].clone().expect("every name is resolved");
    values.iter_mut().for_each(|value| **value = get_reference(value.as_str().unwrap_or_default()).slot().into());
    Ok(get_reference(target))
}

fn check_key(target: &Reference, method: &str, arguments: &Value) -> ApiResult<()> {
    let entry = KEYED_METHODS.iter().find(|(name, _)| *name == method && target.vat().role() == Some(Role::Ledger));
    let remedy = match entry {
        Some(&(_, Ok(index))) if arguments[index].is_null() => {
            format!("pass an idempotency key as argument {}", index + 1)
        }
        Some((_, Err(replacement))) => format!("call {replacement} with an idempotency key"),
        _ => return Ok(()),
    };
    Err(ApiError::new_invalid_request(format!(
        "without a session, a repeat of this request would run {method} again; {remedy}"
    )))
}

async fn save_reference(root: &Reference, name: &str, reference: Option<Reference>) -> ApiResult<()> {
    let save = async {
        let create_error = || ClientError::UnexpectedReply { reason: "the result has no reference".to_owned() };
        let arguments = json!([name, { "$ref": reference.ok_or_else(create_error)?.slot() }, true]);
        root.call_json("set_reference", &arguments).await
    };
    save.await.map(drop).map_err(|error| match error {
        ClientError::Rejected { .. } | ClientError::Failed { .. } | ClientError::UnexpectedReply { .. } => {
            let message = format!("the call succeeded, but its reference was not saved: {error}");
            ApiError::new_refusal(StatusCode::UNPROCESSABLE_ENTITY, "NotSaved", message).with_outcome(Outcome::Failed)
        }
        error => error.into(),
    })
}
