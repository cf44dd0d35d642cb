//! Tells a ledger's home which shards have purses.
//!
//! A purse is created only on a shard that is *registered* for its ledger. So the home knows where to send the settings and where to
//! look for purses, and every shard with a purse has current settings. Each account pays for that with its first purse there. A
//! registration is never undone.

use std::hash::Hash;
use std::sync::Arc;

use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{LEDGER_ACCOUNTS, LEDGER_SHARDS};
use kenvat_protocol::{AccountId, HashSet, ShardId, VatId};
use kenvat_shard_state::{Failure, is_service_vat};
use serde::{Deserialize, Serialize};

use crate::encoding::EncodedRefusal;
use crate::ids::Owner;
use crate::messages::{Envelope, PeerMessage};
use crate::operation::Operation;
use crate::settings::Settings;
use crate::steps::Wait;

/// What an account is charged on a shard for its registration in one ledger.
pub const REGISTRATION_BYTES: u64 = 512;
const MAX_KNOWN_REGISTRATION_COUNT: usize = 1 << 18;

/// The registrations that have been seen since the service was opened.
#[derive(Default)]
pub struct KnownRegistrations {
    other_shards: HashSet<(VatId, ShardId)>,
    /// The accounts that have paid on this shard.
    accounts: HashSet<(VatId, AccountId)>,
}

fn remember_registration<T: Eq + Hash>(registrations: &mut HashSet<T>, registration: T) {
    if registrations.len() >= MAX_KNOWN_REGISTRATION_COUNT {
        registrations.clear();
    }
    registrations.insert(registration);
}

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

/// Returns whether `message` asks its receiver's service to register, which precedes that shard's first purse of a ledger.
pub fn is_registration_request(message: &Message) -> bool {
    let receiver = message.receiver();
    is_service_vat(message.sender)
        && is_service_vat(receiver)
        && matches!(message.kind, MessageKind::Call { .. })
        && Envelope::decode(message, receiver.shard()).is_ok_and(|envelope| {
            matches!(envelope.message, PeerMessage::Registration(RegistrationMessage::Request { .. }))
        })
}

fn get_account_key(ledger: VatId, account: AccountId) -> StateKey {
    StateKey::new(LEDGER_ACCOUNTS, [ledger.0, account.0, 0])
}

impl Operation<'_> {
    /// Returns whether `shard` is known to be registered for `ledger`, of which this shard has the settings.
    pub fn is_registered(&self, ledger: VatId, shard: ShardId) -> bool {
        shard == self.shard() || self.service.registrations.other_shards.contains(&(ledger, shard))
    }

    fn is_account_registered(&mut self, ledger: VatId, account: AccountId) -> Result<bool, StateError> {
        if self.service.registrations.accounts.contains(&(ledger, account)) {
            return Ok(true);
        }
        let is_stored = self.host.read_value(get_account_key(ledger, account))?.is_some();
        if is_stored {
            remember_registration(&mut self.service.registrations.accounts, (ledger, account));
        }
        Ok(is_stored)
    }

    /// Must precede each new purse or spending facet that `account` requests on this shard.
    pub fn register_account(&mut self, ledger: VatId, account: AccountId) -> Result<(), Failure> {
        if !self.is_account_registered(ledger, account)? {
            Owner::from_account(account).check_bytes(REGISTRATION_BYTES, self.host)?;
            self.store_account_registration(ledger, account)?;
        }
        Ok(())
    }

    /// Wakes or fails the steps with the [`Wait::Registration`] of these arguments, once `shard` has answered.
    pub fn request_registration(&mut self, ledger: VatId, account: AccountId, shard: ShardId) {
        self.send_peer(shard, account, PeerMessage::Registration(RegistrationMessage::Request { ledger }));
    }

    /// Repeats up to `limit` of this shard's registrations for `ledger`, which its home may have lost.
    pub fn repeat_registrations(&mut self, ledger: VatId, limit: usize) -> Result<(), StateError> {
        for (key, _) in self.host.scan_values(StateKey::get_prefix_range(LEDGER_ACCOUNTS, &[ledger.0]), limit)? {
            let message = RegistrationMessage::Register { ledger, requester: None };
            self.send_peer(ledger.shard(), AccountId(key.parts[1]), PeerMessage::Registration(message));
        }
        Ok(())
    }

    /// Like [`Self::register_account`], for a purse that no quota may refuse.
    pub fn mark_registered(&mut self, ledger: VatId, account: AccountId) -> Result<(), StateError> {
        if self.is_account_registered(ledger, account)? {
            Ok(())
        } else {
            self.store_account_registration(ledger, account)
        }
    }

    fn store_account_registration(&mut self, ledger: VatId, account: AccountId) -> Result<(), StateError> {
        remember_registration(&mut self.service.registrations.accounts, (ledger, account));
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
            RegistrationMessage::Request { ledger } if self.find_settings(ledger)?.is_some() => {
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
                let Some(requester) = requester else {
                    // Only a repetition has no requester, so the home has lost a ledger that it once had.
                    return failure.map_or(Ok(()), |_| self.freeze_lost_ledger(ledger));
                };
                (requester, RegistrationMessage::Result { ledger, failure })
            }
            RegistrationMessage::Result { ledger, failure: Some(failure) } => {
                return self.fail_waiters(Wait::Registration(ledger, account, origin), &failure.to_refusal());
            }
            RegistrationMessage::Result { ledger, failure: None } => {
                remember_registration(&mut self.service.registrations.other_shards, (ledger, origin));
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
