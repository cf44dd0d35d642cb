//! The facets of the whole ledger: the issuer's, the public one and the auditor's.

use alloc::rc::Rc;
use alloc::string::String;

use kenvat::rights::limits::{MAX_METADATA_BYTES, METADATA_CAPACITY_BYTES};
use kenvat::rights::{
    AccountUsage, Amount, Audit, Auditor, AuditorRef, HoldInfo, JournalPage, Ledger, LedgerInfo, LedgerOptions,
    LedgerRef, Mint, OfferInfo, PolicyRef, PurseId, PurseInfo, PurseRef,
};
use kenvat::{IdMap, Page, Reference, Reply, Result, ensure};

use crate::facets::{Access, Facet, create_public_reference, get_source_object};
use crate::operations::{Operation, Transfer};
use crate::partitions::{DepositRequest, PartitionChoice, Purpose};
use crate::revocation::Authority;
use crate::settings::Setting;
use crate::{LedgerState, TREASURY, check_text_size};

/// The memory of an entry besides its text.
const METADATA_ENTRY_BYTES: usize = 40;

/// The text that each item was issued with. It outlives the item's redemption. The items of one call share it, so
/// the call's work is linear in its size.
#[derive(Default)]
pub struct MetadataTable {
    pub text_by_item: IdMap<Rc<str>>,
    total_bytes: usize,
}

impl MetadataTable {
    pub fn check_insertion(&self, items: &[u64], text: &str) -> Result {
        check_text_size("metadata", Some(text), MAX_METADATA_BYTES)?;
        ensure!(!items.is_empty(), InvalidArgument, "`metadata` needs an amount with at least one item");
        let (mut new_count, mut equal_text) = (0, None);
        for &item in items {
            match self.text_by_item.get(item) {
                Some(existing_text) if equal_text.is_some_and(|equal_text| Rc::ptr_eq(equal_text, existing_text)) => {}
                Some(existing_text) => {
                    ensure!(**existing_text == *text, InvalidArgument, "item {item} already has different metadata");
                    equal_text = Some(existing_text);
                }
                None => new_count += 1,
            }
        }
        let total_bytes = self.total_bytes + new_count * (METADATA_ENTRY_BYTES + text.len());
        let limit = METADATA_CAPACITY_BYTES as usize;
        ensure!(total_bytes <= limit, LimitExceeded, "the ledger's metadata would exceed {limit} bytes");
        Ok(())
    }

    pub fn insert_text(&mut self, items: &[u64], text: &str) {
        let text = Rc::<str>::from(text);
        for &item in items {
            self.text_by_item.get_or_insert_with(item, || {
                self.total_bytes += METADATA_ENTRY_BYTES + text.len();
                text.clone()
            });
        }
    }
}

impl LedgerState {
    pub fn get_policy_vat(&self) -> Option<u64> {
        self.options.policy.as_ref().map(|policy| policy.get_vat())
    }

    pub fn get_account_usage(&self, account: u64) -> AccountUsage {
        let usage = self.budget.get_usage(account);
        AccountUsage {
            offer_weight: usage.get_offer_weight(),
            purse_count: usage.get_purse_count(),
            key_weight: Some(usage.get_key_weight()).filter(|&weight| weight > 0),
        }
    }

    /// Checks the arguments of `issue`.
    pub fn create_issue(&self, destination: &PurseRef, amount: Amount, metadata: Option<&str>) -> Result<Transfer> {
        self.check_treasury_revocation()?;
        let source = Access { purse: TREASURY, spending_facet: None };
        let transfer = Transfer::new(source, self.resolve_destination(destination)?, amount, None);
        metadata.map(|text| self.metadata.check_insertion(transfer.amount.items(), text)).transpose()?;
        Ok(transfer)
    }

    /// Issues to a purse of this partition.
    pub fn execute_issue(&mut self, transfer: &Transfer, metadata: Option<&str>) -> Result {
        self.execute_local_transfer(transfer)?;
        if let Some(text) = metadata {
            self.metadata.insert_text(transfer.amount.items(), text);
        }
        Ok(())
    }

    fn check_purse_id(&self, purse_id: PurseId) -> Result<PurseId> {
        ensure!(self.purses.contains_purse(purse_id), InvalidArgument, "purse_id {purse_id} is unknown or closed");
        Ok(purse_id)
    }
}

#[kenvat::facet]
impl Mint for LedgerState {
    fn get_ledger(&self) -> LedgerRef {
        create_public_reference()
    }

    fn get_treasury(&self) -> PurseRef {
        self.create_facet(Facet::Full, TREASURY)
    }

    fn get_auditor(&self) -> AuditorRef {
        AuditorRef(Reference::from_own_object(self.revocations.get_auditor_object()))
    }

