//! The values that contracts and clients exchange.
//!
//! A payload is CBOR with definite lengths. A reference is tag 39 around an index into the table of [`Handle`]s that
//! travels beside the payload. The arguments of a call are an array, which a tuple encodes.
//!
//! ```
//! use kenvat_interface::{Amount, decode_payload, encode_payload};
//!
//! let (bytes, mut handles) = encode_payload(&(Amount::Units(120), "memo"));
//! let (amount, memo): (Amount, &str) = decode_payload(&bytes, &mut handles)?;
//! assert_eq!((amount, memo), (Amount::Units(120), "memo"));
//! # Ok::<(), kenvat_interface::Error>(())
//! ```
#![no_std]

extern crate alloc;

mod amount;
mod buffer;
mod cbor;
mod const_text;
mod decoder;
mod encoded;
mod encoder;
mod error;
mod fields;
mod history;
mod idempotency;
mod ledger;
pub mod limits;
mod nullable;
mod offer;
mod settlements;
mod values;
mod wallet;

pub use amount::Amount;
pub use const_text::ConstText;
pub use decoder::{Decode, DecodeOwned, Decoder, decode_payload};
pub use encoded::{Data, Encoded, List};
pub use encoder::{Encode, EncodeAs, Encoder, encode_payload};
pub use error::{Error, Result};
pub use fields::Schema;
pub use history::{EntryKind, JournalEntry, JournalPage, OutcomeSearch, PurseInfo, SettlementId, Statement};
pub use idempotency::{IdempotencyKey, SubmittedOffer};
pub use kenvat_abi::{Handle, OverloadCause, Role, Status};
pub use kenvat_sdk_macros::{Decode, Encode};
pub use ledger::{
    AccountUsage, Audit, AuditReport, Deposit, ItemRange, LedgerInfo, LedgerOptions, Operation, Page, Placement,
    PolicyRequest, PurseId, Supply, choose_partition,
};
pub use nullable::refuse_option;
pub use offer::{
    Allocation, CloseReason, Fee, Fill, Group, HoldInfo, OfferFilter, OfferId, OfferInfo, OfferState, OfferView,
    Outcome, Receipt, Terms,
};
pub use settlements::{SettledFee, SettledOffer, SettlementEntry, SettlementPage};
pub use values::{ByteString, NoArguments};
pub use wallet::{AccountPurse, Allowance, WalletContents, WalletOptions, WalletPurse, check_facet_terms};
