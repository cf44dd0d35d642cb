//! Runs random programs on the ledgers of a cluster, and checks everything that they observe against a reference model.
//!
//! A program is a series of phases. Each pipelines calls, with an audit and with faults, until the cluster is idle.
//! `KENVAT_TEST_SEEDS=FIRST..END` runs other seeds. `journal/ledger-gate.md` has the reasons and the known differences.

mod driver;
mod generator;
mod program;
mod reference;
mod search;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use kenvat_harness::Faults;

use self::driver::Driver;
use self::generator::Generator;
use self::program::*;
use self::reference::{Implementation, Model, Rules};
use self::search::check_phase;
use crate::seeds::run_seeds;

const DEFAULT_SEEDS: Range<u64> = 0..32;
const PHASE_COUNT: usize = 16;

/// Where new purses go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Placement {
    /// No argument chooses it.
    Local,
    /// The ledger of units has several partitions, and an argument names one.
    Partitions,
    /// An argument names a shard, which only the native ledger permits.
    Spread,
}

#[derive(Clone, Copy, Debug)]
struct Profile {
    /// With [`Implementation::Both`], a random phase converts the Wasm ledgers.
    implementation: Implementation,
    placement: Placement,
    has_several_callers: bool,
}

impl Profile {
    /// Returns the number of partitions or shards that an argument can name.
    fn count_positions(self, ledger: usize) -> u32 {
        match (self.placement, ledger) {
            (Placement::Partitions, UNIT_LEDGER) | (Placement::Spread, _) => 4,
            _ => 1,
        }
    }
}

/// Runs the program of `seed`, and passes each phase to `inspect_phase` with the state before it.
fn run_program(profile: Profile, seed: u64, mut inspect_phase: impl FnMut(&Model, &mut Phase)) {
    let conversion_index = 4 + (seed >> 3) as usize % 8;
    let get_implementation = |phase_index: usize| match (profile.implementation, phase_index.cmp(&conversion_index)) {
        (Implementation::Both, Ordering::Less) => Implementation::Wasm,
        (Implementation::Both, Ordering::Greater) => Implementation::Native,
        (implementation, _) => implementation,
    };
    let rules = Rules { has_policy: seed & 1 != 0, has_journal: seed & 2 != 0, implementation: get_implementation(0) };
    let faults = if seed & 4 != 0 { Faults::FREQUENT } else { Faults::default() };
    let (mut model, mut generator) = (Model::new(rules), Generator::new(profile, seed));
    let mut driver = Driver::new(profile, rules, faults, seed);
    for index in 0..PHASE_COUNT {
        model.rules.implementation = get_implementation(index);
        let first_id = generator.next_call_id;
        let calls = if index == 0 { generator.generate_first_phase(&model) } else { generator.generate_phase(&model) };
        let mut phase = driver.run_phase(&model, first_id, calls);
        let next_model = check_phase(&model, &phase, !profile.has_several_callers)
            .unwrap_or_else(|report| panic!("seed {seed}, phase {index}, {:?}: {report}", model.rules));
        generator.record_phase(&model, &phase);
        inspect_phase(&model, &mut phase);
        model = next_model;
    }
    driver.assert_no_alarm();
}

