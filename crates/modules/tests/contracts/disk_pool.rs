//! Accounts share a disk through their reservations and one pool.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{ShardId, SpawnOptions, StorageAllowance};
use kenvat_interface::{Decode, Handle, NoArguments, Status};
use kenvat_modules::HOSTILE;

use crate::market::Market;

const POOL_BYTES: u64 = 1 << 30;
const HEAP_BYTES: u64 = 8 << 20;

fn get_usage(market: &mut Market, home: Handle, name: &str) -> u64 {
    #[derive(Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct Report {
        usage: BTreeMap<String, u64>,
    }
    market.query::<Report>(home, "get_usage").usage[name]
}

/// Adds a vat with a heap of `heap_bytes`. Returns false if the spawn is refused, or the growth waits.
fn add_heap(market: &mut Market, home: Handle, shard: u32, heap_bytes: u64) -> bool {
    let options = SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    let vat = match market.spawn_with_options(home, HOSTILE, &NoArguments, options) {
        Ok(vat) => vat,
        Err(error) => {
            let is_quota_error = matches!(error.status(), Status::TurnFailed | Status::QuotaExceeded);
            assert!(is_quota_error && error.to_string().contains("nearly full"), "{error}");
            return false;
        }
    };
    let call = market.start_call(vat.root, "reserve_buffer", &(heap_bytes,));
    market.advance_time(Duration::from_millis(500));
    let has_grown = market.poll_reply::<()>(call).map(Result::unwrap).is_some();
    if !has_grown {
        market.call::<()>(vat.control, "delete", &NoArguments).unwrap();
    }
    has_grown
}

/// Adds heaps to `shards` in turn until one is refused, and returns the account's disk space.
fn grow_until_refused(market: &mut Market, home: Handle, shards: &[u32]) -> u64 {
    let is_refused = shards.iter().cycle().take(200).any(|&shard| {
        market.cluster().divide_disk(POOL_BYTES);
        !add_heap(market, home, shard, HEAP_BYTES)
    });
    assert!(is_refused, "the account has taken the whole pool");
    get_usage(market, home, "disk_bytes")
}

#[test]
fn one_account_takes_half_of_the_pool_however_many_shards_it_uses() {
    for shards in [&[1][..], &[1, 2, 3]] {
        let mut market = Market::default();
        let (home, bob) = (market.home, market.create_account("bob"));
        let used_bytes = grow_until_refused(&mut market, home, shards);
        assert!(used_bytes.abs_diff(POOL_BYTES / 2) < 40 << 20, "{used_bytes} bytes on shards {shards:?}");
        let alarms = Vec::from_iter(market.cluster().get_statuses().flat_map(|status| status.alarms));
        assert!(alarms.len() == shards.len() && alarms[0].cause.contains("more of a disk's pool"), "{alarms:?}");
        assert!(add_heap(&mut market, bob, 1, 200 << 20), "another account's quota is lowered");
    }
}

#[test]
fn other_accounts_leave_a_reservation_to_its_owner() {
    let mut market = Market::default();
    let home = market.home;
    market.set_quota("alice", "reserved_shard_disk_bytes", 100 << 20);
    assert_eq!(get_usage(&mut market, home, "reserved_disk_bytes"), 300 << 20);
    market.crash_all_shards();
    let other_bytes: u64 = (0..8)
        .map(|index| {
            let other_home = market.create_account(&format!("other-{index}"));
            grow_until_refused(&mut market, other_home, &[1])
        })
        .sum();
    assert!(other_bytes < POOL_BYTES - (200 << 20), "the others have taken {other_bytes} bytes");
    market.cluster().set_spare_disk_bytes(Some(0));
    let used_bytes = grow_until_refused(&mut market, home, &[1]);
    assert!((90 << 20..=100 << 20).contains(&used_bytes), "{used_bytes} bytes");
}

#[test]
fn account_earns_a_reservation_only_by_lasting_use_while_the_pool_has_room() {
    let mut market = Market::default();
    let [lasting, recent, late] = [market.home, market.create_account("bob"), market.create_account("carol")];
    assert!(add_heap(&mut market, lasting, 1, 80 << 20));
    market.advance_time(Duration::from_secs(5 * 24 * 3600));
    assert!(add_heap(&mut market, recent, 1, 80 << 20));
    market.advance_time(Duration::from_secs(1200));
    assert!(add_heap(&mut market, late, 1, 80 << 20));
    market.crash_all_shards();
    market.cluster().set_spare_disk_bytes(Some(0));
    for _ in 0..2 {
        assert!(!add_heap(&mut market, late, 1, HEAP_BYTES));
        market.advance_time(Duration::from_secs(24 * 3600));
    }
    let reserved_sizes = [lasting, recent, late].map(|home| get_usage(&mut market, home, "reserved_disk_bytes") >> 20);
    assert!(matches!(reserved_sizes, [100..=112, 1..=2, 0]), "{reserved_sizes:?} MiB are reserved");
    assert_eq!([lasting, recent].map(|home| add_heap(&mut market, home, 1, HEAP_BYTES)), [true, false]);
}

/// The pool is empty, and each account stays within the minimum allowance.
#[test]
fn small_accounts_together_do_not_use_up_the_reserve() {
    const RESERVE_BYTES: u64 = 256 << 20;
    let mut market = Market::default();
    let mut used_bytes = 0;
    for index in 0..80 {
        let home = market.create_account(&format!("small-{index}"));
        let used_reserve_percent = (100 * used_bytes / RESERVE_BYTES) as u8;
        let allowance = StorageAllowance { spare_bytes: Some(0), used_reserve_percent, ..StorageAllowance::default() };
        market.cluster().set_storage_allowance(allowance);
        while add_heap(&mut market, home, 1, 1 << 20) {}
        market.cluster().set_storage_allowance(StorageAllowance::default());
        used_bytes += get_usage(&mut market, home, "disk_bytes");
    }
    assert!((RESERVE_BYTES / 3..RESERVE_BYTES * 55 / 100).contains(&used_bytes), "{used_bytes} bytes");
}
