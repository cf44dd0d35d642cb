//! Standard output as the destination of an export, whose cursor may pass only what the output has kept.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_client::settlements::Settlement;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};

use super::rows;
use crate::output::{RecordFormat, write_output};

const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// No record is longer.
const MAX_LINE_BYTES: u64 = 16 << 20;

pub struct RecordWriter {
    file: File,
    format: RecordFormat,
    needs_header: bool,
}

impl RecordWriter {
    /// With `is_resuming`, a file's content is that of earlier runs.
    pub fn open(format: RecordFormat, is_resuming: bool) -> Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let mut writer = Self { file, format, needs_header: true };
        if is_resuming && writer.file.metadata()?.is_file() {
            writer.end_last_line().context("cannot end the output's last line")?;
            writer.needs_header = writer.file.metadata()?.len() == 0;
        }
        Ok(writer)
    }

    /// Removes the part of a record that a killed or failed run has left, or else ends the line.
    fn end_last_line(&mut self) -> io::Result<()> {
        // The descriptor is open only for writing, and another user may have opened it.
        let Ok(input) = File::open("/dev/stdout") else { return Ok(()) };
        let length = input.metadata()?.len();
        let start = length.saturating_sub(MAX_LINE_BYTES);
        let mut tail = vec![0; (length - start) as usize];
        input.read_exact_at(&mut tail, start)?;
        match tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default() {
            [] => Ok(()),
            line if rows::is_partial_record(line, self.format) => {
                self.file.set_len(length - line.len() as u64)?;
                self.file.seek(SeekFrom::End(0)).map(drop)
            }
            _ => io::Write::write_all(&mut self.file, b"\n"),
        }
    }

    pub async fn write_settlements(&mut self, settlements: &[Settlement]) -> Result<()> {
        let bytes = match self.format {
            RecordFormat::Jsonl => rows::format_json_lines(settlements)?,
            RecordFormat::Csv => rows::format_csv(settlements, std::mem::take(&mut self.needs_header))?,
        };
        write_output(bytes).await
    }

    /// Returns once a file has stored all that was written, or the reader of a pipe or a socket has taken it.
    pub async fn sync_output(&self) -> io::Result<()> {
        let file_type = self.file.metadata()?.file_type();
        if file_type.is_file() {
            return self.file.sync_data();
        }
        while file_type.is_fifo() || file_type.is_socket() {
            // A socket's reader that leaves sets the error before it discards the bytes.
            let has_unread_bytes = if file_type.is_fifo() {
                rustix::io::ioctl_fionread(&self.file)? > 0
            } else {
                has_queued_bytes(&self.file)?
            };
            let mut descriptors = [PollFd::new(&self.file, PollFlags::empty())];
            poll(&mut descriptors, Some(&Timespec::default()))?;
            if descriptors[0].revents().contains(PollFlags::ERR)
                && (file_type.is_socket() || rustix::io::ioctl_fionread(&self.file)? > 0)
            {
                return Err(io::ErrorKind::BrokenPipe.into());
            } else if !has_unread_bytes {
                break;
            }
            tokio::time::sleep(PIPE_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Node.js gives its child processes Unix sockets in place of pipes.
#[allow(unsafe_code, reason = "rustix has no wrapper of this request")]
fn has_queued_bytes(socket: &File) -> io::Result<bool> {
    // SAFETY: For a socket, `TIOCOUTQ` writes one `int`.
    Ok(unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }? > 0)
}
