//! Remembers which contracts and modules this node's threads were running when its recent processes died.
//!
//! Each thread stores its [`Activity`] in memory, which takes no system call and does not depend on the disk. A background
//! thread copies the slots to a file for the case of a kill, and so does the handler of a fatal signal. Neither file is synced,
//! so a power loss counts as no evidence or as old evidence.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{io, thread};

use kenvat_kernel::vats::{Activity, CrashSuspects};
use kenvat_protocol::VatId;
use kenvat_protocol::codec::{decode_value, encode_value};
use tracing::warn;

const ACTIVITY_FILE_NAME: &str = "activity";
const HISTORY_FILE_NAME: &str = "crash-activities";
/// Covers three threads for each of the most workers that a node can have.
const SLOT_COUNT: usize = 1024;
/// An activity is a suspect once it was in progress at the last death and at this many of the kept ones in all.
const SUSPECT_DEATH_COUNT: usize = 3;
const KEPT_DEATH_COUNT: usize = 16;
/// A deadly input kills its successive leaders within minutes, so deaths before a longer run are unrelated to it.
const MAX_RUN_DURATION: Duration = Duration::from_secs(3600);
/// Work that exhausts a node's memory takes many times as long.
const SAVE_INTERVAL: Duration = Duration::from_millis(10);
const FATAL_SIGNALS: [c_int; 5] = [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV];
/// After this time, `SIGALRM` ends a process whose handler of a fatal signal waits for a stalled disk.
const FATAL_SAVE_TIMEOUT_S: u32 = 1;

/// The vat, the fingerprint and the change count of one thread, in a cache line of their own.
#[repr(C, align(64))]
struct Slot([AtomicU64; 8]);

type SignalHandler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

static SLOTS: [Slot; SLOT_COUNT] = [const { Slot([const { AtomicU64::new(0) }; 8]) }; SLOT_COUNT];
static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
static ACTIVITY_FILE: OnceLock<File> = OnceLock::new();
/// In the order of [`FATAL_SIGNALS`]. The standard library's handler reports a stack overflow.
static PREVIOUS_HANDLERS: [OnceLock<SignalHandler>; FATAL_SIGNALS.len()] = [const { OnceLock::new() }; _];

/// Is the [`kenvat_kernel::vats::ActivityRecorder`] of a node.
pub(crate) fn record_activity(Activity { vat, fingerprint }: Activity) {
    thread_local! {
        static SLOT_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % SLOT_COUNT;
    }
    let Slot(words) = &SLOTS[SLOT_INDEX.with(|index| *index)];
    words[0].store(vat.0, Relaxed);
    words[1].store(fingerprint, Relaxed);
    words[2].store(words[2].load(Relaxed) + 1, Release);
}

/// What the previous processes have left.
#[derive(Default)]
pub(crate) struct CrashEvidence {
    pub suspects: CrashSuspects,
    /// Everything that one of the kept deaths has interrupted.
    pub interrupted_activities: Vec<Activity>,
}

/// Returns the evidence of the previous processes, and starts to record. The caller holds the lock of `data_directory`.
pub(crate) fn start_recording(data_directory: &Path, unix_time_us: u64) -> CrashEvidence {
    let result = collect_evidence(data_directory, unix_time_us)
        .and_then(|evidence| start_saving_slots(data_directory).map(|()| evidence));
    let evidence = result.unwrap_or_else(|error| {
        warn!(%error, "cannot record what the threads run, so a contract that crashes this node is not suspended");
        CrashEvidence::default()
    });
    for Activity { vat, fingerprint } in &evidence.suspects.activities {
        warn!(%vat, fingerprint = format!("{fingerprint:016x}"), "this node died repeatedly in one vat, or with vat 0 in the module whose hash starts with the fingerprint");
    }
    evidence
}

/// Makes the exit of this process count as no death, although a job may still be running.
pub(crate) fn stop_recording(data_directory: &Path) {
    if let Err(error) = fs::remove_file(data_directory.join(ACTIVITY_FILE_NAME)) {
        warn!(%error, "cannot remove the activity file, so the next start can take this exit for a crash");
    }
}

