//! The offers that are on disk only. Memory holds one summary for each account and one weight for each user, however many offers it has.

use std::collections::BTreeSet;

use bytes::Bytes;
use kenvat_interface::OfferId;
use kenvat_ledger::ids::Owner;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{ACCOUNT_SUMMARIES, ARCHIVED_USER_WEIGHTS, OFFERS_BY_AGENT, OFFERS_BY_DEADLINE};
use kenvat_protocol::{AccountId, HashMap, VatId};
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};

use super::keys::get_id_key;
use super::usage::Usage;
use super::{StoredOffer, scan_table};
use crate::offer::{Offer, get_weight};

/// Bounds the memory of `Archive::id_limits`.
const MAX_ID_PREFIX_COUNT: usize = 1 << 16;

/// A scan for expired offers looks at least this far into the future for the next deadline.
const MIN_LOOKAHEAD_US: u64 = 1_000_000;

/// A deadline and an offer id, by which an account's offers are ordered.
type Position = (u64, OfferId);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct AccountSummary {
    offer_count: u64,
    weight: u64,
    /// No offer is before it. A scan starts here, because it takes time for every deleted key that it passes.
    first_position: Position,
    /// When a scan last found an offer that was due.
    #[serde(skip)]
    last_expiry_us: u64,
}

#[derive(Default)]
pub struct Archive {
    offer_count: u64,
    summaries: HashMap<AccountId, AccountSummary>,
    /// No entry is 0.
    user_weights: HashMap<Owner, u64>,
    /// The deadline of each summary's `first_position`, unless it has been reported as due.
    wakeups: BTreeSet<(u64, AccountId)>,
    /// For some prefixes of ids, an id from which on none is archived. A new id is almost always beyond it, and needs no read.
    id_limits: HashMap<u64, OfferId>,
}

fn get_deadline_key(account: AccountId, (deadline_us, id): Position) -> StateKey {
    StateKey::new(OFFERS_BY_DEADLINE, [account.0, deadline_us, id])
}

fn get_agent_key(agent: VatId, id: OfferId) -> StateKey {
    StateKey::new(OFFERS_BY_AGENT, [agent.0, id, 0])
}

fn get_summary_key(account: AccountId) -> StateKey {
    StateKey::new(ACCOUNT_SUMMARIES, [account.0, 0, 0])
}

fn decode_entries(entries: &[(StateKey, Bytes)]) -> Result<Vec<StoredOffer>, StateError> {
    entries.iter().map(|(_, record)| StoredOffer::decode(record, None)).collect()
}

impl Archive {
    pub fn open(state: &mut dyn StateReader, usage: &mut Usage) -> Result<Self, StateError> {
        let mut archive = Self::default();
        scan_table(state, ACCOUNT_SUMMARIES, &[], |[account, ..], value| {
            let (account, summary) = (AccountId(account), decode_value::<AccountSummary>(value)?);
            archive.offer_count += summary.offer_count;
            archive.wakeups.insert((summary.first_position.0, account));
            archive.summaries.insert(account, summary);
            usage.add_weight(account.into(), summary.weight);
            Ok(())
        })?;
        scan_table(state, ARCHIVED_USER_WEIGHTS, &[], |[account, token, _], value| {
            let (owner, weight) = (Owner { account: AccountId(account), token }, decode_value(value)?);
            archive.user_weights.insert(owner, weight);
            usage.add_user_weight(owner, weight);
            Ok(())
        })?;
        Ok(archive)
    }

    pub fn offer_count(&self) -> u64 {
        self.offer_count
    }

    #[inline]
    fn may_contain_id(&self, id: OfferId) -> bool {
        self.offer_count > 0 && self.id_limits.get(&(id >> 32)).is_none_or(|&limit| id < limit)
    }

    pub fn find_offer(&self, id: OfferId, host: &mut dyn Host) -> Result<Option<StoredOffer>, StateError> {
        let record = if self.may_contain_id(id) { host.read_value(get_id_key(id))? } else { None };
        record.map(|record| StoredOffer::decode(&record, None)).transpose()
    }

    #[inline]
    pub fn contains_id(&mut self, id: OfferId, host: &mut dyn Host) -> Result<bool, StateError> {
        if !self.may_contain_id(id) {
            return Ok(false);
        }
        let entries = host.scan_values(get_id_key(id)..=get_id_key(id | u64::from(u32::MAX)), 1)?;
        if entries.is_empty() {
            if self.id_limits.len() >= MAX_ID_PREFIX_COUNT {
                self.id_limits.clear();
            }
            self.id_limits.insert(id >> 32, id);
        }
        Ok(entries.first().is_some_and(|(key, _)| *key == get_id_key(id)))
    }

    fn add_user_weight(&mut self, owner: Owner, difference: i64, host: &mut dyn Host) {
        if !owner.is_delegated() {
            return;
        }
        let key = StateKey::new(ARCHIVED_USER_WEIGHTS, [owner.account.0, owner.token, 0]);
        match self.user_weights.remove(&owner).unwrap_or(0).strict_add_signed(difference) {
            0 => host.delete_value(key),
            weight => {
                self.user_weights.insert(owner, weight);
                host.put_value(key, encode_value(&weight).into());
            }
        }
    }

