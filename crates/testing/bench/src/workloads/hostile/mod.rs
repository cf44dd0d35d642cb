//! Hostile contracts beside a market's load.

mod client;
mod modules;

use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::Profile;
use kenvat_client::objects::Administration;
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

pub use self::client::run_hostile_clients;
use self::client::{Counts, Plan};
use crate::deployment::retry_overloaded;
use crate::generator::Generator;
use crate::market::Market;
use crate::measure::Measurements;
use crate::options::{LoadOptions, parse_count};

/// The subcommand with which the running executable calls [`run_hostile_clients`].
pub const HOSTILE_CLIENTS_SUBCOMMAND: &str = "run-hostile-clients";

/// The behaviors that a client performs.
const SLOW_COMPILATION: &str = "slow_compilation";
const LARGE_UPLOADS: &str = "large_uploads";
/// Both the vats and the client perform it.
const CANCEL_FLOOD: &str = "cancel_flood";
const SHARED_DEADLINE: &str = "shared_deadline";
/// Its vats run another module.
const TYPESCRIPT: &str = "typescript";
/// The name under which each hostile account has the hot mint's ledger.
const LEDGER_NAME: &str = "ledger";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct HostileOptions {
    /// Run hostile contracts on every shard for the middle third of the load [default: all behaviors]
    #[arg(long, value_name = "BEHAVIOR", num_args = 0.., value_delimiter = ',')]
    #[arg(value_parser = list_behaviors(), default_missing_values = list_behaviors())]
    pub hostile: Option<Vec<String>>,
    /// Colluding accounts for each hostile behavior [default: 1]
    #[arg(long, value_name = "N", requires = "hostile", value_parser = parse_count(1_000))]
    pub hostile_accounts: Option<usize>,
}

fn list_behaviors() -> Vec<&'static str> {
    [
        &kenvat_modules::HOSTILE_BEHAVIORS[..],
        &[CANCEL_FLOOD, SHARED_DEADLINE, SLOW_COMPILATION, LARGE_UPLOADS, TYPESCRIPT],
    ]
    .concat()
}

/// The child process with one generator's share of the hostile accounts.
pub struct HostileProcess {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl HostileProcess {
    /// Creates the accounts, and returns once the process has deployed their vats. Returns `None` if the generator has no share.
    pub async fn start(
        generator: &Generator,
        market: &Market,
        options: &HostileOptions,
        load: &LoadOptions,
    ) -> Result<Option<Self>> {
        let repeat_behavior = |behavior| std::iter::repeat_n(behavior, options.hostile_accounts.unwrap_or(1));
        let behaviors = generator.select_share(options.hostile.iter().flatten().flat_map(repeat_behavior).enumerate());
        let accounts = try_join_all(behaviors.map(async |(index, behavior)| {
            anyhow::Ok((behavior.clone(), create_account(generator, market, index).await?))
        }))
        .await?;
        if accounts.is_empty() {
            return Ok(None);
        }
        let mut child = Command::new(std::env::current_exe()?)
            .arg(HOSTILE_CLIENTS_SUBCOMMAND)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot start the hostile clients")?;
        let output = BufReader::new(child.stdout.take().expect("standard output is a pipe")).lines();
        let (mut process, shard_count) = (Self { child, output }, generator.run.deployment.shard_count);
        process.exchange_lines(&Plan { accounts, shard_count, period_us: load.get_disturbed_period_us() }).await?;
        Ok(Some(process))
    }

    /// Runs the accounts' behaviors during the disturbed period of the load, and returns their counts.
    pub async fn run_accounts(mut self, generator: &Generator) -> Result<Measurements> {
        let start_unix_us = generator.run.clock.wait().await.start_unix_us;
        let counts: Counts = serde_json::from_str(&self.exchange_lines(&start_unix_us).await?)?;
        let mut measurements = Measurements::default();
        counts.iter().for_each(|(name, &count)| measurements.add_count(name, count));
        Ok(measurements)
    }

    async fn exchange_lines(&mut self, value: &impl Serialize) -> Result<String> {
        let input = self.child.stdin.as_mut().expect("standard input is a pipe");
        input.write_all(format!("{}\n", serde_json::to_string(value)?).as_bytes()).await?;
        self.output.next_line().await?.context("the process of the hostile clients failed")
    }
}

/// Returns the profile of a new account that has the hot mint's ledger.
async fn create_account(generator: &Generator, market: &Market, index: usize) -> Result<Profile> {
    let (deployment, client) = (&generator.run.deployment, &generator.client);
    let name = format!("-hostile-{}-{index}", generator.run.options.run_name.as_deref().unwrap_or_default());
    let administration = Administration(client.open_session(&generator.run.admin_token).await?.root());
    let token = deployment.create_account(&administration, &name).await?;
    administration.0.session().close().await?;

    let store = deployment.open_store(client, &token).await?;
    let ledger = retry_overloaded(|| market.get_treasury(0).get_ledger()).await?;
    generator.store.put_references(&name, &[ledger.0]).await?;
    let ledger = store.get_references(&name).await?.pop().context("the registry lost the ledger")?;
    retry_overloaded(|| store.home.set_reference(LEDGER_NAME, &ledger)).await?;
    store.home.0.session().close().await?;
    Ok(Profile { token: Some(token), ..generator.run.profile.clone() })
}
