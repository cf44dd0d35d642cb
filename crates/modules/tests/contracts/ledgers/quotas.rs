//! What an account can do at its quotas, and what its tokens can take of them.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{HarnessOptions, PendingCall, StorageAllowance};
use kenvat_interface::{
    Allocation, Amount, Data, Decode, DecodeOwned, Fee, Handle, HoldInfo, LedgerOptions, NoArguments, Page, Result,
    Status, SubmittedOffer,
};
use kenvat_modules::CURRENCY_ISSUER;

use super::{NO_MEMO, open_purse};
use crate::approval_charges::get_ledger_bytes;
use crate::market::{ITEMS, Market, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms};

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedLedger {}

/// Returns `purse` as the session of a new token for it holds it.
pub fn open_token_session(market: &mut Market, purse: Handle) -> Result<Handle> {
    let home = market.home;
    let token = market.export_token(home, purse)?;
    market.open_session(token)
}

/// Makes keyed transfers until one fails, and returns that result.
fn fill_ledger_bytes(market: &mut Market, purse: Handle, prefix: &str) -> Result {
    (0..100).try_for_each(|batch| {
        let keys = (0..500).map(|index| format!("{prefix} {batch} {index}"));
        let calls = Vec::from_iter(keys.map(|key| market.start_call(purse, "transfer", &(purse, 0, NO_MEMO, key))));
        Vec::from_iter(calls.into_iter().map(|call| market.wait_for_reply::<()>(call))).into_iter().collect()
    })
}

#[test]
fn ledger_that_exceeds_the_ledger_bytes_is_refused_with_that_quota() {
    let mut market = Market::default();
    let (home, options) = (market.home, LedgerOptions::<Handle>::new("test", UNITS));
    market.set_quota("alice", "max_vats", 1);
    for limit_bytes in [0, 1, 100] {
        market.set_quota("alice", "max_shard_ledger_bytes", limit_bytes);
        assert_error(market.create_ledger(home, &options), Status::QuotaExceeded, "max_shard_ledger_bytes");
    }
    market.set_quota("alice", "max_shard_ledger_bytes", 1 << 20);
    market.create_ledger(home, &options).unwrap();
}

#[test]
fn pipelined_partitioned_ledgers_stay_within_the_ledger_bytes() {
    const QUOTA_BYTES: u64 = 8 << 10;
    for partition_count in [2, 3, 7] {
        let mut market = Market::default();
        let (home, options) = (market.home, LedgerOptions::<Handle>::new("test", UNITS));
        let options = options.with_partition_count(partition_count);
        market.set_quota("alice", "max_shard_ledger_bytes", QUOTA_BYTES);
        let calls = [(); 60].map(|()| market.start_call(home, "create_ledger", &(&options,)));
        let results = calls.map(|call| market.wait_for_reply::<CreatedLedger>(call).map(drop));
        assert!(results[0].is_ok(), "{results:?}");
        let ledger_bytes = get_ledger_bytes(&mut market, home);
        assert!(ledger_bytes < 3 * 2 * QUOTA_BYTES, "{ledger_bytes} bytes on 3 shards");
        for result in results.into_iter().filter(Result::is_err) {
            assert_error(result, Status::QuotaExceeded, "max_shard_ledger_bytes");
        }
        // The finished creations reserve nothing.
        let result = (0..60).try_for_each(|_| market.create_ledger(home, &options).map(drop));
        assert_error(result, Status::QuotaExceeded, "would exceed max_shard_ledger_bytes");
    }
}

#[test]
fn call_that_waits_for_a_partition_needs_no_quota_of_offers() {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(2, None);
    let payee = open_purse(&mut market, ledger, 0, 1);
    market.set_quota("alice", "max_open_offers", 0);
    market.start_call(ledger.treasury, "transfer", &(payee, 1));
    market.assert_balance(ledger.treasury, 999);
}

#[test]
fn token_leaves_its_owner_half_of_the_quota_in_an_escrow() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    let purse = market.open_ledger(UNITS).treasury;
    let customer = open_token_session(&mut market, purse)?;
    market.set_quota("alice", "max_open_offers", 100);
    let terms = create_terms(0, 1).with_data(&"x".repeat(1000));
    for index in 0..50 {
        market.call::<SubmittedOffer>(customer, "submit_offer", &(index.to_string(), TEST_AGENT, customer, &terms))?;
    }
    let offer: SubmittedOffer = market.call(purse, "submit_offer", &("own", TEST_AGENT, purse, &terms))?;
    assert_eq!(offer.receipt, None);
    Ok(())
}

