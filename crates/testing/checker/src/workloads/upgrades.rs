//! Upgrades of vats that other workloads use meanwhile. Those workloads' checks find any state that an upgrade loses.

use anyhow::Result;
use kenvat_client::Reference;
use kenvat_client::json::{convert_bytes, convert_integer};
use kenvat_client::protocol::{CodeHash, VatId};
use serde_json::json;

use super::context::Context;
use crate::history::Operation;

const VARIANT_COUNT: u8 = 4;
const UPGRADES_PER_DEFECTIVE_UPGRADE: u32 = 4;

/// Upgrades `vat` to a variant of its `module`, or to code that cannot import its state, and reads its code hash.
pub async fn upgrade_vat(context: &Context, vat: VatId, control: &Reference, module: &[u8]) -> Result<()> {
    let is_defective = rand::random_ratio(1, UPGRADES_PER_DEFECTIVE_UPGRADE);
    // A custom section, with the name "v" and one byte of content, changes only the code hash.
    let custom_section = [0, 3, 1, b'v', rand::random_range(0..VARIANT_COUNT)];
    let code = [if is_defective { kenvat_modules::COUNTER } else { module }, &custom_section].concat();
    let (code_hash, drops_tasks) = (CodeHash::from_code(&code).to_string(), rand::random());
    let operation = Operation::Upgrade { vat: vat.0, code_hash, is_defective, drops_tasks };
    let (vat_id, options) = (convert_integer(vat.0), json!({"code": convert_bytes(&code), "drop_tasks": drops_tasks}));
    _ = context.recorder.send_call(operation, control, "upgrade", &json!([options])).await;
    context.call_administration(Operation::ReadCodeHash { vat: vat.0 }, "describe_vat", json!([vat_id])).await.map(drop)
}
