//! The queue through which other threads reach a worker thread.

use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use kenvat_node::{KernelCompletion, MonitorEvent, Worker};
use kenvat_protocol::WorkerId;
use kenvat_storage::DiskCompletion;
use mio::{Poll, Token, Waker};
use parking_lot::{Condvar, Mutex, MutexGuard};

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
    KernelCompletion(KernelCompletion),
    /// Wakes the worker for the outcome of a kernel's job.
    JobCompletion,
    /// Runs on the worker's thread, for another service of the process.
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
    Monitor(MonitorEvent),
    BeginShutdown,
}

impl From<NetworkInput> for Input {
    fn from(input: NetworkInput) -> Self {
        Self::Network(input)
    }
}

/// What ends a worker's wait. A wake-up costs as much as several turns, so input that can only wait causes none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wakeup {
    Always,
    /// Anything but clients' sockets.
    ForPeers,
    /// Nor frames from the workers of this process, which hold no replica of the same shard.
    ForCommits,
}

impl Wakeup {
    fn is_caused_by(self, input: &Input) -> bool {
        self != Self::ForCommits || !matches!(input, Input::LocalFrame { .. })
    }
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    local_frame_bytes: usize,
    running_kernel_job_count: usize,
    /// Whether `inputs` has the completion of a kernel job after which none was running, or that has left work.
    has_urgent_completion: bool,
    /// `None` while the worker is not blocked.
    wakeup: Option<Wakeup>,
}

/// A sender makes a system call only if the worker is blocked in `epoll`, which a loaded worker rarely is.
pub(crate) struct Mailbox {
    queue: Mutex<Queue>,
    waker: Waker,
    kernels_done: Condvar,
}

impl Mailbox {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        Ok(Self {
            queue: Mutex::default(),
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            kernels_done: Condvar::new(),
        })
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

    /// Precedes the start of each kernel job on another thread.
    pub fn expect_kernel_completion(&self) {
        self.queue.lock().running_kernel_job_count += 1;
    }

    pub fn send_kernel_completion(&self, completion: KernelCompletion) {
        let mut queue = self.queue.lock();
        queue.running_kernel_job_count -= 1;
        let is_urgent = queue.running_kernel_job_count == 0 || completion.has_leftover_work();
        queue.has_urgent_completion |= is_urgent;
        self.push_input(queue, Input::KernelCompletion(completion));
        if is_urgent {
            self.kernels_done.notify_one();
        }
    }

    /// Sleeps for `timeout`, whatever arrives, unless the last kernel job ends or one leaves work.
    pub fn wait_for_kernels(&self, timeout: Duration) {
        self.kernels_done.wait_while_for(&mut self.queue.lock(), |queue| !queue.has_urgent_completion, timeout);
    }

    /// Returns whether the worker may block. If so, the next input that `wakeup` includes wakes it.
    pub fn prepare_to_block(&self, wakeup: Wakeup) -> bool {
        let mut queue = self.queue.lock();
        queue.wakeup = (!queue.inputs.iter().any(|input| wakeup.is_caused_by(input))).then_some(wakeup);
        queue.wakeup.is_some()
    }

    /// Moves all inputs into `inputs`, which must be empty.
    pub fn take_inputs(&self, inputs: &mut Vec<Input>) {
        let mut queue = self.queue.lock();
        queue.wakeup = None;
        (queue.local_frame_bytes, queue.has_urgent_completion) = (0, false);
        mem::swap(&mut queue.inputs, inputs);
    }

    fn push_input(&self, mut queue: MutexGuard<Queue>, input: Input) {
        let wakeup = queue.wakeup.take_if(|wakeup| wakeup.is_caused_by(&input));
        queue.inputs.push(input);
        drop(queue);
        if wakeup.is_some() {
            self.waker.wake().expect("writing to an open eventfd succeeds");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mio::Events;

    use super::*;

    #[test]
    fn local_frame_wakes_a_worker_unless_it_waits_for_a_commit() {
        for (wakeup, is_expected) in [(Wakeup::Always, true), (Wakeup::ForPeers, true), (Wakeup::ForCommits, false)] {
            let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
            let mailbox = Mailbox::new(&poll).unwrap();
            let mut poll_wakeup = || poll.poll(&mut events, Some(Duration::ZERO)).map(|()| !events.is_empty()).unwrap();
            assert!(mailbox.prepare_to_block(wakeup));
            mailbox.send_local_frame(WorkerId(1), Bytes::new());
            assert_eq!((poll_wakeup(), !mailbox.prepare_to_block(wakeup)), (is_expected, is_expected), "{wakeup:?}");
            mailbox.send(Input::JobCompletion);
            assert_eq!(poll_wakeup(), !is_expected, "{wakeup:?}");
            let mut inputs = Vec::new();
            mailbox.take_inputs(&mut inputs);
            assert_eq!(inputs.len(), 2);
        }
    }
}
