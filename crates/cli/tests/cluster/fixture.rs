//! A local cluster with one account, and ways to run the command line against it.

use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kenvat_client::objects::{Administration, Code, Home, SpawnOptions};
use kenvat_client::{Client, ClientOptions, Operator, Reference, Token};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use serde::Deserialize;
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_kenvat");
pub const TEST_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Fixture {
    pub cluster: LocalCluster,
    pub client: Client,
    pub home: Home,
    pub token: Token,
}

/// Node indexes.
pub struct ShardNodes {
    pub leader: usize,
    pub followers: Vec<usize>,
}

/// One shard in the output of `kenvat status --json`.
#[derive(Debug, Deserialize)]
pub struct ShardHealth {
    pub condition: String,
    pub leader: Option<WorkerId>,
    pub replicas: Vec<WorkerId>,
}

#[derive(Deserialize)]
struct ClusterHealth {
    shards: Vec<ShardHealth>,
}

impl ShardNodes {
    pub fn list_nodes(&self) -> Vec<usize> {
        [&[self.leader], &self.followers[..]].concat()
    }
}

impl Fixture {
    pub async fn start(node_count: usize) -> Result<Self> {
        Self::start_with_workers(node_count, 1).await
    }

    pub async fn start_with_workers(node_count: usize, worker_count: u8) -> Result<Self> {
        Self::start_with_options(Self::create_options(node_count, worker_count)).await
    }

    pub fn create_options(node_count: usize, worker_count: u8) -> LocalClusterOptions {
        LocalClusterOptions {
            workers_per_node: Some(worker_count),
            shards_per_worker: Some(2),
            timeout: TEST_TIMEOUT,
            ..LocalClusterOptions::new(BINARY, node_count)
        }
    }

    pub async fn start_with_options(options: LocalClusterOptions) -> Result<Self> {
        let cluster = LocalCluster::start(options)?;
        let client = connect_client(&cluster)?;
        let (home, token) = create_account(&cluster, &client, "tester").await?;
        Ok(Self { cluster, client, home, token })
    }

    pub async fn spawn_vat(&self, module: &[u8], shard: Option<ShardId>) -> Result<Reference> {
        let options = SpawnOptions { shard: shard.map(|shard| shard.0), ..SpawnOptions::new(Code::Inline(module)) };
        Ok(with_timeout(self.home.spawn(options)).await??.root)
    }

    pub fn build_account_command(&self, arguments: &str) -> Command {
        let mut command = build_command(self.cluster.directory(), arguments);
        command.env("KENVAT_PROFILE", "tester.toml").arg(format!("--timeout-s={}", TEST_TIMEOUT.as_secs()));
        command
    }

    pub fn build_admin_command(&self, arguments: &str) -> Command {
        let mut command = self.build_account_command(arguments);
        command.env("KENVAT_PROFILE", self.cluster.admin_profile_path());
        command
    }

    /// Returns each shard's nodes, indexed by shard id.
    pub fn wait_until_healthy(&self) -> Result<Vec<ShardNodes>> {
        self.cluster.wait_until_ready()?;
        let health: ClusterHealth = serde_json::from_value(self.build_admin_command("status --wait").get_json()?)?;
        let find_index = |worker: WorkerId| self.find_node(worker.node());
        let shards = health.shards.into_iter().map(|shard| {
            let leader = find_index(shard.leader.expect("a healthy shard has a leader"));
            let replicas = shard.replicas.into_iter().map(find_index);
            ShardNodes { leader, followers: replicas.filter(|&index| index != leader).collect() }
        });
        Ok(shards.collect())
    }

    /// Returns each shard's current health, indexed by shard id, also while `kenvat status` fails for an outage.
    pub fn get_shard_health(&self) -> Result<Vec<ShardHealth>> {
        let output = self.build_admin_command("status --json").output()?;
        Ok(serde_json::from_slice::<ClusterHealth>(&output.stdout).with_context(|| format!("{output:?}"))?.shards)
    }

    pub async fn wait_for_status_text(&self, expected_text: &str) -> Result<()> {
        let mut text = String::new();
        let result = wait_until(async || {
            text = String::from_utf8(self.build_admin_command("status").output()?.stdout)?;
            Ok(text.contains(expected_text))
        });
        result.await.with_context(|| format!("expected {expected_text:?} in:\n{text}"))
    }

    pub fn find_node(&self, node: NodeId) -> usize {
        self.cluster.find_node(node).expect("every node has reported its id")
    }

