//! Two sessions spend from one wallet, while the issuer seizes from its purse and freezes it.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::{try_join, try_join3, try_join5};
use kenvat_client::objects::hash_secret;
use kenvat_interface::limits::MAX_KEY_RETENTION_US;
use kenvat_interface::{
    Allowance, Amount, IdempotencyKey, LedgerOptions, NoArguments, Placement, PurseId, Supply, WalletContents,
    WalletOptions,
};
use kenvat_protocol::{ShardId, Token};
use rand::Rng;

use super::account::Account;
use super::market::audit_ledger;
use super::repeat_at_random_times;
use crate::client::{CallError, Object};
use crate::simulation::Simulation;
use crate::violation::{Result, ensure};

const SUPPLY_UNITS: u64 = 1000;
/// The payments and seizures of a run can exhaust either the balance or the limit first.
const INITIAL_UNITS: u64 = 30;
const LIMIT_UNITS: u64 = 20;

/// The units of one kind of debit.
#[derive(Default)]
struct Debits {
    requested_units: Cell<u64>,
    failed_units: Cell<u64>,
}

impl Debits {
    /// Is exact while no debit is in progress.
    fn get_paid_units(&self) -> u64 {
        self.requested_units.get() - self.failed_units.get()
    }
}

/// A user's session.
#[derive(Clone, Copy)]
struct Login<'a> {
    spending_facet: Object<'a>,
    payee: Object<'a>,
}

pub struct Wallet<'a> {
    simulation: &'a Simulation,
    mint: Object<'a>,
    auditor: Object<'a>,
    treasury: Object<'a>,
    purse: Object<'a>,
    purse_id: PurseId,
    payee: Object<'a>,
    logins: [Login<'a>; 2],
    payments: Debits,
    seizures: Debits,
    /// Counts the request and the reply of the freeze, and then those of its end.
    freeze_step: Cell<u8>,
}

impl<'a> Wallet<'a> {
    pub async fn set_up(simulation: &'a Simulation, administration: Object<'a>) -> Result<Self> {
        let account = Account::create(simulation, administration, "issuer".to_owned()).await?;
        let options = LedgerOptions::<Object<'_>>::new("credits", Supply::Units(SUPPLY_UNITS));
        let mint = account.create_vat("create_ledger", LedgerOptions { is_seizable: Some(true), ..options }).await?;
        let fetch_facet = |method| mint.fetch_object(method, &NoArguments);
        let (treasury, auditor) = try_join(fetch_facet("get_treasury"), fetch_facet("get_auditor")).await?;
        let withdraw_units = async |unit_count: u64| {
            let placement = Placement::<Object<'_>>::Spread(simulation.random().random_range(0..100));
            treasury.fetch_object("withdraw", &(unit_count, placement)).await
        };
        let (purse, payee) = try_join(withdraw_units(INITIAL_UNITS), withdraw_units(0)).await?;
        let options = WalletOptions {
            subject: "user".to_owned(),
            purses: BTreeMap::from([("cash".into(), Allowance { purse, limit: Some(LIMIT_UNITS), period_us: None })]),
            references: Some(BTreeMap::from([("payee".into(), payee)])),
        };
        let wallet = account.home.fetch_object("create_wallet", &(options,)).await?;
        let log_in = async || {
            let secret = simulation.random().random();
            let location: BTreeMap<String, u32> =
                account.home.call_until_admitted("export_token", &(wallet, hash_secret(&secret))).await?;
            let root = simulation.open_session(&Token { shard: ShardId(location["shard"]), secret }).await?;
            let contents: WalletContents = root.call_until_admitted("get_contents", &NoArguments).await?;
            let [spending_facet, payee] = [contents.purses["cash"].spending, contents.references["payee"]]
                .map(|handle| root.session.get_object(handle));
            Ok(Login { spending_facet, payee })
        };
        let (first, second, purse_id) =
            try_join3(log_in(), log_in(), purse.call_until_admitted("get_id", &NoArguments)).await?;
        let (logins, (payments, seizures, freeze_step)) = ([first, second], Default::default());
        Ok(Self {
            simulation,
            mint,
            auditor,
            treasury,
            purse,
            purse_id,
            payee,
            logins,
            payments,
            seizures,
            freeze_step,
        })
    }

    pub async fn run_load(&self) -> Result {
        let pay_from_both_sessions = async || try_join(self.pay(0), self.pay(1)).await.map(drop);
        try_join3(
            repeat_at_random_times(self.simulation, 9, pay_from_both_sessions),
            repeat_at_random_times(self.simulation, 3, async || self.seize_units().await),
            repeat_at_random_times(self.simulation, 1, async || self.freeze_briefly().await),
        )
        .await
        .map(drop)
    }

