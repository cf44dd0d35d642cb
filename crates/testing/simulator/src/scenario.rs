//! The phases of a run: formation, set-up, load under faults, recovery and the final checks.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, select_all, try_join, try_join_all, try_join4};
use kenvat_protocol::Timestamp;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use rand::Rng;

use crate::archive::SimulatedArchive;
use crate::cluster::Cluster;
use crate::configuration::{ADMIN_TOKEN, JOIN_SECRET};
use crate::faults::{self, MAX_ADDED_NODE_COUNT};
use crate::monitor::{monitor_workers, wait_for_empty_reply_windows};
use crate::simulation::{Simulation, run_concurrently};
use crate::violation::Result;
use crate::workload::{Wallet, Workload};
use crate::{Check, Violation};

/// How long each phase may take once no fault is injected.
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(15);
const FORMATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const EARLY_FAULT_DURATION: Duration = Duration::from_secs(3);

pub async fn run_scenario(simulation: &Simulation) -> Result {
    let archive = simulation.configuration.has_archive.then(|| SimulatedArchive::new(simulation));
    let phases = run_phases(simulation, archive.as_ref());
    match &archive {
        Some(archive) => run_supervised(simulation, archive.run_beside(phases)).await,
        None => run_supervised(simulation, phases).await,
    }
}

/// Runs `script` while the nodes are started and monitored.
pub async fn run_supervised(simulation: &Simulation, script: impl Future<Output = Result>) -> Result {
    let node_count = simulation.configuration.settings.initial_node_count as usize + MAX_ADDED_NODE_COUNT;
    let supervisors = run_concurrently((0..node_count).map(|node_index| supervise_node(simulation, node_index)));
    let first_alarm = OnceCell::new();
    let tasks =
        [script.boxed_local(), monitor_workers(simulation, &first_alarm).boxed_local(), supervisors.boxed_local()];
    select_all(tasks).await.0?;
    first_alarm.into_inner().map_or(Ok(()), Err)
}

async fn run_phases(simulation: &Simulation, archive: Option<&SimulatedArchive<'_>>) -> Result {
    let configuration = &simulation.configuration;
    let injector = faults::FaultInjector::new(simulation);
    let early_fault_duration = if configuration.has_early_faults { EARLY_FAULT_DURATION } else { Duration::ZERO };
    simulation.load_end.set(Timestamp::ZERO + early_fault_duration);
    simulation.is_overload_permitted.set(false);
    let set_up = async {
        let workloads = set_up_workloads(simulation).await?;
        Ok((workloads, Wallet::set_up(simulation, simulation.open_session(&ADMIN_TOKEN).await?).await?))
    };
    let ((workloads, wallet), ()) = run_phase(simulation, "set-up", try_join(set_up, injector.inject_faults())).await?;
    simulation.cluster.borrow_mut().correct_clocks();
    if let Some(archive) = archive {
        run_phase(simulation, "start of the archive", archive.start(archive.draw_retention_s())).await?;
        if simulation.random().random_ratio(3, 4) {
            run_phase(simulation, "first bases", archive.wait_until_current()).await?;
        }
    }

    simulation.load_end.set(simulation.now() + configuration.load_duration);
    simulation.is_overload_permitted.set(true);
    let open_offer_count = Cell::new(0);
    let load = run_concurrently(workloads.iter().map(|workload| workload.run_load(&open_offer_count)));
    let outages = OptionFuture::from(archive.map(SimulatedArchive::inject_outages)).map(Ok);
    let faults = try_join(injector.inject_forced_fault(), injector.inject_faults());
    match run_phase(simulation, "load", try_join4(load, wallet.run_load(), faults, outages)).await {
        Err(Violation { check: Check::Liveness, .. })
            if open_offer_count.get() > 0 && simulation.cluster.borrow().is_ready() =>
        {
            let detail = format!("{} offers never ended, although every node is ready", open_offer_count.get());
            return Err(Violation::new(Check::EscrowOutcome, detail));
        }
        result => result?,
    };
    simulation.cluster.borrow_mut().correct_clocks();

    if simulation.random().random_ratio(1, 3) {
        faults::stop_all_nodes(&mut simulation.cluster.borrow_mut(), true);
    }
    simulation.is_overload_permitted.set(false);
    let verification = run_concurrently(workloads.iter().map(Workload::verify_final_state));
    run_phase(simulation, "verification", try_join(verification, wallet.verify_final_state())).await?;
    run_phase(simulation, "recovery", simulation.wait_until(Cluster::is_ready).map(Ok)).await?;
    run_phase(simulation, "release of replies", wait_for_empty_reply_windows(simulation).map(Ok)).await?;
    if let Some(archive) = archive {
        run_phase(simulation, "archive", archive.wait_until_current()).await?;
        archive.verify_cuts().await?;
    }
    run_phase(simulation, "output gate", workloads[0].check_output_gate()).await?;
    check_availability(simulation, &workloads).await
}

