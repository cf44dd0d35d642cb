//! Turns a message into a [`Method`], and makes every check that needs no state.

use kenvat_interface::limits::{MAX_MEMO_BYTES, MAX_METADATA_BYTES, MAX_TIMEOUT_US};
use kenvat_interface::{
    Amount, Decode, Decoder, Error, Handle, IdempotencyKey, Placement as Location, PurseId, Result, Schema, Terms,
};
use kenvat_interface::{check_facet_terms, ensure, format_error};
use kenvat_protocol::message::{Message, ObjectReference, Reference, ShardTime};
use kenvat_protocol::{Role, VatId};
use smallvec::SmallVec;

use crate::call::{Key, Method, Offer, OfferName, Placement, Query, Setting, Transfer, TransferKind, Withdrawal};
use crate::destination_check::DestinationCheck;
use crate::ids::{
    Facet, LedgerObject, MAX_LOCAL_PURSE, PurseKey, PurseObject, is_local_purse, is_purse_object, locate_object,
};
use crate::offer_extension::check_settlement_rule;

const PURSE_METHODS: &str = "get_id, get_ledger, get_balance, list_items, list_holds, inspect_offer, transfer, deposit, \
    withdraw, make_offer, cancel_offer, get_deposit_facet, get_read_only_facet, create_spending_facet, \
    get_spending_limit, set_listener, close, get_statement, find_outcome, submit_offer, wait_for_receipt";
const MINT_METHODS: &str = "get_ledger, get_treasury, get_auditor, issue, redeem, replace_policy, set_frozen, \
    enable_journal, set_policy_exempt, set_purse_frozen, seize";
const PUBLIC_METHODS: &str = "get_info, create_purse, get_item_metadata, audit";
const AUDITOR_METHODS: &str = "get_info, audit, list_holds, inspect_offer, get_usage, list_purses, read_journal";
const RECOVERY_METHODS: &str = "recover_purses, recover_mint, revoke_mint, revoke_purse";
const AGENT_METHODS: [&str; 3] = ["handle_offer", "handle_offer_closed", "handle_settlement_refused"];

// An error shows the declaration of its method, with the SDK's names of these types.
type PurseRef = Handle;
type PolicyRef = Handle;
type DepositListenerRef = Handle;

macro_rules! declare_parameters {
    () => { "" };
    ($first_name:ident: $first_type:ty $(, $name:ident: $type:ty)*) => {
        concat!(stringify!($first_name), ": ", stringify!($first_type) $(, ", ", stringify!($name), ": ", stringify!($type))*)
    };
}

/// Declares the named variables with the arguments of a call, or returns an error that names the parameter.
macro_rules! decode_arguments {
    ($this:expr, $method:literal $(, $name:ident: $type:ty)*) => {
        const SCHEMA: &Schema = &Schema {
            declaration: concat!($method, "(", declare_parameters!($($name: $type),*), ")"),
            names: &[$(stringify!($name)),*],
            is_extensible: false,
        };
        let mut handles = $this.create_handles();
        let mut decoder = Decoder::new(&$this.message.payload, &mut handles);
        #[allow(unused_variables, unused_mut, reason = "some methods have no parameter")]
        let (element_count, mut indexes) = (SCHEMA.begin_elements(&mut decoder)?, 0_usize..);
        $(let $name: $type = SCHEMA.read_element(&mut decoder, indexes.next().unwrap_or_default(), element_count)?;)*
        decoder.expect_end()?;
    };
}

/// Evaluates to `$result`, with the arguments of a call as the named variables.
macro_rules! with_arguments {
    ($this:expr, $method:literal $(, $name:ident: $type:ty)* => $result:expr) => {{
        decode_arguments!($this, $method $(, $name: $type)*);
        $result
    }};
}

/// The `partition` argument of `create_purse` and `withdraw`.
enum Partition {
    Index(u32),
    Location(Location),
}

impl Decode<'_> for Partition {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        if decoder.is_at_map() { decoder.read().map(Self::Location) } else { decoder.read().map(Self::Index) }
    }
}

