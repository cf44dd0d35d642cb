use std::time::Duration;

use kenvat_harness::{Faults, PendingCall};
use kenvat_interface::{Amount, Decode, Handle, LedgerOptions, NoArguments, Outcome, Page, Receipt, Result, Status};
use kenvat_modules::{COUNTER, CURRENCY_ISSUER, SEQUENCE_CHECKER, SWAP_AGENT, TRADER};

use crate::market::{
    ITEMS, MadeOffer, Market, UNITS, assert_error, create_payout_receipt, create_refund_receipt, create_terms,
    remove_settlement,
};

const MONEY_KEY: u64 = 0;
const TICKET_KEY: u64 = u64::MAX;

type Failure = (u64, u32, String);

#[derive(Debug, PartialEq, Decode)]
#[value(crate = kenvat_interface)]
struct Counts {
    sent_count: u64,
    received_count: u64,
    violation_count: u64,
}

#[test]
fn traders_swap_through_the_agent_despite_faults() -> Result {
    swap_through_agent(SWAP_AGENT, TRADER, None)
}

#[test]
fn contracts_of_the_first_release_swap_without_a_rebuild() -> Result {
    swap_through_agent(
        include_bytes!("../released/swap-agent-0.1.0.wasm"),
        include_bytes!("../released/trader-0.1.0.wasm"),
        Some(include_bytes!("../released/currency-issuer-0.1.0.wasm")),
    )
}

fn swap_through_agent(agent_module: &[u8], trader_module: &[u8], policy_module: Option<&[u8]>) -> Result {
    let mut market = Market::default();
    let policy = policy_module.map(|module| market.spawn_example(module).root);
    let [money, tickets] = [UNITS, ITEMS].map(|supply| market.open_ledger_with_policy(supply, policy).treasury);
    let [agent, buyer, seller] =
        [agent_module, trader_module, trader_module].map(|module| market.spawn_example(module).root);
    for (trader, funds, seats) in [(buyer, 500, vec![]), (seller, 0, vec![7, 8])] {
        let entries = [(MONEY_KEY, money, Amount::Units(funds)), (TICKET_KEY, tickets, seats.into())];
        assert_eq!(market.call::<Vec<Failure>>(trader, "open_purses", &(entries,))?, []);
    }
    market.cluster().set_faults(Faults::FREQUENT);
    let (bid, ask) = (create_terms(120, [7]).with_data(&5), create_terms([7], 120).with_data(&5));
    let purchase = market.start_call(buyer, "make_offer", &(1, agent, MONEY_KEY, TICKET_KEY, bid));
    assert_eq!(
        market.call(seller, "trade", &(1, agent, TICKET_KEY, MONEY_KEY, ask)).map(remove_settlement),
        Ok(create_payout_receipt(120))
    );
    assert_eq!(market.wait_for_reply(purchase).map(remove_settlement), Ok(create_payout_receipt([7])));
    assert_eq!(market.query::<u64>(seller, "get_paid_count"), 1);

    let deposit_facet: Handle = market.call(seller, "get_deposit_facet", &(MONEY_KEY,))?;
    market.call::<()>(buyer, "add_purse", &(9, deposit_facet))?;
    market.call::<()>(buyer, "transfer", &(MONEY_KEY, 9, 5))?;
    assert_eq!(market.call(seller, "get_balance", &(MONEY_KEY,)), Ok(125));
    let first_page: Page<(u64, Amount)> = market.call(buyer, "get_balances", &(0, 2))?;
    let last_page: Page<(u64, Amount)> = market.call(buyer, "get_balances", &(first_page.next, 2))?;
    let mut balances = [first_page.entries, last_page.entries].concat();
    balances.sort_by_key(|(key, _)| *key);
    assert_eq!((balances, last_page.next), (vec![(MONEY_KEY, 375.into()), (TICKET_KEY, [7].into())], None));
    Ok(())
}

