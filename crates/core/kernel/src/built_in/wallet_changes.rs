//! Creates, replaces and deletes [wallets](super::wallets).
//!
//! A change first creates its new spending facets, one at a time. Until then it can fail, and has had no effect. It then changes the
//! record and closes all old facets at once, which nothing can refuse, and is answered when they are closed. The
//! [queue](super::wallet_queue) of its subject starts the next change as soon as the record has changed.
//!
//! A change that starts before format version 5 has no [`QueueEntry`], and sends only what version 0.4.0 reads: calls of the ledger,
//! which close the old facets one at a time before the record changes.

use std::collections::BTreeMap;

use kenvat_interface::limits::MAX_WALLET_ENTRY_COUNT;
use kenvat_interface::{Allowance, Handle, NoArguments, WalletOptions, check_facet_terms, decode_payload};
use kenvat_ledger::WalletFacetOrder;
use kenvat_ledger::ids::{Facet, PurseKey, PurseObject};
use kenvat_protocol::codec::decode_trailer;
use kenvat_protocol::message::{Message, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role, ShardId, Status};
use kenvat_shard_state::{
    AccountStatus, Admission, Failure, Flow, MessageSink, Refusal, Value, check_quota, check_size, outgoing,
};
use serde::{Deserialize, Serialize};

use super::accounts::AccountRecord;
use super::arguments::{EncodedItem, Name};
use super::peer::{Caller, Continuation, PendingCall};
use super::wallet_queue::QueueEntry;
use super::wallets::{Contents, WalletRecord, WalletRequest, create_unknown_subject_error};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest};
use crate::home_record::create_retired_home_refusal;

#[derive(Serialize, Deserialize)]
struct FacetOrder {
    name: String,
    purse: PurseObject,
    limit: u64,
    period_us: Option<u64>,
}

/// A `create_wallet`, a `delete_wallet` or a `get_wallet` that has not changed or read the record yet.
#[derive(Default, Serialize, Deserialize)]
pub struct WalletTask {
    pub(super) account: AccountId,
    pub(super) subject: String,
    may_replace: bool,
    /// The last is awaited.
    missing_facets: Vec<FacetOrder>,
    /// `None` unless the task stores a wallet.
    contents: Option<Contents>,
    /// Only a task without `queue_entry` has any.
    closed_facets: Vec<ObjectReference>,
    #[serde(deserialize_with = "decode_trailer")]
    pub(super) queue_entry: Option<QueueEntry>,
}

/// The spending facets to close, by their shard.
pub(super) type FacetsByShard = BTreeMap<ShardId, Vec<PurseKey>>;

impl WalletTask {
    fn is_read(&self) -> bool {
        self.queue_entry.as_ref().is_some_and(|entry| entry.is_read)
    }

    pub(super) fn is_deletion(&self) -> bool {
        self.contents.is_none() && !self.is_read()
    }
}

fn group_facets(contents: Option<&Contents>) -> FacetsByShard {
    let mut facets = FacetsByShard::new();
    for (_, facet) in contents.into_iter().flat_map(Contents::iterate_facets) {
        facets.entry(facet.shard()).or_default().push(facet);
    }
    facets
}

