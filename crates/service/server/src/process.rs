//! Clocks, limits and resource usage of this process.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{Clock, Timestamp};
use procfs::FromRead;
use procfs::process::StatM;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Faults;

pub(crate) fn read_monotonic_time() -> Timestamp {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    Timestamp::ZERO + ORIGIN.elapsed()
}

pub(crate) fn read_clock(faults: Option<&Faults>) -> Clock {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let unix_time_us = (unix_time.as_micros() as u64).saturating_add_signed(faults.map_or(0, Faults::clock_offset_us));
    Clock { now: read_monotonic_time(), unix_time_us }
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    read_cpu_time(ClockId::ThreadCPUTime)
}

fn read_cpu_time(clock: ClockId) -> Duration {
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

/// Returns the machine's memory in bytes, or the lowest limit of this process's cgroup and its ancestors. A container's
/// limit and systemd's `MemoryMax=` are such limits, with cgroup v1 or v2.
pub(crate) fn read_memory_limit() -> Result<usize, sysinfo::Error> {
    let (mut system, id) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, ProcessRefreshKind::nothing());
    let limits = [system.process(id).and_then(Process::cgroup_limits), system.cgroup_limits()];
    Ok(limits.into_iter().flatten().map(|limits| limits.total_memory).fold(system.total_memory(), u64::min) as usize)
}

pub(crate) fn get_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

pub(crate) fn collect_process_metrics(metrics: &mut Metrics) {
    let cpu_time = read_cpu_time(ClockId::ProcessCPUTime);
    metrics.add(Metric::ProcessCpuMicrosecondsTotal, cpu_time.as_micros() as u64);
    if let Ok(memory) = StatM::from_file("/proc/self/statm") {
        metrics.add(Metric::ProcessResidentBytes, memory.resident * procfs::page_size());
    }
}
