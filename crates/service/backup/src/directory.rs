//! Durable creation of a backup's directory and of its manifest there.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates `path` and its missing ancestors, which only their owner can read, and syncs each into its parent.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    for (index, parent) in path.ancestors().skip(1).enumerate() {
        // Another process may have just created an existing directory. Its parent may also be unreadable or read-only.
        let result = sync_directory(parent);
        if index < missing_count {
            result?;
        }
    }
    Ok(())
}

/// Creates the file `name` durably, or fails with `AlreadyExists`. It needs no hard link, but is not atomic for readers.
pub(crate) fn create_file(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    let mut file = File::create_new(&path)?;
    file.write_all(contents).and_then(|()| file.sync_all()).inspect_err(|_| _ = fs::remove_file(&path))?;
    sync_directory(directory)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
