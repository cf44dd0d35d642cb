//! Starting, inspecting and stopping a local cluster.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kenvat_client::Profile;
use kenvat_protocol::NodeId;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;

use crate::faults::FaultState;
use crate::layout::Layout;
use crate::node_process::NodeProcess;

const SEED_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds one run of `kenvat cluster form`, so that a node's exit is detected between runs.
const FORMATION_ATTEMPT_TIMEOUT_S: u32 = 5;
const FOUNDING_IDENTITY_SUFFIX: &str = ".founding-identity";
const LOG_TAIL_LINE_COUNT: usize = 15;

#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// The `kenvat` executable.
    pub binary: PathBuf,
    pub node_count: usize,
    /// Node `i` is in zone `i % zone_count`. `None` gives the nodes no zones.
    pub zone_count: Option<usize>,
    /// Keeps the cluster's files, and resumes the cluster that they hold. `None` uses a temporary directory.
    pub directory: Option<PathBuf>,
    /// The loopback address of all nodes.
    pub ip_address: Ipv4Addr,
    /// The first of consecutive ports for a new cluster. `None` lets the kernel choose free ports.
    pub first_port: Option<u16>,
    /// `None` divides this machine's cores among the nodes.
    pub workers_per_node: Option<u8>,
    /// `None` uses the default of `kenvat cluster create`, which has more shards so that the cluster can grow.
    pub shards_per_worker: Option<u32>,
    /// Creates the cluster for this backup. It then waits for `kenvat restore`.
    pub restore_location: Option<String>,
    /// The text of every node's TOML configuration file.
    pub node_configuration: String,
    /// Variables that are set for every node and for `kenvat cluster create`.
    pub environment: Vec<(String, String)>,
    /// Is added to every node's wall clock.
    pub clock_offset_us: i64,
    /// How long nodes may take to become ready, or to shut down.
    pub timeout: Duration,
}

impl LocalClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            node_count,
            zone_count: None,
            directory: None,
            ip_address: Ipv4Addr::LOCALHOST,
            first_port: None,
            workers_per_node: None,
            shards_per_worker: Some(2),
            restore_location: None,
            node_configuration: String::new(),
            environment: Vec::new(),
            clock_offset_us: 0,
            timeout: Duration::from_secs(120),
        }
    }
}

#[derive(Default)]
pub(crate) struct NodeSlot {
    pub process: Option<NodeProcess>,
    /// Known once the node has been ready.
    id: Option<NodeId>,
    ended_processes_cpu_time: Duration,
    environment: Vec<(String, String)>,
}

impl NodeSlot {
    pub fn take_process(&mut self) -> Option<NodeProcess> {
        let mut process = self.process.take()?;
        self.ended_processes_cpu_time += process.get_cpu_time();
        Some(process)
    }
}

/// A running cluster. Dropping it kills the nodes and deletes a temporary directory.
///
/// Methods block, and name a node by its index from 0. Ids follow the order of joining: see [`Self::find_node`].
pub struct LocalCluster {
    // Declared before `layout`, so that the processes end before their directory is deleted.
    nodes: Vec<Mutex<NodeSlot>>,
    /// Is locked before any node.
    pub(crate) faults: Mutex<FaultState>,
    pub(crate) layout: Layout,
    pub(crate) options: LocalClusterOptions,
    admin_profile: Profile,
}

