//! The loop of one worker thread: wait, feed all inputs to the worker, advance it once, and send all its outputs.

mod rounds;

use std::sync::Arc;
use std::time::Duration;
use std::{iter, thread};

use anyhow::Result;
use kenvat_node::{KernelJob, Worker};
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{Clock, Timestamp};
use kenvat_sandbox::Engine;

use self::rounds::{Rounds, START_TURNS_PER_S};
use crate::Faults;
use crate::kernel_threads::KernelThreads;
use crate::mailbox::{Input, Wakeup};
use crate::network::{Network, NetworkEvent, NetworkInput};
use crate::pacer::LoopPacer;
use crate::process::{collect_process_metrics, read_clock, read_monotonic_time};
use crate::readiness::Readiness;
use crate::spare_cores::SpareCore;
use crate::threads::{DiskThreads, LifecycleEvent, Supervisor};

/// How often readiness and the server's own metrics are refreshed.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct EventLoop {
    pub worker: Worker,
    pub network: Network,
    pub disk_threads: DiskThreads,
    pub kernel_threads: KernelThreads,
    pub pacer: LoopPacer,
    pub grid_pacer: LoopPacer,
    pub supervisor: Supervisor,
    /// Only one worker reports the shared engine, so that a sum over workers is correct.
    pub reported_engine: Option<Engine>,
    /// The version of the map in the identity file. Only one worker keeps that current.
    pub saved_map_version: Option<u64>,
    pub readiness: Readiness,
    /// One for each kernel thread.
    pub spare_cores: Vec<SpareCore>,
    pub faults: Option<Arc<Faults>>,
}

#[derive(Default)]
struct LoopStatistics {
    iteration_count: u64,
    /// The loop's own, since the last report.
    recent_busy_time: Duration,
    /// That of the busiest thread in each earlier report interval.
    busy_time: Duration,
}

impl EventLoop {
    /// Returns only on a fatal error. After its shutdown is complete, the worker keeps relaying until the process exits.
    pub fn run(mut self) -> Result<()> {
        let mut inputs = Vec::new();
        let mut statistics = LoopStatistics::default();
        let mut next_report = Timestamp::ZERO;
        let mut has_stopped = false;
        let mut rounds = Rounds::default();
        let mut client_read_time = Timestamp::MAX;
        loop {
            let clock = read_clock(self.faults.as_deref());
            if client_read_time <= clock.now {
                self.network.collect_client_events()?;
            }
            // On a grid only the frames follow the rounds, so that a late one need not wait for the next turns.
            let may_use_rounds = self.pacer.is_enabled() && !self.worker.uses_grid();
            let (turns_per_s, thread_count) = (self.worker.turns_per_s(), self.kernel_threads.thread_count() as u64);
            rounds.record_load(if may_use_rounds { turns_per_s / thread_count } else { 0 });
            // A lightly loaded worker may iterate as often as one worker for each of its threads would.
            self.pacer.set_rate_factor((START_TURNS_PER_S / turns_per_s.max(1)).clamp(1, thread_count) as u32);
            self.read_inputs(&mut inputs, clock)?;
            if rounds.is_active() {
                self.run_round_step(&mut rounds, clock)?;
            } else {
                self.run_iteration(clock)?;
            }
            if next_report <= clock.now {
                next_report = clock.now + REPORT_INTERVAL;
                self.record_load(&mut statistics);
                self.publish_metrics(&statistics);
                self.readiness.record_sample(self.worker.is_ready(), self.worker.can_serve_clients(), clock.now);
            }
            self.report_changed_map();
            if !has_stopped && self.worker.is_shutdown_complete() {
                has_stopped = true;
                self.supervisor.report_event(LifecycleEvent::WorkerStopped);
            }
            let now = read_monotonic_time();
            statistics.iteration_count += 1;
            statistics.recent_busy_time += now - clock.now;
            client_read_time = if rounds.is_active() {
                self.wait_in_round(&rounds, clock.now, now)?
            } else {
                self.select_pacer().record_iteration(clock.now);
                self.wait_for_work(now, self.get_next_deadline().min(next_report))?
            };
        }
    }

