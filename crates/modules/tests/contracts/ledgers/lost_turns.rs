//! The calls that are made after a partition has lost committed turns.

use std::time::Duration;

use kenvat_interface::{Handle, LedgerInfo, Result, Status};
use kenvat_modules::CURRENCY_ISSUER;
use kenvat_protocol::ShardId;
use kenvat_protocol::tables::{
    ACCOUNT_USAGE, LEDGER_CALLS, LEDGER_SERVICE_VALUES, LEDGER_SETTINGS, LEDGER_STEPS, MODULE_CODE, MODULE_COUNTS,
    TIMERS, VAT_DATA, VAT_RECORDS, WAKEUPS,
};

use super::{find_stoppable_partition, open_purse};
use crate::lost_state::lose_changes;
use crate::market::{Ledger, Market, UNITS, assert_error};
use crate::partitions::list_partitions;
use crate::policy::answer_request;

/// Makes `shard` lose the changes of `run_turns` to its vats, including their code, and to its ledger service's calls and settings.
fn lose_turns<T>(market: &mut Market, shard: ShardId, run_turns: impl FnOnce(&mut Market) -> T) -> T {
    let lost_tables = [VAT_DATA, VAT_RECORDS, TIMERS, WAKEUPS, MODULE_CODE, MODULE_COUNTS, ACCOUNT_USAGE];
    let native_tables = [LEDGER_SETTINGS, LEDGER_CALLS, LEDGER_STEPS, LEDGER_SERVICE_VALUES];
    lose_changes(market, (shard, &[&lost_tables[..], &native_tables].concat()), 0, run_turns)
}

fn reset_partitions(market: &mut Market, ledger: Ledger) -> Result {
    let (administration, vat) = (market.administration(), market.get_vat_id(ledger.mint).0);
    market.call(administration, "reset_partitions", &(vat,))
}

#[test]
fn approval_of_a_lost_operation_approves_no_new_one() {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(3, Some(policy));
    let creation = market.start_call(ledger.treasury, "withdraw", &(501, 1));
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(creation).unwrap();
    let shard = list_partitions(&mut market)[1].shard();
    assert_ne!(market.get_vat_id(policy).shard(), shard);
    lose_turns(&mut market, shard, |market| market.start_call(purse, "withdraw", &(1, 1)));
    let withdrawal = market.start_call(purse, "withdraw", &(500, 1));
    answer_request(&mut market, policy, 1, None);
    answer_request(&mut market, policy, 2, Some("too much"));
    assert_error(market.wait_for_reply::<Handle>(withdrawal), Status::Forbidden, "too much");
}

#[test]
fn result_of_a_lost_deposit_answers_no_new_one() {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(4, None);
    let (partition, source_shard) = find_stoppable_partition(&mut market);
    let [purse, payer] = [3, partition].map(|partition| open_purse(&mut market, ledger, 10, partition));
    let shard = list_partitions(&mut market)[3].shard();
    market.cluster().stop_shard(source_shard);
    lose_turns(&mut market, shard, |market| market.start_call(purse, "deposit", &(payer, 1)));
    let deposit = market.start_call(purse, "deposit", &(payer, 500));
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(source_shard);
    assert_error(market.wait_for_reply::<()>(deposit), Status::InvalidArgument, "insufficient funds");
}

#[test]
fn reset_gives_every_partition_the_freeze_of_the_first() -> Result {
    for (lost_partition, is_frozen) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut market = Market::default();
        let ledger = market.open_partitioned_ledger(4, None);
        let purses = [0, 1, 2, 3].map(|partition| open_purse(&mut market, ledger, 10, partition));
        let shard = list_partitions(&mut market)[lost_partition].shard();
        market.call::<()>(ledger.mint, "set_frozen", &(!is_frozen,))?;
        lose_turns(&mut market, shard, |market| market.call::<()>(ledger.mint, "set_frozen", &(is_frozen,)))?;
        reset_partitions(&mut market, ledger)?;
        let is_frozen = is_frozen == (lost_partition > 0);
        assert_eq!(market.query::<LedgerInfo>(ledger.public_facet, "get_info").is_frozen, is_frozen.then_some(true));
        assert_eq!(purses.map(|purse| market.transfer(purse, purse, 1).is_err()), [is_frozen; 4]);
    }
    Ok(())
}

#[test]
fn reset_gives_every_partition_the_policy_of_the_first() -> Result {
    let mut market = Market::default();
    let [old_policy, new_policy] = [(); 2].map(|()| market.spawn_example(CURRENCY_ISSUER));
    let ledger = market.open_partitioned_ledger(4, Some(old_policy.root));
    let (partition, shard) = find_stoppable_partition(&mut market);
    let purse = open_purse(&mut market, ledger, 10, partition);
    market.query::<()>(old_policy.control, "delete");
    lose_turns(&mut market, shard, |market| market.call::<()>(ledger.mint, "replace_policy", &(new_policy.root,)))?;
    assert_error(market.transfer(purse, purse, 1), Status::Forbidden, "deleted");
    reset_partitions(&mut market, ledger)?;
    market.transfer(purse, ledger.treasury, 1)?;
    market.transfer(ledger.treasury, purse, 1)
}

#[test]
fn reset_keeps_a_policy_that_has_expired_or_is_deleted() -> Result {
    for (partition_count, is_deleted) in [(1, false), (4, true), (48, false)] {
        let mut market = Market::default();
        let (policy, expiry_us) = (market.spawn_example(CURRENCY_ISSUER), market.get_time_us() + 60_000_000);
        let expiring_policy = market.attenuate(policy.root, None, Some(expiry_us))?;
        let ledger = market.open_partitioned_ledger(partition_count, Some(expiring_policy));
        let purse = open_purse(&mut market, ledger, 10, partition_count - 1);
        match is_deleted {
            true => market.query::<()>(policy.control, "delete"),
            false => market.advance_time(Duration::from_secs(61)),
        }
        reset_partitions(&mut market, ledger)?;
        for purse in [ledger.treasury, purse] {
            assert_error(
                market.transfer(purse, purse, 1),
                Status::Forbidden,
                if is_deleted { "deleted" } else { "expired" },
            );
        }
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn reconciliation_freezes_the_purses_of_a_ledger_that_its_home_has_lost() -> Result {
    let mut market = Market::default();
    let (administration, shard) = (market.administration(), market.get_vat_id(market.home).shard());
    let open_remote_ledger = |market: &mut Market| loop {
        let ledger = market.open_ledger(UNITS);
        if market.get_vat_id(ledger.mint).shard() != shard {
            break (market.get_vat_id(ledger.mint).shard(), market.open_purse(ledger, 10));
        }
    };
    let (home_shard, kept_purse) = open_remote_ledger(&mut market);
    let lost_purse = lose_turns(&mut market, home_shard, |market| {
        std::iter::repeat_with(|| open_remote_ledger(market)).find(|entry| entry.0 == home_shard).unwrap().1
    });
    for shard in market.cluster().shard_ids() {
        let mut cursor = None::<String>;
        while let Some(next) = market.call(administration, "reconcile_registry", &(shard.0, &cursor))? {
            cursor = Some(next);
        }
    }
    market.run_until_idle();
    market.crash_all_shards();
    assert_error(market.transfer(lost_purse, lost_purse, 1), Status::Forbidden, "frozen");
    market.transfer(kept_purse, kept_purse, 1)
}
