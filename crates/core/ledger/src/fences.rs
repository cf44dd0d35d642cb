//! Guards the calls that have not reached their shard, as during its outage, against the payouts of their caller's later offers.
//!
//! The entry's request for a guard and the escrow's payout are in different channels, so the payout can arrive first. Before the offer
//! opens, the entry therefore has the *escrow's* shard send a fence, which precedes the payout in its channel. From then on the
//! receiver adds up its payouts, and guards each of the caller's earlier steps before it runs, as if the guard had preceded them. It
//! keeps the fence until the entry has no such call without a guard. Nothing waits for a fence.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{LEDGER_FENCES, create_key};
use kenvat_protocol::{AccountId, HashMap, ShardId, VatId};
use serde::{Deserialize, Serialize};

use crate::call::Call;
use crate::ids::PurseKey;
use crate::messages::PeerMessage;
use crate::operation::Operation;
use crate::store::records::{put_record, scan_committed};

/// Present if a payout has followed a stored fence. The sums are only in memory.
const PAYOUT_FLAG_KEY: StateKey = create_key(LEDGER_FENCES, 0);
const MAX_PAYOUT_SUM_COUNT: usize = 1 << 18;
const POLL_INTERVAL_US: u64 = 100_000;

/// Each is about the calls of one caller whose numbers are below a given one.
#[derive(Debug, Serialize, Deserialize)]
pub enum FenceMessage {
    /// From the entry to an escrow's shard, with the shards that need a fence.
    Relay(Vec<ShardId>),
    /// The answer.
    Relayed,
    /// From an escrow's shard to that of the calls.
    Start,
    /// From there to the entry.
    Poll,
    /// The answer.
    Polled { is_needed: bool },
}

struct Fence {
    end_number: u64,
    account: AccountId,
    /// [`Fences::generation`] at its start.
    generation: u64,
}

/// The fences that this shard has received.
#[derive(Default)]
pub struct Fences {
    fences: HashMap<VatId, Fence>,
    /// Counts the starts of fences.
    generation: u64,
    /// By purse and item, or `None` for all, the generation of the last payout, and the sum of those since the first fence.
    payout_sums: HashMap<(PurseKey, Option<u64>), (u64, u128)>,
    /// The fences below this generation may have had payouts that are not in the sums.
    first_exact_generation: u64,
    has_payout_flag: bool,
    /// The steady times at which to ask the callers' entries again, in order.
    polls: VecDeque<(u64, VatId)>,
}

