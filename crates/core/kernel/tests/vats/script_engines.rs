//! A cluster runs only the script engines that all of its releases have.

use bytes::Bytes;
use kenvat_kernel::vats::Validation;
use kenvat_protocol::Status;
use kenvat_protocol::versions::{FIRST_NEGOTIATED_VERSION, FORMAT_VERSION_5};

use crate::harness::*;
use crate::upgrade::request_upgrade;

const NO_ARGUMENTS: Bytes = Bytes::from_static(&[0x80]);
const ENGINE_1_MODULE: &[u8] = include_bytes!("../../../../../sdk/typescript/test/released/vault-0.4.0.wasm");
const EXPECTED_ERROR: &str =
    "needs format version 5, but the cluster has version 4; run `kenvat cluster finalize-upgrade`";

#[test]
fn second_engine_is_refused_until_the_update_is_finalized() {
    let (mut harness, code) = (Harness::new(), Bytes::from_static(kenvat_modules::TYPESCRIPT_COUNTER));
    harness.runtime.format_version = FIRST_NEGOTIATED_VERSION;
    let spawn_script = |harness: &mut Harness, code: Bytes, is_upgradable| {
        harness.spawn_with(code, |request| (request.payload, request.is_upgradable) = (NO_ARGUMENTS, is_upgradable))
    };
    // The first attempt loads the module in a job, and the others find it in the cache.
    assert_error(&[spawn_script(&mut harness, code.clone(), false).1], Status::InvalidArgument, EXPECTED_ERROR);
    let hash = harness.store_module(code.clone());
    let validation = Validation { hash, account: ALICE, reply: create_reply_target(1) };
    harness.apply(|vats, context| vats.validate_module(validation, context)).unwrap();
    assert_error(&harness.run_until_idle(), Status::InvalidArgument, EXPECTED_ERROR);
    let (vat, reply) = spawn_script(&mut harness, Bytes::from_static(ENGINE_1_MODULE), true);
    assert_eq!(get_replies(&[reply]), [(1, Status::Ok)]);
    request_upgrade(&mut harness, vat, code).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(2, Status::InvalidArgument)]);

    harness.runtime.format_version = FORMAT_VERSION_5;
    harness.apply(|vats, context| vats.validate_module(validation, context)).unwrap();
    assert_eq!(get_replies(&harness.run_until_idle()), [(1, Status::Ok)]);
}
