//! Updates without a stop, from this release to the next one that [`test_version`] invents.

#![cfg(debug_assertions)]

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kenvat_checker::check::check_history;
use kenvat_checker::history::read_history;
use kenvat_checker::run::record_procedure;
use kenvat_checker::workloads::LoadOptions;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::client::{CLIENT_ALPN, ClientHello, ClientResponse, ServerHello};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::test_version::{self, convert_client_frame};
use kenvat_protocol::versions::{FormatVersion, RELEASE_VERSIONS, VersionRange};
use serde_json::{Value, json};

use self::Release::{Current, Next};
use crate::bad_input::{encode_frame, exchange_bytes};
use crate::fixture::{Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, wait_until};

const CURRENT: FormatVersion = RELEASE_VERSIONS.newest;
const NEXT: FormatVersion = test_version::VERSION;

#[derive(Clone, Copy, PartialEq)]
enum Release {
    Current,
    Next,
}

impl Release {
    fn get_environment(self) -> Vec<(String, String)> {
        Vec::from_iter((self == Next).then(|| (test_version::VARIABLE.to_owned(), "1".to_owned())))
    }

    fn build_command(self, cluster: &LocalCluster, arguments: &str) -> Command {
        let mut command = build_command(cluster.directory(), arguments);
        command.env("KENVAT_PROFILE", cluster.admin_profile_path()).envs(self.get_environment());
        command.arg(format!("--timeout-s={}", TEST_TIMEOUT.as_secs()));
        command
    }

    /// Starts a stopped node, and returns the status of the healthy cluster.
    fn start_node(self, cluster: &LocalCluster, node_index: usize) -> Result<Value> {
        cluster.set_node_environment(node_index, self.get_environment())?;
        cluster.restart_node(node_index)?;
        cluster.wait_until_ready()?;
        // Unlike `healthy`, this does not wait for the alarms that so many restarts raise.
        self.build_command(cluster, "status --wait replicated").get_json()
    }

    fn update_node(self, cluster: &LocalCluster, node_index: usize) -> Result<Value> {
        cluster.stop_nodes([node_index])?;
        self.start_node(cluster, node_index)
    }

