//! Moves messages into and out of a vat's inboxes within the shard's memory budget.

use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{AccountId, VatId, tables};
use kenvat_shard_state::Flow;

use super::inbox::{Inbox, InboxCounters, SenderHead};
use crate::state::batches::BatchTracker;
use crate::state::keys::{decode_vat, encode_vat};
use crate::state::vat::{InboxKind, Vat};
use crate::{Shared, VatContext, Vats};

/// How much of an inbox one read brings into memory.
pub const READ_BYTES: u64 = 128 << 10;
/// The size of an inbox read while the shard is over its budget.
const MIN_READ_BYTES: u64 = 4 << 10;
/// One inbox can use this fraction of the shard's budget.
const INBOX_BUDGET_DIVISOR: u64 = 4;

impl Vat {
    /// Returns an inbox unless it is empty.
    #[inline]
    pub fn find_inbox(&self, kind: InboxKind) -> Option<&Inbox> {
        self.inboxes[kind as usize].as_deref().filter(|inbox| inbox.counters().message_count > 0)
    }
}

impl Vats {
    /// Returns the number of messages that wait for `vat`.
    pub fn get_inbox_length(&self, vat: VatId) -> u64 {
        self.table.get(&vat).map_or(0, |vat| vat.get_message_count())
    }

    /// Returns the number of messages that wait for the shard's vats, except those that a suspension set aside.
    pub fn get_backlog(&self) -> u64 {
        self.shared.delivery.inbox_message_counts[InboxKind::Backlog as usize]
            + self.shared.delivery.arrivals.message_count()
    }

    /// Schedules the vats that have stored messages, without reading any of those.
    pub(crate) fn open_inboxes(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let range = StateKey::get_prefix_range(tables::INBOX_COUNTERS, &[]);
        for (key, counters) in self.shared.overlay.scan_records::<InboxCounters>(context.state, range, usize::MAX)? {
            let inbox_id = key.parts[0];
            let (vat, shared) = self.load_vat(decode_vat(self.shared.shard, inbox_id >> 1), context)?;
            let kind = if inbox_id & 1 == 0 { InboxKind::Backlog } else { InboxKind::Deferred };
            vat.inboxes[kind as usize] = Some(Box::new(Inbox::new(inbox_id, counters)));
            shared.update_queued_count(vat, kind, 0, counters.message_count);
            shared.accounts.update_queued_reply_bytes(vat.get_charged_account(), counters.get_reply_bytes());
            shared.schedule_vat(vat);
        }
        Ok(())
    }
}

impl Shared {
    fn update_queued_count(&mut self, vat: &Vat, kind: InboxKind, previous_count: u64, message_count: u64) {
        let total_count = &mut self.delivery.inbox_message_counts[kind as usize];
        *total_count = *total_count + message_count - previous_count;
        if kind == InboxKind::Backlog {
            self.accounts.update_queued_count(vat.get_charged_account(), message_count as i64 - previous_count as i64);
        }
    }

    /// Applies `update` to an inbox, which is created if necessary, and keeps the shard's totals current.
    fn update_inbox<T>(
        &mut self,
        vat: &mut Vat,
        kind: InboxKind,
        update: impl FnOnce(&mut Inbox, &BatchTracker) -> T,
    ) -> T {
        let inbox_id = encode_vat(vat.id) << 1 | kind as u64;
        let inbox = &mut vat.inboxes[kind as usize];
        let inbox = inbox.get_or_insert_with(|| Box::new(Inbox::new(inbox_id, InboxCounters::default())));
        let (previous_count, previous_bytes) = (inbox.counters().message_count, inbox.get_memory_bytes());
        let previous_reply_bytes = inbox.counters().get_reply_bytes();
        let result = update(inbox, &self.batches);
        self.delivery.inbox_memory_bytes = self.delivery.inbox_memory_bytes + inbox.get_memory_bytes() - previous_bytes;
        let message_count = inbox.counters().message_count;
        if message_count != previous_count {
            let reply_difference = inbox.counters().get_reply_bytes() - previous_reply_bytes;
            self.accounts.update_queued_reply_bytes(vat.get_charged_account(), reply_difference);
            self.update_queued_count(vat, kind, previous_count, message_count);
            self.open_batch.mark_dirty(vat);
        }
        result
    }

