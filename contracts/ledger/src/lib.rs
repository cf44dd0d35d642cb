//! The ledger: one issuer's purses and holds, whose sum is always the supply.
//!
//! Every method checks everything before it changes anything, so an error means that the call had no effect.
#![no_std]

extern crate alloc;

mod audit;
mod balances;
mod budget;
mod facets;
mod failures;
mod hold_check;
mod id_epoch;
mod id_table;
mod idempotency;
mod item_leaf;
mod items;
mod journal;
mod mint;
mod offers;
mod operations;
mod partitions;
mod payouts;
mod policy;
mod policy_replacement;
mod protocol;
mod purse;
mod purse_table;
mod queue;
mod revocation;
mod settings;
mod upgrade;

use alloc::vec::Vec;

use kenvat::rights::limits::DEFAULT_POLICY_TIMEOUT_US;
use kenvat::rights::{Auditor, DepositListenerRef, Ledger, LedgerOptions, Mint, OfferId, Purse, PurseId, Supply};
use kenvat::system::{PEER_OBJECT, ROOT_OBJECT, get_ledger_vat_id, get_sender_account};
use kenvat::{
    Call, Contract, IdMap, Object, Response, Result, Role, Shared, dispatch_interface, ensure, format_error,
    get_own_vat, get_sender_vat,
};

use crate::audit::AuditState;
use crate::budget::{Budget, Caller, Pool, check_ledger_bytes};
use crate::facets::{
    AUDITOR_FLAGS, MINT_FLAG, PUBLIC_OBJECT, RECOVERY_OBJECT, REPAIR_OBJECT, SpendingLimit, is_purse_object,
};
use crate::hold_check::{HOLD_CHECK_TIMER, HoldCursor};
use crate::idempotency::{KEY_FLAG, KeyTable, KeyedMint, KeyedPurse};
use crate::items::ItemTable;
use crate::journal::{EXPIRY_TIMER, Journal};
use crate::mint::MetadataTable;
use crate::partitions::{
    PartitionChoice, PartitionPeer, PartitionState, PartitionedAuditor, PartitionedLedger, Partitions, REVOCATION_FLAG,
    Repair, UNLOCK_FLAG,
};
use crate::protocol::{LedgerPeer, OPERATOR_OBJECT};
use crate::purse_table::PurseTable;
use crate::queue::{DRAIN_TIMER, PendingOperations};
use crate::revocation::{Recovery, Revocations, create_revoked_error};
use crate::settings::SettingState;
use crate::upgrade::UPGRADE_TIMER;

/// The first purse of every ledger, in its first partition.
const TREASURY: PurseId = 0;
/// The calls of these objects never wait in the queue.
const INTERNAL_OBJECTS: [u64; 3] = [PEER_OBJECT, RECOVERY_OBJECT, REPAIR_OBJECT];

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
    budget: Budget,
    last_offer_id: OfferId,
    /// The last one for which ids were skipped.
    id_epoch: u32,
    audit: AuditState,
    partitions: Partitions,
    partition: PartitionState,
    revocations: Revocations,
    settings: SettingState,
    journal: Journal,
    keys: KeyTable,
    hold_cursor: HoldCursor,
}

impl LedgerState {
    /// Returns a ledger that has no purse yet.
    fn new(options: LedgerOptions, last_offer_id: OfferId, partitions: Partitions) -> Self {
        Self {
            options,
            purses: PurseTable::new(partitions.own_index(), partitions.count()),
            items: ItemTable::default(),
            metadata: MetadataTable::default(),
            spending_limits: IdMap::new(),
            listeners: IdMap::new(),
            pending: PendingOperations::default(),
            budget: Budget::default(),
            last_offer_id,
            id_epoch: 0,
            audit: AuditState::default(),
            partitions,
            partition: PartitionState::default(),
            revocations: Revocations::default(),
            settings: SettingState::default(),
            journal: Journal::default(),
            keys: KeyTable::default(),
            hold_cursor: HoldCursor::default(),
        }
    }

