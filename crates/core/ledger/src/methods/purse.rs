//! The methods of a purse and its facets that move no amount.

use kenvat_protocol::Status;
use kenvat_protocol::message::Expiry;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_shard_state::Failure;

use super::seizure::create_frozen_refusal;
use super::{Clearance, Progress, return_if_waiting};
use crate::call::{Call, Method};
use crate::ids::{Facet, HoldKey, LedgerObject, PurseKey, PurseObject};
use crate::operation::{Answer, Operation};
use crate::policy::Verdict;
use crate::settings::Settings;
use crate::steps::{Viewer, Wait};
use crate::store::require;

impl Operation<'_> {
    /// Stops the debits of a spending facet at once, and ends when those that have left its purse have been credited or returned.
    fn close_facet(&mut self, facet: PurseKey, clearance: &Clearance<'_>) -> Result<Progress, Failure> {
        // An earlier release would run the waiting step again, and find the facet closed.
        let has_reservation =
            self.service.steps.has_reservation(facet) && self.host.get_format_version() >= FORMAT_VERSION_5;
        return_if_waiting!((has_reservation && clearance.step.is_none()).then_some(Wait::Clearance));
        let result = match clearance.verdict {
            Verdict::Approved { .. } => Ok(()),
            _ => self.service.store.close_spending_facet(facet, self.host).map(|()| {
                self.service.steps.wake_source(facet);
                clearance.step.into_iter().for_each(|step| self.service.steps.approve_step(step));
            }),
        };
        // The error of a repeated `close` must not precede those credits either.
        let must_wait = has_reservation && !matches!(result, Err(Failure::State(_)));
        return_if_waiting!(must_wait.then_some(Wait::Facet(facet)));
        result.map(|()| Progress::from_value(&()))
    }

    /// The decoder has checked that the facet of `target` permits the method. A new spending facet stops at `expiry`.
    pub fn run_purse_method(
        &mut self,
        call: &Call,
        (target, expiry): (PurseObject, &Expiry),
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        match &call.method {
            Method::WaitForReceipt(key) => return self.wait_for_receipt(call, (target, key), clearance),
            Method::Close if target.facet == Facet::Spending => return self.close_facet(target.key, clearance),
            _ => {}
        }
        let access = self.resolve_purse(target)?;
        let (purse, viewer) = (access.purse, Viewer::new(call, clearance.step));
        if call.get_footprint().reads_balance() {
            return_if_waiting!(self.check_settled_balance(purse, clearance));
        }
        let store = &mut self.service.store;
        Ok(Progress::Answered(match call.method {
            Method::GetId => Answer::from_value(&purse.id),
            Method::GetLedger => Answer::from_reference(LedgerObject::Public.to_reference(call.ledger)),
            Method::GetBalance => Answer::from_value(&store.read_balance(purse, self.host)?),
            Method::ListItems { cursor } => Answer::from_value(&store.list_items(purse, cursor, self.host)?),
            Method::ListHolds { cursor } => Answer::from_value(&self.create_hold_page(purse, cursor, viewer)?),
            Method::InspectOffer { offer_key } => {
                match (self.describe_offer(HoldKey { purse, offer_key }, settings, viewer)?, call.reply) {
                    ((Some(fallback), Some(offer)), Some(reply)) => {
                        self.request_offer_info((purse, call.owner.account), offer, &fallback, reply);
                        return Ok(Progress::ReplyPassed);
                    }
                    ((info, _), _) => Answer::from_value(&info),
                }
            }
            Method::CancelOffer { offer_key } => {
                return self.cancel_offer(call, (access, offer_key), settings, clearance);
            }
            Method::GetFacet(facet) => Answer::from_reference(PurseObject { facet, ..target }.to_reference()),
            Method::CreateSpendingFacet { limit, period_us, ref subject } => {
                let may_name_subject = subject.is_none() || !call.owner.is_delegated();
                require!(
                    may_name_subject,
                    Forbidden,
                    "a token for less than its whole account cannot name a `subject`"
                );
                let key = self.create_spending_facet(
                    purse,
                    (limit, period_us, expiry),
                    subject.clone(),
                    call.owner,
                    settings,
                )?;
                Answer::from_reference(PurseObject { key, epoch: 0, facet: Facet::Spending }.to_reference())
            }
            Method::GetSpendingLimit => {
                let facet = access.facet_key().map(|facet| store.find_spending_facet(facet, self.host)).transpose()?;
                let facet = facet
                    .flatten()
                    .ok_or_else(|| Failure::new_refusal(Status::Forbidden, "only a spending facet has a limit"));
                Answer::from_value(&facet?.remaining_count)
            }
            Method::SetListener(ref listener) => {
                Answer::from_value(&store.set_listener(purse, listener.as_ref(), call.owner, self.host)?)
            }
            Method::Close => {
                // Its later payouts would go to a purse that is not frozen.
                if store.find_purse(purse, self.host)?.is_some_and(|purse| purse.is_frozen) {
                    return Err(create_frozen_refusal().into());
                }
                store.close_purse(purse, self.host)?;
                self.service.steps.wake_source(purse);
                Answer::from_value(&())
            }
            Method::GetStatement { cursor } => return self.run_history_read(call, cursor, None, settings),
            Method::FindOutcome { offer_key, cursor } => {
                return self.run_history_read(call, cursor, Some(offer_key), settings);
            }
            _ => unreachable!("`{}` is no method of a purse", call.get_method_name()),
        }))
    }
}
