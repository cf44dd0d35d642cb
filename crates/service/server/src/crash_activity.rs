//! Remembers which contracts and modules this node's threads were running when its recent processes died.
//!
//! Each thread stores its [`Activity`] in a shared mapping of a file. That takes no system call, and the operating system
//! keeps it after any death of the process. Neither file is synced, so a power loss counts as no evidence or as old evidence.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use kenvat_kernel::vats::{Activity, CrashSuspects};
use kenvat_protocol::VatId;
use kenvat_protocol::codec::{decode_value, encode_value};
use memmap2::MmapRaw;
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

/// The vat and the fingerprint of one thread, in a cache line of their own.
type Slot = [AtomicU64; 8];

static SLOTS: OnceLock<&[Slot; SLOT_COUNT]> = OnceLock::new();

/// Is the [`kenvat_kernel::vats::ActivityRecorder`] of a node.
pub(crate) fn record_activity(Activity { vat, fingerprint }: Activity) {
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static SLOT_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % SLOT_COUNT;
    }
    if let Some(slots) = SLOTS.get() {
        let slot = &slots[SLOT_INDEX.with(|index| *index)];
        slot[0].store(vat.0, Relaxed);
        slot[1].store(fingerprint, Relaxed);
    }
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
        .and_then(|evidence| map_slots(data_directory).map(|()| evidence));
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
    // Written zeros take their disk space now, so that a later store cannot fail for the lack of it.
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

fn map_slots(data_directory: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(data_directory.join(ACTIVITY_FILE_NAME))?;
    let mapping = Box::leak(Box::new(MmapRaw::map_raw(&file)?));
    assert_eq!(mapping.len(), size_of::<[Slot; SLOT_COUNT]>());
    // SAFETY: the mapping is aligned to a page, has this size and is never unmapped. Any bytes are valid atomics, and the
    // lock of the data directory keeps other nodes from truncating the file.
    _ = SLOTS.set(unsafe { &*mapping.as_mut_ptr().cast() });
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_slots(directory: &Path, fingerprints: &[u64]) {
        let slots = fingerprints.iter().flat_map(|&fingerprint| [7, fingerprint, 0, 0, 0, 0, 0, 0]);
        fs::write(directory.join(ACTIVITY_FILE_NAME), Vec::from_iter(slots.flat_map(u64::to_ne_bytes))).unwrap();
    }

    fn collect_fingerprints(directory: &Path) -> Vec<u64> {
        let suspects = collect_evidence(directory, 0).unwrap().suspects;
        Vec::from_iter(suspects.activities.iter().map(|activity| activity.fingerprint))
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