    fn insert_purse(&mut self, caller: Caller) -> Result<PurseId> {
        // The kernel applies a token's half of the ledger bytes only to the turn that receives the token's call.
        if caller.is_delegated && (self.pending.served_call.is_some() || !Caller::from_sender().is_delegated) {
            check_ledger_bytes(caller)?;
        }
        self.insert_payout_purse(caller)
    }

    /// A payout can exceed a token's half of the ledger bytes.
    fn insert_payout_purse(&mut self, caller: Caller) -> Result<PurseId> {
        self.budget.reserve_usage(caller, Pool::Purses, 1)?;
        Ok(self.purses.insert_record(caller.account))
    }

    fn insert_purse_over_quota(&mut self, account: u64) -> PurseId {
        self.budget.add_usage(account, Pool::Purses, 1);
        self.purses.insert_record(account)
    }

    fn remove_purse(&mut self, purse: PurseId) {
        let account = self.purses.remove_record(purse);
        self.budget.release_usage(account, Pool::Purses, 1);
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

/// Fails the turn of a peer's message that reached no method. The kernel then keeps the message, with any units in it.
#[inline(always)]
fn require_dispatch(result: Result) -> Result {
    result.inspect_err(|error| panic!("a peer's message cannot be served: {error}"))
}

/// Serves a call with the first of `$interface`s that has its method, of which all but the last need a partitioned ledger.
macro_rules! dispatch_partitioned {
    ($($override:path),+; $interface:path, $this:expr, $call:expr) => {{
        let is_partitioned = $this.borrow().partitions.is_partitioned();
        if is_partitioned && ($(<Self as $override>::dispatch_method($this, $call)?)||+) {
            Ok(())
        } else {
            dispatch_interface!($interface, $this, $call)
        }
    }};
}

impl Object for LedgerState {
    const METHOD_LISTS: &'static [&'static str] = &[<Self as Mint>::METHOD_NAMES];

    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        Self::dispatch_facet(this, ROOT_OBJECT, call).map(|()| true)
    }
}

impl Contract for LedgerState {
    /// The kernel adds the vat ids of a partitioned ledger's partitions.
    type Arguments = (LedgerOptions, Option<Vec<u64>>);

    const ERRORS_HAVE_NO_EFFECT: bool = true;

    fn start((options, partition_vats): Self::Arguments) -> Result<Self> {
        options.check_values()?;
        let partitions = Partitions::new(partition_vats)?;
        ensure!(partitions.count() == options.partition_count.unwrap_or(1), InvalidArgument, "expected only `options`");
        // A random base makes offer ids distinct across ledgers. They stay below 2^62 because they are timer ids.
        let mut random_bytes = [0; 8];
        kenvat::fill_random(&mut random_bytes)?;
        let mut ledger = Self::new(options, u64::from_le_bytes(random_bytes) >> 3, partitions);
        ledger.id_epoch = kenvat::system::get_id_epoch();
        ledger.journal.numbering = journal::Numbering::new(ledger.id_epoch);
        if ledger.partitions.own_index() > 0 {
            return Ok(ledger);
        }
        ledger.insert_purse_over_quota(get_sender_account());
        match ledger.options.supply {
            Supply::Units(unit_count) => ledger.purses[TREASURY].unit_count = unit_count,
            Supply::Items(range) => ledger.items.append_range(TREASURY, range),
        }
        Ok(ledger)
    }

    fn dispatch_timer(this: &Shared<Self>, timer_id: u64) {
        this.borrow_mut().adopt_id_epoch();
        if timer_id == DRAIN_TIMER { Self::handle_drain_timer(this) } else { this.borrow_mut().handle_timer(timer_id) }
    }

