//! The encoding of an [`Apply`]. It omits what follows from its message, so that a swap's fits into a payload without an allocation.
//!
//! Whatever an ordinary swap lacks is encoded with `postcard`.

use kenvat_interface::OfferId;
use kenvat_protocol::codec::{DecodeError, Reader, write_value, write_varint};
use kenvat_protocol::message::{ObjectReference, ReplyTarget};
use kenvat_protocol::{AccountId, ShardId, VatId};

use super::{Apply, Credit, CreditPurpose, HoldId, Payout, ReceiptRoute, Release, ReleaseOutcome};
use crate::ids::{Facet, HoldKey, PurseKey, PurseObject, create_local_id};
use crate::store::records::{read_amount, write_amount};

/// The id of the purse, or of its object, is combined by exclusive or with that of the receiver's first local purse.
const IS_RELATIVE: u8 = 1;
/// The outcome has only a `paid_count`, or the payout only a payer and a direct receipt.
const IS_PLAIN: u8 = 1 << 1;
const HAS_RESTRICTION: u8 = 1 << 2;
/// The account is not that of the message.
const HAS_ACCOUNT: u8 = 1 << 3;
const IS_DELEGATED: u8 = 1 << 4;
/// The payout is for the offer of the release with the same index.
const HAS_OWN_RELEASE: u8 = 1 << 5;

/// What the sender and the receiver of a message both know.
#[derive(Clone, Copy)]
struct Context {
    first_purse_id: u64,
    first_object_id: u64,
    account: AccountId,
}

impl Context {
    #[inline]
    fn new(receiver: ShardId, account: AccountId) -> Self {
        let key = PurseKey::new(VatId(0), create_local_id(receiver, 0, 0));
        let first_object_id = PurseObject { key, epoch: 0, facet: Facet::Full }.to_reference().object_id;
        Self { first_purse_id: key.id, first_object_id, account }
    }
}

#[inline]
fn select_flag(flag: u8, is_set: bool) -> u8 {
    flag * u8::from(is_set)
}

/// Returns the flag and the number that stand for `id`.
#[inline]
fn shorten_id(id: u64, base: u64) -> (u8, u64) {
    (select_flag(IS_RELATIVE, id ^ base < id), id.min(id ^ base))
}

#[inline]
fn read_id(flags: u8, base: u64, reader: &mut Reader<'_>) -> Result<u64, DecodeError> {
    Ok(reader.read_varint()? ^ if flags & IS_RELATIVE == 0 { 0 } else { base })
}

impl Release {
    #[inline]
    fn encode(&self, context: Context, output: &mut Vec<u8>) {
        let HoldId { key: HoldKey { purse, offer_key }, offer_id } = self.hold;
        let (flags, id) = shorten_id(purse.id, context.first_purse_id);
        let paid_count = match self.outcome {
            ReleaseOutcome::Paid { paid_count, awaits_payee: false, receipt: None } => Some(paid_count),
            _ => None,
        };
        output.push(flags | select_flag(IS_PLAIN, paid_count.is_some()));
        [purse.vat.0, id, offer_key].into_iter().for_each(|value| write_varint(output, value));
        output.extend_from_slice(&offer_id.to_le_bytes());
        match paid_count {
            Some(paid_count) => write_varint(output, paid_count),
            None => write_value(output, &self.outcome),
        }
    }

    #[inline]
    fn decode(context: Context, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (flags, vat) = (reader.read_u8()?, VatId(reader.read_varint()?));
        let purse = PurseKey::new(vat, read_id(flags, context.first_purse_id, reader)?);
        let key = HoldKey { purse, offer_key: reader.read_varint()? };
        let id_bytes = reader.read_exact(size_of::<OfferId>())?.try_into().map_err(|_| DecodeError::Truncated)?;
        let outcome = match flags & IS_PLAIN {
            0 => reader.read_value()?,
            _ => ReleaseOutcome::Paid { paid_count: reader.read_varint()?, awaits_payee: false, receipt: None },
        };
        Ok(Self { hold: HoldId { key, offer_id: OfferId::from_le_bytes(id_bytes) }, outcome })
    }
}

/// The `release_index` and the `offer_key` of the release with a credit's index, if there is one.
type OwnRelease = Option<(u8, u64)>;

