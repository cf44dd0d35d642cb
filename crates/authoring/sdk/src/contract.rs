//! The entry point of a contract.

use core::cell::{Cell, OnceCell};

use kenvat_abi::{InputKind, ROOT_OBJECT, Syscall};
use kenvat_interface::decode_payload;

use crate::call_id::{Route, decode_id};
use crate::id_epoch::{ExportedResult, FacetResult};
use crate::input::{self, Input};
use crate::local::VatLocal;
use crate::log::{abort_turn, install_panic_hook};
use crate::object::{call_exported_object, call_object};
use crate::reply::fail_call;
use crate::syscall::{get_address, invoke_syscall};
use crate::waiter;
use crate::{Call, DecodeOwned, Error, Object, Reply, Response, Result, Shared, Status, executor};

/// The root object of a vat, which its creator receives. [`crate::export_contract!`] makes it the module's entry point.
pub trait Contract: Object {
    /// The tuple of arguments with which the vat is spawned.
    type Arguments: DecodeOwned;

    /// Promises that a method which returns an error has changed nothing, so that the error keeps its status.
    ///
    /// Callers read a status such as `Overloaded` as "no effect" and may retry. A method that returns an error still
    /// commits its turn, so by default its status becomes `Application`.
    const ERRORS_HAVE_NO_EFFECT: bool = false;

    /// Runs in the vat's first turn. If it fails, no vat is created.
    fn start(arguments: Self::Arguments) -> Result<Self>;

    /// Handles a timer that [`crate::set_timer`] set.
    fn handle_timer(&mut self, _timer_id: u64) {}

    /// Calls [`Self::handle_timer`]. A contract that needs its [`Shared`] state in a timer's turn can replace it.
    #[doc(hidden)]
    #[inline(always)]
    fn dispatch_timer(this: &Shared<Self>, timer_id: u64) {
        this.borrow_mut().handle_timer(timer_id);
    }

