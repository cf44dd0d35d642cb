//! Ledgers of earlier releases, with the calls and the defects that a conversion finds in them.

use std::time::Duration;

use kenvat_harness::SpawnOptions;
use kenvat_interface::{Data, Handle, LedgerInfo, LedgerOptions, NoArguments, Result, Status, encode_payload};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::{Role, ShardId, VatId};

use super::{NO_MEMO, find_stoppable_partition, open_purse};
use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{Ledger, Market, UNITS, assert_error};
use crate::policy::{answer_request, open_governed_ledger};
use crate::revocation::get_listed_auditor;

#[test]
fn operations_that_waited_in_the_old_code_end_in_their_order() -> Result {
    // Version 0.2.0 runs these calls during the drain, and refuses a `close` while a transfer is in transit.
    check_waiting_operations(2, [Status::Ok, Status::Forbidden, Status::Ok])?;
    check_waiting_operations(3, [Status::Ok, Status::Ok, Status::Retired])
}

fn check_waiting_operations(release: usize, expected_statuses: [Status; 3]) -> Result {
    let mut market = open_released_market(release);
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    market.start_call(purse, "deposit", &(payer, 5));
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    let calls = [
        market.start_call(purse, "transfer", &(payer, 15)),
        market.start_call(purse, "close", &NoArguments),
        market.start_call(purse, "get_balance", &NoArguments),
    ];
    market.advance_time(Duration::from_secs(1));
    market.cluster().restart_with_native_ledger();
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(balance), Ok(15));
    let statuses =
        calls.map(|call| market.wait_for_reply::<Data>(call).map_or_else(|error| error.status(), |_| Status::Ok));
    assert_eq!(statuses, expected_statuses);
    market.assert_balance(payer, 20);
    Ok(())
}

#[test]
fn keys_of_the_old_code_keep_their_outcomes_unless_a_freeze_consumed_them() -> Result {
    let mut market = open_released_market(2);
    let (ledger, policy) = open_governed_ledger(&mut market);
    let (treasury, empty_amount) = (ledger.treasury, Vec::<u64>::new());
    let arguments = (7, None::<u32>, "frozen");
    market.call::<()>(ledger.mint, "issue", &(treasury, &empty_amount, NO_MEMO, "empty"))?;
    let call = market.start_call(treasury, "withdraw", &arguments);
    market.call::<()>(ledger.mint, "set_frozen", &(true,))?;
    answer_request(&mut market, policy, 0, None);
    assert_error(market.wait_for_reply::<Handle>(call), Status::Forbidden, "frozen");
    convert_ledgers(&mut market);

    // The ledger is still frozen, so only a repeat succeeds.
    market.call::<()>(ledger.mint, "issue", &(treasury, &empty_amount, NO_MEMO, "empty"))?;
    market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    market.advance_time(Duration::from_secs(12 * 3600));
    let call = market.start_call(treasury, "withdraw", &arguments);
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply::<Handle>(call), None, "the repeat runs, and asks the policy");
    answer_request(&mut market, policy, 1, None);
    market.wait_for_reply::<Handle>(call)?;
    // The failure expires meanwhile, and the new outcome does not.
    market.advance_time(Duration::from_secs(18 * 3600));
    market.call::<Handle>(treasury, "withdraw", &arguments)?;
    market.assert_balance(treasury, 993);
    Ok(())
}

#[test]
fn revocation_of_the_mint_ends_an_auditor_facet_of_the_first_release() -> Result {
    let mut market = open_released_market(1);
    let (ledger, home, administration) = (market.open_ledger(UNITS), market.home, market.administration());
    let leaked_auditor = market.query(ledger.mint, "get_auditor");
    convert_ledgers(&mut market);
    market.call::<Data>(leaked_auditor, "list_purses", &(0,))?;
    market.call::<Handle>(home, "revoke_mint", &(ledger.mint,))?;
    convert_ledgers(&mut market);
    assert_error(market.call::<Data>(leaked_auditor, "list_purses", &(0,)), Status::Retired, "revoked");
    let operators_auditor = get_listed_auditor(&mut market, administration);
    market.call::<Data>(operators_auditor, "list_purses", &(0,)).map(drop)
}

#[test]
fn deposit_that_waited_in_the_old_code_keeps_its_position() -> Result {
    let mut market = open_released_market(2);
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee, payer] = [3, partition, 0].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    let balances = [("transfer", payee, 1), ("deposit", payer, 5)].map(|(method, other_purse, amount)| {
        market.start_call(purse, method, &(other_purse, amount));
        market.start_call(purse, "get_balance", &NoArguments)
    });
    market.advance_time(Duration::from_secs(1));
    market.cluster().restart_with_native_ledger();
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(shard);
    assert_eq!(balances.map(|call| market.wait_for_reply(call)), [Ok(9), Ok(14)]);
    Ok(())
}

#[test]
fn new_deposit_does_not_end_the_wait_for_one_of_the_old_code() -> Result {
    let mut market = open_released_market(2);
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, old_payer, new_payer] =
        [3, partition, 0].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    market.start_call(purse, "deposit", &(old_payer, 5));
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    market.advance_time(Duration::from_secs(1));
    market.cluster().restart_with_native_ledger();
    let deposit = market.start_call(purse, "deposit", &(new_payer, 1));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(balance), Ok(15));
    market.wait_for_reply(deposit)
}