pub struct CallDecoder<'a> {
    message: &'a Message,
    ledger: VatId,
    time: &'a ShardTime,
    /// The first invalid argument of a call that could be decoded.
    argument_error: Option<Error>,
}

impl From<IdempotencyKey<'_>> for Key {
    fn from(key: IdempotencyKey<'_>) -> Self {
        Self { text: key.text.into(), retention_us: key.retention_us, origin: None }
    }
}

/// Succeeds if `purse` is a full purse or its facet `facet`.
#[inline]
fn check_facet(purse: Option<PurseObject>, facet: Facet) -> Result<PurseObject> {
    let expected = ["", " or a deposit facet", " or a read-only facet", " or a spending facet"][facet as usize];
    let purse = purse.filter(|purse| purse.facet == Facet::Full || purse.facet == facet);
    purse.ok_or_else(|| format_error!(Forbidden, "the operation needs a full purse{expected}"))
}

fn check_text_size(parameter: &str, text: Option<&str>, limit: usize) -> Result {
    let size = text.map_or(0, str::len);
    ensure!(size <= limit, LimitExceeded, "`{parameter}` of {size} bytes exceeds the limit of {limit}");
    Ok(())
}

/// Removes from a restricted reference the method names that will never be called, which bounds its stored size.
#[inline]
fn trim_restriction(reference: ObjectReference, methods: &[&str]) -> ObjectReference {
    if reference.restriction.as_ref().is_none_or(|restriction| restriction.methods.is_none()) {
        return reference;
    }
    reference.attenuate(Some(methods.iter().map(|&method| method.into()).collect()), None).unwrap_or(reference)
}

/// A call to a client succeeds as soon as it is saved, so a client's object would approve everything.
pub fn check_policy(policy: ObjectReference) -> Result<ObjectReference> {
    let is_session = policy.vat.role() == Some(Role::Session);
    ensure!(!is_session, InvalidArgument, "`policy` must be an object of a contract, not of a client");
    Ok(trim_restriction(policy, &["approve"]))
}

#[cold]
fn create_method_error(name: &[u8], expected_names: &str) -> Error {
    let name = String::from_utf8_lossy(name);
    format_error!(UnknownMethod, "unknown method `{name}`; expected one of: {expected_names}")
}

impl<'a> CallDecoder<'a> {
    pub fn new(message: &'a Message, ledger: VatId, time: &'a ShardTime) -> Self {
        Self { message, ledger, time, argument_error: None }
    }

    /// Returns the method, and the error with which the call must fail.
    #[inline]
    pub fn decode_method(mut self, target: LedgerObject, name: &[u8]) -> (Method, Option<Error>) {
        let result = match target {
            LedgerObject::Purse(purse) => self.decode_purse_method(purse, name),
            LedgerObject::Mint(_) => self.decode_mint_method(name),
            LedgerObject::Public => self.decode_public_method(name),
            LedgerObject::Auditor(_) | LedgerObject::ListedAuditor(_) | LedgerObject::SharedAuditor => {
                self.decode_auditor_method(name)
            }
            LedgerObject::Recovery => self.decode_recovery_method(name),
            LedgerObject::Administration => self.decode_administration_method(name),
        };
        match result {
            Ok(method) => (method, self.argument_error),
            Err(error) => (Method::Invalid(String::from_utf8_lossy(name).into()), Some(error)),
        }
    }