#[test]
fn trader_reports_the_purses_that_it_did_not_open() -> Result {
    let mut market = Market::default();
    let (treasury, trader) = (market.open_ledger(UNITS).treasury, market.spawn_example(TRADER).root);
    let entries = [(1, treasury, 10), (1, treasury, 20), (2, trader, 1), (3, treasury, 5000)];
    let failures: Vec<Failure> = market.call(trader, "open_purses", &(entries,))?;
    assert_eq!(Vec::from_iter(failures.iter().map(|(key, ..)| *key)), [1, 2, 3]);
    let malformed_entries = ((4, treasury, 1), ("five", treasury, 1));
    assert_error(market.call::<()>(trader, "open_purses", &(malformed_entries,)), Status::TurnFailed, "`entries`");
    assert_error(market.call::<Handle>(trader, "get_purse", &(3,)), Status::InvalidArgument, "no purse with key 3");
    let purse = market.call(trader, "remove_purse", &(1,))?;
    market.assert_balance(purse, 10);
    market.assert_balance(treasury, 990);
    Ok(())
}

#[test]
fn trader_has_no_purse_under_a_key_that_it_is_still_opening() -> Result {
    let mut market = Market::default();
    let (treasury, trader) = (market.open_ledger(UNITS).treasury, market.spawn_example(TRADER).root);
    let opening = market.start_call(trader, "open_purses", &([(1, treasury, 10)],));
    let listing = market.start_call(trader, "get_balances", &(0, 10));
    let lookup = market.start_call(trader, "get_purse", &(1,));
    let removal = market.start_call(trader, "remove_purse", &(1,));
    for call in [lookup, removal] {
        assert_error(market.wait_for_reply::<Handle>(call), Status::InvalidArgument, "no purse with key 1");
    }
    assert_eq!(market.wait_for_reply::<Page<(u64, Amount)>>(listing)?.entries, []);
    assert_eq!(market.wait_for_reply::<Vec<Failure>>(opening)?, []);
    assert_eq!(market.call(trader, "get_balance", &(1,)), Ok(10));
    Ok(())
}

/// Offers to exchange `amount` for the same amount of the same ledger.
fn offer_swap(market: &mut Market, purse: Handle, agent: Handle, amount: u64, swap_id: u64) -> MadeOffer {
    market.make_offer(purse, agent, purse, create_terms(amount, amount).with_data(&swap_id))
}

#[test]
fn swap_agent_rejects_what_it_cannot_settle() -> Result {
    let mut market = Market::default();
    let (purse, agent) = (market.open_ledger(UNITS).treasury, market.spawn_example(SWAP_AGENT).root);
    let malformed = market.make_offer(purse, agent, purse, create_terms(1, 1).with_data("one"));
    let expected_reason = "rejected: data: expected an unsigned integer, found a string";
    assert_eq!(market.wait_for_receipt(malformed)?, create_refund_receipt(1, expected_reason));
    let [first, mismatched] = [5, 4].map(|amount| offer_swap(&mut market, purse, agent, amount, 1));
    assert!(market.wait_for_receipt(mismatched)?.reason.unwrap().contains("do not match"));
    market.cancel_offer(first)?;
    let second = offer_swap(&mut market, purse, agent, 5, 1);
    assert_eq!(market.wait_for_receipt(second)?, create_refund_receipt(5, "rejected: the other side cancelled"));
    let forged = market.open_offer(purse, purse, create_terms(1, 1));
    let result = market.call::<()>(agent, "handle_offer", &(forged.escrow, forged.view, 1));
    assert_error(result, Status::Forbidden, "only an escrow");
    Ok(())
}

#[test]
fn cancel_that_beats_the_settlement_refunds_both_sides() -> Result {
    let mut market = Market::default();
    let (purse, agent) = (market.open_ledger(UNITS).treasury, market.spawn_example(SWAP_AGENT).root);
    let [first, second] = [(); 2].map(|()| offer_swap(&mut market, purse, agent, 5, 1));
    market.cancel_offer(first)?;
    assert_eq!(market.wait_for_receipt(first)?, create_refund_receipt(5, "cancelled"));
    assert!(market.wait_for_receipt(second)?.reason.unwrap().contains("has ended"));
    Ok(())
}

