//! A quick share of the seeds, and proof that the checks catch each deliberate defect.

use kenvat_protocol::defect::Defect;
use kenvat_protocol::status::Metrics;
use kenvat_simulator::{Check, RunOptions, Simulator, find_fault};

/// The search for a defect stops at the first seed that reveals it, which is usually among the first twenty.
const MAX_DEFECT_SEED_COUNT: u64 = 400;

#[test]
fn keeps_the_promises_and_reaches_the_recovery_paths() {
    let (simulator, mut coverage) = (Simulator::default(), Metrics::new());
    // Every fourth seed has an archive, and therefore a larger log. That leaves 100 with the smallest logs.
    for seed in 0..133 {
        let report = simulator.run_seed(seed, &RunOptions::default());
        assert_eq!(report.violation, None, "seed {seed}");
        report.coverage.iter().for_each(|(name, &count)| coverage.add_by_name(name, count));
    }
    for name in [
        "swap Paid",
        "fills",
        "swap Refunded",
        "keyed repeats",
        "seizures",
        "debits beyond a spending limit",
        "debits beyond a balance",
        "debits of a frozen purse",
        "numbered messages",
        "refused calls",
        "channel_timeouts_total",
        "outbox_spilled_bytes",
        "waiting_bytes",
        "ledger_messages_total",
        "audits under load",
        "availability checks",
        "verified archive cuts",
        "archive gaps",
        "superseded processes",
        "fault TwoUnmountedDisks",
        "replication_installed_snapshots_total",
        "replication_membership_changes_total",
        "storage_damage_reports_total",
        "storage_merges_total",
        "vat_evictions_total",
    ] {
        assert!(coverage.get(name) > Some(&0), "no seed reached {name}");
    }
}

#[test]
fn catches_a_repeated_payout() {
    assert_caught(Defect::RepeatedPayout, Check::Conservation);
}

#[test]
fn catches_an_unsigned_cut() {
    assert_caught(Defect::UnsignedCut, Check::Conservation);
}

#[test]
fn catches_unordered_cuts() {
    assert_caught(Defect::UnorderedCuts, Check::Delivery);
}

#[test]
fn catches_an_immediate_balance() {
    assert_caught(Defect::ImmediateBalance, Check::Durability);
}

#[test]
fn keeps_the_promises_on_a_relay_grid() {
    let options = RunOptions { node_count: Some(50), ..RunOptions::default() };
    assert_eq!(Simulator::default().run_seed(0, &options).violation, None);
}

#[test]
fn keeps_the_promises_with_zones() {
    const FORCED_FAULTS: [&str; 8] = [
        "Zone(Crash)",
        "Zone(PowerLoss)",
        "Zone(Pause)",
        "Zone(Isolation)",
        "Leaders(Cordon)",
        "Leaders(Maintenance)",
        "Leaders(LeaderZone)",
        "Membership(DrainAndActivate)",
    ];
    let (simulator, mut coverage) = (Simulator::default(), Metrics::new());
    // Each fault has several seeds, since a cluster of three nodes cannot drain one.
    for seed in 0..40 {
        let forced_fault = Some(find_fault(FORCED_FAULTS[seed as usize / 5]).unwrap());
        let report = simulator.run_seed(seed, &RunOptions { zone_count: Some(3), forced_fault, ..Default::default() });
        assert_eq!(report.violation, None, "seed {seed} with {forced_fault:?}");
        report.coverage.iter().for_each(|(name, &count)| coverage.add_by_name(name, count));
    }
    for name in FORCED_FAULTS.map(|name| format!("fault {name}")).into_iter().chain(["availability checks".into()]) {
        assert!(coverage.get(&name) > Some(&0), "no seed reached {name}");
    }
}

#[test]
fn reproduces_a_seed_whatever_ran_before_it() {
    let (simulator, options) = (Simulator::default(), RunOptions::default());
    let reports = [0, 1, 2, 3].map(|seed| simulator.run_seed(seed, &options));
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
    for (seed, expected_report) in (0..).zip(reports) {
        assert_eq!(Simulator::default().run_seed(seed, &options), expected_report);
    }
}

fn assert_caught(defect: Defect, expected_check: Check) {
    let (simulator, options) = (Simulator::default(), RunOptions { defect: Some(defect), ..RunOptions::default() });
    let mut violations = (0..MAX_DEFECT_SEED_COUNT).filter_map(|seed| simulator.run_seed(seed, &options).violation);
    assert!(violations.any(|violation| violation.check == expected_check), "{expected_check:?} missed {defect:?}");
}

#[test]
fn catches_a_skipped_sync() {
    assert_caught(Defect::SkippedSync, Check::Liveness);
    assert_caught(Defect::SkippedSyncAndRejoinOfTwoEmptyDisks, Check::Durability);
}

#[test]
fn catches_output_before_commit() {
    assert_caught(Defect::OutputBeforeCommit, Check::Durability);
}

#[test]
fn catches_disabled_dedup() {
    assert_caught(Defect::DedupDisabled, Check::Delivery);
}

#[test]
fn catches_a_vote_from_a_rolled_back_disk() {
    assert_caught(Defect::VoteFromRolledBackDisk, Check::Durability);
}

#[test]
fn catches_disabled_fencing() {
    assert_caught(Defect::FencingDisabled, Check::Durability);
}

#[test]
fn catches_a_rejoin_of_two_empty_disks() {
    assert_caught(Defect::RejoinOfTwoEmptyDisks, Check::Durability);
}

#[test]
fn catches_a_dropped_payout() {
    assert_caught(Defect::DroppedPayout, Check::EscrowOutcome);
}

#[test]
fn catches_an_unchecked_clock() {
    assert_caught(Defect::UncheckedClock, Check::Deadline);
}
