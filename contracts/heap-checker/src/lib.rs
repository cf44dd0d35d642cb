//! An upgradable counter, sender and receiver of numbered messages, whose turns also write to a checksummed heap of any size.
//!
//! Verifying a segment takes more fuel than a turn may use on its worker. Each method changes state before it verifies,
//! so a first attempt that is not undone completely shows in a count, a message or a checksum.

use std::hint::black_box;
use std::time::Duration;

use kenvat::{
    ByteString, CallSet, Encode, Encoded, Reference, Result, Shared, StateReader, StateWriter, Status, Upgrade,
};

/// 512 KiB.
const SEGMENT_WORD_COUNT: usize = 1 << 16;
/// Keeps each turn of an upgrade within the default fuel limit.
const WORDS_PER_RECORD: usize = 1 << 12;
const WRITES_PER_TURN: usize = 8;
const ADDS_PER_LONG_TURN: u64 = 16;
const RETAINED_BYTES_PER_MESSAGE: usize = 256;

struct Segment {
    words: Vec<u64>,
    checksum: u64,
}

#[derive(Encode)]
struct Counts {
    sent_count: u64,
    received_count: u64,
    violation_count: u64,
}

#[derive(Default)]
struct HeapChecker {
    segments: Vec<Segment>,
    random_state: u64,
    count: u64,
    sent_count: u64,
    received_count: u64,
    /// Received messages whose number was not the next one.
    violation_count: u64,
    mismatch_count: u64,
    /// The stream, and the reference that the previous `send_messages` received. Using it tests the saved c-list.
    receiver: Option<(u64, Reference)>,
    /// How many further received messages grow the heap.
    growing_message_count: u64,
}

fn compute_checksum(words: &[u64]) -> u64 {
    words.iter().fold(0, |checksum, &word| checksum ^ black_box(word))
}

#[kenvat::object]
impl HeapChecker {
    /// Grows the heap by 512 KiB of nonzero words.
    pub fn add_segment(&mut self) {
        let seed = self.generate_random();
        let words = Vec::from_iter((0..SEGMENT_WORD_COUNT as u64).map(|index| seed.wrapping_add(index)));
        self.segments.push(Segment { checksum: compute_checksum(&words), words });
    }

    /// Makes each of the next `message_count` one-way messages allocate memory, so that a nearly full disk fails some turns.
    pub fn grow_with_messages(&mut self, message_count: u64) {
        self.growing_message_count = message_count;
    }

    /// Verifies one segment, and returns how many verifications have failed in all.
    pub fn verify_segment(&mut self, index: usize) -> u64 {
        let segment = &self.segments[index % self.segments.len()];
        self.mismatch_count += u64::from(compute_checksum(&segment.words) != segment.checksum);
        self.mismatch_count
    }

    /// Adds `amount` and returns the new count.
    pub fn add(&mut self, amount: u64, _padding: Option<Encoded<'_, ByteString>>) -> u64 {
        self.count += amount;
        if !self.segments.is_empty() {
            self.write_random_words();
            if self.count.is_multiple_of(ADDS_PER_LONG_TURN) {
                self.verify_and_write();
            }
        }
        self.count
    }

    pub async fn add_later(this: Shared<Self>, amount: u64, delay_ms: u64) -> Result<u64> {
        kenvat::sleep(Duration::from_millis(delay_ms)).await?;
        Ok(this.borrow_mut().add(amount, None))
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }

    /// Sends `count` messages of the vat's only stream to a sequence checker, half of them after a verification.
    /// Returns how many were not refused.
    pub fn send_messages(&mut self, receiver: Reference, stream: u64, count: u64, padding_bytes: usize) -> u64 {
        let first_number = self.sent_count;
        self.send_numbers(count / 2, padding_bytes);
        self.receiver = Some((stream, receiver));
        self.write_random_words();
        self.verify_and_write();
        self.send_numbers(count - count / 2, padding_bytes);
        self.sent_count - first_number
    }

    pub fn receive_message(&mut self, _stream: u64, number: u64, _padding: Encoded<'_, ByteString>) {
        self.check_number(number);
        if self.growing_message_count > 0 {
            self.growing_message_count -= 1;
            black_box(vec![1_u8; RETAINED_BYTES_PER_MESSAGE].leak());
        }
    }

