//! A backup during which a node fails, so that leaders change while they hold their output or send their snapshots.

use std::time::{Duration, SystemTime};

use kenvat_backup::{BackupOptions, BackupStore, Progress, Transport, create_backup, verify_backup};
use kenvat_client::ClientError;
use kenvat_protocol::backup::BackupRequest;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use rand::Rng;

use super::TransientFault::{Crash, Isolation, Pause};
use super::inject_transient_fault;
use crate::configuration::{ADMIN_TOKEN, RandomChoices};
use crate::simulation::Simulation;
use crate::violation::{Check, Result, Violation};

impl Transport for Simulation {
    async fn send_request(&self, request: OperatorRequest) -> std::result::Result<OperatorResponse, ClientError> {
        // Holds that arrive within one commit latency would give one point in time even if they withheld nothing.
        if let OperatorRequest::Backup { request: BackupRequest::Hold { .. }, .. } = request {
            self.sleep_randomly(100..200_000).await;
        }
        Ok(*self.send_operator_request(ADMIN_TOKEN.secret, request).await?)
    }

    async fn sleep(&self, duration: Duration) {
        Simulation::sleep(self, duration).await;
    }
}

/// Returns the verified backup, or `None` if the faults made every attempt fail.
pub async fn run_disturbed_backup(
    simulation: &Simulation,
    node_index: usize,
    duration: Duration,
) -> Result<Option<BackupStore>> {
    let (store, progress) = (BackupStore::new_in_memory(), Progress::default());
    let options = BackupOptions {
        max_worker_mib_per_s: BackupOptions::DEFAULT_WORKER_MIB_PER_S,
        first_id: simulation.random().random(),
        start_time: SystemTime::UNIX_EPOCH,
    };
    let disturb_node = async {
        simulation.sleep_randomly(100..200_000).await;
        let cluster = &mut *simulation.cluster.borrow_mut();
        let (fault, end) = (cluster.random.choose_value(&[Crash, Pause, Isolation]), cluster.now + duration);
        inject_transient_fault(cluster, fault, node_index, end);
    };
    let (result, ()) = futures::join!(create_backup(simulation, &store, &options, &progress), disturb_node);
    let result = match result {
        Err(error) if error.to_string().ends_with("attempts failed") => return Ok(None),
        Err(error) => Err(error),
        Ok(manifest) => {
            let failure_count = manifest.to_restore_settings().backup_id.wrapping_sub(options.first_id);
            simulation.record_coverage("failed backup attempts", failure_count);
            verify_backup(&store, &progress).await
        }
    };
    result.map(|_| Some(store)).map_err(|error| Violation::new(Check::Delivery, format!("backup: {error:#}")))
}
