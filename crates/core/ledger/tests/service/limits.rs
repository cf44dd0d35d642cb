//! Calls at the limits of their account.

use kenvat_interface::{Amount, ItemRange, NoArguments, Supply, Terms};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{AccountId, Role, ShardId, Status, VatId};
use kenvat_shard_state::{Quotas, RefusalRule};

use crate::cluster::{ACCOUNT, AGENT, Cluster, REFERENCE, get_caller, place_on};

const ITEMS: Supply = Supply::Items(ItemRange { first: 0, last: 9_999 });

/// The new purse and the key are charged between the check of the debit and the debit.
#[test]
fn debit_of_items_from_the_treasury_succeeds_or_is_refused_at_every_quota() {
    for method in ["withdraw", "submit_offer"] {
        let mut statuses = Vec::from_iter((1_000..4_000).step_by(32).map(|max_shard_ledger_bytes| {
            let mut cluster = Cluster::with_quotas(Quotas { max_shard_ledger_bytes, ..Quotas::default() });
            let mint = cluster.create_ledger_with_supply(ITEMS, false);
            let (treasury, items) =
                (cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference(), Amount::from_items(0..20));
            let terms = Terms { timeout_us: Some(1), ..Terms::new(items.clone(), 0) };
            let reply = match method {
                "withdraw" => cluster.call(&treasury, method, &(items,), &[]),
                _ => cluster.call(&treasury, method, &("key", REFERENCE, REFERENCE, terms), &[&AGENT, &treasury]),
            };
            reply.status
        }));
        statuses.dedup();
        assert_eq!(statuses, [Status::QuotaExceeded, Status::Ok], "{method}");
    }
}

/// The entry has admitted the calls while the space was free, and knows nothing of the other shards' replies.
#[test]
fn large_answer_is_refused_while_the_space_for_its_callers_replies_is_full() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger_with_supply(ITEMS, false);
    let treasury = cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference();
    let purse = cluster.call(&treasury, "withdraw", &(Amount::from_items(0..4_096), place_on(2)), &[]).get_reference();
    let terms = Terms { timeout_us: Some(1), ..Terms::new(Amount::from_items(5_000..9_000), 0) };
    cluster.call(&treasury, "submit_offer", &("key", REFERENCE, REFERENCE, terms), &[&AGENT, &treasury]);
    let waiter = cluster.start_call(get_caller(3), &treasury, "wait_for_receipt", &("key",), &[]);
    let reads =
        ["get_balance", "get_id"].map(|method| cluster.start_call(get_caller(3), &purse, method, &NoArguments, &[]));

    cluster.shards.iter_mut().for_each(|shard| shard.host.has_reply_space = false);
    cluster.run_until_idle();
    cluster.refund_offer(0);
    assert_eq!(reads.map(|call| cluster.get_status(call)), [Some(Status::Overloaded), Some(Status::Ok)]);
    assert_eq!(cluster.get_status(waiter), Some(Status::Overloaded));

    cluster.shards.iter_mut().for_each(|shard| shard.host.has_reply_space = true);
    assert_eq!(cluster.call(&purse, "get_balance", &NoArguments, &[]).decode::<Amount>().count(), 4_096);
    assert_eq!(cluster.call(&treasury, "wait_for_receipt", &("key",), &[]).status, Status::Ok);
    cluster.assert_nothing_waits();
}

/// Makes `count` reads of `purse` that wait for a verdict, and returns how many of them a quota has refused.
fn count_refused_reads(cluster: &mut Cluster, caller: VatId, purse: &ObjectReference, count: usize) -> usize {
    cluster.start_call(caller, purse, "transfer", &(REFERENCE, 0), &[purse]);
    let calls = Vec::from_iter((0..count).map(|_| cluster.start_call(caller, purse, "get_balance", &NoArguments, &[])));
    cluster.run_until_idle();
    let statuses = Vec::from_iter(calls.into_iter().filter_map(|call| cluster.get_status(call)));
    assert!(statuses.iter().all(|&status| status == Status::QuotaExceeded));
    statuses.len()
}

