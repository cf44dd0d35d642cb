//! The initial bytes of CBOR data items (RFC 8949, section 3).

pub const UNSIGNED: u8 = 0x00;
pub const NEGATIVE: u8 = 0x20;
pub const BYTES: u8 = 0x40;
pub const TEXT: u8 = 0x60;
pub const ARRAY: u8 = 0x80;
pub const MAP: u8 = 0xa0;
pub const TAG: u8 = 0xc0;
pub const SIMPLE: u8 = 0xe0;
pub const MAJOR_TYPE_MASK: u8 = 0xe0;

pub const FALSE: u8 = 0xf4;
pub const TRUE: u8 = 0xf5;
pub const NULL: u8 = 0xf6;
pub const FLOAT_32: u8 = 0xfa;
pub const FLOAT_64: u8 = 0xfb;

/// Names the type of the data item that starts with `initial_byte`, for error messages.
pub fn describe_item(initial_byte: u8) -> &'static str {
    match (initial_byte & MAJOR_TYPE_MASK, initial_byte) {
        _ if initial_byte & !MAJOR_TYPE_MASK > 27 => "an item of indefinite length",
        (UNSIGNED, _) => "an unsigned integer",
        (NEGATIVE, _) => "a negative integer",
        (BYTES, _) => "a byte string",
        (TEXT, _) => "a string",
        (ARRAY, _) => "an array",
        (MAP, _) => "a map",
        (TAG, _) => "a reference",
        (_, FALSE | TRUE) => "a boolean",
        (_, NULL) => "null",
        _ => "a floating-point or simple value",
    }
}
