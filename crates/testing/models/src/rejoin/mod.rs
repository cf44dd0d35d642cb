//! One Raft group with its formation, restarts, disk faults, duplicated processes, snapshots and membership changes.
//!
//! Raft is abstracted to atomic steps between two replicas. The rejoin decision and the membership steps are the
//! product's own functions.

mod state;

use std::sync::Arc;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::DiskId;
use kenvat_replication::Epoch;
use kenvat_replication::membership::{MemberHealth, Membership};
use kenvat_replication::rejoin_rule::{RejoinStep, Report, decide_rejoin_step, list_initial_reports};
use kenvat_replication::resume_rule::{Attestation, decide_resume_step};
use state::{Entry, MAX_REPLICA_COUNT, Role};
pub use state::{Replica, State};
use stateright::{Model, Property};

pub const KEEPS_COMMITTED_ENTRIES: &str = "no committed entry is lost";
pub const HAS_ONE_LEADER_PER_TERM: &str = "no term has two leaders";
pub const CAN_RECOVER: &str = "after a restart of all replicas, all rejoin and one can be elected";

/// The incarnation of every process until its first restart or disk fault.
pub const FIRST_INCARNATION: u64 = 0;
const FIRST_EPOCH: u8 = 0;

/// The product's rule, or a simpler one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    Complete,
    /// Plain Raft: a replica trusts its disk.
    NoRejoin,
    /// The report of one peer, which makes a majority of three, is enough.
    AnyReport,
    /// The operator vouches for every disk, without any peer.
    Resumption,
    /// The report of a leader is enough.
    LeaderReport,
    /// The term is adopted, but the log is not copied.
    NoCopy,
    /// The replica may still vote in the adopted term.
    UnspentVote,
    /// Only the voters are awaited.
    NoTransitional,
    /// The transitional replica may campaign.
    TransitionalCampaigns,
    /// Any process of a new group may assume that its peers are empty, not only one that is older than the group.
    AnyIncarnationFounds,
    /// The messages of a superseded process are accepted.
    NoFencing,
    /// A process that learns of its successor relies on its peers to ignore it.
    SupersededProcessContinues,
    /// A report gives only the reporter's own epoch.
    NoEpochsInReports,
    /// A membership entry has no epochs.
    NoEpochsInMemberships,
    /// The report of a replica that has lost its data counts like any other.
    EmptyDisksCount,
    /// A new group forms whatever disks its replicas have seen before.
    NoFirstDisks,
    /// The disks of the peers are stored in the log, and unknown while that is unreadable.
    DisksInLog,
    /// An empty voter awaits only the electors.
    EmptyVoterSkipsLearners,
    /// Any silent voter may be demoted from a joint configuration.
    AnyDemotionEndsJoint,
}

#[derive(Clone)]
pub struct RejoinModel {
    pub rule: Rule,
    /// Worker ids are the indexes of the replicas.
    pub initial_membership: Membership,
    /// The placement that the replicas hold for the whole run. If it is initialized, replica 0 leads at first. Otherwise all
    /// start empty, and never learn from it that the group has formed.
    pub placement: Placement,
    pub budget: Budget,
    /// Whether a disk fault or a duplicate can have a prefix of the log, and not only an empty disk.
    pub has_rollbacks: bool,
    /// Only this many of the first replicas have disk faults. That loses nothing if the others are interchangeable with them.
    /// The others query no peer either, so founders among them act on their initial reports.
    pub faulty_replica_count: usize,
    /// This many of the first replicas start with a batch, which has committed. That takes far fewer states than a proposal.
    pub batch_replica_count: usize,
}

/// How many more of each event a run may contain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub campaigns: u8,
    pub proposals: u8,
    pub membership_changes: u8,
    pub snapshots: u8,
    pub restarts: u8,
    /// A disk fault waits until the replica of the previous one has rejoined.
    pub disk_faults: u8,
    /// Further disks that are emptied without that wait.
    pub concurrent_wipes: u8,
    /// Two of three disks are emptied in one step, in which the third log may become unreadable.
    pub double_wipes: u8,
    /// At most one. The start of either process of a duplicated worker waits like a disk fault.
    pub duplications: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Campaign,
    Vote {
        candidate: usize,
    },
    Propose,
    ChangeMembership(Membership),
    /// Stores one entry of `leader` durably. The acknowledgment is in flight until a later `Commit`.
    Replicate {
        leader: usize,
    },
    Commit {
        is_own_log_synced: bool,
    },
    /// Installs a committed prefix, from any source and in any role but leader.
    InstallSnapshot {
        length: usize,
    },
    /// Loses the unsynced entries, which only a leader has.
    Restart,
    /// Restarts with a prefix of the log and the term of its last entry. Length 0 is an empty disk.
    RollBack {
        length: usize,
    },
    ConcurrentWipe,
    WipeOtherDisks {
        is_own_log_readable: bool,
    },
    /// Starts a second process of the same worker from a disk with a prefix of the log. The first keeps running.
    Duplicate {
        length: usize,
    },
    Query {
        peer: usize,
        /// The peer has not applied the demotion of this replica, and reports its log up to that entry.
        hides_demotion: bool,
    },
    /// Copies one entry or finishes.
    AdvanceRejoin,
}

