//! What a turn receives, and its layout in guest memory.

use kenvat_protocol::abi::{EXPORT_TRIAL, Handle, InputHeader, InputKind, PEER_OBJECT, is_required_reply};
use kenvat_protocol::message::{Message, MessageKind, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, Role, VatId};
use kenvat_shard_state::is_system_contract;
use kenvat_shard_state::object_ids::{LEDGER_AUDIT_OBJECT, find_auditor_generation};

#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub kind: InputKind,
    pub status: u32,
    pub id: u64,
    pub reply: Option<ReplyTarget>,
    pub sender: VatId,
    /// The account that caused the input.
    pub account: AccountId,
    pub references: &'a [Reference],
    pub method: &'a [u8],
    pub payload: &'a [u8],
    /// The input continues work that a system contract has accepted, so a failed turn must not consume it.
    pub is_guaranteed: bool,
    /// The turn's calls are urgent.
    pub is_urgent: bool,
    /// What forwarders have added to a call since it was admitted.
    pub growth_bytes: u16,
}

impl<'a> Input<'a> {
    /// Returns an input that comes from the kernel and has no content.
    pub fn new(kind: InputKind, id: u64, account: AccountId) -> Self {
        let (sender, references, method, payload) = Default::default();
        Self {
            kind,
            status: 0,
            id,
            reply: None,
            sender,
            account,
            references,
            method,
            payload,
            is_guaranteed: false,
            is_urgent: false,
            growth_bytes: 0,
        }
    }

    pub fn from_message(message: &'a Message) -> Self {
        let Message { sender, account, references, payload, .. } = message;
        let input = match &message.kind {
            MessageKind::Call { target, method, reply, is_pre_admitted, growth_bytes, .. } => {
                let is_between_peers =
                    target.object_id == PEER_OBJECT && is_system_contract(target.vat) && is_system_contract(*sender);
                let is_guaranteed = *is_pre_admitted && is_between_peers;
                let object_id = find_auditor_generation(target).map_or(target.object_id, |_| LEDGER_AUDIT_OBJECT);
                let input = Self::new(InputKind::Call, object_id, *account);
                Self { reply: *reply, method, is_guaranteed, growth_bytes: *growth_bytes, ..input }
            }
            MessageKind::Reply { target, status } => {
                let is_guaranteed = is_required_reply(target.vat.0, target.call_id);
                // A policy's answer continues the operation of the account whose turn has asked for it.
                let is_approval = !is_guaranteed && target.vat.role() == Some(Role::Ledger);
                let account = if is_approval { target.account } else { *account };
                Self { status: *status as u32, is_guaranteed, ..Self::new(InputKind::Reply, target.call_id, account) }
            }
        };
        Self { sender: *sender, references, payload, is_urgent: message.is_urgent(), ..input }
    }

    /// Returns whether the turn only shows if tasks are in progress.
    pub fn is_trial(&self) -> bool {
        self.kind == InputKind::Export && self.status == EXPORT_TRIAL
    }

    pub fn is_one_way_call(&self) -> bool {
        self.kind == InputKind::Call && self.reply.is_none()
    }

    pub fn get_encoded_length(&self) -> usize {
        size_of::<InputHeader>() + self.references.len() * size_of::<Handle>() + self.method.len() + self.payload.len()
    }

    /// Fills `output` with an [`InputHeader`] and the content. `handles` starts with the right to reply.
    pub fn encode(&self, vat: VatId, time_us: u64, id_epoch: u32, handles: &[Handle], output: &mut [u8]) {
        let join_halves = |low: usize, high: usize| low as u64 | (high as u64) << 32;
        let sender = match (is_system_contract(vat), is_system_contract(self.sender)) {
            (true, _) => self.sender.0,
            (false, true) => self.sender.get_ledger_vat().0,
            (false, false) => 0,
        };
        let account = if is_system_contract(vat) { self.account.0 } else { 0 };
        let header: [u64; size_of::<InputHeader>() / 8] = [
            join_halves(self.kind as usize, self.status as usize),
            self.id,
            handles[0].kind,
            handles[0].value,
            sender,
            account,
            time_us,
            vat.0,
            join_halves(self.references.len(), self.method.len()),
            join_halves(self.payload.len(), id_epoch as usize),
        ];
        let mut remaining = output;
        let mut append_bytes = |bytes: &[u8]| {
            remaining.split_off_mut(..bytes.len()).expect("output has the encoded length").copy_from_slice(bytes);
        };
        append_bytes(header.map(u64::to_le_bytes).as_flattened());
        for handle in &handles[1..] {
            append_bytes([handle.kind, handle.value].map(u64::to_le_bytes).as_flattened());
        }
        append_bytes(self.method);
        append_bytes(self.payload);
    }
}
