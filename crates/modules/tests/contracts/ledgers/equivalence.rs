//! Sends the same random pipelines to an ordinary ledger and to one partition of a partitioned one, and compares everything
//! that their caller can observe.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, PendingCall, create_own_handle};
use kenvat_interface::{
    Data, Deposit, Encode, EntryKind, Handle, HoldInfo, LedgerInfo, NoArguments, OfferInfo, OutcomeSearch, Page,
    PurseId, Result, Statement, SubmittedOffer, Terms,
};
use kenvat_modules::CURRENCY_ISSUER;
use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};

use super::open_purse;
use super::quotas::open_token_session;
use crate::market::{ITEMS, Ledger, Market, TEST_AGENT};
use crate::policy::answer_request;

const PARTITION_COUNT: u32 = 4;
const SEED_COUNT: u8 = 64;
/// The funds and the partition of each purse. The pipelines call those of the first partition.
const PURSES: [(u64, u32); 9] = [(20, 0), (0, 0), (8, 0), (0, 0), (100, 1), (4, 2), (0, 3), (0, 1), (0, 2)];
const LOCAL_COUNT: usize = 4;
const CLOSED_PURSE: usize = 7;
const REVOKED_PURSE: usize = 8;

/// The methods that keep their order while a policy decides.
const ORDERED_METHODS: &[&str] = &[
    "transfer",
    "transfer",
    "transfer",
    "transfer",
    "deposit",
    "deposit",
    "deposit",
    "get_balance",
    "get_balance",
    "withdraw",
    "make_offer",
    "submit_offer",
    "redeem",
    "issue",
];
/// A policy delays none of these.
const OTHER_METHODS: &[&str] = &[
    "get_id",
    "get_ledger",
    "list_items",
    "list_holds",
    "inspect_offer",
    "cancel_offer",
    "get_deposit_facet",
    "get_read_only_facet",
    "create_spending_facet",
    "get_spending_limit",
    "set_listener",
    "get_statement",
    "get_statement",
    "find_outcome",
    "wait_for_receipt",
    "close",
    "set_frozen",
    "get_info",
];