impl Fences {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut fences = Self::default();
        scan_committed(state, StateKey::get_prefix_range(LEDGER_FENCES, &[]), |key, value| {
            if key == PAYOUT_FLAG_KEY {
                (fences.has_payout_flag, fences.first_exact_generation) = (true, 1);
            } else {
                let (caller, (end_number, account)) = (VatId(key.parts[0]), decode_value(value)?);
                fences.fences.insert(caller, Fence { end_number, account, generation: 0 });
                fences.polls.push_back((0, caller));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(fences)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.fences.len()
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        self.polls.front().map(|&(time_us, _)| time_us)
    }

    #[inline]
    fn find_fence(&self, call: &Call, number: u64) -> Option<&Fence> {
        if self.fences.is_empty() {
            return None;
        }
        self.fences
            .get(&call.caller)
            .filter(|fence| number < fence.end_number && call.get_footprint().observes_payouts())
    }

    /// Returns whether `call`, which has `number` at its entry, must be guarded before it runs.
    #[inline]
    pub fn contains_call(&self, call: &Call, number: u64) -> bool {
        self.find_fence(call, number).is_some()
    }

    /// Returns an upper bound of what the payouts since the fence of `call` have added to `part`, unless there was none.
    pub fn find_payout_sum(&self, call: &Call, number: u64, part: (PurseKey, Option<u64>)) -> Option<u128> {
        let fence = self.find_fence(call, number)?;
        if fence.generation < self.first_exact_generation {
            return Some(u128::from(u64::MAX) + 1);
        }
        self.payout_sums.get(&part).filter(|&&(generation, _)| generation >= fence.generation).map(|&(_, sum)| sum)
    }
}

impl Operation<'_> {
    pub fn send_fence_message(
        &mut self,
        shard: ShardId,
        account: AccountId,
        calls: (VatId, u64),
        message: FenceMessage,
    ) {
        self.send_peer(shard, account, PeerMessage::Fence(calls, message));
    }

    #[cold]
    pub fn handle_fence_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        calls @ (caller, end_number): (VatId, u64),
        message: FenceMessage,
    ) {
        let fences = &mut self.service.fences;
        match message {
            FenceMessage::Relay(shards) => {
                shards
                    .into_iter()
                    .for_each(|shard| self.send_fence_message(shard, account, calls, FenceMessage::Start));
                self.send_fence_message(origin, account, calls, FenceMessage::Relayed);
            }
            FenceMessage::Relayed => self.service.entry.record_relay(calls, origin),
            FenceMessage::Start => {
                fences.generation += 1;
                let fence = fences.fences.entry(caller).or_insert(Fence {
                    end_number: 0,
                    account,
                    generation: fences.generation,
                });
                let is_new = fence.end_number == 0;
                fence.end_number = fence.end_number.max(end_number);
                put_record(create_key(LEDGER_FENCES, caller.0), &(fence.end_number, fence.account), self.host);
                if is_new {
                    self.send_fence_message(caller.shard(), account, calls, FenceMessage::Poll);
                }
            }
            FenceMessage::Poll => {
                let is_needed = self.needs_fence(calls, origin);
                self.send_fence_message(origin, account, calls, FenceMessage::Polled { is_needed });
            }
            FenceMessage::Polled { is_needed } => match fences.fences.get(&caller) {
                Some(fence) if is_needed || fence.end_number > end_number => {
                    fences.polls.push_back((self.host.get_steady_time_us() + POLL_INTERVAL_US, caller));
                }
                Some(_) => self.remove_fence(caller),
                None => {}
            },
        }
    }

    fn remove_fence(&mut self, caller: VatId) {
        let fences = &mut self.service.fences;
        fences.fences.remove(&caller);
        self.host.delete_value(create_key(LEDGER_FENCES, caller.0));
        if fences.fences.is_empty() && std::mem::take(fences).has_payout_flag {
            self.host.delete_value(PAYOUT_FLAG_KEY);
        }
    }

    /// Asks the entries whether their fences are still needed.
    pub fn poll_fences(&mut self, max_fuel: u64) {
        let now_us = self.host.get_steady_time_us();
        while self.fuel_used < max_fuel
            && let Some((_, caller)) = self.service.fences.polls.pop_front_if(|&mut (time_us, _)| time_us <= now_us)
        {
            if let Some(&Fence { end_number, account, .. }) = self.service.fences.fences.get(&caller) {
                self.send_fence_message(caller.shard(), account, (caller, end_number), FenceMessage::Poll);
            }
        }
    }

    /// Adds the `parts` of a payout to `purse` to the sums, if the shard has a fence.
    pub fn record_fenced_payout(&mut self, purse: PurseKey, parts: impl Iterator<Item = (Option<u64>, u128)>) {
        let fences = &mut self.service.fences;
        if fences.fences.is_empty() {
            return;
        }
        if !std::mem::replace(&mut fences.has_payout_flag, true) {
            put_record(PAYOUT_FLAG_KEY, &true, self.host);
        }
        if fences.payout_sums.len() >= MAX_PAYOUT_SUM_COUNT {
            fences.payout_sums.clear();
            fences.first_exact_generation = fences.generation + 1;
        }
        for (item, count) in parts {
            let (generation, sum) = fences.payout_sums.entry((purse, item)).or_default();
            (*generation, *sum) = (fences.generation, *sum + count);
        }
    }
}
