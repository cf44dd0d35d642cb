//! `kenvat test-kernel`: serves a harness to `sdk/typescript/testing`. It answers each line of JSON with one line.

use std::collections::HashMap;
use std::io::{BufRead, Write, stdin, stdout};
use std::time::Duration;

use anyhow::Result;
use kenvat_client::json::{convert_integer, convert_reference, decode_json, encode_json};
use kenvat_harness::{Error, Faults, Handle, Harness, HarnessOptions, Payload, PendingCall, Status};
use kenvat_protocol::session::{ClientHandle, Command, ReceivedReference};
use serde::Deserialize;
use serde_json::{Value, json};

/// Below the virtual time after which the harness panics.
const WAIT_TIMEOUT: Duration = Duration::from_secs(240);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long)]
    faults: bool,
}

#[derive(Deserialize)]
struct ReferenceIndex {
    #[serde(rename = "$ref")]
    index: u64,
}

#[derive(Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
enum Request {
    CreateAccount {
        name: String,
    },
    /// No time passes. Even the refusal of the call is the answer of a later `Wait`.
    Call {
        id: u64,
        target: ReferenceIndex,
        method: String,
        arguments: Value,
    },
    /// Runs until one of these calls is answered.
    Wait {
        ids: Vec<u64>,
    },
    Share {
        reference: ReferenceIndex,
        home: ReferenceIndex,
    },
    GetTime,
    AdvanceTime {
        duration_ms: u64,
    },
    Crash,
}

struct TestKernel {
    harness: Harness,
    /// The references of all sessions, which requests name by their index.
    handles: Vec<Handle>,
    calls: HashMap<u64, Result<PendingCall, Error>>,
}

fn create_argument_error(error: impl ToString) -> Error {
    Error::new(Status::InvalidArgument, error.to_string())
}

fn format_answer(result: Result<Value, Error>) -> Value {
    match result {
        Ok(result) => json!({ "result": result }),
        Err(error) => json!({ "error": { "code": format!("{:?}", error.status()), "message": error.message() } }),
    }
}

impl TestKernel {
    fn add_handle(&mut self, handle: Handle) -> ReceivedReference {
        self.handles.push(handle);
        ReceivedReference { slot: self.handles.len() as u64 - 1, vat: self.harness.get_vat_id(handle) }
    }

    fn get_handle(&self, index: u64) -> Result<Handle, Error> {
        self.handles
            .get(index as usize)
            .copied()
            .ok_or_else(|| create_argument_error("a reference is of another cluster"))
    }

    fn start_call(&mut self, target_index: u64, method: &str, arguments: &Value) -> Result<PendingCall, Error> {
        let (target, mut arguments) =
            (self.get_handle(target_index)?, encode_json(arguments).map_err(create_argument_error)?);
        for handle in &mut arguments.handles {
            let ClientHandle::Slot(slot) = handle else { continue };
            let Handle { kind: session, value } = self.get_handle(*slot)?;
            if session != target.kind {
                let text =
                    format!("an argument of {method} belongs to another account; pass it through account.receive");
                return Err(create_argument_error(text));
            }
            *slot = value;
        }
        let (method, payload, handles) = (method.into(), arguments.payload, arguments.handles);
        let command = Command::Call { target_slot: target.value, method, payload, handles, is_urgent: false };
        Ok(self.harness.submit_command(target, command))
    }

    fn convert_payload(&mut self, payload: Payload) -> Result<Value, Error> {
        let references = Vec::from_iter(payload.handles.iter().map(|&handle| self.add_handle(handle)));
        decode_json(&payload.bytes, &references).map_err(|error| Error::from(format!("the result is invalid: {error}")))
    }

    fn wait_for_reply(&mut self, ids: &[u64]) -> Result<Value, Error> {
        let (deadline, calls) = (self.harness.cluster().clock().now + WAIT_TIMEOUT, &self.calls);
        let reply = self.harness.wait_until("a reply arrives", |harness| {
            let poll_call = |id: &u64| match calls.get(id)? {
                Ok(call) => Some((*id, harness.poll_payload(*call)?)),
                Err(error) => Some((*id, Err(error.clone()))),
            };
            let reply = ids.iter().find_map(poll_call);
            (reply.is_some() || harness.cluster().clock().now >= deadline).then_some(reply)
        });
        let timeout_s = WAIT_TIMEOUT.as_secs();
        let (id, result) =
            reply.ok_or_else(|| format!("no reply within {timeout_s} s of virtual time; call advanceTime first"))?;
        self.calls.remove(&id);
        let mut answer = format_answer(result.and_then(|payload| self.convert_payload(payload)));
        answer["id"] = id.into();
        Ok(answer)
    }

    fn handle_request(&mut self, request: Request) -> Result<Value, Error> {
        match request {
            Request::CreateAccount { name } => {
                let home = self.harness.try_create_account(&name)?;
                return Ok(convert_reference(self.add_handle(home)));
            }
            Request::Share { reference, home } => {
                let (reference, home) = (self.get_handle(reference.index)?, self.get_handle(home.index)?);
                let shared_reference = self.harness.share_reference(reference, home)?;
                return Ok(convert_reference(self.add_handle(shared_reference)));
            }
            Request::Wait { ids } => return self.wait_for_reply(&ids),
            Request::GetTime => return Ok(convert_integer(self.harness.get_time_us())),
            Request::Call { id, target, method, arguments } => {
                let call = self.start_call(target.index, &method, &arguments);
                self.calls.insert(id, call);
            }
            Request::AdvanceTime { duration_ms } => self.harness.advance_time(Duration::from_millis(duration_ms)),
            Request::Crash => self.harness.crash_all_shards(),
        }
        Ok(Value::Null)
    }
}

pub fn run(Arguments { seed, faults }: Arguments) -> Result<()> {
    let faults = if faults { Faults::FREQUENT } else { Faults::default() };
    let harness = Harness::new(HarnessOptions { seed, faults, ..HarnessOptions::default() });
    let mut kernel = TestKernel { harness, handles: Vec::new(), calls: HashMap::new() };
    for line in stdin().lock().lines() {
        let request = serde_json::from_str(&line?).map_err(create_argument_error);
        writeln!(stdout(), "{}", format_answer(request.and_then(|request| kernel.handle_request(request))))?;
    }
    Ok(())
}
