//! The cache of the pages of rows. A batch logs only the words that have changed, as a [patch](kenvat_protocol::patch).
//!
//! Storage returns only committed patches, so a page stays in the cache from its first change until its last one has committed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use kenvat_protocol::patch::{BLOCK_BYTES, WORD_BYTES, read_record, write_record};
use kenvat_protocol::prefetch::prefetch_line;
use kenvat_protocol::state::{StateError, StateKey, WriteBatch};
use kenvat_protocol::tables::PURSE_PAGES;
use kenvat_protocol::{BatchId, HashMap, VatId};
use kenvat_shard_state::Host;

use super::ids::get_row_index;
use crate::ids::{PurseKey, is_local_purse};

pub const ROW_BYTES: usize = 32;
pub const ROWS_PER_PAGE: u32 = 128;
const PAGE_BYTES: usize = ROW_BYTES * ROWS_PER_PAGE as usize;
const WORDS_PER_ROW: usize = ROW_BYTES / WORD_BYTES;
const ROWS_PER_BLOCK: u32 = (BLOCK_BYTES / ROW_BYTES) as u32;
/// Takes the place of a partition's vat in the addresses of local rows.
const LOCAL_TABLE: VatId = VatId(0);
/// The [`Frame::last_batch`] of a page with changes that are in no batch yet.
const OPEN_BATCH: BatchId = BatchId(u64::MAX);
/// Bounds the work of one miss. The cache exceeds its limit while none of these can be evicted.
const MAX_EVICTION_CANDIDATE_COUNT: usize = 32;
/// An upper bound of what a change adds to a batch besides its words: the page's key, and the header of a record.
const CHANGE_BYTES: usize = 24;

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageKey {
    /// The partition of fixed rows, or [`LOCAL_TABLE`].
    table: VatId,
    pub page_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowAddress {
    table: VatId,
    pub row_index: u32,
}

struct Frame {
    page: Box<Page>,
    /// The batch with the page's last change.
    last_batch: BatchId,
    /// Whether the page was used since it was last a candidate for eviction.
    is_referenced: bool,
}

/// Local rows are dense, so finding their frame takes no hashing, and one cache miss.
#[derive(Default)]
struct Frames {
    /// By page index.
    local: Vec<Option<Frame>>,
    fixed: HashMap<PageKey, Frame>,
}

impl Frames {
    #[inline]
    fn get(&self, key: PageKey) -> Option<&Frame> {
        if key.table == LOCAL_TABLE { self.local.get(key.page_index as usize)?.as_ref() } else { self.fixed.get(&key) }
    }

    #[inline]
    fn get_mut(&mut self, key: PageKey) -> Option<&mut Frame> {
        match key.table {
            LOCAL_TABLE => self.local.get_mut(key.page_index as usize)?.as_mut(),
            _ => self.fixed.get_mut(&key),
        }
    }

    fn insert(&mut self, key: PageKey, frame: Frame) -> &mut Frame {
        if key.table != LOCAL_TABLE {
            return self.fixed.entry(key).or_insert(frame);
        }
        let index = key.page_index as usize;
        self.local.resize_with(self.local.len().max(index + 1), || None);
        self.local[index].insert(frame)
    }

    fn remove(&mut self, key: PageKey) {
        match key.table {
            LOCAL_TABLE => self.local[key.page_index as usize] = None,
            _ => _ = self.fixed.remove(&key),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BlockChange {
    page_key: PageKey,
    block_index: u16,
    word_mask: u16,
}

/// The memory that the caches of one worker's shards share.
///
/// Only a miss evicts, and only from its own cache. A cache can always grow to an equal share, also while idle ones have filled the
/// budget, so all together take at most about twice the limit.
#[derive(Debug)]
pub struct PageBudget {
    max_page_count: usize,
    page_count: AtomicUsize,
    cache_count: AtomicUsize,
}

pub struct PageCache {
    budget: Arc<PageBudget>,
    frames: Frames,
    /// The key of each frame. Eviction passes over them in rotation, which approximates least-recently-used order.
    eviction_queue: VecDeque<PageKey>,
    changes: Vec<BlockChange>,
    unwritten_bytes: usize,
    committed_batch: BatchId,
    patch: Vec<u8>,
}

impl PageKey {
    pub fn from_state_key(key: StateKey) -> Self {
        Self { table: VatId(key.parts[0]), page_index: key.parts[1] as u32 }
    }

    pub fn to_state_key(self) -> StateKey {
        StateKey::new(PURSE_PAGES, [self.table.0, self.page_index.into(), 0])
    }

    /// Returns the address and the bytes of each row of `page`, which has this key.
    pub fn iterate_rows(self, page: &Page) -> impl Iterator<Item = (RowAddress, &[u8; ROW_BYTES])> {
        let addresses =
            (self.page_index * ROWS_PER_PAGE..).map(move |row_index| RowAddress { table: self.table, row_index });
        addresses.zip(page.as_chunks().0)
    }
}

impl RowAddress {
    #[inline]
    pub fn new_local(row_index: u32) -> Self {
        Self { table: LOCAL_TABLE, row_index }
    }

    #[inline]
    pub fn is_local(self) -> bool {
        self.table == LOCAL_TABLE
    }

    #[inline]
    pub fn get_page_key(self) -> PageKey {
        PageKey { table: self.table, page_index: self.row_index / ROWS_PER_PAGE }
    }

    #[inline]
    fn get_index_in_page(self) -> u32 {
        self.row_index % ROWS_PER_PAGE
    }
}

impl From<PurseKey> for RowAddress {
    #[inline]
    fn from(key: PurseKey) -> Self {
        Self { table: if is_local_purse(key.id) { LOCAL_TABLE } else { key.vat }, row_index: get_row_index(key.id) }
    }
}

/// Writes the stored value of a page into `page`, which is all zeros.
pub fn decode_page(mut patch: &[u8], page: &mut Page) -> Result<(), StateError> {
    while !patch.is_empty() {
        let record = read_record(&mut patch)?;
        let create_error = || StateError(format!("a page of rows has block_index {}", record.block_index));
        record.apply(page.as_chunks_mut().0.get_mut(record.block_index).ok_or_else(create_error)?);
    }
    Ok(())
}

impl PageBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let (page_count, cache_count) = Default::default();
        Arc::new(Self { max_page_count: limit_bytes / PAGE_BYTES, page_count, cache_count })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.page_count.load(Relaxed) * PAGE_BYTES
    }

    /// Returns whether a cache with `own_count` pages must evict one before it loads another.
    fn is_exhausted(&self, own_count: usize) -> bool {
        self.page_count.load(Relaxed) >= self.max_page_count
            && own_count >= self.max_page_count / self.cache_count.load(Relaxed)
    }
}

impl Drop for PageCache {
    fn drop(&mut self) {
        self.budget.page_count.fetch_sub(self.len(), Relaxed);
        self.budget.cache_count.fetch_sub(1, Relaxed);
    }
}

impl PageCache {
    pub fn new(budget: Arc<PageBudget>) -> Self {
        budget.cache_count.fetch_add(1, Relaxed);
        let (frames, eviction_queue, changes, patch) = Default::default();
        Self { budget, frames, eviction_queue, changes, unwritten_bytes: 0, committed_batch: BatchId(0), patch }
    }

    pub fn len(&self) -> usize {
        self.eviction_queue.len()
    }

    /// Calls `visit` with the frame of `key`, which it first loads if necessary.
    #[inline]
    fn visit_frame<T>(
        &mut self,
        key: PageKey,
        host: &mut dyn Host,
        visit: impl FnOnce(&mut Frame) -> T,
    ) -> Result<T, StateError> {
        let Some(frame) = self.frames.get_mut(key) else { return self.load_page(key, host).map(visit) };
        frame.is_referenced = true;
        Ok(visit(frame))
    }

    #[inline(never)]
    fn load_page(&mut self, key: PageKey, host: &mut dyn Host) -> Result<&mut Frame, StateError> {
        let mut page = Box::new([0; PAGE_BYTES]);
        decode_page(&host.get_committed_state().read_value(key.to_state_key())?.unwrap_or_default(), &mut page)?;
        self.evict_pages();
        self.budget.page_count.fetch_add(1, Relaxed);
        self.eviction_queue.push_back(key);
        Ok(self.frames.insert(key, Frame { page, last_batch: BatchId(0), is_referenced: false }))
    }

    fn evict_pages(&mut self) {
        for _ in 0..MAX_EVICTION_CANDIDATE_COUNT {
            let is_exhausted = self.budget.is_exhausted(self.len());
            let Some(key) = self.eviction_queue.pop_front_if(|_| is_exhausted) else {
                return;
            };
            let frame = self.frames.get_mut(key).expect("each key in eviction_queue has a frame");
            if std::mem::take(&mut frame.is_referenced) || frame.last_batch > self.committed_batch {
                self.eviction_queue.push_back(key);
            } else {
                self.frames.remove(key);
                self.budget.page_count.fetch_sub(1, Relaxed);
            }
        }
    }

    pub fn read_page(&mut self, key: PageKey, host: &mut dyn Host) -> Result<&Page, StateError> {
        self.visit_frame(key, host, |_| ())?;
        Ok(&self.frames.get(key).expect("the page has been loaded").page)
    }

    /// Starts to load a row into the processor's cache, if its page is in memory.
    #[inline]
    pub fn prefetch_row(&self, address: RowAddress) {
        if let Some(frame) = self.frames.get(address.get_page_key()) {
            prefetch_line(&frame.page[address.get_index_in_page() as usize * ROW_BYTES]);
        }
    }

    #[inline]
    pub fn read_row(&mut self, address: RowAddress, host: &mut dyn Host) -> Result<[u8; ROW_BYTES], StateError> {
        self.visit_frame(address.get_page_key(), host, |frame| {
            frame.page.as_chunks().0[address.get_index_in_page() as usize]
        })
    }

    #[inline]
    pub fn write_row(
        &mut self,
        address: RowAddress,
        bytes: &[u8; ROW_BYTES],
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let (page_key, index) = (address.get_page_key(), address.get_index_in_page());
        let row_mask = self.visit_frame(page_key, host, |frame| {
            let old_bytes = std::mem::replace(&mut frame.page.as_chunks_mut().0[index as usize], *bytes);
            let (old_words, words) = (old_bytes.as_chunks::<WORD_BYTES>().0, bytes.as_chunks::<WORD_BYTES>().0);
            let mask =
                (0..WORDS_PER_ROW).fold(0, |mask, word| mask | u16::from(old_words[word] != words[word]) << word);
            if mask != 0 {
                frame.last_batch = OPEN_BATCH;
            }
            mask
        })?;
        if row_mask != 0 {
            let word_mask = row_mask << ((index % ROWS_PER_BLOCK) as usize * WORDS_PER_ROW);
            self.changes.push(BlockChange { page_key, block_index: (index / ROWS_PER_BLOCK) as u16, word_mask });
            self.unwritten_bytes += CHANGE_BYTES + row_mask.count_ones() as usize * WORD_BYTES;
        }
        Ok(())
    }

    /// Returns the pages that differ from the committed state, in no particular order.
    pub fn iterate_uncommitted_pages(&self) -> impl Iterator<Item = (PageKey, &Page)> {
        let frames = self.eviction_queue.iter().filter_map(|&key| Some((key, self.frames.get(key)?)));
        frames.filter(|(_, frame)| frame.last_batch > self.committed_batch).map(|(key, frame)| (key, &*frame.page))
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        for &BlockChange { page_key: PageKey { table, page_index }, block_index, .. } in &self.changes {
            let row_index = page_index * ROWS_PER_PAGE + u32::from(block_index) * ROWS_PER_BLOCK;
            self.prefetch_row(RowAddress { table, row_index });
        }
        self.changes.sort_unstable();
        for page_changes in self.changes.chunk_by(|first, second| first.page_key == second.page_key) {
            let page_key = page_changes[0].page_key;
            let frame = self.frames.get_mut(page_key).expect("a changed page is not evicted");
            frame.last_batch = batch_id;
            self.patch.clear();
            for block_changes in page_changes.chunk_by(|first, second| first.block_index == second.block_index) {
                let block_index = block_changes[0].block_index;
                let word_mask = block_changes.iter().fold(0, |mask, change| mask | change.word_mask);
                let block = &frame.page.as_chunks().0[usize::from(block_index)];
                write_record(&mut self.patch, block_index, word_mask, block);
            }
            batch.patch(page_key.to_state_key(), &self.patch);
        }
        self.changes.clear();
        self.unwritten_bytes = 0;
    }

    pub fn handle_commit(&mut self, batch_id: BatchId) {
        self.committed_batch = batch_id;
    }
}
