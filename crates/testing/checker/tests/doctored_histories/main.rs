//! The check accepts a correct history, and finds each kind of violation in a doctored copy.

mod programs;

use kenvat_checker::check::{Guarantee, check_history};
use kenvat_checker::history::{
    AgentKind, Amount, ContentionStep, DenialReason, Entry, Line, Offer, Operation, PurseName, Response, SaleStep,
    read_history,
};
use serde_json::{Value, json};

const MONEY: usize = 0;
const TICKETS: usize = 1;
/// The owner of both treasuries.
const SELLER: u64 = 0;
const BUYER: u64 = 1;
const BROKER: u64 = 2;
/// The target of every call.
const VAT: u64 = 1;

/// Sequential calls, each with a label by which a test replaces its response.
type Script = Vec<(&'static str, Operation, Response)>;

fn create_result(value: impl Into<Value>) -> Response {
    Response::Ok(value.into())
}

fn create_rejection(status: &str) -> Response {
    Response::Rejected { status: status.to_owned(), message: String::new() }
}

fn create_failure(status: &str) -> Response {
    Response::Failed(format!("call failed ({status})"))
}

fn create_counts(sent_count: u64, received_count: u64, violation_count: u64) -> Response {
    create_result(
        json!({"sent_count": sent_count, "received_count": received_count, "violation_count": violation_count}),
    )
}

fn create_payout(amount: Value) -> Response {
    create_result(json!({"outcome": "paid", "amount": amount}))
}

fn create_payout_with_change(amount: Value, change: u64) -> Response {
    create_result(json!({"outcome": "paid", "amount": amount, "change": change}))
}

fn create_refund(amount: Value, reason: &str) -> Response {
    create_result(json!({"outcome": "refunded", "amount": amount, "reason": reason}))
}

fn create_audit(purse_total: u64, hold_total: u64) -> Response {
    create_result(
        json!({"report": {"purse_total": purse_total, "hold_total": hold_total, "hold_count": hold_total.min(1)}}),
    )
}

/// Returns one side of a swap of 10 units for ticket 7.
fn create_offer(swap: u64, owner: u64) -> Offer {
    let mut legs = [(MONEY, Amount::Units(10)), (TICKETS, Amount::Items(vec![7]))];
    legs.rotate_left(usize::from(owner == SELLER));
    let [(source, give), (destination, want)] = legs.map(|(ledger, amount)| (PurseName { ledger, owner }, amount));
    Offer {
        swap,
        source,
        destination,
        give,
        want,
        timeout_us: 60_000_000,
        is_cancellable: true,
        agent: AgentKind::Correct,
        is_vetoed: false,
    }
}

fn create_messaging_script() -> Script {
    let add = Operation::Add { counter: 1, writer: Some(1) };
    let numbered_add = Operation::NumberedAdd { counter: 2, sequence: 1 };
    vec![
        ("first add", add.clone(), create_result(1)),
        ("second add", add.clone(), create_result(2)),
        ("rejected add", add, create_rejection("Overloaded")),
        ("count", Operation::ReadCount { counter: 1 }, create_result(2)),
        ("interrupted add", numbered_add.clone(), Response::Interrupted),
        ("repeated add", numbered_add, create_result(1)),
        ("count after crash", Operation::ReadCount { counter: 2 }, create_result(1)),
        ("quotas", Operation::LowerQuotas { counter: 4 }, create_result(())),
        ("add at a quota", Operation::Add { counter: 4, writer: Some(1) }, create_rejection("QuotaExceeded")),
        ("count at a quota", Operation::ReadCount { counter: 4 }, create_result(0)),
        ("trap", Operation::Trap, create_failure("TurnFailed")),
        ("verification", Operation::VerifyHeap { vat: 1 }, create_result(0)),
        ("send", Operation::SendMessages { stream: 1, count: 5 }, create_result(5)),
        ("early receiver", Operation::ReadReceiver { stream: 1 }, create_counts(0, 3, 0)),
        ("sender", Operation::ReadSender { stream: 1 }, create_counts(5, 0, 0)),
        ("final receiver", Operation::ReadReceiver { stream: 1 }, create_counts(0, 5, 0)),
        ("never given", Operation::Unauthorized(DenialReason::NeverGivenTarget), create_rejection("InvalidReference")),
        ("dropped", Operation::Unauthorized(DenialReason::Dropped), create_rejection("InvalidReference")),
        ("narrowed", Operation::Unauthorized(DenialReason::Narrowed), create_rejection("Forbidden")),
        ("expired", Operation::Unauthorized(DenialReason::Expired), create_rejection("Forbidden")),
        ("revoked", Operation::Unauthorized(DenialReason::RevokedSession), Response::OutcomeUnknown(String::new())),
        ("old token", Operation::Unauthorized(DenialReason::RotatedAdminToken), create_rejection("Forbidden")),
        (
            "old session",
            Operation::Unauthorized(DenialReason::RotatedAdminSession),
            Response::SessionEnded(String::new()),
        ),
        ("old request", Operation::Unauthorized(DenialReason::RotatedAdminRequest), create_rejection("Unauthorized")),
        ("guarded count", Operation::ReadCount { counter: 3 }, create_result(0)),
    ]
}

fn create_market_script() -> Script {
    let (bid, ask) = (create_offer(1, BUYER), create_offer(1, SELLER));
    let create_transfer = |unit_count| Operation::Transfer {
        source: ask.destination,
        destination: bid.source,
        amount: Amount::Units(unit_count),
    };
    let create_keyed_transfer = |unit_count| Operation::KeyedTransfer {
        key: 1,
        source: ask.destination,
        destination: bid.source,
        amount: Amount::Units(unit_count),
    };
    let null = create_result(());
    vec![
        ("money", Operation::CreateLedger { treasury: ask.destination, supply: Amount::Units(100) }, null.clone()),
        ("tickets", Operation::CreateLedger { treasury: ask.source, supply: Amount::Items(vec![7, 8]) }, null.clone()),
        ("funding", create_transfer(25), null.clone()),
        ("refused key", create_keyed_transfer(5), create_rejection("Overloaded")),
        ("first use of key", create_keyed_transfer(5), null.clone()),
        ("repeat", create_keyed_transfer(5), null.clone()),
        ("conflict", create_keyed_transfer(6), create_rejection("Conflict")),
        ("overdraft", create_transfer(71), create_rejection("InvalidArgument")),
        ("cancel", Operation::Cancel { swap: 2, source: bid.source }, null),
        ("cancelled bid", Operation::Offer(create_offer(2, BUYER)), create_refund(json!(10), "cancelled")),
        ("rejected ask", Operation::Offer(create_offer(2, SELLER)), create_refund(json!([7]), "rejected: cancelled")),
        (
            "vetoed bid",
            Operation::Offer(Offer { is_vetoed: true, ..create_offer(3, BUYER) }),
            create_rejection("Forbidden"),
        ),
        ("proposal", Operation::ProposeUnsafeSettlement { swap: 1 }, create_rejection("InvalidArgument")),
        ("early audit", Operation::Audit { ledger: MONEY }, create_audit(90, 10)),
        ("bid", Operation::Offer(bid.clone()), create_payout(json!([7]))),
        ("ask", Operation::Offer(ask.clone()), create_payout(json!(10))),
        ("buyer money", Operation::ReadBalance { purse: bid.source }, create_result(20)),
        ("seller money", Operation::ReadBalance { purse: ask.destination }, create_result(80)),
        ("buyer tickets", Operation::ReadBalance { purse: bid.destination }, create_result([7])),
        ("seller tickets", Operation::ReadBalance { purse: ask.source }, create_result([8])),
    ]
}

/// The buyer gives 14 units for ticket 8, of which 3 are change and 1 is a fee.
fn create_settlement_script() -> Script {
    let (agent, ticket) = (AgentKind::Client, Amount::Items(vec![8]));
    let bid = Offer { agent, give: Amount::Units(14), want: ticket.clone(), ..create_offer(4, BUYER) };
    let ask = Offer { agent, give: ticket, ..create_offer(4, SELLER) };
    let fee_purse = PurseName { ledger: MONEY, owner: BROKER };
    vec![
        ("settlement", Operation::Settle { swap: 4, fees: vec![(fee_purse, Amount::Units(1))] }, create_result(())),
        ("settled bid", Operation::Offer(bid.clone()), create_payout_with_change(json!([8]), 3)),
        ("settled ask", Operation::Offer(ask.clone()), create_payout(json!(10))),
        ("change", Operation::ReadBalance { purse: bid.source }, create_result(9)),
        ("payout", Operation::ReadBalance { purse: ask.destination }, create_result(90)),
        ("fee", Operation::ReadBalance { purse: fee_purse }, create_result(1)),
        ("both tickets", Operation::ReadBalance { purse: bid.destination }, create_result([7, 8])),
        ("no tickets", Operation::ReadBalance { purse: ask.source }, create_result(json!([]))),
        ("final audit", Operation::Audit { ledger: MONEY }, create_audit(100, 0)),
        ("repeated audit", Operation::Audit { ledger: MONEY }, create_audit(100, 0)),
    ]
}

fn create_lifecycle_script() -> Script {
    let create_upgrade = |code_hash: &str, is_defective| Operation::Upgrade {
        vat: VAT,
        code_hash: code_hash.to_owned(),
        is_defective,
        drops_tasks: true,
    };
    let (read_code_hash, description) =
        (Operation::ReadCodeHash { vat: VAT }, create_result(json!({"code_hash": "new"})));
    let (delayed_add, null) = (Operation::Add { counter: 5, writer: None }, create_result(()));
    vec![
        ("upgrade", create_upgrade("new", false), null.clone()),
        ("delayed add", delayed_add.clone(), create_rejection("Overloaded")),
        ("hash", read_code_hash.clone(), description.clone()),
        ("defective upgrade", create_upgrade("defective", true), create_failure("TurnFailed")),
        ("later delayed add", delayed_add.clone(), create_rejection("Overloaded")),
        ("unchanged hash", read_code_hash, description),
        ("suspension", Operation::Suspend { vat: VAT }, null.clone()),
        ("suspended add", delayed_add, create_rejection("VatSuspended")),
        ("resumption", Operation::Resume { vat: VAT }, null),
        ("resumed count", Operation::ReadCount { counter: 5 }, create_result(0)),
    ]
}

fn create_script() -> Script {
    [create_messaging_script(), create_market_script(), create_settlement_script(), create_lifecycle_script()].concat()
}

fn find_call_id(label: &str) -> usize {
    create_script().iter().position(|call| call.0 == label).expect("the label names a call")
}

fn create_history(replacements: &[(&str, Response)]) -> Vec<Line> {
    let mut script = create_script();
    for (label, response) in replacements {
        script[find_call_id(label)].2 = response.clone();
    }
    convert_script(script)
}

fn convert_script(script: Script) -> Vec<Line> {
    let entries = script.into_iter().enumerate().flat_map(|(call_id, (_, operation, response))| {
        [Entry::Request(call_id, operation, Some(VAT)), Entry::Response(call_id, response)]
    });
    entries.chain([Entry::End]).map(|entry| Line { time_us: 0, entry }).collect()
}

#[track_caller]
fn assert_violation(history: &[Line], expected_guarantee: Guarantee, expected_text: &str) {
    let report = check_history(history);
    let mut violations = report.violations.iter().filter(|violation| violation.guarantee == expected_guarantee);
    assert!(violations.any(|violation| violation.description.contains(expected_text)), "{report}");
}

#[track_caller]
fn assert_detected(label: &str, response: Response, expected_guarantee: Guarantee, expected_text: &str) {
    assert_violation(&create_history(&[(label, response)]), expected_guarantee, expected_text);
}

#[test]
fn accepts_a_correct_history_from_a_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let lines: Vec<String> = create_history(&[]).iter().map(|line| serde_json::to_string(line).unwrap()).collect();
    std::fs::write(&file, lines.join("\n")).unwrap();
    let report = check_history(&read_history(file.path()).unwrap());
    assert!(report.violations.is_empty(), "{report}");
    assert_eq!(report.counts["offers: paid"], 4);
}

