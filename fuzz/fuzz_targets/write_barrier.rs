//! Contracts that stress the barrier analysis must behave as they do without instrumentation, on both engines.
#![no_main]

libfuzzer_sys::fuzz_target!(|entropy: &[u8]| kenvat_fuzz::oracle::check_generated_contract(entropy).unwrap());
