//! Commands that have arrived shortly before their predecessors, as parallel requests through several nodes do.
//!
//! Keeping one is the same as a delay in the network, and discarding it the same as a loss, which its client repairs.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::session::Command;
use kenvat_protocol::{Timestamp, VatId};

/// For all sessions of a shard.
const MAX_TOTAL_BYTES: usize = 1 << 20;
/// A command further beyond the admitted ones belongs to a backlog, which its client sends again in order.
const MAX_SEQUENCE_LEAD: u64 = 256;
const LIFETIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct EarlyCommands {
    /// By session, epoch of the request and sequence number, so that a command runs only behind one of the same sender.
    commands: BTreeMap<(VatId, Option<u64>, u64), Command>,
    total_bytes: usize,
    /// All commands are discarded together, at the first use after this time.
    expiry: Timestamp,
}

fn measure_command(command: &Command) -> usize {
    2 * size_of::<Command>() + command.get_heap_bytes()
}

impl EarlyCommands {
    /// Keeps `command` if it follows a short gap after `admitted_sequence`, and there is room.
    pub fn offer_command(
        &mut self,
        (session, epoch): (VatId, Option<u64>),
        admitted_sequence: u64,
        sequence: u64,
        command: &Command,
        now: Timestamp,
    ) {
        if !(2..=MAX_SEQUENCE_LEAD).contains(&sequence.saturating_sub(admitted_sequence)) || *command == Command::Fence
        {
            return;
        }
        if self.commands.is_empty() || self.expiry <= now {
            *self = Self { expiry: now + LIFETIME, ..Self::default() };
        }
        let total_bytes = self.total_bytes + measure_command(command);
        if total_bytes <= MAX_TOTAL_BYTES && !self.commands.contains_key(&(session, epoch, sequence)) {
            self.commands.insert((session, epoch, sequence), command.clone());
            self.total_bytes = total_bytes;
        }
    }

    pub fn take_command(
        &mut self,
        (session, epoch): (VatId, Option<u64>),
        sequence: u64,
        now: Timestamp,
    ) -> Option<Command> {
        let command = self.commands.remove(&(session, epoch, sequence))?;
        self.total_bytes -= measure_command(&command);
        (now < self.expiry).then_some(command)
    }
}
