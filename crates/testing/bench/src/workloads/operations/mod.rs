//! Times the operations beside the swap, each on a small and on a large input, and checks their results.

mod large_ledger;
mod methods;
mod offers;
mod rights;
mod vats;

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use kenvat_client::objects::Home;
use kenvat_protocol::status::Metric;

use crate::generator::Generator;
use crate::measure::observer::Observer;
use crate::measure::report::compute_ratio;
use crate::measure::{Latencies, Measurements};
use crate::options::{LoadOptions, parse_count};
use crate::run::Workload;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Group {
    Ledger,
    Methods,
    Keys,
    Policy,
    Items,
    Messages,
    Creation,
    ColdVats,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Operations {
    /// The groups of operations to time
    #[arg(
        long,
        value_name = "GROUP,..",
        value_delimiter = ',',
        default_value = "ledger,methods,keys,policy,items,messages,creation,cold-vats"
    )]
    groups: Vec<Group>,
    /// Purses in the large ledger, items in the large purse, and retained idempotency keys
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = parse_count(20_000_000))]
    large_count: usize,
    /// Offers to keep open in one ledger and one escrow, each from a purse of its own
    #[arg(long, value_name = "N", default_value_t = 2_000_000, value_parser = parse_count(2_000_000))]
    open_offers: usize,
    /// A third of the open offers expires this long after the first was made
    #[arg(long, value_name = "S", default_value_t = 120)]
    expiry_s: u16,
    /// Suspend the agents until every open offer has been sent once, so that the escrow declines those beyond their queues
    #[arg(long)]
    suspend_agents: bool,
    /// Vats with distinct modules that are called after a restart of a local cluster
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = parse_count(100_000))]
    cold_vats: usize,
    /// The nodes' HTTP APIs, if they are not at their default ports
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    http_url: Vec<String>,
    /// For how long each operation is timed alone, and then again under concurrency
    #[arg(long, value_name = "MS", default_value_t = 1_000)]
    period_ms: u32,
}

impl Workload for Operations {
    fn describe_deployment(&self) -> String {
        "operations".to_owned()
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        None
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        generator.wait_for_start().await;
        let suite = Suite {
            options: self,
            generator,
            home: &generator.store.home,
            observer: Observer::new(generator.client.clone(), generator.run.admin_token).await?,
            issuer_count: Cell::new(0),
            measurements: RefCell::default(),
        };
        for group in &self.groups {
            match group {
                Group::Ledger => large_ledger::time_large_ledger(&suite).await?,
                Group::Methods => methods::time_methods(&suite).await?,
                Group::Keys => methods::time_keys(&suite).await?,
                Group::Policy => rights::time_policy(&suite).await?,
                Group::Items => rights::time_items(&suite).await?,
                Group::Messages => vats::time_messages(&suite).await?,
                Group::Creation => vats::time_creation(&suite).await?,
                Group::ColdVats => vats::time_cold_vats(&suite).await?,
            }
        }
        generator.wait_for_end(0).await;
        Ok(suite.measurements.into_inner())
    }
}

/// Runs as one account, through one session.
struct Suite<'a> {
    options: &'a Operations,
    generator: &'a Generator,
    home: &'a Home,
    observer: Observer,
    issuer_count: Cell<u32>,
    measurements: RefCell<Measurements>,
}

/// How hard an operation is driven for its throughput.
#[derive(Clone, Copy)]
struct Limits {
    concurrency: usize,
    /// Bounds the state that an operation leaves behind.
    max_count: u64,
}

impl Limits {
    const SMALL: Self = Self { concurrency: 1_024, max_count: u64::MAX };
    const LARGE: Self = Self { concurrency: 8, max_count: u64::MAX };
}

impl Suite<'_> {
    /// Records the latency of `operation` alone, and then its throughput and cost. Each call gets a new number from 0.
    async fn time_operation(
        &self,
        name: &str,
        limits: Limits,
        operation: impl AsyncFn(u64) -> Result<()>,
    ) -> Result<()> {
        let next_number = Cell::new(0);
        let period = Duration::from_millis(self.options.period_ms.into());
        let repeat_operation = async |max_number: u64| {
            let (start_time, mut latencies) = (Instant::now(), Latencies::default());
            while next_number.get() < max_number {
                let call_time = Instant::now();
                operation(next_number.replace(next_number.get() + 1))
                    .await
                    .with_context(|| format!("{name} failed"))?;
                latencies.record_latency(call_time.elapsed().as_micros() as u64, 1);
                if start_time.elapsed() >= period {
                    break;
                }
            }
            anyhow::Ok(latencies)
        };
        let latencies = repeat_operation(limits.max_count / 2).await?;
        self.take_costs().await;
        let (start_time, start_number) = (Instant::now(), next_number.get());
        try_join_all((0..limits.concurrency).map(|_| repeat_operation(limits.max_count))).await?;
        let count = (next_number.get() - start_number) as f64;
        let rate = compute_ratio(count, start_time.elapsed().as_secs_f64());
        let [cpu_us, fuel, log_bytes] = self.take_costs().await.map(|cost| compute_ratio(cost as f64, count));
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| latencies.get_quantile_ms(quantile));
        self.generator.run.progress.print_line(format!(
            "{name:<32} p50 {p50_ms:>7.1} ms  p99 {p99_ms:>7.1} ms {rate:>9.1}/s {cpu_us:>9.1} CPU µs {fuel:>10.0} fuel \
             {log_bytes:>8.0} log bytes"
        ));
        let figures = [p50_ms, p99_ms, rate, cpu_us, fuel, log_bytes];
        for (suffix, figure) in ["p50_ms", "p99_ms", "per_s", "cpu_us", "fuel", "log_bytes"].iter().zip(figures) {
            self.measurements.borrow_mut().set_figure(&format!("{name}_{suffix}"), figure);
        }
        Ok(())
    }

    /// Returns the CPU microseconds, the fuel and one replica's log bytes of the whole cluster since the last call.
    async fn take_costs(&self) -> [u64; 3] {
        self.observer.sample_workers(&[]).await;
        let counters = self.observer.take_usage().counters;
        let fuel = counters.get_value(Metric::FuelTotal) + counters.get_value(Metric::LedgerFuelTotal);
        [counters.get_value(Metric::ProcessCpuMicrosecondsTotal), fuel, counters.get_value(Metric::BatchBytesTotal)]
    }

    /// Kills every node of a local cluster, and starts them again.
    fn restart_nodes(&self) -> Result<()> {
        let cluster = self.generator.run.get_local_cluster()?;
        (0..cluster.node_count()).try_for_each(|node_index| cluster.kill_node(node_index))?;
        (0..cluster.node_count()).try_for_each(|node_index| cluster.restart_node(node_index))
    }

    /// Records the seconds that `future` takes.
    async fn time_once<T>(&self, name: &str, future: impl Future<Output = Result<T>>) -> Result<T> {
        let start_time = Instant::now();
        let result = future.await.with_context(|| format!("{name} failed"))?;
        let duration_s = start_time.elapsed().as_secs_f64();
        self.generator.run.progress.print_line(format!("{name:<32} {duration_s:.2} s"));
        self.measurements.borrow_mut().set_figure(&format!("{name}_s"), duration_s);
        Ok(result)
    }
}
