//! Compares the feed of settlements with the receipts, also after a restore, and the usage counters with the calls.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::calls::{Call, group_calls};
use super::swaps::{MAX_CLOCK_SKEW_US, Receipt, parse_receipt};
use super::{Guarantee, Report};
use crate::history::{Action, Operation, ProgramCall};

/// The shard and the number.
type SettlementId = (u32, u64);
/// The offer key and the size of the payout of each offer.
type SettledOffers = Vec<(u64, u64)>;

pub fn check_settlement_feed(calls: &[Call<'_>], report: &mut Report) {
    let is_feed_read = |call: &&Call<'_>| *call.operation == Operation::ReadSettlements;
    let settlements = collect_settlements(calls.iter().filter(is_feed_read), report);
    report.add_count("settlements in the feed", settlements.len() as u64);
    // Only a run that ends normally reads the feed to its end.
    let is_restore = |call: &&Call<'_>| matches!(call.operation, Operation::ReadRestoredSettlements { .. });
    if !calls.iter().rfind(|call| !is_restore(call)).is_some_and(|call| is_feed_read(&call)) {
        return;
    }
    calls.iter().filter(is_restore).for_each(|restore| check_restore(restore, calls, &settlements, report));
    let settled_keys = BTreeMap::from_iter(
        settlements.iter().flat_map(|(&id, offers)| offers.iter().map(move |&(offer_key, _)| (offer_key, id))),
    );
    for call in calls.iter().filter(|call| call.response.is_some()) {
        // These keys are random. Those of sales can equal the hostile contracts'.
        let offer_key = match call.operation {
            Operation::Offer(offer) => Some(offer.swap),
            Operation::Program(ProgramCall { action: Action::Offer { offer_key, .. }, .. }) => Some(*offer_key),
            Operation::Sell { .. } => None,
            _ => continue,
        };
        let offers = get_settlement_id(call).and_then(|id| settlements.get(&id));
        let cause = match (parse_receipt(call), offer_key) {
            (Some(Receipt::Paid { .. }), _) if offers.is_none() => "the feed lacks the receipt's settlement",
            (Some(Receipt::Paid { amount, .. }), Some(key))
                if !offers.is_some_and(|offers| offers.contains(&(key, amount.count()))) =>
            {
                "the feed's settlement differs from the receipt"
            }
            (Some(Receipt::Paid { .. }), _) => continue,
            (_, Some(key)) if settled_keys.contains_key(&key) => "the feed has a settlement of an unpaid offer",
            _ => continue,
        };
        report.add_violation(Guarantee::Reporting, call, cause);
    }
}

fn get_settlement_id(call: &Call<'_>) -> Option<SettlementId> {
    SettlementId::deserialize(call.get_result()?.get("settlement")?).ok()
}

fn parse_batch(call: &Call<'_>, report: &mut Report) -> Vec<(u32, u64, SettledOffers)> {
    call.get_result().and_then(|batch| Vec::deserialize(batch).ok()).unwrap_or_else(|| {
        report.add_violation(Guarantee::Liveness, call, "the result is no batch of settlements");
        Vec::new()
    })
}

/// A restored cluster can add settlements of its own, under numbers that the original has never used.
fn check_restore(
    restore: &Call<'_>,
    calls: &[Call<'_>],
    original_settlements: &BTreeMap<SettlementId, SettledOffers>,
    report: &mut Report,
) {
    let &Operation::ReadRestoredSettlements { time_us } = restore.operation else { return };
    let batch = parse_batch(restore, report).into_iter();
    let settlements = BTreeMap::from_iter(batch.map(|(shard, number, offers)| ((shard, number), offers)));
    // The response is too long for a description.
    let restore = &Call { response: None, ..*restore };
    for (id, offers) in &settlements {
        if original_settlements.get(id).is_some_and(|original_offers| original_offers != offers) {
            report.add_violation(Guarantee::Restore, restore, format!("settlement {id:?} differs from the original"));
        }
    }
    let is_confirmed =
        |call: &&Call<'_>| call.request_time_us + call.latency_us + call.clock_skew_us + MAX_CLOCK_SKEW_US < time_us;
    for id in calls.iter().filter(is_confirmed).filter_map(get_settlement_id) {
        if settlements.contains_key(&id) {
            report.add_count("restored receipts", 1);
        } else {
            report.add_violation(Guarantee::Restore, restore, format!("the confirmed settlement {id:?} is missing"));
        }
    }
    report.add_count("restores", 1);
}

fn collect_settlements<'a>(
    reads: impl Iterator<Item = &'a Call<'a>>,
    report: &mut Report,
) -> BTreeMap<SettlementId, SettledOffers> {
    let (mut settlements, mut last_numbers) = (BTreeMap::new(), BTreeMap::new());
    for call in reads {
        for (shard, number, offers) in parse_batch(call, report) {
            if let Some(last_number) = last_numbers.insert(shard, number).filter(|&last| last + 1 != number) {
                let cause = format!("settlement {number} of shard {shard} follows settlement {last_number}");
                report.add_violation(Guarantee::Reporting, call, cause);
            }
            settlements.insert((shard, number), offers);
        }
    }
    settlements
}

/// Apart from its first turn, the counter has one turn for each add.
pub fn check_usage(calls: &[Call<'_>], report: &mut Report) {
    let find_counter = |operation: &Operation| match operation {
        Operation::Add { counter, .. } | Operation::ReadUsage { counter } => Some(*counter),
        _ => None,
    };
    for counter_calls in group_calls(calls, find_counter).into_values() {
        let mut expected_count = 1;
        for call in counter_calls.into_iter().filter(|call| call.get_result().is_some()) {
            if matches!(call.operation, Operation::Add { .. }) {
                expected_count += 1;
            } else if call.read_integer("", report) == Some(expected_count) {
                report.add_count("usage reports compared", 1);
            } else {
                report.add_violation(Guarantee::Reporting, call, format!("the vat has run {expected_count} turns"));
            }
        }
    }
}
