//! Generates the tables of `docs/limits.md` from the constants that enforce the limits.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{env, fs};

use kenvat_interface::limits as rights;
use kenvat_protocol::{abi, session};
use kenvat_sandbox::limits as sandbox;
use kenvat_shard_state::{Quotas, batch_limits};

const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/limits.md");
const START_MARKER: &str = "<!-- generated: start -->\n";
const END_MARKER: &str = "<!-- generated: end -->\n";
const UPDATE_VARIABLE: &str = "KENVAT_UPDATE_LIMITS";

fn format_count(count: impl ToString) -> String {
    let mut digits = count.to_string();
    for index in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(index, ',');
    }
    digits
}

/// Uses the largest binary unit that divides `size_bytes`.
fn format_size(size_bytes: usize) -> String {
    let units = [(30, "GiB"), (20, "MiB"), (10, "KiB")];
    let (shift, unit) =
        units.into_iter().find(|(shift, _)| size_bytes.trailing_zeros() >= *shift).unwrap_or((0, "bytes"));
    format!("{} {unit}", format_count(size_bytes >> shift))
}

fn format_days(duration: Duration) -> String {
    format!("{} days", duration.as_secs_f64() / 86_400.0)
}

fn format_quota_table() -> String {
    let mut table = String::from("## Default quotas\n\n| Quota | Default | Applies to |\n|---|---|---|\n");
    let descriptions = BTreeMap::from_iter(Quotas::DESCRIPTIONS.iter().copied());
    for (name, limit) in Quotas::default().list_limits() {
        let value = if name.ends_with("_bytes") { format_size(limit as usize) } else { format_count(limit) };
        table += &format!("| `{name}` | {value} | {} |\n", descriptions[&*name]);
    }
    table
}

fn format_limit_table(heading: &str, rows: &[(&str, String)]) -> String {
    let rows: String = rows.iter().map(|(quantity, limit)| format!("| {quantity} | {limit} |\n")).collect();
    format!("## {heading}\n\n| Quantity | Limit |\n|---|---|\n{rows}")
}

fn format_tables() -> String {
    let contract_rows = [
        ("A module", format_size(sandbox::MAX_MODULE_BYTES)),
        ("A module's code section", format_size(sandbox::MAX_CODE_SECTION_BYTES)),
        ("One function", format_size(sandbox::MAX_FUNCTION_BYTES)),
        ("Functions in a module", format_count(sandbox::MAX_FUNCTION_COUNT)),
        ("The call stack", format_size(sandbox::MAX_CALL_STACK_BYTES as usize)),
        ("All effects of one turn, besides its heap", format_size(batch_limits::MAX_TURN_EFFECT_BYTES as usize)),
        ("A log entry, beyond which it is truncated", format_size(abi::MAX_LOG_BYTES)),
    ];
    let call_rows = [
        ("The payload of a call or reply", format_size(abi::MAX_PAYLOAD_BYTES)),
        ("The payload of a client's call to a built-in object", format_size(session::MAX_BUILT_IN_PAYLOAD_BYTES)),
        ("References in a message", format_count(abi::MAX_MESSAGE_REFERENCES)),
        ("A method name", format_size(abi::MAX_METHOD_BYTES)),
        ("Methods in a restriction", format_count(abi::MAX_RESTRICTION_METHODS)),
        ("References that a session holds", format_count(session::MAX_SLOT_COUNT)),
        ("Unconfirmed events of a session", format_size(session::MAX_SAVED_EVENT_BYTES as usize)),
        ("Idle time of a session", format_days(session::SESSION_IDLE_TIMEOUT)),
    ];
    let ledger_rows = [
        ("Items in an amount", format_count(rights::MAX_ITEM_COUNT)),
        ("An offer's `data`", format_size(rights::MAX_DATA_BYTES)),
        ("A transfer's `memo`", format_size(rights::MAX_MEMO_BYTES)),
        ("An item's `metadata`", format_size(rights::MAX_METADATA_BYTES)),
        ("Lifetime of an offer", format_days(Duration::from_micros(rights::MAX_TIMEOUT_US))),
        ("Offers, and fees, in a settlement", format_count(rights::MAX_SETTLEMENT_ENTRY_COUNT)),
        ("Partitions of a ledger", format_count(rights::MAX_PARTITION_COUNT)),
        (
            "Purses and spending facets of all ledgers on one shard",
            format_count(kenvat_ledger::store::SHARD_PURSE_CAPACITY),
        ),
        ("An idempotency key", format_size(rights::MAX_IDEMPOTENCY_KEY_BYTES)),
        ("Retention of an idempotency key", format_days(Duration::from_micros(rights::MAX_KEY_RETENTION_US))),
        ("Items outside the treasury", format_count(rights::ISSUED_ITEM_CAPACITY)),
    ];
    let tables = [
        format_quota_table(),
        format_limit_table("Contracts", &contract_rows),
        format_limit_table("Calls and sessions", &call_rows),
        format_limit_table("Ledgers and offers", &ledger_rows),
    ];
    format!("\n{}\n", tables.join("\n"))
}

#[test]
fn limits_page_matches_the_constants() {
    let page = fs::read_to_string(PAGE_PATH).unwrap();
    let (prefix, remainder) = page.split_once(START_MARKER).expect("docs/limits.md lacks START_MARKER");
    let (actual_tables, suffix) = remainder.split_once(END_MARKER).expect("docs/limits.md lacks END_MARKER");
    let expected_tables = format_tables();
    if env::var_os(UPDATE_VARIABLE).is_some() {
        fs::write(PAGE_PATH, [prefix, START_MARKER, &expected_tables, END_MARKER, suffix].concat()).unwrap();
    } else {
        assert!(
            actual_tables == expected_tables,
            "docs/limits.md is stale; run `{UPDATE_VARIABLE}=1 cargo test -p kenvat-kernel --lib limits_page`"
        );
    }
}
