//! `kenvat reference`: narrows references, and exports them as revocable tokens.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use kenvat_client::objects::{Home, hash_secret};
use kenvat_client::{Reference, Token};
use serde_json::json;

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::{check_name_is_free, list_items, resolve_name};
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
    /// Save a copy of a reference that permits fewer methods, or expires
    Attenuate {
        /// A name in the account's home, a published ACCOUNT/NAME, or . for the home
        target: String,
        /// The name of the copy
        name: String,
        /// The methods to permit
        #[arg(long, value_delimiter = ',', value_name = "METHOD", required_unless_present = "lifetime_s")]
        methods: Option<Vec<String>>,
        /// The time until the copy expires
        #[arg(long, value_name = "SECONDS")]
        lifetime_s: Option<u32>,
    },
    /// Print a new token that opens sessions with a reference, for use as --token
    Export {
        /// A name in the account's home, a published ACCOUNT/NAME, or . for the home
        target: String,
        /// A description for the list of tokens
        #[arg(long)]
        label: Option<String>,
        /// The time until the token and its sessions end [default: as long as the reference lasts]
        #[arg(long, value_name = "SECONDS")]
        lifetime_s: Option<u32>,
    },
    /// List the account's tokens
    Tokens,
    /// Revoke a token, and end its sessions
    Revoke {
        /// The token, or its hash from the list
        token_or_hash: String,
    },
}

pub async fn run(Arguments { command, connection }: Arguments, output: Output) -> Result<()> {
    connection.run_in_session(Authority::Account, async |root| run_command(root, command, output).await).await
}

async fn run_command(root: &Reference, command: Command, output: Output) -> Result<()> {
    let home = Home(root.clone());
    match command {
        Command::Attenuate { target, name, methods, lifetime_s } => {
            check_name_is_free(&home, &name).await?;
            let methods = methods.map(|methods| methods.iter().map(|method| method.trim().to_owned()).collect());
            let expiry_us = lifetime_s.map(compute_expiry_us).transpose()?;
            home.set_reference(&name, &resolve_name(root, &target).await?.attenuate(methods, expiry_us).await?).await?;
            output.print_result(&json!({ "name": name, "expiry_us": expiry_us }), format!("Saved {name}."))
        }
        Command::Export { target, label, lifetime_s } => {
            export_token(&home, &resolve_name(root, &target).await?, label.as_deref(), lifetime_s, output).await
        }
        Command::Tokens => {
            let tokens = list_items(root, "list_tokens", None).await?;
            output.print_result(&tokens, format_records(["token_hash", "vat", "expiry_us", "label"], &tokens))
        }
        Command::Revoke { token_or_hash } => {
            let text = token_or_hash.trim();
            let token_hash = text.parse().map_or_else(|_| text.to_owned(), |token: Token| hash_secret(&token.secret));
            home.revoke_token(&token_hash).await?;
            output.print_result(&json!({ "token_hash": token_hash }), "The token is revoked.")
        }
    }
}

fn compute_expiry_us(lifetime_s: u32) -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64 + u64::from(lifetime_s) * 1_000_000)
}

/// Prints a new token for `target`.
pub async fn export_token(
    home: &Home,
    target: &Reference,
    label: Option<&str>,
    lifetime_s: Option<u32>,
    output: Output,
) -> Result<()> {
    let expiry_us = lifetime_s.map(compute_expiry_us).transpose()?;
    let token = match expiry_us {
        Some(expiry_us) => home.create_expiring_token(target, label, expiry_us).await?,
        None => home.create_token(target, label).await?,
    };
    let result =
        json!({ "token": token.expose_secret(), "token_hash": hash_secret(&token.secret), "expiry_us": expiry_us });
    output.print_result(&result, token.expose_secret())
}
