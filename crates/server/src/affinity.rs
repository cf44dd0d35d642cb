//! Keeps workers off a core that handles the interrupts of a single-queue disk.
//!
//! Under load those interrupts take half of that core. A worker that runs there falls behind, and so does every request
//! that passes through it. See `journal/one-host-speed.md`.

use std::{fs, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A smaller machine has few disk interrupts, and no core to spare.
const MIN_CORE_COUNT: u32 = 8;

/// Removes the core with most of the disk completions, if there is one, from the calling thread's affinity.
pub(crate) fn avoid_disk_interrupt_core() -> io::Result<()> {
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
