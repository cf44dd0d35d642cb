//! What a leader does beside replication: check-quorum, membership changes and hand-over.

use std::time::Duration;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::LogEntry;
use kenvat_protocol::state::StateError;

use super::Leader;
use crate::Event;
use crate::consensus::Consensus;
use crate::context::{Context, WorkerState};
use crate::follower::{Follower, LAGGING_TIMEOUT};
use crate::log::{MEMBERSHIP_KIND, ReplicaLog, encode_membership};
use crate::membership::{MIN_VOTER_COUNT, MemberHealth, Membership};
use crate::message::LeaderEligibility;

/// The time after which a leader abandons a hand-over and appends its proposals again, besides the successor's delays.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// Before it requests votes, a successor completes the sync in progress, one for the last entries and one for its vote.
const HANDOVER_SYNC_COUNT: u32 = 3;
/// A leader with a stalled disk hands over to a slow follower once its oldest write is this many times as old as that one's delay.
const STALLED_DISK_DELAY_FACTOR: u32 = 4;
/// After a failed hand-over, its successor waits this many times `handover_delay`.
const HANDOVER_BACKOFF_FACTOR: u32 = 3;
/// The period of [`Event::SuccessorChosen`]. A confirmation lasts for two.
const PREPARATION_INTERVAL: Duration = Duration::from_secs(1);
/// After this silence of the preferred leader, the next replica of the placement is preferred. A restart takes less.
const SUCCESSION_DELAY: Duration = Duration::from_secs(3);

pub struct Handover {
    pub successor: WorkerId,
    pub is_request_due: bool,
    remaining_duration: Duration,
}

impl Leader {
    pub fn handle_tick(&mut self, consensus: &mut Consensus, log: &ReplicaLog, context: &mut Context) {
        let tick_interval = context.worker.options.tick_interval;
        for follower in &mut self.followers {
            follower.handle_tick(consensus.get_progress(follower.id), log, context);
        }
        // A demotion may be due, which needs new responses.
        let is_voter_behind =
            |follower: &Follower| follower.in_sync_duration.is_zero() && log.membership().voters.contains(&follower.id);
        if self.followers.iter().any(is_voter_behind) {
            self.followers.iter_mut().for_each(|follower| follower.is_probe_due = true);
        }
        if let Some(handover) = &mut self.handover {
            handover.remaining_duration = handover.remaining_duration.saturating_sub(tick_interval);
            handover.is_request_due = true;
        }
        let has_failed = |handover: &mut Handover| {
            handover.remaining_duration.is_zero() || !context.worker.peers.is_reachable(handover.successor)
        };
        if let Some(handover) = self.handover.take_if(has_failed)
            && let Some(successor) = self.find_follower(handover.successor)
        {
            successor.handover_backoff = HANDOVER_BACKOFF_FACTOR * context.worker.options.handover_delay;
        }
        self.prepare_successor(consensus, log, context);
        let worker = &context.worker;
        let has_quorum = log.membership().has_quorum(|id| id == worker.id || worker.peers.is_reachable(id));
        self.duration_without_quorum = if has_quorum || log.is_sole_survivor(context) {
            Duration::ZERO
        } else {
            self.duration_without_quorum + tick_interval
        };
        if self.duration_without_quorum >= worker.options.election_timeout {
            consensus.become_follower();
        }
    }

    /// Returns whether the group needs no ticks until a proposal, a message or a peer's failure.
    pub fn is_idle(&self, consensus: &Consensus, log: &ReplicaLog, context: &Context) -> bool {
        is_settled(log.membership(), context)
            && self.handover.is_none()
            && self.followers.iter().all(|follower| follower.is_idle(consensus.get_progress(follower.id), log))
    }

