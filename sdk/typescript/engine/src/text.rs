//! Decodes UTF-8 as the WHATWG Encoding Standard does.

use alloc::string::String;

use crate::value::Value;

/// Returns the array of the text, the number of bytes that it covers, and whether any of those were invalid. If `is_stream`,
/// an incomplete character at the end is left for the next call.
pub fn decode_text(bytes: &[u8], is_stream: bool) -> Value {
    let is_incomplete = |tail: &&[u8]| str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
    let tail = bytes.utf8_chunks().last().map(|chunk| chunk.invalid()).filter(|tail| is_stream && is_incomplete(tail));
    let bytes = &bytes[..bytes.len() - tail.map_or(0, <[u8]>::len)];
    let text = Value::from_text(String::from_utf8_lossy(bytes).as_bytes());
    let has_error = str::from_utf8(bytes).is_err();
    Value::from_items([text, Value::from_word(bytes.len() as u64), Value::from_bool(has_error)].into())
}