    #[inline]
    fn decode_purse_method(&mut self, purse: PurseObject, name: &[u8]) -> Result<Method> {
        use Facet::{Deposit, Full, ReadOnly, Spending};
        let (facet, method) = match name {
            b"make_offer" => with_arguments!(
                self, "make_offer", offer_key: u64, agent: Handle, destination: PurseRef, terms: Terms
                => (Spending, self.create_offer(OfferName::OfferKey(offer_key), agent, destination, terms)?)
            ),
            b"submit_offer" => with_arguments!(
                self, "submit_offer", idempotency_key: IdempotencyKey, agent: Handle, destination: PurseRef, terms: Terms
                => (Spending, self.create_offer(OfferName::Key(idempotency_key.into()), agent, destination, terms)?)
            ),
            b"transfer" => with_arguments!(
                self, "transfer", destination: PurseRef, amount: Amount, memo: Option<&str>, idempotency_key: Option<IdempotencyKey>
                => (Spending, self.create_transfer(TransferKind::Transfer, destination, amount, memo, idempotency_key)?.into())
            ),
            b"deposit" => with_arguments!(
                self, "deposit", source: PurseRef, amount: Amount, memo: Option<&str> => {
                    self.check_source(self.get_reference(source)?)?;
                    (Deposit, self.create_transfer(TransferKind::Deposit, source, amount, memo, None)?.into())
                }
            ),
            b"withdraw" => with_arguments!(
                self, "withdraw", amount: Amount, partition: Option<Partition>, idempotency_key: Option<IdempotencyKey> => {
                    let (placement, key) = (self.get_placement(partition)?, idempotency_key.map(Key::from));
                    (Spending, Method::Withdraw(Withdrawal { amount, placement, key }))
                }
            ),
            b"get_id" => with_arguments!(self, "get_id" => (purse.facet, Method::GetId)),
            b"get_ledger" => with_arguments!(self, "get_ledger" => (purse.facet, Method::GetLedger)),
            b"get_balance" => with_arguments!(self, "get_balance" => (ReadOnly, Method::GetBalance)),
            b"list_items" => {
                with_arguments!(self, "list_items", cursor: Option<u64> => (ReadOnly, Method::ListItems { cursor }))
            }
            b"list_holds" => {
                with_arguments!(self, "list_holds", cursor: Option<u64> => (ReadOnly, Method::ListHolds { cursor }))
            }
            b"inspect_offer" => {
                with_arguments!(self, "inspect_offer", offer_key: u64 => (ReadOnly, Method::InspectOffer { offer_key }))
            }
            b"cancel_offer" => {
                with_arguments!(self, "cancel_offer", offer_key: u64 => (Spending, Method::CancelOffer { offer_key }))
            }
            b"wait_for_receipt" => with_arguments!(
                self, "wait_for_receipt", idempotency_key: IdempotencyKey
                => (Spending, Method::WaitForReceipt(crate::receipts::limit_awaited_receipt(self.message, idempotency_key.into())))
            ),
            b"get_deposit_facet" => with_arguments!(self, "get_deposit_facet" => (Deposit, Method::GetFacet(Deposit))),
            b"get_read_only_facet" => {
                with_arguments!(self, "get_read_only_facet" => (ReadOnly, Method::GetFacet(ReadOnly)))
            }
            b"create_spending_facet" => with_arguments!(
                self, "create_spending_facet", limit: u64, period_us: Option<u64>, subject: Option<&str> => {
                    check_facet_terms(period_us, subject)?;
                    (Full, Method::CreateSpendingFacet { limit, period_us, subject: subject.map(Into::into) })
                }
            ),
            b"get_spending_limit" => {
                with_arguments!(self, "get_spending_limit" => (Spending, Method::GetSpendingLimit))
            }
            b"set_listener" => with_arguments!(self, "set_listener", listener: Option<DepositListenerRef> => {
                let listener = listener.map(|listener| self.get_reference(listener)).transpose()?;
                (Full, Method::SetListener(listener.map(|listener| trim_restriction(listener.clone(), &["handle_deposit"]))))
            }),
            b"close" => {
                with_arguments!(self, "close" => (if purse.facet == Spending { Spending } else { Full }, Method::Close))
            }
            b"get_statement" => {
                with_arguments!(self, "get_statement", cursor: Option<u64> => (ReadOnly, Method::GetStatement { cursor }))
            }
            b"find_outcome" => with_arguments!(
                self, "find_outcome", offer_key: u64, cursor: Option<u64>
                => (ReadOnly, Method::FindOutcome { offer_key, cursor })
            ),
            _ => return Err(create_method_error(name, PURSE_METHODS)),
        };
        check_facet(Some(purse), facet)?;
        Ok(method)
    }

