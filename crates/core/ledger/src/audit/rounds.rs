//! The coordinator's rounds. Each has every shard take a cut, waits until all have flushed, and then collects their sums.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::{HashMap, ShardId, VatId};

use super::cut::add_sums;
use super::{
    Audit, AuditHost, AuditMessage, LedgerSums, MAX_LEDGER_COUNT, MISSING_SHARD_US, POLL_INTERVAL_US,
    REPEAT_INTERVAL_US, Subject, Sums, get_min_interval_us,
};

/// The coordinator adds the sums of at most this many groups of shards.
const MAX_GROUP_COUNT: usize = 64;
/// The pause after a round, as a multiple of its longest scan. Anyone can call `audit`, so this bounds what scans cost others.
const PAUSE_FACTOR: u64 = 3;

#[derive(Default)]
pub struct Rounds {
    /// The subjects of the next round.
    queue: BTreeMap<Subject, Request>,
    round: Option<Round>,
    /// The shards that the next round omits, if it has a subject that allows that.
    omitted_shards: Vec<ShardId>,
    earliest_start_us: u64,
    max_cut_number: u64,
    /// It can exceed the number that this shard's worker knows.
    shard_count: u32,
}

#[derive(Clone, Copy)]
struct Request {
    arrival_us: u64,
    run: u64,
}

struct Round {
    number: u64,
    subjects: BTreeMap<Subject, Request>,
    shard_count: u32,
    /// In ascending order.
    omitted_shards: Vec<ShardId>,
    awaited_shards: BTreeMap<ShardId, AwaitedShard>,
    /// Present once all shards have flushed.
    sums: Option<HashMap<VatId, Sums>>,
    max_scan_time_us: u64,
}

struct AwaitedShard {
    /// The time of the last message to it.
    send_time_us: u64,
    is_poll_unanswered: bool,
    /// The shards that it has reported as missing.
    missing_shards: Vec<ShardId>,
}

impl Round {
    fn list_shards(&self) -> Vec<ShardId> {
        (1..=self.shard_count).map(ShardId).filter(|shard| self.omitted_shards.binary_search(shard).is_err()).collect()
    }

    fn list_ledgers(&self) -> Vec<VatId> {
        let mut ledgers = Vec::from_iter(self.subjects.keys().map(|subject| subject.ledger));
        ledgers.dedup();
        ledgers
    }

    fn await_shard(&mut self, shard: ShardId, send_time_us: u64) {
        let awaited = AwaitedShard { send_time_us, is_poll_unanswered: false, missing_shards: Vec::new() };
        self.awaited_shards.insert(shard, awaited);
    }

    /// Polls the shards that are due for it, and returns those that are missing.
    fn poll_shards(&mut self, now_us: u64, messages: &mut Vec<(ShardId, AuditMessage)>) -> Vec<ShardId> {
        let mut missing_shards = BTreeSet::new();
        for (&shard, awaited) in &mut self.awaited_shards {
            let age_us = now_us - awaited.send_time_us;
            if age_us >= REPEAT_INTERVAL_US {
                awaited.missing_shards.clear();
            }
            missing_shards.extend(awaited.missing_shards.iter().filter(|shard| !self.omitted_shards.contains(shard)));
            missing_shards.extend((awaited.is_poll_unanswered && age_us >= MISSING_SHARD_US).then_some(shard));
            if age_us >= if awaited.is_poll_unanswered { REPEAT_INTERVAL_US } else { POLL_INTERVAL_US } {
                // A shard that stays silent stays missing.
                awaited.missing_shards.extend(awaited.is_poll_unanswered.then_some(shard));
                (awaited.send_time_us, awaited.is_poll_unanswered) = (now_us, true);
                messages.push((shard, AuditMessage::Poll(self.number)));
            }
        }
        missing_shards.into_iter().collect()
    }
}

impl Rounds {
    pub fn next_deadline_us(&self) -> Option<u64> {
        (self.round.is_none() && !self.queue.is_empty()).then_some(self.earliest_start_us)
    }

    fn enqueue_subject(&mut self, subject: Subject, request: Request) {
        let queued = self.queue.entry(subject).or_insert(request);
        *queued = Request { arrival_us: queued.arrival_us.min(request.arrival_us), run: queued.run.max(request.run) };
    }

    /// Returns the current round, if that has `number` and awaits `shard`.
    fn find_round(&mut self, shard: ShardId, number: u64) -> Option<&mut Round> {
        self.round.as_mut().filter(|round| round.number == number && round.awaited_shards.contains_key(&shard))
    }

    fn end_round(&mut self, now_us: u64) -> Option<Round> {
        let round = self.round.take()?;
        self.earliest_start_us = self.earliest_start_us.max(now_us + PAUSE_FACTOR * round.max_scan_time_us);
        Some(round)
    }

    fn abort_round(&mut self, now_us: u64) {
        let Some(round) = self.end_round(now_us) else { return };
        round.subjects.into_iter().for_each(|(subject, request)| self.enqueue_subject(subject, request));
        self.omitted_shards = round.omitted_shards;
    }
}

impl<Step> Audit<Step> {
    pub(super) fn handle_request(&mut self, home: ShardId, subjects: Vec<(Subject, u64)>, host: &mut impl AuditHost) {
        let (rounds, now_us) = (&mut self.rounds, host.get_steady_time_us());
        rounds.shard_count = rounds.shard_count.max(home.0);
        let allows_partial = subjects.iter().any(|(subject, _)| subject.allows_partial);
        for (subject, run) in subjects {
            let current = rounds.round.as_ref().and_then(|round| round.subjects.get(&subject));
            if current.is_none_or(|request| request.run < run) {
                rounds.enqueue_subject(subject, Request { arrival_us: now_us, run });
            }
        }
        let missing_shards = rounds.round.as_mut().map(|round| round.poll_shards(now_us, &mut self.messages));
        let missing_shards = missing_shards.unwrap_or_default();
        if allows_partial && !missing_shards.is_empty() {
            rounds.abort_round(now_us);
            rounds.omitted_shards.extend(&missing_shards);
            rounds.omitted_shards.sort_unstable();
        }
        self.messages.push((home, AuditMessage::Status(missing_shards)));
    }

