//! Stores the leaderships of a log in its entries and its state, so that snapshots include them.

use kenvat_protocol::codec::{Reader, decode_value, encode_value};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition};
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::tables::REPLICATION;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{ReplicaLog, read_put};
use crate::context::Context;
use crate::lineage::{Comparison, Evidence, Leadership, Lineage, LogPrefix};

/// An entry whose data is a write batch that puts [`LINEAGE_KEY`]. A term's first entry also puts an [`EndedLeadership`].
pub const LINEAGE_KIND: u8 = 3;
const LINEAGE_KEY: StateKey = StateKey::new(REPLICATION, [3, 0, 0]);

/// None is ever deleted, because a directory of any age may return.
#[derive(Serialize, Deserialize)]
struct EndedLeadership {
    end: LogPrefix,
    previous_term: u64,
}

fn get_ended_leadership_key(term: u64) -> StateKey {
    StateKey::new(REPLICATION, [4, term, 0])
}

#[derive(Default)]
pub(super) struct Lineages {
    applied: Lineage,
    /// The entries of [`LINEAGE_KIND`] after the applied index, with their indexes.
    unapplied: Vec<(u64, Lineage)>,
}

impl Lineages {
    pub fn read_applied(context: &mut Context) -> Result<Self, StateError> {
        let value = context.storage.read_state(context.shard, LINEAGE_KEY)?;
        Ok(Self { applied: value.map_or(Ok(Lineage::default()), |value| decode_value(&value))?, unapplied: Vec::new() })
    }

    /// Makes `entry` the last of the log.
    pub fn record_entry(&mut self, entry: &LogEntry) -> Result<(), StateError> {
        while self.unapplied.pop_if(|(index, _)| *index >= entry.position.index).is_some() {}
        if entry.kind == LINEAGE_KIND {
            let lineage = decode_value(read_put(&mut Reader::new(&entry.data), LINEAGE_KEY)?)?;
            self.unapplied.push((entry.position.index, lineage));
        }
        Ok(())
    }

    pub fn apply_next(&mut self) {
        self.applied = self.unapplied.remove(0).1;
    }

    /// Returns the lineage of the log through `position`, which must not precede the applied index.
    fn get_lineage(&self, position: LogPosition) -> Lineage {
        let entry = self.unapplied.iter().rfind(|(index, _)| *index <= position.index);
        let mut lineage = entry.map_or(self.applied, |&(_, lineage)| lineage);
        // A log without any entry of `LINEAGE_KIND` has term 0 here.
        lineage.current.term = position.term;
        lineage
    }

    pub fn get_prefix(&self, position: LogPosition) -> LogPrefix {
        LogPrefix { leadership: self.get_lineage(position).current, index: position.index }
    }
}

impl ReplicaLog {
    pub fn get_lineage(&self) -> Lineage {
        self.lineages.get_lineage(self.last)
    }

    pub fn get_evidence(&self, context: &Context) -> Evidence {
        let (served, last) = (self.get_lineage().served, self.lineages.get_prefix(self.last));
        Evidence { served, committed: self.get_committed_prefix(context), last }
    }

    pub fn compare_evidence(&self, evidence: &Evidence, context: &mut Context) -> Result<Comparison, StateError> {
        let own_evidence = self.get_evidence(context);
        evidence.compare_log(&own_evidence, |term| Ok(self.find_leadership(term, context)?.map(|ended| ended.end)))
    }

    /// Returns the log through the last entry of each leadership, newest first.
    pub fn list_leadership_ends(&self, context: &mut Context) -> Result<Vec<LogPrefix>, StateError> {
        let (mut ends, mut term) = (Vec::new(), self.last.term);
        while let Some(EndedLeadership { end, previous_term }) = self.find_leadership(term, context)? {
            ends.push(end);
            term = previous_term;
        }
        Ok(ends)
    }

    /// Appends the first entry of the term that this replica leads.
    pub fn start_leadership(&mut self, position: LogPosition, context: &mut Context) -> Result<(), StateError> {
        self.led_term = position.term;
        self.save_metadata(context);
        let (lineage, end) = (self.get_lineage(), self.lineages.get_prefix(self.last));
        let current = Leadership { term: position.term, id: context.worker.random.random_range(1..=u64::MAX) };
        let ended_leadership = EndedLeadership { end, previous_term: lineage.previous.leadership.term };
        let mut batch = WriteBatch::default();
        batch.put(LINEAGE_KEY, &encode_value(&Lineage { current, previous: end, ..lineage }));
        batch.put(get_ended_leadership_key(end.leadership.term), &encode_value(&ended_leadership));
        self.append_entries(&[LogEntry { position, kind: LINEAGE_KIND, data: batch.into_bytes() }], context)
    }

    /// Appends the entry that precedes a leader's first batch. The first entry of its term must be committed.
    pub fn mark_served(&mut self, position: LogPosition, context: &mut Context) -> Result<(), StateError> {
        let (lineage, mut batch) = (self.get_lineage(), WriteBatch::default());
        batch.put(LINEAGE_KEY, &encode_value(&Lineage { served: lineage.current, ..lineage }));
        self.append_entries(&[LogEntry { position, kind: LINEAGE_KIND, data: batch.into_bytes() }], context)
    }

    /// The current leadership counts as ended at the last entry.
    fn find_leadership(&self, term: u64, context: &mut Context) -> Result<Option<EndedLeadership>, StateError> {
        let mut end = self.lineages.get_prefix(self.last);
        while end.index >= self.applied_index {
            if end.index == 0 || end.leadership.term < term {
                return Ok(None);
            }
            let previous = self.lineages.get_lineage(end.position()).previous;
            if end.leadership.term == term {
                return Ok(Some(EndedLeadership { end, previous_term: previous.leadership.term }));
            }
            if previous.index >= end.index {
                return Err(StateError(format!(
                    "the leadership that ends at {end:?} follows one that ends at {previous:?}"
                )));
            }
            end = previous;
        }
        let value = context.storage.read_state(context.shard, get_ended_leadership_key(term))?;
        Ok(value.map(|value| decode_value(&value)).transpose()?)
    }
}
