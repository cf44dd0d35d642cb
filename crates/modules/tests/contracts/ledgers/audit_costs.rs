//! What the scans of audits cost, and who pays for them.

use std::time::Duration;

use kenvat_interface::{Amount, Audit, NoArguments};
use kenvat_protocol::operator::{ShardAnswer, ShardQuery};
use kenvat_protocol::usage::{UsageAnswer, UsageKey, UsageQuery};

use crate::market::{Market, UNITS};

const SCAN_METRIC: &str = "background_work_ns_total";
const LEDGERS_PER_REQUEST: usize = 32;

/// Audits `ledger_count` empty ledgers in consecutive groups, as `kenvat audit` does, and returns the counted work per ledger.
fn measure_scan_ns_per_ledger(ledger_count: usize) -> u64 {
    let mut market = Market::default();
    let ledgers = Vec::from_iter((0..ledger_count).map(|_| market.open_ledger(UNITS).public_facet));
    let initial_ns = market.cluster().sum_metric(SCAN_METRIC);
    for group in ledgers.chunks(LEDGERS_PER_REQUEST) {
        let calls = Vec::from_iter(group.iter().map(|&ledger| market.start_call(ledger, "audit", &NoArguments)));
        calls.into_iter().for_each(|call| assert!(market.wait_for_reply::<Audit>(call).unwrap().report.is_some()));
    }
    (market.cluster().sum_metric(SCAN_METRIC) - initial_ns) / ledger_count as u64
}

#[test]
fn audit_of_all_ledgers_takes_linear_work() {
    let work_ns = [128, 1024].map(measure_scan_ns_per_ledger);
    assert!(work_ns[1] <= 2 * work_ns[0], "the work per ledger grows with the ledger count: {work_ns:?} ns");
}

/// Returns the `cost_ns` that the usage report has for all accounts together.
fn sum_billed_ns(market: &mut Market) -> u64 {
    let shards = market.cluster().shard_ids();
    let mut read_shard = |shard, awaited_serial| {
        let query = UsageQuery {
            account: None,
            is_by_vat: false,
            first_hour: 0,
            end_hour: u64::MAX,
            period_hours: u64::MAX,
            start: UsageKey::default(),
            max_row_count: 1000,
            awaited_serial,
        };
        market.advance_time(Duration::from_secs(1));
        market.cluster().query_shard(shard, &ShardQuery::Usage(query))
    };
    let sum_shard = |shard| {
        // The first query starts the fold.
        read_shard(shard, None);
        match read_shard(shard, Some(0)) {
            Some(ShardAnswer::Usage(UsageAnswer::Page { rows, .. })) => {
                rows.iter().map(|(_, counters)| counters.cost_ns).sum::<u64>()
            }
            answer => panic!("{answer:?}"),
        }
    };
    shards.map(sum_shard).sum()
}

#[test]
fn caller_pays_for_most_of_its_audit() {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    market.open_purses(ledger, (0..10_000).map(|_| Amount::from(0)));
    let (initial_billed_ns, initial_ns) = (sum_billed_ns(&mut market), market.cluster().sum_metric(SCAN_METRIC));
    market.audit_ledger(ledger);
    let caller_ns = sum_billed_ns(&mut market) - initial_billed_ns;
    // The metric has the system account's steps, and what the caller is charged for them.
    let system_ns = (market.cluster().sum_metric(SCAN_METRIC) - initial_ns).saturating_sub(caller_ns);
    assert!(system_ns <= caller_ns, "the system account pays for the scan: {system_ns} ns, the caller {caller_ns} ns");
}
