//! The leader's stream of appends to one follower, with its flow control and retransmission.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::WorkerId;
use kenvat_protocol::state::StateError;

use crate::consensus::{Progress, ProgressState};
use crate::context::Context;
use crate::log::ReplicaLog;
use crate::membership::MemberHealth;
use crate::message::{LeaderEligibility, LogSegment, RaftMessage};

/// The time without a response after which an empty append probes for lost messages.
const PROBE_DELAY: Duration = Duration::from_millis(200);
/// The idle time after which a probe carries the commit index, so that the follower can apply and compact its log.
const COMMIT_FLUSH_DELAY: Duration = Duration::from_millis(500);
/// The time without a response, beyond that of its last acknowledgment, after which a follower is no longer in sync.
pub const LAGGING_TIMEOUT: Duration = Duration::from_secs(1);
/// The time without being in sync after which a follower is reported as lagging, and may be [`MemberHealth::Slow`].
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Follower {
    pub id: WorkerId,
    /// The last index and the size of each unacknowledged append.
    inflight_appends: VecDeque<(u64, usize)>,
    inflight_bytes: usize,
    is_reachable: bool,
    pub is_probe_due: bool,
    /// The time for which the leader has expected a response and received none.
    unanswered_duration: Duration,
    /// The index whose acknowledgment is being timed, and the whole ticks since the first one that found it unacknowledged.
    timed_append: Option<(u64, Duration)>,
    last_acknowledgment_delay: Duration,
    pub has_responded_since_tick: bool,
    /// Whether some voter was unreachable for it at its last acknowledgment.
    pub misses_voter: bool,
    pub in_sync_duration: Duration,
    out_of_sync_duration: Duration,
    /// The commit index at the first tick after it was added, restarted or last silent. Its backlog ends there.
    return_index: Option<u64>,
    /// The time for which it is not chosen as a successor, after a hand-over to it failed.
    pub handover_backoff: Duration,
    /// The time for which it has been the chosen successor.
    pub preparation_duration: Duration,
    /// The time for which it still counts as prepared to lead.
    pub confirmation_lifetime: Duration,
    placement_version: u64,
}

impl Follower {
    pub fn new(id: WorkerId) -> Self {
        Self {
            id,
            inflight_appends: VecDeque::new(),
            inflight_bytes: 0,
            is_reachable: true,
            is_probe_due: true,
            unanswered_duration: Duration::ZERO,
            timed_append: None,
            last_acknowledgment_delay: Duration::ZERO,
            has_responded_since_tick: false,
            misses_voter: false,
            in_sync_duration: Duration::ZERO,
            out_of_sync_duration: Duration::ZERO,
            return_index: None,
            handover_backoff: Duration::ZERO,
            preparation_duration: Duration::ZERO,
            confirmation_lifetime: Duration::ZERO,
            placement_version: 0,
        }
    }

    /// Returns the next append that flow control permits.
    pub fn poll_append(
        &mut self,
        progress: &mut Progress,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Result<Option<LogSegment>, StateError> {
        self.update_reachability(progress, context);
        let previous_index = progress.next_idx - 1;
        let is_catch_up = previous_index < log.commit_index();
        if is_catch_up && self.is_reachable && progress.state == ProgressState::Replicate {
            context.worker.budget.renew_credit(context.now);
        }
        let mut last_index = if log.is_sole_survivor(context) { log.last().index } else { log.get_send_limit(self.id) };
        let may_send = previous_index < last_index
            && self.is_reachable
            && !progress.paused
            && self.has_window(context)
            && (!is_catch_up || context.request_catch_up());
        if may_send && is_catch_up {
            last_index = context.prefetch_entries(previous_index, last_index);
        }
        let has_entries = may_send && previous_index < last_index;
        if !std::mem::take(&mut self.is_probe_due) && !has_entries {
            return Ok(None);
        }
        let segment =
            log.read_segment(previous_index, if has_entries { last_index } else { previous_index }, context)?;
        let size_bytes = segment.size_bytes();
        if is_catch_up {
            context.charge_catch_up(size_bytes);
        }
        if segment.is_compacted {
            self.stop_pipeline(progress, context);
        }
        if progress.state == ProgressState::Probe {
            progress.pause();
        } else if has_entries {
            progress.optimistic_update(segment.last_index());
            self.inflight_appends.push_back((segment.last_index(), size_bytes));
            self.inflight_bytes += size_bytes;
            context.worker.peers.add_inflight_bytes(self.id, size_bytes.cast_signed());
        }
        Ok(Some(segment))
    }

    /// Completes the handling of a response of the current term, after the raft crate has updated `progress`.
    pub fn handle_response(&mut self, response: &RaftMessage, progress: &mut Progress, context: &mut Context) {
        (self.unanswered_duration, self.has_responded_since_tick) = (Duration::ZERO, true);
        // raft 0.7 lets a delayed rejection move `next_idx` to or below `matched`.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        if let RaftMessage::AppendAccepted { index, placement_version, misses_voter, .. } = *response {
            self.misses_voter = misses_voter;
            self.placement_version = self.placement_version.max(placement_version);
            // raft 0.7 ignores the success of a probe at `matched`. Index 0 is its answer to an append of an earlier term.
            if progress.state == ProgressState::Probe && index == progress.matched && index > 0 {
                progress.become_replicate();
            }
        }
        let released_index = if progress.state == ProgressState::Replicate { progress.matched } else { u64::MAX };
        self.release_window(released_index, context);
    }

