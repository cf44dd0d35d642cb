//! The issuer's authority over single purses, which only a ledger that was created with `is_seizable` has.
//!
//! A seizure is a redemption that names its source by id. Both methods run on the shard of the purse, which learns of a revocation of
//! the mint only after its answer. So their entry [asks the mint's shard](Call::needs_mint_check) first. As the call can wait
//! after that, it takes effect only through a second message to that shard, while its purse waits: the credit, or `CheckMint`.

use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, ShardId, Status, VatId};
use kenvat_shard_state::{Failure, Refusal};

use super::{Clearance, Progress, return_if_waiting};
use crate::call::Call;
use crate::ids::{LedgerObject, PurseKey};
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::policy::Verdict;
use crate::queries::create_unknown_purse_failure;
use crate::settings::Settings;
use crate::steps::{StepId, Wait};
use crate::store::{Purse, require};

pub fn create_frozen_refusal() -> Refusal {
    Refusal::new(Status::Forbidden, "the issuer has frozen the purse")
}

impl Operation<'_> {
    /// Returns the open purse that a seizure or a freeze names, whatever revocations it has had.
    pub(super) fn resolve_seizable_purse(
        &mut self,
        call: &Call,
        purse: PurseKey,
        settings: &Settings,
    ) -> Result<PurseKey, Failure> {
        match call.target {
            // The call has overtaken the home's settings, and no call of an earlier mint may follow it.
            LedgerObject::Mint(mint_epoch)
                if mint_epoch > settings.mint_epoch && self.shard() != call.ledger.shard() =>
            {
                self.store_settings(Settings { mint_epoch, ..settings.clone() }.into())
            }
            _ => self.check_target(call, settings)?,
        }
        require!(settings.is_seizable, Forbidden, "the ledger was not created with `is_seizable`");
        let row = self.service.store.find_purse(purse, self.host)?;
        row.map(|_| purse).ok_or_else(|| create_unknown_purse_failure(purse.id))
    }

    /// A freeze waits for the purse's reservations, so that no transfer is credited after its answer. Later debits wait behind it.
    pub(super) fn set_purse_frozen(
        &mut self,
        call: &Call,
        is_frozen: bool,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let purse = self.resolve_source(call, settings)?.purse;
        return_if_waiting!(self.check_settled_balance(purse, clearance).filter(|_| is_frozen));
        if self.shard() != call.ledger.shard()
            && !matches!(clearance.verdict, Verdict::Approved { .. })
            && self.host.get_format_version() >= FORMAT_VERSION_5
            && let Some(step) = clearance.step
        {
            self.send_peer(call.ledger.shard(), call.owner.account, PeerMessage::CheckMint(step, call.ledger));
            return Ok(Progress::Wait(Wait::Balance(purse)));
        }
        self.service.store.set_purse_frozen(purse, is_frozen, self.host)?;
        Ok(Progress::from_value(&()))
    }

    pub fn report_mint_epoch(
        &mut self,
        shard: ShardId,
        account: AccountId,
        step: StepId,
        ledger: VatId,
    ) -> Result<(), StateError> {
        let mint_epoch = self.find_settings(ledger)?.map_or(0, |settings| settings.mint_epoch);
        self.send_peer(shard, account, PeerMessage::MintChecked(step, ledger, mint_epoch));
        Ok(())
    }

    pub fn handle_mint_epoch(&mut self, step: StepId, ledger: VatId, mint_epoch: u64) -> Result<(), StateError> {
        if let Some(settings) = self.find_settings(ledger)?.filter(|settings| settings.mint_epoch < mint_epoch) {
            self.store_settings(Settings { mint_epoch, ..(*settings).clone() }.into());
        }
        self.service.steps.approve_step(step);
        self.service.steps.wake_step(step);
        Ok(())
    }

    /// Fails if `call` may not debit `purse`, although that has the funds. Neither a freeze nor a disabled owner stops a seizure.
    #[inline]
    pub(super) fn check_debit_permitted(&mut self, call: &Call, purse: Purse) -> Result<(), Failure> {
        match call.is_enforcement() {
            true => self.check_accounts_enabled(call, call.owner.account),
            false if purse.is_frozen => Err(create_frozen_refusal().into()),
            false => self.check_accounts_enabled(call, purse.account),
        }
    }
}
