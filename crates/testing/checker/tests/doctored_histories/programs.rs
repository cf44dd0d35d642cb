//! Ledger programs, the feed of settlements, the usage counters and restores.

use kenvat_checker::check::{Guarantee, check_history};
use kenvat_checker::history::{Action, Amount, Entry, Line, MoveMethod, Operation, ProgramCall, Response};
use serde_json::{Value, json};

use super::{Script, assert_violation, convert_script, create_audit, create_refund, create_rejection, create_result};

const FOREIGN_CALLER: usize = 2;
const RESTORED_TIME_US: u64 = 60_000_000;

fn describe_action(caller: usize, action: Action) -> Operation {
    let is_vetoed = caller == FOREIGN_CALLER && matches!(action, Action::Move { .. });
    Operation::Program(ProgramCall {
        program: 1,
        caller,
        is_fungible: true,
        is_vetoed,
        has_wallet: Some(false),
        action,
    })
}

/// Moves with ids from 10 have keys.
fn create_move(method: MoveMethod, id: u64, [source, destination]: [usize; 2], unit_count: u64) -> Action {
    let (destination, amount) = (Some(destination), Amount::Units(unit_count));
    Action::Move { method, id, is_keyed: id >= 10, source, destination, amount }
}

fn create_offer(offer_key: u64, [source, destination]: [usize; 2], unit_count: u64) -> Action {
    let uses_facet = source == Action::FACET_PURSE;
    Action::Offer { offer_key, uses_facet, source, destination, amount: Amount::Units(unit_count) }
}

fn create_read(purse: usize) -> Action {
    Action::ReadBalance { purse, is_renewed: false }
}

fn create_receipt(unit_count: u64, has_new_purse: bool) -> Response {
    let purse = has_new_purse.then(|| json!({"$ref": 1}));
    create_result(json!({"outcome": "paid", "amount": unit_count, "purse": purse, "settlement": [1, 2]}))
}

/// Takes the kind, the amount, the balance and the memo of each entry, oldest first.
fn create_statement(entries: &[(&str, u64, u64, &str)]) -> Response {
    let encode_entry =
        |&(kind, amount, balance, memo)| json!({"kind": kind, "amount": amount, "balance": balance, "memo": memo});
    create_result(json!({"entries": Value::from_iter(entries.iter().rev().map(encode_entry))}))
}

fn create_script() -> Script {
    use MoveMethod::*;
    let (null, invalid) = (|| create_result(()), || create_rejection("InvalidArgument"));
    let (forbidden, retired) = (|| create_rejection("Forbidden"), || create_rejection("Retired"));
    let statement = create_statement(&[("credit", 3, 3, "2"), ("credit", 2, 5, "10"), ("debit", 1, 4, "6")]);
    let actions = [
        ("issue", create_move(Issue, 1, [0, 1], 12), null()),
        ("spend", create_move(Spend, 2, [1, 2], 3), null()),
        ("spend beyond the limit", create_move(Spend, 3, [1, 2], 3), invalid()),
        ("refunded offer", create_offer(100, [1, 2], 2), create_refund(json!(2), "expired")),
        ("limit", Action::ReadLimit, create_result(2)),
        ("keyed transfer", create_move(Transfer, 10, [1, 2], 2), null()),
        ("freeze", Action::SetFrozen { purse: None, is_frozen: true }, null()),
        ("frozen redemption", create_move(Redeem, 4, [2, 0], 0), forbidden()),
        ("repeat", create_move(Transfer, 10, [1, 2], 2), null()),
        ("unfreeze", Action::SetFrozen { purse: None, is_frozen: false }, null()),
        ("purse freeze", Action::SetFrozen { purse: Some(2), is_frozen: true }, null()),
        ("frozen transfer", create_move(Transfer, 5, [2, 1], 0), forbidden()),
        ("seizure", create_move(Seize, 6, [2, 0], 1), null()),
        ("early close", Action::ClosePurse { purse: 1 }, forbidden()),
        ("revocation", Action::Revoke { purse: 3, deletes_account: false }, null()),
        ("revoked issue", create_move(Issue, 7, [0, 3], 1), retired()),
        ("diverted offer", create_offer(101, [1, 3], 2), create_receipt(1, true)),
        ("paid offer", create_offer(102, [0, 1], 1), create_receipt(2, false)),
        ("facet closure", Action::CloseFacet, null()),
        ("closed facet", Action::ReadLimit, retired()),
        ("payer balance", create_read(1), create_result(7)),
        ("payee balance", create_read(2), create_result(4)),
        ("statement", Action::ReadStatement { purse: 2 }, statement),
        ("audit", Action::Audit, create_audit(Action::SUPPLY_COUNT, 0)),
    ];
    let feed = || create_result(json!([[1, 1, []], [1, 2, [[101, 1], [102, 2]]]]));
    let other_calls = [
        ("vetoed transfer", describe_action(FOREIGN_CALLER, create_move(Transfer, 8, [1, 0], 0)), forbidden()),
        ("add", Operation::Add { counter: 1, writer: None }, create_result(1)),
        ("usage", Operation::ReadUsage { counter: 1 }, create_result(2)),
        ("count", Operation::ReadCount { counter: 1 }, create_result(1)),
        ("feed", Operation::ReadSettlements, feed()),
        ("restore", Operation::ReadRestoredSettlements { time_us: RESTORED_TIME_US }, feed()),
    ];
    let calls = actions.map(|(label, action, response)| (label, describe_action(0, action), response));
    calls.into_iter().chain(other_calls).collect()
}

