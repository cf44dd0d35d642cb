//! Converts the state that older releases have stored. Each migration runs in bounded steps on the shard's leader, and saves
//! its progress with each step, so a new leader continues it.

mod escrow;
mod ledger_kind;
mod reply_windows;

pub use self::escrow::EscrowConversion;
pub use self::ledger_kind::select_native_ledger;
pub use self::reply_windows::ReplyWindowMigration;
