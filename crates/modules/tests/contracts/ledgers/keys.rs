//! Which failures consume an idempotency key.

use std::time::Duration;

use kenvat_interface::{Amount, Data, Handle, IdempotencyKey, NoArguments, Result, Status, encode_payload};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::session::Command;

use super::{NO_MEMO, open_purse};
use crate::market::{ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_terms};
use crate::policy::{answer_request, open_governed_ledger};

#[test]
fn freeze_during_the_wait_for_the_policy_leaves_the_key_unused() -> Result {
    let mut market = Market::default();
    let (ledger, policy) = open_governed_ledger(&mut market);
    for (index, is_frozen) in [true, false].into_iter().enumerate() {
        let call = market.start_call(ledger.treasury, "withdraw", &(7, None::<u32>, "rent"));
        market.call::<()>(ledger.mint, "set_frozen", &(is_frozen,))?;
        assert_eq!(market.poll_reply::<Handle>(call), None);
        answer_request(&mut market, policy, index, None);
        assert_eq!(market.wait_for_reply::<Handle>(call).is_err(), is_frozen);
        market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    }
    market.assert_balance(ledger.treasury, 993);
    Ok(())
}

#[test]
fn amount_of_the_wrong_type_leaves_the_key_unused() -> Result {
    let mut market = Market::default();
    for (supply, invalid_amount, amount) in
        [(UNITS, [7, 8].into(), 7.into()), (ITEMS, Amount::Units(7), Amount::from([7]))]
    {
        let ledger = market.open_ledger(supply);
        let (mint, purse) = (ledger.mint, ledger.treasury);
        let facet: Handle = market.call(purse, "create_spending_facet", &(1,))?;
        let mut call_methods = |amount: &Amount| {
            [
                market.call::<()>(purse, "transfer", &(purse, amount, NO_MEMO, "transfer")),
                market.call(mint, "issue", &(purse, amount, NO_MEMO, "issue")),
                market.call(mint, "redeem", &(purse, amount, "redeem")),
            ]
        };
        call_methods(&invalid_amount)
            .into_iter()
            .for_each(|result| assert_error(result, Status::InvalidArgument, "an amount"));
        call_methods(&amount).into_iter().collect::<Result>()?;
        assert_error(
            market.call::<()>(mint, "redeem", &(facet, &invalid_amount, "facet")),
            Status::InvalidArgument,
            "an amount",
        );
    }
    Ok(())
}

#[test]
fn both_forms_of_an_empty_amount_repeat_each_other() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let amounts = [Amount::Units(0), Amount::from([])];
    for (key, [first, second]) in
        [("a", [0, 1]), ("b", [1, 0])].map(|(key, indexes)| (key, indexes.map(|index| &amounts[index])))
    {
        for (give, want) in [(first, second), (second, first)] {
            market.call::<()>(purse, "transfer", &(purse, give, NO_MEMO, key))?;
            market.call::<Data>(
                purse,
                "submit_offer",
                &(key.repeat(2), TEST_AGENT, purse, create_terms(give.clone(), want.clone())),
            )?;
        }
    }
    Ok(())
}

#[test]
fn policy_that_cannot_be_called_leaves_the_key_unused() -> Result {
    let mut market = Market::default();
    let [policy, new_policy] = [(); 2].map(|()| market.spawn_example(CURRENCY_ISSUER));
    let ledger = market.open_ledger_with_policy(UNITS, Some(policy.root));
    let withdraw_once =
        |market: &mut Market| market.call::<Handle>(ledger.treasury, "withdraw", &(7, None::<u32>, "rent"));
    market.query::<()>(policy.control, "delete");
    assert_error(withdraw_once(&mut market), Status::Forbidden, "is deleted");
    market.call::<()>(ledger.mint, "replace_policy", &(new_policy.root,))?;
    withdraw_once(&mut market).map(drop)
}

