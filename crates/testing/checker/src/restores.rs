//! Archives a local cluster during its run, and afterwards restores random times of that archive into new clusters.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context as _, Result, ensure};
use kenvat_backup::archive::format_time_us;
use kenvat_client::settlements::{SettlementOptions, SettlementReader};
use kenvat_client::{Client, ClientOptions, Operator};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use rand::seq::IndexedRandom;
use serde_json::Value;

use crate::history::Operation;
use crate::recorder::Recorder;
use crate::workloads::encode_settlement;

const RESTORED_NODE_COUNT: usize = 3;

pub struct Archive {
    binary: PathBuf,
    location: String,
}

impl Archive {
    pub fn start(cluster: &LocalCluster) -> Result<Self> {
        let location = cluster.directory().join("archive").display().to_string();
        let archive = Self { binary: cluster.binary().to_owned(), location };
        archive.run_command(&cluster.admin_profile_path(), &["archive", "start", &archive.location])?;
        Ok(archive)
    }

    /// Stops `cluster`. Each restore must pass an audit, and its feed of settlements goes into the history.
    pub fn record_restores(&self, cluster: &LocalCluster, restore_count: usize, recorder: &Recorder) -> Result<()> {
        let profile_path = cluster.admin_profile_path();
        self.run_command(&profile_path, &["archive", "stop"])?;
        cluster.stop_nodes(0..cluster.node_count())?;
        let summary = self.run_command(&profile_path, &["backup", "verify", &self.location])?;
        let list_seconds =
            |range: &Value| Some(range["first_unix_time_s"].as_u64()?..=range["last_unix_time_s"].as_u64()?);
        let ranges = summary["ranges"].as_array().with_context(|| format!("{summary} has no `ranges`"))?;
        let times_s = Vec::from_iter(ranges.iter().filter_map(list_seconds).flatten());
        for time_us in times_s.choose_multiple(&mut rand::rng(), restore_count).map(|time_s| time_s * 1_000_000) {
            let time = format_time_us(time_us);
            let settlements = self.restore_time(&time).with_context(|| format!("the restore of {time}"))?;
            let call_id = recorder.write_request(Operation::ReadRestoredSettlements { time_us }, None);
            recorder.write_response(call_id, Ok(settlements));
        }
        Ok(())
    }

    /// Returns the restored settlements.
    fn restore_time(&self, time: &str) -> Result<Value> {
        let cluster = LocalCluster::start(LocalClusterOptions {
            workers_per_node: Some(1),
            restore_location: Some(self.location.clone()),
            ..LocalClusterOptions::new(&self.binary, RESTORED_NODE_COUNT)
        })?;
        let profile_path = cluster.admin_profile_path();
        self.run_command(&profile_path, &["restore", &self.location, "--keep-tokens", "--to-time", time])?;
        self.run_command(&profile_path, &["audit"])?;
        let settlements = read_settlements(&cluster)?;
        cluster.check_processes().map(|()| settlements)
    }

    fn run_command(&self, profile_path: &Path, arguments: &[&str]) -> Result<Value> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--json").env("KENVAT_PROFILE", profile_path).env_remove("KENVAT_TOKEN");
        let output = command.output().with_context(|| format!("cannot start {}", self.binary.display()))?;
        let [result, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "`kenvat {}` failed: {errors:.2000}{result:.2000}", arguments.join(" "));
        Ok(serde_json::from_str(&result)?)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn read_settlements(cluster: &LocalCluster) -> Result<Value> {
    let profile = cluster.admin_profile();
    let client = Client::connect_lazily(&profile, ClientOptions::default())?;
    let operator = Operator { client, token: profile.token.context("the administrator's profile has no token")? };
    let (mut reader, mut settlements) =
        (SettlementReader::open(operator, SettlementOptions::default()).await?, Vec::new());
    while let Some(batch) = reader.read_batch(usize::MAX).await? {
        settlements.extend(batch.settlements.iter().map(encode_settlement));
    }
    Ok(settlements.into())
}
