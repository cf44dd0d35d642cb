//! The command line of the checker. The exit status is 0 only if the history has no violation.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use kenvat_checker::check::check_history;
use kenvat_checker::faults::FaultOptions;
use kenvat_checker::history::read_history;
use kenvat_checker::run::{RemoteOptions, record_local_run, record_remote_run};
use kenvat_checker::workloads::LoadOptions;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// The record of all requests, responses and faults, as JSON lines
    #[arg(long, global = true, default_value = "history.jsonl")]
    history: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a local cluster, inject random faults under load, and check the history
    Local {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        faults: FaultOptions,
        #[command(flatten)]
        load: LoadOptions,
    },
    /// Apply load to a running cluster, and check the history. It leaves its accounts and vats behind
    Remote {
        #[command(flatten)]
        options: RemoteOptions,
        #[command(flatten)]
        load: LoadOptions,
    },
    /// Check an existing history
    Check,
}

#[derive(clap::Args)]
struct ClusterArguments {
    /// The kenvat executable [default: beside this one]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The number of nodes
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// Divide the nodes among this many zones, which permits the faults of whole zones
    #[arg(long)]
    zones: Option<usize>,
    /// Workers per node
    #[arg(long, default_value_t = 1)]
    workers: u8,
    /// A configuration file for every node
    #[arg(long)]
    config: Option<PathBuf>,
    /// Keep the nodes' data and logs in this directory
    #[arg(long)]
    cluster_directory: Option<PathBuf>,
}

impl ClusterArguments {
    fn start_cluster(self) -> Result<LocalCluster> {
        let binary = self.binary.unwrap_or(std::env::current_exe()?.with_file_name("kenvat"));
        LocalCluster::start(LocalClusterOptions {
            directory: self.cluster_directory,
            zone_count: self.zones,
            workers_per_node: Some(self.workers),
            node_configuration: self.config.map(std::fs::read_to_string).transpose()?.unwrap_or_default(),
            ..LocalClusterOptions::new(binary, self.nodes)
        })
    }
}

fn main() -> Result<ExitCode> {
    let Arguments { history, command } = Arguments::parse();
    match command {
        Command::Local { cluster, faults, load } => {
            eprintln!("The seed is {}.", faults.seed);
            record_local_run(&Arc::new(cluster.start_cluster()?), load, faults, &history)?;
        }
        Command::Remote { options, load } => record_remote_run(&options, load, &history)?,
        Command::Check => {}
    }
    let report = check_history(&read_history(&history)?);
    println!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