#[test]
fn overloaded_policy_gives_overloaded_and_leaves_the_key_unused() -> Result {
    let mut market = Market::default();
    let policy = spawn_failing_policy(&mut market, Status::Overloaded)?;
    let purse = market.open_ledger_with_policy(UNITS, Some(policy)).treasury;
    let mut transfer_once = || market.call::<()>(purse, "transfer", &(purse, 1, NO_MEMO, "rent"));
    assert_error(transfer_once(), Status::Overloaded, "");
    transfer_once()
}

#[test]
fn veto_with_the_status_of_a_refusal_consumes_the_key() -> Result {
    for status in [Status::QuotaExceeded, Status::VatDeleted, Status::VatSuspended] {
        let mut market = Market::default();
        let policy = spawn_failing_policy(&mut market, status)?;
        let purse = market.open_ledger_with_policy(UNITS, Some(policy)).treasury;
        for _ in 0..2 {
            let result = market.call::<()>(purse, "transfer", &(purse, 1, NO_MEMO, "rent"));
            assert_error(result, Status::Forbidden, "the issuer's policy refused");
        }
    }
    Ok(())
}

/// Returns a policy that answers its first call with `status`, and approves the later ones.
fn spawn_failing_policy(market: &mut Market, status: Status) -> Result<Handle> {
    let module = wat::parse_str(FAILING_POLICY.replace("STATUS", &format!("{:02x}", status as u32))).unwrap();
    let home = market.home;
    Ok(market.spawn(home, &module, &NoArguments)?.root)
}

const FAILING_POLICY: &str = r#"(module
    (import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
    (memory (export "memory") 2)
    (data (i32.const 65536) "\STATUS")
    (func (export "kenvat_turn") (param i32)
        (i64.store (i32.const 0) (i64.const 1024))
        (drop (call $syscall (i32.const 1) (i32.const 0)))
        (if (i32.eq (i32.load (i32.const 1024)) (i32.const 2))
            (then
                (memory.copy (i32.const 0) (i32.const 1040) (i32.const 16))
                (i64.store (i32.const 16) (i64.load (i32.const 65536)))
                (i64.store (i32.const 65536) (i64.const 0))
                (drop (call $syscall (i32.const 3) (i32.const 0)))))))"#;

#[test]
fn revocation_ends_the_wait_for_a_silent_policy_and_leaves_the_key_unused() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), home) = (open_governed_ledger(&mut market), market.home);
    let creation = market.start_call(ledger.public_facet, "create_purse", &NoArguments);
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(creation)?;
    market.call::<()>(ledger.mint, "issue", &(purse, 10))?;
    let mut calls = Vec::from_iter((0..100).map(|_| market.start_call(purse, "transfer", &(ledger.treasury, 1))));
    calls.push(market.start_call(purse, "deposit", &(ledger.treasury, 1)));
    calls.push(market.start_call(purse, "transfer", &(ledger.treasury, 1, NO_MEMO, "rent")));
    market.run_until_idle();
    let purse: Handle = market.call(home, "revoke_purse", &(purse,))?;
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply(balance), Some(Ok(10)));
    calls.into_iter().for_each(|call| assert_error(market.wait_for_reply::<()>(call), Status::Retired, "revoked"));
    let repeat = market.start_call(purse, "transfer", &(ledger.treasury, 1, NO_MEMO, "rent"));
    answer_request(&mut market, policy, 103, None);
    market.wait_for_reply(repeat)
}

#[test]
fn object_of_a_client_is_refused_as_policy() -> Result {
    let mut market = Market::default();
    let (home, policy) = (market.home, market.spawn_example(CURRENCY_ISSUER));
    let options = kenvat_interface::LedgerOptions::<Handle>::new("test", UNITS);
    let options = kenvat_interface::LedgerOptions { policy: Some(TEST_AGENT), ..options };
    assert_error(market.create_ledger(home, &options), Status::InvalidArgument, "not of a client");
    let mint = market.open_ledger_with_policy(UNITS, Some(policy.root)).mint;
    market.query::<()>(policy.control, "delete");
    assert_error(market.call::<()>(mint, "replace_policy", &(TEST_AGENT,)), Status::InvalidArgument, "not of a client");
    Ok(())
}

