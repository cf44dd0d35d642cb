//! The only interface to the raft crate, which decides terms, votes, log matching and commit.
//!
//! It sees log positions but no entry data, and is never ticked, so its random timeouts have no effect. Its messages
//! are built field by field: no received byte reaches its protobuf parser, and a peer cannot forward a proposal.

mod term_log;

use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::LogPosition;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState, Entry, Message, MessageType};
use raft::{CAMPAIGN_ELECTION, CAMPAIGN_PRE_ELECTION, Changer, INVALID_ID, Raft, RaftState};
pub use raft::{Progress, ProgressState, StateRole};
use term_log::TermLog;

use crate::context::Context;
use crate::log::{HardState, ReplicaLog};
use crate::membership::{Membership, Replacement, WorkerList};
use crate::message::RaftMessage;

pub struct Consensus {
    raft: Raft<TermLog>,
    membership: Membership,
}

/// The raft crate reserves id 0.
fn encode_id(worker: WorkerId) -> u64 {
    u64::from(worker.0) + 1
}

fn decode_id(id: u64) -> Option<WorkerId> {
    id.checked_sub(1).map(|worker| WorkerId(worker as u32))
}

fn create_change(change_type: ConfChangeType, id: WorkerId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: encode_id(id), ..ConfChangeSingle::default() }
}

