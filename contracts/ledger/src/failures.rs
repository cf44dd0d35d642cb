//! The failures that are the outcome of an operation, and so are stored under its idempotency key.

use core::fmt::Arguments;

use kenvat::{Error, Status};

/// After any other failure that had no effect, a repeat runs the operation again.
#[derive(Clone, Copy)]
pub enum FinalFailure {
    InsufficientFunds,
    PolicyVeto,
    PolicyTimeout,
}

impl FinalFailure {
    /// An error crosses partitions and upgrades as a status and a message, so the start of the message names its cause.
    /// No third party chooses that start.
    fn get_signature(self) -> (Status, &'static str) {
        match self {
            Self::InsufficientFunds => (Status::InvalidArgument, "insufficient funds: "),
            Self::PolicyVeto => (Status::Forbidden, "the issuer's policy refused: "),
            Self::PolicyTimeout => (Status::Forbidden, "the issuer's policy did not answer within "),
        }
    }

    #[cold]
    #[inline(never)]
    pub fn create_error(self, details: Arguments<'_>) -> Error {
        let (status, prefix) = self.get_signature();
        Error::from_format(status, format_args!("{prefix}{details}"))
    }
}

/// Returns whether an operation that has failed with `status` and `message` consumes its key.
pub fn is_final_failure(status: Status, message: &str) -> bool {
    let may_have_effect = matches!(status, Status::Application | Status::Abandoned);
    let causes = [FinalFailure::InsufficientFunds, FinalFailure::PolicyVeto, FinalFailure::PolicyTimeout];
    let is_cause = |(expected_status, prefix)| status == expected_status && message.starts_with(prefix);
    may_have_effect || causes.into_iter().map(FinalFailure::get_signature).any(is_cause)
}
