//! The queues of a sender whose leader has changed.

use bytes::Bytes;
use kenvat_protocol::message::{MessageKind, ObjectReference};
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::{AccountId, VatId};

use super::*;

const STOPPED_ACCOUNT: AccountId = AccountId(1);

/// Queues a call of [`STOPPED_ACCOUNT`] and one of another account between two vats with `role`. Returns how many a new
/// leader sends, before and after the receiver has answered that it stops the first account.
fn count_messages_sent_after_failover(role: Role) -> [u64; 2] {
    let (options, mut state, now) = (FlowOptions::default(), MemoryState::default(), Timestamp::ZERO);
    let [sender, receiver] = [1, 2].map(|shard| VatId::new(ShardId(shard), role, 1));
    let mut old_leader = FlowControl::open(&mut state, options, now).unwrap();
    for account in [STOPPED_ACCOUNT, AccountId(2)] {
        let (target, method) = (ObjectReference::new(receiver, 1), Default::default());
        let kind = MessageKind::Call { target, method, reply: None, is_pre_admitted: true, is_urgent: false };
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
            new_leader.handle_stop(Flow { target: receiver, account: STOPPED_ACCOUNT }, Some(OverloadCause::WorkRate));
        }
        new_leader.release_messages(&mut transport, &mut state).unwrap();
        2 - new_leader.queues.count_messages()
    })
}

#[test]
fn stop_of_one_account_holds_no_kernel_request_after_a_failover() {
    assert_eq!(count_messages_sent_after_failover(Role::Kernel), [0, 2]);
}

#[test]
fn stopped_call_still_waits_after_a_failover() {
    assert_eq!(count_messages_sent_after_failover(Role::Contract), [0, 0]);
}

#[test]
fn queue_of_0_2_0_for_a_session_may_hold_a_reply() {
    let (options, mut state, now) = (FlowOptions::default(), MemoryState::default(), Timestamp::ZERO);
    let pair = (VatId::new(ShardId(1), Role::Contract, 1), VatId::new(ShardId(2), Role::Session, 1));
    let target = kenvat_protocol::message::ReplyTarget { vat: pair.1, call_id: 1, account: STOPPED_ACCOUNT };
    let reply = Message::new_reply(pair.0, STOPPED_ACCOUNT, target, kenvat_protocol::Status::Ok, Bytes::new());
    let (mut old_leader, mut batch) = (FlowControl::open(&mut state, options, now).unwrap(), WriteBatch::default());
    old_leader.enqueue_message(&reply, Charge::from_message(&reply));
    old_leader.write_changes(&mut batch, BatchId(1));
    state.apply_batch(&batch.into_bytes()).unwrap();
    let (_, record) =
        state.values.iter_mut().find(|(key, _)| key.table == kenvat_protocol::tables::WAITING_PAIRS).unwrap();
    // That version saved no `awaited_count`.
    record.truncate(record.len() - 1);
    assert_eq!(FlowControl::open(&mut state, options, now).unwrap().queues.get_awaited_count(pair), 1);
}
