//! Script modules, which have only custom sections. One of those names the engine that runs them.

use std::borrow::Cow;
use std::io::Read;

use flate2::Compression;
use flate2::bufread::{DeflateDecoder, DeflateEncoder};
use kenvat_protocol::CodeHash;
use kenvat_protocol::abi::ENGINE_SECTION;
use wasmparser::{Encoding, Parser, Payload};

use crate::ModuleError;
use crate::limits::{MAX_MODULE_BYTES, MAX_SCRIPT_SECTION_COUNT, MAX_SCRIPT_SECTION_NAME_BYTES, check_limit};

/// A shorter section is not worth the compressor's start.
const MIN_COMPRESSED_BYTES: usize = 1024;

/// The sections of a script module. A vat reads most of them only in its first turn, so they are kept compressed, in a third of
/// the memory.
pub struct Script {
    pub hash: CodeHash,
    sections: Box<[Section]>,
}

struct Section {
    name: Box<str>,
    length: usize,
    /// Compressed if `length` is at least [`MIN_COMPRESSED_BYTES`].
    content: Box<[u8]>,
}

fn read_all(mut reader: impl Read, capacity: usize) -> Vec<u8> {
    let mut output = Vec::with_capacity(capacity);
    reader.read_to_end(&mut output).expect("the input is in memory, and valid");
    output
}

impl Script {
    /// [`find_script_engine`] must have accepted `code`.
    pub fn new(hash: CodeHash, code: &[u8]) -> Self {
        let create_section = |payload| {
            let Ok(Payload::CustomSection(section)) = payload else { return None };
            let (data, name) = (section.data(), section.name().into());
            let content = match data.len() {
                ..MIN_COMPRESSED_BYTES => data.into(),
                // The copy has no spare capacity, which shrinking in place would keep.
                length => read_all(DeflateEncoder::new(data, Compression::new(4)), length).as_slice().into(),
            };
            Some(Section { name, length: data.len(), content })
        };
        Self { hash, sections: Parser::new(0).parse_all(code).filter_map(create_section).collect() }
    }

    fn find_section(&self, name: &str) -> Option<&Section> {
        self.sections.iter().find(|section| &*section.name == name)
    }

    pub fn get_section_length(&self, name: &str) -> Option<usize> {
        self.find_section(name).map(|section| section.length)
    }

    pub fn read_section(&self, name: &str) -> Option<Cow<'_, [u8]>> {
        self.find_section(name).map(|Section { length, content, .. }| match *length {
            ..MIN_COMPRESSED_BYTES => Cow::Borrowed(&**content),
            length => read_all(DeflateDecoder::new(&**content), length).into(),
        })
    }

    pub fn resident_bytes(&self) -> usize {
        let get_bytes = |section: &Section| size_of::<Section>() + section.name.len() + section.content.len();
        size_of::<Self>() + self.sections.iter().map(get_bytes).sum::<usize>()
    }
}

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