#[track_caller]
fn assert_detected(label: &str, response: Response, expected_guarantee: Guarantee, expected_text: &str) {
    let mut script = create_script();
    script.iter_mut().find(|call| call.0 == label).expect("the label names a call").2 = response;
    assert_violation(&convert_script(script), expected_guarantee, expected_text);
}

/// Returns whether the check accepts calls whose requests all precede their responses.
fn is_pipeline_accepted(calls: Vec<(usize, Action, Response)>) -> bool {
    let script = calls.into_iter().map(|(caller, action, response)| ("", describe_action(caller, action), response));
    let mut history = convert_script(script.collect());
    history.sort_by_key(|line: &Line| !matches!(line.entry, Entry::Request(..)));
    check_history(&history).violations.is_empty()
}

#[test]
fn accepts_a_correct_program() {
    let report = check_history(&convert_script(create_script()));
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!((report.counts["programs with a serial order"], report.counts["restored receipts"]), (1, 2));
}

#[test]
fn detects_answers_without_a_serial_order() {
    for (label, response) in [
        ("spend beyond the limit", create_result(())),
        ("limit", create_result(0)),
        ("repeat", create_rejection("InvalidArgument")),
        ("frozen redemption", create_result(())),
        ("frozen transfer", create_result(())),
        ("seizure", create_rejection("InvalidArgument")),
        ("early close", create_result(())),
        ("payer balance", create_result(5)),
    ] {
        assert_detected(label, response, Guarantee::Order, "no serial order");
    }
}

#[test]
fn detects_a_refusal_without_a_cause() {
    assert_detected("seizure", create_rejection("Forbidden"), Guarantee::Order, "nothing was frozen");
    assert_detected("issue", create_rejection("Forbidden"), Guarantee::Order, "nothing was frozen");
    assert_detected("spend", create_rejection("Retired"), Guarantee::Order, "no reference of the call");
    assert_detected("repeat", create_rejection("Forbidden"), Guarantee::ExactlyOnce, "another outcome");
    assert_detected("seizure", create_rejection("Conflict"), Guarantee::Liveness, "a valid call failed");
}

#[test]
fn detects_a_call_that_outlasts_a_revocation_or_a_veto() {
    assert_detected("revoked issue", create_result(()), Guarantee::Authority, "had been revoked");
    assert_detected("closed facet", create_result(0), Guarantee::Authority, "had been revoked");
    assert_detected("diverted offer", create_receipt(1, false), Guarantee::Authority, "had been revoked");
    assert_detected("vetoed transfer", create_result(()), Guarantee::Authority, "vetoes");
}

#[test]
fn receipt_of_a_diverted_payout_has_its_purse_unless_a_wallet_made_the_offer() {
    let reason = "the destination is unusable, and only the account of the new purse can get it";
    let withheld = || create_result(json!({"outcome": "paid", "amount": 1, "reason": reason, "settlement": [1, 2]}));
    assert_detected("diverted offer", withheld(), Guarantee::Atomicity, "lacks its new purse");
    for (response, expected_count) in [(withheld(), 0), (create_receipt(1, true), 1)] {
        let mut script = create_script();
        let (_, operation, old_response) = script.iter_mut().find(|(name, ..)| *name == "diverted offer").unwrap();
        let Operation::Program(request) = operation else { unreachable!() };
        (request.has_wallet, *old_response) = (Some(true), response);
        assert_eq!(check_history(&convert_script(script)).violations.len(), expected_count);
    }
}

#[test]
fn detects_a_wrong_receipt_or_audit_of_a_program() {
    assert_detected("paid offer", create_receipt(2, true), Guarantee::Atomicity, "the destination was usable");
    assert_detected("paid offer", create_refund(json!(1), "expired"), Guarantee::Atomicity, "no paid offer");
    assert_detected("refunded offer", create_refund(json!(1), "expired"), Guarantee::Atomicity, "receipt differs");
    assert_detected("audit", create_audit(Action::SUPPLY_COUNT, 1), Guarantee::Conservation, "the supply");
}

