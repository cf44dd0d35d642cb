//! Calls that a test starts without waiting for their replies.

use kenvat_harness::{Faults, Harness, HarnessOptions, NoArguments};

#[test]
fn pipelined_calls_are_admitted_in_a_few_round_trips_although_the_network_reorders() {
    const CALL_COUNT: u64 = 2000;
    let faults = Faults { crash_probability: 0.0, loss_probability: 0.0, ..Faults::FREQUENT };
    let mut harness = Harness::new(HarnessOptions { faults, ..HarnessOptions::default() });
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, kenvat_modules::COUNTER, &NoArguments).unwrap().root;

    let start_us = harness.get_time_us();
    let calls = Vec::from_iter((0..CALL_COUNT).map(|_| harness.start_call(counter, "add", &(1,))));
    for (expected_count, call) in (1..=CALL_COUNT).zip(calls) {
        assert_eq!(harness.wait_for_reply(call), Ok(expected_count));
    }
    let elapsed_us = harness.get_time_us() - start_us;
    assert!(elapsed_us < 500_000, "{CALL_COUNT} calls took {elapsed_us} us of virtual time");
}
