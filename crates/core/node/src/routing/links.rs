//! Builds one frame per peer, paces routed traffic, and detects links that have stopped working.
//!
//! A frame with routed records expects some frame in return, so failure detection costs nothing on a busy link and an
//! idle link needs no heartbeat.

use std::time::Duration;

use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{HashMap, NodeId, Timestamp, WorkerId};
use kenvat_replication::Transport;

use super::frame_delays::{FrameDelays, compute_queueing_delay};
use super::frame_pacer::{Direction, FramePacer};
use super::grid::Grid;
use crate::cut_clock::CutClock;
use crate::frame::{self, FrameHeader, LinkMessage, RoutedRecord};
use crate::{FrameSink, RoutingOptions};

/// How long a worker waits for a frame that it would send anyway before it answers with an empty one.
const ANSWER_DELAY: Duration = Duration::from_millis(40);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(150);
/// At a low frame rate, the answer delay grows to the time in which this many paced frames leave.
const FRAMES_PER_ANSWER_DELAY: u32 = 64;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The resolution of the durations above.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A link that has failed for this long is down. Overload makes links fail briefly, and detours would add to it.
const DOWN_TIMEOUT: Duration = Duration::from_millis(750);
/// A failed link outside the grid is forgotten after this many probes without a record for it, because each probe dials again.
const MAX_UNUSED_PROBE_COUNT: u32 = 20;
/// A frame takes no further records above this size. Senders retransmit what is dropped.
const FULL_FRAME_BYTES: usize = 24 << 20;
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

#[derive(Default)]
struct PeerLink {
    /// Empty, or space for the header and then records.
    frame: Vec<u8>,
    direction: Direction,
    /// Whether the peer is a neighbor in the grid.
    is_neighbor: bool,
    unused_probe_count: u32,
    /// Whether the frame is exempt from pacing.
    is_urgent: bool,
    expects_answer: bool,
    failed_since: Option<Timestamp>,
    is_down: bool,
    /// When the oldest unanswered frame was sent.
    unanswered_since: Option<Timestamp>,
    /// When the oldest frame arrived that this worker has not answered.
    answer_owed_since: Option<Timestamp>,
    delays: FrameDelays,
}

pub(crate) struct Links {
    /// Frames to its workers take no packet, so they are not paced.
    own_node: NodeId,
    links: HashMap<WorkerId, PeerLink>,
    /// The peers with a non-empty frame.
    pending_peers: Vec<WorkerId>,
    /// The peers that failed, went down or recovered since the last `take_changed_peers`.
    changed_peers: Vec<WorkerId>,
    pub pacer: FramePacer,
    pub cut_clock: CutClock,
    next_check_at: Timestamp,
    sent_frame_count: u64,
    sent_bytes: u64,
    dropped_record_count: u64,
    failure_count: u64,
}

impl Links {
    pub fn new(own_node: NodeId, options: &RoutingOptions) -> Self {
        Self {
            own_node,
            links: HashMap::default(),
            pending_peers: Vec::new(),
            changed_peers: Vec::new(),
            pacer: FramePacer::new(options.clone()),
            cut_clock: CutClock::default(),
            next_check_at: Timestamp::MAX,
            sent_frame_count: 0,
            sent_bytes: 0,
            dropped_record_count: 0,
            failure_count: 0,
        }
    }

    /// `link_count` is `None` without a grid.
    pub fn set_grid(&mut self, link_count: Option<usize>, grid: &Grid) {
        self.pacer.set_grid_link_count(link_count);
        self.links.values_mut().for_each(|link| (link.direction, link.is_neighbor) = (Direction::Row, false));
        grid.neighbors().for_each(|peer| self.links.entry(peer).or_default().is_neighbor = true);
        grid.column().iter().for_each(|&peer| self.links.entry(peer).or_default().direction = Direction::Column);
    }

