//! Refuses a new call before it is saved, and postpones the work that would add to a full queue.

use kenvat_channels::{Channels, MAX_WAIT};
use kenvat_protocol::{AccountId, Clock, OverloadCause, Role, VatId};
use kenvat_shard_state::{Flow, RefusalRule, StopReason, is_trusted};

use super::queues::SpaceOwner;
use super::{CallAccounts, FlowControl, LoadShedder};

/// An account's own queue delays no other account, so it may hold this multiple of [`MAX_WAIT`].
const OWN_WAIT_FACTOR: u32 = 2;
/// A light flow may wait in a channel this many times as long, so that the accounts which fill it are refused first.
const LIGHT_WAIT_FACTOR: u64 = 2;

impl FlowControl {
    /// Counts a refusal of a call of `account`, and returns its cause.
    #[cold]
    pub fn count_refusal(&mut self, account: AccountId, rule: RefusalRule) -> OverloadCause {
        *self.refusal_counts.entry(rule).or_default() += 1;
        *self.account_refusal_counts.entry(account).or_default() += 1;
        rule.to_cause()
    }

    /// Returns how many calls of `account` this leader has refused.
    pub fn get_refusal_count(&self, account: AccountId) -> u64 {
        self.account_refusal_counts.get(&account).copied().unwrap_or(0)
    }

    /// Decides on a new call of `sender` in `flow`. An urgent one has twice each limit.
    #[inline]
    pub fn admit_call(
        &mut self,
        sender: VatId,
        flow: Flow,
        is_urgent: bool,
        channels: &Channels,
    ) -> Result<(), OverloadCause> {
        match self.find_overload(sender, flow, 1 + u32::from(is_urgent), channels) {
            None => Ok(()),
            Some(rule) => Err(self.count_refusal(flow.account, rule)),
        }
    }

    /// Decides on a client's call before [`Self::admit_call`]. A call to a built-in object has no `accounts`, so that an
    /// operator can act during an overload.
    #[inline]
    pub fn admit_request(
        &mut self,
        accounts: Option<CallAccounts>,
        is_urgent: bool,
        shedder: &LoadShedder,
        clock: Clock,
    ) -> Result<(), OverloadCause> {
        // An urgent call has already waited, and its refusal would cost the shard about as much as its admission.
        let Some(accounts) = accounts.filter(|_| !is_urgent) else { return Ok(()) };
        // Simultaneous calls get the same answer however long each has been queued.
        let unix_time_us = clock.unix_time_us.saturating_sub(self.request_wait.total.as_micros() as u64);
        let rule = if self.request_wait.for_other_accounts > MAX_WAIT {
            RefusalRule::SharedRequestWait
        } else if self.request_wait.is_too_long() {
            RefusalRule::RequestWait
        } else if !shedder.is_window_open(accounts, Clock { unix_time_us, ..clock }) {
            RefusalRule::SheddingWindow
        } else {
            return Ok(());
        };
        Err(self.count_refusal(accounts.sender, rule))
    }

    #[inline]
    fn find_overload(&mut self, sender: VatId, flow: Flow, factor: u32, channels: &Channels) -> Option<RefusalRule> {
        let (can_wait, peer, now) = (!is_trusted(sender), flow.target.shard(), self.now);
        let is_urgent = factor > 1 && can_wait;
        for (_, stop) in self.stops.find_stops(flow) {
            let is_refused = match stop.report.map(|report| report.reason) {
                None => false,
                // A vat that is only slow lifts its stop soon, also after an outage.
                Some(StopReason::SlowTarget) => !(is_urgent || (can_wait && channels.is_recovering(peer, now))),
                Some(_) => !is_urgent || stop.start + MAX_WAIT * factor <= now,
            };
            if is_refused {
                return stop.report.map(|report| report.reason.to_rule());
            }
        }
        let limit_bytes = self.get_waiting_limit();
        let has_space = self.queues.has_space(SpaceOwner::from_call(flow), limit_bytes, (2 / factor).into())
            // All accounts share the channel, so a full one refuses only those that have used their windows.
            && (can_wait
                || channels.get_spilled_bytes(peer) < limit_bytes
                || self.windows.has_recorded_room(flow.widen_to_shard(), now));
        if !has_space {
            return Some(RefusalRule::CallSpace);
        }
        let is_behind = self.queues.get_length((sender, flow.target)) > 0;
        // A trusted target consumes every reply, and its queue is parked only until it has answered a new leader.
        if is_behind
            && !can_wait
            && !is_trusted(flow.target)
            && !self.scheduled_pairs.contains_key(&(sender, flow.target))
        {
            // It would take the caller's space behind replies that the receiver does not consume.
            return Some(RefusalRule::ReplySpace);
        }
        if can_wait
            && self.windows.is_wait_too_long(flow.widen_to_shard(), (OWN_WAIT_FACTOR * factor).into(), channels, now)
        {
            self.windows.record_refusal(flow.widen_to_shard());
            return Some(RefusalRule::WindowWait);
        }
        // A call of a system contract continues work that has been admitted. The account's window bounds what its urgent calls
        // add to the channel.
        let is_refused = can_wait
            && !is_urgent
            && channels.is_backlog_too_long(peer, 1)
            && (!self.windows.is_light(flow.widen_to_shard()) || channels.is_backlog_too_long(peer, LIGHT_WAIT_FACTOR));
        is_refused.then_some(RefusalRule::ChannelBacklog)
    }

    /// See [`Admission::record_forward`](kenvat_shard_state::Admission::record_forward).
    pub fn record_forward(&mut self, source: Flow, flow: Flow) {
        self.stops.record_forward(source, flow, self.now);
    }

