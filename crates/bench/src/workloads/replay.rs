//! Replays a trace. It is read twice: once to validate it before anything is created, and once to run it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Seek;
use std::path::Path;

use anyhow::{Context, Result};

use super::trace::{TimedOperation, TraceReader, TraceSetup};
use crate::generator::Generator;
use crate::load::Arrival;
use crate::market::{Balances, Market, Operation, OperationSource, Population, PurseName, run_market_load};
use crate::measure::Measurements;
use crate::options::LoadOptions;
use crate::run::Workload;

const CONCURRENT_INTRODUCTION_COUNT: usize = 2_048;

pub struct Replay {
    file: File,
    pub setup: TraceSetup,
    first_timed_line: u64,
    /// Each payer, and the purse of another trader that it transfers to.
    payees: BTreeSet<(u32, PurseName)>,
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
        while let Some(timed) = reader.read_operation(&setup)? {
            first_timed_line = first_timed_line.min(timed.line);
            if let Operation::Transfer { source, destination, .. } = timed.operation
                && source != destination
                && setup.has_purse(destination)
            {
                payees.insert((source.trader, destination));
            }
        }
        file.rewind()?;
        Ok(Self { file, setup, first_timed_line, payees })
    }
}

impl Workload for Replay {
    fn describe_deployment(&self) -> String {
        "replay".to_owned()
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        None
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let setup = &self.setup;
        let market = Market::deploy(generator, setup).await?;
        let introduce = async |&(payer, purse): &(u32, PurseName)| market.introduce_purse(payer, purse).await;
        generator
            .run_phase("payees introduced", self.payees.iter(), CONCURRENT_INTRODUCTION_COUNT, |_| 1, introduce)
            .await?;
        let (traders, agents) = (Vec::from_iter(0..setup.trader_count()), Vec::from_iter(0..setup.agent_count()));
        let share = market.claim_share(generator, setup, &traders, &agents).await?;
        let mut reader = TraceReader::new(&self.file);
        reader.skip_to_line(self.first_timed_line)?;
        let next_operation = reader.read_operation(setup)?;
        run_market_load(generator, &market, share, TraceSource { setup, reader, next_operation }).await
    }
}

struct TraceSource<'a> {
    setup: &'a TraceSetup,
    reader: TraceReader<&'a File>,
    next_operation: Option<TimedOperation>,
}

impl OperationSource for TraceSource<'_> {
    fn peek_arrival(&mut self, _now_us: u64) -> Arrival {
        self.next_operation.as_ref().map_or(Arrival::Never, |timed| Arrival::At(timed.at_us))
    }

    fn take_operation(&mut self, _balances: &Balances) -> Result<(u64, Operation)> {
        let following_operation = self.reader.read_operation(self.setup).context("the trace changed during the run")?;
        let timed = std::mem::replace(&mut self.next_operation, following_operation).context("the trace has ended")?;
        Ok((timed.line, timed.operation))
    }
}
