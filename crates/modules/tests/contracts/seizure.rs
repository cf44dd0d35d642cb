//! The freeze of one purse, and seizures.

use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions};
use kenvat_interface::{
    Amount, EntryKind, Handle, LedgerInfo, LedgerOptions, NoArguments, Page, Placement, PurseId, PurseInfo, Result,
    Status, Supply,
};
use kenvat_protocol::ShardId;

use crate::history::read_statement;
use crate::market::{
    FIXTURE, ITEMS, Ledger, Market, TEST_AGENT, UNITS, assert_error, create_refund_receipt, create_terms,
};
use crate::policy::answer_request;

fn open_seizable_ledger(market: &mut Market, supply: Supply, policy: Option<Handle>) -> Ledger {
    market.open_ledger_with_options(&LedgerOptions {
        policy,
        is_seizable: Some(true),
        ..LedgerOptions::new("test", supply)
    })
}

/// Returns a purse of the account of `home` on the shard with `shard_index`, and its id.
fn open_user_purse(
    market: &mut Market,
    ledger: Ledger,
    home: Handle,
    amount: impl Into<Amount>,
    shard_index: u64,
) -> (Handle, PurseId) {
    let treasury = market.share_reference(ledger.treasury, home).unwrap();
    let purse = market.call(treasury, "withdraw", &(amount.into(), Placement::<Handle>::Spread(shard_index))).unwrap();
    (purse, market.query(purse, "get_id"))
}

fn seize(
    market: &mut Market,
    ledger: Ledger,
    purse_id: PurseId,
    amount: impl Into<Amount>,
    key: Option<&str>,
) -> Result {
    market.call(ledger.mint, "seize", &(purse_id, amount.into(), "chargeback", key))
}

fn set_frozen(market: &mut Market, ledger: Ledger, purse_id: PurseId, is_frozen: bool) -> Result {
    market.call(ledger.mint, "set_purse_frozen", &(purse_id, is_frozen))
}

#[test]
fn frozen_purse_receives_and_loses_only_what_is_seized_under_faults() -> Result {
    for seed in 0..12 {
        let mut market = Market::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let (ledger, bob) = (open_seizable_ledger(&mut market, UNITS, None), market.create_account("bob"));
        market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
        let (purse, id) = open_user_purse(&mut market, ledger, bob, 100, seed);
        let (other, _) = open_user_purse(&mut market, ledger, bob, 10, seed / 3);
        let (facet, public_facet) =
            (market.call(purse, "create_spending_facet", &(50,))?, market.query(purse, "get_ledger"));
        assert_eq!(market.query::<LedgerInfo>(public_facet, "get_info").is_seizable, Some(true));

        set_frozen(&mut market, ledger, id, true)?;
        let offer = market.make_offer(purse, TEST_AGENT, other, create_terms(1, 1));
        for result in [
            market.wait_for_receipt(offer).map(drop),
            market.transfer(facet, other, 1),
            market.call(other, "deposit", &(purse, 1)),
            market.call(purse, "transfer", &(other, 1, (), "payment")),
            market.call::<Handle>(purse, "withdraw", &(1,)).map(drop),
            market.call(purse, "close", &NoArguments),
        ] {
            assert_error(result, Status::Forbidden, "the issuer has frozen the purse");
        }
        market.transfer(other, purse, 10)?;
        for key in [Some("case-1"), Some("case-1"), None] {
            seize(&mut market, ledger, id, 30, key)?;
        }
        assert_error(seize(&mut market, ledger, id, 31, Some("case-1")), Status::Conflict, "case-1");
        assert_error(seize(&mut market, ledger, id, 51, Some("case-2")), Status::InvalidArgument, "50");
        market.assert_balance(ledger.treasury, 950);

        set_frozen(&mut market, ledger, id, false)?;
        // The freeze has not used the key.
        market.call::<()>(purse, "transfer", &(other, 1, (), "payment"))?;
        let statement = read_statement(&mut market, purse).0;
        let debits = statement.iter().filter(|entry| entry.kind == EntryKind::Debit);
        let debits = Vec::from_iter(debits.map(|entry| (entry.balance, entry.is_seizure, entry.memo.as_deref())));
        let seizures = [80, 50].map(|balance| (Some(balance), Some(true), Some("chargeback")));
        assert_eq!(debits, [seizures[0], seizures[1], (Some(49), None, None)]);
        let statement = read_statement(&mut market, ledger.treasury).0;
        let credits = statement.iter().filter(|entry| entry.is_seizure.is_some());
        assert_eq!(Vec::from_iter(credits.map(|entry| entry.key.as_deref())), [Some("case-1"), None]);
        market.audit_ledger(ledger);
    }
    Ok(())
}

