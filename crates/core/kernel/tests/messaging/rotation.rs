//! A rotation revokes every reference to the home or to the administration object, wherever it is stored.

use std::time::Duration;

use kenvat_harness::interface::{ByteString, Data, Decode, LedgerOptions, Supply};
use kenvat_harness::{Handle, Harness, HarnessOptions, NoArguments, Result, ShardId, Status, Timing};
use kenvat_modules::REGISTRY;
use kenvat_protocol::cluster::AdminToken;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::session::{SessionKey, SessionRequest};
use kenvat_protocol::{Token, tables};

use crate::support::{assert_error, get_usage, list_items};
use crate::work_limits::collect_responses;

/// The result of `get_escrow`.
#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct Escrow {
    inspection: Handle,
}

#[derive(Decode)]
#[value(crate = kenvat_harness::interface, extensible)]
struct ListedLedger {
    audit: Handle,
}

fn rotate_account_token(harness: &mut Harness) -> Handle {
    let token = harness.request_token(harness.administration(), "rotate_token", &"alice").unwrap();
    harness.open_session(token).unwrap()
}

/// Rotates the token of `alice` with `keep_sessions`.
fn renew_account_token(harness: &mut Harness, token: Token) -> Result<Data> {
    harness.call(harness.administration(), "rotate_token", &("alice", ByteString(token.to_hash().0.into()), true))
}

