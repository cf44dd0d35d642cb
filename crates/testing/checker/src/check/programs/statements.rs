//! Compares a purse's final statement with its balance and with the confirmed moves.

use serde::Deserialize;
use serde_json::Value;

use super::serial_order::Balance;
use super::{Finding, Program};
use crate::check::Guarantee;
use crate::history::{Action, Amount};

#[derive(Deserialize)]
struct JournalEntry {
    kind: String,
    amount: Amount,
    balance: Option<Amount>,
    memo: Option<String>,
}

pub fn check_statement(program: &Program<'_>, purse: usize, statement: &Value) -> Result<(), Finding> {
    let entries = Vec::<JournalEntry>::deserialize(&statement["entries"])
        .map_err(|_| (Guarantee::Liveness, "the result is no statement"))?;
    let initial_balance = Balance::new_initial(program.steps[0].request.is_fungible, purse);
    let balance = entries.iter().rev().try_fold(initial_balance, apply_entry);
    let balance = balance.ok_or((Guarantee::Reporting, "an entry does not follow from those before it"))?;
    let is_read = |action: &Action| matches!(*action, Action::ReadBalance { purse: other, .. } if other == purse);
    // If overload has refused the final read, the last one can precede a change.
    let final_read = program.steps.iter().rfind(|step| is_read(step.action())).filter(|read| {
        let mut changes =
            program.list_successes().filter(|step| matches!(step.action(), Action::Move { .. } | Action::Offer { .. }));
        changes.all(|change| change.call.response_line < read.call.request_line)
    });
    let final_balance = final_read.and_then(|read| Amount::deserialize(read.call.get_result()?).ok());
    if final_balance.is_some_and(|amount| !balance.is_equal_to(&amount)) {
        return Err((Guarantee::Reporting, "the entries do not add up to the balance"));
    }
    for step in &program.steps {
        let Action::Move { id, source, destination: Some(destination), ref amount, .. } = *step.action() else {
            continue;
        };
        let count_entries = |kind: &str| {
            let is_entry = |entry: &&JournalEntry| entry.kind == kind && entry.memo == Some(id.to_string());
            entries.iter().filter(is_entry).count()
        };
        let is_confirmed = program.list_successes().any(|other| other.action() == step.action());
        // A debit that is reversed has an entry too.
        let lacks_debit = purse == source && is_confirmed && count_entries("debit") == 0;
        let has_wrong_credits = count_entries("credit") != usize::from(purse == destination && is_confirmed);
        if amount.count() > 0 && (lacks_debit || has_wrong_credits) {
            return Err((Guarantee::Reporting, "the entries differ from the confirmed moves"));
        }
    }
    Ok(())
}

fn apply_entry(balance: Balance, entry: &JournalEntry) -> Option<Balance> {
    let next_balance = match entry.kind.as_str() {
        "debit" | "hold" => balance.subtract_amount(&entry.amount)?,
        "release" => balance,
        _ => balance.add_amount(&entry.amount)?,
    };
    entry.balance.iter().all(|amount| next_balance.is_equal_to(amount)).then_some(next_balance)
}
