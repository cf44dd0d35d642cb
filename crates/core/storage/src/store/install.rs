//! Receives a snapshot into new tables, beside the replica's current state.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::replica_storage::LogPosition;
use kenvat_protocol::state::read_operation;

use super::snapshot::{CHUNK_CONTINUES_TABLE, CHUNK_HOLDS_BATCHES, CHUNK_STARTS_TABLE};
use super::table_writer::TableWriter;
use super::{Flush, Table};
use crate::StorageError;
use crate::disk::Disk;

enum Step {
    StartTable { number: u64 },
    AddOperations(Bytes),
    Finish { table_number: u64, batches: Vec<Bytes> },
}

/// The worker's side of an install.
pub struct Install {
    /// Every table that the install may have created.
    pub table_numbers: Vec<u64>,
    /// Set once all chunks have arrived.
    pub position: Option<LogPosition>,
    /// The size of the chunks that have not arrived yet.
    pub reserved_bytes: u64,
    pub is_refused: bool,
    batches: Vec<Bytes>,
    steps: VecDeque<Step>,
    /// `None` while a job has it, and after a malformed chunk or a refusal.
    installer: Option<Installer>,
}

impl Install {
    pub fn new(step_bytes: usize) -> Self {
        let installer = Installer { steps: VecDeque::new(), step_bytes, writer: None, tables: Vec::new() };
        let (table_numbers, batches, steps) = Default::default();
        Self {
            table_numbers,
            position: None,
            reserved_bytes: 0,
            is_refused: false,
            batches,
            steps,
            installer: Some(installer),
        }
    }

    pub fn create_refused() -> Self {
        Self { is_refused: true, installer: None, ..Self::new(0) }
    }

    /// `unused_number` names the table that `chunk` may start.
    pub fn push_chunk(&mut self, mut chunk: Bytes, unused_number: u64) -> Result<(), DecodeError> {
        if self.is_refused {
            return Ok(());
        }
        let kind = *chunk.last().ok_or(DecodeError::Truncated)?;
        chunk.truncate(chunk.len() - 1);
        match kind {
            CHUNK_STARTS_TABLE => {
                self.table_numbers.push(unused_number);
                self.steps.extend([Step::StartTable { number: unused_number }, Step::AddOperations(chunk)]);
            }
            CHUNK_CONTINUES_TABLE if !self.table_numbers.is_empty() => self.steps.push_back(Step::AddOperations(chunk)),
            CHUNK_HOLDS_BATCHES => self.batches.push(chunk),
            _ => return Err(DecodeError::InvalidValue { field: "snapshot chunk kind", value: kind.into() }),
        }
        Ok(())
    }

    pub fn push_end(&mut self, position: LogPosition, table_number: u64) {
        self.position = Some(position);
        self.table_numbers.push(table_number);
        self.steps.push_back(Step::Finish { table_number, batches: std::mem::take(&mut self.batches) });
    }

    pub fn is_pending(&self) -> bool {
        !self.steps.is_empty() || self.installer.as_ref().is_none_or(|installer| !installer.steps.is_empty())
    }

    /// Returns the installer if it has work to do.
    pub fn take_installer(&mut self) -> Option<Installer> {
        self.installer.as_mut()?.steps.append(&mut self.steps);
        self.installer.take_if(|installer| !installer.steps.is_empty())
    }

    pub fn return_installer(&mut self, installer: Installer) {
        self.installer = Some(installer);
    }
}

/// The background thread's side of an install.
pub struct Installer {
    steps: VecDeque<Step>,
    step_bytes: usize,
    writer: Option<TableWriter>,
    tables: Vec<Arc<Table>>,
}

impl Installer {
    /// Runs the queued steps, and returns the tables after the last one.
    pub fn run_steps(&mut self, disk: &Disk) -> Result<Option<Vec<Arc<Table>>>, StorageError> {
        while let Some(step) = self.steps.front() {
            if let Some(writer) = self.writer.as_mut().filter(|_| !matches!(step, Step::AddOperations(_))) {
                self.tables.extend(writer.finish_table(disk)?);
                self.writer = None;
            }
            match step {
                Step::StartTable { number } => self.writer = Some(TableWriter::new(*number, 0)),
                Step::AddOperations(operations) => {
                    let writer = self.writer.as_mut().expect("push_chunk starts a table first");
                    if writer.buffered_bytes() >= self.step_bytes {
                        writer.write_blocks(disk)?;
                    }
                    add_operations(writer, operations)?;
                }
                Step::Finish { table_number, batches } => {
                    let older_tables = self.tables.clone();
                    let flush = Flush { table_number: *table_number, batches: batches.clone(), older_tables };
                    self.tables.extend(flush.run(disk)?);
                    return Ok(Some(std::mem::take(&mut self.tables)));
                }
            }
            self.steps.pop_front();
        }
        Ok(None)
    }
}

fn add_operations(writer: &mut TableWriter, operations: &[u8]) -> Result<(), StorageError> {
    let mut reader = Reader::new(operations);
    while !reader.is_empty() {
        let (key, operation) = read_operation(&mut reader).map_err(super::describe_malformed_batch)?;
        if writer.last_key() >= Some(key) {
            return Err(StorageError::from_damage("a snapshot chunk", format!("{key:?} is out of order")));
        }
        writer.add_operation(key, operation);
    }
    Ok(())
}
