//! The functions between this crate and the runtime, which `../runtime/host.ts` declares and describes.

use alloc::format;
use alloc::vec::Vec;
use core::cell::{Cell, OnceCell};
use core::ffi::{CStr, c_void};
use core::{ptr, slice};

use kenvat_abi::{Handle, OverloadCause, Syscall};

use crate::call::{ExportedObject, OBJECTS};
use crate::decoder::Decoder;
use crate::encoder::{Encoder, Purpose};
use crate::kernel::{self, get_input, get_slice_words};
use crate::quickjs::*;
use crate::reference::{self, Reference, STORED_REPLY_COUNT};
use crate::schema::{Interface, Name, Type, get_root};
use crate::value::{JsResult, RUNTIME, Text, Value, call_quickjs, throw_type_error};
use crate::{VatLocal, allocator, script, state, tasks, text};

/// The runtime's functions, in the order in which it installs them. The adapters follow.
#[derive(Clone, Copy)]
pub enum Hook {
    HandleInput,
    FailTurn,
    ReplyWhenSettled,
    ThrowRefusal,
    TrackRejection,
    FinishTurn,
    ScheduleCollection,
    CreatePromise,
    CreateMismatch,
    CreateSet,
    CreateMap,
    AddItem,
    ListItems,
    ReadGetters,
    DecodeBignum,
    EncodeBignum,
}

const MAX_PARAMETER_COUNT: i32 = 3;
const MAX_SYSCALL_WORDS: usize = 12;

static HOOKS: VatLocal<OnceCell<Vec<Value>>> = VatLocal(OnceCell::new());
/// Whether the turn has left something for [`Hook::FinishTurn`].
static HAS_TURN_STATE: VatLocal<Cell<bool>> = VatLocal(Cell::new(false));

fn get_hook(index: usize) -> &'static Value {
    &HOOKS.get().expect("the runtime is installed")[index]
}

pub fn call_hook(hook: Hook, arguments: &[Value]) -> JsResult {
    get_hook(hook as usize).call_function(&Value::UNDEFINED, arguments)
}

/// `index` counts from 1.
pub fn get_adapter(index: u32) -> &'static Value {
    get_hook(Hook::EncodeBignum as usize + index as usize)
}

/// Undoes the turn because of `error`.
pub fn fail_turn(error: Value) -> ! {
    _ = call_hook(Hook::FailTurn, &[error]);
    kernel::abort_turn("the contract has thrown a value that cannot be described")
}

pub fn finish_turn() -> JsResult<()> {
    if HAS_TURN_STATE.get() {
        call_hook(Hook::FinishTurn, &[])?;
        HAS_TURN_STATE.set(false);
    }
    let (reply_count, method_count) = (STORED_REPLY_COUNT.get() as usize, tasks::SUSPENDED_METHODS.borrow().len());
    if reply_count > 0 || method_count > 0 {
        let counts = [reply_count, method_count, allocator::get_used_bytes()];
        call_hook(Hook::ScheduleCollection, &counts.map(|count| Value::from_word(count as u64)))?;
    }
    tasks::end_turn();
    Ok(())
}

extern "C" fn track_rejection(_: Context, promise: RawValue, error: RawValue, is_handled: bool, _: *mut c_void) {
    HAS_TURN_STATE.set(true);
    let arguments = [Value::from_borrowed(promise), Value::from_borrowed(error), Value::from_bool(is_handled)];
    // It fails only if the stack is full, and then loses a log line.
    if call_hook(Hook::TrackRejection, &arguments).is_err() {
        Value::take_exception();
    }
}

type Native = fn(&[Value]) -> JsResult;

