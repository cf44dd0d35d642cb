//! Runs real workers, contracts and clients on a simulated network, disks and clock, and checks the promises.
//!
//! One seed determines the cluster, its options, the workload and the faults. See `docs/internals/simulator.md`.

mod archive;
mod client;
mod cluster;
mod configuration;
mod event_queue;
mod faults;
mod monitor;
mod scenario;
#[cfg(test)]
mod scripted_tests;
mod simulation;
mod violation;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

pub use configuration::RunOptions;
pub use faults::{Fault, find_fault};
use kenvat_protocol::defect::inject_defect;
use kenvat_protocol::status::Metrics;
use kenvat_sandbox::{Engine, Module};
use simulation::Simulation;
pub use violation::{Check, Violation};

/// The result of one seed. The same seed, options and commit always give an equal report.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub violation: Option<Violation>,
    /// Covers the time and contents of every frame.
    pub trace_hash: u64,
    pub simulated_time: Duration,
    /// What the run exercised: faults, outcomes, and the workers' own counters.
    pub coverage: Metrics,
}

/// Runs seeds one after another, with the contracts loaded once.
pub struct Simulator {
    engine: Engine,
    /// Keeps the engine's cache the same for every seed.
    _modules: Vec<Module>,
}

impl Default for Simulator {
    fn default() -> Self {
        use kenvat_modules::{CURRENCY_ISSUER, HOSTILE, SEQUENCE_CHECKER, SWAP_AGENT, TRADER, TYPESCRIPT_SWAP_AGENT};
        let engine = cluster::create_engine();
        let modules = [TRADER, SWAP_AGENT, TYPESCRIPT_SWAP_AGENT, CURRENCY_ISSUER, SEQUENCE_CHECKER, HOSTILE]
            .map(|code| engine.load_module(code).expect("the built contracts are valid"));
        Self { engine, _modules: modules.into() }
    }
}

impl Simulator {
    pub fn run_seed(&self, seed: u64, options: &RunOptions) -> Report {
        inject_defect(options.defect);
        let options = &RunOptions { has_archive: options.has_archive || seed % 4 == 3, ..options.clone() };
        let run = || Simulation::new(seed, options, self.engine.clone()).run_to_end(scenario::run_scenario);
        let result = catch_unwind(AssertUnwindSafe(run));
        inject_defect(None);
        result.unwrap_or_else(|payload| {
            let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            Report { violation: Some(Violation::new(Check::NoPanic, text.unwrap_or_default())), ..Report::default() }
        })
    }
}