impl LocalCluster {
    /// Creates or resumes a cluster, and waits until every node is ready.
    pub fn start(options: LocalClusterOptions) -> Result<Self> {
        let node_count = options.node_count;
        ensure!(node_count >= 3, "node count {node_count} is too small: a shard has 3 replicas on different nodes");
        let zone_count = options.zone_count.unwrap_or(1);
        ensure!((1..=node_count).contains(&zone_count), "zone count {zone_count} is outside 1..={node_count}");
        let layout = Layout::open(&options)?;
        fs::write(layout.configuration_path(), &options.node_configuration)?;
        // The marker lets a later start complete an interrupted creation.
        let unformed_marker_path = layout.directory.join("unformed");
        // `create_cluster` writes the founding identity last. A directory of 0.1.0 lacks it too, but has the other nodes.
        let is_created = layout.get_node_path(0, FOUNDING_IDENTITY_SUFFIX).exists()
            || (1..node_count).any(|node_index| layout.get_node_path(node_index, "").exists());
        if unformed_marker_path.exists() && !is_created {
            let directories = [layout.credentials_directory(), layout.get_node_path(0, "")];
            directories.iter().filter(|directory| directory.exists()).try_for_each(fs::remove_dir_all)?;
        }
        if !layout.admin_profile_path().exists() {
            File::create(&unformed_marker_path)?;
            create_cluster(&options, &layout)?;
        }
        let admin_profile = Profile::load(&layout.admin_profile_path())?;
        let nodes = (0..node_count).map(|_| Mutex::default()).collect();
        let cluster = Self { nodes, faults: Mutex::default(), layout, options, admin_profile };
        (0..node_count).try_for_each(|node_index| cluster.restart_node(node_index))?;
        if unformed_marker_path.exists() {
            cluster.form_cluster()?;
            fs::remove_file(unformed_marker_path)?;
        }
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    fn form_cluster(&self) -> Result<()> {
        let mut command = Command::new(&self.options.binary);
        command.args(["cluster", "form", "--profile"]).arg(self.admin_profile_path()).env_remove("KENVAT_TOKEN");
        command.arg("--timeout-s").arg(FORMATION_ATTEMPT_TIMEOUT_S.to_string());
        let deadline = Instant::now() + self.options.timeout;
        loop {
            let output = command.output()?;
            if output.status.success() {
                return Ok(());
            }
            self.check_processes()?;
            let reason = String::from_utf8_lossy(&output.stderr);
            ensure!(Instant::now() < deadline, "cluster formation failed: {}", reason.trim());
            thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn binary(&self) -> &Path {
        &self.options.binary
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn zone_count(&self) -> Option<usize> {
        self.options.zone_count
    }

    /// Returns the indexes of the nodes in the zone `zone-{zone_index}`.
    pub fn list_zone_nodes(&self, zone_index: usize) -> Vec<usize> {
        let is_in_zone =
            |node_index: &usize| self.options.zone_count.is_some_and(|count| node_index % count == zone_index);
        (0..self.node_count()).filter(is_in_zone).collect()
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.layout.addresses
    }

    pub fn get_http_url(&self, node_index: usize) -> String {
        format!("http://{}", self.layout.http_addresses[node_index])
    }

    pub fn directory(&self) -> &Path {
        &self.layout.directory
    }

    pub fn admin_profile(&self) -> Profile {
        self.admin_profile.clone()
    }

    pub fn admin_profile_path(&self) -> PathBuf {
        self.layout.admin_profile_path()
    }

    pub fn get_data_directory(&self, node_index: usize) -> PathBuf {
        self.layout.get_node_path(node_index, "")
    }

    /// Returns a copy of the founder's identity file as `kenvat cluster create` wrote it.
    pub fn get_founding_identity_path(&self) -> PathBuf {
        self.layout.get_node_path(0, FOUNDING_IDENTITY_SUFFIX)
    }

    pub fn get_log_path(&self, node_index: usize) -> PathBuf {
        self.layout.get_node_path(node_index, ".log")
    }

    pub fn get_node_id(&self, node_index: usize) -> Option<NodeId> {
        self.nodes.get(node_index)?.lock().id
    }

    /// Returns the index of `node`.
    pub fn find_node(&self, node: NodeId) -> Option<usize> {
        self.nodes.iter().position(|slot| slot.lock().id == Some(node))
    }

    pub fn get_process_id(&self, node_index: usize) -> Option<u32> {
        self.nodes.get(node_index)?.lock().process.as_ref().map(NodeProcess::id)
    }

    /// Returns the CPU time of all node processes so far, including those that were killed or stopped.
    pub fn get_cpu_time(&self) -> Duration {
        let get_node_time = |mut slot: MutexGuard<NodeSlot>| {
            slot.process.as_mut().map_or(Duration::ZERO, NodeProcess::get_cpu_time) + slot.ended_processes_cpu_time
        };
        self.nodes.iter().map(Mutex::lock).map(get_node_time).sum()
    }

    /// Starts the node unless it is running. It does not wait for readiness.
    pub fn restart_node(&self, node_index: usize) -> Result<()> {
        let faults = self.faults.lock();
        let fault_settings = self.compute_fault_settings(&faults, node_index);
        let mut slot = self.lock_node(node_index)?;
        if slot.process.is_some() {
            return Ok(());
        }
        let mut command = self.build_node_command(node_index, &self.get_data_directory(node_index))?;
        command.arg("--http-listen-address").arg(self.layout.http_addresses[node_index].to_string());
        command.envs(slot.environment.clone());
        slot.process = Some(NodeProcess::spawn(command, &fault_settings)?);
        Ok(())
    }

    /// Sets the variables that the node's later starts have in addition to those of the options.
    pub fn set_node_environment(&self, node_index: usize, environment: Vec<(String, String)>) -> Result<()> {
        self.lock_node(node_index)?.environment = environment;
        Ok(())
    }

    pub(crate) fn build_node_command(&self, node_index: usize, data_directory: &Path) -> Result<Command> {
        let mut command = build_command(&["node", "--supervised"], &self.options, &self.layout, node_index);
        command.arg("--data-directory").arg(data_directory);
        command.arg("--config").arg(self.layout.configuration_path());
        command.arg("--join-token-file").arg(self.layout.credentials_directory().join("join-token"));
        command.stderr(File::options().create(true).append(true).open(self.get_log_path(node_index))?);
        Ok(command)
    }

    /// Waits until every started node has been ready since its start.
    pub fn wait_until_ready(&self) -> Result<()> {
        let deadline = Instant::now() + self.options.timeout;
        for (node_index, slot) in self.nodes.iter().enumerate() {
            self.poll_node(node_index, "ready", deadline, || {
                self.check_processes()?;
                let mut slot = slot.lock();
                let Some(process) = &slot.process else { return Ok(true) };
                let ready_node = process.get_ready_node();
                slot.id = ready_node.or(slot.id);
                Ok(ready_node.is_some())
            })?;
        }
        Ok(())
    }

    /// Returns how the node's process ended, if it did so without being killed or stopped through this cluster.
    pub fn get_exit_status(&self, node_index: usize) -> Option<ExitStatus> {
        self.nodes.get(node_index)?.lock().process.as_mut()?.get_exit_status()
    }

    /// Fails, with the end of its log, if a node has exited without being killed or stopped.
    pub fn check_processes(&self) -> Result<()> {
        for node_index in 0..self.node_count() {
            if let Some(status) = self.get_exit_status(node_index) {
                bail!("the node at index {node_index} ended with {status}:\n{}", self.read_log_tail(node_index));
            }
        }
        Ok(())
    }

    /// Shuts the nodes down gracefully (SIGTERM), all at once, and waits for their exit.
    pub fn stop_nodes(&self, node_indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        let mut processes = Vec::new();
        for node_index in node_indexes {
            let Some(mut process) = self.lock_node(node_index)?.take_process() else { continue };
            process.resume()?;
            process.send_signal(Signal::TERM)?;
            processes.push((node_index, process));
        }
        let deadline = Instant::now() + self.options.timeout;
        processes.into_iter().try_for_each(|(node_index, mut process)| {
            self.poll_node(node_index, "shut down", deadline, || match process.get_exit_status() {
                // A node handles signals only once it has joined and started its workers.
                Some(status)
                    if status.signal() == Some(Signal::TERM.as_raw()) && process.get_ready_node().is_none() =>
                {
                    Ok(true)
                }
                Some(status) if !status.success() => {
                    bail!("shutdown ended with {status}:\n{}", self.read_log_tail(node_index))
                }
                status => Ok(status.is_some()),
            })
        })
    }

    pub(crate) fn lock_node(&self, node_index: usize) -> Result<MutexGuard<'_, NodeSlot>> {
        let slot = self.nodes.get(node_index);
        Ok(slot.with_context(|| format!("node index {node_index} is outside 0..{}", self.node_count()))?.lock())
    }

    pub(crate) fn poll_node(
        &self,
        node_index: usize,
        expected_state: &str,
        deadline: Instant,
        mut is_reached: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        while !is_reached()? {
            ensure!(
                Instant::now() < deadline,
                "the node at index {node_index} is not {expected_state} after {:?}:\n{}",
                self.options.timeout,
                self.read_log_tail(node_index)
            );
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn read_log_tail(&self, node_index: usize) -> String {
        let log = fs::read_to_string(self.get_log_path(node_index)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}

fn create_cluster(options: &LocalClusterOptions, layout: &Layout) -> Result<()> {
    let mut command = build_command(&["cluster", "create"], options, layout, 0);
    command.arg("--data-directory").arg(layout.get_node_path(0, ""));
    command.arg("--nodes").arg(options.node_count.to_string());
    command.arg("--output-directory").arg(layout.credentials_directory());
    if let Some(location) = &options.restore_location {
        command.args(["--restore-from", location]);
    } else if let Some(shards_per_worker) = options.shards_per_worker {
        command.arg("--shards-per-worker").arg(shards_per_worker.to_string());
    }
    let output = command.output().with_context(|| format!("cannot start {}", options.binary.display()))?;
    ensure!(output.status.success(), "cluster creation failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    fs::copy(layout.get_node_path(0, "").join("identity"), layout.get_node_path(0, FOUNDING_IDENTITY_SUFFIX))?;
    Ok(())
}

/// Returns `subcommand` with the flags that describe one node.
fn build_command(subcommand: &[&str], options: &LocalClusterOptions, layout: &Layout, node_index: usize) -> Command {
    let mut command = Command::new(&options.binary);
    command.args(subcommand).env_remove("KENVAT_JOIN_TOKEN").envs(options.environment.clone());
    command.arg("--address").arg(layout.addresses[node_index].to_string());
    command.arg("--machine").arg(format!("local-{node_index}"));
    if let Some(zone_count) = options.zone_count {
        command.arg("--zone").arg(format!("zone-{}", node_index % zone_count));
    }
    for seed in layout.addresses.iter().take(SEED_COUNT) {
        command.arg("--seed").arg(seed.to_string());
    }
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    command.arg("--cores").arg((core_count / options.node_count).max(1).to_string());
    if let Some(worker_count) = options.workers_per_node {
        command.arg("--workers").arg(worker_count.to_string());
    }
    command
}
