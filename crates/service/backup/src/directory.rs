//! The operations on a location's directory for which `object_store` does not suffice.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use crate::store::{Listing, is_own_name};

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

/// One foreign name would fail the whole listing of `object_store`. A directory that does not exist is empty.
pub(crate) fn list_directory(path: &Path) -> io::Result<Listing> {
    let mut listing = Listing::default();
    for entry in ignore_absence(fs::read_dir(path))?.into_iter().flatten() {
        let Some(name) = entry?.file_name().into_string().ok().filter(|name| is_own_name(name)) else { continue };
        match ignore_absence(fs::metadata(path.join(&name)))? {
            Some(metadata) if metadata.is_dir() => listing.directories.push(name),
            Some(metadata) => listing.objects.push((name, metadata.len())),
            None => {}
        }
    }
    Ok(listing)
}

/// `object_store` writes each object as `NAME#NUMBER` first, and refuses to delete such a name.
pub(crate) fn delete_staging_files(path: &Path) -> io::Result<()> {
    for entry in ignore_absence(fs::read_dir(path))?.into_iter().flatten() {
        let name = entry?.file_name();
        let fields = name.to_str().and_then(|name| name.split_once('#'));
        if fields.is_some_and(|(name, number)| is_own_name(name) && number.parse::<u64>().is_ok()) {
            ignore_absence(fs::remove_file(path.join(name)))?;
        }
    }
    // It may have foreign files.
    _ = fs::remove_dir(path);
    Ok(())
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