    /// Handles the reply to a call that [`crate::Request::send_with_id`] sent.
    fn handle_reply(&mut self, _call_id: u64, _response: Response<'_>) {}

    /// Handles the reply to a call that [`crate::Request::relay`] sent. [`Reply::cast`] restores the type of `reply`. If
    /// this turn fails, the caller gets that failure.
    fn handle_relayed_reply(&mut self, _response: Response<'_>, _reply: Reply) {}

    /// Serves a call of any object other than the root. The default serves the [`crate::Exported`] objects.
    ///
    /// A contract with millions of objects can replace it, and derive each object from its id with no memory per
    /// object. It then creates references with [`crate::Reference::from_own_object`], and returns a [`Result`] here.
    /// Such ids can recur after lost turns, so a forced salvage suspends the contract.
    #[inline]
    fn dispatch_facet(_this: &Shared<Self>, object_id: u64, call: &mut Call<'_>) -> impl FacetResult + use<Self> {
        ExportedResult(call_exported_object(object_id, call))
    }
}

/// Exports the function through which the kernel runs the turns of a [`Contract`].
///
/// - `export_contract!(Type)` uses the type's own implementation of [`Contract`].
/// - `export_contract!(Type: Default)` starts with no arguments, from `Type::default()`.
/// - `export_contract!(Type: Upgrade)` and `export_contract!(Type: Default + Upgrade)` add [`crate::Upgrade`].
#[macro_export]
macro_rules! export_contract {
    (@entry $type:ty, $upgrade_function:ident) => {
        #[allow(unsafe_code)]
        const _: () = {
            #[cfg_attr(target_arch = "wasm32", unsafe(no_mangle))]
            #[allow(dead_code)]
            extern "C" fn kenvat_turn(input_length: usize) {
                static ROOT: $crate::__private::Root<$type> = $crate::__private::Root::new(::core::cell::OnceCell::new());
                // SAFETY: this is the exported turn function, which no other code can name.
                unsafe { $crate::__private::run_turn(&ROOT, input_length, $crate::__private::$upgrade_function) }
            }

            #[cfg(target_arch = "wasm32")]
            #[unsafe(link_section = "kenvat.id_epoch")]
            #[allow(dead_code)]
            static ID_EPOCH_MARKER: [u8; 1] =
                [$crate::__private::has_only_exported_objects(<$type as $crate::Contract>::dispatch_facet) as u8];
        };
    };
    ($type:ty: Default $(+ $option:ident)?) => {
        impl $crate::Contract for $type {
            type Arguments = ();

            fn start((): ()) -> $crate::Result<Self> {
                ::core::result::Result::Ok(<Self as ::core::default::Default>::default())
            }
        }
        $crate::export_contract!($type $(: $option)?);
    };
    ($type:ty: Upgrade) => { $crate::export_contract!(@entry $type, run_upgrade_turn); };
    ($type:ty) => {
        $crate::export_contract!(@entry $type, refuse_upgrade);
        #[cfg(target_arch = "wasm32")]
        #[allow(unsafe_code, dead_code)]
        const _: () = {
            #[unsafe(link_section = "kenvat.no_upgrade")]
            static MARKER: [u8; 1] = [1];
        };
    };
}

/// Serves a call with one interface that `Self` implements, inside [`Contract::dispatch_facet`].
#[macro_export]
macro_rules! dispatch_interface {
    ($interface:path, $this:expr, $call:expr) => {
        <Self as $interface>::dispatch_method($this, $call)
            .and_then(|is_known_method| $call.require_method(is_known_method, &[<Self as $interface>::METHOD_NAMES]))
    };
}

/// Appends JSON Lines to the module's `kenvat.interface` custom section, which takes no space in the heap.
#[doc(hidden)]
#[macro_export]
macro_rules! __emit_description {
    ($text:expr) => {
        #[cfg(target_arch = "wasm32")]
        #[allow(unsafe_code, dead_code)]
        const _: () = {
            const TEXT: $crate::ConstText = $text;
            #[unsafe(link_section = "kenvat.interface")]
            static DESCRIPTION: [u8; TEXT.count_bytes()] = TEXT.to_bytes();
        };
    };
}

pub type Root<T> = VatLocal<OnceCell<Shared<T>>>;

static ERRORS_HAVE_NO_EFFECT: VatLocal<Cell<bool>> = VatLocal::new(Cell::new(false));

/// See [`Contract::ERRORS_HAVE_NO_EFFECT`].
#[cold]
#[inline(never)]
pub fn convert_method_error(error: Error) -> Error {
    if ERRORS_HAVE_NO_EFFECT.get() { error } else { error.with_status(Status::Application) }
}

/// # Safety
///
/// `input_length` must be the argument of the exported turn function, which must be the only caller.
#[allow(unsafe_code)]
#[inline(always)]
pub unsafe fn run_turn<T: Contract>(
    root: &'static Root<T>,
    input_length: usize,
    run_upgrade: impl FnOnce(&'static Root<T>, Input<'_>),
) {
    let handle_input = |input: Input<'_>| match root.get() {
        Some(this) if input.header.kind == InputKind::Call as u32 => handle_call(this, input),
        _ => handle_other_input(root, input, run_upgrade),
    };
    // SAFETY: the requirement is that of this function.
    unsafe { input::read_input(input_length, handle_input) }
}

#[inline(always)]
fn handle_call<T: Contract>(this: &Shared<T>, input: Input<'_>) {
    let (object_id, mut call) = (input.header.id, Call::new(input));
    let result = match object_id {
        ROOT_OBJECT => call_object(this, &mut call),
        _ => T::dispatch_facet(this, object_id, &mut call).into_result(),
    };
    if let Err(error) = result {
        reject_call(&mut call, error);
    }
    executor::run_tasks();
}

/// Answers a call that has reached no method. Undoing its turn frees all that its input and its arguments have allocated.
#[cold]
#[inline(never)]
fn reject_call(call: &mut Call<'_>, error: Error) {
    if input::is_in_heap() && error.status() != Status::Application {
        // The kernel undoes the turn and answers the call, unless it has guaranteed that call.
        let text = error.message().as_bytes();
        invoke_syscall(Syscall::Reject, &[error.status() as u64, get_address(text), text.len() as u64]);
    }
    fail_call(&mut call.take_reply::<()>(), error);
}

#[inline(never)]
fn handle_other_input<T: Contract>(
    root: &'static Root<T>,
    input: Input<'_>,
    run_upgrade: impl FnOnce(&'static Root<T>, Input<'_>),
) {
    use InputKind as Kind;
    match (Kind::from_code(input.header.kind), decode_id(input.header.id), root.get()) {
        (Some(Kind::Start), ..) => start_contract(root, input),
        (Some(Kind::Export | Kind::Import), ..) => return run_upgrade(root, input),
        (Some(Kind::Reply | Kind::Timer | Kind::Cleanup), Route::Waiter(id), _) => waiter::deliver_input(id, input),
        (Some(Kind::Timer), Route::Explicit(id), Some(this)) => T::dispatch_timer(this, id),
        (Some(Kind::Reply), Route::Explicit(id), Some(this)) => {
            this.borrow_mut().handle_reply(id, Response::new(input))
        }
        (Some(Kind::Reply), Route::Relay(reply), Some(this)) => {
            this.borrow_mut().handle_relayed_reply(Response::new(input), Reply::new(reply));
        }
        (Some(Kind::Cleanup), Route::Relay(reply), _) => drop(Reply::<()>::new(reply)),
        _ => {}
    }
    executor::run_tasks();
}

#[inline(never)]
fn start_contract<T: Contract>(root: &Root<T>, input: Input<'_>) {
    install_panic_hook();
    crate::id_epoch::ID_EPOCH.set(input.header.id_epoch);
    let arguments = decode_payload(input.payload, input.handles).map_err(|error| error.add_context("start arguments"));
    set_root(root, arguments.and_then(T::start));
}

/// Installs the root object, or fails the turn with the error.
pub(crate) fn set_root<T: Contract>(root: &Root<T>, result: Result<T>) {
    ERRORS_HAVE_NO_EFFECT.set(T::ERRORS_HAVE_NO_EFFECT);
    match result {
        Ok(contract) => _ = root.set(Shared::new(contract.into())),
        Err(error) => abort_turn(format_args!("{error}")),
    }
}
