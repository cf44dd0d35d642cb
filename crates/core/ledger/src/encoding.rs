//! `serde` encodings of the types of other crates that the service stores or sends to its peers.

use kenvat_interface::Amount;
use kenvat_protocol::codec::write_value;
use kenvat_protocol::message::Payload;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Amount")]
pub enum AmountEncoding {
    Units(u64),
    Items(Vec<u64>),
}

pub fn encode_peer_payload(value: &impl Serialize) -> Payload {
    let mut bytes = Vec::with_capacity(128);
    write_value(&mut bytes, value);
    bytes.into()
}