    fn decode_mint_method(&mut self, name: &[u8]) -> Result<Method> {
        Ok(match name {
            b"issue" => with_arguments!(
                self, "issue", destination: PurseRef, amount: Amount, metadata: Option<&str>,
                idempotency_key: Option<IdempotencyKey>, memo: Option<&str> => {
                    let transfer = self.create_transfer(TransferKind::Issue, destination, amount, memo, idempotency_key)?;
                    let metadata = self.copy_text("metadata", metadata, MAX_METADATA_BYTES);
                    Transfer { metadata, ..transfer }.into()
                }
            ),
            b"redeem" => with_arguments!(
                self, "redeem", source: PurseRef, amount: Amount, idempotency_key: Option<IdempotencyKey>, memo: Option<&str>
                => self.create_transfer(TransferKind::Redeem, source, amount, memo, idempotency_key)?.into()
            ),
            b"get_ledger" => with_arguments!(self, "get_ledger" => Method::GetLedger),
            b"get_treasury" => with_arguments!(self, "get_treasury" => Method::GetTreasury),
            b"get_auditor" => with_arguments!(self, "get_auditor" => Method::GetAuditor),
            b"set_frozen" => {
                with_arguments!(self, "set_frozen", is_frozen: bool => Method::Configure(Setting::Frozen(is_frozen)))
            }
            b"enable_journal" => with_arguments!(
                self, "enable_journal", entry_count: u64, max_age_us: Option<u64>
                => Method::Configure(Setting::Journal { entry_count, max_age_us })
            ),
            b"replace_policy" => with_arguments!(
                self, "replace_policy", policy: PolicyRef
                => Method::Configure(Setting::Policy(check_policy(self.get_reference(policy)?.clone())?))
            ),
            b"set_policy_exempt" => with_arguments!(
                self, "set_policy_exempt", is_exempt: bool => Method::Configure(Setting::PolicyExempt(is_exempt))
            ),
            b"set_purse_frozen" => with_arguments!(
                self, "set_purse_frozen", purse_id: PurseId, is_frozen: bool
                => Method::SetPurseFrozen { purse: self.locate_seizable_purse(purse_id)?, is_frozen }
            ),
            b"seize" => with_arguments!(
                self, "seize", purse_id: PurseId, amount: Amount, memo: Option<&str>, idempotency_key: Option<IdempotencyKey> => {
                    let source = PurseObject { key: self.locate_seizable_purse(purse_id)?, epoch: 0, facet: Facet::Full };
                    let (source, memo) = (source.to_reference(), self.copy_text("memo", memo, MAX_MEMO_BYTES));
                    let (argument, key) = ((source.vat, source.object_id), idempotency_key.map(Key::from));
                    Transfer { kind: TransferKind::Seize, argument, amount, memo, metadata: None, key }.into()
                }
            ),
            _ => return Err(create_method_error(name, MINT_METHODS)),
        })
    }

    /// No Wasm ledger was seizable, so the only fixed purse of such a ledger is its treasury.
    fn locate_seizable_purse(&self, id: PurseId) -> Result<PurseKey> {
        let is_valid = is_local_purse(id) && id <= MAX_LOCAL_PURSE;
        ensure!(is_valid, InvalidArgument, "purse_id {id} is the treasury, or no purse of a seizable ledger");
        Ok(PurseKey::new(self.ledger, id))
    }

    fn decode_public_method(&self, name: &[u8]) -> Result<Method> {
        Ok(match name {
            b"create_purse" => with_arguments!(
                self, "create_purse", partition: Option<Partition> => Method::CreatePurse(self.get_placement(partition)?)
            ),
            b"get_item_metadata" => {
                with_arguments!(self, "get_item_metadata", item: u64 => Method::GetItemMetadata { item })
            }
            b"get_info" | b"audit" => self.decode_auditor_method(name)?,
            _ => return Err(create_method_error(name, PUBLIC_METHODS)),
        })
    }

