//! The handlers under `/v1/sessions`. The caller numbers its commands and confirms its events, and the session's shard
//! removes duplicates, so every request may be repeated through any node.

mod claims;
mod commands;
mod events;
mod single_calls;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use kenvat_client::json::convert_reference;
use kenvat_client::{CallAnswer, ClientError, SavedSession, Session, Token};
use kenvat_protocol::session::{Command, ROOT_SLOT, ReceivedReference, SessionKey};
use kenvat_protocol::{ShardId, TokenHash};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

pub use self::claims::claim_session;
use self::commands::{Sequence, parse_batch, parse_command};
use self::events::{
    Advised, EventBody, encode_page, is_full_page, list_page_events, measure_event, verify_page_events,
};
pub use self::single_calls::run_single_call;
use crate::SharedState;
use crate::body::{RequestBody, build_json_response, wrap_json_text};
use crate::call_times::CallTime;
use crate::cluster::{CLUSTER_TIMEOUT, SessionLease};
use crate::error::{ApiError, ApiResult, Outcome};
use crate::extract::{Bearer, Checked};
use crate::requester::Requester;

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const IDEMPOTENCY_KEY_LENGTHS: RangeInclusive<usize> = 32..=255;
/// The body is read before the shard has verified the token.
const MAX_SETTINGS_BYTES: usize = 1 << 10;
const DEFAULT_WAIT_MS: u64 = 20_000;
const MAX_WAIT_MS: u64 = 60_000;
const MAX_CONFIRMED_REPLY_COUNT: usize = 256;
/// After this time without its admission, a batch is answered with a page of the events that may block it.
const FULL_SESSION_DELAY: Duration = Duration::from_secs(1);

/// The session that a request names, and the parameters that all such requests take. The key is not yet verified.
pub struct SessionRequest {
    state: SharedState,
    requester: Requester,
    saved: SavedSession,
    epoch: Option<u64>,
    confirmed_index: u64,
    confirmed_replies: BTreeSet<u64>,
    after_index: u64,
    wait_duration: Duration,
    /// Whether a batch may be answered before its commands are admitted.
    is_pipelined: bool,
    /// How long its commands have waited in the client.
    call_time: CallTime,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "an object with `idle_timeout_ms`")]
struct SessionSettings {
    idle_timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
struct SessionPath {
    id: u64,
}

#[derive(Deserialize)]
pub struct CallPath {
    sequence: Sequence,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SessionQuery {
    epoch: Option<u64>,
    confirm: u64,
    confirm_replies: String,
    after: u64,
    wait_ms: Option<u64>,
    pipelined: bool,
}

impl FromRequestParts<SharedState> for SessionRequest {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let Bearer::<SavedSession>(saved) = Bearer::from_request_parts(parts, state).await?;
        let Checked(Path(SessionPath { id })) = Checked::from_request_parts(parts, state).await?;
        let Checked(Query(SessionQuery { epoch, confirm, confirm_replies, after, wait_ms, pipelined })) =
            Checked::from_request_parts(parts, state).await?;
        if saved.credential.session.0 != id {
            return Err(ApiError::new_unauthorized(format!("the secret is not that of session {id}")));
        }
        let parse_index = |text: &str| {
            text.trim().parse().map_err(|_| {
                ApiError::new_invalid_request(format!("confirm_replies lists {text:?}, which is not an event index"))
            })
        };
        let confirmed_replies =
            confirm_replies.split_terminator(',').map(parse_index).collect::<ApiResult<BTreeSet<u64>>>()?;
        if confirmed_replies.len() > MAX_CONFIRMED_REPLY_COUNT {
            let message = format!("confirm_replies lists more than {MAX_CONFIRMED_REPLY_COUNT} indexes");
            return Err(ApiError::new_invalid_request(message));
        }
        let call_time = CallTime::from_request_parts(parts, state).await?;
        let (state, wait_duration) = (state.clone(), check_wait_ms(wait_ms)?);
        let Checked(Extension(requester)) = Checked::from_request_parts(parts, &state).await?;
        Ok(Self {
            state,
            requester,
            saved,
            epoch,
            confirmed_index: confirm,
            confirmed_replies,
            after_index: after.max(confirm),
            wait_duration,
            is_pipelined: pipelined,
            call_time,
        })
    }
}

impl SessionRequest {
    /// Verifies the key, applies the confirmation and runs `serve_request`.
    async fn run_handler<T, Served: Future<Output = ApiResult<T>>>(
        &self,
        serve_request: impl FnOnce(SessionLease) -> Served,
    ) -> ApiResult<T> {
        let confirm_and_serve = |lease: SessionLease| async move {
            self.requester.identify_party(lease.session.party());
            lease.session.confirm_events(self.confirmed_index);
            let last_index = self.confirmed_replies.last().copied().unwrap_or(0);
            if last_index > lease.session.position().last_event {
                // The replies may have reached the client through another node.
                Box::pin(lease.session.synchronize()).await?;
            }
            let mut confirmation = (last_index > 0).then(|| {
                let session = lease.session.clone();
                Box::pin(async move { ApiResult::Ok(session.confirm_replies(&self.confirmed_replies).await?) })
            });
            // Unless the answer could list these replies, the commands follow the confirmation at once and share its commit.
            if let Some(confirmation) = confirmation.take_if(|_| last_index > self.after_index) {
                confirmation.await?;
            }
            let confirm = async { if let Some(confirmation) = confirmation { confirmation.await } else { Ok(()) } };
            let serve = pin!(async {
                lease.evict_if_blocked(self.after_index.max(last_index))?;
                serve_request(lease).await
            });
            tokio::try_join!(biased; confirm, serve).map(|((), answer)| answer)
        };
        self.state.cluster.run_in_session(self.saved, self.epoch, confirm_and_serve).await
    }

