//! Ledgers, traders and agents, with the balances that the receipts imply.

use std::cell::{Cell, RefCell};

use futures::future::{try_join, try_join_all, try_join4};
use kenvat_interface::{Amount, Audit, Data, LedgerOptions, NoArguments};
use kenvat_modules::{HOSTILE, SWAP_AGENT, TRADER, TYPESCRIPT_SWAP_AGENT};
use kenvat_protocol::status::Metric;
use kenvat_test_market::{LedgerPlan, MarketClient};
use rand::Rng;

use super::account::Account;
use super::{GATE_CHECK_DURATION, stall_quorums};
use crate::client::Object;
use crate::configuration::RandomChoices;
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::{Result, Violation, ensure};

pub const LEDGER_COUNT: usize = 3;
pub const TRADER_COUNT: usize = 3;
const AGENT_MODULES: [&[u8]; 2] = [SWAP_AGENT, TYPESCRIPT_SWAP_AGENT];
pub const AGENT_COUNT: usize = AGENT_MODULES.len();
const POLICY_LEDGER: usize = 1;
pub const NON_FUNGIBLE_LEDGER: usize = 2;
/// The units or items in each purse at the start, which is more than all swaps of a run can give.
const INITIAL_COUNT: u64 = 250;
const MAX_PARTITION_COUNT: u32 = 5;
const SUPPLY_COUNT: u64 = 1000;

/// An object as each of the two accounts refers to it, and as another session of the second account does.
pub type SharedObject<'a> = [Object<'a>; 3];

pub struct Market<'a> {
    pub simulation: &'a Simulation,
    pub traders: Vec<SharedObject<'a>>,
    pub agents: Vec<SharedObject<'a>>,
    pub broker: Object<'a>,
    pub swap_count: Cell<u64>,
    pub auditors: Vec<Object<'a>>,
    /// By trader and ledger. A trader keeps its purse of a ledger under that ledger's index.
    expected_balances: RefCell<[[Amount; LEDGER_COUNT]; TRADER_COUNT]>,
}

fn choose_plan(simulation: &Simulation, ledger_index: usize) -> LedgerPlan {
    let is_fungible = ledger_index != NON_FUNGIBLE_LEDGER;
    let partition_count =
        if is_fungible { simulation.random().choose_value(&[1, 1, 2, MAX_PARTITION_COUNT]) } else { 1 };
    LedgerPlan {
        is_fungible,
        allocation_count: INITIAL_COUNT,
        has_policy: ledger_index == POLICY_LEDGER,
        partition_count,
    }
}

impl<'a> MarketClient for &Account<'a> {
    type Reference = Object<'a>;
    type Error = Violation;

    async fn spawn_vat(&mut self, module: &[u8]) -> Result<Object<'a>> {
        Account::spawn_vat(self, module).await
    }

    async fn create_ledger(&mut self, options: &LedgerOptions<Object<'a>>) -> Result<Object<'a>> {
        self.create_vat("create_ledger", options).await
    }

    async fn fetch_reference(&mut self, target: &Object<'a>, method: &'static str) -> Result<Object<'a>> {
        Ok(target.fetch_object(method, &NoArguments).await?)
    }
}

/// Returns the ledger's treasury and auditor.
async fn create_ledger<'a>(
    mut owner: &Account<'a>,
    index: usize,
    plan: LedgerPlan,
) -> Result<(Object<'a>, Object<'a>)> {
    let (ledger, _) = plan.deploy(&mut owner, format!("ledger-{index}"), SUPPLY_COUNT / INITIAL_COUNT).await?;
    Ok((ledger.treasury, owner.fetch_reference(&ledger.mint, "get_auditor").await?))
}

