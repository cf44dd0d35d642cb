//! The position after the last delivered batch, and the file that follows it.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, anyhow};
use kenvat_client::settlements::SettlementCursor;
use kenvat_client::write_private_file;

/// A save takes two syncs. After a crash, the deliveries of about this period are repeated.
const SAVE_INTERVAL: Duration = Duration::from_millis(200);

pub struct CursorFile {
    path: Option<PathBuf>,
    cursor: Option<SettlementCursor>,
    is_saved: bool,
    next_save_time: Instant,
}

impl CursorFile {
    pub fn open(path: Option<PathBuf>) -> Result<Self> {
        let read_cursor = |path: &PathBuf| {
            let cursor = match fs::read_to_string(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                Err(error) => Err(error.into()),
                Ok(text) => text.parse().map(Some).map_err(|error: &str| anyhow!(error)),
            };
            cursor.with_context(|| format!("cannot read the cursor file {}", path.display()))
        };
        let cursor = path.as_ref().map(read_cursor).transpose()?.flatten();
        Ok(Self { path, cursor, is_saved: true, next_save_time: Instant::now() })
    }

    pub fn get_cursor(&self) -> Option<&SettlementCursor> {
        self.cursor.as_ref()
    }

    pub fn set_cursor(&mut self, cursor: SettlementCursor) {
        self.is_saved &= self.path.is_none() || self.cursor.as_ref() == Some(&cursor);
        self.cursor = Some(cursor);
    }

    /// Returns `None` if there is nothing to save.
    pub fn get_save_delay(&self) -> Option<Duration> {
        (!self.is_saved).then(|| self.next_save_time.saturating_duration_since(Instant::now()))
    }

    pub async fn save_cursor(&mut self, sync_output: impl Future<Output = io::Result<()>>) -> Result<()> {
        if let (false, Some(path), Some(cursor)) = (self.is_saved, &self.path, &self.cursor) {
            sync_output.await.context("cannot sync the output")?;
            write_private_file(path, format!("{cursor}\n").as_bytes())
                .with_context(|| format!("cannot save the cursor file {}", path.display()))?;
            (self.is_saved, self.next_save_time) = (true, Instant::now() + SAVE_INTERVAL);
        }
        Ok(())
    }
}
