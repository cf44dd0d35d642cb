//! One supervised `kenvat node` process.

use std::io::{self, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kenvat_protocol::NodeId;
use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::control_pipe::{FaultSettings, NodeEvent, read_records, write_record};

const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(30);

/// What the node has reported through the control pipe.
#[derive(Default)]
struct Report {
    ready_node: Option<NodeId>,
    applied_settings_count: u64,
    is_pipe_closed: bool,
}

#[derive(Default)]
struct SharedReport {
    report: Mutex<Report>,
    changed: Condvar,
}

pub(crate) struct NodeProcess {
    child: Child,
    shared: Arc<SharedReport>,
    sent_settings_count: u64,
    is_paused: bool,
}

impl NodeProcess {
    /// Starts `command`. The node applies `faults` before it opens any socket or file.
    pub fn spawn(mut command: Command, faults: &FaultSettings) -> Result<Self> {
        // A process group of its own keeps the terminal's Ctrl-C away from the node, so the parent decides how it ends.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let program = command.get_program().display().to_string();
        let shared = Arc::<SharedReport>::default();
        let (child_sender, child_receiver) = mpsc::channel();
        let monitor_report = shared.clone();
        thread::Builder::new()
            .name("node-monitor".to_owned())
            .spawn(move || monitor_node(command, &child_sender, &monitor_report))?;
        let child = child_receiver.recv()?.with_context(|| format!("cannot start {program}"))?;
        let mut process = Self { child, shared, sent_settings_count: 0, is_paused: false };
        process.send_faults(faults);
        Ok(process)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn get_ready_node(&self) -> Option<NodeId> {
        self.shared.report.lock().ready_node
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns user plus system time, or zero once the process has ended.
    pub fn get_cpu_time(&mut self) -> Duration {
        if self.get_exit_status().is_some() {
            return Duration::ZERO;
        }
        let stat = procfs::process::Process::new(self.id().cast_signed()).and_then(|process| process.stat());
        let tick_count = stat.map_or(0, |stat| stat.utime + stat.stime);
        Duration::from_micros(tick_count * 1_000_000 / procfs::ticks_per_second())
    }

    pub fn send_faults(&mut self, faults: &FaultSettings) {
        // A write fails only after the node has exited, which `get_exit_status` reports.
        if self.child.stdin.as_mut().is_some_and(|pipe| write_record(pipe, faults).is_ok()) {
            self.sent_settings_count += 1;
        }
    }

    /// Returns at once for a paused node, which applies the settings when it resumes.
    pub fn wait_until_faults_applied(&self) -> Result<()> {
        let is_pending = |report: &mut Report| {
            !self.is_paused && !report.is_pipe_closed && report.applied_settings_count < self.sent_settings_count
        };
        let wait =
            self.shared.changed.wait_while_for(&mut self.shared.report.lock(), is_pending, ACKNOWLEDGMENT_TIMEOUT);
        ensure!(!wait.timed_out(), "process {} applied no fault settings within {ACKNOWLEDGMENT_TIMEOUT:?}", self.id());
        Ok(())
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        // The id of a reaped child may already belong to another process.
        ensure!(self.get_exit_status().is_none(), "process {} has exited", self.id());
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Returns once every thread of the process has stopped.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options))?;
        self.is_paused = true;
        Ok(())
    }

    pub fn resume(&mut self) -> Result<()> {
        self.is_paused = false;
        self.send_signal(Signal::CONT)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The parent-death signal follows the thread that forked, so this thread both starts the node and outlives it.
fn monitor_node(mut command: Command, child_sender: &mpsc::Sender<io::Result<Child>>, shared: &SharedReport) {
    let mut child = command.spawn();
    let event_pipe = child.as_mut().ok().and_then(|child| child.stdout.take());
    let _ = child_sender.send(child);
    for event in event_pipe.into_iter().flat_map(|pipe| read_records(BufReader::new(pipe))) {
        match event {
            NodeEvent::Ready(node) => shared.report.lock().ready_node = Some(node),
            NodeEvent::FaultsApplied => shared.report.lock().applied_settings_count += 1,
        }
        shared.changed.notify_all();
    }
    shared.report.lock().is_pipe_closed = true;
    shared.changed.notify_all();
}
