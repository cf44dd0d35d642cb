//! The stored result of a keyed operation.

use alloc::collections::LinkedList;
use alloc::string::String;
use alloc::vec::Vec;

use kenvat::rights::{Amount, Outcome, PurseRef, Receipt, SubmittedOffer};
use kenvat::system::{create_direct_reference, encode_payload, get_reference_target};
use kenvat::{Decode, Decoder, Encode, Error, Reply, Response, Result, Status};

use super::ResultKind;
use crate::failures::is_final_failure;

/// With its links, a chunk is as large as a key's record. All results therefore share one size class of the allocator,
/// which keeps the peak of each class.
pub const CHUNK_BYTES: usize = 56;
/// Fits a policy's reason with its prefix, and [`super::BASE_RESERVED_WEIGHT`].
const MAX_ERROR_BYTES: usize = 320;

/// An encoded [`KeyedResult`], padded with zeros. It is empty for the most frequent one, a successful transfer.
pub type Chunks = LinkedList<[u8; CHUNK_BYTES]>;

/// The vat id and the object id of a purse.
type PurseTarget = (u64, u64);

#[derive(Encode, Decode)]
#[value(positional)]
pub struct StoredReceipt {
    offer_key: u64,
    outcome: Outcome,
    amount: Amount,
    change: Option<Amount>,
    reason: Option<String>,
    purse: Option<PurseTarget>,
}

/// Its encoding is part of the ledger's exported state.
#[derive(Encode, Decode)]
pub enum KeyedResult {
    Transfer,
    Withdrawal(PurseTarget),
    /// With the offer key. It is never stored.
    OpenOffer(u64),
    Receipt(StoredReceipt),
    Error(u32, String),
}

fn create_purse_reference((vat, object_id): PurseTarget) -> PurseRef {
    PurseRef(create_direct_reference(vat, object_id))
}

impl KeyedResult {
    pub fn from_response(kind: ResultKind, response: Response<'_>) -> Result<Self> {
        Ok(match kind {
            ResultKind::Transfer => response.check_status().map(|()| Self::Transfer)?,
            ResultKind::Withdrawal => Self::Withdrawal(get_reference_target(&response.decode::<PurseRef>()?.0)),
            ResultKind::Offer(offer_key) => {
                let Receipt { outcome, amount, change, reason, purse } = response.decode()?;
                let purse = purse.map(|purse| get_reference_target(&purse.0));
                Self::Receipt(StoredReceipt { offer_key, outcome, amount, change, reason, purse })
            }
        })
    }

    pub fn from_error(error: Error) -> Self {
        let message = error.message();
        Self::Error(error.status() as u32, message[..message.floor_char_boundary(MAX_ERROR_BYTES)].into())
    }

    pub fn from_chunks(chunks: &Chunks) -> Self {
        if chunks.is_empty() {
            return Self::Transfer;
        }
        let bytes = Vec::from_iter(chunks.iter().copied());
        Decoder::new(bytes.as_flattened(), &mut []).read().unwrap_or_else(Self::from_error)
    }

    pub fn to_chunks(&self) -> Chunks {
        if let Self::Transfer = self { Chunks::new() } else { split_into_chunks(&encode_payload(self).0) }
    }

    /// Returns whether the operation has failed without consuming its key, so that a repeat must run it again.
    pub fn is_transient(&self) -> bool {
        let Self::Error(code, message) = self else { return false };
        !is_final_failure(Status::from_code(*code).unwrap_or(Status::Application), message)
    }

    pub fn has_purse(&self) -> bool {
        matches!(self, Self::Withdrawal(_) | Self::Receipt(StoredReceipt { purse: Some(_), .. }))
    }

    /// Returns what is stored instead of a receipt that is too large: the same, with the number of items as its amount.
    pub fn summarize_receipt(self) -> Self {
        let Self::Receipt(receipt) = self else { return self };
        let reason =
            Some("`amount` is the number of items, because the account has no space for keys to store their ids");
        Self::Receipt(StoredReceipt {
            amount: receipt.amount.count().into(),
            reason: reason.map(Into::into),
            ..receipt
        })
    }

    /// Answers with the result of the operation's method, or with that of `wait_for_receipt`.
    pub fn send_to(&self, mut reply: Reply, wants_receipt: bool) {
        match *self {
            Self::Transfer => reply.send_value(()),
            Self::Withdrawal(purse) => reply.cast().send_result(Ok(create_purse_reference(purse))),
            Self::OpenOffer(offer_key) => reply.cast().send_result(Ok(SubmittedOffer { offer_key, receipt: None })),
            Self::Receipt(StoredReceipt { offer_key, outcome, ref amount, ref change, ref reason, purse }) => {
                let (amount, change, reason) = (amount.clone(), change.clone(), reason.clone());
                let receipt = Receipt { outcome, amount, change, reason, purse: purse.map(create_purse_reference) };
                if wants_receipt {
                    reply.cast().send_result(Ok(receipt));
                } else {
                    reply.cast().send_result(Ok(SubmittedOffer { offer_key, receipt: Some(receipt) }));
                }
            }
            Self::Error(code, ref message) => {
                reply.send_error(Error::new(Status::from_code(code).unwrap_or(Status::Application), message));
            }
        }
    }
}

pub fn split_into_chunks(bytes: &[u8]) -> Chunks {
    let pad_chunk = |bytes: &[u8]| {
        let mut chunk = [0; CHUNK_BYTES];
        chunk[..bytes.len()].copy_from_slice(bytes);
        chunk
    };
    bytes.chunks(CHUNK_BYTES).map(pad_chunk).collect()
}
