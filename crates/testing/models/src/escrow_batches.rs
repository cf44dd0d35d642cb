//! What the escrow's shard may do within one batch, as `crates/core/escrow` and the kernel's router run it.
//!
//! One offer is open at a deciding agent, and fills its account's quota. A second agent on the same shard observes: it asks
//! about that offer, and gets the account's next offer. A crash discards the open batch, and its inputs arrive again.

use stateright::{Model, Property};

pub const RELEASES_HOLD_ONCE: &str = "the ledger gets at most one payout or refund for the hold";
pub const HIDES_UNCOMMITTED_DECISION: &str = "no other agent learns of a decision before it has committed";
pub const KEEPS_PAIR_ORDER: &str = "the escrow's messages reach an agent in the order of their sending";

/// The runtime's rules, or ones with a known flaw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchRules {
    Complete,
    /// A payout leaves before the batch of its decision has committed.
    UngatedPayout,
    /// A decided offer stops counting towards its account's quota at once.
    EarlyQuotaRelease,
    /// An answer to any contract of the shard is delivered in the batch that produces it.
    ImmediateAnswer,
    /// An answer takes the shard's channel to its receiver, while that receiver's offers do not.
    ImmediacyByMessage,
}

/// An answer that waits for a commit in the shard's channel to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct DeferredAnswer {
    reports_end: bool,
    /// Its position among the escrow's messages to the observer, unless it is sent only after the commit.
    position: Option<u8>,
}

/// The part of the state that a batch saves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct ShardState {
    has_offer_ended: bool,
    is_payout_sent: bool,
    is_next_offer_handled: bool,
    is_question_handled: bool,
    deferred_answer: Option<DeferredAnswer>,
    sent_count: u8,
    received_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    current: ShardState,
    committed: ShardState,
    /// Counts a decision that leaves the shard. A retransmission of a committed one is a duplicate, and is dropped.
    release_count: u8,
    has_leaked_decision: bool,
    has_reordered_message: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The agent settles or rejects the offer, in the batch of its own turn.
    Decide,
    ReleasePayout,
    AddNextOffer,
    AskAboutOffer,
    ResumeAnswer,
    Commit,
    Crash,
}

impl State {
    fn allocate_position(&mut self) -> u8 {
        self.current.sent_count += 1;
        self.current.sent_count
    }

    /// Runs a turn of the observing agent.
    fn deliver_to_observer(&mut self, position: u8, reports_end: bool) {
        self.current.received_count += 1;
        self.has_reordered_message |= position != self.current.received_count;
        self.has_leaked_decision |= reports_end && !self.committed.has_offer_ended;
    }
}

/// Sets `flag`, or returns `None` if it was set.
fn set_once(flag: &mut bool) -> Option<()> {
    (!std::mem::replace(flag, true)).then_some(())
}

impl Model for BatchRules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Decide, ReleasePayout, AddNextOffer, AskAboutOffer, ResumeAnswer, Commit, Crash]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let has_ended = |is_early: bool| if is_early { &previous.current } else { &previous.committed }.has_offer_ended;
        match action {
            Action::Decide => set_once(&mut state.current.has_offer_ended)?,
            Action::ReleasePayout if has_ended(*self == Self::UngatedPayout) && state.release_count < 2 => {
                set_once(&mut state.current.is_payout_sent)?;
                state.committed.is_payout_sent = has_ended(false);
                state.release_count += 1;
            }
            Action::ReleasePayout => return None,
            Action::AddNextOffer => {
                set_once(&mut state.current.is_next_offer_handled)?;
                // The offer is declined unless the first one has released the quota.
                if has_ended(*self == Self::EarlyQuotaRelease) {
                    let position = state.allocate_position();
                    state.deliver_to_observer(position, true);
                }
            }
            Action::AskAboutOffer => {
                set_once(&mut state.current.is_question_handled)?;
                let is_sent = matches!(self, Self::ImmediateAnswer | Self::ImmediacyByMessage);
                let (position, reports_end) = (is_sent.then(|| state.allocate_position()), has_ended(true));
                match position.filter(|_| *self == Self::ImmediateAnswer) {
                    Some(position) => state.deliver_to_observer(position, reports_end),
                    None => state.current.deferred_answer = Some(DeferredAnswer { reports_end, position }),
                }
            }
            Action::ResumeAnswer => {
                let answer = state.committed.deferred_answer.and(state.current.deferred_answer.take())?;
                let position = answer.position.unwrap_or_else(|| state.allocate_position());
                state.deliver_to_observer(position, answer.reports_end);
            }
            Action::Commit => state.committed = state.current.clone(),
            Action::Crash => state.current = state.committed.clone(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RELEASES_HOLD_ONCE, |_, state| state.release_count <= 1),
            Property::<Self>::always(HIDES_UNCOMMITTED_DECISION, |_, state| !state.has_leaked_decision),
            Property::<Self>::always(KEEPS_PAIR_ORDER, |_, state| !state.has_reordered_message),
            Property::<Self>::sometimes("the observer gets both the answer and the offer", |_, state| {
                state.current.received_count == 2 && state.release_count == 1
            }),
        ]
    }
}
