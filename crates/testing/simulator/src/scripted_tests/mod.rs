//! Fixed scenarios that random runs reach too rarely or never. The seed varies only the delays.

mod archive;
mod clocks;
mod fencing;
mod idle_cost;
mod map_forks;
mod membership;
mod read_errors;
mod restore;
mod salvage;
mod skipped_sync;
mod token_rotation;
mod zones;

use kenvat_protocol::Timestamp;

use crate::scenario::{run_phase, run_supervised};
use crate::simulation::Simulation;
use crate::violation::Result;
use crate::{Report, RunOptions, Simulator};

fn run_script_with_seed(node_count: usize, seed: u64, script: impl AsyncFnOnce(&Simulation) -> Result) {
    assert_eq!(simulate_script(node_count, seed, script).violation, None, "seed {seed}");
}

fn simulate_script(node_count: usize, seed: u64, script: impl AsyncFnOnce(&Simulation) -> Result) -> Report {
    simulate_script_with_options(&RunOptions { node_count: Some(node_count), ..RunOptions::default() }, seed, script)
}

fn simulate_script_with_options(
    options: &RunOptions,
    seed: u64,
    script: impl AsyncFnOnce(&Simulation) -> Result,
) -> Report {
    let simulator = Simulator::default();
    Simulation::new(seed, options, simulator.engine.clone()).run_to_end(async |simulation| {
        simulation.load_end.set(Timestamp::ZERO);
        run_supervised(simulation, run_phase(simulation, "script", script(simulation))).await
    })
}
