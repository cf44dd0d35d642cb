//! Commands as JSON.

use kenvat_client::Arguments;
use kenvat_client::json::{InputValue, JsonTree, parse_integer};
use kenvat_client::sans_io::MAX_COMMAND_BYTES;
use kenvat_protocol::message::{MAX_METHOD_BYTES, MAX_RESTRICTION_METHOD_COUNT};
use kenvat_protocol::session::{Command, MAX_BUILT_IN_PAYLOAD_BYTES, MAX_DROPPED_SLOT_COUNT, ROOT_SLOT};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::body::parse_body;
use crate::error::{ApiError, ApiResult};

const MAX_BATCH_COMMAND_COUNT: usize = 4096;
/// Bounds the memory of one parsed command, without its text.
const MAX_TREE_BYTES: usize = 64 << 20;
/// The first B-tree node of a [`Value::Object`], which is the most that one byte of JSON allocates.
const OBJECT_BYTES: usize = 640;
/// A body up to this size cannot exceed [`MAX_TREE_BYTES`].
const MAX_UNCHECKED_BODY_BYTES: usize = MAX_TREE_BYTES / OBJECT_BYTES;
/// The largest integer that every JSON implementation keeps exact.
const MAX_SEQUENCE: u64 = (1 << 53) - 1;

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "u64")]
pub struct Sequence(pub u64);