    fn read_inputs(&mut self, inputs: &mut Vec<Input>, clock: Clock) -> Result<()> {
        self.network.mailbox().take_inputs(inputs);
        inputs.drain(..).try_for_each(|input| self.handle_input(input, clock))?;
        for event in self.network.read_sockets(clock.now) {
            match event {
                NetworkEvent::LinkOpened(peer) => self.worker.handle_link_opened(peer),
                NetworkEvent::LinkClosed(peer) => self.worker.handle_link_closed(peer, clock),
                NetworkEvent::LinkProgress(peer) => self.worker.handle_link_progress(peer, clock),
                NetworkEvent::PeerFrame(peer, frame) => self.worker.handle_peer_frame(peer, frame, clock),
                NetworkEvent::ClientFrame(connection, frame) => {
                    self.worker.handle_client_frame(connection, frame, clock)
                }
                NetworkEvent::ClientClosed(connection) => self.worker.handle_client_closed(connection),
            }
        }
        self.worker.apply_node_silences();
        Ok(self.worker.check_identity()?)
    }

    fn run_iteration(&mut self, clock: Clock) -> Result<()> {
        // The sync of the received entries overlaps the turns, and is usually complete by the next iteration.
        self.submit_disk_jobs()?;
        self.worker.release_output_early(clock);
        self.send_frames();
        self.worker.advance(clock);
        self.run_kernel_jobs(clock)?;
        // The local sync starts first, so that it overlaps the sends.
        self.submit_disk_jobs()?;
        self.send_frames();
        Ok(())
    }

    fn run_round_step(&mut self, rounds: &mut Rounds, clock: Clock) -> Result<()> {
        let is_turn_due = rounds.get_turn_time() <= clock.now;
        if is_turn_due {
            rounds.begin_turns(self.worker.get_round(clock.now));
        }
        if rounds.get_time_until_sync(clock.now).is_zero() {
            self.submit_disk_jobs()?;
        }
        self.worker.release_output_early(clock);
        self.send_round_frames(is_turn_due || !self.holds_output(rounds, clock.now));
        if is_turn_due {
            self.worker.advance(clock);
        }
        let has_run_jobs = self.run_kernel_jobs(clock)?;
        // The batches of all groups share their frames.
        let has_batches = if is_turn_due { !self.worker.has_busy_kernels() } else { has_run_jobs };
        if has_batches {
            self.send_round_frames(!self.holds_output(rounds, clock.now));
        }
        if is_turn_due {
            rounds.end_turns(self.get_next_deadline() == Timestamp::ZERO);
        }
        if rounds.get_time_until_sync(read_monotonic_time()).is_zero() {
            self.submit_disk_jobs()?;
        }
        Ok(())
    }

    /// Returns whether only replication's frames may leave, so that the output of all commits shares the others.
    fn holds_output(&self, rounds: &Rounds, now: Timestamp) -> bool {
        now < rounds.get_output_time() && self.worker.expects_output()
    }

    fn send_round_frames(&mut self, sends_output: bool) {
        if sends_output {
            return self.send_frames();
        }
        self.worker.drain_urgent_frames(&mut self.network);
        self.flush_network();
    }

    /// Starts the long jobs on their threads, and runs the short ones. Returns whether there were short ones.
    fn run_kernel_jobs(&mut self, clock: Clock) -> Result<bool> {
        let mut jobs: Vec<KernelJob> = iter::from_fn(|| self.worker.poll_kernel_job()).collect();
        self.kernel_threads.submit_long_jobs(&mut jobs)?;
        if jobs.is_empty() {
            return Ok(false);
        }
        jobs.into_iter().for_each(|job| self.worker.handle_kernel_completion(job.run(), clock));
        self.worker.release_output_early(clock);
        Ok(true)
    }

    /// Returns when to read the clients' sockets, which the wait has left out.
    fn wait_in_round(&mut self, rounds: &Rounds, step_start: Timestamp, now: Timestamp) -> Result<Timestamp> {
        let mut sleep_duration = rounds.get_time_until_sync(now);
        if self.worker.has_busy_kernels() && now < rounds.get_append_time() {
            sleep_duration = rounds.get_append_time() - now;
        }
        if !sleep_duration.is_zero() {
            self.network.mailbox().wait_for_kernels(sleep_duration);
        }
        let may_wait = sleep_duration.is_zero() && self.network.next_deadline() != Timestamp::ZERO;
        let step_time =
            if self.holds_output(rounds, step_start) { rounds.get_output_time() } else { rounds.get_turn_time() };
        let timeout = if may_wait { step_time - now } else { Duration::ZERO };
        self.network.wait_for_events(timeout, Wakeup::ForCommits)?;
        Ok(rounds.get_turn_time())
    }