/// Adds the last process to the history, and clears its slots.
fn collect_evidence(data_directory: &Path, unix_time_us: u64) -> io::Result<CrashEvidence> {
    let (activity_path, history_path) =
        (data_directory.join(ACTIVITY_FILE_NAME), data_directory.join(HISTORY_FILE_NAME));
    let slots = fs::read(&activity_path).unwrap_or_default();
    let decode_slot = |slot: &[u8; size_of::<Slot>()]| {
        let [vat, fingerprint] = [0, 1].map(|index| u64::from_ne_bytes(slot.as_chunks().0[index]));
        Some(Activity { vat: VatId(vat), fingerprint }).filter(|&activity| activity != Activity::default())
    };
    let mut activities = Vec::from_iter(slots.as_chunks().0.iter().filter_map(decode_slot));
    // Written zeros take their disk space now, so that most file systems need none for a later write.
    fs::write(&activity_path, vec![0; size_of::<[Slot; SLOT_COUNT]>()])?;

    let mut deaths: Vec<Vec<Activity>> = decode_value(&fs::read(&history_path).unwrap_or_default()).unwrap_or_default();
    let last_start = fs::metadata(&history_path).and_then(|metadata| metadata.modified());
    if last_start.is_ok_and(|time| time.elapsed().is_ok_and(|duration| duration > MAX_RUN_DURATION)) {
        deaths.clear();
    }
    deaths.insert(0, activities.clone());
    deaths.truncate(KEPT_DEATH_COUNT);
    fs::write(history_path, encode_value(&deaths))?;
    activities.retain(|activity| deaths.iter().filter(|death| death.contains(activity)).count() >= SUSPECT_DEATH_COUNT);
    Ok(CrashEvidence {
        suspects: CrashSuspects::new(activities, unix_time_us),
        interrupted_activities: deaths.concat(),
    })
}

/// Must precede Wasmtime's first engine, whose signal handler then passes on only the faults that are no traps of a contract.
fn start_saving_slots(data_directory: &Path) -> io::Result<()> {
    if ACTIVITY_FILE.set(File::options().write(true).open(data_directory.join(ACTIVITY_FILE_NAME))?).is_err() {
        return Ok(());
    }
    thread::Builder::new().name("activity".to_owned()).spawn(save_changed_slots)?;
    for (signal, previous_handler) in FATAL_SIGNALS.into_iter().zip(&PREVIOUS_HANDLERS) {
        // SAFETY: zeros are a valid action, the handler is async-signal-safe, and with `SA_SIGINFO` each handler is a
        // `SignalHandler`.
        unsafe {
            let [mut action, mut previous_action]: [libc::sigaction; 2] = std::mem::zeroed();
            action.sa_sigaction = handle_fatal_signal as SignalHandler as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            if libc::sigaction(signal, &raw const action, &raw mut previous_action) != 0 {
                return Err(io::Error::last_os_error());
            }
            let address = previous_action.sa_sigaction;
            if previous_action.sa_flags & libc::SA_SIGINFO != 0 && ![libc::SIG_DFL, libc::SIG_IGN].contains(&address) {
                _ = previous_handler.set(std::mem::transmute::<usize, SignalHandler>(address));
            }
        }
    }
    Ok(())
}

fn get_used_slots() -> &'static [Slot] {
    &SLOTS[..THREAD_COUNT.load(Relaxed).min(SLOT_COUNT)]
}

/// Returns whether the file has been written. It is async-signal-safe, and concurrent calls both write current values.
fn save_slots() -> bool {
    let (slots, Some(file)) = (get_used_slots(), ACTIVITY_FILE.get()) else { return false };
    // SAFETY: the buffer is static and has this size.
    let written_bytes = unsafe { libc::pwrite(file.as_raw_fd(), slots.as_ptr().cast(), size_of_val(slots), 0) };
    written_bytes == size_of_val(slots) as isize
}

fn save_changed_slots() {
    let mut saved_change_count = 0;
    loop {
        thread::sleep(SAVE_INTERVAL);
        let change_count: u64 = get_used_slots().iter().map(|Slot(words)| words[2].load(Acquire)).sum();
        if change_count != saved_change_count && save_slots() {
            saved_change_count = change_count;
        }
    }
}