/// A slot number, or a reference as a result returned it.
#[derive(Deserialize)]
#[serde(try_from = "InputValue")]
struct Slot(u64);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `method`, `attenuate`, `drop` or `fence`")]
struct CommandBody<'a> {
    #[serde(default)]
    target: Slot,
    method: Option<String>,
    #[serde(borrow)]
    arguments: Option<JsonTree<'a>>,
    #[serde(default)]
    urgent: bool,
    attenuate: Option<Restriction>,
    drop: Option<Vec<Slot>>,
    #[serde(default)]
    fence: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Restriction {
    methods: Option<Vec<String>>,
    expiry_us: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `first_sequence` and `commands`")]
struct BatchBody<T> {
    first_sequence: Sequence,
    commands: Vec<T>,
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

impl TryFrom<InputValue> for Slot {
    type Error = &'static str;

    fn try_from(InputValue(value): InputValue) -> Result<Self, Self::Error> {
        let slot = parse_integer(value.get("$ref").unwrap_or(&value));
        slot.map(Self).ok_or(r#"`target` and each entry of `drop` must be a slot number or {"$ref": slot}"#)
    }
}

/// Estimates the memory of `json` as a [`Value`], without its text and with the spare capacity of its containers.
fn estimate_tree_bytes(json: &[u8]) -> usize {
    let (mut size_bytes, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            _ if is_in_string => {}
            b'{' => size_bytes += OBJECT_BYTES,
            b'[' => size_bytes += 4 * size_of::<Value>(),
            b',' | b':' => size_bytes += 2 * size_of::<Value>(),
            _ => {}
        }
    }
    size_bytes
}

pub fn check_tree_size(body: &[u8]) -> ApiResult<()> {
    if body.len() > MAX_UNCHECKED_BODY_BYTES {
        check_limit("size in bytes of the parsed objects and arrays", estimate_tree_bytes(body), MAX_TREE_BYTES)?;
    }
    Ok(())
}

pub fn parse_command(body: &[u8]) -> ApiResult<Command> {
    check_tree_size(body)?;
    convert_command(parse_body(body)?)
}

fn convert_command(body: CommandBody<'_>) -> ApiResult<Command> {
    let CommandBody { target: Slot(slot), method, arguments, urgent, attenuate, drop, fence } = body;
    match (method, arguments, attenuate, drop, fence) {
        (Some(method), arguments, None, None, false) => {
            let arguments = arguments.unwrap_or_else(JsonTree::new_empty_array);
            if !arguments.is_array() {
                return Err(ApiError::new_invalid_request("invalid JSON body: `arguments` must be an array"));
            }
            let Arguments { payload, handles } = arguments.encode_arguments().map_err(ApiError::new_invalid_request)?;
            check_limit("method name length", method.len(), MAX_METHOD_BYTES)?;
            check_limit("payload size", payload.len(), MAX_BUILT_IN_PAYLOAD_BYTES)?;
            let command = Command::Call { target_slot: slot, method, payload, handles, is_urgent: urgent };
            check_limit("size of the payload and the references", command.get_heap_bytes(), MAX_COMMAND_BYTES)?;
            Ok(command)
        }
        (None, None, Some(Restriction { methods, expiry_us }), None, false) => {
            check_limit("method count", methods.as_ref().map_or(0, Vec::len), MAX_RESTRICTION_METHOD_COUNT)?;
            let max_length = methods.iter().flatten().map(String::len).max().unwrap_or(0);
            check_limit("method name length", max_length, MAX_METHOD_BYTES)?;
            Ok(Command::Attenuate { slot, methods, expiry_us })
        }
        (None, None, None, Some(slots), false) => {
            check_limit("dropped slot count", slots.len(), MAX_DROPPED_SLOT_COUNT)?;
            Ok(Command::Drop { slots: slots.into_iter().map(|Slot(slot)| slot).collect() })
        }
        (None, None, None, None, true) => Ok(Command::Fence),
        _ => Err(ApiError::new_invalid_request(
            "a command has exactly one of `method` (with `arguments`), `attenuate`, `drop` and `fence`",
        )),
    }
}

/// Returns the first sequence number and the commands. One invalid command makes the whole batch invalid.
pub fn parse_batch(body: &[u8]) -> ApiResult<(u64, Vec<Command>)> {
    if body.len() > MAX_UNCHECKED_BODY_BYTES {
        // Counts the commands without allocating.
        split_batch::<IgnoredAny>(body)?;
    } else if let Ok(batch) = split_batch(body) {
        return convert_batch(batch, convert_command);
    }
    // A second pass over each command bounds its memory, and names the one that is malformed.
    convert_batch(split_batch::<&RawValue>(body)?, |command| parse_command(command.get().as_bytes()))
}

fn convert_batch<T>(batch: BatchBody<T>, convert: impl Fn(T) -> ApiResult<Command>) -> ApiResult<(u64, Vec<Command>)> {
    let BatchBody { first_sequence: Sequence(first_sequence), commands } = batch;
    let commands = commands.into_iter().zip(first_sequence..);
    let commands = commands.map(|(command, sequence)| convert(command).map_err(|error| error.with_sequence(sequence)));
    Ok((first_sequence, commands.collect::<ApiResult<_>>()?))
}

fn split_batch<'a, T: Deserialize<'a>>(body: &'a [u8]) -> ApiResult<BatchBody<T>> {
    let batch: BatchBody<T> = parse_body(body)?;
    check_limit("command count", batch.commands.len(), MAX_BATCH_COMMAND_COUNT)?;
    Ok(batch)
}

fn check_limit(name: &str, value: usize, limit: usize) -> ApiResult<()> {
    if value > limit { Err(ApiError::new_limit_exceeded(format!("{name} is {value}, above {limit}"))) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_PEAK_BYTES: u64 = 80 << 20;

    fn repeat_item(item: &str, count: usize) -> String {
        format!("[{}{item}]", format!("{item},").repeat(count - 1))
    }

    fn create_call(item: &str, count: usize) -> String {
        format!(r#"{{"method":"m","arguments":{}}}"#, repeat_item(item, count))
    }

    #[test]
    fn parsing_a_command_takes_bounded_memory() {
        let nested_objects = format!("{}0{}", r#"{"a":"#.repeat(50), "}".repeat(50));
        let nested_arrays = format!("{}0{}", "[".repeat(99), "]".repeat(99));
        for item in [nested_objects, nested_arrays, repeat_item(r#""a""#, 100)] {
            for count in [10_000, 5_000, 1_900] {
                let body = create_call(&item, count);
                let peak_bytes = allocation_counter::measure(|| _ = parse_command(body.as_bytes())).bytes_max;
                assert!(peak_bytes < MAX_PEAK_BYTES, "{peak_bytes} bytes for a body of {} bytes", body.len());
            }
        }
    }

    #[test]
    fn parsing_a_batch_takes_bounded_memory() {
        let attenuation = format!(r#"{{"attenuate":{{"methods":{}}}}}"#, repeat_item(r#""""#, 300_000));
        let peak_sizes = [repeat_item("0", 5_000_000), repeat_item(&attenuation, 16)].map(|commands| {
            let body = format!(r#"{{"first_sequence":1,"commands":{commands}}}"#);
            allocation_counter::measure(|| _ = parse_batch(body.as_bytes())).bytes_max
        });
        assert!(peak_sizes.iter().all(|&peak_bytes| peak_bytes < MAX_PEAK_BYTES), "{peak_sizes:?}");
    }

    #[test]
    fn refuses_a_call_whose_references_exceed_the_command_size() {
        let (text, references) = (
            "a".repeat(MAX_BUILT_IN_PAYLOAD_BYTES - 1_000_000),
            (0..80_000).map(|slot| serde_json::json!({ "$ref": slot })),
        );
        let body = serde_json::json!({ "method": "m", "arguments": [text, Vec::from_iter(references)] }).to_string();
        let error = parse_command(body.as_bytes()).map(drop).unwrap_err();
        assert!(format!("{error:?}").contains("size of the payload and the references"), "{error:?}");
    }

    #[test]
    fn call_is_urgent_only_on_request() {
        for (field, expected_flag) in [("", false), (r#","urgent":true"#, true)] {
            let command = parse_command(format!(r#"{{"method":"cancel_offer"{field}}}"#).as_bytes()).unwrap();
            assert!(matches!(command, Command::Call { is_urgent, .. } if is_urgent == expected_flag));
        }
    }

    #[test]
    fn accepts_the_largest_ordinary_payloads() {
        let text = format!(r#""\\\"{}""#, "{".repeat(1_000_000));
        for (item, count) in [("0", 1_000_000), (r#"{"seat":1,"price":2}"#, 70_000), (&text, 1)] {
            assert!(parse_command(create_call(item, count).as_bytes()).is_ok(), "{count} items");
        }
    }
}