#[test]
fn pipelined_seizures_race_the_transfers_of_the_holder() -> Result {
    for seed in 0..24 {
        let mut market = Market::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let (ledger, bob) = (open_seizable_ledger(&mut market, UNITS, None), market.create_account("bob"));
        let [(purse, id), (other, _)] =
            [(20, seed), (0, seed / 3)].map(|(amount, index)| open_user_purse(&mut market, ledger, bob, amount, index));
        let (mut transfers, mut seizures) = (Vec::new(), Vec::new());
        for index in 0..20 {
            transfers.push(market.start_call(purse, "transfer", &(other, 1)));
            if index == 5 {
                market.start_call(ledger.mint, "set_purse_frozen", &(id, true));
            }
            if index >= 5 {
                let key = (index % 2 == 0).then(|| index.to_string());
                seizures.push(market.start_call(ledger.mint, "seize", &(id, 1, (), key)));
            }
            market.advance_time(Duration::from_micros(100 * seed));
        }
        // Each caller's calls keep their order, so its successes come first.
        let [paid_count, seized_count] = [transfers, seizures].map(|calls| {
            let results = Vec::from_iter(calls.into_iter().map(|call| market.wait_for_reply::<()>(call).is_err()));
            assert!(results.is_sorted(), "seed {seed}: {results:?}");
            results.iter().filter(|&&is_error| !is_error).count() as u64
        });
        assert_eq!(seized_count, (20 - paid_count).min(15), "seed {seed}");
        market.assert_balance(other, paid_count);
        market.assert_balance(ledger.treasury, 980 + seized_count);
        market.audit_ledger(ledger);
    }
    Ok(())
}

#[test]
fn only_the_current_mint_of_a_seizable_ledger_has_the_authority() -> Result {
    for shard_index in 0..3 {
        let mut market = Market::default();
        let (ordinary, seizable) = (market.open_ledger(UNITS), open_seizable_ledger(&mut market, UNITS, None));
        let (home, bob) = (market.home, market.create_account("bob"));
        let [(_, ordinary_id), (purse, id)] =
            [ordinary, seizable].map(|ledger| open_user_purse(&mut market, ledger, bob, 100, shard_index));
        market.call::<()>(seizable.mint, "enable_journal", &(1000,))?;
        assert_eq!(market.query::<LedgerInfo>(ordinary.public_facet, "get_info").is_seizable, None);
        let facet: Handle = market.call(purse, "create_spending_facet", &(1,))?;
        let mint = market.call(home, "revoke_mint", &(seizable.mint,))?;
        let current = Ledger { mint, ..seizable };
        for (ledger, purse_id, status, text) in [
            (ordinary, ordinary_id, Status::Forbidden, "not created with `is_seizable`"),
            (seizable, id, Status::Retired, "revoked"),
            (Ledger { mint: seizable.public_facet, ..seizable }, id, Status::UnknownMethod, ""),
            (current, ordinary_id, Status::InvalidArgument, "unknown or closed"),
            // The row of the spending facet, another generation, and the other shards.
            (current, id + 1, Status::InvalidArgument, "unknown or closed"),
            (current, id + (1 << 25), Status::InvalidArgument, "unknown or closed"),
            (current, id & !(3 << 39) | ((shard_index + 1) % 3) << 39, Status::InvalidArgument, "unknown or closed"),
            (current, id + (100 << 39), Status::InvalidArgument, "does not exist"),
            (current, id + (1 << 53), Status::InvalidArgument, "no purse of a seizable ledger"),
            (current, 0, Status::InvalidArgument, "is the treasury"),
        ] {
            assert_error(set_frozen(&mut market, ledger, purse_id, true), status, text);
            assert_error(seize(&mut market, ledger, purse_id, 1, None), status, text);
            assert_error(seize(&mut market, ledger, purse_id, 1, Some("case")), status, text);
        }
        assert_error(seize(&mut market, current, id, [1], None), Status::InvalidArgument, "");
        assert_error(market.call::<()>(mint, "seize", &(id, 1, "x".repeat(257))), Status::LimitExceeded, "`memo`");
        assert_eq!(read_statement(&mut market, purse).0, []);
        market.transfer(facet, purse, 1)?;
        seize(&mut market, current, id, 100, Some("case"))?;
    }
    Ok(())
}

