//! One shard's part in a round: its cut, the count of its records at that instant, and the sums of its group.
//!
//! A shard takes cut `n` before it handles a message that was sent after another shard's cut `n`, so no count includes the effect of
//! such a message. A message with a lower number has crossed the cut, and its effect is added to the receiver's count.

use std::collections::BTreeSet;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{HashMap, ShardId, VatId};

use super::{Audit, AuditHost, AuditMessage, COORDINATOR, LedgerSums, MISSING_SHARD_US, Sums};

/// The pause between two steps of a scan, which leaves the shard's time to its other work.
const SCAN_INTERVAL_US: u64 = 1000;

#[derive(Default)]
pub struct Cut {
    /// Absent once it has been collected, and after a failover.
    count: Option<Count>,
    collection: Option<Collection>,
}

struct Count {
    sums: HashMap<VatId, Sums>,
    start_us: u64,
    /// Present once the scan is complete.
    scan_time_us: Option<u64>,
    /// The last sequence number of each channel at the cut, until the peer has acknowledged it.
    unacknowledged: Vec<(ShardId, u64)>,
    max_peer: ShardId,
    /// The shards that the round omits. Present while the coordinator awaits [`AuditMessage::Flushed`].
    omitted_shards: Option<Vec<ShardId>>,
    /// The only ledgers that the round needs, until the scan has been told of them.
    selected_ledgers: Option<Vec<VatId>>,
    next_step_us: u64,
}

struct Collection {
    sums: HashMap<VatId, Sums>,
    start_us: u64,
    awaited_shards: BTreeSet<ShardId>,
}

pub fn add_sums(totals: &mut HashMap<VatId, Sums>, sums: LedgerSums) {
    sums.into_iter().for_each(|(ledger, sums)| *totals.entry(ledger).or_default() += sums);
}

impl Cut {
    pub fn next_deadline_us(&self) -> Option<u64> {
        let count = self.count.as_ref()?;
        (count.scan_time_us.is_none() || count.omitted_shards.is_some()).then_some(count.next_step_us)
    }
}

impl<Step> Audit<Step> {
    /// Must precede the handling of each message with `cut_number`. Returns whether it has crossed this shard's cut, so that
    /// [`Self::record_late_effect`] must get its effects.
    #[inline]
    pub fn observe_cut(&mut self, cut_number: u64, host: &mut impl AuditHost) -> bool {
        if cut_number > self.counters.cut_number {
            self.take_cut(cut_number, host);
        }
        cut_number < self.counters.cut_number
    }

    #[cold]
    fn take_cut(&mut self, cut_number: u64, host: &mut impl AuditHost) {
        self.counters.cut_number = cut_number;
        let (mut sums, unacknowledged, start_us) =
            (HashMap::default(), host.list_sent_sequences(), host.get_steady_time_us());
        add_sums(&mut sums, host.start_scan());
        let count = Count {
            sums,
            start_us,
            scan_time_us: None,
            max_peer: unacknowledged.iter().map(|&(peer, _)| peer).max().unwrap_or(COORDINATOR),
            unacknowledged,
            omitted_shards: None,
            selected_ledgers: None,
            // A message that this shard's escrow has just sent to its service is applied before then.
            next_step_us: start_us + SCAN_INTERVAL_US,
        };
        self.cut = Cut { count: Some(count), collection: None };
    }

    /// `unit_change` is what the message adds to the purses, holds and reservations of `ledger`.
    #[cold]
    pub fn record_late_effect(&mut self, ledger: VatId, unit_change: i128, hold_count_change: i64) {
        if let Some(count) = self.cut.count.as_mut().filter(|_| unit_change >= 0 || !is_injected(Defect::UnsignedCut)) {
            *count.sums.entry(ledger).or_default() +=
                Sums { hold_total: unit_change, hold_count: hold_count_change, ..Sums::default() };
        }
    }

    fn find_count(&mut self, round: u64) -> Option<&mut Count> {
        self.cut.count.as_mut().filter(|_| round == self.counters.cut_number)
    }

    fn report_loss(&mut self, round: u64) {
        self.messages.push((COORDINATOR, AuditMessage::Lost(round, self.counters.cut_number)));
    }

    pub(super) fn handle_cut(
        &mut self,
        round: u64,
        omitted_shards: Vec<ShardId>,
        ledgers: Option<Vec<VatId>>,
        host: &mut impl AuditHost,
    ) {
        self.observe_cut(round, host);
        match self.find_count(round) {
            Some(count) => (count.omitted_shards, count.selected_ledgers) = (Some(omitted_shards), ledgers),
            None => self.report_loss(round),
        }
    }

