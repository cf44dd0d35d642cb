//! Ledgers, the traders that hold their purses, and audits.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::Reference;
use kenvat_client::interface::{self, ItemRange, LedgerOptions, Supply};
use kenvat_client::json::convert_integer;
use kenvat_client::protocol::VatId;
use kenvat_test_market::{LedgerPlan, MarketClient};
use serde_json::{Value, json};

use super::agents::{Agents, ClientAgent};
use super::context::{Context, encode_reference};
use super::repeats::RepeatedTransfers;
use super::rings::{RING_SIZE, TraderRing};
use super::swaps::TraderPair;
use crate::history::{Amount, Operation, PurseName};

/// Every combination of fungible or not, and with or without a policy.
pub const LEDGER_COUNT: usize = 4;
const PARTITION_COUNT: u32 = 3;
const UNITS_PER_TRADER: u64 = 1_000_000;
const ITEMS_PER_TRADER: u64 = 4;
const MAX_EMPTY_PURSE_COUNT: u64 = 120_000;
const EMPTY_PURSES_PER_ROUND: usize = 200;
const AUDIT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Market {
    ledgers: Vec<Ledger>,
    pairs: Vec<TraderPair>,
    ring: TraderRing,
    repeats: RepeatedTransfers,
}

pub struct Ledger {
    index: usize,
    policy: Option<Reference>,
    treasury: Purse,
    auditor: Reference,
}

pub struct Purse {
    pub name: PurseName,
    pub reference: Reference,
}

/// A trader vat. Its key for a purse is the index of the ledger.
pub struct Trader {
    pub vat: Reference,
    pub purses: Vec<Purse>,
}

pub fn has_policy(ledger_index: usize) -> bool {
    ledger_index >= LEDGER_COUNT / 2
}

/// Each fungible ledger is partitioned.
fn get_plan(ledger_index: usize) -> LedgerPlan {
    let is_fungible = ledger_index.is_multiple_of(2);
    let (allocation_count, partition_count) =
        if is_fungible { (UNITS_PER_TRADER, PARTITION_COUNT) } else { (ITEMS_PER_TRADER, 1) };
    LedgerPlan { is_fungible, allocation_count, has_policy: has_policy(ledger_index), partition_count }
}

/// Returns what the traders with these indexes start with.
fn get_allocation(ledger_index: usize, trader_indexes: Range<u64>) -> Amount {
    match get_plan(ledger_index).get_allocation(trader_indexes) {
        interface::Amount::Units(unit_count) => Amount::Units(unit_count),
        interface::Amount::Items(items) => Amount::Items(items),
    }
}

/// Records the set-up of one ledger in the history.
struct LedgerOwner<'a> {
    context: &'a Context,
    home: Reference,
    creation: Operation,
}

impl MarketClient for LedgerOwner<'_> {
    type Reference = Reference;
    type Error = anyhow::Error;

    async fn spawn_vat(&mut self, module: &[u8]) -> Result<Reference> {
        Ok(self.context.spawn_vat(&self.home, module).await?.root)
    }

    async fn create_ledger(&mut self, options: &LedgerOptions<Reference>) -> Result<Reference> {
        let arguments = json!([{
            "name": options.name,
            "supply": match options.supply {
                Supply::Units(unit_count) => json!({"units": unit_count}),
                Supply::Items(ItemRange { first, last }) => json!({"items": {"first": first, "last": last}}),
            },
            "partition_count": options.partition_count,
            "policy": options.policy.as_ref().map(encode_reference),
            "policy_timeout_us": options.policy_timeout_us,
        }]);
        let reply = self.context.require_call(self.creation.clone(), &self.home, "create_ledger", arguments).await?;
        Ok(reply.get_reference(0)?)
    }

    async fn fetch_reference(&mut self, target: &Reference, method: &'static str) -> Result<Reference> {
        self.context.fetch_reference(target, method, json!([])).await
    }
}

impl Market {
    pub async fn deploy(context: &Context, pair_count: usize) -> Result<Self> {
        let ring_indexes = 2 * pair_count as u64..(2 * pair_count + RING_SIZE) as u64;
        let trader_count = ring_indexes.end + 2;
        let ledgers = try_join_all((0..LEDGER_COUNT).map(|index| Ledger::deploy(context, index, trader_count))).await?;
        let deploy_pair = async |pair_index: u64| {
            let home = context.create_home().await?;
            let (first, second, agents) = tokio::try_join!(
                Trader::deploy(context, &home, &ledgers, 2 * pair_index),
                Trader::deploy(context, &home, &ledgers, 2 * pair_index + 1),
                Agents::deploy(context, &home),
            )?;
            for policy in ledgers.iter().filter_map(|ledger| ledger.policy.as_ref()) {
                context
                    .call_method(policy, "set_blocked", json!([convert_integer(agents.blocked.vat().0), true]))
                    .await?;
            }
            anyhow::Ok(TraderPair { traders: [first, second], agents })
        };
        let pairs = try_join_all((0..pair_count as u64).map(deploy_pair)).await?;
        let ring = deploy_ring(context, &ledgers, ring_indexes).await?;
        let home = context.create_home().await?;
        let deploy_trader = |offset| Trader::deploy(context, &home, &ledgers, trader_count - offset);
        let traders = tokio::try_join!(deploy_trader(2), deploy_trader(1))?;
        let repeats = RepeatedTransfers::deploy(context, &home, traders.into()).await?;
        Ok(Self { ledgers, pairs, ring, repeats })
    }

    /// Returns a purse of the fungible ledger without a policy.
    pub async fn create_empty_purse(&self, context: &Context, home: &Reference) -> Result<Purse> {
        self.ledgers[0].withdraw_purse(context, home, home.vat(), Amount::Units(0)).await
    }

