//! A short run of the history checker against real node processes.

use std::sync::Arc;

use kenvat_checker::check::check_history;
use kenvat_checker::faults::{FaultKind, FaultOptions};
use kenvat_checker::history::read_history;
use kenvat_checker::run::record_local_run;
use kenvat_checker::workloads::LoadOptions;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};

const FAULTS_PER_KIND: usize = 4;

#[test]
fn history_under_faults_has_no_violation() -> anyhow::Result<()> {
    use FaultKind::*;
    assert_no_violation(3, vec![KillAll, Pause, Partition, Rollback, FlipBits, DuplicateNode])
}

#[test]
fn history_under_membership_changes_has_no_violation() -> anyhow::Result<()> {
    use FaultKind::*;
    assert_no_violation(4, vec![Kill, ClockSkew, AddShard, ReplaceNode, JoinToken])
}

fn assert_no_violation(node_count: usize, kinds: Vec<FaultKind>) -> anyhow::Result<()> {
    let cluster = Arc::new(LocalCluster::start(LocalClusterOptions {
        workers_per_node: Some(1),
        shards_per_worker: Some(2),
        ..LocalClusterOptions::new(env!("CARGO_BIN_EXE_kenvat"), node_count)
    })?);
    let history_path = cluster.directory().join("history.jsonl");
    let faults = FaultOptions { fault_count: FAULTS_PER_KIND * kinds.len(), kinds, seed: 1, restore_count: 0 };
    record_local_run(&cluster, LoadOptions { scale: 2, program_count: 2, delay_ms: 20 }, faults, &history_path)?;

    let report = check_history(&read_history(&history_path)?);
    assert!(report.violations.is_empty(), "{report}");
    for name in [
        "faults",
        "counter adds",
        "messages between vats",
        "offers",
        "keyed repeats",
        "contended transfers: paid",
        "contended transfers: revoked",
        "sales: fills",
        "sales: unsafe settlements refused",
        "programs with a serial order",
        "settlements in the feed",
        "refusals",
        "audits",
        "heap verifications",
        "upgrades",
        "rotations",
    ] {
        assert!(report.counts.iter().any(|(key, &count)| key.starts_with(name) && count > 0), "no {name}:\n{report}");
    }
    Ok(())
}
