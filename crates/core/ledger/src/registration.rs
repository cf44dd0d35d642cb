//! Tells a ledger's home which shards have purses.
//!
//! A purse is created only on a shard that is *registered* for its ledger and account. So the home knows where to send the settings
//! and where to look for purses, and every shard with a purse has current settings. A registration is never undone.

use std::sync::Arc;

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_ACCOUNTS, LEDGER_SHARDS};
use kenvat_protocol::{AccountId, HashSet, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::encoding::EncodedRefusal;
use crate::ids::Owner;
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::steps::Wait;

/// What an account is charged on a shard for its registration in one ledger.
pub const REGISTRATION_BYTES: u64 = 512;
const MAX_KNOWN_REGISTRATION_COUNT: usize = 1 << 18;

/// The registrations of this and of other shards that have been seen since the service was opened.
#[derive(Default)]
pub struct KnownRegistrations(HashSet<(VatId, AccountId, ShardId)>);

/// The account is that of the message. `requester` is the shard whose steps wait.
#[derive(Debug, Serialize, Deserialize)]
pub enum RegistrationMessage {
    /// From the requester to the shard of the new purse.
    Request { ledger: VatId },
    /// From that shard to the ledger's home.
    Register { ledger: VatId, requester: Option<ShardId> },
    /// The home's answer.
    Registered { settings: Result<Arc<Settings>, (VatId, EncodedRefusal)>, requester: Option<ShardId> },
    /// The answer to [`Self::Request`].
    Result { ledger: VatId, failure: Option<EncodedRefusal> },
}

fn get_account_key(ledger: VatId, account: AccountId) -> StateKey {
    StateKey::new(LEDGER_ACCOUNTS, [ledger.0, account.0, 0])
}

impl Operation<'_> {
    /// Returns whether `shard` is known to be registered for `ledger` and `account`.
    pub fn is_registered(&mut self, ledger: VatId, account: AccountId, shard: ShardId) -> Result<bool, StateError> {
        if self.service.registrations.0.contains(&(ledger, account, shard)) {
            return Ok(true);
        }
        let is_stored = shard == self.shard() && self.host.read_value(get_account_key(ledger, account))?.is_some();
        if is_stored {
            self.remember_registration(ledger, account, shard);
        }
        Ok(is_stored)
    }

    fn remember_registration(&mut self, ledger: VatId, account: AccountId, shard: ShardId) {
        let registrations = &mut self.service.registrations.0;
        if registrations.len() >= MAX_KNOWN_REGISTRATION_COUNT {
            registrations.clear();
        }
        registrations.insert((ledger, account, shard));
    }

    /// Wakes or fails the steps with the [`Wait::Registration`] of these arguments, once `shard` has answered.
    pub fn request_registration(&mut self, ledger: VatId, account: AccountId, shard: ShardId) {
        self.send_peer(shard, account, PeerMessage::Registration(RegistrationMessage::Request { ledger }));
    }

    /// Registers this shard for a purse that a payout has created, and that cannot wait. The shard already has the settings.
    pub fn register_payee(&mut self, ledger: VatId, account: AccountId) -> Result<(), StateError> {
        if !self.is_registered(ledger, account, self.shard())? {
            let message = RegistrationMessage::Register { ledger, requester: None };
            self.send_peer(ledger.shard(), account, PeerMessage::Registration(message));
        }
        Ok(())
    }

    /// Repeats this shard's registrations for `ledger`, which its home may have lost.
    pub fn repeat_registrations(&mut self, ledger: VatId) -> Result<(), StateError> {
        for (key, _) in self.host.scan_values(StateKey::get_prefix_range(LEDGER_ACCOUNTS, &[ledger.0]), usize::MAX)? {
            let message = RegistrationMessage::Register { ledger, requester: None };
            self.send_peer(ledger.shard(), AccountId(key.parts[1]), PeerMessage::Registration(message));
        }
        Ok(())
    }

    /// Records that the home of `ledger` has answered the registration of `account` on this shard.
    pub fn mark_registered(&mut self, ledger: VatId, account: AccountId) -> Result<(), StateError> {
        if self.is_registered(ledger, account, self.shard())? {
            return Ok(());
        }
        self.host.put_value(get_account_key(ledger, account), Default::default());
        Owner::from_account(account).charge_bytes(REGISTRATION_BYTES.cast_signed(), self.host)
    }

    /// On the home, lists `shard` among those that get the settings, and may have purses.
    pub fn list_shard(&mut self, ledger: VatId, shard: ShardId) {
        self.host.put_value(StateKey::new(LEDGER_SHARDS, [ledger.0, 0, shard.0.into()]), Default::default());
    }

    /// On the home, returns the shards that have the settings of `ledger`, in ascending order.
    pub fn list_registered_shards(&mut self, ledger: VatId) -> Result<Vec<ShardId>, StateError> {
        let entries = self.host.scan_values(StateKey::get_prefix_range(LEDGER_SHARDS, &[ledger.0, 0]), usize::MAX)?;
        Ok(entries.into_iter().map(|(key, _)| ShardId(key.parts[2] as u32)).collect())
    }

    pub fn handle_registration_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        message: RegistrationMessage,
    ) -> Result<(), StateError> {
        let (shard, message) = match message {
            RegistrationMessage::Request { ledger } if self.is_registered(ledger, account, self.shard())? => {
                (origin, RegistrationMessage::Result { ledger, failure: None })
            }
            RegistrationMessage::Request { ledger } => {
                match Owner::from_account(account).check_bytes(REGISTRATION_BYTES, self.host) {
                    Ok(()) => (ledger.shard(), RegistrationMessage::Register { ledger, requester: Some(origin) }),
                    Err(failure) => {
                        (origin, RegistrationMessage::Result { ledger, failure: Some(failure.into_refusal()?.into()) })
                    }
                }
            }
            RegistrationMessage::Register { ledger, requester } => {
                let settings = match self.load_settings(ledger) {
                    Ok(settings) => Ok(settings),
                    Err(failure) => Err((ledger, failure.into_refusal()?.into())),
                };
                if settings.is_ok() {
                    self.list_shard(ledger, origin);
                }
                (origin, RegistrationMessage::Registered { settings, requester })
            }
            RegistrationMessage::Registered { settings, requester } => {
                let (ledger, failure) = match settings {
                    Ok(settings) => (self.record_registration(settings, account)?, None),
                    Err((ledger, failure)) => (ledger, Some(failure)),
                };
                let Some(requester) = requester else { return Ok(()) };
                (requester, RegistrationMessage::Result { ledger, failure })
            }
            RegistrationMessage::Result { ledger, failure: Some(failure) } => {
                return self.fail_waiters(Wait::Registration(ledger, account, origin), &failure.to_refusal());
            }
            RegistrationMessage::Result { ledger, failure: None } => {
                self.remember_registration(ledger, account, origin);
                self.service.steps.end_wait(Wait::Registration(ledger, account, origin));
                return Ok(());
            }
        };
        self.send_peer(shard, account, PeerMessage::Registration(message));
        Ok(())
    }

    /// Returns the ledger of `settings`, which are the latest that the home has sent to this shard.
    fn record_registration(&mut self, settings: Arc<Settings>, account: AccountId) -> Result<VatId, StateError> {
        let ledger = settings.ledger;
        if ledger.shard() != self.shard() {
            self.store_settings(settings);
        }
        self.mark_registered(ledger, account).map(|()| ledger)
    }
}
