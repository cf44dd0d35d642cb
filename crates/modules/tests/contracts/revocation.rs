//! Recovery from leaked references to a mint or a purse.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{HarnessOptions, create_own_handle};
use kenvat_interface::{
    Data, Decode, Handle, JournalPage, LedgerInfo, NoArguments, OverloadCause, Page, PurseInfo, Receipt, Result,
    Status, SubmittedOffer,
};
use kenvat_modules::{COUNTER, CURRENCY_ISSUER, SWAP_AGENT};

use crate::ledger_conversion::{convert_ledgers, open_released_market};
use crate::market::{
    Ledger, Market, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
    remove_settlement,
};
use crate::partitions::{find_stoppable_partition, list_partitions};
use crate::policy::{answer_request, open_governed_ledger};

#[test]
fn only_the_creator_recovers_and_revokes_a_mint() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let (thief, vat) = (market.create_account("mallory"), market.get_vat_id(ledger.mint).0);
        let (leaked_mint, purse) = (market.share_reference(ledger.mint, thief)?, market.open_purse(ledger, 0));
        let leaked_treasury: Handle = market.query(leaked_mint, "get_treasury");
        for method in ["recover_mint", "revoke_mint"] {
            assert_error(market.call::<Handle>(thief, method, &(leaked_mint,)), Status::Forbidden, "did not create");
        }
        let mut old_mint: Handle = market.call(home, "recover_mint", &(vat,))?;
        for _ in 0..2 {
            market.call::<()>(old_mint, "issue", &(purse, 5))?;
            let mint: Handle = market.call(home, "revoke_mint", &(purse,))?;
            market.crash_all_shards();
            for stale_mint in [old_mint, leaked_mint] {
                assert_error(
                    market.call::<Handle>(stale_mint, "get_treasury", &NoArguments),
                    Status::Retired,
                    "revoked",
                );
            }
            assert_error(market.call::<Handle>(leaked_treasury, "withdraw", &(1,)), Status::Retired, "revoked");
            old_mint = mint;
        }
        market.call::<()>(old_mint, "redeem", &(purse, 3))?;
        let treasury = market.query(old_mint, "get_treasury");
        assert_error(market.transfer(treasury, old_mint, 1), Status::Forbidden, "full purse");
        market.assert_balance(treasury, 993);
    }
    Ok(())
}

#[test]
fn revocation_ends_every_facet_of_a_purse_and_keeps_its_offers() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let (treasury, agent) = (ledger.treasury, market.spawn_example(SWAP_AGENT).root);
        let purse: Handle = market.call(treasury, "withdraw", &(100, partition_count - 1))?;
        let [deposit_facet, read_only_facet] =
            ["get_deposit_facet", "get_read_only_facet"].map(|method| market.query(purse, method));
        let spending_facet: Handle = market.call(purse, "create_spending_facet", &(50,))?;
        market.call::<()>(purse, "set_listener", &(create_own_handle(7),))?;
        let [paid_offer, cancelled_offer] =
            [1, 2].map(|swap_id| market.make_offer(purse, agent, purse, create_terms(10, 20).with_data(&swap_id)));
        let thief = market.create_account("mallory");
        let leaked_purse = market.share_reference(purse, thief)?;
        assert_error(
            market.call::<Handle>(thief, "revoke_purse", &(leaked_purse,)),
            Status::Forbidden,
            "did not create",
        );
        assert_error(market.call::<Handle>(home, "revoke_purse", &(deposit_facet,)), Status::Forbidden, "full purse");

        // An owner that has lost the result repeats the call with its revoked reference.
        let lost_purse: Handle = market.call(home, "revoke_purse", &(purse,))?;
        assert_error(
            market.call::<Handle>(thief, "revoke_purse", &(leaked_purse,)),
            Status::Forbidden,
            "did not create",
        );
        let new_purse: Handle = market.call(home, "revoke_purse", &(purse,))?;
        for facet in [purse, lost_purse, leaked_purse, deposit_facet, read_only_facet, spending_facet] {
            assert_error(market.call::<u64>(facet, "get_id", &NoArguments), Status::Retired, "revoked");
        }
        for source in [purse, spending_facet] {
            assert_error(market.call::<()>(treasury, "deposit", &(source, 1)), Status::Retired, "revoked");
        }
        assert_error(market.transfer(treasury, deposit_facet, 1), Status::Retired, "revoked");

        market.make_offer(treasury, agent, treasury, create_terms(20, 10).with_data(&1));
        assert_eq!(market.wait_for_receipt(paid_offer)?, create_payout_receipt(20));
        market.call::<()>(new_purse, "cancel_offer", &(cancelled_offer.key,))?;
        assert_eq!(market.wait_for_receipt(cancelled_offer)?, create_refund_receipt(10, "cancelled"));
        let new_deposit_facet = market.query(new_purse, "get_deposit_facet");
        market.transfer(treasury, new_deposit_facet, 1)?;
        market.call::<()>(new_purse, "deposit", &(treasury, 1))?;
        let new_spending_facet = market.call(new_purse, "create_spending_facet", &(2,))?;
        market.transfer(new_spending_facet, treasury, 2)?;
        market.assert_balance(new_purse, 110);
        assert!(market.poll_message(purse).is_none(), "the old listener was told");
    }
    Ok(())
}

