//! Gives each handle in the SDK's state records a c-list slot of its own.
//!
//! The SDK copies handles into records, and the import owns each copy. The old code can drop a value that it has written, or write
//! it twice. Deployed code cannot be changed before its export, so the kernel reads the records' handles.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use kenvat_interface::Decoder;
use kenvat_protocol::abi::Handle;
use kenvat_protocol::message::Reference;
use kenvat_shard_state::batch_limits::MESSAGE_OVERHEAD_BYTES;
use kenvat_shard_state::is_system_contract;

use super::syscalls::{ENTRY_BYTES, create_abandoned_reply, get_restriction_bytes};
use crate::scheduling::dispatch::Dispatcher;
use crate::state::clist::UndoLog;

/// The record with format version 1, with which the SDK starts its first non-empty chunk.
const SDK_STATE_PREFIX: &[u8] = &[0x41, 0x01, 0x80];

#[derive(Default)]
pub struct ExportedSlots {
    /// `None` until a chunk is not empty. The SDK writes empty chunks while it drops tasks.
    is_sdk_format: Option<bool>,
    /// By slot name. The import may free a slot before a later chunk names it again.
    references: BTreeMap<u64, Reference>,
}

/// Returns each slot name in `chunk` with the offset of its 8 bytes, or an error if `chunk` is not a sequence of records.
fn find_slot_names(chunk: &[u8]) -> kenvat_interface::Result<Vec<(u64, usize)>> {
    let (mut decoder, mut names) = (Decoder::new(chunk, &mut []), Vec::new());
    while !decoder.remaining_bytes().is_empty() {
        decoder.read_bytes()?;
        for _ in 0..decoder.begin_array()? {
            let (kind, value): (u64, u64) = decoder.read()?;
            // A slot's generation is not zero, so CBOR needs 8 bytes for its name.
            if kind == Handle::SLOT && value > u32::MAX.into() {
                names.push((value, chunk.len() - decoder.remaining_bytes().len() - size_of::<u64>()));
            }
        }
    }
    Ok(names)
}

impl Dispatcher<'_, '_> {
    /// Replaces each repeated object slot in `chunk` by a new one, and frees the slots that the turn dropped but did not write.
    pub fn update_exported_slots(&mut self, chunk: &mut [u8]) -> Result<(), String> {
        let (vat, account) = (self.vat.id, self.vat.record.account);
        let instance = self.vat.get_instance();
        let (clist, transfer) = (&mut instance.clist, instance.transfer.as_mut().expect("the transfer has begun"));
        let ExportedSlots { is_sdk_format, references } = &mut transfer.exported_slots;
        let (initial_weight, mut undo_log) = (clist.weight(), UndoLog::default());

        let mut names = None;
        if !chunk.is_empty() {
            if is_sdk_format.unwrap_or_else(|| chunk.starts_with(SDK_STATE_PREFIX)) {
                names = find_slot_names(chunk).ok();
            }
            *is_sdk_format = Some(names.is_some());
        }
        for (name, offset) in names.into_iter().flatten() {
            match references.entry(name) {
                Entry::Vacant(entry) => _ = clist.get_reference(name).map(|reference| entry.insert(reference)),
                Entry::Occupied(entry) => {
                    // A right to reply is used once, so its copies share the slot.
                    let Reference::Object(object) = entry.get() else { continue };
                    transfer.effect_bytes += get_restriction_bytes(object);
                    let new_name = clist.insert_reference(entry.get().clone(), &mut undo_log);
                    chunk[offset..][..size_of::<u64>()].copy_from_slice(&new_name.to_be_bytes());
                }
            }
        }

        let mut dropped_slots = Vec::from_iter(std::mem::take(&mut self.context.runtime.effects.dropped_slots));
        dropped_slots.sort_unstable_by_key(|&(_, (sequence, _))| sequence);
        for (name, (_, account)) in dropped_slots.into_iter().filter(|(name, _)| !references.contains_key(name)) {
            if let Some(Reference::Reply(target)) = clist.get_reference(name) {
                transfer.messages.push(create_abandoned_reply(vat, account, target));
                transfer.effect_bytes += MESSAGE_OVERHEAD_BYTES;
            }
            clist.remove_reference(name, &mut undo_log);
        }
        transfer.effect_bytes += undo_log.get_position() as u64 * ENTRY_BYTES;

        let weight = clist.weight();
        if weight > initial_weight && !is_system_contract(vat) {
            let limit = self.shared.accounts.get_quotas(account).max_references;
            if weight > limit {
                return Err(format!("c-list size {weight} exceeds max_references {limit}"));
            }
        }
        Ok(())
    }
}
