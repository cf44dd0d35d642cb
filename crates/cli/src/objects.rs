//! Finds objects by the names that users type, and calls them with JSON.

use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kenvat_client::audit::check_ledger_role;
use kenvat_client::json::parse_integer;
use kenvat_client::names::{self, TOKEN_TARGET_NAME, find_names};
use kenvat_client::objects::{AccountInfo, Administration, Home, LedgerEntry};
use kenvat_client::{ClientError, Reference, Reply, Status};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::{Role, ShardId};
use serde_json::{Value, json};

use crate::connection::Authority;

/// Returns the name under which `kenvat deploy` saves the control reference of the vat `name`.
pub fn get_control_name(name: &str) -> String {
    format!("{name}.control")
}

pub async fn call_method(target: &Reference, method: &str, arguments: Value) -> Result<Value> {
    Ok(target.call_json(method, &arguments).await?.to_json()?)
}

/// Converts the `error` of a step that follows one with `effect`, so that it does not claim that the command had none.
pub fn describe_partial_failure(effect: impl fmt::Display, error: impl Into<anyhow::Error>) -> anyhow::Error {
    match error.into().downcast() {
        Ok(ClientError::Rejected { status, message }) => anyhow!("{effect} ({status:?}): {message}"),
        Ok(error) => anyhow!("{effect}: {error}"),
        Err(error) => error.context(effect.to_string()),
    }
}

/// Resolves `.`, a directory path (`account/name`) or a name in the account's home.
pub async fn resolve_name(root: &Reference, name: &str) -> Result<Reference> {
    ensure!(
        name == TOKEN_TARGET_NAME || root.vat().role() != Some(Role::Kernel),
        "cannot resolve {name:?}: the administrator token has no names; use an account's profile, or a vat id if the command takes one"
    );
    names::resolve_name(root, name).await.with_context(|| format!("cannot resolve {name:?}"))
}

/// Like [`resolve_name`], for an object of a genuine ledger.
pub async fn resolve_ledger_object(root: &Reference, name: &str) -> Result<Reference> {
    let reference = resolve_name(root, name).await?;
    check_ledger_role(&reference).with_context(|| format!("cannot use {name:?}"))?;
    Ok(reference)
}

/// Checks `name` before a call whose result would be lost if the home then refused the name, or would replace another.
pub async fn check_name_is_free(home: &Home, name: &str) -> Result<()> {
    let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    ensure!(
        has_valid_characters && (1..=128).contains(&name.len()) && name != TOKEN_TARGET_NAME,
        "name {name:?} must have 1 to 128 characters from A-Z a-z 0-9 . _ -"
    );
    match home.get_reference(name).await {
        Err(error) if error.status() == Some(Status::InvalidArgument) => Ok(()),
        Err(error) => Err(error.into()),
        Ok(reference) => {
            bail!("name {name:?} already refers to vat {}; choose another, or see `kenvat vat`", reference.vat())
        }
    }
}

/// Reads every page of a built-in list. `account` is the argument before the cursor, if the method has one.
pub async fn list_items(target: &Reference, method: &str, account: Option<u64>) -> Result<Vec<Value>> {
    let (mut items, mut cursor) = (Vec::new(), Value::Null);
    loop {
        let page = call_method(target, method, account.map(Value::from).into_iter().chain([cursor]).collect()).await?;
        items.extend_from_slice(page["items"].as_array().with_context(|| format!("{method} returned no items"))?);
        cursor = page["next"].clone();
        if cursor.is_null() {
            return Ok(items);
        }
    }
}

/// Returns the account with the name `text`, or else with that id.
pub async fn find_account(administration: &Administration, text: &str) -> Result<AccountInfo> {
    let result = names::find_account(administration, text).await;
    result?.with_context(|| format!("no account has the name or id {text:?}"))
}

/// Adds `FIELD_name` to each of `rows` for each of `fields`, which hold ids of accounts or ledgers. It is null if unknown.
pub async fn add_names(administration: &Administration, rows: &mut [Value], fields: &[&str]) {
    let ids = rows.iter().flat_map(|row| fields.iter().filter_map(|&field| parse_integer(&row[field])));
    let names = find_names(administration, ids.collect()).await;
    for row in rows.iter_mut().filter_map(Value::as_object_mut) {
        for &field in fields {
            if let Some(id) = row.get(field) {
                let name = parse_integer(id).and_then(|id: u64| names.get(&id));
                row.insert(format!("{field}_name"), json!(name));
            }
        }
    }
}

/// Returns the ledger of which `vat` is a partition, or all `ledgers` if it is `None`.
pub fn select_ledgers(mut ledgers: Vec<LedgerEntry>, vat: Option<u64>) -> Result<Vec<LedgerEntry>> {
    if let Some(vat) = vat {
        ledgers.retain(|ledger| ledger.list_vats().any(|partition| partition.0 == vat));
        ensure!(!ledgers.is_empty(), "vat {vat} is not a ledger");
    }
    Ok(ledgers)
}

/// Fails if the list of ledgers may be incomplete, as [`kenvat_client::audit::list_stale_shards`] reports.
pub fn check_no_stale_shard(stale_shards: &[ShardId]) -> Result<()> {
    ensure!(
        stale_shards.is_empty(),
        "shard 1 has lost state, and may not list the ledgers of shards {}; run `kenvat cluster reconcile`",
        format_ids(stale_shards)
    );
    Ok(())
}

/// Calls `control`, which the home `root` has saved for the vat `name`. If a rotation has revoked it, saves a new one first.
pub async fn call_control(
    root: &Reference,
    name: &str,
    control: &Reference,
    method: &str,
    arguments: &Value,
) -> Result<Reply, ClientError> {
    match control.call_json(method, arguments).await {
        Err(error) if error.status() == Some(Status::Retired) => {
            // Only the owner can recover it, and a partner needs the reason of the first error.
            let Ok(control) = root.call_typed::<Reference>("recover_control", &(control,)).await else {
                return Err(error);
            };
            Home(root.clone()).replace_reference(&get_control_name(name), &control).await?;
            control.call_json(method, arguments).await
        }
        result => result,
    }
}

/// Calls the control reference that `kenvat deploy` has saved for the vat `name`.
pub async fn call_named_control(root: &Reference, name: &str, method: &str, arguments: &Value) -> Result<Value> {
    let control = resolve_name(root, &get_control_name(name)).await?;
    let result = call_control(root, name, &control, method, arguments).await?;
    control.release()?;
    Ok(result.to_json()?)
}

/// A vat as its owner names it, or as an administrator does.
#[derive(Clone)]
pub enum VatSelector {
    Name(String),
    Id(u64),
}

/// One operation's name on a vat's control reference, and on the administration object.
pub struct VatMethod {
    pub by_owner: &'static str,
    pub by_administrator: &'static str,
}

impl VatSelector {
    pub fn authority(&self) -> Authority {
        if matches!(self, Self::Id(_)) { Authority::Administrator } else { Authority::Account }
    }

    pub async fn call_method(&self, root: &Reference, method: &VatMethod, mut arguments: Vec<Value>) -> Result<Value> {
        match self {
            Self::Name(name) => call_named_control(root, name, method.by_owner, &arguments.into()).await,
            Self::Id(vat) => {
                arguments.insert(0, json!(vat));
                call_method(root, method.by_administrator, arguments.into()).await
            }
        }
    }
}

impl FromStr for VatSelector {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.parse().map_or_else(|_| Self::Name(text.to_owned()), Self::Id))
    }
}

impl fmt::Display for VatSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(formatter),
            Self::Id(vat) => vat.fmt(formatter),
        }
    }
}
