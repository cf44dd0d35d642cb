//! Tests exactly-once, in-order delivery with streams of numbered messages and replies between checkers.
#![no_std]

extern crate alloc;

use alloc::vec;
use alloc::vec::Vec;

use kenvat::{ByteString, Encode, Encoded, IdMap, Reference, Result, Shared, ensure};

const MAX_PADDING_BYTES: usize = 1_000_000;

#[derive(Clone, Copy, Default, Encode)]
struct Counts {
    sent_count: u64,
    received_count: u64,
    /// Messages whose number was not the count of those received before. One loss, duplicate or swap causes some.
    violation_count: u64,
}

#[kenvat::interface]
trait Receiver {
    fn receive_message(&mut self, stream: u64, number: u64, padding: Encoded<'_, ByteString>);
}

#[derive(Default)]
struct SequenceChecker {
    counts_by_stream: IdMap<Counts>,
    total_counts: Counts,
}

#[kenvat::object(Receiver)]
impl SequenceChecker {
    /// Sends the next `count` messages of a stream, and returns how many were sent before one was refused.
    pub fn send_messages(
        &mut self,
        receiver: ReceiverRef,
        stream: u64,
        count: u64,
        padding_bytes: Option<usize>,
    ) -> Result<u64> {
        let padding_bytes = padding_bytes.unwrap_or(0);
        ensure!(padding_bytes <= MAX_PADDING_BYTES, "padding_bytes {padding_bytes} exceeds {MAX_PADDING_BYTES}");
        let padding = ByteString(vec![0; padding_bytes]);
        let counts = self.counts_by_stream.get_or_insert_with(stream, Counts::default);
        let numbers = (0..count).map(|offset| counts.sent_count + offset);
        let sends = numbers.map_while(|number| receiver.receive_message(stream, number, &padding).send().ok());
        let sent_count = sends.count() as u64;
        counts.sent_count += sent_count;
        self.total_counts.sent_count += sent_count;
        Ok(sent_count)
    }

    /// Has `sender` answer `count` calls with numbered replies, and returns how many numbers of the stream it has used.
    pub async fn request_messages(
        this: Shared<Self>,
        sender: Reference,
        stream: u64,
        count: u64,
        padding_bytes: usize,
    ) -> Result<u64> {
        let arguments = (Reference::from_root(), stream, padding_bytes);
        let calls = (0..count).map_while(|_| sender.create_request("answer_request", &arguments).start().ok());
        let mut sent_count = 0;
        for call in Vec::from_iter(calls) {
            let (number, added_count, _): (u64, u64, ByteString) = call.await?;
            this.borrow_mut().check_number(stream, number);
            sent_count += added_count;
        }
        Ok(sent_count)
    }

    /// Sends a one-way message, and returns the stream's next number, the count of numbers used, and the padding.
    pub fn answer_request(
        &mut self,
        receiver: ReceiverRef,
        stream: u64,
        padding_bytes: usize,
    ) -> Result<(u64, u64, ByteString)> {
        let added_count = self.send_messages(receiver, stream, 1, None)? + 1;
        let counts = self.counts_by_stream.get_or_insert_with(stream, Counts::default);
        counts.sent_count += 1;
        self.total_counts.sent_count += 1;
        Ok((counts.sent_count - 1, added_count, ByteString(vec![0; padding_bytes])))
    }

    /// Returns the counts of one stream, or of all streams.
    pub fn get_counts(&self, stream: Option<u64>) -> Counts {
        stream.map_or(self.total_counts, |stream| self.counts_by_stream.get(stream).copied().unwrap_or_default())
    }
}

impl Receiver for SequenceChecker {
    fn receive_message(&mut self, stream: u64, number: u64, _padding: Encoded<'_, ByteString>) {
        self.check_number(stream, number);
    }
}

impl SequenceChecker {
    fn check_number(&mut self, stream: u64, number: u64) {
        let stream_counts = self.counts_by_stream.get_or_insert_with(stream, Counts::default);
        let is_violation = number != stream_counts.received_count;
        if is_violation {
            kenvat::log!(
                Error,
                "stream {stream}: received message {number}, expected {}",
                stream_counts.received_count
            );
        }
        for counts in [stream_counts, &mut self.total_counts] {
            counts.received_count += 1;
            counts.violation_count += u64::from(is_violation);
        }
    }
}

kenvat::export_contract!(SequenceChecker: Default);
