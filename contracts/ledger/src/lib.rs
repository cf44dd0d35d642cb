//! The ledger: one issuer's purses and holds, whose sum is always the supply.
//!
//! Every method checks everything before it changes anything, so an error means that the call had no effect.
#![no_std]

extern crate alloc;

mod audit;
mod balances;
mod facets;
mod item_leaf;
mod items;
mod mint;
mod offers;
mod operations;
mod payouts;
mod policy;
mod purse;
mod purse_table;
mod upgrade;

use kenvat::rights::limits::{DEFAULT_POLICY_TIMEOUT_US, MAX_MEMO_BYTES, MAX_TIMEOUT_US};
use kenvat::rights::{Auditor, DepositListenerRef, ItemRange, Ledger, LedgerOptions, OfferId, Purse, PurseId, Supply};
use kenvat::system::{PEER_OBJECT, Quota, get_sender_account};
use kenvat::{Call, Contract, IdMap, Response, Result, Role, Shared, dispatch_interface, ensure, format_error};
use system_common::Budget;
use system_common::protocol::{LedgerPeer, OPERATOR_OBJECT};

use crate::audit::AuditState;
use crate::facets::{FIRST_PURSE_OBJECT, PUBLIC_OBJECT, RECOVERY_OBJECT, Recovery, SpendingLimit};
use crate::items::ItemTable;
use crate::mint::MetadataTable;
use crate::policy::PendingOperations;
use crate::purse_table::PurseTable;

/// The first purse of every ledger.
const TREASURY: PurseId = 0;

struct LedgerState {
    options: LedgerOptions,
    purses: PurseTable,
    items: ItemTable,
    metadata: MetadataTable,
    /// By the id of the facet's own record in `purses`.
    spending_limits: IdMap<SpendingLimit>,
    /// By purse id.
    listeners: IdMap<DepositListenerRef>,
    pending: PendingOperations,
    /// Counts holds and pending operations.
    offer_budget: Budget,
    last_offer_id: OfferId,
    audit: AuditState,
}

impl LedgerState {
    /// Returns a ledger that has no purse yet.
    fn new(options: LedgerOptions, last_offer_id: OfferId) -> Self {
        Self {
            options,
            purses: PurseTable::new(),
            items: ItemTable::default(),
            metadata: MetadataTable::default(),
            spending_limits: IdMap::new(),
            listeners: IdMap::new(),
            pending: PendingOperations::default(),
            offer_budget: Budget::new(Quota::OpenOffers),
            last_offer_id,
            audit: AuditState::default(),
        }
    }

    fn get_policy_timeout_us(&self) -> u64 {
        self.options.policy_timeout_us.unwrap_or(DEFAULT_POLICY_TIMEOUT_US)
    }
}

fn check_text_size(parameter: &str, text: Option<&str>, limit: usize) -> Result {
    let size = text.map_or(0, str::len);
    ensure!(size <= limit, LimitExceeded, "`{parameter}` of {size} bytes exceeds the limit of {limit}");
    Ok(())
}

impl Contract for LedgerState {
    type Arguments = (LedgerOptions,);

    const ERRORS_HAVE_NO_EFFECT: bool = true;

    fn start((options,): (LedgerOptions,)) -> Result<Self> {
        check_text_size("name", Some(&options.name), MAX_MEMO_BYTES)?;
        let is_valid_timeout = options.policy_timeout_us.is_none_or(|timeout| (1..=MAX_TIMEOUT_US).contains(&timeout));
        ensure!(is_valid_timeout, InvalidArgument, "`policy_timeout_us` must be from 1 to {MAX_TIMEOUT_US}");
        if let Supply::Items(ItemRange { first, last }) = options.supply {
            ensure!(first <= last, InvalidArgument, "the supply's first item {first} exceeds its last item {last}");
        }
        // A random base makes offer ids distinct across ledgers. They stay below 2^62 because they are timer ids.
        let mut random_bytes = [0; 8];
        kenvat::fill_random(&mut random_bytes)?;
        let mut ledger = Self::new(options, u64::from_le_bytes(random_bytes) >> 3);
        ledger.purses.insert_purse_over_quota(get_sender_account());
        match ledger.options.supply {
            Supply::Units(unit_count) => ledger.purses[TREASURY].unit_count = unit_count,
            Supply::Items(range) => ledger.items.append_range(TREASURY, range),
        }
        Ok(ledger)
    }

    fn handle_timer(&mut self, operation_id: u64) {
        self.handle_policy_timer(operation_id);
    }

    fn handle_reply(&mut self, operation_id: u64, response: Response<'_>) {
        self.handle_policy_reply(operation_id, response.check_status());
    }

    #[inline]
    fn dispatch_facet(this: &Shared<Self>, object_id: u64, call: &mut Call<'_>) -> Result {
        match object_id {
            FIRST_PURSE_OBJECT.. => dispatch_interface!(Purse, this, call),
            PEER_OBJECT if kenvat::is_sent_by(Role::Escrow) => dispatch_interface!(LedgerPeer, this, call),
            PUBLIC_OBJECT => dispatch_interface!(Ledger, this, call),
            OPERATOR_OBJECT => dispatch_interface!(Auditor, this, call),
            RECOVERY_OBJECT => dispatch_interface!(Recovery, this, call),
            _ => Err(format_error!(Forbidden, "the caller cannot use this object of the ledger")),
        }
    }
}

kenvat::export_contract!(LedgerState: Upgrade);
