//! The number of each purse's newest entry.
//!
//! A head is deleted some time after its entry has left the ring. So a journal has at most about twice as many heads as entries,
//! however many purses the other shards have, and need not hear that a purse is closed.

use kenvat_interface::PurseId;
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::JOURNAL_HEADS;
use kenvat_protocol::{HashMap, VatId};
use kenvat_shard_state::Host;

use super::rings::Ring;
use crate::store::records::{get_range_from, put_record, read_record};

/// About 4 MiB.
const MAX_CACHED_HEAD_COUNT: usize = 100_000;
/// After each such number of entries, twice as many heads are checked.
const CHECK_INTERVAL: u64 = 64;

#[derive(Default)]
pub struct Heads {
    /// Recently written heads, which saves a busy purse a read for each entry. The store chooses the purse ids.
    cache: HashMap<(VatId, PurseId), u64>,
}

fn get_head_key(vat: VatId, purse: PurseId) -> StateKey {
    StateKey::new(JOURNAL_HEADS, [vat.0, purse, 0])
}

impl Heads {
    /// Returns the newest entry of `purse`. That is 0 if it has none, and any expired number if it has only expired ones.
    pub fn read_head(
        &self,
        ring: &Ring,
        purse: PurseId,
        has_entries: bool,
        host: &mut dyn Host,
    ) -> Result<u64, StateError> {
        if !has_entries {
            return Ok(0);
        }
        match self.cache.get(&(ring.vat, purse)) {
            Some(&number) => Ok(number),
            None => Ok(read_record(get_head_key(ring.vat, purse), host)?.unwrap_or(ring.get_first_number() - 1)),
        }
    }

    pub fn write_head(&mut self, vat: VatId, purse: PurseId, number: u64, host: &mut dyn Host) {
        if self.cache.len() >= MAX_CACHED_HEAD_COUNT {
            self.cache.clear();
        }
        self.cache.insert((vat, purse), number);
        put_record(get_head_key(vat, purse), &number, host);
    }

    /// Must follow the appending of the entries from `first_new_number` on. It passes over the heads of `ring` in rotation.
    pub fn delete_stale_heads(
        &mut self,
        ring: &mut Ring,
        first_new_number: u64,
        host: &mut dyn Host,
    ) -> Result<(), StateError> {
        let first_number = ring.get_first_number();
        if first_number == 1 || first_new_number / CHECK_INTERVAL == ring.get_next_number() / CHECK_INTERVAL {
            return Ok(());
        }
        let checked_count = 2 * CHECK_INTERVAL as usize;
        let range = get_range_from(get_head_key(ring.vat, ring.next_checked_purse), 1);
        let heads = host.scan_page(range, checked_count)?;
        ring.next_checked_purse = heads.next_key.map_or(0, |key| key.parts[1]);
        for (key, value) in heads.entries {
            if decode_value::<u64>(&value)? < first_number {
                host.delete_value(key);
                self.cache.remove(&(ring.vat, key.parts[1]));
            }
        }
        Ok(())
    }
}
