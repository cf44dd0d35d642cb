//! One Raft group whose disks are rolled back together, with membership changes before and after. An abandoned directory
//! then returns, or a replica that was cut off reconnects.
//!
//! An election, a rejoin and the replication of one entry are each one step. The comparison of logs, the rejoin decision and the
//! membership steps are the product's own functions.

use std::convert::Infallible;
use std::sync::Arc;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::DiskId;
use kenvat_replication::lineage::{Comparison, Evidence, Leadership, Lineage, LogPrefix};
use kenvat_replication::membership::{MemberHealth, Membership};
use kenvat_replication::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};
use stateright::{Model, Property};

pub const KEEPS_CONFIRMED_BATCHES: &str = "some replica holds the batches that were confirmed after the rollback";
pub const HAS_COMPLETE_LEADERS: &str = "no later leader lacks a batch that was confirmed after the rollback";
pub const MIXES_NO_HISTORIES: &str = "no replica continues its log with that of another history";
pub const FINDS_EVERY_FORK: &str =
    "replicas that have seen different entries committed stop when they compare their logs";
pub const RAISES_NO_FALSE_ALARM: &str = "the rollback of one disk is no fork";

/// The product's rule, or a simpler one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Complete,
    NoComparison,
    /// A term identifies its leadership.
    NoIds,
    /// Only rejoins and appends compare logs.
    NoComparisonInVotes,
    /// Only rejoins and vote requests compare logs.
    NoComparisonInAppends,
    /// Any higher log must contain the committed entries, also that of a deposed leader.
    CommittedInAnyHigherLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Any one disk is rolled back.
    OneDisk,
    /// Two disks are rolled back while the other replicas keep running.
    TwoDisks,
    /// All disks are rolled back, and any one of the abandoned directories returns.
    AllDisks,
}

#[derive(Clone)]
pub struct ForkModel {
    pub rule: Rule,
    pub fault: Fault,
    /// Worker ids are the indexes of the replicas. Replica 0 leads at first.
    pub initial_membership: Membership,
    pub budget: Budget,
}

