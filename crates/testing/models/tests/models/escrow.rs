use kenvat_models::escrow::{self, EscrowModel, Protocol};
use kenvat_models::escrow_batches::{self, BatchRules};
use kenvat_models::escrow_fills::{self, FillModel, FillRules};
use kenvat_models::escrow_groups::{self, GroupRules};

use crate::{assert_properties, assert_violation};

fn create_model(protocol: Protocol) -> EscrowModel {
    EscrowModel { protocol, offer_count: 2, is_partitioned: false }
}

#[test]
fn every_order_of_events_keeps_the_promises() {
    assert_properties(create_model(Protocol::Complete));
}

#[test]
fn payouts_through_a_second_partition_keep_the_promises() {
    assert_properties(EscrowModel { is_partitioned: true, ..create_model(Protocol::Complete) });
}

#[test]
fn receipt_from_the_source_partition_overtakes_its_credit() {
    let model = EscrowModel { is_partitioned: true, ..create_model(Protocol::ReceiptFromSource) };
    assert_violation(model, escrow::CREDITS_BEFORE_RECEIPT);
}

#[test]
fn ledger_timeout_races_a_delayed_payout() {
    assert_violation(create_model(Protocol::LedgerTimeout), escrow::RELEASES_OWN_HOLD);
    assert_violation(create_model(Protocol::LedgerTimeout), escrow::PAYS_BOTH_OR_NEITHER);
}

#[test]
fn direct_cancel_overtakes_its_offer() {
    assert_violation(create_model(Protocol::DirectCancel), escrow::HONORS_CANCEL);
}

#[test]
fn late_approval_funds_a_cancelled_offer() {
    assert_violation(create_model(Protocol::LateApproval), escrow::ANSWERS_ONCE);
}

#[test]
fn stalled_policy_blocks_an_offer_without_a_timeout() {
    assert_violation(create_model(Protocol::NoPolicyTimeout), escrow::ENDS_WITHOUT_THIRD_PARTIES);
}

#[test]
fn late_timer_admits_a_settlement_after_the_deadline() {
    assert_violation(create_model(Protocol::TimerOnlyDeadline), escrow::HONORS_DEADLINE);
}

#[test]
fn separate_decisions_pay_one_side() {
    assert_violation(create_model(Protocol::SeparateDecisions), escrow::PAYS_BOTH_OR_NEITHER);
}

#[test]
fn one_batch_for_escrow_and_agent_reveals_no_uncommitted_decision() {
    assert_properties(BatchRules::Complete);
}

#[test]
fn each_further_shortcut_within_a_batch_breaks_a_promise() {
    assert_violation(BatchRules::UngatedPayout, escrow_batches::RELEASES_HOLD_ONCE);
    assert_violation(BatchRules::EarlyQuotaRelease, escrow_batches::HIDES_UNCOMMITTED_DECISION);
    assert_violation(BatchRules::ImmediateAnswer, escrow_batches::HIDES_UNCOMMITTED_DECISION);
    assert_violation(BatchRules::ImmediacyByMessage, escrow_batches::KEEPS_PAIR_ORDER);
}

#[test]
fn no_sequence_of_fills_harms_an_offer() {
    for (give, want, min_fill) in [(3, 5, 2), (5, 3, 1), (4, 4, 2)] {
        assert_properties(FillModel { rules: FillRules::Complete, give, want, min_fill });
    }
}

#[test]
fn each_weaker_rule_for_fills_breaks_a_promise() {
    for (rules, property) in [
        (FillRules::PriceOfRemainder, escrow_fills::KEEPS_PRICE),
        (FillRules::RoundedPrice, escrow_fills::KEEPS_PRICE),
        (FillRules::SmallLastFill, escrow_fills::KEEPS_MINIMUM),
        (FillRules::WholeRefund, escrow_fills::CONSERVES_UNITS),
        (FillRules::ReceiptAfterLastPayout, escrow_fills::RECEIPT_IS_FINAL),
    ] {
        assert_violation(FillModel { rules, give: 3, want: 5, min_fill: 2 }, property);
    }
}

#[test]
fn only_the_complete_rules_keep_a_group_together() {
    assert_properties(GroupRules::Complete);
    for rules in [GroupRules::IgnoresUser, GroupRules::CountsRepeats, GroupRules::CountsOpenOffers] {
        assert_violation(rules, escrow_groups::SETTLES_WHOLE_GROUP);
    }
}