/// A failover reads all waiting calls of a shard at once.
#[test]
fn waiting_calls_of_an_account_are_limited_at_their_purse_also_from_several_shards() {
    let mut cluster = Cluster::with_quotas(Quotas { max_pending_calls: 160_000, ..Quotas::default() });
    let mint = cluster.create_ledger(true);
    let purse = cluster.open_purse(&mint, 1, 10);
    assert_eq!(count_refused_reads(&mut cluster, get_caller(2), &purse, 3_000), 0);
    cluster.fail_over(1);
    assert_eq!(count_refused_reads(&mut cluster, get_caller(3), &purse, 3_000), 1_002);
    assert_eq!(cluster.shards[0].service.step_count(), 5_000);

    let revocation = cluster.start_revocation(&purse);
    cluster.run_until_idle();
    cluster.assert_nothing_waits();
    let purse = cluster.replies[&revocation].get_reference();
    assert_eq!(count_refused_reads(&mut cluster, get_caller(3), &purse, 5_000), 1);
}

#[test]
fn accounts_together_cannot_fill_a_shard_with_waiting_calls() {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(true);
    let purse = cluster.open_purse(&mint, 1, 10);
    let waiting_counts = [(1, 94_000), (2, 40_000), (3, 5_000)].map(|(index, count)| {
        cluster.account = AccountId(ACCOUNT.0 + (index << 32));
        1 + count - count_refused_reads(&mut cluster, VatId::new(ShardId(2), Role::Contract, index), &purse, count)
    });
    assert_eq!(waiting_counts, [93_750, (1 << 17) - 93_750, 4_096]);
    let service = &cluster.shards[1].service;
    assert_eq!(service.admit_call(get_caller(2), cluster.account, false), Err(RefusalRule::LedgerCallCount));
    assert_eq!(service.admit_call(get_caller(2), ACCOUNT, false), Ok(()));
}

#[test]
fn revocation_and_cancel_end_many_waiting_calls_in_several_operations() {
    for (method, expected_status) in [("revoke_purse", Status::Retired), ("cancel_offer", Status::Ok)] {
        let mut cluster = Cluster::new();
        let mint = cluster.create_ledger(true);
        let [source, destination] = [10, 0].map(|amount| cluster.open_purse(&mint, 1, amount));
        let calls = [(); 5_000].map(|()| match method {
            "revoke_purse" => cluster.start_call(get_caller(1), &source, "transfer", &(REFERENCE, 1), &[&destination]),
            _ => cluster.start_offer(get_caller(1), &source, 7, &destination, 1),
        });
        cluster.run_until_idle();
        let ending_call = match method {
            "revoke_purse" => cluster.start_revocation(&destination),
            _ => cluster.start_call(ACCOUNT.home_vat(), &source, method, &(7,), &[]),
        };
        let step_count = cluster.shards[0].service.step_count();
        assert!((4_000..5_000).contains(&step_count), "`{method}` has left {step_count} steps");
        if method == "cancel_offer" {
            cluster.fail_over(1);
        }
        cluster.run_until_idle();
        assert_eq!(cluster.get_status(ending_call), Some(Status::Ok));
        assert!(calls.into_iter().all(|call| cluster.get_status(call) == Some(expected_status)));
        cluster.assert_nothing_waits();
    }
}

#[test]
fn tokens_of_several_entries_leave_their_account_a_share_of_the_steps() {
    let mut cluster = Cluster::with_quotas(Quotas { max_pending_calls: 32 * 4096, ..Quotas::default() });
    let mints = [true, false].map(|has_policy| cluster.create_ledger(has_policy));
    let [governed_purse, purse] = mints.each_ref().map(|mint| cluster.open_purse(mint, 2, 10));
    let payee = cluster.open_purse(&mints[1], 3, 0);
    for (token, shard) in (1..).zip([1, 2, 3, 4, 1, 2, 2, 2, 2]) {
        cluster.token = token;
        for _ in 0..2500 {
            let caller = VatId::new(ShardId(shard), Role::Contract, token);
            cluster.start_call(caller, &governed_purse, "transfer", &(REFERENCE, 1), &[&governed_purse]);
        }
        cluster.run_until_idle();
    }
    cluster.token = 0;
    let call =
        cluster.start_call(VatId::new(ShardId(1), Role::Contract, 50), &purse, "transfer", &(REFERENCE, 1), &[&payee]);
    cluster.run_until_idle();
    assert_eq!(cluster.get_status(call), Some(Status::Ok));
}
