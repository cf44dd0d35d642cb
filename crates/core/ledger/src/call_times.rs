//! Keeps a keyed call that has waited, wherever that was, from repeating an operation whose key has expired meanwhile.
//!
//! **Rule.** A call carries the time at which it was made. The key's shard lets it take an unused key only if every key that this
//! shard has deleted for the call's account had ended its retention before that time. A step that waits on the key's shard needs no
//! further check, because it gets the key's outcome as soon as that is stored. See `journal/key-expiry.md`.

use std::fmt::Formatter;

use kenvat_protocol::message::{MAX_REFERENCE_COUNT, Message, MessageKind, ObjectReference, Reference};
use kenvat_protocol::session::may_have_key;
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{HashMap, OverloadCause, Role, ShardId, Status};
use kenvat_shard_state::object_ids::is_service_vat;
use kenvat_shard_state::{Host, Refusal};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::call::{Call, Key};
use crate::ids::get_service_vat;
use crate::messages::PeerMessage;
use crate::operation::Operation;

/// The key's shard reports its time to an entry whose call differs from it by more than this.
const MAX_SKEW_US: u64 = 2_000_000;
/// For this long, an entry dates its calls by such a report instead of the cluster's time.
const REPORT_LIFETIME_US: u64 = 4_000_000;
/// Set in the encoded `retention_us` of a key that an [`Origin`] follows. No retention reaches it.
const ORIGIN_FLAG: u64 = 1 << 48;

/// A shard's time, with the generation of its resets. Only [localized](Self::localize) ones have the order of the real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallTime {
    generation: u32,
    time_us: u64,
}

/// When a keyed call was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// If the key's shard is ahead of the cluster's time, or has seen that step ahead, the call is later than `time` by that, up to `max_lead_us`.
    Time { time: CallTime, max_lead_us: u64 },
    /// Before the end of the retention of a deleted key, as the key's shard has found on the call's arrival.
    Outdated,
}

/// What this leader knows of the clocks.
#[derive(Default)]
pub(crate) struct ReportedTimes {
    /// By shard, its last reported time, and the steady time at which that has arrived.
    reports: HashMap<ShardId, (CallTime, u64)>,
    /// The least lead of the cluster's time over the steady time.
    min_offset_us: Option<i64>,
}

impl ReportedTimes {
    /// Returns how far the cluster's time has stepped ahead under this leader.
    pub(crate) fn measure_step_us(&mut self, host: &dyn Host) -> u64 {
        let offset_us = host.get_cluster_time_us().wrapping_sub(host.get_steady_time_us()).cast_signed();
        let min_offset_us = self.min_offset_us.map_or(offset_us, |min_offset_us| min_offset_us.min(offset_us));
        self.min_offset_us = Some(min_offset_us);
        offset_us.abs_diff(min_offset_us)
    }
}

impl CallTime {
    pub(crate) fn from_host(host: &dyn Host) -> Self {
        Self { generation: host.get_time().origin.generation, time_us: host.get_time_us() }
    }

    /// Returns the time of a payment to a purse on shard `destination`, for the comparison with its revocations.
    pub fn date_payment(host: &dyn Host, destination: ShardId) -> Option<Self> {
        let own_time = Self::from_host(host);
        // A clock that lags must not date a later payment before a revocation.
        let time_us = host.get_cluster_time_us() + host.get_max_clock_lag_us();
        let time = if destination == host.get_time().origin.shard { own_time } else { Self { time_us, ..own_time } };
        (host.get_format_version() >= FORMAT_VERSION_5).then_some(time)
    }

    /// Replaces the generation of this time of `shard` by that of the host's last reset which has preceded it. A shard that was added
    /// after a reset does not have its generation.
    pub(crate) fn localize(self, shard: ShardId, host: &dyn Host) -> Self {
        let resets = host.get_time().resets.as_deref().unwrap_or_default().iter();
        let earlier_resets = resets.filter(|reset| reset.generation <= self.generation || reset.shard_count < shard.0);
        Self { generation: earlier_resets.map(|reset| reset.generation).max().unwrap_or(0), ..self }
    }

    /// Returns whether this time of the host's shard is from before its last reset.
    pub(crate) fn precedes_reset(self, host: &dyn Host) -> bool {
        host.get_time().resets.as_deref().unwrap_or_default().iter().any(|reset| self.generation < reset.generation)
    }

    /// Compares the time of a payment with that of a revocation which no reset has followed.
    pub(crate) fn precedes_revocation(self, revocation: Self) -> bool {
        self.time_us < revocation.time_us
    }

    pub(crate) fn add_offset(self, offset_us: i64) -> Self {
        Self { time_us: self.time_us.saturating_add_signed(offset_us), ..self }
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.origin {
            Some(origin) => (&self.text, self.retention_us | ORIGIN_FLAG, origin).serialize(serializer),
            None => (&self.text, self.retention_us).serialize(serializer),
        }
    }
}

struct KeyVisitor;

impl<'de> Visitor<'de> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an idempotency key")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Key, A::Error> {
        let (text, retention_us): (_, u64) = fields.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        let origin = if retention_us & ORIGIN_FLAG == 0 { None } else { fields.next_element()? };
        Ok(Key { text, retention_us: retention_us & !ORIGIN_FLAG, origin })
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, KeyVisitor)
    }
}