fn get_id(index: usize) -> WorkerId {
    WorkerId(index as u32)
}

impl RejoinModel {
    fn start_process(&self, state: &mut State, index: usize, incarnation: u64) {
        let incarnation = if self.rule == Rule::AnyIncarnationFounds { FIRST_INCARNATION } else { incarnation };
        let reports = list_initial_reports(state.replicas[index].id(), Epoch(incarnation), &self.placement);
        if let Some(duplicate) = state.find_duplicate(index) {
            state.get_replica_mut(index).epoch = state.replicas[index].epoch.max(state.replicas[duplicate].epoch) + 1;
            state.damaged_replica = Some(index);
        }
        let replica = state.get_replica_mut(index);
        replica.role = Role::Rejoining { reports };
        self.placement.list_founding_disks().for_each(|(founder, disk)| replica.learn_disk(founder, disk));
        // The order in which disks meet multiplies the states, so it is explored only where two are emptied at once.
        if self.budget.double_wipes == 0 {
            (0..MAX_REPLICA_COUNT).for_each(|peer| replica.learn_disk(get_id(peer), DiskId(0)));
        }
    }

    fn decide_step(&self, replica: &Replica) -> RejoinStep {
        let Role::Rejoining { reports } = &replica.role else { unreachable!("only a rejoining replica decides") };
        let (mut own, mut reports) = (replica.create_report(&self.placement), reports.clone());
        if self.rule == Rule::NoTransitional {
            own.membership.transitional = None;
            reports.iter_mut().for_each(|(_, report)| report.membership.transitional = None);
        }
        if self.rule == Rule::EmptyVoterSkipsLearners {
            for Report { membership, .. } in reports.iter_mut().map(|(_, report)| report).chain([&mut own]) {
                membership.target = membership.electors().collect();
            }
        }
        if self.rule == Rule::EmptyDisksCount {
            own.is_incomplete = false;
            reports.iter_mut().for_each(|(_, report)| report.is_incomplete = false);
        }
        if self.rule == Rule::NoFirstDisks {
            own.first_disks.clear();
            reports.iter_mut().for_each(|(_, report)| report.first_disks.clear());
        }
        let attestation = Attestation::Operator { is_absent: &|_| true };
        if self.rule == Rule::Resumption
            && let Some(step) =
                decide_resume_step(replica.id(), &own, &reports, &self.placement, |_| false, attestation)
        {
            return step;
        }
        let is_satisfied = matches!(self.rule, Rule::AnyReport | Rule::LeaderReport) && !reports.is_empty();
        own.is_incomplete &= !is_satisfied;
        let is_ignored = |peer| is_satisfied && peer != replica.id() && reports.iter().all(|(id, _)| *id != peer);
        match (self.rule, decide_rejoin_step(replica.id(), &own, &reports, &self.placement, is_ignored)) {
            (Rule::NoRejoin, _) => RejoinStep::Finish { term: own.term },
            (Rule::NoCopy, RejoinStep::Copy { term, .. }) => RejoinStep::Finish { term },
            (_, step) => step,
        }
    }

    fn advance_rejoin(&self, state: &mut State, index: usize) -> Option<()> {
        match self.decide_step(&state.replicas[index]) {
            RejoinStep::Await(_) | RejoinStep::AwaitDisks(_) | RejoinStep::Forked(_) => return None,
            RejoinStep::Form if state.replicas[index].has_kept_files => return None,
            RejoinStep::Form => {
                let replica = state.get_replica_mut(index);
                (replica.term, replica.is_complete) = (replica.term.max(1), true);
                replica.log.push(Entry::create_first(&self.initial_membership));
            }
            RejoinStep::Copy { term, source, target } => {
                let source = state.replicas.iter().position(|replica| {
                    let entry = replica.log.get(target.index as usize - 1);
                    replica.id() == source && entry.is_some_and(|entry| entry.term == target.term)
                })?;
                state.copy_entry(source, index);
                state.get_replica_mut(index).term = term;
            }
            RejoinStep::Finish { term } => {
                let replica = state.get_replica_mut(index);
                (replica.term, replica.role) = (term, Role::Follower { has_voted: self.rule != Rule::UnspentVote });
                (replica.is_complete, replica.has_kept_files) = (true, false);
                state.damaged_replica.take_if(|damaged| *damaged == index);
            }
        }
        Some(())
    }

