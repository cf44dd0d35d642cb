//! Replays confirmed transfers and receipts, and compares the result with the purses and the audits.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;

use super::calls::Call;
use super::repeats::has_outcome;
use super::swaps::{Receipt, parse_receipt};
use super::{Guarantee, Report};
use crate::history::{Amount, Operation, PurseName};

/// Signed counts by item id, with `None` for units. A duplicated or overdrawn item is therefore representable.
#[derive(Clone, Debug, Default, PartialEq)]
struct Holdings(BTreeMap<Option<u64>, i128>);

impl Holdings {
    fn from_amounts<'a>(amounts: impl IntoIterator<Item = &'a Amount>) -> Self {
        let mut holdings = Self::default();
        amounts.into_iter().for_each(|amount| holdings.add_amount(amount, 1));
        holdings
    }

    fn add_amount(&mut self, amount: &Amount, sign: i128) {
        match amount {
            Amount::Units(unit_count) => *self.0.entry(None).or_default() += sign * i128::from(*unit_count),
            Amount::Items(items) => items.iter().for_each(|&item| *self.0.entry(Some(item)).or_default() += sign),
        }
        self.0.retain(|_, count| *count != 0);
    }

    fn contains_amount(&self, amount: &Amount) -> bool {
        Self::from_amounts([amount]).0.iter().all(|(key, count)| self.0.get(key) >= Some(count))
    }
}

#[derive(Default)]
struct Replay<'a> {
    expected_balances: BTreeMap<PurseName, Holdings>,
    last_balances: BTreeMap<PurseName, Amount>,
    supplies: BTreeMap<usize, (&'a Call<'a>, &'a Amount)>,
    last_audits: BTreeMap<usize, &'a Call<'a>>,
    used_keys: BTreeSet<u64>,
}