struct Scenario {
    market: Market,
    ledger: Ledger,
    random: TestRng,
    purses: Vec<Handle>,
    purse_ids: Vec<PurseId>,
    /// A spending facet of each purse that the pipelines call.
    facets: Vec<Handle>,
    /// A deposit facet and a spending facet of each purse, if the pipelines pass facets as arguments.
    argument_facets: Vec<[Handle; 2]>,
    calls: Vec<(&'static str, PendingCall)>,
    last_offer: (usize, u64),
}

impl Scenario {
    fn new(partition_count: u32, has_policy: bool, passes_facets: bool, seed: u8) -> Result<Self> {
        let mut market = Market::new(HarnessOptions { seed: seed.into(), ..HarnessOptions::default() });
        let policy = has_policy.then(|| market.spawn_example(CURRENCY_ISSUER).root);
        let (ledger, home) = (market.open_partitioned_ledger(partition_count, policy), market.home);
        if seed.is_multiple_of(2) {
            market.call::<()>(ledger.mint, "enable_journal", &(10_000,))?;
        }
        let purses =
            PURSES.map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition % partition_count));
        let purse_ids = purses.map(|purse| market.query(purse, "get_id")).into();
        let facets = (0..LOCAL_COUNT).map(|index| market.call(purses[index], "create_spending_facet", &(25,)));
        let facets = facets.collect::<Result<_>>()?;
        let argument_facets = Vec::from_iter(purses.into_iter().filter(|_| passes_facets).map(|purse| {
            [market.query(purse, "get_deposit_facet"), market.call(purse, "create_spending_facet", &(40,)).unwrap()]
        }));
        for index in [1, 5] {
            market.call::<()>(purses[index], "set_listener", &(create_own_handle(7),))?;
        }
        market.query::<()>(purses[CLOSED_PURSE], "close");
        market.call::<Handle>(home, "revoke_purse", &(purses[REVOKED_PURSE],))?;
        let random = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]);
        Ok(Self {
            market,
            ledger,
            random,
            purses: purses.into(),
            purse_ids,
            facets,
            argument_facets,
            calls: Vec::new(),
            last_offer: (0, 0),
        })
    }

    fn start_random_call(&mut self, methods: &[&'static str]) {
        let (random, Ledger { mint, public_facet, .. }) = (&mut self.random, self.ledger);
        let (method, index) = (methods[random.random_range(0..methods.len())], random.random_range(0..LOCAL_COUNT));
        let other_index = random.random_range(0..PURSES.len());
        let (purse, other) = (self.purses[index], self.purses[other_index]);
        let spender = if random.random_ratio(1, 4) { self.facets[index] } else { purse };
        let (amount, memo) = (random.random_range(0..12_u64), self.calls.len().to_string());
        // Equal keys have equal arguments, because the answer to a conflict depends on whether the first call has ended.
        let key = random.random_ratio(1, 3).then(|| format!("{method} {other_index}"));
        let amount = if key.is_some() { other_index as u64 } else { amount };
        let is_source = matches!(method, "deposit" | "redeem");
        let other = match self.argument_facets.get(other_index) {
            Some(facets) if key.is_none() && random.random_ratio(2, 3) => facets[usize::from(is_source)],
            _ => other,
        };
        let payee = self.argument_facets.get(index).filter(|_| random.random()).map_or(purse, |facets| facets[0]);
        // The refund of a cancelled hold would race the later calls, even in an ordinary ledger.
        let terms = Terms::new(amount / 2, 1).with_timeout(Duration::from_secs(86_400)).forbid_cancel();
        let (offer_purse, offer_key) = (self.purses[self.last_offer.0], self.last_offer.1);
        let (target, arguments): (_, Box<dyn Encode>) = match method {
            "transfer" if key.is_some() => (spender, Box::new((other, amount, "keyed", key))),
            "transfer" => (spender, Box::new((other, amount, memo))),
            "deposit" => (payee, Box::new((other, amount, memo))),
            "withdraw" => (spender, Box::new((amount / 2, None::<u32>, key))),
            "make_offer" => {
                self.last_offer = (index, self.calls.len() as u64);
                (spender, Box::new((self.last_offer.1, TEST_AGENT, other, terms)))
            }
            "submit_offer" => (spender, Box::new((memo, TEST_AGENT, other, terms))),
            "inspect_offer" | "cancel_offer" | "find_outcome" => (offer_purse, Box::new((offer_key,))),
            "wait_for_receipt" => (spender, Box::new((amount.to_string(),))),
            "create_spending_facet" => (purse, Box::new((amount,))),
            "get_spending_limit" => (self.facets[index], Box::new(NoArguments)),
            "set_listener" => (purse, Box::new(((amount < 8).then_some(create_own_handle(8 + amount)),))),
            "close" => (spender, Box::new(NoArguments)),
            "issue" => (mint, Box::new((other, amount, None::<String>, key))),
            "redeem" => (mint, Box::new((other, amount / 2, key))),
            "set_frozen" => (mint, Box::new((amount < 3,))),
            "get_info" => (public_facet, Box::new(NoArguments)),
            _ => (purse, Box::new(NoArguments)),
        };
        self.calls.push((method, self.market.start_call(target, method, &*arguments)));
    }

    fn get_purse_index(&self, purse_id: PurseId) -> Option<usize> {
        self.purse_ids.iter().position(|&id| id == purse_id)
    }

    /// Only a partitioned ledger has entries for a transfer that returns, which reading its statement has to wait for.
    fn describe_statement(&self, Statement { entries, .. }: Statement) -> String {
        let counterparties = entries.iter().map(|entry| entry.counterparty.and_then(|id| self.get_purse_index(id)));
        let effects = entries.iter().zip(counterparties).filter(|(entry, counterparty)| {
            entry.kind != EntryKind::Reversal && !matches!(counterparty, Some(CLOSED_PURSE | REVOKED_PURSE))
        });
        let effects =
            Vec::from_iter(effects.map(|(entry, other)| (entry.kind, &entry.amount, other, &entry.memo)).take(12));
        format!("{:?} {effects:?}", entries.first().map(|entry| entry.balance))
    }

    /// Returns the answer to a call without its ids, or `None` if it has none yet.
    fn describe_answer(&mut self, method: &str, call: PendingCall) -> Option<Result<String>> {
        let market = &mut self.market;
        Some(match method {
            "get_statement" => market.poll_reply(call)?.map(|statement| self.describe_statement(statement)),
            "get_id" => market.poll_reply(call)?.map(|id| format!("{:?}", self.get_purse_index(id))),
            "get_info" => market.poll_reply(call)?.map(|info: LedgerInfo| format!("{:?}", info.is_frozen)),
            "submit_offer" => market.poll_reply(call)?.map(|offer: SubmittedOffer| format!("{:?}", offer.receipt)),
            "find_outcome" => market.poll_reply(call)?.map(|search: OutcomeSearch| search.is_open.to_string()),
            "inspect_offer" => market
                .poll_reply(call)?
                .map(|info: Option<OfferInfo>| format!("{:?}", info.map(|info| (info.state, info.give)))),
            "list_holds" => market.poll_reply(call)?.map(|page: Page<HoldInfo>| {
                format!("{} {}", page.entries.len(), page.entries.iter().map(|hold| hold.amount.count()).sum::<u64>())
            }),
            "withdraw" | "get_ledger" | "get_deposit_facet" | "get_read_only_facet" | "create_spending_facet" => {
                market.poll_reply(call)?.map(|_: Handle| String::new())
            }
            _ => market.poll_reply(call)?.map(|data: Data| format!("{data:?}")),
        })
    }

    /// Returns one line for each answer, and one for each purse's notifications.
    fn run_pipelines(mut self, has_policy: bool, faults: Faults) -> Vec<String> {
        self.market.cluster().set_faults(faults);
        let all_methods = [ORDERED_METHODS, ORDERED_METHODS, OTHER_METHODS].concat();
        for methods in if has_policy { [ORDERED_METHODS, OTHER_METHODS] } else { [&all_methods[..]; 2] }.repeat(2) {
            (0..40).for_each(|_| self.start_random_call(methods));
            self.market.advance_time(Duration::from_secs(30));
            self.market.call::<()>(self.ledger.mint, "set_frozen", &(false,)).unwrap();
        }
        for (purse, method) in self.purses.iter().flat_map(|&purse| [(purse, "get_balance"), (purse, "get_statement")])
        {
            self.calls.push((method, self.market.start_call(purse, method, &NoArguments)));
        }
        self.market.audit_ledger(self.ledger);
        // A crash resets the counters of turns, so none may come between the last audit and their check.
        self.market.cluster().set_faults(Faults::default());
        self.market.advance_time(Duration::from_secs(1));
        self.market.audit_ledger(self.ledger);
        self.market.assert_no_turn_failed();

        let mut lines = Vec::new();
        for (index, (method, call)) in std::mem::take(&mut self.calls).into_iter().enumerate() {
            lines.push(format!("call {index}, {method}: {:?}", self.describe_answer(method, call)));
        }
        let (mut notifications, home) = (BTreeMap::<_, Vec<_>>::new(), self.market.home);
        while let Some(message) = self.market.poll_message(home) {
            if message.method == "handle_deposit" {
                let (Deposit { source, destination, amount, memo },) = message.arguments.decode().unwrap();
                let notification = (message.object_id, self.get_purse_index(source), amount, memo);
                notifications.entry(self.get_purse_index(destination)).or_default().push(notification);
            }
        }
        lines.extend(notifications.iter().map(|notifications| format!("notifications {notifications:?}")));
        lines
    }
}