#[inline]
fn find_own_release(releases: &[Release], index: usize) -> OwnRelease {
    Some((index.try_into().ok()?, releases.get(index)?.hold.key.offer_key))
}

impl Credit {
    #[inline]
    fn encode(&self, context: Context, own_release: OwnRelease, output: &mut Vec<u8>) {
        let Self { ref destination, account, is_delegated, ref amount, ref purpose } = *self;
        let (flags, object_id) = shorten_id(destination.object_id, context.first_object_id);
        let plain_payout = match *purpose {
            CreditPurpose::Payout(Payout {
                offer_key,
                release_index,
                payer: Some(payer),
                awaiting_payer: None,
                receipt: ReceiptRoute::Direct(Some(reply)),
                funding_time_us: None,
            }) if reply.account == account
                && release_index.is_none_or(|index| own_release == Some((index, offer_key))) =>
            {
                Some((release_index.is_none().then_some(offer_key), payer, reply))
            }
            _ => None,
        };
        output.push(
            flags
                | select_flag(IS_PLAIN, plain_payout.is_some())
                | select_flag(HAS_RESTRICTION, destination.restriction.is_some())
                | select_flag(HAS_ACCOUNT, account != context.account)
                | select_flag(IS_DELEGATED, is_delegated)
                | select_flag(HAS_OWN_RELEASE, matches!(plain_payout, Some((None, ..)))),
        );
        write_varint(output, destination.vat.0);
        write_varint(output, object_id);
        destination.restriction.iter().for_each(|restriction| write_value(output, restriction));
        if account != context.account {
            write_varint(output, account.0);
        }
        write_amount(output, amount);
        let Some((offer_key, payer, reply)) = plain_payout else { return write_value(output, purpose) };
        offer_key.into_iter().for_each(|offer_key| write_varint(output, offer_key));
        [payer, reply.vat.0, reply.call_id].into_iter().for_each(|value| write_varint(output, value));
    }

    #[inline]
    fn decode(context: Context, own_release: OwnRelease, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let flags = reader.read_u8()?;
        let has_flag = |flag| flags & flag != 0;
        let destination = ObjectReference {
            vat: VatId(reader.read_varint()?),
            object_id: read_id(flags, context.first_object_id, reader)?,
            restriction: has_flag(HAS_RESTRICTION).then(|| reader.read_value()).transpose()?,
        };
        let account = if has_flag(HAS_ACCOUNT) { AccountId(reader.read_varint()?) } else { context.account };
        let amount = read_amount(reader)?;
        let purpose = if has_flag(IS_PLAIN) {
            let (release_index, offer_key) = match own_release {
                _ if !has_flag(HAS_OWN_RELEASE) => (None, reader.read_varint()?),
                Some((index, offer_key)) => (Some(index), offer_key),
                None => return Err(DecodeError::InvalidValue { field: "flags of a credit", value: flags.into() }),
            };
            let payer = Some(reader.read_varint()?);
            let reply = ReplyTarget { vat: VatId(reader.read_varint()?), call_id: reader.read_varint()?, account };
            let receipt = ReceiptRoute::Direct(Some(reply));
            CreditPurpose::Payout(Payout {
                offer_key,
                release_index,
                payer,
                awaiting_payer: None,
                receipt,
                funding_time_us: None,
            })
        } else {
            reader.read_value()?
        };
        Ok(Self { destination, account, is_delegated: has_flag(IS_DELEGATED), amount, purpose })
    }
}

impl Apply {
    /// Appends the encoding for a message of `account` to the service of `receiver`.
    #[inline]
    pub(crate) fn encode(&self, receiver: ShardId, account: AccountId, output: &mut Vec<u8>) {
        let context = Context::new(receiver, account);
        // No settlement has the number 0.
        for value in [self.settlement_number.unwrap_or(0), self.releases.len() as u64, self.credits.len() as u64] {
            write_varint(output, value);
        }
        self.releases.iter().for_each(|release| release.encode(context, output));
        for (index, credit) in self.credits.iter().enumerate() {
            credit.encode(context, find_own_release(&self.releases, index), output);
        }
    }

