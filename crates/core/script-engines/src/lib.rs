//! The Wasm modules that run script modules. `cargo xtask build-modules` builds the newest from `sdk/typescript`.
//!
//! A vat's heap is valid only for the exact bytes of its engine, so every released engine stays here for ever.

use std::sync::LazyLock;

use kenvat_protocol::CodeHash;
use kenvat_protocol::versions::{FIRST_NEGOTIATED_VERSION, FORMAT_VERSION_5, FormatVersion};

/// The oldest first.
const ENGINES: [&[u8]; 2] = [include_bytes!("../wasm/engine-1.wasm"), include_bytes!("../wasm/engine-2.wasm")];
/// For each engine, the first format version whose nodes all have it.
const FORMAT_VERSIONS: [FormatVersion; ENGINES.len()] = [FIRST_NEGOTIATED_VERSION, FORMAT_VERSION_5];

static HASHES: LazyLock<[CodeHash; ENGINES.len()]> = LazyLock::new(|| ENGINES.map(CodeHash::from_code));

fn find_index(hash: CodeHash) -> Option<usize> {
    HASHES.iter().position(|&engine_hash| engine_hash == hash)
}

pub fn find_engine(hash: CodeHash) -> Option<&'static [u8]> {
    Some(ENGINES[find_index(hash)?])
}

/// Returns the format version that a cluster needs to run the engine `hash`.
pub fn find_format_version(hash: CodeHash) -> Option<FormatVersion> {
    Some(FORMAT_VERSIONS[find_index(hash)?])
}

pub fn is_engine(code: &[u8]) -> bool {
    ENGINES.contains(&code)
}

/// Returns the engine that `kenvat build` names.
pub fn get_newest_hash() -> CodeHash {
    HASHES[ENGINES.len() - 1]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_every_released_engine() {
        let known_hashes = HASHES.map(|hash| hash.to_string());
        for line in include_str!("../released.sha256").lines() {
            assert!(
                known_hashes.iter().any(|hash| line.starts_with(hash)),
                "stored vats need {line}. Restore that file, raise the major version in sdk/typescript/engine/Cargo.toml, \
                 rebuild the modules, and add the new file to ENGINES"
            );
        }
    }
}
