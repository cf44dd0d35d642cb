//! Exchanges clock readings with peers, and gives the kernels the cluster's time instead of this machine's.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::cluster::Placement;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::operator::{OperatorError, OperatorResponse};
use kenvat_protocol::problem::{Alarm, ProblemKind, format_duration, format_ids};
use kenvat_protocol::status::ShardStatus;
use kenvat_protocol::{Clock, NodeId, ShardId, WorkerId};

use super::{TICK_INTERVAL, Worker};
use crate::cluster_clock::{CLOCK_TOLERANCE, ClockRequest, ClockResponse};
use crate::frame::LinkMessage;

/// A shard that is ahead by less catches up within twice this time, and needs no operator.
const MAX_SHARD_LEAD: Duration = CLOCK_TOLERANCE.saturating_mul(4);

impl Worker {
    /// No kernel runs while the cluster's time is unknown.
    pub(super) fn set_clock(&mut self, own_clock: Clock) {
        self.own_clock = own_clock;
        let unix_time_us = self.cluster_clock.get_time_us(own_clock).unwrap_or(0);
        self.clock = if is_injected(Defect::UncheckedClock) { own_clock } else { Clock { unix_time_us, ..own_clock } };
        self.runtime.observe_clock(self.clock, self.cluster_clock.get_max_lag_us(own_clock));
    }

    /// Asks one worker of each node with which this worker shares a shard, or that is among the router's [voters]. All have open links.
    ///
    /// [voters]: crate::routing::PeerRouter::iterate_clock_voters
    pub(super) fn request_clock_readings(&mut self) {
        let request = self.cluster_clock.poll_request(self.own_clock);
        // A corrected own clock can make the time known, and a kernel may then open in this iteration.
        self.set_clock(self.own_clock);
        let Some(request) = request else { return };
        let placements = self.router.map().placements.iter();
        let own_placements = placements.filter(|placement| placement.members().any(|member| member == self.id));
        let peers = self.router.iterate_clock_voters().chain(own_placements.flat_map(|placement| placement.members()));
        let peers = peers.map(|peer| (peer.node(), peer));
        for (node, peer) in BTreeMap::from_iter(self.choose_tie_breaker().into_iter().chain(peers)) {
            if node != self.id.node() && !self.fenced_nodes.contains(&node) {
                self.router.links.send_link_message(peer, &LinkMessage::ClockRequest(request));
            }
        }
    }

    /// Returns another node at each tick, while the own clock and that of the only peer disagree.
    fn choose_tie_breaker(&self) -> Option<(NodeId, WorkerId)> {
        self.cluster_clock.find_tied_node()?;
        let (nodes, tick) = (&self.cluster_map().nodes, self.clock.now.0 / TICK_INTERVAL.as_micros() as u64);
        let node = nodes[tick as usize % nodes.len()].id;
        Some((node, WorkerId::new(node, 0)))
    }

    /// Spares a starting worker the wait for its next tick.
    pub(super) fn request_first_clock_reading(&mut self, peer: WorkerId) {
        if !self.cluster_clock.is_known() {
            let request = self.cluster_clock.create_request(self.clock.now);
            self.router.links.send_link_message(peer, &LinkMessage::ClockRequest(request));
        }
    }

    /// Returns this machine's clocks at a moment after the current frame has arrived. The iteration may have stalled between
    /// reading `own_clock` and reading the frame, and a reading from before a request's departure would set back its sender's time.
    pub(super) fn read_arrival_clock(&self) -> Clock {
        let Clock { now, unix_time_us } = self.own_clock;
        let elapsed = self.options.read_time.map_or(Duration::ZERO, |read_time| read_time() - now);
        Clock { now: now + elapsed, unix_time_us: unix_time_us.saturating_add(elapsed.as_micros() as u64) }
    }

    pub(super) fn handle_clock_request(&mut self, from: WorkerId, request: ClockRequest) {
        let response = self.cluster_clock.create_response(request, self.read_arrival_clock());
        self.router.links.send_link_message(from, &LinkMessage::ClockResponse(response));
    }

    pub(super) fn handle_clock_response(&mut self, from: WorkerId, response: ClockResponse) {
        if self.cluster_clock.is_peer_behind(response, self.own_clock) {
            self.runtime.record_lagging_peer();
        }
        let map = self.router.map();
        let get_machine = |worker: WorkerId| Some(map.get_node(worker.node())?.descriptor.get_machine());
        let Some(machine) = get_machine(from) else { return };
        // Two replicas that have moved to one machine are a quorum, and may have no other clock to wait for.
        let has_both = |placement: &Placement| [from, self.id].iter().all(|id| placement.replicas.contains(id));
        if Some(machine) != get_machine(self.id) || map.placements.iter().any(has_both) {
            self.cluster_clock.handle_response(from.node(), machine, response, self.read_arrival_clock());
            self.set_clock(self.own_clock);
        }
    }

    /// Moves the time of `shard` back to the cluster's, and starts `generation`. Returns `Done` once that has committed.
    pub(super) fn reset_shard_time(
        &mut self,
        shard: ShardId,
        generation: u32,
        highest_time_us: u64,
    ) -> Result<OperatorResponse, OperatorError> {
        self.query_kernel(shard, |kernel, context| {
            let is_committed = kernel.reset_time(MAX_SHARD_LEAD, (generation, highest_time_us), context)?;
            Ok(if is_committed { OperatorResponse::Done } else { OperatorResponse::Pending })
        })
    }

