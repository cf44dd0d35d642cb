//! The facets of the whole ledger: the issuer's, the public one and the auditor's.

use alloc::string::String;

use kenvat::rights::limits::{MAX_METADATA_BYTES, METADATA_CAPACITY_BYTES};
use kenvat::rights::{
    AccountUsage, Amount, Audit, Auditor, AuditorRef, HoldInfo, Ledger, LedgerInfo, LedgerRef, Mint, OfferInfo,
    PurseId, PurseRef,
};
use kenvat::{IdMap, Page, Reference, Reply, Result, ensure};
use system_common::protocol::OPERATOR_OBJECT;

use crate::facets::{Access, Facet, create_public_reference};
use crate::operations::{Operation, Transfer};
use crate::{LedgerState, TREASURY, check_text_size};

/// The memory of an entry besides its text.
const METADATA_ENTRY_BYTES: usize = 40;

/// The text that each item was issued with. It outlives the item's redemption.
#[derive(Default)]
pub struct MetadataTable {
    pub text_by_item: IdMap<String>,
    total_bytes: usize,
}

impl MetadataTable {
    fn check_insertion(&self, items: &[u64], text: &str) -> Result {
        check_text_size("metadata", Some(text), MAX_METADATA_BYTES)?;
        ensure!(!items.is_empty(), InvalidArgument, "`metadata` needs an amount with at least one item");
        for &item in items {
            let is_unchanged = self.text_by_item.get(item).is_none_or(|existing_text| existing_text == text);
            ensure!(is_unchanged, InvalidArgument, "item {item} already has different metadata");
        }
        let total_bytes = self.total_bytes + items.len() * (METADATA_ENTRY_BYTES + text.len());
        let limit = METADATA_CAPACITY_BYTES as usize;
        ensure!(total_bytes <= limit, LimitExceeded, "the ledger's metadata would exceed {limit} bytes");
        Ok(())
    }

    pub fn insert_text(&mut self, item: u64, text: &str) {
        self.text_by_item.get_or_insert_with(item, || {
            self.total_bytes += METADATA_ENTRY_BYTES + text.len();
            text.into()
        });
    }
}

impl LedgerState {
    pub fn get_policy_vat(&self) -> Option<u64> {
        self.options.policy.as_ref().map(|policy| policy.get_vat())
    }

    fn check_purse_id(&self, purse_id: PurseId) -> Result<PurseId> {
        ensure!(self.purses.contains_purse(purse_id), InvalidArgument, "purse_id {purse_id} is unknown or closed");
        Ok(purse_id)
    }
}

#[kenvat::object]
impl Mint for LedgerState {
    fn get_ledger(&self) -> LedgerRef {
        create_public_reference()
    }

    fn get_treasury(&self) -> PurseRef {
        Facet::Full.create_reference(TREASURY)
    }

    fn get_auditor(&self) -> AuditorRef {
        AuditorRef(Reference::from_own_object(OPERATOR_OBJECT))
    }

    fn issue(&mut self, destination: PurseRef, amount: Amount, metadata: Option<&str>) -> Result {
        let source = Access { purse: TREASURY, spending_facet: None };
        let transfer = Transfer { source, destination: self.resolve_destination(&destination)?, amount, memo: None };
        let items = transfer.amount.items();
        metadata.map(|text| self.metadata.check_insertion(items, text)).transpose()?;
        self.execute_transfer(&transfer)?;
        if let Some(text) = metadata {
            items.iter().for_each(|&item| self.metadata.insert_text(item, text));
        }
        Ok(())
    }

    fn redeem(&mut self, source: PurseRef, amount: Amount, reply: &mut Reply) -> Result {
        let transfer = Transfer { source: self.resolve_source(&source)?, destination: TREASURY, amount, memo: None };
        self.submit_operation(Operation::Redeem(transfer, reply.take()));
        Ok(())
    }
}

#[kenvat::facet]
impl Ledger for LedgerState {
    fn get_info(&self) -> LedgerInfo {
        LedgerInfo { name: self.options.name.clone(), supply: self.options.supply, policy: self.get_policy_vat() }
    }

    fn create_purse(&mut self, reply: &mut Reply<PurseRef>) {
        self.submit_operation(Operation::CreatePurse(reply.take()));
    }

    fn get_item_metadata(&self, item: u64) -> Option<String> {
        self.metadata.text_by_item.get(item).cloned()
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
        let (offer_weight, purse_count) =
            (self.offer_budget.get_usage(account), self.purses.budget().get_usage(account));
        AccountUsage { offer_weight, purse_count }
    }
}
