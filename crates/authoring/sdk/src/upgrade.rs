//! Streams a vat's state from its old code to its new code.
//!
//! Each side is one future that is polled once per chunk, so the contract writes a plain loop and every turn stays
//! bounded. A chunk is a sequence of records, each a CBOR byte string for its payload and an array for its handles.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::future::poll_fn;
use core::pin::Pin;
use core::task::{Context, Poll, Waker};
use core::{iter, mem};

use kenvat_abi::{EXPORT_TRIAL, Handle, InputKind, Syscall};
use kenvat_interface::decode_payload;

use crate::agent::ESCROW;
use crate::contract::{Root, set_root};
use crate::input::Input;
use crate::local::VatLocal;
use crate::log::{abort_turn, install_panic_hook};
use crate::object::{LAST_OBJECT_ID, check_pending_objects, find_object_from};
use crate::syscall::{check_result, get_address, invoke_syscall};
use crate::task::Task;
use crate::waiter::LAST_ID;
use crate::{
    DecodeOwned, Decoder, Encode, Encoder, Exported, Forwarder, IdMap, Object, Reference, Result, Shared, ensure,
    executor,
};

const FORMAT_VERSION: u64 = 1;
/// A chunk ends with the record that reaches this size.
const CHUNK_BYTES: usize = 8192;
const DROPPED_TASKS_PER_TURN: usize = 64;

/// Carries a contract's state across an upgrade, as a sequence of records of at most 1,000,000 bytes each.
///
/// References, rights to reply and [`Exported`] objects inside records stay valid, and so do forwarders and the timers
/// of [`crate::set_timer`]. A suspended task cannot be transferred, so the upgrade waits until none is left, or fails.
/// If either function fails or panics, the vat continues unchanged with its old code.
#[allow(async_fn_in_trait)]
pub trait Upgrade: crate::Contract {
    /// Runs in the old code. Begin with a version number, so that later code knows the format.
    async fn export_state(&self, writer: &mut StateWriter);

    /// Runs in the new code instead of [`crate::Contract::start`]. It must read every record, and cannot send messages.
    /// The tasks that it spawns and the timers that it sets start after the upgrade.
    async fn import_state(reader: &mut StateReader) -> Result<Self>;
}

struct Transfer {
    future: Cell<Option<Pin<Box<dyn Future<Output = ()>>>>>,
    chunk: RefCell<Vec<u8>>,
    read_position: Cell<usize>,
}

static TRANSFER: VatLocal<Transfer> =
    VatLocal::new(Transfer { future: Cell::new(None), chunk: RefCell::new(Vec::new()), read_position: Cell::new(0) });

async fn wait_for_next_turn() {
    let mut has_yielded = false;
    poll_fn(|_| if mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending }).await;
}

fn has_unread_record() -> bool {
    TRANSFER.read_position.get() < TRANSFER.chunk.borrow().len()
}

/// Appends a record, and returns whether the chunk is full.
fn append_record(value: &dyn Encode) -> bool {
    Encoder::run_on_stack(|record| {
        Encoder::run_on_stack(|payload| {
            value.encode(payload);
            record.write_bytes(payload.bytes());
            record.begin_array(payload.handles().len());
            payload.handles().iter().for_each(|handle| (handle.kind, handle.value).encode(record));
        });
        let mut chunk = TRANSFER.chunk.borrow_mut();
        chunk.extend_from_slice(record.bytes());
        chunk.len() >= CHUNK_BYTES
    })
}

/// Advances past the next record of `chunk`, and returns its payload and its handles.
fn take_record(chunk: &[u8]) -> Result<(&[u8], Vec<Handle>)> {
    let mut decoder = Decoder::new(&chunk[TRANSFER.read_position.get()..], &mut []);
    let (payload, mut handles) = (decoder.read_bytes()?, Vec::new());
    for _ in 0..decoder.begin_array()? {
        let (kind, value) = decoder.read()?;
        handles.push(Handle { kind, value });
    }
    TRANSFER.read_position.set(chunk.len() - decoder.remaining_bytes().len());
    Ok((payload, handles))
}

/// The old code's end of an upgrade.
pub struct StateWriter(());

impl StateWriter {
    pub async fn write_record(&mut self, record: &impl Encode) {
        if append_record(record) {
            wait_for_next_turn().await;
        }
    }

    /// Writes a collection of any size, for [`StateReader::read_element`].
    pub async fn write_sequence(&mut self, elements: impl IntoIterator<Item: Encode>) {
        for element in elements {
            self.write_record(&(element,)).await;
        }
        self.write_record(&()).await;
    }

    /// Writes every live [`Exported`] object of type `T`. Objects that no call writes are retired by the upgrade.
    pub async fn write_objects<T: Object + Encode>(&mut self) {
        let mut position = Some(0);
        while let Some(object_id) = position.and_then(find_object_from) {
            position = IdMap::<()>::get_position(object_id).checked_add(1);
            // An object of another type also gets a record, so that the chunk size bounds the scan.
            let object = Exported::<T>::find_by_id(object_id);
            if append_record(&((
                object_id,
                object.as_ref().map(|object| object.borrow()).as_deref().map(|state| (state,)),
            ),))
            {
                wait_for_next_turn().await;
            }
        }
        self.write_record(&()).await;
    }
}

/// The new code's end of an upgrade.
pub struct StateReader(());