    fn get_next_deadline(&self) -> Timestamp {
        self.worker.next_deadline().min(self.network.next_deadline())
    }

    fn report_changed_map(&mut self) {
        let map = self.worker.cluster_map();
        if map.is_formed() && self.saved_map_version.is_some_and(|version| version < map.version) {
            self.saved_map_version = Some(map.version);
            self.supervisor.report_event(LifecycleEvent::MapChanged(map.clone()));
        }
    }

    fn submit_disk_jobs(&mut self) -> Result<()> {
        iter::from_fn(|| self.worker.poll_disk_job()).try_for_each(|job| self.disk_threads.submit_job(job))
    }

    fn send_frames(&mut self) {
        while let Some((connection, duration)) = self.worker.poll_flooding_client() {
            self.network.pause_client(connection, duration);
        }
        self.worker.drain_frames(&mut self.network);
        self.flush_network();
    }

    fn flush_network(&mut self) {
        self.network.flush(self.worker.cluster_map(), |connection| self.worker.get_client_party(connection));
    }

    fn handle_input(&mut self, input: Input, clock: Clock) -> Result<()> {
        match input {
            // The hello is not sent yet, so the client never counts this node as a way into the cluster.
            Input::Network(NetworkInput::ClientConnection(_)) if self.worker.is_own_node_removed() => {}
            Input::Network(input) => self.network.handle_input(input, clock.now),
            Input::LocalFrame { from, frame } => self.worker.handle_peer_frame(from, frame, clock),
            Input::DiskCompletion(completion) => self.worker.handle_disk_completion(completion)?,
            Input::KernelCompletion(completion) => self.worker.handle_kernel_completion(completion, clock),
            Input::JobCompletion => {}
            Input::Call(call) => call(&mut self.worker),
            Input::Monitor(event) => self.worker.handle_monitor_event(event),
            Input::BeginShutdown => {
                self.readiness.begin_shutdown();
                self.worker.begin_shutdown();
            }
        }
        Ok(())
    }

    fn select_pacer(&mut self) -> &mut LoopPacer {
        if self.worker.uses_grid() { &mut self.grid_pacer } else { &mut self.pacer }
    }

    /// Returns when to read the clients' sockets, if the wait has left them out.
    fn wait_for_work(&mut self, now: Timestamp, deadline: Timestamp) -> Result<Timestamp> {
        let has_leftover_work = deadline == Timestamp::ZERO;
        if let Some(step_time) = self.worker.get_next_step().filter(|_| !has_leftover_work) {
            // Timers need no wake-ups of their own, because peers' frames cause several iterations until then.
            self.network.wait_for_events(step_time - now, Wakeup::ForPeers)?;
            return Ok(step_time);
        }
        // A plain sleep, unlike `epoll`, is not interrupted by packets or completions, so their senders wake nobody.
        let delay = if has_leftover_work { Duration::ZERO } else { self.select_pacer().get_delay(now) };
        thread::sleep(delay);
        self.network.wait_for_events(deadline - (now + delay), Wakeup::Always)?;
        Ok(Timestamp::MAX)
    }

    fn record_load(&mut self, statistics: &mut LoopStatistics) {
        let busy_times = self.worker.record_load(std::mem::take(&mut statistics.recent_busy_time), REPORT_INTERVAL);
        iter::zip(&self.spare_cores, &busy_times).for_each(|(core, &time)| core.record_load(time, REPORT_INTERVAL));
        statistics.busy_time += busy_times.into_iter().max().unwrap_or_default();
    }

    fn publish_metrics(&mut self, statistics: &LoopStatistics) {
        let mut metrics = Metrics::new();
        collect_process_metrics(&mut metrics);
        if let Some(engine) = &self.reported_engine {
            engine.collect_metrics(&mut metrics);
        }
        self.network.collect_metrics(&mut metrics);
        metrics.add(Metric::LoopIterationsTotal, statistics.iteration_count);
        metrics.add(Metric::LoopBusyMicrosecondsTotal, statistics.busy_time.as_micros() as u64);
        self.worker.set_process_metrics(metrics);
    }
}
