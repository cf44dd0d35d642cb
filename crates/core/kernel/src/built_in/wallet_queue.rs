//! Orders the [changes](super::wallet_changes) of one subject's wallet and their answers, and bounds those of one account.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_ledger::ids::PurseObject;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{PENDING_CALLS, WALLET_QUEUES, WALLET_TASK_BYTES, create_key, create_name_key};
use kenvat_protocol::{AccountId, Status};
use kenvat_shard_state::{Failure, Refusal, RefusalRule, Value, read_id_epoch};
use serde::{Deserialize, Serialize};

use super::peer::{Caller, Continuation, PendingCall};
use super::wallet_changes::{FacetsByShard, WalletTask};
use super::{BuiltInObjects, Call};
use crate::Context;
use crate::home_record::create_retired_home_refusal;
use crate::services::Services;

/// Bounds the work of one reply, after which all tasks of a subject can end.
const MAX_SUBJECT_TASK_COUNT: usize = 256;
const MAX_ACCOUNT_TASK_BYTES: u64 = 64 << 20;
/// Once the running change has waited this long, a deletion behind it fails all changes that are ahead of it.
const MAX_DELETION_WAIT_US: u64 = 3_000_000;
/// What a task weighs besides its encoding, for its keys and its requests.
const TASK_OVERHEAD_BYTES: u64 = 256;

/// What a task has while it is in its subject's queue.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct QueueEntry {
    /// That of the reference that was called, which a rotation ends.
    pub home_object_id: u64,
    /// Whether the task is a `get_wallet`.
    pub is_read: bool,
    /// That of the task's pending call, for all of its requests.
    pub call_id: u64,
    charged_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct SubjectQueue {
    /// The id of each task's pending call, and whether it is a deletion. The first task runs.
    tasks: VecDeque<(u64, bool)>,
    /// The same for the changes that have taken effect. They are answered in this order.
    closures: VecDeque<u64>,
    /// The shard's id epoch at the last change. Every restore draws another.
    id_epoch: u32,
    /// That of the last change's call. Every rotation gives the home another.
    home_object_id: u64,
    /// The shard's time when the first task started.
    start_time_us: u64,
}

/// A change that has taken effect in the home, and is answered when no shard has an open facet of an earlier version of the wallet.
#[derive(Clone, Serialize, Deserialize)]
pub struct FacetClosure {
    account: AccountId,
    subject: String,
    entry: QueueEntry,
    /// `None` after a deletion.
    wallet: Option<ObjectReference>,
    missing_reply_count: u32,
}

impl SubjectQueue {
    fn find_deletion_index(&self) -> Option<usize> {
        self.tasks.iter().position(|&(_, is_deletion)| is_deletion)
    }

    /// Sets the timeout of the running task, if a deletion waits behind it.
    fn schedule_timeout(&self, key: StateKey, services: &mut Services, context: &Context<'_>) {
        if self.find_deletion_index().is_some_and(|index| index > 0) {
            let wait_us = services.vats.get_time_us(context.clock).abs_diff(self.start_time_us);
            let deadline = context.clock.now + Duration::from_micros(MAX_DELETION_WAIT_US.saturating_sub(wait_us));
            services.wallet_timeouts.insert((deadline, key, self.tasks[0].0));
        }
    }
}

/// Sets the timeouts of an earlier leader again.
pub fn restore_wallet_timeouts(services: &mut Services, context: &mut Context<'_>) -> Result<(), StateError> {
    let range = StateKey::get_prefix_range(WALLET_QUEUES, &[]);
    for (key, queue) in services.overlay.scan_records::<SubjectQueue>(context.state, range, usize::MAX)? {
        queue.schedule_timeout(key, services, context);
    }
    Ok(())
}

fn create_queue_key(account: AccountId, subject: &str) -> StateKey {
    create_name_key(WALLET_QUEUES, account.0, subject)
}

fn create_missing_call_error(call_id: u64) -> StateError {
    StateError(format!("the queued change {call_id} of a wallet has no record"))
}

impl BuiltInObjects<'_, '_> {
    fn read_queue(&mut self, key: StateKey) -> Result<SubjectQueue, StateError> {
        Ok(self.read_record(key)?.unwrap_or_default())
    }

    fn save_queue(&mut self, key: StateKey, queue: &SubjectQueue) {
        if queue.tasks.is_empty() && queue.closures.is_empty() {
            self.services.overlay.delete(key);
        } else {
            self.services.overlay.put_record(key, queue);
        }
    }

