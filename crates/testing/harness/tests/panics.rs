//! What a contract's author sees of a failed turn.

use std::process::Command;

use kenvat_harness::{Harness, Status};

#[test]
#[ignore = "the test below runs it, and reads its output"]
fn cause_many_panics() {
    let mut harness = Harness::default();
    let home = harness.create_account("alice");
    let fixture = harness.spawn(home, include_bytes!("../../../modules/wasm/sdk-fixture.wasm"), &(0,)).unwrap().root;
    for _ in 0..110 {
        assert_eq!(harness.call::<()>(fixture, "add_then_panic", &(1,)).unwrap_err().status(), Status::TurnFailed);
    }
}

#[test]
fn prints_the_first_panics_of_a_contract() {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--ignored", "--nocapture"]).output().unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{text}");
    let is_panic = |line: &&str| line.contains("panicked at") && line.contains("the total became 1");
    assert_eq!(text.lines().filter(is_panic).count(), 100, "{text}");
    assert_eq!(text.matches("further failed turns are not printed").count(), 1);
}
