//! The conversion must list the ledgers that shard 1 does not list.

use std::process::Command;

use anyhow::Result;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};

use crate::fixture::{BINARY, RunCommand, TEST_TIMEOUT, build_command};

/// A backup of 0.2.0 in which `recover_purses` has run as the `Start` turn of all ledgers but one.
const ARCHIVE_PATH: &str = "tests/damaged-backups/unlisted-ledgers-0.2.0.tar.xz";
const LEDGER_COUNT: usize = 4;

#[test]
fn conversion_registers_the_ledgers_that_an_earlier_release_did_not_list() -> Result<()> {
    let (directory, mut tar) = (tempfile::tempdir()?, Command::new("tar"));
    tar.args(["--extract", "--file", ARCHIVE_PATH, "--directory"]).arg(directory.path()).capture_output(true)?;
    let cluster = LocalCluster::start(LocalClusterOptions {
        restore_location: Some(directory.path().join("backup").display().to_string()),
        workers_per_node: Some(1),
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    })?;
    let build_admin_command = |arguments: &str| {
        let mut command = build_command(directory.path(), arguments);
        command.env("KENVAT_PROFILE", cluster.admin_profile_path());
        command
    };
    build_admin_command("restore backup --keep-tokens").assert_prints("Restored backup");
    build_admin_command("status --wait").capture_output(true)?;

    assert_eq!(build_admin_command("audit").get_json()?["balanced_count"], LEDGER_COUNT);
    cluster.check_processes()
}
