//! Ids, quotas, and the sizes of the cache and of batches.

use std::collections::BTreeSet;

use kenvat_interface::{Amount, ItemRange, Supply};
use kenvat_ledger::ids::{MAX_FIXED_EPOCH, MAX_LOCAL_EPOCH, Owner, PurseKey, split_local_id};
use kenvat_ledger::store::{FixedPurse, NewPurse, PageBudget, SHARD_PURSE_CAPACITY, StoreOptions};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::{AccountId, Role, Status, VatId, tables};
use kenvat_shard_state::{Host, Quotas};

use crate::{ACCOUNT, Fixture, LEDGER, NEW_PURSE, OWNER, SHARD, TREASURY, assert_refused, create_hold, into_refusal};

const UNITS: Supply = Supply::Units(1 << 40);
const ALL_ITEMS: Supply = Supply::Items(ItemRange { first: 0, last: u64::MAX });
const NEW_ITEM_PURSE: NewPurse = NewPurse { is_fungible: false, ..NEW_PURSE };

/// Creates and closes `count` purses in turn, and returns their ids.
fn churn_purses(fixture: &mut Fixture, count: u32, partition_count: u32) -> Vec<u64> {
    Vec::from_iter((0..count).map(|index| {
        let new = NewPurse { partition: index / 2000 * 7 % partition_count, partition_count, ..NEW_PURSE };
        let purse = into_refusal(fixture.store.create_purse(new, OWNER, &mut fixture.host)).unwrap();
        assert_eq!((purse.shard(), purse.get_partition(partition_count)), (SHARD, new.partition));
        into_refusal(fixture.store.close_purse(purse, &mut fixture.host)).unwrap();
        purse.id
    }))
}

#[test]
fn rows_are_reused_until_their_last_generation_and_no_id_repeats() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let ids = Vec::from_iter((0..12).flat_map(|_| {
        fixture.reopen_store();
        churn_purses(&mut fixture, 10_001, 255)
    }));
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
    let row_count = BTreeSet::from_iter(ids.iter().map(|&id| split_local_id(id).2)).len();
    assert!(
        (1025..4000).contains(&row_count),
        "{row_count} rows were used, although some must be retired and most reused"
    );
}

/// With the shard's other rows in use, each new purse gets the row of the last one.
#[test]
fn row_is_retired_after_its_documented_number_of_uses() {
    for (partition_count, expected_use_counts) in [(1, 12_400..12_600), (16, 770..800)] {
        let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
        let row_state = encode_value(&[SHARD_PURSE_CAPACITY - 1, 0, 0, 0, 0, 0]);
        fixture.host.put_value(tables::create_key(tables::LEDGER_STORE_VALUES, 0), row_state.into());
        fixture.reopen_store();
        let (new_purse, mut ids) = (NewPurse { partition_count, ..NEW_PURSE }, BTreeSet::new());
        while let Ok(purse) = fixture.store.create_purse(new_purse, OWNER, &mut fixture.host) {
            assert_eq!((purse.shard(), split_local_id(purse.id).2), (SHARD, SHARD_PURSE_CAPACITY - 1));
            assert!(ids.insert(purse.id), "id {} was reused", purse.id);
            into_refusal(fixture.store.close_purse(purse, &mut fixture.host)).unwrap();
        }
        assert!(expected_use_counts.contains(&ids.len()), "the row had {} uses", ids.len());

        fixture.reopen_store();
        let Fixture { store, host, .. } = &mut fixture;
        assert_refused(store.create_purse(new_purse, OWNER, host), Status::QuotaExceeded, "no row left");
        assert!(ids.iter().all(|&id| store.find_purse(PurseKey::new(LEDGER, id), host).unwrap().is_none()));
        assert!(store.open_overflow_purse(new_purse, ACCOUNT, host).unwrap().is_some(), "a payout still finds a row");
    }
}