/// The workload pipelines only calls that must keep their order, so the order of the responses is that of the effects.
pub fn check_balances(calls: &[Call<'_>], report: &mut Report) {
    let mut answered_calls: Vec<&Call> = calls.iter().filter(|call| call.response.is_some()).collect();
    let is_every_call_answered = answered_calls.len() == calls.len();
    answered_calls.sort_by_key(|call| call.response_line);
    let mut replay = Replay::default();
    for call in answered_calls.into_iter().filter(|call| !call.is_rejected_with("Overloaded")) {
        replay.apply_call(call, report);
    }
    if is_every_call_answered {
        replay.check_final_totals(report);
        check_released_holds(calls, report);
    }
}

/// Every offer in the history gives something, and the hostile contracts' own offers give nothing.
fn check_released_holds(calls: &[Call<'_>], report: &mut Report) {
    let offers = calls.iter().filter(|call| matches!(call.operation, Operation::Offer(_)));
    let last_receipt_line = offers.map(|call| call.response_line).max().unwrap_or(0);
    // The first request of each ledger's audit in progress, and its `run`.
    let mut open_audits = BTreeMap::new();
    for call in calls {
        let (Operation::Audit { ledger }, Some(result)) = (call.operation, call.get_result()) else { continue };
        let open_audit = open_audits.remove(ledger).filter(|&(_, run)| run == &result["run"]);
        let first_line = open_audit.map_or(call.request_line, |(line, _)| line);
        if result["report"].is_null() {
            open_audits.insert(ledger, (first_line, &result["run"]));
        } else if call.request_line > last_receipt_line {
            let max_total = sum_unsettled_amounts(calls, *ledger, first_line..call.response_line);
            if result["report"]["hold_total"].as_u64() > Some(max_total) {
                let cause = format!("units are held after the last receipt, beyond the {max_total} in progress");
                report.add_violation(Guarantee::Atomicity, call, cause);
            }
        }
    }
}

/// Returns the most that `ledger` can hold at a moment within `lines`: what swaps and transfers in progress have debited.
fn sum_unsettled_amounts(calls: &[Call<'_>], ledger: usize, lines: Range<usize>) -> u64 {
    let is_in_progress = |call: &Call<'_>| call.request_line < lines.end && call.response_line > lines.start;
    let get_swap = |call: &Call<'_>| if let Operation::Offer(offer) = call.operation { Some(offer.swap) } else { None };
    // The units that one side gives are in transit until the other side's receipt.
    let open_swaps = BTreeSet::from_iter(calls.iter().filter(|call| is_in_progress(call)).filter_map(get_swap));
    let debits = calls.iter().filter_map(|call| match call.operation {
        Operation::Offer(offer) if open_swaps.contains(&offer.swap) => Some((offer.source, &offer.give)),
        Operation::Transfer { source, amount, .. } | Operation::KeyedTransfer { source, amount, .. } => {
            is_in_progress(call).then_some((*source, amount))
        }
        _ => None,
    });
    debits.filter(|(source, _)| source.ledger == ledger).map(|(_, amount)| amount.count()).fold(0, u64::saturating_add)
}

impl<'a> Replay<'a> {
    fn apply_call(&mut self, call: &'a Call<'a>, report: &mut Report) {
        match call.operation {
            Operation::CreateLedger { treasury, supply } => {
                self.supplies.insert(treasury.ledger, (call, supply));
                self.get_balance(*treasury).add_amount(supply, 1);
            }
            Operation::KeyedTransfer { key, .. } if !has_outcome(call) || !self.used_keys.insert(*key) => {}
            Operation::Transfer { source, destination, amount }
            | Operation::KeyedTransfer { source, destination, amount, .. } => {
                self.check_debit(call, *source, amount, report);
                if call.get_result().is_some() {
                    self.get_balance(*source).add_amount(amount, -1);
                    self.get_balance(*destination).add_amount(amount, 1);
                }
            }
            Operation::Offer(offer) => match parse_receipt(call) {
                None if offer.is_vetoed => {}
                // A cancel can end an offer that waits for the policy, before its funds are checked.
                Some(Receipt::Refunded { reason, .. }) if reason == "cancelled" => {}
                receipt => {
                    self.check_debit(call, offer.source, &offer.give, report);
                    if let Some(Receipt::Paid { amount, change }) = receipt {
                        self.get_balance(offer.source).add_amount(&offer.give, -1);
                        change.iter().for_each(|change| self.get_balance(offer.source).add_amount(change, 1));
                        self.get_balance(offer.destination).add_amount(&amount, 1);
                    }
                }
            },
            Operation::Settle { fees, .. } if call.get_result().is_some() => {
                fees.iter().for_each(|(purse, fee)| self.get_balance(*purse).add_amount(fee, 1));
            }
            Operation::ReadBalance { purse } => self.check_read(call, *purse, report),
            Operation::Audit { ledger } => self.check_audit(call, *ledger, report),
            _ => {}
        }
    }

    fn get_balance(&mut self, purse: PurseName) -> &mut Holdings {
        self.expected_balances.entry(purse).or_default()
    }

    fn check_debit(&mut self, call: &Call<'_>, source: PurseName, amount: &Amount, report: &mut Report) {
        match (call.get_result().is_some(), self.get_balance(source).contains_amount(amount)) {
            (true, false) => report.add_violation(Guarantee::Conservation, call, "the debit exceeds the balance"),
            (false, true) => report.add_violation(Guarantee::Liveness, call, "a debit within the balance failed"),
            _ => {}
        }
    }

    fn check_read(&mut self, call: &Call<'_>, purse: PurseName, report: &mut Report) {
        let Some(result) = call.get_result() else { return };
        report.add_count("balances compared", 1);
        let (balance, expected_balance) = (Amount::deserialize(result).ok(), self.get_balance(purse));
        if balance.is_none() || Holdings::from_amounts(&balance) != *expected_balance {
            let cause = format!("the confirmed transfers and receipts give {expected_balance:?}");
            report.add_violation(Guarantee::Conservation, call, cause);
        }
        self.last_balances.extend(balance.map(|balance| (purse, balance)));
    }

    fn check_audit(&mut self, call: &'a Call<'a>, ledger: usize, report: &mut Report) {
        if call.get_result().is_none_or(|result| result["report"].is_null()) {
            return;
        }
        self.last_audits.insert(ledger, call);
        let [purse_total, hold_total] = ["/report/purse_total", "/report/hold_total"]
            .map(|pointer| call.read_integer(pointer, report).unwrap_or(0));
        report.add_count(if hold_total > 0 { "audits with open holds" } else { "audits without holds" }, 1);
        let supply_total = self.supplies.get(&ledger).map(|(_, supply)| supply.count());
        if purse_total.checked_add(hold_total) != supply_total {
            report.add_violation(Guarantee::Conservation, call, format!("the supply is {supply_total:?}"));
        }
    }

    /// Uses only what the purses themselves reported.
    fn check_final_totals(&self, report: &mut Report) {
        for (&ledger, &(creation, supply)) in &self.supplies {
            let balances = self.last_balances.iter().filter(|(purse, _)| purse.ledger == ledger);
            let mut surplus = Holdings::from_amounts(balances.map(|(_, balance)| balance));
            surplus.add_amount(supply, -1);
            if surplus != Holdings::default() {
                let cause = format!("the final balances differ from the supply by {surplus:?}");
                report.add_violation(Guarantee::Conservation, creation, cause);
            }
        }
        for audit in self.last_audits.values() {
            if audit.read_integer("/report/hold_count", report) != Some(0) {
                report.add_violation(Guarantee::Atomicity, audit, "a hold remains after every offer has ended");
            }
        }
    }
}