#[test]
fn revocation_fails_the_operations_that_wait_for_the_policy() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), home) = (open_governed_ledger(&mut market), market.home);
    let withdrawal = market.start_call(ledger.treasury, "withdraw", &(1000,));
    market.run_until_idle();
    market.call::<Handle>(home, "revoke_purse", &(ledger.treasury,))?;
    answer_request(&mut market, policy, 0, None);
    assert_error(market.wait_for_reply::<Handle>(withdrawal), Status::Retired, "revoked");
    let page: Page<Handle> = market.call(home, "recover_purses", &(ledger.mint,))?;
    market.assert_balance(page.entries[0], 1000);
    Ok(())
}

#[test]
fn freeze_stops_new_debits_until_each_who_froze_has_lifted_it() -> Result {
    let mut market = Market::default();
    let (ledger, administration) = (market.open_partitioned_ledger(3, None), market.administration());
    let (purse, vat): (Handle, _) =
        (market.call(ledger.treasury, "withdraw", &(100, 2))?, market.get_vat_id(ledger.mint).0);
    let offer = market.open_offer(purse, purse, create_terms(10, 1)).made;
    market.call::<()>(ledger.mint, "set_frozen", &(true,))?;
    assert_error(market.transfer(purse, ledger.treasury, 1), Status::Forbidden, "the issuer has frozen");
    market.call::<()>(administration, "set_ledger_frozen", &(vat, true))?;
    market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    market.crash_all_shards();
    let refused_offer = market.make_offer(purse, TEST_AGENT, purse, create_terms(1, 1));
    for result in [
        market.wait_for_receipt(refused_offer).map(drop),
        market.call::<Handle>(purse, "withdraw", &(1,)).map(drop),
        market.call(ledger.mint, "issue", &(purse, 1)),
        market.call(ledger.mint, "redeem", &(purse, 1)),
    ] {
        assert_error(result, Status::Forbidden, "the operator has frozen");
    }
    market.cancel_offer(offer)?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));
    market.assert_balance(purse, 100);
    market.call::<()>(administration, "set_ledger_frozen", &(vat, false))?;
    market.transfer(purse, ledger.treasury, 1)
}

#[test]
fn routine_rotation_keeps_sessions_until_an_ordinary_one() -> Result {
    let mut market = Market::default();
    let (ledger, administration) = (market.open_ledger(UNITS), market.administration());
    let (old_token, account) = (market.request_token(administration, "create_account", &"bob")?, "bob");
    let home = market.open_session(old_token)?;
    let purse = market.share_reference(ledger.treasury, home)?;
    let offer = market.open_offer(purse, purse, create_terms(10, 1)).made;

    let token = kenvat_protocol::Token { secret: [7; 32], ..old_token };
    let hash = kenvat_interface::ByteString(kenvat_protocol::TokenHash::from_secret(&token.secret).0.into());
    market.call::<kenvat_interface::Data>(administration, "rotate_token", &(account, hash, true))?;
    assert_error(market.open_session(old_token), Status::Forbidden, "revoked");
    market.open_session(token)?;
    market.call::<()>(ledger.treasury, "cancel_offer", &(offer.key,))?;
    assert_eq!(market.wait_for_receipt(offer)?, create_refund_receipt(10, "cancelled"));

    market.request_token(administration, "rotate_token", &account)?;
    market.run_until_idle();
    assert!(market.open_session(token).is_err() && market.call::<u64>(purse, "get_balance", &NoArguments).is_err());
    Ok(())
}

