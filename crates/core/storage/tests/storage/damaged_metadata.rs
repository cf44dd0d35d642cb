//! A file whose inode or extents the file system reports as damaged.

use std::io;
use std::sync::Arc;

use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_storage::{Caching, DiskSpace, File, FileSystem, SimulatedFileSystem, Storage, StorageOptions};
use rustix::io::Errno;

use crate::harness::{Harness, SHARD};

/// Every operation on `damaged_name` fails with `error`.
struct DamagedFileSystem {
    inner: SimulatedFileSystem,
    damaged_name: String,
    error: Errno,
}

impl DamagedFileSystem {
    fn check_name(&self, name: &str) -> io::Result<()> {
        if name == self.damaged_name { Err(self.error.into()) } else { Ok(()) }
    }
}

impl FileSystem for DamagedFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        self.check_name(name).and_then(|()| self.inner.create_file(name, caching))
    }

    fn open_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        self.check_name(name).and_then(|()| self.inner.open_file(name, caching))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.check_name(old_name).and_then(|()| self.inner.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.check_name(name).and_then(|()| self.inner.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn read_space(&self) -> io::Result<DiskSpace> {
        self.inner.read_space()
    }
}

#[test]
fn replica_is_rebuilt_beside_a_file_that_can_be_neither_read_nor_removed() {
    for (extension, error) in [(".table", Errno::UCLEAN), (".table", Errno::BADMSG), (".segment", Errno::UCLEAN)] {
        let mut harness = Harness::new(0);
        harness.commit_puts(SHARD, 0..20);
        let damaged_name = harness.file_system.copy_image().into_keys().find(|name| name.ends_with(extension)).unwrap();
        let file_system = Arc::new(DamagedFileSystem { inner: harness.file_system.clone(), damaged_name, error });
        let open_storage = || Storage::open(file_system.clone(), StorageOptions::for_simulation()).unwrap();
        harness.storage = open_storage();
        assert!(harness.storage.has_kept_files() && harness.storage.list_replicas().is_empty());
        harness.commit_puts(SHARD, 0..30);
        harness.storage.release_kept_files();
        harness.commit_puts(SHARD, 0..300);
        harness.run_ticks(50);
        harness.storage = open_storage();
        assert_eq!(harness.read_state(SHARD).unwrap().len(), 300);
    }
}
