//! Orders the [changes](super::wallet_changes) of one subject's wallet and their answers, and bounds those of one account.

use std::collections::{BTreeSet, VecDeque};

use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{PENDING_CALLS, WALLET_QUEUES, WALLET_TASK_BYTES, create_key, create_name_key};
use kenvat_protocol::{AccountId, ShardId};
use kenvat_shard_state::{Failure, RefusalRule, Value};
use serde::{Deserialize, Serialize};

use super::peer::{Caller, Continuation, PendingCall};
use super::wallet_changes::{FacetsByShard, WalletTask};
use super::{BuiltInObjects, Call};

/// Bounds the work of one reply, after which all tasks of a subject can end.
const MAX_SUBJECT_TASK_COUNT: usize = 256;
const MAX_ACCOUNT_TASK_BYTES: u64 = 64 << 20;
/// What a task weighs besides its encoding, for its keys and its requests.
const TASK_OVERHEAD_BYTES: u64 = 256;

/// What a task has while it is in its subject's queue.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct QueueEntry {
    /// That of the reference that was called, which a rotation ends.
    pub home_object_id: u64,
    /// Whether the task is a `get_wallet`.
    pub is_read: bool,
    charged_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct SubjectQueue {
    /// The id of each task's pending call, and whether it is a deletion. The first task runs, and has another id for each request.
    tasks: VecDeque<(u64, bool)>,
    /// The pending call of the newest [`FacetClosure`] while that is unanswered, and the shards that it has asked.
    closure: Option<(u64, BTreeSet<ShardId>)>,
}

/// A change that has taken effect in the home, and is answered when no shard has an open facet of an earlier version of the wallet.
#[derive(Serialize, Deserialize)]
pub struct FacetClosure {
    account: AccountId,
    subject: String,
    entry: QueueEntry,
    /// `None` after a deletion.
    wallet: Option<ObjectReference>,
    missing_reply_count: u32,
}

fn create_queue_key(account: AccountId, subject: &str) -> StateKey {
    create_name_key(WALLET_QUEUES, account.0, subject)
}

impl BuiltInObjects<'_, '_> {
    fn read_queue(&mut self, key: StateKey) -> Result<SubjectQueue, StateError> {
        Ok(self.read_record(key)?.unwrap_or_default())
    }

    fn save_queue(&mut self, key: StateKey, queue: &SubjectQueue) {
        if queue.tasks.is_empty() && queue.closure.is_none() {
            self.services.overlay.delete(key);
        } else {
            self.services.overlay.put_record(key, queue);
        }
    }

    /// Returns whether a queued task may create the missing wallet of `subject`, or delete the one that `exists`.
    pub(super) fn may_change_existence(
        &mut self,
        account: AccountId,
        subject: &str,
        exists: bool,
    ) -> Result<bool, StateError> {
        let queue = self.read_queue(create_queue_key(account, subject))?;
        Ok(queue.tasks.iter().any(|&(_, is_deletion)| is_deletion || !exists))
    }

    /// Returns whether `task` is the first of its subject, which the caller must then run. Any other is saved.
    pub(super) fn enqueue_wallet_task(
        &mut self,
        call: &Call<'_>,
        task: &mut WalletTask,
        is_read: bool,
    ) -> Result<bool, Failure> {
        let (key, bytes_key) =
            (create_queue_key(task.account, &task.subject), create_key(WALLET_TASK_BYTES, task.account.0));
        let (mut queue, charged_bytes) = (self.read_queue(key)?, TASK_OVERHEAD_BYTES + encode_value(task).len() as u64);
        let total_bytes = self.read_record::<u64>(bytes_key)?.unwrap_or(0) + charged_bytes;
        if queue.tasks.len() >= MAX_SUBJECT_TASK_COUNT || total_bytes > MAX_ACCOUNT_TASK_BYTES {
            let flow_control = &mut self.services.router.flow_control;
            return Err(flow_control.count_refusal(call.caller.account, RefusalRule::BuiltInWork).into());
        }
        self.services.overlay.put_record(bytes_key, &total_bytes);
        task.queue_entry = Some(QueueEntry { home_object_id: call.target.object_id, is_read, charged_bytes });
        let (is_first, call_id) = (queue.tasks.is_empty(), self.services.allocate_serial());
        queue.tasks.push_back((call_id, task.is_deletion()));
        self.save_queue(key, &queue);
        if !is_first {
            self.save_pending_call(call_id, &PendingCall::new(call, Continuation::Wallet(std::mem::take(task))));
        }
        Ok(is_first)
    }