/// Each gets at least [`MAX_PARAMETER_COUNT`] arguments.
const NATIVES: &[(&CStr, Native)] = &[
    (c"install", install_runtime),
    (c"invokeSyscall", |arguments| invoke_syscall(&arguments[0], &Value::UNDEFINED, &arguments[1..])),
    (c"invokeWithPayload", |arguments| invoke_syscall(&arguments[0], &arguments[1], &arguments[2..])),
    (c"describeOverload", describe_overload),
    (c"readHeader", read_header),
    (c"readArguments", read_arguments),
    (c"readResult", read_result),
    (c"readText", |_| Ok(Value::from_text(get_input().payload))),
    (c"readSection", read_section),
    (c"getReply", |_| {
        Ok(get_input().forwardable_reply.get().map(split_handle).map_or(Value::UNDEFINED, Value::from_items))
    }),
    (c"consumeReply", |_| Ok(Value::from_bool(get_input().forwardable_reply.take().is_some()))),
    (c"hasAwaitedPromise", |_| Ok(Value::from_bool(tasks::has_awaited_promise()))),
    // SAFETY: the argument is a live value.
    (c"isPromiseAwaited", |arguments| Ok(Value::from_bool(unsafe { JS_IsPromiseAwaited(arguments[0].raw()) }))),
    (c"failWokenMethod", |arguments| {
        tasks::fail_woken_method(&arguments[0]);
        Ok(Value::UNDEFINED)
    }),
    (c"getRoot", |arguments| Ok(Value::from_word(get_root(arguments[0].get_bits()).into()))),
    (c"readName", |arguments| Ok(Value::from_text(Name(arguments[0].get_bits()).bytes()))),
    (c"createReference", create_reference),
    (c"createReply", |arguments| read_handle(arguments).map(Reference::create_stored_reply)),
    (c"isReference", |arguments| Ok(Value::from_bool(Reference::find_in(&arguments[0]).is_some()))),
    (c"inspectReference", inspect_reference),
    (c"clearReference", |arguments| {
        Reference::get_from(&arguments[0]).map(Reference::take_handle).map(|_| Value::UNDEFINED)
    }),
    (c"findMethod", find_method),
    (c"setObject", set_object),
    (c"getObject", get_object),
    (c"evaluateContract", |_| script::evaluate_contract()),
    (c"beginExport", |arguments| state::begin_export(&arguments[0]).map(|()| Value::UNDEFINED)),
    (c"writeChunk", |_| state::write_chunk().map(|()| Value::UNDEFINED)),
    (c"readChunk", |arguments| {
        Ok(state::read_chunk(get_input(), Type(arguments[0].get_bits())).unwrap_or(Value::UNDEFINED))
    }),
    (c"markWaitingReplies", |_| Ok(Value::from_bool(Reference::mark_waiting_replies()))),
    (c"collectGarbage", collect_garbage),
    (c"encodeText", |arguments| Ok(Value::from_bytes(arguments[0].to_text()?.bytes()))),
    (c"decodeText", |arguments| {
        Ok(text::decode_text(arguments[0].get_bytes()?.unwrap_or_default(), arguments[1].get_bits() != 0))
    }),
];

extern "C" fn call_native(_: Context, _: RawValue, count: i32, arguments: *const RawValue, index: i32) -> RawValue {
    // SAFETY: QuickJS pads the arguments with `undefined` to the function's parameter count.
    let arguments = unsafe { slice::from_raw_parts(arguments.cast(), count.max(MAX_PARAMETER_COUNT) as usize) };
    NATIVES[index as usize].1(arguments).map_or(Value::RAW_EXCEPTION, Value::into_raw)
}

/// Defines the global `host`, which the runtime removes again.
pub fn install_natives() {
    let host = Value::create_object();
    for (index, (name, _)) in (0..).zip(NATIVES) {
        let text = name.as_ptr().cast();
        let function =
            call_quickjs!(JS_NewCFunction2, call_native, text, MAX_PARAMETER_COUNT, FUNCTION_WITH_MAGIC, index);
        host.define_named_field(name.to_bytes(), Value::from_owned(function));
    }
    Value::from_owned(call_quickjs!(JS_GetGlobalObject)).define_named_field(b"host", host);
}

fn install_runtime(arguments: &[Value]) -> JsResult {
    let hooks = (0..arguments[0].get_length()?).map(|index| arguments[0].get_item(index)).collect::<JsResult<_>>()?;
    _ = HOOKS.set(hooks);
    reference::register_class(arguments[1].clone());
    // SAFETY: the runtime exists.
    unsafe { JS_SetHostPromiseRejectionTracker(RUNTIME.get(), track_rejection, ptr::null_mut()) };
    Ok(Value::UNDEFINED)
}

fn invoke_syscall(operation: &Value, payload: &Value, arguments: &[Value]) -> JsResult {
    // The encoder can run getters, so it runs before the address of any buffer is taken.
    let mut encoder = None;
    if arguments.iter().any(|argument| argument.tag() == TAG_NULL) {
        let purpose = if operation.get_bits() == Syscall::Send as u32 { Purpose::Arguments } else { Purpose::Result };
        encoder.insert(Encoder::new(purpose)).write_value(payload, 0)?;
    }
    let (mut words, mut word_count, mut text) = ([0; MAX_SYSCALL_WORDS + 2], 0, None::<Text>);
    let mut push_words = |new_words: &[u64]| {
        words[word_count..][..new_words.len()].copy_from_slice(new_words);
        word_count += new_words.len();
    };
    for argument in arguments {
        match &encoder {
            _ if argument.is_number() || argument.is_bigint() => push_words(&[argument.to_word()?]),
            _ if argument.is_string() && text.is_none() => {
                push_words(&get_slice_words(text.insert(argument.to_text()?).bytes()))
            }
            _ if argument.is_undefined() => push_words(&[0]),
            Some(encoder) if argument.tag() == TAG_NULL => {
                push_words([get_slice_words(encoder.bytes()), get_slice_words(&encoder.handles)].as_flattened());
            }
            _ => match argument.get_bytes()? {
                Some(bytes) => push_words(&get_slice_words(bytes)),
                None => {
                    let handle = Reference::get_from(argument)?.handle.get();
                    push_words(&[handle.kind, handle.value]);
                }
            },
        }
    }
    Ok(match kernel::invoke_operation(operation.get_bits(), &words) {
        result @ 0.. => {
            encoder.iter().for_each(Encoder::clear_sent_replies);
            Value::from_word(result as u64)
        }
        code => Value::from_float(code as f64),
    })
}

