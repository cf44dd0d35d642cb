//! A directory whose changes stay in memory, so that storage can recover from a disk without writing to it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use super::{Caching, DiskSpace, File, FileSystem};

const UNPOISONED: &str = "no operation panics";

/// Only reads from the directory that it covers.
pub struct OverlayFileSystem {
    base: Arc<dyn FileSystem>,
    files: Mutex<BTreeMap<String, Arc<OverlayFile>>>,
}

struct OverlayFile {
    base: Arc<dyn FileSystem>,
    /// `None` for a new file. The base file is opened for each read, so that the overlay holds no descriptor.
    base_name: Option<String>,
    changes: Mutex<Changes>,
}

#[derive(Default)]
struct Changes {
    /// The base file's bytes from this offset on are cut off.
    truncated_size_bytes: Option<u64>,
    /// With their offsets, from oldest to newest.
    writes: Vec<(u64, Vec<u8>)>,
}

impl OverlayFileSystem {
    pub fn new(base: Arc<dyn FileSystem>) -> io::Result<Self> {
        let create_entry = |name: String| (name.clone(), OverlayFile::new(&base, Some(name)));
        let files = Mutex::new(base.list_files()?.into_iter().map(create_entry).collect());
        Ok(Self { base, files })
    }
}

impl FileSystem for OverlayFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().expect(UNPOISONED).keys().cloned().collect())
    }

    fn create_file(&self, name: &str, _: Caching) -> io::Result<Arc<dyn File>> {
        let file = OverlayFile::new(&self.base, None);
        self.files.lock().expect(UNPOISONED).insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn open_file(&self, name: &str, _: Caching) -> io::Result<Arc<dyn File>> {
        let file = self.files.lock().expect(UNPOISONED).get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        file.open_base()?;
        Ok(file)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock().expect(UNPOISONED);
        let file = files.remove(old_name).ok_or(io::ErrorKind::NotFound)?;
        files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.lock().expect(UNPOISONED).remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn read_space(&self) -> io::Result<DiskSpace> {
        self.base.read_space()
    }
}

impl OverlayFile {
    fn new(base: &Arc<dyn FileSystem>, base_name: Option<String>) -> Arc<Self> {
        Arc::new(Self { base: base.clone(), base_name, changes: Mutex::default() })
    }

    fn open_base(&self) -> io::Result<Option<Arc<dyn File>>> {
        self.base_name.as_ref().map(|name| self.base.open_file(name, Caching::Buffered)).transpose()
    }

    /// Returns the size of the base file's visible part, and that of the whole file.
    fn measure_sizes(&self, base: Option<&dyn File>) -> io::Result<(u64, u64)> {
        let changes = self.changes.lock().expect(UNPOISONED);
        let base_bytes = base.map_or(Ok(0), File::get_size)?.min(changes.truncated_size_bytes.unwrap_or(u64::MAX));
        let write_ends = changes.writes.iter().map(|(offset, data)| offset + data.len() as u64);
        Ok((base_bytes, write_ends.fold(base_bytes, u64::max)))
    }
}

impl File for OverlayFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.measure_sizes(self.open_base()?.as_deref())?.1)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (base, end) = (self.open_base()?, offset + buffer.len() as u64);
        let (base_bytes, size_bytes) = self.measure_sizes(base.as_deref())?;
        if end > size_bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let (base_part, rest) = buffer.split_at_mut((base_bytes.clamp(offset, end) - offset) as usize);
        base.filter(|_| !base_part.is_empty()).map_or(Ok(()), |base| base.read_exact_at(base_part, offset))?;
        rest.fill(0);
        for (write_offset, data) in &self.changes.lock().expect(UNPOISONED).writes {
            let (first, last) = (offset.max(*write_offset), end.min(write_offset + data.len() as u64));
            if first < last {
                let get_range = |origin: u64| (first - origin) as usize..(last - origin) as usize;
                buffer[get_range(offset)].copy_from_slice(&data[get_range(*write_offset)]);
            }
        }
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.changes.lock().expect(UNPOISONED).writes.push((offset, data.to_vec()));
        Ok(())
    }

    fn truncate_to(&self, size_bytes: u64) -> io::Result<()> {
        let Changes { truncated_size_bytes, writes } = &mut *self.changes.lock().expect(UNPOISONED);
        *truncated_size_bytes = Some(size_bytes.min(truncated_size_bytes.unwrap_or(u64::MAX)));
        writes.retain(|&(offset, _)| offset < size_bytes);
        writes.iter_mut().for_each(|(offset, data)| data.truncate((size_bytes - *offset) as usize));
        // An empty write extends a shorter file with zeros.
        writes.push((size_bytes, Vec::new()));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::SimulatedFileSystem;

    fn read_contents(directory: &dyn FileSystem, name: &str) -> Vec<u8> {
        let file = directory.open_file(name, Caching::Buffered).unwrap();
        let mut contents = vec![0xee; file.get_size().unwrap() as usize];
        (0..)
            .step_by(7)
            .zip(contents.chunks_mut(7))
            .for_each(|(offset, part)| file.read_exact_at(part, offset).unwrap());
        assert!(file.read_exact_at(&mut [0], contents.len() as u64).is_err());
        contents
    }

    #[test]
    fn shows_writes_and_truncations_without_changing_its_base() {
        let base = Arc::new(SimulatedFileSystem::new(0));
        base.create_file("old", Caching::Buffered).unwrap().write_all_at(&[1; 50], 0).unwrap();
        for seed in 0..20 {
            let (overlay, rng) = (OverlayFileSystem::new(base.clone()).unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
            overlay.rename_file("old", "new").unwrap();
            let (file, mut expected_contents) = (overlay.open_file("new", Caching::Buffered).unwrap(), vec![1; 50]);
            for value in 2..20 {
                let (offset, length) = (rng.random_range(0..80), rng.random_range(1..20));
                if rng.random_ratio(1, 4) {
                    file.truncate_to(offset as u64).unwrap();
                    expected_contents.resize(offset, 0);
                } else {
                    file.write_all_at(&vec![value; length], offset as u64).unwrap();
                    expected_contents.resize(expected_contents.len().max(offset + length), 0);
                    expected_contents[offset..offset + length].fill(value);
                }
                assert_eq!(read_contents(&overlay, "new"), expected_contents, "seed {seed}");
            }
            overlay.remove_file("new").unwrap();
            assert_eq!(overlay.list_files().unwrap(), [""; 0]);
        }
        assert_eq!(read_contents(&*base, "old"), [1; 50]);
    }
}
