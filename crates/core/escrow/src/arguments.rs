//! Decodes the arguments of a call, whose references are in the message's table.

use kenvat_interface::limits::MAX_SETTLEMENT_ENTRY_COUNT;
use kenvat_interface::{Decoder, Handle, OfferId, Result, format_error};
use kenvat_ledger::escrow_messages::EscrowMessage;
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference};
use smallvec::SmallVec;

/// Declares the named variables with the arguments of `$message`, or returns an error that names the parameter.
macro_rules! decode_arguments {
    ($message:expr, $method:literal, $($name:ident: $type:ty),+) => {
        const SCHEMA: &kenvat_interface::Schema = &kenvat_interface::Schema {
            declaration: concat!($method, "(", stringify!($($name: $type),+), ")"),
            names: &[$(stringify!($name)),+],
            is_extensible: false,
        };
        let mut handles = $crate::arguments::create_handles($message);
        let mut decoder = kenvat_interface::Decoder::new(&$message.payload, &mut handles);
        let (element_count, mut indexes) = (SCHEMA.begin_elements(&mut decoder)?, 0..);
        $(let $name: $type = SCHEMA.read_element(&mut decoder, indexes.next().unwrap_or_default(), element_count)?;)+
        decoder.expect_end()?;
    };
}
pub(crate) use decode_arguments;

/// Returns the ids of the offers that `message` names, if it is an `add` or a `swap`.
#[inline]
pub fn peek_offer_ids(message: &Message) -> Option<[Option<OfferId>; 2]> {
    let MessageKind::Call { method, .. } = &message.kind else { return None };
    match &method[..] {
        b"" => Some([EscrowMessage::peek_added_id(&message.payload), None]),
        b"swap" => {
            let mut decoder = Decoder::new(&message.payload, &mut []);
            decoder.begin_array().ok()?;
            Some([(); 2].map(|()| decoder.read_u64().ok()))
        }
        _ => None,
    }
}

/// Returns the offers that the arguments of a `settle` name, as far as those can be read. Any other field may be invalid.
#[cold]
pub fn list_proposed_offer_ids(payload: &[u8]) -> Vec<OfferId> {
    // The second argument has the fees.
    let lists = split_elements(payload).into_iter().take(3).step_by(2);
    lists.flat_map(split_elements).filter_map(find_offer_id).collect()
}

/// Returns the rest of `array` from the start of each of its elements.
fn split_elements(array: &[u8]) -> Vec<&[u8]> {
    let mut decoder = Decoder::new(array, &mut []);
    let element_count = decoder.begin_array().unwrap_or(0).min(MAX_SETTLEMENT_ENTRY_COUNT);
    let read_element = |_| Some(decoder.remaining_bytes()).filter(|_| decoder.skip_value().is_ok());
    (0..element_count).map_while(read_element).collect()
}

/// `entry` starts with an allocation or a fill, as an array or as a map.
fn find_offer_id(entry: &[u8]) -> Option<OfferId> {
    let mut decoder = Decoder::new(entry, &mut []);
    if !decoder.is_at_map() {
        return decoder.begin_array().and_then(|_| decoder.read_u64()).ok();
    }
    for _ in 0..decoder.begin_map().ok()? {
        if decoder.read_name().ok()? == b"offer_id" {
            return decoder.read_u64().ok();
        }
        decoder.skip_value().ok()?;
    }
    None
}

/// Returns a handle for each reference of `message`. Its value is the reference's index.
#[inline]
pub fn create_handles(message: &Message) -> SmallVec<[Handle; 2]> {
    (0..message.references.len() as u64).map(|value| Handle { kind: Handle::SLOT, value }).collect()
}

/// Returns the reference for a result of [`create_handles`].
#[inline]
pub fn resolve_object(message: &Message, handle: Handle) -> Result<ObjectReference> {
    match message.references.get(handle.value as usize) {
        Some(Reference::Object(object)) => Ok(object.clone()),
        _ => Err(format_error!(InvalidReference, "reference {} is not an object", handle.value)),
    }
}
