//! Deliberate defects, with which the simulator proves that its checkers work. Product builds contain none.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    SkippedSync,
    OutputBeforeCommit,
    DedupDisabled,
    VoteFromRolledBackDisk,
    DroppedPayout,
    RepeatedPayout,
    UncheckedClock,
    FencingDisabled,
    RejoinOfTwoEmptyDisks,
    /// A message that crosses an audit's cut counts only if it adds units.
    UnsignedCut,
    /// A worker numbers the archive's cuts by its own clock alone.
    UnorderedCuts,
    /// The import of a Wasm ledger omits its holds.
    DroppedImportedHold,
    /// A contract gets every answer of its shard's ledger service in the same batch.
    ImmediateBalance,
    /// No work of a kernel has a price.
    ZeroPrices,
    /// Both defects. Storage notices most skipped syncs, and the wait for two lost disks then turns the loss into a stall.
    SkippedSyncAndRejoinOfTwoEmptyDisks,
}

#[cfg(feature = "defect-injection")]
thread_local! {
    static INJECTED_DEFECT: std::cell::Cell<Option<Defect>> = const { std::cell::Cell::new(None) };
}

/// Selects the defect of the current thread.
#[cfg(feature = "defect-injection")]
pub fn inject_defect(defect: Option<Defect>) {
    INJECTED_DEFECT.set(defect);
}

#[cfg(feature = "defect-injection")]
pub fn is_injected(defect: Defect) -> bool {
    match INJECTED_DEFECT.get() {
        Some(Defect::SkippedSyncAndRejoinOfTwoEmptyDisks) => {
            matches!(defect, Defect::SkippedSync | Defect::RejoinOfTwoEmptyDisks)
        }
        injected_defect => injected_defect == Some(defect),
    }
}

#[cfg(not(feature = "defect-injection"))]
#[inline(always)]
pub fn is_injected(_defect: Defect) -> bool {
    false
}
