//! Each scenario has one normal second before its disturbance.

use std::time::Duration;

use kenvat_harness::interface::{Receipt, Terms};
use kenvat_harness::{Handle, Harness};
use kenvat_modules::{HOSTILE, TRADER};

use crate::model::{Fleet, NORMAL_RATES, Stream};

const ATTACK_S: u64 = 2;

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
fn floods_that_together_saturate_the_ledger_get_no_honest_call_refused() {
    let fleet = run_hostile_behaviors(&["ledger_flood", "cheating_agent", "cancel_flood", "shared_deadline"]);
    fleet.assert_nothing_refused();
    fleet.assert_p99_at_most_doubles(Stream::Cold, 1);
}

#[test]
fn eight_colluding_accounts_get_no_honest_call_refused() {
    run_hostile_behavior("ledger_flood", 8).assert_nothing_refused();
}

#[test]
fn flood_of_urgent_calls_slows_only_its_account() {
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
    assert!(fleet.harness.cluster().sum_metric("overloaded_flow_queue_total") > 0, "the flood was never refused");
}

#[test]
fn offers_with_one_deadline_are_refunded_beside_undisturbed_calls() {
    const OFFER_COUNT: u64 = 150_000;
    let mut fleet = Fleet::new();
    let (home, traders) = spawn_hostile_traders(&mut fleet);
    let pairs = Vec::from_iter(traders.into_iter().zip(fleet.spawn_everywhere(home, kenvat_modules::SDK_FIXTURE)));
    let deadline_us = fleet.harness.get_time_us() + OFFER_COUNT * 20 + 1_000_000;
    let terms = Terms::new(0, 1).with_deadline_us(deadline_us);
    let offers = Vec::from_iter((0..OFFER_COUNT).zip(pairs.iter().cycle()).map(|(key, &(trader, agent))| {
        if key % 50 == 49 {
            fleet.harness.advance_time(Duration::from_millis(1));
        }
        fleet.harness.start_call(trader, "make_offer", &(key, agent, 0, 0, &terms))
    }));
    (0..4).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    fleet.finish_run("offers with one deadline");
    fleet.assert_undisturbed();
    for offer in offers {
        let receipt: Receipt = fleet.harness.poll_reply(offer).expect("the refund has arrived").unwrap();
        assert_eq!(receipt.reason.as_deref(), Some("expired"));
    }
}

/// Each ledger passes the offers on without waiting, so together they could fill the channels to the agent's shard.
#[test]
fn offers_through_many_ledgers_to_one_shard_slow_only_their_account() {
    let mut fleet = Fleet::new();
    let home = fleet.harness.create_account("hostile");
    let vats = fleet.spawn_everywhere(home, HOSTILE);
    let agent = vats[fleet.harness.get_vat_id(fleet.ledgers[0]).shard().0 as usize - 1];
    let purses = Vec::from_iter((0..vats.len()).map(|index| fleet.create_purse(home, 1 + index % 20)));
    // The agent is never called, so it declines no offer for its backlog.
    let agent = fleet.harness.attenuate(agent, Some(&["none"]), None).unwrap();
    fleet.run_second(NORMAL_RATES, |_| {});
    for (&vat, purse) in vats.iter().zip(purses) {
        fleet.harness.start_call(vat, "start_behavior", &("cheating_agent", ATTACK_S * 1_000_000, agent, purse));
    }
    (0..ATTACK_S).for_each(|_| fleet.run_second(NORMAL_RATES, |_| {}));
    fleet.finish_run("offers to one shard");
    fleet.assert_undisturbed();
}

#[test]
fn fourfold_burst_at_one_ledger_keeps_its_throughput_and_spares_the_others() {
    const CAPACITY_PER_MS: u64 = 115;
    let mut fleet = Fleet::new();
    let [_, cold_rate, _] = NORMAL_RATES;
    for hot_rate in [50, 4 * CAPACITY_PER_MS, 4 * CAPACITY_PER_MS, 50, 50, 50, 50, 50] {
        fleet.run_second([hot_rate, cold_rate, 0], |_| {});
    }
    fleet.finish_run("fourfold burst");
    // The exact capacity follows the ledger's fuel per transfer, so the peak includes second 3, which drains the backlog.
    let completed_counts = [1, 2, 3].map(|second| fleet.timeline[second][Stream::Hot as usize].completed_count);
    let peak_count = completed_counts.into_iter().max().unwrap();
    assert!(peak_count > 900 * CAPACITY_PER_MS, "{completed_counts:?}");
    assert!(completed_counts[..2].iter().all(|&count| 10 * count > 9 * peak_count), "{completed_counts:?}");
    fleet.assert_p99_at_most_doubles(Stream::Hot, 7);
    fleet.assert_p99_at_most_doubles(Stream::Cold, 1);
    assert!(fleet.timeline.iter().all(|outcomes| outcomes[Stream::Cold as usize].refused_count == 0));
}
