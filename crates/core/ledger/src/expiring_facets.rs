//! Gives the expiry of a reference to the facets that it returns, which are rights to the same purse or mint.

use std::sync::Arc;

use kenvat_protocol::message::{Expiry, ObjectReference, ShardTime};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_shard_state::{Failure, Host};

use crate::call::{Call, Method};
use crate::ids::LedgerObject;
use crate::methods::{Clearance, Progress};
use crate::operation::Operation;
use crate::settings::Settings;

/// Wraps `method` in [`Method::WithExpiry`] if it asks an expiring `target` for a facet. The other methods return the public facet,
/// or a new purse of the caller's account.
#[inline]
pub fn attach_expiry(method: &mut Method, target: &ObjectReference, host: &dyn Host) {
    use Method::{CreateSpendingFacet, GetAuditor, GetFacet, GetTreasury};
    if let Some(restriction) = &target.restriction
        && restriction.expiry != Expiry::Never
        && matches!(method, GetFacet(_) | CreateSpendingFacet { .. } | GetTreasury | GetAuditor)
        && host.get_format_version() >= FORMAT_VERSION_5
    {
        *method = Method::WithExpiry(Box::new(method.clone()), restriction.expiry.clone());
    }
}

/// An [inherited](Expiry::is_inherited) expiry ends the making of offers with `destination`, but not the payouts of open ones.
#[inline]
pub fn lift_inherited_expiry(destination: &mut ObjectReference, time: &ShardTime) {
    if let Some(restriction) = &mut destination.restriction
        && restriction.expiry.is_inherited()
        && !restriction.expiry.has_passed(time)
    {
        Arc::make_mut(restriction).expiry = Expiry::Never;
    }
}

impl Operation<'_> {
    /// Runs `call` as `method`, and gives `expiry` to the facet in its answer.
    #[cold]
    pub fn run_expiring_method(
        &mut self,
        call: &Call,
        (method, expiry): (&Method, &Expiry),
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let call = Call { method: method.clone(), ..call.clone() };
        let progress = match call.target {
            LedgerObject::Purse(target) => self.run_purse_method(&call, (target, expiry), settings, clearance),
            _ => self.run_ledger_method(&call, settings, clearance),
        };
        Ok(match progress? {
            Progress::Answered(answer) => Progress::Answered(answer.limit_expiry(expiry)),
            progress => progress,
        })
    }
}