#[test]
fn pipelined_calls_are_ordered_only_for_one_caller() {
    for (reader, is_accepted) in [(0, false), (1, true)] {
        let issue = (0, create_move(MoveMethod::Issue, 1, [0, 1], 5), create_result(()));
        let freeze = (0, Action::SetFrozen { purse: None, is_frozen: true }, create_result(()));
        let (stale_read, later_issue) =
            ((reader, create_read(1), create_result(0)), (reader, issue.1.clone(), issue.2.clone()));
        assert_eq!(is_pipeline_accepted(vec![issue.clone(), stale_read]), is_accepted);
        assert_eq!(is_pipeline_accepted(vec![freeze, later_issue]), is_accepted);
        let transfer = (reader, create_move(MoveMethod::Transfer, 2, [1, 2], 5), create_result(()));
        assert_eq!(is_pipeline_accepted(vec![transfer, issue]), is_accepted);
    }
}

#[test]
fn payout_follows_the_earlier_calls_of_its_destination() {
    let (read, transfer) = (create_read(1), create_move(MoveMethod::Transfer, 1, [1, 2], 2));
    for (caller, action, response, is_accepted) in [
        (0, read.clone(), create_result(0), true),
        (0, read.clone(), create_result(2), false),
        (1, read, create_result(2), true),
        (0, transfer.clone(), create_rejection("InvalidArgument"), true),
        (0, transfer, create_result(()), false),
    ] {
        let is_read = matches!(action, Action::ReadBalance { .. });
        let mut calls = vec![
            (caller, action, response),
            (0, create_offer(101, [0, 1], 1), create_receipt(2, false)),
            (0, create_offer(102, [0, 2], 2), create_receipt(1, false)),
        ];
        assert_eq!(is_pipeline_accepted(calls.clone()), is_accepted);
        calls.push((1, create_read(3), create_result(0)));
        assert!(!is_read || is_pipeline_accepted(calls) == is_accepted, "with another caller");
    }
}

#[test]
fn read_follows_a_keyed_call_without_a_repeat_beside_other_callers() {
    for (unit_count, is_accepted) in [(5, true), (0, false)] {
        let calls = vec![
            (0, create_move(MoveMethod::Issue, 10, [0, 1], 5), create_result(())),
            (0, create_read(1), create_result(unit_count)),
            (1, create_read(3), create_result(0)),
        ];
        assert_eq!(is_pipeline_accepted(calls), is_accepted);
    }
}

#[test]
fn deletion_of_an_account_refuses_its_debits_but_keeps_its_units() {
    for (inherited_count, is_accepted) in [(5, true), (0, false)] {
        let calls = vec![
            (0, create_move(MoveMethod::Issue, 1, [0, 3], 5), create_result(())),
            (1, Action::Revoke { purse: 3, deletes_account: true }, create_result(())),
            (0, create_move(MoveMethod::Transfer, 2, [3, 1], 5), create_rejection("Forbidden")),
            (0, Action::ReadBalance { purse: 3, is_renewed: true }, create_result(inherited_count)),
        ];
        assert_eq!(is_pipeline_accepted(calls), is_accepted);
    }
}

#[test]
fn detects_a_statement_that_differs_from_the_moves() {
    for (entries, expected_text) in [
        (&[("credit", 3, 3, "2"), ("debit", 1, 4, "6")][..], "does not follow"),
        (&[("credit", 3, 3, "2"), ("credit", 2, 5, "10")], "do not add up"),
        (&[("credit", 3, 3, "2"), ("credit", 2, 5, "2"), ("debit", 1, 4, "6")], "the confirmed moves"),
    ] {
        assert_detected("statement", create_statement(entries), Guarantee::Reporting, expected_text);
    }
}

#[test]
fn detects_a_feed_that_differs_from_the_receipts() {
    let offers = json!([[101, 1], [102, 2]]);
    for (feed, expected_text) in [
        (json!([[1, 1, []]]), "lacks the receipt's settlement"),
        (json!([[1, 2, [[101, 1], [102, 3]]]]), "differs from the receipt"),
        (json!([[1, 1, [[100, 2]]], [1, 2, offers]]), "an unpaid offer"),
        (json!([[1, 2, offers], [1, 2, offers]]), "follows settlement 2"),
        (json!([[1, 2, offers], [1, 4, []]]), "follows settlement 2"),
    ] {
        assert_detected("feed", create_result(feed), Guarantee::Reporting, expected_text);
    }
}

#[test]
fn detects_a_turn_that_is_not_counted_once() {
    assert_detected("usage", create_result(1), Guarantee::Reporting, "has run 2 turns");
    assert_detected("usage", create_result(3), Guarantee::Reporting, "has run 2 turns");
}

#[test]
fn detects_a_restore_that_lacks_or_changes_a_settlement() {
    assert_detected("restore", create_result(json!([[1, 1, []]])), Guarantee::Restore, "is missing");
    assert_detected("restore", create_result(json!([[1, 2, []]])), Guarantee::Restore, "differs from the original");
}
