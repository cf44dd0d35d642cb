//! A node that has died repeatedly in a vat or a module stops running it.

use std::cell::RefCell;

use kenvat_kernel::vats::{Activity, CrashSuspects, SystemModules, VatOptions, VatRuntime};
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
    let options = VatOptions {
        record_activity: Some(|activity| ACTIVITIES.with_borrow_mut(|activities| activities.push(activity))),
        crash_suspects: CrashSuspects { activities, expiry_unix_time_us: u64::MAX },
        ..VatOptions::default()
    };
    let modules = SystemModules { ledger: build_module(&[]) };
    harness.runtime = VatRuntime::new(Engine::new(EngineOptions::default()), options, modules, [1; 32]);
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
