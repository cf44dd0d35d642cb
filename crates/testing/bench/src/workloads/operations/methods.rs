//! Each method of a ledger, through the Rust client, the HTTP API and a contract.

use std::cell::Cell;

use anyhow::{Result, ensure};
use kenvat_client::objects::{Mint, Purse};
use kenvat_client::{Arguments, Reference, Reply};
use kenvat_interface::{Amount, Encode, IdempotencyKey, LedgerOptions, NoArguments, Supply};

use super::rights::{check_balance, run_audit};
use super::{Limits, Suite};
use crate::contracts::Trader;
use crate::deployment::retry_overloaded;
use crate::generator::{map_concurrently, spawn_vats};
use crate::http_transport::HttpTransport;

const FUNDED_UNITS: u64 = 1 << 40;
const JOURNAL_ENTRY_COUNT: u64 = 100_000;
const CONCURRENT_KEY_COUNT: usize = 4_096;
/// For a method whose result keeps a slot of the session, or a record in the ledger.
const ALLOCATING: Limits = Limits { max_count: 20_000, ..Limits::SMALL };

async fn create_mint(suite: &Suite<'_>, name: &str) -> Result<Mint> {
    let options = LedgerOptions::new(name, Supply::Units(u64::MAX));
    Ok(retry_overloaded(|| suite.home.create_ledger(&options)).await?.root)
}

/// A ledger with one reference of each kind.
struct Facets {
    mint: Mint,
    ledger: Reference,
    auditor: Reference,
    source: Purse,
    destination: Purse,
    spending_facet: Purse,
}

impl Facets {
    async fn create(suite: &Suite<'_>, has_journal: bool) -> Result<Self> {
        let mint = create_mint(suite, "methods").await?;
        if has_journal {
            mint.enable_journal(JOURNAL_ENTRY_COUNT, None).await?;
        }
        let (ledger, auditor) = tokio::try_join!(mint.get_ledger(), mint.get_auditor())?;
        let (source, destination) = tokio::try_join!(ledger.create_purse(), ledger.create_purse())?;
        mint.issue(&source, &Amount::Units(FUNDED_UNITS), None).await?;
        let spending_facet = source.create_spending_facet(FUNDED_UNITS).await?;
        Ok(Self { mint, ledger: ledger.0, auditor: auditor.0, source, destination, spending_facet })
    }
}

/// One way to call a ledger.
struct Route<'a> {
    suite: &'a Suite<'a>,
    name: &'static str,
    transport: Option<&'a HttpTransport>,
}

impl Route<'_> {
    async fn send_call(&self, target: &Reference, method: &str, arguments: &Arguments) -> Result<Reply> {
        let Some(transport) = self.transport else {
            return retry_overloaded(|| target.call(method, arguments.clone())).await;
        };
        retry_overloaded(|| {
            let reply = transport.submit_call(target, method, arguments, false);
            reply.expect("the arguments contain no object of the client")
        })
        .await
    }

    /// Times `method` with the arguments that `create_arguments` returns for each call's number. Returns the number of calls.
    async fn time_calls(
        &self,
        (name, limits): (&str, Limits),
        target: &Reference,
        method: &str,
        create_arguments: impl Fn(u64) -> Result<Arguments>,
    ) -> Result<u64> {
        let call_count = Cell::new(0);
        let send_call = async |number| {
            call_count.update(|count| count + 1);
            self.send_call(target, method, &create_arguments(number)?).await.map(drop)
        };
        self.suite.time_operation(&format!("{}_{name}", self.name), limits, send_call).await?;
        Ok(call_count.get())
    }

    async fn time_method(
        &self,
        limits: Limits,
        target: &Reference,
        method: &str,
        arguments: &dyn Encode,
    ) -> Result<u64> {
        let arguments = target.session().encode_arguments(arguments)?;
        self.time_calls((method, limits), target, method, |_| Ok(arguments.clone())).await
    }

    /// Returns the units that it has paid to the destination of `facets`.
    async fn time_plain_ledger(&self, facets: &Facets) -> Result<u64> {
        let Facets { mint, ledger, auditor, source, destination, spending_facet } = facets;
        let (session, unit, no_memo) = (ledger.session(), Amount::Units(1), None::<&str>);
        for (limits, target, method, arguments) in [
            (Limits::SMALL, ledger, "get_info", &NoArguments as &dyn Encode),
            (ALLOCATING, ledger, "create_purse", &NoArguments),
            (ALLOCATING, &mint.0, "get_treasury", &NoArguments),
            (ALLOCATING, &mint.0, "get_auditor", &NoArguments),
            (Limits::SMALL, &mint.0, "set_frozen", &(false,)),
            (Limits::SMALL, &mint.0, "issue", &(source, &unit)),
            (Limits::SMALL, &mint.0, "redeem", &(source, &unit)),
            (Limits::SMALL, &source.0, "get_id", &NoArguments),
            (Limits::SMALL, &source.0, "get_balance", &NoArguments),
            (ALLOCATING, &source.0, "get_ledger", &NoArguments),
            (ALLOCATING, &source.0, "get_deposit_facet", &NoArguments),
            (ALLOCATING, &source.0, "get_read_only_facet", &NoArguments),
            (ALLOCATING, &source.0, "create_spending_facet", &(1,)),
            (Limits::SMALL, &spending_facet.0, "get_spending_limit", &NoArguments),
            (ALLOCATING, &source.0, "withdraw", &(&unit,)),
            (Limits::SMALL, &source.0, "set_listener", &(None::<&Reference>,)),
            (Limits::SMALL, &source.0, "list_holds", &NoArguments),
            (Limits::SMALL, &source.0, "inspect_offer", &(1,)),
            (Limits::SMALL, &source.0, "cancel_offer", &(1,)),
            (Limits::SMALL, auditor, "get_usage", &(1,)),
            (Limits::LARGE, auditor, "list_purses", &(0,)),
        ] {
            self.time_method(limits, target, method, arguments).await?;
        }
        let encode_payment = |_| Ok(session.encode_arguments(&(destination, &unit))?);
        let encode_keyed_payment = |number| {
            let key = format!("{}-{number}", self.name);
            Ok(session.encode_arguments(&(destination, &unit, no_memo, IdempotencyKey::new(&key)))?)
        };
        Ok(self.time_method(Limits::SMALL, &source.0, "transfer", &(destination, &unit)).await?
            + self.time_method(Limits::SMALL, &destination.0, "deposit", &(source, &unit)).await?
            + self
                .time_calls(("spending_transfer", Limits::SMALL), &spending_facet.0, "transfer", encode_payment)
                .await?
            + self.time_calls(("keyed_transfer", Limits::SMALL), &source.0, "transfer", encode_keyed_payment).await?)
    }

    /// Returns the units that it has paid to the destination of `facets`.
    async fn time_journaled_ledger(&self, Facets { auditor, source, destination, .. }: &Facets) -> Result<u64> {
        let encode_payment = |_| Ok(auditor.session().encode_arguments(&(destination, Amount::Units(1)))?);
        let paid_count =
            self.time_calls(("journaled_transfer", Limits::SMALL), &source.0, "transfer", encode_payment).await?;
        self.time_method(Limits::LARGE, &source.0, "get_statement", &NoArguments).await?;
        self.time_method(Limits::LARGE, &source.0, "find_outcome", &(1,)).await?;
        self.time_method(Limits::LARGE, auditor, "read_journal", &(0,)).await?;
        Ok(paid_count)
    }

    async fn time_ledgers(&self, [plain, journaled]: &[Facets; 2]) -> Result<[u64; 2]> {
        Ok([self.time_plain_ledger(plain).await?, self.time_journaled_ledger(journaled).await?])
    }
}

