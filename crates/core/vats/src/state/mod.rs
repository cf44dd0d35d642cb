//! What a shard stores about each vat and account, and the keys under which it does.

pub mod accounts;
pub mod batches;
pub mod clist;
pub mod clock;
pub mod disk_charge;
pub mod keys;
pub mod logs;
pub mod open_batch;
pub mod timers;
mod usage;
pub mod vat;
pub mod vat_counter;
