//! Calls whose effects are far larger than they are continue in later batches.

use kenvat_harness::interface::ByteString;
use kenvat_harness::{Faults, Handle, Harness, HarnessOptions, NoArguments, SpawnedVat};
use kenvat_kernel::KernelOptions;
use kenvat_modules::COUNTER;

use crate::support::{append_custom_section, create_map, get_usage};

/// Returns a reference to `home` whose calls reach it through a channel, and so many in one packet.
fn open_remote_home(harness: &mut Harness, home: Handle) -> Handle {
    let other_home = harness.create_account("bob");
    assert_ne!(harness.get_vat_id(home).shard(), harness.get_vat_id(other_home).shard());
    harness.share_reference(home, other_home).unwrap()
}

fn spawn_on_every_shard(options: HarnessOptions, padding_bytes: usize) -> Harness {
    let (shard_count, mut harness) = (options.shard_count, Harness::new(options));
    let home = harness.create_account("alice");
    let hashes = [0, 1].map(|index| {
        let module = append_custom_section(COUNTER, "padding", &vec![index; padding_bytes]);
        harness.call::<String>(home, "upload", &(ByteString(module),)).unwrap()
    });
    let (remote_home, mut calls) = (open_remote_home(&mut harness, home), Vec::new());
    for shard in 1..=shard_count {
        for hash in &hashes {
            calls.push(harness.start_call(remote_home, "spawn", &(create_map([("code", hash), ("shard", &shard)]),)));
        }
    }
    for call in calls {
        let vat: SpawnedVat = harness.wait_for_reply(call).unwrap();
        assert_eq!(harness.call(vat.root, "get_count", &NoArguments), Ok(0));
    }
    assert_eq!(get_usage(&mut harness, home)["vat_count"], 2 * u64::from(shard_count));
    harness
}

#[test]
fn spawns_of_large_modules_are_spread_over_batches() {
    let mut harness = spawn_on_every_shard(HarnessOptions { shard_count: 10, ..HarnessOptions::default() }, 4_000_000);
    let largest_bytes = harness.cluster().get_statuses().map(|status| status.metrics["largest_batch_bytes"]).max();
    assert!(largest_bytes < Some(20 << 20), "72 MB of modules made a batch of {largest_bytes:?} bytes");
}

#[test]
fn saved_calls_run_once_and_in_order_despite_faults() {
    for seed in 0..10 {
        let kernel = KernelOptions { max_batch_bytes: 2 << 10, ..KernelOptions::default() };
        let options = HarnessOptions { seed, shard_count: 6, faults: Faults::FREQUENT, kernel, ..Default::default() };
        spawn_on_every_shard(options, 100);
    }
}
