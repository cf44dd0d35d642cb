//! How a leader moves its group to a later era. It commits an announcement before any replica has a term of that era, so
//! that the logs which the era continues differ from every log with lost entries.

use kenvat_protocol::replica_storage::{ERA_TERM_COUNT, get_era};
use kenvat_protocol::state::StateError;

use super::Leader;
use crate::Event;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::log::{ReplicaLog, create_era_entry};

/// The ticks for which a committed announcement waits for the reachable learners. One that lacks it is discarded.
const ANNOUNCEMENT_TIMEOUT_TICKS: u32 = 10;
/// It waits for an elector until its demotion, or for this many times `demotion_timeout_ticks` if it cannot be demoted.
const ELECTOR_TIMEOUT_FACTOR: u32 = 2;

pub struct EraStart {
    term: u64,
    committed_ticks: u32,
}

impl EraStart {
    /// Returns the start of the era that an earlier leader has announced, unless the group has entered that era.
    pub fn find_unfinished(log: &ReplicaLog) -> Option<Self> {
        let term = log.get_announced_era() * ERA_TERM_COUNT;
        (term > log.ballot().term).then_some(Self { term, committed_ticks: 0 })
    }

    pub fn handle_tick(&mut self, log: &ReplicaLog) {
        self.committed_ticks += u32::from(log.commit_index() == log.last().index);
    }
}

impl Leader {
    /// Stops serving, and announces the era of `term` unless the log already does.
    pub fn announce_era(
        &mut self,
        term: u64,
        consensus: &mut Consensus,
        log: &mut ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        if self.era_start.as_ref().is_some_and(|start| start.term >= term) {
            return Ok(());
        }
        self.era_start = Some(EraStart { term, committed_ticks: 0 });
        if std::mem::take(&mut self.is_serving) {
            context.emit_event(Event::LostLeadership { shard: context.shard });
        }
        self.proposals.clear();
        self.appended_batches.clear();
        (self.uncommitted_bytes, self.handover) = (0, None);
        if get_era(term) > log.get_announced_era() {
            let position = consensus.append_entry(context);
            log.append_entries(&[create_era_entry(position, get_era(term))], context)?;
        }
        Ok(())
    }

    /// Returns the term of the announced era, once the leader may adopt it.
    pub fn get_due_era_term(&self, consensus: &Consensus, log: &ReplicaLog, context: &Context) -> Option<u64> {
        let (start, last_index) = (self.era_start.as_ref()?, log.last().index);
        let is_awaited = |id| {
            if log.membership().electors().any(|elector| elector == id) {
                start.committed_ticks
                    < ELECTOR_TIMEOUT_FACTOR.saturating_mul(context.worker.options.demotion_timeout_ticks)
            } else {
                start.committed_ticks < ANNOUNCEMENT_TIMEOUT_TICKS && context.worker.peers.is_reachable(id)
            }
        };
        let is_waiting = self
            .followers
            .iter()
            .any(|follower| consensus.get_progress(follower.id).matched < last_index && is_awaited(follower.id));
        (consensus.commit_index() == last_index && !is_waiting).then_some(start.term)
    }
}
