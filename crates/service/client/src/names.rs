//! The names of accounts and ledgers, for display beside their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use kenvat_protocol::{Role, VatId};
use tokio::time::timeout;

use crate::audit::list_ledgers;
use crate::objects::Administration;

/// An unavailable shard or a blocked ledger must not delay the view that would show it.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const LOOKUP_BATCH_SIZE: usize = 256;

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
