//! The thread of the node's failure detector. It has a connection of its own to each peer, which no other frame delays.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{cmp, fs, iter, mem};

use anyhow::Result;
use kenvat_node::{FrameSink, HostProbe, MonitorEvent, NodeMonitor};
use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{NodeId, WorkerId};
use procfs::FromRead;
use procfs::process::Schedstat;
use tracing::{info, warn};

use crate::mailbox::{Input, Mailbox, Wakeup};
use crate::network::{Network, NetworkEvent};
use crate::process::read_monotonic_time;
use crate::scheduling::request_short_time_slice;

/// The thread reads these at its next heartbeat.
pub(crate) enum MonitorInput {
    Map(ClusterMap),
    Thread(WatchedThread),
}

/// A worker's own thread, or one of its kernel threads.
pub(crate) struct WatchedThread {
    worker_index: u8,
    is_kernel_thread: bool,
    /// The file with the scheduler's statistics.
    statistics_path: PathBuf,
    /// The total nanoseconds of running and of waiting for a core, at the last sample.
    scheduling_times_ns: [u64; 2],
}

impl WatchedThread {
    pub fn describe_current(worker_index: u8, is_kernel_thread: bool) -> Option<Self> {
        let statistics_path = Path::new("/proc").join(fs::read_link("/proc/thread-self").ok()?).join("schedstat");
        Some(Self { worker_index, is_kernel_thread, statistics_path, scheduling_times_ns: [0; 2] })
    }

    /// Returns the times of running and of waiting since the last call.
    fn take_scheduling_times(&mut self) -> Option<[Duration; 2]> {
        let statistics = Schedstat::from_file(&self.statistics_path).ok()?;
        let totals_ns = [statistics.sum_exec_runtime, statistics.run_delay];
        let previous_ns = mem::replace(&mut self.scheduling_times_ns, totals_ns);
        Some([0, 1].map(|index| Duration::from_nanos(totals_ns[index].saturating_sub(previous_ns[index]))))
    }
}

pub(crate) struct MonitorThread {
    /// The monitors address each other as the first workers of their nodes.
    network: Network,
    map: ClusterMap,
    inputs: mpsc::Receiver<MonitorInput>,
    worker_mailboxes: Arc<[Mailbox]>,
    threads: Vec<WatchedThread>,
}

impl MonitorThread {
    pub fn new(
        network: Network,
        map: ClusterMap,
        inputs: mpsc::Receiver<MonitorInput>,
        worker_mailboxes: Arc<[Mailbox]>,
    ) -> Self {
        Self { network, map, inputs, worker_mailboxes, threads: Vec::new() }
    }

    /// Returns only if polling fails.
    pub fn run(mut self, node: NodeId, incarnation: u64) -> Result<()> {
        if let Err(error) = request_short_time_slice() {
            warn!(%error, "cannot shorten the time slice of the monitor thread");
        }
        let mut monitor = NodeMonitor::new(node, incarnation, read_monotonic_time());
        monitor.set_map(&self.map);
        loop {
            // The clock comes first, so that a stall after the poll is not taken for the peers' silence.
            let now = read_monotonic_time();
            self.network.wait_for_events(Duration::ZERO, Wakeup::ForPeers)?;
            self.read_inputs(&mut monitor);
            for event in self.network.read_sockets(now) {
                if let NetworkEvent::PeerFrame(peer, frame) = event {
                    monitor.handle_heartbeat(peer.node(), &frame, now);
                }
            }
            monitor.advance(now, &mut self);
            while let Some((peer, frame)) = monitor.poll_heartbeat() {
                self.network.send_peer_frame(WorkerId::new(peer, 0), &frame);
            }
            self.network.flush(&self.map, |_| unreachable!("the monitor has no clients"));
            iter::from_fn(|| monitor.poll_event()).for_each(|event| self.report_event(&event));
            let deadline = monitor.next_deadline().min(self.network.next_deadline());
            self.network.wait_for_events(deadline - read_monotonic_time(), Wakeup::ForPeers)?;
        }
    }

    fn read_inputs(&mut self, monitor: &mut NodeMonitor) {
        let mut inputs = Vec::new();
        self.network.mailbox().take_inputs(&mut inputs);
        for input in inputs {
            if let Input::Network(input) = input {
                self.network.handle_input(input, read_monotonic_time());
            }
        }
        for input in self.inputs.try_iter() {
            match input {
                MonitorInput::Map(map) => {
                    monitor.set_map(&map);
                    self.map = map;
                }
                MonitorInput::Thread(thread) => self.threads.push(thread),
            }
        }
    }

    fn report_event(&self, event: &MonitorEvent) {
        match *event {
            MonitorEvent::Silence { .. } => {}
            MonitorEvent::Diagnosis(Some(reason)) => warn!(%reason, "this node hands over its leaderships"),
            MonitorEvent::Diagnosis(None) => info!("this node has recovered, and may lead again"),
        }
        self.worker_mailboxes.iter().for_each(|mailbox| mailbox.send(Input::Monitor(event.clone())));
    }
}

impl HostProbe for MonitorThread {
    /// A turn passes through its worker's thread and one kernel thread, so a worker's times are its own and those of the kernel
    /// thread that has waited longest. Both are zero on a system without scheduler statistics.
    fn take_scheduling_times(&mut self) -> (Duration, Duration) {
        let mut stages = BTreeMap::<_, [Duration; 2]>::new();
        for thread in &mut self.threads {
            let times = stages.entry((thread.worker_index, thread.is_kernel_thread)).or_default();
            *times = cmp::max_by_key(*times, thread.take_scheduling_times().unwrap_or_default(), |&[_, wait]| wait);
        }
        let get_mean = |index: usize| {
            stages.values().map(|times| times[index]).sum::<Duration>() / self.worker_mailboxes.len() as u32
        };
        (get_mean(0), get_mean(1))
    }

    fn get_retransmission_count(&mut self, node: NodeId) -> u32 {
        self.network.get_retransmission_count(WorkerId::new(node, 0))
    }
}
