//! Converts a cluster's answers into those of the model.

use kenvat_interface::{
    self as interface, Amount, EntryKind, Error, Handle, HoldInfo, OfferInfo, OfferState, Outcome, OutcomeSearch, Page,
    PurseId, Statement, Status, SubmittedOffer,
};

use super::{Driver, KnownPurse};
use crate::model::program::*;

/// An answer whose references and ids have not been looked up, which would take calls of its own.
pub enum RawAnswer {
    Converted(Answer),
    Reference(Handle),
    Id(PurseId),
    Receipt(interface::Receipt),
    Submitted(SubmittedOffer),
}

pub fn convert_amount(amount: &Amount) -> Quantity {
    match amount {
        Amount::Units(unit_count) => *unit_count,
        Amount::Items(items) => items.iter().map(|item| 1 << item).sum(),
    }
}

fn convert_error(error: &Error) -> Answer {
    Answer::Failed(match error.status() {
        Status::InvalidArgument if error.message().starts_with("insufficient funds: ") => Failure::InsufficientFunds,
        Status::Forbidden if error.message() == "the issuer's policy refused: vetoed" => Failure::Veto,
        Status::Forbidden if error.message() == "the issuer has frozen the ledger's debits" => Failure::Frozen,
        Status::Forbidden => Failure::Forbidden,
        Status::InvalidArgument => Failure::InvalidArgument,
        Status::Retired => Failure::Retired,
        Status::Conflict => Failure::Conflict,
        _ => return Answer::Unexpected(format!("{error:?}")),
    })
}

impl Driver {
    /// Moves the calls whose answers have arrived from `pending_calls` to `answers`.
    pub(super) fn collect_answers(&mut self) {
        use RawAnswer::Converted;
        for (id, call, pending_call) in std::mem::take(&mut self.pending_calls) {
            macro_rules! poll_reply {
                ($convert:expr) => {
                    self.market.poll_reply(pending_call).map(|result| result.map($convert))
                };
            }
            let method = if let Call::Ledger(call) = call { Some(call.method) } else { None };
            let result = match method {
                None if matches!(call, Call::Revoke(_)) => poll_reply!(RawAnswer::Reference),
                Some(Method::CreatePurse { .. } | Method::Withdraw { .. } | Method::CreateSpendingFacet { .. }) => {
                    poll_reply!(RawAnswer::Reference)
                }
                Some(Method::GetId) => poll_reply!(RawAnswer::Id),
                Some(Method::MakeOffer { .. } | Method::WaitForReceipt) => poll_reply!(RawAnswer::Receipt),
                Some(Method::SubmitOffer(_)) => poll_reply!(RawAnswer::Submitted),
                Some(Method::GetBalance | Method::GetSpendingLimit) => {
                    poll_reply!(|amount| Converted(Answer::Number(convert_amount(&amount))))
                }
                Some(Method::InspectOffer(_)) => poll_reply!(|info: Option<OfferInfo>| {
                    let info = info.filter(|info| info.state != OfferState::AwaitingPolicy);
                    Converted(Answer::OptionalAmount(info.map(|info| convert_amount(&info.give))))
                }),
                Some(Method::FindOutcome(_)) => poll_reply!(|search: OutcomeSearch| {
                    Converted(Answer::from_search(search.is_open, search.outcome, search.next.is_some()))
                }),
                Some(Method::GetStatement) => poll_reply!(|statement: Statement| {
                    Converted(match statement.entries.first() {
                        Some(entry) if entry.kind == EntryKind::Reversal => Answer::Reversal,
                        entry => Answer::OptionalAmount(entry.map(|entry| convert_amount(&entry.amount))),
                    })
                }),
                Some(Method::ListHolds) => poll_reply!(|page: Page<HoldInfo>| {
                    let holds = page
                        .entries
                        .iter()
                        .filter(|hold| hold.escrow.is_some())
                        .map(|hold| (hold.offer_key, convert_amount(&hold.amount)));
                    Converted(Answer::Holds(holds.collect()))
                }),
                _ => poll_reply!(|()| Converted(Answer::Done)),
            };
            match result {
                None => self.pending_calls.push((id, call, pending_call)),
                Some(result) => {
                    self.answers.push((id, call, result.unwrap_or_else(|error| Converted(convert_error(&error)))));
                }
            }
        }
    }

    pub(super) fn find_purse(&self, ledger: usize, id: PurseId) -> Option<PurseIndex> {
        self.purses.iter().position(|purse| (purse.ledger, purse.id) == (ledger, id))
    }

