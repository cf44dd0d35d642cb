//! The refusals that callers and idempotency keys tell apart.

use std::fmt::Arguments;

use kenvat_protocol::Status;
use kenvat_shard_state::Refusal;

/// A failure that is the outcome of an operation, and so is stored under its idempotency key. After any other failure that had no
/// effect, a repeat runs the operation again.
#[derive(Clone, Copy)]
pub enum FinalFailure {
    InsufficientFunds,
    PolicyVeto,
    PolicyTimeout,
}

impl FinalFailure {
    /// An error crosses shards as a status and a message, so the start of the message names its cause. No third party chooses
    /// that start.
    fn get_signature(self) -> (Status, &'static str) {
        match self {
            Self::InsufficientFunds => (Status::InvalidArgument, "insufficient funds: "),
            Self::PolicyVeto => (Status::Forbidden, "the issuer's policy refused: "),
            Self::PolicyTimeout => (Status::Forbidden, "the issuer's policy did not answer within "),
        }
    }

    #[cold]
    pub fn create_refusal(self, details: Arguments<'_>) -> Refusal {
        let (status, prefix) = self.get_signature();
        Refusal::new(status, format!("{prefix}{details}"))
    }
}

/// Returns whether an operation that has failed with `status` and `message` consumes its key.
pub fn is_final_failure(status: Status, message: &str) -> bool {
    let may_have_effect = matches!(status, Status::Application | Status::Abandoned);
    let causes = [FinalFailure::InsufficientFunds, FinalFailure::PolicyVeto, FinalFailure::PolicyTimeout];
    let is_cause = |(expected_status, prefix)| status == expected_status && message.starts_with(prefix);
    may_have_effect || causes.into_iter().map(FinalFailure::get_signature).any(is_cause)
}

#[cold]
pub fn create_closed_refusal() -> Refusal {
    Refusal::new(Status::Retired, "the purse or its spending facet is closed")
}

#[cold]
pub fn create_revoked_refusal() -> Refusal {
    Refusal::new(Status::Retired, "the reference was revoked by its owner")
}

/// Returns a refusal with a [`Status`] variant and a format string, unless the condition holds.
macro_rules! require {
    ($condition:expr, $status:ident, $($format:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(kenvat_shard_state::Refusal::new(kenvat_protocol::Status::$status, format!($($format)+)).into());
        }
    };
}
pub(crate) use require;