    /// Fails the subject's changes for which `call` must not wait. It must precede each new task.
    ///
    /// A forced salvage can lose a request or its reply, and so can follow any restore. The tasks of a rotated home will fail anyway.
    pub(super) fn abort_stale_changes(&mut self, call: &Call<'_>, subject: &str) -> Result<(), StateError> {
        let (account, key) = (call.owner_account(), create_queue_key(call.owner_account(), subject));
        let Some(mut queue) = self.read_record::<SubjectQueue>(key)? else { return Ok(()) };
        let mut call_ids = Vec::from_iter(queue.tasks.drain(..).map(|(call_id, _)| call_id));
        let first_task_id = call_ids.first().copied();
        let refusal = if queue.id_epoch != read_id_epoch(self.context.state)? {
            call_ids.extend(queue.closures.drain(..));
            Refusal::new(Status::Abandoned, "a restore has interrupted the change of the wallet; repeat it")
        } else if queue.home_object_id != call.target.object_id {
            create_retired_home_refusal()
        } else {
            return Ok(());
        };
        self.save_queue(key, &queue);
        self.fail_queued_calls(account, (call_ids, first_task_id), &refusal)
    }

    /// Handles the next timeout that has passed. The deletion of an existing wallet is a revocation, which no outage of another
    /// purse's shard may delay.
    #[inline]
    pub fn run_wallet_timeout(&mut self) -> Result<(), StateError> {
        match self.services.wallet_timeouts.first() {
            Some(&(deadline, key, call_id)) if deadline <= self.context.clock.now => {
                self.services.wallet_timeouts.pop_first();
                self.run_waiting_deletion(key, call_id)
            }
            _ => Ok(()),
        }
    }

    /// Fails the tasks ahead of the first deletion of the queue `key` and runs it, if the task `call_id` is still running.
    fn run_waiting_deletion(&mut self, key: StateKey, call_id: u64) -> Result<(), StateError> {
        let mut queue = self.read_queue(key)?;
        let Some(index) = queue.find_deletion_index().filter(|_| queue.tasks[0].0 == call_id) else { return Ok(()) };
        let Some(PendingCall { continuation: Continuation::Wallet(task), .. }) =
            self.read_record(create_key(PENDING_CALLS, call_id))?
        else {
            return Err(create_missing_call_error(call_id));
        };
        if self.find_wallet(task.account, &task.subject)?.is_none() {
            return Ok(());
        }
        let call_ids = Vec::from_iter(queue.tasks.drain(..index).map(|(call_id, _)| call_id));
        let reason = "the wallet was deleted while the call waited for the shard of a purse";
        self.fail_queued_calls(task.account, (call_ids, Some(call_id)), &Refusal::new(Status::Conflict, reason))?;
        let deletion = self.start_first_task(key, queue)?;
        self.advance_wallet_tasks(deletion)?;
        self.run_own_requests()
    }

    /// `call_ids` have left their queue. Among them, `first_task_id` awaits a facet.
    fn fail_queued_calls(
        &mut self,
        account: AccountId,
        (call_ids, first_task_id): (Vec<u64>, Option<u64>),
        refusal: &Refusal,
    ) -> Result<(), StateError> {
        for call_id in call_ids {
            let PendingCall { caller, continuation } = self.take_queued_call(call_id)?;
            match continuation {
                Continuation::Wallet(task) => self.fail_wallet_task(&task, caller, refusal.clone())?,
                Continuation::FacetClosure(closure) => {
                    self.refuse_caller(caller, refusal.clone());
                    self.release_queue_entry(account, &closure.entry)?;
                }
                _ => return Err(create_missing_call_error(call_id)),
            }
        }
        if let Some(call_id) = first_task_id {
            let caller = Caller { account, reply: None };
            self.save_pending_call(call_id, &PendingCall { caller, continuation: Continuation::UnusedFacet });
        }
        Ok(())
    }

    /// Closes the facet in `reply`, whose task has failed meanwhile.
    pub(super) fn close_unused_facet(&mut self, account: AccountId, reply: &Message) {
        if let Some(Reference::Object(facet)) = reply.references.first()
            && let Some(PurseObject { key, .. }) = PurseObject::parse(facet.vat, facet.object_id)
        {
            self.close_facets(account, [(key.shard(), vec![key])].into(), None);
        }
    }

