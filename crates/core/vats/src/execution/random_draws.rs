//! The random bytes of a turn, which a failure does not discard (journal/random-draws.md).
//!
//! A turn's bytes are the stream of one secret seed. If the turn of a call fails, its seed is stored for the caller's account,
//! and that account's next call with a draw in the vat gets the same bytes. Every other turn has a new seed.

use kenvat_protocol::VatId;
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_shard_state::{StateOverlay, is_system_contract};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::input::Input;
use crate::state::keys::{SECTION_RETAINED_DRAW, get_data_key};

/// The random stream of one turn.
#[derive(Clone)]
pub struct Draw {
    rng: ChaCha12Rng,
    /// Where a failure stores the seed. `None` if the input does not identify a caller.
    key: Option<StateKey>,
    is_stored: bool,
}

impl Draw {
    /// Returns the stream that a failed turn has left for `input`, or else one with a seed from `seed_source`.
    pub fn open(
        vat: VatId,
        input: &Input<'_>,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
        seed_source: &mut ChaCha12Rng,
    ) -> Result<Box<Self>, StateError> {
        let is_retained = input.kind == InputKind::Call && !is_system_contract(vat);
        let key = is_retained.then(|| get_data_key(vat, SECTION_RETAINED_DRAW, input.account.0));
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
