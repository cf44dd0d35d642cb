//! The protocol between a client and the shard of its session.
//!
//! Requests and responses may be lost, duplicated or reordered. Commands are numbered by the client and events by the
//! session, both from 1. The client repeats `Resume` while it waits, and resends the commands that were not admitted.
//!
//! A session has at most one owner, which holds an *epoch*: the opener has epoch 0, and each granted `Claim` the next unused one.
//! A request with any other epoch gets `Superseded`. A request without an epoch is always served, and ends the owner's epoch if
//! it admits a command or deletes an event of that epoch. While its requests are served, an owner therefore gets each of its
//! commands admitted under the number that it chose, and each reply stays saved until it has confirmed that itself.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::client::Party;
use crate::message::Reference;
use crate::state::StateKey;
use crate::{AccountId, VatId};

/// The largest payload of a call to a built-in object, which may carry a module. The limits in [`crate::message`]
/// apply to everything else.
pub const MAX_BUILT_IN_PAYLOAD_BYTES: usize = 9 << 20;
/// While a session's unconfirmed events take this many bytes, it admits no command and refuses calls to its objects.
/// If such a call is among them, and the client has confirmed an earlier event, commands have an eighth more.
pub const MAX_SAVED_EVENT_BYTES: u64 = 64 << 20;
/// While a session holds this many slots, its calls are refused with `QuotaExceeded`.
pub const MAX_SLOT_COUNT: u64 = 1 << 22;
/// The most slots that one [`Command::Drop`] lists.
pub const MAX_DROPPED_SLOT_COUNT: usize = 1 << 16;
/// The most events that one [`SessionRequest::ConfirmReplies`] or [`SessionRequest::QueryReplies`] covers.
pub const MAX_CONFIRMED_REPLY_COUNT: usize = 4096;
/// The most numbers that one [`Command::Fence`] skips. No client numbers a command further beyond its admitted ones.
pub const MAX_FENCED_SEQUENCE_COUNT: u64 = 1 << 22;
/// One `Resume` sends saved events until they take this many bytes. The client resumes again for the rest.
pub const MAX_RESUME_BYTES: usize = 1 << 20;
/// A session expires after this time without a request.
pub const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(100 * 24 * 3600);
/// What a session's creator may choose instead. A client that waits for a reply makes a request at least every 20 s.
pub const SESSION_IDLE_TIMEOUTS: RangeInclusive<Duration> = Duration::from_secs(60)..=SESSION_IDLE_TIMEOUT;

/// The first part of every period of the wall clock. Under overload, only the calls made within it are admitted, so that
/// simultaneous calls get the same answer wherever they are made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionWindow {
    /// A value above the period tells by how much the load may grow, and offsets narrower windows in a mean.
    pub open_us: u32,
}

impl AdmissionWindow {
    pub const PERIOD_US: u64 = 50_000;
    const MIN_FRACTION: f64 = 0.02;

    /// Returns the window that admits `fraction` of the calls, but at least 2%.
    pub fn from_fraction(fraction: f64) -> Self {
        Self { open_us: (Self::PERIOD_US as f64 * fraction.max(Self::MIN_FRACTION)) as u32 }
    }

    /// Returns the fraction of the calls that it admits.
    pub fn get_fraction(self) -> f64 {
        (f64::from(self.open_us) / Self::PERIOD_US as f64).min(1.0)
    }

    pub fn contains(self, time_us: u64) -> bool {
        time_us % Self::PERIOD_US < self.open_us.into()
    }
}

/// Names a session and proves the right to use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionCredential {
    pub session: VatId,
    pub key: SessionKey,
}

/// A random secret that the client chooses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionKey(pub [u8; 16]);

impl std::fmt::Debug for SessionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SessionKey(..)")
    }
}

/// The c-list slot that holds the token's target.
pub const ROOT_SLOT: u64 = 0;

/// A reference that a client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientHandle {
    Slot(u64),
    /// An object id that the client chose. Messages to it arrive as [`EventKind::Message`].
    Own(u64),
    /// No reference, and always last: the call was made this many milliseconds before it was sent. A ledger needs that to know
    /// whether the call's idempotency key may have expired. From format version 5 on.
    Age(u64),
    /// In place of an age, the cluster's time in milliseconds at which the call was made. It thus includes the wait on the way.
    Time(u64),
}

/// Returns whether a ledger's method with this name takes an idempotency key.
#[inline]
pub fn may_have_key(method: &[u8]) -> bool {
    matches!(method, b"transfer" | b"withdraw" | b"submit_offer" | b"issue" | b"redeem" | b"seize")
}