    pub(super) fn start_due_round(&mut self, host: &mut impl AuditHost) {
        let (rounds, now_us) = (&mut self.rounds, host.get_steady_time_us());
        if rounds.next_deadline_us().is_none_or(|deadline_us| now_us < deadline_us) {
            return;
        }
        let mut omitted_shards = std::mem::take(&mut rounds.omitted_shards);
        if !rounds.queue.keys().any(|subject| subject.allows_partial) {
            omitted_shards.clear();
        }
        let mut subjects = Vec::from_iter(rounds.queue.iter().map(|(&subject, &request)| (subject, request)));
        subjects.retain(|(subject, _)| subject.allows_partial || omitted_shards.is_empty());
        subjects.sort_by_key(|(_, request)| request.arrival_us);
        subjects.truncate(MAX_LEDGER_COUNT);
        subjects.iter().for_each(|(subject, _)| _ = rounds.queue.remove(subject));

        rounds.shard_count = rounds.shard_count.max(host.get_shard_count());
        rounds.earliest_start_us = now_us + get_min_interval_us(rounds.shard_count);
        let mut round = Round {
            number: rounds.max_cut_number.max(self.counters.cut_number) + 1,
            subjects: subjects.into_iter().collect(),
            shard_count: rounds.shard_count,
            omitted_shards,
            awaited_shards: BTreeMap::new(),
            sums: None,
            max_scan_time_us: 0,
        };
        // This makes the round's number durable before any other shard learns it.
        self.observe_cut(round.number, host);
        let ledgers = Some(round.list_ledgers());
        for shard in round.list_shards() {
            round.await_shard(shard, now_us);
            self.messages.push((shard, AuditMessage::Cut(round.number, round.omitted_shards.clone(), ledgers.clone())));
        }
        self.rounds.round = Some(round);
    }

    pub(super) fn handle_flush(
        &mut self,
        origin: ShardId,
        number: u64,
        max_peer: ShardId,
        scan_time_us: u64,
        host: &mut impl AuditHost,
    ) {
        let now_us = host.get_steady_time_us();
        let Some(round) = self.rounds.find_round(origin, number).filter(|round| round.sums.is_none()) else { return };
        round.max_scan_time_us = round.max_scan_time_us.max(scan_time_us);
        if max_peer.0 > round.shard_count {
            // A shard that was added since the round began may have units.
            self.rounds.shard_count = self.rounds.shard_count.max(max_peer.0);
            return self.rounds.abort_round(now_us);
        }
        round.awaited_shards.remove(&origin);
        if !round.awaited_shards.is_empty() {
            return;
        }
        round.sums = Some(HashMap::default());
        let (shards, ledgers) = (round.list_shards(), round.list_ledgers());
        for group in shards.chunks(shards.len().div_ceil(MAX_GROUP_COUNT)) {
            round.await_shard(group[0], now_us);
            self.messages.push((group[0], AuditMessage::CollectGroup(number, ledgers.clone(), group.into())));
        }
    }

    pub(super) fn handle_progress(
        &mut self,
        origin: ShardId,
        number: u64,
        missing_shards: Option<Vec<ShardId>>,
        host: &mut impl AuditHost,
    ) {
        let awaited = self.rounds.find_round(origin, number).and_then(|round| round.awaited_shards.get_mut(&origin));
        // The answer to a poll can follow the message that has ended the previous wait for its sender.
        match (awaited.filter(|awaited| awaited.is_poll_unanswered), missing_shards) {
            (None, _) => {}
            (Some(awaited), Some(shards)) => (awaited.is_poll_unanswered, awaited.missing_shards) = (false, shards),
            (Some(_), None) => self.rounds.abort_round(host.get_steady_time_us()),
        }
    }

    pub(super) fn handle_loss(&mut self, origin: ShardId, number: u64, cut_number: u64, host: &mut impl AuditHost) {
        self.rounds.max_cut_number = self.rounds.max_cut_number.max(cut_number);
        if self.rounds.find_round(origin, number).is_some() {
            self.rounds.abort_round(host.get_steady_time_us());
        }
    }

    pub(super) fn handle_group_sums(
        &mut self,
        origin: ShardId,
        number: u64,
        sums: LedgerSums,
        host: &mut impl AuditHost,
    ) {
        let Some(Round { sums: Some(totals), awaited_shards, .. }) = self.rounds.find_round(origin, number) else {
            return;
        };
        add_sums(totals, sums);
        awaited_shards.remove(&origin);
        if !awaited_shards.is_empty() {
            return;
        }
        let Some(Round { subjects, sums: Some(totals), omitted_shards, .. }) =
            self.rounds.end_round(host.get_steady_time_us())
        else {
            return;
        };
        let mut entries_by_home = BTreeMap::<_, Vec<_>>::new();
        for (Subject { ledger, .. }, Request { run, .. }) in subjects {
            entries_by_home.entry(ledger.shard()).or_default().push((
                ledger,
                run,
                totals.get(&ledger).copied().unwrap_or_default(),
            ));
        }
        for (home, entries) in entries_by_home {
            self.messages.push((home, AuditMessage::Report(entries, omitted_shards.clone())));
        }
    }
}