#[test]
fn restored_store_issues_no_id_of_the_lost_turns_or_of_an_earlier_restore() {
    for partition_count in [1, 16] {
        let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
        let mut ids = churn_purses(&mut fixture, 1500, partition_count);
        fixture.commit_changes();
        for id_epoch in [0, 0x1234_5678, 0x9abc_def0] {
            fixture.fail_over();
            fixture.host.id_epoch = id_epoch;
            ids.extend(churn_purses(&mut fixture, 3000, partition_count));
            let new = NewPurse { partition_count, ..NEW_PURSE };
            let mut create_purse = || into_refusal(fixture.store.create_purse(new, OWNER, &mut fixture.host)).unwrap();
            ids.extend((0..100).map(|_| create_purse().id));
        }
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
    }
}

/// One pair of id epochs in 3,072 skips equally many generations.
#[test]
#[should_panic(expected = "a purse id recurs")]
fn known_issue_two_restores_with_one_skip_share_no_purse_id() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    churn_purses(&mut fixture, 1500, 1);
    fixture.commit_changes();
    let [first_ids, second_ids] = [0x1234_5678, 0x1234_5678 + 3072 * 4096].map(|id_epoch| {
        fixture.fail_over();
        fixture.host.id_epoch = id_epoch;
        BTreeSet::from_iter(churn_purses(&mut fixture, 10, 1))
    });
    assert!(first_ids.is_disjoint(&second_ids), "a purse id recurs");
}

#[test]
fn audit_of_one_ledger_finds_its_lone_facet_and_reads_no_page_of_only_other_ledgers() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let other_purse = NewPurse { ledger: VatId::new(SHARD, Role::Ledger, 2), ..NEW_PURSE };
    let fill_pages = |Fixture { store, host, .. }: &mut Fixture| {
        (0..5_000).for_each(|_| _ = into_refusal(store.create_purse(other_purse, OWNER, host)).unwrap());
    };
    fill_pages(&mut fixture);
    let purse = fixture.create_purse(OWNER).unwrap();
    fill_pages(&mut fixture);
    into_refusal(fixture.store.create_spending_facet(purse, 1, 0, 1, OWNER, &mut fixture.host)).unwrap();
    fixture.reopen_store();
    let Fixture { store, host, .. } = &mut fixture;
    store.start_totals();
    store.narrow_totals(&[LEDGER].into());
    let totals = store.advance_totals(64, host).unwrap().expect("three pages fit into one step")[&LEDGER];
    assert_eq!((totals.purse_total, totals.purse_count), (1 << 40, 3));
}

#[test]
fn audit_of_ledgers_that_share_all_pages_costs_a_few_passes_over_them() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let ledgers = BTreeSet::from_iter((2..130).map(|index| VatId::new(SHARD, Role::Ledger, index)));
    for &ledger in ledgers.iter().cycle().take(128 * 256) {
        into_refusal(fixture.store.create_purse(NewPurse { ledger, ..NEW_PURSE }, OWNER, &mut fixture.host)).unwrap();
    }
    fixture.reopen_store();
    let Fixture { store, host, .. } = &mut fixture;
    let step_counts = [false, true].map(|is_narrowed| {
        store.start_totals();
        is_narrowed.then(|| store.narrow_totals(&ledgers));
        let (step_count, totals) =
            (1..).find_map(|count| store.advance_totals(64, host).unwrap().map(|totals| (count, totals))).unwrap();
        assert!(ledgers.iter().all(|ledger| totals[ledger].purse_count == 256));
        step_count
    });
    assert!(step_counts[1] <= 4 * step_counts[0], "the scans took {step_counts:?} steps");
}

#[test]
fn offer_ids_differ_after_a_failover() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let ids = BTreeSet::from_iter((0..300).map(|index| {
        if index % 100 == 0 {
            fixture.reopen_store();
        }
        fixture.store.allocate_offer_id(&mut fixture.host)
    }));
    assert!(ids.len() == 300 && ids.last() < Some(&(1 << 62)));
}

