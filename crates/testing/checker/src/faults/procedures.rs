//! Membership changes and rotations of the join token. One at a time stays in progress during the following faults.

use anyhow::{Context, Result};
use rand::Rng;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::recovery::RECOVERY_TIMEOUT;
use super::{FaultInjector, FaultKind};
use crate::history::Entry;

pub struct Procedure {
    kind: FaultKind,
    node_indexes: Vec<usize>,
    requests: Option<JoinHandle<Result<()>>>,
}

impl FaultInjector<'_> {
    /// Returns whether the node must stay stopped.
    pub(super) fn is_node_lost(&self, node_index: usize) -> bool {
        matches!(&self.procedure, Some(Procedure { kind: FaultKind::LoseNode, node_indexes, .. }) if node_indexes[0] == node_index)
    }

    /// No fault may be in effect, because this completes the previous procedure.
    pub(super) fn start_procedure(&mut self, kind: FaultKind) -> Result<()> {
        if self.procedure.is_some() || kind == FaultKind::DuplicateNode {
            self.wait_for_recovery()?;
        }
        let (operator, node_indexes) = (self.operator.clone(), self.choose_nodes(kind));
        let node = self.cluster.get_node_id(node_indexes[0]).context("the node has no id")?;
        self.recorder.write_entry(Entry::FaultInjected(format!("{kind:?} {node_indexes:?}")));
        let requests = match kind {
            FaultKind::AddShard => Some(tokio::spawn(async move { operator.add_shard().await })),
            FaultKind::Drain => Some(tokio::spawn(async move { operator.interrupt_drain(node).await })),
            FaultKind::Cordon => Some(tokio::spawn(async move { operator.cordon_briefly(node).await })),
            FaultKind::ReplaceNode => Some(tokio::spawn(async move { operator.remove_node(node).await })),
            FaultKind::LoseNode => {
                self.cluster.check_processes()?;
                self.cluster.wipe_node(node_indexes[0])?;
                let (delay, secret) = (self.choose_delay(4000), self.join_tokens.read_request_secret()?);
                Some(tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    operator.declare_lost(node, secret).await
                }))
            }
            FaultKind::DuplicateNode => {
                self.duplicate_node(node_indexes[0])?;
                None
            }
            _ => {
                self.join_tokens.install_next_token()?;
                node_indexes.iter().try_for_each(|&node_index| self.restart_gracefully(node_index))?;
                None
            }
        };
        self.procedure = Some(Procedure { kind, node_indexes, requests });
        Ok(())
    }

    /// No fault may be in effect.
    pub(super) fn complete_procedure(&mut self) -> Result<()> {
        let Some(Procedure { kind, node_indexes, requests }) = self.procedure.take() else { return Ok(()) };
        if let Some(requests) = requests {
            let result = Handle::current().block_on(tokio::time::timeout(RECOVERY_TIMEOUT, requests));
            self.cluster.check_processes()?;
            result.with_context(|| format!("{kind:?} did not complete within {RECOVERY_TIMEOUT:?}"))???;
        }
        match kind {
            FaultKind::ReplaceNode | FaultKind::LoseNode => self.join_as_new_node(node_indexes[0])?,
            FaultKind::JoinToken => (0..self.cluster.node_count())
                .filter(|node_index| !node_indexes.contains(node_index))
                .try_for_each(|node_index| self.restart_gracefully(node_index))?,
            _ => {}
        }
        self.recorder.write_entry(Entry::FaultEnded(format!("{kind:?}")));
        Ok(())
    }

    fn duplicate_node(&mut self, node_index: usize) -> Result<()> {
        let mut replacement = self.cluster.start_replacement(node_index)?;
        self.sleep_up_to(1500);
        let node_count = self.cluster.node_count();
        let paused_index = (node_index + self.random.random_range(1..node_count)) % node_count;
        self.cluster.pause_node(paused_index)?;
        self.cluster.resume_replaced_node(&mut replacement)?;
        self.sleep_up_to(1000);
        self.cluster.resume_node(paused_index)?;
        self.has_damaged_file = false;
        self.cluster.adopt_replacement(replacement)
    }

    fn restart_gracefully(&self, node_index: usize) -> Result<()> {
        self.cluster.stop_nodes([node_index])?;
        self.cluster.restart_node(node_index)
    }

    fn join_as_new_node(&mut self, node_index: usize) -> Result<()> {
        self.cluster.wipe_node(node_index)?;
        // A seed that had not learned of the removal would give the node its old id.
        self.wait_until_replicated()?;
        if self.data_loss_node == Some(node_index) {
            self.has_damaged_file = false;
        }
        self.cluster.restart_node(node_index)?;
        self.cluster.wait_until_ready()?;
        // The earlier copy has the identity of the removed node.
        self.cluster.save_data_copy(node_index)
    }
}