#[test]
fn token_of_one_purse_leaves_its_owner_half_of_each_quota() -> Result {
    for (partition_count, has_policy) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut market = Market::default();
        let policy = has_policy.then(|| market.spawn_example(kenvat_modules::CURRENCY_ISSUER).root);
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, policy), market.home);
        let agent = market.spawn_fixture().root;
        let token = market.export_token(home, ledger.treasury)?;
        let shared_purse = market.open_session(token)?;
        assert_eq!(market.get_vat_id(shared_purse), market.get_vat_id(ledger.mint));
        market.set_quota("alice", "max_purses", 10);
        let partition = partition_count - 1;
        let mut withdraw = |purse| match partition_count == 1 {
            // The quotas apply to each shard, and the two sessions are on different ones.
            true => market.call::<Handle>(purse, "withdraw", &(0, BTreeMap::from([("near", purse)]))),
            false => market.call(purse, "withdraw", &(0, partition)),
        };
        let mut fill_purses = |purse| (0..20).take_while(|_| withdraw(purse).is_ok()).count();
        let treasury_count = usize::from(partition == 0);
        assert_eq!([fill_purses(shared_purse) + treasury_count, fill_purses(ledger.treasury)], [5, 5]);

        market.set_quota("alice", "max_open_offers", 10);
        for (purse, agent) in [(shared_purse, TEST_AGENT), (ledger.treasury, agent)] {
            (0..5).for_each(|_| _ = market.make_offer(purse, agent, purse, create_terms(0, 1)));
            market.run_until_idle();
            let offer = market.make_offer(purse, agent, purse, create_terms(0, 1));
            assert_error(market.wait_for_receipt(offer), Status::QuotaExceeded, "open offers");
        }
        assert_eq!(market.audit_ledger(ledger).hold_count, 10);
    }
    Ok(())
}

/// Returns the operator's auditor facet of the first ledger.
pub fn get_listed_auditor(market: &mut Market, administration: Handle) -> Handle {
    #[derive(Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct LedgerEntry {
        audit: Handle,
    }
    #[derive(Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct LedgerPage {
        items: Vec<LedgerEntry>,
    }
    market.query::<LedgerPage>(administration, "list_ledgers").items[0].audit
}

#[test]
fn contract_revokes_a_mint_together_with_its_auditor_but_not_the_operators() -> Result {
    for partition_count in [1, 3] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let (purse, leaked_auditor) = (market.open_purse(ledger, 5), market.query(ledger.mint, "get_auditor"));
        let list_purses = |market: &mut Market, auditor| {
            market.call::<Page<PurseInfo>>(auditor, "list_purses", &(partition_count - 1,))
        };
        list_purses(&mut market, leaked_auditor)?;
        let recovery_home = market.attenuate(home, Some(&["recover_mint", "revoke_mint", "revoke_purse"]), None)?;
        let contract = market.spawn_fixture().root;
        let (mint, new_purse): (Handle, Handle) =
            market.call(contract, "replace_references", &(recovery_home, purse))?;
        market.assert_balance(new_purse, 5);
        assert_error(list_purses(&mut market, leaked_auditor), Status::Retired, "revoked");
        let administration = market.administration();
        let operators_auditor = get_listed_auditor(&mut market, administration);
        for auditor in [market.query(mint, "get_auditor"), operators_auditor] {
            list_purses(&mut market, auditor)?;
        }
        for is_frozen in [true, false] {
            market.call::<()>(mint, "set_frozen", &(is_frozen,))?;
            assert_eq!(
                market.query::<LedgerInfo>(ledger.public_facet, "get_info").is_frozen,
                is_frozen.then_some(true)
            );
        }
    }
    Ok(())
}

