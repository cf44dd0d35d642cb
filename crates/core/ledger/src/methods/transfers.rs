//! Moves an amount between two purses, or into a new one.
//!
//! On one shard, the debit and the credit are one operation. Otherwise the debit leaves a [`Reservation`], and the credit follows
//! in a message from the entry. Either way a source's error precedes a destination's.

use kenvat_interface::{Amount, Deposit, EntryKind, PurseId, choose_partition};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::state::StateError;
use kenvat_protocol::{ShardId, Status};
use kenvat_shard_state::{Failure, Flow, outgoing};

use super::keys::{KeyStatus, NewKey};
use super::{Clearance, Progress, add_context, return_if_waiting};
use crate::call::{Call, Method, Placement, Transfer};
use crate::ids::{LedgerObject, PurseKey};
use crate::journal::Details;
use crate::messages::{CreditResult, Debit};
use crate::operation::{Answer, Operation};
use crate::policy::Verdict;
use crate::settings::Settings;
use crate::steps::{Reservation, Wait};
use crate::store::{Access, check_amount_type, is_final_failure};

const LISTENER_METHOD: &str = "handle_deposit";

/// A purse that can take a call's amount now.
struct Recipient {
    purse: PurseKey,
    listener: Option<ObjectReference>,
}

fn get_memo(call: &Call) -> Option<&str> {
    if let Method::Transfer(transfer) = &call.method { transfer.memo.as_deref() } else { None }
}

/// Only the entry of the purse or the treasury that was called has the call's key, which the other side must not learn.
fn create_details(call: &Call, kind: EntryKind, counterparty: Option<PurseId>) -> Details<'_> {
    let has_key = (kind == EntryKind::Debit) == (call.get_source() == call.target);
    let key = call.get_key().filter(|_| has_key).map(|key| &*key.text);
    let (account, is_seizure) = (Some(call.owner.account), call.is_enforcement());
    Details { counterparty, memo: get_memo(call), key, account, is_seizure, ..Details::default() }
}

