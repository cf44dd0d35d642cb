//! Hints to the operating system's scheduler, which keep the threads of a commit from waiting for a core.

use std::time::Duration;
use std::{fs, io};

use rand::seq::IteratorRandom;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A smaller machine has few disk interrupts, and no core to spare.
const MIN_CORE_COUNT: u32 = 8;
/// The shortest time slice that Linux accepts.
const MIN_TIME_SLICE_NS: u64 = 100_000;
/// A longer wake-up has waited for another thread on its core.
const MAX_WAKEUP_DELAY: Duration = Duration::from_micros(400);
/// What such a wake-up adds to the contention score. Any other subtracts 1, so a quarter of them may be late.
const LATE_WAKEUP_SCORE: u32 = 3;
/// At this score, a thread moves to a random core.
const MAX_CONTENTION_SCORE: u32 = 4 * LATE_WAKEUP_SCORE;
/// The least number of waits from one move to the next. A move is expensive, and on a busy machine every core is contended.
const MOVE_INTERVAL_WAIT_COUNT: u32 = 50;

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

/// Makes a thread wake on the core on which it last ran, unless it is often late there.
///
/// In a virtual machine, the scheduler often puts threads that wake together on one core, although others are idle.
/// A running thread is never pinned, so load balancing still moves it. See `journal/round-overhead.md`.
#[derive(Default)]
pub(crate) struct CorePinning {
    contention_score: u32,
    /// The waits since the last move.
    wait_count: u32,
}

impl CorePinning {
    pub fn record_wakeup_delay(&mut self, delay: Duration) {
        self.contention_score = if delay > MAX_WAKEUP_DELAY {
            MAX_CONTENTION_SCORE.min(self.contention_score + LATE_WAKEUP_SCORE)
        } else {
            self.contention_score.saturating_sub(1)
        };
    }

    /// Calls `wait` while the calling thread's affinity is a single core. If that is refused, only speed suffers.
    pub fn wait_on_core<T>(&mut self, wait: impl FnOnce() -> T) -> T {
        let read_process_cores = || sched_getaffinity(Some(getpid()));
        let (Ok(thread_cores), Ok(process_cores)) = (sched_getaffinity(None), read_process_cores()) else {
            return wait();
        };
        let mut pinned_cores = CpuSet::new();
        pinned_cores.set(self.choose_core(&thread_cores, sched_getcpu()));
        _ = sched_setaffinity(None, &pinned_cores);
        let result = wait();
        // An affinity that the operator has set meanwhile takes precedence.
        if sched_getaffinity(None) == Ok(pinned_cores) {
            let changed_cores = read_process_cores().ok().filter(|cores| *cores != process_cores);
            _ = sched_setaffinity(None, &changed_cores.unwrap_or(thread_cores));
        }
        result
    }

    fn choose_core(&mut self, allowed_cores: &CpuSet, current_index: usize) -> usize {
        self.wait_count = self.wait_count.saturating_add(1);
        if self.contention_score < MAX_CONTENTION_SCORE || self.wait_count < MOVE_INTERVAL_WAIT_COUNT {
            return current_index;
        }
        *self = Self::default();
        let other_indexes = (0..CpuSet::MAX_CPU).filter(|&index| index != current_index && allowed_cores.is_set(index));
        other_indexes.choose(&mut rand::rng()).unwrap_or(current_index)
    }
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
    fn thread_is_pinned_only_while_it_waits() {
        let expected_cores = sched_getaffinity(None).unwrap();
        let pinned_cores = CorePinning::default().wait_on_core(|| sched_getaffinity(None).unwrap());
        assert_eq!(pinned_cores.count(), 1);
        assert_eq!(sched_getaffinity(None).unwrap(), expected_cores);
    }

    #[test]
    fn thread_moves_to_another_allowed_core_only_if_it_is_often_late() {
        let mut allowed_cores = CpuSet::new();
        [2, 5].into_iter().for_each(|index| allowed_cores.set(index));
        for (late_period, expected_move_count) in [(1, 4), (2, 3), (4, 0)] {
            let mut pinning = CorePinning::default();
            let core_indexes = (0..200).map(|index| {
                pinning.record_wakeup_delay(Duration::from_millis((index % late_period == 0).into()));
                pinning.choose_core(&allowed_cores, 2)
            });
            let moves = Vec::from_iter(core_indexes.filter(|&index| index != 2));
            assert_eq!(moves, vec![5; expected_move_count], "late_period {late_period}");
        }
    }

    #[test]
    fn finds_a_core_only_if_it_has_most_disk_completions() {
        for (counts, expected_index) in [("3 900 0", Some(1)), ("300 310 290", None), ("0 0 0", None)] {
            let softirqs = format!("    CPU0 CPU1 CPU2\n  NET_RX: 9000 1 1\n   BLOCK: {counts}\n");
            assert_eq!(find_disk_interrupt_core(&softirqs), expected_index);
        }
        assert_eq!(find_disk_interrupt_core(""), None);
    }
}
