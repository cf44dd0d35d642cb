//! Writes the files that hold credentials. Their callers act on a secret only after it is stored here.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Replaces `path` atomically and durably with a file that only its owner can read. Creates missing directories.
pub fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    // A new name survives a power loss only after a sync of the directory that holds it.
    directory.ancestors().take(missing_count + 1).try_for_each(|ancestor| File::open(ancestor)?.sync_all())
}
