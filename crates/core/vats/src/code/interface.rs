//! A module's description of its methods. It is stored apart, so that reading it does not cost the module's size.

use kenvat_protocol::message::MAX_PAYLOAD_BYTES;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{CodeHash, tables};
use wasmparser::{Parser, Payload};

use crate::state::keys::get_module_key;
use crate::{VatContext, Vats};

pub const INTERFACE_SECTION: &str = "kenvat.interface";
/// Leaves room for the other fields in a payload that a contract can receive.
const MAX_INTERFACE_BYTES: usize = MAX_PAYLOAD_BYTES / 2;

impl Vats {
    /// Returns the interface of a stored module, and saves it on its first use.
    pub fn read_interface(&mut self, hash: CodeHash, context: &mut VatContext) -> Result<Option<String>, StateError> {
        let key = get_module_key(tables::MODULE_INTERFACES, hash);
        if let Some(interface) = self.shared.overlay.read_record(context.state, key)? {
            return Ok(interface);
        }
        let Some(code) = self.shared.read_module(hash, context)? else { return Ok(None) };
        let interface = extract_interface(&code);
        self.shared.overlay.put_record(key, &interface);
        Ok(interface)
    }
}

/// Returns the module's interface sections, unless they are absent, too large or not UTF-8.
fn extract_interface(code: &[u8]) -> Option<String> {
    let mut interface = Vec::new();
    for payload in Parser::new(0).parse_all(code).map_while(Result::ok) {
        if let Payload::CustomSection(section) = payload
            && section.name() == INTERFACE_SECTION
        {
            interface.extend_from_slice(section.data());
        }
    }
    String::from_utf8(interface).ok().filter(|text| (1..=MAX_INTERFACE_BYTES).contains(&text.len()))
}
