//! What an account gives to one of its end users. `R` is the type of a reference.

use alloc::collections::BTreeMap;
use alloc::string::String;

use crate::limits::{MAX_SUBJECT_BYTES, MIN_LIMIT_PERIOD_US};
use crate::{Decode, Encode, Handle, PurseId, Result, ensure};

/// The argument of a home's `create_wallet`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct WalletOptions<R = Handle> {
    /// Names the user within the account. Agents and policies see it.
    pub subject: String,
    pub purses: BTreeMap<String, Allowance<R>>,
    /// Other objects that the user needs, such as agents.
    pub references: Option<BTreeMap<String, R>>,
}

/// A full purse, and what a wallet may spend of it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct Allowance<R = Handle> {
    pub purse: R,
    /// In units or items. Without it, the wallet can spend the whole balance.
    pub limit: Option<u64>,
    /// The limit is renewed after each period of this length. Without it, the limit applies once.
    pub period_us: Option<u64>,
}

/// The result of a wallet's `get_contents`. `P` is the type of a purse.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct WalletContents<P = Handle, R = Handle> {
    pub subject: String,
    pub purses: BTreeMap<String, WalletPurse<P>>,
    pub references: BTreeMap<String, R>,
}

/// The three facets through which a wallet's user has one purse.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct WalletPurse<R = Handle> {
    pub spending: R,
    pub read_only: R,
    pub deposit: R,
}

/// An entry of a home's `list_purses`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct AccountPurse {
    pub ledger: u64,
    pub ledger_name: String,
    pub purse: PurseId,
    /// Without holds. It is absent in a ledger of items.
    pub balance: Option<u64>,
    /// Present while the issuer has frozen this purse.
    pub is_frozen: Option<bool>,
}

/// Fails if no spending facet can have these arguments.
pub fn check_facet_terms(period_us: Option<u64>, subject: Option<&str>) -> Result {
    let period_us = period_us.unwrap_or(MIN_LIMIT_PERIOD_US);
    ensure!(
        period_us >= MIN_LIMIT_PERIOD_US,
        InvalidArgument,
        "`period_us` {period_us} is below {MIN_LIMIT_PERIOD_US}"
    );
    let is_valid = subject.is_none_or(|subject| (1..=MAX_SUBJECT_BYTES).contains(&subject.len()));
    ensure!(is_valid, InvalidArgument, "`subject` must have 1 to {MAX_SUBJECT_BYTES} bytes");
    Ok(())
}
