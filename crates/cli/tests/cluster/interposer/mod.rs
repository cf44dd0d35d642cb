//! Runs `kenvat` with `library.rs` preloaded.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::fixture::{BINARY, RunCommand};

pub struct Interposer {
    directory: TempDir,
}

impl Interposer {
    pub fn build() -> Result<Self> {
        let interposer = Self { directory: TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))? };
        let [source_path, library_path, sync_log_path, stall_marker_path] =
            ["library.rs", "library.so", "syncs", "stalled"].map(|name| interposer.directory.path().join(name));
        fs::write(&source_path, include_str!("library.rs"))?;
        let mut compiler = Command::new("rustc");
        compiler.args(["--edition=2024", "--crate-type=cdylib", "-o"]).args([&library_path, &source_path]);
        compiler.capture_output(true)?;
        let script = format!(
            "#!/bin/sh\nLD_PRELOAD={library_path:?} INTERPOSER_SYNC_LOG={sync_log_path:?} \
             INTERPOSER_STALL_MARKER={stall_marker_path:?} exec {BINARY:?} \"$@\"\n"
        );
        // A child of another thread could inherit a descriptor that is open for writing, and so make `execve` fail.
        let script_path = interposer.directory.path().join("script");
        fs::write(&script_path, script)?;
        fs::set_permissions(&script_path, fs::Permissions::from_mode(0o700))?;
        Command::new("cp").args([script_path, interposer.get_binary_path()]).capture_output(true)?;
        Ok(interposer)
    }

    /// Returns a replacement for [`BINARY`].
    pub fn get_binary_path(&self) -> PathBuf {
        self.directory.path().join("kenvat")
    }

    /// Returns `command`, which runs [`BINARY`], with the library preloaded.
    pub fn wrap_command(&self, command: &Command) -> Command {
        let mut wrapped = Command::new(self.get_binary_path());
        wrapped.args(command.get_args()).current_dir(command.get_current_dir().unwrap_or(".".as_ref()));
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => wrapped.env(name, value),
                None => wrapped.env_remove(name),
            };
        }
        wrapped
    }

    /// Returns the arguments of all calls of `fsync` since the last call, in their order.
    pub fn take_synced_paths(&self) -> Result<Vec<PathBuf>> {
        let log_path = self.directory.path().join("syncs");
        let paths = fs::read_to_string(&log_path)?.lines().map(PathBuf::from).collect();
        fs::remove_file(log_path)?;
        Ok(paths)
    }

    /// Returns whether a thread is blocked on a path that contains `stalled-mount`, or on a file beside `stalled-syncs`.
    pub fn has_stalled_thread(&self) -> bool {
        self.directory.path().join("stalled").exists()
    }
}
