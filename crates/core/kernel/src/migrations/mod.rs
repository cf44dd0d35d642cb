//! Converts the state that older releases have stored. Each migration runs in bounded steps on the shard's leader, and saves
//! its progress with each step, so a new leader continues it.

mod escrow;
mod ledgers;
mod reply_windows;

pub use self::escrow::EscrowConversion;
pub use self::ledgers::{LedgerFormat, LedgerKind, is_conversion_packet};
pub use self::reply_windows::ReplyWindowMigration;
