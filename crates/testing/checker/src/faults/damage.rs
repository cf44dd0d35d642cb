//! Damage to the files of a stopped node.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

use super::FaultKind;

const MAX_FILE_COUNT: usize = 3;
const MAX_FLIP_COUNT: usize = 4;

/// Applies `kind` to some files under `data_directory`, and returns what it did.
pub fn damage_files(data_directory: &Path, kind: FaultKind, random: &mut impl Rng) -> Result<String> {
    // The directory is missing if the node was wiped in the same round.
    let files = WalkDir::new(data_directory).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    // The empty files that name disks would otherwise take most of the damage.
    let (empty_files, mut files): (Vec<_>, Vec<_>) =
        files.partition(|entry| entry.metadata().is_ok_and(|metadata| metadata.len() == 0));
    files.extend(empty_files.choose(random).filter(|_| kind == FaultKind::DeleteFile).cloned());
    let file_count = random.random_range(1..=MAX_FILE_COUNT);
    let mut description = String::new();
    for file in files.choose_multiple(random, file_count) {
        description += &format!(" {}", file.file_name().display());
        if kind == FaultKind::DeleteFile {
            fs::remove_file(file.path())?;
            continue;
        }
        let mut bytes = fs::read(file.path())?;
        // A log segment ends in preallocated zeros, where damage would test little.
        let Some(last_used_offset) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
        if kind == FaultKind::TruncateFile {
            bytes.truncate(random.random_range(0..=last_used_offset));
            description += &format!("@{}", bytes.len());
        } else {
            for _ in 0..random.random_range(1..=MAX_FLIP_COUNT) {
                let offset = random.random_range(0..=last_used_offset);
                bytes[offset] ^= 1 << random.random_range(0..8);
                description += &format!("@{offset}");
            }
        }
        fs::write(file.path(), bytes)?;
    }
    Ok(description)
}