/// A call that has waited for less than this needs no age.
pub const MIN_REPORTED_AGE: Duration = Duration::from_secs(1);
/// A [`ClientHandle::Time`] that is further ahead is from before a step of the clocks, and says nothing about the call's age.
const MAX_TIME_LEAD_MS: u64 = 2_000;

/// A reference that a client receives. A session never reuses a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedReference {
    pub slot: u64,
    /// The vat that the reference points into, for attestation.
    pub vat: VatId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Is answered by exactly one [`EventKind::Reply`], also when it is refused. An urgent call, such as a cancel, is
    /// never shed, and has twice the limits of its account's queues.
    Call { target_slot: u64, method: String, payload: Bytes, handles: SmallVec<[ClientHandle; 2]>, is_urgent: bool },
    /// Is answered with the narrowed reference.
    Attenuate { slot: u64, methods: Option<Vec<String>>, expiry_us: Option<u64> },
    /// Frees slots, also in a full session. It has no reply, unless it is refused for its length.
    Drop { slots: Vec<u64> },
    /// Skips the unused numbers before its own, so that delayed commands of an earlier process count as duplicates. It
    /// has no reply.
    Fence,
}

impl Command {
    #[inline]
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Call { is_urgent: true, .. })
    }

    /// Adds `age` to the [`ClientHandle::Age`] of a call, unless that has a time.
    pub fn add_age(&mut self, age: Duration) {
        let age_ms = self.take_age().saturating_add(age).as_millis().try_into().unwrap_or(u64::MAX);
        if let Self::Call { handles, .. } = self
            && !matches!(handles.last(), Some(ClientHandle::Time(_)))
        {
            handles.extend((age_ms > 0).then_some(ClientHandle::Age(age_ms)));
        }
    }

    /// Replaces the age of a call that may have a key by its [`ClientHandle::Time`]. `now_ms` is the cluster's time.
    #[inline]
    pub fn date_call(&mut self, now_ms: u64) {
        if let Self::Call { method, handles, .. } = self
            && may_have_key(method.as_bytes())
        {
            match handles.last_mut() {
                Some(ClientHandle::Time(_)) => {}
                Some(handle @ &mut ClientHandle::Age(age_ms)) => {
                    *handle = ClientHandle::Time(now_ms.saturating_sub(age_ms))
                }
                _ => handles.push(ClientHandle::Time(now_ms)),
            }
        }
    }

    /// Removes the age or the time of a call, and returns its age at the cluster's time `now_ms`.
    #[inline]
    pub fn take_age_at(&mut self, now_ms: u64) -> Duration {
        if let Self::Call { handles, .. } = self
            && let Some(&ClientHandle::Time(time_ms)) = handles.last()
        {
            handles.pop();
            let is_ahead = time_ms > now_ms + MAX_TIME_LEAD_MS;
            let age = Duration::from_millis(if is_ahead { now_ms } else { now_ms.saturating_sub(time_ms) });
            return if age < MIN_REPORTED_AGE { Duration::ZERO } else { age };
        }
        self.take_age()
    }

    /// Removes and returns the [`ClientHandle::Age`] of a call.
    #[inline]
    pub fn take_age(&mut self) -> Duration {
        if let Self::Call { handles, .. } = self
            && let Some(&ClientHandle::Age(age_ms)) = handles.last()
        {
            handles.pop();
            return Duration::from_millis(age_ms);
        }
        Duration::ZERO
    }

    /// Returns the memory that the command, or the message made from it, holds outside its own struct.
    pub fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Call { method, payload, handles, .. } => {
                method.len() + payload.len() + handles.len() * size_of::<Reference>()
            }
            Self::Attenuate { methods, .. } => {
                methods.iter().flatten().map(|name| size_of_val(name) + name.len()).sum()
            }
            Self::Drop { slots } => slots.len() * size_of::<StateKey>(),
            Self::Fence => 0,
        }
    }
}

/// The newest sequence numbers of a session that will never have a reply: those of drops and fences, and the skipped
/// ones. It tells them from calls whose replies are pending or confirmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplylessSequences(Vec<RangeInclusive<u64>>);

impl ReplylessSequences {
    /// The oldest run of consecutive numbers is forgotten beyond this count.
    pub const MAX_RUN_COUNT: usize = 64;

    pub fn contains(&self, sequence: u64) -> bool {
        self.0.iter().any(|run| run.contains(&sequence))
    }

