//! The methods of an account's home.

use super::holdings::{HoldingKind, list_holdings};
use super::{
    Method, accounts, code, control, directory, exported_tokens, ledger_recovery, session_listing, spawn, usage,
    vat_listing, wallet_changes, wallets,
};

pub const METHODS: &[Method] = &[
    ("get_account", "", accounts::get_account),
    ("get_usage", "", usage::get_own_usage),
    ("set_reference", "name, reference, replace?", directory::set_reference),
    ("get_reference", "name", directory::get_reference),
    ("remove_reference", "name", directory::remove_reference),
    ("list_references", "cursor?", directory::list_references),
    ("upload", "module", code::upload_module),
    ("remove_upload", "code_hash", code::remove_upload),
    ("list_uploads", "cursor?", code::list_uploads),
    ("spawn", "{code, arguments?, upgradable?, shard?}", spawn::spawn_contract),
    ("create_ledger", "options", spawn::create_ledger),
    ("list_vats", "cursor?", vat_listing::list_own_vats),
    ("recover_control", "vat", vat_listing::recover_control),
    ("recover_purses", "ledger, cursor?", ledger_recovery::recover_purses),
    ("recover_mint", "ledger", ledger_recovery::request_mint),
    ("revoke_mint", "ledger", ledger_recovery::request_mint),
    ("revoke_purse", "purse", ledger_recovery::revoke_purse),
    ("list_purses", "cursor?", |objects, call| list_holdings(objects, call, HoldingKind::Purses)),
    ("list_offers", "cursor?", |objects, call| list_holdings(objects, call, HoldingKind::Offers)),
    ("create_wallet", "{subject, purses, references?}, replace?", wallet_changes::create_wallet),
    ("get_wallet", "subject", wallet_changes::get_wallet),
    ("delete_wallet", "subject", wallet_changes::delete_wallet),
    ("list_wallets", "cursor?", wallets::list_wallets),
    ("describe", "reference", control::describe_reference),
    ("export_token", "reference, token_hash, label?, expiry_us?", exported_tokens::export_token),
    ("revoke_token", "token_hash", exported_tokens::revoke_token),
    ("list_tokens", "cursor?", exported_tokens::list_tokens),
    ("list_sessions", "min_idle_ms?, cursor?", session_listing::list_own_sessions),
    ("close_session", "session, min_idle_ms?", session_listing::close_own_session),
    ("publish", "name, reference, replace?", directory::publish_reference),
    ("unpublish", "name", directory::unpublish_reference),
    ("lookup", "path", directory::look_up_path),
    ("list_directory", "cursor?", directory::list_directory),
];