/// Rotates the token of the first account, and returns its new home.
fn rotate_token(market: &mut Market) -> Result<Handle> {
    let administration = market.administration();
    let token = market.request_token(administration, "rotate_token", &"alice")?;
    market.open_session(token)
}

#[test]
fn operator_and_issuer_replace_the_policy_that_a_thief_has_set() -> Result {
    let mut market = Market::default();
    let (policy, thief) = (market.spawn_example(CURRENCY_ISSUER), market.create_account("mallory"));
    let ledger = market.open_partitioned_ledger(2, Some(policy.root));
    let (vat, leaked_mint) = (market.get_vat_id(ledger.mint).0, market.share_reference(ledger.mint, thief)?);
    let hostile_policy = market.spawn(thief, COUNTER, &NoArguments)?.root;
    market.query::<()>(policy.control, "delete");
    market.call::<()>(leaked_mint, "replace_policy", &(hostile_policy,))?;

    let (home, administration) = (rotate_token(&mut market)?, market.administration());
    let mint: Handle = market.call(home, "revoke_mint", &(vat,))?;
    let (treasury, public_facet) = (market.query(mint, "get_treasury"), market.query(mint, "get_ledger"));
    assert_error(market.transfer(treasury, treasury, 1), Status::Forbidden, "policy refused");
    let policy_vat = market.query::<LedgerInfo>(public_facet, "get_info").policy;
    market.call::<()>(administration, "delete_vat", &(policy_vat,))?;
    let new_policy = market.spawn(home, CURRENCY_ISSUER, &NoArguments)?.root;
    market.call::<()>(mint, "replace_policy", &(new_policy,))?;
    let purse = market.call(treasury, "withdraw", &(5, 1))?;
    market.transfer(purse, treasury, 5)
}

#[test]
fn control_reference_ends_with_a_rotation() {
    let mut market = Market::default();
    let (contract, thief) = (market.spawn_fixture(), market.create_account("mallory"));
    let leaked_control = market.share_reference(contract.control, thief).unwrap();
    rotate_token(&mut market).unwrap();
    assert_error(market.call::<()>(leaked_control, "delete", &NoArguments), Status::Retired, "rotation");
}

#[test]
fn mint_can_be_revoked_after_the_last_revocation_of_the_treasury() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(2, None), market.home);
    let purse: Handle = market.call(ledger.treasury, "withdraw", &(0, 1))?;
    let mut mint = ledger.mint;
    for _ in 0..127 {
        for call in [(); 129].map(|()| market.start_call(home, "revoke_mint", &(ledger.mint,))) {
            mint = market.wait_for_reply(call)?;
        }
    }
    let treasury = market.query(mint, "get_treasury");
    market.assert_balance(treasury, 1000);
    assert_error(market.call::<Handle>(home, "revoke_purse", &(treasury,)), Status::LimitExceeded, "any more");
    for _ in 0..2 {
        let (old_mint, old_treasury) = (mint, market.query(mint, "get_treasury"));
        mint = market.call(home, "revoke_mint", &(old_mint,))?;
        assert_error(market.call::<()>(old_mint, "set_frozen", &(true,)), Status::Retired, "revoked");
        assert_error(market.transfer(old_treasury, purse, 1), Status::Retired, "revoked");
        market.call::<()>(mint, "issue", &(purse, 5))?;
        market.call::<()>(mint, "redeem", &(purse, 2))?;
    }
    market.assert_balance(purse, 6);
    market.audit_ledger(ledger);
    Ok(())
}

