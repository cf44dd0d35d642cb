//! Wallets: what an account gives to one of its end users.
//!
//! A wallet's record is in its account's home. Its reference points into the kernel of its first purse's shard, which only passes calls
//! on to that home. The wallet's tokens and sessions are therefore spread like the purses, and their payments need no hop.
//!
//! The ledger enforces the limits and attests the subject. A wallet only creates, hands out and closes the spending facets.

use std::collections::BTreeMap;
use std::sync::Arc;

use kenvat_interface::limits::MAX_WALLET_ENTRY_COUNT;
use kenvat_interface::{
    Allowance, Handle, NoArguments, WalletContents, WalletOptions, WalletPurse, check_facet_terms, decode_payload,
};
use kenvat_ledger::ids::{Facet, PurseObject, locate_object};
use kenvat_protocol::message::{Expiry, Message, ObjectReference, Reference, ReplyTarget, Restriction};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{WALLET_SUBJECTS, WALLETS, create_key, create_name_key};
use kenvat_protocol::{AccountId, Role, Status, VatId};
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::outgoing::{self, NEXT_REFERENCE};
use kenvat_shard_state::{Admission, Failure, Flow, MessageSink, Refusal, Value, check_quota, check_size};
use serde::{Deserialize, Serialize};

use super::arguments::{EncodedItem, Name};
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, Method, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};

/// The methods of a wallet.
pub const METHODS: &[Method] = &[("get_contents", "", request_contents)];

// None of these methods returns a reference, which would have neither the wallet's expiry nor its subject. Each list is sorted.
const SPENDING_METHODS: &[&str] =
    &["cancel_offer", "get_id", "get_spending_limit", "make_offer", "submit_offer", "transfer", "wait_for_receipt"];
const READ_METHODS: &[&str] =
    &["find_outcome", "get_balance", "get_id", "get_statement", "inspect_offer", "list_holds", "list_items"];
const DEPOSIT_METHODS: &[&str] = &["deposit", "get_id"];

#[derive(Serialize, Deserialize)]
pub enum WalletRequest {
    /// With the expiry of the reference that was called.
    ReadContents { serial: u64, expiry: Expiry },
    /// Answers behind the revocations of a deleted wallet's tokens.
    ConfirmDeletion,
}

#[derive(Serialize, Deserialize)]
struct WalletRecord {
    account: AccountId,
    subject: String,
    reference: ObjectReference,
    contents: Contents,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// Each full purse with its spending facet.
    purses: BTreeMap<String, (PurseObject, ObjectReference)>,
    references: BTreeMap<String, ObjectReference>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SubjectEntry {
    subject: String,
    pub serial: u64,
}

#[derive(Serialize, Deserialize)]
struct FacetOrder {
    name: String,
    purse: PurseObject,
    limit: u64,
    period_us: Option<u64>,
}

/// A `create_wallet` or a `delete_wallet` in progress. It awaits one call of a ledger at a time: it creates the new facets, then
/// closes those of the current wallet, and only then changes the record. So a call that fails can be repeated.
#[derive(Default, Serialize, Deserialize)]
pub struct WalletTask {
    account: AccountId,
    subject: String,
    may_replace: bool,
    /// The last is awaited.
    missing_facets: Vec<FacetOrder>,
    /// `None` in a deletion.
    contents: Option<Contents>,
    closed_facets: Vec<ObjectReference>,
}

impl Contents {
    /// Returns what the wallet counts towards `max_names`. `max_purses` counts its facets.
    fn count_names(&self) -> u64 {
        1 + self.references.len() as u64
    }
}

/// The object id of a wallet has the layout of a vat id, with its home's shard and its serial number there.
pub fn is_wallet(reference: &ObjectReference) -> bool {
    reference.vat.role() == Some(Role::Kernel) && VatId(reference.object_id).role() == Some(Role::Account)
}

fn create_subject_key(account: AccountId, subject: &str) -> StateKey {
    create_name_key(WALLET_SUBJECTS, account.0, subject)
}

fn create_unknown_subject_error(subject: &str) -> Failure {
    Failure::new_invalid_argument(format!("the account has no wallet with subject {subject:?}"))
}

fn restrict_facet(facet: ObjectReference, methods: &[&str], expiry: &Expiry) -> ObjectReference {
    let methods = Some(methods.iter().map(|&method| method.into()).collect());
    ObjectReference { restriction: Some(Arc::new(Restriction { methods, expiry: expiry.clone() })), ..facet }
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
    Ok(WalletTask { account, subject, may_replace, missing_facets, contents, closed_facets: Vec::new() })
}

impl BuiltInObjects<'_, '_> {
    fn find_wallet(&mut self, account: AccountId, subject: &str) -> Result<Option<WalletRecord>, StateError> {
        let entry = self.read_record::<SubjectEntry>(create_subject_key(account, subject))?;
        entry.map_or(Ok(None), |entry| self.read_record(create_key(WALLETS, entry.serial)))
    }

