//! The interface between a contract and the kernel. All integers are little-endian.
//!
//! A contract exports `memory` and `kenvat_turn(input_length: i32)`, and may import one function,
//! `kenvat_v1.syscall(operation: i32, arguments: i32) -> i64`. `arguments` points to the `u64` words that the
//! [`Syscall`] lists. A negative result is a negated [`Status`].
#![no_std]

/// The import module. Its suffix is the ABI version.
pub const IMPORT_MODULE: &str = "kenvat_v1";
pub const SYSCALL_IMPORT: &str = "syscall";
pub const TURN_EXPORT: &str = "kenvat_turn";
/// A module with this custom section says that it cannot export its state, so no upgradable vat can start with it.
pub const NO_UPGRADE_SECTION: &str = "kenvat.no_upgrade";
/// With the content [`ID_EPOCH_MARKER`], this custom section says that the module skips its object ids when
/// [`InputHeader::id_epoch`] changes.
pub const ID_EPOCH_SECTION: &str = "kenvat.id_epoch";
pub const ID_EPOCH_MARKER: &[u8] = &[1];
/// The first section of a script module: the SHA-256 hash of the engine that runs it.
pub const ENGINE_SECTION: &str = "kenvat.engine";
/// The JavaScript of a script module.
pub const SCRIPT_SECTION: &str = "kenvat.script";
/// The types against which the engine checks what a script receives.
pub const SCHEMA_SECTION: &str = "kenvat.schema";
pub const MEMORY_EXPORT: &str = "memory";

/// Memory below this address holds the stack. It is not checkpointed, and is unspecified when a turn starts.
pub const SCRATCH_BYTES: u32 = 65_536;
/// The CBOR tag whose content is an index into the reference table beside a payload.
pub const REFERENCE_TAG: u64 = 39;
/// The object that the creator of a vat receives.
pub const ROOT_OBJECT: u64 = 0;
/// The object through which system contracts call each other. They give out no reference to it, so no third party can
/// direct a message there. If the turn of a pre-admitted call to it fails, the call is kept and retried.
pub const PEER_OBJECT: u64 = 4;
/// The kernel answers this method for every object of a Wasm vat, whatever methods the reference permits. The result is
/// the map `{"role": text, "code_hash": hexadecimal text, "is_upgradable": bool}`.
pub const ATTEST_METHOD: &str = "$attest";

/// The largest payload that a contract or client can send, and the largest state chunk of an upgrade.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The most references that a contract or client can send in one message.
pub const MAX_MESSAGE_REFERENCES: usize = 1024;
/// System contracts may exceed the two limits above by this factor, so that they can wrap whatever they receive.
pub const SYSTEM_LIMIT_FACTOR: usize = 2;
pub const MAX_METHOD_BYTES: usize = 64;
/// The most methods that a restriction can list.
pub const MAX_RESTRICTION_METHODS: usize = 32;
/// Longer texts of [`Syscall::Log`] and [`Syscall::Abort`] are truncated.
pub const MAX_LOG_BYTES: usize = 1024;

