//! A session's commands, from their submission until their admission or their awaited reply.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::session::{Command, MIN_REPORTED_AGE};

use super::SessionOptions;
use super::send_window::SendWindow;

/// Limits the rate of resends, however often a caller asks for the position or repeats a command.
const RESEND_TIME_PER_BYTE: Duration = Duration::from_nanos(16);
/// A repeat of a larger pending command leaves its resend to the timers.
const MAX_IMMEDIATE_RESEND_BYTES: usize = 16 << 10;

pub(super) struct PendingCommand<T> {
    command: Command,
    submitted_at: Timestamp,
    /// `None` sends the reply to the inbox.
    pub tag: Option<T>,
    /// Whether the tag has gone with an early reply. The command stays until the event of that reply arrives.
    is_answered: bool,
}

impl<T> PendingCommand<T> {
    /// Returns the command as it is sent at `now`.
    fn copy_command(&self, now: Timestamp) -> Command {
        let mut command = self.command.clone();
        if now >= self.submitted_at + MIN_REPORTED_AGE {
            command.add_age(now - self.submitted_at);
        }
        command
    }

    /// Returns whether the command stays pending after its admission, until the event of its reply arrives.
    fn expects_event(&self) -> bool {
        self.tag.is_some() || self.is_answered
    }
}

/// Each method with a `send` parameter calls it with the number of each command that must go to the shard.
pub(super) struct CommandQueue<T> {
    pending: BTreeMap<u64, PendingCommand<T>>,
    /// The highest number that is pending or admitted.
    pub last_sequence: u64,
    /// The last command that this client has numbered itself.
    pub last_assigned_sequence: u64,
    /// The number that the claim has reserved, until the epoch has a command.
    reserved_sequence: Option<u64>,
    /// Pending commands after this one wait for a predecessor, or for the window.
    sent_sequence: u64,
    pub window: SendWindow,
    is_window_full: bool,
    resend_delay: Duration,
    /// One loss is reported once for each later command, so resends are suppressed until this time.
    pub next_resend_time: Timestamp,
    /// When the last resend has had its [`RESEND_TIME_PER_BYTE`]. A recovery does not reset it.
    resend_end_time: Timestamp,
}

