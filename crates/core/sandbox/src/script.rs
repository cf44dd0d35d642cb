//! Script modules, which have only custom sections. One of those names the engine that runs them.

use kenvat_protocol::CodeHash;
use kenvat_protocol::abi::ENGINE_SECTION;
use wasmparser::{Encoding, Parser, Payload};

use crate::ModuleError;
use crate::limits::{MAX_MODULE_BYTES, MAX_SCRIPT_SECTION_COUNT, MAX_SCRIPT_SECTION_NAME_BYTES, check_limit};

/// Returns the hash and the code of the engine of `code`, or `None` if that is not a script module.
pub fn find_script_engine(code: &[u8]) -> Result<Option<(CodeHash, &'static [u8])>, ModuleError> {
    let mut payloads = Parser::new(0).parse_all(code);
    let (
        Some(Ok(Payload::Version { encoding: Encoding::Module, num: 1, .. })),
        Some(Ok(Payload::CustomSection(first))),
    ) = (payloads.next(), payloads.next())
    else {
        return Ok(None);
    };
    if first.name() != ENGINE_SECTION {
        return Ok(None);
    }
    check_limit("size in bytes", code.len(), MAX_MODULE_BYTES)?;
    for (section_count, payload) in (2_usize..).zip(payloads) {
        match payload? {
            Payload::CustomSection(section) => {
                check_limit("section count", section_count, MAX_SCRIPT_SECTION_COUNT)?;
                check_limit("a section name with size in bytes", section.name().len(), MAX_SCRIPT_SECTION_NAME_BYTES)?;
            }
            Payload::End(_) => {}
            _ => {
                return Err(ModuleError::Abi(format!(
                    "a module that starts with {ENGINE_SECTION} has only custom sections"
                )));
            }
        }
    }
    let create_error = |message| ModuleError::Abi(format!("{ENGINE_SECTION} {message}"));
    let hash = CodeHash(first.data().try_into().map_err(|_| create_error("is not a SHA-256 hash".to_owned()))?);
    let engine = kenvat_script_engines::find_engine(hash).ok_or_else(|| {
        create_error(format!(
            "names engine {hash}, which this version of kenvat lacks; build with the cluster's version"
        ))
    })?;
    Ok(Some((hash, engine)))
}
