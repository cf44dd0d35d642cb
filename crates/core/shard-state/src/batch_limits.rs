//! Why every batch can be replicated.
//!
//! A shard adds to its open batch in steps: one delivery, one turn, or one step of maintenance. It starts a step only while
//! the batch is below a limit, and no step adds more than a fixed size. Work that does not fit is saved, and continues in the
//! next batch. The sum of those sizes is checked here against what a link carries. See `journal/batch-bounds.md`.

use kenvat_protocol::session::MAX_BUILT_IN_PAYLOAD_BYTES;
use kenvat_protocol::state::MAX_BATCH_BYTES;

/// The most that `KernelOptions::max_batch_bytes` can be.
pub const MAX_INPUT_BYTES: usize = 2 << 20;
/// The most that `KernelOptions::max_uncommitted_bytes` can be.
pub const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// No delivery or turn starts once messages and records other than the vats' have this multiple of `max_batch_bytes`.
pub const DELIVERY_LIMIT_FACTOR: usize = 2;
/// No slice of turns starts once the vats' changes have this multiple of `max_batch_bytes`.
pub const TURN_LIMIT_FACTOR: usize = 4;
/// A slice starts no further turn once it has added this much to the batch, and a native service no further step once the
/// unwritten changes and its messages have this size.
pub const SLICE_OUTPUT_BYTES: usize = 4 << 20;

/// The heap blocks that one turn can write.
pub const MAX_TURN_WRITTEN_BYTES: u64 = 32 << 20;
/// The messages, timers, references and log entries of one turn, or of all turns of one upgrade.
pub const MAX_TURN_EFFECT_BYTES: u64 = 24 << 20;
/// The most that an input adds besides the above: a heap header, the vat's records and an error reply.
pub const INPUT_OVERHEAD_BYTES: u64 = 1 << 10;
/// The encoding of a message and its key, without the payload and the references.
pub const MESSAGE_OVERHEAD_BYTES: u64 = 192;

/// A packet or a request that is saved undelivered, and what one delivery makes of it.
const MAX_DELIVERY_BYTES: usize = 3 * MAX_BUILT_IN_PAYLOAD_BYTES;
/// The bounded steps that follow the turns of a slice, together. One of them can release a waiting upload.
const MAX_MAINTENANCE_BYTES: usize = (8 << 20) + MAX_BUILT_IN_PAYLOAD_BYTES;
/// The background work of the ledger service and of the escrow, each with one step beyond [`SLICE_OUTPUT_BYTES`].
const MAX_SERVICE_SLICE_BYTES: usize = 2 * (SLICE_OUTPUT_BYTES + (6 << 20));
/// A patch has at most one header of 4 bytes per block of 64, and a key per page.
const MAX_TURN_BYTES: usize = (MAX_TURN_WRITTEN_BYTES * 9 / 8 + MAX_TURN_EFFECT_BYTES) as usize;
/// Unacknowledged messages that leave the channels' log: those of this batch and of the uncommitted ones.
const MAX_SPILLED_BYTES: usize = MAX_UNCOMMITTED_BYTES + 2 * (MAX_TURN_EFFECT_BYTES as usize + MAX_MAINTENANCE_BYTES);

const _: () = assert!(
    (DELIVERY_LIMIT_FACTOR + TURN_LIMIT_FACTOR) * MAX_INPUT_BYTES
        + SLICE_OUTPUT_BYTES
        + MAX_DELIVERY_BYTES
        + MAX_TURN_BYTES
        + MAX_SERVICE_SLICE_BYTES
        + MAX_MAINTENANCE_BYTES
        + MAX_SPILLED_BYTES
        <= MAX_BATCH_BYTES
);
