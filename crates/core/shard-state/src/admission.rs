//! What senders ask of flow control, and where their messages go.

use kenvat_protocol::message::{Message, ReplyTarget};
use kenvat_protocol::{AccountId, OverloadCause, Role, ShardId, VatId};

use crate::{Flow, RefusalRule};

/// Decides whether a shard takes more work. The provided methods admit everything.
pub trait Admission {
    /// Decides whether a new call may be sent. The turn that asks can still fail, and then sends nothing.
    fn admit_call(&mut self, sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), OverloadCause>;

    /// Decides whether a delivered `call`, whose reply would go to `target`, may run at the expense of `account`.
    fn admit_turn(&mut self, _call: &Message, _account: AccountId, _target: ReplyTarget) -> Result<(), OverloadCause> {
        Ok(())
    }

    /// Returns whether a forwarded one-way call, which overload does not refuse, can be saved. Its space is freed by the
    /// receiving shard, and not by a turn of its target.
    fn has_call_space(&mut self, _sender: VatId, _flow: Flow) -> bool {
        true
    }

    /// Returns whether a reply of `vat`, in a turn that is charged to `account`, fits into the space of its caller.
    fn has_reply_space(&self, _vat: VatId, _account: AccountId, _target: ReplyTarget) -> bool {
        true
    }

    /// Returns whether the waiting messages that `account` has produced leave room for a reply beyond its caller's space.
    fn has_producer_space(&self, _account: AccountId, _quota_bytes: u64) -> bool {
        false
    }

    /// Returns whether the inputs that make system contracts add to `flow` should wait.
    fn exceeds_window(&self, _flow: Flow) -> bool {
        false
    }

    /// Returns whether what waits for `flow` follows from an outage or from long round trips, and not from a lack of time at its
    /// receiver. Refusals would then gain nothing.
    fn is_wait_transient(&self, _flow: Flow) -> bool {
        false
    }

    /// Records that messages of `size_bytes` in total wait at their sender because `flow`
    /// [exceeds its window](Self::exceeds_window). They count as its demand.
    fn record_backlog(&mut self, _flow: Flow, _size_bytes: u64) {}

    /// Makes the message of `flow` that has just been sent take `size_bytes` more of its window.
    fn charge_window(&mut self, _flow: Flow, _size_bytes: u64) {}

    /// Returns false during a burst if a new offer to the escrow on `_shard` would wait long in its channel.
    fn can_take_offer(&mut self, _shard: ShardId) -> bool {
        true
    }

    /// Makes the message of `flow` that has just been sent take more of its window, because it adds `items` to a purse.
    ///
    /// That runs on delivery, ahead of other accounts' messages, and its time grows with the ranges of `items`. With their square, a
    /// few take nothing of a window, and the most that an amount can have fill the largest one.
    #[inline]
    fn charge_items(&mut self, flow: Flow, items: &[u64]) {
        let gap_count = items.windows(2).filter(|pair| pair[0].abs_diff(pair[1]) > 1).count();
        if gap_count > 0 {
            self.charge_window(flow, (gap_count as u64 + 1).pow(2));
        }
    }

    /// Returns a flow of `account` to vats with `role` that [exceeds its window](Self::exceeds_window).
    fn find_flow_exceeding_window(&self, _account: AccountId, _role: Role) -> Option<Flow> {
        None
    }

    /// Returns whether saved large replies have been sent since the previous call.
    fn take_freed_reply_space(&mut self) -> bool {
        false
    }

    /// Records that a contract has passed a one-way call of `source` on to `flow`. While `flow` is stopped, so is `source`.
    fn record_forward(&mut self, _source: Flow, _flow: Flow) {}

    /// Tells `peer` that the journal of the partition `journal.target` has no disk space, because its issuer `journal.account` has none.
    fn stop_journal(&mut self, _peer: ShardId, _journal: Flow) {}

    /// Returns whether [`Self::stop_journal`] applies to this shard.
    fn is_journal_stopped(&self, _journal: Flow) -> bool {
        false
    }

    /// Returns the sequence number of the last message on each channel that has had one, the shard's own included.
    fn list_sent_sequences(&self) -> Vec<(ShardId, u64)> {
        Vec::new()
    }

    /// Returns the sequence number through which `peer` has committed the handling of this shard's messages.
    fn get_acknowledged_sequence(&self, _peer: ShardId) -> u64 {
        0
    }

    /// Counts a refusal that the vats have decided by a quota.
    fn count_refusal(&mut self, _account: AccountId, _rule: RefusalRule) {}
}

/// Takes the output of turns and native services, including messages to vats of the same shard.
pub trait MessageSink: Admission {
    fn send(&mut self, message: Message);

    /// See [`Host::send_receipt`](crate::Host::send_receipt).
    fn send_receipt(&mut self, message: Message) {
        self.send(message);
    }
}