#[test]
fn payouts_of_a_token_leave_its_owner_half_of_the_purses() -> Result {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let (ledger, partition) = (market.open_partitioned_ledger(partition_count, None), partition_count - 1);
        let source = open_token_session(&mut market, ledger.treasury)?;
        let payee = market.call(source, "withdraw", &(0, partition))?;
        market.query::<()>(payee, "close");
        market.set_quota("alice", "max_purses", 20);
        for _ in 0..20 {
            let offer = market.open_offer(source, payee, create_terms(2, 1));
            let allocation = Allocation { offer_id: offer.view.id, payout: 1.into(), change: None };
            let fee = Fee { destination: payee, amount: 1.into() };
            market.call::<()>(offer.escrow, "settle", &([allocation], [fee]))?;
            market.wait_for_receipt(offer.made)?;
        }
        (0..8).for_each(|_| _ = open_purse(&mut market, ledger, 0, partition));
    }
    Ok(())
}

#[test]
fn token_leaves_its_owner_half_of_the_ledger_bytes() -> Result {
    let mut market = Market::default();
    market.set_quota("alice", "max_shard_ledger_bytes", 1 << 20);
    let ledger = market.open_ledger(UNITS);
    let customer = open_token_session(&mut market, ledger.treasury)?;
    assert_error(fill_ledger_bytes(&mut market, customer, "customer"), Status::QuotaExceeded, "max_shard_ledger_bytes");
    (0..2000).try_for_each(|index| {
        market.call(ledger.treasury, "transfer", &(ledger.treasury, 1, NO_MEMO, index.to_string()))
    })
}

/// Makes the calls that `start_call` starts for ascending indexes until one fails. That must leave a part of the quota.
fn assert_token_leaves_ledger_bytes<T: DecodeOwned>(
    market: &mut Market,
    start_call: impl Fn(&mut Market, u64) -> PendingCall,
) {
    let result = (0..1000).try_for_each(|batch| {
        let calls = Vec::from_iter((0..100).map(|index| start_call(market, batch * 100 + index)));
        Vec::from_iter(calls.into_iter().map(|call| market.wait_for_reply::<T>(call).map(drop))).into_iter().collect()
    });
    assert_error(result, Status::QuotaExceeded, "a token's half of max_shard_ledger_bytes");
}

#[test]
fn purses_that_a_policy_or_a_partition_delays_leave_the_owner_half_of_the_ledger_bytes() {
    for (partition_count, has_policy) in [(1, true), (2, false), (2, true)] {
        let mut market = Market::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
        let policy = has_policy.then(|| market.spawn_example(CURRENCY_ISSUER).root);
        let (ledger, partition) = (market.open_partitioned_ledger(partition_count, policy), partition_count - 1);
        market.set_quota("alice", "max_shard_ledger_bytes", 2 << 20);
        let customer = open_token_session(&mut market, ledger.treasury).unwrap();
        assert_token_leaves_ledger_bytes::<Handle>(&mut market, |market, _| {
            market.start_call(customer, "withdraw", &(0, partition))
        });
        (0..2000).for_each(|_| _ = open_purse(&mut market, ledger, 0, partition));
    }
}

#[test]
fn items_that_a_policy_delays_leave_the_owner_a_quarter_of_the_ledger_bytes() {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let ledger = market.open_ledger_with_policy(ITEMS, Some(policy));
    market.set_quota("alice", "max_shard_ledger_bytes", 2 << 20);
    let customer = open_token_session(&mut market, ledger.treasury).unwrap();
    let purse: Handle = market.call(customer, "withdraw", &(0,)).unwrap();
    assert_token_leaves_ledger_bytes::<()>(&mut market, |market, index| {
        market.start_call(customer, "transfer", &(purse, Amount::from([index << 32])))
    });
    let home = market.home;
    assert!(get_ledger_bytes(&mut market, home) <= 3 * (2 << 20) / 4);
    (0..1000).for_each(|_| _ = market.open_purse(ledger, 0));
}

