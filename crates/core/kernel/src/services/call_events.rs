//! Describes a call to the administration object, or to an escrow's operator facet, for the log of events.

use bytes::Bytes;
use kenvat_protocol::abi::REFERENCE_TAG;
use kenvat_protocol::events::{Actor, AdministrativeEvent};
use kenvat_protocol::message::Message;
use minicbor::Decoder;
use minicbor::data::Type;

/// Every other method of the administration object leaves an event, so a new one does unless it is added here.
const READ_ONLY_METHODS: &[&str] = &[
    "describe_vat",
    "find_account",
    "get_escrow",
    "get_usage",
    "get_vat_logs",
    "list_accounts",
    "list_ledgers",
    "list_sessions",
    "list_stale_shards",
    "list_tokens",
    "list_vats",
];
/// Only an argument that the method refuses is larger.
const MAX_ARGUMENT_BYTES: usize = 64 << 10;

/// `parameters` is the method's parameter list, as in its table.
pub fn describe_call(message: &Message, method: &str, parameters: &str) -> Option<AdministrativeEvent> {
    if READ_ONLY_METHODS.contains(&method) {
        return None;
    }
    let mut decoder = Decoder::new(&message.payload);
    let argument_count = decoder.array().map_or(0, |count| count.unwrap_or(u64::MAX)) as usize;
    let read_argument = |name: &str| {
        let start = decoder.position();
        let value = if decoder.datatype().ok()? == Type::Tag && decoder.tag().ok()?.as_u64() == REFERENCE_TAG {
            minicbor::to_vec(message.references.get(decoder.u32().ok()? as usize)?.vat().0).ok()?.into()
        } else {
            decoder.set_position(start);
            decoder.datatype().ok().filter(|&kind| kind != Type::Break)?;
            decoder.skip().ok().filter(|()| decoder.position() - start <= MAX_ARGUMENT_BYTES)?;
            Bytes::copy_from_slice(&message.payload[start..decoder.position()])
        };
        Some((name.trim_end_matches('?').to_owned(), value))
    };
    let arguments = parameters.split(", ").take(argument_count).map_while(read_argument).collect();
    let actor = Actor { caller: Some((message.sender, message.account)), ..Actor::default() };
    Some(AdministrativeEvent { action: method.to_owned(), arguments, actor })
}
