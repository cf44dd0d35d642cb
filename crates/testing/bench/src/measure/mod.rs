//! What a run measures, in its generators and on its nodes, and how it is reported.

pub mod disturbance;
pub mod observer;
mod recorder;
pub mod report;
pub mod stalls;

pub use recorder::{AffectedShards, Latencies, Measurements, Outcome, Recorder};