#[test]
fn revoked_mint_loses_its_waiting_redemption_after_the_last_revocation_of_the_treasury() -> Result {
    let mut market = Market::default();
    let (policy, home) = (market.spawn_fixture().root, market.home);
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let withdrawal = market.start_call(ledger.treasury, "withdraw", &(100, 1));
    crate::policy::answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(withdrawal)?;
    let mut mint = ledger.mint;
    // The second redemption has epoch 65,535, after which the epoch wraps around.
    for (request_index, batch_count, batch_size) in [(1, 128, 128), (2, 983, 50)] {
        for _ in 0..batch_count {
            for call in Vec::from_iter((0..batch_size).map(|_| market.start_call(home, "revoke_mint", &(ledger.mint,))))
            {
                mint = market.wait_for_reply(call)?;
            }
        }
        market.start_call(purse, "transfer", &(purse, 1));
        market.run_until_idle();
        let redemption = market.start_call(mint, "redeem", &(purse, 90));
        market.run_until_idle();
        market.call::<Handle>(home, "revoke_mint", &(mint,))?;
        market.run_until_idle();
        assert_error(market.poll_reply::<()>(redemption).expect("it still waits"), Status::Retired, "revoked");
        crate::policy::answer_request(&mut market, policy, request_index, None);
        market.run_until_idle();
        market.assert_balance(purse, 100);
    }
    Ok(())
}

#[test]
fn recovery_through_a_rotated_home_returns_no_reference_of_a_later_revocation() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 5, ..HarnessOptions::default() });
    let (home, thief) = (market.home, market.create_account("mallory"));
    let session_shards = [home, thief, market.administration()].map(|root| market.get_vat_id(root).shard());
    let (ledger, first_shard) = loop {
        let ledger = market.open_partitioned_ledger(2, None);
        let shard = market.get_vat_id(ledger.mint).shard();
        if !session_shards.contains(&shard) {
            break (ledger, shard);
        }
    };
    let purse: Handle = market.call(ledger.treasury, "withdraw", &(500, 1))?;
    let (vat, purse_id) = (market.get_vat_id(ledger.mint).0, market.query::<u64>(purse, "get_id"));
    market.call::<()>(home, "set_reference", &("till", purse))?;
    let leaked_home = market.share_reference(home, thief)?;
    assert_eq!(market.call::<Page<Handle>>(leaked_home, "recover_purses", &(vat, purse_id))?.entries.len(), 1);

    market.cluster().stop_shard(first_shard);
    let recovery = market.start_call(leaked_home, "recover_purses", &(vat, purse_id));
    market.advance_time(Duration::from_millis(100));
    let administration = market.administration();
    let token = market.request_token(administration, "rotate_token", &"alice")?;
    let home = market.open_session(token)?;
    let purse: Handle = market.call(home, "get_reference", &("till",))?;
    market.call::<Handle>(home, "revoke_purse", &(purse,))?;
    let own_recovery = market.start_call(home, "recover_purses", &(vat, purse_id));
    market.crash_all_shards();
    market.cluster().start_shard(first_shard);
    let result = market.wait_for_reply::<Page<Handle>>(recovery);
    // The purse's shard has answered before the rotation.
    assert_error(market.call::<u64>(result?.entries[0], "get_id", &NoArguments), Status::Retired, "revoked");
    let page: Page<Handle> = market.wait_for_reply(own_recovery)?;
    market.assert_balance(page.entries[0], 500);
    Ok(())
}

/// Opens a ledger whose first partition shares no shard with any of `session_roots`.
fn open_separate_ledger(market: &mut Market, partition_count: u32, session_roots: &[Handle]) -> Ledger {
    loop {
        let ledger = market.open_partitioned_ledger(partition_count, None);
        let shard = market.get_vat_id(ledger.mint).shard();
        if session_roots.iter().all(|&root| market.get_vat_id(root).shard() != shard) {
            return ledger;
        }
    }
}

#[test]
fn rotation_refuses_the_result_of_each_waiting_recovery() -> Result {
    for partition_count in [1, 2] {
        let mut market = Market::new(HarnessOptions { shard_count: 7, ..HarnessOptions::default() });
        let (home, thief, administration) = (market.home, market.create_account("mallory"), market.administration());
        let ledger = open_separate_ledger(&mut market, partition_count, &[home, thief, administration]);
        let (vat, leaked_home) = (market.get_vat_id(ledger.mint), market.share_reference(home, thief)?);
        market.cluster().stop_shard(vat.shard());
        let calls = ["recover_purses", "recover_mint", "revoke_mint"]
            .map(|method| market.start_call(leaked_home, method, &(vat.0,)));
        market.advance_time(Duration::from_millis(100));
        let home = rotate_token(&mut market)?;
        let own_recovery = market.start_call(home, "recover_mint", &(vat.0,));
        market.crash_all_shards();
        market.cluster().start_shard(vat.shard());
        assert_error(market.wait_for_reply::<Page<Handle>>(calls[0]).map(drop), Status::Retired, "rotation");
        for call in &calls[1..] {
            assert_error(market.wait_for_reply::<Handle>(*call), Status::Retired, "rotation");
        }
        let mint: Handle = market.wait_for_reply(own_recovery)?;
        let treasury = market.query(mint, "get_treasury");
        market.assert_balance(treasury, 1000);
    }
    Ok(())
}

