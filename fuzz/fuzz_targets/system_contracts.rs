//! A client calls the ledgers, the escrow and its home with arbitrary arguments. No system turn may fail.
#![no_main]

use std::time::Duration;

use kenvat_fuzz::market::{Arguments, Market, Method, ReceivedReferences, Value, select_element};
use kenvat_harness::Handle;

#[derive(arbitrary::Arbitrary, Debug)]
struct Call {
    target: u8,
    method: Method,
    arguments: Vec<Value>,
    delay_ms: u8,
}

libfuzzer_sys::fuzz_target!(|calls: Vec<Call>| {
    let mut market = Market::open().unwrap();
    let Market { harness, home, references, .. } = &mut market;
    let mut pending_calls = Vec::new();
    for Call { target, method, arguments, delay_ms } in calls {
        let mut payloads: Vec<_> = pending_calls.iter().filter_map(|&call| harness.poll_reply(call)).collect();
        payloads.extend(std::iter::from_fn(|| harness.poll_message(*home)).map(|message| message.arguments.decode()));
        references.extend(payloads.into_iter().flatten().flat_map(|ReceivedReferences(handles)| handles));
        let target = select_element(references, target);
        if target.kind != Handle::OWN {
            pending_calls.push(harness.start_call(target, method.get_name(), &Arguments(&arguments, references)));
        }
        harness.advance_time(Duration::from_millis(delay_ms.into()));
    }
    harness.run_until_idle();
    assert_eq!(harness.cluster().sum_metric("failed_turns_total"), 0);
    market.check_invariants().unwrap();
});
