//! The objects of a vat.

use alloc::rc::Rc;
use alloc::string::String;
use core::any::Any;
use core::cell::{Cell, OnceCell, RefCell};
use core::mem;
use core::ops::Deref;

use kenvat_abi::{Handle, InputKind};

use crate::id_epoch::adopt_id_epoch;
use crate::input::{self, Input};
use crate::local::VatLocal;
use crate::reply::fail_call;
use crate::{Decode, Decoder, Encode, EncodeAs, Encoder, Error, IdMap, Reference, Reply, Result, format_error};

/// The objects other than the root.
static OBJECTS: VatLocal<RefCell<IdMap<Rc<dyn ErasedObject>>>> = VatLocal::new(RefCell::new(IdMap::new()));
/// Ids are never reused, so a reference to a retired object stays retired.
pub(crate) static LAST_OBJECT_ID: VatLocal<Cell<u64>> = VatLocal::new(Cell::new(0));
/// During an import, the [`PendingState`] of each object that a record has named before the object was read.
static PENDING_OBJECTS: VatLocal<RefCell<IdMap<Rc<dyn Any>>>> = VatLocal::new(RefCell::new(IdMap::new()));

/// A value that references can call. [`macro@crate::object`] implements it.
pub trait Object: Sized + 'static {
    /// The method names of each interface, for the error that an unknown method gets.
    const METHOD_LISTS: &'static [&'static str];

    /// Runs the method that `call` names, and returns false if there is no such method.
    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool>;
}

/// The state of an object. An `async` method must end each borrow before its next `await`, because other calls run
/// while it is suspended.
pub type Shared<T> = Rc<RefCell<T>>;

/// An incoming call.
pub struct Call<'a> {
    pub arguments: Decoder<'a>,
    pub(crate) method: &'a [u8],
    pub(crate) reply: Handle,
}

impl<'a> Call<'a> {
    #[inline(always)]
    pub(crate) fn new(input: Input<'a>) -> Self {
        Self { arguments: Decoder::new(input.payload, input.handles), method: input.method, reply: input.header.reply }
    }

    #[inline(always)]
    pub fn has_method(&self, name: &str) -> bool {
        self.method == name.as_bytes()
    }

    #[inline(always)]
    pub fn take_reply<T>(&mut self) -> Reply<T> {
        Reply::new(mem::take(&mut self.reply))
    }

    /// Converts the result of a dispatch function. `method_lists` are the names that an unknown method's error lists.
    #[inline(always)]
    pub fn require_method(&self, is_known_method: bool, method_lists: &[&str]) -> Result {
        if is_known_method { Ok(()) } else { Err(self.create_method_error(method_lists)) }
    }

    #[cold]
    #[inline(never)]
    fn create_method_error(&self, method_lists: &[&str]) -> Error {
        let mut expected = String::new();
        for names in method_lists.iter().filter(|names| !names.is_empty()) {
            expected.push_str(if expected.is_empty() { "" } else { ", " });
            expected.push_str(names);
        }
        let method = str::from_utf8(self.method).unwrap_or_default();
        format_error!(UnknownMethod, "unknown method `{method}`; expected one of: {}", expected.as_str())
    }
}

/// Keeps each method in its own Wasm function, so that an interpreter translates only the methods that are called.
#[inline(never)]
pub fn run_method<'a, T>(
    this: &Shared<T>,
    call: &mut Call<'a>,
    method: impl FnOnce(&Shared<T>, &mut Call<'a>) -> Result,
) -> Result<bool> {
    method(this, call).map(|()| true)
}

#[inline(always)]
pub fn answer_call(result: Result<impl Encode>, call: &mut Call<'_>) {
    match result {
        Ok(value) => call.take_reply().send_result(Ok(value)),
        Err(error) => fail_call(&mut call.take_reply::<()>(), error),
    }
}

#[inline(always)]
pub(crate) fn call_object<T: Object>(this: &Shared<T>, call: &mut Call<'_>) -> Result {
    let is_known_method = T::dispatch_call(this, call)?;
    call.require_method(is_known_method, T::METHOD_LISTS)
}