#[test]
fn detects_a_lost_confirmed_effect() {
    assert_detected("count", create_result(1), Guarantee::Durability, "count 2 was reported before");
    assert_detected("second add", create_result(1), Guarantee::Durability, "the same count");
    assert_detected("sender", create_counts(4, 0, 0), Guarantee::Durability, "5 messages were reported before");
}

#[test]
fn detects_a_key_with_two_outcomes_or_two_effects() {
    assert_detected("repeat", create_rejection("InvalidArgument"), Guarantee::ExactlyOnce, "another outcome");
    assert_detected("conflict", create_result(()), Guarantee::ExactlyOnce, "other arguments");
    assert_detected("repeat", create_rejection("QuotaExceeded"), Guarantee::Liveness, "a valid call failed");
    assert_detected("buyer money", create_result(25), Guarantee::Conservation, "receipts give");
}

#[test]
fn detects_a_read_that_goes_back() {
    assert_detected("final receiver", create_counts(0, 2, 0), Guarantee::Durability, "3 messages were reported");
}

#[test]
fn detects_output_of_a_turn_that_was_not_saved() {
    let history = create_history(&[("send", create_result(2)), ("sender", create_counts(2, 0, 0))]);
    assert_violation(&history, Guarantee::Durability, "3 messages were reported before");
}

