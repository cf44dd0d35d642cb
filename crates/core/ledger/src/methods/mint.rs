//! The methods of the whole ledger: those of the mint, the public facet and the auditor, and the recovery from a leak.
//!
//! An object id contains the epoch in which its reference was made, and revocation starts a new epoch. The authority to revoke is
//! the account's, through its home, because whoever holds a leaked reference must not be able to use it.

use kenvat_interface::LedgerInfo;
use kenvat_protocol::Status;
use kenvat_shard_state::Failure;

use super::{Clearance, Progress, return_if_waiting};
use crate::call::{Call, Method, Setting};
use crate::ids::{Facet, LedgerObject, PurseKey, PurseObject, get_revocation_limit};
use crate::journal::JournalSize;
use crate::messages::Revocation;
use crate::operation::{Answer, Operation};
use crate::policy::Verdict;
use crate::settings::{Authority, Settings};
use crate::steps::Wait;
use crate::store::create_closed_refusal;

/// Each confirmation visits all of a ledger's unconfirmed changes. The operator's are not limited.
const MAX_UNCONFIRMED_CHANGE_COUNT: usize = 1024;

fn check_creator(is_creator: bool, call: &Call, subject: &str) -> Result<(), Failure> {
    let create_reason = || format!("account {} did not create this {subject}", call.owner.account);
    if is_creator { Ok(()) } else { Err(Failure::new_refusal(Status::Forbidden, create_reason())) }
}