    fn take_queued_call(&mut self, call_id: u64) -> Result<PendingCall, StateError> {
        let key = create_key(PENDING_CALLS, call_id);
        let pending_call = self.read_record(key)?.ok_or_else(|| create_missing_call_error(call_id))?;
        self.services.overlay.delete(key);
        Ok(pending_call)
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
        let is_full =
            queue.tasks.len() + queue.closures.len() >= MAX_SUBJECT_TASK_COUNT || total_bytes > MAX_ACCOUNT_TASK_BYTES;
        // Only a repeated deletion can be refused. Each other one follows a creation, which these limits bound.
        let is_exempt = task.is_deletion() && !queue.tasks.back().is_some_and(|&(_, is_deletion)| is_deletion);
        if is_full && !is_exempt {
            let flow_control = &mut self.services.router.flow_control;
            return Err(flow_control.count_refusal(call.caller.account, RefusalRule::BuiltInWork).into());
        }
        self.services.overlay.put_record(bytes_key, &total_bytes);
        let (is_first, call_id) = (queue.tasks.is_empty(), self.services.allocate_serial());
        task.queue_entry = Some(QueueEntry { home_object_id: call.target.object_id, is_read, call_id, charged_bytes });
        (queue.id_epoch, queue.home_object_id) = (read_id_epoch(self.context.state)?, call.target.object_id);
        if is_first {
            queue.start_time_us = self.services.vats.get_time_us(self.context.clock);
        }
        let had_deletion = queue.find_deletion_index().is_some();
        queue.tasks.push_back((call_id, task.is_deletion()));
        if !had_deletion {
            queue.schedule_timeout(key, self.services, self.context);
        }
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
        self.start_first_task(key, queue)
    }

    /// Saves `queue`, and returns its first task, which the caller must run.
    fn start_first_task(
        &mut self,
        key: StateKey,
        mut queue: SubjectQueue,
    ) -> Result<Option<(WalletTask, Caller)>, StateError> {
        queue.start_time_us = self.services.vats.get_time_us(self.context.clock);
        queue.schedule_timeout(key, self.services, self.context);
        self.save_queue(key, &queue);
        let Some(&(call_id, _)) = queue.tasks.front() else { return Ok(None) };
        match self.take_queued_call(call_id)? {
            PendingCall { caller, continuation: Continuation::Wallet(next_task) } => Ok(Some((next_task, caller))),
            _ => Err(create_missing_call_error(call_id)),
        }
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
        facets: FacetsByShard,
        wallet: Option<ObjectReference>,
    ) -> Result<(), StateError> {
        let (account, subject) = (task.account, task.subject.clone());
        let (key, entry) = (create_queue_key(account, &subject), task.queue_entry.expect("the task is queued"));
        let mut queue = self.read_queue(key)?;
        queue.closures.push_back(entry.call_id);
        self.save_queue(key, &queue);
        let closure = FacetClosure { account, subject, entry, wallet, missing_reply_count: facets.len() as u32 };
        self.close_facets(account, facets, Some(self.create_reply_target(entry.call_id)));
        self.advance_facet_closure(closure, caller)
    }

    /// Counts one shard's answer.
    pub(super) fn continue_facet_closure(&mut self, closure: &FacetClosure, caller: Caller) -> Result<(), StateError> {
        self.advance_facet_closure(
            FacetClosure { missing_reply_count: closure.missing_reply_count - 1, ..closure.clone() },
            caller,
        )
    }

    /// Answers `closure` and the complete ones behind it if it is complete and the first, and otherwise saves it.
    fn advance_facet_closure(&mut self, mut closure: FacetClosure, mut caller: Caller) -> Result<(), StateError> {
        let key = create_queue_key(closure.account, &closure.subject);
        let mut queue = self.read_queue(key)?;
        while closure.missing_reply_count == 0
            && queue.closures.pop_front_if(|id| *id == closure.entry.call_id).is_some()
        {
            self.answer_caller(caller, &closure.wallet.map_or(Value::Null, Value::Reference));
            self.release_queue_entry(closure.account, &closure.entry)?;
            self.save_queue(key, &queue);
            let Some(&call_id) = queue.closures.front() else { return Ok(()) };
            (closure, caller) = match self.take_queued_call(call_id)? {
                PendingCall { caller, continuation: Continuation::FacetClosure(closure) } => (closure, caller),
                _ => return Err(create_missing_call_error(call_id)),
            };
        }
        let call_id = closure.entry.call_id;
        self.save_pending_call(call_id, &PendingCall { caller, continuation: Continuation::FacetClosure(closure) });
        Ok(())
    }
}