    /// Brings this node's copy of the session up to date, and makes the confirmation durable.
    async fn synchronize_session(&self, session: &Session) -> ApiResult<()> {
        session.synchronize().await?;
        let position = session.position();
        // A client confirms only events that it has, and some may have reached this node only now.
        if position.confirmed_event < self.confirmed_index.min(position.last_event) {
            session.confirm_events(self.confirmed_index);
            session.synchronize().await?;
        }
        Ok(())
    }

    /// Returns `None` if command `sequence` is admitted, and has no answer after `wait_duration`.
    async fn find_answer(
        lease: &SessionLease,
        sequence: u64,
        wait_duration: Duration,
    ) -> ApiResult<Option<CallAnswer>> {
        let session = &lease.session;
        let evict_when_full = async {
            session.wait_for_full_inbox().await?;
            lease.evict_if_blocked(u64::MAX)
        };
        let result = tokio::select! {
            biased;
            result = timeout(wait_duration, session.wait_for_answer(sequence)) => result,
            Err(error) = evict_when_full => return Err(error),
        };
        let mut answer = match result {
            Ok(answer) => Some(answer?),
            Err(_) => {
                if sequence > session.position().admitted_sequence {
                    wait_for_admission(session, sequence).await?;
                }
                let create_error =
                    |_| ApiError::new_unavailable(format!("shard {} is unavailable", session.id().shard()));
                timeout(CLUSTER_TIMEOUT, session.query_answer(sequence)).await.map_err(create_error)??
            }
        };
        if let Some(CallAnswer::Reply(event)) = &answer
            && session.is_reply_confirmed(event.index).await?
        {
            answer = Some(CallAnswer::Confirmed);
        }
        Ok(answer)
    }

    /// Brings this node's copy of the session up to date, and fails unless command `sequence` is admitted.
    async fn check_admission(&self, session: &Session, sequence: u64) -> ApiResult<()> {
        self.synchronize_session(session).await?;
        if sequence > session.position().admitted_sequence {
            let error = ApiError::new_not_found(format!("command {sequence} has not been admitted so far"));
            return Err(error.with_outcome(Outcome::Unknown));
        }
        Ok(())
    }

