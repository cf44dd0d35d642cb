//! Imports the offers that the Wasm escrow of version 0.1.0 exports.
//!
//! A chunk of that export is a sequence of records, each a CBOR byte string for its payload and an array for its handles. A
//! payload that is an array of one element holds an offer. The others are format versions, counters and terminators.

use kenvat_interface::{Amount, Data, Decode, Decoder, Error, Handle, OfferId, decode_payload, ensure, format_error};
use kenvat_protocol::message::{ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::{Host, VatStatus};

use crate::Escrow;
use crate::offer::{HoldKey, Offer};
use crate::operation::{IMPLIED_ACCOUNT, Operation};

/// Both the SDK's format and the escrow's had this version.
const EXPORT_VERSION: u64 = 1;

#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
struct ExportedOffer {
    ledger: u64,
    hold: HoldKey,
    account: u64,
    agent: Handle,
    destination: Handle,
    receipt: Option<Handle>,
    give: Amount,
    want: Amount,
    deadline_us: u64,
    _weight: u32,
    data: Data,
    is_refusal_sent: bool,
}

type SlotTaker<'a> = dyn FnMut(u64) -> Option<Reference> + 'a;

impl Escrow {
    /// Stores the offers in `chunk` whatever their accounts' quotas, and returns the cost in fuel. `take_slot` removes a
    /// reference from the c-list of the Wasm escrow.
    pub fn import_chunk(
        &mut self,
        chunk: &[u8],
        take_slot: &mut SlotTaker<'_>,
        host: &mut dyn Host,
    ) -> Result<u64, StateError> {
        let create_error = |error| StateError(format!("escrow {} exports an unknown state format: {error}", self.id));
        let offers = decode_chunk(chunk, take_slot).map_err(create_error)?;
        Operation::run(self, host, |operation| {
            for mut offer in offers {
                if operation.host.get_vat_status(offer.agent.vat)? == VatStatus::Deleted {
                    offer.mark_agent_deleted(operation.time_us);
                }
                operation.escrow.offers.prepare_record(&offer);
                operation.insert_prepared(&offer)?;
            }
            Ok(())
        })
    }
}

fn decode_chunk(chunk: &[u8], take_slot: &mut SlotTaker<'_>) -> Result<Vec<Offer>, Error> {
    let (mut decoder, mut offers) = (Decoder::new(chunk, &mut []), Vec::new());
    while !decoder.remaining_bytes().is_empty() {
        let (payload, handles) = (decoder.read_bytes()?, decoder.read::<Vec<(u64, u64)>>()?);
        let mut handles = Vec::from_iter(handles.into_iter().map(|(kind, value)| Handle { kind, value }));
        if Decoder::new(payload, &mut []).begin_array() == Ok(1) {
            let ((id, exported),) = decode_payload(payload, &mut handles)?;
            offers.push(convert_offer(id, exported, take_slot)?);
        } else if let Ok(version) = decode_payload::<u64>(payload, &mut []) {
            ensure!(version == EXPORT_VERSION, "the version is {version}; expected {EXPORT_VERSION}");
        }
    }
    Ok(offers)
}

fn convert_offer(id: OfferId, exported: ExportedOffer, take_slot: &mut SlotTaker<'_>) -> Result<Offer, Error> {
    let ExportedOffer { ledger, hold, account, agent, destination, receipt, give, want, deadline_us, data, .. } =
        exported;
    let mut resolve_handle = |Handle { kind, value }| match kind {
        Handle::SLOT => take_slot(value),
        _ if kind & Handle::REPLY_FLAG == 0 => Some(Reference::Object(ObjectReference::new(VatId(kind), value))),
        _ => Some(Reference::Reply(ReplyTarget {
            vat: VatId(kind & !Handle::REPLY_FLAG),
            call_id: value,
            account: IMPLIED_ACCOUNT,
        })),
    };
    let (agent, destination, receipt) =
        match (resolve_handle(agent), resolve_handle(destination), receipt.map(resolve_handle)) {
            (Some(Reference::Object(agent)), Some(Reference::Object(destination)), None) => (agent, destination, None),
            (
                Some(Reference::Object(agent)),
                Some(Reference::Object(destination)),
                Some(Some(Reference::Reply(receipt))),
            ) => (agent, destination, Some(receipt)),
            _ => return Err(format_error!("offer {id} has an invalid reference")),
        };
    let (hold_vat, account, is_refusal_sent) = (VatId(ledger), AccountId(account), exported.is_refusal_sent);
    let is_agent_deleted = false;
    Ok(Offer {
        extension: None,
        id,
        hold_vat,
        hold,
        account,
        agent,
        destination,
        receipt,
        give,
        want,
        data,
        deadline_us,
        steady_deadline_us: None,
        is_refusal_sent,
        is_agent_deleted,
        has_journal: false,
        origin: None,
    })
}
