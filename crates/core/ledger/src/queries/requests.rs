//! What a query asks of one shard, which answers from its records at once.

use kenvat_interface::{Encode, PurseId, encode_payload};
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Failure;
use serde::{Deserialize, Serialize};

use super::listings::{ListedPurse, ListingScope};
use crate::encoding::EncodedRefusal;
use crate::ids::{HoldKey, PurseKey, get_service_vat};
use crate::journal::StatementRequest;
use crate::operation::Operation;
use crate::steps::Viewer;

/// The weight of a request whose response can be a page of about 20 KiB.
pub const PAGE_WEIGHT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// With an `offer_key`, it searches the page for the end of that offer.
    ReadStatement {
        vat: VatId,
        statement: StatementRequest,
        offer_key: Option<u64>,
    },
    ReadJournal {
        vat: VatId,
        cursor: Option<u64>,
        missing_shards: Vec<u32>,
    },
    ListHolds {
        purse: PurseKey,
        cursor: Option<u64>,
    },
    InspectOffer(HoldKey),
    GetUsage {
        ledger: VatId,
        account: AccountId,
    },
    ListPurses {
        ledger: VatId,
        scope: ListingScope,
        position: u64,
        limit: usize,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    /// `is_journal_end` says that entries which are still on their way could change `result`.
    Answer { result: Result<Vec<u8>, EncodedRefusal>, is_journal_end: bool },
    /// An escrow will reply to the query.
    Forwarded,
    /// The weight of offers, the number of purses and the weight of keys.
    Usage([u32; 3]),
    /// With the position of the shard's next purse.
    Purses(Vec<ListedPurse>, Option<u64>),
}

impl Request {
    /// Returns the size of the largest response, in multiples of that of a short message.
    pub(super) fn get_weight(&self) -> usize {
        if matches!(self, Self::GetUsage { .. }) { 1 } else { PAGE_WEIGHT }
    }
}

impl Response {
    fn from_value(value: &impl Encode) -> Self {
        Self::Answer { result: Ok(encode_payload(value).0), is_journal_end: false }
    }
}

#[cold]
pub fn create_unknown_purse_failure(id: PurseId) -> Failure {
    Failure::new_invalid_argument(format!("purse_id {id} is unknown or closed"))
}

impl Operation<'_> {
    /// Serves a request of `account` for the query with that shard and number.
    pub(super) fn serve_request(
        &mut self,
        query: (ShardId, u64),
        account: AccountId,
        request: Request,
    ) -> Result<Response, StateError> {
        let is_journal_end = matches!(request, Request::ReadJournal { .. });
        self.read_response(query, account, request)
            .or_else(|failure| Ok(Response::Answer { result: Err(failure.into_refusal()?.into()), is_journal_end }))
    }

    fn read_response(
        &mut self,
        (origin, number): (ShardId, u64),
        account: AccountId,
        request: Request,
    ) -> Result<Response, Failure> {
        let journals = &mut self.service.journals;
        Ok(match request {
            Request::ReadStatement { vat, statement, offer_key: None } => {
                Response::from_value(&journals.read_statement(vat, statement, self.host)?)
            }
            Request::ReadStatement { vat, statement, offer_key: Some(offer_key) } => {
                Response::from_value(&journals.find_outcome(vat, statement, offer_key, self.host)?)
            }
            Request::ReadJournal { vat, cursor, missing_shards } => {
                let (mut page, is_journal_end) = match journals.read_journal_page(vat, cursor, self.host) {
                    // The clients' `get_journal_end` reads both these shards and the end from the refusal of a later cursor.
                    Err(Failure::Refused(mut refusal)) if !missing_shards.is_empty() => {
                        refusal.reason = format!("shards {missing_shards:?} are unavailable; {}", refusal.reason);
                        return Err(Failure::Refused(refusal));
                    }
                    result => result?,
                };
                page.missing_shards = (!missing_shards.is_empty()).then_some(missing_shards);
                Response::Answer { result: Ok(encode_payload(&page).0), is_journal_end }
            }
            Request::ListHolds { purse, cursor } => {
                self.check_audited_purse(purse)?;
                Response::from_value(&self.create_hold_page(purse, cursor, Viewer::AUDITOR)?)
            }
            Request::InspectOffer(key) => {
                self.check_audited_purse(key.purse)?;
                let settings = self.get_settings(key.purse.ledger())?;
                match self.describe_offer(key, &settings, Viewer::AUDITOR)? {
                    (Some(fallback), Some(offer)) => {
                        let reply = ReplyTarget { vat: get_service_vat(origin), call_id: number, account };
                        self.request_offer_info((key.purse, account), offer, &fallback, reply);
                        Response::Forwarded
                    }
                    (info, _) => Response::from_value(&info),
                }
            }
            Request::GetUsage { ledger, account } => {
                let usage = self.service.store.get_usage(ledger, account, self.host)?;
                let waiting_weight =
                    u32::try_from(self.service.verdicts.get_weight(ledger, account.into())).unwrap_or(u32::MAX);
                Response::Usage([
                    usage.offer_weight.saturating_add(waiting_weight),
                    usage.purse_count,
                    usage.key_weight.unwrap_or(0),
                ])
            }
            Request::ListPurses { ledger, scope, position, limit } => {
                let (purses, next_position) = self.list_shard_purses((ledger, account), scope, position, limit)?;
                Response::Purses(purses, next_position)
            }
        })
    }

    fn check_audited_purse(&mut self, purse: PurseKey) -> Result<(), Failure> {
        self.service.store.find_purse(purse, self.host)?.map(drop).ok_or_else(|| create_unknown_purse_failure(purse.id))
    }
}
