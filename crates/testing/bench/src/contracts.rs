//! The example contracts that the benchmarks deploy. `docs/rights.md` describes their methods.

use anyhow::{Result, ensure};
use kenvat_client::objects::{Mint, Purse};
use kenvat_client::protocol::abi::SCRIPT_SECTION;
use kenvat_client::{Reference, define_object};
use kenvat_interface::{Amount, ByteString, Decode, Page};
use wasm_encoder::{CodeSection, Encode, Instruction, Module, RawSection};
use wasmparser::{BinaryReader, CodeSectionReader, Parser, Payload};

#[derive(Clone, Copy, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct MessageCounts {
    pub received_count: u64,
    /// Messages that arrived out of sequence.
    pub violation_count: u64,
}

define_object! {
    pub struct Trader {
        /// Returns the key, status and message of each entry that failed.
        fn open_purses(entries: &[(u32, &Purse, Amount)]) -> Vec<(u32, u32, String)>;
        fn add_purse(key: u64, purse: &Purse) -> ();
        fn get_purse(key: u64) -> Purse;
        fn get_deposit_facet(key: u32) -> Purse;
        fn get_balances(cursor: u64, max_count: u32) -> Page<(u64, Amount)>;
    }

    pub struct Issuer {
        /// Returns the treasury.
        fn set_mint(mint: &Mint) -> Purse;
    }

    pub struct SequenceChecker {
        /// Returns how many messages were sent, which under overload is less than `count`.
        fn send_messages(receiver: &Reference, stream: u64, count: u64, padding_bytes: u32) -> u64;
        fn receive_message(stream: u64, number: u64, padding: &ByteString) -> ();
        fn get_counts() -> MessageCounts;
    }

    pub struct Hostile {
        fn start_behavior(behavior: &str, duration_us: u64, peer: &Reference, purse: &Purse, deadline_us: u64) -> ();
        fn get_action_count() -> u64;
    }

    pub struct Registry {
        fn put(key: &str, data: &ByteString, references: &[Reference]) -> ();
        fn get(key: &str) -> Option<(ByteString, Vec<Reference>)>;
        fn remove(key: &str) -> ();
    }
}

/// Returns `module` with the same behaviour and a code section that no other `variant` has.
///
/// Every function gets a constant of its own, so no engine can share compiled code between variants. A script gets a
/// statement of its own.
pub fn create_module_variant(module: &[u8], variant: u32) -> Result<Vec<u8>> {
    let mut marker = Vec::new();
    Instruction::I32Const(variant.cast_signed()).encode(&mut marker);
    Instruction::Drop.encode(&mut marker);
    let mut output = Module::new();
    let (mut code, mut has_script) = (CodeSection::new(), false);
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        let Some((id, range)) = payload.as_section() else { continue };
        let data = &module[range];
        if matches!(&payload, Payload::CustomSection(section) if section.name() == SCRIPT_SECTION) {
            output.section(&RawSection {
                id,
                data: &[data, format!("globalThis.variant = {variant};").as_bytes()].concat(),
            });
            has_script = true;
            continue;
        }
        if !matches!(payload, Payload::CodeSectionStart { .. }) {
            output.section(&RawSection { id, data });
            continue;
        }
        for body in CodeSectionReader::new(BinaryReader::new(data, 0))? {
            let body = body?;
            let locals_length = body.as_bytes().len() - body.get_binary_reader_for_operators()?.bytes_remaining();
            let (locals, instructions) = body.as_bytes().split_at(locals_length);
            code.raw(&[locals, &marker, instructions].concat());
        }
        output.section(&code);
    }
    ensure!(has_script || !code.is_empty(), "the module has no functions");
    Ok(output.finish())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_function_bodies(module: &[u8]) -> Vec<&[u8]> {
        let get_body = |payload| match payload {
            Ok(Payload::CodeSectionEntry(body)) => Some(body.as_bytes()),
            _ => None,
        };
        Parser::new(0).parse_all(module).filter_map(get_body).collect()
    }

    #[test]
    fn variants_are_valid_and_differ_in_every_function() {
        let variants = [1, 20_000].map(|variant| create_module_variant(kenvat_modules::SWAP_AGENT, variant).unwrap());
        variants.iter().for_each(|module| drop(wasmparser::validate(module).unwrap()));
        let [first_bodies, second_bodies] = variants.each_ref().map(|module| list_function_bodies(module));
        assert_eq!(first_bodies.len(), list_function_bodies(kenvat_modules::SWAP_AGENT).len());
        assert!(first_bodies.iter().zip(&second_bodies).all(|(first, second)| first != second));
    }
}