    fn decode_auditor_method(&self, name: &[u8]) -> Result<Method> {
        Ok(Method::Query(match name {
            b"get_info" => with_arguments!(self, "get_info" => return Ok(Method::GetInfo)),
            b"audit" => with_arguments!(self, "audit", run: Option<u64>, allows_partial: Option<bool> => {
                Query::Audit { run, allows_partial: allows_partial == Some(true) }
            }),
            b"list_holds" => with_arguments!(
                self, "list_holds", purse_id: PurseId, cursor: Option<u64> => Query::ListHolds { purse_id, cursor }
            ),
            b"inspect_offer" => with_arguments!(
                self, "inspect_offer", purse_id: PurseId, offer_key: u64 => Query::InspectOffer { purse_id, offer_key }
            ),
            b"get_usage" => with_arguments!(self, "get_usage", account: u64 => Query::GetUsage { account }),
            b"list_purses" => with_arguments!(
                self, "list_purses", partition: u32, cursor: Option<u64> => Query::ListPurses { partition, cursor }
            ),
            b"read_journal" => with_arguments!(
                self, "read_journal", partition: u32, cursor: Option<u64> => Query::ReadJournal { partition, cursor }
            ),
            _ => return Err(create_method_error(name, AUDITOR_METHODS)),
        }))
    }

    fn decode_recovery_method(&self, name: &[u8]) -> Result<Method> {
        Ok(match name {
            b"recover_purses" => {
                with_arguments!(self, "recover_purses", cursor: Option<u64> => Method::RecoverPurses { cursor })
            }
            b"recover_mint" => with_arguments!(self, "recover_mint" => Method::RecoverMint),
            b"revoke_mint" => with_arguments!(self, "revoke_mint" => Method::RevokeMint),
            b"revoke_purse" => with_arguments!(self, "revoke_purse", purse: PurseRef => {
                let purse = self.check_purse(self.get_reference(purse)?, Facet::Full, "close");
                Method::RevokePurse(purse.map_err(|error| error.add_context("`purse`"))?.key)
            }),
            _ => return Err(create_method_error(name, RECOVERY_METHODS)),
        })
    }

    fn decode_administration_method(&self, name: &[u8]) -> Result<Method> {
        Ok(Method::Configure(match name {
            b"set_ledger_frozen" => {
                with_arguments!(self, "set_ledger_frozen", is_frozen: bool => Setting::Frozen(is_frozen))
            }
            b"reset_partitions" => with_arguments!(self, "reset_partitions" => Setting::Reset),
            _ => return Err(create_method_error(name, "set_ledger_frozen, reset_partitions")),
        }))
    }

    /// Returns a handle for each reference of the message. Its value is the reference's index.
    #[inline]
    fn create_handles(&self) -> SmallVec<[Handle; 2]> {
        (0..self.message.references.len() as u64).map(|value| Handle { kind: Handle::SLOT, value }).collect()
    }

