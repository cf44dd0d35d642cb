//! Wallets: what an account gives to one of its end users.
//!
//! A wallet's record is in its account's home. Its reference points into the kernel of its first purse's shard, which only passes calls
//! on to that home. The wallet's tokens and sessions are therefore spread like the purses, and their payments need no hop.
//!
//! The ledger enforces the limits and attests the subject. A wallet only creates, hands out and closes the spending facets.

use std::collections::BTreeMap;
use std::sync::Arc;

use kenvat_interface::{WalletContents, WalletPurse};
use kenvat_ledger::WalletFacetOrder;
use kenvat_ledger::ids::{Facet, PurseKey, PurseObject, locate_object};
use kenvat_protocol::codec::decode_trailer;
use kenvat_protocol::message::{Expiry, Message, ObjectReference, Reference, Restriction};
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{WALLET_SUBJECTS, WALLET_TOKENS, WALLETS, create_hash_key, create_key, create_name_key};
use kenvat_protocol::{AccountId, Role, Status, TokenHash, VatId};
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::outgoing::{self, NEXT_REFERENCE};
use kenvat_shard_state::{Failure, MessageSink, Refusal, Value};
use serde::{Deserialize, Serialize};

use super::peer::Caller;
use super::{BuiltInObjects, Call, Method, MethodResult, Outcome, PeerRequest, REPLY_NULL, data_map};

/// The methods of a wallet.
pub const METHODS: &[Method] = &[("get_contents", "", request_contents)];

// None of these methods returns a reference, which would have neither the wallet's expiry nor its subject. A receipt has a new purse
// only if its offer's source permits `withdraw`. Each list is sorted.
const SPENDING_METHODS: &[&str] =
    &["cancel_offer", "get_id", "get_spending_limit", "make_offer", "submit_offer", "transfer", "wait_for_receipt"];
const READ_METHODS: &[&str] =
    &["find_outcome", "get_balance", "get_id", "get_statement", "inspect_offer", "list_holds", "list_items"];
const DEPOSIT_METHODS: &[&str] = &["deposit", "get_id"];

#[derive(Serialize, Deserialize)]
pub enum WalletRequest {
    ReadContents {
        serial: u64,
        /// That of the reference that was called.
        expiry: Expiry,
        /// Version 0.4.0 sends none.
        #[serde(deserialize_with = "decode_trailer")]
        credential: Option<Credential>,
    },
    /// Answers behind the revocations of a deleted wallet's tokens.
    ConfirmDeletion,
    CreateFacet(WalletFacetOrder),
    /// Also answers behind the home's earlier requests.
    CloseFacets(Vec<PurseKey>),
}

