//! Hints to the operating system's scheduler, which keep the threads of a commit from waiting for a core.

use std::{fs, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A smaller machine has few disk interrupts, and no core to spare.
const MIN_CORE_COUNT: u32 = 8;
/// The shortest time slice that Linux accepts.
const MIN_TIME_SLICE_NS: u64 = 100_000;

/// Lets the calling thread preempt others when it wakes, without a larger share of the CPU or any privilege. Otherwise
/// it may wait for a timer tick. Linux ignores the request before version 6.12. See `journal/commit-latency.md`.
pub(crate) fn request_short_time_slice() -> io::Result<()> {
    update_attributes(|attributes| attributes.sched_runtime = MIN_TIME_SLICE_NS)
}

/// Gives the calling thread almost only the time that no other wants. Unlike with a nice value, its core counts as idle, so
/// a thread that wakes takes that core instead of waiting behind a worker. See `journal/hostile-neighbors.md`.
pub(crate) fn request_idle_policy() -> io::Result<()> {
    update_attributes(|attributes| attributes.sched_policy = libc::SCHED_IDLE.cast_unsigned())
}

#[allow(unsafe_code)]
fn update_attributes(update: impl FnOnce(&mut libc::sched_attr)) -> io::Result<()> {
    let size_bytes = size_of::<libc::sched_attr>();
    // SAFETY: `sched_attr` holds only integers, and each call accesses at most `size_bytes` of it.
    let is_accepted = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_bytes, 0) == 0 && {
            update(&mut attributes);
            libc::syscall(libc::SYS_sched_setattr, 0, &raw mut attributes, 0) == 0
        }
    };
    if is_accepted { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Removes the core with most of the disk completions, if there is one, from the calling thread's affinity.
///
/// Under load the interrupts of a single-queue disk take half of that core. A busy thread that runs there falls behind,
/// and so does every request that passes through it. See `journal/one-host-speed.md`.
pub fn avoid_disk_interrupt_core() -> io::Result<()> {
    let mut cores = sched_getaffinity(None)?;
    if cores.count() >= MIN_CORE_COUNT
        && let Some(core_index) = find_disk_interrupt_core(&fs::read_to_string("/proc/softirqs")?)
    {
        cores.unset(core_index);
        sched_setaffinity(None, &cores)?;
    }
    Ok(())
}

/// `softirqs` has one row for each kind of software interrupt, with a count for each core.
fn find_disk_interrupt_core(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map_while(|count| count.parse().ok()).collect();
    let total_count: u64 = counts.iter().sum();
    counts.iter().take(CpuSet::MAX_CPU).position(|&count| count > total_count / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_core_only_if_it_has_most_disk_completions() {
        for (counts, expected_index) in [("3 900 0", Some(1)), ("300 310 290", None), ("0 0 0", None)] {
            let softirqs = format!("    CPU0 CPU1 CPU2\n  NET_RX: 9000 1 1\n   BLOCK: {counts}\n");
            assert_eq!(find_disk_interrupt_core(&softirqs), expected_index);
        }
        assert_eq!(find_disk_interrupt_core(""), None);
    }
}