    /// Returns the serial number of `reference`, if that is a wallet of `account`.
    pub(super) fn find_own_wallet(
        &mut self,
        account: AccountId,
        reference: &ObjectReference,
    ) -> Result<Option<u64>, StateError> {
        let id = VatId(reference.object_id);
        if !is_wallet(reference) || id.shard() != self.services.shard {
            return Ok(None);
        }
        let record = self.read_record::<WalletRecord>(create_key(WALLETS, id.index()))?;
        Ok(record.filter(|record| record.account == account).map(|_| id.index()))
    }

    pub(super) fn handle_wallet_request(&mut self, call: &Call<'_>, request: WalletRequest) -> MethodResult {
        let WalletRequest::ReadContents { serial, expiry } = request else { return REPLY_NULL };
        self.check_budget(call)?;
        self.check_reply_space(call)?;
        let WalletRecord { account, subject, contents, .. } = self
            .read_record(create_key(WALLETS, serial))?
            .ok_or_else(|| Refusal::new(Status::Retired, "the wallet is deleted"))?;
        self.services.check_account_enabled(account, self.context)?;
        let entry = WalletPurse { spending: NEXT_REFERENCE, read_only: NEXT_REFERENCE, deposit: NEXT_REFERENCE };
        let payload = outgoing::encode_payload(&WalletContents {
            subject,
            purses: contents.purses.keys().map(|name| (name.clone(), entry.clone())).collect(),
            references: contents.references.keys().map(|name| (name.clone(), NEXT_REFERENCE)).collect(),
        });
        // The deposit facet outlives the token, because it must receive the payouts of the offers that are still open then.
        let facets = contents.purses.into_values().flat_map(|(purse, spending_facet)| {
            [
                restrict_facet(spending_facet, SPENDING_METHODS, &expiry),
                restrict_facet(PurseObject { facet: Facet::ReadOnly, ..purse }.to_reference(), READ_METHODS, &expiry),
                restrict_facet(
                    PurseObject { facet: Facet::Deposit, ..purse }.to_reference(),
                    DEPOSIT_METHODS,
                    &Expiry::Never,
                ),
            ]
        });
        let references = facets.chain(contents.references.into_values()).map(Reference::Object).collect();
        if let Caller { account, reply: Some(target) } = call.caller {
            let reply = Message::new_reply(call.target.vat, account, target, Status::Ok, payload.to_bytes());
            self.services.router.send(Message { references, ..reply });
        }
        Ok(Outcome::Deferred)
    }

    fn start_wallet_task(&mut self, call: &Call<'_>, task: WalletTask, ledger: VatId) -> MethodResult {
        let account = task.account;
        self.services.router.admit_call(account.home_vat(), Flow { target: ledger, account }, false)?;
        self.advance_wallet_task(task, call.caller)?;
        Ok(Outcome::Deferred)
    }

