//! What only some offers have. An ordinary offer has none of it, in memory or in its record.

use kenvat_protocol::codec::{DecodeError, Reader, write_value};
use serde::{Deserialize, Serialize};

/// Precedes the extension in a record, at the position of the offer's `data`. No CBOR value starts with it.
const MARKER: u8 = 0xff;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    pub subject: Option<String>,
}

impl Extension {
    #[inline]
    pub fn from_terms(subject: Option<&str>) -> Option<Box<Self>> {
        subject.map(|subject| Box::new(Self { subject: Some(subject.into()) }))
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(MARKER);
        write_value(output, self);
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'_>) -> Result<Option<Box<Self>>, DecodeError> {
        if reader.remaining().first() != Some(&MARKER) {
            return Ok(None);
        }
        reader.read_u8()?;
        reader.read_value().map(Some)
    }
}
