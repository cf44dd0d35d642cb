//! `kenvat node`: runs one node.

use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, process, thread};

use anyhow::{Context, Result};
use kenvat_gateway::Gateway;
use kenvat_local_cluster::control_pipe::{self, FaultSettings, NodeEvent};
use kenvat_server::{Address, Faults, JoinToken, LogFormat, Node, NodeConfig, NodeHandle};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::logging::{initialize_logging, schedule_exit};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
    /// File that holds the cluster's join token
    #[arg(long, value_name = "FILE")]
    join_token_file: Option<PathBuf>,
    /// The join token itself. Other users can read a command line, so prefer the variable or the file
    #[arg(long, env = "KENVAT_JOIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    join_token: Option<String>,
    /// Socket to listen on [default: the port of --address, on all interfaces unless that address is loopback]
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// Socket for the HTTP API, the metrics and the console [default: --listen-address, with a port 1000 higher]
    #[arg(long, value_name = "IP:PORT")]
    http_listen_address: Option<SocketAddr>,
    /// Take injected faults from standard input, report on standard output, and end with the parent process
    #[arg(long, hide = true)]
    supervised: bool,
}

/// The flags that describe a node. They override the configuration file.
#[derive(Clone, clap::Args)]
pub struct NodeArguments {
    /// TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Directory for this node's identity and replicas
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Nodes through which to reach the cluster; name the founder and at least one more
    #[arg(long = "seed", value_delimiter = ',', value_name = "HOST[:PORT]")]
    seeds: Vec<Address>,
    /// Where peers and clients reach this node [default: inferred from the seeds, with port 7400]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Option<Address>,
    /// Failure domain; replicas of a shard never share one [default: the host of --address]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// Availability zone; with three or more, every shard survives the loss of one [default: the last one given]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Workers, each with its own log; fixed when the node first joins [default: one for about five --cores]
    #[arg(long, value_name = "COUNT")]
    workers: Option<NonZeroU8>,
    /// Cores that this node may count on [default: all]
    #[arg(long, value_name = "COUNT")]
    cores: Option<NonZeroUsize>,
}

impl NodeArguments {
    pub fn load_config(self) -> Result<NodeConfig> {
        let file = self.config.as_deref().map(NodeConfig::load).transpose()?.unwrap_or_default();
        Ok(NodeConfig {
            data_directory: self.data_directory.or(file.data_directory),
            seeds: if self.seeds.is_empty() { file.seeds } else { self.seeds },
            address: self.address.or(file.address),
            machine: self.machine.or(file.machine),
            zone: self.zone.or(file.zone),
            workers: self.workers.or(file.workers),
            cores: self.cores.or(file.cores),
            ..file
        })
    }
}

pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let faults = arguments.supervised.then(receive_faults).transpose()?;
    let mut config = arguments.node.load_config()?;
    config.listen_address = arguments.listen_address.or(config.listen_address);
    config.http.listen_address = arguments.http_listen_address.or(config.http.listen_address);
    config.join_token_file = arguments.join_token_file.or(config.join_token_file);
    let join_token = load_join_token(arguments.join_token, &config)?;
    let _log_guard = initialize_logging(config.log_level, output.is_json() || config.log_format == LogFormat::Json);
    let result = run_node(&config, &join_token, faults);
    schedule_exit(result.is_err().into());
    result
}

/// `faults` is set for a supervised node.
fn run_node(config: &NodeConfig, join_token: &JoinToken, faults: Option<Arc<Faults>>) -> Result<()> {
    let is_supervised = faults.is_some();
    if let Err(error) = kenvat_server::start_memory_holder() {
        tracing::warn!(%error, "cannot start the memory holder, so peers need a timeout to notice a crash of this node");
    }
    let node = Node::start(config.clone(), join_token, faults)?;
    let _gateway = Gateway::start(&config.http, node.handle().clone())?;
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    let handle = node.handle().clone();
    thread::spawn(move || signals.forever().for_each(|_| handle.request_shutdown()));
    if is_supervised {
        let handle = node.handle().clone();
        thread::spawn(move || report_readiness(&handle));
    }
    node.wait_for_exit()
}

fn load_join_token(token_text: Option<String>, config: &NodeConfig) -> Result<JoinToken> {
    if let Some(text) = token_text {
        return text.parse();
    }
    read_join_token(config.join_token_file.as_ref().context("a join token is required; set --join-token-file")?)
}

pub fn read_join_token(path: &Path) -> Result<JoinToken> {
    let parse_file = || fs::read_to_string(path)?.parse::<JoinToken>();
    parse_file().with_context(|| format!("cannot read a join token from {}", path.display()))
}

/// Applies the parent's first fault settings before it returns, and later ones in the background.
fn receive_faults() -> Result<Arc<Faults>> {
    control_pipe::bind_lifetime_to_parent()?;
    let faults = Arc::<Faults>::default();
    apply_next_faults(&faults)?;
    let background_faults = faults.clone();
    thread::spawn(move || {
        while apply_next_faults(&background_faults).is_ok() {}
        process::exit(1);
    });
    Ok(faults)
}

fn apply_next_faults(faults: &Faults) -> Result<()> {
    let settings: FaultSettings =
        control_pipe::read_records(io::stdin().lock()).next().context("the parent process closed the control pipe")?;
    faults.set_blocked_nodes(settings.blocked_nodes);
    faults.set_sync_delay(settings.sync_delay);
    faults.set_clock_offset_us(settings.clock_offset_us);
    faults.set_disk_space(settings.disk_space);
    Ok(control_pipe::write_record(io::stdout(), &NodeEvent::FaultsApplied)?)
}

fn report_readiness(handle: &NodeHandle) -> io::Result<()> {
    while !handle.is_ready() {
        thread::sleep(Duration::from_millis(10));
    }
    control_pipe::write_record(io::stdout(), &NodeEvent::Ready(handle.id()))
}
