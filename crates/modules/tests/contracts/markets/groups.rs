use std::time::Duration;

use kenvat_harness::HarnessOptions;
use kenvat_interface::{Fee, Group, Handle, NoArguments, OfferInfo, Result, Status};

use super::{create_faulty_market, create_fill, open_spread_purse, read_settlements, settle_fills};
use crate::market::{
    ITEMS, MadeOffer, Market, OpenOffer, TEST_AGENT, UNITS, assert_error, create_payout_receipt, create_refund_receipt,
    create_terms,
};

#[test]
fn group_settles_together_or_not_at_all_under_faults() -> Result {
    for seed in 0..6 {
        let mut market = create_faulty_market(seed);
        let [money, shares, tickets] = [UNITS, UNITS, ITEMS].map(|supply| market.open_ledger(supply));
        let (cash, seats) =
            (open_spread_purse(&mut market, money, 50, seed), open_spread_purse(&mut market, tickets, [7], seed + 1));
        let portfolio = open_spread_purse(&mut market, shares, 0, seed + 2);
        let cash_leg = market.open_offer(cash, portfolio, create_terms(50, 10).with_group(9, 2));
        let seat_leg = market.open_offer(seats, portfolio, create_terms([7], 0).with_group(9, 2));
        let pool = market.open_offer(shares.treasury, money.treasury, create_terms(10, 50));
        assert_eq!(cash_leg.view.group, Some(Group { id: 9, size: 2 }));
        assert_eq!(market.call::<OfferInfo>(cash, "inspect_offer", &(cash_leg.made.key,))?.group, cash_leg.view.group);

        let fills = [create_fill(&seat_leg, 0, [7]), create_fill(&cash_leg, 10, 50), create_fill(&pool, 50, 10)];
        let fees = [Fee { destination: tickets.treasury, amount: [7].into() }];
        for result in [
            market.call(pool.escrow, "swap", &(cash_leg.view.id, pool.view.id)),
            settle_fills(&mut market, pool.escrow, &fills[..1], &fees),
            settle_fills(&mut market, pool.escrow, &fills[1..], &[]),
        ] {
            assert_error(result, Status::InvalidArgument, "in group 9 of 2 offers, of which the settlement has 1");
        }
        if seed % 2 == 0 {
            settle_fills(&mut market, pool.escrow, &fills, &fees)?;
            assert_eq!(market.wait_for_receipt(cash_leg.made)?, create_payout_receipt(10));
            assert_eq!(market.wait_for_receipt(seat_leg.made)?, create_payout_receipt(0));
            let groups = Vec::from_iter(read_settlements(&mut market)[0].offers.iter().map(|offer| offer.group));
            assert_eq!(groups, [cash_leg.view.group, cash_leg.view.group, None]);
        } else {
            market.cancel_offer(cash_leg.made)?;
            assert_eq!(market.wait_for_receipt(cash_leg.made)?, create_refund_receipt(50, "cancelled"));
            assert_error(
                settle_fills(&mut market, pool.escrow, &fills[..1], &fees),
                Status::InvalidArgument,
                "in group 9",
            );
        }
        [money, shares, tickets].into_iter().for_each(|ledger| _ = market.audit_ledger(ledger));
    }
    Ok(())
}

/// Proposes that `offers` give everything to `purse`.
fn take_offers(market: &mut Market, offers: &[&OpenOffer], purse: Handle) -> Result {
    let fills = Vec::from_iter(offers.iter().map(|offer| create_fill(offer, 0, offer.view.give.clone())));
    let amount = offers.iter().map(|offer| offer.view.give.count()).sum::<u64>().into();
    settle_fills(market, offers[0].escrow, &fills, &[Fee { destination: purse, amount }])
}

/// Makes an offer of nothing in `session`, with a purse of the test's main session.
fn open_empty_offer(market: &mut Market, (session, purse): (Handle, Handle), group: Group) -> Result<OpenOffer> {
    let home = market.home;
    let path: String = market.call(home, "publish", &("agent", TEST_AGENT, true))?;
    let (shared_purse, agent) = (market.share_reference(purse, session)?, market.call(session, "lookup", &(path,))?);
    let made =
        market.make_offer(shared_purse, agent, shared_purse, create_terms(0, 0).with_group(group.id, group.size));
    Ok(market.receive_offer(MadeOffer { purse, ..made }))
}

