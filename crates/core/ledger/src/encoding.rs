//! `serde` encodings of the types of other crates that the service stores or sends to its peers.

use kenvat_interface::{Amount, Data, ItemRange, Supply, Terms};
use kenvat_protocol::Status;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::message::Payload;
use kenvat_shard_state::Refusal;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Amount")]
pub enum AmountEncoding {
    Units(u64),
    Items(Vec<u64>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ItemRange")]
struct ItemRangeEncoding {
    first: u64,
    last: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Supply")]
pub enum SupplyEncoding {
    Units(u64),
    Items(#[serde(with = "ItemRangeEncoding")] ItemRange),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Terms")]
pub struct TermsEncoding {
    #[serde(with = "AmountEncoding")]
    give: Amount,
    #[serde(with = "AmountEncoding")]
    want: Amount,
    #[serde(with = "data_encoding")]
    data: Data,
    deadline_us: Option<u64>,
    timeout_us: Option<u64>,
    is_cancellable: Option<bool>,
}

mod data_encoding {
    use kenvat_interface::{Data, decode_payload};
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(data: &Data, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(data.as_bytes())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Data, D::Error> {
        decode_payload(<&[u8]>::deserialize(deserializer)?, &mut []).map_err(de::Error::custom)
    }
}

/// A [`Refusal`] in a record or a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedRefusal {
    status_code: u32,
    reason: Box<str>,
}

impl EncodedRefusal {
    pub fn to_refusal(&self) -> Refusal {
        Refusal::new(Status::from_code(self.status_code).unwrap_or(Status::Application), &*self.reason)
    }
}

impl From<Refusal> for EncodedRefusal {
    fn from(Refusal { status, reason }: Refusal) -> Self {
        Self { status_code: status as u32, reason: reason.into() }
    }
}

/// A message of ordinary size is encoded on the stack, and so needs at most the payload's own allocation.
#[inline]
pub fn encode_peer_payload(value: &impl Serialize) -> Payload {
    match postcard::to_slice(value, &mut [0; 256]) {
        Ok(bytes) => Payload::copy_from_slice(bytes),
        Err(_) => encode_value(value).into(),
    }
}

/// Lets a `SlotTable` store `$record`, whose size `$estimate` computes from `$name`.
macro_rules! implement_slot_record {
    ($record:ty, |$name:pat_param| $estimate:expr) => {
        impl $crate::store::slots::SlotRecord for $record {
            fn encode(&self, output: &mut Vec<u8>) {
                kenvat_protocol::codec::write_value(output, self);
            }

            fn decode(bytes: &[u8]) -> Result<Self, kenvat_protocol::state::StateError> {
                Ok(kenvat_protocol::codec::decode_value(bytes)?)
            }

            fn estimate_bytes(&self) -> usize {
                let $name = self;
                $estimate
            }
        }
    };
}
pub(crate) use implement_slot_record;
