//! A module's description of its methods. It is stored apart, so that reading it does not cost the module's size.

use std::collections::BTreeMap;

use kenvat_protocol::message::MAX_PAYLOAD_BYTES;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{CodeHash, tables};
use wasmparser::{Parser, Payload};

use crate::state::keys::get_module_key;
use crate::{VatContext, Vats};

pub const INTERFACE_SECTION: &str = "kenvat.interface";
/// The definitions of all types that the module can encode, including those of its private state.
const TYPES_SECTION: &str = "kenvat.types";
const DEFINITION_PREFIX: &str = r#"{"type":""#;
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

/// Returns the module's interface, with the definitions of the types that it names. It is `None` if it is absent, too large or
/// not UTF-8.
fn extract_interface(code: &[u8]) -> Option<String> {
    let mut interface = read_sections(code, INTERFACE_SECTION)?;
    append_definitions(&mut interface, &read_sections(code, TYPES_SECTION).unwrap_or_default());
    Some(interface)
}

fn read_sections(code: &[u8], name: &str) -> Option<String> {
    let mut content = Vec::new();
    for payload in Parser::new(0).parse_all(code).map_while(Result::ok) {
        if let Payload::CustomSection(section) = payload
            && section.name() == name
        {
            content.extend_from_slice(section.data());
        }
    }
    String::from_utf8(content).ok().filter(|text| (1..=MAX_INTERFACE_BYTES).contains(&text.len()))
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_').filter(|word| !word.is_empty())
}

/// Appends each line of `definitions` whose type is a word of `interface` or of an appended line, as far as they fit.
fn append_definitions(interface: &mut String, definitions: &str) {
    let mut lines_by_type = BTreeMap::<_, Vec<_>>::new();
    for line in definitions.split_inclusive('\n') {
        if let Some(name) = line.strip_prefix(DEFINITION_PREFIX).and_then(|rest| split_words(rest).next()) {
            lines_by_type.entry(name).or_default().push(line);
        }
    }
    let mut position = 0;
    while position < interface.len() && !lines_by_type.is_empty() {
        let words = split_words(&interface[position..]);
        let mut lines = Vec::from_iter(words.filter_map(|word| lines_by_type.remove(word)).flatten());
        // The derives of `Encode` and `Decode` each write the line.
        lines.dedup();
        position = interface.len();
        for line in lines {
            interface.extend((interface.len() + line.len() <= MAX_INTERFACE_BYTES).then_some(line));
        }
    }
}
