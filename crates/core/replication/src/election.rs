//! When a replica without a leader campaigns, and to which rival it yields.

use std::time::Duration;

use kenvat_protocol::replica_storage::LogPosition;
use kenvat_protocol::{Timestamp, WorkerId};
use rand::Rng;

use crate::consensus::{Consensus, StateRole};
use crate::context::{Context, WorkerState};
use crate::log::ReplicaLog;
use crate::message::LeaderEligibility;

/// After this many campaigns a replica yields to any rival with an equal log, since it may be unable to win.
const MAX_RANKED_CAMPAIGN_COUNT: u32 = 4;

/// The state of one period without a leader.
#[derive(Default)]
pub struct Election {
    deadline: Option<Timestamp>,
    campaign_count: u32,
    /// A candidate, possibly this replica, has until `deadline` to win.
    is_awaiting_result: bool,
    /// The latest rival, and the last index of its log.
    pub rival: Option<(WorkerId, u64)>,
}

impl Election {
    /// Starts a pre-vote if it is due.
    pub fn advance(&mut self, consensus: &mut Consensus, log: &ReplicaLog, context: &mut Context) {
        // A rejoining replica does not query a non-voter, so it would forget a vote that it gave to one.
        if !log.membership().voters.contains(&context.worker.id) {
            return;
        }
        let tick_interval = context.worker.options.tick_interval;
        if self.deadline.is_none() && context.worker.eligibility != LeaderEligibility::Healthy {
            self.delay_campaign(tick_interval / 2, context);
        }
        if self.deadline.is_some_and(|deadline| deadline > context.now) || !log.is_durable(context) {
            return;
        }
        consensus.start_campaign(true);
        self.delay_campaign(tick_interval / 2 * (1 << self.campaign_count.min(2)), context);
        self.campaign_count = self.campaign_count.saturating_add(1);
        self.is_awaiting_result = false;
        context.worker.counters.campaigns += 1;
    }

    /// Sets the next campaign to between one and one and a half times `delay` from now.
    pub fn delay_campaign(&mut self, delay: Duration, context: &mut Context) {
        let deadline = context.now + context.worker.random.random_range(delay..=delay * 3 / 2);
        self.deadline = Some(deadline);
        context.set_timer(deadline);
    }

    /// Gives a candidate time to win: the election timeout, and twice the known delays of the own disk and of the voters' links.
    /// The time doubles with every third term that had no leader, or with each one while a voter reports a slow disk.
    pub fn await_result(&mut self, log: &ReplicaLog, context: &mut Context) {
        let WorkerState { options, peers, fencing, disk, .. } = &*context.worker;
        let voters = log.membership().voters.iter().copied().filter(|&voter| peers.is_reachable(voter));
        let tick_count = voters.clone().map(|voter| fencing.continuity.count_round_trip_ticks(voter)).max();
        let known_delay = disk.get_last_write_duration() + options.tick_interval * tick_count.unwrap_or(0);
        let has_slow_voter = voters.clone().any(|voter| peers.get_eligibility(voter) != LeaderEligibility::Healthy);
        let failed_term_count = log.hard_state().term.saturating_sub(log.last().term);
        let exponent = if has_slow_voter { failed_term_count.saturating_sub(1) } else { failed_term_count / 3 };
        let delay = options.election_timeout * (1 << exponent.min(4)) + 2 * known_delay.min(options.demotion_timeout);
        self.delay_campaign(delay, context);
        self.is_awaiting_result = true;
    }

    /// Returns whether this replica is a better candidate than `rival`. If so it campaigns instead of answering.
    ///
    /// Followers detect a closed link at the same instant. If each granted the other's pre-vote, they would split the vote.
    pub fn contest_pre_vote(
        &mut self,
        rival: WorkerId,
        rival_last: LogPosition,
        consensus: &Consensus,
        log: &ReplicaLog,
        context: &Context,
    ) -> bool {
        self.rival = Some((rival, rival_last.index));
        let (membership, worker) = (log.membership(), &context.worker);
        let get_rank =
            |id, eligibility| (!membership.voters.contains(&id), eligibility, membership.get_preference(id), id);
        let has_better_rank = self.campaign_count < MAX_RANKED_CAMPAIGN_COUNT
            && membership.voters.contains(&worker.id)
            && get_rank(worker.id, worker.eligibility) < get_rank(rival, worker.peers.get_eligibility(rival));
        let is_better = log.last() > rival_last || log.last() == rival_last && has_better_rank;
        if is_better && !self.is_awaiting_result && consensus.role() != StateRole::Candidate {
            self.deadline = Some(context.now);
        }
        is_better
    }
}