/// Decodes and checks the options of `create_wallet`.
fn create_task(call: &Call<'_>, options: &[u8], may_replace: bool) -> Result<WalletTask, Failure> {
    let convert_error = |error: kenvat_interface::Error| {
        Failure::new_invalid_argument(format!("invalid `options` of create_wallet: {}", error.message()))
    };
    let mut handles =
        Vec::from_iter((0..call.references.len() as u64).map(|value| Handle { kind: Handle::SLOT, value }));
    let WalletOptions { subject, purses, references } = decode_payload(options, &mut handles).map_err(convert_error)?;
    let resolve_handle = |handle: Handle| match &call.references[handle.value as usize] {
        Reference::Object(object) => object.clone(),
        Reference::Reply(_) => unreachable!("a built-in method takes no right to reply"),
    };
    let references = references.unwrap_or_default();
    check_size("count of `purses`", purses.len(), MAX_WALLET_ENTRY_COUNT)?;
    check_size("count of `references`", references.len(), MAX_WALLET_ENTRY_COUNT)?;
    if purses.is_empty() {
        return Err(Failure::new_invalid_argument("a wallet needs at least one entry in `purses`"));
    }
    for name in purses.keys().chain(references.keys()) {
        Name::check_text(name).map_err(Failure::new_invalid_argument)?;
    }
    let mut missing_facets = Vec::new();
    for (name, Allowance { purse, limit, period_us }) in purses.into_iter().rev() {
        check_facet_terms(period_us, Some(&subject)).map_err(convert_error)?;
        let create_error = |cause| Failure::new_invalid_argument(format!("purse {name:?} {cause}"));
        if period_us.is_some() && limit.is_none() {
            return Err(create_error("has a `period_us`, but no `limit`"));
        }
        let ObjectReference { vat, object_id, restriction } = resolve_handle(purse);
        let purse = PurseObject::parse(vat, object_id)
            .filter(|purse| vat.role() == Some(Role::Ledger) && purse.facet == Facet::Full && restriction.is_none())
            .ok_or_else(|| create_error("must be a full purse without a restriction"))?;
        missing_facets.push(FacetOrder { name, purse, limit: limit.unwrap_or(u64::MAX), period_us });
    }
    let references = references.into_iter().map(|(name, handle)| (name, resolve_handle(handle))).collect();
    let (account, contents) = (call.owner_account(), Some(Contents { references, ..Contents::default() }));
    Ok(WalletTask { account, subject, may_replace, missing_facets, contents, ..WalletTask::default() })
}

impl BuiltInObjects<'_, '_> {
    /// `purse` is one of those whose facets `task` changes. The deletion of a missing wallet has none.
    fn start_wallet_task(&mut self, call: &Call<'_>, mut task: WalletTask, purse: Option<PurseKey>) -> MethodResult {
        self.abort_stale_changes(call, &task.subject)?;
        if !self.has_format_version_5() {
            let account = task.account;
            if let Some(purse) = purse {
                self.services.router.admit_call(account.home_vat(), Flow { target: purse.vat, account }, false)?;
            }
        } else if !self.enqueue_wallet_task(call, &mut task, false)? {
            return Ok(Outcome::Deferred);
        }
        self.advance_wallet_tasks(Some((task, call.caller)))?;
        Ok(Outcome::Deferred)
    }

    /// Handles the answer to the task's last request.
    pub(super) fn continue_wallet_task(
        &mut self,
        task: &mut WalletTask,
        caller: Caller,
        status: Status,
        reply: &Message,
    ) -> Result<(), StateError> {
        let mut task = std::mem::take(task);
        let mut cause = String::from_utf8_lossy(&reply.payload).into_owned();
        match (task.missing_facets.pop(), reply.references.first(), &mut task.contents) {
            (Some(order), Some(Reference::Object(facet)), Some(contents)) => {
                contents.purses.insert(order.name, (order.purse, facet.clone()));
                return self.advance_wallet_tasks(Some((task, caller)));
            }
            (Some(order), ..) => cause = format!("purse {:?}: {cause}", order.name),
            (None, ..) if matches!(status, Status::Overloaded | Status::QuotaExceeded) => {}
            // Any other error means that the facet was closed before.
            (None, ..) => return self.advance_wallet_tasks(Some((task, caller))),
        }
        self.fail_wallet_task(&task, caller, Refusal::new(status, cause))?;
        let next_task = self.dequeue_wallet_task(&task)?;
        self.advance_wallet_tasks(next_task)
    }

    /// Runs `next_task` and those behind it, until one awaits a shard.
    pub(super) fn advance_wallet_tasks(
        &mut self,
        mut next_task: Option<(WalletTask, Caller)>,
    ) -> Result<(), StateError> {
        while let Some((mut task, caller)) = next_task {
            match self.run_wallet_step(&mut task, caller) {
                Ok(Some(call_id)) => {
                    self.save_pending_call(call_id, &PendingCall { caller, continuation: Continuation::Wallet(task) });
                    break;
                }
                Ok(None) => {}
                Err(failure) => self.fail_wallet_task(&task, caller, failure.into_refusal()?)?,
            }
            next_task = self.dequeue_wallet_task(&task)?;
        }
        Ok(())
    }

