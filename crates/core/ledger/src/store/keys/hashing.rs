//! The keyed hashes of keys and of their calls. The inputs are those of the Wasm ledger, so its stored keys stay valid.

use std::hash::Hasher;

use kenvat_interface::{Amount, Data, Decoder, Encode, Encoder, PurseId, Terms};
use kenvat_protocol::VatId;
use kenvat_protocol::state::StateError;
use kenvat_protocol::tables::{KEY_SECRETS, create_key};
use kenvat_shard_state::Host;
use serde::{Deserialize, Serialize};

use super::Keys;
use crate::store::Store;
use crate::store::records::{put_record, read_record};

/// RFC 8949, section 3.1.
const ARRAY_MAJOR_TYPE: u8 = 4;
const TAG_MAJOR_TYPE: u8 = 6;

/// The key of the hash function for one vat on one shard. Nobody can find colliding keys or arguments without it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Secret(u64, u64);

/// A ledger's id, and the id of the purse or spending facet that a reference into it names, if any. It is equal for all other
/// facets of one purse.
pub type PurseIdentity = (u64, Option<PurseId>);

/// The method and the arguments that the repeat of a call must match.
#[derive(Clone, Copy, Debug)]
pub enum KeyedCall<'a> {
    Transfer {
        destination: PurseIdentity,
        amount: &'a Amount,
        memo: Option<&'a str>,
    },
    /// `placement` stands for a `partition` argument that is no number.
    Withdraw {
        amount: &'a Amount,
        partition: Option<u32>,
        placement: Option<(u8, u64)>,
    },
    /// `agent` is a vat id and an object id.
    Offer {
        agent: (u64, u64),
        destination: PurseIdentity,
        terms: &'a Terms,
    },
    Issue {
        destination: PurseIdentity,
        amount: &'a Amount,
        metadata: Option<&'a str>,
        memo: Option<&'a str>,
    },
    Redeem {
        source: PurseIdentity,
        amount: &'a Amount,
        memo: Option<&'a str>,
    },
    Seize {
        source: PurseIdentity,
        amount: &'a Amount,
        memo: Option<&'a str>,
    },
}

impl Secret {
    /// Returns two independent hashes of the encoding of `value`.
    #[expect(
        deprecated,
        reason = "stored keys fix the function to SipHash-2-4, which `DefaultHasher` does not promise"
    )]
    pub fn hash_value(self, value: &dyn Encode) -> [u64; 2] {
        let mut hasher = std::hash::SipHasher::new_with_keys(self.0, self.1);
        Encoder::run_on_stack(|encoder| {
            value.encode(encoder);
            hasher.write(encoder.bytes());
        });
        // No encoding is a prefix of another, so the extended input is that of no other value.
        let first_hash = hasher.finish();
        hasher.write(&[0]);
        [first_hash, hasher.finish()]
    }
}

impl KeyedCall<'_> {
    pub(super) fn compute_fingerprint(&self, secret: Secret) -> u64 {
        self.hash_variant(0, secret)
    }

    /// An empty amount has two encodings, and version 0.2.0 hashed the one that the first call had used. The Wasm ledger also
    /// hashed an offer's `data` as it arrived.
    pub(super) fn has_fingerprint(&self, fingerprint: u64, secret: Secret) -> bool {
        let variant_count = if matches!(self, Self::Offer { .. }) { 8 } else { 2 };
        (0..variant_count).any(|variant_bits| self.hash_variant(variant_bits, secret) == fingerprint)
    }

    /// Bits 0 and 1 of `variant_bits` encode an empty amount as an array instead of 0, and bit 2 leaves the maps in `data` unsorted.
    fn hash_variant(&self, variant_bits: u8, secret: Secret) -> u64 {
        let empty_amounts = [Amount::Units(0), Amount::Items(Vec::new())];
        let normalize = |amount, index: u8| -> &Amount {
            if Amount::is_empty(amount) { &empty_amounts[usize::from(variant_bits >> index & 1)] } else { amount }
        };
        let hash = |arguments: &dyn Encode| secret.hash_value(arguments)[0] << 1;
        match *self {
            Self::Transfer { destination, amount, memo } => {
                hash(&("transfer", destination, normalize(amount, 0), memo))
            }
            Self::Withdraw { amount, partition, placement: None } => {
                hash(&("withdraw", normalize(amount, 0), partition))
            }
            Self::Withdraw { amount, partition, placement } => {
                hash(&("withdraw", normalize(amount, 0), partition, placement))
            }
            Self::Offer { agent, destination, terms } => {
                let (give, want) = (normalize(&terms.give, 0).clone(), normalize(&terms.want, 1).clone());
                let is_cancellable = Some(terms.is_cancellable != Some(false));
                let data = if variant_bits & 4 == 0 { Data::new(&SortedData(&terms.data)) } else { terms.data.clone() };
                let terms = Terms { give, want, data, is_cancellable, ..*terms };
                hash(&("submit_offer", agent, destination, terms)) | 1
            }
            Self::Issue { destination, amount, metadata, memo: None } => {
                hash(&("issue", destination, normalize(amount, 0), metadata))
            }
            Self::Issue { destination, amount, metadata, memo } => {
                hash(&("issue", destination, normalize(amount, 0), metadata, memo))
            }
            Self::Redeem { source, amount, memo: None } => hash(&("redeem", source, normalize(amount, 0))),
            Self::Redeem { source, amount, memo } => hash(&("redeem", source, normalize(amount, 0), memo)),
            Self::Seize { source, amount, memo } => hash(&("seize", source, normalize(amount, 0), memo)),
        }
    }
}