/// Checks the ledger's total, and returns its number of holds.
pub async fn audit_ledger(auditor: Object<'_>, supply_count: u64) -> Result<u64> {
    let mut audit: Audit = auditor.call_until_admitted("audit", &NoArguments).await?;
    let report = loop {
        match audit.report {
            Some(report) => break report,
            None => audit = auditor.call_until_admitted("audit", &(audit.run,)).await?,
        }
    };
    let is_constant = report.is_balanced && report.purse_total + report.hold_total == supply_count.into();
    ensure!(is_constant, Conservation, "a ledger with supply {supply_count} reports {report:?}");
    Ok(report.hold_count)
}

impl<'a> Market<'a> {
    pub async fn set_up(simulation: &'a Simulation, owner: &Account<'a>, partner: &Account<'a>) -> Result<Self> {
        let second_session = Account { token: partner.token, home: simulation.open_session(&partner.token).await? };
        let spawn_shared = async |module| {
            let object = owner.spawn_vat(module).await?;
            let copies =
                try_join(owner.share_object(object, partner), owner.share_object(object, &second_session)).await?;
            Result::Ok([object, copies.0, copies.1])
        };
        let plans: [_; LEDGER_COUNT] = std::array::from_fn(|index| choose_plan(simulation, index));
        let (ledgers, traders, agents, broker) = try_join4(
            try_join_all((0..LEDGER_COUNT).map(|index| create_ledger(owner, index, plans[index]))),
            try_join_all((0..TRADER_COUNT).map(|_| spawn_shared(TRADER))),
            try_join_all(AGENT_MODULES.map(spawn_shared)),
            async { Ok(owner.spawn_vat(HOSTILE).await?.fetch_object("create_broker", &NoArguments).await?) },
        )
        .await?;
        let (treasuries, auditors): (Vec<_>, _) = ledgers.into_iter().unzip();
        let balances: [[_; LEDGER_COUNT]; TRADER_COUNT] =
            std::array::from_fn(|trader| plans.map(|plan| plan.get_allocation(trader as u64..trader as u64 + 1)));
        run_concurrently(traders.iter().zip(&balances).map(async |(trader, balances)| {
            let entries: Vec<_> = (0..LEDGER_COUNT).map(|index| (index, treasuries[index], &balances[index])).collect();
            let failures: Vec<(u64, u32, String)> = trader[0].call_until_admitted("open_purses", &(entries,)).await?;
            ensure!(failures.is_empty(), NoUnexpectedError, "open_purses failed: {failures:?}");
            Ok(())
        }))
        .await?;
        let expected_balances = RefCell::new(balances);
        Ok(Self { simulation, traders, agents, broker, swap_count: Cell::new(0), auditors, expected_balances })
    }

    /// Takes a random amount out of the expected balance.
    pub fn debit_random_amount(&self, trader_index: usize, ledger_index: usize) -> Amount {
        let random = &mut *self.simulation.random();
        let count = random.random_range(1..=3);
        match &mut self.expected_balances.borrow_mut()[trader_index][ledger_index] {
            Amount::Units(balance) => {
                *balance -= count;
                Amount::Units(count)
            }
            Amount::Items(items) => {
                Amount::from_items((0..count).map(|_| items.remove(random.random_range(0..items.len()))))
            }
        }
    }

    pub fn debit_units(&self, trader_index: usize, ledger_index: usize, unit_count: u64) {
        let balance = &mut self.expected_balances.borrow_mut()[trader_index][ledger_index];
        *balance = Amount::Units(balance.count() - unit_count);
    }

    pub fn credit_amount(&self, trader_index: usize, ledger_index: usize, amount: &Amount) {
        let balance = &mut self.expected_balances.borrow_mut()[trader_index][ledger_index];
        *balance = match balance {
            Amount::Units(count) => Amount::Units(*count + amount.count()),
            Amount::Items(items) => Amount::from_items(items.iter().chain(amount.items()).copied()),
        };
    }

