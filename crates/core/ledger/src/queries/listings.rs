//! `recover_purses` and the auditor's `list_purses`, whose pages pass through a ledger's shards in ascending order.
//!
//! The home fills a page from one shard after another. If one is slow, the page ends early, with a cursor that names that shard.
//!
//! | Method | Cursor | Its step runs on |
//! |---|---|---|
//! | `list_purses` | The shard, above the position of a row | The home |
//! | `recover_purses` | The id of the next purse | The shard of a local purse, and otherwise the home |
//! | | A local id with [`LIST_START_GENERATION`] | That shard, from its first purse |
//! | | [`SHARD_END_FLAG`], and a shard above the position of a row | The home, from the next shard |
//!
//! A Wasm ledger's cursor of `list_purses` has no shard, and continues. One of `recover_purses` is a purse id too, but in an order
//! that is lost. The service refuses it, and tells its own from it by [`CONVERTED_PURSE_FLAG`].

use std::collections::VecDeque;

use kenvat_interface::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat_interface::{Page, PurseInfo};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId, VatId};
use kenvat_shard_state::Failure;
use kenvat_shard_state::outgoing::NEXT_REFERENCE;
use serde::{Deserialize, Serialize};

use super::QueryState;
use super::requests::Request;
use crate::conversion::has_wasm_cursors;
use crate::ids::{Facet, PurseKey, PurseObject, ROW_BITS, create_local_id, is_local_purse, split_local_id};
use crate::operation::{Answer, Operation};
use crate::settings::Settings;
use crate::store::{LIST_START_GENERATION, OwnedPurse};

