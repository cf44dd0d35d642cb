//! An account's home, and the control facet of its vats.

use std::collections::BTreeMap;

use futures_util::TryFutureExt;
use kenvat_interface::{
    AccountPurse, ByteString, Decode, Decoder, Encode, Encoder, LedgerOptions, OfferInfo, Page, WalletContents,
    WalletOptions,
};
pub use kenvat_protocol::drain::DrainOptions;
use kenvat_protocol::{ShardId, Token};

use super::{AccountInfo, Mint, Purse};
use crate::{ClientError, Reference, define_object};

/// Where a list continues. Only the object that returned it can interpret it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(Vec<u8>);

impl Encode for Cursor {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        encoder.write_encoded(&self.0);
    }
}

impl Decode<'_> for Cursor {
    fn decode(decoder: &mut Decoder<'_>) -> kenvat_interface::Result<Self> {
        Ok(Self(decoder.read_encoded()?.to_vec()))
    }
}

/// One part of a built-in object's list.
#[derive(Clone, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct ListPage<T> {
    pub items: Vec<T>,
    pub next: Option<Cursor>,
}

/// The module of a new or upgraded vat.
#[derive(Clone, Copy, Debug)]
pub enum Code<'a> {
    /// Stored only on the vat's shard, which suits a module that is used once.
    Inline(&'a [u8]),
    /// What `upload` returned.
    Hash(&'a str),
}

impl Encode for Code<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        match self {
            Self::Inline(module) => encoder.write_bytes(module),
            Self::Hash(hash) => encoder.write_str(hash),
        }
    }
}

#[derive(Clone, Copy, Encode)]
#[value(crate = kenvat_interface)]
pub struct SpawnOptions<'a> {
    pub code: Code<'a>,
    /// A tuple of start arguments.
    pub arguments: Option<&'a (dyn Encode + Sync)>,
    pub upgradable: bool,
    /// `None` places an account's first vat on its home's shard, and later ones on the shards in rotation.
    pub shard: Option<u32>,
}

impl<'a> SpawnOptions<'a> {
    pub fn new(code: Code<'a>) -> Self {
        Self { code, arguments: None, upgradable: false, shard: None }
    }
}

#[derive(Clone, Copy, Encode)]
#[value(crate = kenvat_interface)]
pub struct UpgradeOptions<'a> {
    pub code: Code<'a>,
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
struct UpgradeArguments<'a> {
    code: Code<'a>,
    drain_timeout_ms: Option<u64>,
    drop_tasks: bool,
    dry_run: bool,
}

#[derive(Clone, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct SpawnedVat {
    pub root: Reference,
    pub control: VatControl,
}

#[derive(Clone, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct CreatedLedger {
    pub root: Mint,
}

