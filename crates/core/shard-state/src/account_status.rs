//! Whether the operator has disabled or deleted an account.
//!
//! The status is stored among the account's [`QuotaOverrides`], because those reach every shard, also one that is added later.

use kenvat_protocol::{AccountId, Status};

use crate::{QuotaOverrides, Refusal};

const DISABLED_KEY: &str = "is_disabled";
const HEIR_KEY: &str = "heir";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AccountStatus {
    #[default]
    Enabled,
    Disabled,
    /// Its purses, and the payouts that reach it later, belong to `heir`.
    Deleted {
        heir: AccountId,
    },
}

impl AccountStatus {
    #[inline]
    pub fn check_enabled(self, account: AccountId) -> Result<(), Refusal> {
        let action = match self {
            Self::Enabled => return Ok(()),
            Self::Disabled => "disabled",
            Self::Deleted { .. } => "deleted",
        };
        Err(Refusal::new(Status::Forbidden, format!("the operator has {action} account {account}")))
    }
}

impl QuotaOverrides {
    pub fn get_status(&self) -> AccountStatus {
        match self.0.get(HEIR_KEY) {
            Some(&heir) => AccountStatus::Deleted { heir: AccountId(heir) },
            None if self.0.contains_key(DISABLED_KEY) => AccountStatus::Disabled,
            None => AccountStatus::Enabled,
        }
    }

    pub fn set_status(&mut self, status: AccountStatus) {
        self.0.retain(|name, _| name != DISABLED_KEY && name != HEIR_KEY);
        self.0.extend(match status {
            AccountStatus::Enabled => None,
            AccountStatus::Disabled => Some((DISABLED_KEY.into(), 1)),
            AccountStatus::Deleted { heir } => Some((HEIR_KEY.into(), heir.0)),
        });
    }
}