    pub(super) fn advance_count(&mut self, host: &mut impl AuditHost) -> Result<(), StateError> {
        let (now_us, round) = (host.get_steady_time_us(), self.counters.cut_number);
        let is_due = self.cut.next_deadline_us().is_some_and(|deadline_us| deadline_us <= now_us);
        let Some(count) = self.cut.count.as_mut().filter(|_| is_due) else { return Ok(()) };
        count.next_step_us = now_us + SCAN_INTERVAL_US;
        if count.scan_time_us.is_none() {
            count.selected_ledgers.take().map_or(Ok(()), |ledgers| host.narrow_scan(&ledgers))?;
            let Some(sums) = host.advance_scan()? else { return Ok(()) };
            add_sums(&mut count.sums, sums);
            count.scan_time_us = Some(now_us - count.start_us);
        }
        let (Some(scan_time_us), Some(omitted_shards)) = (count.scan_time_us, &count.omitted_shards) else {
            return Ok(());
        };
        count.unacknowledged.retain(|&(peer, sequence)| {
            host.get_acknowledged_sequence(peer) < sequence && omitted_shards.binary_search(&peer).is_err()
        });
        if count.unacknowledged.is_empty() {
            count.omitted_shards = None;
            self.messages.push((COORDINATOR, AuditMessage::Flushed { round, max_peer: count.max_peer, scan_time_us }));
        }
        // The checks become rarer during an outage. A poll causes one at once.
        count.next_step_us += (now_us - count.start_us - scan_time_us) / 8;
        Ok(())
    }

    pub(super) fn handle_poll(&mut self, round: u64, host: &mut impl AuditHost) {
        let now_us = host.get_steady_time_us();
        let is_overdue = |start_us: u64| start_us + MISSING_SHARD_US <= now_us;
        let awaited_shards = match &mut self.cut {
            _ if round != self.counters.cut_number => None,
            Cut { collection: Some(Collection { awaited_shards, start_us, .. }), .. } => {
                Some(awaited_shards.iter().copied().filter(|_| is_overdue(*start_us)).collect())
            }
            Cut {
                count: Some(Count { omitted_shards: Some(_), unacknowledged, start_us, next_step_us, .. }), ..
            } => {
                *next_step_us = (now_us + SCAN_INTERVAL_US).min(*next_step_us);
                let is_missing = |&&(peer, sequence): &&(ShardId, u64)| {
                    is_overdue(*start_us) && host.get_acknowledged_sequence(peer) < sequence
                };
                Some(unacknowledged.iter().filter(is_missing).map(|&(peer, _)| peer).collect())
            }
            _ => None,
        };
        self.messages.push((COORDINATOR, AuditMessage::Progress(round, awaited_shards)));
    }

    pub(super) fn start_collection(
        &mut self,
        round: u64,
        ledgers: Vec<VatId>,
        group: Vec<ShardId>,
        host: &mut impl AuditHost,
    ) {
        if self.find_count(round).is_none() {
            return self.report_loss(round);
        }
        self.messages.extend(group.iter().map(|&shard| (shard, AuditMessage::Collect(round, ledgers.clone()))));
        let (sums, start_us) = (HashMap::default(), host.get_steady_time_us());
        self.cut.collection = Some(Collection { sums, start_us, awaited_shards: group.into_iter().collect() });
    }

    pub(super) fn send_sums(&mut self, receiver: ShardId, round: u64, ledgers: &[VatId]) {
        let count = self.cut.count.take_if(|_| round == self.counters.cut_number);
        let select_sums = |count: Count| {
            ledgers.iter().filter_map(|ledger| count.sums.get(ledger).map(|&sums| (*ledger, sums))).collect()
        };
        self.messages.push((receiver, AuditMessage::Sums(round, count.map(select_sums))));
    }

    pub(super) fn handle_sums(&mut self, origin: ShardId, round: u64, sums: Option<LedgerSums>) {
        let (Some(collection), Some(sums), true) = (&mut self.cut.collection, sums, round == self.counters.cut_number)
        else {
            return self.report_loss(round);
        };
        if collection.awaited_shards.remove(&origin) {
            add_sums(&mut collection.sums, sums);
        }
        if let Some(collection) = self.cut.collection.take_if(|collection| collection.awaited_shards.is_empty()) {
            let mut sums = Vec::from_iter(collection.sums);
            sums.sort_unstable_by_key(|&(ledger, _)| ledger);
            self.messages.push((COORDINATOR, AuditMessage::GroupSums(round, sums)));
        }
    }
}
