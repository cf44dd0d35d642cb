//! The target of the administrator token.

use std::collections::BTreeMap;

use futures_util::TryFutureExt;
use kenvat_interface::Decode;
use kenvat_protocol::{ShardId, Token, VatId};

use super::home::draw_secret;
use super::{AccountUsage, Auditor, Cursor, EscrowInspector, ListPage, LogEntry, SessionEntry, VatDescription};
use crate::{ClientError, define_object};

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct AccountInfo {
    pub account: u64,
    pub name: String,
    /// The shard of the account's home, and so of its token.
    pub shard: u32,
    /// Only a home reports it.
    pub shard_count: Option<u32>,
}

impl AccountInfo {
    /// Returns the token of this account whose secret has been registered by its hash.
    pub fn create_token(&self, secret: [u8; 32]) -> Token {
        Token { shard: ShardId(self.shard), secret }
    }
}

#[derive(Clone, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct LedgerEntry {
    pub vat: u64,
    pub account: u64,
    pub audit: Auditor,
    /// The vat ids of a partitioned ledger's partitions, of which the first is `vat`.
    pub partitions: Option<Vec<u64>>,
}

impl LedgerEntry {
    pub fn list_vats(&self) -> impl Iterator<Item = VatId> {
        self.partitions.as_deref().unwrap_or(std::slice::from_ref(&self.vat)).iter().map(|&vat| VatId(vat))
    }
}

#[derive(Clone, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct EscrowEntry {
    pub vat: u64,
    pub inspection: EscrowInspector,
}

define_object! {
    /// Manages accounts and their vats.
    pub struct Administration {
        /// See also [`Self::create_account_with_token`].
        fn create_account(name: &str, token_hash: &str) -> AccountInfo;
        fn find_account(name: &str) -> Option<AccountInfo>;
        fn list_accounts(cursor: Option<Cursor>) -> ListPage<AccountInfo>;
        /// See also [`Self::replace_token`].
        fn rotate_token(account: u64, token_hash: &str) -> AccountInfo;
        /// Stops or resumes the account's calls and debits, on every shard.
        fn set_account_disabled(account: u64, is_disabled: bool) -> ();
        /// Deletes the account and its contracts. Its purses and mints become those of the account `sweep_to`.
        fn delete_account(account: u64, sweep_to: u64) -> ();
        fn get_usage(account: u64) -> AccountUsage;
        /// Changes the named quotas, and returns all of them.
        fn set_quotas(account: u64, quotas: &BTreeMap<String, u64>) -> BTreeMap<String, u64>;
        fn set_default_quotas(quotas: &BTreeMap<String, u64>) -> BTreeMap<String, u64>;
        /// As a home's. Without `account`, they are the operator's own sessions.
        fn list_sessions(account: Option<u64>, min_idle_ms: u64, cursor: Option<Cursor>) -> ListPage<SessionEntry>;
        fn close_session(account: Option<u64>, session: u64, min_idle_ms: u64) -> bool;
        fn describe_vat(vat: u64) -> VatDescription;
        fn get_vat_logs(vat: u64, after_index: Option<u64>) -> Vec<LogEntry>;
        fn suspend_vat(vat: u64) -> ();
        fn resume_vat(vat: u64) -> ();
        fn delete_vat(vat: u64) -> ();
        fn list_ledgers(cursor: Option<Cursor>) -> ListPage<LedgerEntry>;
        /// Returns the shards whose ledgers, accounts and paths the lists may lack, because shard 1 has lost state.
        fn list_stale_shards() -> Vec<u32>;
        /// Makes those lists agree with one page of the state of `shard`, and returns the cursor of the next.
        fn reconcile_registry(shard: u32, cursor: Option<&str>) -> Option<String>;
        /// Makes the calls of `ledger` stop waiting for messages that a shard has lost.
        fn reset_partitions(ledger: u64) -> ();
        /// Stops or resumes all new debits of a ledger, whatever its issuer does.
        fn set_ledger_frozen(ledger: u64, is_frozen: bool) -> ();
        fn get_escrow(shard: u32) -> EscrowEntry;
        /// Sets how much of its settlement feed each shard retains. Returns the operator's quotas.
        fn set_settlement_retention(size_bytes: u64) -> BTreeMap<String, u64>;
    }
}

impl Administration {
    /// Fails with `InvalidArgument` if `account` cannot be an account's id.
    pub fn find_account_by_id(
        &self,
        account: u64,
    ) -> impl Future<Output = Result<Option<AccountInfo>, ClientError>> + Send + use<> {
        self.0.call_typed("find_account", &(account,))
    }

    /// Creates an account with a new random token, whose secret never leaves this process.
    pub fn create_account_with_token(
        &self,
        name: &str,
    ) -> impl Future<Output = Result<(AccountInfo, Token), ClientError>> + Send + use<> {
        let (secret, token_hash) = draw_secret();
        self.create_account(name, &token_hash).map_ok(move |account| {
            let token = account.create_token(secret);
            (account, token)
        })
    }

    /// Returns a new random token in place of the account's own, whose sessions continue.
    pub fn renew_token(&self, account: u64) -> impl Future<Output = Result<Token, ClientError>> + Send + use<> {
        let (secret, token_hash) = draw_secret();
        self.0
            .call_typed("rotate_token", &(account, token_hash, true))
            .map_ok(move |info: AccountInfo| info.create_token(secret))
    }

    /// Revokes the tokens of the account's home, and returns a new random one.
    pub fn replace_token(&self, account: u64) -> impl Future<Output = Result<Token, ClientError>> + Send + use<> {
        let (secret, token_hash) = draw_secret();
        self.rotate_token(account, &token_hash).map_ok(move |info| info.create_token(secret))
    }
}