    pub fn handle_tick(&mut self, progress: &Progress, log: &ReplicaLog, context: &Context) {
        let tick_interval = context.worker.options.tick_interval;
        self.unanswered_duration = if self.is_idle(progress, log) {
            Duration::ZERO
        } else {
            self.unanswered_duration.saturating_add(tick_interval)
        };
        let is_acknowledged = progress.state == ProgressState::Replicate && progress.matched == log.last().index;
        // A follower that was asked nothing must not count as silent.
        let flush_delay = COMMIT_FLUSH_DELAY.min(context.worker.options.demotion_timeout / 2);
        self.is_probe_due |= self.unanswered_duration >= if is_acknowledged { flush_delay } else { PROBE_DELAY };
        self.has_responded_since_tick = false;
        self.time_acknowledgment(progress, log, tick_interval);
        self.handover_backoff = self.handover_backoff.saturating_sub(tick_interval);
        let health = self.get_health(progress, log, context);
        self.return_index = self.return_index.or(Some(log.commit_index())).filter(|_| health != MemberHealth::Silent);
        let is_in_sync = health == MemberHealth::InSync;
        self.in_sync_duration =
            if is_in_sync { self.in_sync_duration.saturating_add(tick_interval) } else { Duration::ZERO };
        self.out_of_sync_duration =
            if is_in_sync { Duration::ZERO } else { self.out_of_sync_duration.saturating_add(tick_interval) };
    }

    fn time_acknowledgment(&mut self, progress: &Progress, log: &ReplicaLog, tick_interval: Duration) {
        if let Some((_, delay)) = self.timed_append.take_if(|(index, _)| *index <= progress.matched) {
            self.last_acknowledgment_delay = delay.min(CATCH_UP_TIMEOUT);
        }
        // A probe has no known end, so any progress answers it.
        let index =
            if progress.state == ProgressState::Replicate { progress.next_idx - 1 } else { progress.matched + 1 };
        let next_append = (progress.matched + 1..=log.last().index).contains(&index).then_some((index, Duration::ZERO));
        let timed_append = self.timed_append.map(|(index, delay)| (index, delay + tick_interval));
        self.timed_append = timed_append.or(next_append).filter(|_| self.is_reachable);
    }

    /// Returns the time that its link and its disk take for an append. It is zero below one tick.
    pub fn get_acknowledgment_delay(&self) -> Duration {
        let current_delay = self.timed_append.map_or(Duration::ZERO, |(_, delay)| delay);
        self.last_acknowledgment_delay.max(current_delay.min(CATCH_UP_TIMEOUT))
    }

    /// Returns whether the follower has been sent every committed entry, and answers.
    pub fn is_current(&self, progress: &Progress, log: &ReplicaLog) -> bool {
        is_streaming(progress, log) && self.unanswered_duration < LAGGING_TIMEOUT
    }

    pub fn is_catch_up_overdue(&self, progress: &Progress, log: &ReplicaLog) -> bool {
        // A follower with a stalled disk is streaming until its window is full, although it acknowledges nothing.
        self.out_of_sync_duration >= CATCH_UP_TIMEOUT && !is_streaming(progress, log)
            || self.unanswered_duration >= CATCH_UP_TIMEOUT
    }

    /// Returns whether the follower has confirmed everything that the leader knows.
    pub fn is_idle(&self, progress: &Progress, log: &ReplicaLog) -> bool {
        progress.state == ProgressState::Replicate
            && progress.committed_index == log.last().index
            && self.placement_version >= log.membership().placement_version
    }

