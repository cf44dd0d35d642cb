//! A Prometheus server that scrapes a local cluster, and evaluates the shipped alert rules without their delays.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use kenvat_local_cluster::LocalCluster;
use serde_json::{Value, json};

use crate::fixture::{ProcessGuard, RunCommand, TEST_TIMEOUT, wait_until};

pub struct Prometheus {
    _process: ProcessGuard,
    address: String,
}

pub fn get_monitoring_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../monitoring").join(name)
}

impl Prometheus {
    /// Returns once it has scraped every node.
    pub async fn start(cluster: &LocalCluster) -> Result<Self> {
        let directory = cluster.directory();
        let rules = fs::read_to_string(get_monitoring_path("alerts.yml"))?;
        let rule_lines = Vec::from_iter(rules.lines().filter(|line| !line.trim_start().starts_with("for:")));
        fs::write(directory.join("alerts.yml"), rule_lines.join("\n"))?;
        let targets = Vec::from_iter((0..cluster.node_count()).map(|node_index| get_instance(cluster, node_index)));
        let configuration = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "250ms" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{
                "job_name": "kenvat",
                "scheme": "https",
                "tls_config": { "ca_file": "credentials/ca.pem" },
                "static_configs": [{ "targets": targets }],
            }],
        });
        fs::write(directory.join("prometheus.yml"), configuration.to_string())?;
        let log_path = directory.join("prometheus.log");
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
            "--web.listen-address=127.0.0.1:0",
        ]);
        command.current_dir(directory).env("GOMAXPROCS", "2").stderr(File::create(&log_path)?);
        let process =
            ProcessGuard(command.spawn().context("cannot start prometheus; run scripts/install-test-dependencies")?);

        let mut log = String::new();
        let startup = wait_until(async || {
            log = fs::read_to_string(&log_path)?;
            Ok(log.contains("ready to receive web requests") && find_address(&log).is_some())
        });
        startup.await.with_context(|| log.clone())?;
        let prometheus = Self { _process: process, address: find_address(&log).expect("it was found").to_owned() };
        prometheus.wait_for_data(&format!("count(kenvat_ready) == {}", cluster.node_count())).await?;
        Ok(prometheus)
    }

    /// Returns whether `query` has a result that is a number.
    pub fn has_data(&self, query: &str) -> Result<bool> {
        let mut command = Command::new("curl");
        command.args(["--silent", "--show-error", "--noproxy", "*", "--max-time", &TEST_TIMEOUT.as_secs().to_string()]);
        command.args(["--data-urlencode", &format!("query={query}"), &format!("http://{}/api/v1/query", self.address)]);
        let response: Value = serde_json::from_str(&command.capture_output(true)?)?;
        let series = response["data"]["result"].as_array().with_context(|| format!("{query}: {response}"))?;
        Ok(series.iter().any(|series| series["value"][1] != "NaN"))
    }

    pub async fn wait_for_data(&self, query: &str) -> Result<()> {
        wait_until(async || self.has_data(query)).await.with_context(|| format!("{query} has no data"))
    }
}

/// Returns the value of the label `instance` of a node's samples.
pub fn get_instance(cluster: &LocalCluster, node_index: usize) -> String {
    cluster.get_http_url(node_index).trim_start_matches("http://").to_owned()
}

fn find_address(log: &str) -> Option<&str> {
    Some(log.split_once("msg=\"Listening on\" address=")?.1.split_once('\n')?.0)
}