impl Operation<'_> {
    /// Succeeds without a wait if `amount` can leave `source` now.
    #[inline]
    pub(super) fn check_debit(
        &mut self,
        call: &Call,
        (source, amount): (Access, &Amount),
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Option<Wait>, Failure> {
        if call.get_key().is_some() {
            check_amount_type(settings.is_fungible(), amount)?;
        }
        if let Some(wait) = self.check_verdict(call, settings, clearance.verdict)? {
            return Ok(Some(wait));
        }
        settings.check_unfrozen()?;
        self.check_journal_space(settings, source.purse)?;
        if let Some(wait) = self.check_journal_window(settings, source.purse, call.owner.account) {
            return Ok(Some(wait));
        }
        if !clearance.is_first_at_balance && !self.may_pass_waiters(source.purse, clearance.step) {
            return Ok(Some(Wait::Balance(source.purse)));
        }
        match self.service.store.check_debit(source, amount, self.host) {
            Err(Failure::Refused(refusal))
                if is_final_failure(refusal.status, &refusal.reason)
                    && self.service.steps.has_reservation(source.purse) =>
            {
                Ok(Some(Wait::Balance(source.purse)))
            }
            result => self.check_debit_permitted(call, result?).map(|()| None),
        }
    }

    /// Returns the source of a transfer, or what the transfer waits for.
    #[inline]
    fn check_transfer(
        &mut self,
        call: &Call,
        transfer: &Transfer,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Result<Access, Wait>, Failure> {
        let source = self.resolve_source(call, settings)?;
        let wait = self.check_debit(call, (source, &transfer.amount), settings, clearance);
        if let Some(text) = &transfer.metadata {
            self.service.store.check_metadata(call.ledger, transfer.amount.items(), text, self.host)?;
            // An item can return to the treasury before the reservation of its last issue has ended.
            if matches!(wait, Ok(None)) && self.service.steps.has_pending_metadata(call.ledger, transfer.amount.items())
            {
                return Ok(Err(Wait::Balance(source.purse)));
            }
        }
        Ok(wait?.map_or(Ok(source), Err))
    }

    #[inline]
    pub(super) fn run_transfer(
        &mut self,
        call: &Call,
        transfer: &Transfer,
        key: Option<NewKey>,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let destination = call.get_route().destination.expect("a transfer with valid arguments has a destination");
        let is_local = destination.shard() == self.shard();
        return_if_waiting!((!is_local && clearance.step.is_none()).then_some(Wait::Clearance));
        let source = match self.check_transfer(call, transfer, settings, clearance)? {
            Ok(source) => source,
            Err(wait) => return Ok(Progress::Wait(wait)),
        };
        if !is_local {
            self.take_amount(call, source, Some(destination.id), settings)?;
            let reservation = Reservation { source: Some(source), key, is_early: false };
            return Ok(Progress::Reserved(reservation, Debit::new(Some(source), destination.shard(), 0)));
        }
        let recipient = self.check_recipient(call, &transfer.amount, settings)?;
        self.take_amount(call, source, Some(destination.id), settings)?;
        self.give_amount(call, Some(source.purse.id), recipient, settings)?;
        self.record_success(call, key, None)?;
        Ok(Progress::from_value(&()))
    }

    /// Reserves the debit of a transfer before its turn, if it succeeds without a wait. Otherwise nothing changes.
    ///
    /// A ledger with a journal has no early debits, because its entries would not be in call order.
    pub fn reserve_early(
        &mut self,
        call: &Call,
        verdict: &Verdict,
    ) -> Result<Option<(Reservation, Debit)>, StateError> {
        let mut try_debit = || -> Result<_, Failure> {
            let settings = self.load_settings(call.ledger)?;
            let (Method::Transfer(transfer), Some(destination)) = (&call.method, call.get_route().destination) else {
                return Ok(None);
            };
            let key = match self.look_up_key(call, &settings)? {
                _ if settings.has_journal() => return Ok(None),
                KeyStatus::Absent => None,
                KeyStatus::Unused(key) => {
                    self.service.store.check_key_quota(call.ledger, call.owner, self.host).map(|()| Some(key))?
                }
                KeyStatus::Stored(..) | KeyStatus::Reserved(_) => return Ok(None),
            };
            let clearance = Clearance { step: None, verdict, is_first_at_balance: true };
            let Ok(source) = self.check_transfer(call, transfer, &settings, &clearance)? else { return Ok(None) };
            self.take_amount(call, source, Some(destination.id), &settings)?;
            let reservation = Reservation { source: Some(source), key, is_early: true };
            Ok(Some((reservation, Debit::new(Some(source), destination.shard(), 0))))
        };
        try_debit().or_else(|failure| failure.into_refusal().map(|_| None))
    }

    /// Runs `withdraw` or `create_purse`.
    pub(super) fn run_purse_creation(
        &mut self,
        call: &Call,
        placement: Placement,
        key: Option<NewKey>,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let amount = call.get_debit_amount();
        let source = amount.map(|_| self.resolve_source(call, settings)).transpose()?;
        let (shard, partition) = self.place_purse(call, placement, settings)?;
        return_if_waiting!(match source.zip(amount) {
            Some(debit) => self.check_debit(call, debit, settings, clearance)?,
            None => self.check_verdict(call, settings, clearance.verdict)?,
        });
        if !self.is_registered(call.ledger, shard) {
            return Ok(Progress::Wait(Wait::Registration(call.ledger, call.owner.account, shard)));
        }
        if shard != self.shard() {
            return_if_waiting!(clearance.step.is_none().then_some(Wait::Clearance));
            source.map(|source| self.take_amount(call, source, None, settings)).transpose()?;
            let reservation = Reservation { source, key, is_early: false };
            return Ok(Progress::Reserved(reservation, Debit::new(source, shard, partition)));
        }
        self.register_account(call.ledger, call.owner.account)?;
        let purse = self.service.store.create_purse(settings.describe_new_purse(partition), call.owner, self.host)?;
        if let Some(source) = source {
            self.take_amount(call, source, Some(purse.id), settings)?;
            self.give_amount(call, Some(source.purse.id), Recipient { purse, listener: None }, settings)?;
        }
        self.record_success(call, key, Some(purse))?;
        Ok(Progress::Answered(Answer::from_new_purse(Some(purse))))
    }

    /// Returns the shard and the partition of a new purse.
    fn place_purse(&self, call: &Call, placement: Placement, settings: &Settings) -> Result<(ShardId, u32), Failure> {
        let (count, caller_shard) = (settings.partition_count(), call.caller.shard());
        let caller_partition = choose_partition(call.caller.0, count);
        Ok(match placement {
            Placement::Partition(partition) if partition >= count => {
                let reason = format!("`partition` {partition} is not below partition_count {count}");
                return Err(Failure::new_refusal(Status::InvalidArgument, reason));
            }
            Placement::Partition(partition) if count > 1 => {
                (settings.partitions[partition as usize].shard(), partition)
            }
            Placement::Partition(_) | Placement::CallerShard => (caller_shard, caller_partition),
            Placement::Near(shard) | Placement::Substitute(shard) => (shard, caller_partition),
            Placement::Spread(index) => {
                let shard = ShardId((index % u64::from(self.host.get_shard_count())) as u32 + 1);
                (shard, (index % u64::from(count)) as u32)
            }
        })
    }

    /// Checks the destination of a transfer, which is on this shard.
    #[inline]
    fn check_recipient(&mut self, call: &Call, amount: &Amount, settings: &Settings) -> Result<Recipient, Failure> {
        let purse = match call.get_destination() {
            Some(LedgerObject::Purse(purse)) => {
                self.resolve_purse(purse).map_err(|failure| add_context(failure, "destination"))?.purse
            }
            _ => self.check_target(call, settings).map(|()| PurseKey::from_treasury(call.ledger))?,
        };
        self.service.store.check_credit(purse, amount, call.owner, self.host)?;
        // The payee relies on hearing of every transfer, unless it has restricted the listener itself.
        let listener = self.service.store.read_listener(purse, self.host)?;
        let listener = listener.filter(|listener| listener.permits(LISTENER_METHOD.as_bytes(), self.host.get_time()));
        if let Some(listener) = &listener {
            let flow = Flow { target: listener.vat, account: call.owner.account };
            self.host.get_admission().admit_call(call.ledger, flow, false)?;
        }
        Ok(Recipient { purse, listener })
    }

    /// Takes an amount that [`Self::check_debit`] has accepted.
    #[inline]
    fn take_amount(
        &mut self,
        call: &Call,
        source: Access,
        destination: Option<PurseId>,
        settings: &Settings,
    ) -> Result<(), StateError> {
        let Some(amount) = call.get_debit_amount() else { return Ok(()) };
        self.apply_checked_debit(source, amount)?;
        self.record_entry(
            settings,
            EntryKind::Debit,
            source.purse,
            amount,
            create_details(call, EntryKind::Debit, destination),
        )
    }

    /// A refusal here would follow other changes, so it stops the shard instead of leaving a call half done.
    #[inline]
    pub(super) fn apply_checked_debit(&mut self, source: Access, amount: &Amount) -> Result<(), StateError> {
        self.service.store.debit(source, amount, self.host).or_else(|failure| {
            let reason = failure.into_refusal()?.reason;
            Err(StateError(format!("a checked debit of purse {} has failed: {reason}", source.purse.id)))
        })
    }

    #[inline]
    fn give_amount(
        &mut self,
        call: &Call,
        source: Option<PurseId>,
        Recipient { purse, listener }: Recipient,
        settings: &Settings,
    ) -> Result<(), StateError> {
        let (Some(amount), Some(source)) = (call.get_debit_amount(), source) else { return Ok(()) };
        self.service.store.credit(purse, amount, self.host)?;
        self.record_entry(
            settings,
            EntryKind::Credit,
            purse,
            amount,
            create_details(call, EntryKind::Credit, Some(source)),
        )?;
        if let Some(listener) = listener {
            let deposit =
                Deposit { source, destination: purse.id, amount: amount.clone(), memo: get_memo(call).map(Into::into) };
            let notification = outgoing::Call::new(listener, LISTENER_METHOD, &(deposit,));
            self.send_message(notification.into_message(call.ledger, call.owner.account));
        }
        Ok(())
    }

    /// Stores what a successful call leaves at its source: its key, and the metadata of its items.
    #[inline]
    fn record_success(
        &mut self,
        call: &Call,
        key: Option<NewKey>,
        new_purse: Option<PurseKey>,
    ) -> Result<(), StateError> {
        if let Method::Transfer(Transfer { amount, metadata: Some(text), .. }) = &call.method {
            self.service.store.insert_metadata(call.ledger, amount.items(), text, self.host)?;
        }
        key.map_or(Ok(()), |key| self.store_success(call, key, new_purse))
    }

    /// The second half of a call whose step is on another shard, or has reserved early. It never waits.
    pub fn credit_reserved_amount(&mut self, call: &Call, debit: Debit) -> Result<CreditResult, StateError> {
        let mut credited = None;
        let mut try_credit = || -> Result<_, Failure> {
            let settings = self.load_settings(call.ledger)?;
            let key = match self.look_up_remote_key(call, &settings)? {
                Ok(key) => key,
                Err(first_result) => return Ok(first_result.map(|()| None)?),
            };
            if let Some(failure) = &debit.failure {
                key.map(|key| self.store_failure(call, key, &failure.to_refusal())).transpose()?;
                return Err(failure.to_refusal().into());
            }
            let (recipient, new_purse) = match &call.method {
                Method::Transfer(transfer) => (self.check_recipient(call, &transfer.amount, &settings)?, None),
                _ => {
                    self.register_account(call.ledger, call.owner.account)?;
                    let new_purse = settings.describe_new_purse(debit.partition);
                    let purse = self.service.store.create_purse(new_purse, call.owner, self.host)?;
                    (Recipient { purse, listener: None }, Some(purse))
                }
            };
            self.give_amount(call, debit.source, recipient, &settings)?;
            credited = Some((call.ledger, call.get_debit_amount().map_or(0, Amount::count)));
            key.map(|key| self.store_success(call, key, None)).transpose()?;
            Ok(new_purse)
        };
        let answer = match try_credit() {
            Ok(new_purse) => Ok(new_purse),
            Err(failure) => Err(failure.into_refusal()?.into()),
        };
        Ok(CreditResult { credited, answer })
    }

    /// Ends a reservation whose amount the destination has got. After a loss of data, `result` can have an error all the same.
    pub fn commit_debit(
        &mut self,
        call: &Call,
        reservation: &Reservation,
        result: &CreditResult,
    ) -> Result<(), StateError> {
        match &result.answer {
            Ok(new_purse) => self.record_success(call, reservation.key, *new_purse),
            Err(error) => reservation.key.map_or(Ok(()), |key| self.store_failure(call, key, &error.to_refusal())),
        }
    }

    /// Returns a reserved amount to its source. No error of a destination consumes a key.
    pub fn return_debit(&mut self, call: &Call, reservation: &Reservation) -> Result<(), StateError> {
        let (Some(source), Some(amount)) = (reservation.source, call.get_debit_amount()) else { return Ok(()) };
        self.service.store.reverse_debit(source, amount, self.host)?;
        // Also if the debit has preceded the journal, whose entries have shown the balance without it.
        let settings = self.get_settings(call.ledger)?;
        self.record_entry(&settings, EntryKind::Reversal, source.purse, amount, Details::default())
    }
}

impl Debit {
    fn new(source: Option<Access>, shard: ShardId, partition: u32) -> Self {
        Self { source: source.map(|source| source.purse.id), shard, partition, failure: None }
    }
}