    pub fn is_failed(&self, peer: WorkerId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.failed_since.is_some())
    }

    pub fn is_down(&self, peer: WorkerId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_down)
    }

    /// Keeps the link to `peer` probed, although records avoid it while it is down.
    pub fn record_use(&mut self, peer: WorkerId) {
        self.links.entry(peer).and_modify(|link| link.unused_probe_count = 0);
    }

    pub fn take_changed_peers(&mut self) -> Vec<WorkerId> {
        std::mem::take(&mut self.changed_peers)
    }

    pub fn send_routed_record(&mut self, peer: WorkerId, destination: WorkerId, record: RoutedRecord<'_>) {
        if let Some(link) = self.reserve_record(peer) {
            link.expects_answer = true;
            frame::write_routed_record(&mut link.frame, destination, record);
        }
    }

    pub fn send_link_message(&mut self, peer: WorkerId, message: &LinkMessage) {
        if let Some(link) = self.reserve_record(peer) {
            frame::write_link_record(&mut link.frame, message);
        }
    }

    /// Exchanges frames with `peer`, which tests the link and compares map versions.
    pub fn send_probe(&mut self, peer: WorkerId) {
        self.open_frame(peer).expects_answer = true;
    }

    /// `read_time` is a time after the frame was read, unlike the start of the iteration.
    pub fn handle_stamp(&mut self, peer: WorkerId, header: FrameHeader, read_time: Timestamp) {
        let is_remote = peer.node() != self.own_node;
        let delay = self.pacer.round_clock.handle_stamp(header.round, header.expects_answer && is_remote, read_time);
        if is_remote && self.pacer.is_on_grid() {
            self.links.entry(peer).or_default().delays.record_delay(delay);
        }
    }

    /// Returns the mean time for which frames have waited since the last call, or `None` without a grid or frames.
    pub fn take_queueing_delay(&mut self) -> Option<Duration> {
        compute_queueing_delay(self.links.values_mut().map(|link| std::mem::take(&mut link.delays)))
    }

    pub fn handle_frame(&mut self, peer: WorkerId, header: FrameHeader, now: Timestamp) {
        self.cut_clock.observe_cut(header.cut, now);
        let link = self.links.entry(peer).or_default();
        if header.expects_answer {
            link.answer_owed_since.get_or_insert(now);
            self.next_check_at = self.next_check_at.min(now + ANSWER_DELAY);
        }
        if !header.is_answer {
            return;
        }
        link.unanswered_since = None;
        link.is_down = false;
        if link.failed_since.take().is_some() {
            self.changed_peers.push(peer);
        }
    }

    /// Takes note of a closed connection or a failed dial, unless the link has been forgotten.
    pub fn handle_closure(&mut self, peer: WorkerId, now: Timestamp) {
        if !self.pacer.is_on_grid() || self.links.contains_key(&peer) {
            self.handle_failure(peer, now);
        }
    }

    pub fn handle_failure(&mut self, peer: WorkerId, now: Timestamp) {
        let link = self.links.entry(peer).or_default();
        link.unanswered_since = Some(now);
        self.next_check_at = self.next_check_at.min(now + PROBE_INTERVAL);
        match link.failed_since {
            None => {
                link.failed_since = Some(now);
                self.failure_count += 1;
            }
            Some(since) if !link.is_down && now - since >= DOWN_TIMEOUT => link.is_down = true,
            Some(_) => return,
        }
        self.changed_peers.push(peer);
    }

    /// Forgets the links of removed nodes, which would otherwise be probed for ever.
    pub fn retain_peers(&mut self, is_retained: impl Fn(WorkerId) -> bool) {
        self.links.retain(|&peer, _| is_retained(peer));
        self.pending_peers.retain(|&peer| is_retained(peer));
    }

    pub fn handle_timeouts(&mut self, now: Timestamp) {
        if now < self.next_check_at {
            return;
        }
        let extra_delay = (self.pacer.get_frame_interval() * FRAMES_PER_ANSWER_DELAY).saturating_sub(ANSWER_DELAY);
        let mut next_deadline = Timestamp::MAX;
        let mut is_due = |since: Option<Timestamp>, delay: Duration| {
            let deadline = since.map_or(Timestamp::MAX, |since| since + delay);
            if deadline > now {
                next_deadline = next_deadline.min(deadline);
            }
            deadline <= now
        };
        let (mut owed_peers, mut silent_peers) = (Vec::new(), Vec::new());
        for (&peer, link) in &self.links {
            if is_due(link.answer_owed_since, ANSWER_DELAY + extra_delay) {
                owed_peers.push(peer);
            }
            if is_due(
                link.unanswered_since,
                if link.failed_since.is_some() { PROBE_INTERVAL } else { ANSWER_TIMEOUT + extra_delay * 2 },
            ) {
                silent_peers.push(peer);
            }
        }
        self.next_check_at = next_deadline.max(now + CHECK_INTERVAL);
        for peer in owed_peers {
            self.open_frame(peer).is_urgent = true;
        }
        for peer in silent_peers {
            let link = self.links.get_mut(&peer).expect("a silent peer has a link");
            link.unused_probe_count = link.unused_probe_count.saturating_add(1);
            if self.pacer.is_on_grid() && !link.is_neighbor && link.unused_probe_count > MAX_UNUSED_PROBE_COUNT {
                self.retain_peers(|other| other != peer);
                continue;
            }
            self.handle_failure(peer, now);
            self.send_probe(peer);
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.pending_peers.is_empty() {
            self.next_check_at
        } else {
            self.next_check_at.min(self.pacer.next_deadline())
        }
    }

    /// Sends the urgent frames, and of the others those that the pacer admits.
    pub fn drain_frames(&mut self, map_version: u64, now: Timestamp, sink: &mut dyn FrameSink) {
        self.drain_selected_frames(false, map_version, now, sink);
    }

    /// Sends only the urgent frames, and those to the own node.
    pub fn drain_urgent_frames(&mut self, map_version: u64, now: Timestamp, sink: &mut dyn FrameSink) {
        self.drain_selected_frames(true, map_version, now, sink);
    }

    fn drain_selected_frames(
        &mut self,
        is_urgent_only: bool,
        map_version: u64,
        now: Timestamp,
        sink: &mut dyn FrameSink,
    ) {
        let round = self.pacer.round_clock.create_stamp(now);
        self.pacer.begin_flush(now);
        self.pending_peers.retain(|peer| {
            let link = self.links.get_mut(peer).expect("a pending peer has a link");
            let is_paced = !std::mem::take(&mut link.is_urgent) && peer.node() != self.own_node;
            if is_paced && (is_urgent_only || !self.pacer.admit_frame(link.direction, now)) {
                return true;
            }
            let is_answer = link.answer_owed_since.take().is_some();
            let header = FrameHeader {
                map_version,
                is_answer,
                expects_answer: std::mem::take(&mut link.expects_answer),
                round,
                cut: self.cut_clock.cut(),
            };
            if header.expects_answer {
                link.unanswered_since.get_or_insert(now);
                self.next_check_at = self.next_check_at.min(now + ANSWER_TIMEOUT);
            }
            header.write(&mut link.frame);
            sink.send_peer_frame(*peer, &link.frame);
            self.sent_frame_count += 1;
            self.sent_bytes += link.frame.len() as u64;
            link.frame.clear();
            link.frame.shrink_to(RETAINED_BUFFER_BYTES);
            false
        });
        self.pacer.end_flush(now);
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add(Metric::PeerFramesSentTotal, self.sent_frame_count);
        metrics.add(Metric::PeerBytesSentTotal, self.sent_bytes);
        metrics.add(Metric::PeerRecordsDroppedTotal, self.dropped_record_count);
        self.pacer.round_clock.collect_metrics(metrics);
        metrics.add(Metric::LinkFailuresTotal, self.failure_count);
        metrics.add(Metric::FailedLinks, self.links.keys().filter(|&&peer| self.is_failed(peer)).count() as u64);
    }

    fn open_frame(&mut self, peer: WorkerId) -> &mut PeerLink {
        let link = self.links.entry(peer).or_default();
        if link.frame.is_empty() {
            link.frame.resize(FrameHeader::BYTES, 0);
            self.pending_peers.push(peer);
        }
        link
    }

    fn reserve_record(&mut self, peer: WorkerId) -> Option<&mut PeerLink> {
        if self.links.get(&peer).is_some_and(|link| link.frame.len() > FULL_FRAME_BYTES) {
            self.dropped_record_count += 1;
            return None;
        }
        let link = self.open_frame(peer);
        link.unused_probe_count = 0;
        Some(link)
    }
}