macro_rules! define_codes {
    ($(#[$meta:meta])* $name:ident { $($(#[$variant_meta:meta])* $variant:ident = $code:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u32)]
        pub enum $name { $($(#[$variant_meta])* $variant = $code,)* }

        impl $name {
            pub const fn from_code(code: u32) -> Option<Self> {
                match code { $($code => Some(Self::$variant),)* _ => None }
            }
        }
    };
}

mod overload;
pub use overload::OverloadCause;

define_codes! {
    /// What a vat is. The kernel stores it in the low four bits of the vat's id, so attestation needs no message.
    Role {
        /// A shard's built-in objects.
        Kernel = 1,
        /// An account's built-in objects.
        Account = 2,
        Session = 3,
        /// Third-party code.
        Contract = 4,
        Ledger = 5,
        Escrow = 6,
    }
}

impl Role {
    pub const fn from_vat_id(vat_id: u64) -> Option<Self> {
        Self::from_code((vat_id & 0xf) as u32)
    }

    pub const fn is_system_contract(self) -> bool {
        matches!(self, Self::Ledger | Self::Escrow)
    }
}

/// Returns the id of the escrow vat on the shard of `vat_id`.
pub const fn get_escrow_vat_id(vat_id: u64) -> u64 {
    vat_id & 0xff_fff0 | Role::Escrow as u64
}

/// Marks the vat id of a ledger's partition. From the low bits up, the rest is the role (4 bits), the partition's shard
/// (20), its ordinal among the ledger's partitions there (4), the ledger's serial number on its first shard (20), and that
/// shard minus one (14).
const PARTITION_FLAG: u64 = 1 << 62;
pub const MAX_PARTITIONS_PER_SHARD: u32 = 1 << 4;
pub const MAX_PARTITIONED_LEDGERS_PER_SHARD: u32 = 1 << 20;

pub const fn create_partition_vat_id(first_shard: u32, serial: u32, shard: u32, ordinal: u32) -> u64 {
    let ledger_bits = PARTITION_FLAG | (first_shard as u64 - 1) << 48 | (serial as u64) << 28;
    ledger_bits | (ordinal as u64) << 24 | (shard as u64) << 4 | Role::Ledger as u64
}

/// Returns whether `vat_id` is any partition of a partitioned ledger.
#[inline(always)]
pub const fn is_partition_vat_id(vat_id: u64) -> bool {
    vat_id & (PARTITION_FLAG | 0xf) == PARTITION_FLAG | Role::Ledger as u64
}

/// Returns the id of the ledger of which `vat_id` is a partition, which is that of its first partition. Any other id is
/// returned unchanged.
#[inline(always)]
pub const fn get_ledger_vat_id(vat_id: u64) -> u64 {
    if is_partition_vat_id(vat_id) { vat_id & !0xfff_fff0 | ((vat_id >> 48 & 0x3fff) + 1) << 4 } else { vat_id }
}

/// Marks the index of a session whose token gives less than its whole account.
pub const DELEGATED_SESSION_FLAG: u64 = 1 << 38;

#[inline(always)]
pub const fn is_delegated_session_id(vat_id: u64) -> bool {
    vat_id & (DELEGATED_SESSION_FLAG << 24 | 0xf) == DELEGATED_SESSION_FLAG << 24 | Role::Session as u64
}

define_codes! {
    /// The outcome of a call or syscall. The payload of an error reply is a UTF-8 message.
    Status {
        Ok = 0,
        /// The method returned an error. Its turn committed.
        Application = 1,
        /// The turn trapped or exceeded a limit, and was undone.
        TurnFailed = 2,
        Overloaded = 3,
        QuotaExceeded = 4,
        InvalidReference = 5,
        /// The reference's restriction excludes the method, or has expired.
        Forbidden = 6,
        Retired = 7,
        UnknownMethod = 8,
        InvalidArgument = 9,
        LimitExceeded = 10,
        /// The right to reply was dropped unused.
        Abandoned = 11,
        VatDeleted = 12,
        VatSuspended = 13,
        /// The call's idempotency key belongs to a different operation.
        Conflict = 14,
    }
}

/// A guest's name for a reference.
///
/// `kind` is [`Handle::SLOT`] or [`Handle::OWN`]. System contracts alone also send and receive direct handles, which
/// use no c-list slot: `kind` is a vat id, with [`Handle::REPLY_FLAG`] for a right to reply, and `value` is the object
/// or call id. A restricted reference always arrives as a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C)]
pub struct Handle {
    pub kind: u64,
    pub value: u64,
}

impl Handle {
    pub const NONE: Self = Self { kind: 0, value: 0 };
    /// `value` names a c-list slot, in 63 opaque bits that are never zero. Every received reference gets a new slot,
    /// except an unrestricted reference to an own object.
    pub const SLOT: u64 = 1;
    /// `value` is an object id that the guest chose. The kernel keeps no state for it.
    pub const OWN: u64 = 2;
    pub const REPLY_FLAG: u64 = 1 << 63;
}

define_codes! {
    /// Why a turn runs.
    InputKind {
        /// The first turn, with the creator's arguments. If it fails, the vat is not created.
        Start = 1,
        /// `id` is the target object.
        Call = 2,
        /// `id` is the call id given to [`Syscall::Send`], and `status` is a [`Status`].
        Reply = 3,
        /// `id` is the timer id.
        Timer = 4,
        /// The `Reply`, `Timer` or `Continue` turn for `id` failed, so its task must be freed. `status` is that turn's kind,
        /// and the payload is the UTF-8 text of the failure.
        Cleanup = 5,
        /// An upgrade asks the old code for state chunk `id`, counted from 0. The turn calls [`Syscall::WriteState`].
        /// No other turn runs between `Export` turns, and their heap changes are discarded if the upgrade fails.
        /// With `status` [`EXPORT_TRIAL`], the turn only shows whether tasks are in progress, and is undone.
        Export = 6,
        /// An upgrade gives state chunk `id` to the new code, as the payload. `status` is 1 for the last chunk, after
        /// which the new code takes over. The new heap gets no `Start` turn.
        Import = 7,
        /// The turn that [`Syscall::Continue`] has requested.
        Continue = 8,
    }
}

/// The start of a turn's input. The handles, the method name and the payload follow, in that order.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct InputHeader {
    pub kind: u32,
    pub status: u32,
    pub id: u64,
    /// The right to reply, or [`Handle::NONE`].
    pub reply: Handle,
    /// Zero unless the sender or the receiver is a system contract.
    pub sender_vat: u64,
    /// The account that caused the message. Zero unless the receiver is a system contract.
    pub sender_account: u64,
    /// Microseconds since the Unix epoch. It never decreases within a shard.
    pub time_us: u64,
    pub own_vat: u64,
    pub handle_count: u32,
    pub method_length: u32,
    pub payload_length: u32,
    /// Zero at first. It changes at random when the shard is restored or has lost data.
    pub id_epoch: u32,
}

/// The `status` of a trial [`InputKind::Export`] turn.
pub const EXPORT_TRIAL: u32 = 1;
/// What each [repeat](Syscall::RepeatCleanup) adds to the `status` of an [`InputKind::Cleanup`] turn.
pub const CLEANUP_REPEAT: u32 = 256;
pub const MAX_CLEANUP_REPEAT_COUNT: u32 = 2;
/// The `status` of a ledger's [`InputKind::Call`] turn whose first attempt exceeded its account's `max_shard_ledger_bytes`.
pub const CALL_OVER_QUOTA: u32 = 1;

/// Returns whether a call id or a timer id says that a task awaits the result.
pub const fn is_task_id(id: u64) -> bool {
    id.is_multiple_of(4)
}

/// A flag of [`Syscall::Send`] for system contracts: the message was admitted with its request and is never refused.
pub const SEND_PRE_ADMITTED: u64 = 1;
/// A flag of [`Syscall::Send`] for system contracts: the syscall can be refused like an ordinary one, but a message
/// that it accepts counts as pre-admitted.
pub const SEND_ADMIT_NOW: u64 = 2;
/// A flag of [`Syscall::Send`] for a call that frees resources, such as a cancel. It has twice the limits of an ordinary
/// call on its own account's queues. The calls of a turn inherit it from the turn's input.
pub const SEND_URGENT: u64 = 4;
/// A flag of [`Syscall::Send`] for a call that passes on the turn's input. If that is a one-way call, whose sender cannot
/// repeat it, overload does not refuse the turn's first call with this flag. In any other turn it has no effect.
pub const SEND_FORWARDED: u64 = 8;

/// In the id of a ledger's call, marks a reply that arrives whole, and is kept and retried if its turn fails. Only system
/// contracts ever hold the right to send it.
pub const REQUIRED_REPLY_FLAG: u64 = 1 << 63;

/// Returns whether the reply to call `call_id` of vat `vat_id` has [`REQUIRED_REPLY_FLAG`].
#[inline]
pub const fn is_required_reply(vat_id: u64, call_id: u64) -> bool {
    call_id & REQUIRED_REPLY_FLAG != 0 && matches!(Role::from_vat_id(vat_id), Some(Role::Ledger))
}

/// The largest value of [`Syscall::WriteRecord`].
pub const MAX_RECORD_BYTES: usize = 512;
/// The most records of one [`Syscall::ReadRecords`].
pub const MAX_READ_RECORD_COUNT: usize = 32;

define_codes! {
    /// Operations, with their argument words. A handle takes two words, and so does a slice (pointer, element count).
    Syscall {
        /// `[pointer]`: copies the turn's input to `pointer`.
        ReadInput = 1,
        /// `[target handle, method slice, payload slice, handle slice, call_id, reply handle, flags]`. A non-zero
        /// `call_id` requests a reply. Alternatively, `reply handle` passes a right to reply on to the target.
        /// A refused send has no effect.
        Send = 2,
        /// `[reply handle, status, payload slice, handle slice]`: uses up the right to reply.
        Reply = 3,
        /// `[handle]`: frees a slot. An unused right to reply answers [`Status::Abandoned`].
        Drop = 4,
        /// `[timer_id, deadline_us]`. Among a contract's due timers, a deadline that has passed counts as the turn's time.
        SetTimer = 5,
        /// `[timer_id, deadline_us]`, as given to `SetTimer`.
        CancelTimer = 6,
        /// `[level, text slice]`, with levels from 1 (error) to 4 (debug).
        Log = 7,
        /// `[text slice]`: fails the turn with a message.
        Abort = 8,
        /// `[handle]`: returns the id of the vat that the reference points into. An id confers no authority.
        GetVatId = 9,
        /// `[handle, method list slice, expiry_us]`: returns the slot of a narrowed reference. Method names are
        /// separated by commas. An empty list or a zero expiry leaves that part unchanged.
        Attenuate = 10,
        /// `[handle, method slice, result pointer]`: if the reference points into this vat and permits the method
        /// now, writes its object id.
        ResolveOwn = 11,
        /// `[output slice]`: fills the slice with random bytes.
        GetRandom = 12,
        /// `[chunk slice, is_last]`: supplies the state chunk of an [`InputKind::Export`] turn, exactly once.
        ///
        /// In `Export` and `Import` turns, `Drop` and `CancelTimer` take effect only when the upgrade succeeds, while
        /// `Send`, `Reply`, `SetTimer` and `Attenuate` return [`Status::Forbidden`].
        WriteState = 13,
        /// `[account, quota]`: returns the account's value of a [`Quota`]. For system contracts only.
        GetQuota = 14,
        /// `[account]`: admits and charges the turn's later messages as those of `account`. For system contracts only.
        SetAccount = 15,
        /// `[has_tasks]`: in a trial [`InputKind::Export`] turn, says whether a task is in progress, and ends the turn.
        ReportTasks = 16,
        /// `[status, text slice]`: undoes a contract's `Call` turn, and answers the call with that error.
        Reject = 17,
        /// `[]`: returns the [`OverloadCause`] of the turn's last `Send` that returned [`Status::Overloaded`], or 0.
        GetOverloadCause = 20,
        /// `[account, record_count]`: charges `account` for that many records of [`MAX_RECORD_BYTES`], or returns
        /// [`Status::QuotaExceeded`]. For ledgers only, and once in a turn.
        ReserveRecords = 24,
        /// `[index, value slice]`: replaces a record outside the heap, or deletes it if the value is empty. No quota
        /// refuses it. For ledgers only.
        WriteRecord = 25,
        /// `[first_index, count, length pointer, output pointer]`: copies consecutive records as they were before this turn,
        /// each to its own [`MAX_RECORD_BYTES`] of the output, and writes their lengths as `u16`. An absent record has
        /// length 0. For ledgers only.
        ReadRecords = 26,
        /// `[handle, result pointer]`: writes the object id of any reference. For system contracts only.
        GetObjectId = 27,
        /// `[status, text slice]`: reports to the sender of the turn's one-way call that it has failed. The turn commits.
        ReportError = 28,
        /// `[]`: returns the shard's steady time in microseconds, which no step of the clocks advances. For system
        /// contracts only.
        GetSteadyTime = 30,
        /// `[]`: if this [`InputKind::Cleanup`] turn fails, it runs again with [`CLEANUP_REPEAT`] added to its `status`, at
        /// most [`MAX_CLEANUP_REPEAT_COUNT`] times. System contracts cannot use it.
        RepeatCleanup = 31,
        /// `[is_new_chain]`: requests one [`InputKind::Continue`] turn before any other input. Consecutive such turns form a
        /// chain, whose next turn fails once it has used the fuel of one turn. System contracts cannot use it.
        Continue = 32,
        /// `[name slice, output slice]`: returns the length of a custom section of the vat's script module, and copies as
        /// much of it as fits.
        ReadSection = 33,
    }
}

define_codes! {
    /// A limit per account that a system contract enforces on its own heap.
    Quota {
        /// Purses in one ledger.
        Purses = 1,
        /// Open offers in one ledger or one escrow.
        OpenOffers = 2,
        /// What remains of `max_shard_ledger_bytes`.
        UnusedLedgerBytes = 3,
        /// The same, for a token that gives less than the whole account.
        UnusedDelegatedLedgerBytes = 4,
    }
}

/// The lowest object id of a ledger that is a purse or one of its facets.
pub const FIRST_PURSE_OBJECT: u64 = 8;
/// Marks the object id of a mint that replaces a revoked one. No purse's facet has it.
pub const MINT_FLAG: u64 = 1 << 62;

/// Returns whether object `object_id` of a ledger is a purse or one of its facets, which may be closed or revoked.
#[inline(always)]
pub const fn is_purse_object(object_id: u64) -> bool {
    object_id >= FIRST_PURSE_OBJECT && object_id & MINT_FLAG == 0
}
