//! Bounds the space that agents add to the stored receipts of keyed offers.
//!
//! A keyed offer reserves space for the items that it wants. Its agent can pay it more, and the shard of its key must then store their ids
//! too, without a way to refuse. So the agent's account pays for those here, before the settlement, for as long as a key can last. Each
//! escrow grants an equal part of its `max_shard_ledger_bytes`, or [`MIN_SURPLUS_BYTES`], so all together add about
//! that quota to any shard.

use kenvat_interface::Amount;
use kenvat_interface::limits::MAX_KEY_RETENTION_US;
use kenvat_ledger::store::STORED_ITEM_BYTES;
use kenvat_protocol::AccountId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{SURPLUS_RECEIPT_BYTES, create_key};
use kenvat_protocol::versions::FORMAT_VERSION_5;

use crate::offer::Offer;
use crate::operation::{MethodResult, Operation, require};

/// Every pending key has reserved room for this many items.
const RESERVED_ITEM_COUNT: usize = 32;

/// What an escrow grants whatever the quota is, so that a full account's agent can still settle its open offers.
const MIN_SURPLUS_BYTES: u64 = 8 << 20;

/// The index of a period of [`MAX_KEY_RETENTION_US`], the bytes of the one before it, and its own.
type PeriodUsage = (u64, u64, u64);

/// Returns the items of the last `payout` of `offer` for which its key has no room.
#[inline]
fn count_surplus_items(offer: &Offer, payout: &Amount) -> usize {
    if payout.items().len() <= RESERVED_ITEM_COUNT || !offer.to_decided_offer().is_keyed() {
        return 0;
    }
    payout.saturating_sub(&offer.want).items().len().saturating_sub(RESERVED_ITEM_COUNT)
}

impl Operation<'_> {
    /// Charges the agent's `account` for the offers that end with `payouts`. It must be the last check of their settlement.
    #[inline]
    pub fn charge_surplus_items<'a>(
        &mut self,
        account: AccountId,
        payouts: impl IntoIterator<Item = (&'a Offer, &'a Amount)>,
    ) -> MethodResult {
        match payouts.into_iter().map(|(offer, payout)| count_surplus_items(offer, payout)).sum::<usize>() {
            0 => Ok(()),
            item_count => self.charge_receipt_bytes(account, (item_count * STORED_ITEM_BYTES) as u64),
        }
    }

    #[cold]
    fn charge_receipt_bytes(&mut self, account: AccountId, added_bytes: u64) -> MethodResult {
        if self.host.get_format_version() < FORMAT_VERSION_5 {
            return Ok(());
        }
        let (key, period) =
            (create_key(SURPLUS_RECEIPT_BYTES, account.0), self.host.get_steady_time_us() / MAX_KEY_RETENTION_US);
        let usage = self.host.read_value(key)?.map(|value| decode_value::<PeriodUsage>(&value));
        let (previous_bytes, bytes) = match usage.transpose().map_err(StateError::from)? {
            Some((index, previous_bytes, bytes)) if index >= period => (previous_bytes, bytes + added_bytes),
            Some((index, _, bytes)) if index + 1 == period => (bytes, added_bytes),
            _ => (0, added_bytes),
        };
        let limit_bytes =
            self.host.get_quotas(account)?.max_shard_ledger_bytes / u64::from(self.host.get_shard_count());
        let limit_bytes = limit_bytes.max(MIN_SURPLUS_BYTES);
        require!(
            previous_bytes + bytes <= limit_bytes,
            QuotaExceeded,
            "the agents of account {account} have paid keyed offers too many items that they do not want; their receipts would exceed \
             this escrow's {limit_bytes} bytes, which follow from its max_shard_ledger_bytes"
        );
        self.host.put_value(key, encode_value::<PeriodUsage>(&(period, previous_bytes, bytes)).into());
        Ok(())
    }
}
