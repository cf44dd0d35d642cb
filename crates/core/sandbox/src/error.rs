//! Why a module is refused or a turn fails.

/// Why a module cannot be loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ModuleError {
    /// The module is malformed, or uses a Wasm feature outside the allow-list.
    #[error("invalid Wasm module: {0}")]
    Invalid(String),
    #[error("module does not follow the contract ABI: {0}")]
    Abi(String),
    #[error("module has {quantity} {value}, which exceeds the limit {limit}")]
    LimitExceeded { quantity: &'static str, value: u64, limit: u64 },
}

/// Why a turn was undone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TurnFailure {
    #[error("contract trapped: {0}")]
    Trap(#[from] Trap),
    #[error("turn exceeded max_fuel {limit}")]
    OutOfFuel { limit: u64 },
    #[error("heap size {requested_bytes} exceeds max_heap_bytes {limit_bytes}")]
    HeapLimitExceeded { requested_bytes: u64, limit_bytes: u64 },
    #[error("turn exceeded max_written_bytes {limit_bytes}")]
    WriteLimitExceeded { limit_bytes: u64 },
    /// The [`Host`](crate::Host) ended the turn, for example with the contract's panic message.
    #[error("{0}")]
    Aborted(String),
    /// The turn met a limit that follows from the node's state, so it can succeed later. The contract is not at fault.
    #[error("{0}")]
    Postponed(String),
    /// The engine or the operating system failed. The contract is not at fault.
    #[error("sandbox failed: {0}")]
    Internal(String),
}

/// A Wasm trap. Both engines report the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trap {
    #[error("unreachable instruction executed")]
    Unreachable,
    #[error("memory access out of bounds")]
    MemoryOutOfBounds,
    #[error("indirect call to a missing function or with the wrong signature")]
    InvalidIndirectCall,
    #[error("division by zero, integer overflow or invalid conversion to an integer")]
    Arithmetic,
    #[error("stack overflow: call stack exhausted")]
    StackOverflow,
    #[error("stack overflow: the stack in scratch memory is exhausted; recurse less, or move large values to the heap")]
    ScratchStackOverflow,
}

impl From<wasmparser::BinaryReaderError> for ModuleError {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl TurnFailure {
    pub(crate) fn from_internal_error(error: impl std::fmt::Display) -> Self {
        Self::Internal(format!("{error:#}"))
    }
}
