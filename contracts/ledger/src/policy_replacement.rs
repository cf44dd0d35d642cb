//! Lets the issuer replace a policy that has been deleted, which would otherwise refuse every operation for good.
//!
//! Holders may rely on a policy's attested code, so one that exists is never replaced. Only the kernel answers the call that
//! checks this, so a contract cannot feign its deletion.

use kenvat::rights::PolicyRef;
use kenvat::system::get_sender_account;
use kenvat::{Decode, Encode, Reply, Result, Status, ensure, format_error, get_time_us};

use crate::LedgerState;
use crate::budget::{Caller, Pool};
use crate::facets::trim_restriction;
use crate::operations::Operation;
use crate::policy::{check_policy, set_required_timer};
use crate::settings::Setting;

#[derive(Encode, Decode)]
#[value(positional)]
pub struct PolicyReplacement {
    /// The vat whose deletion is being checked.
    old_policy_vat: u64,
    new_policy: PolicyRef,
}

/// Converts the answer to the old policy's attestation into the verdict on its replacement.
pub fn check_deletion(attestation: Result) -> Result {
    let is_deleted = attestation.is_err_and(|error| error.status() == Status::VatDeleted);
    ensure!(is_deleted, Forbidden, "it still exists, and only a deleted policy can be replaced");
    Ok(())
}

impl LedgerState {
    pub fn request_replacement(&mut self, mut new_policy: PolicyRef, reply: &mut Reply) -> Result {
        check_policy(&new_policy)?;
        let old_policy =
            self.options.policy.as_ref().ok_or_else(|| format_error!(Forbidden, "the ledger has no policy"))?;
        let (account, operation_id, old_policy_vat) =
            (get_sender_account(), self.pending.last_id + 1, old_policy.get_vat());
        self.budget.reserve_usage(Caller::from_sender(), Pool::PendingOperations, 1)?;
        trim_restriction(&mut new_policy.0, &["approve"]);
        if let Err(error) = old_policy.0.attest_code().send_with_id(operation_id) {
            self.budget.release_usage(account, Pool::PendingOperations, 1);
            // Version 0.2.0 accepted a right to reply as the policy, which can never be called.
            if error.status() != Status::InvalidReference {
                return Err(error);
            }
            self.change_setting(Setting::Policy(new_policy), reply);
            return Ok(());
        }
        let deadline_us = get_time_us().saturating_add(self.get_policy_timeout_us());
        set_required_timer(operation_id, deadline_us);
        let operation = Operation::ReplacePolicy(PolicyReplacement { old_policy_vat, new_policy }, reply.take());
        let scope = self.create_scope(&operation);
        self.push_pending(Caller::from_sender(), operation, scope, Some(deadline_us));
        Ok(())
    }

    pub fn execute_replacement(&mut self, replacement: PolicyReplacement, reply: &mut Reply) {
        if self.get_policy_vat() == Some(replacement.old_policy_vat) {
            self.change_setting(Setting::Policy(replacement.new_policy), reply);
        } else {
            reply.send_error(format_error!(Forbidden, "another call has replaced the policy meanwhile"));
        }
    }
}