    #[inline]
    fn get_reference(&self, handle: Handle) -> Result<&'a ObjectReference> {
        match self.message.references.get(handle.value as usize) {
            Some(Reference::Object(object)) => Ok(object),
            _ => Err(format_error!(InvalidReference, "reference {} is not an object", handle.value)),
        }
    }

    #[inline]
    fn record_check(&mut self, result: Result) {
        if let Err(error) = result {
            self.argument_error.get_or_insert(error);
        }
    }

    /// A text above `limit` fails the call, so only as much is copied as makes it differ from every valid one.
    #[inline]
    fn copy_text(&mut self, parameter: &str, text: Option<&str>, limit: usize) -> Option<String> {
        self.record_check(check_text_size(parameter, text, limit));
        text.map(|text| text[..text.ceil_char_boundary(limit + 1)].into())
    }

    /// Succeeds if `reference` is a purse of this ledger or its facet `facet`, and permits `method`.
    #[inline]
    fn check_purse(&self, reference: &ObjectReference, facet: Facet, method: &str) -> Result<PurseObject> {
        let is_of_ledger = reference.vat.get_ledger_vat() == self.ledger;
        ensure!(is_of_ledger, InvalidReference, "expected a purse of this ledger that permits `{method}`");
        let is_permitted = reference.permits(method.as_bytes(), self.time);
        ensure!(is_permitted, Forbidden, "expected a purse of this ledger that permits `{method}`");
        check_facet(PurseObject::parse(reference.vat, reference.object_id), facet)
    }

    fn check_source(&self, source: &ObjectReference) -> Result {
        self.check_purse(source, Facet::Spending, "transfer").map(drop).map_err(|error| error.add_context("`source`"))
    }

    #[inline]
    fn create_transfer(
        &mut self,
        kind: TransferKind,
        argument: PurseRef,
        amount: Amount,
        memo: Option<&str>,
        key: Option<IdempotencyKey<'_>>,
    ) -> Result<Transfer> {
        let (argument, memo) = (self.get_reference(argument)?, self.copy_text("memo", memo, MAX_MEMO_BYTES));
        self.record_check(match kind {
            TransferKind::Deposit | TransferKind::Redeem | TransferKind::Seize => self.check_source(argument),
            TransferKind::Transfer | TransferKind::Issue => {
                let result = self.check_purse(argument, Facet::Deposit, "deposit");
                result.map(drop).map_err(|error| error.add_context("`destination`"))
            }
        });
        let (argument, key) = ((argument.vat, argument.object_id), key.map(Key::from));
        Ok(Transfer { kind, argument, amount, memo, metadata: None, key })
    }

    #[inline]
    fn create_offer(&mut self, name: OfferName, agent: Handle, destination: PurseRef, terms: Terms) -> Result<Method> {
        let agent = trim_restriction(self.get_reference(agent)?.clone(), &AGENT_METHODS);
        let mut destination = trim_restriction(self.get_reference(destination)?.clone(), &["deposit"]);
        crate::expiring_facets::lift_inherited_expiry(&mut destination, self.time);
        crate::receipts::limit_receipt(self.message, &mut destination);
        let offer = Offer { name, agent, destination, terms, destination_check: DestinationCheck::Unsent };
        self.record_check(self.check_offer(&offer));
        Ok(Method::Offer(offer))
    }

    #[inline]
    fn check_offer(&self, Offer { agent, destination, terms, .. }: &Offer) -> Result {
        let is_agent = matches!(agent.vat.role(), Some(Role::Contract | Role::Session));
        ensure!(is_agent, InvalidArgument, "`agent` must be an object of a contract or of a client");
        let is_in_ledger = destination.vat.role() == Some(Role::Ledger);
        ensure!(is_in_ledger, InvalidArgument, "`destination` is not in a genuine ledger");
        let is_purse = is_purse_object(destination.object_id);
        ensure!(is_purse, InvalidArgument, "`destination` is an object of a ledger, but not a purse");
        let remaining_us = terms.deadline_us.map(|deadline_us| deadline_us.saturating_sub(self.time.time_us));
        ensure!(
            terms.timeout_us.or(remaining_us).is_some_and(|lifetime_us| lifetime_us <= MAX_TIMEOUT_US),
            InvalidArgument,
            "`terms` needs a `timeout_us` or a `deadline_us` that is at most {MAX_TIMEOUT_US} microseconds away"
        );
        check_settlement_rule(terms)
    }

    fn get_placement(&self, partition: Option<Partition>) -> Result<Placement> {
        Ok(match partition {
            None => Placement::CallerShard,
            Some(Partition::Index(partition)) => Placement::Partition(partition),
            Some(Partition::Location(Location::Near(object))) => {
                Placement::Near(locate_object(self.get_reference(object)?))
            }
            Some(Partition::Location(Location::Spread(index))) => Placement::Spread(index),
        })
    }
}

impl From<Transfer> for Method {
    fn from(transfer: Transfer) -> Self {
        Self::Transfer(transfer)
    }
}