    /// Like [`Self::update_inbox`], for an `update` that adds or consumes at most one message, which `account` caused.
    fn update_messages(
        &mut self,
        vat: &mut Vat,
        kind: InboxKind,
        account: AccountId,
        update: impl FnOnce(&mut Inbox, &BatchTracker),
    ) {
        let size_change_bytes = self.update_inbox(vat, kind, |inbox, batches| {
            let previous_bytes = inbox.counters().call_bytes;
            update(inbox, batches);
            inbox.counters().call_bytes as i64 - previous_bytes as i64
        });
        if size_change_bytes != 0 {
            self.delivery.waiting_calls.count_call(Flow { target: vat.id, account }, size_change_bytes);
        }
    }

    /// Returns whether the shard's inboxes have used their budget, or this one its part of that.
    fn is_inbox_memory_full(&self, vat: &Vat, kind: InboxKind) -> bool {
        let inbox_bytes = vat.inboxes[kind as usize].as_ref().map_or(0, |inbox| inbox.get_memory_bytes());
        let budget_bytes = self.delivery.inbox_budget_bytes;
        self.delivery.inbox_memory_bytes >= budget_bytes || inbox_bytes >= budget_bytes / INBOX_BUDGET_DIVISOR
    }

    pub fn enqueue_message(&mut self, vat: &mut Vat, kind: InboxKind, message: &Message) {
        let is_full = self.is_inbox_memory_full(vat, kind);
        self.update_messages(vat, kind, message.account, |inbox, batches| {
            inbox.push_message(message, is_full, batches)
        });
    }

    /// Returns the next message of `vat`, and the inbox in which it stays until [`Self::consume_message`] or
    /// [`Self::block_message`].
    #[inline]
    pub fn find_next_message(
        &mut self,
        vat: &mut Vat,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Message, Option<InboxKind>)>, StateError> {
        if vat.find_inbox(InboxKind::Deferred).is_some() && !vat.is_deferring() {
            let found = self.peek_message(vat, InboxKind::Deferred, state)?;
            // Other senders pass a blocked one, except during a drain, when their calls would reach the old code.
            if found.is_some() || vat.drain.is_some() {
                return Ok(found);
            }
        }
        if vat.find_inbox(InboxKind::Backlog).is_some() {
            self.find_message_beside_backlog(vat, state)
        } else {
            Ok(self.delivery.arrivals.pop_message(&mut vat.arrivals).map(|message| (message, None)))
        }
    }

    /// Alternates between the backlog and the arrivals of the senders that have no part in it. One account's backlog
    /// therefore costs the messages of others no write, no read and no further commit.
    fn find_message_beside_backlog(
        &mut self,
        vat: &mut Vat,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Message, Option<InboxKind>)>, StateError> {
        let is_arrival_next = self.update_inbox(vat, InboxKind::Backlog, |inbox, _| {
            inbox.is_arrival_next ^= true;
            inbox.is_arrival_next
        });
        if !is_arrival_next && let Some(found) = self.peek_message(vat, InboxKind::Backlog, state)? {
            return Ok(Some(found));
        }
        while let Some(message) = self.delivery.arrivals.pop_message(&mut vat.arrivals) {
            if !vat.inboxes[InboxKind::Backlog as usize]
                .as_ref()
                .is_some_and(|inbox| inbox.holds_sender(message.sender))
            {
                return Ok(Some((message, None)));
            }
            self.enqueue_message(vat, InboxKind::Backlog, &message);
        }
        self.peek_message(vat, InboxKind::Backlog, state)
    }

