//! The queue through which other threads reach a worker thread.

use std::sync::mpsc;
use std::{io, mem};

use bytes::Bytes;
use kenvat_protocol::WorkerId;
use kenvat_protocol::status::WorkerStatus;
use kenvat_storage::DiskCompletion;
use mio::{Poll, Token, Waker};
use parking_lot::{Mutex, MutexGuard};

use crate::network::NetworkInput;

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);
/// Beyond this backlog, frames from workers of the same process are dropped, as on a full link.
const MAX_LOCAL_FRAME_BYTES: usize = 64 << 20;

pub(crate) enum Input {
    Network(NetworkInput),
    LocalFrame {
        from: WorkerId,
        frame: Bytes,
    },
    DiskCompletion(DiskCompletion),
    /// Wakes the worker for the outcome of a kernel's job.
    JobCompletion,
    GetStatus(mpsc::Sender<WorkerStatus>),
    BeginShutdown,
}

impl From<NetworkInput> for Input {
    fn from(input: NetworkInput) -> Self {
        Self::Network(input)
    }
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    local_frame_bytes: usize,
    is_receiver_blocked: bool,
}

/// A sender makes a system call only if the worker is blocked in `epoll`, which a loaded worker rarely is.
pub(crate) struct Mailbox {
    queue: Mutex<Queue>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        Ok(Self { queue: Mutex::default(), waker: Waker::new(poll.registry(), WAKER_TOKEN)? })
    }

    pub fn send(&self, input: impl Into<Input>) {
        self.push_input(self.queue.lock(), input.into());
    }

    /// Returns whether the frame was accepted.
    pub fn send_local_frame(&self, from: WorkerId, frame: Bytes) -> bool {
        let mut queue = self.queue.lock();
        let has_capacity = queue.local_frame_bytes < MAX_LOCAL_FRAME_BYTES;
        if has_capacity {
            queue.local_frame_bytes += frame.len();
            self.push_input(queue, Input::LocalFrame { from, frame });
        }
        has_capacity
    }

    /// Returns whether the worker may block. If so, the next input wakes it.
    pub fn prepare_to_block(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.is_receiver_blocked = queue.inputs.is_empty();
        queue.is_receiver_blocked
    }

    /// Moves all inputs into `inputs`, which must be empty.
    pub fn take_inputs(&self, inputs: &mut Vec<Input>) {
        let mut queue = self.queue.lock();
        queue.is_receiver_blocked = false;
        queue.local_frame_bytes = 0;
        mem::swap(&mut queue.inputs, inputs);
    }

    fn push_input(&self, mut queue: MutexGuard<Queue>, input: Input) {
        queue.inputs.push(input);
        let is_receiver_blocked = mem::take(&mut queue.is_receiver_blocked);
        drop(queue);
        if is_receiver_blocked {
            self.waker.wake().expect("writing to an open eventfd succeeds");
        }
    }
}
