//! Log lines and panic messages.

use alloc::string::String;
use core::fmt;

use kenvat_abi::Syscall;

use crate::Encoder;
use crate::syscall::{get_address, invoke_syscall};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogLevel {
    Error = 1,
    Warn = 2,
    Info = 3,
    Debug = 4,
}

/// Writes a line to the vat's log: `log!("sold seat {seat}")`, or with a [`LogLevel`], `log!(Warn, "sold out")`.
#[macro_export]
macro_rules! log {
    ($level:ident, $($format:tt)+) => { $crate::write_log($crate::LogLevel::$level, ::core::format_args!($($format)+)) };
    ($($format:tt)+) => { $crate::log!(Info, $($format)+) };
}

/// Collects text in the stack buffer of an encoder. Text beyond that buffer is discarded, so that reporting an
/// exhausted heap needs no allocation.
struct TextWriter<'a, 'b>(&'a mut Encoder<'b>);

impl fmt::Write for TextWriter<'_, '_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let length = text.floor_char_boundary(kenvat_abi::MAX_LOG_BYTES - self.0.bytes().len());
        self.0.write_encoded(text.as_bytes().get(..length).unwrap_or_default());
        if length == text.len() { Ok(()) } else { Err(fmt::Error) }
    }
}

/// Logs `text` at `level`, or aborts the turn with it if there is no level.
#[inline(never)]
fn emit_text(level: Option<LogLevel>, text: fmt::Arguments<'_>) {
    Encoder::run_with_capacity::<{ kenvat_abi::MAX_LOG_BYTES }, _>(|encoder| {
        // The only error is truncation.
        _ = fmt::write(&mut TextWriter(encoder), text);
        let (address, length) = (get_address(encoder.bytes()), encoder.bytes().len() as u64);
        match level {
            Some(level) => invoke_syscall(Syscall::Log, &[level as u64, address, length]),
            None => invoke_syscall(Syscall::Abort, &[address, length]),
        }
    });
}

/// Writes a line to the vat's log. See [`log!`].
pub fn write_log(level: LogLevel, text: fmt::Arguments<'_>) {
    emit_text(Some(level), text);
}

/// Fails the turn with `message`.
#[cold]
pub fn abort_turn(message: fmt::Arguments<'_>) -> ! {
    // The kernel never returns from `Abort`; the loop says so to the compiler.
    loop {
        emit_text(None, message);
    }
}

/// Converts the payload of an error reply, which a contract written without the SDK may fill with any bytes.
pub fn decode_message(payload: &[u8]) -> String {
    str::from_utf8(payload).unwrap_or("the error message is not valid UTF-8").into()
}

#[cfg(any(feature = "std", target_arch = "wasm32"))]
fn report_panic(location: Option<&core::panic::Location<'_>>, message: &dyn fmt::Display) -> ! {
    let (file, line) = location.map_or(("", 0), |location| (location.file(), u64::from(location.line())));
    abort_turn(format_args!("panicked at {file}:{line}: {message}"))
}

/// Makes a panic report its message and source line. The hook is saved with the heap.
pub fn install_panic_hook() {
    #[cfg(feature = "std")]
    std::panic::set_hook(alloc::boxed::Box::new(|info| {
        report_panic(info.location(), &info.payload_as_str().unwrap_or_default())
    }));
}

#[cfg(all(target_arch = "wasm32", not(feature = "std")))]
#[panic_handler]
fn handle_panic(info: &core::panic::PanicInfo<'_>) -> ! {
    report_panic(info.location(), &info.message())
}
