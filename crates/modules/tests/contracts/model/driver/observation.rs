//! Reads the purses, journals and audits of an idle cluster.

use std::collections::BTreeMap;

use kenvat_interface::{
    Amount, AuditReport, CloseReason, DecodeOwned, Deposit, EntryKind, Handle, HoldInfo, JournalEntry, JournalPage,
    LedgerInfo, NoArguments, OfferView, Page, PurseId, PurseInfo, Statement, Status,
};

use super::answers::convert_amount;
use super::{Driver, FIRST_OBSERVER_ID};
use crate::market::Ledger;
use crate::model::program::*;

impl Driver {
    pub(super) fn observe_phase(&mut self, calls: Vec<RecordedCall>) -> Phase {
        let (mut answers, mut outputs) = (std::mem::take(&mut self.answers), Vec::new());
        answers.sort_by_key(|answer| answer.0);
        for (id, call, answer) in answers {
            outputs.push(Output::Answer(id, self.convert_answer(id, &call, answer)));
        }
        let mut snapshot = Snapshot::default();
        for ledger in 0..LEDGER_COUNT {
            let [mint, treasury] = [Facet::Mint, Facet::Full].map(|facet| self.get_current_handle(ledger, facet));
            let auditor = self.market.query(mint, "get_auditor");
            self.read_purses(ledger, auditor, &mut snapshot.purses);
            snapshot.is_frozen[ledger] = self.market.query::<LedgerInfo>(auditor, "get_info").is_frozen == Some(true);
            let AuditReport { purse_total, hold_total, purse_count, hold_count, .. } =
                self.market.audit_ledger(Ledger { mint, treasury, public_facet: auditor });
            let [purse_total, hold_total] = [purse_total, hold_total].map(|total| total as u64);
            snapshot.totals[ledger] = Totals { purse_total, hold_total, purse_count, hold_count };
            if self.rules.has_journal {
                self.read_journal(ledger, auditor, &snapshot.purses, &mut outputs);
            }
        }
        snapshot.limits = self.read_limits();
        self.read_messages(&mut outputs);
        Phase { calls, outputs, snapshot, announced_offers: self.offers.keys().copied().collect() }
    }

    fn get_current_handle(&self, purse: PurseIndex, facet: Facet) -> Handle {
        let known = &self.purses[purse];
        self.handles[&(Reference { purse, epoch: known.epoch, facet }, known.account)]
    }

    fn get_purse_index(&self, ledger: usize, id: PurseId) -> PurseIndex {
        self.find_purse(ledger, id).unwrap_or(UNAPPROVED_PURSE)
    }

