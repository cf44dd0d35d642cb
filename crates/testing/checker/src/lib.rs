//! A black-box check of kenvat's guarantees.
//!
//! [`workloads`] call a cluster through the public client, and write every request and response to a [`history`].
//! They judge nothing: [`check`] derives every expected value from that file alone. [`faults`] breaks a local cluster
//! meanwhile.

pub mod check;
pub mod faults;
pub mod history;
mod operator;
mod recorder;
mod restores;
pub mod run;
pub mod workloads;
