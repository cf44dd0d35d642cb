//! Whole shards, as clients and contracts see them.

mod accounts;
mod batch_sizes;
mod built_in_objects;
mod bursts;
mod control_rotation;
mod delivery;
mod disk_usage;
mod early_replies;
mod event_records;
mod full_sessions;
mod idle_sessions;
mod large_replies;
mod module_wait;
mod old_cluster_maps;
mod overload;
mod predicted_ids;
mod queue_quotas;
mod quota_distribution;
mod records;
mod request_order;
mod rotation;
mod sessions;
mod shared_quotas;
mod spawning;
mod support;
mod work_limits;
