//! Runs the contract on the real kernel and sandbox, with virtual time.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use kenvat_harness::{Harness, NoArguments};

#[test]
fn delayed_addition_survives_a_crash() -> Result<(), Box<dyn Error>> {
    let module = std::fs::read(kenvat_toolchain::build_project(Path::new(env!("CARGO_MANIFEST_DIR")))?)?;
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let counter = harness.spawn(home, &module, &NoArguments)?.root;
    assert_eq!(harness.call::<u64>(counter, "add", &(5u64,))?, 5);

    let delayed_addition = harness.start_call(counter, "add_later", &(2u64, 10_000u64));
    harness.advance_time(Duration::from_secs(5));
    harness.crash_all_shards();
    assert_eq!(harness.wait_for_reply::<u64>(delayed_addition)?, 7);
    Ok(())
}
