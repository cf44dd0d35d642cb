//! Decodes the arguments of a call, whose references are in the message's table.

use kenvat_interface::{Handle, Result, format_error};
use kenvat_protocol::message::{Message, ObjectReference, Reference};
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