    /// Returns the units of all payments and all seizures that have failed so far.
    fn get_failed_units(&self) -> [u64; 2] {
        [&self.payments, &self.seizures].map(|debits| debits.failed_units.get())
    }

    /// Fails unless the debits that had not failed at the start of a call can explain its `error`.
    fn check_refusal(&self, error: CallError, failed_units: [u64; 2], can_be_frozen: bool) -> Result {
        let payment_units = self.payments.requested_units.get() - failed_units[0];
        let seizure_units = self.seizures.requested_units.get() - failed_units[1];
        let text = error.to_string();
        let (name, is_explained) = if error.is_temporary_refusal() {
            return Ok(());
        } else if text.contains("spending limit") {
            ("debits beyond a spending limit", payment_units > LIMIT_UNITS)
        } else if text.contains("frozen") {
            ("debits of a frozen purse", can_be_frozen)
        } else if text.contains("balance") {
            ("debits beyond a balance", payment_units + seizure_units > INITIAL_UNITS)
        } else {
            return Err(error.into());
        };
        let requests = format!("payments of {payment_units} units and seizures of {seizure_units}");
        ensure!(is_explained, NoUnexpectedError, "{text}, after {requests}");
        self.simulation.record_coverage(name, 1);
        Ok(())
    }

    async fn pay(&self, login_index: usize) -> Result {
        let (Login { spending_facet, payee }, failed_units) = (self.logins[login_index], self.get_failed_units());
        let (unit_count, first_step) = (self.simulation.random().random_range(1..=3), self.freeze_step.get());
        self.payments.requested_units.update(|units| units + unit_count);
        let result = spending_facet.call::<()>("transfer", &(payee, unit_count)).await;
        let last_step = self.freeze_step.get();
        if let Err(error) = result {
            self.payments.failed_units.update(|units| units + unit_count);
            return self.check_refusal(error, failed_units, first_step < 4 && last_step > 0);
        }
        ensure!([first_step, last_step] != [2, 2], Authority, "a frozen purse has paid {unit_count} units");
        Ok(())
    }

    /// Repeats a seizure that has succeeded. The final balances reveal a second effect.
    async fn seize_units(&self) -> Result {
        let (unit_count, failed_units) = (self.simulation.random().random_range(1..=9), self.get_failed_units());
        let text = format!("case-{}", self.simulation.random().random::<u64>());
        let arguments =
            (self.purse_id, unit_count, (), IdempotencyKey { text: &text, retention_us: MAX_KEY_RETENTION_US });
        self.seizures.requested_units.update(|units| units + unit_count);
        if let Err(error) = self.mint.call::<()>("seize", &arguments).await {
            self.seizures.failed_units.update(|units| units + unit_count);
            return self.check_refusal(error, failed_units, false);
        }
        self.simulation.record_coverage("seizures", 1);
        self.simulation.sleep_randomly(100..2_000_000).await;
        Ok(self.mint.call_until_admitted("seize", &arguments).await?)
    }

    async fn freeze_briefly(&self) -> Result {
        for is_frozen in [true, false] {
            self.freeze_step.update(|step| step + 1);
            self.mint.call_until_admitted::<()>("set_purse_frozen", &(self.purse_id, is_frozen)).await?;
            self.freeze_step.update(|step| step + 1);
            self.simulation.sleep_randomly(100_000..2_000_000).await;
        }
        Ok(())
    }

    pub async fn verify_final_state(&self) -> Result {
        let (paid_units, seized_units) = (self.payments.get_paid_units(), self.seizures.get_paid_units());
        ensure!(paid_units <= LIMIT_UNITS, Authority, "a wallet with limit {LIMIT_UNITS} has paid {paid_units} units");
        let debited_units = paid_units + seized_units;
        ensure!(debited_units <= INITIAL_UNITS, Conservation, "{debited_units} of {INITIAL_UNITS} units were debited");
        let check_units = async |object: Object<'_>, method: &'static str, expected_units: u64| {
            let amount: Amount = object.call(method, &NoArguments).await?;
            let is_expected = amount == Amount::Units(expected_units);
            ensure!(is_expected, Conservation, "{method} of a wallet's ledger is {amount:?}, not {expected_units}");
            Ok(())
        };
        try_join5(
            check_units(self.purse, "get_balance", INITIAL_UNITS - debited_units),
            check_units(self.payee, "get_balance", paid_units),
            check_units(self.treasury, "get_balance", SUPPLY_UNITS - INITIAL_UNITS + seized_units),
            check_units(self.logins[0].spending_facet, "get_spending_limit", LIMIT_UNITS - paid_units),
            audit_ledger(self.auditor, SUPPLY_UNITS),
        )
        .await
        .map(drop)
    }
}
