//! Each scenario has one normal second before its disturbance.

use std::time::Duration;

use kenvat_harness::interface::{Data, OfferView, Receipt, Terms};
use kenvat_harness::{Handle, Harness, NoArguments, ShardId, SpawnOptions, create_own_handle};
use kenvat_modules::{HOSTILE, TRADER};

use crate::model::{Fleet, NORMAL_RATES, SHARD_COUNT, Stream};

const ATTACK_S: u64 = 2;
/// The transfers that one thread of the Wasm ledger could run. Purses on their owners' shards have no such limit.
const CAPACITY_PER_MS: u64 = 115;

/// Runs `behavior` of the hostile contract on every shard, for each of `account_count` accounts.
fn run_hostile_behavior(behavior: &str, account_count: usize) -> Fleet {
    run_hostile_behaviors(&vec![behavior; account_count])
}

/// Gives each of `behaviors` an account of its own.
fn run_hostile_behaviors(behaviors: &[&str]) -> Fleet {
    let mut fleet = Fleet::new();
    let attackers = Vec::from_iter((0..behaviors.len()).map(|index| {
        let home = fleet.harness.create_account(&format!("hostile-{index}"));
        (fleet.spawn_everywhere(home, HOSTILE), fleet.create_purse(home, 0))
    }));
    fleet.run_second(NORMAL_RATES, |_| {});
    for ((vats, purse), behavior) in attackers.iter().zip(behaviors) {
        for (vat, peer) in vats.iter().zip(vats.iter().cycle().skip(1)) {
            fleet.harness.start_call(*vat, "start_behavior", &(behavior, ATTACK_S * 1_000_000, peer, purse));
        }
    }
    (0..=ATTACK_S).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    fleet.finish_run(&format!("{behaviors:?}"));
    assert!(fleet.harness.cluster().sum_metric("overloaded_calls_total") > 0, "the flood was never refused");
    fleet
}

/// Returns a trader on every shard. All hold one purse of the popular ledger.
fn spawn_hostile_traders(fleet: &mut Fleet) -> (Handle, Vec<Handle>) {
    let home = fleet.harness.create_account("hostile");
    let (traders, purse) = (fleet.spawn_everywhere(home, TRADER), fleet.create_purse(home, 0));
    traders.iter().for_each(|&trader| fleet.harness.call::<()>(trader, "add_purse", &(0, purse)).unwrap());
    (home, traders)
}

#[test]
fn flood_of_transfers_slows_only_its_account() {
    run_hostile_behavior("ledger_flood", 1).assert_undisturbed();
}

#[test]
fn flood_of_offers_slows_only_its_account() {
    run_hostile_behavior("cheating_agent", 1).assert_undisturbed();
}

#[test]
fn floods_that_only_together_saturate_the_ledger_slow_only_their_accounts() {
    let fleet = run_hostile_behaviors(&["ledger_flood", "cheating_agent", "cancel_flood", "shared_deadline"]);
    fleet.assert_nothing_refused();
    fleet.assert_p99_at_most_doubles(Stream::Cold, 1);
    // In the first second, the windows that need no grant admit 60 ms of work at once.
    fleet.assert_p99_at_most_doubles(Stream::Hot, 2);
}

#[test]
fn eight_colluding_accounts_slow_only_themselves_from_the_start() {
    run_hostile_behavior("ledger_flood", 8).assert_p99_at_most_doubles(Stream::Hot, 1);
}

#[test]
fn eight_colluding_accounts_get_no_honest_call_refused() {
    run_hostile_behavior("ledger_flood", 8).assert_nothing_refused();
}

#[test]
fn flood_of_urgent_calls_is_refused_and_slows_only_its_account() {
    let mut fleet = Fleet::new();
    let (home, traders) = spawn_hostile_traders(&mut fleet);
    let open_session =
        |trader| fleet.harness.export_token(home, trader).and_then(|token| fleet.harness.open_session(token));
    let sessions = Vec::from_iter(traders.into_iter().map(open_session).map(Result::unwrap));
    fleet.run_second(NORMAL_RATES, |_| {});
    let send_cancels = |harness: &mut Harness| {
        sessions.iter().for_each(|&root| _ = harness.start_urgent_call(root, "cancel_offer", &(0, 1)))
    };
    (0..ATTACK_S).for_each(|_| fleet.run_second(NORMAL_RATES, send_cancels));
    fleet.finish_run("cancels of unused keys");
    fleet.assert_undisturbed();
    assert!(fleet.harness.cluster().sum_metric("overloaded_over_rate_total") > 0, "the flood was never refused");
}

