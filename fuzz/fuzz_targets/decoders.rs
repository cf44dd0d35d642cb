//! The stateless decoders of frames, payloads, log entries and heap patches must not panic.
#![no_main]

use kenvat_harness::interface::{Allocation, Data, LedgerOptions, OfferView, Receipt, Terms, decode_payload};
use kenvat_harness::{Handle, create_own_handle};
use kenvat_protocol::Token;
use kenvat_protocol::client::{ClientRequest, ClientResponse};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::patch::{PAGE_BYTES, apply_patch};
use kenvat_protocol::state::MemoryState;

const HANDLES: [Handle; 2] = [create_own_handle(1); 2];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = decode_value::<ClientRequest>(input) {
        assert_eq!(decode_value(&encode_value(&request)), Ok(request));
    }
    _ = decode_value::<ClientResponse>(input);
    _ = String::from_utf8_lossy(input).parse::<Token>();
    _ = MemoryState::default().apply_batch(input);
    _ = apply_patch(input, &mut [0; PAGE_BYTES], |_, _| {});
    _ = decode_payload::<Data>(input, &mut { HANDLES });
    _ = decode_payload::<Terms>(input, &mut { HANDLES });
    _ = decode_payload::<Receipt>(input, &mut { HANDLES });
    _ = decode_payload::<OfferView>(input, &mut { HANDLES });
    _ = decode_payload::<LedgerOptions>(input, &mut { HANDLES });
    _ = decode_payload::<Vec<Allocation>>(input, &mut { HANDLES });
});