    #[inline]
    pub(crate) fn decode(receiver: ShardId, account: AccountId, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let context = Context::new(receiver, account);
        let mut apply = Self::new(Some(reader.read_varint()?).filter(|&number| number != 0), account);
        let (release_count, credit_count) = (reader.read_varint_u32()?, reader.read_varint_u32()?);
        for _ in 0..release_count {
            apply.releases.push(Release::decode(context, reader)?);
        }
        for index in 0..credit_count as usize {
            apply.credits.push(Credit::decode(context, find_own_release(&apply.releases, index), reader)?);
        }
        Ok(apply)
    }
}

#[cfg(test)]
mod tests {
    use kenvat_interface::Amount;
    use kenvat_protocol::Role;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const SHARD: ShardId = ShardId(77);
    const ACCOUNT: AccountId = AccountId(5);

    fn draw_purse(random: &mut impl Rng) -> PurseKey {
        let ids = [0, 9, create_local_id(SHARD, 0, 1234), create_local_id(ShardId(3), 700, 5)];
        PurseKey::new(VatId::new(ShardId(2), Role::Ledger, 8), *ids.choose(random).unwrap())
    }

    fn draw_account(random: &mut impl Rng) -> AccountId {
        if random.random_ratio(1, 5) { AccountId(random.random()) } else { ACCOUNT }
    }

    fn draw_hold(random: &mut impl Rng) -> HoldId {
        HoldId {
            key: HoldKey { purse: draw_purse(random), offer_key: random.random_range(0..2) },
            offer_id: random.random(),
        }
    }

    fn draw_release(random: &mut impl Rng) -> Release {
        let outcome = match random.random_range(0..4) {
            0 => ReleaseOutcome::Refunded { reason: "expired".into(), reply: None },
            choice => ReleaseOutcome::Paid { paid_count: random.random(), awaits_payee: choice == 1, receipt: None },
        };
        Release { hold: draw_hold(random), outcome }
    }

    fn draw_credit(random: &mut impl Rng) -> Credit {
        let destination =
            PurseObject { key: draw_purse(random), epoch: random.random_range(0..2), facet: Facet::Deposit }
                .to_reference();
        let reply =
            ReplyTarget { vat: VatId(random.random()), call_id: random.random(), account: draw_account(random) };
        let payout = Payout {
            offer_key: random.random_range(0..2),
            release_index: random.random_ratio(3, 4).then(|| random.random_range(0..2)),
            payer: random.random_ratio(7, 8).then(|| random.random()),
            awaiting_payer: random.random_ratio(1, 8).then(|| Box::new(draw_hold(random))),
            receipt: match random.random_range(0..8) {
                0 => ReceiptRoute::Hold(draw_hold(random)),
                choice => ReceiptRoute::Direct((choice > 1).then_some(reply)),
            },
            funding_time_us: random.random_ratio(1, 8).then(|| random.random()),
        };
        Credit {
            destination: destination
                .attenuate(random.random_ratio(1, 4).then(|| vec!["deposit".into()]), None)
                .unwrap(),
            account: draw_account(random),
            is_delegated: random.random(),
            amount: if random.random() { Amount::Units(random.random()) } else { Amount::Items(vec![7, 3, u64::MAX]) },
            purpose: if random.random_ratio(1, 8) {
                CreditPurpose::Fee(vec![draw_hold(random)])
            } else {
                CreditPurpose::Payout(payout)
            },
        }
    }

    #[test]
    fn random_decisions_survive_the_encoding_and_no_prefix_decodes() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let mut apply = Apply::new(random.random::<bool>().then(|| random.random_range(1..=u64::MAX)), ACCOUNT);
            apply.releases.extend((0..random.random_range(0..3)).map(|_| draw_release(random)));
            apply.credits.extend((0..random.random_range(0..3)).map(|_| draw_credit(random)));
            let mut encoded = Vec::new();
            apply.encode(SHARD, ACCOUNT, &mut encoded);
            let decode_prefix = |length| Apply::decode(SHARD, ACCOUNT, &mut Reader::new(&encoded[..length]));
            assert_eq!(format!("{:?}", decode_prefix(encoded.len()).unwrap()), format!("{apply:?}"));
            assert!(decode_prefix(random.random_range(0..encoded.len())).is_err());
        }
    }
}