#[test]
fn detects_lost_duplicated_and_reordered_messages() {
    assert_detected("final receiver", create_counts(0, 4, 0), Guarantee::ExactlyOnce, "and 4 received");
    assert_detected("final receiver", create_counts(0, 6, 0), Guarantee::ExactlyOnce, "and 6 received");
    assert_detected("final receiver", create_counts(0, 5, 2), Guarantee::ExactlyOnce, "out of sequence");
}

#[test]
fn detects_reordered_pipelined_calls() {
    let mut history = create_history(&[("first add", create_result(2)), ("second add", create_result(1))]);
    // With both requests before both responses, only the order within the session is violated.
    history.swap(1, 2);
    assert_eq!(check_history(&history).violations.len(), 1);
    assert_violation(&history, Guarantee::ExactlyOnce, "before an earlier one");
}

#[test]
fn detects_an_effect_of_a_rejected_call() {
    assert_detected("count", create_result(3), Guarantee::ExactlyOnce, "only 2 adds");
    assert_detected("guarded count", create_result(1), Guarantee::ExactlyOnce, "only 0 adds");
    assert_detected("funding", create_rejection("Overloaded"), Guarantee::Conservation, "receipts give");
}

#[test]
fn detects_a_quota_rejection_that_has_an_effect_or_no_cause() {
    assert_detected("count at a quota", create_result(1), Guarantee::ExactlyOnce, "only 0 adds");
    assert_detected("rejected add", create_rejection("QuotaExceeded"), Guarantee::Liveness, "a valid call failed");
}

