//! Identifiers, messages, encodings and traits that kenvat's crates share.

pub mod archive;
pub mod backup;
pub mod client;
pub mod cluster;
pub mod codec;
pub mod defect;
pub mod drain;
pub mod eras;
pub mod events;
pub mod fair_queue;
pub mod grid;
pub mod ids;
pub mod leadership;
pub mod map_lineage;
pub mod message;
pub mod metrics;
pub mod operator;
pub mod patch;
pub mod prefetch;
pub mod problem;
pub mod replica_storage;
pub mod session;
pub mod settlement_feed;
pub mod state;
pub mod status;
pub mod stored_map;
pub mod tables;
pub mod test_version;
pub mod throttle;
pub mod time;
pub mod token;
pub mod topology;
pub mod usage;
pub mod versions;

pub use ids::{AccountId, BatchId, CodeHash, ConnectionId, NodeId, ShardId, VatId, WorkerId};
pub use kenvat_abi::{self as abi, OverloadCause, Role, Status};
/// Hash tables with a fixed seed, so that a simulation is reproducible. Use a `BTreeMap` for untrusted keys.
pub use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};
pub use time::{Clock, Timestamp};
pub use token::{Token, TokenHash};
