//! A node process: the threads, sockets, TLS and data directory around the sans-IO [`kenvat_node::Worker`].
//!
//! `docs/architecture.md` lists the threads.

mod address;
mod archiver;
mod config;
mod crash_activity;
mod credentials;
mod data_directory;
mod event_loop;
mod faults;
pub mod health;
#[cfg(test)]
mod health_tests;
mod kernel_threads;
mod mailbox;
mod membership;
mod memory_holder;
mod memory_limit;
mod monitor;
mod network;
mod node;
mod pacer;
mod process;
mod readiness;
mod relocation;
mod retirement;
mod run_history;
mod scheduling;
mod spare_cores;
mod superseded;
mod threads;
mod version_health;
mod versions;
mod zone_health;

pub use address::{Address, DEFAULT_PORT};
pub use config::{HttpConfig, LogFormat, LogLevel, NodeConfig};
pub use credentials::{JoinToken, PEER_ALPN, TlsMaterial};
pub use faults::Faults;
pub use kenvat_client::build_tls_provider;
pub use membership::{ClusterCredentials, RotatedCredentials, create_cluster, rotate_join_token};
pub use memory_holder::start_memory_holder;
pub use node::{Node, NodeHandle};
pub use process::raise_file_limit;
pub use retirement::{RetiredDirectory, retire_data_directory};
pub use scheduling::avoid_disk_interrupt_core;