#[test]
fn full_disk_explains_a_refused_session_but_no_failed_add() {
    let failure = Response::Failed("call failed (TurnFailed): a disk is nearly full".to_owned());
    let mut history = create_history(&[("rejected add", failure)]);
    let call_id = create_script().len();
    let request = Entry::Request(call_id, Operation::Prepare { method: "open_session".to_owned() }, None);
    let entries = [request, Entry::Response(call_id, create_rejection("QuotaExceeded"))];
    let end_index = history.len() - 1;
    history.splice(end_index..end_index, entries.map(|entry| Line { time_us: 0, entry }));
    assert_eq!(check_history(&history).violations.len(), 2);
    history.insert(0, Line { time_us: 0, entry: Entry::DisksMayFill });
    assert_eq!(check_history(&history).violations.len(), 1);
    assert_violation(&history, Guarantee::Liveness, "a valid call failed: Add");
}

#[test]
fn detects_a_corrupt_heap_and_a_committed_trap() {
    assert_detected("verification", create_result(1), Guarantee::Durability, "differs from its checksums");
    assert_detected("trap", create_result(()), Guarantee::ExactlyOnce, "did not fail");
}

#[test]
fn detects_a_command_that_ran_again_after_a_client_crash() {
    assert_detected("repeated add", create_result(2), Guarantee::ExactlyOnce, "the number of commands");
    assert_detected("count after crash", create_result(2), Guarantee::ExactlyOnce, "only 1 adds");
}

#[test]
fn detects_created_and_destroyed_units() {
    assert_detected("change", create_result(10), Guarantee::Conservation, "differ from the supply");
    assert_detected("change", create_result(8), Guarantee::Conservation, "differ from the supply");
    assert_detected("overdraft", create_result(()), Guarantee::Conservation, "exceeds the balance");
    assert_detected("early audit", create_audit(90, 9), Guarantee::Conservation, "the supply is");
}

#[test]
fn detects_an_item_with_two_owners_or_none() {
    assert_detected("no tickets", create_result([7]), Guarantee::Conservation, "Some(7): 1");
    assert_detected("both tickets", create_result([7]), Guarantee::Conservation, "Some(8): -1");
}

