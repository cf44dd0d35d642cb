//! The packets of a channel. One packet carries one direction's messages and the other direction's acknowledgment.

use kenvat_protocol::AccountId;
use kenvat_protocol::codec::{DecodeError, Reader, write_varint};

use crate::Pressure;

const FLAG_HAS_CREDIT: u8 = 1;
const FLAG_HAS_GAP: u8 = 1 << 1;
const FLAG_HAS_SEGMENT: u8 = 1 << 2;
const FLAG_REQUESTS_CREDIT: u8 = 1 << 3;
const FLAG_HAS_PRESSURE: u8 = 1 << 4;
const FLAG_IS_RECOVERING: u8 = 1 << 5;
/// From format version 5 on.
const FLAG_HAS_REQUEST_PRESSURE: u8 = 1 << 6;

/// How long clients' requests wait at a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestPressure {
    /// The account whose requests wait longest, or `None` if those of many accounts do.
    pub account: Option<AccountId>,
    pub pressure: Pressure,
}

/// What every packet says about the input that waits at its sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputState {
    pub pressure: Pressure,
    /// Whether that input is the backlog of an outage.
    pub is_recovering: bool,
    pub requests: RequestPressure,
}

/// The start of a packet. If it has a segment, messages follow, each after its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketHeader {
    /// The last sequence number that the packet's sender has received and committed.
    pub acknowledged_sequence: u64,
    pub credit_bytes: Option<u32>,
    /// The round of a segment that arrived after a gap. It asks for everything after `acknowledged_sequence`.
    pub gap_round: Option<u8>,
    pub input_state: InputState,
    pub segment: Option<Segment>,
}

/// Describes consecutive messages. A segment without messages is a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Counts the sender's retransmissions, so that many reports of one gap cause only one.
    pub round: u8,
    /// The sequence number before that of the first message.
    pub previous_sequence: u64,
    /// The sender has discarded the messages through this number, because they were acknowledged.
    pub discarded_sequence: u64,
    /// Asks for an acknowledgment with credit, as soon as the segment has committed. The value estimates the credit that
    /// all unacknowledged messages would take.
    pub requested_bytes: Option<u32>,
}

impl PacketHeader {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let flags_offset = output.len();
        output.push(0);
        write_varint(output, self.acknowledged_sequence);
        if let Some(credit_bytes) = self.credit_bytes {
            output[flags_offset] |= FLAG_HAS_CREDIT;
            write_varint(output, credit_bytes.into());
        }
        if let Some(gap_round) = self.gap_round {
            output[flags_offset] |= FLAG_HAS_GAP;
            output.push(gap_round);
        }
        if self.input_state.is_recovering {
            output[flags_offset] |= FLAG_IS_RECOVERING;
        }
        if self.input_state.pressure > 0 {
            output[flags_offset] |= FLAG_HAS_PRESSURE;
            write_varint(output, self.input_state.pressure.into());
        }
        if self.input_state.requests.pressure > 0 {
            output[flags_offset] |= FLAG_HAS_REQUEST_PRESSURE;
            self.input_state.requests.encode(output);
        }
        if let Some(segment) = self.segment {
            output[flags_offset] |= FLAG_HAS_SEGMENT;
            output.push(segment.round);
            write_varint(output, segment.previous_sequence);
            write_varint(output, segment.previous_sequence - segment.discarded_sequence);
            if let Some(requested_bytes) = segment.requested_bytes {
                output[flags_offset] |= FLAG_REQUESTS_CREDIT;
                write_varint(output, requested_bytes.into());
            }
        }
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let flags = reader.read_u8()?;
        if flags >= FLAG_HAS_REQUEST_PRESSURE << 1 {
            return Err(DecodeError::InvalidValue { field: "packet flags", value: flags.into() });
        }
        Ok(Self {
            acknowledged_sequence: reader.read_varint()?,
            credit_bytes: (flags & FLAG_HAS_CREDIT != 0).then(|| reader.read_varint_u32()).transpose()?,
            gap_round: (flags & FLAG_HAS_GAP != 0).then(|| reader.read_u8()).transpose()?,
            input_state: InputState {
                pressure: if flags & FLAG_HAS_PRESSURE != 0 { reader.read_varint_u32()? } else { 0 },
                is_recovering: flags & FLAG_IS_RECOVERING != 0,
                requests: if flags & FLAG_HAS_REQUEST_PRESSURE != 0 {
                    RequestPressure::decode(reader)?
                } else {
                    RequestPressure::default()
                },
            },
            segment: (flags & FLAG_HAS_SEGMENT != 0).then(|| Segment::decode(reader, flags)).transpose()?,
        })
    }
}

impl RequestPressure {
    /// The lowest bit of the first number says whether an account follows.
    fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, u64::from(self.pressure) << 1 | u64::from(self.account.is_some()));
        self.account.inspect(|account| write_varint(output, account.0));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let value = reader.read_varint_u32()?;
        let account = (value & 1 != 0).then(|| reader.read_varint().map(AccountId)).transpose()?;
        Ok(Self { account, pressure: value >> 1 })
    }
}

impl Segment {
    fn decode(reader: &mut Reader<'_>, flags: u8) -> Result<Self, DecodeError> {
        let (round, previous_sequence, distance) = (reader.read_u8()?, reader.read_varint()?, reader.read_varint()?);
        let discarded_sequence = previous_sequence
            .checked_sub(distance)
            .ok_or(DecodeError::InvalidValue { field: "unacknowledged message count", value: distance })?;
        let requested_bytes = (flags & FLAG_REQUESTS_CREDIT != 0).then(|| reader.read_varint_u32()).transpose()?;
        Ok(Self { round, previous_sequence, discarded_sequence, requested_bytes })
    }
}
