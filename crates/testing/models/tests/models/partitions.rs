use kenvat_models::partitions::audit::{self, AuditModel};
use kenvat_models::partitions::transfers::{self, TransferModel};

use crate::{assert_properties, assert_violation};

fn create_audit_model(protocol: audit::Protocol) -> AuditModel {
    AuditModel { protocol, transfer_count: 3 }
}

fn create_transfer_model(protocol: transfers::Protocol) -> TransferModel {
    TransferModel { protocol, call_count: 3 }
}

#[test]
fn audit_is_exact_in_every_order_of_messages() {
    assert_properties(create_audit_model(audit::Protocol::Complete));
}

#[test]
fn audit_needs_each_of_its_rules() {
    for protocol in [audit::Protocol::NoTransitCount, audit::Protocol::NoFlush, audit::Protocol::NoEarlyCut] {
        assert_violation(create_audit_model(protocol), audit::SUMS_TO_SUPPLY);
    }
}

#[test]
fn transfers_keep_the_order_of_each_purse_in_every_order_of_messages() {
    assert_properties(create_transfer_model(transfers::Protocol::Complete));
}

#[test]
fn read_that_does_not_wait_sees_a_transfer_that_fails() {
    assert_violation(create_transfer_model(transfers::Protocol::NoTransferWait), transfers::HIDES_FAILED_TRANSFERS);
}

#[test]
fn read_that_does_not_wait_misses_an_earlier_deposit() {
    assert_violation(create_transfer_model(transfers::Protocol::NoDepositWait), transfers::ORDERS_DEPOSITS);
}

#[test]
fn mutual_deposits_deadlock_unless_pulls_overtake() {
    assert_violation(create_transfer_model(transfers::Protocol::NoPullOvertaking), transfers::ANSWERS_EVERY_CALL);
}
