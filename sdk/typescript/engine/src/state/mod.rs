//! Streams the state of an upgrade, so that no turn's work depends on its size.

pub mod format;

use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use kenvat_abi::{Handle, Syscall};

use self::format::{HINT_SEGMENT_PREFIX, MAGIC, shift_hint};
use crate::VatLocal;
use crate::decoder::{Decoder, ImportTables};
use crate::encoder::{Encoder, Purpose};
use crate::kernel::{self, Input, abort_turn, get_slice_words, invoke_syscall};
use crate::reference::Reference;
use crate::schema::Type;
use crate::value::{JsResult, Value};

/// A segment ends with the item that reaches this size.
const SEGMENT_BYTES: usize = 16 << 10;
const MAX_CHUNK_BYTES: usize = 256 << 10;

struct Export {
    encoder: Encoder,
    written_handle_count: usize,
    /// What has been encoded, and how much of it is written.
    bytes: Vec<u8>,
    position: usize,
}

#[derive(Default)]
struct Import {
    /// What has arrived of the next segment.
    bytes: Vec<u8>,
    handles: Vec<Cell<Handle>>,
    /// The CBOR of the segments that are not completely decoded, and how much of it is.
    payload: Vec<u8>,
    position: usize,
    /// Where the newest segment starts in `payload`.
    segment_start: usize,
    tables: ImportTables,
    states: Option<Vec<Value>>,
}

static EXPORT: VatLocal<RefCell<Option<Export>>> = VatLocal(RefCell::new(None));
static IMPORT: VatLocal<RefCell<Option<Import>>> = VatLocal(RefCell::new(None));

impl Export {
    fn finish_segment(&mut self) {
        let ((payload, hints), handles) =
            (self.encoder.take_bytes(), &self.encoder.handles[self.written_handle_count..]);
        append_segment(&mut self.bytes, handles, &payload);
        self.written_handle_count += handles.len();
        let mut cbor = minicbor::Encoder::new(Vec::from(HINT_SEGMENT_PREFIX));
        _ = cbor.bytes(&Vec::from_iter(hints.into_iter().flat_map(u32::to_le_bytes)));
        append_segment(&mut self.bytes, &[], cbor.writer());
    }
}

fn append_segment(output: &mut Vec<u8>, handles: &[Handle], payload: &[u8]) {
    let header = [4 + size_of_val(handles) + payload.len(), handles.len()];
    output.extend(header.into_iter().flat_map(|word| (word as u32).to_le_bytes()));
    output.extend(handles.iter().flat_map(|handle| [handle.kind, handle.value]).flat_map(u64::to_le_bytes));
    output.extend_from_slice(payload);
}

pub fn begin_export(states: &Value) -> JsResult<()> {
    let mut export =
        Export { encoder: Encoder::new(Purpose::State), written_handle_count: 0, bytes: MAGIC.into(), position: 0 };
    export.encoder.write_value(states, 0)?;
    export.finish_segment();
    EXPORT.replace(Some(export));
    Ok(())
}

/// With the last chunk, it drops every reference that the state does not hold.
pub fn write_chunk() -> JsResult<()> {
    let mut export = EXPORT.take().expect("the export has begun");
    if export.position == export.bytes.len() {
        (export.bytes, export.position) = (Vec::new(), 0);
        while export.encoder.bytes().len() < SEGMENT_BYTES && export.encoder.has_deferred_items() {
            export.encoder.write_deferred_item()?;
        }
        export.finish_segment();
    }
    let chunk = &export.bytes[export.position..export.bytes.len().min(export.position + MAX_CHUNK_BYTES)];
    export.position += chunk.len();
    let is_last = export.position == export.bytes.len() && !export.encoder.has_deferred_items();
    if is_last {
        Reference::visit_all(&mut |reference| {
            if !export.encoder.has_handle(reference.handle.get()) {
                kernel::drop_handle(reference.take_handle());
            }
        });
    }
    let [address, length] = get_slice_words(chunk);
    invoke_syscall(Syscall::WriteState, &[address, length, is_last.into()]);
    // The encoder keeps the exported references, which would otherwise drop their slots.
    EXPORT.replace(Some(export));
    Ok(())
}