#[test]
fn account_without_ledger_bytes_can_read_repeat_cancel_and_revoke() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(ITEMS), market.home);
    let items = Amount::from_items(0..4000);
    let (purse, wallets) = (market.open_purse(ledger, 0), market.open_purses(ledger, vec![Amount::Units(0); 2000]));
    market.call::<()>(ledger.mint, "issue", &(purse, &items, NO_MEMO, "issue"))?;
    let offer = market.open_offer(ledger.treasury, purse, create_terms([5000], 1)).made;
    market.set_quota("alice", "max_shard_ledger_bytes", 0);
    let fill_heap = |market: &mut Market, prefix| assert!(fill_ledger_bytes(market, purse, prefix).is_err());

    fill_heap(&mut market, "a");
    assert_eq!(market.call::<Page<HoldInfo>>(ledger.treasury, "list_holds", &NoArguments)?.entries.len(), 1);
    market.call::<Page<Handle>>(home, "recover_purses", &(purse,))?;
    market.assert_balance(purse, items.clone());
    fill_heap(&mut market, "b");
    market.call::<()>(ledger.mint, "issue", &(purse, &items, NO_MEMO, "issue"))?;
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt([5000], "cancelled"));
    wallets.into_iter().try_for_each(|wallet| market.call::<Handle>(home, "revoke_purse", &(wallet,)).map(drop))?;
    market.call::<Handle>(home, "revoke_mint", &(purse,))?;
    assert_error(fill_ledger_bytes(&mut market, purse, "c"), Status::QuotaExceeded, "max_shard_ledger_bytes");
    market.call::<Data>(purse, "get_id", &NoArguments).map(drop)
}

#[test]
fn one_token_leaves_purses_for_the_others() {
    let mut market = Market::default();
    let ledger = market.open_ledger(UNITS);
    let tokens = [(); 2].map(|()| open_token_session(&mut market, ledger.treasury).unwrap());
    market.set_quota("alice", "max_purses", 100);
    while market.call::<Handle>(tokens[0], "withdraw", &(0,)).is_ok() {}
    assert!(market.call::<Handle>(tokens[1], "withdraw", &(0,)).is_ok(), "the first token has left nothing");
}

#[test]
fn keys_of_calls_that_have_waited_count_towards_the_ledger_bytes() {
    let mut market = Market::default();
    market.set_quota("alice", "max_shard_ledger_bytes", 1 << 20);
    let ledger = market.open_partitioned_ledger(2, None);
    let (purse, payee) = (ledger.treasury, open_purse(&mut market, ledger, 0, 1));
    let error = (0..300).find_map(|batch| {
        market.start_call(purse, "transfer", &(payee, 0));
        market.start_call(purse, "get_balance", &NoArguments);
        let keys = (0..100).map(|index| format!("{batch} {index}"));
        let calls = Vec::from_iter(keys.map(|key| market.start_call(purse, "transfer", &(purse, 0, NO_MEMO, key))));
        calls.into_iter().find_map(|call| market.wait_for_reply::<()>(call).err())
    });
    assert_error(error.map_or(Ok(()), Err), Status::QuotaExceeded, "max_shard_ledger_bytes");
}

#[test]
fn new_key_on_a_nearly_full_disk_is_refused_and_blocks_no_cancel() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    market.cluster().set_storage_allowance(StorageAllowance::new_smallest());
    let result =
        (0..50_000).try_for_each(|key| market.call::<()>(purse, "transfer", &(purse, 0, NO_MEMO, key.to_string())));
    assert_error(result, Status::QuotaExceeded, "nearly full disk");
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(1, "cancelled"));
    Ok(())
}

#[test]
fn refusal_of_a_purse_or_an_offer_names_a_nearly_full_disk() {
    let mut market = Market::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    let ledger = market.open_ledger(UNITS);
    let purse = ledger.treasury;
    // The keys take more ledger bytes than the smallest allowance.
    (0..40_000).for_each(|key| market.call(purse, "transfer", &(purse, 0, NO_MEMO, key.to_string())).unwrap());
    market.cluster().set_storage_allowance(StorageAllowance::new_smallest());
    assert_error(
        market.call::<Handle>(ledger.public_facet, "create_purse", &NoArguments),
        Status::QuotaExceeded,
        "nearly full disk",
    );
    let offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1));
    assert_error(market.wait_for_receipt(offer), Status::QuotaExceeded, "nearly full disk");
}