    pub(super) fn explain_wrong_clock(&self) -> Option<Alarm> {
        if let Some(node) = self.cluster_clock.find_tied_node() {
            return Some(Alarm::new(
                ProblemKind::WrongClock,
                format!("Node {} or node {node} has a wrong clock", self.id.node()),
                "both have just started, their clocks disagree, and no third machine answers, so their shards wait",
                "correct the clock, or start the other nodes",
            ));
        }
        let (error_us, nodes) = self.cluster_clock.find_own_error_us(self.own_clock)?;
        let error = format_duration(Duration::from_micros(error_us.unsigned_abs()));
        let direction = if error_us > 0 { "ahead of" } else { "behind" };
        Some(Alarm::new(
            ProblemKind::WrongClock,
            format!("Node {} has a wrong clock", self.id.node()),
            format!("its wall clock is {error} {direction} those of nodes {}, so it is ignored", format_ids(nodes)),
            "correct the machine's clock and its time service, before a second wrong clock moves the cluster's time",
        ))
    }

    pub(super) fn explain_shard_time(&self, ShardStatus { shard, time_us, .. }: &ShardStatus) -> Option<Alarm> {
        let lead = Duration::from_micros(time_us.saturating_sub(self.clock.unix_time_us));
        (lead > MAX_SHARD_LEAD).then(|| {
            let cause = format!(
                "most clocks were ahead earlier or are behind now, and a shard's time never decreases; it is {} ahead, \
                 so absolute deadlines pass early",
                format_duration(lead)
            );
            let remedy = "check the nodes' clocks, and if they are right run `kenvat cluster reset-time`";
            Alarm::new(ProblemKind::ShardTimeAhead, format!("The time of shard {shard} is ahead"), cause, remedy)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kenvat_protocol::Timestamp;
    use kenvat_protocol::codec::Reader;
    use kenvat_sandbox::{Engine, EngineOptions};
    use kenvat_storage::SimulatedFileSystem;

    use super::*;
    use crate::cluster_clock::ClusterClock;
    use crate::frame::{self, Record};
    use crate::{WorkerConfig, WorkerOptions};

    const STALL_END_US: u64 = 300_000;

    /// All machines have the same clocks.
    fn get_clock(time_us: u64) -> Clock {
        Clock { now: Timestamp(time_us), unix_time_us: 1_800_000_000_000_000 + time_us }
    }

    fn create_known_clock() -> ClusterClock {
        let (mut clock, start) = (ClusterClock::new(1), get_clock(0));
        let response = ClusterClock::new(0).create_response(clock.create_request(start.now), start);
        [3, 4].into_iter().for_each(|node| clock.handle_response(NodeId(node), &node.to_string(), response, start));
        clock
    }

    fn create_worker(options: WorkerOptions) -> Worker {
        let (id, settings, join_token_hashes, initial_map, seed, incarnation) = Default::default();
        let config = WorkerConfig { id, settings, join_token_hashes, initial_map, seed, incarnation, options };
        let (disk, engine) = (Arc::new(SimulatedFileSystem::new(0)), Engine::new(EngineOptions::default()));
        let mut worker = Worker::new(config, disk, engine, get_clock(0)).unwrap();
        worker.cluster_clock = create_known_clock();
        worker
    }

    #[test]
    fn time_before_the_response_of_a_lagging_peer_counts_for_no_steady_time() {
        for (lag_us, expected_s) in [(0, 2), (60_000_000, 0)] {
            let (mut worker, now) = (create_worker(WorkerOptions::default()), get_clock(2_000_000));
            [get_clock(0), now].into_iter().for_each(|clock| worker.set_clock(clock));
            let peer_clock = Clock { now: Timestamp(now.now.0 - 2_000_000), unix_time_us: now.unix_time_us - lag_us };
            let mut peer = ClusterClock::new(2);
            let response = ClusterClock::new(0).create_response(peer.create_request(peer_clock.now), peer_clock);
            peer.handle_response(NodeId(5), "5", response, peer_clock);
            let response = peer.create_response(worker.cluster_clock.create_request(now.now), peer_clock);
            worker.handle_clock_response(WorkerId::new(NodeId(2), 0), response);
            let mut continuity = worker.runtime.vats().clock_continuity;
            assert_eq!(continuity.observe_clock(now).as_secs(), expected_s);
        }
    }

    #[test]
    fn stall_before_reading_a_request_does_not_set_back_its_sender() {
        let options = WorkerOptions { read_time: Some(|| Timestamp(STALL_END_US)), ..WorkerOptions::default() };
        let mut worker = create_worker(options);

        let (mut sender_clock, end, mut sent_frame) = (create_known_clock(), get_clock(STALL_END_US), None);
        worker.handle_clock_request(WorkerId::new(NodeId(2), 0), sender_clock.create_request(end.now));
        worker.router.links.drain_frames(0, end.now, &mut sent_frame);
        let (_, records): (WorkerId, Vec<u8>) = sent_frame.unwrap();
        let Ok(Record::Link(LinkMessage::ClockResponse(response))) = frame::read_record(&mut Reader::new(&records))
        else {
            panic!("the frame has no response");
        };
        sender_clock.handle_response(NodeId(1), "1", response, end);
        assert_eq!(sender_clock.get_time_us(end), Some(end.unix_time_us));
    }
}
