//! A short outage of the popular ledger's shard, at 80% of its capacity. Its backlog takes seconds to drain.

use kenvat_harness::{Cluster, ShardId};

use crate::model::{Fleet, Stream};

const RATES: [u64; 3] = [85, 30, 7];
/// Counts from the end of the normal second, whose calls are answered by then.
const OUTAGE_MS: [u64; 2] = [200, 600];

/// Calls `set_outage` with the popular ledger's shard at the start and at the end of the outage.
fn run_outage(name: &str, set_outage: impl Fn(&mut Cluster, ShardId, bool)) {
    let mut fleet = Fleet::new();
    let (shard, mut time_ms) = (fleet.harness.get_vat_id(fleet.ledgers[0]).shard(), 0);
    fleet.run_second(RATES, |_| {});
    for _ in 0..7 {
        fleet.run_second(RATES, |harness| {
            if OUTAGE_MS.contains(&time_ms) {
                set_outage(harness.cluster(), shard, time_ms == OUTAGE_MS[0]);
            }
            time_ms += 1;
        });
    }
    fleet.finish_run(name);
    fleet.assert_nothing_refused();
    [Stream::Hot, Stream::Cold].into_iter().for_each(|stream| fleet.assert_p99_at_most_doubles(stream, 7));
}

#[test]
fn backlog_of_a_failover_drains_without_a_refusal() {
    run_outage(
        "failover",
        |cluster, shard, is_down| {
            if is_down { cluster.stop_shard(shard) } else { cluster.start_shard(shard) }
        },
    );
}

/// As when the shared disk stalls, or a backup's hold lasts long.
#[test]
fn backlog_of_paused_commits_on_all_shards_drains_without_a_refusal() {
    run_outage("paused commits", |cluster, _, is_paused| {
        cluster.shard_ids().for_each(|shard| cluster.set_commits_paused(shard, is_paused));
    });
}
