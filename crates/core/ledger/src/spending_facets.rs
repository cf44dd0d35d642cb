//! Creates spending facets. The kernel creates and closes those of wallets directly, so that no limit on calls can refuse a close.

use std::sync::Arc;

use kenvat_protocol::AccountId;
use kenvat_protocol::message::{Expiry, ObjectReference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_shard_state::{Failure, Host};
use serde::{Deserialize, Serialize};

use crate::LedgerService;
use crate::call::{Call, Method};
use crate::ids::{Facet, LedgerObject, Owner, PurseKey, PurseObject, get_service_vat};
use crate::messages::{Mode, PeerMessage, StepRequest};
use crate::operation::Operation;
use crate::settings::Settings;

/// What a home requests for one purse of a wallet.
#[derive(Serialize, Deserialize)]
pub struct WalletFacetOrder {
    pub account: AccountId,
    pub subject: String,
    /// A full purse of this shard.
    pub purse: PurseObject,
    pub limit: u64,
    pub period_us: Option<u64>,
    /// The facets of `purse` in the wallet that is being replaced.
    pub predecessors: Vec<PurseKey>,
}

impl LedgerService {
    /// The facet has the idempotency keys of the subject's earlier facets of that purse.
    pub fn create_wallet_facet(
        &mut self,
        order: WalletFacetOrder,
        host: &mut dyn Host,
    ) -> Result<ObjectReference, Failure> {
        let WalletFacetOrder { account, subject, purse, limit, period_us, predecessors } = order;
        let mut operation = Operation::new(self, host);
        let settings = operation.load_settings(purse.key.ledger())?;
        operation.service.store.resolve_purse(purse.key, purse.epoch, operation.host)?;
        let key = operation.create_spending_facet(
            purse.key,
            (limit, period_us, &Expiry::Never),
            Some(subject),
            account.into(),
            &settings,
        )?;
        for &predecessor in &predecessors {
            operation.service.store.share_subject_keys(predecessor, true, operation.host)?;
        }
        // A predecessor can still get a call after its repeat has reached the new facet.
        for facet in predecessors.into_iter().chain([key]) {
            operation.service.store.share_subject_keys(facet, false, operation.host)?;
        }
        operation.finish()?;
        Ok(PurseObject { key, epoch: 0, facet: Facet::Spending }.to_reference())
    }

    /// Closes those of `facets` that are open. Returns true if payments through them are on their way, whose end answers `reply`.
    pub fn close_wallet_facets(
        &mut self,
        facets: &[PurseKey],
        reply: Option<ReplyTarget>,
        host: &mut dyn Host,
    ) -> Result<bool, StateError> {
        let mut operation = Operation::new(self, host);
        for &facet in facets {
            operation.service.store.share_subject_keys(facet, true, operation.host)?;
            let result = operation.service.store.close_spending_facet(facet, operation.host);
            result.or_else(|failure| failure.into_refusal().map(drop))?;
            operation.service.steps.wake_source(facet);
        }
        let facets =
            Vec::from_iter(facets.iter().copied().filter(|&facet| operation.service.steps.has_reservation(facet)));
        let wait = reply.zip(facets.first().map(|facet| facet.ledger()));
        if let Some((ReplyTarget { account, .. }, ledger)) = wait {
            let (shard, number) = (operation.shard(), operation.service.allocate_number());
            let call = Arc::new(Call {
                caller: get_service_vat(shard),
                owner: account.into(),
                reply,
                ledger,
                target: LedgerObject::Recovery,
                method: Method::AwaitFacets(facets),
                argument_error: None,
                is_converted: false,
            });
            let request = StepRequest::Submit { call, mode: Mode::Overtake, follows_approval: false };
            operation.send_peer(shard, account, PeerMessage::Step(number, request));
        }
        operation.finish().map(|_| wait.is_some())
    }
}

impl Operation<'_> {
    /// Returns the key of a new facet of the open `purse`.
    pub fn create_spending_facet(
        &mut self,
        purse: PurseKey,
        (limit, period_us, expiry): (u64, Option<u64>, &Expiry),
        subject: Option<String>,
        owner: Owner,
        settings: &Settings,
    ) -> Result<PurseKey, Failure> {
        self.register_account(settings.ledger, owner.account)?;
        let (store, count) = (&mut self.service.store, settings.partition_count());
        let key = store.create_spending_facet(purse, limit, purse.get_partition(count), count, owner, self.host)?;
        store.set_facet_terms(key, (period_us, expiry), subject, owner, self.host)?;
        Ok(key)
    }
}
