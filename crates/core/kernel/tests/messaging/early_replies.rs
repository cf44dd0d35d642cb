//! A ledger's reply reaches the client before the session's shard has committed it.

use std::time::Duration;

use kenvat_harness::interface::{LedgerOptions, Supply};
use kenvat_harness::{Cluster, Handle, Harness, NoArguments};
use kenvat_protocol::session::SessionResponse;

/// Runs the shards without the harness's client, and returns the sequence numbers of the early replies.
fn collect_early_replies(cluster: &mut Cluster) -> Vec<u64> {
    let deadline = cluster.clock().now + Duration::from_millis(50);
    while cluster.clock().now < deadline {
        cluster.run_step(deadline);
    }
    let responses = std::iter::from_fn(|| cluster.poll_response());
    Vec::from_iter(responses.filter_map(|response| match response {
        SessionResponse::EarlyReply { sequence, .. } => Some(sequence),
        _ => None,
    }))
}

#[test]
fn only_a_committed_reply_is_early_and_it_overtakes_none_of_its_sender() {
    for (method, is_same_shard, expected_count) in [("get_id", false, 1), ("get_ledger", false, 0), ("get_id", true, 0)]
    {
        let mut harness = Harness::default();
        let (home, options) = (harness.create_account("alice"), LedgerOptions::<Handle>::new("test", Supply::Units(1)));
        let (home_shard, mints) =
            (harness.get_vat_id(home).shard(), [(); 3].map(|()| harness.create_ledger(home, &options).unwrap()));
        let mint =
            mints.into_iter().find(|&mint| (harness.get_vat_id(mint).shard() == home_shard) == is_same_shard).unwrap();
        let (purse, ledger_shard) =
            (harness.call(mint, "get_treasury", &NoArguments).unwrap(), harness.get_vat_id(mint).shard());

        harness.cluster().set_commits_paused(ledger_shard, true);
        let calls = [method, "get_id"].map(|method| harness.start_call(purse, method, &NoArguments));
        assert_eq!(collect_early_replies(harness.cluster()), [0; 0], "the ledger has not committed");
        harness.cluster().set_commits_paused(ledger_shard, false);
        harness.cluster().set_commits_paused(home_shard, true);
        // The second reply follows one whose event has not committed, and `get_ledger` returns a reference.
        assert_eq!(collect_early_replies(harness.cluster()).len(), expected_count, "{method}");

        harness.cluster().crash_shard(home_shard);
        harness.cluster().set_commits_paused(home_shard, false);
        assert_eq!(harness.wait_for_reply(calls[1]), Ok(0));
    }
}