    /// Moves units to another trader's purse, which may be in another partition, by a `transfer` or a `deposit`.
    pub async fn run_transfer(&self) -> Result {
        let [payer, payee] = [(); 2].map(|()| self.simulation.random().random_range(0..TRADER_COUNT));
        let ledger = self.simulation.random().random_range(0..NON_FUNGIBLE_LEDGER);
        let fetch_purse = async |trader: usize| {
            let trader = self.traders[trader][0];
            trader.call("get_purse", &(ledger,)).await.map(|purse| trader.session.get_object(purse))
        };
        let (source, destination) = match try_join(fetch_purse(payer), fetch_purse(payee)).await {
            Err(error) if error.is_temporary_refusal() => return Ok(()),
            purses => purses?,
        };
        let amount = self.debit_random_amount(payer, ledger);
        let is_deposit = self.simulation.random().random();
        let (target, method, argument) =
            if is_deposit { (destination, "deposit", source) } else { (source, "transfer", destination) };
        match target.call::<()>(method, &(argument, &amount)).await {
            Ok(()) => self.credit_amount(payee, ledger, &amount),
            Err(error) if error.is_temporary_refusal() => self.credit_amount(payer, ledger, &amount),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Checks each ledger's total, and returns the number of holds.
    pub async fn audit_ledgers(&self) -> Result<u64> {
        let hold_counts = try_join_all(self.auditors.iter().map(|&auditor| audit_ledger(auditor, SUPPLY_COUNT)));
        Ok(hold_counts.await?.into_iter().sum())
    }

    /// Has the traders read their balances while nothing can commit. No client can see an answer then, but a trader on the shard
    /// of its session and its purses could, and would need a turn for each.
    pub async fn check_balance_gate(&self) -> Result {
        const CALL_COUNT: usize = 20;
        let count_turns = || {
            let cluster = self.simulation.cluster.borrow();
            let shards = cluster.iter_workers().flat_map(|(_, worker)| worker.get_status().shards);
            shards.map(|shard| shard.metrics.get_value(Metric::TurnsTotal)).sum::<u64>()
        };
        let traders = self.traders.iter().map(|trader| trader[0]);
        let traders = Vec::from_iter(traders.filter(|trader| trader.vat.shard() == trader.session.shard()));
        let read_balances = async |trader: &Object<'_>| {
            let arguments = (None::<u64>, LEDGER_COUNT);
            Ok(trader.call_until_admitted::<Data>("get_balances", &arguments).await.map(drop)?)
        };
        let (call_count, initial_count) = (traders.len() * CALL_COUNT, count_turns());
        stall_quorums(self.simulation);
        let mut reads = std::pin::pin!(run_concurrently(traders.iter().cycle().take(call_count).map(read_balances)));
        if let Some(result) = self.simulation.run_with_timeout(GATE_CHECK_DURATION, &mut reads).await {
            ensure!(call_count == 0, Durability, "a balance was read while only one disk could write");
            return result;
        }
        // The excess covers the timers of other vats.
        let turn_count = count_turns().saturating_sub(initial_count) as usize;
        ensure!(
            turn_count < call_count + CALL_COUNT,
            Durability,
            "{call_count} reads took {turn_count} turns before a commit"
        );
        reads.await
    }

    /// Call this after every offer has its receipt.
    pub async fn verify_purses(&self) -> Result {
        let hold_count = self.audit_ledgers().await?;
        ensure!(hold_count == 0, EscrowOutcome, "{hold_count} holds remain after all offers have ended");
        let purses = (0..TRADER_COUNT).flat_map(|trader| (0..LEDGER_COUNT).map(move |ledger| (trader, ledger)));
        run_concurrently(purses.map(async |(trader, ledger)| {
            let balance: Amount = self.traders[trader][0].call("get_balance", &(ledger,)).await?;
            let expected = &self.expected_balances.borrow()[trader][ledger];
            ensure!(
                balance == *expected,
                Conservation,
                "trader {trader} has {balance:?} of ledger {ledger}, expected {expected:?}"
            );
            Ok(())
        }))
        .await
    }
}
