//! The methods of the administration object. It is also the home of the operator's uploads and tokens.

use super::{
    Method, account_closure, accounts, code, control, exported_tokens, ledger_recovery, registry, session_listing,
    system_contracts, usage, vat_listing,
};

pub const METHODS: &[Method] = &[
    ("create_account", "name, token_hash", accounts::create_account),
    ("find_account", "account", accounts::find_account),
    ("list_accounts", "cursor?", accounts::list_accounts),
    ("rotate_token", "account, token_hash, keep_sessions?", accounts::rotate_token),
    ("set_account_disabled", "account, is_disabled", account_closure::set_account_disabled),
    ("delete_account", "account, sweep_to", account_closure::delete_account),
    ("get_usage", "account", usage::get_account_usage),
    ("set_quotas", "account, quotas", usage::set_quotas),
    ("set_default_quotas", "quotas", usage::set_default_quotas),
    ("list_vats", "account, cursor?", vat_listing::list_account_vats),
    ("list_sessions", "account?, min_idle_ms?, cursor?", session_listing::list_account_sessions),
    ("close_session", "account?, session, min_idle_ms?", session_listing::close_account_session),
    ("describe_vat", "vat", control::describe_vat),
    ("get_vat_logs", "vat, after_index?", control::get_vat_logs),
    ("suspend_vat", "vat", |objects, call| control::set_vat_suspended(objects, call, true)),
    ("resume_vat", "vat", |objects, call| control::set_vat_suspended(objects, call, false)),
    ("delete_vat", "vat", control::delete_vat),
    ("list_ledgers", "cursor?", system_contracts::list_ledgers),
    ("list_stale_shards", "", registry::list_stale_shards),
    ("reconcile_registry", "shard, cursor?", registry::reconcile_registry),
    ("reset_partitions", "ledger", ledger_recovery::reset_partitions),
    ("set_ledger_frozen", "ledger, is_frozen", ledger_recovery::set_ledger_frozen),
    ("get_escrow", "shard", system_contracts::get_escrow),
    ("set_settlement_retention", "size_bytes", system_contracts::set_settlement_retention),
    ("remove_upload", "code_hash", code::remove_upload),
    ("export_token", "reference, token_hash, label?, expiry_us?", exported_tokens::export_token),
    ("revoke_token", "token_hash", exported_tokens::revoke_token),
    ("list_tokens", "cursor?", exported_tokens::list_tokens),
];