fn compare_ledgers(has_policy: bool, passes_facets: bool) -> Result {
    for seed in 0..SEED_COUNT {
        let faults = if seed % 4 < 2 { Faults::FREQUENT } else { Faults::default() };
        let expected_lines =
            Scenario::new(1, has_policy, passes_facets, seed)?.run_pipelines(has_policy, Faults::default());
        let lines = Scenario::new(PARTITION_COUNT, has_policy, passes_facets, seed)?.run_pipelines(has_policy, faults);
        lines
            .iter()
            .zip(&expected_lines)
            .for_each(|(line, expected_line)| assert_eq!(line, expected_line, "seed {seed}"));
        assert_eq!(lines.len(), expected_lines.len(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn partition_answers_every_pipeline_as_an_ordinary_ledger() -> Result {
    compare_ledgers(false, false)
}

#[test]
fn partition_with_a_policy_answers_every_pipeline_as_an_ordinary_ledger() -> Result {
    compare_ledgers(true, false)
}

#[test]
fn partition_answers_pipelines_with_facets_as_an_ordinary_ledger() -> Result {
    compare_ledgers(false, true)
}

#[test]
fn partition_with_a_policy_answers_pipelines_with_facets_as_an_ordinary_ledger() -> Result {
    compare_ledgers(true, true)
}

#[test]
fn deposit_from_a_remote_spending_facet_follows_the_payment_into_its_purse() -> Result {
    for has_policy in [false, true] {
        let mut market = Market::default();
        let policy = has_policy.then(|| market.spawn_example(CURRENCY_ISSUER).root);
        let ledger = market.open_partitioned_ledger(3, policy);
        let [payer, till, wallet, shop] = [(10, 0), (0, 0), (0, 1), (0, 2)]
            .map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition));
        let facet: Handle = market.call(wallet, "create_spending_facet", &(5,))?;
        market.start_call(payer, "transfer", &(shop, 1));
        market.start_call(payer, "get_balance", &NoArguments);
        market.start_call(payer, "transfer", &(wallet, 5));
        market.call::<()>(till, "deposit", &(facet, 5))?;
    }
    Ok(())
}

#[test]
fn read_follows_its_callers_deposit_under_a_policy() {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let policy = market.spawn_example(CURRENCY_ISSUER).root;
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let purse = open_purse(&mut market, ledger, 0, partition_count - 1);
        market.start_call(purse, "deposit", &(ledger.treasury, 5));
        market.assert_balance(purse, 5);
    }
}

#[test]
fn issue_follows_the_earlier_debits_of_the_treasury_under_a_policy() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let ledger = market.open_ledger_with_policy(ITEMS, Some(policy));
    let withdrawal = market.start_call(ledger.treasury, "withdraw", &([1],));
    let issues = [1, 2].map(|item| market.start_call(ledger.mint, "issue", &(ledger.treasury, [item], "balcony")));
    market.wait_for_reply::<Handle>(withdrawal)?;
    assert_eq!(issues.map(|call| market.wait_for_reply::<()>(call).is_ok()), [false, true]);
    assert_eq!(market.call(ledger.public_facet, "get_item_metadata", &(2,)), Ok("balcony".to_owned()));
    Ok(())
}

