//! Calls at the limits of their account.

use kenvat_interface::{Amount, ItemRange, NoArguments, Supply, Terms};
use kenvat_protocol::Status;
use kenvat_shard_state::Quotas;

use crate::cluster::{AGENT, Cluster, REFERENCE, get_caller, place_on};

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