#[test]
fn pages_that_another_account_recovers_use_none_of_the_owners_work() -> Result {
    let mut market = Market::default();
    let (ledger, home, other_home) =
        (market.open_partitioned_ledger(1, None), market.home, market.create_account("bob"));
    // The first page has the purses of the treasury's shard.
    let arguments = (0, BTreeMap::from([("near", ledger.treasury)]));
    (0..256).try_for_each(|_| market.call::<Handle>(ledger.treasury, "withdraw", &arguments).map(drop))?;
    let (vat, shared_home) = (market.get_vat_id(ledger.mint).0, market.share_reference(home, other_home)?);
    let token = market.export_token(other_home, shared_home)?;
    // The references in the pages would fill a lasting session.
    for _ in 0..200 {
        let session = market.open_session(token)?;
        let calls = [(); 150].map(|()| market.start_call(session, "recover_purses", &(vat,)));
        let outcome = market.wait_for_reply::<Page<Handle>>(calls[149]);
        market.close_session(session);
        market.call::<Data>(home, "get_account", &NoArguments)?;
        if outcome.is_err_and(|error| error.overload_cause() == Some(OverloadCause::OverRate)) {
            return Ok(());
        }
    }
    panic!("the caller has not used up its work");
}

#[test]
fn recoveries_do_not_accumulate_while_their_ledger_is_unavailable() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 7, ..HarnessOptions::default() });
    let home = market.home;
    let mint = open_separate_ledger(&mut market, 1, &[home]).mint;
    let available_mint = open_separate_ledger(&mut market, 1, &[home, mint]).mint;
    let (vat, available_vat) = (market.get_vat_id(mint), market.get_vat_id(available_mint));
    let reader = market.attenuate(home, Some(&["recover_purses"]), None)?;
    let reader = market.export_token(home, reader).and_then(|token| market.open_session(token))?;
    for _ in 0..2 {
        market.cluster().stop_shard(vat.shard());
        let calls = Vec::from_iter((0..3_000).map(|_| market.start_call(reader, "recover_purses", &(vat.0,))));
        market.advance_time(Duration::from_millis(500));
        market.call::<Page<Handle>>(reader, "recover_purses", &(available_vat.0,))?;
        let own_call = market.start_call(home, "recover_purses", &(vat.0,));
        market.advance_time(Duration::from_millis(100));
        market.cluster().start_shard(vat.shard());
        market.wait_for_reply::<Page<Handle>>(own_call)?;
        let errors =
            Vec::from_iter(calls.into_iter().filter_map(|call| market.wait_for_reply::<Page<Handle>>(call).err()));
        assert_eq!(errors.len(), 3_000 - 512);
        assert!(errors.iter().all(|error| error.overload_cause() == Some(OverloadCause::OverRate)), "{}", errors[0]);
    }
    Ok(())
}

/// See `journal/bugs/recovery-returns-later-rights.md`.
#[test]
fn recoveries_that_await_a_partition_leave_room_for_those_of_another_ledger() {
    let mut market = Market::default();
    market.open_partitioned_ledger(4, None);
    let partitions = list_partitions(&mut market);
    let stopped_shard = partitions[find_stoppable_partition(&market, &partitions)].shard();
    let mints = Vec::from_iter((0..6).map(|_| market.open_ledger(UNITS).mint));
    let mut vats = mints.iter().map(|&mint| market.get_vat_id(mint));
    let available_vat = vats.find(|vat| vat.shard() == partitions[0].shard()).unwrap();
    // Each partition forwards the call of an account without purses to the next.
    let homes = ["bob", "carol", "dave"].map(|name| market.create_account(name));
    let home = homes.into_iter().find(|&home| market.get_vat_id(home).shard() != stopped_shard).unwrap();
    market.run_until_idle();
    market.cluster().stop_shard(stopped_shard);
    for call_count in 1..=600 {
        market.start_call(home, "recover_purses", &(partitions[0].0,));
        let page = market.call::<Page<Handle>>(home, "recover_purses", &(available_vat.0,));
        assert!(page.is_ok(), "a recovery in an available ledger is refused after {call_count} calls");
    }
}

