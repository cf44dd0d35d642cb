//! The continuous archive: each shard's bases and committed log in a store, from which any recent cut can be restored.
//! `docs/internals/archive.md` has the design and the format.

mod catalog;
mod control;
mod damage;
mod layout;
mod objects;
mod reader;
mod retention;
mod shard_uploader;
mod spool;
#[cfg(test)]
mod tests;
mod uploader;
#[cfg(test)]
mod uploader_tests;

pub use catalog::{RestorableRange, format_time_us};
pub use control::{ArchiveHealth, ArchiveOptions, start_archive, stop_archive};
pub use objects::Archive;
pub use reader::ArchiveSummary;
pub use uploader::{ArchiveSource, UploadLimits, run_uploader};