impl StateReader {
    pub async fn read_record<T: DecodeOwned>(&mut self) -> Result<T> {
        poll_fn(|_| if has_unread_record() { Poll::Ready(()) } else { Poll::Pending }).await;
        let chunk = TRANSFER.chunk.borrow();
        let (payload, mut handles) = take_record(&chunk)?;
        decode_payload(payload, &mut handles)
    }

    /// Reads the next element that [`StateWriter::write_sequence`] wrote, or `None` at the end of the sequence.
    pub async fn read_element<T: DecodeOwned>(&mut self) -> Result<Option<T>> {
        Ok(self.read_record::<Option<(T,)>>().await?.map(|(element,)| element))
    }

    /// Reads a map that was written as `write_sequence(map.iter())`.
    pub async fn read_id_map<T: DecodeOwned>(&mut self) -> Result<IdMap<T>> {
        let mut map = IdMap::new();
        while let Some((key, value)) = self.read_element().await? {
            map.insert(key, value);
        }
        Ok(map)
    }

    /// Restores what [`StateWriter::write_objects`] wrote, under the same object ids. Objects and records can hold
    /// each other in any order, but an `Exported<T>` cannot be dereferenced before its object is read.
    pub async fn read_objects<T: Object + DecodeOwned>(&mut self) -> Result {
        while let Some((object_id, object)) = self.read_element::<(u64, Option<(T,)>)>().await? {
            if let Some((state,)) = object {
                Exported::import_object(object_id, state);
            }
        }
        Ok(())
    }
}

#[expect(clippy::await_holding_refcell_ref, reason = "no other turn runs during an export")]
async fn export_vat<T: Upgrade>(this: &Shared<T>) {
    let writer = &mut StateWriter(());
    writer.write_record(&FORMAT_VERSION).await;
    writer.write_record(&(LAST_OBJECT_ID.get(), LAST_ID.get(), ESCROW.get())).await;
    writer.write_objects::<Forwarder>().await;
    this.borrow().export_state(writer).await;
}

async fn import_vat<T: Upgrade>() -> Result<T> {
    install_panic_hook();
    let reader = &mut StateReader(());
    let version: u64 = reader.read_record().await?;
    ensure!(version == FORMAT_VERSION, "the old code wrote SDK state format {version}; expected {FORMAT_VERSION}");
    let (last_object_id, last_id, escrow): (u64, u64, Option<Reference>) = reader.read_record().await?;
    LAST_OBJECT_ID.set(last_object_id);
    LAST_ID.set(last_id);
    if let Some(escrow) = escrow {
        ESCROW.get_or_init(|| crate::rights::EscrowRef(escrow));
    }
    reader.read_objects::<Forwarder>().await?;
    let contract = T::import_state(reader).await?;
    check_pending_objects().map(|()| contract)
}

/// Polls the future of this side, which `create_future` supplies in the first turn, and returns whether it finished.
fn poll_transfer<F: Future<Output = ()> + 'static>(create_future: impl FnOnce() -> F) -> bool {
    let mut future = TRANSFER.future.take().unwrap_or_else(|| Box::pin(create_future()));
    let is_finished = future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
    TRANSFER.future.set((!is_finished).then_some(future));
    is_finished
}

fn export_chunk<T: Upgrade>(this: &'static Shared<T>) -> Result {
    let future = TRANSFER.future.take();
    if future.is_none() && Task::find_newest().is_some() {
        // The tasks' destructors may clone references, which the kernel permits after an empty chunk.
        write_chunk(false)?;
        iter::from_fn(Task::find_newest).take(DROPPED_TASKS_PER_TURN).for_each(|task| _ = task.drop_future());
        return Ok(());
    }
    TRANSFER.future.set(future);
    write_chunk(poll_transfer(|| export_vat(this)))
}

fn write_chunk(is_last: bool) -> Result {
    let chunk = TRANSFER.chunk.borrow();
    let arguments = [get_address(&chunk), chunk.len() as u64, is_last.into()];
    check_result(invoke_syscall(Syscall::WriteState, &arguments), "write_record").map(drop)
}

fn import_chunk<T: Upgrade>(root: &'static Root<T>, input: &Input<'_>) -> Result {
    TRANSFER.chunk.borrow_mut().extend_from_slice(input.payload);
    TRANSFER.read_position.set(0);
    let is_finished = root.get().is_some() || poll_transfer(|| async move { set_root(root, import_vat().await) });
    ensure!(!has_unread_record(), "import_state did not read every record that export_state wrote");
    ensure!(is_finished || input.header.status == 0, "import_state reads more records than export_state wrote");
    if input.header.status != 0 {
        executor::delay_ready_tasks().map_err(|error| error.add_context("cannot start the tasks of import_state"))?;
    }
    Ok(())
}

#[inline(never)]
pub fn run_upgrade_turn<T: Upgrade>(root: &'static Root<T>, input: Input<'_>) {
    TRANSFER.chunk.borrow_mut().clear();
    let result = match root.get() {
        Some(_) if input.header.kind == InputKind::Export as u32 && input.header.status == EXPORT_TRIAL => {
            invoke_syscall(Syscall::ReportTasks, &[Task::find_newest().is_some().into()]);
            return;
        }
        Some(this) if input.header.kind == InputKind::Export as u32 => export_chunk(this),
        _ => import_chunk(root, &input),
    };
    if let Err(error) = result {
        abort_turn(format_args!("{error}"));
    }
}

pub fn refuse_upgrade<T>(_root: &Root<T>, _input: Input<'_>) {
    abort_turn(format_args!("the contract was not exported with `export_contract!(Type: Upgrade)`"));
}