/// Pipelines a keyed transfer to a closed purse of the last partition, and a valid one with the same key.
fn reuse_key_of_failing_transfer(partition_count: u32) {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(partition_count, None);
    let payees = [(); 2].map(|()| open_purse(&mut market, ledger, 0, partition_count - 1));
    market.query::<()>(payees[0], "close");
    let calls = payees.map(|payee| market.start_call(ledger.treasury, "transfer", &(payee, 5, NO_MEMO, "rent")));
    assert_error(market.wait_for_reply::<()>(calls[0]), Status::Retired, "closed");
    market.wait_for_reply::<()>(calls[1]).expect("the failed transfer has taken the key");
}

#[test]
fn transfer_to_a_closed_purse_leaves_the_key_to_the_next_call() {
    reuse_key_of_failing_transfer(1);
}

#[test]
fn failing_transfer_to_another_partition_leaves_its_key_to_the_next_call() {
    reuse_key_of_failing_transfer(2);
}

/// Pipelines a keyed transfer to a closed purse of the last partition, a freeze, and the same transfer.
fn repeat_failing_transfer_after_freeze(partition_count: u32) {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(partition_count, None);
    let payee = open_purse(&mut market, ledger, 0, partition_count - 1);
    market.query::<()>(payee, "close");
    let first_call = market.start_call(ledger.treasury, "transfer", &(payee, 5, NO_MEMO, "rent"));
    market.start_call(ledger.mint, "set_frozen", &(true,));
    let repeat = market.start_call(ledger.treasury, "transfer", &(payee, 5, NO_MEMO, "rent"));
    assert_error(market.wait_for_reply::<()>(first_call), Status::Retired, "closed");
    let status = market.wait_for_reply::<()>(repeat).unwrap_err().status();
    assert_eq!(status, Status::Forbidden, "the repeat has ignored the freeze");
}

#[test]
fn repeat_of_a_failing_transfer_follows_its_callers_freeze() {
    repeat_failing_transfer_after_freeze(1);
}

#[test]
fn repeat_of_a_failing_transfer_to_another_partition_follows_its_callers_freeze() {
    repeat_failing_transfer_after_freeze(2);
}

/// Makes a keyed withdrawal, and after its retention a repeat that was made at once. `date_repeat` gets it with the time of that.
fn repeat_withdrawal_late(date_repeat: impl FnOnce(&mut Command, u64)) -> Result<Handle> {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let arguments = (7, None::<u32>, IdempotencyKey::new("order").with_retention(Duration::from_secs(60)));
    market.call::<Handle>(purse, "withdraw", &arguments)?;
    let time_ms = market.get_time_us() / 1000;
    market.advance_time(Duration::from_secs(80));
    let (method, payload, handles) = ("withdraw".into(), encode_payload(&arguments).0.into(), Default::default());
    let mut command = Command::Call { target_slot: purse.value, method, payload, handles, is_urgent: false };
    date_repeat(&mut command, time_ms);
    let call = market.submit_command(purse, command);
    market.wait_for_reply(call)
}

#[test]
fn repeat_that_has_waited_in_its_client_beyond_the_retention_has_no_effect() {
    let result = repeat_withdrawal_late(|command, _| command.add_age(Duration::from_secs(80)));
    assert_error(result, Status::Overloaded, "expired");
}

#[test]
fn repeat_that_has_waited_in_a_socket_beyond_the_retention_has_no_effect() {
    assert_error(repeat_withdrawal_late(Command::date_call), Status::Overloaded, "expired");
    let result = repeat_withdrawal_late(|command, time_ms| command.date_call(time_ms + 3_600_000));
    assert_error(result, Status::Overloaded, "expired");
    let result = repeat_withdrawal_late(|command, time_ms| command.date_call(time_ms + 80_000));
    assert!(result.is_ok(), "a call that is made after the retention has failed");
}

/// See `journal/bugs/delayed-call-outlasts-key.md`.
#[test]
#[should_panic(expected = "the repeat has paid again")]
fn known_issue_undated_repeat_that_has_waited_in_a_proxy_beyond_the_retention_has_no_effect() {
    assert!(repeat_withdrawal_late(|_, _| {}).is_err(), "the repeat has paid again");
}
