//! A bounded queue for input whose sender repeats what is lost.

use std::collections::VecDeque;

pub struct InputQueue<T> {
    inputs: VecDeque<(usize, T)>,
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

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Drops `input` if the queue is full. `heap_bytes` is the memory that it holds besides its own size.
    pub fn push_input(&mut self, heap_bytes: usize, input: T) {
        if self.size_bytes >= self.max_bytes {
            self.dropped_count += 1;
            return;
        }
        let size_bytes = size_of::<T>() + heap_bytes;
        self.size_bytes += size_bytes;
        self.inputs.push_back((size_bytes, input));
    }

    /// Returns the oldest input, after its size.
    pub fn poll_input(&mut self) -> Option<(usize, T)> {
        self.inputs.pop_front().inspect(|(size_bytes, _)| self.size_bytes -= size_bytes)
    }
}
