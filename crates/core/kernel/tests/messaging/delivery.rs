//! Exactly-once, ordered delivery between vats, and the output gate.

use std::time::Duration;

use kenvat_harness::{Faults, Harness, HarnessOptions, ShardId, create_own_handle};

use crate::support::{Counts, get_counts, measure_settled_state, spawn_checker};

#[test]
fn numbered_messages_arrive_once_and_in_order_despite_faults() {
    for seed in 0..30 {
        let mut harness = Harness::new(HarnessOptions { seed, faults: Faults::FREQUENT, ..HarnessOptions::default() });
        let home = harness.create_account("alice");
        let checkers = [1, 1, 2, 3].map(|shard| spawn_checker(&mut harness, home, shard).root);
        for round in 0..5 {
            for stream in 0..16 {
                let arguments = (checkers[stream % 4], stream, 20, round * 300);
                harness.start_call(checkers[stream / 4], "send_messages", &arguments);
            }
            harness.advance_time(Duration::from_millis(round * round * seed * 5));
        }
        harness.cluster().set_faults(Faults::default());
        harness.run_until_idle();
        for checker in checkers {
            let expected_counts = Counts { sent_count: 400, received_count: 400, violation_count: 0 };
            assert_eq!(get_counts(&mut harness, checker), expected_counts, "seed {seed}");
        }
        assert!(harness.cluster().get_statuses().all(|status| status.alarms.is_empty()));
    }
}

#[test]
fn client_receives_messages_once_and_in_order_despite_faults() {
    let mut harness = Harness::new(HarnessOptions { faults: Faults::FREQUENT, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    for shard in 1..=3 {
        let checker = spawn_checker(&mut harness, home, shard).root;
        for expected_number in 0..100 {
            if expected_number % 5 == 0 {
                harness.start_call(checker, "send_messages", &(create_own_handle(1), shard, 5));
            }
            let (stream, number, _): (u32, u64, kenvat_harness::interface::ByteString) =
                harness.wait_for_message(home).arguments.decode().unwrap();
            assert_eq!((stream, number), (shard, expected_number));
        }
    }
    assert!(harness.cluster().restart_count() > 10);
}

#[test]
fn no_vat_sees_an_uncommitted_turn_even_on_the_same_shard() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let shard = harness.get_vat_id(home).shard();
    let [sender, local_receiver, remote_receiver] =
        [shard.0, shard.0, 1].map(|id| spawn_checker(&mut harness, home, id).root);
    harness.run_until_idle();
    let turn_count = harness.cluster().sum_metric("turns_total");

    harness.cluster().set_commits_paused(shard, true);
    let calls = [(local_receiver, 1), (remote_receiver, 2)]
        .map(|(receiver, stream)| harness.start_call(sender, "send_messages", &(receiver, stream, 1)));
    harness.advance_time(Duration::from_secs(10));
    assert_eq!(harness.cluster().sum_metric("turns_total"), turn_count + 2, "only the sender has run ahead");
    assert_eq!(calls.map(|call| harness.poll_reply::<u64>(call)), [None, None]);

    harness.cluster().crash_shard(shard);
    harness.cluster().set_commits_paused(shard, false);
    harness.run_until_idle();
    for receiver in [local_receiver, remote_receiver] {
        assert_eq!(get_counts(&mut harness, receiver), Counts { sent_count: 0, received_count: 1, violation_count: 0 });
    }
}

#[test]
fn backlog_for_a_stopped_shard_blocks_no_other_and_leaves_no_state() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let [sender, neighbor, receiver] = [1, 2, 3].map(|shard| spawn_checker(&mut harness, home, shard).root);
    assert_eq!(harness.call(sender, "send_messages", &(receiver, 1, 1)), Ok(1));
    let (expected_record_count, _) = measure_settled_state(&mut harness);

    harness.cluster().stop_shard(ShardId(3));
    for _ in 0..400 {
        assert_eq!(harness.call(sender, "send_messages", &(receiver, 1, 500, 100)), Ok(500));
        assert_eq!(harness.call(sender, "send_messages", &(neighbor, 2, 1)), Ok(1));
        assert!(harness.cluster().sum_metric("outbox_resident_bytes") < 5 << 20);
    }
    assert_eq!(get_counts(&mut harness, neighbor).received_count, 400);
    harness.cluster().start_shard(ShardId(3));
    for shard in [3, 1, 3] {
        harness.advance_time(Duration::from_millis(6));
        assert!(harness.cluster().sum_metric("waiting_bytes") > 0);
        harness.cluster().crash_shard(ShardId(shard));
    }
    harness.run_until_idle();
    assert_eq!(
        get_counts(&mut harness, receiver),
        Counts { sent_count: 0, received_count: 200_001, violation_count: 0 }
    );
    assert_eq!(measure_settled_state(&mut harness).0, expected_record_count);
}