    /// Starts the next membership change or a hand-over, if one is needed and the previous one is complete.
    pub fn converge_to_placement(
        &mut self,
        placement: &Placement,
        consensus: &mut Consensus,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if self.handover.is_some() {
            return Ok(());
        }
        if let Some(membership) = self.plan_membership(placement, consensus, log, context) {
            tracing::info!(shard = %context.shard, ?membership, "changing membership");
            if let Some(voter) = membership
                .transitional
                .filter(|id| log.membership().voters.contains(id) && membership.target.contains(id))
            {
                tracing::warn!(shard = %context.shard, %voter, "demoting a silent voter");
                context.worker.counters.demotions += 1;
            }
            let position = consensus.append_entry(context);
            let epochs = context.worker.fencing.list_epochs(membership.members());
            let data = encode_membership(&log.membership_record().create_next(membership.clone()), &epochs);
            log.append_entries(&[LogEntry { position, kind: MEMBERSHIP_KIND, data }], context)?;
            consensus.set_membership(&membership);
            self.update_followers(consensus, log, context);
            context.worker.counters.membership_changes += 1;
        } else if let Some(successor) = self.select_successor(consensus, log, context)
            && self.is_handover_due(successor, log, context)
        {
            tracing::info!(shard = %context.shard, %successor, "handing over leadership");
            let remaining_duration = self.compute_handover_timeout(successor, context);
            self.handover = Some(Handover { successor, is_request_due: true, remaining_duration });
            context.worker.has_started_handover = true;
            context.worker.counters.handovers += 1;
        }
        Ok(())
    }

    /// A campaign that follows the timeout loses, but deposes this leader, whose successor would repeat the hand-over.
    fn compute_handover_timeout(&mut self, successor: WorkerId, context: &Context) -> Duration {
        let follower = self.find_follower(successor).expect("a successor is a follower");
        let delay = follower.get_acknowledgment_delay().max(self.commit_latency);
        HANDOVER_TIMEOUT + delay.min(context.worker.options.demotion_timeout) * HANDOVER_SYNC_COUNT
    }

    fn plan_membership(
        &self,
        placement: &Placement,
        consensus: &Consensus,
        log: &ReplicaLog,
        context: &Context,
    ) -> Option<Membership> {
        let (id, membership) = (context.worker.id, log.membership());
        let get_health = |member| {
            let follower = self.followers.iter().find(|follower| follower.id == member);
            follower.map_or(MemberHealth::InSync, |follower| {
                follower.get_health(consensus.get_progress(member), log, context)
            })
        };
        let get_domain = |member| context.worker.topology.get_failure_domain(member);
        if log.is_sole_survivor(context) {
            // Nothing commits until the lost voter is replaced. Every quorum before and after includes this replica.
            return membership
                .adopt_placement(placement)
                .or_else(|| membership.plan_recovery(id, get_health, get_domain));
        }
        if !self.is_serving || !log.is_membership_applied() {
            return None;
        }
        let plan_return = || {
            let peers = &context.worker.peers;
            let is_running =
                |&&voter: &&WorkerId| peers.is_reachable(voter) && peers.get_silent_duration(voter) < LAGGING_TIMEOUT;
            let voters =
                log.membership_record().former_voters.iter().filter(|voter| placement.outgoing.contains(voter));
            voters.filter(is_running).find_map(|&voter| membership.plan_return(voter, id, get_health, get_domain))
        };
        let next = (membership.adopt_placement(placement))
            .or_else(|| membership.plan_change(id, get_health, get_domain))
            .or_else(plan_return)?;
        // With two voters the group needs both, so the other must not have failed unnoticed. A voter that only this leader
        // cannot reach still makes a quorum with the other, and is kept.
        let is_unreachable = next.transitional.is_some_and(|voter| !context.worker.peers.is_reachable(voter));
        let agrees =
            |follower: &Follower| follower.has_responded_since_tick && (follower.misses_voter || !is_unreachable);
        // The same holds for the own disk, whose stall may even be why the voter is silent.
        let is_own_disk_working =
            context.worker.disk.get_oldest_write_age() < context.worker.options.demotion_timeout / 2;
        let is_confirmed = |voter| {
            is_own_disk_working && self.followers.iter().all(|follower| follower.id != voter || agrees(follower))
        };
        let loses_redundancy = next.voters.len() == MIN_VOTER_COUNT && membership.voters.len() > MIN_VOTER_COUNT;
        (!loses_redundancy || next.has_quorum(is_confirmed)).then_some(next)
    }

    fn prepare_successor(&mut self, consensus: &Consensus, log: &ReplicaLog, context: &mut Context) {
        let successor = self.select_successor(consensus, log, context).filter(|_| self.handover.is_none());
        let Some(follower) = successor.and_then(|id| self.find_follower(id)) else { return };
        if context.worker.options.is_period_start(follower.preparation_duration, PREPARATION_INTERVAL) {
            context.emit_event(Event::SuccessorChosen { shard: context.shard, successor: follower.id });
        }
        follower.preparation_duration += context.worker.options.tick_interval;
    }

    pub fn confirm_successor(&mut self, successor: WorkerId) {
        if let Some(follower) = self.find_follower(successor) {
            follower.confirmation_lifetime = 2 * PREPARATION_INTERVAL;
        }
    }