/// Returns the time that [`stamp_call`] has added to `message`.
#[inline]
fn get_stamp_us(message: &Message) -> Option<u64> {
    match message.references.last()? {
        Reference::Object(stamp) if stamp.vat.role() == Some(Role::Ledger) && is_service_vat(stamp.vat) => {
            Some(stamp.object_id)
        }
        _ => None,
    }
}

/// Records that `message` was made at its shard's time `time_us`, if it is a call that can have a key and has no such stamp yet.
/// Whatever delays a call before its entry must do this, from format version 5 on.
///
/// The stamp is a last reference, to the service's vat. No caller can hold one.
pub fn stamp_call(message: &mut Message, time_us: u64) {
    if let MessageKind::Call { target, method, .. } = &message.kind
        && target.vat.role() == Some(Role::Ledger)
        && may_have_key(method)
        && message.references.len() < MAX_REFERENCE_COUNT
        && get_stamp_us(message).is_none()
    {
        let stamp = ObjectReference::new(get_service_vat(message.sender.shard()), time_us);
        message.references.push(Reference::Object(stamp));
    }
}

/// Removes and returns the time that [`stamp_call`] has added.
#[inline]
pub(crate) fn take_stamp_us(message: &mut Message) -> Option<u64> {
    get_stamp_us(message).inspect(|_| _ = message.references.pop())
}

#[cold]
pub(crate) fn create_outdated_refusal() -> Refusal {
    let reason = format!(
        "{}: the call has waited while idempotency keys of its account expired, so its own may have been used; a repeat is safe \
         only within the `retention_us` of the first call",
        OverloadCause::OverRate
    );
    Refusal::new(Status::Overloaded, reason)
}

impl Operation<'_> {
    /// At the entry, dates the key of a new call, whose message had `stamp_us`.
    #[inline]
    pub(crate) fn date_key(&mut self, call: &mut Call, stamp_us: Option<u64>) -> Result<(), StateError> {
        if call.get_key().is_none() || self.host.get_format_version() < FORMAT_VERSION_5 {
            return Ok(());
        }
        let (shard, own_time) = (call.locate_key_shard(), CallTime::from_host(self.host));
        let report = self.service.reported_times.reports.get(&shard);
        let report = report.map(|&(time, arrival_us)| (time, self.host.get_steady_time_us() - arrival_us));
        // No shard's time is behind the cluster's, or behind one that it has reported.
        let (now, max_lead_us) = match report {
            _ if shard == self.shard() => (own_time, 0),
            Some((time, age_us)) if age_us < REPORT_LIFETIME_US => (time, 0),
            _ => {
                // A shard that is ahead runs at half speed.
                let estimate = report.map_or(own_time, |(time, age_us)| time.add_offset(age_us.cast_signed() / 2));
                let CallTime { generation, time_us } = estimate.max(own_time);
                // That shard may be down until a step of the clocks is undone, so it counts the step only if it has seen one.
                let cluster_time_us = self.host.get_cluster_time_us();
                let stepless_time_us = cluster_time_us - self.service.reported_times.measure_step_us(self.host);
                let reported_time_us = report.map_or(0, |(time, age_us)| time.time_us + age_us);
                let min_time_us = stepless_time_us.max(reported_time_us).min(cluster_time_us);
                (CallTime { generation, time_us: min_time_us }, time_us.saturating_sub(min_time_us))
            }
        };
        let offset_us = stamp_us.map_or(0, |stamp_us| stamp_us.wrapping_sub(own_time.time_us).cast_signed());
        call.set_key_origin(Origin::Time { time: now.add_offset(offset_us), max_lead_us });
        if shard == self.shard() && self.is_outdated(call)? {
            call.set_key_origin(Origin::Outdated);
        }
        Ok(())
    }

    /// On the shard of the key of `call`, which has just arrived, returns whether the call must not take an unused key.
    #[inline]
    pub(crate) fn is_outdated(&mut self, call: &Call) -> Result<bool, StateError> {
        let Some(key @ &Key { origin: Some(origin), .. }) = call.get_key() else { return Ok(false) };
        let Origin::Time { time, max_lead_us } = origin else { return Ok(true) };
        let (own_time, shard) = (CallTime::from_host(self.host), self.shard());
        let step_us = self.service.reported_times.measure_step_us(self.host);
        let lead_us = (own_time.time_us.saturating_sub(self.host.get_cluster_time_us()) + step_us).min(max_lead_us);
        let time = time.add_offset(lead_us.cast_signed()).localize(call.caller.shard(), self.host);
        let now = own_time.localize(shard, self.host);
        let [earliest, latest] = [-1, 1].map(|sign| now.add_offset(sign * MAX_SKEW_US.cast_signed()));
        if (earliest..=latest).contains(&time) {
            return Ok(false);
        }
        if call.caller.shard() != self.shard() {
            self.send_peer(call.caller.shard(), call.owner.account, PeerMessage::ShardTime(own_time));
        }
        let vat = self.locate_key(call, key)?.vat;
        let horizon = self.service.store.find_key_horizon(vat, call.owner.account, self.host)?;
        // A time in the future is from a clock that has stepped back since, and says nothing about the call's age.
        Ok(horizon.is_some_and(|horizon| time < horizon.localize(shard, self.host) || time > latest))
    }

    pub(crate) fn record_shard_time(&mut self, shard: ShardId, time: CallTime) {
        self.service.reported_times.reports.insert(shard, (time, self.host.get_steady_time_us()));
    }
}