#[test]
fn seizure_needs_no_policy_reference_or_enabled_account_but_stops_at_a_frozen_ledger() -> Result {
    let mut market = Market::default();
    let (policy, bob, administration) =
        (market.spawn_fixture().root, market.create_account("bob"), market.administration());
    let ledger = open_seizable_ledger(&mut market, ITEMS, Some(policy));
    let treasury = market.share_reference(ledger.treasury, bob)?;
    let withdrawal = market.start_call(treasury, "withdraw", &([1, 2, 3], Placement::<Handle>::Spread(2)));
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(withdrawal)?;
    let id = market.query(purse, "get_id");
    // It waits for the policy across the freeze.
    let transfer = market.start_call(purse, "transfer", &(treasury, [3]));
    market.run_until_idle();
    set_frozen(&mut market, ledger, id, true)?;
    seize(&mut market, ledger, id, [1], None)?;
    answer_request(&mut market, policy, 1, None);
    assert_error(market.wait_for_reply::<()>(transfer), Status::Forbidden, "frozen the purse");

    let purse: Handle = market.call(bob, "revoke_purse", &(purse,))?;
    assert_error(market.call::<()>(purse, "close", &NoArguments), Status::Forbidden, "frozen the purse");
    market.call::<kenvat_interface::Data>(administration, "set_account_disabled", &("bob", true))?;
    seize(&mut market, ledger, id, [2], None)?;
    market.call::<()>(ledger.mint, "set_frozen", &(true,))?;
    assert_error(seize(&mut market, ledger, id, [3], Some("case")), Status::Forbidden, "frozen the ledger");
    market.call::<()>(ledger.mint, "set_frozen", &(false,))?;
    seize(&mut market, ledger, id, [3], Some("case"))?;
    market.audit_ledger(ledger);
    Ok(())
}

#[test]
fn waiting_freeze_fails_after_the_revocation_of_its_mint() -> Result {
    for (shard_index, is_deleted) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
        let mut market = Market::default();
        let [thief, operator] = ["thief", "operator"].map(|name| market.create_account(name));
        let policy = market.spawn(operator, FIXTURE, &(0,))?.root;
        let home = market.home;
        let shared_policy = market.share_reference(policy, home)?;
        let ledger = open_seizable_ledger(&mut market, UNITS, Some(shared_policy));
        let (mint, treasury) =
            (market.share_reference(ledger.mint, thief)?, market.share_reference(ledger.treasury, thief)?);
        let withdrawal = market.start_call(treasury, "withdraw", &(100, Placement::<Handle>::Spread(shard_index)));
        answer_request(&mut market, policy, 0, None);
        let purse: Handle = market.wait_for_reply(withdrawal)?;
        let id = market.query(purse, "get_id");
        // The thief's call that lifts the freeze waits behind its own transfer, and so for the policy.
        let transfer = market.start_call(purse, "transfer", &(purse, 1));
        let unfreeze = market.start_call(mint, "set_purse_frozen", &(id, false));
        market.run_until_idle();
        set_frozen(&mut market, ledger, id, true)?;
        let administration = market.administration();
        match is_deleted {
            true => market.call(administration, "delete_account", &("alice", "operator"))?,
            false => market.call::<Handle>(home, "revoke_mint", &(ledger.mint,)).map(drop)?,
        }
        answer_request(&mut market, policy, 1, None);
        assert_error(market.wait_for_reply::<()>(transfer), Status::Forbidden, "frozen the purse");
        assert_error(market.wait_for_reply::<()>(unfreeze), Status::Retired, "revoked");
        assert_error(market.call::<()>(purse, "close", &NoArguments), Status::Forbidden, "frozen the purse");
    }
    Ok(())
}

