//! Measures one worker's storage cost per swap, and its read latencies, on a real directory.
//!
//! Usage: `cargo run --release -p kenvat-storage --example swap_load -- [SWAPS_PER_SECOND] [SECONDS]`

mod workload;

use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, ReplicaStorage};
use kenvat_protocol::state::{StateKey, StateReader};
use kenvat_protocol::status::Metrics;
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_storage::{DiskCompletion, DiskJob, DiskQueue, OsFileSystem, Storage, StorageOptions};
use rustix::time::{ClockId, clock_gettime};
use workload::{PAGE_TABLE, REFERENCE_TABLE, ShardWorkload, VAT_COUNT, VAT_TABLE};

/// The allocator of the `kenvat` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u32 = 24;
const LEDGER_SHARD: ShardId = ShardId(0);
const LEDGER_PAGE_COUNT: u64 = 1500;
const LOOP_PERIOD: Duration = Duration::from_millis(1);

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

struct Worker {
    storage: Storage,
    queues: [mpsc::Sender<DiskJob>; DiskQueue::ALL.len()],
    completions: mpsc::Receiver<(DiskQueue, Duration, DiskCompletion)>,
    /// The CPU time of each queue's thread.
    cpu_times: [Duration; DiskQueue::ALL.len()],
    start: Instant,
    next_tick: Duration,
}

impl Worker {
    fn new(storage: Storage) -> Self {
        let (completion_sender, completions) = mpsc::channel();
        let queues = DiskQueue::ALL.map(|queue| {
            let ((sender, jobs), completion_sender) = (mpsc::channel(), completion_sender.clone());
            std::thread::spawn(move || {
                for completion in jobs.into_iter().map(DiskJob::run) {
                    _ = completion_sender.send((queue, read_thread_cpu_time(), completion));
                }
            });
            sender
        });
        let (cpu_times, next_tick) = Default::default();
        Self { storage, queues, completions, cpu_times, start: Instant::now(), next_tick }
    }

    fn commit_batch(&mut self, shard: ShardId, data: Bytes) {
        let position = LogPosition { term: 1, index: self.storage.get_replica(shard).last.index + 1 };
        self.storage.append_entries(shard, &[LogEntry { position, kind: 0, data: data.clone() }]);
        self.storage.apply_entry(shard, position, data);
    }

    fn exchange_jobs(&mut self) {
        for (queue, cpu_time, completion) in self.completions.try_iter() {
            self.cpu_times[queue as usize] = cpu_time;
            self.storage.handle_completion(completion).expect("the disk works");
        }
        if self.start.elapsed() >= self.next_tick {
            self.next_tick += Duration::from_millis(100);
            self.storage.handle_tick(Timestamp::ZERO + self.start.elapsed());
        }
        while let Some(job) = self.storage.poll_job() {
            self.queues[job.queue() as usize].send(job).expect("the queue's thread runs");
        }
    }

    fn populate(&mut self) {
        for vat_index in 0..VAT_COUNT {
            (0..SHARD_COUNT).for_each(|shard| self.commit_batch(ShardId(shard), workload::create_vat_batch(vat_index)));
            if vat_index < LEDGER_PAGE_COUNT {
                self.commit_batch(LEDGER_SHARD, workload::create_page_batch(0, vat_index));
            }
            self.exchange_jobs();
            std::thread::sleep(LOOP_PERIOD);
        }
    }

    fn run_swaps(&mut self, swaps_per_second: u32, duration: Duration) {
        let mut shards: Vec<_> = (0..SHARD_COUNT.into()).map(ShardWorkload::new).collect();
        let (start, start_cpu_times) = (Instant::now(), self.cpu_times);
        let (mut swap_count, mut batch_bytes, mut worker_cpu_time) = (0, 0, Duration::ZERO);
        while start.elapsed() < duration {
            let due_count = (start.elapsed() * swaps_per_second).as_secs() as u32;
            let shard_ids = (swap_count..due_count).map(|index| ShardId(index % SHARD_COUNT));
            let batches: Vec<_> =
                shard_ids.map(|shard| (shard, shards[shard.0 as usize].create_swap_batch())).collect();
            swap_count = due_count;
            batch_bytes += batches.iter().map(|(_, batch)| batch.len()).sum::<usize>();
            let start_cpu_time = read_thread_cpu_time();
            batches.iter().for_each(|(shard, batch)| self.commit_batch(*shard, batch.clone()));
            self.exchange_jobs();
            worker_cpu_time += read_thread_cpu_time() - start_cpu_time;
            std::thread::sleep(LOOP_PERIOD);
        }
        let [log, other, flush] = [0, 1, 2].map(|index| (self.cpu_times[index] - start_cpu_times[index]) / swap_count);
        let background = other + flush;
        let worker = worker_cpu_time / swap_count;
        println!("{swap_count} swaps of {} bytes", batch_bytes / swap_count as usize);
        println!(
            "CPU per swap: {worker:?} worker + {log:?} log + {background:?} background = {:?}",
            worker + log + background
        );
    }

    fn time_vat_read(&mut self, shard: ShardId, vat_index: u64) -> Duration {
        let start = Instant::now();
        for table in [VAT_TABLE, PAGE_TABLE, REFERENCE_TABLE] {
            let range = StateKey::get_prefix_range(table, &workload::create_key(table, vat_index, 0).parts[..1]);
            let result = self.storage.state_reader(shard).scan_range(range, &mut |_, _| ControlFlow::Continue(()));
            result.expect("the state is readable");
        }
        start.elapsed()
    }

    fn measure_reads(&mut self) {
        let first_reads = (0..SHARD_COUNT).map(|shard| self.time_vat_read(ShardId(shard), VAT_COUNT - 1));
        print_distribution("first read of a replica", first_reads.collect());
        let cold_reads = (1000..VAT_COUNT).map(|index| self.time_vat_read(ShardId(index as u32 % SHARD_COUNT), index));
        print_distribution("cold vat", cold_reads.collect());
        println!("100 MB heap: {:?}", self.time_vat_read(LEDGER_SHARD, 0));
    }
}

fn print_distribution(name: &str, mut durations: Vec<Duration>) {
    durations.sort_unstable();
    let [median, p99] = [50, 99].map(|percentile| durations[durations.len() * percentile / 100]);
    println!("{name}: median {median:?}, p99 {p99:?}");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parse_argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse::<u32>());
    let (swaps_per_second, duration_s) = (parse_argument(1, 20_000)?, parse_argument(2, 60)?);
    let directory = tempfile::tempdir()?;
    let start = Instant::now();
    let storage = Storage::open(Arc::new(OsFileSystem::new(directory.path())?), StorageOptions::default())?;
    println!("first start: {:?}", start.elapsed());
    let mut worker = Worker::new(storage);
    worker.populate();
    worker.run_swaps(swaps_per_second, Duration::from_secs(duration_s.into()));
    worker.measure_reads();
    let mut metrics = Metrics::new();
    worker.storage.collect_metrics(&mut metrics);
    println!("{metrics:?}");
    Ok(())
}
