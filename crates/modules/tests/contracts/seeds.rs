//! Runs a test for many seeds.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

fn read_seeds() -> Option<Range<u64>> {
    let text = std::env::var("KENVAT_TEST_SEEDS").ok()?;
    let (first, end) = text.split_once("..").expect("KENVAT_TEST_SEEDS has the form FIRST..END");
    Some(first.parse().unwrap()..end.parse().unwrap())
}

/// Calls `run_seed` for each of `default_seeds`, or of `KENVAT_TEST_SEEDS=FIRST..END`, and names those for which it panics.
pub fn run_seeds(default_seeds: Range<u64>, mut run_seed: impl FnMut(u64)) {
    let has_failed = |&seed: &u64| {
        catch_unwind(AssertUnwindSafe(|| run_seed(seed))).inspect_err(|_| eprintln!("seed {seed} has failed")).is_err()
    };
    let failed_seeds = Vec::from_iter(read_seeds().unwrap_or(default_seeds).filter(has_failed));
    assert_eq!(failed_seeds, [0; 0], "these seeds have failed");
}
