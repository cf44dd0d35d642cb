//! Commands as JSON.

use kenvat_client::Arguments;
use kenvat_client::json::{encode_json, parse_integer};
use kenvat_protocol::message::{MAX_METHOD_BYTES, MAX_PAYLOAD_BYTES};
use kenvat_protocol::session::{Command, MAX_BUILT_IN_PAYLOAD_BYTES, MAX_DROPPED_SLOT_COUNT, ROOT_SLOT};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::error::{ApiError, ApiResult};

const MAX_BATCH_COMMAND_COUNT: usize = 4096;
/// Bounds the memory of a parsed command. Only a module may exceed [`MAX_PAYLOAD_BYTES`], and it is a single value.
const MAX_SEPARATOR_COUNT: usize = MAX_PAYLOAD_BYTES;
/// The largest integer that every JSON implementation keeps exact.
const MAX_SEQUENCE: u64 = (1 << 53) - 1;

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u64")]
pub struct Sequence(pub u64);

/// A slot number, or a reference as a result returned it.
#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct Slot(u64);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `method`, `attenuate` or `drop`")]
struct CommandBody {
    #[serde(default)]
    target: Slot,
    method: Option<String>,
    arguments: Option<Vec<Value>>,
    attenuate: Option<Restriction>,
    drop: Option<Vec<Slot>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Restriction {
    methods: Option<Vec<String>>,
    expiry_us: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `first_sequence` and `commands`")]
struct BatchBody<'a> {
    first_sequence: Sequence,
    #[serde(borrow)]
    commands: Vec<&'a RawValue>,
}

impl TryFrom<u64> for Sequence {
    type Error = String;

    fn try_from(sequence: u64) -> Result<Self, String> {
        let is_valid = (1..=MAX_SEQUENCE).contains(&sequence);
        is_valid.then_some(Self(sequence)).ok_or_else(|| format!("sequence {sequence} is outside 1..={MAX_SEQUENCE}"))
    }
}

impl Default for Slot {
    fn default() -> Self {
        Self(ROOT_SLOT)
    }
}

impl TryFrom<Value> for Slot {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let slot = parse_integer(value.get("$ref").unwrap_or(&value));
        slot.map(Self).ok_or(r#"`target` and each entry of `drop` must be a slot number or {"$ref": slot}"#)
    }
}

pub fn parse_command(body: &[u8]) -> ApiResult<Command> {
    if body.len() > MAX_SEPARATOR_COUNT {
        let separator_count = body.iter().filter(|byte| matches!(byte, b',' | b':' | b'[' | b'{')).count();
        check_limit("count of the characters , : [ and {", separator_count, MAX_SEPARATOR_COUNT)?;
    }
    let CommandBody { target: Slot(slot), method, arguments, attenuate, drop } = parse_body(body)?;
    match (method, arguments, attenuate, drop) {
        (Some(method), arguments, None, None) => {
            let arguments = encode_json(&Value::Array(arguments.unwrap_or_default()));
            let Arguments { payload, handles } = arguments.map_err(ApiError::new_invalid_request)?;
            check_limit("method name length", method.len(), MAX_METHOD_BYTES)?;
            check_limit("payload size", payload.len(), MAX_BUILT_IN_PAYLOAD_BYTES)?;
            Ok(Command::Call { target_slot: slot, method, payload, handles })
        }
        (None, None, Some(Restriction { methods, expiry_us }), None) => {
            Ok(Command::Attenuate { slot, methods, expiry_us })
        }
        (None, None, None, Some(slots)) => {
            check_limit("dropped slot count", slots.len(), MAX_DROPPED_SLOT_COUNT)?;
            Ok(Command::Drop { slots: slots.into_iter().map(|Slot(slot)| slot).collect() })
        }
        _ => Err(ApiError::new_invalid_request(
            "a command has exactly one of `method` (with `arguments`), `attenuate` and `drop`",
        )),
    }
}

/// Returns the first sequence number and the commands. One invalid command makes the whole batch invalid.
pub fn parse_batch(body: &[u8]) -> ApiResult<(u64, Vec<Command>)> {
    let BatchBody { first_sequence: Sequence(first_sequence), commands } = parse_body(body)?;
    check_limit("command count", commands.len(), MAX_BATCH_COMMAND_COUNT)?;
    let commands = commands.into_iter().zip(first_sequence..).map(|(command, sequence)| {
        parse_command(command.get().as_bytes()).map_err(|error| error.with_sequence(sequence))
    });
    Ok((first_sequence, commands.collect::<ApiResult<_>>()?))
}

fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> ApiResult<T> {
    serde_json::from_slice(body).map_err(|error| ApiError::new_invalid_request(format!("invalid JSON body: {error}")))
}

fn check_limit(name: &str, value: usize, limit: usize) -> ApiResult<()> {
    if value > limit { Err(ApiError::new_limit_exceeded(format!("{name} is {value}, above {limit}"))) } else { Ok(()) }
}
