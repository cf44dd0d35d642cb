//! What all shards with purses of a ledger share: its options, its freezes, its policy and its journal's size.
//!
//! The ledger's home has the original, and sends each new version to every [registered](crate::registration) shard directly, so an
//! unavailable shard delays no other. A change is answered when all have confirmed it.

use std::collections::BTreeSet;
use std::sync::Arc;

use kenvat_interface::limits::DEFAULT_POLICY_TIMEOUT_US;
use kenvat_interface::{LedgerOptions, Supply};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::prefetch::{prefetch_line, prefetch_value};
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{LEDGER_SETTINGS, create_key};
use kenvat_protocol::{AccountId, HashMap, ShardId, Status, VatId};
use kenvat_shard_state::{Failure, Host, Refusal};
use serde::{Deserialize, Serialize};

use crate::call::{Call, Method, Setting};
use crate::decoding::check_policy;
use crate::encoding::SupplyEncoding;
use crate::ids::Owner;
use crate::journal::JournalSettings;
use crate::messages::PeerMessage;
use crate::operation::{Operation, convert_error};
use crate::registration::REGISTRATION_BYTES;
use crate::store::NewPurse;
use crate::store::records::{put_record, read_record};

const MAX_CACHED_LEDGER_COUNT: usize = 1 << 16;

/// Each can lift only its own freeze.
#[derive(Clone, Copy)]
pub enum Authority {
    Issuer,
    Operator,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub ledger: VatId,
    pub issuer: AccountId,
    pub name: String,
    #[serde(with = "SupplyEncoding")]
    pub supply: Supply,
    /// The vat of each partition. An ordinary ledger is its own only partition.
    pub partitions: Vec<VatId>,
    pub policy_timeout_us: u64,
    /// Lets the issuer freeze any purse and take from it. It is off by default because holders must then trust the issuer; one that
    /// owes chargebacks or seizures sets it at the creation. See `journal/end-users.md`.
    pub is_seizable: bool,

    /// Counts the changes of the next four fields.
    pub version: u64,
    /// A ledger never gains or loses a policy.
    pub policy: Option<ObjectReference>,
    /// Whether the policy's own calls need no approval, so that `approve` can await them behind its own payment. It is off by
    /// default because it also skips the policy's vetoes of those calls: see `journal/native-ledger.md`.
    pub is_policy_exempt: bool,
    /// For each [`Authority`] that has frozen the ledger, the version since which it has.
    pub freeze_versions: [Option<u64>; 2],
    /// A journal gives statements and the outcomes of past offers. It is off by default because it adds about half to the CPU time
    /// of a swap; an issuer that needs that history calls `enable_journal`. See `journal/ledger-history.md`.
    pub journal: Option<JournalSettings>,

    /// How often the mint has been revoked. Only the home's copy is current, and only a seizable ledger updates the others.
    pub mint_epoch: u64,
    /// Whether the code of 0.1.0 may have given the operator's auditor facet to the issuer.
    pub has_shared_auditor: bool,
}

struct CacheEntry {
    settings: Arc<Settings>,
    has_journal: bool,
}

#[derive(Default)]
pub struct SettingsCache(HashMap<VatId, CacheEntry>);

impl SettingsCache {
    /// Returns whether `ledger` is known to have no journal. It reads only the table, and counts no reference.
    #[inline]
    pub fn lacks_journal(&self, ledger: VatId) -> bool {
        self.0.get(&ledger).is_some_and(|entry| !entry.has_journal)
    }

    #[inline]
    pub fn prefetch_settings(&self, ledger: VatId) {
        if let Some(CacheEntry { settings, .. }) = self.0.get(&ledger) {
            // The reference count precedes the value.
            prefetch_line(Arc::as_ptr(settings).cast::<usize>().wrapping_sub(2));
            prefetch_value(&**settings);
        }
    }
}

impl Settings {
    #[inline]
    pub fn is_fungible(&self) -> bool {
        matches!(self.supply, Supply::Units(_))
    }

    #[inline]
    pub fn has_journal(&self) -> bool {
        self.journal.is_some()
    }

    pub fn partition_count(&self) -> u32 {
        self.partitions.len() as u32
    }

    pub fn describe_new_purse(&self, partition: u32) -> NewPurse {
        let (is_fungible, partition_count) = (self.is_fungible(), self.partition_count());
        NewPurse { ledger: self.ledger, is_fungible, partition, partition_count, is_approved: true }
    }

    #[inline]
    pub fn check_unfrozen(&self) -> Result<(), Refusal> {
        let authority = match self.freeze_versions {
            [None, None] => return Ok(()),
            versions if versions[Authority::Operator as usize].is_some() => "operator",
            _ => "issuer",
        };
        Err(Refusal::new(Status::Forbidden, format!("the {authority} has frozen the ledger's debits")))
    }

    /// Returns whether `call` needs the policy's approval, or the proof that the policy is deleted.
    #[inline]
    pub fn needs_verdict(&self, call: &Call) -> bool {
        self.policy.as_ref().is_some_and(|policy| match call.method {
            Method::Configure(Setting::Policy(_)) => true,
            _ => call.get_policy_operation().is_some() && !(self.is_policy_exempt && call.caller == policy.vat),
        })
    }
}

/// Reads past the cache.
pub fn read_settings(ledger: VatId, host: &mut dyn Host) -> Result<Option<Arc<Settings>>, StateError> {
    read_record(create_key(LEDGER_SETTINGS, ledger.0), host)
}

