//! Arbitrary valid modules must give the same outcomes and heaps on both engines, and checkpoints must equal heaps.
#![no_main]

use kenvat_fuzz::arbitrary_modules::{assert_engines_agree, generate_arbitrary_contract};
use kenvat_fuzz::fixture::create_executor;
use kenvat_sandbox::{ExecutionMode, ModuleError};
use libfuzzer_sys::Corpus;

libfuzzer_sys::fuzz_target!(|entropy: &[u8]| -> Corpus {
    let engine = create_executor(ExecutionMode::Interpreted).engine().clone();
    _ = engine.load_module(&[b"\0asm\x01\0\0\0", entropy].concat());
    let Some(code) = generate_arbitrary_contract(entropy) else { return Corpus::Reject };
    match engine.load_module(&code) {
        Ok(_) => {}
        Err(ModuleError::Invalid(cause)) if !cause.contains("element segment") => panic!("refused: {cause}"),
        Err(_) => return Corpus::Reject,
    }
    assert_engines_agree(&code);
    Corpus::Keep
});
