//! The methods that take an idempotency key: the scope of each one's keys, and the arguments that a repeat must match.

use kenvat::rights::limits::MAX_MEMO_BYTES;
use kenvat::rights::{Amount, IdempotencyKey, Mint, Purse, PurseId, PurseRef, Receipt, SubmittedOffer, Terms};
use kenvat::system::get_reference_target;
use kenvat::{Encode, Reference, Reply, Result, get_target_object};

use super::{Completion, ResultKind, ScopedKey, weigh_receipt_items};
use crate::facets::{Facet, identify_purse, is_purse_object};
use crate::offers::OfferRequest;
use crate::operations::{Operation, Transfer};
use crate::{LedgerState, check_text_size};

/// The scope of the mint's keys, which is no purse's id.
const MINT_SCOPE: PurseId = u64::MAX;
/// JSON has these offer keys as plain numbers.
const OFFER_KEY_MASK: u64 = (1 << 53) - 1;

/// Takes the place of the methods with these names in [`Purse`].
#[kenvat::interface]
pub trait KeyedPurse {
    /// Moves an amount to another purse of the same ledger, once for each `idempotency_key`.
    fn transfer(
        &mut self,
        destination: PurseRef,
        amount: Amount,
        memo: Option<&str>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result;
    /// Moves an amount into a new purse of the caller's account, once for each `idempotency_key`.
    fn withdraw(
        &mut self,
        amount: Amount,
        partition: Option<u32>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply<PurseRef>,
    ) -> Result;
}

/// Takes the place of the methods with these names in [`Mint`].
#[kenvat::interface]
pub trait KeyedMint {
    /// Moves an amount out of the treasury, once for each `idempotency_key`.
    fn issue(
        &mut self,
        destination: PurseRef,
        amount: Amount,
        metadata: Option<&str>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result;
    /// Moves an amount back into the treasury, once for each `idempotency_key`.
    fn redeem(
        &mut self,
        source: PurseRef,
        amount: Amount,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result;
}

/// The lowest bit of a fingerprint tells offers from other operations, even after an offer has failed.
pub fn is_offer_fingerprint(fingerprint: u64) -> bool {
    fingerprint & 1 == 1
}

impl LedgerState {
    /// Scopes `key` to the purse or the spending facet that was called. The calls of a closed purse can still be repeated.
    fn scope_purse_key<'a>(&mut self, key: IdempotencyKey<'a>) -> Result<ScopedKey<'a>> {
        let scope = self.resolve_spender(get_target_object())?;
        self.scope_key(scope, key)
    }

    /// Returns the id of the record for `key` in the current call, whose target is the purse or the mint `object_id`.
    pub fn locate_key(&mut self, object_id: u64, key: IdempotencyKey<'_>) -> Option<u64> {
        let scope = if is_purse_object(object_id) { self.resolve_spender(object_id).ok()? } else { MINT_SCOPE };
        Some(self.scope_key(scope, key).ok()?.record_id)
    }

