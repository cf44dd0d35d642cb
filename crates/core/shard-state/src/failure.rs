//! The error type of operations that clients and contracts request.

use kenvat_protocol::state::StateError;
use kenvat_protocol::{OverloadCause, Status};

use crate::{Refusal, create_overload_refusal};

pub enum Failure {
    /// The caller gets an error reply.
    Refused(Refusal),
    /// The shard stops.
    State(StateError),
}

impl Failure {
    pub fn new_refusal(status: Status, reason: impl Into<String>) -> Self {
        Self::Refused(Refusal::new(status, reason))
    }

    pub fn new_invalid_argument(reason: impl Into<String>) -> Self {
        Self::new_refusal(Status::InvalidArgument, reason)
    }

    pub fn into_refusal(self) -> Result<Refusal, StateError> {
        match self {
            Self::Refused(refusal) => Ok(refusal),
            Self::State(error) => Err(error),
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<OverloadCause> for Failure {
    fn from(cause: OverloadCause) -> Self {
        Self::Refused(create_overload_refusal(cause))
    }
}

impl From<StateError> for Failure {
    fn from(error: StateError) -> Self {
        Self::State(error)
    }
}

/// Fails with [`Status::LimitExceeded`] if `value` exceeds `limit`.
pub fn check_size(name: &str, value: usize, limit: usize) -> Result<(), Failure> {
    if value <= limit {
        return Ok(());
    }
    Err(Failure::new_refusal(Status::LimitExceeded, format!("{name} {value} exceeds the limit of {limit}")))
}
