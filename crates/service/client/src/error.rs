//! Why a request failed, and what that says about its effects.

use kenvat_protocol::operator::OperatorError;
use kenvat_protocol::{OverloadCause, Status};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The call was refused before its method ran.
    #[error("rejected with no effect ({status:?}): {message}")]
    Rejected { status: Status, message: String },
    /// The call was delivered at most once and gave no result. Turns that committed before the error keep their
    /// effects, so the method's own contract says what happened.
    #[error("call failed ({status:?}): {message}")]
    Failed { status: Status, message: String },
    /// No reply arrived. The call may have run, or may still run.
    #[error("outcome unknown: {reason}")]
    OutcomeUnknown { reason: String },
    /// The session had ended, so the request was not sent.
    #[error("the session has ended: {reason}")]
    SessionEnded { reason: String },
    /// Another client has resumed or changed the session, so the request had no effect. `resume_session` takes it back.
    #[error("another client has taken the session over")]
    SessionTakenOver,
    /// A request that is safe to repeat got no answer.
    #[error("the cluster is unavailable: {reason}")]
    Unavailable { reason: String },
    /// The call succeeded, but its result does not have the expected type.
    #[error("unexpected reply: {reason}")]
    UnexpectedReply { reason: String },
    #[error("invalid profile: {reason}")]
    InvalidProfile { reason: String },
    #[error(transparent)]
    Operator(#[from] OperatorError),
}

impl ClientError {
    /// Classifies the non-zero `status_code` and the text of an error reply.
    pub fn from_status(status_code: u32, message: &[u8]) -> Self {
        let message = String::from_utf8_lossy(message).into_owned();
        match Status::from_code(status_code) {
            // A method can reach these after earlier turns of the same call have committed.
            Some(status @ (Status::Application | Status::TurnFailed | Status::Abandoned | Status::VatDeleted)) => {
                Self::Failed { status, message }
            }
            Some(status) => Self::Rejected { status, message },
            None => Self::OutcomeUnknown { reason: format!("the reply has unknown status {status_code}: {message}") },
        }
    }

    pub(crate) fn from_unexpected_reply(reason: impl ToString) -> Self {
        Self::UnexpectedReply { reason: reason.to_string() }
    }

    /// Returns the limit that has refused the call, if it was rejected with [`Status::Overloaded`].
    pub fn overload_cause(&self) -> Option<OverloadCause> {
        let Self::Rejected { status: Status::Overloaded, message } = self else { return None };
        OverloadCause::from_message(message)
    }

    /// Returns the status of an error reply.
    pub fn status(&self) -> Option<Status> {
        match self {
            Self::Rejected { status, .. } | Self::Failed { status, .. } => Some(*status),
            _ => None,
        }
    }
}
