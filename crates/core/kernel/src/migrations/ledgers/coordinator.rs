//! The root's part in a conversion: it gives the next command once every shard has carried out the last one.

use std::collections::BTreeMap;

use kenvat_protocol::problem::format_ids;
use kenvat_protocol::state::StateKey;
use kenvat_protocol::tables::SHARD_VALUES;
use kenvat_protocol::{ShardId, VatId};
use serde::{Deserialize, Serialize};

use super::packets::{Command, LAST_ROUND, Packet, Report, Stage};
use crate::services::Services;

/// It stays after the conversion.
pub const PROGRESS_KEY: StateKey = StateKey::new(SHARD_VALUES, [0, 5, 0]);

/// How far the cluster is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub command: Command,
    start_time_us: u64,
    /// From the start until the last command.
    pub duration_us: u64,
    pub unbalanced_ledger_count: u64,
}

pub struct Coordinator {
    pub progress: Progress,
    /// The latest report of each shard that follows the current command.
    reports: BTreeMap<ShardId, Report>,
    shard_count: u32,
}

impl Progress {
    pub fn new(time_us: u64) -> Self {
        let command = Command::Drain { wave: 0, is_freezing: false };
        Self { command, start_time_us: time_us, duration_us: 0, unbalanced_ledger_count: 0 }
    }
}

fn has_finished(command: Command, report: &Report) -> bool {
    match command {
        Command::Drain { is_freezing: false, .. } => report.is_idle,
        Command::Drain { wave, is_freezing: true } => report.stage == Stage::Frozen(wave),
        Command::Import => matches!(report.stage, Stage::Verified(_)),
        Command::Forward(round) => report.stage == Stage::Forwarded(round),
        Command::Resume => false,
    }
}

impl Coordinator {
    pub fn new(progress: Progress) -> Self {
        Self { progress, reports: BTreeMap::new(), shard_count: 0 }
    }

    /// Answers `report`, or gives all shards the next command.
    pub fn handle_report(
        &mut self,
        from: ShardId,
        report: Report,
        is_retry: bool,
        time_us: u64,
        services: &mut Services,
    ) {
        self.shard_count = self.shard_count.max(report.shard_count).max(from.0);
        let Some(command) = self.record_report(from, report) else {
            return Packet::Command(self.progress.command).send(from, is_retry, &mut services.gate);
        };
        if command == Command::Forward(0) {
            self.progress.unbalanced_ledger_count = self.count_unbalanced_ledgers();
        }
        self.reports.clear();
        self.progress.command = command;
        self.progress.duration_us = time_us.saturating_sub(self.progress.start_time_us);
        services.overlay.put_record(PROGRESS_KEY, &self.progress);
        (1..=self.shard_count)
            .for_each(|shard| Packet::Command(command).send(ShardId(shard), false, &mut services.gate));
    }

    /// Returns the next command if it is due.
    fn record_report(&mut self, from: ShardId, report: Report) -> Option<Command> {
        let command = report.command.filter(|&command| command == self.progress.command)?;
        if let Command::Drain { wave, is_freezing: true } = command
            && !has_finished(command, &report)
        {
            // Its work may need the shards that have frozen.
            return Some(Command::Drain { wave: wave + 1, is_freezing: false });
        }
        self.reports.insert(from, report);
        // The root's own report has its count of the shards.
        let has_all_reports = self.reports.len() == self.shard_count as usize;
        (has_all_reports && self.list_unfinished_shards().next().is_none()).then_some(match command {
            Command::Drain { wave, is_freezing: false } => Command::Drain { wave, is_freezing: true },
            Command::Drain { is_freezing: true, .. } => Command::Import,
            Command::Import => Command::Forward(0),
            Command::Forward(round) if round < LAST_ROUND => Command::Forward(round + 1),
            Command::Forward(_) | Command::Resume => Command::Resume,
        })
    }

    fn list_unfinished_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_finished =
            |shard| self.reports.get(&shard).is_some_and(|report| has_finished(self.progress.command, report));
        (1..=self.shard_count).map(ShardId).filter(move |&shard| !is_finished(shard))
    }

    fn count_unbalanced_ledgers(&self) -> u64 {
        let mut sums = BTreeMap::<VatId, (u128, Option<u128>)>::new();
        for report in self.reports.values() {
            let Stage::Verified(parts) = &report.stage else { continue };
            for part in parts {
                let (count, supply_count) = sums.entry(part.ledger).or_default();
                (*count, *supply_count) = (*count + part.count, supply_count.or(part.supply_count));
            }
        }
        sums.into_values().filter(|&(count, supply_count)| supply_count != Some(count)).count() as u64
    }

    /// Says what the conversion waits for.
    pub fn describe_progress(&self) -> String {
        let step = match self.progress.command {
            Command::Drain { .. } => "step 1 of 3 finishes the messages in flight".into(),
            Command::Import => {
                let record_count: u64 = self.reports.values().map(|report| report.record_count).sum();
                format!("step 2 of 3 has imported {record_count} records")
            }
            Command::Forward(_) | Command::Resume => "step 3 of 3 hands over the calls that were waiting".into(),
        };
        format!("{step}, and waits for shards {}", format_ids(self.list_unfinished_shards()))
    }
}
