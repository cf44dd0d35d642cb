//! The vat's exported objects, and the turn of a call.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::vec::Vec;
use core::cell::RefCell;

use kenvat_abi::{Handle, Role, SEND_FORWARDED, Status, Syscall};

use crate::decoder::Decoder;
use crate::encoder::{Encoder, Purpose};
use crate::host::{self, Hook, call_hook};
use crate::kernel::{self, Input, get_slice_words, invoke_syscall, reject_call};
use crate::reference::Reference;
use crate::schema::{Interface, Method};
use crate::value::{JsResult, Value};
use crate::{VatLocal, tasks};

#[derive(Clone)]
pub struct ExportedObject {
    pub target: Value,
    /// `None` for a forwarder, whose target is a reference.
    pub interface: Option<Interface>,
}

/// By object id. It must not be borrowed while a value is dropped.
pub static OBJECTS: VatLocal<RefCell<BTreeMap<u64, ExportedObject>>> = VatLocal(RefCell::new(BTreeMap::new()));

/// An error undoes the turn.
pub fn handle_call(input: &Input<'_>) -> JsResult<()> {
    let Some(ExportedObject { target, interface }) = OBJECTS.borrow().get(&input.header.id).cloned() else {
        reject_call(Status::Retired, "the object is retired")
    };
    let Some(interface) = interface else { return forward_call(input, Reference::get_from(&target)?.handle.get()) };
    let method = interface.list_methods().find(|method| method.wire_name.bytes() == input.method);
    let method = method.unwrap_or_else(|| reject_unknown_method(input.method, interface));
    input.forwardable_reply.set(Some(input.header.reply));
    let task = tasks::begin_task();
    let mut result = call_method(input, &target, &method)?;
    let reply = input.forwardable_reply.take().unwrap_or(Handle::NONE);
    if result.is_plain_object() && result.has_method(tasks::THEN_ATOM.get())? {
        result = call_hook(Hook::CreatePromise, &[result])?;
    }
    tasks::run_jobs(task)?;
    if result.is_promise() {
        match result.poll_promise() {
            Some(Ok(value)) => result = value,
            Some(Err(error)) => host::fail_turn(error),
            None => return tasks::suspend_method(task, result, reply, Value::from_text(input.method)),
        }
    }
    if reply != Handle::NONE {
        let mut encoder = Encoder::new(Purpose::Result);
        encoder.write_value(&result, 0)?;
        let code = kernel::send_reply(reply, Status::Ok, encoder.bytes(), &encoder.handles);
        if code < 0 {
            return call_hook(Hook::ThrowRefusal, &[Value::from_float(code as f64), Value::from_text(b"the result")])
                .map(drop);
        }
        encoder.clear_sent_replies();
        // A getter of the result may have queued a job.
        tasks::run_jobs(task)?;
    }
    Ok(())
}

fn call_method(input: &Input<'_>, target: &Value, method: &Method) -> JsResult {
    let getters = method.find_getters();
    if method.option != 0 && getters.is_none() && !is_sent_by_escrow(input) {
        reject_call(Status::Forbidden, "only an escrow can call an agent; use a purse's make_offer");
    }
    let arguments = Decoder::new(input.payload, input.handles, false).read_arguments(method.value_type);
    let arguments = arguments.unwrap_or_else(|mismatch| {
        reject_call(Status::InvalidArgument, &format!("{}: {}", method.wire_name.text(), mismatch.0))
    });
    if let Some(description) = getters {
        let result = target.call_method(method.script_name.get_atom(), &arguments)?;
        return call_hook(Hook::ReadGetters, &[result, Value::from_word(description.0.into())]);
    }
    match method.option {
        0 => target.call_method(method.script_name.get_atom(), &arguments),
        adapter => host::get_adapter(adapter).call_function(target, &arguments),
    }
}

fn is_sent_by_escrow(input: &Input<'_>) -> bool {
    Role::from_vat_id(input.header.sender_vat) == Some(Role::Escrow)
}

#[cold]
fn reject_unknown_method(name: &[u8], interface: Interface) -> ! {
    let names = Vec::from_iter(interface.list_methods().map(|method| method.wire_name.text())).join(", ");
    let name = str::from_utf8(name).unwrap_or_default();
    reject_call(Status::UnknownMethod, &format!("unknown method `{name}`; the object has: {names}"))
}

#[inline(never)]
fn forward_call(input: &Input<'_>, target: Handle) -> JsResult<()> {
    // Only the vat to which an offer was made can decide it, and the target would not get the call from an escrow.
    if matches!(input.method, b"handle_offer" | b"handle_group_offer") && is_sent_by_escrow(input) {
        reject_call(Status::InvalidArgument, "a forwarder cannot be an agent");
    }
    let (reply, call_id) = (input.header.reply, 0);
    let slices = [get_slice_words(input.method), get_slice_words(input.payload), get_slice_words(input.handles)];
    let words =
        [&[target.kind, target.value], slices.as_flattened(), &[call_id, reply.kind, reply.value, SEND_FORWARDED]];
    match invoke_syscall(Syscall::Send, &words.concat()) {
        0.. => Ok(()),
        code => {
            call_hook(Hook::ThrowRefusal, &[Value::from_float(code as f64), Value::from_text(input.method)]).map(drop)
        }
    }
}
