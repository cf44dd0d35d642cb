//! The cluster's busiest vats and accounts, as the command line and the web console rank them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kenvat_protocol::status::{Load, WorkerStatus};
use kenvat_protocol::{AccountId, Role, VatId};
use serde_json::{Value, json};

use crate::json::convert_integer;

/// The load of the last few seconds, busiest first.
pub struct LoadRanking {
    /// Each with its owner.
    pub vats: Vec<((VatId, AccountId), Load)>,
    /// Summed over the shards on which the account is among the busiest.
    pub accounts: Vec<(AccountId, Load)>,
}

impl LoadRanking {
    pub fn from_statuses(statuses: &[WorkerStatus], max_count: usize) -> Self {
        let shard_loads = statuses.iter().flat_map(|status| &status.shards).map(|shard| &shard.recent_load);
        let accounts = shard_loads.clone().flat_map(|load| &load.accounts).filter(|(account, _)| is_user(*account));
        Self {
            vats: rank_loads(shard_loads.flat_map(|load| &load.vats), max_count),
            accounts: rank_loads(accounts, max_count),
        }
    }

    /// Returns one object for each of `vats`. A partition's `ledger` is the id by which its ledger is known.
    pub fn list_vat_rows(&self) -> Vec<Value> {
        let create_row = |&((vat, account), load): &((VatId, AccountId), Load)| {
            json!({
                "vat": convert_integer(vat.0),
                "role": vat.role().map(|role| format!("{role:?}").to_lowercase()),
                "ledger": (vat.role() == Some(Role::Ledger)).then(|| convert_integer(vat.get_ledger_vat().0)),
                "account": is_user(account).then(|| convert_integer(account.0)),
                "shard": vat.shard(),
                "turns_per_s": load.turns_per_s,
                "fuel_per_s": load.fuel_per_s,
            })
        };
        self.vats.iter().map(create_row).collect()
    }

    pub fn list_account_rows(&self) -> Vec<Value> {
        let create_row = |&(account, Load { turns_per_s, fuel_per_s, .. }): &(AccountId, Load)| json!({ "account": convert_integer(account.0), "turns_per_s": turns_per_s, "fuel_per_s": fuel_per_s });
        self.accounts.iter().map(create_row).collect()
    }
}

/// Returns false for the accounts of the system and of the operator.
fn is_user(account: AccountId) -> bool {
    account.home_vat().role() == Some(Role::Account)
}

fn rank_loads<'a, Key: Copy + Ord + 'a>(
    loads: impl Iterator<Item = &'a (Key, Load)>,
    max_count: usize,
) -> Vec<(Key, Load)> {
    let mut totals = BTreeMap::<Key, Load>::new();
    for (key, load) in loads {
        let total = totals.entry(*key).or_default();
        total.turns_per_s += load.turns_per_s;
        total.fuel_per_s += load.fuel_per_s;
        total.work_per_s += load.work_per_s;
    }
    let mut ranking = Vec::from_iter(totals);
    ranking.sort_by_key(|(_, load)| Reverse(load.work_per_s));
    ranking.truncate(max_count);
    ranking
}