#[test]
fn finished_swaps_leave_no_state() -> Result {
    let mut market = Market::default();
    let (ledger, agent) = (market.open_ledger(UNITS), market.spawn_example(SWAP_AGENT).root);
    let mut resident_bytes = Vec::new();
    for round in 0..40 {
        let mut offers = Vec::new();
        for swap_id in 100 * round..100 * round + 20 {
            offers.extend([(); 2].map(|()| offer_swap(&mut market, ledger.treasury, agent, 1, swap_id)));
            offers.extend([20, 40].map(|offset| offer_swap(&mut market, ledger.treasury, agent, 1, swap_id + offset)));
            market.start_call(ledger.treasury, "cancel_offer", &(offers[offers.len() - 1].key,));
        }
        let receipts: Vec<Receipt> =
            offers.into_iter().map(|offer| market.wait_for_receipt(offer)).collect::<Result<_>>()?;
        assert_eq!(receipts.iter().filter(|receipt| receipt.outcome == Outcome::Paid).count(), 40);
        market.run_until_idle();
        resident_bytes.push(market.cluster().sum_metric("resident_vat_bytes"));
    }
    // The smallest leak, 16 bytes for each swap of one kind, would add 9,600 bytes.
    assert!(resident_bytes[9] > 0 && resident_bytes[39] < resident_bytes[9] + 4096, "{resident_bytes:?}");
    assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    let turn_count = market.cluster().sum_metric("turns_total");
    market.advance_time(Duration::from_secs(200));
    assert_eq!(market.cluster().sum_metric("turns_total"), turn_count, "a timer was left behind");
    Ok(())
}

#[test]
fn issuer_policy_vetoes_blocked_agents() -> Result {
    let mut market = Market::default();
    let [issuer, agent] = [CURRENCY_ISSUER, SWAP_AGENT].map(|module| market.spawn_example(module).root);
    let (home, agent_vat) = (market.home, market.get_vat_id(agent).0);
    let mint =
        market.create_ledger(home, &LedgerOptions { policy: Some(issuer), ..LedgerOptions::new("usd", UNITS) })?;
    let treasury: Handle = market.call(issuer, "set_mint", &(mint,))?;
    let public_facet = market.query(issuer, "get_ledger");
    let purse: Handle = market.query(public_facet, "create_purse");
    market.call::<()>(issuer, "issue", &(purse, 30))?;
    market.call::<()>(issuer, "redeem", &(purse, 10))?;
    let offers = [(); 2].map(|()| offer_swap(&mut market, purse, agent, 5, 1));
    assert_eq!(market.wait_for_receipt(offers[1])?, create_payout_receipt(5));
    market.call::<()>(issuer, "set_blocked", &(agent_vat, true))?;
    let vetoed = offer_swap(&mut market, purse, agent, 5, 2);
    assert_error(market.wait_for_receipt(vetoed), Status::Forbidden, "the agent is blocked");
    market.assert_balance(treasury, 980);
    Ok(())
}

#[test]
fn sequence_checker_sees_no_violation_under_faults_but_detects_a_duplicate() -> Result {
    let mut market = Market::default();
    let [sender, receiver] = [(); 2].map(|()| market.spawn_example(SEQUENCE_CHECKER).root);
    market.cluster().set_faults(Faults::FREQUENT);
    for index in 0..40 {
        assert_eq!(market.call(sender, "send_messages", &(receiver, index % 2, 25, 100)), Ok(25));
    }
    market.run_until_idle();
    let expected = Counts { sent_count: 0, received_count: 1000, violation_count: 0 };
    assert_eq!(market.query::<Counts>(receiver, "get_counts"), expected);
    market.call::<()>(receiver, "receive_message", &(1, 499, NoArguments))?;
    let expected = Counts { sent_count: 0, received_count: 501, violation_count: 1 };
    assert_eq!(market.call(receiver, "get_counts", &(1,)), Ok(expected));
    Ok(())
}

#[test]
fn counter_uses_the_standard_library() -> Result {
    let mut market = Market::default();
    let counter = market.spawn_example(COUNTER);
    let delayed_call: PendingCall = market.start_call(counter.root, "add_later", &(5, 1000));
    assert_eq!(market.call(counter.root, "add", &(2,)), Ok(2));
    assert_eq!(market.wait_for_reply(delayed_call), Ok(7));
    assert_error(market.call::<u64>(counter.root, "add", &(u64::MAX,)), Status::Application, "overflow");
    assert_eq!(market.read_logs(counter.control)?, ["added 2; the count is 2", "added 5; the count is 7"]);
    Ok(())
}
