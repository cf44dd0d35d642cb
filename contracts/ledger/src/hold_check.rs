//! After an upgrade, asks the escrows whether they know each hold, and refunds those that they do not.
//!
//! Version 0.2.0 could keep a hold whose offer the escrow had refused. Nothing else would ever release it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use kenvat::rights::OfferId;
use kenvat::{IdMap, Reply, get_sender_vat, get_time_us};

use crate::LedgerState;
use crate::offers::OfferEntry;
use crate::partitions::send_notice;
use crate::policy::set_required_timer;
use crate::protocol::{EscrowPeerRef, HoldKey, LedgerPeer};

/// No operation has this id.
pub const HOLD_CHECK_TIMER: u64 = 1 << 60;
/// One step visits at most this many purse records and this many holds, which takes no longer than a step of an audit.
const STEP_PURSE_COUNT: u32 = 2048;
const STEP_HOLD_COUNT: usize = 64;
/// Leaves the ledger and the escrows to their callers.
const STEP_INTERVAL_US: u64 = 2_000;

/// The index of a purse's record, and a position among its offers.
#[derive(Clone, Copy, Default)]
pub struct HoldCursor(u32, u64);

impl LedgerState {
    pub fn advance_hold_check(&mut self) {
        let mut holds = Vec::new();
        if let Some(cursor) = self.collect_holds(&mut holds) {
            self.hold_cursor = cursor;
            set_required_timer(HOLD_CHECK_TIMER, get_time_us() + STEP_INTERVAL_US);
        }
        let mut holds_by_escrow = BTreeMap::<u64, Vec<_>>::new();
        holds.into_iter().for_each(|(escrow, hold)| holds_by_escrow.entry(escrow).or_default().push(hold));
        for (escrow, holds) in holds_by_escrow {
            send_notice(EscrowPeerRef::from_vat(escrow).check_holds(holds));
        }
    }

    /// Appends the holds of one step, each with its escrow. Returns where the next step starts, if there is one.
    fn collect_holds(&self, holds: &mut Vec<(u64, (OfferId, HoldKey))>) -> Option<HoldCursor> {
        let HoldCursor(first_index, mut position) = self.hold_cursor;
        let mut visited_count = 0;
        for index in first_index..first_index + STEP_PURSE_COUNT {
            let (offers, position) = (&self.purses.get_record(index)?.offers, core::mem::take(&mut position));
            if offers.is_empty() {
                continue;
            }
            let purse = self.purses.get_id(index)?;
            for (offer_key, entry) in offers.iter_from(position) {
                if visited_count == STEP_HOLD_COUNT {
                    return Some(HoldCursor(index, IdMap::<()>::get_position(offer_key)));
                }
                visited_count += 1;
                if let OfferEntry::Held(hold) = entry {
                    holds.push((hold.escrow, (hold.offer_id, HoldKey(purse, offer_key))));
                }
            }
        }
        Some(HoldCursor(first_index + STEP_PURSE_COUNT, 0))
    }

    /// Does nothing if the hold has been released meanwhile.
    pub fn refund_unknown_hold(&mut self, offer_id: OfferId, key @ HoldKey(purse, offer_key): HoldKey) {
        if let Some(OfferEntry::Held(hold)) = self.purses[purse].offers.get(offer_key)
            && (hold.offer_id, hold.escrow) == (offer_id, get_sender_vat())
        {
            self.refund(key, "declined: the escrow has no record of the offer", &mut Reply::default());
        }
    }
}