/// A seizable ledger whose mint a thief holds. The owner, the thief, the mint and the purse each have a shard of their own.
struct Theft {
    market: Market,
    ledger: Ledger,
    stolen_mint: Handle,
    purse: Handle,
    purse_id: PurseId,
    thief_shard: ShardId,
    mint_shard: ShardId,
    purse_shard: ShardId,
}

impl Theft {
    fn new() -> Result<Self> {
        let mut market = Market::new(HarnessOptions { shard_count: 5, ..HarnessOptions::default() });
        let (home, thief) = (market.home, market.create_account("thief"));
        let used_shards = [home, thief].map(|object| market.get_vat_id(object).shard());
        let (ledger, mint_shard) = loop {
            let ledger = open_seizable_ledger(&mut market, UNITS, None);
            let shard = market.get_vat_id(ledger.mint).shard();
            if !used_shards.contains(&shard) {
                break (ledger, shard);
            }
        };
        let is_unused = |shard: &_| !used_shards.contains(shard) && *shard != mint_shard;
        let purse_shard = market.cluster().shard_ids().filter(is_unused).last().unwrap();
        let (purse, purse_id) = open_user_purse(&mut market, ledger, home, 100, u64::from(purse_shard.0) - 1);
        let stolen_mint = market.share_reference(ledger.mint, thief)?;
        Ok(Self { market, ledger, stolen_mint, purse, purse_id, thief_shard: used_shards[1], mint_shard, purse_shard })
    }
}

#[test]
fn freeze_in_flight_of_a_revoked_mint_fails_even_if_it_reaches_the_purse_before_the_revocation() -> Result {
    for is_freeze_first in [true, false] {
        let Theft { mut market, ledger, stolen_mint, purse, purse_id, thief_shard, mint_shard, purse_shard } =
            Theft::new()?;
        let home = market.home;
        market.cluster().stop_shard(purse_shard);
        let freeze = market.start_call(stolen_mint, "set_purse_frozen", &(purse_id, true));
        market.advance_time(Duration::from_secs(1));
        market.call::<Handle>(home, "revoke_mint", &(ledger.mint,))?;
        let delayed_shard = if is_freeze_first { mint_shard } else { thief_shard };
        market.cluster().stop_shard(delayed_shard);
        market.cluster().start_shard(purse_shard);
        market.advance_time(Duration::from_secs(1));
        market.cluster().start_shard(delayed_shard);
        assert_error(market.wait_for_reply::<()>(freeze), Status::Retired, "revoked");
        assert_error(market.call::<()>(stolen_mint, "set_purse_frozen", &(purse_id, true)), Status::Retired, "revoked");
        market.transfer(purse, purse, 1)?;
    }
    Ok(())
}

#[test]
fn delayed_call_of_a_revoked_mint_undoes_no_freeze_of_its_successor() -> Result {
    let Theft { mut market, ledger, stolen_mint, purse, purse_id: id, thief_shard, mint_shard, purse_shard } =
        Theft::new()?;
    let home = market.home;
    market.cluster().stop_shard(purse_shard);
    let unfreeze = market.start_call(stolen_mint, "set_purse_frozen", &(id, false));
    market.advance_time(Duration::from_secs(1));
    let mint: Handle = market.call(home, "revoke_mint", &(ledger.mint,))?;
    let freeze = market.start_call(mint, "set_purse_frozen", &(id, true));
    market.advance_time(Duration::from_secs(1));
    // The purse's shard gets the freeze first, then the thief's call, and the new settings last.
    [thief_shard, mint_shard].into_iter().for_each(|shard| market.cluster().stop_shard(shard));
    for shard in [purse_shard, thief_shard, mint_shard] {
        market.cluster().start_shard(shard);
        market.advance_time(Duration::from_secs(1));
    }
    market.wait_for_reply::<()>(freeze)?;
    assert_error(market.wait_for_reply::<()>(unfreeze), Status::Retired, "revoked");
    assert_error(market.transfer(purse, purse, 1), Status::Forbidden, "frozen the purse");
    Ok(())
}