/// Returns the handles, the CBOR and the length of the segment at the start of `bytes`, if that is complete.
fn split_segment(bytes: &[u8]) -> Option<(impl Iterator<Item = Handle>, &[u8], usize)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let segment = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (count, rest) = segment.split_first_chunk()?;
    let (table, payload) =
        rest.split_at_checked((u32::from_le_bytes(*count) as usize).checked_mul(size_of::<Handle>())?)?;
    let create_handle =
        |&[kind, value]: &[[u8; 8]; 2]| Handle { kind: u64::from_le_bytes(kind), value: u64::from_le_bytes(value) };
    Some((table.as_chunks().0.as_chunks().0.iter().map(create_handle), payload, length.len() + segment.len()))
}

impl Import {
    /// Keeps a segment until it is known whether its hints follow.
    fn add_segment(&mut self, handles: impl Iterator<Item = Handle>, payload: &[u8], tuple: Type) {
        let Some(hints) = payload.strip_prefix(HINT_SEGMENT_PREFIX) else {
            self.decode_payload(tuple);
            self.handles.extend(handles.map(Cell::new));
            self.segment_start = self.payload.len();
            return self.payload.extend_from_slice(payload);
        };
        let words = minicbor::Decoder::new(hints).bytes().unwrap_or_else(|_| reject_state()).as_chunks().0.iter();
        let hints = words.map(|&word| shift_hint(u32::from_le_bytes(word), self.segment_start));
        self.tables.hints.get_or_insert_default().extend(hints);
        self.decode_payload(tuple);
    }

    /// Decodes and frees `payload`, up to an item whose type only later segments show. From there on, all wait for the last.
    fn decode_payload(&mut self, tuple: Type) {
        while self.position < self.payload.len() && !self.tables.needs_all_items {
            let mut decoder = Decoder::for_state(&self.payload, self.position, &self.handles, &mut self.tables);
            let result = match self.states {
                Some(_) => decoder.read_deferred_item(),
                None => decoder.read_states(tuple).map(|values| self.states = Some(values)),
            };
            match result.map(|()| decoder.get_position()) {
                Ok(position) => self.position = position,
                Err(_) if self.tables.needs_all_items => {}
                Err(mismatch) => abort_turn(&alloc::format!("importState: {}", mismatch.0)),
            }
        }
        if !self.tables.needs_all_items {
            (self.payload, self.position) = (Vec::new(), 0);
            self.tables.hints.iter_mut().for_each(Vec::clear);
        }
    }

    fn decode_remainder(&mut self, tuple: Type) {
        self.decode_payload(tuple);
        if self.tables.needs_all_items {
            let decoder = Decoder::for_state(&self.payload, self.position, &self.handles, &mut self.tables);
            decoder.index_deferred_items(self.states.is_none()).unwrap_or_else(|_| reject_state());
            self.decode_payload(tuple);
        }
    }
}

fn reject_state() -> ! {
    abort_turn("the old code is not a TypeScript contract")
}

/// Returns the two states after the last chunk. `tuple` is their type.
pub fn read_chunk(input: &Input<'_>, tuple: Type) -> Option<Value> {
    let mut import = IMPORT.take().unwrap_or_default();
    let mut bytes = core::mem::take(&mut import.bytes);
    let chunk = if input.header.id == 0 { input.payload.strip_prefix(MAGIC) } else { Some(input.payload) };
    bytes.extend_from_slice(chunk.unwrap_or_else(|| reject_state()));
    let mut position = 0;
    while let Some((handles, payload, length)) = split_segment(&bytes[position..]) {
        import.add_segment(handles, payload, tuple);
        position += length;
    }
    bytes.drain(..position);
    if input.header.status == 0 {
        IMPORT.replace(Some(Import { bytes, ..import }));
        return None;
    }
    import.decode_remainder(tuple);
    import.handles.iter().for_each(|handle| kernel::drop_handle(handle.get()));
    Some(Value::from_items(import.states.filter(|_| bytes.is_empty()).unwrap_or_else(|| reject_state())))
}
