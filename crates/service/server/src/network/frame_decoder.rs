//! Splits a byte stream into frames, each a little-endian `u32` length and that many bytes.

use std::collections::VecDeque;
use std::{io, mem};

use bytes::Bytes;
use kenvat_protocol::codec::{MAX_FRAME_BYTES, MAX_PEER_FRAME_BYTES};

/// The limit for a connection's first frame, which holds a hello.
const MAX_HELLO_BYTES: usize = 1 << 10;
/// A declared length allocates at most this much before the bytes arrive.
const MAX_PREALLOCATED_BYTES: usize = 256 << 10;

/// Each frame gets an allocation of its own, so a retained slice of it keeps no other frame in memory.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    header: [u8; 4],
    header_length: usize,
    body: Vec<u8>,
    has_decoded_hello: bool,
    /// Whether the frames come from an authenticated worker.
    pub is_peer: bool,
    frames: VecDeque<Bytes>,
}

impl FrameDecoder {
    pub fn push_bytes(&mut self, mut input: &[u8]) -> io::Result<()> {
        while !input.is_empty() {
            let header_part = take_prefix(&mut input, self.header.len() - self.header_length);
            self.header[self.header_length..][..header_part.len()].copy_from_slice(header_part);
            self.header_length += header_part.len();
            if self.header_length < self.header.len() {
                break;
            }
            let frame_length = self.check_frame_length()?;
            if self.body.is_empty() {
                self.body.reserve_exact(frame_length.min(MAX_PREALLOCATED_BYTES));
            }
            self.body.extend_from_slice(take_prefix(&mut input, frame_length - self.body.len()));
            if self.body.len() == frame_length {
                self.frames.push_back(mem::take(&mut self.body).into());
                self.header_length = 0;
                self.has_decoded_hello = true;
            }
        }
        Ok(())
    }

    pub fn pop_frame(&mut self) -> Option<Bytes> {
        self.frames.pop_front()
    }

    /// Returns how much of the incomplete frame has arrived.
    pub fn partial_frame_bytes(&self) -> usize {
        self.body.len()
    }

    /// Returns the memory that the incomplete frame occupies.
    pub fn buffered_bytes(&self) -> usize {
        self.body.capacity()
    }

    fn check_frame_length(&self) -> io::Result<usize> {
        let frame_length = u32::from_le_bytes(self.header) as usize;
        let limit = match (self.has_decoded_hello, self.is_peer) {
            (false, _) => MAX_HELLO_BYTES,
            (true, false) => MAX_FRAME_BYTES,
            (true, true) => MAX_PEER_FRAME_BYTES,
        };
        if frame_length > limit {
            return Err(io::Error::other(format!("frame length {frame_length} exceeds the limit of {limit} bytes")));
        }
        Ok(frame_length)
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_length: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_length.min(input.len()));
    *input = rest;
    prefix
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_the_same_frames_for_every_chunk_size() {
        let expected_frames: [&[u8]; 4] = [b"hello", b"", &[7; 2000], b""];
        let encode_frame = |frame: &&[u8]| [&(frame.len() as u32).to_le_bytes(), *frame].concat();
        let input: Vec<u8> = expected_frames.iter().flat_map(encode_frame).collect();
        for chunk_size in 1..=input.len() {
            let mut decoder = FrameDecoder::default();
            input.chunks(chunk_size).for_each(|chunk| decoder.push_bytes(chunk).unwrap());
            assert_eq!(decoder.frames, expected_frames, "chunk size {chunk_size}");
        }
    }

    #[test]
    fn refuses_oversized_frames_before_their_bytes_arrive() {
        let error = FrameDecoder::default().push_bytes(&1025u32.to_le_bytes()).unwrap_err();
        assert_eq!(error.to_string(), "frame length 1025 exceeds the limit of 1024 bytes");

        let push_after_hello = |frame_length: usize| {
            let mut decoder = FrameDecoder::default();
            decoder.push_bytes(&[[0; 4], (frame_length as u32).to_le_bytes()].concat()).map(|()| decoder)
        };
        assert!(push_after_hello(MAX_FRAME_BYTES + 1).is_err());
        assert_eq!(push_after_hello(MAX_FRAME_BYTES).unwrap().buffered_bytes(), MAX_PREALLOCATED_BYTES);
    }
}
