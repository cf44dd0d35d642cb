//! Calls that a system contract keeps, to serve them in a later turn.

use alloc::vec::Vec;

use kenvat_abi::{Handle, InputHeader, InputKind};

use crate::input::{get_header, run_with_header};
use crate::system::run_as_account;
use crate::{ByteString, Call, Decode, Decoder, Encode, Reply, Result, syscall};

/// A call that has not been decoded, with its references and its right to reply.
#[derive(Encode, Decode)]
#[value(crate = crate, positional)]
pub struct StoredCall {
    object_id: u64,
    sender_vat: u64,
    account: u64,
    method: ByteString,
    payload: ByteString,
    handles: Vec<Handle>,
    reply: Reply,
}

impl StoredCall {
    /// Takes over the turn's call, none of whose arguments may have been read.
    pub fn take_from(call: &mut Call<'_>) -> Self {
        let InputHeader { id: object_id, sender_vat, sender_account: account, .. } = get_header();
        let (method, payload) = (ByteString(call.method.into()), ByteString(call.arguments.remaining_bytes().into()));
        let handles = call.arguments.take_handles().collect();
        Self { object_id, sender_vat, account, method, payload, handles, reply: call.take_reply() }
    }

    pub fn has_method(&self, name: &str) -> bool {
        self.method.0 == name.as_bytes()
    }

    pub fn get_object_id(&self) -> u64 {
        self.object_id
    }

    pub fn get_payload(&self) -> &[u8] {
        &self.payload.0
    }

    pub fn count_slots(&self) -> usize {
        self.handles.iter().filter(|handle| handle.kind == Handle::SLOT).count()
    }

    /// Passes the call and its object id to `dispatch_call`, which sees the sender and the target of the original turn. An
    /// error of that function answers the call.
    pub fn serve_call(mut self, dispatch_call: impl FnOnce(u64, &mut Call<'_>) -> Result) {
        let header = InputHeader {
            kind: InputKind::Call as u32,
            status: 0,
            id: self.object_id,
            // It keeps an error from being reported as that of the turn's own one-way call.
            reply: Handle { kind: Handle::OWN, value: 0 },
            sender_vat: self.sender_vat,
            sender_account: self.account,
            ..get_header()
        };
        let arguments = Decoder::new(&self.payload.0, &mut self.handles);
        let mut call = Call { arguments, method: &self.method.0, reply: core::mem::take(&mut self.reply.handle) };
        run_as_account(self.account, || {
            run_with_header(header, || {
                let result = dispatch_call(header.id, &mut call);
                call.take_reply::<()>().send_if_error(result);
            });
        });
    }

    pub fn take_reply(&mut self) -> Reply {
        self.reply.take()
    }
}

impl Drop for StoredCall {
    fn drop(&mut self) {
        self.handles.drain(..).for_each(syscall::drop_handle);
    }
}
