//! Binds QuickJS to the contract ABI. The whole JavaScript heap is in linear memory, so the kernel saves it.
//!
//! This module is as untrusted as any contract. It serves calls and converts values, and leaves all other inputs to
//! `../runtime`, which is part of its image. `docs/internals/script-engine.md` describes the design.
#![no_std]

extern crate alloc;

mod allocator;
mod call;
mod decoder;
mod encoder;
mod host;
mod image;
mod kernel;
mod quickjs;
mod reference;
mod schema;
mod script;
mod state;
mod tasks;
mod text;
mod value;

use core::ops::Deref;

use kenvat_abi::{Handle, InputKind};

use crate::host::{Hook, call_hook};
use crate::kernel::Input;
use crate::value::{JsResult, Value};

/// A `static` of a program that has one thread.
struct VatLocal<T>(T);

// SAFETY: the sandbox refuses Wasm threads.
unsafe impl<T> Sync for VatLocal<T> {}

impl<T> Deref for VatLocal<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    kernel::abort_turn("the script engine has failed")
}

fn handle_input(input: &Input<'_>) -> JsResult<()> {
    let kind = input.header.kind;
    if kind == InputKind::Call as u32 {
        return call::handle_call(input);
    }
    if kind == InputKind::Start as u32 || kind == InputKind::Import as u32 && input.header.id == 0 {
        script::initialize_vat();
    }
    if kind == InputKind::Continue as u32 {
        return tasks::continue_method();
    }
    let task = tasks::begin_task();
    let [kind, id, status] = [kind.into(), input.header.id, input.header.status.into()].map(Value::from_word);
    // The result is the promise of an `async` hook, or true if the input belongs to the task that it has woken.
    let result = call_hook(Hook::HandleInput, &[kind, id, status])?;
    if result.is_promise() {
        tasks::suspend_method(task, result, Handle::NONE, Value::UNDEFINED)?;
    } else if result.is_strictly_equal(&Value::from_bool(true)) {
        return tasks::run_woken_task();
    }
    tasks::run_jobs(task)
}

#[unsafe(no_mangle)]
extern "C" fn kenvat_turn(input_length: usize) {
    kernel::run_with_input(input_length, |input| {
        if handle_input(input).and_then(|()| host::finish_turn()).is_err() {
            host::fail_turn(Value::take_exception());
        }
    });
}
