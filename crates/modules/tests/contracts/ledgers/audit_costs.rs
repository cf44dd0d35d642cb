//! What the scans of audits cost, and who pays for them.

use kenvat_interface::{Amount, Audit, NoArguments};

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

/// See `journal/bugs/audit-scan-is-uncharged.md`.
#[test]
#[should_panic(expected = "the system account pays for the scan")]
fn known_issue_caller_pays_for_most_of_its_audit() {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    market.open_purses(ledger, (0..10_000).map(|_| Amount::from(0)));
    let (initial_fuel, initial_ns) = (market.sum_fuel(), market.cluster().sum_metric(SCAN_METRIC));
    market.audit_ledger(ledger);
    // A unit of fuel stands for a nanosecond.
    let (caller_ns, system_ns) =
        (market.sum_fuel() - initial_fuel, market.cluster().sum_metric(SCAN_METRIC) - initial_ns);
    assert!(system_ns <= caller_ns, "the system account pays for the scan: {system_ns} ns, the caller {caller_ns} ns");
}