    /// Handles a ledger's answer to the task's last call.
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
                return self.advance_wallet_task(task, caller);
            }
            (Some(order), ..) => cause = format!("purse {:?}: {cause}", order.name),
            (None, ..) if matches!(status, Status::Overloaded | Status::QuotaExceeded) => {}
            // Any other error means that the facet was closed before.
            (None, ..) => return self.advance_wallet_task(task, caller),
        }
        self.fail_wallet_task(&task, caller, Refusal::new(status, cause));
        Ok(())
    }

    fn advance_wallet_task(&mut self, mut task: WalletTask, caller: Caller) -> Result<(), StateError> {
        match self.run_wallet_step(&mut task, caller) {
            Ok(Some(ledger_call)) => {
                let reply = ReplyTarget { account: task.account, ..self.allocate_reply_target() };
                self.call_as_home(task.account, ledger_call.with_reply(Some(reply)));
                self.save_pending_call(
                    reply.call_id,
                    &PendingCall { caller, continuation: Continuation::Wallet(task) },
                );
            }
            Ok(None) => {}
            Err(failure) => self.fail_wallet_task(&task, caller, failure.into_refusal()?),
        }
        Ok(())
    }

    fn call_as_home(&mut self, account: AccountId, call: outgoing::Call) {
        self.services.router.send(call.into_message(account.home_vat(), account));
    }

    fn fail_wallet_task(&mut self, task: &WalletTask, caller: Caller, Refusal { status, reason }: Refusal) {
        for (_, facet) in task.contents.iter().flat_map(|contents| contents.purses.values()) {
            self.call_as_home(task.account, outgoing::Call::new(facet.clone(), "close", &NoArguments));
        }
        if let Some(target) = caller.reply {
            let sender = get_kernel_vat(self.services.shard);
            self.services.router.send(Message::new_error_reply(sender, caller.account, target, status, reason));
        }
    }

    /// Returns the next call to await, or ends the task. Other calls can have changed the wallet since its last step.
    fn run_wallet_step(&mut self, task: &mut WalletTask, caller: Caller) -> Result<Option<outgoing::Call>, Failure> {
        let (account, old_wallet) = (task.account, self.find_wallet(task.account, &task.subject)?);
        self.services.check_account_enabled(account, self.context)?;
        if old_wallet.is_some() && !task.may_replace {
            let reason =
                format!("the subject {:?} has a wallet; call get_wallet, or pass true for `replace`", task.subject);
            return Err(Failure::new_invalid_argument(reason));
        }
        let mut record = self.read_account(account)?;
        let old_name_count = old_wallet.as_ref().map_or(0, |wallet| wallet.contents.count_names());
        let new_name_count = task.contents.as_ref().map_or(0, Contents::count_names);
        record.name_count = record.name_count + new_name_count - old_name_count;
        if new_name_count > old_name_count {
            let quotas = self.get_quotas(account)?;
            check_quota!(quotas.max_names, record.name_count)?;
        }
        if let Some(FacetOrder { purse, limit, period_us, .. }) = task.missing_facets.last() {
            let arguments = (limit, period_us, &task.subject);
            return Ok(Some(outgoing::Call::new(purse.to_reference(), "create_spending_facet", &arguments)));
        }
        let mut old_facets = old_wallet.iter().flat_map(|wallet| wallet.contents.purses.values());
        if let Some((_, facet)) = old_facets.find(|(_, facet)| !task.closed_facets.contains(facet)) {
            task.closed_facets.push(facet.clone());
            return Ok(Some(outgoing::Call::new(facet.clone(), "close", &NoArguments)));
        }
        self.save_account(account, &record);
        match (task.contents.take(), old_wallet) {
            (Some(contents), old_wallet) => {
                let reference = self.store_wallet(task, old_wallet.map(|wallet| wallet.reference), contents);
                self.answer_caller(caller, &Value::Reference(reference));
            }
            (None, Some(WalletRecord { reference, .. })) => {
                let serial = VatId(reference.object_id).index();
                self.services.overlay.delete(create_subject_key(account, &task.subject));
                self.services.overlay.delete(create_key(WALLETS, serial));
                let hashes = self.list_wallet_tokens(serial)?;
                self.revoke_listed_tokens(account, hashes)?;
                let request = PeerRequest::Wallet(WalletRequest::ConfirmDeletion);
                self.send_request(caller.account, reference.vat.shard(), &request, caller.reply);
            }
            (None, None) => return Err(create_unknown_subject_error(&task.subject)),
        }
        Ok(None)
    }

    /// A replaced wallet keeps its reference, and so its tokens.
    fn store_wallet(
        &mut self,
        task: &WalletTask,
        old_reference: Option<ObjectReference>,
        contents: Contents,
    ) -> ObjectReference {
        let reference = old_reference.unwrap_or_else(|| {
            let shard = contents.purses.values().next().map_or(self.services.shard, |(_, facet)| locate_object(facet));
            let id = VatId::new(self.services.shard, Role::Account, self.services.allocate_serial());
            ObjectReference::new(get_kernel_vat(shard), id.0)
        });
        let (account, subject, serial) = (task.account, task.subject.clone(), VatId(reference.object_id).index());
        let overlay = &mut self.services.overlay;
        overlay.put_record(create_subject_key(account, &subject), &SubjectEntry { subject: subject.clone(), serial });
        overlay.put_record(
            create_key(WALLETS, serial),
            &WalletRecord { account, subject, reference: reference.clone(), contents },
        );
        reference
    }
}

fn request_contents(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((), id) = (call.decode_arguments()?, VatId(call.target.object_id));
    let expiry = call.target.restriction.as_ref().map_or(Expiry::Never, |restriction| restriction.expiry.clone());
    objects.admit_request(call, id.shard())?;
    objects.forward_call(
        call,
        id.shard(),
        &PeerRequest::Wallet(WalletRequest::ReadContents { serial: id.index(), expiry }),
    )
}

pub fn create_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (EncodedItem(options), may_replace): (_, Option<bool>) = call.decode_arguments()?;
    let task = create_task(call, &options, may_replace == Some(true))?;
    let ledger = task.missing_facets[0].purse.key.vat;
    objects.start_wallet_task(call, task, ledger)
}

pub fn delete_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((subject,), account): ((String,), _) = (call.decode_arguments()?, call.owner_account());
    let wallet = objects.find_wallet(account, &subject)?.ok_or_else(|| create_unknown_subject_error(&subject))?;
    let ledger = wallet.contents.purses.values().next().expect("a wallet has a purse").0.key.vat;
    let task = WalletTask { account, subject, may_replace: true, ..WalletTask::default() };
    objects.start_wallet_task(call, task, ledger)
}

pub fn get_wallet(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let (subject,): (String,) = call.decode_arguments()?;
    let wallet = objects.find_wallet(call.owner_account(), &subject)?;
    Ok(Outcome::Reply(Value::Reference(wallet.ok_or_else(|| create_unknown_subject_error(&subject))?.reference)))
}

pub fn list_wallets(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let cursor = objects.decode_cursor(call)?;
    objects.list_page(
        WALLET_SUBJECTS,
        call.owner_account().0,
        cursor,
        |entry: SubjectEntry| data_map!(subject: entry.subject),
    )
}