#[test]
fn rotation_revokes_the_copies_of_the_home_in_sessions_names_and_contracts() {
    let mut harness = Harness::default();
    let (mut home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let registry = harness.spawn(other_home, REGISTRY, &NoArguments).unwrap().root;
    for name in ["first", "second"] {
        let shared_home = harness.share_reference(home, other_home).unwrap();
        let narrowed_home = harness.attenuate(shared_home, Some(&["get_account"]), None).unwrap();
        harness.call::<()>(registry, "put", &(name, ByteString(Vec::new()), vec![shared_home])).unwrap();
        harness.call::<String>(home, "publish", &(name, home)).unwrap();
        renew_account_token(&mut harness, Token { shard: ShardId(2), secret: [name.len() as u8; 32] }).unwrap();
        harness.call::<Data>(shared_home, "get_account", &NoArguments).unwrap();

        home = rotate_account_token(&mut harness);
        harness.crash_all_shards();
        let stored_home = harness.call::<(Data, Vec<Handle>)>(registry, "get", &(name,)).unwrap().1[0];
        let published_home = harness.call(other_home, "lookup", &(format!("alice/{name}"),)).unwrap();
        for old_home in [shared_home, narrowed_home, stored_home, published_home] {
            assert_error(harness.call::<Data>(old_home, "get_account", &NoArguments), Status::Retired, "rotat");
        }
        assert_error(harness.export_token(other_home, shared_home), Status::Retired, "rotat");
        harness.call::<Data>(home, "get_account", &NoArguments).unwrap();
    }
    assert_eq!(get_usage(&mut harness, other_home)["token_count"], 1);
}

#[test]
fn rotation_revokes_a_token_for_the_home_that_another_account_has_exported() {
    for is_session_evicted in [false, true] {
        let mut harness = Harness::default();
        let (home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
        let shared_home = harness.share_reference(home, other_home).unwrap();
        let token = harness.export_token(other_home, shared_home).unwrap();
        let root = harness.open_session(token).unwrap();
        if is_session_evicted {
            // The rotation reaches the new leader before any request of the session does.
            harness.cluster().stop_shard(token.shard);
            harness.start_call(harness.administration(), "rotate_token", &("alice", ByteString(vec![8; 32])));
            harness.advance_time(Duration::from_millis(50));
            harness.cluster().set_timing(Timing { client_latency: Duration::from_millis(50), ..Timing::LOCAL });
            harness.cluster().start_shard(token.shard);
            harness.advance_time(Duration::from_millis(20));
        } else {
            rotate_account_token(&mut harness);
        }
        assert_error(harness.open_session(token), Status::Forbidden, "revoked");
        assert_error(harness.call::<Data>(root, "get_account", &NoArguments), Status::Abandoned, "revoked");
        harness.run_until_idle();
        assert_eq!(get_usage(&mut harness, other_home)["session_count"], 1);
    }
}

/// Only the end of a session refunds the offers to its agent.
#[test]
fn rotation_ends_an_idle_session_that_is_not_resident() {
    let mut harness = Harness::default();
    let (home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let shared_home = harness.share_reference(home, other_home).unwrap();
    let [revoked_token, valid_token] =
        [shared_home, other_home].map(|target| harness.export_token(other_home, target).unwrap());
    // The harness would resume a session of its own, which loads it.
    for (request_id, token) in (1..).zip([revoked_token, valid_token]) {
        let request = SessionRequest::Open {
            request_id,
            token_secret: token.secret,
            key: SessionKey([7; 16]),
            idle_timeout_ms: None,
        };
        harness.cluster().send_request(token.shard, request);
    }
    harness.advance_time(Duration::from_secs(1));
    harness.crash_all_shards();
    assert_eq!(get_usage(&mut harness, other_home)["session_count"], 3);
    rotate_account_token(&mut harness);
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(get_usage(&mut harness, other_home)["session_count"], 2);
}

#[test]
fn new_leader_completes_the_sweep_of_a_rotation() {
    const VALID_SESSION_COUNT: u64 = 5_000;
    let mut harness = Harness::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    let (home, other_home) = (harness.create_account("alice"), harness.create_account("bob"));
    let shared_home = harness.share_reference(home, other_home).unwrap();
    let [revoked_token, valid_token] =
        [shared_home, other_home].map(|target| harness.export_token(other_home, target).unwrap());
    // The sweep reaches the session of the revoked token last.
    for request_id in 0..=VALID_SESSION_COUNT {
        let token = if request_id < VALID_SESSION_COUNT { valid_token } else { revoked_token };
        let key = SessionKey(u128::from(request_id).to_le_bytes());
        harness.cluster().send_request(
            token.shard,
            SessionRequest::Open { request_id, token_secret: token.secret, key, idle_timeout_ms: None },
        );
        collect_responses(&mut harness, Duration::from_millis(1));
    }
    collect_responses(&mut harness, Duration::from_secs(1));
    harness.crash_all_shards();
    rotate_account_token(&mut harness);
    harness.crash_all_shards();
    assert_eq!(get_usage(&mut harness, other_home)["session_count"], VALID_SESSION_COUNT + 2);
    harness.advance_time(Duration::from_secs(2));
    assert_eq!(get_usage(&mut harness, other_home)["session_count"], VALID_SESSION_COUNT + 1);
    let marker_key = tables::create_key(tables::LAST_SERIAL, 5);
    assert!(!harness.cluster().get_state(valid_token.shard).values.contains_key(&marker_key));
}

/// Version 0.2.0 could store a token for the home that no list had.
#[test]
fn rotation_revokes_an_unlisted_token() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let token = harness.export_token(home, home).unwrap();
    let root = harness.open_session(token).unwrap();
    harness.cluster().stop_shard(token.shard);
    for table in [tables::EXPORTED_TOKENS, tables::HOME_TOKENS] {
        let key = tables::create_hash_key(table, harness.get_vat_id(home).0, &token.to_hash().0);
        harness.cluster().get_state(token.shard).values.remove(&key).unwrap();
    }
    harness.cluster().start_shard(token.shard);
    rotate_account_token(&mut harness);
    assert_error(harness.open_session(token), Status::Forbidden, "revoked");
    assert_error(harness.call::<Data>(root, "get_account", &NoArguments), Status::Abandoned, "revoked");
}

#[test]
fn rotation_of_the_admin_token_revokes_the_copies_of_the_administration_object() {
    assert_rotation_revokes_the_administration_object(0);
}

#[test]
fn rotation_of_the_admin_token_revokes_the_copies_that_have_survived_one_under_0_2_0() {
    assert_rotation_revokes_the_administration_object(1);
}

/// Starts from the state that 0.2.0 has left after `generation` rotations, in which the object id is unchanged.
fn assert_rotation_revokes_the_administration_object(generation: u64) {
    let mut harness = Harness::default();
    let old_token = AdminToken { generation, hash: harness.cluster().admin_token().to_hash() };
    harness.cluster().stop_shard(ShardId::ROOT);
    let token_key = tables::create_key(tables::ADMIN_TOKEN, 0);
    harness.cluster().get_state(ShardId::ROOT).values.insert(token_key, encode_value(&old_token)).unwrap();
    harness.cluster().set_admin_token(old_token);
    harness.cluster().start_shard(ShardId::ROOT);
    let (home, administration) = (harness.create_account("alice"), harness.administration());
    let home_token = harness.export_token(home, home).unwrap();
    // The operator cannot publish, so the test writes the reference into the home's names.
    harness.call::<()>(home, "set_reference", &("administration", home)).unwrap();
    harness.run_until_idle();
    harness.cluster().stop_shard(home_token.shard);
    let key = tables::create_name_key(tables::NAMED_REFERENCES, harness.get_vat_id(home).0, "administration");
    let reference = kenvat_protocol::message::ObjectReference::new(harness.get_vat_id(administration), 0);
    let record = kenvat_protocol::codec::encode_value(&("administration", reference));
    harness.cluster().get_state(home_token.shard).values.insert(key, record);
    harness.cluster().start_shard(home_token.shard);
    let copy: Handle = harness.call(home, "get_reference", &("administration",)).unwrap();
    let copy_token = harness.export_token(home, copy).unwrap();
    harness.call::<Data>(copy, "list_accounts", &NoArguments).unwrap();

    // No client of the root shard makes it adopt the new token before the call arrives.
    harness.close_session(administration);
    let new_token = Token { secret: [7; 32], ..harness.cluster().admin_token() };
    harness.cluster().set_admin_token(AdminToken { generation: generation + 1, hash: new_token.to_hash() });
    assert_error(harness.call::<Data>(copy, "list_accounts", &NoArguments), Status::Retired, "rotat");
    assert_error(harness.open_session(copy_token), Status::Forbidden, "revoked");
    let administration = harness.open_session(new_token).unwrap();
    harness.call::<Data>(administration, "list_accounts", &NoArguments).unwrap();
}

#[test]
fn rotation_of_the_admin_token_revokes_the_facets_of_the_escrows() {
    let mut harness = Harness::default();
    let mut administration = harness.administration();
    for generation in 1..=3 {
        let copies = [1, 2].map(|shard| {
            let escrow: Escrow = harness.call(administration, "get_escrow", &(shard,)).unwrap();
            let token = harness.export_token(administration, escrow.inspection).unwrap();
            harness.open_session(token).unwrap()
        });
        for copy in copies {
            assert_eq!(harness.call(copy, "refund_offer", &(1,)), Ok(false));
        }
        let new_token = Token { secret: [generation; 32], ..harness.cluster().admin_token() };
        harness.cluster().set_admin_token(AdminToken { generation: generation.into(), hash: new_token.to_hash() });
        for copy in copies {
            assert_error(harness.call::<bool>(copy, "refund_offer", &(1,)), Status::Retired, "get_escrow");
        }
        administration = harness.open_session(new_token).unwrap();
    }
}

#[test]
fn rotation_of_the_admin_token_revokes_the_auditor_facets() {
    let mut harness = Harness::default();
    let (home, mut administration) = (harness.create_account("alice"), harness.administration());
    for partition_count in [None, Some(3)] {
        let options = LedgerOptions { partition_count, ..LedgerOptions::<Handle>::new("coin", Supply::Units(1)) };
        harness.create_ledger(home, &options).unwrap();
    }
    for generation in 1..=3 {
        let ledgers: Vec<ListedLedger> = list_items(&mut harness, administration, "list_ledgers");
        let auditors = [0, 1].map(|index| {
            let token = harness.export_token(administration, ledgers[index].audit).unwrap();
            harness.open_session(token).unwrap()
        });
        harness.call::<Data>(auditors[0], "audit", &NoArguments).unwrap();
        // The first partition passes this call on.
        harness.call::<Data>(auditors[1], "list_purses", &(2,)).unwrap();
        let new_token = Token { secret: [generation; 32], ..harness.cluster().admin_token() };
        harness.cluster().set_admin_token(AdminToken { generation: generation.into(), hash: new_token.to_hash() });
        for auditor in auditors {
            assert_error(harness.call::<Data>(auditor, "audit", &NoArguments), Status::Retired, "list_ledgers");
        }
        administration = harness.open_session(new_token).unwrap();
    }
}

#[test]
fn rotation_of_the_admin_token_revokes_the_auditor_facets_of_0_2_0() {
    let mut harness = Harness::default();
    let (home, administration) = (harness.create_account("alice"), harness.administration());
    let mint = harness.create_ledger(home, &LedgerOptions::<Handle>::new("coin", Supply::Units(1))).unwrap();
    let ledgers: Vec<ListedLedger> = list_items(&mut harness, administration, "list_ledgers");
    let (token, ledger) = (harness.export_token(administration, ledgers[0].audit).unwrap(), harness.get_vat_id(mint));
    harness.cluster().stop_shard(token.shard);
    for (_, value) in
        harness.cluster().get_state(token.shard).values.iter_mut().filter(|(key, _)| key.table == tables::TOKENS)
    {
        let (serial, account, target): (u64, u64, ObjectReference) = decode_value(value).unwrap();
        if target.vat == ledger {
            *value = encode_value(&(serial, account, ObjectReference::new(ledger, 1)));
        }
    }
    harness.cluster().start_shard(token.shard);
    let auditor = harness.open_session(token).unwrap();
    harness.call::<Data>(auditor, "audit", &NoArguments).unwrap();
    let new_token = Token { secret: [7; 32], ..harness.cluster().admin_token() };
    harness.cluster().set_admin_token(AdminToken { generation: 1, hash: new_token.to_hash() });
    assert_error(harness.call::<Data>(auditor, "audit", &NoArguments), Status::Retired, "list_ledgers");
}

#[test]
fn keep_sessions_renews_only_the_token_that_the_operator_has_issued() {
    for is_home_from_0_2_0 in [false, true] {
        let mut harness = Harness::default();
        let issued_token = harness.request_token(harness.administration(), "create_account", &"alice").unwrap();
        let (home, shard) = (harness.open_session(issued_token).unwrap(), issued_token.shard);
        if is_home_from_0_2_0 {
            harness.cluster().stop_shard(shard);
            harness
                .cluster()
                .get_state(shard)
                .values
                .retain(|key, _| key.table != tables::ACCOUNTS || key.parts[1] == 0);
            harness.cluster().start_shard(shard);
        }
        let [own_token, renewed_token, refused_token] = [7, 8, 9].map(|byte| Token { shard, secret: [byte; 32] });
        harness
            .call::<Data>(home, "export_token", &(home, ByteString(own_token.to_hash().0.into()), "account"))
            .unwrap();
        renew_account_token(&mut harness, renewed_token).unwrap();
        assert_error(harness.open_session(issued_token), Status::Forbidden, "revoked");

        let own_home = harness.open_session(own_token).unwrap();
        harness.call::<()>(own_home, "revoke_token", &(ByteString(renewed_token.to_hash().0.into()),)).unwrap();
        assert_error(
            renew_account_token(&mut harness, refused_token),
            Status::InvalidArgument,
            "without keep_sessions",
        );
        harness.open_session(own_token).unwrap();
    }
}
