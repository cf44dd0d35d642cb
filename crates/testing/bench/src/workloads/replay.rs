//! Replays a trace. It is read twice: once to validate it before anything is created, and once to run it.
//!
//! Each trader belongs to one generator, which keeps its operations in order. One thread of each process reads the trace
//! and passes every line to the generators of its traders, so the two sides of a swap may be in different processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::division::assign_bins;
use super::trace::{TimedOperation, TraceReader, TraceSetup};
use crate::generator::Generator;
use crate::load::Arrival;
use crate::market::{Balances, Exchange, Market, Operation, OperationSource, Population, PurseName, run_market_load};
use crate::measure::Measurements;
use crate::options::LoadOptions;
use crate::run::Workload;

const CONCURRENT_INTRODUCTION_COUNT: usize = 2_048;
/// How many operations the reader may be ahead of a generator.
const QUEUED_OPERATION_COUNT: usize = 16_384;
/// Traders are assigned in at least this many groups for each generator, which evens out their load.
const GROUPS_PER_GENERATOR: usize = 4;

type OperationQueue = Receiver<Result<TimedOperation>>;
/// By generator.
type OperationQueues = BTreeMap<usize, OperationQueue>;

pub struct Replay {
    /// Is at the first timed line until the reading thread takes it.
    reader: Mutex<Option<TraceReader<File>>>,
    pub setup: Arc<TraceSetup>,
    /// Each payer, and the purse of another trader that it transfers to.
    payees: BTreeSet<(u32, PurseName)>,
    /// For each trader, the calls that the trace makes to it.
    call_counts: Vec<u64>,
    /// Is set by the first generator that knows where the traders are. Each thread takes its own queue.
    dispatch: OnceLock<(Arc<Exchange>, Mutex<OperationQueues>)>,
}

/// Lists the traders that `operation` calls.
fn list_called_traders(operation: &Operation) -> [Option<u32>; 2] {
    match operation {
        Operation::Swap(swap) => [Some(swap.sides[0].trader), swap.right_delay_us.map(|_| swap.sides[1].trader)],
        Operation::Transfer { source: PurseName { trader, .. }, .. } | Operation::Balance { trader, .. } => {
            [Some(*trader), None]
        }
    }
}

impl Replay {
    pub fn open(path: &Path) -> Result<Self> {
        Self::scan_file(path).with_context(|| format!("trace {}", path.display()))
    }

    fn scan_file(path: &Path) -> Result<Self> {
        let mut file = File::open(path)?;
        if file.rewind().is_err() {
            // A pipe can be read only once.
            let mut pipe = std::mem::replace(&mut file, tempfile::tempfile()?);
            std::io::copy(&mut pipe, &mut file)?;
            file.rewind()?;
        }
        let mut reader = TraceReader::new(&file);
        let setup = reader.read_setup()?;
        let (mut first_timed_line, mut payees) = (u64::MAX, BTreeSet::new());
        let mut call_counts = vec![0; setup.trader_count() as usize];
        while let Some(timed) = reader.read_operation(&setup)? {
            first_timed_line = first_timed_line.min(timed.line);
            list_called_traders(&timed.operation)
                .into_iter()
                .flatten()
                .for_each(|trader| call_counts[trader as usize] += 1);
            if let Operation::Transfer { source, destination, .. } = timed.operation
                && source != destination
                && setup.has_purse(destination)
            {
                payees.insert((source.trader, destination));
            }
        }
        file.rewind()?;
        let mut reader = TraceReader::new(file);
        reader.skip_to_line(first_timed_line)?;
        Ok(Self {
            reader: Mutex::new(Some(reader)),
            setup: setup.into(),
            payees,
            call_counts,
            dispatch: OnceLock::new(),
        })
    }

    /// Returns each trader's generator. Every session must hold all agents, so a shard's traders go to few generators.
    fn assign_traders(&self, market: &Market, generator: &Generator) -> Vec<usize> {
        let shard_count = market.traders.iter().map(|trader| trader.vat().shard().0 as usize).max().unwrap_or(1);
        let groups_per_shard = (GROUPS_PER_GENERATOR * generator.count).div_ceil(shard_count);
        let mut shard_sizes = vec![0; shard_count];
        let groups = Vec::from_iter(market.traders.iter().map(|trader| {
            let shard_index = trader.vat().shard().0 as usize - 1;
            shard_sizes[shard_index] += 1;
            shard_index * groups_per_shard + shard_sizes[shard_index] % groups_per_shard
        }));
        let mut weights = vec![0.0; shard_count * groups_per_shard];
        groups.iter().zip(&self.call_counts).for_each(|(&group, &count)| weights[group] += count as f64 + 1.0);
        let group_owners = assign_bins(&weights, vec![0.0; generator.count]);
        groups.into_iter().map(|group| group_owners[group]).collect()
    }