    /// Answers for the command that was admitted as `sequence`, whatever the request's own body was: with its reply, with
    /// 204 if it has none, with 409 if that was confirmed, or with 202 if the reply is not available in time.
    async fn wait_for_answer(&self, lease: &SessionLease, sequence: u64) -> ApiResult<Response> {
        let session = &lease.session;
        match Self::find_answer(lease, sequence, self.wait_duration).await? {
            None => Ok((StatusCode::ACCEPTED, Json(json!({ "sequence": sequence }))).into_response()),
            Some(CallAnswer::NoReply) => Ok(StatusCode::NO_CONTENT.into_response()),
            Some(CallAnswer::Confirmed) => {
                let message = format!("number {sequence} is used, and its reply was confirmed or it has none");
                Err(ApiError::new_refusal(StatusCode::CONFLICT, "ReplyConfirmed", message)
                    .with_outcome(Outcome::Unknown))
            }
            Some(CallAnswer::Reply(event)) => {
                let (size_bytes, admission_window) =
                    (measure_event(&event), session.get_admission_window().map(Into::into));
                let build_response = move || {
                    let answer = EventBody::new(event);
                    build_json_response(answer.get_http_status(), &Advised { answer, admission_window })
                };
                self.run_conversion(size_bytes, build_response).await
            }
        }
    }

    async fn build_event_page(&self, status: StatusCode, session: &Session, after_index: u64) -> ApiResult<Response> {
        let (events, admitted_sequence) =
            (list_page_events(session, after_index), session.position().admitted_sequence);
        let size_bytes = events.iter().map(measure_event).sum();
        let admission_window = session.get_admission_window().map(Into::into);
        let build_response =
            move || Ok(wrap_json_text(status, encode_page(events, admitted_sequence, admission_window)));
        self.run_conversion(size_bytes, build_response).await
    }

    async fn parse_body<T: Send + 'static>(&self, body: RequestBody, parse: fn(&[u8]) -> ApiResult<T>) -> ApiResult<T> {
        let bytes = body.read_bytes().await?;
        self.run_conversion(bytes.len(), move || parse(&bytes)).await
    }

    async fn run_conversion<T: Send + 'static>(
        &self,
        size_bytes: usize,
        convert: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.state.conversions.run_conversion(self.requester.holder.party(), size_bytes, convert).await
    }
}

/// Every node derives the same key, by which the shard recognizes a repeated request.
fn derive_session_key(token: &Token, idempotency_key: &[u8]) -> ApiResult<SessionKey> {
    let length = idempotency_key.len();
    if !IDEMPOTENCY_KEY_LENGTHS.contains(&length) {
        let message = format!("Idempotency-Key length {length} is outside {IDEMPOTENCY_KEY_LENGTHS:?}");
        return Err(ApiError::new_invalid_request(message));
    }
    let hash = TokenHash::from_secret(&[&token.secret[..], idempotency_key].concat());
    Ok(SessionKey(hash.0.as_chunks().0[0]))
}

fn check_wait_ms(wait_ms: Option<u64>) -> ApiResult<Duration> {
    match wait_ms.unwrap_or(DEFAULT_WAIT_MS) {
        wait_ms @ ..=MAX_WAIT_MS => Ok(Duration::from_millis(wait_ms)),
        wait_ms => Err(ApiError::new_invalid_request(format!("wait_ms {wait_ms} exceeds {MAX_WAIT_MS}"))),
    }
}

fn check_token_shard(token: &Token) -> ApiResult<()> {
    let create_error =
        || ApiError::new_unauthorized(format!("the token names shard {}, which cannot exist", token.shard));
    (ShardId::ROOT..=ShardId::MAX).contains(&token.shard).then_some(()).ok_or_else(create_error)
}

pub async fn open_session(
    State(state): State<SharedState>,
    Bearer(token): Bearer<Token>,
    headers: HeaderMap,
    Extension(body): Extension<RequestBody>,
) -> ApiResult<Response> {
    check_token_shard(&token)?;
    let SessionSettings { idle_timeout_ms } = body.read_options(MAX_SETTINGS_BYTES).await?;
    let idle_timeout = idle_timeout_ms.map(Duration::from_millis);
    let client = state.cluster.get_client()?;
    let key = match headers.get(IDEMPOTENCY_KEY) {
        Some(value) => derive_session_key(&token, value.as_bytes())?,
        None => SessionKey(rand::random()),
    };
    let saved =
        client.create_session_with_timeout(&token, key, idle_timeout).await.map_err(ApiError::from_open_error)?;
    let root = convert_reference(ReceivedReference { slot: ROOT_SLOT, vat: saved.root_vat });
    let body = json!({ "id": saved.credential.session.to_string(), "secret": saved.expose_secret(), "root": root });
    Ok((StatusCode::CREATED, Json(body)).into_response())
}