#[test]
fn purses_that_deposit_from_each_other_under_a_policy_do_not_deadlock() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_example(CURRENCY_ISSUER).root;
    let ledger = market.open_partitioned_ledger(3, Some(policy));
    let purses = [1, 1, 2, 2].map(|partition| open_purse(&mut market, ledger, 5, partition));
    let mut calls = Vec::new();
    for [purse, neighbor, remote_purse] in [[0, 1, 3], [2, 3, 1]].map(|indexes| indexes.map(|index| purses[index])) {
        calls.push(market.start_call(purse, "deposit", &(remote_purse, 1)));
        calls.push(market.start_call(purse, "transfer", &(neighbor, 6)));
        calls.push(market.start_call(neighbor, "get_balance", &NoArguments));
    }
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<Data>(call).map(drop))?;
    purses.into_iter().zip([0, 10, 0, 10]).for_each(|(purse, unit_count)| market.assert_balance(purse, unit_count));
    Ok(())
}

/// The test plays the policy, and reads through a forwarder in its vat.
#[test]
fn policy_can_read_a_purse_whose_calls_wait_for_its_verdict() -> Result {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let policy = market.spawn_fixture().root;
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let creation = market.start_call(ledger.public_facet, "create_purse", &(0,));
        answer_request(&mut market, policy, 0, None);
        let purse: Handle = market.wait_for_reply(creation)?;
        let forwarder: Handle = market.call(policy, "create_forwarder", &(purse,))?;
        let other_session = open_token_session(&mut market, purse)?;
        market.start_call(ledger.treasury, "transfer", &(purse, 5));
        let balance = market.start_call(purse, "get_balance", &NoArguments);
        market.start_call(purse, "transfer", &(ledger.treasury, 1));
        market.run_until_idle();
        market.start_call(other_session, "get_balance", &NoArguments);
        market.run_until_idle();
        market.assert_balance(forwarder, 0);
        answer_request(&mut market, policy, 1, None);
        assert_eq!(market.wait_for_reply(balance), Ok(5));

        // The policy's read still follows a debit that it has yet to approve.
        let read = market.start_call(forwarder, "get_balance", &NoArguments);
        answer_request(&mut market, policy, 2, None);
        assert_eq!(market.wait_for_reply(read), Ok(4));
    }
    Ok(())
}

