//! Helpers and result types that the tests share.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use kenvat_harness::interface::{Decode, Encode};
use kenvat_harness::{Handle, Harness, NoArguments, Result, ShardId, SpawnOptions, SpawnedVat, Status};
use kenvat_modules::SEQUENCE_CHECKER;

pub type NamedValues = BTreeMap<String, u64>;

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<String>,
}

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface)]
pub struct UsageReport {
    pub usage: NamedValues,
    pub quotas: NamedValues,
}

#[derive(Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_harness::interface)]
pub struct Counts {
    pub sent_count: u64,
    pub received_count: u64,
    pub violation_count: u64,
}

#[derive(Debug, Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
pub struct Description {
    pub role: String,
    pub code_hash: Option<String>,
    pub upgradable: bool,
    pub interface: Option<String>,
    pub methods: Option<Vec<String>>,
}

pub fn create_map<'a, const N: usize>(fields: [(&'a str, &'a dyn Encode); N]) -> BTreeMap<&'a str, &'a dyn Encode> {
    fields.into()
}

#[track_caller]
pub fn assert_error<T: Debug>(result: Result<T>, expected_status: Status, expected_text: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.status(), expected_status, "{error}");
    assert!(error.message().contains(expected_text), "{:?} does not contain {expected_text:?}", error.message());
}

pub fn spawn_checker(harness: &mut Harness, home: Handle, shard: u32) -> SpawnedVat {
    let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    harness.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, options).unwrap()
}

pub fn append_custom_section(module: &[u8], name: &str, content: &[u8]) -> Vec<u8> {
    let mut extended = [module, &[0]].concat();
    kenvat_protocol::codec::write_bytes(&mut extended, &[&[name.len() as u8], name.as_bytes(), content].concat());
    extended
}

pub fn get_counts(harness: &mut Harness, checker: Handle) -> Counts {
    harness.call(checker, "get_counts", &NoArguments).unwrap()
}

pub fn get_usage(harness: &mut Harness, home: Handle) -> NamedValues {
    harness.call::<UsageReport>(home, "get_usage", &NoArguments).unwrap().usage
}

/// Sets a quota of the account `alice`.
pub fn set_quota(harness: &mut Harness, name: &str, limit: u64) {
    let changes = NamedValues::from([(name.into(), limit)]);
    let quotas: NamedValues = harness.call(harness.administration(), "set_quotas", &("alice", changes)).unwrap();
    assert_eq!(quotas[name], limit);
}

/// Reads every page of a listing.
pub fn list_items<T: for<'a> Decode<'a>>(harness: &mut Harness, target: Handle, method: &str) -> Vec<T> {
    let (mut items, mut cursor) = (Vec::new(), None);
    loop {
        let page: Page<T> = harness.call(target, method, &(&cursor,)).unwrap();
        items.extend(page.items);
        cursor = page.next;
        if cursor.is_none() {
            return items;
        }
    }
}

/// Returns the number of state records and their total size, once temporary records are gone. It omits the usage journal,
/// after a check of its bound.
pub fn measure_settled_state(harness: &mut Harness) -> (usize, usize) {
    harness.advance_time(Duration::from_secs(30));
    let cluster = harness.cluster();
    cluster.shard_ids().fold((0, 0), |(record_count, size_bytes), shard| {
        kenvat_shard_state::testing::assert_bounded_usage_journal(cluster.get_state(shard));
        let values = cluster.get_state(shard).values.iter();
        values
            .filter(|(key, _)| key.table != kenvat_protocol::tables::USAGE_JOURNAL)
            .fold((record_count, size_bytes), |(count, bytes), (_, value)| (count + 1, bytes + value.len()))
    })
}