impl Operation<'_> {
    /// Returns the settings of a ledger for which this shard is registered.
    #[inline]
    pub fn find_settings(&mut self, ledger: VatId) -> Result<Option<Arc<Settings>>, StateError> {
        if let Some(CacheEntry { settings, .. }) = self.service.settings.0.get(&ledger) {
            return Ok(Some(settings.clone()));
        }
        let settings = read_settings(ledger, self.host)?;
        settings.iter().for_each(|settings| self.cache_settings(settings.clone()));
        Ok(settings)
    }

    /// Returns the settings for a call. Every shard with an object of the ledger has them.
    #[inline]
    pub fn load_settings(&mut self, ledger: VatId) -> Result<Arc<Settings>, Failure> {
        let create_failure =
            || Failure::new_refusal(Status::VatDeleted, format!("vat {ledger} is deleted or was never created"));
        self.find_settings(ledger)?.ok_or_else(create_failure)
    }

    /// Returns the settings of a ledger of which this shard is known to have a record.
    #[inline]
    pub fn get_settings(&mut self, ledger: VatId) -> Result<Arc<Settings>, StateError> {
        self.find_settings(ledger)?.ok_or_else(|| StateError(format!("ledger {ledger} has records but no settings")))
    }

    fn cache_settings(&mut self, settings: Arc<Settings>) {
        let cache = &mut self.service.settings.0;
        if cache.len() >= MAX_CACHED_LEDGER_COUNT {
            cache.clear();
        }
        cache.insert(settings.ledger, CacheEntry { has_journal: settings.has_journal(), settings });
    }

    pub fn store_settings(&mut self, settings: Arc<Settings>) {
        put_record(create_key(LEDGER_SETTINGS, settings.ledger.0), &settings, self.host);
        self.cache_settings(settings);
    }

    pub fn create_ledger(
        &mut self,
        ledger: VatId,
        issuer: AccountId,
        options: LedgerOptions<ObjectReference>,
        partitions: Vec<VatId>,
    ) -> Result<(), Failure> {
        options.check_values().map_err(convert_error)?;
        let LedgerOptions { name, supply, policy, policy_timeout_us, is_seizable, .. } = options;
        let policy = policy.map(check_policy).transpose().map_err(convert_error)?;
        Owner::from_account(issuer).check_bytes(REGISTRATION_BYTES, self.host)?;
        self.service.store.create_treasury(ledger, supply, issuer, self.host)?;
        self.store_settings(Arc::new(Settings {
            ledger,
            issuer,
            name,
            supply,
            partitions,
            policy_timeout_us: policy_timeout_us.unwrap_or(DEFAULT_POLICY_TIMEOUT_US),
            is_seizable: is_seizable == Some(true),
            version: 0,
            policy,
            is_policy_exempt: false,
            freeze_versions: [None; 2],
            journal: None,
            mint_epoch: 0,
            has_shared_auditor: false,
        }));
        self.list_shard(ledger, self.shard());
        Ok(self.mark_registered(ledger, issuer)?)
    }

    /// On the home, stores new settings and sends them to all registered shards, including this one. Returns those shards.
    pub fn publish_settings(
        &mut self,
        settings: Settings,
        account: AccountId,
    ) -> Result<BTreeSet<ShardId>, StateError> {
        let (shards, settings) = (self.list_registered_shards(settings.ledger)?, Arc::new(settings));
        self.store_settings(settings.clone());
        for &shard in &shards {
            self.send_peer(shard, account, PeerMessage::Settings(settings.clone()));
        }
        Ok(shards.into_iter().collect())
    }

    /// On the home, stores `settings` with a new epoch of the mint, and returns that epoch. Only the calls of a seizable ledger's
    /// mint can end on another shard.
    pub fn revoke_mint(&mut self, settings: Settings) -> Result<u64, StateError> {
        let settings @ Settings { mint_epoch, issuer, .. } =
            Settings { mint_epoch: settings.mint_epoch + 1, ..settings };
        if settings.is_seizable {
            self.publish_settings(settings, issuer)?;
        } else {
            self.store_settings(settings.into());
        }
        Ok(mint_epoch)
    }

    /// Stores the settings that the home has sent. Its channel has them in the order of their versions.
    pub fn adopt_settings(&mut self, settings: Arc<Settings>, account: AccountId) -> Result<(), StateError> {
        if settings.ledger.shard() != self.shard() {
            // A call of a newer mint may have overtaken these settings.
            let known_epoch = self.find_settings(settings.ledger)?.map_or(0, |settings| settings.mint_epoch);
            self.store_settings(
                Settings { mint_epoch: settings.mint_epoch.max(known_epoch), ..(*settings).clone() }.into(),
            );
        }
        self.adopt_journal_settings(&settings, account)?;
        if settings.check_unfrozen().is_ok() || !self.service.steps.has_ledger_reservation(settings.ledger) {
            self.confirm_settings(&settings, account);
        }
        Ok(())
    }

    /// Confirms a freeze when the last reservation from before it has ended, so that no balance changes by a transfer after the
    /// freeze's answer.
    pub fn confirm_drained_freeze(&mut self, call: &Call) -> Result<(), StateError> {
        if !self.service.steps.has_ledger_reservation(call.ledger) {
            let settings = self.get_settings(call.ledger)?;
            if settings.check_unfrozen().is_err() {
                self.confirm_settings(&settings, call.owner.account);
            }
        }
        Ok(())
    }

    fn confirm_settings(&mut self, settings: &Settings, account: AccountId) {
        self.send_peer(
            settings.ledger.shard(),
            account,
            PeerMessage::SettingsConfirmed(settings.ledger, settings.version),
        );
    }
}
