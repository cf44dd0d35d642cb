//! What remains after many items or purses have come and gone.

use kenvat_interface::{Amount, ItemRange, Supply};
use kenvat_ledger::ids::Owner;
use kenvat_ledger::store::{NewPurse, SHARD_PURSE_CAPACITY};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::{AccountId, Status, tables};
use kenvat_shard_state::{Host, Quotas};

use crate::{ACCOUNT, Fixture, NEW_PURSE, OWNER, TREASURY, assert_refused, into_refusal};

#[test]
fn range_that_spans_thousands_of_chunks_is_listed_in_several_pages() {
    let mut fixture = Fixture::with_ledger(Supply::Items(ItemRange { first: 0, last: 999_999 }), Quotas::default());
    let Fixture { store, host, .. } = &mut fixture;
    let amounts =
        Vec::from_iter((0..80).map(|index| Amount::from_items((0..4_000).map(|item| 2 * (4_000 * index + item)))));
    amounts.iter().for_each(|amount| into_refusal(store.debit(TREASURY.into(), amount, host)).unwrap());
    amounts.iter().for_each(|amount| store.credit(TREASURY, amount, host).unwrap());

    let (mut next_item, mut page_count) = (Some(0), 0);
    while let Some(first) = next_item {
        let page = store.list_items(TREASURY, next_item, host).unwrap();
        assert_eq!(page.entries, [ItemRange { first, last: page.next.map_or(999_999, |item| item - 1) }]);
        (next_item, page_count) = (page.next, page_count + 1);
    }
    assert_eq!(page_count, 3);
    assert_refused(store.read_balance(TREASURY, host), Status::LimitExceeded, "use list_items");
}

/// The shard's other rows stand for those that the account has retired before.
#[test]
#[should_panic(expected = "another account finds no row")]
fn known_issue_account_that_creates_and_closes_purses_leaves_rows_to_others() {
    let mut fixture = Fixture::with_ledger(Supply::Units(1), Quotas::default());
    let row_state = encode_value(&[SHARD_PURSE_CAPACITY - 100, 0, 0, 0, 0, 0]);
    fixture.host.put_value(tables::create_key(tables::LEDGER_STORE_VALUES, 0), row_state.into());
    fixture.reopen_store();
    let new_purse = NewPurse { partition_count: 256, ..NEW_PURSE };
    while let Ok(purse) = fixture.store.create_purse(new_purse, OWNER, &mut fixture.host) {
        into_refusal(fixture.store.close_purse(purse, &mut fixture.host)).unwrap();
    }
    let other_owner = Owner::from_account(AccountId(ACCOUNT.0 + (1 << 32)));
    assert!(fixture.create_purse(other_owner).is_ok(), "another account finds no row");
}
