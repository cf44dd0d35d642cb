//! Keeps followers ready to lead: a leader describes its working set, and they hold it in a [`Standby`].

use std::time::Duration;

use kenvat_kernel::Context;
use kenvat_kernel::vats::{Standby, StandbyRole, WorkingSet};
use kenvat_protocol::replica_storage::{LogPosition, ReplicaStorage};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, Timestamp, WorkerId};
use kenvat_storage::Storage;

use super::Worker;
use crate::frame::LinkMessage;

/// How often a shard that commits batches describes its working set to its followers.
pub(super) const WORKING_SET_INTERVAL: Duration = Duration::from_secs(4);
/// A standby is freed this long after the last working set.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_READ_BYTES: usize = 1 << 20;

pub(super) struct StandbyShard {
    pub standby: Standby,
    /// The last entry that `standby` includes.
    applied: LogPosition,
    /// The leader that waits to hand over.
    waiting_leader: Option<WorkerId>,
    expiry: Timestamp,
}

impl StandbyShard {
    /// Applies the entries that the replica has applied since the last call. It fails if a snapshot or a repair has
    /// replaced them.
    fn follow_log(&mut self, shard: ShardId, storage: &Storage) -> Result<(), StateError> {
        let applied = storage.get_replica(shard).applied;
        while self.standby.needs_batches() && self.applied != applied {
            let LogPosition { term, index } = self.applied;
            if index >= applied.index || storage.get_term(shard, index) != Some(term) {
                return Err(StateError(format!("the log no longer leads from {:?} to {applied:?}", self.applied)));
            }
            for entry in storage.read_entries(shard, index + 1..applied.index + 1, MAX_READ_BYTES)? {
                self.standby.apply_batch(&entry.data)?;
                self.applied = entry.position;
            }
        }
        self.applied = applied;
        Ok(())
    }
}

impl Worker {
    /// Describes at most one shard to its followers, so that the work spreads over the ticks.
    pub(super) fn send_due_working_set(&mut self) {
        let now = self.clock.now;
        let mut led_shards = self.led_shards.iter_mut();
        let due_shard = led_shards.find_map(|(&shard, led_shard)| {
            led_shard.working_set_deadline.take_if(|deadline| *deadline <= now).map(|_| shard)
        });
        let Some(shard) = due_shard else { return };
        self.schedule_for_kernel(shard, move |worker| {
            let message = worker.describe_working_set(shard, StandbyRole::Follower);
            let replicas = worker.router.map().get_placement(shard).map(|placement| placement.replicas.clone());
            for follower in replicas.into_iter().flatten().filter(|&replica| replica != worker.id) {
                worker.router.links.send_link_message(follower, &message);
            }
        });
    }

    pub(super) fn prepare_successor(&mut self, shard: ShardId, successor: WorkerId) {
        // The control group and a stopped shard have no vats to prepare.
        let Some(led_shard) = self.led_shards.get_mut(&shard) else {
            return self.replicator.confirm_successor(shard, successor);
        };
        // A follower's smaller working set would undo the preparation.
        led_shard.working_set_deadline = Some(self.clock.now + WORKING_SET_INTERVAL);
        self.schedule_for_kernel(shard, move |worker| {
            let led_shard = worker.led_shards.get_mut(&shard).expect("the kernel is available");
            led_shard.kernel_mut().prepare_handover(worker.clock.now);
            let message = worker.describe_working_set(shard, StandbyRole::Successor);
            worker.router.links.send_link_message(successor, &message);
        });
    }

    fn describe_working_set(&self, shard: ShardId, role: StandbyRole) -> LinkMessage {
        let working_set = self.led_shards[&shard].kernel().describe_working_set(role, &self.runtime);
        LinkMessage::WorkingSet { shard, role, working_set }
    }

    pub(super) fn handle_working_set(
        &mut self,
        from: WorkerId,
        shard: ShardId,
        role: StandbyRole,
        working_set: WorkingSet,
    ) {
        let applied = self.storage.get_replica(shard).applied;
        if applied.index == 0 || self.led_shards.contains_key(&shard) {
            return;
        }
        let (waiting_leader, expiry) =
            ((role == StandbyRole::Successor).then_some(from), self.clock.now + STANDBY_TIMEOUT);
        let standby_shard = self.standby_shards.entry(shard).or_insert_with(|| StandbyShard {
            standby: Standby::new(shard, self.runtime.vats()),
            applied,
            waiting_leader,
            expiry,
        });
        (standby_shard.waiting_leader, standby_shard.expiry) = (waiting_leader, expiry);
        standby_shard.standby.role = role;
        standby_shard.standby.set_working_set(working_set, self.runtime.vats());
    }

    /// Makes each standby follow its log, and gives those that are not prepared one step.
    pub(super) fn run_standbys(&mut self) {
        let (clock, shard_count) = (self.clock, self.router.map().shard_count());
        let mut run_standby = |shard, standby_shard: &mut StandbyShard| {
            standby_shard.follow_log(shard, &self.storage)?;
            let StandbyShard { standby, waiting_leader, .. } = standby_shard;
            if !standby.is_prepared() {
                let state = &mut self.storage.state_reader(shard);
                standby.run_step(
                    &mut Context { clock, state, runtime: &mut self.runtime, shard_count }.as_vat_context(),
                )?;
            }
            if let Some(leader) = waiting_leader.take_if(|_| standby.is_prepared()) {
                self.router.links.send_link_message(leader, &LinkMessage::SuccessorPrepared { shard });
            }
            Ok::<(), StateError>(())
        };
        let ended_standbys = Vec::from_iter(self.standby_shards.extract_if(.., |&shard, standby_shard| {
            let log_error = |error: &StateError| tracing::debug!(%shard, %error, "discarding the standby");
            standby_shard.expiry <= clock.now || run_standby(shard, standby_shard).inspect_err(log_error).is_err()
        }));
        ended_standbys.into_iter().for_each(|standby| self.runtime.vats().drop_in_job(standby));
    }

    /// Removes the standby of `shard`, and returns it if it equals the replica's state.
    pub(super) fn take_standby(&mut self, shard: ShardId) -> Option<Standby> {
        let mut standby_shard = self.standby_shards.remove(&shard)?;
        standby_shard.follow_log(shard, &self.storage).ok().map(|()| standby_shard.standby)
    }
}
