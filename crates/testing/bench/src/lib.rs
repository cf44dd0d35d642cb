//! Load generation, fault injection and outcome checking for kenvat clusters. See `docs/benchmark.md`.
//!
//! A run has one or more processes, each with a supervising thread (`supervisor`) and some generator threads (`generator`).
//! Every generator has its own client and its own share of the vats, so generators exchange nothing under load.

mod archive;
mod contracts;
mod deployment;
mod faults;
mod generator;
mod http_transport;
mod load;
mod market;
mod measure;
mod options;
mod progress;
mod run;
mod side_client;
mod supervisor;
mod workloads;

pub use measure::report::Report;
pub use options::{RunOptions, Target};
pub use workloads::{Benchmark, HOSTILE_CLIENTS_SUBCOMMAND, run_demo, run_hostile_clients};
