//! `kenvat wallet`: what an account gives to its end users.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kenvat_client::Reference;
use kenvat_client::interface::{Allowance, WalletOptions};
use kenvat_client::objects::Home;
use serde_json::json;

use super::reference::export_token;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{list_items, resolve_name};
use crate::output::{Output, format_records};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the wallet of one end user
    Create(CreateArguments),
    /// Print a new token for a wallet
    Token {
        subject: String,
        /// The time until the token and its sessions end
        #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
        lifetime_s: u32,
    },
    /// List the subjects of the account's wallets
    List,
    /// Stop a wallet's spending, and revoke its tokens. Its purses stay
    Delete { subject: String },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The user's name, which agents and policies see
    subject: String,
    /// The user's name for a purse, and that purse's name in the account's home
    #[arg(long = "purse", value_name = "NAME=PURSE", required = true, value_parser = parse_assignment)]
    purses: Vec<(String, String)>,
    /// What the user may spend of the purse NAME: in all, or in each period of SECONDS [default: no limit]
    #[arg(long = "limit", value_name = "NAME=COUNT[/SECONDS]", value_parser = parse_limit)]
    limits: Vec<(String, (u64, Option<u64>))>,
    /// Another object for the user, such as an agent: a name in the account's home, or a published ACCOUNT/NAME
    #[arg(long = "reference", value_name = "NAME=TARGET", value_parser = parse_assignment)]
    references: Vec<(String, String)>,
    /// Replace the subject's wallet, which keeps its tokens and starts its limits anew
    #[arg(long)]
    replace: bool,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    connection.run_in_session(Authority::Account, async |root| run_command(root, command, output).await).await
}

async fn run_command(root: &Reference, command: Command, output: Output) -> Result<()> {
    let home = Home(root.clone());
    match command {
        Command::Create(arguments) => {
            let (replace, options) = (arguments.replace, resolve_options(root, arguments).await?);
            home.create_wallet(&options, replace).await?;
            output.print_result(
                &json!({ "subject": options.subject }),
                format!("Created the wallet of {:?}.", options.subject),
            )
        }
        Command::Token { subject, lifetime_s } => {
            export_token(&home, &home.get_wallet(&subject).await?.0, Some(&subject), Some(lifetime_s), output).await
        }
        Command::List => {
            let wallets = list_items(root, "list_wallets", None).await?;
            output.print_result(&wallets, format_records(["subject"], &wallets))
        }
        Command::Delete { subject } => {
            home.delete_wallet(&subject).await?;
            output.print_result(&json!({ "subject": subject }), format!("Deleted the wallet of {subject:?}."))
        }
    }
}

async fn resolve_options(root: &Reference, arguments: CreateArguments) -> Result<WalletOptions<Reference>> {
    let (mut purses, mut references) = (BTreeMap::new(), BTreeMap::new());
    for (name, target) in arguments.purses {
        let allowance = Allowance { purse: resolve_name(root, &target).await?, limit: None, period_us: None };
        ensure!(purses.insert(name.clone(), allowance).is_none(), "--purse names {name:?} twice");
    }
    for (name, (limit, period_us)) in arguments.limits {
        let allowance =
            purses.get_mut(&name).with_context(|| format!("--limit names {name:?}, but no --purse does"))?;
        ensure!(allowance.limit.is_none(), "--limit names {name:?} twice");
        (allowance.limit, allowance.period_us) = (Some(limit), period_us);
    }
    for (name, target) in arguments.references {
        let reference = resolve_name(root, &target).await?;
        ensure!(references.insert(name.clone(), reference).is_none(), "--reference names {name:?} twice");
    }
    Ok(WalletOptions { subject: arguments.subject, purses, references: Some(references) })
}

fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected a name, `=` and a value")?;
    Ok((name.trim().into(), value.trim().into()))
}

fn parse_limit(text: &str) -> Result<(String, (u64, Option<u64>))> {
    let (name, value) = parse_assignment(text)?;
    let (count, seconds) = value.split_once('/').map_or((&*value, None), |(count, seconds)| (count, Some(seconds)));
    let seconds =
        seconds.map(|text| text.trim().parse::<u32>()).transpose().context("SECONDS must be an unsigned integer")?;
    let count = count.trim().parse().context("COUNT must be an unsigned integer")?;
    Ok((name, (count, seconds.map(|seconds| u64::from(seconds) * 1_000_000))))
}
