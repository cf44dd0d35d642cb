//! One group whose replicas stop cleanly or crash, and rejoin while others are absent. One disk returns to an earlier stop,
//! and another stalls.
//!
//! Raft is abstracted to commits by any quorum of the replicas that have rejoined. The decisions are the product's own functions.

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::{Placement, ResumePermit, ResumeRequest};
use kenvat_protocol::replica_storage::LogPosition;
use kenvat_replication::Epoch;
use kenvat_replication::membership::Membership;
use kenvat_replication::rejoin_rule::{RejoinStep, Report, decide_rejoin_step};
use kenvat_replication::resume_rule::{Attestation, decide_resume_step};
use stateright::{Model, Property};

pub const KEEPS_COMMITTED_ENTRIES: &str = "no committed entry is lost";

/// The replica whose disk is rolled back. The others are symmetric, so only its processes have epochs of their own.
const FAULTY_INDEX: usize = 0;
/// The peer whose disk may stall after a clean stop.
const STALLED_INDEX: usize = 1;

/// The product's rule, or a simpler one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Complete,
    /// The peers do not confirm the epoch of a clean stop.
    NoPeerConfirmation,
    /// The control group records no resumption.
    NoPermit,
    /// It records none that the operator has ordered.
    NoPermitForOperator,
    /// It records no rejoin that relies on a stalled disk.
    NoPermitForStalledDisk,
    /// The operator also vouches for a disk that was rolled back.
    WrongOperator,
}

#[derive(Clone)]
pub struct ResumeModel {
    pub rule: Rule,
    pub replica_count: usize,
    /// The control group cannot record its own resumption.
    pub is_control_group: bool,
    pub has_stalled_disk: bool,
    pub restart_count: u8,
    pub commit_count: u8,
}