/// What entitles a call of a wallet after a rotation of its account's token.
#[derive(Serialize, Deserialize)]
pub struct Credential {
    /// The [`wallet_generation`](crate::home_record::HomeRecord::wallet_generation) of the reference that was called.
    generation: u64,
    /// That of the calling session.
    token_hash: Option<TokenHash>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WalletRecord {
    account: AccountId,
    subject: String,
    /// Of generation 0.
    pub reference: ObjectReference,
    pub contents: Contents,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    /// Each full purse with its spending facet.
    pub purses: BTreeMap<String, (PurseObject, ObjectReference)>,
    pub references: BTreeMap<String, ObjectReference>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SubjectEntry {
    subject: String,
    pub serial: u64,
}

impl Contents {
    /// Returns what the wallet counts towards `max_names`. `max_purses` counts its facets.
    pub fn count_names(&self) -> u64 {
        1 + self.references.len() as u64
    }

    /// Returns each purse with the record of its spending facet.
    pub fn iterate_facets(&self) -> impl Iterator<Item = (PurseKey, PurseKey)> {
        let parse_facet = |facet: &ObjectReference| PurseObject::parse(facet.vat, facet.object_id);
        self.purses.values().filter_map(move |(purse, facet)| Some((purse.key, parse_facet(facet)?.key)))
    }
}

/// The object id of a wallet has the layout of a vat id, with its home's shard and its serial number there. The index of its vat is
/// its generation.
pub fn is_wallet(reference: &ObjectReference) -> bool {
    reference.vat.role() == Some(Role::Kernel) && VatId(reference.object_id).role() == Some(Role::Account)
}

fn create_subject_key(account: AccountId, subject: &str) -> StateKey {
    create_name_key(WALLET_SUBJECTS, account.0, subject)
}

pub(super) fn create_unknown_subject_error(subject: &str) -> Failure {
    Failure::new_invalid_argument(format!("the account has no wallet with subject {subject:?}"))
}

fn restrict_facet(facet: ObjectReference, methods: &[&str], expiry: &Expiry) -> ObjectReference {
    let methods = Some(methods.iter().map(|&method| method.into()).collect());
    ObjectReference { restriction: Some(Arc::new(Restriction { methods, expiry: expiry.clone() })), ..facet }
}

/// A deposit facet outlives a token, because it must receive the payouts of the offers that are still open then.
fn limit_named_reference(reference: ObjectReference, expiry: &Expiry) -> ObjectReference {
    let purse = PurseObject::parse(reference.vat, reference.object_id);
    let is_deposit_facet =
        reference.vat.role() == Some(Role::Ledger) && purse.is_some_and(|purse| purse.facet == Facet::Deposit);
    if is_deposit_facet { reference } else { reference.limit_expiry(expiry) }
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn find_wallet(
        &mut self,
        account: AccountId,
        subject: &str,
    ) -> Result<Option<WalletRecord>, StateError> {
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

    fn read_wallet_generation(&mut self, account: AccountId) -> Result<u64, StateError> {
        Ok(self.services.read_home_record(account, self.context.state)?.map_or(0, |home| home.wallet_generation))
    }

    /// Returns the reference to the wallet of `subject`, which is valid until the next rotation.
    pub(super) fn issue_wallet(&mut self, account: AccountId, subject: &str) -> Result<ObjectReference, Failure> {
        let WalletRecord { reference, .. } =
            self.find_wallet(account, subject)?.ok_or_else(|| create_unknown_subject_error(subject))?;
        let vat = VatId::new(reference.vat.shard(), Role::Kernel, self.read_wallet_generation(account)?);
        Ok(ObjectReference { vat, ..reference })
    }

    pub(super) fn handle_wallet_request(&mut self, call: &Call<'_>, request: WalletRequest) -> MethodResult {
        match request {
            WalletRequest::ReadContents { serial, expiry, credential } => {
                self.send_contents(call, serial, &expiry, credential)
            }
            WalletRequest::ConfirmDeletion => REPLY_NULL,
            WalletRequest::CreateFacet(order) => {
                let facet = self
                    .services
                    .call_ledger(self.context, |service, host| service.create_wallet_facet(order, host))?;
                Ok(Outcome::Reply(Value::Reference(facet)))
            }
            WalletRequest::CloseFacets(facets) => {
                let is_deferred = self.services.call_ledger(self.context, |service, host| {
                    service.close_wallet_facets(&facets, call.caller.reply, host)
                })?;
                if is_deferred { Ok(Outcome::Deferred) } else { REPLY_NULL }
            }
        }
    }

    /// A reference from before a rotation can be stored anywhere. It works only in the sessions of the wallet's listed tokens, which
    /// the owner can inspect and revoke.
    fn check_credential(&mut self, account: AccountId, serial: u64, credential: Credential) -> Result<(), Failure> {
        let token_key = credential.token_hash.map(|hash| create_hash_key(WALLET_TOKENS, serial, &hash.0));
        if credential.generation >= self.read_wallet_generation(account)?
            || token_key.map_or(Ok(false), |key| self.has_record(key))?
        {
            return Ok(());
        }
        let reason = "the reference to the wallet was revoked by a rotation of its account's token; the account's home \
                      returns a new one from get_wallet";
        Err(Failure::new_refusal(Status::Retired, reason))
    }

    fn send_contents(
        &mut self,
        call: &Call<'_>,
        serial: u64,
        expiry: &Expiry,
        credential: Option<Credential>,
    ) -> MethodResult {
        self.check_budget(call)?;
        self.check_reply_space(call)?;
        let WalletRecord { account, subject, contents, .. } = self
            .read_record(create_key(WALLETS, serial))?
            .ok_or_else(|| Refusal::new(Status::Retired, "the wallet is deleted"))?;
        self.services.check_account_enabled(account, self.context)?;
        credential.map_or(Ok(()), |credential| self.check_credential(account, serial, credential))?;
        let entry = WalletPurse { spending: NEXT_REFERENCE, read_only: NEXT_REFERENCE, deposit: NEXT_REFERENCE };
        let payload = outgoing::encode_payload(&WalletContents {
            subject,
            purses: contents.purses.keys().map(|name| (name.clone(), entry.clone())).collect(),
            references: contents.references.keys().map(|name| (name.clone(), NEXT_REFERENCE)).collect(),
        });
        let facets = contents.purses.into_values().flat_map(|(purse, spending_facet)| {
            [
                restrict_facet(spending_facet, SPENDING_METHODS, expiry),
                restrict_facet(PurseObject { facet: Facet::ReadOnly, ..purse }.to_reference(), READ_METHODS, expiry),
                restrict_facet(
                    PurseObject { facet: Facet::Deposit, ..purse }.to_reference(),
                    DEPOSIT_METHODS,
                    &Expiry::Never,
                ),
            ]
        });
        let named_references =
            contents.references.into_values().map(|reference| limit_named_reference(reference, expiry));
        let references = facets.chain(named_references).map(Reference::Object).collect();
        if let Caller { account, reply: Some(target) } = call.caller {
            let reply = Message::new_reply(call.target.vat, account, target, Status::Ok, payload.to_bytes());
            self.services.router.send(Message { references, ..reply });
        }
        Ok(Outcome::Deferred)
    }

    /// A replaced wallet keeps its reference, and so its tokens.
    pub(super) fn store_wallet(
        &mut self,
        (account, subject): (AccountId, &str),
        old_reference: Option<ObjectReference>,
        contents: Contents,
    ) {
        let reference = old_reference.unwrap_or_else(|| {
            let shard = contents.purses.values().next().map_or(self.services.shard, |(_, facet)| locate_object(facet));
            let id = VatId::new(self.services.shard, Role::Account, self.services.allocate_serial());
            ObjectReference::new(get_kernel_vat(shard), id.0)
        });
        let (serial, overlay) = (VatId(reference.object_id).index(), &mut self.services.overlay);
        overlay.put_record(create_subject_key(account, subject), &SubjectEntry { subject: subject.into(), serial });
        let record = WalletRecord { account, subject: subject.into(), reference, contents };
        overlay.put_record(create_key(WALLETS, serial), &record);
    }

    /// Deletes the record, and has the wallet's shard revoke its tokens ahead of this shard's later requests.
    pub(super) fn remove_wallet(&mut self, wallet: &WalletRecord) -> Result<(), Failure> {
        let serial = VatId(wallet.reference.object_id).index();
        self.services.overlay.delete(create_subject_key(wallet.account, &wallet.subject));
        self.services.overlay.delete(create_key(WALLETS, serial));
        let hashes = self.list_wallet_tokens(serial)?;
        self.revoke_listed_tokens(wallet.account, hashes)
    }
}

fn request_contents(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>) -> MethodResult {
    let ((), id) = (call.decode_arguments()?, VatId(call.target.object_id));
    let expiry = call.target.restriction.as_ref().map_or(Expiry::Never, |restriction| restriction.expiry.clone());
    objects.admit_request(call, id.shard())?;
    let token_hash = match call.caller.reply.filter(|_| call.is_delegated()) {
        Some(reply) => objects.sessions.find_token_hash(reply.vat, objects.services, objects.context)?,
        None => None,
    };
    let credential = Some(Credential { generation: call.target.vat.index(), token_hash });
    let request = WalletRequest::ReadContents { serial: id.index(), expiry, credential };
    objects.forward_call(call, id.shard(), &PeerRequest::Wallet(request))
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