impl<T> CommandQueue<T> {
    pub fn new(options: &SessionOptions) -> Self {
        Self {
            pending: BTreeMap::new(),
            last_sequence: 0,
            last_assigned_sequence: 0,
            reserved_sequence: None,
            sent_sequence: 0,
            window: SendWindow::default(),
            is_window_full: false,
            resend_delay: options.retry_interval,
            next_resend_time: Timestamp::ZERO,
            resend_end_time: Timestamp::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.pending.contains_key(&sequence)
    }

    pub fn has_early_replies(&self) -> bool {
        self.pending.values().any(|pending| pending.is_answered)
    }

    /// Returns whether commands wait for the admission of earlier ones.
    pub fn is_window_full(&self) -> bool {
        self.is_window_full
    }

    /// Returns the last command that the shard should have admitted when it answers a probe that is sent now.
    pub fn get_last_due_sequence(&self) -> u64 {
        if self.is_window_full { self.sent_sequence } else { self.last_sequence }
    }

    pub fn measure_bytes(&self) -> usize {
        self.pending.values().map(|pending| size_of_val(pending) + pending.command.get_heap_bytes()).sum()
    }

    /// Makes `sequence` the next assigned number, unless that would skip a pending command.
    pub fn reserve_sequence(&mut self, sequence: u64) {
        self.reserved_sequence = self.pending.is_empty().then_some(sequence);
    }

    pub fn assign_sequence(&mut self) -> u64 {
        self.last_assigned_sequence = self.reserved_sequence.unwrap_or(self.last_sequence + 1);
        self.last_assigned_sequence
    }

    /// `sequence` must be beyond the admitted commands. A repeat keeps the first command.
    pub fn insert_command(
        &mut self,
        sequence: u64,
        command: Command,
        tag: Option<T>,
        now: Timestamp,
        mut send: impl FnMut(u64, Command),
    ) {
        (self.last_sequence, self.reserved_sequence) = (self.last_sequence.max(sequence), None);
        // The shard discards a command that follows a gap, and a resend takes `retry_interval`. So a command that has
        // overtaken its predecessor waits for it, unless it is alone: then another client probably sent the predecessor.
        let is_fence = command == Command::Fence;
        let is_due = sequence <= self.sent_sequence + 1 || self.pending.is_empty() || is_fence;
        // A fence skips the commands that fill the window.
        let is_waiting = sequence > self.sent_sequence && !is_fence && (self.is_window_full || !self.window.has_room());
        match self.pending.entry(sequence) {
            Entry::Occupied(entry)
                if !is_waiting && entry.get().command.get_heap_bytes() <= MAX_IMMEDIATE_RESEND_BYTES =>
            {
                send(sequence, entry.get().copy_command(now));
            }
            Entry::Occupied(_) => {}
            Entry::Vacant(entry) => {
                let pending = entry.insert(PendingCommand { command, submitted_at: now, tag, is_answered: false });
                if is_waiting || !is_due {
                    self.is_window_full |= is_due;
                    return;
                }
                self.window.record_send(sequence, &pending.command);
                send(sequence, pending.copy_command(now));
                self.sent_sequence = sequence;
                self.send_successors(now, send);
            }
        }
    }

    /// Sends the commands that follow the sent ones, as far as the window has room.
    #[inline]
    pub fn send_successors(&mut self, now: Timestamp, send: impl FnMut(u64, Command)) {
        self.is_window_full = false;
        if self.sent_sequence < self.last_sequence {
            self.fill_window(false, now, send);
        }
    }

    /// Returns the size of the commands that it has sent. It stops at a missing number unless it `crosses_gaps`.
    fn fill_window(&mut self, crosses_gaps: bool, now: Timestamp, mut send: impl FnMut(u64, Command)) -> usize {
        let mut size_bytes = 0;
        for (&sequence, pending) in self.pending.range(self.sent_sequence.saturating_add(1)..) {
            if !crosses_gaps && sequence > self.sent_sequence + 1 {
                break;
            }
            if !self.window.has_room() {
                self.is_window_full = true;
                break;
            }
            self.window.record_send(sequence, &pending.command);
            send(sequence, pending.copy_command(now));
            (self.sent_sequence, size_bytes) = (sequence, size_bytes + pending.command.get_heap_bytes());
        }
        size_bytes
    }

    /// Sends the first commands after `admitted_sequence` again. The caller waits for [`Self::next_resend_time`].
    pub fn resend_commands(
        &mut self,
        admitted_sequence: u64,
        now: Timestamp,
        options: &SessionOptions,
        send: impl FnMut(u64, Command),
    ) {
        self.window.handle_loss();
        (self.sent_sequence, self.is_window_full) = (admitted_sequence, false);
        let size_bytes = self.fill_window(true, now, send);
        self.resend_end_time = now + RESEND_TIME_PER_BYTE.saturating_mul(size_bytes.try_into().unwrap_or(u32::MAX));
        self.next_resend_time = self.resend_end_time.max(now + self.resend_delay);
        self.resend_delay = (self.resend_delay * 2).min(options.max_resume_delay);
    }

    pub fn reset_backoff(&mut self, options: &SessionOptions) {
        (self.next_resend_time, self.resend_delay) = (self.resend_end_time, options.retry_interval);
    }

    /// Forgets those of the newly admitted `sequences` that no caller awaits. Returns whether one of them has a reply.
    pub fn record_admission(&mut self, sequences: RangeInclusive<u64>, options: &SessionOptions) -> bool {
        self.last_sequence = self.last_sequence.max(*sequences.end());
        self.resend_delay = options.retry_interval;
        self.window.record_admission(*sequences.end());
        if self.is_window_full {
            self.sent_sequence = self.sent_sequence.max(*sequences.end());
        }
        let commands = self.pending.extract_if(sequences, |_, pending| !pending.expects_event());
        commands.filter(|(_, pending)| !matches!(pending.command, Command::Drop { .. } | Command::Fence)).count() > 0
    }

    /// Removes the command that a reply's event answers, and returns it unless that event belongs in the inbox.
    pub fn take_answered_command(&mut self, sequence: u64) -> Option<PendingCommand<T>> {
        self.pending.remove(&sequence).filter(PendingCommand::expects_event)
    }

    pub fn take_tag_for_early_reply(&mut self, sequence: u64) -> Option<T> {
        let pending = self.pending.get_mut(&sequence)?;
        pending.tag.take().inspect(|_| pending.is_answered = true)
    }

    /// Directs the replies of the tags that `is_unused` selects to the inbox. Returns whether there are any.
    pub fn release_tags(&mut self, admitted_sequence: u64, is_unused: impl Fn(&T) -> bool) -> bool {
        let count = self.pending.values_mut().filter_map(|pending| pending.tag.take_if(|tag| is_unused(tag))).count();
        self.pending.retain(|&sequence, pending| sequence > admitted_sequence || pending.expects_event());
        count > 0
    }

    /// Removes all commands, and returns their tags.
    pub fn take_tags(&mut self) -> impl Iterator<Item = T> + use<T> {
        (self.window, self.is_window_full) = Default::default();
        std::mem::take(&mut self.pending).into_values().filter_map(|pending| pending.tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resend_adds_the_wait_to_the_age_of_a_call() {
        let (options, mut ages) = (SessionOptions::default(), Vec::new());
        let (mut queue, (method, payload, handles)) = (CommandQueue::<()>::new(&options), Default::default());
        let mut command = Command::Call { target_slot: 0, method, payload, handles, is_urgent: false };
        command.add_age(Duration::from_secs(5));
        let mut record_age = |_, mut command: Command| ages.push(command.take_age().as_secs());
        queue.insert_command(1, command, None, Timestamp(1_000_000), &mut record_age);
        for time_us in [11_000_000, 81_000_000] {
            queue.resend_commands(0, Timestamp(time_us), &options, &mut record_age);
        }
        assert_eq!(ages, [5, 15, 85]);
    }
}
