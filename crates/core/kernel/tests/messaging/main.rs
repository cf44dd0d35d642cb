//! Whole shards, as clients and contracts see them.

mod accounts;
mod batch_sizes;
mod built_in_objects;
mod delivery;
mod early_replies;
mod full_sessions;
mod large_replies;
mod overload;
mod queue_quotas;
mod sessions;
mod shared_quotas;
mod spawning;
mod support;
