//! An invented next format version, with which the tests update a cluster without a second build.
//!
//! A process of a debug build supports it if [`VARIABLE`] is set. In a release build [`is_enabled`] is constantly false. Its
//! formats differ so that a process without it cannot read them:
//!
//! - In a shard's batches, and so in logs, replication and archives, a put has another operation kind.
//! - In a client's frames, every byte is inverted.
//!
//! No release reads those, so set the variable only for a cluster that a test discards. See `journal/rolling-updates.md`.

use bytes::Bytes;

use crate::codec::Reader;
use crate::state::{Operation, read_operation};
use crate::versions::{FormatVersion, RELEASE_VERSIONS};

pub const VARIABLE: &str = "KENVAT_TEST_NEXT_FORMAT_VERSION";
pub const VERSION: FormatVersion = RELEASE_VERSIONS.newest + 1;
/// The highest that fits the header, which leaves the next ones to real formats.
pub(crate) const PUT_KIND: u8 = 63;

#[cfg(debug_assertions)]
pub fn is_enabled() -> bool {
    static IS_ENABLED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os(VARIABLE).is_some());
    *IS_ENABLED
}

#[cfg(not(debug_assertions))]
pub const fn is_enabled() -> bool {
    false
}

/// Returns `batch` in the format of `version`.
#[inline]
pub fn encode_batch(version: FormatVersion, batch: Bytes) -> Bytes {
    if !cfg!(debug_assertions) || version != VERSION {
        return batch;
    }
    let (mut reader, mut encoded) = (Reader::new(&batch), batch.to_vec());
    while !reader.is_empty() {
        let header = &mut encoded[batch.len() - reader.remaining().len()];
        if let (_, Operation::Put(_)) = read_operation(&mut reader).expect("the kernel has written the batch") {
            *header |= PUT_KIND << 2;
        }
    }
    encoded.into()
}

/// Converts a frame of a client connection to or from the format of `version`.
#[inline]
pub fn convert_client_frame<T: AsRef<[u8]> + From<Vec<u8>>>(version: FormatVersion, frame: T) -> T {
    if cfg!(debug_assertions) && version == VERSION {
        Vec::from_iter(frame.as_ref().iter().map(|byte| !byte)).into()
    } else {
        frame
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;
    use crate::state::{MemoryState, StateKey, WriteBatch};

    #[test]
    fn released_formats_cannot_read_its_batches() {
        let mut batch = WriteBatch::default();
        batch.put(StateKey::new(1, [2, 3, 4]), b"value");
        let is_readable =
            |version| MemoryState::default().apply_batch(&encode_batch(version, batch.clone().into_bytes())).is_ok();
        assert_eq!([RELEASE_VERSIONS.newest, VERSION].map(is_readable), [true, false]);
    }
}
