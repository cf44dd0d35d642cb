//! `kenvat account`: accounts, their tokens and their quotas.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kenvat_client::json::convert_integer;
use kenvat_client::objects::{AccountInfo, Administration, hash_secret};
use kenvat_client::{Profile, Reference, Token};
use kenvat_protocol::ShardId;
use kenvat_protocol::problem::format_ids;
use serde_json::{Map, Value, json};

use super::offer::summarize_offer;
use super::usage_report::ReportArguments;
use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{call_method, describe_partial_failure, find_account, list_items};
use crate::output::{Output, format_records, format_scalar, format_table};
use crate::vat_listing::list_available_vats;

const ROTATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Replace an account's tokens, which ends their sessions and its contracts' control references
    Rotate {
        #[command(flatten)]
        arguments: TokenArguments,
        /// For a routine rotation: let the old token's sessions continue, so that they get their receipts
        #[arg(long)]
        keep_sessions: bool,
    },
    /// List all accounts
    List,
    /// Refuse all calls of an account's tokens and all debits of its purses. Its contracts and its open offers continue
    Disable {
        /// The account's name or id
        name: String,
    },
    /// Undo `disable`
    Enable {
        /// The account's name or id
        name: String,
    },
    /// Delete an account with its contracts, tokens and names, for good
    Delete {
        /// The account's name or id
        name: String,
        /// The account that gets its purses and mints
        #[arg(long, value_name = "ACCOUNT")]
        sweep_to: String,
    },
    /// List the purses of the token's own account, in all ledgers
    Purses,
    /// List the open offers of the token's own account
    Offers,
    /// Show what an account uses, and its quotas. With any of the report's options, print the usage of a period
    Usage {
        /// An account's name or id, for administrators [default: the token's own account]
        name: Option<String>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Show or change an account's quotas
    Quotas {
        /// The account's name or id
        name: String,
        /// Quotas to change
        #[arg(value_name = "QUOTA=LIMIT", value_parser = parse_quota)]
        changes: Vec<(String, u64)>,
    },
    /// Show or change the quotas of new accounts, and of all accounts for which they are not set
    DefaultQuotas {
        /// Quotas to change
        #[arg(value_name = "QUOTA=LIMIT", value_parser = parse_quota)]
        changes: Vec<(String, u64)>,
    },
}

#[derive(clap::Args)]
struct TokenArguments {
    /// The account's name, or an existing account's id
    name: String,
    /// Write a new profile with the token to this file, instead of printing the token
    #[arg(long, value_name = "FILE")]
    output_profile: Option<PathBuf>,
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    let is_new = matches!(command, Command::Create(_));
    let keeps_sessions = matches!(command, Command::Rotate { keep_sessions: true, .. });
    let is_disabled = matches!(command, Command::Disable { .. });
    let is_own_account = matches!(&command, Command::Usage { name: None, report } if !report.is_requested())
        || matches!(command, Command::Purses | Command::Offers);
    let authority = if is_own_account { Authority::Account } else { Authority::Administrator };
    let run_command = async |root: &Reference| match command {
        Command::Create(arguments) | Command::Rotate { arguments, .. } => {
            deliver_token(&Administration(root.clone()), (is_new, keeps_sessions), arguments, &connection, output).await
        }
        Command::List => {
            let accounts = list_items(root, "list_accounts", None).await?;
            output.print_result(&accounts, format_records(["name", "account", "shard"], &accounts))
        }
        Command::Disable { name } | Command::Enable { name } => {
            let administration = Administration(root.clone());
            let AccountInfo { account, name, .. } = find_account(&administration, &name).await?;
            administration.set_account_disabled(account, is_disabled).await?;
            let text = format!("Account {name} is {}.", if is_disabled { "disabled" } else { "enabled" });
            output.print_result(&json!({ "account": convert_integer(account), "is_disabled": is_disabled }), text)
        }
        Command::Delete { name, sweep_to } => {
            let administration = Administration(root.clone());
            let (account, heir) =
                (find_account(&administration, &name).await?, find_account(&administration, &sweep_to).await?);
            administration.delete_account(account.account, heir.account).await?;
            let result =
                json!({ "account": convert_integer(account.account), "sweep_to": convert_integer(heir.account) });
            output.print_result(
                &result,
                format!("Deleted account {}. Its purses and mints belong to {}.", account.name, heir.name),
            )
        }
        Command::Purses => {
            let purses = list_items(root, "list_purses", None).await?;
            output.print_result(
                &purses,
                format_records(["ledger", "ledger_name", "purse", "balance", "is_frozen"], &purses),
            )
        }
        Command::Offers => {
            let offers = list_items(root, "list_offers", None).await?;
            let columns = ["purse", "offer_key", "give_ledger", "give", "want_ledger", "want", "agent", "subject"];
            output.print_result(&offers, format_records(columns, &Vec::from_iter(offers.iter().map(summarize_offer))))
        }
        Command::Usage { name, report } if report.is_requested() => {
            report.print_report(root, name, &connection, output).await
        }
        Command::Usage { name: None, .. } => print_usage(root, None, output).await,
        Command::Usage { name: Some(name), .. } => {
            print_usage(root, Some(find_account(&Administration(root.clone()), &name).await?.name), output).await
        }
        Command::DefaultQuotas { changes } => {
            let quotas = Administration(root.clone()).set_default_quotas(&changes.into_iter().collect()).await?;
            let rows = quotas.iter().map(|(name, limit)| [name.clone(), limit.to_string()]);
            output.print_result(&json!(quotas), format_table(["QUOTA", "LIMIT"], rows))
        }
        Command::Quotas { name, changes } => {
            let name = find_account(&Administration(root.clone()), &name).await?.name;
            if changes.is_empty() {
                return print_usage(root, Some(name), output).await;
            }
            let limits: Map<_, _> = changes.into_iter().map(|(quota, limit)| (quota, limit.into())).collect();
            call_method(root, "set_quotas", json!([name, limits])).await?;
            let result = print_usage(root, Some(name), output).await;
            result.map_err(|error| describe_partial_failure("the quotas were changed, but not printed", error))
        }
    };
    connection.run_in_session(authority, run_command).await
}