#[test]
fn payouts_can_use_the_last_rows_and_other_purses_only_freed_ones() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let purse = fixture.create_purse(OWNER).unwrap();
    let row_state = encode_value(&[(1_u32 << 24) - 1, 0, 0, 0, 0, 0]);
    fixture.host.put_value(tables::create_key(tables::LEDGER_STORE_VALUES, 0), row_state.into());
    fixture.reopen_store();
    let Fixture { store, host, .. } = &mut fixture;
    assert_refused(store.create_purse(NEW_PURSE, OWNER, host), Status::QuotaExceeded, "no row left");
    let overflow_purse = store.open_overflow_purse(NEW_PURSE, ACCOUNT, host).unwrap();
    assert!(overflow_purse.is_some());
    assert_eq!(store.open_overflow_purse(NEW_PURSE, ACCOUNT, host).unwrap(), overflow_purse);
    assert_eq!(store.open_overflow_purse(NEW_PURSE, AccountId(99), host).unwrap(), None);
    into_refusal(store.close_purse(purse, host)).unwrap();
    assert_ne!(fixture.create_purse(OWNER).unwrap(), purse);
}

/// `max_purses` applies to each ledger, so it does not limit an account that creates several.
#[test]
fn account_leaves_rows_to_the_others_in_any_number_of_ledgers() {
    for (max_purses, expected_counts) in [(5_000_000, [1_000, 500, 256, 256]), (13_000_000, [1_500, 375, 256, 256])] {
        let mut fixture = Fixture::new(StoreOptions::default(), Quotas { max_purses, ..Quotas::default() });
        let row_state = encode_value(&[(14_u32 << 20) - 2_000, 0, 0, 0, 0, 0]);
        fixture.host.put_value(tables::create_key(tables::LEDGER_STORE_VALUES, 0), row_state.into());
        fixture.reopen_store();
        let Fixture { store, host, .. } = &mut fixture;
        let mut fill_rows = |account| {
            let create_purse = |index: u64| {
                let ledger = VatId::new(LEDGER.shard(), Role::Ledger, 1 + index % 7);
                store.create_purse(NewPurse { ledger, ..NEW_PURSE }, AccountId(account).into(), host).ok()
            };
            Vec::from_iter((0..3_000).map_while(create_purse))
        };
        let purses = [91, 92, 93, 94].map(&mut fill_rows);
        assert_eq!(purses.each_ref().map(Vec::len), expected_counts);

        let owner = AccountId(94).into();
        assert_refused(store.create_purse(NEW_PURSE, owner, host), Status::QuotaExceeded, "no row left");
        into_refusal(store.close_purse(purses[3][0], host)).unwrap();
        into_refusal(store.create_purse(NEW_PURSE, owner, host)).unwrap();
    }
}

#[test]
fn overflow_purse_exceeds_the_quota_and_is_replaced_once_it_is_closed() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas { max_purses: 1, ..Quotas::default() });
    let Fixture { store, host, .. } = &mut fixture;
    assert_refused(store.create_purse(NEW_PURSE, OWNER, host), Status::QuotaExceeded, "its limit of 1 purses");
    let purse = store.open_overflow_purse(NEW_PURSE, ACCOUNT, host).unwrap().unwrap();
    into_refusal(store.close_purse(purse, host)).unwrap();
    assert!(store.open_overflow_purse(NEW_PURSE, ACCOUNT, host).unwrap().is_some_and(|next_purse| next_purse != purse));
}