/// What the faulty replica stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    log_length: u8,
    epoch: u64,
    clean_stop_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    log_length: u8,
    has_rejoined: bool,
    /// The highest epoch of the faulty replica that it stores, and the one before that, which it keeps in memory.
    known_epoch: u64,
    previous_epoch: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    /// These two describe the process of the faulty replica.
    epoch: u64,
    clean_stop_epoch: Option<u64>,
    disk_copy: Option<Disk>,
    /// While a peer's disk is stalled, the epoch that it has stored. Such a peer reports, but acknowledges nothing.
    stalled_epoch: Option<u64>,
    /// Until its rejoin.
    is_rolled_back: bool,
    permit: ResumePermit,
    restart_count: u8,
    committed_length: u8,
    has_lost_entry: bool,
    has_resumed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The faulty replica restarts, and with `includes_peers` the others too.
    Restart { is_clean: bool, includes_peers: bool, disk: DiskAction },
    /// The faulty replica queries the peers in this bit set, and finishes its rejoin if it may.
    Rejoin { peers: u8, is_vouched: bool },
    /// The faulty replica's report reaches the control group.
    RequestPermit { is_vouched: bool },
    /// A peer starts from a clean stop, and its disk stalls until the next restart of the peers.
    Stall,
    /// The control group records a rejoin that relies on that disk.
    RequestPermitForStall,
    /// The replicas in this bit set elect the one with the longest log, which commits an entry. A peer's disk is intact, so it
    /// may take part at any time, which includes every way in which it could rejoin.
    Commit { quorum: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskAction {
    Keep,
    Copy,
    RollBack,
}

impl ResumeModel {
    fn list_members(&self, bits: u8) -> impl Iterator<Item = usize> + Clone {
        (0..self.replica_count).filter(move |index| bits & 1 << index != 0)
    }

    fn restart(state: &mut State, is_clean: bool, includes_peers: bool, disk_action: DiskAction) -> Option<()> {
        let replica = &mut state.replicas[FAULTY_INDEX];
        // A process that writes no clean stop may leave the previous one in place.
        let clean_stop_epoch =
            if is_clean && replica.has_rejoined { Some(state.epoch) } else { state.clean_stop_epoch };
        let mut disk = Disk { log_length: replica.log_length, epoch: state.epoch, clean_stop_epoch };
        match disk_action {
            DiskAction::Keep => {}
            DiskAction::Copy => state.disk_copy.replace(disk).is_none().then_some(())?,
            DiskAction::RollBack => (disk, state.is_rolled_back) = (state.disk_copy?, true),
        }
        state.restart_count += 1;
        // Its generation follows that of the disk. Its nonce is the highest so far, or else the peers would reject it.
        state.epoch = (disk.epoch / 16 + 1) * 16 + u64::from(state.restart_count);
        state.clean_stop_epoch = disk.clean_stop_epoch;
        (replica.log_length, replica.has_rejoined) = (disk.log_length, false);
        state.replicas.iter_mut().filter(|_| includes_peers).for_each(|replica| replica.previous_epoch = None);
        if let Some(epoch) = state.stalled_epoch.take_if(|_| includes_peers) {
            state.replicas[STALLED_INDEX].known_epoch = epoch;
        }
        Some(())
    }

    fn rejoin(&self, state: &mut State, peers: u8, is_vouched: bool) -> Option<()> {
        let highest_epoch = self.list_members(peers).map(|index| state.replicas[index].known_epoch).max()?;
        if highest_epoch > state.epoch {
            // It takes over with a higher epoch, and starts a new rejoin.
            (state.epoch, state.clean_stop_epoch) = ((highest_epoch / 16 + 1) * 16 + state.epoch % 16, None);
            return Some(());
        }
        for index in self.list_members(peers) {
            let peer = &mut state.replicas[index];
            if peer.known_epoch < state.epoch {
                peer.previous_epoch = Some(std::mem::replace(&mut peer.known_epoch, state.epoch));
            }
        }
        let replicas = (0..self.replica_count as u32).map(WorkerId).collect();
        let placement = Placement { replicas, is_initialized: true, ..Placement::default() };
        let create_report = |replica: &Replica| Report {
            last: LogPosition { term: 1, index: u64::from(replica.log_length) + 1 },
            membership: Membership::from_placement(&placement),
            reached_version: Some(0),
            previous_epoch: if self.rule == Rule::NoPeerConfirmation {
                state.clean_stop_epoch
            } else {
                replica.previous_epoch
            }
            .map(Epoch),
            ..Report::default()
        };
        let is_unsynced = |index| index == STALLED_INDEX && state.stalled_epoch.is_some();
        let reports = self.list_members(peers).map(|index| {
            let is_unsynced = is_unsynced(index);
            let report = Report { is_unsynced, has_clean_stop: is_unsynced, ..create_report(&state.replicas[index]) };
            (WorkerId(index as u32), report)
        });
        let (id, own, reports) =
            (WorkerId(FAULTY_INDEX as u32), create_report(&state.replicas[FAULTY_INDEX]), Vec::from_iter(reports));
        let mut step = decide_rejoin_step(id, &own, &reports, &placement, |_| false);
        if let Some(attestation) = self.find_attestation(state, is_vouched)
            && let Some(resume_step) = decide_resume_step(id, &own, &reports, &placement, |_| false, attestation)
        {
            (step, state.has_resumed) = (resume_step, state.has_resumed || !is_vouched);
        }
        let has_permit = self.is_control_group
            || self.rule == Rule::NoPermitForStalledDisk
            || state.permit.covers(state.epoch, ResumeRequest::UnsyncedPeer);
        if !has_permit && reports.iter().any(|(_, report)| report.needs_permit()) {
            return Some(());
        }
        let replica = &mut state.replicas[FAULTY_INDEX];
        match step {
            RejoinStep::Copy { target, .. } => replica.log_length = target.index as u8 - 1,
            RejoinStep::Finish { .. } => {}
            _ => return Some(()),
        }
        (replica.has_rejoined, state.is_rolled_back) = (true, false);
        Some(())
    }

    fn find_attestation(&self, state: &State, is_vouched: bool) -> Option<Attestation<'static>> {
        let request = Self::create_request(state, is_vouched)?;
        let is_recorded =
            self.rule == Rule::NoPermit || !self.is_control_group && state.permit.covers(state.epoch, request);
        match request {
            ResumeRequest::UnsyncedPeer => None,
            ResumeRequest::Operator => {
                let is_permitted = is_recorded || self.is_control_group || self.rule == Rule::NoPermitForOperator;
                is_permitted.then_some(Attestation::Operator { is_absent: &|_| true })
            }
            ResumeRequest::CleanStop { epoch } => Some(Attestation::CleanStop { epoch: Epoch(epoch), is_recorded }),
        }
    }

    fn create_request(state: &State, is_vouched: bool) -> Option<ResumeRequest> {
        if is_vouched {
            Some(ResumeRequest::Operator)
        } else {
            state.clean_stop_epoch.map(|epoch| ResumeRequest::CleanStop { epoch })
        }
    }
}