    pub fn get_health(&self, progress: &Progress, log: &ReplicaLog, context: &Context) -> MemberHealth {
        let (worker, membership) = (&context.worker, log.membership());
        let silent_duration = worker.peers.get_silent_duration(self.id);
        let is_reachable = worker.peers.is_reachable(self.id);
        // A replica that only waits for its disk or its link still reports to a rejoin, so its demotion would gain nothing.
        let is_syncing = is_reachable
            && (worker.peers.get_eligibility(self.id) != LeaderEligibility::Healthy
                || worker.peers.is_receiving_long_message(self.id));
        let absent_duration = if is_syncing { silent_duration } else { silent_duration.max(self.unanswered_duration) };
        // A failed outgoing voter blocks the rejoin of its replacement, and there is no reason to wait for it.
        let is_outgoing = !membership.target.contains(&self.id);
        if absent_duration >= worker.options.demotion_timeout || is_outgoing && silent_duration >= LAGGING_TIMEOUT {
            return MemberHealth::Silent;
        }
        // A worker with an older placement may still be told to erase its replica, so it is not promoted.
        let is_placed = self.placement_version >= membership.placement_version || membership.voters.contains(&self.id);
        let is_responsive =
            is_reachable && is_placed && self.unanswered_duration < LAGGING_TIMEOUT + self.last_acknowledgment_delay;
        let has_copied_backlog = progress.state == ProgressState::Replicate
            && self.return_index.is_some_and(|index| progress.matched >= index);
        if is_responsive && is_streaming(progress, log) {
            MemberHealth::InSync
        } else if is_responsive && has_copied_backlog && self.is_catch_up_overdue(progress, log) {
            MemberHealth::Slow
        } else {
            MemberHealth::Lagging
        }
    }

    /// Stops counting the appends through `index` as in flight.
    pub fn release_window(&mut self, index: u64, context: &mut Context) {
        while let Some((_, size_bytes)) = self.inflight_appends.pop_front_if(|(last_index, _)| *last_index <= index) {
            self.inflight_bytes -= size_bytes;
            context.worker.peers.add_inflight_bytes(self.id, -size_bytes.cast_signed());
        }
    }

    /// One append is always permitted, so that a group never waits for the acknowledgments of another.
    fn has_window(&self, context: &Context) -> bool {
        let options = &context.worker.options;
        self.inflight_appends.is_empty()
            || self.inflight_bytes < options.max_group_inflight_bytes
                && context.worker.peers.get_inflight_bytes(self.id) < options.max_peer_inflight_bytes
    }

    fn update_reachability(&mut self, progress: &mut Progress, context: &mut Context) {
        let is_reachable = context.worker.peers.is_reachable(self.id);
        if std::mem::replace(&mut self.is_reachable, is_reachable) != is_reachable {
            self.stop_pipeline(progress, context);
            self.is_probe_due = is_reachable;
        }
    }

    fn stop_pipeline(&mut self, progress: &mut Progress, context: &mut Context) {
        if progress.state == ProgressState::Replicate {
            progress.become_probe();
        }
        progress.pause();
        self.release_window(u64::MAX, context);
        self.in_sync_duration = Duration::ZERO;
    }
}

/// Returns whether every committed entry has been sent to the follower.
fn is_streaming(progress: &Progress, log: &ReplicaLog) -> bool {
    progress.state == ProgressState::Replicate && progress.next_idx > log.commit_index()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kenvat_protocol::{ShardId, Timestamp};
    use kenvat_storage::{SimulatedFileSystem, Storage};

    use super::*;
    use crate::context::WorkerState;

    #[test]
    fn accepted_index_0_does_not_end_a_probe() {
        let storage = &mut Storage::open(Arc::new(SimulatedFileSystem::new(0)), Default::default()).unwrap();
        let worker = &mut WorkerState::new(WorkerId(0), 0, Default::default(), Default::default());
        let context = &mut Context { shard: ShardId(1), now: Timestamp::ZERO, storage, worker };
        for (index, expected) in [(0, (ProgressState::Probe, 100)), (7, (ProgressState::Replicate, 8))] {
            let mut progress = Progress::new(100, 256);
            progress.matched = index;
            let response =
                RaftMessage::AppendAccepted { index, commit_index: 0, placement_version: 0, misses_voter: false };
            Follower::new(WorkerId(1)).handle_response(&response, &mut progress, context);
            assert_eq!((progress.state, progress.next_idx), expected);
        }
    }
}