/// Times the methods that the example trader passes on to its own purses.
async fn time_contract_calls(suite: &Suite<'_>, treasury: &Purse) -> Result<()> {
    let trader = Trader(spawn_vats(suite.home, kenvat_modules::TRADER, [None]).await?.remove(0));
    let failures =
        trader.open_purses(&[(0, treasury, Amount::Units(FUNDED_UNITS)), (1, treasury, Amount::Units(0))]).await?;
    ensure!(failures.is_empty(), "the trader cannot open its purses: {failures:?}");
    let (route, session) = (Route { suite, name: "contract", transport: None }, trader.0.session());
    let paid_count = route.time_method(Limits::SMALL, &trader.0, "transfer", &(0, 1, Amount::Units(1))).await?;
    route.time_method(Limits::SMALL, &trader.0, "get_balance", &(0,)).await?;
    route.time_method(Limits::SMALL, &trader.0, "cancel_offer", &(0, 1)).await?;
    route.time_method(ALLOCATING, &trader.0, "get_deposit_facet", &(0,)).await?;
    let encode_entry = |number: u64| Ok(session.encode_arguments(&(vec![(number + 2, treasury, Amount::Units(1))],))?);
    route.time_calls(("withdraw", ALLOCATING), &trader.0, "open_purses", encode_entry).await?;
    check_balance(&trader.get_purse(1).await?, paid_count).await
}

pub(super) async fn time_methods(suite: &Suite<'_>) -> Result<()> {
    let ledgers = [Facets::create(suite, false).await?, Facets::create(suite, true).await?];
    let client_counts = Route { suite, name: "client", transport: None }.time_ledgers(&ledgers).await?;
    let transport =
        HttpTransport::start(suite.generator, &suite.options.http_url, vec![suite.home.0.session().clone()]).await?;
    let http_counts = Route { suite, name: "http", transport: Some(&transport) }.time_ledgers(&ledgers).await?;
    transport.stop().await?;
    time_contract_calls(suite, &ledgers[0].mint.get_treasury().await?).await?;
    for (index, facets) in ledgers.iter().enumerate() {
        check_balance(&facets.destination, client_counts[index] + http_counts[index]).await?;
        run_audit(&facets.ledger).await?;
    }
    Ok(())
}

/// Times `issue` with new and with repeated idempotency keys, while the ledger retains `--large-count` others.
pub(super) async fn time_keys(suite: &Suite<'_>) -> Result<()> {
    let (mint, key_count) = (create_mint(suite, "keys").await?, suite.options.large_count as u64);
    let (destination, unit) = (mint.get_ledger().await?.create_purse().await?, Amount::Units(1));
    let issue_unit = async |number: u64| {
        let key = format!("deposit-{number}");
        retry_overloaded(|| mint.issue_once(IdempotencyKey::new(&key), &destination, &unit, None)).await
    };
    suite.time_once("retain_many_keys", map_concurrently(0..key_count, CONCURRENT_KEY_COUNT, issue_unit)).await?;
    let issued_count = Cell::new(key_count);
    let issue_with_new_key = async |_| issue_unit(issued_count.replace(issued_count.get() + 1)).await;
    suite.time_operation("keyed_issue", Limits::SMALL, issue_with_new_key).await?;
    suite
        .time_operation("repeated_keyed_issue", Limits::SMALL, async |number| issue_unit(number % key_count).await)
        .await?;
    check_balance(&destination, issued_count.get()).await
}
