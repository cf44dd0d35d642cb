//! The JavaScript objects that own handles. A slot is freed with the last variable that holds its object.

use alloc::boxed::Box;
use core::cell::Cell;
use core::ffi::c_void;

use kenvat_abi::{Handle, InputKind, Status};

use crate::quickjs::*;
use crate::schema::Interface;
use crate::value::{JsResult, RUNTIME, Value, call_quickjs, throw_type_error};
use crate::{VatLocal, kernel, tasks};

static CLASS_ID: VatLocal<Cell<u32>> = VatLocal(Cell::new(0));
/// The unused rights to reply that the script holds.
pub static STORED_REPLY_COUNT: VatLocal<Cell<u32>> = VatLocal(Cell::new(0));

pub struct Reference {
    /// [`Handle::NONE`] once it is released or used.
    pub handle: Cell<Handle>,
    /// The methods that a script can call.
    pub interface: Interface,
    usage: Cell<Usage>,
    /// See [`Self::mark_waiting_replies`].
    is_marked: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Usage {
    Object,
    /// The right to reply of the suspended method or hook with this task.
    MethodReply(u32),
    /// A right to reply that the script holds.
    StoredReply,
}

pub fn register_class(prototype: Value) {
    let definition =
        ClassDefinition { name: c"Reference".as_ptr().cast(), finalize: finalize_reference, unused_callbacks: [0; 3] };
    // SAFETY: QuickJS writes the id, and copies the definition.
    unsafe { JS_NewClass(RUNTIME.get(), JS_NewClassID(RUNTIME.get(), CLASS_ID.as_ptr()), &definition) };
    call_quickjs!(JS_SetClassProto, CLASS_ID.get(), prototype.into_raw());
}

extern "C" fn finalize_reference(_: Runtime, object: RawValue) {
    // SAFETY: `Reference::wrap_handle` has stored a box in each object of this class.
    let reference = unsafe { Box::from_raw(JS_GetOpaque(object, CLASS_ID.get()).cast::<Reference>()) };
    let (handle, input) = (reference.take_handle(), kernel::get_input());
    if reference.is_reply() && handle != Handle::NONE && input.header.kind == InputKind::Cleanup as u32 {
        // The task that served this call is dropped because its turn has failed.
        kernel::send_reply(handle, Status::TurnFailed, input.payload, &[]);
    } else {
        kernel::drop_handle(handle);
    }
}

impl Reference {
    pub fn create_object(handle: Handle, interface: Interface) -> Value {
        Self::wrap_handle(handle, interface, Usage::Object)
    }

    /// The method of `task` counts as suspended until the result is used or freed. `handle` is [`Handle::NONE`] for a one-way call.
    pub fn create_reply(handle: Handle, task: u32) -> Value {
        tasks::SUSPENDED_METHODS.borrow_mut().insert(task);
        Self::wrap_handle(handle, Interface::EMPTY, Usage::MethodReply(task))
    }

    pub fn create_stored_reply(handle: Handle) -> Value {
        STORED_REPLY_COUNT.update(|count| count + u32::from(handle != Handle::NONE));
        Self::wrap_handle(handle, Interface::EMPTY, Usage::StoredReply)
    }

    pub fn is_reply(&self) -> bool {
        self.usage.get() != Usage::Object
    }

    fn wrap_handle(handle: Handle, interface: Interface, usage: Usage) -> Value {
        let reference = Self { handle: handle.into(), interface, usage: usage.into(), is_marked: false.into() };
        let object = Value::from_owned(call_quickjs!(JS_NewObjectClass, CLASS_ID.get()));
        // SAFETY: the finalizer takes the box back.
        unsafe { JS_SetOpaque(object.raw(), Box::into_raw(Box::new(reference)).cast()) };
        object
    }

    pub fn find_in(value: &Value) -> Option<&Self> {
        // SAFETY: the result is null for any other class, and `value` keeps the box alive.
        unsafe { JS_GetOpaque(value.raw(), CLASS_ID.get()).cast::<Self>().as_ref() }
    }

    pub fn get_from(value: &Value) -> JsResult<&Self> {
        Self::find_in(value).ok_or_else(|| throw_type_error("expected a reference"))
    }

    pub fn take_handle(&self) -> Handle {
        let handle = self.handle.take();
        match self.usage.get() {
            Usage::Object => {}
            Usage::MethodReply(task) => {
                tasks::SUSPENDED_METHODS.borrow_mut().remove(&task);
                self.usage.set(Usage::StoredReply);
            }
            Usage::StoredReply => STORED_REPLY_COUNT.update(|count| count - u32::from(handle != Handle::NONE)),
        }
        handle
    }

    /// Marks each right to reply that is unused, and each suspended method. Returns whether any of them was marked before.
    pub fn mark_waiting_replies() -> bool {
        let mut has_marked_reply = false;
        Self::visit_all(&mut |reference| {
            let is_method = matches!(reference.usage.get(), Usage::MethodReply(_));
            if is_method || reference.is_reply() && reference.handle.get() != Handle::NONE {
                has_marked_reply |= reference.is_marked.replace(true);
            }
        });
        has_marked_reply
    }

    /// Visits every reference and right to reply of the vat. `visit` must not create or free a JavaScript object.
    pub fn visit_all(mut visit: &mut dyn FnMut(&Self)) {
        extern "C" fn visit_opaque(reference: *mut c_void, visit: *mut c_void) {
            // SAFETY: the arguments are a stored box, and the pointer that `visit_all` has passed.
            unsafe { (*visit.cast::<&mut dyn FnMut(&Reference)>())(&*reference.cast()) }
        }
        // SAFETY: `visit` outlives the call.
        unsafe { JS_VisitOpaques(RUNTIME.get(), CLASS_ID.get(), visit_opaque, (&raw mut visit).cast()) }
    }
}
