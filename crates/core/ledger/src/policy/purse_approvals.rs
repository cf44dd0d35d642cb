//! Asks a policy about the new purses of diverted payouts, to which no reference resolves until it has approved them.
//!
//! The requests are in memory, so they have the bounds of [waiting calls](crate::call_limits). A payout cannot be refused: beyond
//! the bounds its purse stays unapproved, as after a timeout, and `recover_purses` asks again.

use kenvat_interface::{Operation as PolicyOperation, PolicyRequest};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::LEDGER_PURSE_APPROVALS;
use kenvat_protocol::{AccountId, HashMap, HashSet, VatId};
use kenvat_shard_state::outgoing;
use serde::{Deserialize, Serialize};

use super::{APPROVE_METHOD, Requester};
use crate::call_limits::{BYTES_PER_WEIGHT, get_weight_limit};
use crate::encoding::implement_slot_record;
use crate::ids::PurseKey;
use crate::lanes::Slot;
use crate::operation::Operation;
use crate::receipts::PaidOffer;
use crate::settings::Settings;
use crate::store::records::{find_first_key, get_range_from};
use crate::store::slots::{SlotRecord, SlotTable, create_slot_key};

/// Bounds the [load](SlotTable::get_load) of all accounts' requests, and what a new leader reads.
const MAX_LOAD: u32 = 1 << 18;
/// The unread records that one step ends.
const STEP_RECORD_COUNT: usize = 2048;

#[derive(Serialize, Deserialize)]
struct PurseApproval {
    call_id: u64,
    deadline_us: u64,
    purse: PurseKey,
    /// The offer whose receipt waits for the verdict.
    offer: Option<PaidOffer>,
    /// The account for which it counts. An earlier leader's requests count only for the shard.
    #[serde(skip)]
    account: Option<AccountId>,
}

implement_slot_record!(PurseApproval, |approval| 128
    + approval.offer.as_ref().map_or(0, |offer| size_of_val(offer.amount.items())));

impl PurseApproval {
    fn get_weight(&self) -> u64 {
        self.estimate_bytes().div_ceil(BYTES_PER_WEIGHT) as u64
    }
}

pub struct PurseApprovals {
    records: SlotTable<PurseApproval>,
    awaited_purses: HashSet<PurseKey>,
    /// No entry is 0.
    weights: HashMap<AccountId, u64>,
    /// From here on, the table may have records that are not in `records`. Version 0.4.0 had no bounds.
    unread_key: Option<StateKey>,
}

impl PurseApprovals {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let (records, unread_index) = SlotTable::<PurseApproval>::open_first(LEDGER_PURSE_APPROVALS, MAX_LOAD, state)?;
        Ok(Self {
            awaited_purses: records.iter().map(|(_, approval)| approval.purse).collect(),
            records,
            weights: HashMap::default(),
            unread_key: find_first_key(
                get_range_from(create_slot_key(LEDGER_PURSE_APPROVALS, unread_index), 1),
                state,
            )?,
        })
    }

    /// Iterates over the slot, the call id and the deadline of each request.
    pub fn iterate_requests(&self) -> impl Iterator<Item = (Slot, u64, u64)> {
        self.records.iter().map(|(slot, approval)| (slot, approval.call_id, approval.deadline_us))
    }

    pub fn find_ledger(&self, slot: Slot) -> Option<VatId> {
        self.records.get(slot).map(|approval| approval.purse.ledger())
    }

    pub fn has_unread_records(&self) -> bool {
        self.unread_key.is_some()
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.records.estimate_unwritten_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.records.write_changes(batch);
    }

    /// A new record must not replace an unread one.
    fn has_space(&self, account: AccountId, weight: u64, max_pending_calls: u64) -> bool {
        let load = self.records.get_load();
        load < MAX_LOAD as usize
            && self.unread_key.is_none_or(|key| key.parts[1] >= MAX_LOAD.into())
            && self.weights.get(&account).unwrap_or(&0) + weight <= get_weight_limit(max_pending_calls, load)
    }

    fn remove_record(&mut self, slot: Slot) -> Option<PurseApproval> {
        let approval = self.records.remove(slot)?;
        self.awaited_purses.remove(&approval.purse);
        if let Some(account) = approval.account {
            let weight = self.weights.entry(account).or_default();
            *weight -= approval.get_weight();
            if *weight == 0 {
                self.weights.remove(&account);
            }
        }
        Some(approval)
    }
}

impl Operation<'_> {
    /// Asks the policy to approve the unapproved `purse` of `account`, unless it has been asked. The receipt of `offer` follows the
    /// verdict.
    pub fn request_purse_approval(
        &mut self,
        purse: PurseKey,
        account: AccountId,
        offer: Option<PaidOffer>,
        settings: &Settings,
    ) -> Result<(), StateError> {
        let Some(policy) = &settings.policy else { return Ok(()) };
        let approvals = &mut self.service.verdicts.purse_approvals;
        if approvals.awaited_purses.contains(&purse) && offer.is_none() {
            return Ok(());
        }
        let approval = PurseApproval { call_id: 0, deadline_us: 0, purse, offer, account: Some(account) };
        if !approvals.has_space(account, approval.get_weight(), self.host.get_quotas(account)?.max_pending_calls) {
            return self.report_verdict(approval, false);
        }
        approvals.awaited_purses.insert(purse);
        *approvals.weights.entry(account).or_default() += approval.get_weight();
        let slot = approvals.records.insert(approval);
        let request = PolicyRequest {
            operation: PolicyOperation::CreatePurse,
            account: account.0,
            source: None,
            amount: None,
            agent: None,
            destination: None,
            subject: None,
        };
        let (call_id, request) =
            (self.service.allocate_number(), outgoing::Call::new(policy.clone(), APPROVE_METHOD, &(request,)));
        let deadline_us = self.send_request(request, (call_id, account), Requester::PurseApproval(slot), settings);
        let approval = self.service.verdicts.purse_approvals.records.get_mut(slot).expect("it was just inserted");
        (approval.call_id, approval.deadline_us) = (call_id, deadline_us);
        Ok(())
    }

    pub(super) fn finish_purse_approval(&mut self, slot: Slot, is_approved: bool) -> Result<(), StateError> {
        let approval = self.service.verdicts.purse_approvals.remove_record(slot);
        approval.map_or(Ok(()), |approval| self.report_verdict(approval, is_approved))
    }

    fn report_verdict(&mut self, approval: PurseApproval, is_approved: bool) -> Result<(), StateError> {
        if is_approved {
            self.service.store.approve_purse(approval.purse, self.host)?;
        }
        approval.offer.map_or(Ok(()), |offer| self.report_approval(offer, approval.purse, is_approved))
    }

    /// Ends some of the stored requests that exceed the bounds, as if they had timed out.
    pub fn end_unread_approvals(&mut self) -> Result<(), StateError> {
        let Some(first_key) = self.service.verdicts.purse_approvals.unread_key else { return Ok(()) };
        let page = self.host.scan_page(get_range_from(first_key, 1), STEP_RECORD_COUNT)?;
        self.service.verdicts.purse_approvals.unread_key = page.next_key;
        for (key, value) in page.entries {
            self.host.delete_value(key);
            self.report_verdict(PurseApproval::decode(&value)?, false)?;
        }
        Ok(())
    }
}