#[test]
fn revocations_end_at_the_last_epoch_except_for_the_treasury() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let (local_purse, fixed_purse) = (fixture.create_purse(OWNER).unwrap(), PurseKey::new(LEDGER, 1));
    let Fixture { store, host, .. } = &mut fixture;
    store
        .import_purse(FixedPurse { key: fixed_purse, account: ACCOUNT, epoch: 0, unit_balance: Some(0) }, host)
        .unwrap();
    for (purse, max_epoch) in [(local_purse, MAX_LOCAL_EPOCH), (fixed_purse, MAX_FIXED_EPOCH)] {
        (1..=max_epoch).for_each(|epoch| assert_eq!(into_refusal(store.revoke_purse(purse, host)), Ok(epoch)));
        assert_refused(store.revoke_purse(purse, host), Status::LimitExceeded, "cannot be revoked any more");
    }
    let epochs = Vec::from_iter((0..70_000).map(|_| into_refusal(store.revoke_purse(TREASURY, host)).unwrap()));
    assert!(
        epochs[usize::from(MAX_FIXED_EPOCH)..].iter().all(|&epoch| epoch > MAX_FIXED_EPOCH),
        "an epoch has recurred"
    );
}

#[test]
fn import_refuses_a_used_row_and_an_id_that_looks_local() {
    let Fixture { store, host, .. } = &mut Fixture::with_ledger(UNITS, Quotas::default());
    for id in [1 << 25, 1 << 24] {
        let purse = FixedPurse { key: PurseKey::new(LEDGER, id), account: ACCOUNT, epoch: 0, unit_balance: Some(1) };
        assert!(store.import_purse(purse, host).is_err());
    }
}

/// The id of a Wasm ledger's purse has 25 bits for its index. See `journal/ledger-conversion.md`.
#[test]
#[should_panic(expected = "has no fixed id")]
fn known_issue_purse_with_an_index_of_25_bits_is_imported() {
    let Fixture { store, host, .. } = &mut Fixture::with_ledger(UNITS, Quotas::default());
    for index in [(1 << 24) - 1, (1 << 24) + 1] {
        let key = PurseKey::new(LEDGER, index);
        let result = store.import_purse(FixedPurse { key, account: ACCOUNT, epoch: 0, unit_balance: Some(1) }, host);
        assert_eq!(result.map_err(|error| error.0), Ok(()));
    }
}

#[test]
fn each_token_leaves_purses_to_the_next_and_all_leave_a_quarter_to_the_account() {
    let mut fixture = Fixture::new(StoreOptions::default(), Quotas { max_purses: 1000, ..Quotas::default() });
    let mut fill_quota = |token| {
        fixture.reopen_store();
        std::iter::from_fn(|| fixture.create_purse(Owner { account: ACCOUNT, token }).ok()).count()
    };
    let counts = Vec::from_iter((1..10).map(&mut fill_quota));
    assert_eq!(counts, [500, 166, 56, 18, 6, 2, 1, 0, 0]);
    assert_eq!(fill_quota(0), 251);
}

#[test]
fn quota_of_offers_counts_resident_and_archived_holds() {
    let options = StoreOptions { max_resident_hold_count: 8, ..StoreOptions::default() };
    let mut fixture = Fixture::new(options, Quotas { max_open_offers: 40, ..Quotas::default() });
    let (purse, mut offer_keys) = (fixture.create_purse(OWNER).unwrap(), 0..);
    for (token, expected_count) in [(1, 20), (2, 6), (0, 14)] {
        let owner = Owner { account: ACCOUNT, token };
        for index in 0..=expected_count {
            fixture.reopen_store();
            let hold = create_hold(purse, offer_keys.next().unwrap(), 0.into(), owner);
            let result = fixture.store.check_hold(hold.key, &hold.amount, owner, &mut fixture.host);
            if index == expected_count {
                assert_refused(result, Status::QuotaExceeded, "open offers");
            } else {
                into_refusal(result).unwrap();
                fixture.store.insert_hold(hold, &mut fixture.host).unwrap();
            }
        }
    }
    assert_eq!(fixture.store.resident_hold_count(), 8);
}

