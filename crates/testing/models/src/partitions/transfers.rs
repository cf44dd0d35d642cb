//! Two purses in different partitions that read, transfer to and deposit from each other, one unit at a time.

use std::collections::VecDeque;

use stateright::{Model, Property};

pub const CONSERVES_UNITS: &str = "the purses and the messages hold the supply";
pub const HIDES_FAILED_TRANSFERS: &str = "no result depends on a transfer that fails";
pub const ORDERS_DEPOSITS: &str = "no call misses an earlier deposit into its purse";
pub const ANSWERS_EVERY_CALL: &str = "no call waits for ever";

/// The ledger's protocol, or one with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Complete,
    /// Nothing waits for a transfer that has left the purse.
    NoTransferWait,
    /// Nothing waits for a deposit that was passed to its source.
    NoDepositWait,
    /// A pull keeps its position behind an operation that waits for a deposit.
    NoPullOvertaking,
}

#[derive(Clone)]
pub struct TransferModel {
    pub protocol: Protocol,
    /// How many calls each purse gets.
    pub call_count: u8,
}

/// `is_refused` says whether the destination will return the unit, which the source cannot know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Read,
    Transfer { is_refused: bool },
    Deposit { is_refused: bool },
    Pull { is_refused: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Receive { is_refused: bool },
    Confirm,
    Reverse,
    Pull { is_refused: bool },
    EndDeposit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Purse {
    unit_count: u8,
    call_count: u8,
    outgoing_count: u8,
    /// The part of `outgoing_count` that will return.
    refused_count: u8,
    deposit_count: u8,
    queue: VecDeque<Operation>,
    outbox: VecDeque<Message>,
    has_exposed_failure: bool,
    has_missed_deposit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State([Purse; 2]);

impl Purse {
    fn must_wait(&self, operation: Operation, protocol: Protocol) -> bool {
        let awaits_transfer = self.outgoing_count > 0 && protocol != Protocol::NoTransferWait;
        let awaits_deposit = self.deposit_count > 0 && protocol != Protocol::NoDepositWait;
        match operation {
            Operation::Read => awaits_transfer || awaits_deposit,
            Operation::Transfer { .. } => self.unit_count == 0 && (awaits_transfer || awaits_deposit),
            Operation::Pull { .. } => self.unit_count == 0 && awaits_transfer,
            Operation::Deposit { .. } => false,
        }
    }

    fn find_ready_index(&self, protocol: Protocol) -> Option<usize> {
        if !self.must_wait(*self.queue.front()?, protocol) {
            return Some(0);
        }
        let can_overtake = self.outgoing_count == 0 && protocol != Protocol::NoPullOvertaking;
        self.queue.iter().position(|operation| can_overtake && matches!(operation, Operation::Pull { .. }))
    }

    fn execute_operation(&mut self, operation: Operation) {
        let is_pull = matches!(operation, Operation::Pull { .. });
        match operation {
            Operation::Deposit { is_refused } => {
                self.deposit_count += 1;
                self.outbox.push_back(Message::Pull { is_refused });
            }
            Operation::Transfer { is_refused } | Operation::Pull { is_refused } if self.unit_count > 0 => {
                self.unit_count -= 1;
                self.outgoing_count += 1;
                self.refused_count += u8::from(is_refused);
                self.outbox.push_back(Message::Receive { is_refused });
            }
            // A read, or the error of insufficient funds, reveals the balance.
            _ => {
                self.has_exposed_failure |= self.refused_count > 0;
                self.has_missed_deposit |= self.deposit_count > 0 && !is_pull;
            }
        }
        self.outbox.extend(is_pull.then_some(Message::EndDeposit));
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Receive { is_refused } => {
                self.unit_count += u8::from(!is_refused);
                self.outbox.push_back(if is_refused { Message::Reverse } else { Message::Confirm });
            }
            Message::Confirm => self.outgoing_count -= 1,
            Message::Reverse => {
                self.unit_count += 1;
                self.outgoing_count -= 1;
                self.refused_count -= 1;
            }
            Message::Pull { is_refused } => self.queue.push_back(Operation::Pull { is_refused }),
            Message::EndDeposit => self.deposit_count -= 1,
        }
    }
}

impl Model for TransferModel {
    type State = State;
    /// The index of a purse, and the call that it gets, or `None` for the next message of the other.
    type Action = (usize, Option<Operation>);

    fn init_states(&self) -> Vec<State> {
        vec![State([(); 2].map(|()| Purse { unit_count: 1, ..Purse::default() }))]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, purse) in state.0.iter().enumerate() {
            actions.push((index, None));
            if purse.call_count < self.call_count {
                let moves = [false, true]
                    .map(|is_refused| [Operation::Transfer { is_refused }, Operation::Deposit { is_refused }]);
                actions.extend(moves.into_iter().flatten().chain([Operation::Read]).map(|call| (index, Some(call))));
            }
        }
    }

    fn next_state(&self, previous: &State, (index, call): Self::Action) -> Option<State> {
        let mut purses = previous.0.clone();
        match call {
            Some(operation) => {
                purses[index].call_count += 1;
                purses[index].queue.push_back(operation);
            }
            None => {
                let message = purses[1 - index].outbox.pop_front()?;
                purses[index].handle_message(message);
            }
        }
        while let Some(queue_index) = purses[index].find_ready_index(self.protocol) {
            let operation = purses[index].queue.remove(queue_index)?;
            purses[index].execute_operation(operation);
        }
        Some(State(purses))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CONSERVES_UNITS, |_, State(purses)| {
                let messages = purses.iter().flat_map(|purse| &purse.outbox);
                let transit_count =
                    messages.filter(|message| matches!(message, Message::Receive { .. } | Message::Reverse)).count();
                usize::from(purses[0].unit_count + purses[1].unit_count) + transit_count == 2
            }),
            Property::<Self>::always(HIDES_FAILED_TRANSFERS, |_, State(purses)| {
                purses.iter().all(|purse| !purse.has_exposed_failure)
            }),
            Property::<Self>::always(ORDERS_DEPOSITS, |_, State(purses)| {
                purses.iter().all(|purse| !purse.has_missed_deposit)
            }),
            Property::<Self>::always(ANSWERS_EVERY_CALL, |_, State(purses)| {
                purses.iter().any(|purse| !purse.outbox.is_empty()) || purses.iter().all(|purse| purse.queue.is_empty())
            }),
        ]
    }
}
