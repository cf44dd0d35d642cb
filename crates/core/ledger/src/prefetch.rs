//! Loads the records of several messages into the processor's cache before the first of them runs.

use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::prefetch::Lookahead;
use kenvat_protocol::{Role, VatId};

use crate::LedgerService;
use crate::ids::{HoldKey, PurseKey, PurseObject};
use crate::messages::{Envelope, PeerMessage, StepRequest};
use crate::settlement::{Apply, CreditPurpose, Payout, ReceiptRoute};

/// A longer message is not worth decoding twice.
const MAX_PEEKED_BYTES: usize = 128;

#[derive(Default)]
struct Keys {
    purses: Lookahead<PurseKey>,
    holds: Lookahead<HoldKey>,
    ledgers: Lookahead<VatId>,
    /// The caller and the source of each new call of this shard.
    arrivals: Lookahead<(VatId, PurseKey)>,
    /// The calls of this shard's entry that get a result.
    call_numbers: Lookahead<u64>,
}

impl Keys {
    #[inline]
    fn add_purse(&mut self, vat: VatId, object_id: u64) {
        self.purses.extend(PurseObject::parse(vat, object_id).map(|purse| purse.key));
    }

    #[inline]
    fn add_source(&mut self, purse: PurseKey) {
        self.purses.push(purse);
        self.holds.push(HoldKey { purse, offer_key: 0 });
        self.ledgers.push(purse.ledger());
    }

    #[inline]
    fn add_peer_message(&mut self, message: &PeerMessage, receivers: &mut Lookahead<VatId>) {
        match message {
            PeerMessage::Apply(apply) => self.add_decision(apply, receivers),
            PeerMessage::Step(_, StepRequest::Submit { call, .. }) => {
                call.get_route().source.into_iter().for_each(|purse| self.add_source(purse))
            }
            PeerMessage::Credit(_, call, _) => self.purses.extend(call.get_route().destination),
            &PeerMessage::Result(number, _) => self.call_numbers.push(number),
            PeerMessage::CheckDestinationEarly(request) => self.add_purse(request.destination.0, request.destination.1),
            _ => {}
        }
    }

    #[inline]
    fn add_decision(&mut self, apply: &Apply, receivers: &mut Lookahead<VatId>) {
        for release in &apply.releases {
            self.holds.push(release.hold.key);
            self.ledgers.push(release.hold.key.purse.ledger());
        }
        for credit in &apply.credits {
            self.add_purse(credit.destination.vat, credit.destination.object_id);
            self.ledgers.push(credit.destination.vat.get_ledger_vat());
            if let CreditPurpose::Payout(Payout { receipt: ReceiptRoute::Direct(Some(reply)), .. }) = credit.purpose {
                receivers.push(reply.vat);
            }
        }
    }
}

impl LedgerService {
    /// Loads what `messages` will read, and appends the vats that they will answer to `receivers`.
    pub fn prefetch_messages(&self, messages: &[&Message], receivers: &mut Lookahead<VatId>) {
        let mut keys = Keys::default();
        for &message in messages {
            let MessageKind::Call { target, .. } = &message.kind else { continue };
            if target.vat.index() != 0 {
                if let Some(PurseObject { key, .. }) = PurseObject::parse(target.vat, target.object_id) {
                    keys.arrivals.push((message.sender, key));
                    if key.shard() == self.shard {
                        keys.add_source(key);
                    }
                }
                if let Some(Reference::Object(destination)) = message.references.last() {
                    keys.add_purse(destination.vat, destination.object_id);
                }
            } else if message.payload.len() <= MAX_PEEKED_BYTES
                && message.sender.role().is_some_and(Role::is_system_contract)
                && let Ok(envelope) = &Envelope::decode(message, self.shard)
            {
                keys.add_peer_message(&envelope.message, receivers);
            }
        }
        self.store.prefetch_purses(&keys.purses);
        self.store.prefetch_holds(&keys.holds);
        keys.ledgers.iter().for_each(|&ledger| self.settings.prefetch_settings(ledger));
        self.entry.prefetch_arrivals(&keys.arrivals, self.shard);
        self.entry.prefetch_calls(&keys.call_numbers);
    }
}