impl Transport for Links {
    fn send_message(&mut self, to: WorkerId, parts: &[&[u8]]) {
        if let Some(link) = self.reserve_record(to) {
            link.is_urgent = true;
            frame::write_replication_record(&mut link.frame, parts);
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::ConnectionId;

    use super::*;

    const PEER: WorkerId = WorkerId(7);

    impl FrameSink for usize {
        fn send_peer_frame(&mut self, _: WorkerId, _: &[u8]) {
            *self += 1;
        }
        fn send_client_frame(&mut self, _: ConnectionId, _: &[u8]) {}
        fn close_client(&mut self, _: ConnectionId) {}
    }

    fn count_sent_frames(links: &mut Links, now: Timestamp) -> usize {
        let mut frame_count = 0;
        links.handle_timeouts(now);
        links.drain_frames(1, now, &mut frame_count);
        frame_count
    }

    #[test]
    fn marks_silent_link_failed_until_it_answers() {
        let mut links = Links::new(NodeId::FOUNDER, &RoutingOptions::default());
        links.send_probe(PEER);
        assert_eq!(count_sent_frames(&mut links, Timestamp::ZERO), 1);
        let now = links.next_deadline();
        assert_eq!(count_sent_frames(&mut links, now), 1, "a failed link is probed");
        assert!(links.is_failed(PEER) && !links.is_down(PEER));
        count_sent_frames(&mut links, now + DOWN_TIMEOUT);
        assert!(links.is_down(PEER));

        links.handle_frame(PEER, FrameHeader { expects_answer: true, ..FrameHeader::default() }, now);
        assert!(links.is_failed(PEER), "a frame that is no answer proves one direction only");
        links.handle_frame(PEER, FrameHeader { is_answer: true, ..FrameHeader::default() }, now);
        assert!(!links.is_failed(PEER));
        assert_eq!(links.take_changed_peers(), [PEER; 3]);
    }

    #[test]
    fn answers_once_and_then_stays_idle() {
        let mut links = Links::new(NodeId::FOUNDER, &RoutingOptions::default());
        links.handle_frame(PEER, FrameHeader { expects_answer: true, ..FrameHeader::default() }, Timestamp::ZERO);
        assert_eq!(count_sent_frames(&mut links, Timestamp::ZERO), 0);
        assert_eq!(count_sent_frames(&mut links, Timestamp::ZERO + ANSWER_DELAY), 1);
        assert_eq!(links.next_deadline(), Timestamp::MAX);
    }

    #[test]
    fn held_records_leave_with_an_append_or_the_next_full_drain() {
        let (mut links, mut frame_count) = (Links::new(NodeId::FOUNDER, &RoutingOptions::default()), 0);
        [PEER, WorkerId(PEER.0 + 1)]
            .into_iter()
            .for_each(|peer| links.send_link_message(peer, &LinkMessage::MapRequest));
        links.drain_urgent_frames(1, Timestamp::ZERO, &mut frame_count);
        assert_eq!(frame_count, 0);
        links.send_message(PEER, &[b"append"]);
        links.drain_urgent_frames(1, Timestamp::ZERO, &mut frame_count);
        assert_eq!((frame_count, count_sent_frames(&mut links, Timestamp(1_000))), (1, 1));
    }

    #[test]
    fn paces_all_frames_except_replication() {
        let mut links = Links::new(NodeId::FOUNDER, &RoutingOptions::default());
        let mut frame_count = 0;
        for time_us in (0..1_000_000).step_by(10) {
            links.send_link_message(PEER, &LinkMessage::MapRequest);
            frame_count += count_sent_frames(&mut links, Timestamp(time_us));
        }
        assert!((5_900..6_100).contains(&frame_count), "frame_count {frame_count}");
        for _ in 0..100 {
            links.send_message(PEER, &[b"append"]);
            assert_eq!(count_sent_frames(&mut links, Timestamp(1_000_000)), 1);
        }
    }
}