    /// Returns whether the receiver of `flow` has stopped it.
    pub fn is_stopped(&self, flow: Flow) -> bool {
        self.stops.find_stops(flow).next().is_some()
    }

    /// Returns whether system contracts have overdrawn `flow`, to a shard that answers. The inputs that would add to it are
    /// then postponed. Messages between ledger services pass every stop, so a stopped flow to one counts as overdrawn.
    pub fn exceeds_window(&self, flow: Flow, channels: &Channels) -> bool {
        let is_stopped = flow.target.role() == Some(Role::Ledger) && self.is_stopped(flow);
        (self.windows.exceeds_window(flow) || is_stopped) && channels.is_live(flow.target.shard(), self.now)
    }

    /// See [`Admission::is_wait_transient`](kenvat_shard_state::Admission::is_wait_transient).
    pub fn is_wait_transient(&self, flow: Flow, channels: &Channels) -> bool {
        channels.is_recovering(flow.target.shard(), self.now) || self.windows.can_grow(flow)
    }

    /// See [`Admission::charge_window`](kenvat_shard_state::Admission::charge_window).
    pub fn charge_window(&mut self, flow: Flow, size_bytes: u64, channels: &mut Channels) {
        if self.windows.extend_last_charge(flow, size_bytes, self.now) {
            channels.request_acknowledgment(flow.target.shard());
        }
    }

    /// See [`Admission::record_backlog`](kenvat_shard_state::Admission::record_backlog).
    pub fn record_backlog(&mut self, flow: Flow, size_bytes: u64) {
        self.windows.record_backlog(flow, size_bytes, self.now);
    }

    /// Returns a flow of `account` to vats with `role` that [exceeds its window](Self::exceeds_window).
    #[inline]
    pub fn find_flow_exceeding_window(&self, account: AccountId, role: Role, channels: &Channels) -> Option<Flow> {
        let is_live = |flow: &Flow| flow.target.role() == Some(role) && channels.is_live(flow.target.shard(), self.now);
        self.windows.list_overdrawn_flows(account).iter().copied().find(is_live)
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::message::{Message, ReplyTarget};
    use kenvat_protocol::state::MemoryState;
    use kenvat_protocol::{ShardId, Status, Timestamp};

    use super::*;
    use crate::FlowOptions;
    use crate::Transport;

    const ACCOUNT: AccountId = AccountId(2);
    const LEDGER: VatId = VatId::new(ShardId(1), Role::Ledger, 1);
    const CALLER: VatId = VatId::new(ShardId(2), Role::Contract, 1);
    const REPLY_TARGET: ReplyTarget = ReplyTarget { vat: CALLER, call_id: 1, account: ACCOUNT };

    /// Returns a shard whose ledger has saved `reply_bytes` for a caller that has stopped its flow.
    fn save_unconsumed_reply(reply_bytes: usize) -> (FlowControl, Channels) {
        let (shard, now, state) = (LEDGER.shard(), Timestamp::ZERO, &mut MemoryState::default());
        let mut transport = Transport::new(shard, Channels::open(shard, state, now).unwrap());
        let options = FlowOptions { max_waiting_bytes: 1 << 20, ..FlowOptions::default() };
        let mut flow_control = FlowControl::open(state, options, now).unwrap();
        flow_control.handle_stop(Flow { target: CALLER, account: ACCOUNT }, StopReason::QueueFull, true);
        let reply = Message::new_reply(LEDGER, ACCOUNT, REPLY_TARGET, Status::Ok, vec![0; reply_bytes].into());
        flow_control.send_message(&mut { reply }, &mut transport);
        (flow_control, transport.channels)
    }

    #[test]
    fn system_contract_queues_no_call_of_another_account_behind_unconsumed_replies() {
        let (mut flow_control, channels) = save_unconsumed_reply(1_000);
        let results = [CALLER, VatId::new(CALLER.shard(), Role::Contract, 2)]
            .map(|target| flow_control.admit_call(LEDGER, Flow { target, account: AccountId(3) }, false, &channels));
        assert_eq!(results, [Err(OverloadCause::QueueFull), Ok(())]);
    }

    #[test]
    fn urgent_calls_pass_a_slow_target_and_the_first_second_of_a_full_queue() {
        for (reason, expected_results) in
            [(StopReason::SlowTarget, [true, true]), (StopReason::QueueFull, [true, false])]
        {
            let (mut flow_control, channels) = save_unconsumed_reply(1_000);
            let flow = Flow { target: LEDGER, account: ACCOUNT };
            flow_control.handle_stop(flow, reason, false);
            let results = [900, 1_000].map(|time_ms| {
                flow_control.now = Timestamp(time_ms * 1_000);
                assert_eq!(flow_control.admit_call(CALLER, flow, false, &channels), Err(reason.to_cause()));
                flow_control.admit_call(CALLER, flow, true, &channels).is_ok()
            });
            assert_eq!(results, expected_results);
        }
    }

    #[test]
    fn unconsumed_replies_refuse_calls_at_half_of_their_space_and_urgent_calls_at_all_of_it() {
        let results = [400_000, 600_000, 1_100_000].map(|reply_bytes| {
            let (mut flow_control, _) = save_unconsumed_reply(reply_bytes);
            [false, true].map(|is_urgent| flow_control.admit_turn(LEDGER, ACCOUNT, REPLY_TARGET, is_urgent).is_ok())
        });
        assert_eq!(results, [[true, true], [false, true], [false, false]]);
    }
}
