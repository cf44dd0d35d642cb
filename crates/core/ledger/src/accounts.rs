//! What the kernel does with all purses of one account on this shard: it lists them, or gives them to the account's heir.
//!
//! A purse changes its account instead of its balance. So no unit moves, no policy or freeze can stop a deletion, and the payouts
//! and refunds of open offers still arrive.

use kenvat_interface::{AccountPurse, PurseId};
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{Failure, Host};

use crate::LedgerService;
use crate::call::Call;
use crate::ids::{Owner, PurseKey, TREASURY};
use crate::messages::Revocation;
use crate::operation::Operation;
use crate::settings::Settings;
use crate::store::OwnedPurse;

/// A ledger and a purse id, by which the purses of an account are ordered.
pub type PursePosition = (VatId, PurseId);

impl LedgerService {
    /// Describes the purses among the next `limit` purses and spending facets of `account`, and returns the position of the next.
    pub fn list_account_purses(
        &mut self,
        (account, first): (AccountId, PursePosition),
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(Vec<AccountPurse>, Option<PursePosition>), StateError> {
        let (mut operation, mut entries) = (Operation::new(self, host), Vec::new());
        let (purses, next) = operation.service.store.list_all_account_purses(account, first, limit, operation.host)?;
        for &OwnedPurse { key, .. } in &purses {
            if let Some(purse) = operation.service.store.find_purse(key, operation.host)? {
                let (ledger, ledger_name) = (key.ledger().0, operation.get_settings(key.ledger())?.name.clone());
                let (balance, is_frozen) = (purse.unit_balance, purse.is_frozen.then_some(true));
                entries.push(AccountPurse { ledger, ledger_name, purse: key.id, balance, is_frozen });
            }
        }
        Ok((entries, next))
    }

    /// Closes the spending facets and the unused purses among the next `limit` of the deleted `account`, and gives the others to
    /// its heir. Returns the position of the next. After a refusal, the earlier purses stay swept.
    pub fn sweep_account_purses(
        &mut self,
        (account, first): (AccountId, PursePosition),
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Option<PursePosition>, Failure> {
        let mut operation = Operation::new(self, host);
        let heir = operation.host.resolve_heir(account)?;
        let (purses, next) = operation.service.store.list_all_account_purses(account, first, limit, operation.host)?;
        let old_bytes = operation.host.get_usage(heir)?.ledger_bytes;
        let result = operation.sweep_purses((account, heir), &purses, limit);
        record_inherited_bytes(heir, old_bytes, operation.host)?;
        operation.finish()?;
        result.map(|unfinished| unfinished.or(next))
    }

    /// Gives the journal of the partition `vat` to the heir of its `issuer`, if that is deleted. Returns the issuer or the heir.
    ///
    /// Version 0.4.0 would count the journal towards the heir's quota, so it stays until a deletion with format version 5.
    pub fn inherit_journal(
        &mut self,
        vat: VatId,
        issuer: AccountId,
        host: &mut dyn Host,
    ) -> Result<AccountId, StateError> {
        let heir = if host.get_format_version() >= FORMAT_VERSION_5 { host.resolve_heir(issuer)? } else { issuer };
        if heir != issuer {
            let old_bytes = host.get_usage(heir)?.ledger_bytes;
            self.journals.reassign_journal(vat, heir, host)?;
            record_inherited_bytes(heir, old_bytes, host)?;
        }
        Ok(heir)
    }
}

/// Exempts the growth of the `ledger_bytes` of `heir` beyond `old_bytes` from its quota, so that a deletion cannot stop its calls.
fn record_inherited_bytes(heir: AccountId, old_bytes: u64, host: &mut dyn Host) -> Result<(), StateError> {
    let added_bytes = host.get_usage(heir)?.ledger_bytes.saturating_sub(old_bytes);
    if added_bytes > 0 {
        let inherited_bytes = &mut host.modify_usage(heir)?.disk.inherited_ledger_bytes;
        *inherited_bytes = inherited_bytes.saturating_add(added_bytes);
    }
    Ok(())
}

impl Operation<'_> {
    /// Fails if the operator has disabled the caller's account, or `purse_account`.
    #[inline]
    pub fn check_accounts_enabled(&mut self, call: &Call, purse_account: AccountId) -> Result<(), Failure> {
        let caller = call.owner.account;
        self.host.get_account_status(caller)?.check_enabled(caller)?;
        if purse_account != caller {
            self.host.get_account_status(purse_account)?.check_enabled(purse_account)?;
        }
        Ok(())
    }

    /// Returns the position at which the sweep must continue, if it has stopped at a treasury to measure `limit` records of metadata.
    fn sweep_purses(
        &mut self,
        (account, heir): (AccountId, AccountId),
        purses: &[OwnedPurse],
        limit: usize,
    ) -> Result<Option<PursePosition>, Failure> {
        for purse in purses {
            let ledger = purse.key.ledger();
            if purse.key.id != TREASURY || self.get_settings(ledger)?.is_fungible() {
                self.sweep_purse(purse, heir)?;
                continue;
            }
            let Some(size_bytes) = self.service.store.measure_metadata((ledger, account), limit, self.host)? else {
                return Ok(Some((ledger, TREASURY)));
            };
            self.sweep_purse(purse, heir)?;
            Owner::from(account).charge_bytes(-size_bytes.cast_signed(), self.host)?;
            Owner::from(heir).charge_bytes(size_bytes.cast_signed(), self.host)?;
            if size_bytes > 0 {
                return Ok(Some((ledger, TREASURY + 1)));
            }
        }
        Ok(None)
    }

    fn sweep_purse(&mut self, &OwnedPurse { key, facet_of, .. }: &OwnedPurse, heir: AccountId) -> Result<(), Failure> {
        self.service.steps.wake_source(key);
        if facet_of.is_some() {
            return self.service.store.close_spending_facet(key, self.host);
        }
        if !self.service.steps.has_reservation(key) {
            match self.service.store.close_purse(key, self.host) {
                Err(Failure::Refused(_)) => {}
                result => return result,
            }
        }
        self.inherit_purse(key, heir)
    }

    /// The old references are revoked, or their holders could spend the heir's purse. A treasury takes its mint along.
    fn inherit_purse(&mut self, purse: PurseKey, heir: AccountId) -> Result<(), Failure> {
        let epoch = self.service.store.revoke_purse(purse, self.host)?;
        self.mark_registered(purse.ledger(), heir)?;
        self.service.store.reassign_purse(purse, heir, self.host)?;
        let settings = self.get_settings(purse.ledger())?;
        let mint_epoch = match purse.id {
            TREASURY => self.revoke_mint(Settings { issuer: heir, ..(*settings).clone() })?,
            _ => settings.mint_epoch,
        };
        // The other shards refuse debits when the issuer has no space for the journal.
        if purse.id == TREASURY && settings.has_journal() {
            let settings = (*self.get_settings(purse.ledger())?).clone();
            self.publish_settings(settings, heir)?;
        }
        let revocation = Revocation { purse, epoch, mint_epoch };
        Ok(self.end_revoked_calls(revocation, (heir, self.shard()))?)
    }
}
