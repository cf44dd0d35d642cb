//! Settlements as JSON, in the mapping of [`crate::json`]. A conversion of their CBOR would take most of a reader's time.

use kenvat_interface::{Amount, Group, SettledFee, SettledOffer, SettlementEntry};
use serde::ser::SerializeStruct;
use serde::{Serialize, Serializer};

use super::Settlement;
use crate::json::JsonInteger;

/// Serializes a type of [`kenvat_interface`].
struct Json<'a, T>(&'a T);

/// Serializes a struct with these fields. An `optional` one is omitted if it is `None`.
macro_rules! serialize_fields {
    ($serializer:ident, [$($name:ident),*] $(, optional [$($optional_name:ident),*])?) => {{
        let mut fields = $serializer.serialize_struct("", 1)?;
        $(fields.serialize_field(stringify!($name), &Json($name))?;)*
        $($(if let Some(value) = $optional_name {
            fields.serialize_field(stringify!($optional_name), &Json(value))?;
        })*)?
        fields.end()
    }};
}

/// It has the entry's fields, its `shard`, and both numbers as the text `id`.
impl Serialize for Settlement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let SettlementEntry { number, time_us, agent, account, offers, fees } = &self.entry;
        let (id, shard) = (&format!("{}-{number}", self.shard), &u64::from(self.shard));
        serialize_fields!(serializer, [id, shard, number, time_us, agent, account, offers, fees])
    }
}

impl Serialize for Json<'_, SettledOffer> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let SettledOffer {
            account,
            give_ledger,
            purse,
            offer_key,
            give,
            change,
            payout_ledger,
            destination,
            payout,
            ..
        } = self.0;
        let SettledOffer { remainder_count, subject, group, .. } = self.0;
        serialize_fields!(
            serializer,
            [account, give_ledger, purse, offer_key, give, payout_ledger, destination, payout],
            optional[change, remainder_count, subject, group]
        )
    }
}

impl Serialize for Json<'_, SettledFee> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let SettledFee { ledger, destination, amount } = self.0;
        serialize_fields!(serializer, [ledger, destination, amount])
    }
}

impl Serialize for Json<'_, Group> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (id, size) = (&self.0.id, &u64::from(self.0.size));
        serialize_fields!(serializer, [id, size])
    }
}

impl Serialize for Json<'_, Amount> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Amount::Units(count) => JsonInteger(*count).serialize(serializer),
            Amount::Items(items) => Json(items).serialize(serializer),
        }
    }
}

impl Serialize for Json<'_, u64> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        JsonInteger(*self.0).serialize(serializer)
    }
}

impl Serialize for Json<'_, String> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<T> Serialize for Json<'_, Vec<T>>
where
    for<'a> Json<'a, T>: Serialize,
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(Json))
    }
}
