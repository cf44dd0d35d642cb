//! What an account's `disk_bytes` counts.

use kenvat_harness::Harness;

use crate::support::{get_usage, measure_settled_state, spawn_checker};

/// See `journal/disk-pool.md`.
#[test]
#[should_panic(expected = "disk_bytes omits the queued calls")]
fn known_issue_disk_usage_includes_queued_calls() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let [sender, receiver] = [1, 2].map(|shard| spawn_checker(&mut harness, home, shard).root);
    let send_call = |harness: &mut Harness| {
        assert_eq!(harness.call(sender, "send_messages", &(receiver, 0, 1, 500_000)), Ok(1_u64));
    };
    // The first call grows both heaps.
    send_call(&mut harness);
    let (initial_state_bytes, initial_disk_bytes) =
        (measure_settled_state(&mut harness).1, get_usage(&mut harness, home)["disk_bytes"]);
    let (administration, vat) = (harness.administration(), harness.get_vat_id(receiver).0);
    harness.call::<()>(administration, "suspend_vat", &(vat,)).unwrap();
    (0..20).for_each(|_| send_call(&mut harness));

    let stored_bytes = (measure_settled_state(&mut harness).1 - initial_state_bytes) as u64;
    assert!(stored_bytes >= 10_000_000, "the calls take only {stored_bytes} bytes");
    let counted_bytes = get_usage(&mut harness, home)["disk_bytes"] - initial_disk_bytes;
    assert!(2 * counted_bytes >= stored_bytes, "disk_bytes omits the queued calls: {counted_bytes} of {stored_bytes}");
}
