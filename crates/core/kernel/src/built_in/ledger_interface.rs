//! Describes the methods of a ledger, in the format of a module's `kenvat.interface` section.

use kenvat_ledger::ids::LedgerObject;

const METHODS: &str = include_str!("ledger_interface.jsonl");

/// Returns one line for each method in the interface of `object`, or of any object.
pub fn list_ledger_methods(object: Option<LedgerObject>) -> String {
    let field = match object {
        Some(LedgerObject::Purse(_)) => r#""interface":"Purse""#,
        Some(LedgerObject::Mint(_)) => r#""interface":"Mint""#,
        Some(LedgerObject::Public) => r#""interface":"Ledger""#,
        Some(_) => r#""interface":"Auditor""#,
        None => "",
    };
    METHODS.split_inclusive('\n').filter(|line| line.contains(field)).collect()
}
