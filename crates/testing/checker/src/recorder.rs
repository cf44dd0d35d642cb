//! Sends requests, and writes them and their responses to the history.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use kenvat_client::protocol::VatId;
use kenvat_client::protocol::operator::OperatorError;
use kenvat_client::{ClientError, Reference, Reply};
use parking_lot::Mutex;
use serde_json::Value;

use crate::history::{Entry, Line, Operation, Response};

pub struct Recorder {
    start: Instant,
    start_unix_us: u64,
    output: Mutex<Output>,
}

struct Output {
    file: BufWriter<File>,
    call_count: usize,
    first_error: Option<io::Error>,
    /// After a failed run, other threads still make calls while the history is being checked.
    is_finished: bool,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?);
        Ok(Self {
            start: Instant::now(),
            start_unix_us: SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64,
            output: Mutex::new(Output { file, call_count: 0, first_error: None, is_finished: false }),
        })
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_unix_us + self.start.elapsed().as_micros() as u64
    }

    pub fn write_entry(&self, entry: Entry) {
        self.write_line(&mut self.output.lock(), entry);
    }

    /// Must be called before the request is sent. Returns the call id.
    pub fn write_request(&self, operation: Operation, target_vat: Option<VatId>) -> usize {
        let mut output = self.output.lock();
        let call_id = output.call_count;
        output.call_count += 1;
        self.write_line(&mut output, Entry::Request(call_id, operation, target_vat.map(|vat| vat.0)));
        call_id
    }

    pub fn write_reply(&self, call_id: usize, result: &Result<Reply, ClientError>) {
        self.write_response(call_id, result.as_ref().map_err(Clone::clone).and_then(Reply::to_json));
    }

    /// Sends the call before the first poll, so calls of one session are pipelined in the order of the history.
    pub fn send_call<'a>(
        &'a self,
        operation: Operation,
        target: &Reference,
        method: &str,
        arguments: &Value,
    ) -> impl Future<Output = Result<Reply, ClientError>> + use<'a> {
        let call_id = self.write_request(operation, Some(target.vat()));
        let pending_reply = target.call_json(method, arguments);
        async move {
            let result = pending_reply.await;
            self.write_reply(call_id, &result);
            result
        }
    }

    /// Records a request whose result is a handle. `request` must not send anything before its first poll.
    pub async fn send_request<T>(
        &self,
        operation: Operation,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let call_id = self.write_request(operation, None);
        let result = request.await;
        self.write_response(call_id, result.as_ref().map(|_| Value::Null).map_err(Clone::clone));
        result
    }

    /// Ends the history, and reports the first write that failed.
    pub fn finish_history(&self) -> Result<()> {
        self.write_entry(Entry::End);
        let mut output = self.output.lock();
        output.first_error.take().map_or_else(|| output.file.flush(), Err).context("cannot write the history")
    }

    pub fn write_response(&self, call_id: usize, result: Result<Value, ClientError>) {
        let response = match result {
            Ok(value) => Response::Ok(value),
            Err(ClientError::Rejected { status, message }) => {
                Response::Rejected { status: format!("{status:?}"), message }
            }
            Err(ClientError::Operator(error @ OperatorError::Unauthorized)) => {
                Response::Rejected { status: format!("{error:?}"), message: error.to_string() }
            }
            Err(ClientError::SessionEnded { reason }) => Response::SessionEnded(reason),
            Err(ClientError::OutcomeUnknown { reason }) => Response::OutcomeUnknown(reason),
            Err(ClientError::Unavailable { reason }) => Response::Unavailable(reason),
            Err(error) => Response::Failed(error.to_string()),
        };
        self.write_entry(Entry::Response(call_id, response));
    }

    fn write_line(&self, output: &mut Output, entry: Entry) {
        if output.is_finished {
            return;
        }
        output.is_finished = entry == Entry::End;
        let line = Line { time_us: self.get_time_us(), entry };
        let result = serde_json::to_writer(&mut output.file, &line).map_err(io::Error::from);
        if let Err(error) = result.and_then(|()| output.file.write_all(b"\n")) {
            output.first_error.get_or_insert(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::read_history;

    #[test]
    fn writes_nothing_after_the_end() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let recorder = Recorder::create(file.path())?;
        recorder.finish_history()?;
        recorder.write_request(Operation::Trap, None);
        drop(recorder);
        assert_eq!(Vec::from_iter(read_history(file.path())?.into_iter().map(|line| line.entry)), [Entry::End]);
        Ok(())
    }
}