    pub fn insert_offer(&mut self, offer: &Offer, record: Bytes, host: &mut dyn Host) {
        self.add_user_weight(offer.get_owner(), get_weight(&record).cast_signed(), host);
        let (account, position) = (offer.account, (offer.deadline_us, offer.id));
        let empty_summary =
            AccountSummary { offer_count: 0, weight: 0, first_position: (u64::MAX, OfferId::MAX), last_expiry_us: 0 };
        let summary = self.summaries.entry(account).or_insert(empty_summary);
        if position <= summary.first_position {
            self.wakeups.remove(&(summary.first_position.0, account));
            self.wakeups.insert((position.0, account));
            summary.first_position = position;
        }
        summary.offer_count += 1;
        summary.weight += get_weight(&record);
        self.offer_count += 1;
        match offer.id.checked_add(1) {
            Some(next_id) => _ = self.id_limits.entry(offer.id >> 32).and_modify(|limit| *limit = next_id.max(*limit)),
            None => _ = self.id_limits.remove(&(offer.id >> 32)),
        }
        host.put_value(get_summary_key(account), encode_value(summary).into());
        host.put_value(get_id_key(offer.id), record.clone());
        host.put_value(get_deadline_key(account, position), record);
        host.put_value(get_agent_key(offer.agent.vat, offer.id), Bytes::new());
    }

    pub fn remove_offer(&mut self, stored: &StoredOffer, host: &mut dyn Host) {
        let (offer, account) = (&stored.offer, stored.offer.account);
        self.add_user_weight(offer.get_owner(), -stored.get_weight().cast_signed(), host);
        host.delete_value(get_id_key(offer.id));
        host.delete_value(get_deadline_key(account, (offer.deadline_us, offer.id)));
        host.delete_value(get_agent_key(offer.agent.vat, offer.id));
        let summary = self.summaries.get_mut(&account).expect("the account of an archived offer has a summary");
        summary.offer_count -= 1;
        summary.weight -= stored.get_weight();
        self.offer_count -= 1;
        if summary.offer_count > 0 {
            host.put_value(get_summary_key(account), encode_value(summary).into());
        } else {
            self.wakeups.remove(&(summary.first_position.0, account));
            self.summaries.remove(&account);
            host.delete_value(get_summary_key(account));
        }
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        self.wakeups.first().map(|wakeup| wakeup.0)
    }

    /// Returns an account for which the caller must repeat [`Self::read_due_offers`] until that has reached the last due offer.
    pub fn pop_due_account(&mut self, time_us: u64) -> Option<AccountId> {
        self.next_deadline_us().filter(|&deadline_us| deadline_us <= time_us)?;
        self.wakeups.pop_first().map(|wakeup| wakeup.1)
    }

    /// Returns the first `limit` offers of `account` whose deadline has passed, and none after one with
    /// [many items](StoredOffer::has_many_items). The caller must remove all of them.
    pub fn read_due_offers(
        &mut self,
        account: AccountId,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Vec<StoredOffer>, StateError> {
        let (time_us, mut offers) = (host.get_time_us(), Vec::new());
        let Some(summary) = self.summaries.get_mut(&account) else { return Ok(offers) };
        if summary.first_position.0 <= time_us {
            // Offers that ended early leave deleted keys in the future, which each scan would pass again. So the lookahead
            // doubles only while nothing expires.
            let end_us = time_us.saturating_add(MIN_LOOKAHEAD_US.max(time_us.saturating_sub(summary.last_expiry_us)));
            let range =
                get_deadline_key(account, summary.first_position)..=get_deadline_key(account, (end_us, OfferId::MAX));
            offers = decode_entries(&host.scan_values(range, limit + 1)?)?;
            let limit = offers.iter().position(StoredOffer::has_many_items).map_or(limit, |index| limit.min(index + 1));
            let due_count = offers.partition_point(|stored| stored.offer.deadline_us <= time_us).min(limit);
            self.wakeups.remove(&(summary.first_position.0, account));
            summary.first_position =
                offers.get(due_count).map_or((end_us, 0), |next| (next.offer.deadline_us, next.offer.id));
            if due_count > 0 {
                summary.last_expiry_us = time_us;
            }
            offers.truncate(due_count);
        }
        self.wakeups.insert((summary.first_position.0, account));
        Ok(offers)
    }

    /// Returns the first `limit` offers from `first_id` on, in the order of their ids.
    pub fn read_offers(
        &self,
        first_id: OfferId,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Vec<StoredOffer>, StateError> {
        decode_entries(&host.scan_values(get_id_key(first_id)..=get_id_key(OfferId::MAX), limit)?)
    }

    /// Returns the positions of the first `limit` offers of `account`, from `first` on.
    pub fn read_account_positions(
        &self,
        account: AccountId,
        first: Position,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Vec<Position>, StateError> {
        let Some(summary) = self.summaries.get(&account) else { return Ok(Vec::new()) };
        let [first_key, last_key] = [first.max(summary.first_position), (u64::MAX, OfferId::MAX)]
            .map(|position| get_deadline_key(account, position));
        Ok(host.scan_values(first_key..=last_key, limit)?.iter().map(|(key, _)| (key.parts[1], key.parts[2])).collect())
    }

    /// Returns the first `limit` ids of the offers to `agent`, from `first_id` on.
    pub fn read_agent_ids(
        &self,
        agent: VatId,
        first_id: OfferId,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Vec<OfferId>, StateError> {
        let range = get_agent_key(agent, first_id)..=get_agent_key(agent, OfferId::MAX);
        let entries = if self.offer_count > 0 { host.scan_values(range, limit)? } else { Vec::new() };
        Ok(entries.iter().map(|(key, _)| key.parts[1]).collect())
    }
}
