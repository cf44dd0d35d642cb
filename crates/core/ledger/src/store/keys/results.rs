//! The stored result of a keyed operation, in the encoding of the Wasm ledger's export.

use kenvat_interface::{Amount, Decode, Decoder, Encode, Outcome, SettlementId, Status, encode_payload};
use kenvat_protocol::state::StateError;

use crate::store::failures::is_final_failure;

/// Fits a policy's reason with its prefix.
const MAX_ERROR_BYTES: usize = 320;

/// The vat id and the object id of a purse.
type PurseTarget = (u64, u64);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = kenvat_interface, positional)]
pub struct StoredReceipt {
    pub offer_key: u64,
    pub outcome: Outcome,
    pub amount: Amount,
    pub change: Option<Amount>,
    pub reason: Option<String>,
    pub purse: Option<PurseTarget>,
    pub settlement: Option<SettlementId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyedResult {
    /// Also that of an issue or a redemption.
    Transfer,
    Withdrawal(PurseTarget),
    Receipt(StoredReceipt),
    Error(Status, String),
}

/// A successful transfer is stored as no bytes.
#[derive(Encode, Decode)]
#[value(crate = kenvat_interface)]
enum StoredResult {
    Withdrawal(PurseTarget),
    Receipt(StoredReceipt),
    Error(u32, String),
}

impl KeyedResult {
    /// Returns whether the operation has failed without consuming its key, so that a repeat must run it again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Error(status, message) if !is_final_failure(*status, message))
    }

    pub fn has_purse(&self) -> bool {
        matches!(self, Self::Withdrawal(_) | Self::Receipt(StoredReceipt { purse: Some(_), .. }))
    }

    pub(super) fn encode_stored(&self) -> Vec<u8> {
        let stored = match self {
            Self::Transfer => return Vec::new(),
            Self::Withdrawal(purse) => StoredResult::Withdrawal(*purse),
            Self::Receipt(receipt) => StoredResult::Receipt(receipt.clone()),
            Self::Error(status, message) => {
                StoredResult::Error(*status as u32, message[..message.floor_char_boundary(MAX_ERROR_BYTES)].into())
            }
        };
        encode_payload(&stored).0
    }

    /// Decodes a stored result, which may be followed by the zeros with which a Wasm ledger pads it.
    pub fn decode_stored(bytes: &[u8]) -> Result<Self, StateError> {
        if bytes.is_empty() {
            return Ok(Self::Transfer);
        }
        let stored = Decoder::new(bytes, &mut []).read();
        Ok(match stored.map_err(|error| StateError(format!("the result of a key is malformed: {error}")))? {
            StoredResult::Withdrawal(purse) => Self::Withdrawal(purse),
            StoredResult::Receipt(receipt) => Self::Receipt(receipt),
            StoredResult::Error(code, message) => {
                Self::Error(Status::from_code(code).unwrap_or(Status::Application), message)
            }
        })
    }
}
