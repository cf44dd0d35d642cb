//! Decides which messages wait in a vat's deferred inbox, and keeps each sender's order between its two inboxes.

use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{OverloadCause, Role, Status};
use kenvat_shard_state::{Refusal, RefusalRule, is_system_contract};

use super::inbox::{Inbox, SenderHead};
use super::queues::READ_BYTES;
use crate::management::lifecycle::create_suspended_refusal;
use crate::scheduling::dispatch::Dispatcher;
use crate::state::vat::InboxKind;

/// What one step through a deferred inbox takes from the slice.
const SWEEP_STEP_FUEL: u64 = 8 * READ_BYTES;

impl Dispatcher<'_, '_> {
    /// Returns false if the vat's next `message`, which inbox `source` holds, has to wait. Replaces both arguments if an earlier
    /// message of its sender must run first.
    #[inline]
    pub fn apply_deferral(
        &mut self,
        message: &mut Message,
        source: &mut Option<InboxKind>,
    ) -> Result<bool, StateError> {
        if *source == Some(InboxKind::Deferred) || self.vat.record.is_suspended {
            return Ok(true);
        }
        let deferred_inbox = self.vat.find_inbox(InboxKind::Deferred);
        let is_behind = deferred_inbox.is_some_and(|inbox| inbox.holds_sender(message.sender));
        let must_wait = if self.vat.drain.is_some() {
            // Tasks depend on the calls of escrows, ledgers and their own vat, as a seller does on its counteroffer.
            matches!(message.kind, MessageKind::Call { .. })
                && !is_system_contract(message.sender)
                && message.sender != self.vat.id
        } else {
            is_behind
        };
        if must_wait {
            self.charge_message_copy(message);
            self.shared.enqueue_message(self.vat, InboxKind::Deferred, message);
            self.shared.consume_message(self.vat, *source, message.account);
            return Ok(false);
        }
        if is_behind {
            let Some(next) = self.release_earlier_message(message.take(), *source)? else { return Ok(false) };
            (*message, *source) = next;
        }
        Ok(true)
    }

    /// A task may await `message`, which must not overtake the deferred calls of its sender. Those therefore run first.
    /// A client has no say in its session's replies, so its calls are refused instead of reaching the old code.
    #[cold]
    fn release_earlier_message(
        &mut self,
        message: Message,
        source: Option<InboxKind>,
    ) -> Result<Option<(Message, Option<InboxKind>)>, StateError> {
        match self.shared.peek_deferred_sender(self.vat, message.sender, self.context.state)? {
            SenderHead::Absent => return Ok(Some((message, source))),
            SenderHead::Ready(earlier_message) => {
                self.shared.retain_message(self.vat, source, &message);
                let is_call = matches!(earlier_message.kind, MessageKind::Call { .. });
                if !is_call || message.sender.role() != Some(Role::Session) {
                    return Ok(Some((earlier_message, Some(InboxKind::Deferred))));
                }
                self.shared.consume_message(self.vat, Some(InboxKind::Deferred), earlier_message.account);
                self.sink.count_refusal(earlier_message.account, RefusalRule::Upgrade);
                let (cause, id) = (OverloadCause::VatBusy, self.vat.id);
                let reason =
                    format!("{cause}: the upgrade of vat {id} waits for a later reply of this session; retry later");
                self.refuse_message(earlier_message, &Refusal::new(Status::Overloaded, reason));
            }
            SenderHead::Blocked => self.shared.block_message(self.vat, source, &message),
            SenderHead::Uncommitted => {
                self.shared.retain_message(self.vat, source, &message);
                self.shared.wait_for_commit(self.vat);
            }
        }
        Ok(None)
    }

    /// Refuses some of the deferred calls of a suspended vat. Returns false if it has none.
    #[cold]
    pub fn refuse_deferred_calls(&mut self) -> Result<bool, StateError> {
        if !self.vat.find_inbox(InboxKind::Deferred).is_some_and(Inbox::needs_sweep) {
            return Ok(false);
        }
        self.fuel_used += SWEEP_STEP_FUEL;
        let refusal = create_suspended_refusal(self.vat.id);
        for call in self.shared.remove_deferred_calls(self.vat, self.context.state)? {
            self.refuse_message(call, &refusal);
        }
        Ok(true)
    }
}