impl Model for ResumeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            replicas: vec![Replica { has_rejoined: true, ..Replica::default() }; self.replica_count],
            epoch: 0,
            clean_stop_epoch: None,
            disk_copy: None,
            stalled_epoch: None,
            is_rolled_back: false,
            permit: ResumePermit::default(),
            restart_count: 0,
            committed_length: 0,
            has_lost_entry: false,
            has_resumed: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (sets, flags) = (1..1u8 << self.replica_count, [false, true]);
        let disk_actions = [DiskAction::Keep, DiskAction::Copy, DiskAction::RollBack];
        for disk in disk_actions.into_iter().filter(|_| state.restart_count < self.restart_count) {
            for is_clean in flags {
                actions.extend(flags.map(|includes_peers| Action::Restart { is_clean, includes_peers, disk }));
            }
        }
        let may_vouch = !state.is_rolled_back || self.rule == Rule::WrongOperator;
        for is_vouched in
            flags.into_iter().filter(|&flag| !state.replicas[FAULTY_INDEX].has_rejoined && (may_vouch || !flag))
        {
            let peer_sets = sets.clone().filter(|bits| bits & 1 << FAULTY_INDEX == 0);
            actions.extend(peer_sets.map(|peers| Action::Rejoin { peers, is_vouched }));
            actions.extend((!self.is_control_group).then_some(Action::RequestPermit { is_vouched }));
        }
        match state.stalled_epoch {
            None => actions.extend(self.has_stalled_disk.then_some(Action::Stall)),
            Some(_) => actions.extend((!self.is_control_group).then_some(Action::RequestPermitForStall)),
        }
        let is_quorum = |&bits: &u8| {
            bits.count_ones() as usize == self.replica_count / 2 + 1
                && (state.stalled_epoch.is_none() || bits & 1 << STALLED_INDEX == 0)
                && self.list_members(bits).all(|index| state.replicas[index].has_rejoined)
        };
        let quorums = sets.filter(|_| state.committed_length < self.commit_count).filter(is_quorum);
        actions.extend(quorums.map(|quorum| Action::Commit { quorum }));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Restart { is_clean, includes_peers, disk } => {
                Self::restart(&mut state, is_clean, includes_peers, disk)?
            }
            Action::Rejoin { peers, is_vouched } => self.rejoin(&mut state, peers, is_vouched)?,
            Action::RequestPermit { is_vouched } => {
                state.permit.handle_request(state.epoch, Self::create_request(previous, is_vouched)?);
            }
            Action::Stall => {
                let peer = &mut state.replicas[STALLED_INDEX];
                (state.stalled_epoch, peer.previous_epoch) = (Some(peer.known_epoch), None);
            }
            Action::RequestPermitForStall => state.permit.handle_request(state.epoch, ResumeRequest::UnsyncedPeer),
            Action::Commit { quorum } => {
                let members = self.list_members(quorum);
                state.has_lost_entry |=
                    members.clone().all(|index| state.replicas[index].log_length < state.committed_length);
                state.committed_length += 1;
                members.for_each(|index| state.replicas[index].log_length = state.committed_length);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_COMMITTED_ENTRIES, |_, state: &State| !state.has_lost_entry),
            Property::sometimes(
                "a clean stop lets the replica resume, where a witness exists",
                |model: &Self, state: &State| state.has_resumed || model.is_control_group && model.replica_count == 3,
            ),
        ]
    }
}