/// The test plays the policy, and calls through forwarders in its vat.
#[test]
fn issuer_that_is_the_policy_keeps_the_order_of_its_payments() -> Result {
    for partition_count in [1, 2] {
        let mut market = Market::default();
        let policy = market.spawn_fixture().root;
        let ledger = market.open_partitioned_ledger(partition_count, Some(policy));
        let creation = market.start_call(ledger.public_facet, "create_purse", &(0,));
        answer_request(&mut market, policy, 0, None);
        let purse: Handle = market.wait_for_reply(creation)?;
        let [mint, treasury, wallet] = [ledger.mint, ledger.treasury, purse]
            .map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());

        // Its `issue` does not wait for the approval of another caller's debit.
        market.start_call(ledger.treasury, "withdraw", &(1, 0));
        market.run_until_idle();
        market.start_call(mint, "issue", &(purse, 5));
        market.assert_balance(wallet, 5);
        market.call::<()>(mint, "redeem", &(purse, 5))?;
        answer_request(&mut market, policy, 1, None);

        // Its debits follow its own payment, and a read for the verdict on that payment does not.
        market.start_call(treasury, "transfer", &(purse, 7));
        let redemption = market.start_call(mint, "redeem", &(purse, 7));
        market.assert_balance(wallet, 0);
        answer_request(&mut market, policy, 2, None);
        market.wait_for_reply::<()>(redemption)?;
        market.assert_balance(treasury, 999);

        // A debit that needs both its payment and its `issue` follows both. The read follows the `issue`.
        market.start_call(treasury, "transfer", &(purse, 7));
        market.start_call(mint, "issue", &(purse, 2));
        let redemption = market.start_call(mint, "redeem", &(purse, 9));
        market.assert_balance(wallet, 2);
        answer_request(&mut market, policy, 3, None);
        market.wait_for_reply::<()>(redemption)?;
        market.assert_balance(treasury, 999);

        // Its read follows its own debit, although that waits for a payment from another purse.
        let creation = market.start_call(ledger.public_facet, "create_purse", &(0,));
        answer_request(&mut market, policy, 4, None);
        let shop: Handle = market.wait_for_reply(creation)?;
        market.call::<()>(mint, "issue", &(purse, 5))?;
        [treasury, wallet].into_iter().for_each(|source| _ = market.start_call(source, "transfer", &(shop, 1)));
        let balance = market.start_call(wallet, "get_balance", &NoArguments);
        [6, 5].into_iter().for_each(|index| answer_request(&mut market, policy, index, None));
        assert_eq!(market.wait_for_reply(balance), Ok(4));

        // A redemption that waits for a verdict delays none of its calls that the funds cover.
        let payment = market.start_call(purse, "transfer", &(shop, 1));
        market.run_until_idle();
        let redemption = market.start_call(mint, "redeem", &(purse, 1));
        market.start_call(mint, "redeem", &(shop, 1));
        market.start_call(mint, "issue", &(shop, 10));
        let shop: Handle = market.call(policy, "create_forwarder", &(shop,))?;
        market.assert_balance(shop, 11);
        answer_request(&mut market, policy, 7, None);
        [payment, redemption].into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;

        // A covered debit follows one that lacks funds, also with a payment between them.
        let redemptions = [(5, 7), (1, 1)].map(|(payment_amount, redeemed_amount)| {
            market.start_call(treasury, "transfer", &(purse, payment_amount));
            market.start_call(mint, "redeem", &(purse, redeemed_amount))
        });
        [8, 9].into_iter().for_each(|index| answer_request(&mut market, policy, index, None));
        redemptions.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    }
    Ok(())
}

