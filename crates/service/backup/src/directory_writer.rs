//! Writes a backup's parts to a directory without delaying the logs of nodes on the same disk.
//!
//! A sync of a log waits for whatever the disk has queued. Whole parts from 16 workers at once would queue 128 MiB, so
//! one piece of one part is in flight at a time. See `journal/online-backup.md`.

use std::io;
use std::path::PathBuf;

use kenvat_storage::{Caching, FileSystem, OsFileSystem};
use tokio::sync::Mutex;

/// A log write that reaches the disk behind a part's waits for at most this much.
const WRITE_BYTES: usize = 256 << 10;

/// Its lock is held while a part is written.
pub(crate) struct DirectoryWriter(Mutex<PathBuf>);

impl DirectoryWriter {
    pub fn new(root_directory: PathBuf) -> Self {
        Self(Mutex::new(root_directory))
    }

    /// Makes the file `relative_path` durable. A failure may leave a part of it, which no manifest names.
    pub async fn write_file(&self, relative_path: &str, contents: Vec<u8>) -> io::Result<()> {
        let root_directory = self.0.lock().await;
        let (directory, name) = relative_path.rsplit_once('/').unwrap_or(("", relative_path));
        let (directory, name) = (root_directory.join(directory), name.to_owned());
        tokio::task::spawn_blocking(move || write_in_pieces(&OsFileSystem::new_unlocked(directory)?, &name, &contents))
            .await?
    }
}

fn write_in_pieces(directory: &dyn FileSystem, name: &str, contents: &[u8]) -> io::Result<()> {
    let file = directory.create_file(name, Caching::Buffered)?;
    for (piece, offset) in contents.chunks(WRITE_BYTES).zip((0..).step_by(WRITE_BYTES)) {
        file.write_all_at(piece, offset)?;
        file.write_back_range(offset, piece.len() as u64)?;
    }
    file.sync_data()?;
    directory.sync_directory()
}

#[cfg(test)]
mod tests {
    use kenvat_storage::SimulatedFileSystem;

    use super::*;

    #[test]
    fn file_of_several_pieces_survives_a_power_loss() {
        let contents = Vec::from_iter((0..2 * WRITE_BYTES + 5).map(|index| (index % 251) as u8));
        for seed in 0..8 {
            let directory = SimulatedFileSystem::new(seed);
            write_in_pieces(&directory, "part", &contents).unwrap();
            directory.lose_power();
            let (file, mut stored) = (directory.open_file("part", Caching::Buffered).unwrap(), vec![0; contents.len()]);
            file.read_exact_at(&mut stored, 0).unwrap();
            assert!(stored == contents && file.get_size().unwrap() == contents.len() as u64, "seed {seed}");
        }
    }
}