/// How long a page waits for further shards, once it has a new cursor to return.
const PAGE_TIMEOUT_US: u64 = 1_000_000;
const POSITION_BITS: u32 = ROW_BITS + 1;
/// The position of the first local row, which follows all fixed ones.
const FIRST_LOCAL_POSITION: u64 = 1 << ROW_BITS;
/// No fixed purse has reached this generation.
const SHARD_END_FLAG: u64 = 1 << 52;
/// Nor this one.
const CONVERTED_PURSE_FLAG: u64 = 1 << 51;
/// No local purse has this row. In a Wasm ledger's cursor it stands for the start of a partition.
const WASM_PARTITION_START_ROW: u32 = (1 << ROW_BITS) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListingScope {
    /// The purses and spending facets of the calling account. A position is a purse id.
    Account,
    /// The purses of a partition. A position is the low bits of a purse id.
    Partition(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListedPurse {
    object: PurseObject,
    account: AccountId,
    balance: Option<u64>,
    is_frozen: Option<bool>,
}

pub struct Listing {
    scope: ListingScope,
    first_cursor: Option<u64>,
    /// The first is being read, from `position` on.
    shards: VecDeque<ShardId>,
    position: u64,
    /// The cursor after the last of `shards`. Only the home knows whether others follow.
    end_cursor: Option<u64>,
    purses: Vec<ListedPurse>,
    /// Whether the page is full, or the last shard that was read has further purses.
    is_complete: bool,
    has_wasm_cursors: bool,
}

impl Listing {
    pub fn add_purses(&mut self, purses: Vec<ListedPurse>, next_position: Option<u64>) {
        self.purses.extend(purses);
        self.position = next_position.unwrap_or(0);
        if next_position.is_none() {
            self.shards.pop_front();
        }
        self.is_complete = next_position.is_some() || self.purses.len() >= MAX_PAGE_ENTRY_COUNT;
    }

    fn get_next_cursor(&self) -> Option<u64> {
        let get_shard_cursor = |&shard: &ShardId| match self.scope {
            ListingScope::Partition(_) => u64::from(shard.0) << POSITION_BITS | self.position,
            ListingScope::Account if self.position == 0 => create_local_id(shard, LIST_START_GENERATION, 0),
            ListingScope::Account if self.has_wasm_cursors && !is_local_purse(self.position) => {
                self.position | CONVERTED_PURSE_FLAG
            }
            ListingScope::Account => self.position,
        };
        self.shards.front().map(get_shard_cursor).or(self.end_cursor)
    }

    fn create_answer(&self) -> Answer {
        let (purses, next) = (self.purses.iter(), self.get_next_cursor());
        if self.scope == ListingScope::Account {
            let page = Page { entries: vec![NEXT_REFERENCE; purses.len()], next };
            return Answer::from_references(&page, purses.map(|purse| purse.object.to_reference()));
        }
        let describe_purse = |&ListedPurse { object, account, balance, is_frozen }| PurseInfo {
            purse: object.key.id,
            account: account.0,
            balance,
            is_frozen,
        };
        Answer::from_value(&Page { entries: purses.map(describe_purse).collect(), next })
    }
}

/// Returns the first shard that a page may read, and the position there.
fn parse_cursor(
    scope: ListingScope,
    cursor: u64,
    settings: &Settings,
    has_wasm_cursors: bool,
) -> Result<(ShardId, u64), Failure> {
    let shard = u32::try_from((cursor & !SHARD_END_FLAG) >> POSITION_BITS).unwrap_or(u32::MAX);
    Ok(match (scope, split_local_id(cursor)) {
        (ListingScope::Partition(partition), _) if shard == 0 && cursor > 0 => {
            (settings.partitions[partition as usize].shard(), cursor)
        }
        (ListingScope::Partition(_), _) => (ShardId(shard), cursor % (1 << POSITION_BITS)),
        (_, (_, _, WASM_PARTITION_START_ROW)) if is_local_purse(cursor) => return Err(create_wasm_cursor_failure()),
        (_, (shard, generation, _)) if is_local_purse(cursor) => {
            (shard, if generation == LIST_START_GENERATION { 0 } else { cursor })
        }
        _ if cursor & SHARD_END_FLAG != 0 => (ShardId(shard.saturating_add(1)), 0),
        _ if has_wasm_cursors && cursor & CONVERTED_PURSE_FLAG == 0 => return Err(create_wasm_cursor_failure()),
        _ => {
            let id = cursor & !CONVERTED_PURSE_FLAG;
            (settings.get_partition_vat(PurseKey::new(settings.ledger, id)).shard(), id)
        }
    })
}

fn create_wasm_cursor_failure() -> Failure {
    Failure::new_invalid_argument("`cursor` is from before the conversion of the ledger; start again without it")
}

impl Operation<'_> {
    pub(super) fn start_listing(
        &mut self,
        number: u64,
        scope: ListingScope,
        cursor: Option<u64>,
        settings: &Settings,
    ) -> Result<(), Failure> {
        let has_wasm_cursors = scope == ListingScope::Account && has_wasm_cursors(settings.ledger, self.host)?;
        let (first_shard, position) =
            cursor.map_or(Ok((ShardId(0), 0)), |cursor| parse_cursor(scope, cursor, settings, has_wasm_cursors))?;
        let (ledger, own_shard) = (settings.ledger, self.shard());
        let (shards, end_cursor) = if own_shard == ledger.shard() {
            // A payout can create an account's first purse on any shard with the settings, before the home learns of it.
            (self.list_registered_shards(ledger)?, None)
        } else {
            (vec![own_shard], Some(SHARD_END_FLAG | u64::from(own_shard.0) << POSITION_BITS))
        };
        let shards = VecDeque::from_iter(shards.into_iter().filter(|&shard| shard >= first_shard));
        let position = if shards.front() == Some(&first_shard) { position } else { 0 };
        let listing = Listing {
            scope,
            first_cursor: cursor,
            shards,
            position,
            end_cursor,
            purses: Vec::new(),
            is_complete: false,
            has_wasm_cursors,
        };
        self.service.queries.set_state(number, QueryState::Listing(listing));
        self.service.queries.set_deadline(number, Some(self.host.get_steady_time_us() + PAGE_TIMEOUT_US));
        Ok(self.continue_listing(number)?)
    }

    /// Asks the next shard for its purses, or answers with the page.
    pub(super) fn continue_listing(&mut self, number: u64) -> Result<(), StateError> {
        let query = &self.service.queries.pending[&number];
        let QueryState::Listing(listing) = &query.state else { return Ok(()) };
        let Some(&shard) = listing.shards.front().filter(|_| !listing.is_complete && query.deadline_us.is_some())
        else {
            return self.finish_query(number, Ok(listing.create_answer()));
        };
        let (scope, position, limit) = (listing.scope, listing.position, MAX_PAGE_ENTRY_COUNT - listing.purses.len());
        let request = Request::ListPurses { ledger: query.ledger, scope, position, limit };
        // A waiting `recover_purses` counts against the limit of its step's shard, which an outage of another must not use up.
        let is_congested = shard != self.shard() && self.service.queries.is_congested(query.account, shard);
        if !(is_congested && self.interrupt_listing(number)?) {
            self.send_query_request(number, shard, request);
        }
        Ok(())
    }

    /// Answers with the page so far, and returns true, unless the caller would then repeat the same call.
    pub(super) fn interrupt_listing(&mut self, number: u64) -> Result<bool, StateError> {
        match &self.service.queries.pending[&number].state {
            QueryState::Listing(listing) if listing.get_next_cursor() != listing.first_cursor => {
                self.finish_query(number, Ok(listing.create_answer())).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    /// Returns at most `limit` purses of this shard from `position` on, and the position of the next one.
    pub(super) fn list_shard_purses(
        &mut self,
        (ledger, account): (VatId, AccountId),
        scope: ListingScope,
        position: u64,
        limit: usize,
    ) -> Result<(Vec<ListedPurse>, Option<u64>), StateError> {
        let Some(settings) = self.find_settings(ledger)? else { return Ok((Vec::new(), None)) };
        match scope {
            ListingScope::Account => self.list_owned_purses(&settings, account, position, limit),
            ListingScope::Partition(partition) => self.list_partition_purses(&settings, partition, position, limit),
        }
    }

    /// A purse that the policy has not approved is omitted, and the policy is asked again.
    fn list_owned_purses(
        &mut self,
        settings: &Settings,
        account: AccountId,
        first_id: u64,
        limit: usize,
    ) -> Result<(Vec<ListedPurse>, Option<u64>), StateError> {
        let (owned_purses, next) =
            self.service.store.list_account_purses(settings.ledger, account, first_id, limit, self.host)?;
        let mut purses = Vec::new();
        for &OwnedPurse { key, epoch, facet_of, is_approved } in &owned_purses {
            let (epoch, facet) = if facet_of.is_some() { (0, Facet::Spending) } else { (epoch, Facet::Full) };
            match is_approved {
                true => purses.push(ListedPurse {
                    object: PurseObject { key, epoch, facet },
                    account,
                    balance: None,
                    is_frozen: None,
                }),
                false => self.request_purse_approval(key, account, None, settings)?,
            }
        }
        Ok((purses, next.map(|(_, id)| id)))
    }

    fn list_partition_purses(
        &mut self,
        settings: &Settings,
        partition: u32,
        mut position: u64,
        limit: usize,
    ) -> Result<(Vec<ListedPurse>, Option<u64>), StateError> {
        let (store, partition_vat, mut purses) =
            (&mut self.service.store, settings.partitions[partition as usize], Vec::new());
        let mut list_rows = |vat, position| {
            let (infos, next_position) =
                store.list_purses(PurseKey::new(vat, position), limit - purses.len(), self.host)?;
            for PurseInfo { purse, account, balance, is_frozen } in infos {
                let object = PurseObject { key: PurseKey::new(vat, purse), epoch: 0, facet: Facet::Full };
                if object.key.get_partition(settings.partition_count()) == partition {
                    purses.push(ListedPurse { object, account: AccountId(account), balance, is_frozen });
                }
            }
            Ok::<_, StateError>(next_position)
        };
        // The fixed rows of the first partition have the same vat as the local rows of all.
        if partition > 0 && position < FIRST_LOCAL_POSITION {
            if let Some(next_position) = list_rows(partition_vat, position)? {
                return Ok((purses, Some(next_position)));
            }
            position = FIRST_LOCAL_POSITION;
        }
        let next_position = list_rows(settings.ledger, position)?;
        Ok((purses, next_position))
    }
}
