//! A seeded in-memory disk with injectable faults.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Caching, DiskSpace, File, FileSystem};

/// The unit that a torn write keeps or loses.
const SECTOR_BYTES: usize = 512;

/// A directory in memory. Clones share it.
#[derive(Clone)]
pub struct SimulatedFileSystem {
    disk: Arc<Mutex<Disk>>,
}

/// The contents of every file by name, as a backup would hold them.
pub type DiskImage = BTreeMap<String, Vec<u8>>;

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

struct Disk {
    random: ChaCha8Rng,
    directory: Directory,
    durable_directory: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    operations_until_crash: Option<u64>,
    is_next_sync_failing: bool,
    failing_read_count: u64,
    is_full: bool,
    refuses_table_files: bool,
    capacity_bytes: Option<u64>,
    reported_space: DiskSpace,
}

/// An atomic creation, removal or rename.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, SharedInode)>,
}

#[derive(Default)]
struct Inode {
    data: Vec<u8>,
    durable_data: Vec<u8>,
    unsynced_ranges: Vec<Range<usize>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the simulated disk")
}

impl SimulatedFileSystem {
    pub fn new(seed: u64) -> Self {
        let disk = Disk {
            random: ChaCha8Rng::seed_from_u64(seed),
            directory: Directory::new(),
            durable_directory: Directory::new(),
            unsynced_changes: Vec::new(),
            operations_until_crash: None,
            is_next_sync_failing: false,
            failing_read_count: 0,
            is_full: false,
            refuses_table_files: false,
            capacity_bytes: None,
            reported_space: DiskSpace { available_bytes: u64::MAX, total_bytes: u64::MAX },
        };
        Self { disk: Arc::new(Mutex::new(disk)) }
    }

    /// Lets `operation_count` more modifications and syncs succeed and fails all later ones, as if the process had
    /// stopped there. `None` ends the fault.
    pub fn set_crash_point(&self, operation_count: Option<u64>) {
        lock(&self.disk).operations_until_crash = operation_count;
    }

    /// Loses a random subset of the unsynced sectors and directory changes.
    pub fn lose_power(&self) {
        let disk = &mut *lock(&self.disk);
        for change in disk.unsynced_changes.drain(..) {
            if disk.random.random() {
                change.apply_to(&mut disk.durable_directory);
            }
        }
        disk.directory = disk.durable_directory.clone();
        for inode in disk.directory.values() {
            let inode = &mut *lock(inode);
            inode.persist_random_sectors(&mut disk.random);
            inode.data.clone_from(&inode.durable_data);
        }
    }

    /// Fails the next file sync. As on Linux, its writes stay readable, but no later sync makes them durable.
    pub fn fail_next_sync(&self) {
        lock(&self.disk).is_next_sync_failing = true;
    }

    /// Fails the next `read_count` reads with `EIO`, and damages nothing.
    pub fn fail_next_reads(&self, read_count: u64) {
        lock(&self.disk).failing_read_count = read_count;
    }

    /// While the disk is full, no file can be created or extended.
    pub fn set_full(&self, is_full: bool) {
        lock(&self.disk).is_full = is_full;
    }

    /// While `is_refused`, the disk has space for the log, but for no new table.
    pub fn set_table_files_refused(&self, is_refused: bool) {
        lock(&self.disk).refuses_table_files = is_refused;
    }

    /// Makes the writes fail that would take the files beyond `capacity_bytes`, which `read_space` then reports.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        lock(&self.disk).capacity_bytes = capacity_bytes;
    }

    /// Sets the result of `read_space` for a disk without a capacity. It makes no write fail.
    pub fn set_reported_space(&self, space: DiskSpace) {
        lock(&self.disk).reported_space = space;
    }

    /// Flips one bit of a random non-empty file, and returns the file's name.
    pub fn flip_random_bit(&self) -> Option<String> {
        let disk = &mut *lock(&self.disk);
        let files = disk.directory.iter().filter(|(_, inode)| !lock(inode).data.is_empty());
        let (name, inode) = files.choose(&mut disk.random)?;
        let inode = &mut *lock(inode);
        let (offset, mask) = (disk.random.random_range(0..inode.data.len()), 1 << disk.random.random_range(0..8));
        inode.data[offset] ^= mask;
        if let Some(byte) = inode.durable_data.get_mut(offset) {
            *byte ^= mask;
        }
        Some(name.clone())
    }

    /// Durably removes a random file, and returns its name. The empty files together are as likely as one other file.
    pub fn remove_random_file(&self) -> Option<String> {
        let disk = &mut *lock(&self.disk);
        let (empty_files, files): (Vec<_>, Vec<_>) =
            disk.directory.iter().partition(|(_, inode)| lock(inode).data.is_empty());
        let empty_file = empty_files.into_iter().choose(&mut disk.random);
        let name = files.into_iter().chain(empty_file).choose(&mut disk.random)?.0.clone();
        disk.change_directory(DirectoryChange { removed: Some(name.clone()), added: None });
        disk.persist_directory();
        Some(name)
    }

    pub fn copy_image(&self) -> DiskImage {
        lock(&self.disk).directory.iter().map(|(name, inode)| (name.clone(), lock(inode).data.clone())).collect()
    }

    /// Durably replaces all files. An empty image wipes the disk.
    pub fn restore_image(&self, image: &DiskImage) {
        let disk = &mut *lock(&self.disk);
        disk.directory.clear();
        for (name, data) in image {
            let inode = Inode { data: data.clone(), durable_data: data.clone(), unsynced_ranges: Vec::new() };
            disk.directory.insert(name.clone(), Arc::new(Mutex::new(inode)));
        }
        disk.unsynced_changes.clear();
        disk.durable_directory = disk.directory.clone();
    }

    pub fn get_used_bytes(&self) -> u64 {
        lock(&self.disk).get_used_bytes()
    }

    /// Counts one operation towards the crash point.
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = lock(&self.disk);
        if let Some(count) = &mut disk.operations_until_crash {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("simulated crash"))?;
        }
        Ok(disk)
    }
}