fn describe_overload(_: &[Value]) -> JsResult {
    let cause = OverloadCause::from_code(kernel::invoke_syscall(Syscall::GetOverloadCause, &[]) as u32);
    Ok(Value::from_text(cause.map_or("overloaded".into(), |cause| format!("{cause}")).as_bytes()))
}

fn read_header(arguments: &[Value]) -> JsResult {
    let header = get_input().header;
    let fields = [header.kind.into(), header.sender_vat, header.time_us, header.own_vat, header.id_epoch.into()];
    Ok(Value::from_unsigned_bigint(fields[arguments[0].get_bits() as usize]))
}

fn read_arguments(arguments: &[Value]) -> JsResult {
    let input = get_input();
    match Decoder::new(input.payload, input.handles, false).read_arguments(Type(arguments[0].get_bits())) {
        Ok(values) => Ok(Value::from_items(values)),
        Err(mismatch) => kernel::abort_turn(&format!("start arguments: {}", mismatch.0)),
    }
}

fn read_result(arguments: &[Value]) -> JsResult {
    let input = get_input();
    let result = Decoder::new(input.payload, input.handles, true).read_payload(Type(arguments[0].get_bits()));
    result.map_err(|mismatch| throw_type_error(&mismatch.0))
}

fn read_section(arguments: &[Value]) -> JsResult {
    HAS_TURN_STATE.set(true);
    let section = script::read_section::<u8>(arguments[0].to_text()?.bytes());
    Ok(section.map_or(Value::UNDEFINED, |bytes| Value::from_text(&bytes[..bytes.len() - 1])))
}

fn split_handle(handle: Handle) -> Vec<Value> {
    [handle.kind, handle.value].map(Value::from_word).into()
}

fn read_handle(arguments: &[Value]) -> JsResult<Handle> {
    Ok(Handle { kind: arguments[0].to_word()?, value: arguments[1].to_word()? })
}

fn create_reference(arguments: &[Value]) -> JsResult {
    Ok(Reference::create_object(read_handle(arguments)?, Interface(arguments[2].get_bits())))
}

fn inspect_reference(arguments: &[Value]) -> JsResult {
    let reference = Reference::get_from(&arguments[0])?;
    let mut fields = split_handle(reference.handle.get());
    fields.push(Value::from_word(reference.interface.0.into()));
    Ok(Value::from_items(fields))
}

fn find_method(arguments: &[Value]) -> JsResult {
    let (reference, name) = (Reference::get_from(&arguments[0])?, arguments[1].to_text()?);
    let method = reference.interface.list_methods().find(|method| method.script_name.bytes() == name.bytes());
    Ok(method.map_or(Value::UNDEFINED, |method| {
        let [result_type, flags] = [method.value_type.0, method.option].map(|word| Value::from_word(word.into()));
        Value::from_items([Value::from_text(method.wire_name.bytes()), result_type, flags].into())
    }))
}

fn set_object(arguments: &[Value]) -> JsResult {
    let (id, target) = (arguments[0].to_word()?, arguments[1].clone());
    let interface = (!arguments[2].is_undefined()).then(|| Interface(arguments[2].get_bits()));
    let previous = match target.is_undefined() {
        true => OBJECTS.borrow_mut().remove(&id),
        false => OBJECTS.borrow_mut().insert(id, ExportedObject { target, interface }),
    };
    Ok(Value::from_bool(previous.is_some()))
}

fn get_object(arguments: &[Value]) -> JsResult {
    let id = arguments[0].to_word()?;
    let objects = OBJECTS.borrow();
    // A forwarder's target would outlast its revocation.
    Ok(objects
        .get(&id)
        .filter(|object| object.interface.is_some())
        .map_or(Value::UNDEFINED, |object| object.target.clone()))
}

fn collect_garbage(_: &[Value]) -> JsResult {
    // SAFETY: the runtime exists.
    unsafe { JS_RunGC(RUNTIME.get()) };
    Ok(Value::UNDEFINED)
}