    fn issue(&mut self, destination: PurseRef, amount: Amount, metadata: Option<&str>) -> Result {
        let transfer = self.create_issue(&destination, amount, metadata)?;
        self.execute_issue(&transfer, metadata)
    }

    fn redeem(&mut self, source: PurseRef, amount: Amount, reply: &mut Reply) -> Result {
        self.check_treasury_revocation()?;
        let (source_object, destination) =
            (get_source_object(&source)?, (TREASURY, self.revocations.get_epoch(TREASURY)));
        if self.find_remote_source(source_object).is_some() {
            let (destination, destination_epoch) = destination;
            let request = DepositRequest {
                source_object,
                destination,
                destination_epoch,
                amount,
                needs_approval: false,
                memo: None,
                is_delegated: None,
                call_id: None,
            };
            return self.submit_deposit(request, reply);
        }
        let transfer = Transfer::new(self.resolve_source(source_object)?, destination, amount, None);
        self.submit_operation(Operation::Redeem(transfer, reply.take()));
        Ok(())
    }

    fn set_frozen(&mut self, is_frozen: bool, reply: &mut Reply) {
        self.change_setting(Setting::Frozen(Authority::Issuer, is_frozen), reply);
    }

    fn enable_journal(&mut self, entry_count: u64, max_age_us: Option<u64>, reply: &mut Reply) -> Result {
        let issuer = self.purses.get_owner(TREASURY);
        if !self.partitions.is_partitioned() {
            return self.start_journal(issuer, entry_count, max_age_us, reply);
        }
        if self.partition.peers.is_complete() {
            return self.broadcast_journal(issuer, entry_count, max_age_us, reply);
        }
        let mut own_reply = self.start_ledger_change(Purpose::Setting(None), 1, reply).create_reply();
        let result = self.start_journal(issuer, entry_count, max_age_us, &mut own_reply);
        own_reply.send_if_error(result);
        Ok(())
    }

    fn replace_policy(&mut self, policy: PolicyRef, reply: &mut Reply) -> Result {
        self.request_replacement(policy, reply)
    }
}

#[kenvat::facet]
impl Ledger for LedgerState {
    fn get_info(&self) -> LedgerInfo {
        let LedgerOptions { ref name, supply, partition_count, .. } = self.options;
        let partition_count = partition_count.filter(|&count| count > 1);
        let is_frozen = (self.settings.confirmed_freeze_bits != 0).then_some(true);
        LedgerInfo { name: name.clone(), supply, policy: self.get_policy_vat(), partition_count, is_frozen }
    }

    fn create_purse(&mut self, reply: &mut Reply<PurseRef>) {
        let result = PartitionChoice::create_purse(self, None, reply);
        reply.send_if_error(result);
    }

    fn get_item_metadata(&self, item: u64) -> Option<String> {
        self.metadata.text_by_item.get(item).map(|text| String::from(&**text))
    }

    fn audit(&mut self, run: Option<u64>) -> Audit {
        self.advance_audit(run)
    }
}

#[kenvat::facet]
impl Auditor for LedgerState {
    fn get_info(&self) -> LedgerInfo {
        Ledger::get_info(self)
    }

    fn audit(&mut self, run: Option<u64>) -> Audit {
        self.advance_audit(run)
    }

    fn list_holds(&self, purse_id: PurseId, cursor: Option<u64>) -> Result<Page<HoldInfo>> {
        Ok(self.create_hold_page(self.check_purse_id(purse_id)?, cursor))
    }

    fn inspect_offer(&self, purse_id: PurseId, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result {
        self.describe_offer(self.check_purse_id(purse_id)?, offer_key, reply)
    }

    fn get_usage(&self, account: u64) -> AccountUsage {
        self.get_account_usage(account)
    }

    fn list_purses(&self, partition: u32, cursor: Option<u64>, reply: &mut Reply<Page<PurseInfo>>) -> Result {
        if self.partitions.choose_remote_partition(Some(partition))?.is_some() {
            return self.get_partition_auditor(partition).list_purses(partition, cursor).forward(reply);
        }
        let Page { entries, next } = self.purses.create_id_page(cursor.unwrap_or(0));
        let is_purse =
            |&purse: &PurseId| self.purses.contains_purse(purse) && !self.spending_limits.contains_key(purse);
        let describe_purse =
            |purse| PurseInfo { purse, account: self.purses.get_owner(purse), balance: self.get_unit_balance(purse) };
        reply.send_value(Page { entries: entries.into_iter().filter(is_purse).map(describe_purse).collect(), next });
        Ok(())
    }

    fn read_journal(&self, partition: u32, cursor: Option<u64>, reply: &mut Reply<JournalPage>) -> Result {
        if self.partitions.choose_remote_partition(Some(partition))?.is_some() {
            return self.get_partition_auditor(partition).read_journal(partition, cursor).forward(reply);
        }
        self.journal.send_journal_page(cursor, reply)
    }
}
