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
const SUSPICION_DURATION_US: u64 = 600_000_000;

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

/// Returns the suspects of the previous processes, and starts to record. The caller holds the lock of `data_directory`.
pub(crate) fn start_recording(data_directory: &Path, unix_time_us: u64) -> CrashSuspects {
    let result = collect_suspects(data_directory).and_then(|activities| map_slots(data_directory).map(|()| activities));
    let activities = result.unwrap_or_else(|error| {
        warn!(%error, "cannot record what the threads run, so a contract that crashes this node is not suspended");
        Vec::new()
    });
    for Activity { vat, fingerprint } in &activities {
        warn!(%vat, fingerprint = format!("{fingerprint:016x}"), "this node died repeatedly in one vat, or with vat 0 in the module whose hash starts with the fingerprint");
    }
    CrashSuspects {
        expiry_unix_time_us: if activities.is_empty() { 0 } else { unix_time_us + SUSPICION_DURATION_US },
        activities,
    }
}

/// Adds the last process to the history, and clears its slots.
fn collect_suspects(data_directory: &Path) -> io::Result<Vec<Activity>> {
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
    deaths.insert(0, activities.clone());
    deaths.truncate(KEPT_DEATH_COUNT);
    fs::write(history_path, encode_value(&deaths))?;
    activities.retain(|activity| deaths.iter().filter(|death| death.contains(activity)).count() >= SUSPECT_DEATH_COUNT);
    Ok(activities)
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

    #[test]
    fn suspects_only_the_same_activity_at_the_last_death_and_two_earlier_ones() {
        let directory = tempfile::TempDir::new().unwrap();
        let restart_after = |fingerprints: &[u64]| {
            let slots = fingerprints.iter().flat_map(|&fingerprint| [7, fingerprint, 0, 0, 0, 0, 0, 0]);
            fs::write(directory.path().join(ACTIVITY_FILE_NAME), Vec::from_iter(slots.flat_map(u64::to_ne_bytes)))
                .unwrap();
            Vec::from_iter(collect_suspects(directory.path()).unwrap().iter().map(|activity| activity.fingerprint))
        };
        for fingerprints in [&[1, 2][..], &[], &[3, 1], &[4]] {
            assert_eq!(restart_after(fingerprints), [0; 0]);
        }
        assert_eq!(restart_after(&[1, 2]), [1]);
        assert_eq!(restart_after(&[]), [0; 0]);
    }
}
