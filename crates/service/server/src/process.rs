//! Clocks, limits and resource usage of this process.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use kenvat_kernel::vats::ThreadTimer;
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{Clock, Timestamp};
use procfs::FromRead;
use procfs::process::{Stat, StatM};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::Faults;

/// Fencing compares this clock's rate with those of the peers. A time service changes the rate of `Instant` by up to a tenth.
pub(crate) fn read_monotonic_time() -> Timestamp {
    static ORIGIN: LazyLock<Duration> = LazyLock::new(|| read_system_clock(ClockId::MonotonicRaw));
    let origin = *ORIGIN;
    Timestamp::ZERO + read_system_clock(ClockId::MonotonicRaw).saturating_sub(origin)
}

pub(crate) fn read_clock(faults: Option<&Faults>) -> Clock {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let unix_time_us = (unix_time.as_micros() as u64).saturating_add_signed(faults.map_or(0, Faults::clock_offset_us));
    Clock { now: read_monotonic_time(), unix_time_us }
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    read_system_clock(ClockId::ThreadCPUTime)
}

/// The timer advances in clock ticks, normally of 10 ms. It stays at zero if `/proc` cannot be read.
pub(crate) fn start_thread_timer() -> ThreadTimer {
    let stat_path = fs::read_link("/proc/thread-self").map(|task| Path::new("/proc").join(task).join("stat")).ok();
    let initial_cpu_time = read_thread_cpu_time();
    let read_cpu_time = move || {
        let stat = stat_path.as_ref().and_then(|path| Stat::from_file(path).ok());
        let tick_count = stat.map_or(0, |stat| stat.utime + stat.stime);
        Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second()).saturating_sub(initial_cpu_time)
    };
    ThreadTimer { started_at: read_monotonic_time(), read_cpu_time: Box::new(read_cpu_time) }
}

fn read_system_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_file_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

pub(crate) fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn get_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

pub(crate) fn collect_process_metrics(metrics: &mut Metrics) {
    let cpu_time = read_system_clock(ClockId::ProcessCPUTime);
    metrics.add(Metric::ProcessCpuMicrosecondsTotal, cpu_time.as_micros() as u64);
    if let Ok(memory) = StatM::from_file("/proc/self/statm") {
        metrics.add(Metric::ProcessResidentBytes, memory.resident * procfs::page_size());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_timer_reports_the_cpu_time_of_its_own_thread_to_another() {
        let spin_until = |cpu_time| while read_thread_cpu_time() < cpu_time {};
        spin_until(Duration::from_millis(200));
        let timer = start_thread_timer();
        spin_until(read_thread_cpu_time() + Duration::from_millis(200));
        let cpu_time = thread::spawn(timer.read_cpu_time).join().unwrap();
        assert!((100..300).contains(&cpu_time.as_millis()), "cpu_time is {cpu_time:?}");
    }
}
