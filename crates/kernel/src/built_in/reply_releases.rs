//! Releases the [windows](crate::reply_windows) of the large replies that this shard receives.
//!
//! A release is withheld while the receiver's account is over its quota, which stops that account's large replies at
//! their senders.

use std::collections::BTreeMap;

use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, Role, ShardId};

use super::{BuiltInObjects, PeerRequest};
use crate::overlay::StateOverlay;
use crate::reply_windows::ReplyCharge;
use crate::storage_allowance::QUEUED_MESSAGE_BYTES;
use crate::tables::WITHHELD_RELEASES;

const STEP_RELEASE_COUNT: usize = 256;

/// The sessions or the inboxes of one account. They have separate quotas, so a stalled contract stops no client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Receivers {
    account: AccountId,
    are_sessions: bool,
}

impl Receivers {
    fn create_key(self, serial: u64) -> StateKey {
        StateKey::new(WITHHELD_RELEASES, [self.account.0, self.are_sessions.into(), serial])
    }
}

pub struct WithheldReleases {
    /// For the receivers that have withheld releases, the serial before which all were sent.
    first_serials: BTreeMap<Receivers, u64>,
    /// Whether a release may be due without further input.
    is_due: bool,
}

impl WithheldReleases {
    /// Reads one record for each group of receivers.
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (mut start, end) = StateKey::get_prefix_range(WITHHELD_RELEASES, &[]).into_inner();
        let mut first_serials = BTreeMap::new();
        while let Some((key, _)) = StateOverlay::default().scan_bytes(state, start..=end, 1)?.pop() {
            let receivers = Receivers { account: AccountId(key.parts[0]), are_sessions: key.parts[1] != 0 };
            first_serials.insert(receivers, key.parts[2]);
            start = receivers.create_key(u64::MAX);
        }
        Ok(Self { is_due: !first_serials.is_empty(), first_serials })
    }

    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn handle_allowance_change(&mut self) {
        self.is_due = !self.first_serials.is_empty();
    }
}

impl BuiltInObjects<'_, '_> {
    /// Must follow the delivery of a large reply from shard `from`.
    pub fn release_reply(&mut self, from: ShardId, charge: ReplyCharge) -> Result<(), StateError> {
        let are_sessions = charge.flow.receivers.role() == Some(Role::Session);
        let receivers = Receivers { account: charge.flow.caller, are_sessions };
        if self.is_over_quota(receivers)? {
            let serial = self.services.allocate_serial();
            self.services.overlay.put_record(receivers.create_key(serial), &(from, charge));
            self.services.withheld_releases.first_serials.entry(receivers).or_insert(serial);
        } else {
            self.send_release(from, charge);
        }
        Ok(())
    }

    /// Sends some releases of the first receivers that are within their quota again.
    pub fn send_withheld_releases(&mut self) -> Result<(), StateError> {
        self.services.withheld_releases.is_due = false;
        for (receivers, first_serial) in self.services.withheld_releases.first_serials.clone() {
            if self.is_over_quota(receivers)? {
                continue;
            }
            self.services.withheld_releases.first_serials.remove(&receivers);
            let range = receivers.create_key(first_serial)..=receivers.create_key(u64::MAX);
            let releases = self.services.overlay.scan_records(self.context.state, range, STEP_RELEASE_COUNT)?;
            for (key, (shard, charge)) in releases {
                self.services.overlay.delete(key);
                self.services.withheld_releases.first_serials.insert(receivers, key.parts[2] + 1);
                self.send_release(shard, charge);
            }
            self.services.withheld_releases.is_due = true;
            break;
        }
        Ok(())
    }

    fn is_over_quota(&mut self, Receivers { account, are_sessions }: Receivers) -> Result<bool, StateError> {
        let (vats, context) = (&mut self.services.vats, &mut self.context.as_vat_context());
        let (usage, quotas) = (vats.get_usage(account, context)?, vats.get_quotas(account, context)?);
        Ok(if are_sessions {
            usage.session_event_bytes.max(usage.session_slot_bytes) > quotas.max_session_event_bytes
        } else {
            usage.queued_reply_bytes / QUEUED_MESSAGE_BYTES > quotas.max_queued_messages
        })
    }

    fn send_release(&mut self, shard: ShardId, charge: ReplyCharge) {
        self.send_request(charge.flow.caller, shard, &PeerRequest::ReleaseReply(charge), None);
    }
}
