//! Loads the records of several messages into the processor's cache before the first of them runs.

use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::prefetch::Lookahead;
use kenvat_protocol::{Role, VatId};

use crate::LedgerService;
use crate::ids::{HoldKey, PurseKey, PurseObject};
use crate::messages::{Envelope, PeerMessage};
use crate::settlement::{Apply, CreditPurpose, Payout, ReceiptRoute};

/// A longer message is not worth decoding twice.
const MAX_PEEKED_BYTES: usize = 128;

#[derive(Default)]
struct Keys {
    purses: Lookahead<PurseKey>,
    holds: Lookahead<HoldKey>,
    ledgers: Lookahead<VatId>,
    /// Each with its ledger.
    callers: Lookahead<(VatId, VatId)>,
}

impl Keys {
    #[inline]
    fn add_purse(&mut self, vat: VatId, object_id: u64) -> Option<PurseKey> {
        PurseObject::parse(vat, object_id).map(|purse| purse.key).inspect(|&purse| self.purses.push(purse))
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
                let (source, ledger) = (keys.add_purse(target.vat, target.object_id), target.vat.get_ledger_vat());
                keys.holds.extend(source.map(|purse| HoldKey { purse, offer_key: 0 }));
                if let Some(Reference::Object(destination)) = message.references.last() {
                    keys.add_purse(destination.vat, destination.object_id);
                }
                keys.ledgers.push(ledger);
                keys.callers.push((message.sender, ledger));
            } else if message.payload.len() <= MAX_PEEKED_BYTES
                && message.sender.role() == Some(Role::Escrow)
                && let Ok(Envelope { message: PeerMessage::Apply(apply), .. }) = &Envelope::decode(message, self.shard)
            {
                keys.add_decision(apply, receivers);
            }
        }
        self.store.prefetch_purses(&keys.purses);
        self.store.prefetch_holds(&keys.holds);
        keys.ledgers.iter().for_each(|&ledger| self.settings.prefetch_settings(ledger));
        self.entry.prefetch_callers(&keys.callers);
    }
}
