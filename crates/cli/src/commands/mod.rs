//! One file per command.

mod account;
mod audit;
mod backup;
mod bench;
mod build;
mod call;
mod cluster;
mod demo;
mod deploy;
mod describe;
mod dev;
mod history;
mod ledger;
mod logs;
mod new;
mod node;
mod offer;
mod reference;
mod session;
mod settlements;
mod status;
mod test;
mod test_kernel;
mod top;
mod usage_report;
mod vat;
mod wallet;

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
    /// Create a contract project
    New(new::Arguments),
    /// Compile a contract project to a module
    Build(build::Arguments),
    /// Run the tests of a TypeScript contract
    Test(test::Arguments),
    /// Start a contract in a new vat
    Deploy(deploy::Arguments),
    /// Call a method, and print its result
    Call(call::Arguments),
    /// Show a vat's identity and methods
    Describe(describe::Arguments),
    /// Narrow a reference, or export it as a revocable token
    Reference(reference::Arguments),
    /// Print a vat's log
    Logs(logs::Arguments),
    /// List, upgrade, suspend or delete vats
    Vat(vat::Arguments),
    /// Show what is unavailable, why, and what fixes it
    Status(status::Arguments),
    /// Show the vats and accounts with the most load in the last seconds
    Top(top::Arguments),
    /// Check each issuer's total against its purses and holds
    Audit(audit::Arguments),
    /// Freeze ledgers, or revoke or recover a mint or a purse
    Ledger(ledger::Arguments),
    /// Print the history of a purse as CSV or JSON Lines
    Statement(history::StatementArguments),
    /// Print or follow the journal of a whole ledger as CSV or JSON Lines
    Journal(history::JournalArguments),
    /// Print or follow the settlements of all shards, or post them to a webhook
    Settlements(settlements::Arguments),
    /// List the open offers, or refund one
    Offer(offer::Arguments),
    /// Manage accounts, their tokens and their quotas
    Account(account::Arguments),
    /// Give end users wallets, with expiring tokens and spending limits
    Wallet(wallet::Arguments),
    /// List an account's sessions, or close abandoned ones
    Session(session::Arguments),
    /// Create a cluster, or change its membership
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Copy a running cluster to a directory or an object store, verify such a copy, or salvage one from stopped nodes
    #[command(subcommand)]
    Backup(backup::Command),
    /// Archive the cluster continuously, so that any recent time can be restored
    Archive(backup::archive::Arguments),
    /// Form a new cluster, and write a backup or a time of an archive into it
    Restore(backup::RestoreArguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Compile one module for the node that started this process
    #[command(name = kenvat_sandbox::COMPILER_SUBCOMMAND, hide = true)]
    CompileModule,
    /// Run a cluster with virtual time for the test that started this process
    #[command(hide = true)]
    TestKernel(test_kernel::Arguments),
    /// Run the hostile clients of the benchmark that started this process
    #[command(name = kenvat_bench::HOSTILE_CLIENTS_SUBCOMMAND, hide = true)]
    RunHostileClients,
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Demo => block_on(demo::run(output)),
            Self::Bench(arguments) => block_on(bench::run(*arguments, output)),
            Self::Dev(arguments) => block_on(dev::run(arguments, output)),
            Self::New(arguments) => new::run(arguments, output),
            Self::Build(arguments) => build::run(arguments, output),
            Self::Test(arguments) => test::run(arguments),
            Self::TestKernel(arguments) => test_kernel::run(arguments),
            Self::Deploy(arguments) => block_on(deploy::run(arguments, output)),
            Self::Call(arguments) => block_on(call::run(arguments, output)),
            Self::Describe(arguments) => block_on(describe::run(arguments, output)),
            Self::Reference(arguments) => block_on(reference::run(arguments, output)),
            Self::Logs(arguments) => block_on(logs::run(arguments, output)),
            Self::Vat(arguments) => block_on(vat::run(arguments, output)),
            Self::Status(arguments) => block_on(status::run(arguments, output)),
            Self::Top(arguments) => block_on(top::run(arguments, output)),
            Self::Audit(arguments) => block_on(audit::run(arguments, output)),
            Self::Ledger(arguments) => block_on(ledger::run(arguments, output)),
            Self::Statement(arguments) => block_on(history::print_statement(arguments, output)),
            Self::Journal(arguments) => block_on(history::print_journal(arguments, output)),
            Self::Settlements(arguments) => block_on(settlements::run(arguments, output)),
            Self::Offer(arguments) => block_on(offer::run(arguments, output)),
            Self::Account(arguments) => block_on(account::run(arguments, output)),
            Self::Wallet(arguments) => block_on(wallet::run(arguments, output)),
            Self::Session(arguments) => block_on(session::run(arguments, output)),
            Self::Cluster(command) => block_on(cluster::run(command, output)),
            Self::Backup(command) => block_on(backup::run(command, output)),
            Self::Archive(arguments) => block_on(backup::archive::run(arguments, output)),
            Self::Restore(arguments) => block_on(backup::restore(arguments, output)),
            Self::Node(arguments) => node::run(arguments, output),
            Self::CompileModule => Ok(kenvat_sandbox::serve_compilation()?),
            Self::RunHostileClients => block_on(kenvat_bench::run_hostile_clients()),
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
