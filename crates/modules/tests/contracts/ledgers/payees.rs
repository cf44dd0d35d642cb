//! Payouts to a reference that has been revoked.

use std::time::Duration;

use kenvat_interface::{Allocation, Fee, Handle, Result};
use kenvat_protocol::ShardId;

use super::{find_stoppable_partition, open_purse};
use crate::clock_steps::{jump_ahead, reset_time};
use crate::market::{Market, OpenOffer, TEST_AGENT, create_terms};

#[test]
fn revoked_reference_receives_only_the_offers_that_were_open_before() -> Result {
    for (partition_count, is_swap) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut market = Market::default();
        let ([money, tokens], home) =
            ([(); 2].map(|()| market.open_partitioned_ledger(partition_count, None)), market.home);
        let leaked_purse = open_purse(&mut market, tokens, 0, partition_count - 1);
        let early_offer = market.open_offer(money.treasury, leaked_purse, create_terms(1, 5));
        market.call::<Handle>(home, "revoke_purse", &(leaked_purse,))?;
        let late_offer = market.open_offer(money.treasury, leaked_purse, create_terms(1, 5));
        let purse: Handle = market.call(home, "revoke_purse", &(leaked_purse,))?;
        market.crash_all_shards();

        for (offer, expects_new_purse) in [(early_offer, false), (late_offer, true)] {
            let sale = market.open_offer(tokens.treasury, money.treasury, create_terms(if is_swap { 5 } else { 7 }, 1));
            let allocations = [(&offer, 5), (&sale, 1)].map(|(offer, payout)| Allocation {
                offer_id: offer.view.id,
                payout: payout.into(),
                change: None,
            });
            let fees = [Fee { destination: leaked_purse, amount: 2.into() }];
            match is_swap {
                true => market.call::<()>(offer.escrow, "swap", &(offer.view.id, sale.view.id))?,
                false => market.call::<()>(offer.escrow, "settle", &(allocations, fees))?,
            }
            assert_eq!(market.wait_for_receipt(offer.made)?.purse.is_some(), expects_new_purse);
            market.assert_balance(purse, 5);
        }
        market.audit_ledger(tokens);
    }
    Ok(())
}

/// Returns an offer of `source` that outlasts the steps of the clocks.
fn open_lasting_offer(market: &mut Market, source: Handle, destination: Handle) -> OpenOffer {
    market.open_offer(source, destination, create_terms(1, 1).with_timeout(Duration::from_secs(7 * 86_400)))
}

/// Makes an offer while the clocks are ahead and `shard` of its destination is stopped. The ledger opens it only once that
/// shard has checked the destination.
fn open_offer_during_outage(market: &mut Market, source: Handle, destination: Handle, shard: ShardId) -> OpenOffer {
    let (terms, mut made) = (create_terms(1, 1).with_timeout(Duration::from_secs(7 * 86_400)), None);
    market.cluster().stop_shard(shard);
    jump_ahead(market, false, |market| {
        made = Some(market.make_offer(source, TEST_AGENT, destination, terms));
        market.advance_time(Duration::from_millis(100));
    });
    market.cluster().start_shard(shard);
    market.receive_offer(made.unwrap())
}

/// Settles `offer` against a new one of `source`, and returns whether its payout went to its destination.
fn pay_offer(market: &mut Market, offer: OpenOffer, source: Handle) -> Result<bool> {
    let sale = open_lasting_offer(market, source, source);
    market.call::<()>(offer.escrow, "swap", &(offer.view.id, sale.view.id))?;
    Ok(market.wait_for_receipt(offer.made)?.purse.is_none())
}

#[test]
fn reset_keeps_the_order_of_offers_and_revocations() -> Result {
    // The steps before `ahead_index` precede the jump, and those from `reset_index` follow the reset.
    for (ahead_index, reset_index) in [(0, 1), (0, 2), (0, 3), (1, 1), (1, 2), (1, 3), (2, 2), (2, 3), (3, 3)] {
        let mut market = Market::default();
        let (ledger, home) = (market.open_partitioned_ledger(3, None), market.home);
        let (purse, mut offers) = (open_purse(&mut market, ledger, 0, 2), Vec::new());
        let mut run_steps = |market: &mut Market, indexes: std::ops::Range<u32>| {
            for index in indexes {
                match index {
                    1 => _ = market.call::<Handle>(home, "revoke_purse", &(purse,)).unwrap(),
                    _ => offers.push((open_lasting_offer(market, ledger.treasury, purse), index == 0)),
                }
                market.advance_time(Duration::from_millis(100));
            }
        };
        run_steps(&mut market, 0..ahead_index);
        jump_ahead(&mut market, false, |market| run_steps(market, ahead_index..reset_index));
        reset_time(&mut market);
        run_steps(&mut market, reset_index..3);
        market.crash_all_shards();
        market.crash_all_shards();
        for (offer, is_early) in offers {
            assert_eq!(pay_offer(&mut market, offer, ledger.treasury)?, is_early, "{ahead_index}, {reset_index}");
        }
    }
    Ok(())
}

/// The offer precedes the revocation, whatever the clocks say.
#[test]
fn delayed_payout_from_a_shard_that_is_ahead_reaches_a_purse_that_was_revoked_later() {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let purse = open_purse(&mut market, ledger, 0, partition);
    let offer = open_offer_during_outage(&mut market, ledger.treasury, purse, shard);
    market.call::<Handle>(home, "revoke_purse", &(purse,)).unwrap();
    market.cluster().stop_shard(shard);
    let sale = open_lasting_offer(&mut market, ledger.treasury, ledger.treasury);
    market.call::<()>(offer.escrow, "swap", &(offer.view.id, sale.view.id)).unwrap();
    market.advance_time(Duration::from_secs(60));
    market.cluster().start_shard(shard);
    assert!(market.wait_for_receipt(offer.made).unwrap().purse.is_none(), "the payout went to a new purse");
}

#[test]
fn offer_from_a_shard_that_is_ahead_is_paid_after_a_revocation() -> Result {
    let mut market = Market::default();
    let (ledger, home) = (market.open_partitioned_ledger(4, None), market.home);
    let (partition, shard) = find_stoppable_partition(&mut market);
    let purse = open_purse(&mut market, ledger, 0, partition);
    let offer = open_offer_during_outage(&mut market, ledger.treasury, purse, shard);
    let purse = market.call(home, "revoke_purse", &(purse,))?;
    assert!(pay_offer(&mut market, offer, ledger.treasury)?, "the payout went to a new purse");
    market.assert_balance(purse, 1);
    Ok(())
}
