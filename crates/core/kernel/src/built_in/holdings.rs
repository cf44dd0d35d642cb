//! A home's `list_purses` and `list_offers`.
//!
//! No home knows where its account's purses and offers are, because keeping that current would cost each of them a message. So a
//! page first asks a range of shards at once whether they have any. It then visits those that have, each of which adds its items.

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Value;
use kenvat_shard_state::outgoing::encode_payload;
use minicbor::decode::Error;
use serde::{Deserialize, Serialize};

use super::arguments::{Argument, ArgumentReader};
use super::paging::{PAGE_ITEM_COUNT, create_page_reply};
use super::peer::{Caller, Continuation, PendingCall};
use super::{BuiltInObjects, Call, MethodResult, Outcome, PeerRequest};
use crate::work_budget::{MESSAGE_COST, SCAN_COST};

/// The shards that one page asks.
const PAGE_SHARD_COUNT: u32 = 256;
/// A page with large offers ends at this size.
const MAX_PAGE_BYTES: usize = 64 << 10;

/// A ledger and a purse id, or a deadline and an offer id.
type Position = (u64, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum HoldingKind {
    Purses,
    Offers,
}

/// A shard, and the position there in the order of its ledger service or its escrow. Callers see it as hexadecimal text.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cursor(ShardId, Position);

#[derive(Serialize, Deserialize)]
pub enum HoldingRequest {
    /// The answer is a boolean.
    Probe(AccountId, HoldingKind),
    Visit(HoldingPage),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HoldingPage {
    account: AccountId,
    kind: HoldingKind,
    missing_probe_count: u32,
    /// The shards to visit, in descending order.
    shards: Vec<ShardId>,
    /// The position on the first of them.
    position: Position,
    /// The first shard after those that the page covers.
    next_shard: Option<ShardId>,
    /// As CBOR.
    items: Vec<Vec<u8>>,
}

impl Argument for Cursor {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let text: String = reader.read_argument()?;
        let cursor = hex::decode(&text).ok().and_then(|bytes| decode_value::<Self>(&bytes).ok());
        cursor
            .filter(|Self(shard, _)| (1..=reader.shard_count).contains(&shard.0))
            .ok_or_else(|| Error::message(format!("cursor {text:?} is not the `next` value of a page")))
    }
}

impl HoldingPage {
    fn into_reply(self, next: Option<Cursor>) -> Outcome {
        let next_shard = self.shards.last().copied().or(self.next_shard);
        let next = next.or(next_shard.map(|shard| Cursor(shard, (0, 0)))).map(|next| hex::encode(encode_value(&next)));
        create_page_reply(self.items.into_iter().map(Value::Data).collect(), next)
    }
}

impl BuiltInObjects<'_, '_> {
    pub(super) fn handle_holding_request(&mut self, call: &Call<'_>, request: HoldingRequest) -> MethodResult {
        let mut page = match request {
            HoldingRequest::Visit(page) => page,
            HoldingRequest::Probe(account, kind) => {
                let has_items = match kind {
                    HoldingKind::Purses => self.read_holdings((account, kind), (0, 0), 0)?.1.is_some(),
                    HoldingKind::Offers => {
                        self.charge_work(call, SCAN_COST);
                        let accounts = self
                            .services
                            .call_escrow(self.context, |escrow, host| escrow.list_offering_accounts(account, host))?;
                        !accounts.is_empty()
                    }
                };
                return Ok(Outcome::Reply(Value::from_data(has_items)));
            }
        };
        self.check_budget(call)?;
        self.check_reply_space(call)?;
        self.charge_work(call, SCAN_COST);
        let (position, limit) = (std::mem::take(&mut page.position), PAGE_ITEM_COUNT - page.items.len());
        let (items, next_position) = self.read_holdings((page.account, page.kind), position, limit)?;
        page.items.extend(items);
        page.shards.pop();
        let is_full =
            page.items.len() == PAGE_ITEM_COUNT || page.items.iter().map(Vec::len).sum::<usize>() >= MAX_PAGE_BYTES;
        match page.shards.last() {
            Some(&shard) if !is_full && next_position.is_none() => {
                self.forward_call(call, shard, &PeerRequest::Holdings(HoldingRequest::Visit(page)))
            }
            _ => Ok(page.into_reply(next_position.map(|position| Cursor(self.services.shard, position)))),
        }
    }

    /// Returns this shard's items from `position` on, and the position of the next.
    fn read_holdings(
        &mut self,
        (account, kind): (AccountId, HoldingKind),
        position: Position,
        limit: usize,
    ) -> Result<(Vec<Vec<u8>>, Option<Position>), StateError> {
        Ok(match kind {
            HoldingKind::Purses => {
                let first = (account, (VatId(position.0), position.1));
                let (purses, next) = self
                    .services
                    .call_ledger(self.context, |ledger, host| ledger.list_account_purses(first, limit, host))?;
                (
                    purses.iter().map(|purse| encode_payload(purse).to_vec()).collect(),
                    next.map(|(ledger, id)| (ledger.0, id)),
                )
            }
            HoldingKind::Offers => {
                let first = (account, position);
                let (offers, next) = self
                    .services
                    .call_escrow(self.context, |escrow, host| escrow.list_account_offers(first, limit, host))?;
                (offers.iter().map(|offer| encode_payload(offer).to_vec()).collect(), next)
            }
        })
    }

    /// Counts the answer to a probe, and returns whether it was the last.
    pub(super) fn continue_holding_page(&mut self, page: &mut HoldingPage, caller: Caller, reply: &Message) -> bool {
        if minicbor::decode(&reply.payload).unwrap_or(true) {
            page.shards.push(reply.sender.shard());
        }
        page.missing_probe_count -= 1;
        if page.missing_probe_count > 0 {
            return false;
        }
        let mut page = page.clone();
        page.shards.sort_unstable_by(|left, right| right.cmp(left));
        if let Some(&shard) = page.shards.last() {
            self.send_request(caller.account, shard, &PeerRequest::Holdings(HoldingRequest::Visit(page)), caller.reply);
        } else if let Outcome::Reply(value) = page.into_reply(None) {
            self.answer_caller(caller, &value);
        }
        true
    }
}

pub fn list_holdings(objects: &mut BuiltInObjects<'_, '_>, call: &Call<'_>, kind: HoldingKind) -> MethodResult {
    let (cursor,): (Option<Cursor>,) = call.decode_arguments()?;
    let (Cursor(first_shard, position), account) =
        (cursor.unwrap_or(Cursor(ShardId::ROOT, (0, 0))), call.owner_account());
    // A page that continues within a shard needs no probe, and ends with that shard.
    let is_continuation = position != (0, 0);
    let last_index =
        if is_continuation { first_shard.0 } else { call.shard_count.min(first_shard.0 + PAGE_SHARD_COUNT - 1) };
    let shards = Vec::from_iter((first_shard.0..=last_index).map(ShardId));
    shards.iter().try_for_each(|&shard| objects.admit_request(call, shard))?;
    let next_shard = (last_index < call.shard_count).then_some(ShardId(last_index + 1));
    let page = HoldingPage {
        account,
        kind,
        missing_probe_count: 0,
        shards: Vec::new(),
        position,
        next_shard,
        items: Vec::new(),
    };
    if is_continuation {
        return objects.forward_call(
            call,
            first_shard,
            &PeerRequest::Holdings(HoldingRequest::Visit(HoldingPage { shards, ..page })),
        );
    }
    let missing_probe_count = shards.len() as u32;
    objects.charge_work(call, MESSAGE_COST * missing_probe_count);
    let (target, request) =
        (objects.allocate_reply_target(), PeerRequest::Holdings(HoldingRequest::Probe(account, kind)));
    for shard in shards {
        objects.send_request(call.caller.account, shard, &request, Some(target));
    }
    let continuation = Continuation::Holdings(HoldingPage { missing_probe_count, ..page });
    objects.save_pending_call(target.call_id, &PendingCall::new(call, continuation));
    Ok(Outcome::Deferred)
}
