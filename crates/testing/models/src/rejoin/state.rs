//! The replicas of the model, and the steps of Raft between them.

use std::sync::{Arc, LazyLock};

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::replica_storage::{DiskId, LogPosition};
use kenvat_replication::membership::Membership;
use kenvat_replication::rejoin_rule::Report;
use kenvat_replication::{Epoch, EpochList};

use super::{Budget, FIRST_EPOCH, Rule, get_id};

pub const MAX_REPLICA_COUNT: usize = 5;

/// The highest known epoch of each worker.
pub type EpochTable = [u8; MAX_REPLICA_COUNT];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u64,
    pub membership: Option<Arc<Membership>>,
    /// What the leader knew when it appended `membership`.
    pub epochs: EpochTable,
}

impl Entry {
    pub fn create_first(membership: &Membership) -> Self {
        Self { term: 1, membership: Some(Arc::new(membership.clone())), ..Self::create_batch(1) }
    }

    pub fn create_batch(term: u64) -> Self {
        Self { term, membership: None, epochs: EpochTable::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Rejoining {
        reports: Vec<(WorkerId, Report)>,
    },
    Follower {
        has_voted: bool,
    },
    Candidate {
        votes: [bool; MAX_REPLICA_COUNT],
    },
    /// The leader's own matched length is what it has synced. `commit_length` is 0 until its term's first commit.
    Leader {
        matched_lengths: [usize; MAX_REPLICA_COUNT],
        commit_length: usize,
    },
}

/// One process with its disk. Two of them may run as one worker.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub(super) worker_index: usize,
    /// It is raised only for a worker that has two processes, because no other is ever fenced.
    pub(super) epoch: u8,
    pub(super) peer_epochs: EpochTable,
    pub(super) is_complete: bool,
    /// The number of times that its disk was emptied.
    disk: DiskId,
    first_disks: [Option<DiskId>; MAX_REPLICA_COUNT],
    /// Whether it has discarded an unreadable log, and not finished a rejoin since.
    pub(super) has_kept_files: bool,
    pub(super) term: u64,
    pub(super) log: Vec<Entry>,
    pub(super) role: Role,
}

impl Replica {
    pub(super) fn id(&self) -> WorkerId {
        get_id(self.worker_index)
    }

    /// Returns whether the process knows of a higher epoch of its own worker, and so stays silent.
    fn is_fenced(&self) -> bool {
        self.peer_epochs[self.worker_index] > self.epoch
    }

    pub(super) fn list_epochs(&self) -> EpochTable {
        let mut epochs = self.peer_epochs;
        epochs[self.worker_index] = self.epoch;
        epochs
    }

    /// Fences lower epochs, and discards their reports.
    pub(super) fn learn_epochs(&mut self, epochs: EpochTable) {
        for (index, epoch) in epochs.into_iter().enumerate() {
            self.peer_epochs[index] = self.peer_epochs[index].max(epoch);
        }
        if let Role::Rejoining { reports } = &mut self.role {
            let get_epoch = |peer: WorkerId| Some(Epoch(self.peer_epochs[peer.0 as usize].into()));
            reports.retain(|(peer, report)| !report.is_superseded(*peer, get_epoch(*peer)));
        }
    }

    pub(super) fn learn_disk(&mut self, peer: WorkerId, disk: DiskId) {
        self.first_disks[peer.0 as usize].get_or_insert(disk);
    }

    pub(super) fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub(super) fn membership(&self) -> &Membership {
        static EMPTY: LazyLock<Membership> = LazyLock::new(Membership::default);
        self.log.iter().rev().find_map(|entry| entry.membership.as_deref()).unwrap_or(&EMPTY)
    }

    pub(super) fn create_report(&self, placement: &Placement) -> Report {
        let reached_version = placement.is_initialized.then_some(placement.reached_version);
        let epochs: EpochList = vec![(self.id(), Epoch(self.epoch.into()))];
        let (term, last, membership) = (self.term, self.last(), self.membership().clone());
        Report {
            term,
            last,
            membership,
            reached_version,
            is_incomplete: !self.is_complete,
            disk: Some(self.disk).filter(|_| !self.has_kept_files),
            first_disks: (0..).zip(self.first_disks).filter_map(|(index, disk)| Some((get_id(index), disk?))).collect(),
            epochs,
            ..Report::default()
        }
    }