    pub fn runs(&self) -> &[RangeInclusive<u64>] {
        &self.0
    }

    /// `sequences` must follow all earlier ones.
    pub fn append_run(&mut self, sequences: RangeInclusive<u64>) {
        let start = *self.0.pop_if(|run| *run.end() + 1 == *sequences.start()).as_ref().unwrap_or(&sequences).start();
        self.0.drain(..(self.0.len() + 1).saturating_sub(Self::MAX_RUN_COUNT));
        self.0.push(start..=*sequences.end());
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionRequest {
    /// Opens a session. While it exists, a repeat with the same `key` returns the same session.
    Open { request_id: u64, token_secret: [u8; 32], key: SessionKey, idle_timeout_ms: Option<u64> },
    /// Submits command `sequence`, confirms the events through `confirmed_event`, and directs events to this
    /// connection. A duplicate is ignored.
    Submit { credential: SessionCredential, epoch: Option<u64>, sequence: u64, confirmed_event: u64, command: Command },
    /// Directs events to this connection, and requests the saved events after `received_event`, then `Resumed`.
    Resume {
        credential: SessionCredential,
        epoch: Option<u64>,
        probe_id: u64,
        confirmed_event: u64,
        received_event: u64,
        /// Makes the owner's request use up an epoch, so that every `Claim` that is on its way is refused.
        is_renewal: bool,
    },
    /// Is answered by `Ended`.
    Close { credential: SessionCredential, epoch: Option<u64> },
    /// Asks whether a reply to command `sequence` can still come, and directs events to this connection. Is answered by
    /// `CallReported`.
    QueryCall { credential: SessionCredential, epoch: Option<u64>, query_id: u64, sequence: u64 },
    /// Confirms single replies behind an unconfirmed event, and directs events to this connection. The index of a message
    /// is ignored. Is answered by `RepliesConfirmed`.
    ConfirmReplies { credential: SessionCredential, epoch: Option<u64>, indexes: Vec<u64> },
    /// Asks which of the replies with the ascending event `indexes` are confirmed, and directs events to this connection.
    /// Is answered by `RepliesReported`.
    QueryReplies { credential: SessionCredential, epoch: Option<u64>, query_id: u64, indexes: Vec<u64> },
    /// Starts the next epoch if the last used one is `expected_epoch`, also in a full session. That condition keeps the delayed
    /// claim of a crashed process from superseding its successor. Is answered by `ClaimAnswered`.
    Claim { credential: SessionCredential, request_id: u64, expected_epoch: u64, mode: ClaimMode },
    /// Declares that no event will be confirmed before the commands through `last_sequence` are admitted, so that a full session must
    /// not wait for that. It is not saved and has no answer, so it precedes each resend of those commands.
    Release { credential: SessionCredential, epoch: Option<u64>, last_sequence: u64 },
}

impl SessionRequest {
    /// Returns the credential and the epoch of every request but `Open`.
    #[inline]
    pub fn get_sender(&self) -> Option<(SessionCredential, Option<u64>)> {
        match *self {
            Self::Open { .. } => None,
            Self::Claim { credential, .. } => Some((credential, None)),
            Self::Submit { credential, epoch, .. }
            | Self::Resume { credential, epoch, .. }
            | Self::Close { credential, epoch }
            | Self::Release { credential, epoch, .. }
            | Self::QueryCall { credential, epoch, .. }
            | Self::ConfirmReplies { credential, epoch, .. }
            | Self::QueryReplies { credential, epoch, .. } => Some((credential, epoch)),
        }
    }
}

/// When a claim skips the numbers before [`Grant::first_sequence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimMode {
    /// If the epoch's first command has that number. An application that numbers its commands continues without a gap instead.
    Reserve,
    /// At once, so that each earlier command has been admitted or never will be. The session remembers every skip of this
    /// mode until a claim's `oldest_sequence` is beyond it.
    Skip { oldest_sequence: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimAnswer {
    /// Exactly one request gets this answer for each epoch, so a repeat of a granted claim is refused.
    Granted(Grant),
    Refused {
        epoch: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub epoch: u64,
    pub admitted_sequence: u64,
    /// No earlier owner has used this number or a higher one.
    pub first_sequence: u64,
    /// With [`ClaimMode::Skip`], runs of numbers from `oldest_sequence` on that have no reply. They can overlap, and there may be others.
    pub replyless_runs: Vec<RangeInclusive<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyReport {
    /// The report covers the queried indexes through this one.
    pub last_index: u64,
    pub confirmed_indexes: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallState {
    /// The command is not admitted, or awaits its reply.
    Unanswered,
    /// The number is among the [`ReplylessSequences`], or in a remembered [`ClaimMode::Skip`].
    Replyless,
    /// The reply is among the events through this index, unless the number had none and is too old to be `Replyless`.
    Answered { last_event: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// The answer to command `sequence`. `status` is a [`crate::Status`] code.
    Reply {
        sequence: u64,
        status: u32,
    },
    Message {
        object_id: u64,
        method: String,
    },
}

/// Output for a client. The session saves it until the client confirms it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event<P = Bytes> {
    pub index: u64,
    pub kind: EventKind,
    pub payload: P,
    pub references: SmallVec<[ReceivedReference; 1]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionResponse {
    Opened {
        request_id: u64,
        session: VatId,
        root_vat: VatId,
        party: Party,
    },
    OpenRefused {
        request_id: u64,
        status: u32,
        reason: String,
    },
    Event {
        session: VatId,
        event: Event,
    },
    /// The committed position of the session. It also answers a command that arrived after a gap.
    Resumed {
        session: VatId,
        /// The `probe_id` of the `Resume`, or zero after a gap.
        probe_id: u64,
        admitted_sequence: u64,
        confirmed_event: u64,
        last_event: u64,
        /// No `ConfirmReplies` has deleted an event after this index.
        last_possible_gap: u64,
        replyless: ReplylessSequences,
        party: Party,
    },
    /// The session is closed, expired or unknown, for good. Unanswered commands have an unknown outcome.
    Ended {
        session: VatId,
        /// The key of the request, so that a wrong key on a shared connection does not end another user's session.
        key: SessionKey,
        reason: String,
    },
    /// The cluster is busy. The client should refuse this session's calls outside `window` without sending them.
    Throttled {
        session: VatId,
        /// The account whose own queues are long, or `None` if the window applies to all accounts. A window for this session
        /// alone has its [scope](crate::throttle::get_session_scope) instead.
        account: Option<AccountId>,
        window: AdmissionWindow,
    },
    /// A reply that its sender's shard has committed, ahead of its `Event`. The client may use it if it has received all
    /// events through `after_event`, which keeps each sender's order.
    EarlyReply {
        session: VatId,
        sequence: u64,
        status: u32,
        payload: Bytes,
        after_event: u64,
    },
    CallReported {
        session: VatId,
        query_id: u64,
        sequence: u64,
        state: CallState,
    },
    /// The first `indexes` of a `ConfirmReplies`. The client repeats its request for the rest.
    RepliesConfirmed {
        session: VatId,
        indexes: Vec<u64>,
    },
    /// Takes the position of confirmed events among those that a `Resume` has requested.
    EventsSkipped {
        session: VatId,
        indexes: RangeInclusive<u64>,
    },
    RepliesReported {
        session: VatId,
        query_id: u64,
        report: ReplyReport,
    },
    ClaimAnswered {
        session: VatId,
        request_id: u64,
        answer: ClaimAnswer,
    },
    /// `epoch` has ended. Its requests have no effect, except that they still confirm the events from before the current epoch.
    Superseded {
        session: VatId,
        epoch: u64,
    },
}

impl SessionResponse {
    /// Returns the account and the token of the session, if this response names them.
    pub fn get_party(&self) -> Option<Party> {
        match self {
            Self::Opened { party, .. } | Self::Resumed { party, .. } => Some(*party),
            _ => None,
        }
    }

    /// Returns whether the receiver of this response has proved that it holds a token or a session key.
    pub fn is_authenticated(&self) -> bool {
        !matches!(self, Self::OpenRefused { .. } | Self::Ended { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replyless_sequences_merge_consecutive_numbers_and_forget_the_oldest_run() {
        let mut sequences = ReplylessSequences::default();
        (1..=1000).for_each(|sequence| sequences.append_run(sequence..=sequence));
        let later_sequences = (1..ReplylessSequences::MAX_RUN_COUNT as u64).map(|index| 1000 + 2 * index);
        later_sequences.clone().for_each(|sequence| sequences.append_run(sequence..=sequence));
        assert!(sequences.contains(1) && sequences.contains(1000) && !sequences.contains(1001));
        assert_eq!(sequences.runs()[..2], [1..=1000, 1002..=1002]);
        sequences.append_run(5000..=6000);
        assert!(
            !sequences.contains(1000) && later_sequences.chain([5500]).all(|sequence| sequences.contains(sequence))
        );
    }
}
