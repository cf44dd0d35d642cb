//! Makes the sockets of a killed node close at once, so that its peers need no timeout to start their elections.
//!
//! Linux frees a process's memory before it closes its files, which takes hundreds of milliseconds for a few GiB. A second
//! process that shares the address space keeps it alive, and frees it after the sockets have closed. See
//! `journal/recovery-latency.md`.

use std::ffi::{c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, RawFd};

use rustix::process::{Pid, WaitOptions, waitpid};

const STACK_BYTES: usize = 64 << 10;

/// What the two cloned processes read. It is never freed.
#[repr(C, align(16))]
struct Launch {
    stacks: [[u8; STACK_BYTES]; 2],
    /// The end of a pipe that closes together with the node's sockets.
    reader: RawFd,
}

/// Starts the holder, which sleeps until this process has ended. It is nobody's child, so nobody must wait for it.
#[allow(unsafe_code)]
pub fn start_memory_holder() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let launch = Box::into_raw(Box::new(Launch { stacks: [[0; STACK_BYTES]; 2], reader: reader.as_raw_fd() }));
    // SAFETY: `launch` is valid for good. This thread is suspended until `run_launcher` has returned.
    let launcher = unsafe { clone_process(run_launcher, launch, 0, libc::CLONE_VFORK) };
    let launcher = Pid::from_raw(launcher.max(0)).ok_or_else(io::Error::last_os_error)?;
    let status = rustix::io::retry_on_intr(|| waitpid(Some(launcher), WaitOptions::empty()))?;
    let _ = writer.into_raw_fd();
    match status.and_then(|(_, status)| status.exit_status()) {
        Some(0) => Ok(()),
        _ => Err(io::Error::other("the kernel refused `close_range` or `clone`")),
    }
}

/// Runs `function` in a process that shares this address space, and returns its id or -1.
///
/// # Safety
///
/// `launch` must stay valid, and nothing else may use its stack `stack_index`. `function` shares the thread-local storage of
/// the calling thread, so while that runs, it must not allocate, panic or set `errno`.
#[allow(unsafe_code)]
unsafe fn clone_process(
    function: extern "C" fn(*mut c_void) -> c_int,
    launch: *mut Launch,
    stack_index: usize,
    flags: c_int,
) -> c_int {
    // SAFETY: The stack's end is within `launch` and aligned, and the caller guarantees the rest.
    unsafe {
        let stack_end = launch.cast::<u8>().add((stack_index + 1) * STACK_BYTES);
        libc::clone(function, stack_end.cast(), libc::CLONE_VM | libc::SIGCHLD | flags, launch.cast())
    }
}

/// Leaves the holder no file but the pipe, and no signal handler that could run, and then orphans it.
#[allow(unsafe_code)]
extern "C" fn run_launcher(launch: *mut c_void) -> c_int {
    let launch = launch.cast::<Launch>();
    // SAFETY: These calls change only this process's own copies of the files and the signal mask, and the thread whose
    // `errno` they may set is suspended.
    let is_started = unsafe {
        let mut signals: libc::sigset_t = std::mem::zeroed();
        libc::sigfillset(&raw mut signals);
        libc::sigprocmask(libc::SIG_SETMASK, &raw const signals, std::ptr::null_mut());
        libc::prctl(libc::PR_SET_NAME, c"memory-holder".as_ptr());
        libc::setsid();
        libc::dup2((*launch).reader, 0) == 0
            && libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) == 0
            && clone_process(run_holder, launch, 1, 0) > 0
    };
    c_int::from(!is_started)
}

#[allow(unsafe_code)]
extern "C" fn run_holder(_: *mut c_void) -> c_int {
    // SAFETY: The launcher has made descriptor 0 the pipe, and nothing closes it.
    let reader = unsafe { BorrowedFd::borrow_raw(0) };
    // On Linux, `rustix` makes the system call itself, without `errno`.
    let _ = rustix::io::read(reader, &mut [0; 1]);
    0
}
