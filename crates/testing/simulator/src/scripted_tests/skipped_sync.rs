//! A power loss after log writes that were not synced.

use kenvat_interface::NoArguments;
use kenvat_protocol::defect::{Defect, inject_defect};

use super::simulate_script;
use crate::Check;
use crate::cluster::Cluster;
use crate::configuration::ADMIN_TOKEN;
use crate::faults::stop_all_nodes;
use crate::scenario::form_cluster;

/// Only one shard writes between the defect and the power loss. In a random run, other shards notice the loss and wait.
#[test]
fn skipped_sync_alone_violates_durability() {
    let [intact_checks, defective_checks] = [None, Some(Defect::SkippedSync)].map(|defect| {
        // A power loss spares some unsynced writes.
        Vec::from_iter((0..100).filter_map(|seed| {
            let report = simulate_script(3, seed, async |simulation| {
                form_cluster(simulation).await;
                simulation.wait_until(Cluster::is_ready).await;
                inject_defect(defect);
                let administration = simulation.open_session(&ADMIN_TOKEN).await?;
                stop_all_nodes(&mut simulation.cluster.borrow_mut(), true);
                // Any answer shows that the session has survived.
                _ = administration.call::<()>("unknown_method", &NoArguments).await;
                Ok(())
            });
            inject_defect(None);
            report.violation.map(|violation| violation.check)
        }))
    });
    assert_eq!(intact_checks, []);
    assert!(defective_checks.contains(&Check::Durability), "{defective_checks:?}");
}