#[test]
fn calls_to_a_stopped_shard_are_refused_at_the_size_limit_and_the_accepted_ones_arrive() {
    const MAX_WAITING_BYTES: u64 = 4 << 20;
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = MAX_WAITING_BYTES;
    let mut harness = Harness::new(options);
    let home = harness.create_account("alice");
    let [sender, receiver] = [1, 3].map(|shard| spawn_checker(&mut harness, home, shard).root);
    harness.cluster().stop_shard(ShardId(3));
    let sent_count: u64 =
        (0..100).map(|_| harness.call::<u64>(sender, "send_messages", &(receiver, 1, 100, 1_000)).unwrap()).sum();
    assert!(harness.cluster().sum_metric("overloaded_queue_full_total") > 0);
    for status in harness.cluster().get_statuses() {
        let rule_counts = status.metrics.iter().filter(|(name, _)| name.starts_with("refused_by_"));
        assert_eq!(rule_counts.map(|(_, count)| count).sum::<u64>(), status.metrics["overloaded_calls_total"]);
    }
    assert!(harness.cluster().sum_metric("waiting_bytes") < MAX_WAITING_BYTES);
    harness.cluster().start_shard(ShardId(3));
    harness.run_until_idle();
    let expected_counts = Counts { sent_count: 0, received_count: sent_count, violation_count: 0 };
    assert_eq!(get_counts(&mut harness, receiver), expected_counts);
}

#[test]
fn new_pairs_of_vats_add_no_state_records() {
    const VAT_COUNT: u32 = 40;
    let mut harness = Harness::new(HarnessOptions { shard_count: 2, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let vats = Vec::from_iter((0..VAT_COUNT).map(|index| spawn_checker(&mut harness, home, 1 + index % 2).root));
    let mut connect_senders_to = |receiver_count: usize| {
        let pairs =
            vats[..receiver_count].iter().flat_map(|receiver| vats.iter().map(move |sender| (sender, receiver)));
        for (stream, (&sender, &receiver)) in (0_u64..).zip(pairs) {
            assert_eq!(harness.call::<u64>(sender, "send_messages", &(receiver, stream, 1_u64)).unwrap(), 1);
        }
        measure_settled_state(&mut harness).0
    };
    // The first two receivers already use every channel.
    let initial_record_count = connect_senders_to(2);
    assert_eq!(connect_senders_to(vats.len()), initial_record_count);
    let counts = get_counts(&mut harness, vats[2]);
    assert_eq!((counts.received_count, counts.violation_count), (VAT_COUNT.into(), 0));
}

#[test]
fn one_way_message_without_effect_is_reported_in_the_log_of_its_sender() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let [sender, deleted, restricted] = [1, 2, 3].map(|shard| spawn_checker(&mut harness, home, shard));
    harness.call::<()>(deleted.control, "delete", &kenvat_harness::NoArguments).unwrap();
    let restricted = harness.attenuate(restricted.root, Some(&["get_counts"]), None).unwrap();
    for (receiver, expected_text) in
        [(deleted.root, "is deleted"), (restricted, "does not permit"), (home, "unknown method")]
    {
        assert_eq!(harness.call(sender.root, "send_messages", &(receiver, 0, 1)), Ok(1));
        harness.run_until_idle();
        let text = harness.read_logs(sender.control).unwrap().pop().unwrap();
        assert!(text.contains("one-way call of receive_message") && text.contains(expected_text), "{text}");
    }
}

#[test]
fn call_of_a_session_follows_its_replies_to_a_contract_of_its_shard() {
    const CALL_COUNT: usize = 2000;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let shard = harness.get_vat_id(home).shard();
    let checker = spawn_checker(&mut harness, home, shard.0).root;
    // Each of these is answered in the turn that handles the session's reply to its last call.
    let arguments = (create_own_handle(1), 0, 1, 0);
    let requests = Vec::from_iter((0..CALL_COUNT).map(|_| harness.start_call(checker, "request_messages", &arguments)));
    (0..CALL_COUNT).for_each(|_| _ = harness.wait_for_message(home));
    get_counts(&mut harness, checker);
    let answered_count = requests.into_iter().filter_map(|call| harness.poll_reply::<u64>(call)).count();
    assert_eq!(answered_count, CALL_COUNT);
}