    /// Calls `run_round` with 0, 1, 2 and so on, on another thread, until `disturb` has returned.
    pub async fn run_under_load<Round: Future<Output = Result<T>> + Send, T: Send + 'static>(
        &self,
        run_round: impl Fn(u64) -> Round + Send + 'static,
        disturb: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<Vec<T>> {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let load_is_stopping = is_stopping.clone();
        let load = tokio::spawn(async move {
            let mut results = Vec::new();
            while !load_is_stopping.load(Ordering::Relaxed) {
                let round = run_round(results.len() as u64);
                results.push(with_timeout(round).await??);
            }
            Ok(results)
        });
        disturb(self)?;
        is_stopping.store(true, Ordering::Relaxed);
        let results = load.await?;
        self.cluster.check_processes()?;
        results
    }
}

pub fn connect_client(cluster: &LocalCluster) -> Result<Client> {
    let options = ClientOptions { request_timeout: TEST_TIMEOUT, ..ClientOptions::default() };
    Ok(Client::connect_lazily(&cluster.admin_profile(), options)?)
}

pub async fn open_administration(cluster: &LocalCluster, client: &Client) -> Result<Administration> {
    Ok(Administration(client.open_session(&cluster.admin_profile().token.context("no token")?).await?.root()))
}

/// Also writes the account's profile to `NAME.toml` in the cluster's directory.
pub async fn create_account(cluster: &LocalCluster, client: &Client, name: &str) -> Result<(Home, Token)> {
    let (_, token) =
        with_timeout(open_administration(cluster, client).await?.create_account_with_token(name)).await??;
    // The administrator's profile lists three seeds, and a test that stops a shard's nodes may stop all of them.
    let mut profile = cluster.admin_profile().with_token(token);
    profile.addresses = Vec::from_iter(cluster.addresses().iter().map(ToString::to_string));
    profile.save(&cluster.directory().join(format!("{name}.toml")))?;
    Ok((Home(client.open_session(&token).await?.root()), token))
}

/// Splits `arguments` at spaces. The user's own profile and development cluster are out of the command's reach.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).current_dir(directory).env("KENVAT_HOME", directory);
    command.env_remove("KENVAT_PROFILE").env_remove("KENVAT_TOKEN").env_remove("KENVAT_JOIN_TOKEN");
    command
}

pub trait RunCommand {
    /// Returns standard output, and after a failure also standard error.
    fn capture_output(&mut self, expects_success: bool) -> Result<String>;

    fn get_json(&mut self) -> Result<Value>;

    #[track_caller]
    fn assert_prints(&mut self, expected_text: &str) {
        let text = self.capture_output(true).unwrap();
        assert!(text.contains(expected_text), "expected {expected_text:?} in:\n{text}");
    }

    #[track_caller]
    fn assert_fails_with(&mut self, expected_text: &str) {
        let text = self.capture_output(false).unwrap();
        assert!(text.contains(expected_text), "expected {expected_text:?} in:\n{text}");
    }
}

impl RunCommand for Command {
    fn capture_output(&mut self, expects_success: bool) -> Result<String> {
        let output = self.output()?;
        let (stdout, stderr) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
        ensure!(output.status.success() == expects_success, "{self:?} ended with {}:\n{stdout}{stderr}", output.status);
        Ok(if expects_success { stdout } else { stdout + &stderr })
    }

    fn get_json(&mut self) -> Result<Value> {
        Ok(serde_json::from_str(&self.arg("--json").capture_output(true)?)?)
    }
}

/// Kills its process when the test ends.
pub struct ProcessGuard(pub Child);

impl Drop for ProcessGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub async fn with_timeout<T>(future: impl Future<Output = T>) -> Result<T> {
    tokio::time::timeout(TEST_TIMEOUT, future).await.context("no result within the test timeout")
}

pub async fn wait_until(mut is_reached: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !with_timeout(is_reached()).await?? {
        ensure!(start.elapsed() < TEST_TIMEOUT, "the condition was not reached within {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

pub async fn call_method(target: &Reference, method: &str, arguments: Value) -> Result<Value> {
    Ok(target.call_json(method, &arguments).with_timeout(TEST_TIMEOUT).await?.to_json()?)
}

/// Returns the last shard that shares no node with `other_shard`, and its nodes.
pub fn find_disjoint_shard(fixture: &Fixture, other_shard: ShardId) -> Result<(ShardId, Vec<usize>)> {
    let shards = fixture.wait_until_healthy()?;
    let other_nodes = shards[other_shard.0 as usize].list_nodes();
    let is_disjoint = |&index: &usize| shards[index].list_nodes().iter().all(|node| !other_nodes.contains(node));
    let shard_index = (1..shards.len()).rfind(is_disjoint).context("no shard is disjoint")?;
    Ok((ShardId(shard_index as u32), shards[shard_index].list_nodes()))
}

pub fn create_operator(fixture: &Fixture) -> Result<Operator> {
    Ok(Operator { client: fixture.client.clone(), token: fixture.cluster.admin_profile().token.context("no token")? })
}