#[test]
fn account_at_its_ledger_bytes_can_store_nothing_new_until_it_frees_some() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas { max_shard_ledger_bytes: 6400, ..Quotas::default() });
    let token_owner = Owner { account: ACCOUNT, token: 1 };
    assert_eq!(std::iter::from_fn(|| fixture.create_purse(token_owner).ok()).count(), 49);
    let purses = Vec::from_iter(std::iter::from_fn(|| fixture.create_purse(OWNER).ok()));
    assert_eq!(purses.len(), 50);
    let (Fixture { store, host, .. }, hold) = (&mut fixture, create_hold(TREASURY, 1, 1.into(), OWNER));
    let listener = kenvat_protocol::message::ObjectReference::new(LEDGER, 1);
    for result in [
        store.check_hold(hold.key, &hold.amount, OWNER, host),
        store.check_key_quota(LEDGER, OWNER, host),
        store.set_listener(TREASURY, Some(&listener), OWNER, host),
    ] {
        assert_refused(result, Status::QuotaExceeded, "max_shard_ledger_bytes");
    }
    into_refusal(store.close_purse(purses[0], host)).unwrap();
    fixture.create_purse(OWNER).unwrap();
}

#[test]
fn issuer_prepays_items_and_a_transfer_of_items_needs_the_bytes_of_its_payee() {
    let mut fixture = Fixture::with_ledger(ALL_ITEMS, Quotas { max_shard_ledger_bytes: 70_000, ..Quotas::default() });
    let (Fixture { store, host, .. }, payee) = (&mut fixture, Owner::from_account(AccountId(99)));
    let purse = into_refusal(store.create_purse(NEW_ITEM_PURSE, payee, host)).unwrap();
    let result = store.check_debit(TREASURY.into(), &Amount::from_items(0..1100), host);
    assert_refused(result, Status::QuotaExceeded, "max_shard_ledger_bytes");

    let items = Amount::from_items((0..100).map(|index| 2 * index));
    into_refusal(store.debit(TREASURY.into(), &items, host)).unwrap();
    payee.charge_bytes(69_500, host).unwrap();
    assert_refused(store.check_credit(purse, &items, AccountId(0).into(), host), Status::QuotaExceeded, "account 99");
    store.credit(purse, &items, host).unwrap();
    assert_eq!(into_refusal(store.read_balance(purse, host)), Ok(items));
}

#[test]
fn treasury_of_all_items_is_listed_and_counted() {
    let Fixture { store, host, .. } = &mut Fixture::with_ledger(ALL_ITEMS, Quotas::default());
    assert_refused(store.read_balance(TREASURY, host), Status::LimitExceeded, "use list_items");
    assert_refused(store.debit(TREASURY.into(), &1.into(), host), Status::InvalidArgument, "an array of items");
    store.start_totals();
    into_refusal(store.debit(TREASURY.into(), &Amount::from_items((0..4000).map(|index| 2 * index + 1)), host))
        .unwrap();
    assert_eq!(store.advance_totals(1000, host).unwrap().unwrap()[&LEDGER].purse_total, 1 << 64);

    let (mut ranges, mut cursor) = (Vec::new(), Some(0));
    while cursor.is_some() {
        let page = store.list_items(TREASURY, cursor, host).unwrap();
        ranges.extend(page.entries.iter().map(|range| (range.first, range.last)));
        cursor = page.next;
    }
    assert_eq!(ranges, Vec::from_iter((0..4000).map(|index| (2 * index, 2 * index)).chain([(8000, u64::MAX)])));
}

