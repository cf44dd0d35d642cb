//! The receiving half of a channel: duplicate detection and acknowledgments.

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::Message;

use super::credit::Demand;
use super::packet::{InputState, PacketHeader, Segment};

/// What a receiver tells the sender. It is collected in the open batch and sent after that batch has committed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Feedback {
    pub accepted_sequence: u64,
    gap_round: Option<u8>,
    grants_credit: bool,
}

#[derive(Default)]
pub struct Receiver {
    speculative: Feedback,
    committed: Feedback,
    pub demand: Demand,
    /// Whether `accepted_sequence` has changed in the open batch.
    pub has_accepted: bool,
    owes_acknowledgment: bool,
}

impl Receiver {
    pub fn restore_sequence(&mut self, sequence: u64) {
        self.speculative.accepted_sequence = self.speculative.accepted_sequence.max(sequence);
        self.committed = self.speculative;
    }

    pub fn accepted_sequence(&self) -> u64 {
        self.speculative.accepted_sequence
    }

    pub fn owes_acknowledgment(&self) -> bool {
        self.owes_acknowledgment
    }

    /// Returns whether the sender is waiting for the next header.
    pub fn owes_credit(&self) -> bool {
        self.committed.grants_credit
    }

    /// Appends the segment's new messages to `messages`. `reader` is positioned after the header of `packet`.
    /// After an error nothing is accepted.
    pub fn handle_segment(
        &mut self,
        segment: Segment,
        packet: &Bytes,
        mut reader: Reader<'_>,
        messages: &mut Vec<Message>,
    ) -> Result<(), DecodeError> {
        let feedback = &mut self.speculative;
        let has_gap = segment.previous_sequence > feedback.accepted_sequence;
        if has_gap {
            feedback.gap_round = Some(segment.round);
        } else {
            let mut sequence = segment.previous_sequence;
            while !reader.is_empty() {
                let encoded = reader.read_bytes()?;
                sequence += 1;
                if sequence > feedback.accepted_sequence || is_injected(Defect::DedupDisabled) {
                    messages.push(Message::decode_slice(packet, encoded)?);
                }
            }
            self.has_accepted |= sequence > feedback.accepted_sequence;
            feedback.accepted_sequence = feedback.accepted_sequence.max(sequence);
        }
        feedback.grants_credit |= has_gap || segment.requested_bytes.is_some();
        Ok(())
    }

    /// Returns the feedback of the batch that is being sealed.
    pub fn take_feedback(&mut self) -> Feedback {
        take_requests(&mut self.speculative)
    }

    pub fn handle_commit(&mut self, feedback: Feedback) {
        self.owes_acknowledgment |= feedback.accepted_sequence > self.committed.accepted_sequence;
        self.committed = Feedback {
            accepted_sequence: feedback.accepted_sequence,
            gap_round: feedback.gap_round.or(self.committed.gap_round),
            grants_credit: feedback.grants_credit || self.committed.grants_credit,
        };
    }

    /// Returns the header of the next packet to the sender.
    pub fn take_header(
        &mut self,
        segment: Option<Segment>,
        credit_bytes: u32,
        input_state: InputState,
    ) -> PacketHeader {
        self.owes_acknowledgment = false;
        let Feedback { accepted_sequence, gap_round, grants_credit } = take_requests(&mut self.committed);
        let credit_bytes = grants_credit.then_some(credit_bytes);
        PacketHeader { acknowledged_sequence: accepted_sequence, credit_bytes, gap_round, input_state, segment }
    }
}

/// Returns `feedback`, and clears all of it but the sequence number.
fn take_requests(feedback: &mut Feedback) -> Feedback {
    std::mem::replace(feedback, Feedback { accepted_sequence: feedback.accepted_sequence, ..Feedback::default() })
}