#[test]
fn no_other_user_can_complete_a_group() -> Result {
    let mut market = Market::default();
    let (purse, home, group) = (market.open_ledger(UNITS).treasury, market.home, Group { id: 9, size: 2 });
    let [carol, dave] = ["carol", "dave"]
        .map(|subject| market.call::<Handle>(purse, "create_spending_facet", &(100, (), subject)).unwrap());
    let restricted_home = market.attenuate(home, Some(&["lookup"]), None)?;
    let [first_token, second_token] = [(); 2]
        .map(|()| market.export_token(home, restricted_home).and_then(|token| market.open_session(token)).unwrap());
    let bob = market.create_account("bob");
    let users = [(home, purse), (home, carol), (home, dave), (first_token, purse), (second_token, purse), (bob, purse)];
    let mut offers = Vec::new();
    for user in users {
        offers.push(open_empty_offer(&mut market, user, group)?);
    }
    offers.push(open_empty_offer(&mut market, users[0], Group { id: 10, size: 2 })?);
    offers.push(open_empty_offer(&mut market, users[0], Group { id: 9, size: 3 })?);
    for (index, offer) in offers.iter().enumerate() {
        assert_error(take_offers(&mut market, &[offer, offer], purse), Status::InvalidArgument, "listed twice");
        for other in &offers[..index] {
            assert_error(
                take_offers(&mut market, &[other, offer], purse),
                Status::InvalidArgument,
                "the settlement has 1",
            );
        }
    }
    for (user, offer) in users.into_iter().zip(&offers) {
        let sibling = open_empty_offer(&mut market, user, group)?;
        take_offers(&mut market, &[offer, &sibling], purse)?;
    }
    Ok(())
}

#[test]
fn group_of_the_largest_size_settles() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let offers =
        Vec::from_iter((0..64).map(|_| market.open_offer(purse, purse, create_terms(1, 0).with_group(u64::MAX, 64))));
    let offers = Vec::from_iter(&offers);
    assert_error(take_offers(&mut market, &offers[1..], purse), Status::InvalidArgument, "the settlement has 63");
    take_offers(&mut market, &offers, purse)?;
    offers.iter().try_for_each(|offer| market.wait_for_receipt(offer.made).map(drop))
}

/// Otherwise its settlements with other users' offers would fail.
#[test]
fn agent_that_ignores_groups_never_sees_their_offers() -> Result {
    let mut market = Market::default();
    let purse = market.open_ledger(UNITS).treasury;
    let member_terms = create_terms(5, 5).with_data(&1).with_group(9, 2).with_timeout(Duration::from_secs(1));
    // The first SDK does not report a one-way call of an unknown method.
    for (module, expected_reason) in [
        (kenvat_modules::SWAP_AGENT, "rejected: the agent does not accept groups"),
        (include_bytes!("../../released/swap-agent-0.1.0.wasm"), "expired"),
    ] {
        let agent = market.spawn_example(module).root;
        let waiting = market.make_offer(purse, agent, purse, create_terms(5, 5).with_data(&1));
        let member = market.make_offer(purse, agent, purse, member_terms.clone());
        assert_eq!(market.wait_for_receipt(member)?, create_refund_receipt(5, expected_reason));
        market.make_offer(purse, agent, purse, create_terms(5, 5).with_data(&1).with_min_fill(1));
        assert_eq!(market.wait_for_receipt(waiting)?, create_payout_receipt(5));
    }
    let agent = market.spawn_fixture().root;
    let member = market.make_offer(purse, agent, purse, member_terms);
    let reason = market.wait_for_receipt(member)?.reason.unwrap();
    assert!(reason.starts_with("declined: the agent's handle_group_offer failed: "), "{reason}");
    Ok(())
}

#[test]
fn offers_that_outlast_their_sessions_in_a_backlog_keep_their_tokens() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.vats.slice_fuel = 1;
    let mut market = Market::new(options);
    let (purse, home) = (market.open_ledger(UNITS).treasury, market.home);
    let restricted_home = market.attenuate(home, Some(&["lookup"]), None)?;
    let path: String = market.call(home, "publish", &("agent", TEST_AGENT, true))?;
    let [first_token, second_token] = [(); 2].map(|()| market.export_token(home, restricted_home).unwrap());
    let sessions = [first_token, first_token, second_token].map(|token| {
        let session = market.open_session(token).unwrap();
        let agent: Handle = market.call(session, "lookup", &(&path,)).unwrap();
        (session, market.share_reference(purse, session).unwrap(), agent)
    });
    (0..2000).for_each(|_| _ = market.start_call(purse, "get_balance", &NoArguments));
    let offers = sessions.map(|(session, shared_purse, agent)| {
        let made = market.make_offer(shared_purse, agent, shared_purse, create_terms(0, 0).with_group(9, 2));
        market.close_session(session);
        made
    });
    let offers = offers.map(|made| market.receive_offer(MadeOffer { purse, ..made }));
    let result = take_offers(&mut market, &[&offers[0], &offers[2]], purse);
    assert_error(result, Status::InvalidArgument, "the settlement has 1");
    take_offers(&mut market, &[&offers[0], &offers[1]], purse)
}
