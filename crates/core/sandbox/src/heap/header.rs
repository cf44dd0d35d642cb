//! The part of a heap that is not in linear memory.

use kenvat_protocol::codec::{DecodeError, Reader, write_varint};
use smallvec::SmallVec;

use crate::limits::MAX_PAGE_COUNT;

/// Encoded as varints: the page count, then the bits of each mutable global.
#[derive(Clone)]
pub struct HeapHeader {
    pub page_count: u32,
    pub globals: SmallVec<[u64; 2]>,
    is_changed: bool,
}

impl HeapHeader {
    pub fn new(page_count: u32, globals: SmallVec<[u64; 2]>) -> Self {
        Self { page_count, globals, is_changed: false }
    }

    /// Decodes the header of a heap that started as `initial_header`.
    pub fn decode(encoded: &[u8], initial_header: &Self) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(encoded);
        let page_count = reader.read_varint_u32()?;
        if !(initial_header.page_count..=MAX_PAGE_COUNT).contains(&page_count) {
            return Err(DecodeError::InvalidValue { field: "heap page count", value: page_count.into() });
        }
        let globals = initial_header.globals.iter().map(|_| reader.read_varint()).collect::<Result<_, _>>()?;
        if !reader.is_empty() {
            return Err(DecodeError::InvalidValue { field: "heap header length", value: encoded.len() as u64 });
        }
        Ok(Self::new(page_count, globals))
    }

    /// Records the state after a turn. `get_global` maps an index into `globals` to its bits.
    #[inline]
    pub fn update(&mut self, page_count: u32, mut get_global: impl FnMut(usize) -> u64) {
        self.is_changed |= std::mem::replace(&mut self.page_count, page_count) != page_count;
        for (index, global) in self.globals.iter_mut().enumerate() {
            let bits = get_global(index);
            self.is_changed |= std::mem::replace(global, bits) != bits;
        }
    }

    pub fn mark_changed(&mut self) {
        self.is_changed = true;
    }

    /// If the header changed since the last call, appends its encoding to `output` and returns `true`.
    #[inline]
    pub fn take_change(&mut self, output: &mut Vec<u8>) -> bool {
        if self.is_changed {
            write_varint(output, self.page_count.into());
            self.globals.iter().for_each(|&bits| write_varint(output, bits));
        }
        std::mem::take(&mut self.is_changed)
    }
}
