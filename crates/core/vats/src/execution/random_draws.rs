//! The random bytes of a turn, which a failure does not discard (journal/random-draws.md).
//!
//! A turn's bytes are the stream of one secret seed. If the turn of a call fails, its seed is stored for the caller's account,
//! and that account's next call with a draw in the vat gets the same bytes. The turns of the replies that such a call has awaited
//! have a second seed for that account. Every other turn has a new seed.

use kenvat_protocol::abi::{CLEANUP_REPEAT, InputKind};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{AccountId, HashMap, VatId};
use kenvat_shard_state::{StateOverlay, is_system_contract};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::input::Input;
use crate::state::keys::{SECTION_RETAINED_DRAW, get_data_key};

/// By the id of a vat's unanswered call, the other account whose call has led to it. It is only in memory.
#[derive(Default)]
pub struct CallOrigins(Option<Box<HashMap<u64, AccountId>>>);

/// Returns the call whose reply, or the failure of whose reply, `input` is.
fn get_answered_call(input: &Input<'_>) -> Option<u64> {
    let kind = if input.kind == InputKind::Cleanup { input.status % CLEANUP_REPEAT } else { input.kind as u32 };
    (kind == InputKind::Reply as u32).then_some(input.id)
}

impl CallOrigins {
    #[inline]
    pub fn find_origin(&self, input: &Input<'_>) -> Option<AccountId> {
        self.0.as_ref()?.get(&get_answered_call(input)?).copied()
    }

    /// Records the end of a turn in a vat of `owner`. `messages` are those that it has sent, if it has succeeded.
    #[inline]
    pub fn record_turn(&mut self, input: &Input<'_>, owner: AccountId, messages: Option<&[Message]>) {
        let is_foreign_call =
            input.kind == InputKind::Call && input.account != owner && !is_system_contract(input.sender);
        let Some(origin) = is_foreign_call.then_some(input.account).or_else(|| self.find_origin(input)) else { return };
        // A `Cleanup` turn follows a failure.
        if let (Some(origins), Some(call_id)) = (&mut self.0, get_answered_call(input))
            && (messages.is_some() || input.kind == InputKind::Cleanup)
        {
            origins.remove(&call_id);
        }
        for message in messages.unwrap_or_default() {
            if let MessageKind::Call { reply: Some(reply), .. } = message.kind
                && reply.vat == message.sender
            {
                self.0.get_or_insert_default().insert(reply.call_id, origin);
            }
        }
        self.0.take_if(|origins| origins.is_empty());
    }
}

/// The random stream of one turn.
#[derive(Clone)]
pub struct Draw {
    rng: ChaCha12Rng,
    /// Where a failure stores the seed. `None` if the input does not identify a caller.
    key: Option<StateKey>,
    is_stored: bool,
}

impl Draw {
    /// Returns the stream that a failed turn has left for `input`, or else one with a seed from `seed_source`. `origin` is from
    /// [`CallOrigins::find_origin`].
    pub fn open(
        vat: VatId,
        input: &Input<'_>,
        origin: Option<AccountId>,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
        seed_source: &mut ChaCha12Rng,
    ) -> Result<Box<Self>, StateError> {
        // A first turn is much easier to fail, so it must not reveal or use up the seed of a later one.
        let index = if input.kind == InputKind::Call { Some(input.account.0) } else { origin.map(|origin| !origin.0) };
        let key =
            index.filter(|_| !is_system_contract(vat)).map(|index| get_data_key(vat, SECTION_RETAINED_DRAW, index));
        let stored_seed = key.map_or(Ok(None), |key| overlay.read_record(state, key))?;
        let rng = ChaCha12Rng::from_seed(stored_seed.unwrap_or_else(|| seed_source.random()));
        Ok(Box::new(Self { rng, key, is_stored: stored_seed.is_some() }))
    }

    pub fn fill_bytes(&mut self, output: &mut [u8]) {
        self.rng.fill_bytes(output);
    }

    /// Restarts the stream for another run of the same turn.
    pub fn rewind_stream(&mut self) {
        self.rng.set_word_pos(0);
    }

    /// Uses up the seed if its turn `has_succeeded`, and otherwise keeps it.
    #[cold]
    pub fn finish_turn(&self, has_succeeded: bool, overlay: &mut StateOverlay) {
        match self.key {
            Some(key) if has_succeeded && self.is_stored => overlay.delete(key),
            Some(key) if !has_succeeded && !self.is_stored => overlay.put_record(key, &self.rng.get_seed()),
            _ => {}
        }
    }
}
