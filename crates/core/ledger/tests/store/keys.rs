//! Idempotency keys.

use std::collections::BTreeMap;

use kenvat_interface::limits::MAX_DATA_BYTES;
use kenvat_interface::{Amount, Outcome, Supply, Terms, decode_payload};
use kenvat_ledger::ids::{Owner, PurseKey};
use kenvat_ledger::store::{KeyId, KeyLookup, KeyRecord, KeyState, KeyWaiter, KeyedCall, KeyedResult, StoredReceipt};
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::{AccountId, Status, tables};
use kenvat_shard_state::Quotas;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ACCOUNT, Fixture, LEDGER, OWNER, TREASURY, assert_refused, into_refusal};

const SECOND_US: u64 = 1_000_000;
const PENDING: KeyState =
    KeyState::Pending { offer_key: Some(7), is_withdrawal: false, is_accepted: true, item_weight: 0 };

fn create_fixture() -> Fixture {
    Fixture::with_ledger(Supply::Units(100), Quotas::default())
}

fn create_record(fingerprint: u64, state: KeyState) -> KeyRecord {
    KeyRecord { fingerprint, owner: OWNER, epoch: 3, retention_us: 60 * SECOND_US, state }
}

fn create_receipt(amount: Amount) -> KeyedResult {
    let (change, purse) = (Some(2.into()), Some((LEDGER.0, 12)));
    KeyedResult::Receipt(StoredReceipt {
        offer_key: 7,
        outcome: Outcome::Paid,
        amount,
        change,
        reason: None,
        purse,
        settlement: None,
    })
}

fn expire_due_keys(fixture: &mut Fixture, max_count: usize) {
    while fixture.store.next_expiry_steady_us().is_some_and(|time_us| time_us <= fixture.host.steady_time_us) {
        fixture.store.expire_keys(max_count, fixture.host.steady_time_us, &mut fixture.host).unwrap();
    }
}

#[test]
fn keys_equal_a_model_and_leave_nothing_after_their_retention() {
    for seed in 0..8 {
        let (mut fixture, mut rng) = (create_fixture(), ChaCha8Rng::seed_from_u64(seed));
        let initial_bytes = fixture.get_ledger_bytes(ACCOUNT);
        let ids =
            Vec::from_iter((0..200).map(|index| {
                fixture.store.locate_key(TREASURY, ACCOUNT, &index.to_string(), &mut fixture.host).unwrap()
            }));
        // Each record with the end of its retention.
        let mut model = BTreeMap::<KeyId, (KeyRecord, u64)>::new();
        for _ in 0..100 {
            let Fixture { store, host, .. } = &mut fixture;
            for _ in 0..rng.random_range(0..80) {
                let id = ids[rng.random_range(0..ids.len())];
                if model.get(&id).is_some_and(|(record, _)| record.state != PENDING) {
                    continue;
                }
                let state = match rng.random_range(0..7) {
                    0 => {
                        store.remove_key(id, host).unwrap();
                        model.remove(&id);
                        continue;
                    }
                    1 => PENDING,
                    2 => KeyState::Finished(KeyedResult::Withdrawal((LEDGER.0, rng.random()))),
                    3 => KeyState::Finished(KeyedResult::Error(Status::Forbidden, "vetoed".into())),
                    4 => KeyState::Finished(create_receipt(Amount::from_items(0..rng.random_range(0..100)))),
                    _ => KeyState::Finished(KeyedResult::Transfer),
                };
                let mut record = create_record(rng.random(), state);
                (record.owner.token, record.retention_us) =
                    (seed % 2 * rng.random_range(0..3), rng.random_range(6..8) * 10 * SECOND_US);
                store.insert_key(id, record.clone(), host).unwrap();
                let end_us = if record.state == PENDING { u64::MAX } else { host.steady_time_us + record.retention_us };
                model.insert(id, (record, end_us));
            }
            if rng.random() {
                fixture.reopen_store();
            }
            fixture.host.steady_time_us += rng.random_range(0..80 * SECOND_US);
            expire_due_keys(&mut fixture, rng.random_range(1..50));
            let time_us = fixture.host.steady_time_us;
            for id in &ids {
                match (fixture.store.find_key(*id, &mut fixture.host).unwrap(), model.get(id)) {
                    (Some(record), Some((expected_record, end_us))) => {
                        assert!(record == *expected_record && time_us < end_us.saturating_add(10 * SECOND_US));
                        let pending_id = fixture
                            .store
                            .find_pending_key(
                                LEDGER,
                                kenvat_ledger::store::encode_own_call_id(id.record_id | 1),
                                &mut fixture.host,
                            )
                            .unwrap();
                        assert_eq!(pending_id, (record.state == PENDING).then_some(*id));
                    }
                    (None, _) => {
                        assert!(model.remove(id).is_none_or(|(_, end_us)| end_us <= time_us), "a key has expired early")
                    }
                    (Some(record), None) => panic!("an unused key has {record:?}"),
                }
            }
        }
        for (id, _) in model.into_iter().filter(|(_, (record, _))| record.state == PENDING) {
            fixture.store.remove_key(id, &mut fixture.host).unwrap();
        }
        fixture.host.steady_time_us += 100 * SECOND_US;
        expire_due_keys(&mut fixture, 100);
        fixture.reopen_store();
        assert_eq!((fixture.get_ledger_bytes(ACCOUNT), fixture.store.next_expiry_steady_us()), (initial_bytes, None));
        assert_eq!(fixture.store.get_usage(LEDGER, ACCOUNT, &mut fixture.host).unwrap().key_weight, None);
        let key_tables = [tables::KEY_RECORDS, tables::KEY_EXPIRIES, tables::TOKEN_LEDGER_BYTES];
        assert!(fixture.host.state.values.keys().all(|key| !key_tables.contains(&key.table)));
    }
}