impl Operation<'_> {
    pub fn run_ledger_method(
        &mut self,
        call: &Call,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        self.check_target(call, settings)?;
        let (ledger, treasury) = (call.ledger, PurseKey::from_treasury(call.ledger));
        let revoker = (call.owner.account, call.caller.shard());
        let create_answer = |object: LedgerObject| Answer::from_reference(object.to_reference(ledger));
        Ok(Progress::Answered(match call.method {
            Method::GetLedger => create_answer(LedgerObject::Public),
            Method::GetAuditor => create_answer(LedgerObject::Auditor(settings.mint_epoch)),
            Method::GetTreasury => {
                let epoch =
                    self.service.store.find_purse(treasury, self.host)?.ok_or_else(create_closed_refusal)?.epoch;
                create_answer(LedgerObject::Purse(PurseObject { key: treasury, epoch, facet: Facet::Full }))
            }
            Method::GetInfo => self.describe_ledger(settings),
            Method::GetItemMetadata { item } => {
                let text = self.service.store.read_metadata(ledger, item, self.host)?;
                // An issue to another shard stores its metadata when its reservation ends, which is after its credit.
                let may_be_issued = text.is_none() && !settings.is_fungible();
                return_if_waiting!(self.check_settled_balance(treasury, clearance).filter(|_| may_be_issued));
                Answer::from_value(&text)
            }
            Method::Configure(ref setting) => return self.change_setting(call, setting, settings, clearance),
            Method::AwaitFacets(ref facets) => {
                let facet = facets.iter().find(|&&facet| self.service.steps.has_reservation(facet));
                return_if_waiting!(facet.map(|&facet| Wait::Facet(facet)));
                Answer::from_value(&())
            }
            Method::RecoverMint => {
                check_creator(call.owner.account == settings.issuer, call, "ledger")?;
                create_answer(LedgerObject::Mint(settings.mint_epoch))
            }
            // The mint hands out the treasury and an auditor facet, so those are revoked with it.
            Method::RevokeMint => {
                check_creator(call.owner.account == settings.issuer, call, "ledger")?;
                let epoch = self.service.store.revoke_purse(treasury, self.host)?;
                let mint_epoch = self.revoke_mint(settings.clone())?;
                self.end_revoked_calls(Revocation { purse: treasury, epoch, mint_epoch }, revoker)?;
                create_answer(LedgerObject::Mint(mint_epoch))
            }
            // A revoked reference names the purse too, so that an owner who has lost the result can repeat the call.
            Method::RevokePurse(key) => {
                let purse = self.service.store.find_purse(key, self.host)?.ok_or_else(create_closed_refusal)?;
                check_creator(call.owner.account == purse.account, call, "purse")?;
                if purse.epoch >= get_revocation_limit(key.id) {
                    let reason = format!("purse {} cannot be revoked any more; move its funds to a new purse", key.id);
                    return Err(Failure::new_refusal(Status::LimitExceeded, reason));
                }
                let epoch = self.service.store.revoke_purse(key, self.host)?;
                self.end_revoked_calls(Revocation { purse: key, epoch, mint_epoch: settings.mint_epoch }, revoker)?;
                create_answer(LedgerObject::Purse(PurseObject { key, epoch, facet: Facet::Full }))
            }
            _ => return Ok(Progress::Delegated),
        }))
    }

    fn describe_ledger(&self, settings: &Settings) -> Answer {
        let steps = &self.service.steps;
        let is_confirmed = |version| steps.iterate_unconfirmed(settings.ledger).all(|(other, _)| other != version);
        let shards = steps.iterate_unconfirmed(settings.ledger).flat_map(|(_, shards)| shards).map(|shard| shard.0);
        let shards = std::collections::BTreeSet::from_iter(shards);
        Answer::from_value(&LedgerInfo {
            name: settings.name.clone(),
            supply: settings.supply,
            policy: settings.policy.as_ref().map(|policy| policy.vat.0),
            partition_count: Some(settings.partition_count()).filter(|&count| count > 1),
            is_frozen: settings.freeze_versions.into_iter().flatten().any(is_confirmed).then_some(true),
            is_policy_exempt: settings.is_policy_exempt.then_some(true),
            is_seizable: settings.is_seizable.then_some(true),
            unconfirmed_shards: (!shards.is_empty()).then(|| shards.into_iter().collect()),
        })
    }

    fn change_setting(
        &mut self,
        call: &Call,
        setting: &Setting,
        old_settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        return_if_waiting!(clearance.step.is_none().then_some(Wait::Clearance));
        let is_operator = call.target == LedgerObject::Administration;
        let iterate_versions = || self.service.steps.iterate_unconfirmed(call.ledger).map(|(version, _)| version);
        // Each change has a version of its own, so the oldest one bounds their number.
        let max_count = iterate_versions().next().map_or(0, |version| old_settings.version - version + 1);
        if !is_operator
            && max_count >= MAX_UNCONFIRMED_CHANGE_COUNT as u64
            && iterate_versions().nth(MAX_UNCONFIRMED_CHANGE_COUNT - 1).is_some()
        {
            let reason = format!(
                "{MAX_UNCONFIRMED_CHANGE_COUNT} changes of the ledger wait for the `unconfirmed_shards` of get_info"
            );
            return Err(Failure::new_refusal(Status::QuotaExceeded, reason));
        }
        let mut settings = Settings { version: old_settings.version + 1, ..old_settings.clone() };
        let create_refusal = |reason| Err(Failure::new_refusal(Status::Forbidden, reason));
        match *setting {
            Setting::Frozen(is_frozen) => {
                let authority = if is_operator { Authority::Operator } else { Authority::Issuer };
                let version = &mut settings.freeze_versions[authority as usize];
                *version = is_frozen.then(|| version.unwrap_or(settings.version));
            }
            Setting::Journal { entry_count, max_age_us } => {
                let size = JournalSize { entry_count, max_age_us };
                return_if_waiting!(self.check_journal_quotas(call, &settings, size, clearance)?);
                self.configure_journal(&mut settings, size)?
            }
            Setting::Policy(_) | Setting::PolicyExempt(_) if settings.policy.is_none() => {
                return create_refusal("the ledger has no policy");
            }
            Setting::Reset => {
                return Ok(Progress::Unconfirmed(settings.version, self.start_reset(settings, call.owner.account)));
            }
            Setting::PolicyExempt(is_exempt) => settings.is_policy_exempt = is_exempt,
            // Holders may rely on a policy's attested code, so one that exists is never replaced.
            Setting::Policy(ref policy) => {
                return_if_waiting!(self.check_verdict(call, old_settings, clearance.verdict)?);
                let old_policy = settings.policy.replace(policy.clone()).map(|policy| policy.vat);
                if !matches!(*clearance.verdict, Verdict::Approved { policy } if Some(policy) == old_policy) {
                    return create_refusal("another call has replaced the policy meanwhile");
                }
            }
        }
        let version = settings.version;
        Ok(Progress::Unconfirmed(version, self.publish_settings(settings, call.owner.account)?))
    }
}
