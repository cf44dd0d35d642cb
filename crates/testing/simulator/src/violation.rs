//! What a run can find.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// P1: nothing is revealed before it is on two disks, and nothing revealed is lost.
    Durability,
    /// P2: every message arrives exactly once and in order.
    Delivery,
    /// P3: purses hold what the receipts say, and each ledger's total is constant.
    Conservation,
    /// P4: both sides of a swap are paid or neither is, and every escrow ends.
    EscrowOutcome,
    /// P5: a call through a reference that the caller was not given is refused.
    Authority,
    /// One wrong clock moves no shard's time ahead, and makes no offer expire early.
    Deadline,
    /// After the faults stop, every call is answered and every node is ready.
    Liveness,
    /// While one node of a fully replicated cluster is faulty, every call is answered.
    Availability,
    /// No error reply, alarm, process failure or replica repair occurs that the injected faults do not explain.
    NoUnexpectedError,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?} failed: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

impl Violation {
    pub fn new(check: Check, detail: impl ToString) -> Self {
        Self { check, detail: detail.to_string() }
    }

    pub(crate) fn from_unexpected(detail: impl ToString) -> Self {
        Self::new(Check::NoUnexpectedError, detail)
    }
}

pub type Result<T = ()> = std::result::Result<T, Violation>;

/// Returns a violation of the named [`Check`] unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::Violation::new($crate::Check::$check, format!($($detail)+)));
        }
    };
}
pub(crate) use ensure;
