//! Arbitrary offers, proposals, deadlines and crashes at one escrow, which must match a model.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/escrow/tests/escrow/model.rs"]
mod model;

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<u8>, Vec<[u8; model::ACTION_BYTES]>)| {
    let (max_resident_count, payload, actions) = input;
    let mut driver = model::Driver::new((max_resident_count % 32).into());
    actions.into_iter().for_each(|action| driver.run_action(action, &payload));
    driver.check_end();
});