impl Consensus {
    /// Starts as a follower. The entries of `log` must be durable, and it must not be empty.
    pub fn new(log: &ReplicaLog, context: &Context) -> Self {
        let id = encode_id(context.worker.id);
        let HardState { term, vote } = log.hard_state();
        let vote = vote.map_or(INVALID_ID, encode_id);
        let hard_state = raft::eraftpb::HardState { term, vote, commit: log.commit_index(), ..Default::default() };
        let store = TermLog::load(RaftState::new(hard_state, ConfState::from(([id], []))), context);
        let config = raft::Config { id, pre_vote: true, skip_bcast_commit: true, ..raft::Config::default() };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, store, &logger).expect("the Raft configuration is valid");
        let mut consensus = Self { raft, membership: Membership::default() };
        consensus.set_membership(log.membership());
        consensus
    }

    pub fn hard_state(&self) -> HardState {
        HardState { term: self.raft.term, vote: decode_id(self.raft.vote) }
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    pub fn leader(&self) -> Option<WorkerId> {
        decode_id(self.raft.leader_id)
    }

    pub fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn get_progress(&self, member: WorkerId) -> &Progress {
        self.raft.prs().get(encode_id(member)).expect("every member has a progress")
    }

    pub fn get_progress_mut(&mut self, member: WorkerId) -> &mut Progress {
        self.raft.mut_prs().get_mut(encode_id(member)).expect("every member has a progress")
    }

    /// Forgets what `member` has acknowledged. The raft crate never does, because it assumes that no log shrinks.
    pub fn reset_progress(&mut self, member: WorkerId) {
        *self.get_progress_mut(member) = Progress::new(self.raft.raft_log.last_index() + 1, self.raft.max_inflight);
    }

    /// Makes `membership` effective. The raft crate expects this when an entry is applied; here it is when the entry is
    /// appended or replaced, so the caller enforces the conditions of [`Membership::plan_change`].
    pub fn set_membership(&mut self, membership: &Membership) {
        if *membership == self.membership {
            return;
        }
        let previous = std::mem::replace(&mut self.membership, membership.clone());
        let last_index = self.raft.raft_log.last_index();
        if previous.replacement.is_some() {
            let (configuration, progress_changes) =
                Changer::new(self.raft.prs()).leave_joint().expect("the change leaves a voter");
            self.raft.mut_prs().apply_conf(configuration, progress_changes, last_index);
        }
        let incoming = membership.replacement.map(|pair| pair.incoming);
        // Voters are added before any is removed, because a configuration needs one.
        let old_voters = WorkerList::from_iter(membership.voters.iter().copied().filter(|&id| Some(id) != incoming));
        for id in &old_voters {
            self.apply_change(ConfChangeType::AddNode, *id);
        }
        // The local replica keeps its progress, which `become_leader` unwraps.
        let own_id = decode_id(self.raft.id);
        for id in previous.members().chain(membership.learners()).chain(own_id) {
            if !old_voters.contains(&id) {
                let is_learner = Some(id) == own_id || membership.members().any(|member| member == id);
                self.apply_change(
                    if is_learner { ConfChangeType::AddLearnerNode } else { ConfChangeType::RemoveNode },
                    id,
                );
            }
        }
        if let Some(Replacement { incoming, outgoing }) = membership.replacement {
            let changes = [
                create_change(ConfChangeType::AddNode, incoming),
                create_change(ConfChangeType::AddLearnerNode, outgoing),
            ];
            let (configuration, progress_changes) =
                Changer::new(self.raft.prs()).enter_joint(false, &changes).expect("the change leaves a voter");
            self.raft.mut_prs().apply_conf(configuration, progress_changes, last_index);
        }
        // Only this may advance the commit index. The configurations in between have other quorums.
        self.raft.post_conf_change();
    }

    fn apply_change(&mut self, change_type: ConfChangeType, id: WorkerId) {
        let last_index = self.raft.raft_log.last_index();
        let (configuration, progress_changes) =
            Changer::new(self.raft.prs()).simple(&[create_change(change_type, id)]).expect("the change leaves a voter");
        self.raft.mut_prs().apply_conf(configuration, progress_changes, last_index);
    }

    /// The log must be durable, which `become_leader` asserts.
    pub fn start_campaign(&mut self, is_pre_vote: bool) {
        self.raft.campaign(if is_pre_vote { CAMPAIGN_PRE_ELECTION } else { CAMPAIGN_ELECTION });
        // A learner's response is not counted, but the request tells it if its leader has resigned.
        if let Some(request) = self.raft.msgs.last().filter(|_| is_pre_vote).cloned() {
            self.raft
                .msgs
                .extend(self.membership.learners().map(|id| Message { to: encode_id(id), ..request.clone() }));
        }
    }

    /// Becomes a follower without a leader, in the same term.
    pub fn become_follower(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }

    /// Becomes a follower without a leader or a vote in `term`, which must be later than the current one.
    pub fn start_term(&mut self, term: u64) {
        self.raft.become_follower(term, INVALID_ID);
    }

    /// Extends the leader's log by one entry, and returns its position.
    pub fn append_entry(&mut self, context: &Context) -> LogPosition {
        assert!(self.raft.append_entry(&mut [Entry::default()]), "an entry without data exceeds no limit");
        self.take_appended(context).expect("an entry was appended")
    }

    /// Returns the first position that was appended since the last call. The caller stores the entries from there.
    pub fn take_appended(&mut self, context: &Context) -> Option<LogPosition> {
        let log = &mut self.raft.raft_log;
        let get_position = |entry: &Entry| LogPosition { term: entry.term, index: entry.index };
        let (first, last) = (get_position(log.unstable.entries.first()?), get_position(log.unstable.entries.last()?));
        for entry in &log.unstable.entries {
            log.store.append_position(get_position(entry), context);
        }
        log.stable_entries(last.index, last.term);
        // `skip_bcast_commit` has no effect until the applied index reaches this one, and that index is never reported.
        self.raft.pending_conf_index = 0;
        Some(first)
    }

    /// Counts the local copy of the log through `position` towards the commit.
    pub fn handle_durable(&mut self, position: LogPosition) {
        self.raft.on_persist_entries(position.index, position.term);
    }

    pub fn handle_message(&mut self, from: WorkerId, term: u64, message: &RaftMessage) {
        let mut input = Message { from: encode_id(from), to: self.raft.id, term, ..Message::default() };
        input.msg_type = match *message {
            RaftMessage::Append(ref segment) => {
                (input.log_term, input.index) = (segment.previous.term, segment.previous.index);
                input.commit = segment.commit_index;
                let positions = segment.entries.iter().map(|entry| entry.position);
                input.entries =
                    positions.map(|LogPosition { term, index }| Entry { term, index, ..Entry::default() }).collect();
                MessageType::MsgAppend
            }
            RaftMessage::AppendAccepted { index, .. }
                if term == self.raft.term && index > self.raft.raft_log.last_index() =>
            {
                return;
            }
            RaftMessage::AppendAccepted { index, commit_index, .. } => {
                (input.index, input.commit) = (index, commit_index);
                MessageType::MsgAppendResponse
            }
            RaftMessage::AppendRejected { index, hint } => {
                (input.reject, input.index, input.log_term, input.reject_hint) = (true, index, hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            RaftMessage::VoteRequest { is_pre_vote, last } => {
                (input.log_term, input.index) = (last.term, last.index);
                if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            RaftMessage::VoteResponse { is_pre_vote, is_granted } => {
                input.reject = !is_granted;
                if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            // The raft crate would campaign at once, even if the log is incomplete.
            RaftMessage::TimeoutNow { .. } => return,
        };
        self.raft.step(input).expect("only proposals fail");
    }

    /// Drains the messages to send, as (recipient, term, message). They must wait for the writes that precede them.
    pub fn drain_messages(
        &mut self,
        placement_version: u64,
        misses_voter: bool,
    ) -> impl Iterator<Item = (WorkerId, u64, RaftMessage)> {
        self.raft.msgs.drain(..).filter_map(move |output| {
            let Message { msg_type, index, log_term, .. } = output;
            let is_pre_vote =
                matches!(msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse);
            let message = match msg_type {
                MessageType::MsgAppendResponse if output.reject => RaftMessage::AppendRejected {
                    index,
                    hint: LogPosition { term: log_term, index: output.reject_hint },
                },
                MessageType::MsgAppendResponse => {
                    RaftMessage::AppendAccepted { index, commit_index: output.commit, placement_version, misses_voter }
                }
                MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                    RaftMessage::VoteRequest { is_pre_vote, last: LogPosition { term: log_term, index } }
                }
                MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                    RaftMessage::VoteResponse { is_pre_vote, is_granted: !output.reject }
                }
                // What remains are appends: of a term's first entry, or empty to announce the commit index.
                _ => return None,
            };
            Some((decode_id(output.to)?, output.term, message))
        })
    }
}