/// How many more of each event a run may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub batches: u8,
    pub membership_changes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Content {
    First,
    /// Both of these follow the entry that marks their leadership as served.
    Batch,
    Membership(Arc<Membership>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    leadership: Leadership,
    content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Rejoining,
    Follower,
    Leader { is_serving: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    term: u64,
    log: Vec<Entry>,
    commit_length: usize,
    role: Role,
}

impl Replica {
    fn get_prefix(&self, length: usize) -> LogPrefix {
        LogPrefix { leadership: self.log[length - 1].leadership, index: length as u64 }
    }

    fn find_end(&self, term: u64) -> Option<LogPrefix> {
        self.log.iter().rposition(|entry| entry.leadership.term == term).map(|index| self.get_prefix(index + 1))
    }

    fn get_evidence(&self) -> Evidence {
        let served = self.log.iter().rfind(|entry| entry.content != Content::First).map(|entry| entry.leadership);
        let (committed, last) = (self.get_prefix(self.commit_length), self.get_prefix(self.log.len()));
        Evidence { served: served.unwrap_or_default(), committed, last }
    }

    fn get_lineage(&self) -> Lineage {
        let Evidence { served, last, .. } = self.get_evidence();
        let length = self.log.iter().rposition(|entry| entry.leadership != last.leadership).map(|index| index + 1);
        Lineage {
            current: last.leadership,
            previous: length.map_or_else(LogPrefix::default, |length| self.get_prefix(length)),
            served,
        }
    }

    fn membership(&self) -> &Membership {
        let mut memberships = self.log.iter().filter_map(|entry| match &entry.content {
            Content::Membership(membership) => Some(&**membership),
            _ => None,
        });
        memberships.next_back().expect("the first entry is a membership")
    }

    fn restart(&self) -> Arc<Self> {
        Arc::new(Self { role: Role::Rejoining, ..self.clone() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Initial,
    Copied(Vec<Arc<Replica>>),
    /// With an abandoned directory and its replica's index.
    RolledBack(usize, Arc<Replica>),
    Final,
    /// A replica has found a fork.
    Stopped,
    Mixed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Arc<Replica>>,
    budget: Budget,
    phase: Phase,
    /// The log through the last batch that was confirmed since the rollback, on the first branch that confirmed one.
    confirmed: Vec<Entry>,
}

impl State {
    fn end_run(&self, phase: Phase) -> Self {
        Self {
            replicas: Vec::new(),
            phase,
            confirmed: Vec::new(),
            budget: Budget { elections: 0, batches: 0, membership_changes: 0 },
        }
    }
}

/// Sets of replicas are bit masks of their indexes.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Elect { candidate: usize, voters: u8 },
    Propose { leader: usize },
    ChangeMembership { leader: usize, membership: Membership },
    Replicate { leader: usize, follower: usize },
    Rejoin { index: usize, reporters: u8 },
    CopyDisks,
    RollBack { replicas: u8, returning_index: usize },
    ReturnDirectory { restarts_all: bool },
}

fn get_id(index: usize) -> WorkerId {
    WorkerId(index as u32)
}

fn list_indexes(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..4).filter(move |index| mask >> index & 1 == 1)
}

/// Replaces the log of `replica` as Raft does, through at most `max_count` new entries. Fails if the result has a batch or a
/// membership that `source` lacks.
fn copy_log(replica: &mut Replica, source: &Replica, max_count: usize) -> Option<()> {
    let has_same_term = |index: &usize| {
        source.log.get(*index).is_some_and(|entry| entry.leadership.term == replica.log[*index].leadership.term)
    };
    let matched_length =
        (0..replica.log.len()).rfind(has_same_term).map_or(0, |index| index + 1).max(replica.commit_length);
    replica.log.truncate(matched_length);
    replica.log.extend(source.log.iter().skip(matched_length).take(max_count).cloned());
    let is_equivalent = |(own, other): (&Entry, &Entry)| {
        own == other || own.content == Content::First && other.content == Content::First
    };
    (replica.log.len() <= source.log.len() && replica.log.iter().zip(&source.log).all(is_equivalent)).then_some(())?;
    replica.commit_length = replica.commit_length.max(source.commit_length.min(replica.log.len()));
    Some(())
}

impl ForkModel {
    /// Compares the log of `holder` with the evidence of `witness`.
    fn compare_logs(&self, holder: &Replica, witness: &Replica) -> Comparison {
        let (evidence, holder_evidence) = (witness.get_evidence(), holder.get_evidence());
        let Ok(comparison) = evidence.compare_log::<Infallible>(&holder_evidence, |term| Ok(holder.find_end(term)));
        let is_higher = holder_evidence.last.position() > evidence.last.position();
        match (self.rule, comparison) {
            (Rule::NoComparison, _) => Comparison::Consistent,
            (Rule::CommittedInAnyHigherLog, Comparison::LacksCommitted) if is_higher => Comparison::Forked,
            _ => comparison,
        }
    }

    fn compare_request(&self, sender: &Replica, receiver: &Replica) -> Comparison {
        let is_continued = receiver.get_evidence().is_continued_by(&sender.get_lineage());
        if is_continued { Comparison::Consistent } else { self.compare_logs(sender, receiver) }
    }

    fn elect_leader(&self, mut state: State, index: usize, voters: u8) -> Option<State> {
        let candidate = state.replicas[index].clone();
        let get_position = |replica: &Replica| replica.get_evidence().last.position();
        let mut term = candidate.term;
        for voter in list_indexes(voters).map(|voter| &state.replicas[voter]) {
            (voter.role != Role::Rejoining && get_position(&candidate) >= get_position(voter)).then_some(())?;
            if self.rule != Rule::NoComparisonInVotes && self.compare_request(&candidate, voter) == Comparison::Forked {
                return Some(state.end_run(Phase::Stopped));
            }
            term = term.max(voter.term);
        }
        for voter in list_indexes(voters).chain([index]) {
            let voter = Arc::make_mut(&mut state.replicas[voter]);
            (voter.term, voter.role) = (term + 1, Role::Follower);
        }
        let id = if self.rule == Rule::NoIds { 1 } else { 1 + u64::from(state.budget.elections) };
        let leader = Arc::make_mut(&mut state.replicas[index]);
        leader.role = Role::Leader { is_serving: false };
        leader.log.push(Entry { leadership: Leadership { term: term + 1, id }, content: Content::First });
        state.budget.elections -= 1;
        Some(state)
    }

    fn replicate_entry(&self, mut state: State, index: usize, follower_index: usize) -> State {
        let leader = state.replicas[index].clone();
        if self.rule != Rule::NoComparisonInAppends
            && self.compare_request(&leader, &state.replicas[follower_index]) != Comparison::Consistent
        {
            return state.end_run(Phase::Stopped);
        }
        let follower = Arc::make_mut(&mut state.replicas[follower_index]);
        (follower.term, follower.role) = (leader.term, Role::Follower);
        if copy_log(follower, &leader, 1).is_none() {
            return state.end_run(Phase::Mixed);
        }
        let (length, last) = (follower.log.len(), follower.log[follower.log.len() - 1].clone());
        let has_entry = |id: WorkerId| {
            let replica = &state.replicas[id.0 as usize];
            replica.role != Role::Rejoining && replica.term == leader.term && replica.log.get(length - 1) == Some(&last)
        };
        if last.leadership.term == leader.term
            && length > leader.commit_length
            && leader.membership().has_quorum(has_entry)
        {
            let leader = Arc::make_mut(&mut state.replicas[index]);
            (leader.commit_length, leader.role) = (length, Role::Leader { is_serving: true });
            if last.content == Content::Batch && leader.log[..length].starts_with(&state.confirmed) {
                state.confirmed = leader.log[..length].to_vec();
            }
        }
        state
    }

    fn finish_rejoin(&self, mut state: State, index: usize, reporters: u8) -> Option<State> {
        let mut replica = Replica::clone(&state.replicas[index]);
        let create_report = |reporter: &Replica, comparison| Report {
            term: reporter.term,
            last: reporter.get_evidence().last.position(),
            membership: reporter.membership().clone(),
            reached_version: Some(0),
            disk: Some(DiskId(0)),
            comparison,
            ..Report::default()
        };
        let peers = list_indexes(reporters).map(|peer| (get_id(peer), &*state.replicas[peer]));
        let is_contradicted =
            |replica: &Replica| peers.clone().any(|(_, peer)| self.compare_logs(replica, peer) == Comparison::Forked);
        if is_contradicted(&replica) {
            return Some(state.end_run(Phase::Stopped));
        }
        let reports = Vec::from_iter(
            peers.clone().map(|(id, peer)| (id, create_report(peer, self.compare_logs(peer, &replica)))),
        );
        let own_report = create_report(&replica, Comparison::Consistent);
        match decide_rejoin_step(get_id(index), &own_report, &reports, &Placement::default(), |_| false) {
            RejoinStep::Forked(_) => return Some(state.end_run(Phase::Stopped)),
            RejoinStep::Finish { term } => replica.term = term,
            RejoinStep::Copy { term, source, .. } => {
                replica.term = term;
                if copy_log(&mut replica, &state.replicas[source.0 as usize], usize::MAX).is_none() {
                    return Some(state.end_run(Phase::Mixed));
                } else if is_contradicted(&replica) {
                    return Some(state.end_run(Phase::Stopped));
                }
            }
            _ => return None,
        }
        state.replicas[index] = Arc::new(Replica { role: Role::Follower, ..replica });
        Some(state)
    }

    fn list_leader_actions(&self, state: &State, leader: usize, is_serving: bool, actions: &mut Vec<Action>) {
        let (replica, budget) = (&state.replicas[leader], state.budget);
        let followers = replica.membership().members().map(|id| id.0 as usize).filter(|&index| {
            index != leader
                && state.replicas[index].role != Role::Rejoining
                && state.replicas[index].term <= replica.term
        });
        actions.extend(followers.map(|follower| Action::Replicate { leader, follower }));
        actions.extend((is_serving && budget.batches > 0).then_some(Action::Propose { leader }));
        let is_membership = |entry: &Entry| matches!(entry.content, Content::Membership(_));
        if is_serving
            && budget.membership_changes > 0
            && !replica.log[replica.commit_length..].iter().any(is_membership)
        {
            for silent in (0..state.replicas.len()).map(get_id) {
                let get_health = |id| if id == silent { MemberHealth::Silent } else { MemberHealth::InSync };
                let membership = replica.membership().plan_change(get_id(leader), get_health, |_| None);
                actions.extend(membership.map(|membership| Action::ChangeMembership { leader, membership }));
            }
        }
    }

    fn finds_every_fork(&self, state: &State) -> bool {
        let mut pairs =
            state.replicas.iter().flat_map(|first| state.replicas.iter().map(move |second| (first, second)));
        pairs.all(|(first, second)| {
            let length = first.commit_length.min(second.commit_length);
            first.log[..length] == second.log[..length]
                || [self.compare_logs(first, second), self.compare_logs(second, first)].contains(&Comparison::Forked)
        })
    }

    fn has_no_alarm(&self, state: &State) -> bool {
        let mut pairs =
            state.replicas.iter().flat_map(|first| state.replicas.iter().map(move |second| (first, second)));
        state.phase != Phase::Stopped
            && pairs.all(|(first, second)| self.compare_logs(first, second) != Comparison::Forked)
    }
}

fn append_entry(state: &mut State, leader: usize, content: Content) {
    let log = &mut Arc::make_mut(&mut state.replicas[leader]).log;
    log.push(Entry { leadership: log[log.len() - 1].leadership, content });
}

fn has_complete_leaders(state: &State) -> bool {
    let confirmed_term = state.confirmed.last().map_or(0, |entry| entry.leadership.term);
    let is_later_leader =
        |replica: &&Arc<Replica>| matches!(replica.role, Role::Leader { .. }) && replica.term >= confirmed_term;
    state.replicas.iter().filter(is_later_leader).all(|leader| leader.log.starts_with(&state.confirmed))
}

impl Model for ForkModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let content = Content::Membership(Arc::new(self.initial_membership.clone()));
        let log = vec![Entry { leadership: Leadership { term: 1, id: 1 }, content }];
        let roles = (0..self.initial_membership.members().count())
            .map(|index| if index == 0 { Role::Leader { is_serving: true } } else { Role::Follower });
        let replicas =
            roles.map(|role| Arc::new(Replica { term: 1, log: log.clone(), commit_length: 1, role })).collect();
        vec![State { replicas, budget: self.budget, phase: Phase::Initial, confirmed: Vec::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let replica_count = state.replicas.len();
        let all_replicas = (1u8 << replica_count) - 1;
        for (index, replica) in state.replicas.iter().enumerate() {
            let (peer_sets, membership) =
                ((1..=all_replicas).filter(|mask| mask >> index & 1 == 0), replica.membership());
            match replica.role {
                Role::Rejoining => actions.extend(peer_sets.map(|reporters| Action::Rejoin { index, reporters })),
                Role::Leader { is_serving } => self.list_leader_actions(state, index, is_serving, actions),
                Role::Follower if state.budget.elections > 0 && membership.voters.contains(&get_id(index)) => {
                    let is_smallest_quorum = |&mask: &u8| {
                        mask.count_ones() as usize == membership.voters.len() / 2
                            && list_indexes(mask).all(|voter| membership.voters.contains(&get_id(voter)))
                    };
                    actions.extend(
                        peer_sets.filter(is_smallest_quorum).map(|voters| Action::Elect { candidate: index, voters }),
                    );
                }
                Role::Follower => {}
            }
        }
        match (&state.phase, self.fault) {
            (Phase::Initial, _) => actions.push(Action::CopyDisks),
            (Phase::Copied(_), Fault::AllDisks) => actions.extend(
                (0..replica_count).map(|returning_index| Action::RollBack { replicas: all_replicas, returning_index }),
            ),
            (Phase::Copied(_), fault) => {
                let masks =
                    (1..all_replicas).filter(|mask| mask.count_ones() == if fault == Fault::OneDisk { 1 } else { 2 });
                actions.extend(masks.map(|replicas| Action::RollBack { replicas, returning_index: 0 }));
            }
            (Phase::RolledBack(..), _) => {
                actions.extend([false, true].map(|restarts_all| Action::ReturnDirectory { restarts_all }))
            }
            (Phase::Final | Phase::Stopped | Phase::Mixed, _) => {}
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match (action, &previous.phase) {
            (Action::Elect { candidate, voters }, _) => return self.elect_leader(state, candidate, voters),
            (Action::Replicate { leader, follower }, _) => return Some(self.replicate_entry(state, leader, follower)),
            (Action::Rejoin { index, reporters }, _) => return self.finish_rejoin(state, index, reporters),
            (Action::Propose { leader }, _) => {
                state.budget.batches -= 1;
                append_entry(&mut state, leader, Content::Batch);
            }
            (Action::ChangeMembership { leader, membership }, _) => {
                state.budget.membership_changes -= 1;
                append_entry(&mut state, leader, Content::Membership(Arc::new(membership)));
            }
            (Action::CopyDisks, _) => {
                state.phase = Phase::Copied(state.replicas.iter().map(|replica| replica.restart()).collect())
            }
            (Action::RollBack { replicas, returning_index }, Phase::Copied(images)) => {
                state.phase = match self.fault {
                    Fault::AllDisks => Phase::RolledBack(returning_index, state.replicas[returning_index].restart()),
                    Fault::OneDisk | Fault::TwoDisks => Phase::Final,
                };
                list_indexes(replicas).for_each(|index| state.replicas[index] = images[index].clone());
                if self.fault != Fault::OneDisk {
                    state.confirmed.clear();
                }
            }
            (Action::ReturnDirectory { restarts_all }, Phase::RolledBack(index, directory)) => {
                (state.replicas[*index], state.phase) = (directory.clone(), Phase::Final);
                if restarts_all {
                    state.replicas.iter_mut().for_each(|replica| *replica = replica.restart());
                }
            }
            (Action::RollBack { .. } | Action::ReturnDirectory { .. }, _) => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(KEEPS_CONFIRMED_BATCHES, |_, state: &State| {
                state.confirmed.is_empty()
                    || state.replicas.iter().any(|replica| replica.log.starts_with(&state.confirmed))
            }),
            Property::always(MIXES_NO_HISTORIES, |_, state: &State| state.phase != Phase::Mixed),
            Property::always(FINDS_EVERY_FORK, Self::finds_every_fork),
        ];
        // An abandoned membership may leave out the only replica with evidence, and then nothing that is reachable has any.
        if self.fault == Fault::OneDisk
            || self.fault == Fault::AllDisks
                && self.budget.membership_changes == 0
                && self.initial_membership.is_target_reached()
        {
            properties.push(Property::always(HAS_COMPLETE_LEADERS, |_, state: &State| has_complete_leaders(state)));
        }
        properties.push(match self.fault {
            Fault::OneDisk => Property::always(RAISES_NO_FALSE_ALARM, Self::has_no_alarm),
            _ => Property::sometimes("a fork is found", |_, state: &State| state.phase == Phase::Stopped),
        });
        properties
    }
}