    /// Adds empty purses to one ledger, until its audits take many steps.
    async fn grow_ledger(&self, context: &Context) -> Result<()> {
        let home = context.create_home().await?;
        let source = encode_reference(&self.create_empty_purse(context, &home).await?.reference);
        let trader = context.spawn_vat(&home, kenvat_modules::TRADER).await?.root;
        let mut keys = 0..MAX_EMPTY_PURSE_COUNT;
        while !keys.is_empty() && context.wait_for_next_round().await {
            let entries = Vec::from_iter(keys.by_ref().take(EMPTY_PURSES_PER_ROUND).map(|key| json!([key, source, 0])));
            context.call_method(&trader, "open_purses", json!([entries])).await?;
        }
        Ok(())
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let audit_ledgers = || try_join_all(self.ledgers.iter().map(|ledger| ledger.run_audit(context)));
        let repeat_audits = async {
            while context.wait_for_next_round().await {
                audit_ledgers().await?;
                tokio::time::sleep(AUDIT_INTERVAL).await;
            }
            Ok(())
        };
        let run_pairs = try_join_all(self.pairs.iter().map(|pair| pair.run_until_stopped(context)));
        tokio::try_join!(
            run_pairs,
            self.ring.run_until_stopped(context),
            self.repeats.run_until_stopped(context),
            repeat_audits,
            self.grow_ledger(context)
        )?;

        let traders =
            self.pairs.iter().flat_map(|pair| &pair.traders).chain(&self.ring.traders).chain(&self.repeats.traders);
        let trader_purses = traders.flat_map(|trader| &trader.purses).chain(&self.ring.fee_purses);
        let purses = trader_purses.chain(self.ledgers.iter().map(|ledger| &ledger.treasury));
        try_join_all(purses.map(|purse| purse.read_balance(context))).await?;
        // The hostile contracts' empty holds remain until their deadlines.
        while audit_ledgers().await?.iter().any(|report| report["hold_count"] != 0) {
            tokio::time::sleep(AUDIT_INTERVAL).await;
        }
        Ok(())
    }
}

async fn deploy_ring(context: &Context, ledgers: &[Ledger], trader_indexes: Range<u64>) -> Result<TraderRing> {
    let home = context.create_home().await?;
    let traders = try_join_all(trader_indexes.map(|index| Trader::deploy(context, &home, ledgers, index))).await?;
    let agent = ClientAgent::deploy(context, &home).await?;
    let fee_purses =
        ledgers.iter().map(|ledger| ledger.withdraw_purse(context, &agent.home, agent.home.vat(), Amount::Units(0)));
    Ok(TraderRing { traders, fee_purses: try_join_all(fee_purses).await?, agent })
}

impl Ledger {
    async fn deploy(context: &Context, index: usize, trader_count: u64) -> Result<Self> {
        let name = PurseName { ledger: index, owner: 0 };
        let creation = Operation::CreateLedger { treasury: name, supply: get_allocation(index, 0..trader_count) };
        let owner = &mut LedgerOwner { context, home: context.create_home().await?, creation };
        let (ledger, policy) = get_plan(index).deploy(owner, format!("ledger-{index}"), trader_count).await?;
        let auditor = owner.fetch_reference(&ledger.mint, "get_auditor").await?;
        Ok(Self { index, policy, treasury: Purse { name, reference: ledger.treasury }, auditor })
    }

    /// Moves `amount` from the treasury into a new purse, in the session of `home`.
    async fn withdraw_purse(&self, context: &Context, home: &Reference, owner: VatId, amount: Amount) -> Result<Purse> {
        let name = PurseName { ledger: self.index, owner: owner.0 };
        let treasury = context.share_reference(&self.treasury.reference, home).await?;
        let arguments = json!([amount, rand::random_range(0..get_plan(self.index).partition_count)]);
        let operation = Operation::Transfer { source: self.treasury.name, destination: name, amount };
        let reference = context.require_call(operation, &treasury, "withdraw", arguments).await?.get_reference(0)?;
        Ok(Purse { name, reference })
    }

    /// Returns the report.
    async fn run_audit(&self, context: &Context) -> Result<Value> {
        let mut progress = Value::Null;
        while progress["report"].is_null() {
            let (operation, arguments) = (Operation::Audit { ledger: self.index }, json!([progress["run"]]));
            progress = context.require_call(operation, &self.auditor, "audit", arguments).await?.to_json()?;
        }
        Ok(progress["report"].take())
    }
}

impl Trader {
    async fn deploy(context: &Context, home: &Reference, ledgers: &[Ledger], trader_index: u64) -> Result<Self> {
        let vat = context.spawn_vat(home, kenvat_modules::TRADER).await?.root;
        let open_purse = async |ledger: &Ledger| {
            let amount = get_allocation(ledger.index, trader_index..trader_index + 1);
            let purse = ledger.withdraw_purse(context, home, vat.vat(), amount).await?;
            context.call_method(&vat, "add_purse", json!([ledger.index, encode_reference(&purse.reference)])).await?;
            anyhow::Ok(purse)
        };
        let purses = try_join_all(ledgers.iter().map(open_purse)).await?;
        Ok(Self { vat, purses })
    }
}

impl Purse {
    pub async fn read_balance(&self, context: &Context) -> Result<Amount> {
        let operation = Operation::ReadBalance { purse: self.name };
        let reply = context.require_call(operation, &self.reference, "get_balance", json!([])).await?;
        Ok(serde_json::from_value(reply.to_json()?)?)
    }
}