#[test]
fn key_belongs_to_its_account_and_scope_also_after_a_failover() {
    let mut fixture = create_fixture();
    let uses = [
        (TREASURY, ACCOUNT, "a"),
        (TREASURY, ACCOUNT, "b"),
        (TREASURY, AccountId(9), "a"),
        (PurseKey::new(LEDGER, 1), ACCOUNT, "a"),
    ];
    let mut locate_keys = || {
        fixture.reopen_store();
        uses.map(|(scope, account, text)| fixture.store.locate_key(scope, account, text, &mut fixture.host).unwrap())
    };
    let ids = locate_keys();
    assert_eq!((std::collections::BTreeSet::from(ids).len(), locate_keys()), (uses.len(), ids));
}

#[test]
fn repeat_must_have_the_same_method_and_the_same_meaning() {
    let Fixture { store, host, .. } = &mut create_fixture();
    let (purse, other_purse, zero, one) =
        ((LEDGER.0, Some(1)), (LEDGER.0, Some(2)), &Amount::Units(0), &Amount::Units(1));
    let (no_items, terms) = (&Amount::Items(Vec::new()), Terms::new(0, [5]));
    let equal_terms = Terms { is_cancellable: Some(true), ..Terms::new([], [5]) };
    let other_terms = terms.clone().forbid_cancel();
    // The first two are `[1000({14: {1: 2, 3: 4}, 9: "a"}), 5]`. The third has two values exchanged.
    let [map_terms, reordered_terms, exchanged_terms] = [
        b"\x82\xd9\x03\xe8\xa2\x0e\xa2\x01\x02\x03\x04\x09\x61a\x05",
        b"\x82\xd9\x03\xe8\xa2\x09\x61a\x0e\xa2\x03\x04\x01\x02\x05",
        b"\x82\xd9\x03\xe8\xa2\x0e\xa2\x01\x04\x03\x02\x09\x61a\x05",
    ]
    .map(|bytes| Terms { data: decode_payload(bytes, &mut []).unwrap(), ..terms.clone() });
    let deepest_data = decode_payload(&[[0x81; MAX_DATA_BYTES - 1].as_slice(), &[0]].concat(), &mut []).unwrap();
    let deepest_terms = Terms { data: deepest_data, ..terms.clone() };
    let create_offer = |terms| KeyedCall::Offer { agent: (1, 2), destination: purse, terms };
    let equal_calls = [
        [zero, no_items].map(|amount| KeyedCall::Transfer { destination: purse, amount, memo: None }),
        [KeyedCall::Transfer { destination: purse, amount: one, memo: None }; 2],
        [KeyedCall::Transfer { destination: purse, amount: one, memo: Some("") }; 2],
        [KeyedCall::Transfer { destination: other_purse, amount: one, memo: None }; 2],
        [no_items, zero].map(|amount| KeyedCall::Withdraw { amount, partition: None, placement: None }),
        [KeyedCall::Withdraw { amount: zero, partition: Some(0), placement: None }; 2],
        [KeyedCall::Withdraw { amount: zero, partition: None, placement: Some((0, 0)) }; 2],
        [create_offer(&terms), create_offer(&equal_terms)],
        [create_offer(&other_terms); 2],
        [create_offer(&map_terms), create_offer(&reordered_terms)],
        [create_offer(&exchanged_terms); 2],
        [create_offer(&deepest_terms); 2],
        [KeyedCall::Issue { destination: purse, amount: one, metadata: None, memo: None }; 2],
        [KeyedCall::Issue { destination: purse, amount: one, metadata: Some("x"), memo: None }; 2],
        [KeyedCall::Issue { destination: purse, amount: one, metadata: None, memo: Some("x") }; 2],
        [KeyedCall::Redeem { source: purse, amount: one, memo: None }; 2],
        [KeyedCall::Redeem { source: purse, amount: one, memo: Some("x") }; 2],
    ];
    for (index, [first_call, _]) in equal_calls.iter().enumerate() {
        let id = store.locate_key(TREASURY, ACCOUNT, &index.to_string(), host).unwrap();
        let Ok(KeyLookup::Unused(fingerprint)) = store.look_up_key(id, "key", first_call, host) else { panic!("used") };
        let record = create_record(fingerprint, PENDING);
        assert_eq!(record.is_offer(), matches!(first_call, KeyedCall::Offer { .. }));
        store.insert_key(id, record.clone(), host).unwrap();
        for (repeat_index, [_, repeat]) in equal_calls.iter().enumerate() {
            let result = store.look_up_key(id, "key", repeat, host);
            if repeat_index == index {
                assert_eq!(into_refusal(result), Ok(KeyLookup::Used(record.clone())));
            } else {
                assert_refused(result, Status::Conflict, "idempotency key \"key\" was first used with a different");
            }
        }
    }
}