    /// A command fails if a node is slow to answer it, so it is repeated until its output has `expected_text`.
    fn wait_for_output(self, cluster: &LocalCluster, arguments: &str, expected_text: &str) -> Result<()> {
        let start = Instant::now();
        loop {
            let output = self.build_command(cluster, arguments).output()?;
            let text = String::from_utf8([output.stdout, output.stderr].concat())?;
            if text.contains(expected_text) {
                return Ok(());
            }
            ensure!(start.elapsed() < TEST_TIMEOUT, "expected {expected_text:?} from `{arguments}`:\n{text}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

/// Starts a stopped node with the current release, which must exit by itself.
fn assert_current_release_is_refused(cluster: &LocalCluster, node_index: usize, expected_text: &str) -> Result<()> {
    let (log_path, start) = (cluster.get_log_path(node_index), Instant::now());
    fs::remove_file(&log_path)?;
    cluster.set_node_environment(node_index, Current.get_environment())?;
    cluster.restart_node(node_index)?;
    while cluster.get_exit_status(node_index).is_none() {
        ensure!(start.elapsed() < TEST_TIMEOUT, "the node at index {node_index} runs with the earlier release");
        std::thread::sleep(Duration::from_millis(20));
    }
    let log = fs::read_to_string(log_path)?;
    ensure!(log.contains(expected_text), "expected {expected_text:?} in:\n{log}");
    cluster.kill_node(node_index)
}

fn update_go_back_and_finalize(cluster: &LocalCluster) -> Result<()> {
    const FINALIZE: &str = "cluster finalize-upgrade";
    Current.wait_for_output(cluster, FINALIZE, &format!("already has format version {CURRENT}"))?;
    Next.update_node(cluster, 0)?;
    Current.wait_for_output(cluster, "status", &format!("why: nodes 2, 3 do not support version {NEXT}"))?;
    Next.wait_for_output(cluster, FINALIZE, &format!("nodes 2, 3 do not support format version {NEXT}"))?;
    Next.update_node(cluster, 1)?;
    Next.update_node(cluster, 2)?;
    Current.wait_for_output(cluster, "status", "and can still go back")?;

    // Both nodes read logs that the next release has written. Neither may find them damaged.
    for node_index in [1, 0] {
        cluster.kill_node(node_index)?;
        fs::remove_file(cluster.get_log_path(node_index))?;
        ensure!(Current.start_node(cluster, node_index)?["format_version"] == CURRENT);
        let log = fs::read_to_string(cluster.get_log_path(node_index))?;
        ensure!(!log.contains("operation kind"), "{log}");
    }
    cluster.save_data_copy(1)?;
    Next.update_node(cluster, 0)?;
    cluster.stop_nodes([1])?;
    Next.wait_for_output(cluster, FINALIZE, "are unreachable; start them")?;
    ensure!(Next.start_node(cluster, 1)?["format_version"] == CURRENT);
    Next.wait_for_output(cluster, FINALIZE, &format!("has format version {NEXT}"))?;
    for release in [Current, Next] {
        release.wait_for_output(cluster, "status", &format!("Format version: {NEXT}"))?;
    }
    Next.wait_for_output(cluster, "cluster events", "finalize_upgrade")?;

    // The current release runs on no directory of the node: neither the raised one, nor an earlier or an empty one.
    let raised_directory = format!("has format version {NEXT}; this build supports versions 1 to {CURRENT}");
    let raised_cluster = format!("the cluster has format version {NEXT}, but this executable supports");
    cluster.kill_node(1)?;
    assert_current_release_is_refused(cluster, 1, &raised_directory)?;
    cluster.roll_back_node(1)?;
    assert_current_release_is_refused(cluster, 1, &raised_cluster)?;
    Next.start_node(cluster, 1)?;
    cluster.kill_node(1)?;
    assert_current_release_is_refused(cluster, 1, &raised_directory)?;
    cluster.wipe_node(1)?;
    assert_current_release_is_refused(cluster, 1, &format!("cannot join the cluster: {raised_cluster}"))?;
    let status = Next.start_node(cluster, 1)?;
    ensure!(!status["problems"].to_string().contains("unfinalized_upgrade"), "{status}");
    cluster.check_processes()
}

/// The checker's clients are of the current release throughout.
#[test]
fn history_of_an_update_with_a_step_back_has_no_violation() -> Result<()> {
    let options = LocalClusterOptions { shards_per_worker: Some(1), ..Fixture::create_options(3, 1) };
    let cluster = Arc::new(LocalCluster::start(options)?);
    let history_path = cluster.directory().join("history.jsonl");
    record_procedure(
        &cluster,
        LoadOptions { scale: 1, program_count: 2, delay_ms: 20 },
        &history_path,
        update_go_back_and_finalize,
    )?;
    let report = check_history(&read_history(&history_path)?);
    assert!(report.violations.is_empty(), "{report}");
    for name in ["counter adds", "messages between vats", "offers", "audits"] {
        assert!(report.counts.iter().any(|(key, &count)| key.starts_with(name) && count > 0), "no {name}:\n{report}");
    }
    Ok(())
}

/// Returns the version that the first node chooses for a client of the next release, after checking that the node uses it.
fn negotiate_version(fixture: &Fixture) -> Result<FormatVersion> {
    let hello = ClientHello { versions: VersionRange { oldest: CURRENT, newest: NEXT }, worker_index: None };
    // It is malformed in both versions, so the node answers and closes the connection.
    let request = [encode_frame(&encode_value(&hello)), encode_frame(&[0x55; 8])].concat();
    let response = exchange_bytes(fixture, CLIENT_ALPN, &request)?;
    let ServerHello::Accepted { version, .. } = decode_value(&response[4..])? else { anyhow::bail!("it is refused") };
    let frame = convert_client_frame(version, response[4 + usize::from(response[0]) + 4..].to_vec());
    assert!(matches!(decode_value(&frame)?, ClientResponse::ProtocolError { .. }));
    Ok(version)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connections_backups_and_archives_change_their_format_only_at_the_finalization() -> Result<()> {
    let options = LocalClusterOptions { shards_per_worker: Some(1), ..Fixture::create_options(3, 1) };
    let fixture = Fixture::start_with_options(options.clone()).await?;
    let (cluster, counter) = (&fixture.cluster, fixture.spawn_vat(COUNTER, None).await?);
    let verify = |release: Release, name: &str| {
        let mut command = build_command(cluster.directory(), &format!("backup verify {name}"));
        command.envs(release.get_environment());
        command
    };
    fixture.home.set_reference("counter", &counter).await?;
    (0..3).try_for_each(|node_index| Next.update_node(cluster, node_index).map(drop))?;
    Next.build_command(cluster, "archive start archive").capture_output(true)?;
    call_method(&counter, "add", json!([1])).await?;
    crate::archive::wait_until_archived(&fixture).await?;
    Next.build_command(cluster, "backup create before").capture_output(true)?;
    ["before", "archive"].into_iter().try_for_each(|name| verify(Current, name).capture_output(true).map(drop))?;
    assert_eq!(negotiate_version(&fixture)?, CURRENT);

    Current.wait_for_output(cluster, "cluster finalize-upgrade", &format!("has format version {NEXT}"))?;
    wait_until(async || Ok(negotiate_version(&fixture)? == NEXT)).await?;
    assert_eq!(call_method(&counter, "add", json!([1])).await?, 2);
    let refusal = format!("it has format version {NEXT}, but this executable has version {CURRENT}");
    // A shard adopts the version with its first batch after the map has reached its leader.
    wait_until(async || Ok(String::from_utf8(verify(Current, "archive").output()?.stderr)?.contains(&refusal))).await?;
    crate::archive::wait_until_archived(&fixture).await?;
    Next.build_command(cluster, "backup create after").capture_output(true)?;
    verify(Current, "after").assert_fails_with(&refusal);
    verify(Next, "archive").capture_output(true)?;

    let restore_location = Some(cluster.directory().join("after").display().to_string());
    let restore_options = LocalClusterOptions { restore_location, shards_per_worker: None, ..options };
    let restored =
        LocalCluster::start(LocalClusterOptions { environment: Next.get_environment(), ..restore_options.clone() })?;
    let restore = format!("restore {} --keep-tokens", cluster.directory().join("after").display());
    Next.build_command(&restored, &restore).capture_output(true)?;
    let home = kenvat_client::objects::Home(connect_client(&restored)?.open_session(&fixture.token).await?.root());
    assert_eq!(call_method(&home.get_reference("counter").await?, "add", json!([1])).await?, 3);
    drop(restored);
    let refusal = format!("it has format version {NEXT}, but this cluster has version {CURRENT}");
    Next.build_command(&LocalCluster::start(restore_options)?, &restore).assert_fails_with(&refusal);
    Ok(())
}