    /// Adds 1, and sends the next number of the outgoing stream as its reply.
    pub fn take_number(&mut self, padding_bytes: usize) -> (u64, ByteString) {
        self.count += 1;
        self.sent_count += 1;
        (self.sent_count - 1, ByteString(vec![0; padding_bytes]))
    }

    /// Pipelines up to `count` calls of `take_number`, and returns how many numbers their replies brought.
    pub async fn request_numbers(
        this: Shared<Self>,
        sender: Reference,
        count: u64,
        padding_bytes: usize,
    ) -> Result<u64> {
        let (mut calls, mut received_count) = (CallSet::<(u64, ByteString)>::default(), 0);
        _ = (0..count)
            .try_for_each(|_| calls.start_call(sender.create_request("take_number", (padding_bytes,))).map(drop));
        while let Some((_, result)) = calls.receive_result().await {
            // A refused call must have taken no number, or the next reply is out of sequence.
            if result.as_ref().is_err_and(|error| error.status() == Status::Overloaded) {
                continue;
            }
            this.borrow_mut().check_number(result?.0);
            received_count += 1;
        }
        Ok(received_count)
    }

    /// Returns the counts of the vat's only outgoing stream and its only incoming one.
    pub fn get_counts(&self, _stream: u64) -> Counts {
        let Self { sent_count, received_count, violation_count, .. } = *self;
        Counts { sent_count, received_count, violation_count }
    }

    /// Adds, sends and writes in a long turn that fails.
    pub fn trap_after_writes(&mut self) {
        self.add(1, None);
        self.send_numbers(1, 0);
        self.verify_and_write();
        self.send_numbers(1, 0);
        panic!("trap_after_writes always traps");
    }

    fn check_number(&mut self, number: u64) {
        self.violation_count += u64::from(number != self.received_count);
        self.received_count += 1;
    }

    fn send_numbers(&mut self, count: u64, padding_bytes: usize) {
        let Some((stream, receiver)) = &self.receiver else { return };
        let padding = ByteString(vec![0; padding_bytes]);
        for _ in 0..count {
            let request = receiver.create_request::<_, ()>("receive_message", (*stream, self.sent_count, &padding));
            self.sent_count += u64::from(request.send().is_ok());
        }
    }

    fn verify_and_write(&mut self) {
        let index = (self.generate_random() >> 48) as usize;
        self.verify_segment(index);
        self.write_random_words();
    }

    /// XOR keeps a wrong word wrong, so no later write hides a lost one.
    fn write_random_words(&mut self) {
        for _ in 0..WRITES_PER_TURN {
            let (random, segment_count) = (self.generate_random(), self.segments.len());
            let segment = &mut self.segments[(random >> 52) as usize % segment_count];
            segment.words[(random >> 32) as usize % SEGMENT_WORD_COUNT] ^= random;
            segment.checksum ^= random;
        }
    }

    /// A linear congruential generator, whose high bits are the most random.
    fn generate_random(&mut self) -> u64 {
        self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.random_state
    }
}

/// The checksums are transferred instead of recomputed, so a verification finds a lost or repeated chunk.
impl Upgrade for HeapChecker {
    async fn export_state(&self, writer: &mut StateWriter) {
        writer.write_record(&(self.random_state, self.count, self.mismatch_count, &self.receiver)).await;
        writer.write_record(&(self.sent_count, self.received_count, self.violation_count)).await;
        writer.write_sequence(self.segments.iter().map(|segment| segment.checksum)).await;
        for segment in &self.segments {
            writer.write_sequence(segment.words.chunks(WORDS_PER_RECORD)).await;
        }
    }

    async fn import_state(reader: &mut StateReader) -> Result<Self> {
        let mut state = Self::default();
        (state.random_state, state.count, state.mismatch_count, state.receiver) = reader.read_record().await?;
        (state.sent_count, state.received_count, state.violation_count) = reader.read_record().await?;
        while let Some(checksum) = reader.read_element().await? {
            state.segments.push(Segment { words: Vec::new(), checksum });
        }
        for segment in &mut state.segments {
            segment.words.reserve_exact(SEGMENT_WORD_COUNT);
            while let Some(words) = reader.read_element::<Vec<u64>>().await? {
                segment.words.extend(words);
            }
        }
        Ok(state)
    }
}

kenvat::export_contract!(HeapChecker: Default + Upgrade);
