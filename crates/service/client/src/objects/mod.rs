//! Typed references to the built-in objects (`docs/built-in-objects.md`) and the system contracts (`docs/rights.md`).

mod administration;
mod escrow;
mod home;
mod rights;

pub use administration::{AccountInfo, Administration, EscrowEntry, LedgerEntry};
pub use home::{
    AccountUsage, Code, CreatedLedger, Cursor, DirectoryEntry, DrainOptions, ExportedToken, Home, ListPage, LogEntry,
    NamedReference, SessionEntry, SpawnOptions, SpawnedVat, TokenEntry, UpgradeOptions, VatControl, VatDescription,
    Wallet, WalletEntry, hash_secret,
};
pub use rights::{Auditor, EscrowInspector, Ledger, Mint, Purse, audit_ledger};