pub async fn get_position(request: SessionRequest) -> ApiResult<Json<Value>> {
    let serve_request = async |lease: SessionLease| {
        request.synchronize_session(&lease.session).await?;
        let position = lease.session.position();
        Ok(Json(json!({
            "admitted_sequence": position.admitted_sequence,
            "confirmed_event": position.confirmed_event,
            "last_event": position.last_event,
        })))
    };
    request.run_handler(serve_request).await
}

pub async fn close_session(request: SessionRequest) -> ApiResult<StatusCode> {
    request.run_handler(async |lease| Ok(lease.session.close().await?)).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub async fn submit_call(
    request: SessionRequest,
    Checked(Path(CallPath { sequence: Sequence(sequence) })): Checked<Path<CallPath>>,
    Extension(body): Extension<RequestBody>,
) -> ApiResult<Response> {
    let serve_request = async |lease: SessionLease| {
        let command = request.parse_body(body, parse_command).await?;
        // The reply to an earlier attempt may still be on its way here, although it was confirmed through another node.
        let is_repeat = lease.session.is_submitted(sequence);
        // Only a report of the shard reveals that a command has no reply.
        let needs_report = matches!(command, Command::Drop { .. } | Command::Fence);
        submit_commands(&lease.session, sequence, vec![command], request.call_time)?;
        if is_repeat {
            lease.session.synchronize().await?;
        } else if needs_report {
            lease.session.request_position();
        }
        request.wait_for_answer(&lease, sequence).await
    };
    request.run_handler(serve_request).await
}

pub async fn get_reply(
    request: SessionRequest,
    Checked(Path(CallPath { sequence: Sequence(sequence) })): Checked<Path<CallPath>>,
) -> ApiResult<Response> {
    let serve_request = async |lease: SessionLease| {
        request.check_admission(&lease.session, sequence).await?;
        request.wait_for_answer(&lease, sequence).await
    };
    request.run_handler(serve_request).await
}

/// Unlike the empty 204 of [`get_reply`], no answer of this handler resembles one that a proxy makes up.
pub async fn get_call_state(
    request: SessionRequest,
    Checked(Path(CallPath { sequence: Sequence(sequence) })): Checked<Path<CallPath>>,
) -> ApiResult<Json<Value>> {
    let serve_request = async |lease: SessionLease| {
        request.check_admission(&lease.session, sequence).await?;
        let state = match SessionRequest::find_answer(&lease, sequence, Duration::ZERO).await? {
            None => "unanswered",
            Some(CallAnswer::Reply(_)) => "saved",
            Some(CallAnswer::Confirmed) => "confirmed",
            Some(CallAnswer::NoReply) => "replyless",
        };
        Ok(Json(json!({ "sequence": sequence, "state": state })))
    };
    request.run_handler(serve_request).await
}

/// Submits commands and polls for events in one round trip.
pub async fn submit_batch(request: SessionRequest, Extension(body): Extension<RequestBody>) -> ApiResult<Response> {
    let serve_request = async |lease: SessionLease| {
        let (first_sequence, commands) = request.parse_body(body, parse_batch).await?;
        let needs_admission = !request.is_pipelined && !commands.is_empty();
        let last_sequence = submit_commands(&lease.session, first_sequence, commands, request.call_time)?;
        let session = &lease.session;
        let batch_arrived = lease.supersede_batches();
        let previous_answer_time = lease.get_last_answer_time();
        // Another node may have closed the session, or confirmed events that are cached here or still on their way. Only an
        // answer of the shard to a later request excludes that. This request follows the commands, and can share their commit.
        if lease.was_idle && !lease.continues_answer(first_sequence - 1, request.after_index) {
            session.synchronize().await?;
        } else {
            session.refresh_position().await?;
        }
        verify_page_events(session, request.after_index).await?;
        // If batches arrive faster than the shard answers, each is superseded while it waits. One must return the page.
        let must_return_page = lease.get_last_answer_time() == previous_answer_time
            && !session.list_events(request.after_index, 1).is_empty();
        let wait_for_progress = async {
            if request.wait_duration.is_zero() && last_sequence <= session.position().admitted_sequence {
                return Ok(());
            }
            match timeout(request.wait_duration, session.wait_for_events(request.after_index, 1)).await {
                Ok(events) => Ok(events.map(drop)?),
                Err(_) => Box::pin(wait_for_admission(session, last_sequence)).await,
            }
        };
        let after_index = tokio::select! {
            biased;
            // The newer batch carries the events, so that a pipelining client does not download them twice.
            () = batch_arrived, if !must_return_page => u64::MAX,
            result = wait_for_progress => result.map(|()| request.after_index)?,
        };
        if needs_admission && session.position().admitted_sequence < last_sequence {
            // A session with too many unconfirmed events admits nothing until the client has read some.
            let wait_for_blocking_events = async {
                loop {
                    // A shard that answers has had time to admit the batch.
                    sleep(FULL_SESSION_DELAY / 2).await;
                    session.synchronize().await?;
                    sleep(FULL_SESSION_DELAY / 2).await;
                    // At the account's quota, a single event can be too many.
                    let events = list_page_events(session, after_index);
                    let has_gap = session.position().admitted_sequence + 1 < first_sequence;
                    if is_full_page(&events) || !(events.is_empty() || has_gap) {
                        return ApiResult::Ok(());
                    }
                }
            };
            tokio::select! {
                biased;
                result = Box::pin(wait_for_admission(session, last_sequence)) => result?,
                result = Box::pin(wait_for_blocking_events) => {
                    result?;
                    return request.build_event_page(StatusCode::ACCEPTED, session, after_index).await;
                }
            }
        }
        if after_index != u64::MAX {
            lease.record_answer(last_sequence);
        }
        request.build_event_page(StatusCode::OK, session, after_index).await
    };
    request.run_handler(serve_request).await
}

pub async fn list_events(request: SessionRequest) -> ApiResult<Response> {
    let serve_request = async |SessionLease { session, .. }| {
        request.synchronize_session(&session).await?;
        verify_page_events(&session, request.after_index).await?;
        if let Ok(events) = timeout(request.wait_duration, session.wait_for_events(request.after_index, 1)).await {
            events?;
        }
        request.build_event_page(StatusCode::OK, &session, request.after_index).await
    };
    request.run_handler(serve_request).await
}

/// Sends the commands that are not known to be admitted, and returns the last sequence number.
fn submit_commands(
    session: &Session,
    first_sequence: u64,
    commands: Vec<Command>,
    call_time: CallTime,
) -> ApiResult<u64> {
    let last_sequence = first_sequence - 1 + commands.len() as u64;
    for (mut command, sequence) in commands.into_iter().zip(first_sequence..) {
        call_time.date_command(&mut command);
        // A refusal by this node's client is no reply, and earlier commands of the batch are already on their way.
        session.submit_numbered_command(sequence, command).map_err(|error| match error {
            ClientError::Rejected { message, .. } => {
                session.request_position();
                ApiError::new_unavailable(message)
            }
            error => error.into(),
        })?;
    }
    Ok(last_sequence)
}

/// Always involves the shard, so that a node that is cut off reports an error and its callers move to another.
async fn wait_for_admission(session: &Session, sequence: u64) -> ApiResult<()> {
    if sequence <= session.position().admitted_sequence {
        return Ok(session.synchronize().await?);
    }
    let result = timeout(CLUSTER_TIMEOUT, session.wait_for_admission(sequence)).await.map_err(|_| {
        let next_sequence = session.position().admitted_sequence + 1;
        let cause = if next_sequence < sequence {
            format!("the session still waits for command {next_sequence}")
        } else {
            format!("shard {} is unavailable, or the session has too many unconfirmed events", session.id().shard())
        };
        ApiError::new_unavailable(format!("command {sequence} is not known to be admitted: {cause}"))
    })?;
    Ok(result?)
}