    fn can_recover(&self, state: &State) -> bool {
        let is_current = |&index: &usize| {
            state.find_duplicate(index).is_none_or(|other| state.replicas[other].epoch < state.replicas[index].epoch)
        };
        let replicas = (0..state.replicas.len()).filter(is_current).map(|index| &state.replicas[index]);
        let reports: Vec<_> = replicas.map(|replica| (replica.id(), replica.create_report(&self.placement))).collect();
        let (_, highest) = reports.iter().max_by_key(|(_, report)| report.last).expect("the group has replicas");
        // Every replica then holds the highest log, so any of its voters gets every vote.
        reports.iter().all(|(id, own)| match decide_rejoin_step(*id, own, &reports, &self.placement, |_| false) {
            RejoinStep::Copy { target, .. } => target == highest.last,
            RejoinStep::Finish { .. } => own.last == highest.last,
            RejoinStep::Form => highest.last.index == 0,
            RejoinStep::Await(_) | RejoinStep::Forked(_) => false,
            RejoinStep::AwaitDisks(_) => {
                state.budget.concurrent_wipes < self.budget.concurrent_wipes
                    || state.budget.double_wipes < self.budget.double_wipes
            }
        })
    }
}

fn list_actions(model: &RejoinModel, state: &State, index: usize) -> Vec<Action> {
    let RejoinModel { rule, has_rollbacks, faulty_replica_count, .. } = *model;
    let (replica, budget, mut actions) = (&state.replicas[index], state.budget, Vec::new());
    let peers = (0..state.replicas.len()).filter(|&peer| state.replicas[peer].id() != replica.id());
    match replica.role {
        Role::Rejoining { .. } => {
            let sources = peers.filter(|&peer| rule != Rule::LeaderReport || state.replicas[peer].is_leader());
            let queries =
                sources.flat_map(|peer| [false, true].map(|hides_demotion| Action::Query { peer, hides_demotion }));
            actions.extend(queries.filter(|_| index < faulty_replica_count).chain([Action::AdvanceRejoin]));
        }
        _ => {
            actions.extend(peers.filter_map(|peer| match state.replicas[peer].role {
                Role::Candidate { .. } => Some(Action::Vote { candidate: peer }),
                Role::Leader { .. } => Some(Action::Replicate { leader: peer }),
                _ => None,
            }));
            let (id, membership) = (replica.id(), replica.membership());
            let is_eligible = membership.voters.contains(&id)
                || rule == Rule::TransitionalCampaigns && membership.transitional == Some(id);
            let can_campaign = is_eligible && !replica.is_leader();
            actions.extend((can_campaign && budget.campaigns > 0).then_some(Action::Campaign));
        }
    }
    if let Role::Leader { commit_length, .. } = replica.role {
        actions.extend([true, false].map(|is_own_log_synced| Action::Commit { is_own_log_synced }));
        actions.extend((budget.proposals > 0).then_some(Action::Propose));
        let is_membership_committed = replica.log[commit_length..].iter().all(|entry| entry.membership.is_none());
        if budget.membership_changes > 0 && commit_length > 0 && is_membership_committed {
            // The leader may take any one replica, or none, for silent, whatever its real state.
            for silent in state.replicas.iter().map(|replica| replica.id()) {
                let get_health = |id| if id == silent { MemberHealth::Silent } else { MemberHealth::InSync };
                let mut membership = replica.membership().clone();
                membership.replacement.take_if(|_| rule == Rule::AnyDemotionEndsJoint);
                actions
                    .extend(membership.plan_change(replica.id(), get_health, |_| None).map(Action::ChangeMembership));
            }
        }
    } else if budget.snapshots > 0 {
        let lengths =
            (1..=state.committed.len()).filter(|&length| !replica.log.starts_with(&state.committed[..length]));
        actions.extend(lengths.map(|length| Action::InstallSnapshot { length }));
    }
    let may_start = state.find_duplicate(index).is_none()
        || state.damaged_replica.is_none_or(|damaged| state.replicas[damaged].id() == replica.id());
    actions.extend((budget.restarts > 0 && may_start).then_some(Action::Restart));
    if state.damaged_replica.is_none() && index < faulty_replica_count {
        for length in 0..=if has_rollbacks { replica.log.len() } else { 0 } {
            actions.extend((budget.disk_faults > 0).then_some(Action::RollBack { length }));
            actions.extend((budget.duplications > 0).then_some(Action::Duplicate { length }));
        }
    }
    // The promises cover two empty disks, but not a rolled-back one together with an empty one.
    let is_empty = |damaged: usize| !state.replicas[damaged].is_complete;
    actions.extend(
        (budget.concurrent_wipes > 0 && state.damaged_replica.is_some_and(is_empty)).then_some(Action::ConcurrentWipe),
    );
    if budget.double_wipes > 0 {
        actions.extend([true, false].map(|is_own_log_readable| Action::WipeOtherDisks { is_own_log_readable }));
    }
    actions
}

