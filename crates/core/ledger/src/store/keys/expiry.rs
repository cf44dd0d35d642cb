//! The order in which finished keys expire. All times here are steady times.
//!
//! The keys that one owner finishes in one batch share a record, which has all that their deletion needs. So expiry reads
//! sequentially, and reads no key. It leaves a *horizon* for each vat and account, against which [late calls](crate::call_times)
//! are checked.

use bytes::Bytes;
use kenvat_protocol::codec::{Reader, write_value, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{KEY_EXPIRIES, KEY_HORIZONS};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, HashMap, VatId};
use kenvat_shard_state::Host;

use super::{KeyId, charge_key_weight};
use crate::call_times::CallTime;
use crate::ids::Owner;
use crate::store::Store;
use crate::store::records::{find_first_key, get_range_from, put_record, read_record};

/// The unit of the first part of a group's key.
const BUCKET_US: u64 = 10_000_000;
/// The keys whose retention ends within this period share a group. The periods of a bucket are numbered from 1, in the bits of
/// the key's second part that no record id has. A group of format version 4 has the number 0, and ends at its bucket's start.
const PERIOD_US: u64 = 2_000_000;
const PERIOD_SHIFT: u32 = 60;
/// A key stays this long beyond its period, so that a call whose wait is shorter is never refused for it.
const GRACE_US: u64 = BUCKET_US - PERIOD_US;
/// How far a horizon precedes the deletion of its keys. The rest of [`GRACE_US`] covers the differences between the clocks.
const HORIZON_LAG_US: i64 = 6_000_000;
/// Each insertion copies its group, so groups are short.
const MAX_GROUP_KEY_COUNT: usize = 32;

/// A record that is in no batch yet, and can take more keys.
struct OpenGroup {
    key: StateKey,
    /// The vat and the owner, and then the record id, the checksum and the weight of each key.
    value: Vec<u8>,
    key_count: usize,
}

pub struct ExpiryQueue {
    /// The key of the first group. A scan starts here, because it takes time for every deleted key that it passes.
    first_key: Option<StateKey>,
    /// No key expires before this time.
    start_time_us: u64,
    /// By the end of the retention, vat and owner.
    open_groups: HashMap<(u64, VatId, Owner), OpenGroup>,
}

fn get_expiry_us(group_key: StateKey) -> u64 {
    let period_index = (group_key.parts[1] >> PERIOD_SHIFT).saturating_sub(1);
    group_key.parts[0].saturating_mul(BUCKET_US).saturating_add(period_index * PERIOD_US + GRACE_US)
}

fn get_horizon_key(vat: VatId, account: AccountId) -> StateKey {
    StateKey::new(KEY_HORIZONS, [vat.0, account.0, 0])
}

impl ExpiryQueue {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            first_key: find_first_key(StateKey::get_prefix_range(KEY_EXPIRIES, &[]), state)?,
            start_time_us: 0,
            open_groups: HashMap::default(),
        })
    }

    pub fn close_groups(&mut self) {
        self.open_groups.clear();
    }

    /// Lets the key `id`, for which `owner` is charged `weight`, expire at `expiry_us` or slightly later.
    pub fn insert_key(&mut self, id: KeyId, (owner, weight): (Owner, u64), expiry_us: u64, host: &mut dyn Host) {
        let has_periods = host.get_format_version() >= FORMAT_VERSION_5;
        let unit_us = if has_periods { PERIOD_US } else { BUCKET_US };
        let end_us = expiry_us.div_ceil(unit_us).saturating_mul(unit_us);
        // A key is in one group at a time, so the id of a group's first key is unique.
        let group = self.open_groups.entry((end_us, id.vat, owner)).or_insert_with(|| {
            let mut value = Vec::with_capacity(64);
            write_value(&mut value, &(id.vat, owner));
            let period_number = end_us % BUCKET_US / PERIOD_US + u64::from(has_periods);
            let parts = [end_us / BUCKET_US, period_number << PERIOD_SHIFT | id.record_id, id.checksum];
            OpenGroup { key: StateKey::new(KEY_EXPIRIES, parts), value, key_count: 0 }
        });
        group.value.extend_from_slice([id.record_id, id.checksum].map(u64::to_le_bytes).as_flattened());
        write_varint(&mut group.value, weight);
        group.key_count += 1;
        host.put_value(group.key, Bytes::copy_from_slice(&group.value));
        self.first_key = Some(self.first_key.map_or(group.key, |first_key| first_key.min(group.key)));
        if group.key_count == MAX_GROUP_KEY_COUNT {
            self.open_groups.remove(&(end_us, id.vat, owner));
        }
    }
}

impl Store {
    /// Returns the steady time at which [`Self::expire_keys`] next has work.
    pub fn next_expiry_steady_us(&self) -> Option<u64> {
        self.keys.expiries.first_key.map(|key| get_expiry_us(key).max(self.keys.expiries.start_time_us))
    }

    /// Gives the repeats that have waited for a new leader the time to arrive, so that they get their first outcomes.
    pub fn postpone_key_expiry(&mut self, host: &dyn Host) {
        self.keys.expiries.start_time_us = host.get_steady_time_us() + GRACE_US;
    }

    /// Returns a time by which the retention of every deleted key of `account` and `vat` had ended.
    pub fn find_key_horizon(
        &self,
        vat: VatId,
        account: AccountId,
        host: &mut dyn Host,
    ) -> Result<Option<CallTime>, StateError> {
        read_record(get_horizon_key(vat, account), host)
    }

    /// Deletes about `max_count` of the keys whose retention had ended at the steady time `time_us`.
    pub fn expire_keys(&mut self, max_count: usize, time_us: u64, host: &mut dyn Host) -> Result<(), StateError> {
        let queue = &mut self.keys.expiries;
        let Some(first_key) = queue.first_key.filter(|&key| get_expiry_us(key) <= time_us) else { return Ok(()) };
        // An open group may be deleted here, and must then not be written again.
        queue.close_groups();
        let max_group_count = max_count.div_ceil(MAX_GROUP_KEY_COUNT / 4).max(1);
        let groups = host.scan_page(get_range_from(first_key, 0), max_group_count)?;
        let mut expired_count = 0;
        queue.first_key = groups.next_key;
        for (group_key, value) in groups.entries {
            if expired_count > max_count || get_expiry_us(group_key) > time_us {
                queue.first_key = Some(group_key);
                break;
            }
            let (mut reader, mut total_weight) = (Reader::new(&value), 0);
            let (vat, owner): (_, Owner) = reader.read_value()?;
            while !reader.is_empty() {
                let [record_id, checksum] = reader.read_value::<[[u8; 8]; 2]>()?.map(u64::from_le_bytes);
                host.delete_value(KeyId { vat, record_id, checksum }.get_record_key());
                total_weight += reader.read_varint()?;
                expired_count += 1;
            }
            host.delete_value(group_key);
            if host.get_format_version() >= FORMAT_VERSION_5 {
                let horizon = CallTime::from_host(host).add_offset(-HORIZON_LAG_US);
                put_record(get_horizon_key(vat, owner.account), &horizon, host);
            }
            charge_key_weight(owner, vat, -(total_weight as i64), host)?;
        }
        Ok(())
    }
}
