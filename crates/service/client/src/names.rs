//! The names of references, and those of accounts and ledgers for display beside their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kenvat_protocol::{Role, VatId};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::audit::list_ledgers;
use crate::objects::{AccountInfo, Administration};
use crate::{ClientError, Reference, Status};

/// Names the target of the token itself, usually the account's home.
pub const TOKEN_TARGET_NAME: &str = ".";
/// An unavailable shard or a blocked ledger must not delay the view that would show it.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const LOOKUP_BATCH_SIZE: usize = 256;

/// Resolves `.`, a directory path (`account/name`) or a name in the home `root`.
pub async fn resolve_name(root: &Reference, name: &str) -> Result<Reference, ClientError> {
    if name == TOKEN_TARGET_NAME {
        return Ok(root.clone());
    }
    let method = if name.contains('/') { "lookup" } else { "get_reference" };
    root.call_json(method, &json!([name])).await?.get_reference(0)
}

/// Returns the content of each `$ref` in `arguments`.
pub fn list_named_references(arguments: &mut Value) -> Vec<&mut Value> {
    let (mut pending, mut references) = (vec![arguments], Vec::new());
    while let Some(value) = pending.pop() {
        match value {
            Value::Array(elements) => pending.extend(elements),
            Value::Object(fields) => {
                for (key, field) in fields {
                    if key == "$ref" { references.push(field) } else { pending.push(field) }
                }
            }
            _ => {}
        }
    }
    references
}

/// Returns the account with the name or the id `text`. Fails if those are two accounts.
pub async fn find_account(administration: &Administration, text: &str) -> Result<Option<AccountInfo>, ClientError> {
    let named_account = administration.find_account(text).await?;
    let Some(id) = text.parse().ok().filter(|&id| VatId(id).role() == Some(Role::Account)) else {
        return Ok(named_account);
    };
    let identified_account = match administration.find_account_by_id(id).await {
        Err(error) if error.status() == Some(Status::InvalidArgument) => None,
        result => result?,
    };
    match (named_account, identified_account) {
        (Some(named), Some(identified)) if named.account != id => Err(ClientError::Rejected {
            status: Status::InvalidArgument,
            message: format!(
                "{text} is both the name of account {} and the id of account {:?}; use that id or that name",
                named.account, identified.name
            ),
        }),
        (named_account, identified_account) => Ok(named_account.or(identified_account)),
    }
}

/// Returns the name of each of `ids` that is an account or a ledger, and whose shard answers in time. A ledger's name
/// is its issuer's text, and need not be unique.
pub async fn find_names(administration: &Administration, ids: BTreeSet<u64>) -> BTreeMap<u64, String> {
    let mut auditors = BTreeMap::new();
    if ids.iter().any(|&id| VatId(id).role() == Some(Role::Ledger)) {
        let ledgers = list_ledgers(administration).await.unwrap_or_default();
        auditors.extend(ledgers.into_iter().map(|ledger| (ledger.vat, ledger.audit)));
    }
    let auditors = &auditors;
    let find_name = |id: u64| async move {
        let name = match VatId(id).role()? {
            Role::Account => administration.find_account_by_id(id).await.ok()??.name,
            _ => auditors.get(&id)?.get_info().await.ok()?.name,
        };
        Some((id, name))
    };
    let find_batch = |ids: Vec<u64>| join_all(ids.into_iter().map(|id| timeout(LOOKUP_TIMEOUT, find_name(id))));
    let batches: Vec<_> = stream::iter(ids).chunks(LOOKUP_BATCH_SIZE).then(find_batch).collect().await;
    batches.into_iter().flatten().flatten().flatten().collect()
}