    fn handle_timer(&mut self, timer_id: u64) {
        match timer_id {
            // The kernel retries a timer whose turn fails, and raises an alarm.
            EXPIRY_TIMER => self.journal.erase_expired_entries().unwrap_or_else(|error| panic!("{error}")),
            HOLD_CHECK_TIMER => self.advance_hold_check(),
            KEY_FLAG.. => self.handle_key_timer(timer_id),
            UPGRADE_TIMER => {
                self.announce_to_peers();
                self.advance_hold_check();
            }
            UNLOCK_FLAG.. => self.release_locks(timer_id - UNLOCK_FLAG),
            REVOCATION_FLAG.. => self.fail_revoked_deposits(timer_id - REVOCATION_FLAG),
            operation_id => self.handle_operation_timer(operation_id),
        }
    }

    fn handle_reply(&mut self, call_id: u64, response: Response<'_>) {
        self.adopt_id_epoch();
        match call_id {
            KEY_FLAG.. => {
                if let Some(response) = self.handle_remote_reply(call_id, response) {
                    self.handle_key_reply(call_id, response);
                }
            }
            operation_id => self.handle_policy_reply(operation_id, response.check_status()),
        }
    }

    #[inline]
    #[expect(refining_impl_trait, reason = "the root object calls it too")]
    fn dispatch_facet(this: &Shared<Self>, object_id: u64, call: &mut Call<'_>) -> Result {
        this.borrow_mut().adopt_id_epoch();
        let must_check_order = !this.borrow().can_skip_queue() && !INTERNAL_OBJECTS.contains(&object_id);
        if must_check_order && this.borrow_mut().defer_call(object_id, call)? {
            return Ok(());
        }
        Self::dispatch_object(this, object_id, call)
    }
}

impl LedgerState {
    /// Serves a call that has nothing to wait for.
    #[inline]
    fn dispatch_object(this: &Shared<Self>, object_id: u64, call: &mut Call<'_>) -> Result {
        match object_id {
            _ if is_purse_object(object_id) && (call.has_method("transfer") || call.has_method("withdraw")) => {
                dispatch_interface!(KeyedPurse, this, call)
            }
            _ if is_purse_object(object_id) => dispatch_interface!(Purse, this, call),
            PEER_OBJECT if kenvat::is_sent_by(Role::Escrow) => {
                require_dispatch(dispatch_interface!(LedgerPeer, this, call))
            }
            PEER_OBJECT if get_ledger_vat_id(get_sender_vat()) == get_ledger_vat_id(get_own_vat()) => {
                require_dispatch(dispatch_interface!(PartitionPeer, this, call))
            }
            PUBLIC_OBJECT if call.has_method("create_purse") => dispatch_interface!(PartitionChoice, this, call),
            PUBLIC_OBJECT => dispatch_partitioned!(PartitionedLedger; Ledger, this, call),
            AUDITOR_FLAGS.. if object_id != this.borrow().revocations.get_auditor_object() => {
                Err(create_revoked_error())
            }
            OPERATOR_OBJECT if this.borrow().revocations.is_shared_auditor_revoked() => Err(create_revoked_error()),
            OPERATOR_OBJECT | AUDITOR_FLAGS.. => {
                dispatch_partitioned!(PartitionedLedger, PartitionedAuditor; Auditor, this, call)
            }
            ROOT_OBJECT | MINT_FLAG.. if object_id != this.borrow().revocations.get_mint_object() => {
                Err(create_revoked_error())
            }
            ROOT_OBJECT | MINT_FLAG.. if <Self as KeyedMint>::dispatch_method(this, call)? => Ok(()),
            ROOT_OBJECT | MINT_FLAG.. => dispatch_interface!(Mint, this, call),
            REPAIR_OBJECT => dispatch_interface!(Repair, this, call),
            RECOVERY_OBJECT => dispatch_interface!(Recovery, this, call),
            _ => Err(format_error!(Forbidden, "the caller cannot use this object of the ledger")),
        }
    }
}

kenvat::export_contract!(LedgerState: Upgrade);
