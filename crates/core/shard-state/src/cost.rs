//! The price of all work, in one unit: the time that it takes from a kernel thread.
//!
//! Prices are estimates and not measurements, so that a simulation is reproducible. They include what the work causes on the
//! followers, the disks and the receivers.

use std::time::Duration;

pub const FUEL_PER_NANOSECOND: u64 = 3;
/// A reply, a timer or a dropped reference of a turn.
pub const EFFECT_COST: Duration = Duration::from_micros(3);
/// What a call to a contract costs beyond [`EFFECT_COST`]. It prepays its receiver's turn, so a popular contract grows with its callers.
pub const PREPAID_TURN_COST: Duration = Duration::from_micros(30);
/// What any other call prepays: its delivery, and the work of an escrow.
pub const PREPAID_COST: Duration = Duration::from_micros(15);
/// What the owner of a contract receives with each call of a client. It covers the turns of an ordinary request and their calls.
pub const CLIENT_CALL_CREDIT: Credit = Credit::FromClient(Duration::from_micros(250));
/// What a client's account receives with each admitted call.
pub const COMMAND_CREDIT: Credit = Credit::FromClient(Duration::from_micros(50));
/// The most of a turn that another account's offer, or its question to a policy, pays for.
pub const MAX_SERVICE_CALL_CREDIT: Duration = Duration::from_micros(200);
/// A client's command, or the delivery of a message from another shard.
pub const INPUT_COST: Duration = Duration::from_micros(5);
/// Unwinding, undoing and logging a failed turn take longer than its fuel shows.
pub const FAILURE_COST: Duration = Duration::from_micros(150);

/// What one turn, command or built-in method writes and sends within its other prices.
pub const FREE_OUTPUT_BYTES: u64 = 2048;
/// A byte reaches three logs and is merged later, and all threads of a machine share one disk.
pub const OUTPUT_BYTE_COST_NS: u64 = 100;

/// What arrives with an input, and pays for its work or is saved.
#[derive(Clone, Copy)]
pub enum Credit {
    /// A client's call. Overload refuses it before it is admitted, so the limiter need not slow it.
    FromClient(Duration),
    /// Another account's offer, which overload refuses likewise.
    FromEscrow(Duration),
    /// Another contract has called, and has prepaid this much. Contracts on many threads can do so at once.
    FromContract(Duration),
    /// The work continues an operation that its origin has paid for.
    Internal(Duration),
}

impl Credit {
    pub const NONE: Self = Self::Internal(Duration::ZERO);

    #[inline]
    pub fn get_amount(self) -> Duration {
        let (Self::FromClient(amount) | Self::FromEscrow(amount) | Self::FromContract(amount) | Self::Internal(amount)) =
            self;
        amount
    }
}

#[inline]
pub fn get_fuel_cost(fuel: u64) -> Duration {
    Duration::from_nanos(fuel / FUEL_PER_NANOSECOND)
}

/// Returns the cost of `size_bytes` that one operation has written or sent.
#[inline]
pub fn get_output_cost(size_bytes: u64) -> Duration {
    Duration::from_nanos(size_bytes.saturating_sub(FREE_OUTPUT_BYTES) * OUTPUT_BYTE_COST_NS)
}
