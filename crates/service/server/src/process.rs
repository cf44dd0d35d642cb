//! Clocks, limits and resource usage of this process.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use std::{io, thread};

use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{Clock, Timestamp};
use procfs::FromRead;
use procfs::process::StatM;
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