    /// A resigning leader cannot wait, and a degraded one only briefly. An outgoing one waits for the preparation, and any
    /// other for stability too.
    fn is_handover_due(&mut self, successor: WorkerId, log: &ReplicaLog, context: &Context) -> bool {
        let (worker, follower) = (&context.worker, self.find_follower(successor).expect("a successor is a follower"));
        let is_prepared = !follower.confirmation_lifetime.is_zero()
            || follower.preparation_duration >= worker.options.preparation_timeout;
        let is_stable = follower.in_sync_duration >= worker.options.handover_delay;
        worker.eligibility == LeaderEligibility::Resigning
            || worker.eligibility == LeaderEligibility::Degraded
                && (is_prepared || follower.preparation_duration >= PREPARATION_INTERVAL)
            || is_prepared && (is_replaced(log.membership(), worker.id) || is_stable && !worker.has_started_handover)
    }

    fn select_successor(&self, consensus: &Consensus, log: &ReplicaLog, context: &Context) -> Option<WorkerId> {
        let (worker, membership) = (&context.worker, log.membership());
        if is_settled(membership, context) || !self.is_serving || !log.is_membership_applied() {
            return None;
        }
        let mut candidates = self.followers.iter().filter(|follower| {
            membership.voters.contains(&follower.id)
                && follower.handover_backoff.is_zero()
                && worker.peers.get_eligibility(follower.id) != LeaderEligibility::Resigning
                && follower.get_health(consensus.get_progress(follower.id), log, context) == MemberHealth::InSync
        });
        let is_resigning = worker.eligibility == LeaderEligibility::Resigning;
        let is_outgoing = is_replaced(membership, worker.id);
        if is_resigning || is_outgoing {
            let is_suitable = |follower: &&Follower| {
                worker.is_stopping
                    || is_outgoing && membership.target.contains(&follower.id)
                    || is_resigning && relieves_stalled_disk(follower, membership, context)
            };
            let ids = candidates.filter(is_suitable).map(|follower| follower.id);
            return ids.min_by_key(|&id| (worker.peers.get_eligibility(id), membership.get_preference(id)));
        }
        if worker.eligibility == LeaderEligibility::Degraded {
            let ranks = candidates
                .map(|Follower { id, .. }| (worker.peers.get_eligibility(*id), membership.get_preference(*id), *id));
            return ranks.min().filter(|rank| rank.0 < worker.eligibility).map(|(.., id)| id);
        }
        // An election is won by the longer log, but only the placement's order spreads a failed worker's shards evenly.
        let earlier_replicas = (membership.target.iter().copied().take_while(|&id| id != worker.id))
            .filter(|&id| worker.peers.get_silent_duration(id) < SUCCESSION_DELAY);
        let find_first =
            |eligibility| earlier_replicas.clone().find(|&id| worker.peers.get_eligibility(id) == eligibility);
        let accepts_slow_disk = worker.is_excluded || worker.eligibility == LeaderEligibility::SlowDisk;
        let first = find_first(LeaderEligibility::Healthy)
            .or_else(|| find_first(LeaderEligibility::SlowDisk).filter(|_| accepts_slow_disk))?;
        candidates.any(|follower| follower.id == first).then_some(first)
    }
}

/// Returns whether the group would be faster under `follower`. It is not if every quorum needs the leader's disk, or if that of
/// `follower` is about as slow.
fn relieves_stalled_disk(follower: &Follower, membership: &Membership, context: &Context) -> bool {
    let WorkerState { id, peers, disk, .. } = &*context.worker;
    let is_much_faster = disk.has_overdue_write()
        && disk.get_oldest_write_age() >= STALLED_DISK_DELAY_FACTOR * follower.get_acknowledgment_delay();
    membership.has_quorum(|voter| voter != *id && peers.is_reachable(voter))
        && (peers.get_eligibility(follower.id) == LeaderEligibility::Healthy || is_much_faster)
}

/// Returns whether `id` is outgoing, and its replacement already votes.
fn is_replaced(membership: &Membership, id: WorkerId) -> bool {
    membership.voters.len() > membership.target.len() && !membership.target.contains(&id)
}

/// Returns whether the group has its target members and its preferred leader, which is willing to stay.
fn is_settled(membership: &Membership, context: &Context) -> bool {
    membership.get_preference(context.worker.id) == 0
        && context.worker.eligibility < LeaderEligibility::Degraded
        && membership.is_target_reached()
}