#[test]
fn no_transfer_from_a_purse_is_credited_after_the_answer_to_its_freeze() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 5, ..HarnessOptions::default() });
    let (ledger, bob) = (open_seizable_ledger(&mut market, UNITS, None), market.create_account("bob"));
    let used_shards = [market.home, bob, ledger.mint].map(|object| market.get_vat_id(object).shard());
    let shard = market.cluster().shard_ids().filter(|shard| !used_shards.contains(shard)).last().unwrap();
    let [(purse, id), (payee, _)] = [(100, used_shards[1]), (0, shard)]
        .map(|(amount, shard)| open_user_purse(&mut market, ledger, bob, amount, u64::from(shard.0) - 1));
    let home = market.home;
    let other_session = market.share_reference(purse, home)?;
    market.cluster().stop_shard(shard);
    let transfer = market.start_call(purse, "transfer", &(payee, 10));
    market.advance_time(Duration::from_secs(1));
    let freeze = market.start_call(ledger.mint, "set_purse_frozen", &(id, true));
    market.advance_time(Duration::from_secs(1));
    assert!(market.poll_reply::<()>(freeze).is_none(), "the transfer has not been credited");

    // The purse pays nothing while its freeze waits.
    let later_transfer = market.start_call(other_session, "transfer", &(ledger.treasury, 1));
    market.advance_time(Duration::from_secs(1));
    market.cluster().crash_shard(used_shards[1]);
    market.advance_time(Duration::from_secs(1));
    market.cluster().start_shard(shard);
    market.wait_for_reply::<()>(freeze)?;
    market.wait_for_reply::<()>(transfer)?;
    assert_error(market.wait_for_reply::<()>(later_transfer), Status::Forbidden, "frozen the purse");
    market.assert_balance(purse, 90);
    Ok(())
}

#[test]
fn refund_of_an_open_offer_returns_to_the_frozen_purse() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (open_seizable_ledger(&mut market, UNITS, None), market.home);
    let (purse, id) = open_user_purse(&mut market, ledger, home, 100, 1);
    let offer = market.open_offer(purse, purse, create_terms(70, 1).forbid_cancel());
    set_frozen(&mut market, ledger, id, true)?;
    assert_error(seize(&mut market, ledger, id, 100, None), Status::InvalidArgument, "30");
    let inspection = market.get_escrow_inspection(home);
    market.call::<bool>(inspection, "refund_offer", &(offer.view.id,))?;
    assert_eq!(
        market.wait_for_receipt(offer.made)?,
        create_refund_receipt(70, "declined: the operator refunded the offer")
    );
    seize(&mut market, ledger, id, 100, None)
}

#[test]
fn freeze_and_keys_survive_a_restore() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (open_seizable_ledger(&mut market, UNITS, None), market.home);
    let ((_, id), ledger_id) = (open_user_purse(&mut market, ledger, home, 100, 1), market.get_vat_id(ledger.mint).0);
    set_frozen(&mut market, ledger, id, true)?;
    seize(&mut market, ledger, id, 30, Some("case"))?;
    market.restore_all_shards();
    let home = market.home;
    let ledger = Ledger { mint: market.call(home, "recover_mint", &(ledger_id,))?, ..ledger };
    seize(&mut market, ledger, id, 30, Some("case"))?;
    let auditor = market.query(ledger.mint, "get_auditor");
    let page: Page<PurseInfo> = market.call(auditor, "list_purses", &(0,))?;
    let purses = Vec::from_iter(page.entries.iter().map(|purse| (purse.balance, purse.is_frozen)));
    assert_eq!(purses, [(Some(930), None), (Some(70), Some(true))]);
    Ok(())
}