#[test]
fn waiter_of_a_revoked_reference_gets_no_payout_purse() -> Result {
    for (partition_count, is_destination_closed) in [(1, true), (3, true), (1, false)] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, None), market.home);
        let (treasury, agent) = (ledger.treasury, market.spawn_example(SWAP_AGENT).root);
        let [leaked_purse, destination] = [10, 0].map(|amount| market.open_purse(ledger, amount));
        let arguments = ("order", agent, destination, create_terms(10, 20).with_data(&1));
        market.call::<SubmittedOffer>(leaked_purse, "submit_offer", &arguments)?;
        if is_destination_closed {
            market.call::<()>(destination, "close", &NoArguments)?;
        }
        let revoked_waiter = market.start_call(leaked_purse, "wait_for_receipt", &("order",));
        market.run_until_idle();
        let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
        let waiter = market.start_call(purse, "wait_for_receipt", &("order",));
        market.run_until_idle();
        market.crash_all_shards();
        market.make_offer(treasury, agent, treasury, create_terms(20, 10).with_data(&1));
        let receipt: Receipt = market.wait_for_reply(waiter)?;
        market.assert_balance(receipt.purse.unwrap_or(destination), 20);
        match market.wait_for_reply::<Receipt>(revoked_waiter) {
            result if is_destination_closed => assert_error(result, Status::Retired, "revoked"),
            result => assert_eq!(remove_settlement(result?), create_payout_receipt(20)),
        }
        market.assert_no_turn_failed();
    }
    Ok(())
}

#[test]
fn waiting_repeat_through_a_revoked_reference_gets_no_withdrawn_purse() -> Result {
    [false, true].into_iter().try_for_each(revoke_during_repeated_withdrawal)
}

/// `is_registered` means that the account already has a purse on the shard of the new one.
fn revoke_during_repeated_withdrawal(is_registered: bool) -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let partitions = list_partitions(&mut market);
    let partition = find_stoppable_partition(&market, &partitions);
    let leaked_purse: Handle = market.call(ledger.treasury, "withdraw", &(10, 0))?;
    let (remote_shard, arguments) = (partitions[partition].shard(), (7, partition as u32, "wallet"));
    if is_registered {
        market.call::<Handle>(ledger.treasury, "withdraw", &(0, partition as u32))?;
    }
    market.run_until_idle();
    market.cluster().stop_shard(remote_shard);
    let [first_call, repeat] = [(); 2].map(|()| market.start_call(leaked_purse, "withdraw", &arguments));
    market.advance_time(Duration::from_millis(100));
    let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
    market.cluster().start_shard(remote_shard);
    assert_error(market.wait_for_reply::<Handle>(repeat), Status::Retired, "revoked");
    let (first_result, retry) = (market.wait_for_reply(first_call), market.call(purse, "withdraw", &arguments));
    let wallet = if is_registered {
        assert_error(retry, Status::Conflict, "before the source was revoked");
        first_result?
    } else {
        // The first call has waited for the account's registration on that shard, and so has debited nothing.
        assert_error(first_result, Status::Retired, "revoked");
        retry?
    };
    [(wallet, 7), (purse, 3)].into_iter().for_each(|(purse, amount)| market.assert_balance(purse, amount));
    Ok(())
}