    /// Returns the hash of a method and its arguments. `create_arguments` returns those with the given `amounts`.
    ///
    /// An empty amount has two encodings, so a repeat gets the hash of the one that the first call used.
    fn compute_fingerprint<A: Encode, const N: usize>(
        &self,
        (key, is_offer): (ScopedKey<'_>, bool),
        amounts: [&Amount; N],
        create_arguments: impl Fn([Amount; N]) -> A,
    ) -> u64 {
        let hash_amounts = |amounts| self.keys.hash_value(&create_arguments(amounts))[0] << 1 | u64::from(is_offer);
        let record = amounts.iter().any(|amount| amount.is_empty()).then(|| self.keys.records.get(key.record_id));
        let hash_variant = |array_bits: usize| {
            hash_amounts(core::array::from_fn(|index| match amounts[index] {
                amount if !amount.is_empty() => amount.clone(),
                _ if array_bits >> index & 1 == 1 => Amount::from([]),
                _ => Amount::Units(0),
            }))
        };
        let stored = record.flatten().map(|record| record.fingerprint);
        stored.filter(|&stored| (1..1 << N).any(|bits| hash_variant(bits) == stored)).unwrap_or_else(|| hash_variant(0))
    }

    /// Repeats the operation of `key`, or calls `start` with the right to reply that records its result.
    fn run_once<T, U>(
        &mut self,
        (key, fingerprint): (ScopedKey<'_>, u64),
        (kind, item_weight): (ResultKind, u32),
        reply: &mut Reply<T>,
        start: impl FnOnce(&mut Self, &mut Reply<U>) -> Result<Completion>,
    ) -> Result {
        let mut reply = reply.take().cast();
        let result = match self.repeat_operation(key, fingerprint, &mut reply) {
            Ok(false) => self.start_operation((key, fingerprint), (kind, item_weight), &mut reply, |ledger, reply| {
                start(ledger, &mut reply.cast())
            }),
            result => result.map(drop),
        };
        reply.send_if_error(result);
        Ok(())
    }

    /// A function pays fuel for its costliest path, so unkeyed transfers would pay for this one if it were inlined.
    #[inline(never)]
    fn transfer_once(
        &mut self,
        key: IdempotencyKey<'_>,
        (destination, amount, memo): (PurseRef, Amount, Option<&str>),
        reply: &mut Reply,
    ) -> Result {
        let (key, purse) = (self.scope_purse_key(key)?, identify_purse(&destination));
        let fingerprint =
            self.compute_fingerprint((key, false), [&amount], |[amount]| ("transfer", purse, amount, memo));
        self.run_once((key, fingerprint), (ResultKind::Transfer, 0), reply, |ledger, reply| {
            let source = ledger.resolve_target(Facet::Spending)?;
            check_text_size("memo", memo, MAX_MEMO_BYTES)?;
            let transfer =
                Transfer::new(source, ledger.resolve_destination(&destination)?, amount, memo.map(Into::into));
            ledger.check_amount_type(&transfer.amount)?;
            if ledger.options.policy.is_none()
                && ledger.partitions.find_remote_partition(transfer.destination).is_none()
            {
                return Ok(Completion::Immediate(ledger.execute_local_transfer(&transfer)));
            }
            ledger.submit_operation(Operation::Transfer(transfer, reply.take()));
            Ok(Completion::Pending)
        })
    }

    pub fn submit_keyed_offer(
        &mut self,
        key: IdempotencyKey<'_>,
        (agent, destination, terms): (Reference, PurseRef, Terms),
        reply: &mut Reply<SubmittedOffer>,
    ) -> Result {
        let (key, source) = (self.scope_purse_key(key)?, self.resolve_target(Facet::Spending));
        let mut offer_key = key.checksum & OFFER_KEY_MASK;
        while source.as_ref().is_ok_and(|source| self.purses[source.purse].offers.contains_key(offer_key)) {
            offer_key = (offer_key + 1) & OFFER_KEY_MASK;
        }
        let fingerprint = self.compute_fingerprint((key, true), [&terms.give, &terms.want], |[give, want]| {
            let is_cancellable = Some(terms.is_cancellable != Some(false));
            let terms = Terms { give, want, data: terms.data.clone(), is_cancellable, ..terms };
            ("submit_offer", get_reference_target(&agent), identify_purse(&destination), terms)
        });
        let result_type = (ResultKind::Offer(offer_key), weigh_receipt_items(&terms.give, &terms.want));
        self.run_once((key, fingerprint), result_type, reply, |ledger, reply| {
            let request = OfferRequest { source: source?, offer_key, agent, destination, terms };
            request.check_arguments()?;
            ledger.check_amount_type(&request.terms.give)?;
            ledger.submit_operation(Operation::Offer(request, reply.take()));
            Ok(Completion::Pending)
        })
    }

    pub fn request_keyed_receipt(&mut self, key: IdempotencyKey<'_>, reply: &mut Reply<Receipt>) -> Result {
        let (key, mut reply) = (self.scope_purse_key(key)?, reply.take().cast());
        let result = self.wait_for_keyed_receipt(key, &mut reply);
        reply.send_if_error(result);
        Ok(())
    }
}

#[kenvat::facet]
impl KeyedPurse for LedgerState {
    fn transfer(
        &mut self,
        destination: PurseRef,
        amount: Amount,
        memo: Option<&str>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result {
        let Some(key) = idempotency_key else { return Purse::transfer(self, destination, amount, memo, reply) };
        self.transfer_once(key, (destination, amount, memo), reply)
    }

    fn withdraw(
        &mut self,
        amount: Amount,
        partition: Option<u32>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply<PurseRef>,
    ) -> Result {
        let Some(key) = idempotency_key else { return self.submit_withdrawal(amount, partition, reply) };
        let key = self.scope_purse_key(key)?;
        let fingerprint = self.compute_fingerprint((key, false), [&amount], |[amount]| ("withdraw", amount, partition));
        self.run_once((key, fingerprint), (ResultKind::Withdrawal, 0), reply, |ledger, reply| {
            ledger.check_amount_type(&amount)?;
            ledger.submit_withdrawal(amount, partition, reply).map(|()| Completion::Pending)
        })
    }
}

#[kenvat::facet]
impl KeyedMint for LedgerState {
    fn issue(
        &mut self,
        destination: PurseRef,
        amount: Amount,
        metadata: Option<&str>,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result {
        let start_issue = |ledger: &mut Self, reply: &mut Reply| {
            let transfer = ledger.create_issue(&destination, amount.clone(), metadata)?;
            if ledger.options.policy.is_none() && !ledger.partitions.is_partitioned() {
                return Ok(Completion::Immediate(ledger.execute_issue(&transfer, metadata)));
            }
            ledger.submit_operation(Operation::Issue(transfer, reply.take(), metadata.map(Into::into)));
            Ok(Completion::Pending)
        };
        let Some(key) = idempotency_key else {
            if let Completion::Immediate(result) = start_issue(self, reply)? {
                reply.send_result(result);
            }
            return Ok(());
        };
        let (key, purse) = (self.scope_key(MINT_SCOPE, key)?, identify_purse(&destination));
        let fingerprint =
            self.compute_fingerprint((key, false), [&amount], |[amount]| ("issue", purse, amount, metadata));
        self.run_once((key, fingerprint), (ResultKind::Transfer, 0), reply, start_issue)
    }

    fn redeem(
        &mut self,
        source: PurseRef,
        amount: Amount,
        idempotency_key: Option<IdempotencyKey<'_>>,
        reply: &mut Reply,
    ) -> Result {
        let Some(key) = idempotency_key else { return Mint::redeem(self, source, amount, reply) };
        let (key, purse) = (self.scope_key(MINT_SCOPE, key)?, identify_purse(&source));
        let fingerprint = self.compute_fingerprint((key, false), [&amount], |[amount]| ("redeem", purse, amount));
        self.run_once((key, fingerprint), (ResultKind::Transfer, 0), reply, |ledger, reply| {
            Mint::redeem(ledger, source, amount, reply).map(|()| Completion::Pending)
        })
    }
}
