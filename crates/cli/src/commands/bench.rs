//! `kenvat bench`: measures a cluster, and checks every outcome.

use anyhow::{Result, bail, ensure};
use kenvat_bench::{Benchmark, Report, RunOptions, Target};

use crate::connection::{Authority, ConnectionArguments};
use crate::output::Output;

#[derive(clap::Args)]
#[command(mut_arg("profile", |argument| argument.help("File with a running cluster's addresses and administrator token")))]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    options: RunOptions,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { benchmark, options, connection } = arguments;
    let target = match (options.local_nodes, connection.cluster.is_empty()) {
        (Some(node_count), true) => Target::Local { binary: std::env::current_exe()?, node_count },
        (Some(_), false) => bail!("--local-nodes and --cluster exclude each other"),
        // A benchmark leaves its accounts and vats behind, so it never picks a cluster by default.
        (None, true) if connection.profile.is_none() => {
            bail!("set --local-nodes N, or --cluster ADDRESS or --profile FILE")
        }
        (None, _) => Target::Remote(connection.load_profile(Authority::Administrator)?.0),
    };
    print_report(&benchmark.run(target, options).await?, output)
}

/// Fails if the report has a violation.
pub fn print_report(report: &Report, output: Output) -> Result<()> {
    output.print_result(report, report)?;
    ensure!(report.violation_count == 0, "the final check found {} violations", report.violation_count);
    Ok(())
}
