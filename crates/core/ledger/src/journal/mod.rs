//! The journal of all changes to balances and holds. `docs/history.md` describes it.
//!
//! Each partition of a ledger has a ring of records on its own shard, to which the shards of its purses send their entries. Each
//! record names the previous entry of its purse, so a statement needs no index but the *head*, the number of the newest one.

mod entries;
mod expiry;
mod heads;
mod numbering;
mod reading;
mod rings;
mod service;

pub use self::entries::{Details, NewEntry};
pub use self::numbering::Numbering;
pub use self::reading::StatementRequest;
pub(crate) use self::reading::create_disabled_failure;
pub use self::rings::{JournalPosition, JournalSize, Journals};
pub(crate) use self::service::{CongestedFlows, JournalMessage, JournalSettings};