extern "C" fn handle_fatal_signal(signal: c_int, information: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: these functions are async-signal-safe, and take no pointer.
    unsafe {
        libc::alarm(FATAL_SAVE_TIMEOUT_S);
        save_slots();
        libc::alarm(0);
        // The previous handler may abort, and the alternate stack may lack the space for a second signal.
        libc::signal(libc::SIGABRT, libc::SIG_DFL);
        let index = FATAL_SIGNALS.iter().position(|&fatal_signal| fatal_signal == signal);
        if let Some(previous_handler) = index.and_then(|index| PREVIOUS_HANDLERS[index].get()) {
            previous_handler(signal, information, context);
        } else {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    fn write_slots(directory: &Path, fingerprints: &[u64]) {
        let slots = fingerprints.iter().flat_map(|&fingerprint| [7, fingerprint, 0, 0, 0, 0, 0, 0]);
        fs::write(directory.join(ACTIVITY_FILE_NAME), Vec::from_iter(slots.flat_map(u64::to_ne_bytes))).unwrap();
    }

    fn collect_fingerprints(directory: &Path) -> Vec<u64> {
        let suspects = collect_evidence(directory, 0).unwrap().suspects;
        Vec::from_iter(suspects.activities.iter().map(|activity| activity.fingerprint))
    }

    /// Dies of `signal` in an activity with fingerprint 1.
    fn crash_in_activity(directory: &Path, signal: c_int) {
        let no_core_dump = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
        rustix::process::setrlimit(rustix::process::Resource::Core, no_core_dump).unwrap();
        start_recording(directory, 0);
        // A store to a mapping of this file would now fail as it does without a free block.
        let file = File::create(directory.join(ACTIVITY_FILE_NAME)).unwrap();
        record_activity(Activity { vat: VatId(7), fingerprint: 1 });
        // SAFETY: each call ends the process.
        unsafe {
            match signal {
                libc::SIGSEGV => _ = libc::strlen(std::hint::black_box(std::ptr::dangling())).checked_sub(1).unwrap(),
                libc::SIGKILL => {
                    let attempts = (0..3000).take_while(|_| file.metadata().unwrap().len() == 0);
                    attempts.for_each(|_| thread::sleep(Duration::from_millis(10)));
                    libc::raise(signal);
                }
                _ => _ = libc::raise(signal),
            }
        }
    }

    #[test]
    fn activity_outlasts_each_kind_of_death_and_needs_no_disk_block() {
        const VARIABLE_NAME: &str = "KENVAT_TEST_CRASH_SIGNAL";
        if let Ok(signal) = std::env::var(VARIABLE_NAME) {
            return crash_in_activity(Path::new("."), signal.parse().unwrap());
        }
        for signal in [libc::SIGKILL, libc::SIGABRT, libc::SIGSEGV, libc::SIGILL] {
            let directory = tempfile::TempDir::new().unwrap();
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.args(["--exact", thread::current().name().unwrap()]).env(VARIABLE_NAME, signal.to_string());
            let output = command.current_dir(&directory).output().unwrap();
            assert_eq!(output.status.signal(), Some(signal), "{output:?}");
            let activities = collect_evidence(directory.path(), 0).unwrap().interrupted_activities;
            assert_eq!(activities, [Activity { vat: VatId(7), fingerprint: 1 }], "signal {signal}");
        }
    }

    #[test]
    fn suspects_only_the_same_activity_at_the_last_death_and_two_earlier_ones() {
        let directory = tempfile::TempDir::new().unwrap();
        let restart_after = |fingerprints: &[u64]| {
            write_slots(directory.path(), fingerprints);
            collect_fingerprints(directory.path())
        };
        for fingerprints in [&[1, 2][..], &[], &[3, 1], &[4]] {
            assert_eq!(restart_after(fingerprints), [0; 0]);
        }
        assert_eq!(restart_after(&[1, 2]), [1]);
        assert_eq!(restart_after(&[]), [0; 0]);
    }

    #[test]
    fn clean_exits_and_deaths_hours_apart_do_not_add_up() {
        for is_clean in [true, false] {
            let directory = tempfile::TempDir::new().unwrap();
            for _ in 0..SUSPECT_DEATH_COUNT {
                write_slots(directory.path(), &[1]);
                if is_clean {
                    stop_recording(directory.path());
                } else if let Ok(history) = File::open(directory.path().join(HISTORY_FILE_NAME)) {
                    history.set_modified(std::time::SystemTime::now() - 2 * MAX_RUN_DURATION).unwrap();
                }
                assert_eq!(collect_fingerprints(directory.path()), [0; 0]);
            }
        }
    }
}
