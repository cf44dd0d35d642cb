//! Runs a range of simulator seeds.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use clap::Parser;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use kenvat_protocol::defect::Defect;
use kenvat_protocol::status::Metrics;
use kenvat_simulator::{Fault, Report, RunOptions, Simulator, find_fault};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEFECTS: [(&str, Defect); 12] = [
    ("skipped-sync", Defect::SkippedSync),
    ("skipped-sync-and-rejoin", Defect::SkippedSyncAndRejoinOfTwoEmptyDisks),
    ("output-before-commit", Defect::OutputBeforeCommit),
    ("dedup-disabled", Defect::DedupDisabled),
    ("vote-from-rolled-back-disk", Defect::VoteFromRolledBackDisk),
    ("dropped-payout", Defect::DroppedPayout),
    ("repeated-payout", Defect::RepeatedPayout),
    ("unsigned-cut", Defect::UnsignedCut),
    ("unordered-cuts", Defect::UnorderedCuts),
    ("immediate-balance", Defect::ImmediateBalance),
    ("fencing-disabled", Defect::FencingDisabled),
    ("rejoin-of-two-empty-disks", Defect::RejoinOfTwoEmptyDisks),
];

/// Simulates kenvat clusters under faults, and exits with status 1 if any seed violates a promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Runs this many nodes with default timeouts, instead of 3 to 6 with very small limits.
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(3..=4000))]
    nodes: Option<usize>,
    /// Divides the nodes among this many zones, and lets whole zones fail.
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(3..=100))]
    zones: Option<usize>,
    /// Injects a deliberate defect, which the checks should report.
    #[arg(long, value_parser = PossibleValuesParser::new(DEFECTS.map(|(name, _)| name)).map(find_defect))]
    defect: Option<Defect>,
    /// Injects this fault at the start of each load, such as "Zone(Isolation)".
    #[arg(long, value_parser = find_fault)]
    force: Option<Fault>,
    /// Archives the cluster in every run, instead of every fourth.
    #[arg(long)]
    archive: bool,
    /// Logs faults and the workers' events at this level (info, debug or trace), in simulated time.
    #[arg(long)]
    log: Option<tracing::Level>,
    /// Prints how often each fault, outcome and recovery path occurred.
    #[arg(long)]
    coverage: bool,
}

fn find_defect(name: String) -> Defect {
    DEFECTS.iter().find(|(known_name, _)| *known_name == name).expect("clap has checked the name").1
}

#[derive(Default)]
struct Summary {
    violation_count: u64,
    simulated_time: Duration,
    trace_hash: u64,
    coverage: Metrics,
}

impl Summary {
    fn add_report(&mut self, report: &Report) {
        self.violation_count += u64::from(report.violation.is_some());
        self.simulated_time += report.simulated_time;
        self.trace_hash ^= report.trace_hash;
        report.coverage.iter().for_each(|(name, &count)| self.coverage.add_by_name(name, count));
    }
}

fn run_seeds(arguments: &Arguments) -> Summary {
    let options = &RunOptions {
        node_count: arguments.nodes,
        zone_count: arguments.zones,
        defect: arguments.defect,
        forced_fault: arguments.force,
        has_archive: arguments.archive,
    };
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (next_index, progress) = (&AtomicU64::new(0), indicatif::ProgressBar::new(arguments.count));
    let mut summary = Summary::default();
    std::thread::scope(|scope| {
        let (sender, reports) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, thread_count.min(arguments.count as usize)) {
            scope.spawn(move || {
                let simulator = Simulator::default();
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for index in indexes.take_while(|&index| index < arguments.count) {
                    let seed = arguments.seed.wrapping_add(index);
                    _ = sender.send((seed, simulator.run_seed(seed, options)));
                }
            });
        }
        for (seed, report) in progress.wrap_iter(reports.into_iter()) {
            if let Some(violation) = &report.violation {
                progress.suspend(|| println!("seed {seed}: {violation}"));
            }
            summary.add_report(&report);
        }
    });
    summary
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log {
        let has_colors = std::io::stdout().is_terminal();
        tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).with_ansi(has_colors).init();
    }
    let start = Instant::now();
    let Summary { violation_count, simulated_time, trace_hash, coverage } = run_seeds(&arguments);
    if arguments.coverage {
        coverage.iter().for_each(|(name, count)| println!("{count:>16}  {name}"));
    }
    println!(
        "{} seeds, {violation_count} violations, {simulated_time:.0?} simulated in {:.1?}, trace hash {trace_hash:016x}",
        arguments.count,
        start.elapsed()
    );
    if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
