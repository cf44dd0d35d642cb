//! A ledger's reply reaches the client before the session's shard has committed it.

use std::time::Duration;

use kenvat_harness::interface::{LedgerOptions, Supply};
use kenvat_harness::{Cluster, Handle, Harness, NoArguments, SpawnOptions};
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::{ShardId, Status};

const SDK_FIXTURE: &[u8] = include_bytes!("../../../../modules/wasm/sdk-fixture.wasm");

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

/// The sender's shard refuses a right to reply inside a large reply to a ledger, in that ledger's name.
#[test]
fn refusal_in_the_name_of_a_remote_ledger_waits_for_its_commit() {
    let mut harness = Harness::default();
    let (home, module) = (harness.create_account("alice"), wat::parse_str(include_str!("right_passer.wat")).unwrap());
    let home_shard = harness.get_vat_id(home).shard();
    // A ledger runs on the shard of its policy, which here forwards each request to the client's shard.
    let shards = [(&module[..], home_shard), (SDK_FIXTURE, ShardId(home_shard.0 % 2 + 1))];
    let [passer, fixture] = shards.map(|(module, shard)| {
        let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
        harness.spawn_with_options(home, module, &(0,), options).unwrap().root
    });
    let policy: Handle = harness.call(fixture, "create_forwarder", &(passer,)).unwrap();
    let options = LedgerOptions { policy: Some(policy), ..LedgerOptions::new("test", Supply::Units(1)) };
    let mint = harness.create_ledger(home, &options).unwrap();
    let purse = harness.call(mint, "get_treasury", &NoArguments).unwrap();
    harness.start_call(purse, "withdraw", &(1,));
    harness.advance_time(Duration::from_millis(50));

    harness.cluster().set_commits_paused(home_shard, true);
    let call = harness.start_call(passer, "pass_right", &NoArguments);
    assert_eq!(collect_early_replies(harness.cluster()), [0; 0], "the refusing turn has not committed");
    harness.cluster().set_commits_paused(home_shard, false);
    assert_eq!(harness.wait_for_reply::<()>(call).unwrap_err().status(), Status::Abandoned);
}
