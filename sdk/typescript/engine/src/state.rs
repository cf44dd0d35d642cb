//! Streams the state of an upgrade, so that no turn's work depends on its size. Every later engine must read this format.
//!
//! The chunks hold [`MAGIC`] and then segments: a `u32` length of the rest, a `u32` count of handles, those handles, and CBOR.
//! References are numbered across segments. The first segment is the array of the runtime's state and the contract's. A long
//! collection appears there only as a tag and its number. Its content follows in the other segments, as arrays of that number
//! and an item, or of that number, a key and a value.

use alloc::format;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use kenvat_abi::{Handle, Syscall};

use crate::VatLocal;
use crate::decoder::{Decoder, ImportTables};
use crate::encoder::Encoder;
use crate::kernel::{self, Input, abort_turn, get_slice_words, invoke_syscall};
use crate::reference::Reference;
use crate::schema::Type;
use crate::value::{JsResult, Value};

const MAGIC: &[u8] = b"kenvat script state 1\n";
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
    tables: ImportTables,
    states: Option<Vec<Value>>,
}

static EXPORT: VatLocal<RefCell<Option<Export>>> = VatLocal(RefCell::new(None));
static IMPORT: VatLocal<RefCell<Option<Import>>> = VatLocal(RefCell::new(None));

impl Export {
    fn finish_segment(&mut self) {
        let (payload, handles) = (self.encoder.take_bytes(), &self.encoder.handles[self.written_handle_count..]);
        let header = [4 + size_of_val(handles) + payload.len(), handles.len()];
        self.bytes.extend(header.into_iter().flat_map(|word| (word as u32).to_le_bytes()));
        self.bytes.extend(handles.iter().flat_map(|handle| [handle.kind, handle.value]).flat_map(u64::to_le_bytes));
        self.bytes.extend_from_slice(&payload);
        self.written_handle_count += handles.len();
    }
}

pub fn begin_export(states: &Value) -> JsResult<()> {
    let mut export =
        Export { encoder: Encoder::for_state(), written_handle_count: 0, bytes: MAGIC.into(), position: 0 };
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

/// Returns the two states after the last chunk. `tuple` is their type.
pub fn read_chunk(input: &Input<'_>, tuple: Type) -> Option<Value> {
    let reject_state = || -> ! { abort_turn("the old code is not a TypeScript contract") };
    let mut import = IMPORT.take().unwrap_or_default();
    let Import { bytes, handles, tables, states } = &mut import;
    let chunk = if input.header.id == 0 { input.payload.strip_prefix(MAGIC) } else { Some(input.payload) };
    bytes.extend_from_slice(chunk.unwrap_or_else(|| reject_state()));
    let mut position = 0;
    while let Some((new_handles, payload, length)) = split_segment(&bytes[position..]) {
        handles.extend(new_handles.map(Cell::new));
        let decoder = Decoder::for_state(payload, handles, tables);
        let result = match states {
            Some(_) => decoder.read_deferred_items(),
            None => decoder.read_arguments(tuple).map(|values| *states = Some(values)),
        };
        result.unwrap_or_else(|mismatch| abort_turn(&format!("importState: {}", mismatch.0)));
        position += length;
    }
    bytes.drain(..position);
    if input.header.status == 0 {
        IMPORT.replace(Some(import));
        return None;
    }
    handles.iter().for_each(|handle| kernel::drop_handle(handle.get()));
    Some(Value::from_items(states.take().filter(|_| bytes.is_empty()).unwrap_or_else(|| reject_state())))
}
