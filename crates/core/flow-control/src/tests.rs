//! The queues of a sender whose leader has changed.

use bytes::Bytes;
use kenvat_protocol::VatId;
use kenvat_protocol::message::{MessageKind, ObjectReference};
use kenvat_protocol::state::MemoryState;

use super::*;

const STOPPED_ACCOUNT: AccountId = AccountId(1);

/// Queues a call of [`STOPPED_ACCOUNT`] and one of another account between two vats with `role`. Returns how many a new
/// leader sends, before and after the receiver has answered that it stops the first account.
fn count_messages_sent_after_failover(role: Role, is_holding: bool) -> [u64; 2] {
    let (options, mut state, now) = (FlowOptions::default(), MemoryState::default(), Timestamp::ZERO);
    let [sender, receiver] = [1, 2].map(|shard| VatId::new(ShardId(shard), role, 1));
    let mut old_leader = FlowControl::open(&mut state, options, now).unwrap();
    for account in [STOPPED_ACCOUNT, AccountId(2)] {
        let (target, method) = (ObjectReference::new(receiver, 1), Default::default());
        let kind =
            MessageKind::Call { target, method, reply: None, is_pre_admitted: true, is_urgent: false, growth_bytes: 0 };
        let message = Message { sender, account, kind, references: Default::default(), payload: Bytes::new().into() };
        old_leader.enqueue_message(&message, Charge::from_message(&message));
    }
    let mut batch = WriteBatch::default();
    old_leader.write_changes(&mut batch, BatchId(1));
    state.apply_batch(&batch.into_bytes()).unwrap();

    let mut new_leader = FlowControl::open(&mut state, options, now).unwrap();
    new_leader.set_shard_count(2, options);
    let mut transport = Transport::new(sender.shard(), Channels::default());
    [false, true].map(|has_answer| {
        if has_answer {
            new_leader.handle_stop(
                Flow { target: receiver, account: STOPPED_ACCOUNT },
                kenvat_shard_state::StopReason::QueueFull,
                is_holding,
            );
        }
        new_leader.release_messages(&mut transport, &mut state).unwrap();
        2 - new_leader.queues.count_messages()
    })
}

#[test]
fn stop_of_one_account_holds_no_kernel_request_after_a_failover() {
    assert_eq!(count_messages_sent_after_failover(Role::Kernel, true), [0, 2]);
}

#[test]
fn stopped_call_waits_after_a_failover_only_for_a_receiver_without_disk_space() {
    assert_eq!(count_messages_sent_after_failover(Role::Contract, true), [0, 0]);
    assert_eq!(count_messages_sent_after_failover(Role::Contract, false), [0, 2]);
}

#[test]
fn receipt_bypasses_the_channel_only_if_no_earlier_message_of_its_ledger_can_be_in_it() {
    let (shard, mut state, now) = (ShardId(1), MemoryState::default(), Timestamp::ZERO);
    let mut flow_control = FlowControl::open(&mut state, FlowOptions::default(), now).unwrap();
    let create_reply = |ledger_index, vat| {
        let target = kenvat_protocol::message::ReplyTarget { vat, call_id: 1, account: STOPPED_ACCOUNT };
        let ledger = VatId::new(ShardId(3), Role::Ledger, ledger_index);
        Message::new_reply(ledger, STOPPED_ACCOUNT, target, kenvat_protocol::Status::Ok, Bytes::new())
    };
    let [trader, other_trader] = [1, 2].map(|index| VatId::new(shard, Role::Contract, index));
    let mut transport = Transport::new(shard, Channels::open(shard, &mut state, now).unwrap());
    flow_control.send_message(&mut create_reply(1, trader), &mut transport);
    let mut is_immediate = |receipt, transport: &mut Transport| {
        flow_control.send_receipt(&mut { receipt }, transport);
        transport.immediate_messages.pop_front().is_some()
    };
    let receipts = [(1, trader), (2, trader), (1, other_trader), (1, VatId::new(ShardId(2), Role::Contract, 1))];
    let results = receipts.map(|(ledger_index, vat)| is_immediate(create_reply(ledger_index, vat), &mut transport));
    assert_eq!(results, [false, true, true, false]);

    // A new leader does not know whose messages the channel holds.
    let mut transport = Transport::new(shard, transport.channels);
    assert!(!is_immediate(create_reply(2, other_trader), &mut transport));
}
