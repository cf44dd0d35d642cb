//! The benchmarks and the demonstration.

mod backlog;
mod division;
mod hostile;
mod hot_mint;
mod mass_offers;
mod messages;
mod operations;
mod replay;
mod standard_population;
mod swap;
mod trace;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::faults::{Action, Fault, FaultPlan, FaultTarget};
use crate::market::Population;
use crate::run::run_workload;
use crate::{Report, RunOptions, Target};

pub use self::hostile::{HOSTILE_CLIENTS_SUBCOMMAND, run_hostile_clients};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Benchmark {
    /// Settle escrow swaps in the standard marketplace
    Swap(swap::SwapOptions),
    /// Transfer within one ledger, from vats on other nodes
    HotMint(hot_mint::HotMint),
    /// Replay a trace of swaps, transfers and balance reads
    Replay {
        /// A JSON Lines file
        trace: PathBuf,
    },
    /// Send numbered messages between many pairs of vats, and check that each arrives once and in order
    Messages(messages::Messages),
    /// Let messages accumulate for unavailable shards of a local cluster, and measure how they drain
    Backlog(backlog::Backlog),
    /// Time every other operation, on small and large inputs
    Operations(operations::Operations),
}

impl Benchmark {
    /// Runs the benchmark, with progress on standard error. A violation is part of the report, and not an error.
    pub async fn run(self, target: Target, mut options: RunOptions) -> Result<Report> {
        match self {
            Self::Swap(swap_options) => {
                let workload = swap::SwapWorkload::new(swap_options, options.seed)?;
                let plan =
                    FaultPlan::load(&options, workload.population.issuer_count(), workload.population.agent_count())?;
                run_workload(workload, target, options, plan).await
            }
            Self::HotMint(workload) => {
                let plan = FaultPlan::load(&options, 1, 0)?;
                run_workload(workload, target, options, plan).await
            }
            Self::Messages(workload) => {
                let plan = FaultPlan::load(&options, 0, 0)?;
                run_workload(workload, target, options, plan).await
            }
            Self::Backlog(workload) => {
                require_single_generator(&mut options, "backlog")?;
                ensure!(
                    options.local_nodes >= Some(4) && !options.has_faults(),
                    "backlog needs --local-nodes 4 or more, and no other faults"
                );
                run_workload(workload, target, options, FaultPlan::Scheduled(Vec::new())).await
            }
            Self::Operations(workload) => {
                require_single_generator(&mut options, "operations")?;
                let plan = FaultPlan::load(&options, 0, 0)?;
                run_workload(workload, target, options, plan).await
            }
            Self::Replay { trace } => {
                let workload = replay::Replay::open(&trace)?;
                let plan = FaultPlan::load(&options, workload.setup.issuer_count(), workload.setup.agent_count())?;
                run_workload(workload, target, options, plan).await
            }
        }
    }
}

fn require_single_generator(options: &mut RunOptions, benchmark_name: &str) -> Result<()> {
    let is_single =
        options.process_count == 1 && *options.threads.get_or_insert(1) == 1 && options.deployment.is_none();
    ensure!(is_single, "{benchmark_name} takes none of --threads, --process-count and --deployment");
    Ok(())
}

/// Settles swaps on three processes of the `kenvat` executable `binary`, and kills the busiest one midway.
pub async fn run_demo(binary: PathBuf) -> Result<Report> {
    let options = RunOptions { workers_per_node: Some(1), threads: Some(1), ..RunOptions::try_parse_from(["demo"])? };
    let swap_options = swap::SwapOptions::try_parse_from(["demo", "--scale=0.001", "--rate=500", "--duration-s=10"])?;
    let workload = swap::SwapWorkload::new(swap_options, options.seed)?;
    let fault = Fault {
        at_s: 4.0,
        action: Action::Kill,
        target: FaultTarget::LeaderOfIssuer(0),
        duration_s: 3.0,
        one_way: false,
    };
    run_workload(workload, Target::Local { binary, node_count: 3 }, options, FaultPlan::Scheduled(vec![fault])).await
}
