//! Tests of a shard's vats through their public interface, with real Wasm and state in memory.

mod batch_sizes;
mod c_counter;
mod concurrent_turns;
mod continuations;
mod costs;
mod crash_defense;
mod drain;
mod full_disk;
mod harness;
mod hostile;
mod inboxes;
mod jobs;
mod large_turns;
mod lifecycle;
mod measurements;
mod memory_use;
mod program;
mod random_draws;
mod references;
mod scheduling;
mod script_engines;
mod standby;
mod system_contracts;
mod timers;
mod upgrade;
