//! Prints failed turns. `cargo test` captures the output, and shows it if the test fails.

use std::cell::Cell;

use kenvat_protocol::VatId;

/// A contract that fails in a loop must not fill the memory with captured output.
const MAX_PRINTED_FAILURE_COUNT: u64 = 100;

thread_local! {
    /// Since the thread's last call of [`reset_failure_count`].
    static FAILURE_COUNT: Cell<u64> = const { Cell::new(0) };
}

pub fn reset_failure_count() {
    FAILURE_COUNT.set(0);
}

pub fn print_failure(vat: VatId, text: &str) {
    match FAILURE_COUNT.replace(FAILURE_COUNT.get() + 1) {
        ..MAX_PRINTED_FAILURE_COUNT => eprintln!("vat {vat}: {}", text.replace(char::is_control, " ")),
        MAX_PRINTED_FAILURE_COUNT => eprintln!("further failed turns are not printed; use `read_logs`"),
        _ => {}
    }
}
