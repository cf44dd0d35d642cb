//! A bounded queue for input whose sender repeats what is lost.

use std::collections::VecDeque;

use kenvat_channels::{Pressure, compute_pressure};
use kenvat_protocol::Timestamp;

pub struct InputQueue<T> {
    /// Each input, after its arrival time and its size.
    inputs: VecDeque<(Timestamp, usize, T)>,
    size_bytes: usize,
    max_bytes: usize,
    dropped_count: u64,
}

impl<T> InputQueue<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self { inputs: VecDeque::new(), size_bytes: 0, max_bytes, dropped_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    pub fn get_pressure(&self, now: Timestamp) -> Pressure {
        let delay = self.inputs.front().map(|(arrival_time, ..)| now - *arrival_time).unwrap_or_default();
        compute_pressure(self.inputs.len() as u64, delay.as_micros() as u64)
    }

    pub fn dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Drops `input` if the queue is full. `heap_bytes` is the memory that it holds besides its own size.
    pub fn push_input(&mut self, heap_bytes: usize, input: T, now: Timestamp) {
        if self.size_bytes >= self.max_bytes {
            self.dropped_count += 1;
            return;
        }
        let size_bytes = size_of::<T>() + heap_bytes;
        self.size_bytes += size_bytes;
        self.inputs.push_back((now, size_bytes, input));
    }

    /// Returns the oldest input, after its size.
    pub fn poll_input(&mut self) -> Option<(usize, T)> {
        let (_, size_bytes, input) = self.inputs.pop_front()?;
        self.size_bytes -= size_bytes;
        Some((size_bytes, input))
    }
}