#[test]
fn keyed_withdrawal_returns_no_purse_from_before_the_revocation() -> Result {
    let mut market = Market::default();
    let (ledger, home, arguments) = (market.open_ledger(UNITS), market.home, (0, 0, "wallet"));
    let leaked_purse: Handle = market.call(ledger.treasury, "withdraw", &arguments)?;
    let mint: Handle = market.call(home, "revoke_mint", &(ledger.mint,))?;
    let treasury = market.query(mint, "get_treasury");
    let repeat = market.call::<Handle>(treasury, "withdraw", &arguments);
    assert_error(repeat, Status::Conflict, "before the source was revoked");
    for purse in market.recover_purses(home, treasury) {
        market.call::<Handle>(home, "revoke_purse", &(purse,))?;
    }
    assert_error(market.call::<u64>(leaked_purse, "get_id", &NoArguments), Status::Retired, "revoked");
    Ok(())
}

#[test]
fn revoked_spending_facet_can_only_be_closed() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_ledger(UNITS), market.home);
    let facet: Handle = market.call(ledger.treasury, "create_spending_facet", &(5,))?;
    let treasury: Handle = market.call(home, "revoke_purse", &(ledger.treasury,))?;
    assert_error(market.transfer(facet, treasury, 1), Status::Retired, "revoked");
    market.call::<()>(facet, "close", &NoArguments)?;
    assert_eq!(market.call::<Page<Handle>>(home, "recover_purses", &(treasury,))?.entries.len(), 1);
    market.assert_balance(treasury, 1000);
    Ok(())
}

#[test]
fn forwarded_read_of_an_auditor_ends_with_its_revocation() {
    let mut market = Market::new(HarnessOptions { shard_count: 7, ..HarnessOptions::default() });
    let (ledger, home) = (market.open_partitioned_ledger(2, None), market.home);
    let partitions = list_partitions(&mut market);
    let [source, destination]: [Handle; 2] =
        [(); 2].map(|()| market.call(ledger.treasury, "withdraw", &(10, 1)).unwrap());
    market.call::<()>(ledger.mint, "enable_journal", &(1000,)).unwrap();
    let auditor: Handle = market.query(ledger.mint, "get_auditor");
    let [first_shard, second_shard] = [partitions[0].shard(), partitions[1].shard()];
    assert!(![first_shard, second_shard].contains(&market.get_vat_id(home).shard()));
    market.run_until_idle();
    market.cluster().stop_shard(second_shard);
    let read = market.start_call(auditor, "read_journal", &(1,));
    market.advance_time(Duration::from_millis(100));
    market.call::<Handle>(home, "revoke_mint", &(ledger.mint,)).unwrap();
    market.cluster().stop_shard(first_shard);
    market.cluster().start_shard(second_shard);
    market.call::<()>(source, "transfer", &(destination, 1, "later")).unwrap();
    market.cluster().start_shard(first_shard);
    assert_error(market.wait_for_reply::<JournalPage>(read), Status::Retired, "revoked");
}

/// Returns the answer to a `wait_for_receipt` that the code of 0.2.0 has stored, for a payout into a new purse.
fn wait_for_receipt_across_conversion(market: &mut Market, is_source_revoked: bool) -> Result<Receipt> {
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    let [source, destination] = [10, 0].map(|amount| market.open_purse(ledger, amount));
    let arguments = ("order", agent, destination, create_terms(10, 20).with_data(&1));
    market.call::<SubmittedOffer>(source, "submit_offer", &arguments)?;
    market.call::<()>(destination, "close", &NoArguments)?;
    let waiter = market.start_call(source, "wait_for_receipt", &("order",));
    market.run_until_idle();
    convert_ledgers(market);
    if is_source_revoked {
        let home = market.home;
        market.call::<Handle>(home, "revoke_purse", &(source,))?;
    }
    market.make_offer(ledger.treasury, agent, ledger.treasury, create_terms(20, 10).with_data(&1));
    market.wait_for_reply(waiter)
}

#[test]
fn waiter_from_version_0_2_0_gets_its_payout_purse_after_the_conversion() -> Result {
    let mut market = open_released_market(2);
    let receipt = wait_for_receipt_across_conversion(&mut market, false)?;
    market.assert_balance(receipt.purse.expect("the destination is closed"), 20);
    Ok(())
}

#[test]
fn revoked_waiter_from_version_0_2_0_gets_no_purse() {
    let result = wait_for_receipt_across_conversion(&mut open_released_market(2), true);
    assert_error(result, Status::Retired, "revoked");
}