    fn call_as_home(&mut self, account: AccountId, call: outgoing::Call) {
        self.services.router.send(call.into_message(account.home_vat(), account));
    }

    /// Returns the id of the pending call that gets the answer.
    fn await_ledger_call(&mut self, account: AccountId, call: outgoing::Call) -> u64 {
        let reply = ReplyTarget { account, ..self.allocate_reply_target() };
        self.call_as_home(account, call.with_reply(Some(reply)));
        reply.call_id
    }

    pub(super) fn close_facets(&mut self, account: AccountId, facets: FacetsByShard, reply: Option<ReplyTarget>) {
        for (shard, facets) in facets {
            self.send_request(account, shard, &PeerRequest::Wallet(WalletRequest::CloseFacets(facets)), reply);
        }
    }

    pub(super) fn fail_wallet_task(
        &mut self,
        task: &WalletTask,
        caller: Caller,
        refusal: Refusal,
    ) -> Result<(), StateError> {
        if let Some(entry) = &task.queue_entry {
            self.close_facets(task.account, group_facets(task.contents.as_ref()), None);
            self.release_queue_entry(task.account, entry)?;
        } else {
            for (_, facet) in task.contents.iter().flat_map(|contents| contents.purses.values()) {
                self.call_as_home(task.account, outgoing::Call::new(facet.clone(), "close", &NoArguments));
            }
        }
        self.refuse_caller(caller, refusal);
        Ok(())
    }

    /// Makes every check that can refuse `task`, and returns its account's record as it would leave it.
    fn check_wallet_task(
        &mut self,
        task: &WalletTask,
        old_wallet: Option<&WalletRecord>,
    ) -> Result<AccountRecord, Failure> {
        let (account, has_begun) = (task.account, !task.closed_facets.is_empty());
        let status = self.get_overrides(account)?.get_status();
        if !has_begun || status != AccountStatus::Disabled {
            status.check_enabled(account)?;
        }
        if let Some(QueueEntry { home_object_id, .. }) = task.queue_entry
            && self
                .services
                .is_retired_home(&ObjectReference::new(account.home_vat(), home_object_id), self.context.state)?
        {
            return Err(create_retired_home_refusal().into());
        }
        if old_wallet.is_some() && !task.may_replace {
            let reason =
                format!("the subject {:?} has a wallet; call get_wallet, or pass true for `replace`", task.subject);
            return Err(Failure::new_invalid_argument(reason));
        }
        if old_wallet.is_none() && task.contents.is_none() {
            return Err(create_unknown_subject_error(&task.subject));
        }
        let mut record = self.read_account(account)?;
        let old_name_count = old_wallet.map_or(0, |wallet| wallet.contents.count_names());
        let new_name_count = task.contents.as_ref().map_or(0, Contents::count_names);
        record.name_count = record.name_count + new_name_count - old_name_count;
        if new_name_count > old_name_count && !has_begun {
            let quotas = self.get_quotas(account)?;
            check_quota!(quotas.max_names, record.name_count)?;
        }
        Ok(record)
    }

    /// Returns the id of the pending call that gets the facet.
    fn request_facet(&mut self, task: &WalletTask, order: &FacetOrder, old_wallet: Option<&WalletRecord>) -> u64 {
        let (&FacetOrder { purse, limit, period_us, .. }, account, subject) =
            (order, task.account, task.subject.clone());
        let Some(QueueEntry { call_id, .. }) = task.queue_entry else {
            let call = outgoing::Call::new(purse.to_reference(), "create_spending_facet", &(limit, period_us, subject));
            return self.await_ledger_call(account, call);
        };
        let old_facets = old_wallet.into_iter().flat_map(|wallet| wallet.contents.iterate_facets());
        let predecessors =
            old_facets.filter(|&(old_purse, _)| old_purse == purse.key).map(|(_, facet)| facet).collect();
        let request =
            WalletRequest::CreateFacet(WalletFacetOrder { account, subject, purse, limit, period_us, predecessors });
        let reply = self.create_reply_target(call_id);
        self.send_request(account, purse.key.shard(), &PeerRequest::Wallet(request), Some(reply));
        reply.call_id
    }

