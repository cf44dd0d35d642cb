//! Replicators on real storage, with a simulated clock, network and disks. All durations are simulated time.

mod catch_up;
mod commit;
mod failover;
mod forks;
mod formation;
mod handover;
mod harness;
mod membership;
mod old_logs;
mod randomized;
mod rejoin;
mod resume;
mod zones;
