//! An audit of three partitions that send each other units meanwhile. Their scans are complete.

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const SUMS_TO_SUPPLY: &str = "the report adds up to the supply, unless units were lost";
pub const DETECTS_LOSS: &str = "the report lacks units that were lost before the audit";
pub const COMPLETES: &str = "the audit completes";

const PARTITION_COUNT: usize = 3;

/// The ledger's protocol, or one with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Complete,
    /// Units that cross the cut are not counted.
    NoTransitCount,
    /// The totals are collected without waiting for the units in transit.
    NoFlush,
    /// A partition takes its cut only when the coordinator tells it to.
    NoEarlyCut,
}

#[derive(Clone)]
pub struct AuditModel {
    pub protocol: Protocol,
    /// How many messages with one unit the partitions send in all.
    pub transfer_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Unit { is_after_cut: bool },
    Cut,
    Flush,
    ConfirmFlush,
    Flushed,
    Collect,
    Total(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Partition {
    unit_count: u8,
    cut_total: Option<u8>,
    needs_flush: [bool; PARTITION_COUNT],
    awaited_flush_count: usize,
    /// By receiver.
    channels: [VecDeque<Message>; PARTITION_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    partitions: [Partition; PARTITION_COUNT],
    transfer_count: u8,
    is_started: bool,
    has_lost_unit: bool,
    flushed_count: usize,
    collected_count: usize,
    collected_total: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    StartAudit,
    /// A defect debits a unit and credits it nowhere.
    LoseUnit,
    SendUnit(usize, usize),
    Deliver(usize, usize),
}

impl State {
    fn broadcast_message(&mut self, message: Message) {
        self.partitions[0].channels.iter_mut().for_each(|channel| channel.push_back(message));
    }

    fn get_report(&self) -> Option<usize> {
        (self.collected_count == PARTITION_COUNT).then_some(self.collected_total.into())
    }

    fn deliver_message(&mut self, sender: usize, receiver: usize, protocol: Protocol) -> Option<()> {
        let message = self.partitions[sender].channels[receiver].pop_front()?;
        let partition = &mut self.partitions[receiver];
        match message {
            Message::Unit { is_after_cut } => {
                if is_after_cut && protocol != Protocol::NoEarlyCut {
                    partition.cut_total.get_or_insert(partition.unit_count);
                } else if let Some(total) = &mut partition.cut_total {
                    *total += u8::from(!is_after_cut && protocol != Protocol::NoTransitCount);
                }
                partition.unit_count += 1;
            }
            Message::Cut => {
                partition.cut_total.get_or_insert(partition.unit_count);
                for peer in (0..PARTITION_COUNT).filter(|_| protocol != Protocol::NoFlush) {
                    if partition.needs_flush[peer] {
                        partition.channels[peer].push_back(Message::Flush);
                        partition.awaited_flush_count += 1;
                    }
                }
            }
            Message::Flush => partition.channels[sender].push_back(Message::ConfirmFlush),
            Message::ConfirmFlush => partition.awaited_flush_count -= 1,
            Message::Flushed => self.flushed_count += 1,
            Message::Collect => partition.channels[0].push_back(Message::Total(partition.cut_total?)),
            Message::Total(total) => {
                self.collected_count += 1;
                self.collected_total += total;
            }
        }
        match message {
            Message::Cut | Message::ConfirmFlush if partition.awaited_flush_count == 0 => {
                partition.channels[0].push_back(Message::Flushed);
            }
            Message::Flushed if self.flushed_count == PARTITION_COUNT => self.broadcast_message(Message::Collect),
            _ => {}
        }
        Some(())
    }
}

impl Model for AuditModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let partitions = [(); PARTITION_COUNT].map(|()| Partition { unit_count: 1, ..Partition::default() });
        vec![State { partitions, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_started {
            actions.extend([Action::StartAudit, Action::LoseUnit]);
        }
        for (sender, receiver) in
            (0..PARTITION_COUNT.pow(2)).map(|pair| (pair / PARTITION_COUNT, pair % PARTITION_COUNT))
        {
            actions.push(Action::Deliver(sender, receiver));
            if sender != receiver && state.transfer_count < self.transfer_count {
                actions.push(Action::SendUnit(sender, receiver));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StartAudit => {
                state.is_started = true;
                state.broadcast_message(Message::Cut);
            }
            Action::LoseUnit if state.has_lost_unit => return None,
            Action::LoseUnit => {
                state.partitions[1].unit_count = state.partitions[1].unit_count.checked_sub(1)?;
                state.has_lost_unit = true;
            }
            Action::SendUnit(sender, receiver) => {
                let partition = &mut state.partitions[sender];
                partition.unit_count = partition.unit_count.checked_sub(1)?;
                partition.needs_flush[receiver] |= partition.cut_total.is_none();
                partition.channels[receiver].push_back(Message::Unit { is_after_cut: partition.cut_total.is_some() });
                state.transfer_count += 1;
            }
            Action::Deliver(sender, receiver) => state.deliver_message(sender, receiver, self.protocol)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SUMS_TO_SUPPLY, |_, state| {
                state.has_lost_unit || state.get_report().is_none_or(|total| total == PARTITION_COUNT)
            }),
            Property::<Self>::always(DETECTS_LOSS, |_, state| {
                !state.has_lost_unit || state.get_report().is_none_or(|total| total < PARTITION_COUNT)
            }),
            Property::<Self>::always(COMPLETES, |_, state| {
                let is_idle = state.partitions.iter().flat_map(|partition| &partition.channels).all(VecDeque::is_empty);
                !state.is_started || !is_idle || state.get_report().is_some()
            }),
        ]
    }
}
