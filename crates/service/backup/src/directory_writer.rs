//! Writes a backup's parts to a directory without delaying the logs of nodes on the same disk.
//!
//! A sync of a log waits for whatever the disk has queued. Whole parts from 16 workers at once would queue 128 MiB, so
//! one piece of one part is in flight at a time. A virtual disk may also be fast only for a burst, and then limit all its
//! users together, so the writer pauses when its writes slow down. See `journal/online-backup.md`.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kenvat_storage::{Caching, FileSystem, OsFileSystem};
use tokio::sync::Mutex;

/// A log write that reaches the disk behind a part's waits for at most this much.
const WRITE_BYTES: usize = 256 << 10;
/// The time of a smaller file is mostly that of its syncs, and says little about the disk's throughput.
const MIN_TIMED_BYTES: usize = 4 << 20;
/// The disk counts as congested once a file takes this multiple of the best time per byte.
const CONGESTED_TIME_FACTOR: f64 = 3.0;
/// The pause is this multiple of the time beyond that.
const PAUSE_FACTOR: f64 = 16.0;
/// However congested the disk is, the backup continues.
const MAX_PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct DirectoryWriter {
    root_directory: PathBuf,
    /// Is held while a file is written, and during the pause after it.
    backoff: Mutex<Backoff>,
    /// Whether a node may share the disk.
    pub is_paced: bool,
}

struct Backoff {
    min_seconds_per_byte: f64,
}

impl Backoff {
    fn new() -> Self {
        Self { min_seconds_per_byte: f64::INFINITY }
    }

    /// Returns how long to leave the disk to others after `size_bytes` have taken `write_time`.
    fn record_write(&mut self, size_bytes: usize, write_time: Duration) -> Duration {
        if size_bytes < MIN_TIMED_BYTES {
            return Duration::ZERO;
        }
        self.min_seconds_per_byte = self.min_seconds_per_byte.min(write_time.as_secs_f64() / size_bytes as f64);
        let allowed_time =
            Duration::from_secs_f64(CONGESTED_TIME_FACTOR * self.min_seconds_per_byte * size_bytes as f64);
        write_time.saturating_sub(allowed_time).mul_f64(PAUSE_FACTOR).min(MAX_PAUSE)
    }
}

impl DirectoryWriter {
    pub fn new(root_directory: PathBuf) -> Self {
        Self { root_directory, backoff: Mutex::new(Backoff::new()), is_paced: true }
    }

    /// Makes the file `relative_path` durable. A failure may leave a part of it, which no manifest names.
    pub async fn write_file(&self, relative_path: &str, contents: Bytes) -> io::Result<()> {
        let (directory, name) = relative_path.rsplit_once('/').unwrap_or(("", relative_path));
        let (directory, name, size_bytes) = (self.root_directory.join(directory), name.to_owned(), contents.len());
        let write_timed = move || {
            let (directory, start) = (OsFileSystem::new_unlocked(directory)?, Instant::now());
            write_in_pieces(&directory, &name, &contents).map(|()| start.elapsed())
        };
        if !self.is_paced {
            return tokio::task::spawn_blocking(write_timed).await?.map(drop);
        }
        let mut backoff = self.backoff.lock().await;
        let write_time = tokio::task::spawn_blocking(write_timed).await??;
        tokio::time::sleep(backoff.record_write(size_bytes, write_time)).await;
        Ok(())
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
    fn pauses_only_while_the_disk_is_much_slower_than_it_has_been() {
        for (write_times_ms, expected_pauses_ms) in
            [([50, 140, 200, 900, 60], [0, 0, 800, 5_000, 0]), ([900, 900, 1_000, 2_000, 900], [0; 5])]
        {
            let mut backoff = Backoff::new();
            let pauses = write_times_ms.map(|time_ms| backoff.record_write(8 << 20, Duration::from_millis(time_ms)));
            assert_eq!(pauses.map(|pause| (pause.as_secs_f64() * 1e3).round() as u64), expected_pauses_ms);
            assert_eq!(backoff.record_write(1_000, Duration::from_secs(1)), Duration::ZERO);
        }
    }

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
