//! The log as the raft crate sees it: the term of each index, and no data.

use kenvat_protocol::replica_storage::LogPosition;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::context::Context;

pub struct TermLog {
    initial_state: RaftState,
    /// The first known position of each term. The very first is the position before the log.
    term_starts: Vec<LogPosition>,
    last_index: u64,
}

impl TermLog {
    pub fn load(initial_state: RaftState, context: &Context) -> Self {
        let stored = context.storage.get_replica(context.shard);
        let mut log = Self { initial_state, term_starts: vec![stored.compacted], last_index: stored.compacted.index };
        for index in stored.compacted.index + 1..=stored.last.index {
            let term = context.storage.get_term(context.shard, index).expect("every stored entry has a term");
            log.append_position(LogPosition { term, index }, context);
        }
        log
    }

    /// Makes `position` the last of the log.
    pub fn append_position(&mut self, position: LogPosition, context: &Context) {
        while self.term_starts.pop_if(|start| start.index >= position.index).is_some() {}
        if self.term_starts.last().is_none_or(|start| start.term != position.term) {
            let compacted = context.storage.get_replica(context.shard).compacted;
            self.term_starts.retain(|start| start.term >= compacted.term);
            self.term_starts.push(position);
        }
        self.last_index = position.index;
    }
}

impl raft::Storage for TermLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    /// The raft crate reads entries to send them, which is refused because `Follower` sends them under limits in
    /// bytes, and to look for its own kind of membership entry, of which there are none.
    fn entries(
        &self,
        _: u64,
        _: u64,
        _: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if purpose.can_async() { Err(StorageError::LogTemporarilyUnavailable.into()) } else { Ok(Vec::new()) }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let start = self.term_starts.iter().rfind(|start| start.index <= index);
        Ok(start.ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.term_starts[0].index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Snapshots travel outside Raft, at the request of their receiver.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