#[test]
fn detects_a_receipt_whose_payout_never_arrived() {
    let history = create_history(&[("buyer money", create_result(30)), ("seller money", create_result(70))]);
    assert_violation(&history, Guarantee::Conservation, "receipts give");
}

#[test]
fn detects_a_swap_that_paid_one_side() {
    assert_detected("ask", create_refund(json!([7]), "rejected: no"), Guarantee::Atomicity, "only one side");
    assert_detected("rejected ask", create_payout(json!(10)), Guarantee::Atomicity, "only one side");
    assert_detected("proposal", create_result(()), Guarantee::Atomicity, "unsafe settlement");
}

#[test]
fn detects_incorrect_receipts() {
    assert_detected("ask", create_payout(json!(9)), Guarantee::Atomicity, "the payout differs");
    assert_detected("cancelled bid", create_refund(json!(9), "cancelled"), Guarantee::Atomicity, "the refund differs");
    assert_detected("rejected ask", create_refund(json!([7]), "cancelled"), Guarantee::Atomicity, "refund's reason");
    assert_detected("rejected ask", create_refund(json!([7]), "expired"), Guarantee::Atomicity, "refund's reason");
    assert_detected("vetoed bid", create_payout(json!([7])), Guarantee::Atomicity, "the policy vetoes");
}

#[test]
fn accepts_holds_only_in_an_audit_that_began_before_the_last_receipt() {
    let create_history_with_run = |run: u64| {
        let report = json!({"run": run, "report": {"purse_total": 90, "hold_total": 10, "hold_count": 1}});
        let mut script = create_script();
        script[find_call_id("final audit")].2 = create_result(report);
        let first_call = ("first call", Operation::Audit { ledger: MONEY }, create_result(json!({"run": 1})));
        script.insert(find_call_id("early audit") + 1, first_call);
        convert_script(script)
    };
    let report = check_history(&create_history_with_run(1));
    assert!(report.violations.is_empty(), "{report}");
    assert_violation(&create_history_with_run(2), Guarantee::Atomicity, "held after the last receipt");
}

#[test]
fn audit_that_began_before_the_last_receipt_holds_only_what_was_then_in_progress() {
    // The last swap gives 14 units.
    for (next_label, held_units, is_violation) in
        [("settled ask", 14, false), ("settled ask", 15, true), ("change", 1, true)]
    {
        let (mut script, first_call) = (create_script(), create_result(json!({"run": 1})));
        let report = json!({"purse_total": 100 - held_units, "hold_total": held_units, "hold_count": 1});
        script[find_call_id("final audit")].2 = create_result(json!({"run": 1, "report": report}));
        script.insert(find_call_id(next_label), ("first call", Operation::Audit { ledger: MONEY }, first_call));
        assert_eq!(!check_history(&convert_script(script)).violations.is_empty(), is_violation, "{next_label}");
    }
}

#[test]
fn detects_a_hold_that_is_never_released() {
    assert_detected("final audit", create_audit(90, 10), Guarantee::Atomicity, "held after the last receipt");
    assert_detected("repeated audit", create_audit(90, 10), Guarantee::Atomicity, "a hold remains");
    assert_detected("cancel", create_rejection("Forbidden"), Guarantee::Atomicity, "was forbidden");
}

#[test]
fn detects_an_accepted_request_without_authority() {
    for label in ["never given", "dropped", "narrowed", "expired", "revoked", "old token", "old session", "old request"]
    {
        assert_detected(label, create_result(1), Guarantee::Authority, "not refused");
        // This status means that the call reached the object.
        assert_detected(label, create_rejection("UnknownMethod"), Guarantee::Authority, "not refused");
    }
}

#[test]
fn detects_an_unanswered_call_a_failure_and_an_incomplete_history() {
    let mut history = create_history(&[]);
    history[1].entry = Entry::Failure("the node at index 2 ended".to_owned());
    history.pop();
    for expected_text in ["never answered", "the node at index 2 ended", "incomplete"] {
        assert_violation(&history, Guarantee::Liveness, expected_text);
    }
    assert_detected("second add", Response::SessionEnded(String::new()), Guarantee::Liveness, "a valid call failed");
}