/// Returns the name of the variant of `value`.
fn get_variant_name(value: &dyn std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// Returns names for the kinds of results in `phase`.
fn list_result_kinds(phase: &Phase) -> impl Iterator<Item = String> {
    phase.outputs.iter().map(|output| match output {
        Output::Answer(_, Answer::Failed(failure)) => get_variant_name(failure),
        Output::Answer(_, Answer::Receipt(Receipt::Refunded(_, reason))) => get_variant_name(reason),
        Output::Answer(_, Answer::Receipt(Receipt::Paid { reason: Some(_), .. })) => "Remainder".into(),
        Output::Answer(_, Answer::Receipt(Receipt::Paid { payee, .. })) => get_variant_name(payee),
        Output::Entry(_, entry) if entry.offer_key.is_none() => format!("{:?} without an offer", entry.kind),
        Output::Entry(_, entry) => format!("{:?}", entry.kind),
        output => get_variant_name(output),
    })
}

/// Returns names for the kinds of offers that `phase` has settled.
fn list_settlement_kinds(model: &Model, phase: &Phase) -> impl Iterator<Item = String> {
    let settlements = phase.calls.iter().filter(|recorded| phase.find_answer(recorded.id) == Some(&Answer::Done));
    let kinds = settlements.filter_map(|recorded| match &recorded.call {
        Call::Decide(Decision::Settle { fills, .. }) if !fills.is_empty() => Some("Fill"),
        Call::Decide(Decision::Settle { shares, .. }) => model.offers[&shares[0].tag].terms.group.map(|_| "Group"),
        _ => None,
    });
    kinds.map(String::from)
}

fn check_programs(implementation: Implementation, placement: Placement, has_several_callers: bool) {
    let (profile, mut kinds) = (Profile { implementation, placement, has_several_callers }, BTreeSet::new());
    run_seeds(DEFAULT_SEEDS, |seed| {
        run_program(profile, seed, |model, phase| {
            kinds.extend(list_result_kinds(phase).chain(list_settlement_kinds(model, phase)))
        })
    });
    let expected_kinds = "InsufficientFunds,Veto,Frozen,Retired,Forbidden,InvalidArgument,Conflict,Cancelled,Expired,\
        Rejected,Destination,NewPurse,Hold,Release,Refund,Change,Payout,Payout without an offer,Notification";
    let native_kinds = ["Fill", "Remainder", "Group"].into_iter().filter(|_| implementation == Implementation::Native);
    let missing_kinds =
        Vec::from_iter(expected_kinds.split(',').chain(native_kinds).filter(|&kind| !kinds.contains(kind)));
    assert!(missing_kinds.is_empty(), "no program has had the results {missing_kinds:?}");
}

#[test]
fn one_caller_gets_the_answers_of_its_call_order() {
    check_programs(Implementation::Native, Placement::Local, false);
}

#[test]
fn one_caller_gets_the_answers_of_its_call_order_from_partitions() {
    check_programs(Implementation::Native, Placement::Partitions, false);
}

#[test]
fn several_callers_get_the_answers_of_a_serial_order() {
    check_programs(Implementation::Native, Placement::Local, true);
}

#[test]
fn one_caller_gets_the_answers_of_its_call_order_from_spread_purses() {
    check_programs(Implementation::Native, Placement::Spread, false);
}

#[test]
fn several_callers_get_the_answers_of_a_serial_order_from_partitions() {
    check_programs(Implementation::Native, Placement::Partitions, true);
}

#[test]
fn several_callers_get_the_answers_of_a_serial_order_from_spread_purses() {
    check_programs(Implementation::Native, Placement::Spread, true);
}

#[test]
fn conversion_at_any_call_keeps_the_answers_of_one_caller() {
    check_programs(Implementation::Both, Placement::Local, false);
}

#[test]
fn released_ledger_refuses_a_repeated_withdrawal_whose_facet_a_later_call_closes() {
    let profile =
        Profile { implementation: Implementation::Both, placement: Placement::Local, has_several_callers: false };
    run_program(profile, 760, |_, _| {});
}

#[test]
fn released_ledger_conforms_to_the_model() {
    for (placement, has_several_callers) in
        [(Placement::Local, false), (Placement::Partitions, false), (Placement::Local, true)]
    {
        check_programs(Implementation::Wasm, placement, has_several_callers);
    }
}

#[test]
fn conversion_at_any_call_keeps_the_answers_of_partitions() {
    check_programs(Implementation::Both, Placement::Partitions, false);
}

#[test]
fn conversion_at_any_call_keeps_the_answers_of_several_callers() {
    check_programs(Implementation::Both, Placement::Local, true);
}

#[test]
fn search_rejects_a_phase_with_a_missing_or_repeated_output() {
    let profile =
        Profile { implementation: Implementation::Native, placement: Placement::Local, has_several_callers: true };
    run_program(profile, 2, |model, phase| {
        // Without a notification, the order of a `set_listener` could be another.
        phase.outputs.sort_by_key(|output| !matches!(output, Output::Notification { .. }));
        let Some(output) = phase.outputs.pop() else { return };
        assert!(check_phase(model, phase, false).is_err(), "{output:?} is missing");
        phase.outputs.extend([output.clone(), output.clone()]);
        assert!(check_phase(model, phase, false).is_err(), "{output:?} is repeated");
    });
}

#[test]
fn search_rejects_answers_that_only_another_call_order_gives() {
    let model = Model::new(Rules { has_policy: false, has_journal: false, implementation: Implementation::Native });
    let treasury = Reference { purse: UNIT_LEDGER, epoch: 0, facet: Facet::Full };
    let calls = [Method::Withdraw { amount: 5, position: 0 }, Method::GetBalance];
    let mut snapshot = model.create_snapshot();
    snapshot.purses.insert(2, PurseState { balance: 5, ..snapshot.purses[&UNIT_LEDGER].clone() });
    snapshot.purses.entry(UNIT_LEDGER).and_modify(|purse| purse.balance -= 5);
    snapshot.totals[UNIT_LEDGER].purse_count += 1;
    // The reader's index among the callers, whether it has awaited the withdrawal, and whether it may read the old balance.
    for (reader, has_waited, is_valid) in [(0, false, false), (2, false, true), (2, true, false)] {
        let calls = Vec::from_iter((0..).zip(calls).map(|(id, method)| RecordedCall {
            id,
            call: Call::Ledger(LedgerCall { caller: id as usize * reader, target: treasury, method, key: None }),
            answered_calls: Vec::from_iter((0..id).filter(|_| has_waited)),
        }));
        let outputs = vec![Output::Answer(0, Answer::Purse(2)), Output::Answer(1, Answer::Number(SUPPLIES[0]))];
        let phase = Phase { calls, outputs, snapshot: snapshot.clone(), announced_offers: Vec::new() };
        assert_eq!(check_phase(&model, &phase, reader == 0).is_ok(), is_valid, "reader {reader}, {has_waited}");
    }
}