    fn read_pages<T: DecodeOwned>(&mut self, target: Handle, method: &str, subject: u64) -> Vec<T> {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let page: Page<T> = self.market.call(target, method, &(subject, cursor)).unwrap();
            entries.extend(page.entries);
            cursor = page.next;
            if cursor.is_none() {
                return entries;
            }
        }
    }

    fn read_purses(&mut self, ledger: usize, auditor: Handle, purses: &mut BTreeMap<PurseIndex, PurseState>) {
        let mut calls = Vec::new();
        for partition in 0..self.get_partition_count(ledger) {
            for info in self.read_pages::<PurseInfo>(auditor, "list_purses", partition.into()) {
                let account = self.account_ids.iter().position(|&id| id == info.account).expect("a known account");
                if self.find_purse(ledger, info.purse).is_none() && self.sought_purses.insert((ledger, info.purse)) {
                    self.recover_purses(ledger, account, self.market.get_vat_id(auditor).0);
                }
                let Some(index) = self.find_purse(ledger, info.purse) else { continue };
                let handle = self.get_current_handle(index, Facet::Full);
                let reads =
                    ["get_balance", "list_holds"].map(|name| self.market.start_call(handle, name, &NoArguments));
                calls.push((index, account, info.balance, reads));
            }
        }
        for (index, account, listed_balance, [balance_call, holds_call]) in calls {
            let balance = convert_amount(&self.market.wait_for_reply::<Amount>(balance_call).unwrap());
            assert_eq!(listed_balance, (ledger == UNIT_LEDGER).then_some(balance), "list_purses, for purse {index}");
            let holds: Page<HoldInfo> = self.market.wait_for_reply(holds_call).unwrap();
            let holds = holds.entries.iter().map(|hold| (hold.offer_key, convert_amount(&hold.amount))).collect();
            let previous = purses.insert(index, PurseState { ledger, account, balance, holds });
            assert!(previous.is_none(), "list_purses has returned purse {index} twice");
        }
    }

    /// Finds the purses of payouts that no receipt has named.
    fn recover_purses(&mut self, ledger: usize, account: usize, ledger_vat: u64) {
        for handle in self.read_pages::<Handle>(self.homes[account], "recover_purses", ledger_vat) {
            // A spending facet reads no balance.
            if self.market.call::<Amount>(handle, "get_balance", &NoArguments).is_ok() {
                self.identify_purse(ledger, account, handle);
            }
        }
    }

    fn read_limits(&mut self) -> BTreeMap<CallId, u64> {
        let facets = self.handles.iter().filter_map(|(&(reference, _), &handle)| match reference.facet {
            Facet::Spending(id) => Some((id, handle)),
            _ => None,
        });
        let calls = Vec::from_iter(
            BTreeMap::from_iter(facets)
                .into_iter()
                .map(|(id, handle)| (id, self.market.start_call(handle, "get_spending_limit", &NoArguments))),
        );
        let limits = calls.into_iter().filter_map(|(id, call)| match self.market.wait_for_reply(call) {
            Err(error) if error.status() == Status::Retired => None,
            result => Some((id, result.unwrap())),
        });
        limits.collect()
    }

    fn read_journal(
        &mut self,
        ledger: usize,
        auditor: Handle,
        open_purses: &BTreeMap<PurseIndex, PurseState>,
        outputs: &mut Vec<Output>,
    ) {
        let mut entries = Vec::new();
        for partition in 0..self.get_partition_count(ledger) {
            loop {
                let cursor = self.journal_cursors.entry((ledger, partition)).or_insert(1);
                let page: JournalPage = self.market.call(auditor, "read_journal", &(partition, *cursor)).unwrap();
                let numbers = page.entries.iter().map(|entry| entry.number);
                assert!(page.missed_count == 0 && numbers.eq(*cursor..page.next), "after {cursor}: {page:?}");
                *cursor = page.next;
                if page.entries.is_empty() {
                    break;
                }
                entries.extend(page.entries);
            }
        }
        self.check_entries(ledger, &entries, open_purses);
        for entry in entries {
            let JournalEntry { kind, offer_key, .. } = entry;
            let purse = self.get_purse_index(ledger, entry.purse);
            let mut counterparty = entry.counterparty.map(|id| self.get_purse_index(ledger, id));
            if let Some((counterparty, offer_key)) = counterparty.take_if(|_| kind == EntryKind::Release).zip(offer_key)
            {
                outputs.push(Output::Release { purse, offer_key, counterparty });
            }
            // The release and the change of a partly filled offer have the reason for the refund of its rest.
            let is_reason = |memo: &str| match kind {
                EntryKind::Release | EntryKind::Change => matches!(memo, "cancelled" | "expired" | "rejected: no"),
                _ => kind == EntryKind::Refund,
            };
            let memo = entry.memo.filter(|memo| !is_reason(memo)).map(|memo| memo.parse().unwrap());
            let amount = convert_amount(&entry.amount);
            outputs.push(match kind {
                EntryKind::Reversal => Output::Reversal(purse, amount),
                _ => Output::Entry(purse, Entry { kind, amount, counterparty, offer_key, memo }),
            });
        }
    }

    /// Checks that the new `entries` of each purse lead to its balance, and that its statement starts with them.
    fn check_entries(
        &mut self,
        ledger: usize,
        entries: &[JournalEntry],
        open_purses: &BTreeMap<PurseIndex, PurseState>,
    ) {
        let mut entries_by_purse = BTreeMap::<_, Vec<_>>::new();
        for entry in entries {
            let Some(index) = self.find_purse(ledger, entry.purse) else { continue };
            let (balance, amount) = (&mut self.purses[index].journal_balance, convert_amount(&entry.amount));
            match entry.kind {
                EntryKind::Debit | EntryKind::Hold => *balance = balance.wrapping_sub(amount),
                EntryKind::Release => {}
                _ => *balance = balance.wrapping_add(amount),
            }
            assert_eq!(entry.balance, (ledger == UNIT_LEDGER).then_some(*balance), "{entry:?} of {entries:#?}");
            entries_by_purse.entry(index).or_default().push(entry);
        }
        for (index, entries) in entries_by_purse {
            let expected_balance = open_purses.get(&index).map_or(0, |purse| purse.balance);
            assert_eq!(self.purses[index].journal_balance, expected_balance, "purse {index}: {entries:#?}");
            if open_purses.contains_key(&index) {
                let facet = self.get_current_handle(index, Facet::ReadOnly);
                let statement: Statement = self.market.query(facet, "get_statement");
                let is_complete = statement.next.is_some() || statement.entries.len() >= entries.len();
                let is_equal = statement.entries.iter().zip(entries.iter().rev()).all(|(left, right)| left == *right);
                assert!(is_complete && is_equal, "{statement:#?} lacks some of {entries:#?}");
            }
        }
    }

    /// Takes the calls that the agent and the listener have received.
    fn read_messages(&mut self, outputs: &mut Vec<Output>) {
        while let Some(message) = self.market.poll_message(self.homes[AGENT_ACCOUNT]) {
            match message.method.as_str() {
                "handle_offer" | "handle_group_offer" => {
                    let (escrow, view, tag): (Handle, OfferView, OfferTag) = message.arguments.decode().unwrap();
                    assert!(self.offers.insert(tag, (escrow, view.id)).is_none(), "offer {tag} has opened twice");
                }
                "handle_deposit" => {
                    let ledger = (message.object_id - FIRST_OBSERVER_ID) as usize;
                    let (Deposit { source, destination, amount, memo },) = message.arguments.decode().unwrap();
                    let [source, destination] = [source, destination].map(|id| self.get_purse_index(ledger, id));
                    let (amount, memo) = (convert_amount(&amount), memo.map(|memo| memo.parse().unwrap()));
                    outputs.push(Output::Notification { destination, source, amount, memo });
                }
                "handle_offer_closed" => {
                    let (_, reason, tag): (u64, CloseReason, OfferTag) = message.arguments.decode().unwrap();
                    let is_expired = reason == CloseReason::Expired;
                    let reason = if is_expired { RefundReason::Expired } else { RefundReason::Cancelled };
                    outputs.push(Output::OfferClosed(tag, reason));
                }
                method => panic!("the agent has received {method}"),
            }
        }
    }
}
