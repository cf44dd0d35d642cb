//! What messages and references count towards quotas and windows.

use kenvat_protocol::message::{Message, MessageKind, Reference, Restriction};

/// An upper bound of the memory and of the encoded size per unit of [`get_weight`].
pub const BYTES_PER_WEIGHT: u64 = 96;

/// Returns what a reference counts toward `max_references`: more if it has a restriction, which needs memory.
pub fn get_weight(restriction: Option<&Restriction>) -> u64 {
    restriction.map_or(1, |restriction| 2 + restriction.methods.as_ref().map_or(0, Vec::len) as u64)
}

/// Returns an upper bound of the space that `payload` and `references` need.
#[inline]
pub fn get_body_bytes(payload: &[u8], references: &[Reference]) -> u64 {
    let weights = references.iter().map(|reference| match reference {
        Reference::Object(object) => get_weight(object.restriction.as_deref()),
        Reference::Reply(_) => get_weight(None),
    });
    payload.len() as u64 + weights.sum::<u64>() * BYTES_PER_WEIGHT
}

/// Returns an upper bound of the space that the payload, the references and the target's restriction of `message` need.
#[inline]
pub fn get_content_bytes(message: &Message) -> u64 {
    let target_weight = match &message.kind {
        MessageKind::Call { target, .. } => get_weight(target.restriction.as_deref()) - get_weight(None),
        MessageKind::Reply { .. } => 0,
    };
    get_body_bytes(&message.payload, &message.references) + target_weight * BYTES_PER_WEIGHT
}
