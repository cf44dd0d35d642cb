//! Iterates over several sorted runs of operations in key order.

use std::cmp::Reverse;
use std::ops::Range;

use kenvat_protocol::codec::Reader;
use kenvat_protocol::state::{Operation, StateKey, read_operation};
use smallvec::SmallVec;

use crate::StorageError;

/// Encoded operations with strictly ascending keys.
pub trait Run: Send {
    /// Replaces the contents of `buffer` with the next operations. It is left empty at the end.
    fn fill_buffer(&mut self, buffer: &mut Vec<u8>) -> Result<(), StorageError>;
}

struct Cursor<'a> {
    run: Box<dyn Run + 'a>,
    buffer: Vec<u8>,
    key: StateKey,
    /// The current operation without its value.
    kind: Operation<'static>,
    /// The next operation starts at this range's end.
    value_range: Range<usize>,
}

impl Cursor<'_> {
    /// Returns false at the end of the run.
    #[inline]
    fn advance(&mut self) -> Result<bool, StorageError> {
        if self.value_range.end == self.buffer.len() {
            self.value_range = 0..0;
            self.run.fill_buffer(&mut self.buffer)?;
            if self.buffer.is_empty() {
                return Ok(false);
            }
        }
        let mut reader = Reader::new(&self.buffer[self.value_range.end..]);
        let (key, operation) = read_operation(&mut reader).map_err(super::describe_malformed_batch)?;
        let end = self.buffer.len() - reader.remaining().len();
        (self.key, self.kind, self.value_range) = (key, operation.with_value(&[]), end - operation.value().len()..end);
        Ok(true)
    }
}

#[derive(Default)]
pub struct RunMerger<'a> {
    /// From oldest to newest.
    cursors: Vec<Cursor<'a>>,
    /// The indexes of the unfinished cursors, by ascending key and then from newest to oldest.
    order: Vec<usize>,
}

impl<'a> RunMerger<'a> {
    pub fn push_newer_run(&mut self, run: impl Run + 'a) -> Result<(), StorageError> {
        self.order.insert(0, self.cursors.len());
        let (run, key) = (Box::new(run), StateKey::default());
        self.cursors.push(Cursor { run, buffer: Vec::new(), key, kind: Operation::Delete, value_range: 0..0 });
        self.advance_first_cursor(|_| true)
    }

    /// Skips the keys before `start`.
    pub fn skip_to(&mut self, start: StateKey) -> Result<(), StorageError> {
        while self.peek_key().is_some_and(|key| key < start) {
            self.advance_first_cursor(|key| *key >= start)?;
        }
        Ok(())
    }

    fn peek_key(&self) -> Option<StateKey> {
        self.order.first().map(|&index| self.cursors[index].key)
    }

    /// Passes the next key and its versions to `visit`, from the newest through the first that is not a patch.
    #[inline]
    pub fn visit_next_key<T>(
        &mut self,
        visit: impl FnOnce(StateKey, &[Operation<'_>]) -> T,
    ) -> Result<Option<T>, StorageError> {
        let Some(key) = self.peek_key() else { return Ok(None) };
        let mut versions = SmallVec::<[Operation<'_>; 16]>::new();
        let mut cursor_count = 0;
        for cursor in self.order.iter().map(|&index| &self.cursors[index]).take_while(|cursor| cursor.key == key) {
            cursor_count += 1;
            if versions.last().is_none_or(Operation::is_patch) {
                versions.push(cursor.kind.with_value(&cursor.buffer[cursor.value_range.clone()]));
            }
        }
        let result = visit(key, &versions);
        drop(versions);
        (0..cursor_count).try_for_each(|_| self.advance_first_cursor(|_| true))?;
        Ok(Some(result))
    }

    /// Advances to the next key that `is_accepted`. The largest run usually stays first, which costs one comparison.
    #[inline]
    fn advance_first_cursor(&mut self, is_accepted: impl Fn(&StateKey) -> bool) -> Result<(), StorageError> {
        let cursor = &mut self.cursors[self.order[0]];
        loop {
            if !cursor.advance()? {
                self.order.remove(0);
                return Ok(());
            }
            if is_accepted(&cursor.key) {
                break;
            }
        }
        let get_rank = |index: usize| (&self.cursors[index].key, Reverse(index));
        for position in 1..self.order.len() {
            if get_rank(self.order[position - 1]) < get_rank(self.order[position]) {
                break;
            }
            self.order.swap(position - 1, position);
        }
        Ok(())
    }
}
