//! Lists a table in pages of bounded size.

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::{StateError, StateKey};
use kenvat_shard_state::{Failure, Value};
use minicbor::decode::Error;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::arguments::{Argument, ArgumentReader};
use super::{BuiltInObjects, Call, MethodResult, Outcome};
use crate::work_budget::SCAN_COST;

pub(super) const PAGE_ITEM_COUNT: usize = 256;

/// The last two key parts of a page's first entry. Callers see it as hexadecimal text.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cursor(u128);

impl Argument for Cursor {
    fn decode(reader: &mut ArgumentReader<'_>) -> Result<Self, Error> {
        let text: String = reader.read_argument()?;
        let position = u128::from_str_radix(&text, 16);
        position.map(Self).map_err(|_| Error::message(format!("cursor {text:?} is not the `next` value of a page")))
    }
}

impl BuiltInObjects<'_, '_> {
    /// Decodes the arguments of a listing method.
    pub(super) fn decode_cursor(&mut self, call: &Call<'_>) -> Result<Cursor, Failure> {
        self.charge_work(call, SCAN_COST);
        let (cursor,): (Option<Cursor>,) = call.decode_arguments()?;
        Ok(cursor.unwrap_or_default())
    }

    /// Replies with one page of the entries of `table` whose first key part is `scope`.
    pub(super) fn list_page<T: DeserializeOwned>(
        &mut self,
        table: u8,
        scope: u64,
        cursor: Cursor,
        create_item: impl Fn(T) -> Value,
    ) -> MethodResult {
        let (records, next) = self.read_page(table, scope, cursor)?;
        Ok(create_page_reply(records.into_iter().map(create_item).collect(), next))
    }

    /// Returns the records of one page, and the cursor of the next.
    pub(super) fn read_page<T: DeserializeOwned>(
        &mut self,
        table: u8,
        scope: u64,
        Cursor(position): Cursor,
    ) -> Result<(Vec<T>, Option<String>), Failure> {
        let start = StateKey::new(table, [scope, (position >> 64) as u64, position as u64]);
        let range = start..=StateKey::new(table, [scope, u64::MAX, u64::MAX]);
        let page = self.services.overlay.scan_page(self.context.state, range, PAGE_ITEM_COUNT)?;
        let records = page.entries.iter().map(|(_, value)| decode_value(value)).collect::<Result<_, _>>();
        let next = page.next_key.map(|key| format!("{:016x}{:016x}", key.parts[1], key.parts[2]));
        Ok((records.map_err(StateError::from)?, next))
    }
}

pub(super) fn create_page_reply(items: Vec<Value>, next: Option<String>) -> Outcome {
    Outcome::Reply(Value::Map(vec![("items", Value::Array(items)), ("next", Value::from_data(next))]))
}
