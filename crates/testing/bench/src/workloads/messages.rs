//! Numbered messages between many pairs of vats, which test exactly-once, in-order delivery directly.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kenvat_client::{ClientError, Reference, Reply};
use kenvat_protocol::ShardId;
use smallvec::smallvec;

use crate::contracts::{MessageCounts, SequenceChecker};
use crate::deployment::{Store, poll_until, retry_overloaded};
use crate::generator::{Generator, LocalVat, VatGroup, map_concurrently, spawn_vats};
use crate::load::{Arrival, ArrivalSchedule, Calls, Load, drive_load};
use crate::measure::report::compute_ratio;
use crate::measure::{Measurements, Outcome, Recorder};
use crate::options::LoadOptions;
use crate::run::Workload;

const CONCURRENT_READ_COUNT: usize = 256;

#[derive(Clone, Debug, clap::Args)]
pub struct Messages {
    /// Vats that send and receive
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    vats: u32,
    /// Receivers that each vat sends to in turn. There are --vats times as many pairs
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    fan_out: u32,
    /// Messages that one call sends
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    burst: u64,
    /// Extra bytes in each message
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    padding_bytes: u32,
    #[command(flatten)]
    load: LoadOptions,
}

/// Spawns sequence checkers. `get_shard` places each.
pub(super) async fn deploy_checkers(
    generator: &Generator,
    vat_count: u32,
    get_shard: impl Fn(u32) -> Option<ShardId>,
) -> Result<Vec<Reference>> {
    let group = describe_checkers(vat_count);
    let spawn_checkers = async |store: &Store, indexes: Range<u32>| {
        spawn_vats(&store.home, kenvat_modules::SEQUENCE_CHECKER, indexes.map(&get_shard)).await
    };
    generator.deploy_group(group, spawn_checkers).await
}

pub(super) fn describe_checkers(vat_count: u32) -> VatGroup {
    VatGroup { name: "checkers", progress_label: "checkers spawned", vat_count, vats_per_account: 8 }
}

pub(super) async fn read_counts(vat: &LocalVat) -> Result<MessageCounts> {
    retry_overloaded(|| SequenceChecker(vat.reference.clone()).get_counts()).await
}

/// Waits for at most `drain_timeout_s` until each vat has received its expected count. A vat with any other count, or
/// with a message out of sequence, is a violation.
pub(super) async fn check_deliveries(
    expected_counts: impl Iterator<Item = (&LocalVat, u64)>,
    generator: &Generator,
    measurements: &mut Measurements,
) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(generator.run.options.drain_timeout_s.into());
    let check_vat = async |(vat, expected_count): (&LocalVat, u64)| {
        let is_final = |counts: &MessageCounts| counts.received_count >= expected_count || Instant::now() > deadline;
        let counts = poll_until("messages", async || Ok(Some(read_counts(vat).await?).filter(is_final))).await?;
        let is_violation = counts.received_count != expected_count || counts.violation_count > 0;
        Ok(is_violation
            .then(|| format!("vat {} has {counts:?}, expected {expected_count} received", vat.reference.vat())))
    };
    let violations = map_concurrently(expected_counts, CONCURRENT_READ_COUNT, check_vat).await?;
    violations.into_iter().flatten().for_each(|violation| measurements.record_violation(violation));
    Ok(())
}

impl Workload for Messages {
    fn describe_deployment(&self) -> String {
        format!("messages --vats {}", self.vats)
    }

    fn get_load_options(&self) -> Option<&LoadOptions> {
        Some(&self.load)
    }