impl Disk {
    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.directory.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        change.apply_to(&mut self.directory);
        self.unsynced_changes.push(change);
    }

    fn persist_directory(&mut self) {
        for change in self.unsynced_changes.drain(..) {
            change.apply_to(&mut self.durable_directory);
        }
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory.values().map(|inode| lock(inode).data.len() as u64).sum()
    }

    fn check_free_space(&self, added_bytes: u64) -> io::Result<()> {
        let exceeds_capacity = self.capacity_bytes.is_some_and(|bytes| self.get_used_bytes() + added_bytes > bytes);
        if self.is_full || exceeds_capacity { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut Directory) {
        if let Some(name) = &self.removed {
            directory.remove(name);
        }
        if let Some((name, inode)) = &self.added {
            // If an earlier rename of this file was lost, the file must not end up with two names.
            directory.retain(|_, other| !Arc::ptr_eq(inode, other));
            directory.insert(name.clone(), inode.clone());
        }
    }
}

impl Inode {
    fn persist_range(&mut self, range: Range<usize>) {
        write_extending(&mut self.durable_data, range.start, &self.data[range]);
    }

    fn persist_random_sectors(&mut self, random: &mut ChaCha8Rng) {
        for range in std::mem::take(&mut self.unsynced_ranges) {
            let probability = [0.0, 0.5, 0.95, 1.0][random.random_range(0..4)];
            for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
                if random.random_bool(probability) {
                    self.persist_range(sector * SECTOR_BYTES..self.data.len().min((sector + 1) * SECTOR_BYTES));
                }
            }
        }
    }
}

fn write_extending(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    contents.resize(contents.len().max(offset), 0);
    let (overwritten, appended) = data.split_at(data.len().min(contents.len() - offset));
    contents[offset..offset + overwritten.len()].copy_from_slice(overwritten);
    contents.extend_from_slice(appended);
}

impl FileSystem for SimulatedFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.disk).directory.keys().cloned().collect())
    }

    fn create_file(&self, name: &str, _caching: Caching) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_operation()?;
        disk.check_free_space(0)?;
        if disk.refuses_table_files && name.ends_with(".table") {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = SharedInode::default();
        disk.change_directory(DirectoryChange { removed: None, added: Some((name.to_owned(), inode.clone())) });
        Ok(Arc::new(SimulatedFile { file_system: self.clone(), inode }))
    }

    fn open_file(&self, name: &str, _caching: Caching) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(SimulatedFile { file_system: self.clone(), inode: lock(&self.disk).get_inode(name)? }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let added = Some((new_name.to_owned(), disk.get_inode(old_name)?));
        disk.change_directory(DirectoryChange { removed: Some(old_name.to_owned()), added });
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        disk.get_inode(name)?;
        disk.change_directory(DirectoryChange { removed: Some(name.to_owned()), added: None });
        Ok(())
    }

    fn read_space(&self) -> io::Result<DiskSpace> {
        let disk = lock(&self.disk);
        Ok(disk.capacity_bytes.map_or(disk.reported_space, |total_bytes| DiskSpace {
            available_bytes: total_bytes.saturating_sub(disk.get_used_bytes()),
            total_bytes,
        }))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_operation()?.persist_directory();
        Ok(())
    }
}

struct SimulatedFile {
    file_system: SimulatedFileSystem,
    inode: SharedInode,
}

impl File for SimulatedFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).data.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let failing_read_count = &mut lock(&self.file_system.disk).failing_read_count;
        if *failing_read_count > 0 {
            *failing_read_count -= 1;
            return Err(rustix::io::Errno::IO.into());
        }
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(lock(&self.inode).data.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let disk = self.file_system.begin_operation()?;
        let range = offset as usize..offset as usize + data.len();
        let added_bytes = range.end.saturating_sub(lock(&self.inode).data.len());
        if added_bytes > 0 {
            disk.check_free_space(added_bytes as u64)?;
        }
        let inode = &mut *lock(&self.inode);
        write_extending(&mut inode.data, range.start, data);
        inode.unsynced_ranges.push(range);
        Ok(())
    }

    fn truncate_to(&self, size_bytes: u64) -> io::Result<()> {
        let _disk = self.file_system.begin_operation()?;
        let (inode, end) = (&mut *lock(&self.inode), size_bytes as usize);
        inode.data.truncate(end);
        inode.durable_data.truncate(end);
        inode.unsynced_ranges.retain(|range| range.start < end);
        inode.unsynced_ranges.iter_mut().for_each(|range| range.end = range.end.min(end));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.file_system.begin_operation()?;
        let inode = &mut *lock(&self.inode);
        if std::mem::take(&mut disk.is_next_sync_failing) {
            inode.persist_random_sectors(&mut disk.random);
            return Err(io::Error::other("simulated sync failure"));
        }
        for range in std::mem::take(&mut inode.unsynced_ranges) {
            inode.persist_range(range);
        }
        Ok(())
    }
}
