//! The loop that submits calls on schedule and collects their replies.

use std::iter::StepBy;
use std::ops::{Range, RangeFrom};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use kenvat_client::{ClientError, PendingReply, Reference, Reply};
use kenvat_interface::Encode;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::generator::Generator;
use crate::http_transport::{HttpReply, HttpTransport};
use crate::options::LoadOptions;

pub const SECOND_US: u64 = 1_000_000;
/// The least time between two rounds of submissions. It makes one frame carry many calls, and its delay counts as
/// latency.
const TICK_US: u64 = 1_000;
/// The tick of a closed loop with many calls in flight, whose latency is mostly queueing anyway.
const SATURATED_TICK_US: u64 = 4_000;
/// With this many calls in flight, replies are read once in each round instead of as they arrive.
const BUSY_CALL_COUNT: usize = 256;
const IN_FLIGHT_COUNT_PER_KERNEL_THREAD: usize = 768;
/// Keeps the queue of the hot mint, which has a fifth of the swaps, below what admission control refuses.
const MAX_DEFAULT_IN_FLIGHT_COUNT: usize = 65_536;
/// Bounds the memory of an open-loop generator whose cluster does not keep up. Latency still runs from the schedule.
const MAX_PENDING_CALL_COUNT: usize = 1_000_000;
/// Lets a generator that is behind its schedule read replies between rounds.
const MAX_CALLS_PER_TICK: usize = 4_096;

pub fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Counts microseconds from the start of the load, which includes the warm-up.
#[derive(Clone, Copy)]
pub struct RunClock {
    start_time: Instant,
    pub start_unix_us: u64,
    pub warmup_us: u64,
}

impl RunClock {
    pub fn new(start_unix_us: u64, warmup_us: u64) -> Self {
        let (now, unix_time_us) = (Instant::now(), get_unix_time_us());
        let offset = Duration::from_micros(start_unix_us.abs_diff(unix_time_us));
        Self {
            start_time: if start_unix_us < unix_time_us { now - offset } else { now + offset },
            start_unix_us,
            warmup_us,
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub fn get_delay(&self, time_us: u64) -> Duration {
        (self.start_time + Duration::from_micros(time_us)).saturating_duration_since(Instant::now())
    }

    /// Lets the connections send, blocks this thread, and then lets them receive. Waking the thread for each frame
    /// costs more than handling the frame.
    async fn block_until(&self, time_us: u64) {
        tokio::task::yield_now().await;
        std::thread::sleep(self.get_delay(time_us));
        // The first yield polls the sockets, and the second runs their tasks.
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
    }

    /// Sleeps the last moments on a thread, because tokio's timer is up to 2 ms late, which would count as latency.
    pub async fn sleep_until(&self, time_us: u64) {
        if let Some(coarse_delay) = self.get_delay(time_us).checked_sub(Duration::from_millis(3)) {
            tokio::time::sleep(coarse_delay).await;
        }
        let clock = *self;
        match self.get_delay(time_us) {
            Duration::ZERO => tokio::task::yield_now().await,
            _ => _ = tokio::task::spawn_blocking(move || std::thread::sleep(clock.get_delay(time_us))).await,
        }
    }
}

/// When a workload's next operation starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    At(u64),
    /// When an operation in flight has ended.
    Blocked,
    Never,
}

/// One generator's share of the arrivals of a generated workload.
pub struct ArrivalSchedule {
    end_us: u64,
    /// `None` in a closed loop.
    interval_us: Option<f64>,
    burst_period_us: Range<u64>,
    burst_interval_us: Option<f64>,
    next_time_us: f64,
    max_in_flight_count: usize,
    operation_numbers: StepBy<RangeFrom<u64>>,
    /// Draws the intervals of a Poisson process. Without it they are equal.
    pub poisson_random: Option<SmallRng>,
}

impl ArrivalSchedule {
    /// `share` is the generator's fraction of the load.
    pub fn new(options: &LoadOptions, generator: &Generator, share: f64) -> Self {
        let default_count =
            MAX_DEFAULT_IN_FLIGHT_COUNT.min(IN_FLIGHT_COUNT_PER_KERNEL_THREAD * generator.run.kernel_thread_count);
        let in_flight_count =
            options.in_flight.unwrap_or(if options.rate.is_some() { usize::MAX } else { default_count });
        let convert_rate = |rate: usize| SECOND_US as f64 / (rate as f64 * share);
        let interval_us = options.rate.map(convert_rate);
        Self {
            end_us: if share > 0.0 { (u64::from(options.warmup_s) + options.duration_s as u64) * SECOND_US } else { 0 },
            interval_us,
            burst_period_us: options.get_disturbed_period_us(),
            burst_interval_us: options.burst_rate.map(convert_rate),
            next_time_us: interval_us.unwrap_or_default() * generator.index as f64 / generator.count as f64,
            max_in_flight_count: (in_flight_count as f64 * share).ceil() as usize,
            operation_numbers: (generator.index as u64 + 1..).step_by(generator.count),
            poisson_random: None,
        }
    }

    pub fn peek_arrival(&mut self, now_us: u64, in_flight_count: usize) -> Arrival {
        let is_skipping = self.interval_us.is_some() && in_flight_count >= self.max_in_flight_count;
        while is_skipping && self.next_time_us.round() <= now_us as f64 {
            self.consume_arrival();
        }
        let time_us = if self.interval_us.is_some() { self.next_time_us.round() as u64 } else { now_us };
        if time_us >= self.end_us {
            Arrival::Never
        } else if self.interval_us.is_none() && in_flight_count >= self.max_in_flight_count {
            Arrival::Blocked
        } else {
            Arrival::At(time_us)
        }
    }

