//! Changes what all partitions of a ledger share: the freezes and the policy.
//!
//! The first partition tells each other one directly, so that an unavailable partition delays no other. While some run the
//! code of 0.2.0, each passes the change on to the next.

use alloc::vec::Vec;

use kenvat::rights::PolicyRef;
use kenvat::{Decode, Encode, Reply, Role};

use crate::LedgerState;
use crate::partitions::{PartitionPeerRef, Purpose};
use crate::protocol::send_required;
use crate::revocation::Authority;

/// The bit of the journal's options in `direct_bits`. It follows those of [`Setting::get_bit`].
const JOURNAL_BIT: u8 = 1 << 3;

#[derive(Encode, Decode)]
pub enum Setting {
    Frozen(Authority, bool),
    Policy(PolicyRef),
}

#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct SettingState {
    /// The bits of `freeze_bits` that every partition is known to have.
    pub confirmed_freeze_bits: u8,
    /// For each [`Authority`], the id of the last remote call before it lifted its freeze.
    last_unfreeze_ids: (u64, u64),
    /// A bit for each setting that has arrived directly. A change that is still being passed on is older.
    direct_bits: u8,
}

impl Setting {
    fn get_bit(&self) -> u8 {
        1 << if let Self::Frozen(authority, _) = self { *authority as u8 } else { 2 }
    }

    fn pass_to(&self, peer: &PartitionPeerRef, reply: &mut Reply) {
        match self {
            Self::Frozen(authority, is_frozen) => send_required(peer.set_frozen(*authority, *is_frozen), reply),
            Self::Policy(policy) => send_required(peer.set_policy(policy), reply),
        }
    }
}

impl SettingState {
    fn get_last_unfreeze_id(&mut self, authority: Authority) -> &mut u64 {
        match authority {
            Authority::Issuer => &mut self.last_unfreeze_ids.0,
            Authority::Operator => &mut self.last_unfreeze_ids.1,
        }
    }

    /// A reset follows all changes that were being passed on, and a first partition that has lost its upgrade sends none directly.
    pub fn forget_direct_changes(&mut self) {
        self.direct_bits = 0;
    }

    pub fn record_direct_journal(&mut self) {
        self.direct_bits |= JOURNAL_BIT;
    }

    pub fn has_direct_journal(&self) -> bool {
        self.direct_bits & JOURNAL_BIT != 0
    }

    /// Records that every partition has applied the freeze of remote call `call_id`.
    pub fn confirm_freeze(&mut self, authority: Authority, call_id: u64) {
        if call_id > *self.get_last_unfreeze_id(authority) {
            self.confirmed_freeze_bits |= 1 << authority as u8;
        }
    }
}

impl LedgerState {
    /// Changes every partition, and answers when all have confirmed.
    pub fn change_setting(&mut self, setting: Setting, reply: &mut Reply) {
        let freezing_authority = if let Setting::Frozen(authority, true) = setting { Some(authority) } else { None };
        if !self.partitions.is_partitioned() {
            freezing_authority.into_iter().for_each(|authority| self.settings.confirm_freeze(authority, u64::MAX));
            reply.send_value(());
            return self.store_setting(setting);
        }
        let is_direct = self.partition.peers.is_complete();
        let peer_count = if is_direct { self.partitions.count() - 1 } else { 1 };
        let call_id = self.start_ledger_change(Purpose::Setting(freezing_authority), peer_count, reply);
        for peer in (1..=peer_count).map(|partition| self.partitions.get_peer(partition)) {
            match is_direct {
                true => send_required(peer.apply_setting(&setting), &mut call_id.create_reply()),
                false => setting.pass_to(&peer, &mut call_id.create_reply()),
            }
        }
        self.store_setting(setting);
    }

    /// Returns the settings that a reset sends to all partitions again. The caller must pass each to [`Self::change_setting`].
    pub fn take_settings(&mut self) -> Vec<Setting> {
        let is_frozen = |authority| self.revocations.freeze_bits & 1 << authority as u8 != 0;
        let freezes =
            [Authority::Issuer, Authority::Operator].map(|authority| Setting::Frozen(authority, is_frozen(authority)));
        // Version 0.2.0 accepted a right to reply as the policy, which cannot be sent again.
        let policy = self.options.policy.take_if(|policy| policy.has_role(Role::Contract));
        freezes.into_iter().chain(policy.map(Setting::Policy)).collect()
    }

    pub fn apply_direct_setting(&mut self, setting: Setting) {
        self.settings.direct_bits |= setting.get_bit();
        self.store_setting(setting);
    }

    /// Changes this partition and all later ones. The last one answers.
    pub fn pass_setting_on(&mut self, setting: Setting, reply: &mut Reply) {
        match self.partitions.get_next_peer() {
            Some(peer) => setting.pass_to(&peer, reply),
            None => reply.send_value(()),
        }
        if self.settings.direct_bits & setting.get_bit() == 0 {
            self.store_setting(setting);
        }
    }

    fn store_setting(&mut self, setting: Setting) {
        let bit = setting.get_bit();
        match setting {
            Setting::Frozen(_, true) => self.revocations.freeze_bits |= bit,
            Setting::Frozen(authority, false) => {
                self.revocations.freeze_bits &= !bit;
                self.settings.confirmed_freeze_bits &= !bit;
                *self.settings.get_last_unfreeze_id(authority) = self.partition.remote_calls.last_id;
            }
            Setting::Policy(policy) => self.options.policy = Some(policy),
        }
    }
}
