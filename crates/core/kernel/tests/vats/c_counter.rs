//! Runs `examples/c-counter`, which is written from `docs/abi.md` without the SDK.

use bytes::Bytes;
use kenvat_protocol::message::Message;
use kenvat_protocol::{Status, VatId};

use crate::harness::*;
use crate::program::Program;
use crate::upgrade::request_upgrade;

const MODULE: Bytes = Bytes::from_static(include_bytes!("../../../../../examples/c-counter/counter.wasm"));

fn call_method(harness: &mut Harness, vat: VatId, method: &'static str, arguments: &[u64]) -> Vec<Message> {
    let payload = minicbor::to_vec(arguments).unwrap();
    harness.run_message(Message { payload: payload.into(), ..create_call(vat, &Program::new()).with_method(method) })
}

fn decode_count(output: &[Message]) -> u64 {
    assert_eq!(get_replies(output), [(1, Status::Ok)]);
    minicbor::decode(&output[0].payload).unwrap()
}

#[test]
fn counter_survives_a_failover_and_an_upgrade() {
    let mut harness = Harness::new();
    let (vat, _) = harness.spawn_with(MODULE, |_| {});
    let mut expected_count = 0;
    for amount in [5, 200, 60_000, 1 << 20, 1 << 40] {
        expected_count += amount;
        assert_eq!(decode_count(&call_method(&mut harness, vat, "add", &[amount])), expected_count);
        harness.fail_over();
    }
    request_upgrade(&mut harness, vat, MODULE).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::Ok)]);

    assert_error(&call_method(&mut harness, vat, "add", &[u64::MAX]), Status::TurnFailed, "overflows");
    assert_error(&call_method(&mut harness, vat, "add", &[]), Status::InvalidArgument, "one unsigned integer");
    assert_error(&call_method(&mut harness, vat, "reset", &[]), Status::UnknownMethod, "add, get_count");
    assert_eq!(decode_count(&call_method(&mut harness, vat, "get_count", &[])), expected_count);
}