    /// Removes `task`, which has failed or has taken effect, and returns the next of its subject.
    pub(super) fn dequeue_wallet_task(
        &mut self,
        task: &WalletTask,
    ) -> Result<Option<(WalletTask, Caller)>, StateError> {
        if task.queue_entry.is_none() {
            return Ok(None);
        }
        let key = create_queue_key(task.account, &task.subject);
        let mut queue = self.read_queue(key)?;
        queue.tasks.pop_front();
        self.save_queue(key, &queue);
        let Some(call_key) = queue.tasks.front().map(|&(call_id, _)| create_key(PENDING_CALLS, call_id)) else {
            return Ok(None);
        };
        let Some(PendingCall { caller, continuation: Continuation::Wallet(next_task) }) = self.read_record(call_key)?
        else {
            return Err(StateError(format!("the queued wallet task {} has no record", call_key.parts[0])));
        };
        self.services.overlay.delete(call_key);
        Ok(Some((next_task, caller)))
    }

    /// Must accompany the answer to each task with an entry.
    pub(super) fn release_queue_entry(&mut self, account: AccountId, entry: &QueueEntry) -> Result<(), StateError> {
        let key = create_key(WALLET_TASK_BYTES, account.0);
        match self.read_record::<u64>(key)?.unwrap_or(0).saturating_sub(entry.charged_bytes) {
            0 => self.services.overlay.delete(key),
            total_bytes => self.services.overlay.put_record(key, &total_bytes),
        }
        Ok(())
    }

    /// Closes `facets`, and answers the queued `task` with `wallet` once those and the facets of all earlier changes are closed.
    pub(super) fn start_facet_closure(
        &mut self,
        task: &WalletTask,
        caller: Caller,
        mut facets: FacetsByShard,
        wallet: Option<ObjectReference>,
    ) -> Result<(), StateError> {
        let (account, subject) = (task.account, task.subject.clone());
        let (key, entry) = (create_queue_key(account, &subject), task.queue_entry.expect("the task is queued"));
        let mut queue = self.read_queue(key)?;
        for shard in queue.closure.take().into_iter().flat_map(|(_, shards)| shards) {
            facets.entry(shard).or_default();
        }
        let closure = FacetClosure { account, subject, entry, wallet, missing_reply_count: facets.len() as u32 };
        if facets.is_empty() {
            return self.finish_facet_closure(&closure, caller);
        }
        let reply = self.allocate_reply_target();
        queue.closure = Some((reply.call_id, facets.keys().copied().collect()));
        self.save_queue(key, &queue);
        self.close_facets(account, facets, Some(reply));
        self.save_pending_call(
            reply.call_id,
            &PendingCall { caller, continuation: Continuation::FacetClosure(closure) },
        );
        Ok(())
    }

    /// Counts one shard's answer to the pending call `call_id`, and returns whether it was the last.
    pub(super) fn continue_facet_closure(
        &mut self,
        closure: &mut FacetClosure,
        caller: Caller,
        call_id: u64,
    ) -> Result<bool, StateError> {
        closure.missing_reply_count -= 1;
        if closure.missing_reply_count > 0 {
            return Ok(false);
        }
        let key = create_queue_key(closure.account, &closure.subject);
        let mut queue = self.read_queue(key)?;
        if queue.closure.take_if(|&mut (newest_call_id, _)| newest_call_id == call_id).is_some() {
            self.save_queue(key, &queue);
        }
        self.finish_facet_closure(closure, caller).map(|()| true)
    }

    fn finish_facet_closure(&mut self, closure: &FacetClosure, caller: Caller) -> Result<(), StateError> {
        self.answer_caller(caller, &closure.wallet.clone().map_or(Value::Null, Value::Reference));
        self.release_queue_entry(closure.account, &closure.entry)
    }
}