    fn peek_message(
        &mut self,
        vat: &mut Vat,
        kind: InboxKind,
        state: &mut dyn StateReader,
    ) -> Result<Option<(Message, Option<InboxKind>)>, StateError> {
        let read_bytes = if self.delivery.inbox_memory_bytes < self.delivery.inbox_budget_bytes {
            READ_BYTES
        } else {
            MIN_READ_BYTES
        };
        let is_full = self.is_inbox_memory_full(vat, kind);
        let message = self.update_inbox(vat, kind, |inbox, _| inbox.peek_message(state, read_bytes, is_full))?;
        Ok(message.map(|message| (message, Some(kind))))
    }

    /// Makes the oldest deferred message of `sender` the next one of that inbox.
    pub fn peek_deferred_sender(
        &mut self,
        vat: &mut Vat,
        sender: VatId,
        state: &mut dyn StateReader,
    ) -> Result<SenderHead, StateError> {
        self.update_inbox(vat, InboxKind::Deferred, |inbox, _| inbox.peek_sender(sender, state))
    }

    /// Returns some of the deferred calls that expect a reply, and stops `vat` until their removal has committed.
    pub fn remove_deferred_calls(
        &mut self,
        vat: &mut Vat,
        state: &mut dyn StateReader,
    ) -> Result<Vec<Message>, StateError> {
        let calls =
            self.update_inbox(vat, InboxKind::Deferred, |inbox, _| inbox.remove_refusable_calls(state, READ_BYTES))?;
        self.wait_for_commit(vat);
        Ok(Vec::from_iter(calls.into_iter().map(|(call, size_bytes)| {
            self.delivery
                .waiting_calls
                .count_call(Flow { target: vat.id, account: call.account }, -(size_bytes as i64));
            call
        })))
    }

    pub fn consume_message(&mut self, vat: &mut Vat, source: Option<InboxKind>, account: AccountId) {
        if let Some(kind) = source {
            self.update_messages(vat, kind, account, |inbox, batches| inbox.consume_message(account, batches));
        }
    }

    /// Keeps `message` as the next one of `vat`, across batches too. Returns the inbox that holds it.
    pub fn retain_message(&mut self, vat: &mut Vat, source: Option<InboxKind>, message: &Message) -> InboxKind {
        source.unwrap_or_else(|| {
            self.update_messages(vat, InboxKind::Backlog, message.account, |inbox, _| inbox.push_next_message(message));
            InboxKind::Backlog
        })
    }

    /// Keeps `message` queued, and skips its sender until the next retry.
    pub fn block_message(&mut self, vat: &mut Vat, source: Option<InboxKind>, message: &Message) {
        let kind = self.retain_message(vat, source, message);
        self.update_inbox(vat, kind, |inbox, _| inbox.block_next_sender());
    }

    /// Keeps `message` queued, and skips its sender until `flow` has recovered.
    pub fn postpone_message(&mut self, vat: &mut Vat, source: Option<InboxKind>, message: &Message, flow: Flow) {
        let kind = self.retain_message(vat, source, message);
        self.update_inbox(vat, kind, |inbox, _| inbox.postpone_next_sender(flow));
        self.scheduling.blocked_inputs.postponed_calls.insert((vat.id, flow));
    }

    fn enqueue_arrivals(&mut self, vat: &mut Vat) {
        while let Some(message) = self.delivery.arrivals.pop_message(&mut vat.arrivals) {
            self.enqueue_message(vat, InboxKind::Backlog, &message);
        }
    }

    /// Makes the messages that `vat` has not run durable.
    pub fn write_inboxes(&mut self, vat: &mut Vat, batch: &mut WriteBatch) {
        self.enqueue_arrivals(vat);
        for entry in &mut vat.inboxes {
            let Some(inbox) = entry else { continue };
            inbox.write_changes(batch, &self.batches);
            if inbox.has_tail() {
                self.batches.add_waiter(vat.id);
            } else if inbox.counters().message_count == 0 {
                *entry = None;
            }
        }
    }
}