#[test]
fn metadata_never_changes_and_one_call_stores_its_text_once() {
    let mut fixture = Fixture::with_ledger(ALL_ITEMS, Quotas::default());
    let (text, items) = ("x".repeat(1024), Vec::from_iter(0..100));
    into_refusal(fixture.store.check_metadata(LEDGER, &items, &text, &mut fixture.host)).unwrap();
    fixture.store.insert_metadata(LEDGER, &items, &text, &mut fixture.host).unwrap();
    fixture.reopen_store();
    assert!(fixture.host.state.values.values().map(Vec::len).sum::<usize>() < 2048);

    let Fixture { store, host, .. } = &mut fixture;
    assert_refused(store.check_metadata(LEDGER, &[99, 100], "y", host), Status::InvalidArgument, "item 99 already has");
    assert_refused(store.check_metadata(LEDGER, &[], "y", host), Status::InvalidArgument, "at least one item");
    assert_refused(store.check_metadata(LEDGER, &[100], &"x".repeat(1025), host), Status::LimitExceeded, "1025 bytes");
    into_refusal(store.check_metadata(LEDGER, &[0, 99, 100], &text, host)).unwrap();
    store.insert_metadata(LEDGER, &[0, 99, 100], &text, host).unwrap();
    let texts = [0, 99, 100, 101].map(|item| store.read_metadata(LEDGER, item, host).unwrap());
    assert_eq!(texts, [Some(text.clone()), Some(text.clone()), Some(text), None]);
}

#[test]
fn cache_keeps_its_limit_and_a_new_leader_reads_no_page() {
    let mut fixture = Fixture::new(
        StoreOptions { page_budget: PageBudget::new(8 << 12), ..StoreOptions::default() },
        Quotas::default(),
    );
    let purses = Vec::from_iter((0..100 * 128).map(|_| fixture.create_purse(OWNER).unwrap()));
    assert_eq!(fixture.store.cached_page_count(), 100, "an uncommitted page was evicted");
    fixture.commit_changes();
    fixture.store.create_treasury(LEDGER, UNITS, ACCOUNT, &mut fixture.host).unwrap();
    for index in 0..300 {
        assert!(fixture.store.find_purse(purses[index * 131 % purses.len()], &mut fixture.host).unwrap().is_some());
    }
    assert!(fixture.store.cached_page_count() <= 9, "{} pages", fixture.store.cached_page_count());
    fixture.reopen_store();
    assert_eq!(fixture.store.cached_page_count(), 0);
}

#[test]
fn cache_gets_its_share_of_a_budget_that_an_idle_one_has_filled() {
    let options = StoreOptions { page_budget: PageBudget::new(16 << 12), ..StoreOptions::default() };
    let mut fixtures = [(); 2].map(|()| Fixture::new(options.clone(), Quotas::default()));
    let page_counts = fixtures.each_mut().map(|Fixture { store, host, .. }| {
        (0..100).for_each(|index| _ = store.find_purse(PurseKey::new(LEDGER, index * 128), host).unwrap());
        store.cached_page_count()
    });
    assert_eq!((page_counts, options.page_budget.get_used_bytes()), ([16, 8], 24 << 12));
    drop(fixtures);
    assert_eq!(options.page_budget.get_used_bytes(), 0);
}

#[test]
fn offer_and_its_payout_log_few_bytes_and_write_no_other_record() {
    let mut fixture = Fixture::with_ledger(UNITS, Quotas::default());
    let [source, payee] = [(); 2].map(|()| fixture.create_purse(OWNER).unwrap());
    fixture.store.credit(source, &1_000_000.into(), &mut fixture.host).unwrap();
    fixture.commit_changes();
    let previous_state = fixture.host.state.clone();

    let (Fixture { store, host, .. }, hold) = (&mut fixture, create_hold(source, 123_456, 500.into(), OWNER));
    into_refusal(store.check_hold(hold.key, &hold.amount, OWNER, host)).unwrap();
    into_refusal(store.debit(source.into(), &hold.amount, host)).unwrap();
    store.insert_hold(hold.clone(), host).unwrap();
    let offer_bytes = fixture.write_batch();
    fixture.store.remove_hold_if(hold.key, |_| true, &mut fixture.host).unwrap().unwrap();
    fixture.store.credit(payee, &hold.amount, &mut fixture.host).unwrap();
    let payout_bytes = fixture.write_batch();
    assert!(offer_bytes <= 48 && payout_bytes <= 16, "{offer_bytes} and {payout_bytes} bytes");
    assert_eq!(fixture.host.state, previous_state);
}
