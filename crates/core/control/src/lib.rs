//! Membership, placement and balancing.
//!
//! A [`Controller`] runs on the leader of the control group and edits the cluster map. It decides where replicas and
//! leaders should be; each shard's own Raft group carries the change out. Swaps and failover never wait for it.

mod balancing;
mod checkpoint;
mod control_group;
mod controller;
mod disk_space;
mod leader_balancing;
mod load;
mod map_forks;
mod membership;
mod move_budgets;
mod occupancy;
mod outages;
mod partition_spread;
mod placement;
mod settings;
mod slow_nodes;
mod successors;

pub use checkpoint::Checkpoint;
pub use controller::{ControlOptions, Controller, LeaderReport, WorkerReport};
pub use disk_space::DiskReport;
pub use load::{ShardLoad, compute_congestion_factor};
pub use map_forks::ForkResolution;
pub use membership::{check_location, create_founding_map};
pub use placement::choose_shards_per_worker;

/// The number of replicas of every shard.
pub const REPLICA_COUNT: usize = 3;
/// The number of replicas of the control group, if there are enough machines and zones.
const CONTROL_REPLICA_COUNT: usize = 5;
