//! Limits the commands that a session has sent and that its shard has not admitted.
//!
//! A shard drops the requests of an account beyond 16 MiB. Each window follows what the shard has recently admitted, so the
//! windows of all sessions together follow the shard's rate, and the rest waits in the clients. See `journal/overload.md`.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::session::Command;

/// The window of a session that has been idle or has lost commands.
const MIN_WINDOW_BYTES: usize = 128 << 10;
/// What a command takes of the shard's queue besides its content.
const COMMAND_OVERHEAD_BYTES: usize = 160;
/// The window adds what was admitted in this period and the previous one. That lets the backlog of an overload reach the
/// length at which the shard advises against new calls.
const PERIOD: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct SendWindow {
    /// The sequence number and the size of each command in flight, in ascending order.
    commands: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    /// Indexed by age in periods.
    admitted_bytes: [usize; 2],
    period_end: Timestamp,
    /// Until then, the shard is overloaded, and the window keeps its size.
    pub freeze_end: Timestamp,
    is_frozen: bool,
    /// The last command that was sent before a probe of [`Self::take_probe`].
    probed_sequence: u64,
}

impl SendWindow {
    /// Must precede the other methods whenever `now` has changed.
    #[inline]
    pub fn advance_time(&mut self, now: Timestamp) {
        self.is_frozen = now < self.freeze_end;
        if self.period_end <= now {
            if !self.is_frozen {
                self.admitted_bytes = [0, if now < self.period_end + PERIOD { self.admitted_bytes[0] } else { 0 }];
            }
            self.period_end = now + PERIOD;
        }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.get_size_bytes()
    }

    #[inline]
    fn get_size_bytes(&self) -> usize {
        MIN_WINDOW_BYTES + self.admitted_bytes[0] + self.admitted_bytes[1]
    }

    /// Returns whether to ask the shard for its position, because half of the window is used by more than one command.
    #[inline]
    pub fn take_probe(&mut self) -> bool {
        2 * self.in_flight_bytes >= self.get_size_bytes()
            && self.commands.len() > 1
            && self
                .commands
                .back()
                .is_some_and(|&(sequence, _)| sequence > std::mem::replace(&mut self.probed_sequence, sequence))
    }

    /// The commands after `sequence` count as unsent again.
    #[inline]
    pub fn record_send(&mut self, sequence: u64, command: &Command) {
        while let Some((_, size_bytes)) = self.commands.pop_back_if(|&mut (last_sequence, _)| last_sequence >= sequence)
        {
            self.in_flight_bytes -= size_bytes;
        }
        let size_bytes = COMMAND_OVERHEAD_BYTES + command.get_heap_bytes();
        self.commands.push_back((sequence, size_bytes));
        self.in_flight_bytes += size_bytes;
    }

    #[inline]
    pub fn record_admission(&mut self, sequence: u64) {
        while let Some((_, size_bytes)) =
            self.commands.pop_front_if(|&mut (first_sequence, _)| first_sequence <= sequence)
        {
            self.in_flight_bytes -= size_bytes;
            self.admitted_bytes[0] += if self.is_frozen { 0 } else { size_bytes };
        }
    }

    /// Starts with the least window, or a shard that pauses a session would have to discard its whole backlog again and again.
    pub fn handle_loss(&mut self) {
        *self = Self {
            freeze_end: self.freeze_end,
            is_frozen: self.is_frozen,
            probed_sequence: self.probed_sequence,
            ..Self::default()
        };
    }
}
