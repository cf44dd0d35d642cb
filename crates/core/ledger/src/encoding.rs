//! `serde` encodings of the types of other crates that the service stores or sends to its peers.

use std::cell::RefCell;

use kenvat_interface::{Amount, Group, ItemRange, Supply};
use kenvat_protocol::Status;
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
#[serde(remote = "Group")]
pub struct GroupEncoding {
    id: u64,
    size: u32,
}

/// The rare fields share one byte with `is_cancellable`.
pub mod terms_encoding {
    use std::borrow::Cow;

    use kenvat_interface::{Amount, Group, Terms, decode_payload};
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use super::AmountEncoding;

    #[derive(Serialize, Deserialize)]
    struct StoredAmount<'a>(
        #[serde(serialize_with = "AmountEncoding::serialize", deserialize_with = "deserialize_amount")] Cow<'a, Amount>,
    );

    #[derive(Serialize, Deserialize)]
    enum Options {
        Default,
        Other { is_cancellable: Option<bool>, min_fill: Option<u64>, group: Option<(u64, u32)> },
    }

    #[derive(Serialize, Deserialize)]
    struct StoredTerms<'a> {
        give: StoredAmount<'a>,
        want: StoredAmount<'a>,
        #[serde(serialize_with = "serialize_bytes")]
        data: &'a [u8],
        deadline_us: Option<u64>,
        timeout_us: Option<u64>,
        options: Options,
    }

    fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    fn deserialize_amount<'a, 'b, D: Deserializer<'a>>(deserializer: D) -> Result<Cow<'b, Amount>, D::Error> {
        AmountEncoding::deserialize(deserializer).map(Cow::Owned)
    }

    #[inline]
    pub fn serialize<S: Serializer>(terms: &Terms, serializer: S) -> Result<S::Ok, S::Error> {
        let Terms { ref give, ref want, ref data, deadline_us, timeout_us, is_cancellable, min_fill, group } = *terms;
        let options = match (is_cancellable, min_fill, group) {
            (None, None, None) => Options::Default,
            _ => Options::Other { is_cancellable, min_fill, group: group.map(|group| (group.id, group.size)) },
        };
        let [give, want] = [give, want].map(|amount| StoredAmount(Cow::Borrowed(amount)));
        StoredTerms { give, want, data: data.as_bytes(), deadline_us, timeout_us, options }.serialize(serializer)
    }

    #[inline]
    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Terms, D::Error> {
        let StoredTerms { give, want, data, deadline_us, timeout_us, options } =
            Deserialize::deserialize(deserializer)?;
        let (is_cancellable, min_fill, group) = match options {
            Options::Default => (None, None, None),
            Options::Other { is_cancellable, min_fill, group } => {
                (is_cancellable, min_fill, group.map(|(id, size)| Group { id, size }))
            }
        };
        let (give, want) = (give.0.into_owned(), want.0.into_owned());
        let data = decode_payload(data, &mut []).map_err(de::Error::custom)?;
        Ok(Terms { give, want, data, deadline_us, timeout_us, is_cancellable, min_fill, group })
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

/// Returns what `encode` appends to an empty buffer. It needs at most the payload's own allocation.
#[inline]
pub fn build_payload(encode: impl FnOnce(&mut Vec<u8>)) -> Payload {
    const MAX_RETAINED_BYTES: usize = 4 << 10;
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    BUFFER.with_borrow_mut(|buffer| {
        encode(buffer);
        let payload = Payload::copy_from_slice(buffer);
        buffer.clear();
        buffer.shrink_to(MAX_RETAINED_BYTES);
        payload
    })
}

/// Lets a `SlotTable` store `$record`, whose size `$estimate` computes from `$name`.
macro_rules! implement_slot_record {
    ($record:ty, |$name:pat_param| $estimate:expr $(, $other_methods:item)*) => {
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

            $($other_methods)*
        }
    };
}
pub(crate) use implement_slot_record;
