//! Lets the last page of a journal wait for the entries that other shards have sent, so that an empty page means "caught up".
//!
//! The ledger's home has each registered shard send a marker behind its entries, and the journal's shard reports each marker. A shard
//! has at most one on its way, whatever the number of readers. A marker covers the queries with a lower number than its own.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use serde::{Deserialize, Serialize};

use super::requests::Request;
use super::{QueryMessage, QueryState};
use crate::messages::PeerMessage;
use crate::operation::Operation;

/// After this long, the page is returned with the shards whose markers are missing.
const FLUSH_TIMEOUT_US: u64 = 3_000_000;

/// Each has the vat of the journal's partition, and the number of the marker.
#[derive(Debug, Serialize, Deserialize)]
pub enum FlushMessage {
    /// From the home to a shard with purses.
    Request(VatId, u64),
    /// From that shard to the journal's.
    Marker(VatId, u64),
    /// From there to the home, with the shard that has sent the marker.
    Confirmation(VatId, u64, ShardId),
}

#[derive(Default)]
struct ShardFlush {
    confirmed_number: u64,
    /// The marker that is on its way.
    sent_number: Option<u64>,
}

#[derive(Default)]
pub struct PartitionFlush {
    shards: BTreeMap<ShardId, ShardFlush>,
    waiting_numbers: BTreeSet<u64>,
}

impl Operation<'_> {
    /// Lets query `number` wait for the markers to the journal of `vat`. Returns false if no other shard can have entries for it.
    pub(super) fn start_flush(&mut self, number: u64, vat: VatId) -> Result<bool, StateError> {
        let mut shards = self.list_registered_shards(vat.get_ledger_vat())?;
        shards.retain(|&shard| shard != vat.shard());
        if shards.is_empty() {
            return Ok(false);
        }
        let queries = &mut self.service.queries;
        queries.set_deadline(number, Some(self.host.get_steady_time_us() + FLUSH_TIMEOUT_US));
        let (account, flush) = (queries.pending[&number].account, queries.flushes.entry(vat).or_default());
        flush.waiting_numbers.insert(number);
        shards.iter().for_each(|&shard| _ = flush.shards.entry(shard).or_default());
        shards.into_iter().for_each(|shard| self.request_marker(vat, shard, account));
        self.end_covered_waits(vat);
        Ok(true)
    }

    /// Requests a marker from `shard` if a waiting query needs one, unless one is on its way.
    fn request_marker(&mut self, vat: VatId, shard: ShardId, account: AccountId) {
        let marker_number = self.service.allocate_number();
        let Some(PartitionFlush { shards, waiting_numbers }) = self.service.queries.flushes.get_mut(&vat) else {
            return;
        };
        let ShardFlush { confirmed_number, sent_number } = shards.entry(shard).or_default();
        if sent_number.is_none() && waiting_numbers.last() > Some(confirmed_number) {
            *sent_number = Some(marker_number);
            self.send_flush_message(shard, account, FlushMessage::Request(vat, marker_number));
        }
    }

    fn send_flush_message(&mut self, shard: ShardId, account: AccountId, message: FlushMessage) {
        self.send_peer(shard, account, PeerMessage::Query(QueryMessage::Flush(message)));
    }

    pub(super) fn handle_flush_message(&mut self, origin: ShardId, account: AccountId, message: FlushMessage) {
        match message {
            FlushMessage::Request(vat, number) => {
                self.send_flush_message(vat.shard(), account, FlushMessage::Marker(vat, number))
            }
            FlushMessage::Marker(vat, number) => {
                self.send_flush_message(
                    vat.get_ledger_vat().shard(),
                    account,
                    FlushMessage::Confirmation(vat, number, origin),
                );
            }
            FlushMessage::Confirmation(vat, number, shard) => {
                let flush = self.service.queries.flushes.get_mut(&vat).and_then(|flush| flush.shards.get_mut(&shard));
                if let Some(flush) = flush.filter(|flush| flush.sent_number == Some(number)) {
                    *flush = ShardFlush { confirmed_number: number, sent_number: None };
                    self.request_marker(vat, shard, account);
                    self.end_covered_waits(vat);
                }
            }
        }
    }

    fn end_covered_waits(&mut self, vat: VatId) {
        let Some(flush) = self.service.queries.flushes.get(&vat) else { return };
        let confirmed_number = flush.shards.values().map(|shard| shard.confirmed_number).min().unwrap_or(0);
        let is_idle = flush.shards.values().all(|shard| shard.sent_number.is_none());
        for number in Vec::from_iter(flush.waiting_numbers.range(..confirmed_number).copied()) {
            self.end_flush_wait(number, vat);
        }
        if is_idle && self.service.queries.flushes[&vat].waiting_numbers.is_empty() {
            self.service.queries.flushes.remove(&vat);
        }
    }

    /// Reads the page of query `number` again, with the shards whose markers have not arrived.
    pub(super) fn end_flush_wait(&mut self, number: u64, vat: VatId) {
        let queries = &mut self.service.queries;
        let (Some(flush), Some(query)) = (queries.flushes.get_mut(&vat), queries.pending.get_mut(&number)) else {
            return;
        };
        flush.waiting_numbers.remove(&number);
        let missing_shards = flush.shards.iter().filter(|(_, shard)| shard.confirmed_number < number);
        let missing_shards = missing_shards.map(|(shard, _)| shard.0).collect();
        if let QueryState::JournalPage { cursor, .. } = std::mem::replace(&mut query.state, QueryState::Single) {
            queries.set_deadline(number, None);
            self.send_query_request(number, vat.shard(), Request::ReadJournal { vat, cursor, missing_shards });
        }
    }
}
