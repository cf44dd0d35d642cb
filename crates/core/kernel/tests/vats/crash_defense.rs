//! A node that has died repeatedly in a vat or a module stops running it.

use std::cell::RefCell;

use kenvat_kernel::vats::{Activity, CrashSuspects, VatOptions, VatRuntime};
use kenvat_protocol::problem::ProblemKind;
use kenvat_protocol::{Status, VatId};
use kenvat_sandbox::{Engine, EngineOptions};

use crate::harness::*;
use crate::program::*;

thread_local! {
    static ACTIVITIES: RefCell<Vec<Activity>> = const { RefCell::new(Vec::new()) };
}

/// Starts a new process on the committed state, and returns the activities of the previous one.
fn restart_with_suspects(harness: &mut Harness, activities: Vec<Activity>) -> Vec<Activity> {
    restart_with_evidence(harness, CrashSuspects { activities, expiry_unix_time_us: u64::MAX }, Vec::new())
}

fn restart_with_evidence(
    harness: &mut Harness,
    crash_suspects: CrashSuspects,
    interrupted_activities: Vec<Activity>,
) -> Vec<Activity> {
    let options = VatOptions {
        record_activity: Some(|activity| ACTIVITIES.with_borrow_mut(|activities| activities.push(activity))),
        crash_suspects,
        interrupted_activities,
        legacy_ledger_module: Some(build_module(&[])),
        ..VatOptions::default()
    };
    harness.runtime = VatRuntime::new(Engine::new(EngineOptions::default()), options, [1; 32]);
    harness.fail_over();
    let mut activities = ACTIVITIES.take();
    activities.retain(|&activity| activity != Activity::default());
    activities
}

#[test]
fn suspect_is_suspended_with_an_alarm_and_loses_no_message() {
    // The first attempt loads the vat, loads its module and runs its turn.
    for suspect_index in 0..3 {
        let mut harness = Harness::new();
        let vat = harness.spawn_contract(&[]);
        let neighbor = harness.spawn_contract(&[(kenvat_protocol::abi::InputKind::Timer, Program::new())]);
        harness.deliver(create_report_message(vat, 5));
        harness.take_batch();
        harness.commit_batch();
        restart_with_suspects(&mut harness, Vec::new());
        let [first_attempt, second_attempt] = [(); 2].map(|()| {
            (0..2).for_each(|_| harness.run_slice());
            let mut activities = restart_with_suspects(&mut harness, Vec::new());
            activities.sort();
            activities.dedup();
            activities
        });
        assert_eq!((first_attempt.len(), &first_attempt), (3, &second_attempt));

        restart_with_suspects(&mut harness, vec![first_attempt[suspect_index]]);
        assert!(harness.run_until_idle().is_empty());
        assert!(ACTIVITIES.take().is_empty(), "the suspect was loaded");
        assert_eq!(harness.read_counter(neighbor), 0);
        harness.fail_over();
        assert_error(&harness.run_message(create_call(vat, &Program::new())), Status::VatSuspended, "");
        let alarm = harness.get_status().alarms.pop().unwrap();
        assert_eq!(
            (alarm.kind, alarm.summary),
            (ProblemKind::CrashingVat, format!("Vat {vat} of account {ALICE} is suspended"))
        );

        harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
        assert_eq!(get_reports(&harness.run_until_idle()), [5]);
        harness.fail_over();
        assert_eq!(harness.get_status().alarms, []);
    }
}

#[test]
fn suspect_module_starts_no_vat() {
    let mut harness = Harness::new();
    restart_with_suspects(&mut harness, Vec::new());
    harness.spawn_contract(&[]);
    let mut activities = restart_with_suspects(&mut harness, Vec::new());
    activities.retain(|activity| activity.vat == VatId(0));
    restart_with_suspects(&mut harness, activities);
    assert_error(&[harness.spawn_with(build_module(&[]), |_| {}).1], Status::TurnFailed, "died repeatedly");
}

#[test]
fn interrupted_turn_is_no_evidence_once_an_equal_one_has_committed() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    restart_with_suspects(&mut harness, Vec::new());
    harness.run_message(create_report_message(vat, 1));
    let interrupted_activities = restart_with_suspects(&mut harness, Vec::new());
    let turn = *interrupted_activities.last().unwrap();
    restart_with_evidence(&mut harness, CrashSuspects::default(), interrupted_activities);
    // A turn that has not committed could precede a deadly one again and again.
    for (is_committed, is_recorded) in [(false, true), (true, true), (true, false)] {
        harness.deliver(create_report_message(vat, 1));
        (0..3).for_each(|_| harness.run_slice());
        assert_eq!(ACTIVITIES.take().contains(&turn), is_recorded);
        if is_committed {
            harness.run_until_idle();
        }
    }
    harness.run_message(create_report_message(vat, 1).with_sender(vat));
    assert!(ACTIVITIES.take().iter().any(|activity| activity.vat == vat), "another turn was not recorded");
}

#[test]
fn resumed_vat_is_suspended_again_only_on_newer_evidence() {
    let mut harness = Harness::new();
    let vat = harness.spawn_contract(&[]);
    let initial_keys = harness.get_stored_keys();
    let create_suspects =
        |harness: &Harness| CrashSuspects::new(vec![Activity { vat, fingerprint: 1 }], harness.clock.unix_time_us);
    let call_with_suspects = |harness: &mut Harness, suspects| {
        harness.advance_time(SECOND_US);
        restart_with_evidence(harness, suspects, Vec::new());
        get_replies(&harness.run_message(create_call(vat, &Program::new())))[0].1
    };
    let suspects = create_suspects(&harness);
    assert_eq!(call_with_suspects(&mut harness, suspects.clone()), Status::VatSuspended);
    harness.apply(|vats, context| vats.set_suspended(vat, false, context)).unwrap();
    harness.run_until_idle();
    assert_eq!(call_with_suspects(&mut harness, suspects), Status::Ok);
    let newer_suspects = create_suspects(&harness);
    assert_eq!(call_with_suspects(&mut harness, newer_suspects), Status::VatSuspended);

    harness.apply(|vats, context| vats.delete(vat, context)).unwrap();
    harness.run_until_idle();
    assert!(harness.get_stored_keys().iter().all(|key| initial_keys.contains(key)));
}
