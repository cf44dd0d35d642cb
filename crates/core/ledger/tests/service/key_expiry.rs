//! Keyed calls that wait beyond the retention of their keys, under outages and steps of the clocks.

use kenvat_interface::{IdempotencyKey, Terms};
use kenvat_protocol::Status;
use kenvat_protocol::message::{ObjectReference, TimeReset};
use kenvat_shard_state::Host;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{AGENT, CallId, Cluster, REFERENCE, SHARD_COUNT, Shard, get_caller, place_on};
use crate::order::get_seeds;

const SECOND_US: u64 = 1_000_000;
const RETENTION_US: u64 = 60 * SECOND_US;
const METHODS: [&str; 5] = ["transfer", "withdraw", "submit_offer", "issue", "redeem"];

struct Shop {
    cluster: Cluster,
    mint: ObjectReference,
    source: ObjectReference,
    destination: ObjectReference,
}

impl Shop {
    fn new(source_shard: u32, destination_shard: u32) -> Self {
        let mut cluster = Cluster::new();
        cluster.advance_time(100_000 * SECOND_US);
        let mint = cluster.create_ledger(false);
        let [source, destination] = [source_shard, destination_shard].map(|shard| cluster.open_purse(&mint, shard, 10));
        Self { cluster, mint, source, destination }
    }

    /// Each method changes the balance of the source by 1.
    fn start_payment(&mut self, shard: u32, method: &'static str, text: &str) -> CallId {
        let Self { cluster, mint, source, destination } = self;
        let (caller, key, no_text) =
            (get_caller(shard), IdempotencyKey { text, retention_us: RETENTION_US }, None::<&str>);
        let terms = Terms { timeout_us: Some(1), ..Terms::new(1, 0) };
        match method {
            "transfer" => cluster.start_call(caller, source, method, &(REFERENCE, 1, no_text, key), &[destination]),
            "withdraw" => cluster.start_call(caller, source, method, &(1, place_on(2), key), &[]),
            "issue" => cluster.start_call(caller, mint, method, &(REFERENCE, 1, no_text, key), &[source]),
            "redeem" => cluster.start_call(caller, mint, method, &(REFERENCE, 1, key), &[source]),
            _ => cluster.start_call(caller, source, method, &(key, REFERENCE, REFERENCE, terms), &[&AGENT, source]),
        }
    }

    fn pay(&mut self, shard: u32, method: &'static str, text: &str) -> Status {
        let call = self.start_payment(shard, method, text);
        self.cluster.run_until_idle();
        self.cluster.replies[&call].status
    }

    /// Steps all clocks. A shard's time does not follow them back.
    fn step_clocks(&mut self, step_us: i64) {
        for Shard { host, .. } in &mut self.cluster.shards {
            let cluster_time_us = host.get_cluster_time_us().strict_add_signed(step_us);
            host.time.time_us = host.time.time_us.max(cluster_time_us);
            host.time_lead_us = host.time.time_us - cluster_time_us;
        }
    }

    /// The shards after `shard_count` are added later.
    fn reset_time(&mut self, shard_count: u32) {
        for (shard, Shard { host, .. }) in (1..).zip(&mut self.cluster.shards) {
            let reset = TimeReset { generation: 1, shard_count, previous_time_us: host.time.time_us };
            host.time.resets = (shard <= shard_count).then(|| [reset].into());
            host.time.time_us -= std::mem::take(&mut host.time_lead_us);
            host.time.origin.generation = u32::from(shard <= shard_count);
        }
    }
}

#[test]
fn calls_within_the_retention_take_effect_once_after_any_wait() {
    for seed in get_seeds(1500) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut shop = Shop::new(random.random_range(1..=SHARD_COUNT), random.random_range(1..=SHARD_COUNT));
        let method = METHODS[seed as usize % METHODS.len()];
        // The calls that wait before their entries, each with its shard and its time.
        let (mut delayed_calls, mut elapsed_us, mut offer_count) = (Vec::new(), 0, 0);
        for _ in 0..40 {
            let (shard, cluster) = (random.random_range(1..=SHARD_COUNT), &mut shop.cluster);
            match random.random_range(0..12) {
                0..3 if elapsed_us >= RETENTION_US => {}
                0 => delayed_calls.push((shard, cluster.shards[0].host.get_time_us())),
                1 | 2 => _ = shop.start_payment(shard, method, "order"),
                3 | 4 => _ = cluster.stopped_shards.insert(shard),
                5 if cluster.stopped_shards.remove(&shard) => cluster.fail_over(shard),
                6 if seed % 2 == 0 => {
                    shop.step_clocks([-3600, -70, -20, 20, 3600][random.random_range(0..5)] * 1_000_000)
                }
                7 => (0..random.random_range(0..4)).for_each(|_| _ = cluster.run_random_event(random, |_| true)),
                8 if !cluster.offers.is_empty() => {
                    offer_count += 1;
                    cluster.refund_offer(0);
                }
                9 | 10 => {
                    let duration_us = random.random_range(0..30 * SECOND_US);
                    cluster.advance_time(duration_us);
                    elapsed_us += duration_us;
                    // The steady time omits an outage of all replicas.
                    for &shard in cluster.stopped_shards.iter().filter(|_| seed % 3 == 0) {
                        cluster.shards[shard as usize - 1].host.steady_time_us -= duration_us;
                    }
                }
                _ => {}
            }
        }
        shop.cluster.stopped_shards.clear();
        for (shard, time_us) in delayed_calls {
            shop.cluster.stamp_us = Some(time_us);
            shop.start_payment(shard, method, "order");
        }
        shop.cluster.run_until_idle();
        shop.cluster.assert_nothing_waits();
        let effect_count = offer_count + shop.cluster.get_balance(&shop.source).abs_diff(10);
        assert!(effect_count <= 1, "seed {seed}: `{method}` has taken effect {effect_count} times");
    }
}

