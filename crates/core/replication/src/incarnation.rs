//! Fences the responses of, and to, earlier incarnations of a replica.
//!
//! A request carries a token that stands for both incarnations, and its response repeats it. The token changes when
//! the local replica starts and whenever the peer announces another nonce. It never returns to an earlier value, so
//! incarnations need no order, which a replica with a rolled-back disk could not provide.

use std::collections::BTreeMap;

use kenvat_protocol::WorkerId;

pub struct Incarnations {
    nonce: u64,
    peers: BTreeMap<WorkerId, PeerIncarnation>,
}

#[derive(Default)]
struct PeerIncarnation {
    nonce: Option<u64>,
    change_count: u64,
}

impl Incarnations {
    /// `nonce` must be random.
    pub fn new(nonce: u64) -> Self {
        Self { nonce, peers: BTreeMap::new() }
    }

    pub fn get_token(&self, peer: WorkerId) -> u64 {
        self.nonce.wrapping_add(self.peers.get(&peer).map_or(0, |incarnation| incarnation.change_count))
    }

    /// Returns whether `nonce` differs from the last one of `peer`.
    pub fn record_nonce(&mut self, peer: WorkerId, nonce: u64) -> bool {
        let incarnation = self.peers.entry(peer).or_default();
        let is_changed = incarnation.nonce.replace(nonce) != Some(nonce);
        incarnation.change_count += u64::from(is_changed);
        is_changed
    }
}
