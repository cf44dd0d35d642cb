//! Errors, each of which states what became of the request's commands.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use kenvat_client::{ClientError, OverloadCause};
use kenvat_protocol::Status;
use kenvat_protocol::operator::OperatorError;
use serde::Serialize;
use serde_json::json;

const MESSAGE_EXCERPT_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// This request submitted nothing, and used no sequence number.
    NotSubmitted,
    /// The command used its sequence number, and was refused before its method ran.
    Rejected,
    /// The method ran and gave no result.
    Failed,
    /// The command may have run, or may still run.
    Unknown,
}

#[derive(Debug, Serialize)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    outcome: Outcome,
    code: String,
    message: String,
    /// The limit that refused a call with `Overloaded`.
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<&'static str>,
    /// The command that made a batch invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
}

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new_refusal(status: StatusCode, code: impl Into<String>, message: impl ToString) -> Self {
        Self {
            status,
            outcome: Outcome::NotSubmitted,
            code: code.into(),
            message: message.to_string(),
            cause: None,
            sequence: None,
        }
    }

    pub fn new_invalid_request(message: impl ToString) -> Self {
        let mut message = message.to_string();
        // A parser quotes the input that it refuses, and ends with its position.
        if message.len() > 2 * MESSAGE_EXCERPT_BYTES {
            let end_index = message.ceil_char_boundary(message.len() - MESSAGE_EXCERPT_BYTES);
            message.replace_range(message.floor_char_boundary(MESSAGE_EXCERPT_BYTES)..end_index, " ... ");
        }
        Self::new_refusal(StatusCode::BAD_REQUEST, "InvalidRequest", message)
    }

    pub fn new_unauthorized(message: impl ToString) -> Self {
        Self::new_refusal(StatusCode::UNAUTHORIZED, "Unauthorized", message)
    }

    pub fn new_not_found(message: impl ToString) -> Self {
        Self::new_refusal(StatusCode::NOT_FOUND, "NotFound", message)
    }

    pub fn new_limit_exceeded(message: impl ToString) -> Self {
        Self::new_refusal(StatusCode::PAYLOAD_TOO_LARGE, "LimitExceeded", message)
    }

    /// A repeat of the same request, through any node, is safe and may succeed.
    pub fn new_unavailable(message: impl ToString) -> Self {
        Self::new_refusal(StatusCode::SERVICE_UNAVAILABLE, "Unavailable", message).with_outcome(Outcome::Unknown)
    }

    pub fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome, ..self }
    }

    pub fn with_sequence(self, sequence: u64) -> Self {
        Self { sequence: Some(sequence), ..self }
    }

    /// Converts the error of an attempt to open a session.
    pub fn from_open_error(error: ClientError) -> Self {
        match error {
            ClientError::Rejected { status: Status::Forbidden | Status::InvalidReference, message } => {
                Self::new_unauthorized(message)
            }
            error => error.into(),
        }
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let cause = error.overload_cause().map(OverloadCause::name);
        let convert_reply = |status: Status, message, outcome| Self {
            cause,
            outcome,
            ..Self::new_refusal(StatusCode::UNPROCESSABLE_ENTITY, format!("{status:?}"), message)
        };
        match error {
            ClientError::Rejected { status, message } => convert_reply(status, message, Outcome::Rejected),
            ClientError::Failed { status, message } => convert_reply(status, message, Outcome::Failed),
            // An earlier attempt, or this one, may have been admitted before the end.
            ClientError::SessionEnded { reason } => {
                Self::new_refusal(StatusCode::GONE, "SessionEnded", reason).with_outcome(Outcome::Unknown)
            }
            error @ ClientError::SessionTakenOver => {
                Self::new_refusal(StatusCode::CONFLICT, "SessionTakenOver", error).with_outcome(Outcome::Unknown)
            }
            ClientError::Operator(OperatorError::Unauthorized) => {
                Self::new_unauthorized("wrong token: this request needs the administrator token of this cluster")
            }
            error => Self::new_unavailable(error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({ "error": self }))).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_names_its_cause_as_the_description_lists_it() {
        let convert_error = |status, message: String| json!(ApiError::from(ClientError::Rejected { status, message }));
        let causes = OverloadCause::list_causes()
            .map(|cause| convert_error(Status::Overloaded, format!("{cause}: text"))["cause"].take());
        let description: serde_json::Value = serde_json::from_str(include_str!("../openapi.json")).unwrap();
        assert_eq!(json!(Vec::from_iter(causes)), description["components"]["schemas"]["OverloadCause"]["enum"]);
        assert!(convert_error(Status::Forbidden, OverloadCause::OverRate.to_string()).get("cause").is_none());
    }
}
