//! A contract's one-way call of a ledger is reported in its log, wherever and whenever it fails.

use std::time::Duration;

use kenvat_interface::Result;

use super::open_purse;
use crate::market::Market;
use crate::partitions::list_partitions;
use crate::policy::{answer_request, open_governed_ledger};

#[test]
fn sender_finds_the_veto_of_its_one_way_call_in_its_log() -> Result {
    let mut market = Market::default();
    let ((ledger, policy), sender) = (open_governed_ledger(&mut market), market.spawn_fixture());
    market.call::<()>(sender.root, "send_one_way", &(ledger.public_facet, "create_purse", 2))?;
    answer_request(&mut market, policy, 0, None);
    answer_request(&mut market, policy, 1, Some("sanctioned"));
    market.run_until_idle();
    let entries = market.read_logs(sender.control)?;
    let expected_text = "had no effect: the issuer's policy refused: sanctioned";
    assert!(entries.len() == 1 && entries[0].contains(expected_text), "{entries:?}");
    assert_eq!(market.audit_ledger(ledger).purse_count, 2);
    Ok(())
}

#[test]
fn sender_finds_only_the_failures_of_its_one_way_calls_that_waited_for_a_partition() -> Result {
    let mut market = Market::default();
    let (ledger, sender) = (market.open_partitioned_ledger(2, None), market.spawn_fixture());
    let [purse, payee] =
        [(10, 0), (0, 1)].map(|(amount, partition)| open_purse(&mut market, ledger, amount, partition));
    let agent = market.spawn_fixture().root;
    let shard = list_partitions(&mut market)[1].shard();
    market.cluster().set_commits_paused(shard, true);
    market.start_call(purse, "transfer", &(payee, 9));
    let offers = market.start_call(sender.root, "make_offers", &(purse, agent, 1, 2));
    market.advance_time(Duration::from_secs(1));
    market.cluster().set_commits_paused(shard, false);
    market.wait_for_reply::<()>(offers)?;
    market.run_until_idle();
    market.call::<()>(purse, "cancel_offer", &(1,))?;
    market.run_until_idle();
    market.assert_balance(purse, 1);
    let entries = market.read_logs(sender.control)?;
    assert!(entries.len() == 1 && entries[0].contains("had no effect: insufficient funds"), "{entries:?}");
    market.assert_no_turn_failed();
    Ok(())
}