#[test]
fn detects_a_lost_upgrade_and_an_effect_of_a_failed_one() {
    assert_detected("hash", create_result(json!({"code_hash": "old"})), Guarantee::Upgrade, "code is new");
    assert_detected(
        "unchanged hash",
        create_result(json!({"code_hash": "defective"})),
        Guarantee::Upgrade,
        "code is new",
    );
    assert_detected("defective upgrade", create_result(()), Guarantee::Upgrade, "was installed");
    assert_detected("upgrade", create_failure("TurnFailed"), Guarantee::Liveness, "a valid call failed");
}

/// Makes the add that follows `upgrade_label` overlap that upgrade, and fail with `Abandoned`.
fn create_history_with_abandoned_add(upgrade_label: &str, final_count: u64) -> Vec<Line> {
    let add_id = find_call_id(upgrade_label) + 1;
    let mut history = create_history(&[("resumed count", create_result(final_count))]);
    history[2 * add_id + 1].entry = Entry::Response(add_id, create_failure("Abandoned"));
    history.swap(2 * add_id - 1, 2 * add_id);
    history
}

#[test]
fn accepts_an_abandoned_call_only_during_a_successful_upgrade_and_without_an_effect() {
    assert!(check_history(&create_history_with_abandoned_add("upgrade", 0)).violations.is_empty());
    assert_violation(&create_history_with_abandoned_add("upgrade", 1), Guarantee::ExactlyOnce, "only 0 adds");
    assert_violation(&create_history_with_abandoned_add("defective upgrade", 0), Guarantee::Liveness, "Abandoned");
    assert_detected("delayed add", create_failure("Abandoned"), Guarantee::Liveness, "a valid call failed");
}

#[test]
fn detects_a_task_that_a_default_upgrade_has_dropped() {
    let mut history = create_history_with_abandoned_add("upgrade", 0);
    for line in &mut history {
        if let Entry::Request(_, Operation::Upgrade { drops_tasks, .. }, _) = &mut line.entry {
            *drops_tasks = false;
        }
    }
    assert_violation(&history, Guarantee::Liveness, "Abandoned");
}

#[test]
fn detects_a_lost_resumption_and_an_effect_of_a_call_to_a_suspended_vat() {
    assert_detected("resumed count", create_rejection("VatSuspended"), Guarantee::Liveness, "a valid call failed");
    assert_detected("delayed add", create_rejection("VatSuspended"), Guarantee::Liveness, "a valid call failed");
    assert_detected("resumed count", create_result(1), Guarantee::ExactlyOnce, "only 0 adds");
}

#[test]
fn detects_an_incorrect_settlement_with_change_and_a_fee() {
    let (refund, guarantee) = (create_refund(json!([8]), "rejected: no"), Guarantee::Atomicity);
    assert_detected("settled ask", refund, guarantee, "an accepted settlement was not paid");
    assert_detected("settlement", create_rejection("Overloaded"), guarantee, "no settlement accepted");
    assert_detected("settlement", create_rejection("InvalidArgument"), guarantee, "a valid settlement failed");
    assert_detected("settled ask", create_payout(json!(9)), guarantee, "the payout differs");
    assert_detected("settled bid", create_payout_with_change(json!([8]), 2), guarantee, "change and fees differ");
    assert_detected("bid", create_payout_with_change(json!([7]), 2), guarantee, "allocated no change");
    assert_detected("change", create_result(6), Guarantee::Conservation, "receipts give");
    assert_detected("fee", create_result(0), Guarantee::Conservation, "receipts give");
}

#[test]
fn detects_an_offer_that_another_agent_decided() {
    let refund = create_refund(json!([7]), "rejected: guessed");
    assert_detected("rejected ask", refund, Guarantee::Atomicity, "another agent's offer");
    let (mut history, call_id) = (create_history(&[]), find_call_id("bid"));
    let offer = Offer { agent: AgentKind::Defective, ..create_offer(1, BUYER) };
    history[2 * call_id].entry = Entry::Request(call_id, Operation::Offer(offer), None);
    assert_violation(&history, Guarantee::Atomicity, "no settlement accepted");
}

#[test]
fn accepts_an_early_expiry_only_within_a_concurrent_clock_skew() {
    let create_skewed_history = |line_offset: usize, skews_us: &[u64]| {
        let mut history = create_history(&[("rejected ask", create_refund(json!([7]), "expired"))]);
        let index = 2 * find_call_id("rejected ask") + line_offset;
        history.splice(
            index..index,
            skews_us.iter().map(|&skew_us| Line { time_us: 0, entry: Entry::ClockSkew(skew_us) }),
        );
        history
    };
    for line_offset in [0, 1] {
        assert!(check_history(&create_skewed_history(line_offset, &[60_000_000])).violations.is_empty());
    }
    for (line_offset, skews_us) in [(0, &[50_000_000][..]), (0, &[60_000_000, 0]), (2, &[60_000_000])] {
        assert_violation(&create_skewed_history(line_offset, skews_us), Guarantee::Atomicity, "refund's reason");
    }
}

