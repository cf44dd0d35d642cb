//! What a shard stores about each vat and account, and the keys under which it does.

pub mod accounts;
pub mod clist;
pub mod clock;
pub mod epochs;
pub mod keys;
pub mod logs;
pub mod open_batch;
pub mod steady_clock;
pub mod timers;
pub mod vat;
pub mod vat_counter;
