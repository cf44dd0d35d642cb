//! The methods whose arguments or effects depend on partitions. Each takes the place of the method with its name in
//! `kenvat::rights`.

use kenvat::rights::{AccountUsage, Audit, AuditorRef, HoldInfo, OfferInfo, PurseId, PurseRef};
use kenvat::system::{create_direct_reference, get_sender_account};
use kenvat::{Page, Reply, Result};

use super::PartitionPeer;
use crate::LedgerState;
use crate::operations::Operation;
use crate::protocol::OPERATOR_OBJECT;
use crate::purse_table::{create_list_start, is_list_start};

/// The optional last argument of `create_purse`. An ordinary ledger accepts it too.
#[kenvat::interface]
pub trait PartitionChoice {
    fn create_purse(&mut self, partition: Option<u32>, reply: &mut Reply<PurseRef>) -> Result;
}

#[kenvat::interface]
pub trait PartitionedLedger {
    fn audit(&mut self, run: Option<u64>, reply: &mut Reply<Audit>);
}

#[kenvat::interface]
pub trait PartitionedAuditor {
    fn list_holds(&self, purse_id: PurseId, cursor: Option<u64>, reply: &mut Reply<Page<HoldInfo>>) -> Result;
    fn inspect_offer(&self, purse_id: PurseId, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result;
    fn get_usage(&self, account: u64, reply: &mut Reply<AccountUsage>);
}

impl PartitionChoice for LedgerState {
    fn create_purse(&mut self, partition: Option<u32>, reply: &mut Reply<PurseRef>) -> Result {
        self.submit_operation(match self.partitions.choose_remote_partition(partition)? {
            Some(partition) => Operation::CreateRemotePurse(partition, reply.take()),
            None => Operation::CreatePurse(reply.take()),
        });
        Ok(())
    }
}

impl PartitionedLedger for LedgerState {
    fn audit(&mut self, run: Option<u64>, reply: &mut Reply<Audit>) {
        self.advance_partitioned_audit(run, reply);
    }
}

impl LedgerState {
    fn find_remote_auditor(&self, purse: PurseId) -> Option<AuditorRef> {
        Some(self.get_partition_auditor(self.partitions.find_remote_partition(purse)?))
    }

    pub fn get_partition_auditor(&self, partition: u32) -> AuditorRef {
        AuditorRef(create_direct_reference(self.partitions.get_vat(partition), OPERATOR_OBJECT))
    }

    /// Answers with a page of the calling account's purses. The pages go through the partitions in order.
    pub fn send_purse_page(&self, cursor: Option<u64>, reply: &mut Reply<Page<PurseRef>>) -> Result {
        if let Some(partition) = cursor.and_then(|cursor| self.partitions.find_remote_partition(cursor)) {
            return self.partitions.get_peer(partition).recover_purses(cursor).admit_once().forward(reply);
        }
        let mut page = self.create_purse_page(get_sender_account(), cursor.filter(|&cursor| !is_list_start(cursor)))?;
        let next_partition = self.partitions.own_index() + 1;
        if page.next.is_none() && next_partition < self.partitions.count() {
            page.next = Some(create_list_start(next_partition));
            if page.entries.is_empty() {
                return self.send_purse_page(page.next, reply);
            }
        }
        reply.send_value(page);
        Ok(())
    }
}

impl PartitionedAuditor for LedgerState {
    fn list_holds(&self, purse_id: PurseId, cursor: Option<u64>, reply: &mut Reply<Page<HoldInfo>>) -> Result {
        match self.find_remote_auditor(purse_id) {
            Some(auditor) => auditor.list_holds(purse_id, cursor).forward(reply),
            None => kenvat::rights::Auditor::list_holds(self, purse_id, cursor).map(|page| reply.send_value(page)),
        }
    }

    fn inspect_offer(&self, purse_id: PurseId, offer_key: u64, reply: &mut Reply<Option<OfferInfo>>) -> Result {
        match self.find_remote_auditor(purse_id) {
            Some(auditor) => auditor.inspect_offer(purse_id, offer_key).forward(reply),
            None => kenvat::rights::Auditor::inspect_offer(self, purse_id, offer_key, reply),
        }
    }

    fn get_usage(&self, account: u64, reply: &mut Reply<AccountUsage>) {
        self.sum_usage(account, AccountUsage::default(), reply);
    }
}