/// Lets `account_count` accounts make 150,000 offers at the popular ledger, with one deadline and an agent on every shard.
/// The deadline is about one second into `duration_s`, within which all must be refunded.
fn run_mass_expiry(account_count: usize, duration_s: u64) {
    let mut fleet = Fleet::new();
    let (home, traders) = spawn_hostile_traders(&mut fleet);
    let agents = fleet.spawn_everywhere(home, kenvat_modules::SDK_FIXTURE);
    let mut pairs = Vec::from_iter(traders.into_iter().zip(agents.iter().copied()));
    for index in 1..account_count {
        let home = fleet.harness.create_account(&format!("bidder-{index}"));
        let trader = fleet.spawn_vat(home, TRADER, fleet.harness.get_vat_id(home).shard());
        let purse = fleet.create_purse(home, 0);
        fleet.harness.call::<()>(trader, "add_purse", &(0, purse)).unwrap();
        pairs.extend(agents.iter().map(|&agent| (trader, fleet.harness.share_reference(agent, home).unwrap())));
    }
    // Consecutive offers belong to different accounts.
    let pairs =
        Vec::from_iter((0..agents.len()).flat_map(|offset| pairs[offset..].iter().copied().step_by(agents.len())));
    let title = format!("offers of {account_count} accounts with one deadline");
    for receipt in run_mass_offers(fleet, &pairs, duration_s, &title) {
        assert_eq!(receipt.reason.as_deref(), Some("expired"));
    }
}

/// Makes 150,000 offers from `pairs` of a trader and an agent, checks that they disturb no honest call, and returns their receipts.
fn run_mass_offers(mut fleet: Fleet, pairs: &[(Handle, Handle)], duration_s: u64, title: &str) -> Vec<Receipt> {
    const OFFER_COUNT: u64 = 150_000;
    let deadline_us = fleet.harness.get_time_us() + OFFER_COUNT * 20 + 1_000_000;
    let terms = Terms::new(0, 1).with_deadline_us(deadline_us);
    let offers = Vec::from_iter((0..OFFER_COUNT).zip(pairs.iter().cycle()).map(|(key, &(trader, agent))| {
        if key % 50 == 49 {
            fleet.harness.advance_time(Duration::from_millis(1));
        }
        fleet.harness.start_call(trader, "make_offer", &(key, agent, 0, 0, &terms))
    }));
    (0..duration_s).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    fleet.finish_run(title);
    fleet.assert_undisturbed();
    Vec::from_iter(
        offers.into_iter().map(|offer| fleet.harness.poll_reply(offer).expect("the refund has arrived").unwrap()),
    )
}

#[test]
fn offers_that_their_agents_cannot_handle_are_refunded_beside_undisturbed_calls() {
    let mut fleet = Fleet::new();
    let (_, traders) = spawn_hostile_traders(&mut fleet);
    let pairs = Vec::from_iter(traders.into_iter().map(|trader| (trader, trader)));
    for receipt in run_mass_offers(fleet, &pairs, 4, "offers that their agents cannot handle") {
        assert!(receipt.reason.as_deref().is_some_and(|reason| reason.starts_with("declined")), "{receipt:?}");
    }
}

#[test]
fn offers_with_one_deadline_are_refunded_beside_undisturbed_calls() {
    run_mass_expiry(1, 4);
}

#[test]
fn offers_of_many_accounts_with_one_deadline_are_refunded_beside_undisturbed_calls() {
    run_mass_expiry(100, 6);
}

#[test]
fn deletion_of_vats_with_many_unanswered_calls_slows_only_their_account() {
    let mut fleet = Fleet::new();
    let home = fleet.harness.create_account("hostile");
    let shard = fleet.harness.get_vat_id(fleet.ledgers[0]).shard();
    let callers = Vec::from_iter((0..4).map(|_| fleet.spawn_vat(home, HOSTILE, shard)));
    let mut call_count = 0;
    let controls = Vec::from_iter((1..=SHARD_COUNT).zip(callers.iter().cycle()).map(|(shard, &caller)| {
        let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
        let callee = fleet.harness.spawn_with_options(home, HOSTILE, &NoArguments, options).unwrap();
        for _ in 0..2 {
            call_count += fleet.harness.call::<u64>(caller, "send_calls", &(callee.root, 375)).unwrap();
        }
        callee.control
    }));
    assert_eq!(call_count, 150_000);
    fleet.harness.run_until_idle();
    fleet.run_second(NORMAL_RATES, |_| {});
    controls.into_iter().for_each(|control| _ = fleet.harness.start_call(control, "delete", &NoArguments));
    (0..3).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    fleet.finish_run("deletion of vats with unanswered calls");
    fleet.assert_undisturbed();
}

