//! Tests exactly-once, in-order delivery with streams of numbered one-way messages between checkers.
#![no_std]

extern crate alloc;

use alloc::vec;

use kenvat::{ByteString, Encode, Encoded, IdMap, Result, ensure};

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

    /// Returns the counts of one stream, or of all streams.
    pub fn get_counts(&self, stream: Option<u64>) -> Counts {
        stream.map_or(self.total_counts, |stream| self.counts_by_stream.get(stream).copied().unwrap_or_default())
    }
}

impl Receiver for SequenceChecker {
    fn receive_message(&mut self, stream: u64, number: u64, _padding: Encoded<'_, ByteString>) {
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
