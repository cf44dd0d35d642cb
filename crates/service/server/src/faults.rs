//! Faults that the code which starts a node can inject. No request from the network reaches them.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use std::{io, thread};

use kenvat_protocol::NodeId;
use kenvat_storage::{Caching, DiskSpace, File, FileSystem, OsFileSystem};
use parking_lot::RwLock;

#[derive(Debug, Default)]
pub struct Faults {
    blocked_nodes: RwLock<Vec<NodeId>>,
    sync_delay: RwLock<Duration>,
    clock_offset_us: AtomicI64,
    disk_space: RwLock<Option<DiskSpace>>,
}

impl Faults {
    /// Silently loses every frame to `blocked_nodes`. Connections stay open, so only timeouts reveal the fault.
    pub fn set_blocked_nodes(&self, blocked_nodes: Vec<NodeId>) {
        *self.blocked_nodes.write() = blocked_nodes;
    }

    pub fn set_sync_delay(&self, sync_delay: Duration) {
        *self.sync_delay.write() = sync_delay;
    }

    /// Shifts the wall clock that the workers see.
    pub fn set_clock_offset_us(&self, clock_offset_us: i64) {
        self.clock_offset_us.store(clock_offset_us, Ordering::Relaxed);
    }

    /// Replaces the available and the total bytes that the disk reports.
    pub fn set_disk_space(&self, space: Option<(u64, u64)>) {
        *self.disk_space.write() =
            space.map(|(available_bytes, total_bytes)| DiskSpace { available_bytes, total_bytes });
    }

    pub(crate) fn clock_offset_us(&self) -> i64 {
        self.clock_offset_us.load(Ordering::Relaxed)
    }

    pub(crate) fn is_node_blocked(&self, node: NodeId) -> bool {
        self.blocked_nodes.read().contains(&node)
    }

    fn delay_sync(&self) {
        let sync_delay = *self.sync_delay.read();
        thread::sleep(sync_delay);
    }
}

/// A directory or file whose syncs are delayed.
pub(crate) struct SlowDisk<T> {
    pub inner: T,
    pub faults: Arc<Faults>,
}

impl SlowDisk<OsFileSystem> {
    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(SlowDisk { inner, faults: self.faults.clone() })
    }
}

impl FileSystem for SlowDisk<OsFileSystem> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create_file(name, caching)?))
    }

    fn open_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_file(name, caching)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn read_space(&self) -> io::Result<DiskSpace> {
        self.faults.disk_space.read().map_or_else(|| self.inner.read_space(), Ok)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.faults.delay_sync();
        self.inner.sync_directory()
    }
}

impl File for SlowDisk<Arc<dyn File>> {
    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_all_at(data, offset)
    }

    fn truncate_to(&self, size_bytes: u64) -> io::Result<()> {
        self.inner.truncate_to(size_bytes)
    }

    fn write_back_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.inner.write_back_range(offset, length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.faults.delay_sync();
        self.inner.sync_data()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.inner.prefetch_range(offset, length);
    }
}
