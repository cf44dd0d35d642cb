//! One file per command.

mod account;
mod bench;
mod cluster;
mod demo;
mod dev;
mod node;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Settle swaps on a temporary cluster, kill a node midway, and account for every unit
    Demo,
    /// Measure a cluster under load and faults, and check every outcome
    Bench(Box<bench::Arguments>),
    /// Run a persistent local cluster for development
    Dev(dev::Arguments),
    /// Manage accounts, their tokens and their quotas
    Account(account::Arguments),
    /// Create a cluster, or change its membership
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one node of a cluster
    Node(node::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Demo => block_on(demo::run(output)),
            Self::Bench(arguments) => block_on(bench::run(*arguments, output)),
            Self::Dev(arguments) => block_on(dev::run(arguments, output)),
            Self::Account(arguments) => block_on(account::run(arguments, output)),
            Self::Cluster(command) => block_on(cluster::run(command, output)),
            Self::Node(arguments) => node::run(arguments, output),
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    // A host name lookup may still be running, and nothing needs its result.
    runtime.shutdown_background();
    result
}
