//! What the escrow needs from the kernel.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_protocol::message::{Expiry, Message};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::{AccountId, Status, VatId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AgentState {
    Running,
    Suspended,
    Deleted,
}

/// The kernel during one operation of the escrow. Its writes and messages go into one batch.
pub trait Host {
    /// Returns the shard's time in microseconds since the Unix epoch.
    fn get_time_us(&self) -> u64;

    /// Returns how far the shard's time may jump forward although most clocks are correct.
    fn get_max_clock_lag_us(&self) -> u64;

    /// Returns a time in microseconds that neither a step of the clocks nor a reset changes.
    fn get_steady_time_us(&self) -> u64;

    /// Reads the shard's state, including the writes that have not committed.
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError>;

    /// Like [`Self::read_value`], for the first `limit` entries of `range`.
    fn scan_values(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError>;

    fn put_value(&mut self, key: StateKey, value: Bytes);

    fn delete_value(&mut self, key: StateKey);

    /// Returns the weight of open offers that `account` may have in this escrow.
    fn get_offer_quota(&mut self, account: AccountId) -> Result<u64, StateError>;

    fn get_agent_state(&mut self, agent: VatId) -> Result<AgentState, StateError>;

    fn has_expired(&self, expiry: &Expiry) -> bool;

    /// Returns whether `account` may send a new call to `agent` now.
    fn can_call_agent(&mut self, account: AccountId, agent: VatId) -> bool;

    /// A contract of this shard gets `message` in the same batch, and every other vat after that batch has committed.
    fn send_message(&mut self, message: Message);

    /// Returns the errors that answer every right to reply in `message`, or that tell the sender of a one-way call.
    fn create_refusals(&self, message: &Message, status: Status, reason: &str) -> Vec<Message>;

    /// Returns whether the refunds of the expired offers of `account` must wait. Such offers cannot settle meanwhile.
    fn should_postpone_expiries(&mut self, account: AccountId) -> bool;
}