/// Encodes an offer's `data` with the entries of every map in the order of their encoded keys.
struct SortedData<'a>(&'a Data);

impl Encode for SortedData<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        let result = copy_sorted_value(&mut Decoder::new(self.0.as_bytes(), &mut []), encoder);
        debug_assert!(result.is_ok(), "a decoded `Data` is one complete value without references");
    }
}

/// `MAX_DATA_BYTES` bounds the depth of the recursion.
fn copy_sorted_value(decoder: &mut Decoder<'_>, encoder: &mut Encoder<'_>) -> kenvat_interface::Result {
    let initial_byte = decoder.remaining_bytes().first().copied().unwrap_or_default();
    if initial_byte >> 5 == TAG_MAJOR_TYPE {
        let head_bytes = 1 + (initial_byte & 31).checked_sub(24).map_or(0, |exponent| 1 << exponent);
        let (head, content) = decoder.read_encoded()?.split_at(head_bytes);
        encoder.write_encoded(head);
        copy_sorted_value(&mut Decoder::new(content, &mut []), encoder)
    } else if initial_byte >> 5 == ARRAY_MAJOR_TYPE {
        let element_count = decoder.begin_array()?;
        encoder.begin_array(element_count);
        (0..element_count).try_for_each(|_| copy_sorted_value(decoder, encoder))
    } else if decoder.is_at_map() {
        let entries = (0..decoder.begin_map()?).map(|_| Ok([decoder.read_encoded()?, decoder.read_encoded()?]));
        let mut entries = entries.collect::<kenvat_interface::Result<Vec<_>>>()?;
        // The sort is stable, because the order of entries with equal keys may have a meaning.
        entries.sort_by_key(|&[key, _]| key);
        encoder.begin_map(entries.len());
        entries
            .as_flattened()
            .iter()
            .try_for_each(|bytes| copy_sorted_value(&mut Decoder::new(bytes, &mut []), encoder))
    } else {
        decoder.read_encoded().map(|bytes| encoder.write_encoded(bytes))
    }
}

impl Keys {
    pub(super) fn find_secret(&mut self, vat: VatId, host: &mut dyn Host) -> Result<Option<Secret>, StateError> {
        if let Some(&secret) = self.secrets.get(&vat) {
            return Ok(Some(secret));
        }
        let secret = read_record(create_key(KEY_SECRETS, vat.0), host)?;
        self.secrets.extend(secret.map(|secret| (vat, secret)));
        Ok(secret)
    }

    /// Returns the secret of `vat`, which it draws on first use.
    pub(super) fn open_secret(&mut self, vat: VatId, host: &mut dyn Host) -> Result<Secret, StateError> {
        if let Some(secret) = self.find_secret(vat, host)? {
            return Ok(secret);
        }
        let secret = Secret(host.generate_random_u64(), host.generate_random_u64());
        self.insert_secret(vat, secret, host);
        Ok(secret)
    }

    fn insert_secret(&mut self, vat: VatId, secret: Secret, host: &mut dyn Host) {
        put_record(create_key(KEY_SECRETS, vat.0), &secret, host);
        self.secrets.insert(vat, secret);
    }
}

impl Store {
    /// Adopts the secret with which the Wasm ledger `vat` has hashed its keys. It must precede every other use of keys in `vat`.
    pub fn import_key_secret(&mut self, vat: VatId, (first_word, second_word): (u64, u64), host: &mut dyn Host) {
        self.keys.insert_secret(vat, Secret(first_word, second_word), host);
    }
}
