//! The operations of a market, whether generated or read from a trace.

use std::fmt;

use kenvat_interface::Amount;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One of a trader's purses. Where a trader has one purse for each issuer, the key is the issuer's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PurseName {
    pub trader: u32,
    pub key: u32,
}

impl PurseName {
    /// Returns the key under which trader `payer` holds this purse or its deposit facet.
    pub fn get_key_for(self, payer: u32) -> u64 {
        let prefix = if payer == self.trader { 0 } else { u64::from(self.trader) + 1 };
        prefix << 32 | u64::from(self.key)
    }
}

/// An amount as an integer or a list of item ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JsonAmount(pub Amount);

impl Serialize for JsonAmount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Amount::Units(unit_count) => unit_count.serialize(serializer),
            Amount::Items(items) => items.serialize(serializer),
        }
    }
}

struct AmountVisitor;

impl<'de> Visitor<'de> for AmountVisitor {
    type Value = Amount;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an amount: an unsigned 64-bit integer or a list of item ids")
    }

    fn visit_u64<E: Error>(self, unit_count: u64) -> Result<Amount, E> {
        Ok(Amount::Units(unit_count))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Amount, A::Error> {
        let mut items = Vec::<u64>::deserialize(serde::de::value::SeqAccessDeserializer::new(sequence))?;
        items.sort_unstable();
        match items.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::custom(format!("item {} is listed twice", pair[0]))),
            None => Ok(Amount::Items(items)),
        }
    }
}

impl<'de> Deserialize<'de> for JsonAmount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AmountVisitor).map(Self)
    }
}

/// What one party of a swap gives.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Side {
    pub trader: u32,
    pub issuer: u32,
    pub amount: JsonAmount,
}

/// Its times are relative to the left side's offer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Swap {
    /// An index into the generator's share of the agents.
    pub agent: u32,
    /// The left side, then the right.
    pub sides: [Side; 2],
    pub right_delay_us: Option<u64>,
    pub cancel_after_us: Option<u64>,
    pub timeout_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Swap(Swap),
    Transfer { issuer: u32, source: PurseName, destination: PurseName, amount: Amount },
    Balance { trader: u32, issuer: u32 },
}
