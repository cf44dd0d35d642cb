//! The CBOR results that the kernel itself produces.

use std::convert::Infallible;

use bytes::Bytes;
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::message::{Message, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, Status, VatId};
use minicbor::Encoder;
use minicbor::data::Tag;
use serde::Serialize;
use smallvec::SmallVec;

pub type References = SmallVec<[Reference; 2]>;

pub enum Value {
    Null,
    /// Encoded CBOR without references.
    Data(Vec<u8>),
    Reference(ObjectReference),
    Array(Vec<Value>),
    Map(Vec<(&'static str, Value)>),
}

impl Value {
    pub fn from_data(data: impl Serialize) -> Self {
        Self::Data(minicbor_serde::to_vec(data).expect("kernel types serialize into a Vec"))
    }

    /// Returns the payload and its reference table.
    pub fn encode(&self) -> (Bytes, References) {
        let (mut encoder, mut references) = (Encoder::new(Vec::new()), References::new());
        self.write_item(&mut encoder, &mut references).expect("writing to a Vec cannot fail");
        (encoder.into_writer().into(), references)
    }

    pub fn to_reply(&self, sender: VatId, account: AccountId, target: ReplyTarget) -> Message {
        let (payload, references) = self.encode();
        Message { references, ..Message::new_reply(sender, account, target, Status::Ok, payload) }
    }

    fn write_item(
        &self,
        encoder: &mut Encoder<Vec<u8>>,
        references: &mut References,
    ) -> Result<(), minicbor::encode::Error<Infallible>> {
        match self {
            Self::Null => _ = encoder.null()?,
            Self::Data(encoded) => encoder.writer_mut().extend_from_slice(encoded),
            Self::Reference(reference) => {
                encoder.tag(Tag::new(REFERENCE_TAG))?.u64(references.len() as u64)?;
                references.push(Reference::Object(reference.clone()));
            }
            Self::Array(items) => {
                encoder.array(items.len() as u64)?;
                items.iter().try_for_each(|item| item.write_item(encoder, references))?;
            }
            Self::Map(fields) => {
                encoder.map(fields.len() as u64)?;
                fields.iter().try_for_each(|(name, value)| value.write_item(encoder.str(name)?, references))?;
            }
        }
        Ok(())
    }
}