/// Returns a ledger of 0.2.0 that lists itself as both of its partitions. A home no longer passes on such a list, so this
/// rewrites the start arguments while they wait for the ledger's shard.
pub fn open_ledger_with_duplicate_partitions(market: &mut Market) -> Result<Ledger> {
    let (home, home_shard) = (market.home, market.get_vat_id(market.home).shard());
    let shard = market.cluster().shard_ids().find(|shard| ![home_shard, ShardId::ROOT].contains(shard)).unwrap();
    let spawn_options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
    let policy = market.spawn_with_options(home, CURRENCY_ISSUER, &NoArguments, spawn_options)?.root;
    let vat = VatId::new(shard, Role::Ledger, market.get_vat_id(policy).index() + 1).0;
    let create_options = |name: &str| LedgerOptions { policy: Some(policy), ..LedgerOptions::new(name, UNITS) };
    let forged_bytes = encode_payload(&(create_options(&"x".repeat(24)).with_partition_count(2), [vat; 2])).0;
    let padded_options = (24..256).map(|length| create_options(&"x".repeat(length)));
    let (options, bytes) = padded_options
        .map(|options| (options.clone(), encode_payload(&(options,)).0))
        .find(|(_, bytes)| bytes.len() == forged_bytes.len())
        .unwrap();

    market.cluster().stop_shard(shard);
    let creation = market.start_call(home, "create_ledger", &(options,));
    market.advance_time(Duration::from_secs(1));
    market.cluster().stop_shard(home_shard);
    for value in market.cluster().get_state(home_shard).values.values_mut() {
        if let Some(offset) = value.windows(bytes.len()).position(|window| window == &bytes[..]) {
            value[offset..][..bytes.len()].copy_from_slice(&forged_bytes);
        }
    }
    [home_shard, shard].into_iter().for_each(|shard| market.cluster().start_shard(shard));
    market.wait_for_reply::<Data>(creation).ok();
    let mint = market.call(home, "recover_mint", &(vat,))?;
    Ok(Ledger { mint, treasury: market.query(mint, "get_treasury"), public_facet: market.query(mint, "get_ledger") })
}

#[test]
fn conversion_repairs_a_ledger_with_duplicate_partitions() -> Result {
    let mut market = open_released_market(2);
    let ledger = open_ledger_with_duplicate_partitions(&mut market)?;
    let get_info = |market: &mut Market| market.query::<LedgerInfo>(ledger.public_facet, "get_info");
    assert_eq!(get_info(&mut market).partition_count, Some(2));
    let purses = [0, 1].map(|partition| open_purse(&mut market, ledger, 100, partition));
    let freeze = market.start_call(ledger.mint, "set_frozen", &(true,));
    market.advance_time(Duration::from_secs(1));
    assert_eq!(market.poll_reply::<()>(freeze), None, "the old code passes the freeze to itself without end");

    convert_ledgers(&mut market);
    assert_error(market.wait_for_reply::<()>(freeze), Status::Abandoned, "was converted");
    assert_eq!(get_info(&mut market).partition_count, None);
    market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    market.transfer(purses[0], purses[1], 30)?;
    market.assert_balance(purses[1], 130);
    assert_eq!(market.audit_ledger(ledger).purse_total, 1000);
    market.run_until_idle();
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn deposit_from_a_spending_facet_of_the_old_code_keeps_its_order() -> Result {
    let mut market = open_released_market(2);
    let ledger = market.open_partitioned_ledger(3, None);
    let [payer, till, wallet, shop] =
        [(10, 0), (0, 0), (0, 1), (0, 2)].map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition));
    let old_facet: Handle = market.call(wallet, "create_spending_facet", &(9,))?;
    convert_ledgers(&mut market);
    let new_facet: Handle = market.call(wallet, "create_spending_facet", &(9,))?;
    market.start_call(payer, "transfer", &(shop, 1));
    market.start_call(payer, "get_balance", &NoArguments);
    market.start_call(payer, "transfer", &(wallet, 5));
    let deposits = [(till, old_facet), (ledger.treasury, new_facet)]
        .map(|(destination, source)| market.start_call(destination, "deposit", &(source, 4)));
    assert_eq!(deposits.map(|call| market.wait_for_reply::<()>(call).is_ok()), [true, false]);
    Ok(())
}

#[test]
fn new_deposit_follows_the_calls_that_waited_in_the_old_code() -> Result {
    let mut market = open_released_market(2);
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let [purse, payee, payer] = [3, partition, 0].map(|partition| open_purse(&mut market, ledger, 10, partition));
    market.cluster().stop_shard(shard);
    market.start_call(purse, "transfer", &(payee, 1));
    let balance = market.start_call(purse, "get_balance", &NoArguments);
    let unfunded_transfer = market.start_call(purse, "transfer", &(payee, 15));
    market.advance_time(Duration::from_secs(1));
    market.cluster().restart_with_native_ledger();
    let deposit = market.start_call(purse, "deposit", &(payer, 10));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(shard);
    assert_eq!(market.wait_for_reply(balance), Ok(9));
    assert_error(market.wait_for_reply::<()>(unfunded_transfer), Status::InvalidArgument, "insufficient funds");
    market.wait_for_reply(deposit)
}