#[test]
fn empty_journal_takes_no_space_from_the_disks() -> Result {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(3, None);
    market.call::<()>(ledger.mint, "enable_journal", &(16_000_000,))?;
    market.crash_all_shards();
    assert_eq!(market.cluster().divide_disk(1 << 30), 1 << 30, "an empty journal has taken disk space");
    market.cluster().set_spare_disk_bytes(Some(16 << 20));
    let purse = open_purse(&mut market, ledger, 10, 1);
    market.call(purse, "transfer", &(ledger.treasury, 1))
}

/// The purses are on each shard in turn, so their entries go to the journal directly and through a channel.
#[test]
fn journal_without_disk_space_refuses_debits_until_it_has_some() -> Result {
    for shard in 1..=3 {
        let mut market = Market::default();
        let (ledger, bob) = (market.open_ledger(UNITS), market.create_account("bob"));
        market.call::<()>(ledger.mint, "enable_journal", &(1_000_000,))?;
        let placement = BTreeMap::from([("spread", shard - 1)]);
        let public_facet = market.share_reference(ledger.public_facet, bob)?;
        let purse: Handle = market.call(public_facet, "create_purse", &(&placement,))?;
        let payee: Handle = market.call(public_facet, "create_purse", &(&placement,))?;
        market.cluster().set_storage_allowance(StorageAllowance::new_smallest());
        let mut transfer_count = 0;
        let error = loop {
            match market.call::<()>(purse, "transfer", &(payee, 0)) {
                Ok(()) if transfer_count < 3_000 => transfer_count += 1,
                result => break result,
            }
        };
        assert_error(error, Status::QuotaExceeded, "journal of ledger");
        // An allowance of 1 MiB holds 2,048 entries, and a transfer makes two.
        assert!((500..1_100).contains(&transfer_count), "{transfer_count} transfers on shard {shard}");

        market.cluster().set_storage_allowance(StorageAllowance::default());
        market.advance_time(Duration::from_secs(2));
        market.call::<()>(purse, "transfer", &(payee, 0))?;
    }
    Ok(())
}

#[test]
fn session_with_many_references_can_cancel_on_a_nearly_full_disk() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let offer = market.open_offer(purse, purse, create_terms(1, 1)).made;
    for _ in 0..60 {
        let calls = Vec::from_iter((0..500).map(|_| market.start_call(purse, "get_deposit_facet", &NoArguments)));
        calls.into_iter().try_for_each(|call| market.wait_for_reply::<Handle>(call).map(drop))?;
    }
    market.cluster().set_storage_allowance(StorageAllowance::new_smallest());
    assert_error(market.call::<u64>(purse, "get_id", &NoArguments), Status::QuotaExceeded, "references");
    market.cancel_offer(offer)
}

#[test]
fn token_leaves_other_tokens_their_share_of_an_escrow() -> Result {
    for max_resident_count in [1, 1000] {
        let mut options = HarnessOptions { shard_count: 1, ..HarnessOptions::default() };
        options.kernel.max_resident_offer_count = max_resident_count;
        let mut market = Market::new(options);
        // Each token has a ledger of its own, so only the escrow sees both.
        let purses = [(); 2].map(|()| market.open_ledger(UNITS).treasury);
        let customers = purses.map(|purse| open_token_session(&mut market, purse).unwrap());
        market.set_quota("alice", "max_open_offers", 120);
        let mut key = 0;
        let mut open_offers = |market: &mut Market, purse| {
            let submit_offer = || {
                key += 1;
                market.call::<SubmittedOffer>(
                    purse,
                    "submit_offer",
                    &(key.to_string(), TEST_AGENT, purse, create_terms(0, 1)),
                )
            };
            let offers = std::iter::repeat_with(submit_offer).map_while(Result::ok);
            Vec::from_iter(offers.take_while(|offer| offer.receipt.is_none()).map(|offer| offer.offer_key))
        };
        assert_eq!(open_offers(&mut market, customers[0]).len(), 60);
        let offer_keys = open_offers(&mut market, customers[1]);
        assert_eq!(offer_keys.len(), 20);
        market.crash_all_shards();
        assert_eq!(open_offers(&mut market, customers[1]).len(), 0);
        offer_keys[..5].iter().try_for_each(|key| market.call::<()>(customers[1], "cancel_offer", &(key,)))?;
        market.advance_time(Duration::from_secs(1));
        market.crash_all_shards();
        assert_eq!(open_offers(&mut market, customers[1]).len(), 5);
    }
    Ok(())
}
