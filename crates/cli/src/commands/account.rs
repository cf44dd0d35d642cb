//! `kenvat account`: accounts, their tokens and their quotas.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kenvat_client::json::parse_integer;
use kenvat_client::{Reference, Token};
use kenvat_protocol::{ShardId, TokenHash};
use serde_json::{Map, Value, json};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{call_method, list_items};
use crate::output::{Output, format_scalar, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create an account and its token
    Create(TokenArguments),
    /// Replace an account's tokens, which ends their sessions
    Rotate(TokenArguments),
    /// List all accounts
    List,
    /// Show what an account uses, beside its quotas
    Usage {
        /// An account's name, for administrators [default: the token's own account]
        name: Option<String>,
    },
    /// Show or change an account's quotas
    Quotas {
        /// The account's name
        name: String,
        /// Quotas to change
        #[arg(value_name = "QUOTA=LIMIT", value_parser = parse_quota)]
        changes: Vec<(String, u64)>,
    },
}

#[derive(clap::Args)]
struct TokenArguments {
    /// The account's name
    name: String,
    /// Write a new profile with the token to this file, instead of printing the token
    #[arg(long, value_name = "FILE")]
    output_profile: Option<PathBuf>,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    let is_own_usage = matches!(command, Command::Usage { name: None });
    let authority = if is_own_usage { Authority::Account } else { Authority::Administrator };
    let run_command = async |root: &Reference| match command {
        Command::Create(arguments) => deliver_token(root, "create_account", arguments, &connection, output).await,
        Command::Rotate(arguments) => deliver_token(root, "rotate_token", arguments, &connection, output).await,
        Command::List => {
            let accounts = list_items(root, "list_accounts").await?;
            let rows =
                accounts.iter().map(|account| ["name", "account", "shard"].map(|key| format_scalar(&account[key])));
            output.print_result(&accounts, format_table(["NAME", "ACCOUNT", "SHARD"], rows))
        }
        Command::Usage { name } => print_usage(root, name, output).await,
        Command::Quotas { name, changes } => {
            if !changes.is_empty() {
                let limits: Map<_, _> = changes.into_iter().map(|(quota, limit)| (quota, limit.into())).collect();
                call_method(root, "set_quotas", json!([name, limits])).await?;
            }
            print_usage(root, Some(name), output).await
        }
    };
    connection.run_in_session(authority, run_command).await
}

/// Calls `create_account` or `rotate_token` with the hash of a new secret. Returns the account and its token.
pub async fn issue_token(administration: &Reference, method: &str, name: &str) -> Result<(Value, Token)> {
    let secret: [u8; 32] = rand::random();
    let token_hash = kenvat_client::json::convert_bytes(&TokenHash::from_secret(&secret).0);
    let account = call_method(administration, method, json!([name, token_hash])).await?;
    let shard = parse_integer(&account["shard"]).with_context(|| format!("{method} returned no shard"))?;
    Ok((account, Token { shard: ShardId(shard), secret }))
}

async fn deliver_token(
    administration: &Reference,
    method: &str,
    TokenArguments { name, output_profile }: TokenArguments,
    connection: &ConnectionArguments,
    output: Output,
) -> Result<()> {
    if let Some(path) = &output_profile {
        ensure!(
            !path.exists(),
            "{} exists, and may hold the only copy of a token; choose another file",
            path.display()
        );
    }
    let (profile, _) = connection.load_profile(Authority::Administrator)?;
    let (mut account, token) = issue_token(administration, method, &name).await?;
    let save_result = output_profile.map(|path| profile.with_token(token).save(&path).map(|()| path)).transpose();
    if let Ok(Some(path)) = &save_result {
        account["profile"] = json!(path);
        return output.print_result(&account, format!("Wrote the profile of account {name} to {}.", path.display()));
    }
    // Also after a failed write, since the token exists nowhere else.
    account["token"] = json!(token.expose_secret());
    output.print_result(&account, token.expose_secret())?;
    Ok(save_result.map(drop)?)
}

async fn print_usage(root: &Reference, name: Option<String>, output: Output) -> Result<()> {
    let report = call_method(root, "get_usage", Value::from_iter(name)).await?;
    let columns = [&report["usage"], &report["quotas"]];
    let resources: BTreeSet<&String> = columns.into_iter().filter_map(Value::as_object).flat_map(Map::keys).collect();
    let rows = resources.into_iter().map(|resource| {
        let [usage, quota] = columns.map(|column| column.get(resource).map_or("-".to_owned(), format_scalar));
        [resource.clone(), usage, quota]
    });
    output.print_result(&report, format_table(["RESOURCE", "USAGE", "QUOTA"], rows))
}

fn parse_quota(text: &str) -> Result<(String, u64)> {
    let (quota, limit) = text.split_once('=').context("expected QUOTA=LIMIT")?;
    Ok((quota.trim().to_owned(), limit.trim().parse().context("the limit must be an unsigned integer")?))
}