#[test]
fn waiters_leave_oldest_first_and_those_of_a_receipt_only_on_request() {
    let mut fixture = create_fixture();
    let (id, initial_bytes) = (KeyId::new(LEDGER, 10, 20), fixture.get_ledger_bytes(ACCOUNT));
    for call_id in 0..10 {
        let (reply, owner) =
            (ReplyTarget { vat: LEDGER, call_id, account: ACCOUNT }, Owner { account: ACCOUNT, token: call_id });
        let waiter = KeyWaiter { reply, object_id: 8, awaits_receipt: call_id % 2 == 1, owner };
        into_refusal(fixture.store.add_key_waiter(id, waiter, &mut fixture.host)).unwrap();
        fixture.reopen_store();
    }
    let mut take_waiters = |id, includes_receipt_waiters, limit| {
        let waiters = fixture.store.take_key_waiters(id, includes_receipt_waiters, limit, &mut fixture.host).unwrap();
        Vec::from_iter(waiters.iter().map(|waiter| waiter.reply.call_id))
    };
    assert_eq!(take_waiters(KeyId::new(LEDGER, 12, 20), true, 10), [0; 0]);
    assert_eq!(take_waiters(id, false, 3), [0, 2, 4]);
    assert_eq!(take_waiters(id, true, 4), [6, 8, 1, 3]);
    assert_eq!(take_waiters(id, false, 4), [0; 0]);
    assert_eq!(take_waiters(id, true, usize::MAX), [5, 7, 9]);
    assert_eq!(fixture.get_ledger_bytes(ACCOUNT), initial_bytes);
}

#[test]
fn last_epoch_of_a_closed_purse_outlasts_its_keys() {
    let mut fixture = create_fixture();
    let [revoked_purse, other_purse] = [(); 2].map(|()| fixture.create_purse(OWNER).unwrap());
    let Fixture { store, host, .. } = &mut fixture;
    store.locate_key(revoked_purse, ACCOUNT, "key", host).unwrap();
    into_refusal(store.revoke_purse(revoked_purse, host)).unwrap();
    [revoked_purse, other_purse].into_iter().for_each(|purse| into_refusal(store.close_purse(purse, host)).unwrap());
    for (day_count, expected_epochs) in [(61, [Some(1), None]), (2, [None, None])] {
        fixture.reopen_store();
        fixture.host.steady_time_us += day_count * 86_400 * SECOND_US;
        expire_due_keys(&mut fixture, 10);
        let epochs =
            [revoked_purse, other_purse].map(|purse| fixture.store.find_final_epoch(purse, &mut fixture.host).unwrap());
        assert_eq!(epochs, expected_epochs);
    }
}
