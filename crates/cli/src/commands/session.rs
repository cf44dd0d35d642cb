//! `kenvat session`: finds and closes abandoned sessions.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::json::{convert_integer, parse_integer};
use kenvat_client::objects::Administration;
use kenvat_client::{Reference, retry_while_overloaded};
use kenvat_protocol::Role;
use serde_json::{Value, json};

use crate::connection::{Authority, ConnectionArguments};
use crate::objects::find_account;
use crate::output::{Output, format_records, join_ids};

const COLUMNS: [&str; 6] = ["session", "vat", "idle_ms", "idle_timeout_ms", "pending_call_count", "event_bytes"];
const CONCURRENT_CALL_COUNT: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// An account's name or id, for administrators [default: the token's own account]
    #[arg(long, global = true, value_name = "NAME")]
    account: Option<String>,
    /// Select only the sessions that have made no request for this long, such as 1h
    #[arg(long, global = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    idle: Option<Duration>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the sessions of all of an account's tokens
    List,
    /// End sessions, which frees their references and discards their replies
    Close {
        /// [default: all that --idle selects]
        #[arg(value_name = "SESSION")]
        sessions: Vec<u64>,
    },
}

/// Calls the methods of a home, or those of the administration object, which take an account first.
struct SessionOwner {
    root: Reference,
    account_argument: Option<Value>,
    min_idle_ms: u64,
}

impl SessionOwner {
    async fn call_method(&self, method: &str, arguments: [Value; 2]) -> Result<Value> {
        let arguments = Value::from_iter(self.account_argument.iter().cloned().chain(arguments));
        Ok(retry_while_overloaded(|| self.root.call_json(method, &arguments)).await?.to_json()?)
    }

    /// Omits the session of this command.
    async fn list_sessions(&self) -> Result<Vec<Value>> {
        let (mut sessions, mut cursor) = (Vec::new(), Value::Null);
        loop {
            let mut page = self.call_method("list_sessions", [self.min_idle_ms.into(), cursor]).await?;
            sessions.append(page["items"].as_array_mut().context("list_sessions returned no items")?);
            cursor = page["next"].take();
            if cursor.is_null() {
                sessions.retain(|entry| parse_integer(&entry["session"]) != Some(self.root.session().id().0));
                return Ok(sessions);
            }
        }
    }
}

pub async fn run(Arguments { command, account, idle, connection }: Arguments, output: Output) -> Result<()> {
    let has_selection = !matches!(&command, Command::Close { sessions } if sessions.is_empty());
    ensure!(has_selection || idle.is_some(), "name the sessions to close, or select them with --idle");
    let authority = if account.is_some() { Authority::Administrator } else { Authority::Account };
    let run_command = async |root: &Reference| {
        let account_argument = match &account {
            Some(name) => Some(convert_integer(find_account(&Administration(root.clone()), name).await?.account)),
            None => (root.vat().role() == Some(Role::Kernel)).then_some(Value::Null),
        };
        let min_idle_ms = idle.map_or(0, |idle| idle.as_millis().try_into().unwrap_or(u64::MAX));
        let owner = SessionOwner { root: root.clone(), account_argument, min_idle_ms };
        let sessions = match command {
            Command::List => {
                let sessions = owner.list_sessions().await?;
                return output.print_result(&sessions, format_records(COLUMNS, &sessions));
            }
            Command::Close { sessions } if has_selection => sessions,
            Command::Close { .. } => {
                Vec::from_iter(owner.list_sessions().await?.iter().filter_map(|entry| parse_integer(&entry["session"])))
            }
        };
        let close_session = async |&session: &u64| {
            let was_closed = owner.call_method("close_session", [session.into(), min_idle_ms.into()]).await? == true;
            anyhow::Ok((!was_closed).then_some(session))
        };
        let results: Vec<_> =
            stream::iter(&sessions).map(&close_session).buffered(CONCURRENT_CALL_COUNT).try_collect().await?;
        let other_sessions = Vec::from_iter(results.into_iter().flatten());
        let closed_count = sessions.len() - other_sessions.len();
        output.print_result(&json!({ "closed_count": closed_count }), format!("Closed {closed_count} sessions."))?;
        ensure!(
            other_sessions.is_empty() || !has_selection,
            "sessions {} have ended already, are another account's, or are less idle than --idle",
            join_ids(other_sessions)
        );
        Ok(())
    };
    connection.run_in_session(authority, run_command).await
}