/// What the kernel attests about a vat and, for [`Home::describe`], about the reference's restriction.
#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct VatDescription {
    pub vat: u64,
    pub role: String,
    pub code_hash: Option<String>,
    pub upgradable: bool,
    pub interface: Option<String>,
    pub methods: Option<Vec<String>>,
    pub expiry_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct AccountUsage {
    pub usage: BTreeMap<String, u64>,
    pub quotas: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct NamedReference {
    pub name: String,
    pub vat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct DirectoryEntry {
    pub path: String,
    pub vat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct ExportedToken {
    pub shard: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct TokenEntry {
    pub token_hash: String,
    pub label: Option<String>,
    pub vat: u64,
    pub expiry_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct SessionEntry {
    pub session: u64,
    /// The vat of its token's target.
    pub vat: u64,
    /// It is up to 10 s less than the time since its last request.
    pub idle_ms: u64,
    pub idle_timeout_ms: u64,
    pub pending_call_count: u64,
    pub event_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct WalletEntry {
    pub subject: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct LogEntry {
    pub index: u64,
    pub time_us: u64,
    /// From 1 (error) to 4 (debug).
    pub level: u8,
    pub text: String,
}

define_object! {
    /// The target of an account's token.
    pub struct Home {
        fn get_account() -> AccountInfo;
        fn get_usage() -> AccountUsage;
        fn set_reference(name: &str, reference: &Reference) -> ();
        fn get_reference(name: &str) -> Reference;
        fn remove_reference(name: &str) -> ();
        fn list_references(cursor: Option<Cursor>) -> ListPage<NamedReference>;
        /// Returns the module's hash.
        fn upload(module: &ByteString) -> String;
        fn remove_upload(code_hash: &str) -> ();
        fn spawn(options: SpawnOptions<'_>) -> SpawnedVat;
        fn create_ledger(options: &LedgerOptions<Reference>) -> CreatedLedger;
        /// Lists the account's purses in the ledger that `ledger` points into.
        fn recover_purses(ledger: &Reference, cursor: Option<u64>) -> Page<Purse>;
        /// Returns the mint of the ledger with this vat id, which the account must have created.
        fn recover_mint(ledger: u64) -> Mint;
        /// Invalidates every reference to that mint and to its treasury, and returns a new mint.
        fn revoke_mint(ledger: u64) -> Mint;
        /// Invalidates every reference to a purse that the account created, and returns a new one.
        fn revoke_purse(purse: &Purse) -> Purse;
        /// Lists the account's purses in all ledgers.
        fn list_purses(cursor: Option<Cursor>) -> ListPage<AccountPurse>;
        /// Lists the account's open offers at all agents.
        fn list_offers(cursor: Option<Cursor>) -> ListPage<OfferInfo>;
        /// Fails if the subject has a wallet, unless `replace` is true. A replaced wallet keeps its tokens.
        fn create_wallet(options: &WalletOptions<Reference>, replace: bool) -> Wallet;
        fn get_wallet(subject: &str) -> Wallet;
        /// Closes the wallet's spending facets, and revokes its tokens. Its purses stay.
        fn delete_wallet(subject: &str) -> ();
        fn list_wallets(cursor: Option<Cursor>) -> ListPage<WalletEntry>;
        fn describe(reference: &Reference) -> VatDescription;
        /// See also [`Self::create_token`].
        fn export_token(reference: &Reference, token_hash: &str, label: Option<&str>) -> ExportedToken;
        fn revoke_token(token_hash: &str) -> ();
        fn list_tokens(cursor: Option<Cursor>) -> ListPage<TokenEntry>;
        /// Lists the sessions of all of the account's tokens. A page can be empty and still have a successor.
        fn list_sessions(min_idle_ms: u64, cursor: Option<Cursor>) -> ListPage<SessionEntry>;
        /// Returns false, and has no effect, unless [`Self::list_sessions`] would list `session`.
        fn close_session(session: u64, min_idle_ms: u64) -> bool;
        /// Returns the path for [`Self::lookup`].
        fn publish(name: &str, reference: &Reference) -> String;
        fn unpublish(name: &str) -> ();
        fn lookup(path: &str) -> Reference;
        fn list_directory(cursor: Option<Cursor>) -> ListPage<DirectoryEntry>;
    }

    /// What an account has given to one end user.
    pub struct Wallet {
        fn get_contents() -> WalletContents<Purse, Reference>;
    }

    /// The rights of a vat's owner.
    pub struct VatControl {
        fn describe() -> VatDescription;
        fn get_logs(after_index: Option<u64>) -> Vec<LogEntry>;
        /// Replaces the code once the contract's tasks have finished, or fails if some remain after 10 s.
        fn upgrade(options: UpgradeOptions<'_>) -> ();
        fn delete() -> ();
    }
}

impl VatControl {
    /// Like [`Self::upgrade`], with another timeout or with the permission to drop tasks.
    pub fn upgrade_with_drain(
        &self,
        code: Code<'_>,
        options: DrainOptions,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.send_upgrade(code, options, false)
    }

    /// Fails like [`Self::upgrade_with_drain`] would, but keeps the old code and its tasks in any case.
    pub fn check_upgrade(
        &self,
        code: Code<'_>,
        options: DrainOptions,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.send_upgrade(code, options, true)
    }

    fn send_upgrade(
        &self,
        code: Code<'_>,
        options: DrainOptions,
        dry_run: bool,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        let arguments =
            UpgradeArguments { code, drain_timeout_ms: options.timeout_ms(), drop_tasks: options.drop_tasks, dry_run };
        self.0.call_typed("upgrade", &(arguments,))
    }
}

impl Home {
    /// As [`Self::set_reference`], but replaces the reference of a taken name.
    pub fn replace_reference(
        &self,
        name: &str,
        reference: &Reference,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.call_typed("set_reference", &(name, reference, true))
    }

    /// As [`Self::publish`], but replaces the reference of a taken name.
    pub fn republish(
        &self,
        name: &str,
        reference: &Reference,
    ) -> impl Future<Output = Result<String, ClientError>> + Send + use<> {
        self.0.call_typed("publish", &(name, reference, true))
    }

    /// Exports `reference` under a new random secret, which never leaves this process.
    pub fn create_token(
        &self,
        reference: &Reference,
        label: Option<&str>,
    ) -> impl Future<Output = Result<Token, ClientError>> + Send + use<> {
        let (secret, token_hash) = draw_secret();
        self.export_token(reference, &token_hash, label)
            .map_ok(move |token| Token { shard: ShardId(token.shard), secret })
    }

    /// As [`Self::create_token`]. The token and its sessions end at the Unix time `expiry_us`.
    pub fn create_expiring_token(
        &self,
        reference: &Reference,
        label: Option<&str>,
        expiry_us: u64,
    ) -> impl Future<Output = Result<Token, ClientError>> + Send + use<> {
        let (secret, token_hash) = draw_secret();
        self.0
            .call_typed("export_token", &(reference, token_hash, label, expiry_us))
            .map_ok(move |token: ExportedToken| Token { shard: ShardId(token.shard), secret })
    }
}

/// Returns a random token secret and its hash in hexadecimal.
pub(super) fn draw_secret() -> ([u8; 32], String) {
    let secret: [u8; 32] = rand::random();
    (secret, hash_secret(&secret))
}

/// Returns the `token_hash` argument for a token with `secret`.
pub fn hash_secret(secret: &[u8; 32]) -> String {
    hex::encode(kenvat_protocol::TokenHash::from_secret(secret).0)
}