    /// Starts the thread that reads the timed lines for the generators `indexes`, and returns their queues.
    fn start_reader(&self, exchange: Arc<Exchange>, indexes: Range<usize>) -> OperationQueues {
        let (senders, queues): (Vec<SyncSender<_>>, Vec<_>) =
            indexes.clone().map(|_| sync_channel(QUEUED_OPERATION_COUNT)).unzip();
        let (reader, setup, first_index) = (self.reader.lock().take(), self.setup.clone(), indexes.start);
        std::thread::spawn(move || {
            let dispatch_lines = || {
                let mut reader = reader.context("the trace has been read")?;
                while let Some(timed) = reader.read_operation(&setup)? {
                    let [first, second] = list_called_traders(&timed.operation)
                        .map(|trader| trader.map(|trader| exchange.get_owner(trader)));
                    let owners = first.into_iter().chain(second.filter(|_| second != first));
                    for sender in owners.filter_map(|owner| senders.get(owner.checked_sub(first_index)?)) {
                        ensure!(sender.send(Ok(timed.clone())).is_ok(), "a generator has stopped");
                    }
                }
                Ok(())
            };
            if let Err(error) = dispatch_lines() {
                _ = senders[0].send(Err(error.context("the trace changed during the run")));
            }
        });
        indexes.zip(queues).collect()
    }
}

impl Workload for Replay {
    fn describe_deployment(&self) -> String {
        format!("replay of the set-up with hash {:016x}", self.setup.compute_hash())
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        None
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let setup = &*self.setup;
        let market = Market::deploy(generator, setup).await?;
        // This also waits until every generator has opened its purses.
        let call_counts = generator.gather_values("trace", self.call_counts.iter().sum::<u64>()).await?;
        ensure!(call_counts.iter().all(|&count| count == call_counts[0]), "the processes have different traces");
        let introduce = async |&(payer, purse): &(u32, PurseName)| market.introduce_purse(payer, purse).await;
        let payees = generator.select_share(self.payees.iter());
        generator.run_phase("payees introduced", payees, CONCURRENT_INTRODUCTION_COUNT, |_| 1, introduce).await?;
        let (exchange, queues) = self.dispatch.get_or_init(|| {
            let exchange = Arc::new(Exchange::new(self.assign_traders(&market, generator), generator.count));
            let first_index = generator.run.options.process_index * generator.run.thread_count;
            (
                exchange.clone(),
                Mutex::new(self.start_reader(exchange, first_index..first_index + generator.run.thread_count)),
            )
        });
        let traders =
            Vec::from_iter((0..setup.trader_count()).filter(|&trader| exchange.get_owner(trader) == generator.index));
        let agents = Vec::from_iter(0..setup.agent_count());
        let share = market.claim_share(generator, setup, &traders, &agents, Some(exchange.clone())).await?;
        let queue = queues.lock().remove(&generator.index).context("the generator has no queue")?;
        run_market_load(generator, &market, share, TraceSource { queue, next_operation: None }).await
    }
}

struct TraceSource {
    queue: OperationQueue,
    next_operation: Option<Result<TimedOperation>>,
}

impl OperationSource for TraceSource {
    fn peek_arrival(&mut self, now_us: u64) -> Arrival {
        let operation = match self.next_operation.take().map_or_else(|| self.queue.try_recv(), Ok) {
            Ok(operation) => self.next_operation.insert(operation),
            // The reader is waiting for another generator, or is behind.
            Err(TryRecvError::Empty) => return Arrival::At(now_us + 1),
            Err(TryRecvError::Disconnected) => return Arrival::Never,
        };
        Arrival::At(operation.as_ref().map_or(now_us, |timed| timed.at_us))
    }

    fn take_operation(&mut self, _balances: &Balances) -> Result<(u64, Operation)> {
        let timed = self.next_operation.take().context("the trace has ended")??;
        Ok((timed.line, timed.operation))
    }
}
