//! Serves the entries and snapshots that peers request, within the catch-up budget. Any replica is a source.

use std::collections::BTreeMap;

use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::Placement;
use kenvat_protocol::state::StateError;

use crate::context::Context;
use crate::lineage::Evidence;
use crate::log::ReplicaLog;
use crate::message::{ChunkRequest, Fetch, GroupMessage, UploadStatus};
use crate::rejoin::answer_query;
use crate::snapshot::Upload;

/// Holds at most one fetch and one upload per peer.
#[derive(Default)]
pub struct Source {
    fetches: BTreeMap<WorkerId, (Fetch, Evidence)>,
    uploads: BTreeMap<WorkerId, Upload>,
}

impl Source {
    pub fn close(&mut self, context: &mut Context) {
        std::mem::take(self).uploads.into_values().for_each(|upload| upload.close(context));
    }

    pub fn is_idle(&self) -> bool {
        self.uploads.is_empty()
    }

    pub fn handle_fetch(&mut self, from: WorkerId, request: Fetch, evidence: Evidence) {
        self.fetches.insert(from, (request, evidence));
    }

    pub fn handle_chunk_request(
        &mut self,
        from: WorkerId,
        request: ChunkRequest,
        context: &mut Context,
    ) -> Result<(), StateError> {
        let ChunkRequest { id, loss_count } = request;
        if let Some(upload) = self.uploads.get_mut(&from).filter(|upload| upload.transfer() == id.transfer) {
            upload.handle_request(from, request, context);
        } else if id.index > 0 {
            let status = UploadStatus { next: id, loss_count, upload_nonce: None };
            context.send_message(from, GroupMessage::UploadStatus(status));
        } else if let Some(replaced) = self.uploads.insert(from, Upload::open(id, context)?) {
            replaced.close(context);
        }
        Ok(())
    }

    /// Closes idle uploads, except those whose receiver still needs the log that they pin.
    pub fn handle_tick(&mut self, is_catching_up: impl Fn(WorkerId) -> bool, context: &mut Context) {
        let expired_uploads = self
            .uploads
            .extract_if(.., |&receiver, upload| upload.handle_tick(receiver, is_catching_up(receiver), context));
        Vec::from_iter(expired_uploads).into_iter().for_each(|(_, upload)| upload.close(context));
    }

    pub fn advance(
        &mut self,
        placement: &Placement,
        log: &ReplicaLog,
        context: &mut Context,
    ) -> Result<(), StateError> {
        while let Some(entry) = self.fetches.first_entry()
            && context.request_catch_up()
        {
            let (peer, (request, evidence)) = (*entry.key(), *entry.get());
            let Fetch { nonce, target, next_index } = request;
            let has_target = context.storage.get_term(context.shard, target.index) == Some(target.term);
            let response = if has_target {
                let previous_index = next_index.saturating_sub(1).min(target.index);
                let last_index = context.prefetch_entries(previous_index, target.index);
                if last_index == previous_index && last_index < target.index {
                    break;
                }
                let segment = log.read_segment(previous_index, last_index, context)?;
                context.charge_catch_up(segment.size_bytes());
                GroupMessage::Fetched { request, segment }
            } else {
                // The target was replaced, lost or compacted, so the peer needs a new one.
                answer_query(peer, nonce, &evidence, false, log, placement, context)?
            };
            entry.remove();
            context.send_message(peer, response);
        }
        self.uploads.iter_mut().try_for_each(|(&receiver, upload)| upload.advance(receiver, context))
    }
}