/// The agents are sessions on every shard, which reject their own account's offers within one second.
#[test]
fn rejection_of_many_offers_slows_only_their_account() {
    const OFFERS_PER_AGENT: usize = 750;
    let mut fleet = Fleet::new();
    let (home, traders) = spawn_hostile_traders(&mut fleet);
    let open_session =
        |trader| fleet.harness.export_token(home, trader).and_then(|token| fleet.harness.open_session(token));
    let sessions = Vec::from_iter(traders.into_iter().map(open_session).map(Result::unwrap));
    let terms = Terms::new(0, 1).with_timeout(Duration::from_secs(60));
    for (key, &trader) in (0..OFFERS_PER_AGENT * sessions.len()).zip(sessions.iter().cycle()) {
        if key % 50 == 49 {
            fleet.harness.advance_time(Duration::from_millis(1));
        }
        fleet.harness.start_call(trader, "make_offer", &(key, create_own_handle(1), 0, 0, &terms));
    }
    fleet.run_second(NORMAL_RATES, |_| {});
    let mut reject_offers = |harness: &mut Harness| {
        for &session in &sessions {
            let Some(message) = harness.poll_message(session) else { continue };
            let (escrow, offer, _): (Handle, OfferView, Data) = message.arguments.decode().unwrap();
            harness.start_call(escrow, "reject", &(offer.id, "unwanted"));
        }
    };
    assert_eq!(fleet.harness.cluster().sum_metric("open_offers"), (OFFERS_PER_AGENT * sessions.len()) as u64);
    (0..4).for_each(|_| fleet.run_second(NORMAL_RATES, &mut reject_offers));
    fleet.finish_run("rejections");
    assert_eq!(fleet.harness.cluster().sum_metric("open_offers"), 0);
    fleet.assert_undisturbed();
}

/// Each ledger passes the offers on without waiting, so together they could fill the channels to the agent's shard.
#[test]
fn offers_through_many_ledgers_to_one_shard_slow_only_their_account() {
    let mut fleet = Fleet::new();
    let home = fleet.harness.create_account("hostile");
    let vats = fleet.spawn_everywhere(home, HOSTILE);
    let shard = fleet.harness.get_vat_id(fleet.ledgers[0]).shard();
    let agent = fleet.spawn_vat(home, kenvat_modules::SDK_FIXTURE, shard);
    let purses = Vec::from_iter((0..vats.len()).map(|index| fleet.create_purse(home, 1 + index % 20)));
    fleet.run_second(NORMAL_RATES, |_| {});
    for (&vat, purse) in vats.iter().zip(purses) {
        fleet.harness.start_call(vat, "start_behavior", &("cheating_agent", ATTACK_S * 1_000_000, agent, purse));
    }
    (0..ATTACK_S).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    let open_count = fleet.harness.cluster().sum_metric("open_offers");
    assert!(open_count > 10_000, "only {open_count} offers wait for their deadline");
    fleet.finish_run("offers to one shard");
    fleet.assert_undisturbed();
}

#[test]
fn fourfold_burst_at_one_ledger_keeps_its_throughput_and_spares_the_others() {
    let mut fleet = Fleet::new();
    let [_, cold_rate, _] = NORMAL_RATES;
    for hot_rate in [50, 4 * CAPACITY_PER_MS, 4 * CAPACITY_PER_MS, 50, 50, 50, 50, 50] {
        fleet.run_second([hot_rate, cold_rate, 0], |_| {});
    }
    fleet.finish_run("fourfold burst");
    // The exact capacity follows the ledger's fuel per transfer, so the peak includes second 3, which drains the backlog.
    let completed_counts = [1, 2, 3].map(|second| fleet.timeline[second][Stream::Hot as usize].completed_count);
    let peak_count = completed_counts.into_iter().max().unwrap();
    assert!(completed_counts[..2].iter().all(|&count| count > 900 * CAPACITY_PER_MS), "{completed_counts:?}");
    assert!(completed_counts[..2].iter().all(|&count| 10 * count > 9 * peak_count), "{completed_counts:?}");
    fleet.assert_p99_at_most_doubles(Stream::Hot, 7);
    fleet.assert_p99_at_most_doubles(Stream::Cold, 1);
    assert!(fleet.timeline.iter().all(|outcomes| outcomes[Stream::Cold as usize].refused_count == 0));
}

/// One burst comes from all accounts, and one from the cancelling account alone.
#[test]
fn cancels_are_admitted_behind_the_backlog_of_a_burst() {
    for rates in [[700, 0, 0], [0, 0, 300]] {
        let mut fleet = Fleet::new();
        let (trader, mut cancels) = (fleet.traders[0], Vec::new());
        let mut send_cancel =
            |harness: &mut Harness| cancels.push(harness.start_urgent_call(trader, "cancel_offer", &(0, 1)));
        (0..2).for_each(|_| fleet.run_second(rates, &mut send_cancel));
        for cancel in cancels {
            assert_eq!(fleet.harness.wait_for_reply::<()>(cancel), Ok(()), "rates {rates:?}");
        }
    }
}