    /// Returns a number for the operation, from 1, that no other generator uses.
    pub fn consume_arrival(&mut self) -> u64 {
        let is_burst = self.burst_period_us.contains(&(self.next_time_us as u64));
        let mean_interval_us = self.burst_interval_us.filter(|_| is_burst).or(self.interval_us).unwrap_or_default();
        self.next_time_us += mean_interval_us * self.poisson_random.as_mut().map_or(1.0, |random| random.sample(Exp1));
        self.operation_numbers.next().unwrap_or_default()
    }
}

struct TaggedCall<T> {
    tag: T,
    reply: Either<PendingReply, HttpReply>,
}

impl<T: Copy + Unpin> Future for TaggedCall<T> {
    type Output = (T, Result<Reply, ClientError>);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.reply.poll_unpin(context).map(|result| (self.tag, result))
    }
}

/// The calls in flight.
pub struct Calls<T>(FuturesUnordered<TaggedCall<T>>);

impl<T> Calls<T> {
    pub fn submit_call(&mut self, tag: T, target: &Reference, method: &str, arguments: &impl Encode) -> Result<()> {
        self.submit_call_through(None, tag, target, method, arguments, false)
    }

    /// As [`Self::submit_call`], through the HTTP API if there is a `transport`.
    pub fn submit_call_through(
        &mut self,
        transport: Option<&HttpTransport>,
        tag: T,
        target: &Reference,
        method: &str,
        arguments: &impl Encode,
        is_urgent: bool,
    ) -> Result<()> {
        let arguments = target.session().encode_arguments(arguments)?;
        let reply = match transport {
            None if is_urgent => Either::Left(target.call_urgent(method, arguments)),
            None => Either::Left(target.call(method, arguments)),
            Some(transport) => Either::Right(transport.submit_call(target, method, &arguments, is_urgent)?),
        };
        self.0.push(TaggedCall { tag, reply });
        Ok(())
    }
}

/// A workload under way.
pub trait Load {
    /// Identifies a call when its reply arrives.
    type Tag: Copy + Unpin;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival;

    /// Submits what [`Self::peek_arrival`] has just announced for `scheduled_us`.
    fn submit_next(&mut self, scheduled_us: u64, now_us: u64, calls: &mut Calls<Self::Tag>) -> Result<()>;

    fn handle_reply(&mut self, tag: Self::Tag, result: Result<Reply, ClientError>, now_us: u64) -> Result<()>;
}

/// Runs `load` until it has no more arrivals and every call is answered. A call that is still unanswered
/// `drain_timeout_s` after the last submission is reported with an unknown outcome.
pub async fn drive_load<L: Load>(load: &mut L, clock: RunClock, drain_timeout_s: u32) -> Result<()> {
    let (mut calls, mut last_arrival_us) = (Calls(FuturesUnordered::new()), 0);
    loop {
        let now_us = clock.get_time_us();
        let arrival = submit_due_calls(load, now_us, &mut calls)?;
        let is_busy = calls.0.len() >= BUSY_CALL_COUNT;
        let wake_time_us = match arrival {
            Arrival::At(time_us) => time_us.max(now_us + TICK_US),
            Arrival::Blocked => now_us + if is_busy { SATURATED_TICK_US } else { TICK_US },
            Arrival::Never if calls.0.is_empty() => break,
            Arrival::Never if now_us >= last_arrival_us + u64::from(drain_timeout_s) * SECOND_US => break,
            // A reply can cause another arrival, such as the cancel of an unmatched offer.
            Arrival::Never => now_us + SATURATED_TICK_US,
        };
        if arrival != Arrival::Never {
            last_arrival_us = wake_time_us;
        }
        let is_batched = is_busy && (arrival == Arrival::Blocked || wake_time_us == now_us + TICK_US);
        tokio::select! {
            biased;
            Err(error) = collect_replies(load, clock, &mut calls) => return Err(error),
            () = clock.block_until(wake_time_us), if is_batched => {}
            () = clock.sleep_until(wake_time_us), if !is_batched => {}
        }
    }
    calls.0.into_iter().try_for_each(|call| {
        let error =
            ClientError::OutcomeUnknown { reason: format!("no reply within {drain_timeout_s} s of the last call") };
        load.handle_reply(call.tag, Err(error), clock.get_time_us())
    })
}

fn submit_due_calls<L: Load>(load: &mut L, now_us: u64, calls: &mut Calls<L::Tag>) -> Result<Arrival> {
    for _ in 0..MAX_CALLS_PER_TICK.min(MAX_PENDING_CALL_COUNT.saturating_sub(calls.0.len())) {
        match load.peek_arrival(now_us) {
            Arrival::At(time_us) if time_us <= now_us => load.submit_next(time_us, now_us, calls)?,
            arrival => return Ok(arrival),
        }
    }
    Ok(load.peek_arrival(now_us))
}

/// Returns when no call is in flight.
async fn collect_replies<L: Load>(load: &mut L, clock: RunClock, calls: &mut Calls<L::Tag>) -> Result<()> {
    // With tokio's cooperative budget, every ready reply would be polled again after each 128.
    while let Some((tag, result)) = tokio::task::unconstrained(calls.0.next()).await {
        load.handle_reply(tag, result, clock.get_time_us())?;
    }
    Ok(())
}