#[test]
fn purses_that_the_policy_deposits_from_each_other_do_not_deadlock() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let purses = [0, 1].map(|partition| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &(5, partition));
        answer_request(&mut market, policy, partition as usize, None);
        market.wait_for_reply::<Handle>(withdrawal).unwrap()
    });
    let forwarders = purses.map(|purse| market.call::<Handle>(policy, "create_forwarder", &(purse,)).unwrap());
    market.call::<()>(ledger.mint, "enable_journal", &(1000,))?;
    let mut calls = Vec::new();
    for (forwarder, other_purse) in [(forwarders[0], purses[1]), (forwarders[1], purses[0])] {
        calls.extend(["deposit", "transfer"].map(|method| market.start_call(forwarder, method, &(other_purse, 1))));
        calls.push(market.start_call(forwarder, "get_balance", &NoArguments));
    }
    (2..6).for_each(|index| answer_request(&mut market, policy, index, None));
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<Data>(call).map(drop))
}

#[test]
fn remote_redemption_of_the_policy_delays_none_of_its_covered_calls() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_partitioned_ledger(2, Some(policy));
    let [payee, payer] = [0, 1].map(|partition| {
        let withdrawal = market.start_call(ledger.treasury, "withdraw", &(5, partition));
        answer_request(&mut market, policy, partition as usize, None);
        market.wait_for_reply::<Handle>(withdrawal).unwrap()
    });
    let [mint, wallet] =
        [ledger.mint, payee].map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());
    let payment = market.start_call(payer, "transfer", &(payee, 1));
    market.run_until_idle();
    let redemption = market.start_call(mint, "redeem", &(payer, 1));
    market.start_call(mint, "redeem", &(payee, 1));
    market.start_call(mint, "issue", &(payee, 10));
    market.assert_balance(wallet, 14);
    answer_request(&mut market, policy, 2, None);
    [payment, redemption].into_iter().try_for_each(|call| market.wait_for_reply(call))
}

#[test]
#[should_panic(expected = "the read has overtaken the payment")]
fn known_issue_read_of_the_policy_overtakes_its_own_payment() {
    let mut market = Market::default();
    let (ledger, policy) = crate::policy::open_governed_ledger(&mut market);
    let creation = market.start_call(ledger.public_facet, "create_purse", &NoArguments);
    answer_request(&mut market, policy, 0, None);
    let purse: Handle = market.wait_for_reply(creation).unwrap();
    let [treasury, wallet] =
        [ledger.treasury, purse].map(|target| market.call::<Handle>(policy, "create_forwarder", &(target,)).unwrap());
    market.start_call(treasury, "transfer", &(purse, 5));
    let balance = market.start_call(wallet, "get_balance", &NoArguments);
    answer_request(&mut market, policy, 1, None);
    assert_eq!(market.wait_for_reply(balance), Ok(5), "the read has overtaken the payment");
}

/// The two calls take different channels, and neither partition knows of the other's.
#[test]
#[should_panic(expected = "the transfer has overtaken the issue")]
fn known_issue_calls_to_different_partitions_are_not_ordered() {
    let mut market = Market::default();
    let ledger = market.open_partitioned_ledger(2, None);
    let purse = open_purse(&mut market, ledger, 0, 1);
    market.start_call(ledger.mint, "issue", &(purse, 5));
    assert_eq!(market.transfer(purse, purse, 5), Ok(()), "the transfer has overtaken the issue");
}