    async fn run_generator(&self, generator: &Generator) -> Result<Measurements> {
        let checkers = deploy_checkers(generator, self.vats, |_| None).await?;
        let own_checkers = Vec::from_iter(generator.select_share(checkers.iter()).cloned());
        let own_vats = generator.localize_vats(&own_checkers, &checkers).await?;
        let initial_counts = map_concurrently(&own_vats, CONCURRENT_READ_COUNT, read_counts).await?;

        let clock = generator.wait_for_start().await;
        let mut load = MessageLoad {
            workload: self,
            senders: &own_vats,
            pacer: ArrivalSchedule::new(&self.load, generator, own_vats.len() as f64 / f64::from(self.vats)),
            generator,
            recorder: generator.run.create_recorder(clock),
            call_count: 0,
            in_flight_count: 0,
            sent_counts: vec![0; checkers.len()],
        };
        drive_load(&mut load, clock, generator.run.options.drain_timeout_s).await?;
        let mut measurements = load.recorder.into_measurements();
        measurements.add_count("message_count", load.sent_counts.iter().sum());
        measurements
            .add_count("pair_count", load.call_count.min(own_vats.len() * self.fan_out.min(self.vats) as usize) as u64);
        let unfinished_count = generator.wait_for_end(measurements.get_count(Outcome::Unfinished)).await;
        ensure!(unfinished_count == 0, "{unfinished_count} calls got no answer, so their messages cannot be checked");

        let all_sent_counts = generator.gather_values("sent", load.sent_counts).await?;
        let sum_sent_counts = |receiver: usize| all_sent_counts.iter().map(|counts| counts[receiver]).sum::<u64>();
        let expected_counts = generator.select_share(0..checkers.len()).zip(initial_counts);
        let expected_counts =
            expected_counts.map(|(receiver, initial)| initial.received_count + sum_sent_counts(receiver));
        check_deliveries(own_vats.iter().zip(expected_counts), generator, &mut measurements).await?;
        let end_times_us = generator.gather_values("delivered", clock.get_time_us()).await?;
        let duration_s = end_times_us.into_iter().max().unwrap_or_default() as f64 / 1e6;
        let message_count: u64 = all_sent_counts.iter().flatten().sum();
        measurements.set_figure("delivered_messages_per_s", compute_ratio(message_count as f64, duration_s));
        Ok(measurements)
    }
}

#[derive(Clone, Copy)]
struct SendCall {
    /// An index into the generator's senders.
    sender_index: usize,
    receiver: usize,
    scheduled_us: u64,
}

struct MessageLoad<'a> {
    workload: &'a Messages,
    generator: &'a Generator,
    senders: &'a [LocalVat],
    pacer: ArrivalSchedule,
    recorder: Recorder<'a>,
    call_count: usize,
    in_flight_count: usize,
    /// The messages that senders have confirmed, for each receiver.
    sent_counts: Vec<u64>,
}

impl Load for MessageLoad<'_> {
    type Tag = SendCall;

    fn peek_arrival(&mut self, now_us: u64) -> Arrival {
        self.pacer.peek_arrival(now_us, self.in_flight_count)
    }

    fn submit_next(&mut self, scheduled_us: u64, _now_us: u64, calls: &mut Calls<SendCall>) -> Result<()> {
        let Messages { vats, fan_out, burst, padding_bytes, .. } = *self.workload;
        let (round, sender_index) = (self.call_count / self.senders.len(), self.call_count % self.senders.len());
        let sender = self.generator.index + sender_index * self.generator.count;
        // The multiplier scatters the receivers of neighbouring senders over the shards.
        let receiver = (sender * sender * 7_919 + 1 + round % fan_out as usize) % vats as usize;
        self.pacer.consume_arrival();
        self.call_count += 1;
        self.in_flight_count += 1;
        let LocalVat { reference, shared_references } = &self.senders[sender_index];
        let arguments = (&shared_references[receiver], sender * vats as usize + receiver, burst, padding_bytes);
        calls.submit_call(SendCall { sender_index, receiver, scheduled_us }, reference, "send_messages", &arguments)
    }

    fn handle_reply(&mut self, call: SendCall, result: Result<Reply, ClientError>, now_us: u64) -> Result<()> {
        self.in_flight_count -= 1;
        let result = result.and_then(|reply| reply.decode::<u64>());
        self.sent_counts[call.receiver] += result.as_ref().unwrap_or(&0);
        // The method has one turn, so any error reply means that nothing was sent.
        let outcome = match result {
            Ok(sent_count) if sent_count == self.workload.burst => Outcome::Settled,
            Err(error) if error.status().is_none() => Outcome::Unfinished,
            _ => Outcome::Rejected,
        };
        let sender = &self.senders[call.sender_index];
        let list_shards =
            || smallvec![sender.reference.vat().shard(), sender.shared_references[call.receiver].vat().shard()];
        self.recorder.record_operation(outcome, now_us - call.scheduled_us, now_us, list_shards);
        Ok(())
    }
}
