//! A library for `LD_PRELOAD` that observes and delays a process's file operations. The tests build it with `rustc`.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::time::Duration;
use std::{env, fs, mem, thread};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const EPERM: c_int = 1;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

/// Blocks for good, after it has created the file `INTERPOSER_STALL_MARKER`.
fn stall_thread() {
    fs::write(env::var_os("INTERPOSER_STALL_MARKER").unwrap(), "").unwrap();
    thread::sleep(Duration::MAX);
}

/// Appends the path of `descriptor` to the file `INTERPOSER_SYNC_LOG`. Stalls if a file `stalled-syncs` is beside it.
#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(descriptor: c_int) -> c_int {
    if let Some(log_path) = env::var_os("INTERPOSER_SYNC_LOG") {
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
        if path.is_file() && path.with_file_name("stalled-syncs").exists() {
            stall_thread();
        }
        let line = format!("{}\n", path.display());
        fs::File::options().create(true).append(true).open(log_path).unwrap().write_all(line.as_bytes()).unwrap();
    }
    let next: extern "C" fn(c_int) -> c_int = unsafe { mem::transmute(dlsym(RTLD_NEXT, c"fsync".as_ptr())) };
    next(descriptor)
}

/// Stalls if `path` contains `stalled-mount`.
#[unsafe(no_mangle)]
unsafe extern "C" fn realpath(path: *const c_char, resolved_path: *mut c_char) -> *mut c_char {
    if unsafe { CStr::from_ptr(path) }.to_string_lossy().contains("stalled-mount") {
        stall_thread();
    }
    let next: extern "C" fn(*const c_char, *mut c_char) -> *mut c_char =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"realpath".as_ptr())) };
    next(path, resolved_path)
}

/// Behaves like a file system without hard links.
#[unsafe(no_mangle)]
unsafe extern "C" fn linkat(_: c_int, _: *const c_char, _: c_int, _: *const c_char, _: c_int) -> c_int {
    unsafe { *__errno_location() = EPERM };
    -1
}
