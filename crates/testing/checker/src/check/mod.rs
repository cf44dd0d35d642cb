//! The offline check of a history. It never contacts a cluster.

mod balances;
mod calls;
mod contention;
mod counters;
mod lifecycle;
mod monotonic;
mod programs;
mod repeats;
mod report;
mod reporting;
mod responses;
mod sales;
mod streams;
mod swaps;

pub use self::report::{Guarantee, Report, Violation};
use crate::history::{Entry, Line};

pub fn check_history(lines: &[Line]) -> Report {
    let mut report = Report::default();
    let calls = calls::pair_calls(lines, &mut report);
    let may_disks_fill = lines.iter().any(|line| line.entry == Entry::DisksMayFill);
    responses::check_responses(&calls, may_disks_fill, &mut report);
    counters::check_counters(&calls, &mut report);
    streams::check_streams(&calls, &mut report);
    balances::check_balances(&calls, &mut report);
    repeats::check_repeats(&calls, &mut report);
    contention::check_contention(&calls, &mut report);
    swaps::check_swaps(&calls, &mut report);
    sales::check_sales(&calls, &mut report);
    programs::check_programs(&calls, &mut report);
    reporting::check_settlement_feed(&calls, &mut report);
    reporting::check_usage(&calls, &mut report);
    lifecycle::check_upgrades(&calls, &mut report);
    report.violations.sort_by_key(|violation| violation.line_number);
    report
}