/// Requires swaps and messages to complete while one node or zone stays faulty.
async fn check_availability(simulation: &Simulation, workloads: &[Workload<'_>]) -> Result {
    if faults::inject_single_fault(&mut simulation.cluster.borrow_mut(), Timestamp::MAX) {
        let probes = run_concurrently(workloads.iter().map(Workload::run_probe));
        let result = simulation.run_with_timeout(AVAILABILITY_TIMEOUT, probes).await;
        result.unwrap_or_else(|| {
            Err(Violation::new(Check::Availability, "one faulty zone, node or link stalled the workload"))
        })?;
        simulation.record_coverage("availability checks", 1);
    }
    Ok(())
}

pub async fn run_phase<T>(simulation: &Simulation, name: &str, phase: impl Future<Output = Result<T>>) -> Result<T> {
    tracing::info!(name, "starting phase");
    let result = simulation.run_with_timeout(simulation.load_end.get() - simulation.now() + PHASE_TIMEOUT, phase).await;
    result.unwrap_or_else(|| Err(Violation::new(Check::Liveness, format!("the {name} phase did not end"))))
}

pub async fn form_cluster(simulation: &Simulation) {
    let request = OperatorRequest::Control(ControlRequest::Form);
    while simulation.send_operator_request(ADMIN_TOKEN.secret, request.clone()).await.is_err() {
        simulation.sleep(FORMATION_POLL_INTERVAL).await;
    }
}

pub async fn set_up_workloads(simulation: &Simulation) -> Result<Vec<Workload<'_>>> {
    form_cluster(simulation).await;
    if !simulation.configuration.has_early_faults {
        simulation.wait_until(Cluster::is_ready).await;
        simulation.record_coverage("formation_ms", simulation.now().0 / 1000);
    }
    let administration = simulation.open_session(&ADMIN_TOKEN).await?;
    let indexes = 0..simulation.configuration.market_count;
    try_join_all(indexes.map(|index| Workload::set_up(simulation, administration, index))).await
}

/// Starts the node whenever it is stopped and no fault holds it, as a service manager would.
async fn supervise_node(simulation: &Simulation, node_index: usize) -> Result {
    loop {
        let is_start_due = |cluster: &Cluster| {
            let node = cluster.nodes.get(node_index);
            node.is_some_and(|node| !node.is_running() && !node.is_decommissioned && node.stopped_until <= cluster.now)
        };
        simulation.wait_until(is_start_due).await;
        if simulation.cluster.borrow().nodes[node_index].initial_map.is_none() {
            join_node(simulation, node_index).await?;
        } else {
            simulation.cluster.borrow_mut().start_node(node_index)?;
            simulation.sleep_randomly(1000..100_000).await;
        }
    }
}

async fn join_node(simulation: &Simulation, node_index: usize) -> Result {
    let request = ControlRequest::Join(simulation.cluster.borrow().nodes[node_index].descriptor.clone());
    match simulation
        .send_operator_request(JOIN_SECRET, OperatorRequest::Control(request))
        .await
        .map(|response| *response)
    {
        Ok(OperatorResponse::Joined { node, map, .. }) => {
            let cluster = &mut *simulation.cluster.borrow_mut();
            // A join that was in flight during the machine's removal adds a new member, which the operator counts on.
            let machine = &mut cluster.nodes[node_index];
            machine.is_decommissioned &= machine.id.is_none_or(|id| id == node);
            cluster.set_identity(node_index, node, map)?;
        }
        Ok(OperatorResponse::AwaitingFormation) => simulation.sleep(FORMATION_POLL_INTERVAL).await,
        result => {
            return Err(Violation::from_unexpected(format!("the join of node index {node_index} gave {result:?}")));
        }
    }
    Ok(())
}