/// Gives the account `name` a new token: its first, or else one that replaces all others.
pub async fn issue_token(administration: &Administration, name: &str, is_new: bool) -> Result<(AccountInfo, Token)> {
    if is_new {
        return Ok(administration.create_account_with_token(name).await?);
    }
    let account = find_account(administration, name).await?;
    let token = administration.replace_token(account.account).await?;
    Ok((account, token))
}

async fn deliver_token(
    administration: &Administration,
    (is_new, keeps_sessions): (bool, bool),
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
    let mut unavailable_shards = Vec::new();
    let (info, token) = if is_new {
        administration.create_account_with_token(&name).await?
    } else if keeps_sessions {
        let info = find_account(administration, &name).await?;
        let token = administration.renew_token(info.account).await?;
        (info, token)
    } else {
        let (info, secret) = (find_account(administration, &name).await?, rand::random());
        tokio::select! {
            biased;
            result = administration.rotate_token(info.account, &hash_secret(&secret)) => drop(result?),
            shards = find_unavailable_shards(administration, info.account) => unavailable_shards = shards,
        }
        let token = info.create_token(secret);
        (info, token)
    };
    save_or_print_token(info, (profile, token), output_profile, output)?;
    ensure!(
        unavailable_shards.is_empty(),
        "the token was replaced, but shards {} gave no answer. The old control references to the account's contracts there end \
         when they return",
        format_ids(&unavailable_shards)
    );
    Ok(())
}

/// Completes only if the home of `account` has handled the earlier calls, while other shards give no answer.
async fn find_unavailable_shards(administration: &Administration, account: u64) -> Vec<ShardId> {
    loop {
        tokio::time::sleep(ROTATION_CHECK_INTERVAL).await;
        // After an error the rotation's own answer decides, because giving up would lose the new token.
        if administration.find_account_by_id(account).await.is_ok()
            && let Ok((_, shards)) = list_available_vats(&administration.0, Some(account), 1).await
            && !shards.is_empty()
        {
            return shards;
        }
    }
}

fn save_or_print_token(
    info: AccountInfo,
    (profile, token): (Profile, Token),
    output_profile: Option<PathBuf>,
    output: Output,
) -> Result<()> {
    let name = info.name;
    let mut account = json!({ "account": convert_integer(info.account), "name": name });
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
    let tables = [("usage", ["RESOURCE", "USAGE"]), ("quotas", ["QUOTA", "LIMIT"])].map(|(key, header)| {
        let entries = report[key].as_object().into_iter().flatten();
        format_table(header, entries.map(|(name, value)| [name.clone(), format_scalar(value)]))
    });
    output.print_result(&report, tables.join("\n\n"))
}

fn parse_quota(text: &str) -> Result<(String, u64)> {
    let (quota, limit) = text.split_once('=').context("expected QUOTA=LIMIT")?;
    Ok((quota.trim().to_owned(), limit.trim().parse().context("the limit must be an unsigned integer")?))
}