#[test]
fn detects_wrong_outcomes_of_transfers_from_a_contended_purse() {
    use ContentionStep::*;
    let steps = [
        (Transfer { unit_count: 6 }, create_result(())),
        (Transfer { unit_count: 5 }, create_rejection("InvalidArgument")),
        (Revoke, create_result(())),
        (Transfer { unit_count: 1 }, create_rejection("Retired")),
        (ReadSource, create_result(4)),
        (ReadDestination, create_result(6)),
    ];
    let create_race = |index: usize, replacement: Response| {
        let mut steps = steps.clone();
        steps[index].1 = replacement;
        let entries = steps.into_iter().enumerate().flat_map(|(call_id, (step, response))| {
            let operation = Operation::Contend { race: 1, initial_unit_count: 10, step };
            [Entry::Request(call_id, operation, None), Entry::Response(call_id, response)]
        });
        Vec::from_iter(entries.chain([Entry::End]).map(|entry| Line { time_us: 0, entry }))
    };
    assert!(check_history(&create_race(0, create_result(()))).violations.is_empty());
    for (index, replacement, guarantee, cause) in [
        (1, create_result(()), Guarantee::Conservation, "differs from the confirmed transfers"),
        (0, create_rejection("InvalidArgument"), Guarantee::Liveness, "within the balance"),
        (1, create_rejection("Retired"), Guarantee::Liveness, "had not been revoked"),
        (3, create_result(()), Guarantee::Authority, "had been revoked"),
        (4, create_result(10), Guarantee::Conservation, "differs from the confirmed transfers"),
        (5, create_result(12), Guarantee::Conservation, "differs from the confirmed transfers"),
    ] {
        assert_violation(&create_race(index, replacement), guarantee, cause);
    }
}

#[test]
fn detects_wrong_outcomes_of_a_sale_in_parts_to_groups() {
    use SaleStep::*;
    let create_receipt =
        |amount: u64, change: u64| create_result(json!({"outcome": "paid", "amount": amount, "change": change}));
    let create_refund =
        |amount: u64| create_result(json!({"outcome": "refunded", "amount": amount, "reason": "expired"}));
    let steps = [
        (Propose { buyer: 0, is_safe: false }, create_result("offer 1 is in group 1 of 2 offers")),
        (Propose { buyer: 0, is_safe: true }, create_result(())),
        (Propose { buyer: 1, is_safe: true }, create_result("offer 3 has ended")),
        (Offer { index: 0 }, create_receipt(2, 2)),
        (Offer { index: 2 }, create_receipt(0, 0)),
        (Offer { index: 4 }, create_refund(1)),
        (ReadPurse { index: 0, is_source: false }, create_result(2)),
    ];
    let create_sale = |index: usize, replacement: Response| {
        let mut steps = steps.clone();
        steps[index].1 = replacement;
        let entries = steps.into_iter().enumerate().flat_map(|(call_id, (step, response))| {
            [Entry::Request(call_id, Operation::Sell { sale: 1, step }, None), Entry::Response(call_id, response)]
        });
        Vec::from_iter(entries.chain([Entry::End]).map(|entry| Line { time_us: 0, entry }))
    };
    assert!(check_history(&create_sale(1, create_result(()))).violations.is_empty());
    for (index, replacement, guarantee, cause) in [
        (0, create_result(()), Guarantee::Atomicity, "accepted an unsafe settlement"),
        (2, create_result("do not balance"), Guarantee::Liveness, "a valid settlement failed"),
        (3, create_refund(3), Guarantee::Atomicity, "the receipt differs"),
        (4, create_refund(1), Guarantee::Atomicity, "the receipt differs"),
        (5, create_receipt(0, 0), Guarantee::Atomicity, "the receipt differs"),
        (6, create_result(0), Guarantee::Conservation, "the balance differs"),
    ] {
        assert_violation(&create_sale(index, replacement), guarantee, cause);
    }
}
