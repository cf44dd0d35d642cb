//! Replicators on real storage, with a simulated clock, network and disks. All durations are simulated time.

mod commit;
mod eras;
mod failover;
mod formation;
mod harness;
mod membership;
mod randomized;
mod rejoin;