    /// Returns a copy whose log ends before its last membership, if that demotes `id` and this replica has rejoined.
    fn truncate_before_demotion(&self, id: WorkerId) -> Option<Self> {
        let length = self.log.iter().rposition(|entry| entry.membership.is_some())?;
        let has_rejoined = !matches!(self.role, Role::Rejoining { .. });
        let copy = has_rejoined.then(|| Self { log: self.log[..length].to_vec(), ..self.clone() })?;
        self.membership().is_demotion_of(id, copy.membership()).then_some(copy)
    }

    fn last(&self) -> LogPosition {
        LogPosition { term: self.log.last().map_or(0, |entry| entry.term), index: self.log.len() as u64 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    rule: Rule,
    pub(super) replicas: Vec<Arc<Replica>>,
    pub(super) budget: Budget,
    pub(super) damaged_replica: Option<usize>,
    /// The longest prefix that a leader has committed.
    pub(super) committed: Vec<Entry>,
    has_conflicting_commit: bool,
    /// Sorted, with one element per election won.
    pub(super) elected_terms: Vec<u64>,
}

impl State {
    /// Returns empty replicas that have no reports.
    pub(super) fn new(rule: Rule, replica_count: usize, budget: Budget) -> Self {
        let create_replica = |worker_index| Replica {
            worker_index,
            epoch: FIRST_EPOCH,
            peer_epochs: EpochTable::default(),
            is_complete: false,
            disk: DiskId(0),
            first_disks: Default::default(),
            has_kept_files: false,
            term: 0,
            log: Vec::new(),
            role: Role::Rejoining { reports: Vec::new() },
        };
        Self {
            rule,
            replicas: (0..replica_count).map(create_replica).map(Arc::new).collect(),
            budget,
            damaged_replica: None,
            committed: Vec::new(),
            has_conflicting_commit: false,
            elected_terms: Vec::new(),
        }
    }

    /// Skips the formation: all replicas hold the first entry, and replica 0 leads.
    pub(super) fn commit_first_entry(&mut self, membership: &Membership) {
        (self.committed, self.elected_terms) = (vec![Entry::create_first(membership)], vec![1]);
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            let role = match index {
                0 => Role::Leader { matched_lengths: [1; MAX_REPLICA_COUNT], commit_length: 1 },
                _ => Role::Follower { has_voted: true },
            };
            let replica = Arc::make_mut(replica);
            (replica.term, replica.log, replica.role, replica.is_complete) = (1, self.committed.clone(), role, true);
            replica.first_disks = [Some(DiskId(0)); MAX_REPLICA_COUNT];
        }
    }

    /// Lets replica 0 commit a batch that only the first `replica_count` replicas store, if any.
    pub(super) fn commit_batch(&mut self, replica_count: usize) {
        if replica_count > 0 {
            self.get_replica_mut(0).log.push(Entry::create_batch(1));
            (1..replica_count).for_each(|index| _ = self.replicate_entry(0, index));
            self.advance_commit(0, true).expect("the replicas are a quorum");
        }
    }

    pub(super) fn get_replica_mut(&mut self, index: usize) -> &mut Replica {
        Arc::make_mut(&mut self.replicas[index])
    }

    /// Returns the other process of the same worker.
    pub(super) fn find_duplicate(&self, index: usize) -> Option<usize> {
        (0..self.replicas.len()).find(|&other| other != index && self.replicas[other].id() == self.replicas[index].id())
    }

    /// Returns whether `receiver` accepts a message from `sender`, whose epoch it then knows.
    fn admit_message(&mut self, sender: usize, receiver: usize) -> bool {
        if self.replicas[sender].is_fenced() && self.rule != Rule::SupersededProcessContinues {
            return false;
        }
        let Replica { worker_index, epoch, .. } = *self.replicas[sender];
        let known_epoch = self.replicas[receiver].peer_epochs[worker_index];
        if epoch > known_epoch && self.rule != Rule::NoFencing {
            self.get_replica_mut(receiver)
                .learn_epochs(std::array::from_fn(|index| epoch * u8::from(index == worker_index)));
        }
        epoch >= known_epoch || self.rule == Rule::NoFencing
    }

    fn learn_epochs(&mut self, index: usize, epochs: EpochTable) {
        if self.rule != Rule::NoFencing {
            self.get_replica_mut(index).learn_epochs(epochs);
        }
    }

    pub(super) fn commit_term(&self) -> u64 {
        self.committed.last().map_or(0, |entry| entry.term)
    }

    pub(super) fn are_leaders_complete(&self) -> bool {
        let mut current_leaders =
            self.replicas.iter().filter(|replica| replica.is_leader() && replica.term >= self.commit_term());
        !self.has_conflicting_commit && current_leaders.all(|leader| leader.log.starts_with(&self.committed))
    }

    pub(super) fn start_campaign(&mut self, index: usize) {
        self.budget.campaigns -= 1;
        let replica = self.get_replica_mut(index);
        replica.term += 1;
        replica.role = Role::Candidate { votes: std::array::from_fn(|voter| voter == replica.worker_index) };
    }

    pub(super) fn request_vote(&mut self, candidate_index: usize, voter_index: usize) -> Option<()> {
        let (candidate, voter) = (self.replicas[candidate_index].clone(), &self.replicas[voter_index]);
        let can_vote = candidate.term > voter.term
            || candidate.term == voter.term && voter.role == Role::Follower { has_voted: false };
        let (has_voted, voter_id) = (candidate.last() >= voter.last(), voter.id());
        if !can_vote
            || !candidate.membership().voters.contains(&voter_id)
            || !self.admit_message(candidate_index, voter_index)
        {
            return None;
        }
        let voter = self.get_replica_mut(voter_index);
        (voter.term, voter.role) = (candidate.term, Role::Follower { has_voted });
        if !self.admit_message(voter_index, candidate_index) {
            return Some(());
        }
        let Role::Candidate { votes } = &mut self.get_replica_mut(candidate_index).role else { return None };
        votes[voter_id.0 as usize] |= has_voted;
        if candidate.membership().has_quorum(|id| votes[id.0 as usize]) {
            self.elect_leader(candidate_index);
        }
        Some(())
    }

    fn elect_leader(&mut self, index: usize) {
        let leader = self.get_replica_mut(index);
        let mut matched_lengths = [0; MAX_REPLICA_COUNT];
        matched_lengths[leader.worker_index] = leader.log.len();
        leader.role = Role::Leader { matched_lengths, commit_length: 0 };
        let term = leader.term;
        leader.log.push(Entry::create_batch(term));
        self.elected_terms.push(term);
        self.elected_terms.sort_unstable();
    }

    /// Copies the first entry that `destination` lacks, replacing its log from there. Returns the matching length.
    pub(super) fn copy_entry(&mut self, source: usize, destination: usize) -> usize {
        let source = self.replicas[source].clone();
        let log = &mut self.get_replica_mut(destination).log;
        let length = log.iter().zip(&source.log).take_while(|(own, other)| own.term == other.term).count();
        let Some(entry) = source.log.get(length) else { return length };
        log.truncate(length);
        log.push(entry.clone());
        self.learn_epochs(destination, entry.epochs);
        length + 1
    }

    pub(super) fn replicate_entry(&mut self, leader_index: usize, follower_index: usize) -> Option<()> {
        let leader = &self.replicas[leader_index];
        let term = leader.term;
        if term < self.replicas[follower_index].term
            || leader.membership().members().all(|id| id != self.replicas[follower_index].id())
            || !self.admit_message(leader_index, follower_index)
        {
            return None;
        }
        let length = self.copy_entry(leader_index, follower_index);
        let follower = self.get_replica_mut(follower_index);
        let has_voted = follower.term == term && follower.role != Role::Follower { has_voted: false };
        (follower.term, follower.role) = (term, Role::Follower { has_voted });
        if self.admit_message(follower_index, leader_index) {
            self.set_matched_length(leader_index, follower_index, length);
        }
        Some(())
    }

    pub(super) fn advance_commit(&mut self, index: usize, is_own_log_synced: bool) -> Option<()> {
        let leader = self.replicas[index].clone();
        let Role::Leader { mut matched_lengths, commit_length } = leader.role else { return None };
        if is_own_log_synced {
            matched_lengths[leader.worker_index] = leader.log.len();
        }
        let commit_length = (commit_length + 1..=leader.log.len()).rfind(|&length| {
            leader.log[length - 1].term == leader.term
                && leader.membership().has_quorum(|id| matched_lengths[id.0 as usize] >= length)
        })?;
        self.get_replica_mut(index).role = Role::Leader { matched_lengths, commit_length };
        let prefix = &leader.log[..commit_length];
        if prefix.starts_with(&self.committed) {
            self.committed = prefix.to_vec();
        }
        self.has_conflicting_commit |= !self.committed.starts_with(prefix);
        Some(())
    }

    pub(super) fn install_snapshot(&mut self, index: usize, length: usize) {
        self.budget.snapshots -= 1;
        let log = self.committed[..length].to_vec();
        log.iter().for_each(|entry| self.learn_epochs(index, entry.epochs));
        let replica = self.get_replica_mut(index);
        replica.log = log;
        if let Role::Candidate { .. } = replica.role {
            replica.role = Role::Follower { has_voted: true };
        }
    }

    pub(super) fn drop_unsynced_entries(&mut self, index: usize) {
        self.budget.restarts -= 1;
        let replica = self.get_replica_mut(index);
        if let Role::Leader { matched_lengths, .. } = replica.role {
            replica.log.truncate(matched_lengths[replica.worker_index]);
        }
    }

    pub(super) fn roll_back_disk(&mut self, index: usize, length: usize) {
        self.truncate_log(index, length);
        if length == 0 {
            let replica = self.get_replica_mut(index);
            (replica.disk.0, replica.first_disks, replica.has_kept_files) =
                (replica.disk.0 + 1, Default::default(), false);
        }
    }

    pub(super) fn discard_log(&mut self, index: usize) {
        self.truncate_log(index, 0);
        self.get_replica_mut(index).has_kept_files = true;
        if self.rule == Rule::DisksInLog {
            self.get_replica_mut(index).first_disks = Default::default();
        }
    }

    fn truncate_log(&mut self, index: usize, length: usize) {
        self.damaged_replica = Some(index);
        let replica = self.get_replica_mut(index);
        replica.log.truncate(length);
        replica.term = replica.last().term;
        replica.is_complete &= length > 0;
        replica.peer_epochs = EpochTable::default();
    }

    pub(super) fn query_peer(
        &mut self,
        index: usize,
        peer: usize,
        hides_demotion: bool,
        placement: &Placement,
    ) -> Option<()> {
        let mut reported_log = self.replicas[peer].clone();
        if hides_demotion {
            reported_log = Arc::new(reported_log.truncate_before_demotion(self.replicas[index].id())?);
        }
        self.admit_message(index, peer).then_some(())?;
        self.set_matched_length(peer, index, 0);
        let (id, disk) = (self.replicas[index].id(), self.replicas[index].disk);
        self.get_replica_mut(peer).learn_disk(id, disk);
        if !self.admit_message(peer, index) {
            return Some(());
        }
        let reporter = self.replicas[peer].clone();
        if !reporter.has_kept_files {
            self.get_replica_mut(index).learn_disk(reporter.id(), reporter.disk);
        }
        if self.rule != Rule::NoEpochsInReports {
            self.learn_epochs(index, reporter.list_epochs());
        }
        if let Role::Rejoining { reports } = &mut self.get_replica_mut(index).role {
            reports.retain(|(id, _)| *id != reporter.id());
            let (last, membership) = (reported_log.last(), reported_log.membership().clone());
            reports.push((reporter.id(), Report { last, membership, ..reporter.create_report(placement) }));
            reports.sort_by_key(|(id, _)| *id);
        }
        Some(())
    }

    fn set_matched_length(&mut self, leader_index: usize, follower_index: usize, length: usize) {
        let worker_index = self.replicas[follower_index].worker_index;
        if let Role::Leader { matched_lengths, .. } = &mut self.get_replica_mut(leader_index).role {
            matched_lengths[worker_index] = length;
        }
    }
}