impl Model for RejoinModel {
    type State = State;
    /// The index of the acting replica, and its action.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let replica_count = self.initial_membership.members().count();
        let mut state = State::new(self.rule, replica_count, self.budget);
        if self.placement.is_initialized {
            state.commit_first_entry(&self.initial_membership);
            state.commit_batch(self.batch_replica_count);
        } else {
            (0..replica_count).for_each(|index| self.start_process(&mut state, index, FIRST_INCARNATION));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..state.replicas.len() {
            actions.extend(list_actions(self, state, index).into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let term = state.replicas[index].term;
        match action {
            Action::Campaign => state.start_campaign(index),
            Action::Vote { candidate } => state.request_vote(candidate, index)?,
            Action::Propose => {
                state.budget.proposals -= 1;
                state.get_replica_mut(index).log.push(Entry::create_batch(term));
            }
            Action::ChangeMembership(membership) => {
                state.budget.membership_changes -= 1;
                let has_epochs = self.rule != Rule::NoEpochsInMemberships;
                let epochs = if has_epochs { state.replicas[index].list_epochs() } else { Default::default() };
                state.get_replica_mut(index).log.push(Entry { term, membership: Some(Arc::new(membership)), epochs });
            }
            Action::Replicate { leader } => state.replicate_entry(leader, index)?,
            Action::Commit { is_own_log_synced } => state.advance_commit(index, is_own_log_synced)?,
            Action::InstallSnapshot { length } => state.install_snapshot(index, length),
            Action::Restart => {
                state.drop_unsynced_entries(index);
                self.start_process(&mut state, index, FIRST_INCARNATION + 1);
            }
            Action::RollBack { length } => {
                state.budget.disk_faults -= 1;
                state.roll_back_disk(index, length);
                self.start_process(&mut state, index, FIRST_INCARNATION + 1);
            }
            Action::ConcurrentWipe => {
                state.budget.concurrent_wipes -= 1;
                state.roll_back_disk(index, 0);
                self.start_process(&mut state, index, FIRST_INCARNATION + 1);
            }
            Action::WipeOtherDisks { is_own_log_readable } => {
                state.budget.double_wipes -= 1;
                if !is_own_log_readable {
                    state.discard_log(index);
                    self.start_process(&mut state, index, FIRST_INCARNATION + 1);
                }
                for peer in (0..state.replicas.len()).filter(|&peer| peer != index) {
                    state.roll_back_disk(peer, 0);
                    self.start_process(&mut state, peer, FIRST_INCARNATION + 1);
                }
            }
            Action::Duplicate { length } => {
                state.budget.duplications -= 1;
                let duplicate = state.replicas.len();
                state.replicas.push(state.replicas[index].clone());
                state.roll_back_disk(duplicate, length);
                self.start_process(&mut state, duplicate, FIRST_INCARNATION + 1);
            }
            Action::Query { peer, hides_demotion } => state.query_peer(index, peer, hides_demotion, &self.placement)?,
            Action::AdvanceRejoin => self.advance_rejoin(&mut state, index)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_COMMITTED_ENTRIES, |_, state: &State| state.are_leaders_complete()),
            Property::always(HAS_ONE_LEADER_PER_TERM, |_, state: &State| state.elected_terms.is_sorted_by(u64::lt)),
            Property::always(CAN_RECOVER, Self::can_recover),
            Property::sometimes("a new leader commits after every fault and change", |model: &Self, state: &State| {
                // Founders wait for two empty disks even if these never had data.
                let is_repaired = state.damaged_replica.is_none() || model.budget.double_wipes > 0;
                state.budget == Budget::default() && is_repaired && state.commit_term() > 1
            }),
        ]
    }
}