trait ErasedObject: Any {
    fn accept_call(self: Rc<Self>, call: &mut Call<'_>) -> Result;
}

impl<T: Object> ErasedObject for RefCell<T> {
    fn accept_call(self: Rc<Self>, call: &mut Call<'_>) -> Result {
        call_object(&self, call)
    }
}

#[inline(never)]
pub(crate) fn call_exported_object(object_id: u64, call: &mut Call<'_>) -> Result {
    let object = OBJECTS.borrow().get(object_id).cloned();
    object.ok_or_else(|| format_error!(Retired, "object {object_id} is retired"))?.accept_call(call)
}

/// Returns the id of the exported object at or after `position` in the order of [`IdMap`].
pub(crate) fn find_object_from(position: u64) -> Option<u64> {
    OBJECTS.borrow().iter_from(position).next().map(|(object_id, _)| object_id)
}

/// Makes later calls of an exported object fail with [`crate::Status::Retired`]. An object retires itself with
/// `retire_object(get_target_object())`.
pub fn retire_object(object_id: u64) {
    // The object's destructor may retire others, so it runs after the table is released.
    let object = OBJECTS.borrow_mut().remove(object_id);
    drop(object);
}

/// An object of this vat, which lives until it is retired. It is sent as a reference.
///
/// As a parameter type it accepts only an unrestricted reference to a live `T` of this vat, which cannot be forged.
pub struct Exported<T> {
    object_id: u64,
    state: ObjectState<T>,
}

type PendingState<T> = OnceCell<Shared<T>>;

enum ObjectState<T> {
    Known(Shared<T>),
    /// The reference was imported before its object, which fills the cell.
    Pending(Rc<PendingState<T>>),
}

/// Fails if an import has read a reference to an object, but not that object.
pub(crate) fn check_pending_objects() -> Result {
    match PENDING_OBJECTS.borrow().iter().next() {
        Some((object_id, _)) => Err(format_error!(
            "a record holds object {object_id}, which is retired, has a different type or was not read by read_objects"
        )),
        None => Ok(()),
    }
}

impl<T: Object> Exported<T> {
    pub fn new(value: T) -> Self {
        adopt_id_epoch();
        LAST_OBJECT_ID.set(LAST_OBJECT_ID.get() + 1);
        Self::with_id(LAST_OBJECT_ID.get(), value)
    }

    /// Restores an object, and completes the references to it that were imported earlier.
    pub(crate) fn import_object(object_id: u64, value: T) {
        let object = Self::with_id(object_id, value);
        let mut pending_objects = PENDING_OBJECTS.borrow_mut();
        if let Some(state) = pending_objects.get(object_id).and_then(|state| state.downcast_ref::<PendingState<T>>()) {
            _ = state.set(Shared::clone(&object));
            pending_objects.remove(object_id);
        }
    }

    /// Returns a reference to an object that the import has yet to read, unless a record gave it a different type.
    #[cold]
    fn create_pending(object_id: u64) -> Option<Self> {
        let mut pending_objects = PENDING_OBJECTS.borrow_mut();
        if pending_objects.get(object_id).is_none() {
            pending_objects.insert(object_id, Rc::new(PendingState::<T>::new()));
        }
        Some(Self { object_id, state: ObjectState::Pending(pending_objects.get(object_id)?.clone().downcast().ok()?) })
    }

    fn with_id(object_id: u64, value: T) -> Self {
        let state = Rc::new(RefCell::new(value));
        OBJECTS.borrow_mut().insert(object_id, state.clone());
        Self { object_id, state: ObjectState::Known(state) }
    }

    /// Returns the live object `object_id`, if it is a `T`.
    pub fn find_by_id(object_id: u64) -> Option<Self> {
        let object: Rc<dyn Any> = OBJECTS.borrow().get(object_id)?.clone();
        Some(Self { object_id, state: ObjectState::Known(object.downcast().ok()?) })
    }

    /// Returns the live `T` of this vat that `reference` points to, if the reference permits `method` now.
    pub fn resolve_reference(reference: &Reference, method: &str) -> Result<Self> {
        let object = Self::find_by_id(reference.resolve_own_object(method)?);
        object.ok_or_else(|| format_error!(InvalidArgument, "the object is retired or has a different type"))
    }
}

impl<T> Exported<T> {
    pub fn object_id(&self) -> u64 {
        self.object_id
    }

    pub fn to_reference(&self) -> Reference {
        Reference::from_own_object(self.object_id)
    }

    /// See [`retire_object`].
    pub fn retire(&self) {
        retire_object(self.object_id);
    }
}

impl<T> Clone for Exported<T> {
    fn clone(&self) -> Self {
        let state = match &self.state {
            ObjectState::Known(state) => ObjectState::Known(state.clone()),
            ObjectState::Pending(state) => ObjectState::Pending(state.clone()),
        };
        Self { object_id: self.object_id, state }
    }
}

impl<T> Deref for Exported<T> {
    type Target = Shared<T>;

    fn deref(&self) -> &Shared<T> {
        match &self.state {
            ObjectState::Known(state) => state,
            ObjectState::Pending(state) => {
                state.get().expect("import_state used an object before read_objects read it")
            }
        }
    }
}

impl<T> Encode for Exported<T> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        self.to_reference().encode(encoder);
    }
}

impl<T> EncodeAs<Reference> for &Exported<T> {}

impl<T: Object> Decode<'_> for Exported<T> {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        let reference: Reference = decoder.read()?;
        let is_unrestricted = reference.0.kind == Handle::OWN;
        crate::ensure!(is_unrestricted, InvalidArgument, "expected an unrestricted reference into this vat");
        Self::resolve_reference(&reference, "").or_else(|error| {
            let is_importing = input::get_header().kind == InputKind::Import as u32;
            is_importing.then(|| Self::create_pending(reference.0.value)).flatten().ok_or(error)
        })
    }
}