#[test]
fn repeat_that_has_waited_for_a_new_leader_gets_the_first_outcome() {
    let mut shop = Shop::new(2, 1);
    shop.pay(1, "transfer", "order");
    shop.cluster.stopped_shards.insert(2);
    let repeat = shop.start_payment(1, "transfer", "order");
    shop.cluster.advance_time(2 * RETENTION_US);
    shop.cluster.fail_over(2);
    let Shard { service, host } = &mut shop.cluster.shards[1];
    service.run_step(1_000_000, host).unwrap();
    shop.cluster.stopped_shards.clear();
    shop.cluster.run_until_idle();
    assert_eq!((shop.cluster.get_status(repeat), shop.cluster.get_balance(&shop.source)), (Some(Status::Ok), 9));
}

#[test]
fn call_is_refused_only_after_a_long_wait_during_which_a_key_has_expired() {
    for (has_other_key, wait_s, expected_status) in
        [(false, 1000, Status::Ok), (true, 5, Status::Ok), (true, 10, Status::Overloaded)]
    {
        let mut shop = Shop::new(2, 2);
        if has_other_key {
            shop.pay(1, "transfer", "other");
        }
        shop.cluster.advance_time(RETENTION_US + 6 * SECOND_US);
        shop.cluster.stopped_shards.insert(1);
        let call = shop.start_payment(1, "transfer", "order");
        shop.cluster.advance_time(wait_s * SECOND_US);
        shop.cluster.stopped_shards.clear();
        shop.cluster.run_until_idle();
        assert_eq!(shop.cluster.get_status(call), Some(expected_status), "after {wait_s} s");
        assert_eq!(shop.pay(1, "transfer", "order"), Status::Ok);
    }
}

#[test]
fn new_keys_work_while_their_shard_is_ahead_and_after_its_reset() {
    let mut shop = Shop::new(2, 2);
    shop.step_clocks(3_600_000_000);
    shop.pay(1, "transfer", "old");
    shop.cluster.advance_time(2 * RETENTION_US);
    shop.step_clocks(-3_600_000_000);
    assert_eq!([(2, "local"), (3, "remote")].map(|(shard, key)| shop.pay(shard, "transfer", key)), [Status::Ok; 2]);
    // This entry has been idle while the clocks were ahead.
    let host = &mut shop.cluster.shards[0].host;
    host.time.time_us -= std::mem::take(&mut host.time_lead_us);
    assert_eq!(["a", "a"].map(|key| shop.pay(1, "transfer", key)), [Status::Overloaded, Status::Ok]);
    shop.cluster.advance_time(2 * RETENTION_US);
    assert_eq!(shop.pay(1, "transfer", "b"), Status::Ok);
    shop.reset_time(3);
    assert_eq!(shop.pay(3, "transfer", "c"), Status::Ok);
    shop.cluster.advance_time(2 * RETENTION_US);
    assert_eq!(shop.pay(4, "transfer", "from an added shard"), Status::Ok);
}

#[test]
fn new_keys_work_from_a_shard_that_was_added_after_a_reset() {
    let mut shop = Shop::new(2, 2);
    shop.cluster.shards[1].host.time.origin.generation = 1;
    shop.pay(2, "transfer", "old");
    shop.cluster.advance_time(2 * RETENTION_US);
    assert_eq!(shop.pay(1, "transfer", "new"), Status::Ok);
}

#[test]
fn repeat_that_waits_through_the_first_reset_of_an_added_shard_is_refused() {
    let mut shop = Shop::new(2, 2);
    shop.cluster.shards[0].host.time.origin.generation = 1;
    shop.pay(2, "transfer", "order");
    shop.cluster.stopped_shards.insert(1);
    let call = shop.start_payment(1, "transfer", "order");
    shop.cluster.advance_time(2 * RETENTION_US);
    shop.cluster.shards.iter_mut().for_each(|shard| shard.host.time.origin.generation = 2);
    shop.cluster.stopped_shards.clear();
    shop.cluster.run_until_idle();
    assert_eq!(shop.cluster.get_status(call), Some(Status::Overloaded));
}

/// Returns the status of a repeat that is made while the clocks are ahead. The key's shard is down until they are back.
fn repeat_during_an_unnoticed_step(has_new_leader: bool) -> Option<Status> {
    let mut shop = Shop::new(2, 2);
    shop.pay(1, "transfer", "order");
    shop.cluster.stopped_shards.insert(2);
    shop.cluster.shards[0].host.time.time_us += 100 * SECOND_US;
    if has_new_leader {
        shop.cluster.fail_over(1);
    }
    let repeat = shop.start_payment(1, "transfer", "order");
    shop.cluster.shards[0].host.time_lead_us = 100 * SECOND_US;
    shop.cluster.stopped_shards = [1].into();
    shop.cluster.fail_over(2);
    (0..101).for_each(|_| shop.cluster.advance_time(SECOND_US));
    shop.cluster.stopped_shards.clear();
    shop.cluster.run_until_idle();
    shop.cluster.get_status(repeat)
}

#[test]
fn repeat_is_not_dated_by_a_step_of_the_clocks_that_its_key_shard_has_missed() {
    assert_eq!(repeat_during_an_unnoticed_step(false), Some(Status::Overloaded));
}

/// See `journal/key-expiry.md`.
#[test]
#[should_panic(expected = "the repeat has paid again")]
fn known_issue_repeat_is_not_dated_by_a_step_of_the_clocks_that_both_leaders_have_missed() {
    assert_eq!(repeat_during_an_unnoticed_step(true), Some(Status::Overloaded), "the repeat has paid again");
}