    /// Returns the index of the purse of `handle`, which is a reference of the session of `account`.
    pub(super) fn identify_purse(&mut self, ledger: usize, account: usize, handle: Handle) -> PurseIndex {
        let id = self.market.query(handle, "get_id");
        self.find_purse(ledger, id).unwrap_or_else(|| {
            self.purses.push(KnownPurse { ledger, id, account, epoch: 0, journal_balance: 0 });
            self.record_facets(self.purses.len() - 1, handle);
            self.purses.len() - 1
        })
    }

    /// Stores `handle` and its facets for the current epoch of `purse`, because a revoked reference returns no facet.
    fn record_facets(&mut self, purse: PurseIndex, handle: Handle) {
        let KnownPurse { account, epoch, .. } = self.purses[purse];
        self.handles.insert((Reference { purse, epoch, facet: Facet::Full }, account), handle);
        for (facet, method) in [(Facet::Deposit, "get_deposit_facet"), (Facet::ReadOnly, "get_read_only_facet")] {
            let handle = self.market.query(handle, method);
            self.handles.insert((Reference { purse, epoch, facet }, account), handle);
        }
    }

    fn convert_receipt(&mut self, account: usize, receipt: interface::Receipt) -> Receipt {
        let amount = convert_amount(&receipt.amount);
        let change = receipt.change.as_ref().map_or(0, convert_amount);
        let mut texts = receipt.reason.iter().flat_map(|reason| reason.splitn(2, "; ")).peekable();
        let reason = match texts.next_if(|text| !text.starts_with("the destination is unusable")) {
            Some("cancelled") => Some(RefundReason::Cancelled),
            Some("expired") => Some(RefundReason::Expired),
            Some("rejected: no") => Some(RefundReason::Rejected),
            text => text.map(|_| panic!("unexpected {receipt:?}")),
        };
        let payee = match (receipt.outcome, texts.next(), receipt.purse) {
            (Outcome::Refunded, None, None) => {
                return Receipt::Refunded(amount, reason.expect("a refund has a reason"));
            }
            (Outcome::Paid, None, None) => Payee::Destination,
            (Outcome::Paid, Some(_), None) => Payee::UnapprovedPurse,
            (Outcome::Paid, None, Some(handle)) => {
                let ledger = if matches!(receipt.amount, Amount::Items(_)) { ITEM_LEDGER } else { UNIT_LEDGER };
                Payee::NewPurse(self.identify_purse(ledger, account, handle))
            }
            _ => panic!("unexpected {receipt:?}"),
        };
        Receipt::Paid { amount, change, payee, reason }
    }

    pub(super) fn convert_answer(&mut self, id: CallId, call: &Call, answer: RawAnswer) -> Answer {
        let call = match (call, &answer) {
            (_, RawAnswer::Converted(answer)) => return answer.clone(),
            (Call::Ledger(call), _) => call,
            (&Call::Revoke(Reference { purse, .. }), &RawAnswer::Reference(mut handle)) => {
                self.purses[purse].epoch += 1;
                if purse < LEDGER_COUNT {
                    let mint = Reference { purse, epoch: self.purses[purse].epoch, facet: Facet::Mint };
                    self.handles.insert((mint, ISSUER_ACCOUNT), handle);
                    handle = self.market.query(handle, "get_treasury");
                }
                self.record_facets(purse, handle);
                return Answer::Done;
            }
            _ => unreachable!("other calls have converted answers"),
        };
        let (account, ledger) = (call.get_account(), self.purses[call.target.purse].ledger);
        match answer {
            RawAnswer::Reference(handle) if matches!(call.method, Method::CreateSpendingFacet { .. }) => {
                self.handles.insert((Reference { facet: Facet::Spending(id), ..call.target }, account), handle);
                Answer::Done
            }
            RawAnswer::Reference(handle) => Answer::Purse(self.identify_purse(ledger, account, handle)),
            RawAnswer::Id(id) => self.find_purse(ledger, id).map_or(Answer::Number(id), Answer::Purse),
            RawAnswer::Receipt(receipt) => Answer::Receipt(self.convert_receipt(account, receipt)),
            RawAnswer::Submitted(SubmittedOffer { offer_key, receipt }) => {
                Answer::Submitted { offer_key, receipt: receipt.map(|receipt| self.convert_receipt(account, receipt)) }
            }
            RawAnswer::Converted(answer) => answer,
        }
    }
}
