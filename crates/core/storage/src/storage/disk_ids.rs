//! The id of this disk, and the id of the disk with which each peer was first seen.
//!
//! They tell a replica that has lost its data from one that never had any. Each is the name of an empty file, so it is
//! known even if no file can be read. See `journal/disk-ids.md`.

use std::collections::BTreeMap;

use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::DiskId;

use super::Storage;
use super::recovery::write_open_frame;
use crate::disk::FileName;
use crate::{Caching, StorageError};

#[derive(Default)]
pub struct DiskIds {
    pub own_id: Option<DiskId>,
    /// The directory had data before it had an id, so a peer's disk that is seen now may not be its first.
    pub is_late: bool,
    pub first_ids: BTreeMap<WorkerId, DiskId>,
}

impl DiskIds {
    pub fn get_own_file_name(&self) -> Option<FileName> {
        self.own_id.map(|id| FileName::OwnDisk { id, is_late: self.is_late })
    }
}

impl Storage {
    /// Gives the disk `id` unless it has one, and blocks until that is durable. Call it before any write or job.
    pub fn assign_disk_id(&mut self, id: DiskId) -> Result<(), StorageError> {
        if self.disk_ids.own_id.is_some() {
            return Ok(());
        }
        // Recovery takes a log without a frame for an erased one, and discards its id.
        self.log.append_no_op();
        write_open_frame(&self.disk, &mut self.log)?;
        let is_late = !self.replicas.is_empty() || self.has_kept_files();
        self.disk.create_file(FileName::OwnDisk { id, is_late }, Caching::Buffered)?;
        (self.disk_ids.own_id, self.disk_ids.is_late) = (Some(id), is_late);
        self.disk.sync_directory()
    }
}
