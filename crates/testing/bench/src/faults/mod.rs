//! Faults for local clusters: reading a schedule, injecting it, and telling a stall from a lost quorum.

mod injector;
mod plan;
mod quorum;

pub use injector::{FaultInjector, RECOVERY_PERIOD_US};
pub use plan::{Action, Fault, FaultPlan, FaultTarget};
pub use quorum::InjectedFault;
