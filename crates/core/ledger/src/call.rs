//! A decoded call of a ledger, and the tables that say where each method runs and whether it needs approval.

use kenvat_interface::{Amount, Operation as PolicyOperation, PolicyRequest, PurseId, Terms};
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::{Expiry, ObjectReference, ReplyTarget};
use kenvat_protocol::{ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::call_times::Origin;
use crate::destination_check::DestinationCheck;
use crate::encoding::{AmountEncoding, EncodedRefusal, terms_encoding};
pub use crate::footprint::Order;
use crate::ids::{Facet, LedgerObject, Owner, PurseKey, PurseObject, locate_recovery_page};

/// An upper bound of the encoded size of a call without items, text or data.
const BASE_BYTES: usize = 128;
const MAX_ENCODED_ITEM_BYTES: usize = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The vat or session that sent the call. Its shard is the call's *entry*.
    pub caller: VatId,
    pub owner: Owner,
    pub reply: Option<ReplyTarget>,
    pub ledger: VatId,
    pub target: LedgerObject,
    pub method: Method,
    /// The call fails with this, unless its target is invalid or its key has an outcome.
    pub argument_error: Option<EncodedRefusal>,
    /// Whether it has waited in a Wasm ledger, which has applied its own limits.
    pub is_converted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Method {
    /// With the name of a method that the target lacks, or whose arguments cannot be decoded.
    Invalid(String),
    Transfer(Transfer),
    Withdraw(Withdrawal),
    Offer(Offer),
    CreatePurse(Placement),

    GetId,
    GetLedger,
    GetBalance,
    ListItems {
        cursor: Option<u64>,
    },
    ListHolds {
        cursor: Option<u64>,
    },
    InspectOffer {
        offer_key: u64,
    },
    CancelOffer {
        offer_key: u64,
    },
    WaitForReceipt(Key),
    GetFacet(Facet),
    CreateSpendingFacet {
        limit: u64,
        period_us: Option<u64>,
        subject: Option<String>,
    },
    GetSpendingLimit,
    SetListener(Option<ObjectReference>),
    Close,
    GetStatement {
        cursor: Option<u64>,
    },
    FindOutcome {
        offer_key: u64,
        cursor: Option<u64>,
    },

    GetInfo,
    GetItemMetadata {
        item: u64,
    },
    GetTreasury,
    GetAuditor,
    Configure(Setting),
    Query(Query),
    SetPurseFrozen {
        purse: PurseKey,
        is_frozen: bool,
    },

    RecoverPurses {
        cursor: Option<u64>,
    },
    RecoverMint,
    RevokeMint,
    RevokePurse(PurseKey),
    /// Ends once these closed spending facets of a wallet have no reservation. Only the service itself calls it.
    AwaitFacets(Vec<PurseKey>),
    /// A method that returns a facet, with the expiry of the reference that was called. Absent before format version 5.
    WithExpiry(Box<Method>, Expiry),
}

/// An idempotency key.
#[derive(Clone, Debug)]
pub struct Key {
    pub text: String,
    pub retention_us: u64,
    /// Absent before format version 5.
    pub origin: Option<Origin>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferKind {
    Transfer,
    Deposit,
    Issue,
    Redeem,
    /// Its `argument` is made from a purse id, so it has no epoch.
    Seize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub kind: TransferKind,
    /// The vat and the object id of the `destination` of a transfer or an issue, or of the `source` of the others.
    pub argument: (VatId, u64),
    #[serde(with = "AmountEncoding")]
    pub amount: Amount,
    pub memo: Option<String>,
    pub metadata: Option<String>,
    pub key: Option<Key>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withdrawal {
    #[serde(with = "AmountEncoding")]
    pub amount: Amount,
    pub placement: Placement,
    pub key: Option<Key>,
}

/// Where a caller has asked for its new purse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    CallerShard,
    /// The caller has named no shard, and its own has no free row.
    Substitute(ShardId),
    Partition(u32),
    Near(ShardId),
    /// The shard with this index, modulo the number of shards.
    Spread(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub name: OfferName,
    pub agent: ObjectReference,
    pub destination: ObjectReference,
    #[serde(with = "terms_encoding")]
    pub terms: Terms,
    pub destination_check: DestinationCheck,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OfferName {
    /// Of `make_offer`.
    OfferKey(u64),
    /// Of `submit_offer`.
    Key(Key),
}

/// A change that the ledger's home sends to every registered shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Setting {
    Frozen(bool),
    Journal {
        entry_count: u64,
        max_age_us: Option<u64>,
    },
    Policy(ObjectReference),
    PolicyExempt(bool),
    /// It changes nothing, but starts a [repair](crate::repair).
    Reset,
}

/// A read that the ledger's home answers with the help of other shards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Query {
    Audit { run: Option<u64>, allows_partial: bool },
    ListHolds { purse_id: PurseId, cursor: Option<u64> },
    InspectOffer { purse_id: PurseId, offer_key: u64 },
    GetUsage { account: u64 },
    ListPurses { partition: u32, cursor: Option<u64> },
    ReadJournal { partition: u32, cursor: Option<u64> },
}

/// The shard of a call's step, and the purses that the call names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub shard: ShardId,
    /// The purse that the step runs on. For a spending facet it is that facet's purse, once that is known.
    pub source: Option<PurseKey>,
    /// The existing purse that a transfer credits.
    pub destination: Option<PurseKey>,
}

impl Route {
    pub fn iterate_purses(&self) -> impl Iterator<Item = PurseKey> + use<> {
        self.source.into_iter().chain(self.destination)
    }
}

impl Transfer {
    pub fn parse_argument(&self) -> Option<PurseObject> {
        PurseObject::parse(self.argument.0, self.argument.1)
    }

    fn is_argument_source(&self) -> bool {
        matches!(self.kind, TransferKind::Deposit | TransferKind::Redeem | TransferKind::Seize)
    }
}

impl Call {
    /// Returns the transfer, if its arguments are valid.
    #[inline]
    fn get_valid_transfer(&self) -> Option<&Transfer> {
        match &self.method {
            Method::Transfer(transfer) if self.argument_error.is_none() => Some(transfer),
            _ => None,
        }
    }

    /// Returns the object on which the call's step runs: the purse that a deposit, a redemption, a seizure or a freeze names, and otherwise
    /// the target.
    #[inline]
    pub fn get_source(&self) -> LedgerObject {
        if let Method::SetPurseFrozen { purse: key, .. } = self.method {
            return LedgerObject::Purse(PurseObject { key, epoch: 0, facet: Facet::Full });
        }
        let source = self.get_valid_transfer().filter(|transfer| transfer.is_argument_source());
        source.and_then(Transfer::parse_argument).map_or(self.target, LedgerObject::Purse)
    }

    /// Returns the purse that a transfer credits, or the mint in place of the treasury.
    #[inline]
    pub fn get_destination(&self) -> Option<LedgerObject> {
        match self.get_valid_transfer()? {
            transfer if transfer.is_argument_source() => Some(self.target),
            transfer => transfer.parse_argument().map(LedgerObject::Purse),
        }
    }

    /// Returns the record of the spending facet that is the call's source.
    #[inline]
    pub fn get_spending_facet(&self) -> Option<PurseKey> {
        match self.get_source() {
            LedgerObject::Purse(PurseObject { key, facet: Facet::Spending, .. }) => Some(key),
            _ => None,
        }
    }

    /// Returns the route, whose `source` may be the record of a spending facet.
    #[inline]
    pub fn get_route(&self) -> Route {
        let get_purse = |object| match object {
            LedgerObject::Purse(purse) => purse.key,
            _ => PurseKey::from_treasury(self.ledger),
        };
        let source = match (self.get_source(), &self.method) {
            (object @ LedgerObject::Purse(_), _) | (object, Method::Transfer(_) | Method::GetItemMetadata { .. }) => {
                Some(get_purse(object))
            }
            _ => None,
        };
        let shard = match self.method {
            Method::RevokePurse(purse) => purse.shard(),
            Method::RecoverPurses { cursor } => locate_recovery_page(self.ledger, cursor),
            _ => source.map_or(self.ledger.shard(), PurseKey::shard),
        };
        Route { shard, source, destination: self.get_destination().map(get_purse) }
    }

    /// Returns whether the call frees something, and so must not wait without limit for an unavailable shard or a policy.
    pub fn can_overtake(&self) -> bool {
        match self.method {
            Method::CancelOffer { .. } | Method::Configure(_) | Method::Query(_) => true,
            Method::Close => self.get_spending_facet().is_some(),
            _ => false,
        }
    }

    /// Returns the key of an operation that runs once.
    #[inline]
    pub fn get_key(&self) -> Option<&Key> {
        match &self.method {
            Method::Transfer(Transfer { key, .. }) | Method::Withdraw(Withdrawal { key, .. }) => key.as_ref(),
            Method::Offer(Offer { name: OfferName::Key(key), .. }) => Some(key),
            _ => None,
        }
    }

    pub fn set_key_origin(&mut self, origin: Origin) {
        if let Method::Transfer(Transfer { key: Some(key), .. })
        | Method::Withdraw(Withdrawal { key: Some(key), .. })
        | Method::Offer(Offer { name: OfferName::Key(key), .. }) = &mut self.method
        {
            key.origin = Some(origin);
        }
    }

    /// Returns the shard of the purse, the spending facet or the mint that was called, which has its keys.
    #[inline]
    pub fn locate_key_shard(&self) -> ShardId {
        if let LedgerObject::Purse(purse) = self.target { purse.key.shard() } else { self.ledger.shard() }
    }

    /// Returns whether the call is a keyed redemption from another shard than the mint's, where its key is.
    #[inline]
    pub fn has_remote_key(&self) -> bool {
        let is_mint_key = matches!(self.target, LedgerObject::Mint(_)) && self.get_key().is_some();
        is_mint_key && self.get_route().shard != self.ledger.shard()
    }

    /// Returns whether the call, which has `route`, may move an amount from its source to another shard.
    #[inline]
    pub fn may_credit_other_shard(&self, route: &Route) -> bool {
        match self.method {
            Method::Withdraw(Withdrawal { placement: Placement::CallerShard, .. }) => {
                self.caller.shard() != route.shard
            }
            Method::Withdraw(_) => true,
            _ => route.destination.is_some_and(|purse| purse.shard() != route.shard),
        }
    }

    /// Returns whether the call seizes from a purse or sets its freeze, without a reference to it.
    #[inline]
    pub fn is_enforcement(&self) -> bool {
        matches!(
            self.method,
            Method::SetPurseFrozen { .. } | Method::Transfer(Transfer { kind: TransferKind::Seize, .. })
        )
    }

    /// Returns whether the call's step must not start before the mint's shard has checked its key and the mint's epoch.
    #[inline]
    pub fn needs_mint_check(&self) -> bool {
        matches!(self.target, LedgerObject::Mint(_))
            && (self.get_key().is_some() || self.is_enforcement())
            && self.get_route().shard != self.ledger.shard()
    }

    /// Returns what the call takes from its source.
    #[inline]
    pub fn get_debit_amount(&self) -> Option<&Amount> {
        match &self.method {
            Method::Transfer(Transfer { amount, .. }) | Method::Withdraw(Withdrawal { amount, .. }) => Some(amount),
            Method::Offer(offer) => Some(&offer.terms.give),
            _ => None,
        }
    }

    /// Returns what a policy must approve, if the ledger has one.
    #[inline]
    pub fn get_policy_operation(&self) -> Option<PolicyOperation> {
        match &self.method {
            _ if self.argument_error.is_some() => None,
            Method::CreatePurse(_) => Some(PolicyOperation::CreatePurse),
            Method::Withdraw(_) => Some(PolicyOperation::Withdraw),
            Method::Transfer(Transfer { kind: TransferKind::Transfer | TransferKind::Deposit, .. }) => {
                Some(PolicyOperation::Transfer)
            }
            Method::Offer(_) => Some(PolicyOperation::Offer),
            _ => None,
        }
    }

    pub fn create_policy_request(&self, source: Option<PurseKey>, subject: Option<String>) -> Option<PolicyRequest> {
        Some(PolicyRequest {
            operation: self.get_policy_operation()?,
            account: self.owner.account.0,
            source: source.map(|purse| purse.id),
            amount: self.get_debit_amount().cloned(),
            agent: if let Method::Offer(offer) = &self.method { Some(offer.agent.vat.0) } else { None },
            destination: self.get_route().destination.map(|purse| purse.id),
            subject,
        })
    }

    /// Returns an upper bound of the encoded size.
    pub fn estimate_bytes(&self) -> usize {
        let get_length = |text: &Option<String>| text.as_ref().map_or(0, String::len);
        let item_count = self.get_debit_amount().map_or(0, |amount| amount.items().len());
        let method_bytes = match &self.method {
            Method::Transfer(Transfer { memo, metadata, .. }) => get_length(memo) + get_length(metadata),
            Method::Offer(Offer { terms, .. }) => {
                terms.want.items().len() * MAX_ENCODED_ITEM_BYTES + terms.data.as_bytes().len()
            }
            Method::WaitForReceipt(key) => key.text.len(),
            Method::WithExpiry(_, expiry) => encode_value(expiry).len(),
            Method::AwaitFacets(facets) => facets.len() * 2 * MAX_ENCODED_ITEM_BYTES,
            _ => 0,
        };
        let error_bytes = self.argument_error.as_ref().map_or(0, |error| error.to_refusal().reason.len());
        let key_bytes = self.get_key().map_or(0, |key| key.text.len());
        BASE_BYTES + item_count * MAX_ENCODED_ITEM_BYTES + method_bytes + error_bytes + key_bytes
    }

    pub fn get_method_name(&self) -> &str {
        self.method.get_name()
    }
}

impl Method {
    fn get_name(&self) -> &str {
        match self {
            Method::WithExpiry(method, _) => method.get_name(),
            Method::Invalid(name) => name,
            Method::Transfer(transfer) => match transfer.kind {
                TransferKind::Transfer => "transfer",
                TransferKind::Deposit => "deposit",
                TransferKind::Issue => "issue",
                TransferKind::Redeem => "redeem",
                TransferKind::Seize => "seize",
            },
            Method::Withdraw(_) => "withdraw",
            Method::Offer(Offer { name: OfferName::OfferKey(_), .. }) => "make_offer",
            Method::Offer(_) => "submit_offer",
            Method::CreatePurse(_) => "create_purse",
            Method::GetId => "get_id",
            Method::GetLedger => "get_ledger",
            Method::GetBalance => "get_balance",
            Method::ListItems { .. } => "list_items",
            Method::ListHolds { .. } | Method::Query(Query::ListHolds { .. }) => "list_holds",
            Method::InspectOffer { .. } | Method::Query(Query::InspectOffer { .. }) => "inspect_offer",
            Method::CancelOffer { .. } => "cancel_offer",
            Method::WaitForReceipt(_) => "wait_for_receipt",
            Method::GetFacet(Facet::Deposit) => "get_deposit_facet",
            Method::GetFacet(_) => "get_read_only_facet",
            Method::CreateSpendingFacet { .. } => "create_spending_facet",
            Method::GetSpendingLimit => "get_spending_limit",
            Method::SetListener(_) => "set_listener",
            Method::Close | Method::AwaitFacets(_) => "close",
            Method::GetStatement { .. } => "get_statement",
            Method::FindOutcome { .. } => "find_outcome",
            Method::GetInfo => "get_info",
            Method::GetItemMetadata { .. } => "get_item_metadata",
            Method::GetTreasury => "get_treasury",
            Method::GetAuditor => "get_auditor",
            Method::Configure(Setting::Frozen(_)) => "set_frozen",
            Method::Configure(Setting::Journal { .. }) => "enable_journal",
            Method::Configure(Setting::Policy(_)) => "replace_policy",
            Method::Configure(Setting::PolicyExempt(_)) => "set_policy_exempt",
            Method::Configure(Setting::Reset) => "reset_partitions",
            Method::SetPurseFrozen { .. } => "set_purse_frozen",
            Method::Query(Query::Audit { .. }) => "audit",
            Method::Query(Query::GetUsage { .. }) => "get_usage",
            Method::Query(Query::ListPurses { .. }) => "list_purses",
            Method::Query(Query::ReadJournal { .. }) => "read_journal",
            Method::RecoverPurses { .. } => "recover_purses",
            Method::RecoverMint => "recover_mint",
            Method::RevokeMint => "revoke_mint",
            Method::RevokePurse(_) => "revoke_purse",
        }
    }
}
