//! The operator's search for open offers on all shards.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use kenvat_protocol::VatId;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::audit::{ANSWER_TIMEOUT, list_ledgers};
use crate::json::{convert_integer, parse_integer};
use crate::names::{find_account, find_names};
use crate::objects::Administration;
use crate::{ClientError, Status};

pub const DEFAULT_OFFER_LIMIT: usize = 1000;
/// The unavailable shards among this many cost one timeout together.
const CONCURRENT_SHARD_COUNT: usize = 32;

/// Selects the offers that match every field which is present.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OfferSearch {
    /// The vat id of a ledger that the offer gives or wants, or the name of any number of such ledgers.
    pub ledger: Option<String>,
    /// A name or an id.
    pub account: Option<String>,
    pub agent: Option<u64>,
    /// The shard of the agent.
    pub shard: Option<u32>,
    /// The default is [`DEFAULT_OFFER_LIMIT`].
    pub limit: Option<usize>,
}

#[derive(Debug, Default, Serialize)]
pub struct OfferList {
    /// Each is an `OfferInfo` with its `shard`.
    pub offers: Vec<Value>,
    pub is_truncated: bool,
    /// These shards gave no answer about their offers, or about the name of a ledger.
    pub unavailable_shards: BTreeSet<u32>,
}

struct ShardSearch<'a> {
    administration: &'a Administration,
    /// The argument of `list_offers`, which has at most one ledger.
    filter: Value,
    ledgers: Option<BTreeSet<u64>>,
    limit: usize,
}

pub async fn search_offers(
    administration: &Administration,
    shard_count: u32,
    search: &OfferSearch,
) -> Result<OfferList, ClientError> {
    let mut list = OfferList::default();
    let account = match &search.account {
        Some(text) => match find_account(administration, text).await? {
            Some(info) => Some(info.account),
            None => return Err(create_name_error(format!("no account has the name or id {text:?}"))),
        },
        None => None,
    };
    let ledgers = match &search.ledger {
        Some(text) => Some(find_ledgers(administration, text, &mut list.unavailable_shards).await?),
        None => None,
    };
    let only_ledger = ledgers.as_ref().filter(|ledgers| ledgers.len() == 1).and_then(|ledgers| ledgers.first());
    let [ledger, account, agent] = [only_ledger.copied(), account, search.agent].map(|id| id.map(convert_integer));
    let limit = search.limit.unwrap_or(DEFAULT_OFFER_LIMIT);
    let shard_search = &ShardSearch {
        administration,
        filter: json!({ "ledger": ledger, "account": account, "agent": agent }),
        ledgers: ledgers.filter(|_| ledger.is_none()),
        limit,
    };
    let mut results = stream::iter(search.shard.map_or(1..=shard_count, |shard| shard..=shard))
        .map(|shard| async move { (shard, shard_search.list_offers(shard).await) })
        .buffered(CONCURRENT_SHARD_COUNT);
    while list.offers.len() <= limit
        && let Some((shard, result)) = results.next().await
    {
        match result? {
            Some(offers) => list.offers.extend(offers),
            None => _ = list.unavailable_shards.insert(shard),
        }
    }
    list.is_truncated = list.offers.len() > limit;
    list.offers.truncate(limit);
    Ok(list)
}

fn create_name_error(message: String) -> ClientError {
    ClientError::Rejected { status: Status::InvalidArgument, message }
}

/// Returns the ledger with the id `text`, or else all ledgers with that name. Adds the shards of unknown names to `unavailable_shards`.
async fn find_ledgers(
    administration: &Administration,
    text: &str,
    unavailable_shards: &mut BTreeSet<u32>,
) -> Result<BTreeSet<u64>, ClientError> {
    let ids = BTreeSet::from_iter(list_ledgers(administration).await?.iter().map(|ledger| ledger.vat));
    let id = text.parse().ok();
    if let Some(id) = id.filter(|id| ids.contains(id)) {
        return Ok(BTreeSet::from([id]));
    }
    let names = find_names(administration, ids.clone()).await;
    unavailable_shards.extend(ids.iter().filter(|id| !names.contains_key(id)).map(|&id| VatId(id).shard().0));
    let ledgers = BTreeSet::from_iter(names.into_iter().filter(|(_, name)| name == text).map(|(id, _)| id));
    if ledgers.is_empty() && unavailable_shards.is_empty() {
        // Offers outlast a ledger that a forced salvage has lost.
        let unlisted_id = id.filter(|&id| VatId(id).index() > 0);
        let suffix = if id.is_some() { " or that id" } else { "" };
        let error = create_name_error(format!("no ledger has the name {text:?}{suffix}"));
        return unlisted_id.map(|id| BTreeSet::from([id])).ok_or(error);
    }
    Ok(ledgers)
}

impl ShardSearch<'_> {
    /// Stops once it has more offers than the limit. Returns `None` if `shard` leaves a call unanswered.
    async fn list_offers(&self, shard: u32) -> Result<Option<Vec<Value>>, ClientError> {
        let Ok(escrow) = timeout(ANSWER_TIMEOUT, self.administration.get_escrow(shard)).await else { return Ok(None) };
        let (inspection, mut cursor, mut offers) = (escrow?.inspection, json!(0), Vec::new());
        while !cursor.is_null() && offers.len() <= self.limit {
            let arguments = json!([cursor, self.filter]);
            let Ok(page) = timeout(ANSWER_TIMEOUT, inspection.0.call_json("list_offers", &arguments)).await else {
                return Ok(None);
            };
            let mut page = page?.to_json()?;
            for mut offer in page["entries"].as_array_mut().map(std::mem::take).unwrap_or_default() {
                let ids = ["give_ledger", "want_ledger"].map(|field| parse_integer(&offer[field]).unwrap_or(0));
                if self.ledgers.as_ref().is_none_or(|ledgers| ids.iter().any(|id| ledgers.contains(id))) {
                    offer["shard"] = shard.into();
                    offers.push(offer);
                }
            }
            cursor = page["next"].take();
        }
        Ok(Some(offers))
    }
}