    /// Returns the id of the next pending call to await, or ends the task.
    fn run_wallet_step(&mut self, task: &mut WalletTask, caller: Caller) -> Result<Option<u64>, Failure> {
        let (account, old_wallet) = (task.account, self.find_wallet(task.account, &task.subject)?);
        let record = self.check_wallet_task(task, old_wallet.as_ref())?;
        if let Some(entry) = task.queue_entry.as_ref().filter(|entry| entry.is_read) {
            let wallet = self.issue_wallet(account, &task.subject)?;
            self.release_queue_entry(account, entry)?;
            self.answer_caller(caller, &Value::Reference(wallet));
            return Ok(None);
        }
        if let Some(order) = task.missing_facets.last() {
            return Ok(Some(self.request_facet(task, order, old_wallet.as_ref())));
        }
        let mut old_facets = old_wallet.iter().flat_map(|wallet| wallet.contents.purses.values());
        if task.queue_entry.is_none()
            && let Some((_, facet)) = old_facets.find(|(_, facet)| !task.closed_facets.contains(facet))
        {
            task.closed_facets.push(facet.clone());
            return Ok(Some(
                self.await_ledger_call(account, outgoing::Call::new(facet.clone(), "close", &NoArguments)),
            ));
        }
        self.save_account(account, &record);
        self.commit_wallet_task(task, caller, old_wallet).map(|()| None)
    }

    fn commit_wallet_task(
        &mut self,
        task: &mut WalletTask,
        caller: Caller,
        old_wallet: Option<WalletRecord>,
    ) -> Result<(), Failure> {
        let mut old_facets = group_facets(old_wallet.as_ref().map(|wallet| &wallet.contents));
        let (mut new_wallet, mut token_shard) = (None, None);
        if let Some(contents) = task.contents.take() {
            self.store_wallet((task.account, &task.subject), old_wallet.map(|wallet| wallet.reference), contents);
            new_wallet = Some(self.issue_wallet(task.account, &task.subject)?);
        } else if let Some(wallet) = old_wallet {
            self.remove_wallet(&wallet)?;
            token_shard = Some(wallet.reference.vat.shard());
        }
        if task.queue_entry.is_some() {
            token_shard.into_iter().for_each(|shard| _ = old_facets.entry(shard).or_default());
            self.start_facet_closure(task, caller, old_facets, new_wallet)?;
        } else if let Some(shard) = token_shard {
            self.send_request(
                caller.account,
                shard,
                &PeerRequest::Wallet(WalletRequest::ConfirmDeletion),
                caller.reply,
            );
        } else {
            self.answer_caller(caller, &new_wallet.map_or(Value::Null, Value::Reference));
        }
        Ok(())
    }
}

pub fn create_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (EncodedItem(options), may_replace): (_, Option<bool>) = call.decode_arguments()?;
    let task = create_task(call, &options, may_replace == Some(true))?;
    let purse = task.missing_facets[0].purse.key;
    objects.start_wallet_task(call, task, Some(purse))
}

pub fn delete_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((subject,), account): ((String,), _) = (call.decode_arguments()?, call.owner_account());
    let wallet = objects.find_wallet(account, &subject)?;
    let purse = wallet.and_then(|wallet| wallet.contents.iterate_facets().next()).map(|(purse, _)| purse);
    objects.start_wallet_task(call, WalletTask { account, subject, may_replace: true, ..WalletTask::default() }, purse)
}

/// It waits only for the changes that can create or delete the wallet.
pub fn get_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((subject,), account): ((String,), _) = (call.decode_arguments()?, call.owner_account());
    objects.abort_stale_changes(call, &subject)?;
    let exists = objects.find_wallet(account, &subject)?.is_some();
    if !objects.may_change_existence(account, &subject, exists)? {
        return Ok(Outcome::Reply(Value::Reference(objects.issue_wallet(account, &subject)?)));
    }
    let mut task = WalletTask { account, subject, may_replace: true, ..WalletTask::default() };
    objects.enqueue_wallet_task(call, &mut task, true).map(|_| Outcome::Deferred)
}
