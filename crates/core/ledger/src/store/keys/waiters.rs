//! The calls that wait for the result of a pending key.
//!
//! Each key has two queues, for repeats and for `wait_for_receipt`. While one is being emptied in several steps,
//! `Keys::waiter_positions` has its first serial number, so that no scan passes the waiters that were deleted before.

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::message::ReplyTarget;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{KEY_WAITERS, LEDGER_STORE_VALUES, create_key};
use kenvat_shard_state::{Failure, Host};
use serde::{Deserialize, Serialize};

use super::{KeyId, charge_key_weight};
use crate::ids::Owner;
use crate::store::Store;
use crate::store::records::{get_range_from, put_record, read_record};
use crate::store::usage::BYTES_PER_WEIGHT;

const NEXT_SERIAL_KEY: StateKey = create_key(LEDGER_STORE_VALUES, 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWaiter {
    pub reply: ReplyTarget,
    /// The object that was called.
    pub object_id: u64,
    /// Whether the call is a `wait_for_receipt`, which the acceptance of the offer does not answer.
    pub awaits_receipt: bool,
    pub owner: Owner,
}

fn get_waiter_key(id: KeyId, awaits_receipt: bool, serial: u64) -> StateKey {
    StateKey::new(KEY_WAITERS, [id.checksum, id.record_id | u64::from(awaits_receipt), serial])
}

impl Store {
    pub fn add_key_waiter(&mut self, id: KeyId, waiter: KeyWaiter, host: &mut dyn Host) -> Result<(), Failure> {
        waiter.owner.check_bytes(BYTES_PER_WEIGHT, host)?;
        Ok(self.insert_key_waiter(id, waiter, host)?)
    }

    /// Like [`Self::add_key_waiter`], without a check of the quota.
    pub fn insert_key_waiter(&mut self, id: KeyId, waiter: KeyWaiter, host: &mut dyn Host) -> Result<(), StateError> {
        let serial: u64 = read_record(NEXT_SERIAL_KEY, host)?.unwrap_or(0);
        put_record(NEXT_SERIAL_KEY, &(serial + 1), host);
        put_record(get_waiter_key(id, waiter.awaits_receipt, serial), &waiter, host);
        charge_key_weight(waiter.owner, id.vat, 1, host)
    }

    /// Removes and returns the oldest `limit` waiters of `id`: its repeats, and then the others if `includes_receipt_waiters`.
    /// The key itself may be finished or removed.
    pub fn take_key_waiters(
        &mut self,
        id: KeyId,
        includes_receipt_waiters: bool,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<Vec<KeyWaiter>, StateError> {
        let mut waiters = Vec::new();
        for awaits_receipt in [false, true] {
            let remaining_count = limit - waiters.len();
            if remaining_count == 0 || awaits_receipt && !includes_receipt_waiters {
                break;
            }
            let queue_key = get_waiter_key(id, awaits_receipt, 0);
            let first_serial = self.keys.waiter_positions.remove(&queue_key).unwrap_or(0);
            let range = get_range_from(get_waiter_key(id, awaits_receipt, first_serial), 2);
            let entries = host.scan_values(range, remaining_count.saturating_add(1))?;
            if let Some((next_key, _)) = entries.get(remaining_count) {
                self.keys.waiter_positions.insert(queue_key, next_key.parts[2]);
            }
            for (key, value) in entries.into_iter().take(remaining_count) {
                let waiter: KeyWaiter = decode_value(&value)?;
                host.delete_value(key);
                charge_key_weight(waiter.owner, id.vat, -1, host)?;
                waiters.push(waiter);
            }
        }
        Ok(waiters)
    }
}
