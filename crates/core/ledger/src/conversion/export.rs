//! Decodes the export of a Wasm ledger, whose state has version 1 (release 0.1.0) to 5 (0.3.0).
//!
//! A chunk is a sequence of records, each a CBOR byte string for its payload and an array for its handles. The records form
//! [`Section`]s. A section of elements wraps each in an array, and ends with null.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kenvat_interface::limits::{DEFAULT_KEY_RETENTION_US, DEFAULT_POLICY_TIMEOUT_US};
use kenvat_interface::{
    Amount, ByteString, Decode, DecodeOwned, Decoder, Handle, ItemRange, LedgerOptions, OfferId, PurseId, Result,
    Supply, decode_payload, ensure, format_error,
};

use kenvat_protocol::message::{ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, OverloadCause, Role, ShardId, VatId};
use kenvat_shard_state::create_overload_refusal;
use kenvat_shard_state::object_ids::get_kernel_vat;
use kenvat_shard_state::outgoing::Call;

use super::actions::Action;
use super::calls::{PendingOperation, WaitingCall, is_caller};
use super::messages::{AwaitedDeposit, ConversionMessage, EncodedMessage, UNKNOWN_KEY_EPOCH, create_lost_refusal};
use super::{ExportedTotals, SlotReader};
use crate::ids::{Epoch, HoldKey, PurseKey, ROW_BITS};
use crate::journal::{JournalPosition, JournalSettings, JournalSize, Numbering};
use crate::messages::PeerMessage;
use crate::registration::RegistrationMessage;
use crate::settings::Settings;
use crate::store::{
    FixedPurse, Hold, KeyId, KeyRecord, KeyState, KeyWaiter, KeyedResult, SpendingFacet, encode_own_call_id,
};

const SDK_VERSION: u64 = 1;
const LAST_STATE_VERSION: u64 = 5;
const KEY_BUCKET_US: u64 = 10_000_000;
const MAX_ACTION_RANGE_COUNT: usize = 256;
const HOLDS_PER_CHECK: usize = 64;
const EPOCH_COUNT: Epoch = 1 << 14;
/// The low bits of the call id of a partition's request to another.
const REMOTE_CALL_SHIFT: u32 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Section {
    SdkVersion,
    StateVersion,
    /// One record that the service does not need.
    SkippedRecord,
    SkippedElements,
    Options,
    Counters,
    PurseCount,
    Purse,
    Offers,
    Accounts,
    Items,
    Metadata,
    Operations,
    SpendingLimits,
    Listeners,
    Settlements,
    Mint,
    Revocations,
    Journal,
    JournalHeads,
    KeySecret,
    KeyBuckets,
    Keys,
    KeyProgress,
    Waiters {
        awaits_receipt: bool,
    },
    SharedAuditor,
    Numbering,
    RevocationTimes,
    RemoteCalls,
}

/// The sections that each version of the state has added.
const SECTIONS_BY_VERSION: [&[Section]; LAST_STATE_VERSION as usize] = {
    use Section::*;
    [
        &[Options, Counters, PurseCount, Accounts, Items, Metadata, Operations, SpendingLimits, Listeners],
        &[SkippedRecord, SkippedElements, Settlements, Mint, Revocations],
        &[Journal, JournalHeads],
        &[KeySecret, KeyBuckets, Keys],
        &[SkippedRecord, SharedAuditor, Numbering, RevocationTimes, RemoteCalls],
    ]
};

/// A hold as `check_holds` names it, by its offer's id, its purse and its offer key.
type CheckedHold = (OfferId, (PurseId, u64));

/// The stage, the purse and the caller of a lane, and whether the lock is exclusive.
type Lock = ((Skipped, PurseId, u64), bool);

/// Any value. Its handles stay in their table.
pub struct Skipped;

impl Decode<'_> for Skipped {
    fn decode(decoder: &mut Decoder<'_>) -> Result<Self> {
        decoder.skip_value().map(|_| Self)
    }
}

#[derive(Decode)]
#[value(crate = kenvat_interface, positional)]
struct ExportedHold {
    amount: Amount,
    escrow: u64,
    offer_id: OfferId,
    account: u64,
    _weight: u32,
    is_cancellable: bool,
    is_cancel_sent: bool,
    spending_facet: Option<PurseId>,
}

#[derive(Decode)]
#[value(crate = kenvat_interface)]
enum OfferEntry {
    /// The section of the operations has the offer.
    Pending(Skipped),
    Held(ExportedHold),
}

#[derive(Decode)]
#[value(crate = kenvat_interface)]
enum ResultKind {
    Transfer,
    Withdrawal,
    Offer(u64),
}

#[derive(Decode)]
#[value(crate = kenvat_interface)]
enum RemotePurpose {
    Deposit(Skipped),
    Setting(Skipped),
    Reset,
    ResetFlush,
    Fees(Skipped),
}

struct ExportedKey {
    checksum: u64,
    fingerprint: u64,
    account: AccountId,
    /// The next key of its expiry bucket.
    next_id: u64,
    result: Vec<u8>,
}

/// One record, whose handles are taken as it is decoded.
struct Record<'a, 'b> {
    vat: VatId,
    payload: &'a [u8],
    handles: Vec<Handle>,
    read_slot: &'a mut SlotReader<'b>,
}

impl Record<'_, '_> {
    fn decode<T: DecodeOwned>(&mut self) -> Result<T> {
        decode_payload(self.payload, &mut self.handles)
    }

    fn decode_element<T: DecodeOwned>(&mut self) -> Result<T> {
        self.decode::<(T,)>().map(|(element,)| element)
    }

    /// A right to reply that is not in the c-list has no account of its own, and gets `account`.
    fn resolve_handle(&mut self, Handle { kind, value }: Handle, account: AccountId) -> Option<Reference> {
        match kind {
            0 => None,
            Handle::SLOT => (self.read_slot)(value),
            Handle::OWN => Some(Reference::Object(ObjectReference::new(self.vat, value))),
            _ if kind & Handle::REPLY_FLAG == 0 => Some(Reference::Object(ObjectReference::new(VatId(kind), value))),
            _ => {
                Some(Reference::Reply(ReplyTarget { vat: VatId(kind & !Handle::REPLY_FLAG), call_id: value, account }))
            }
        }
    }

    fn resolve_object(&mut self, handle: Handle) -> Option<ObjectReference> {
        if let Some(Reference::Object(object)) = self.resolve_handle(handle, AccountId(0)) {
            Some(object)
        } else {
            None
        }
    }

    fn resolve_reply(&mut self, handle: Option<Handle>, account: AccountId) -> Option<ReplyTarget> {
        if let Some(Reference::Reply(reply)) = self.resolve_handle(handle?, account) { Some(reply) } else { None }
    }
}

pub struct ExportDecoder {
    pub vat: VatId,
    pub actions: VecDeque<Action>,
    /// The first is being read.
    sections: VecDeque<Section>,
    pub(super) settings: Settings,
    /// By purse, its epoch and the id of the last operation that was requested before that epoch.
    pub(super) revocations: BTreeMap<PurseId, (Epoch, u64)>,
    /// By purse and epoch, when that ended.
    revocation_times: BTreeMap<PurseId, Vec<u64>>,
    /// By escrow, the holds that are in no request for a check yet.
    unchecked_holds: BTreeMap<VatId, Vec<CheckedHold>>,
    waiting_offers: Vec<HoldKey>,
    totals: ExportedTotals,
    issued_count: u32,
    purse_count: u32,
    /// The index and the id of the last purse record.
    last_purse: Option<(u32, PurseId)>,
    /// The accounts that have purses.
    accounts: BTreeSet<AccountId>,
    /// The ranges of one purse that are in no action yet.
    open_ranges: (PurseId, Vec<ItemRange>),
    pub(super) waiting_calls: Vec<WaitingCall>,
    /// By the id of the remote call.
    awaited_deposits: BTreeMap<u64, AwaitedDeposit>,
    journal_position: JournalPosition,
    /// The first key of each expiry bucket.
    key_buckets: BTreeMap<u64, u64>,
    /// The finished keys by record id. The lists of their buckets can be followed only at the end.
    finished_keys: BTreeMap<u64, ExportedKey>,
    /// The last key in progress, with its record id.
    pending_key: Option<(u64, ExportedKey)>,
    /// By record id, the vat of the first waiter of each key in progress.
    pub(super) key_callers: BTreeMap<u64, VatId>,
    /// The messages to this shard that end or advance keys in progress.
    key_messages: Vec<(AccountId, PeerMessage)>,
}

impl ExportDecoder {
    pub fn new(vat: VatId, issuer: AccountId) -> Self {
        let settings = Settings {
            ledger: vat.get_ledger_vat(),
            issuer,
            name: String::new(),
            supply: Supply::Units(0),
            partitions: vec![vat],
            policy_timeout_us: DEFAULT_POLICY_TIMEOUT_US,
            version: 0,
            policy: None,
            is_policy_exempt: false,
            is_seizable: false,
            freeze_versions: [None; 2],
            journal: None,
            mint_epoch: 0,
            has_shared_auditor: false,
        };
        Self {
            vat,
            actions: VecDeque::new(),
            sections: [Section::SdkVersion, Section::SkippedRecord, Section::SkippedElements, Section::StateVersion]
                .into(),
            settings,
            revocations: BTreeMap::new(),
            revocation_times: BTreeMap::new(),
            unchecked_holds: BTreeMap::new(),
            waiting_offers: Vec::new(),
            totals: ExportedTotals::default(),
            issued_count: 0,
            purse_count: 0,
            last_purse: None,
            accounts: BTreeSet::new(),
            open_ranges: Default::default(),
            waiting_calls: Vec::new(),
            awaited_deposits: BTreeMap::new(),
            journal_position: JournalPosition::default(),
            key_buckets: BTreeMap::new(),
            finished_keys: BTreeMap::new(),
            pending_key: None,
            key_callers: BTreeMap::new(),
            key_messages: Vec::new(),
        }
    }

    /// Returns whether the last chunk has been decoded.
    pub fn is_finished(&self) -> bool {
        self.sections.is_empty()
    }

    pub fn decode_chunk(&mut self, chunk: &[u8], is_last: bool, read_slot: &mut SlotReader<'_>) -> Result {
        let mut decoder = Decoder::new(chunk, &mut []);
        while !decoder.remaining_bytes().is_empty() {
            let (payload, handles) = (decoder.read_bytes()?, decoder.read::<Vec<(u64, u64)>>()?);
            let handles = handles.into_iter().map(|(kind, value)| Handle { kind, value }).collect();
            let section =
                self.sections.pop_front().ok_or_else(|| format_error!("a record follows the last section"))?;
            let mut record = Record { vat: self.vat, payload, handles, read_slot };
            self.decode_record(section, &mut record).map_err(|error| error.add_context(&format!("{section:?}")))?;
            self.refuse_remaining_replies(section, record);
            if self.is_finished() {
                self.finish_export()?;
            }
        }
        ensure!(!is_last || self.is_finished(), "it ends in the section {:?}", self.sections[0]);
        Ok(())
    }

    fn decode_record(&mut self, section: Section, record: &mut Record<'_, '_>) -> Result {
        match section {
            Section::SdkVersion => {
                let version: u64 = record.decode()?;
                ensure!(version == SDK_VERSION, "the version is {version}; expected {SDK_VERSION}");
            }
            Section::StateVersion => {
                let version: u64 = record.decode()?;
                ensure!(
                    (1..=LAST_STATE_VERSION).contains(&version),
                    "the version is {version}; expected 1 to {LAST_STATE_VERSION}"
                );
                self.sections.extend(SECTIONS_BY_VERSION[..version as usize].concat());
            }
            Section::SkippedRecord => {}
            Section::Options => self.decode_options(record)?,
            Section::Counters => (_, self.issued_count, _) = record.decode::<(u64, u32, u64)>()?,
            Section::PurseCount => {
                (self.purse_count, _) = record.decode::<(u32, u32)>()?;
                self.expect_purse(0);
            }
            Section::Purse => self.decode_purse(record)?,
            Section::Mint => {
                let freeze_bits: u8;
                (self.settings.mint_epoch, freeze_bits) = record.decode()?;
                self.settings.freeze_versions =
                    [0, 1].map(|authority| (freeze_bits >> authority & 1 == 1).then_some(0));
            }
            Section::Journal => {
                let (entry_count, last_number, max_age_us, last_erased_number, _) =
                    record.decode::<(u64, u64, Option<u64>, Option<u64>, Option<u64>)>()?;
                let size = JournalSize { entry_count, max_age_us };
                self.settings.journal = (entry_count > 0).then_some(JournalSettings { size, version: 0 });
                let position = &mut self.journal_position;
                (position.last_number, position.last_erased_number) = (last_number, last_erased_number.unwrap_or(0));
            }
            Section::KeySecret => self.actions.extend(record.decode::<Option<_>>()?.map(Action::KeySecret)),
            Section::KeyProgress => self.decode_key_progress(record)?,
            Section::SharedAuditor => {
                let ((first_time_us, _), has_shared_auditor) = record.decode::<((u64, u64), bool)>()?;
                self.settings.has_shared_auditor = has_shared_auditor;
                // The epochs without a time of their own ended before this one.
                let create_times = |epoch: Epoch| vec![first_time_us; epoch.min(EPOCH_COUNT) as usize];
                self.revocation_times =
                    self.revocations.iter().map(|(&purse, &(epoch, _))| (purse, create_times(epoch))).collect();
            }
            Section::Numbering => {
                let (_, _, (id_epoch, jumps)) = record.decode::<(u32, u32, _)>()?;
                self.journal_position.numbering = Numbering { id_epoch, jumps };
            }
            _ if Decoder::new(record.payload, &mut []).begin_array() != Ok(1) => {
                record.decode::<()>()?;
                self.close_ranges();
            }
            _ => {
                self.sections.push_front(section);
                self.decode_element(section, record)?;
            }
        }
        Ok(())
    }

    fn decode_element(&mut self, section: Section, record: &mut Record<'_, '_>) -> Result {
        let action = match section {
            Section::Offers => self.decode_offer(record)?,
            Section::Accounts => {
                let (account, (_, overflow_purse)) = record.decode_element::<(u64, (u32, Option<PurseId>))>()?;
                overflow_purse.map(|purse| Action::OverflowPurse(purse, AccountId(account)))
            }
            Section::Items => {
                let (purse, first, last) = record.decode_element()?;
                if purse != self.open_ranges.0 || self.open_ranges.1.len() == MAX_ACTION_RANGE_COUNT {
                    self.close_ranges();
                }
                self.open_ranges.0 = purse;
                self.open_ranges.1.push(ItemRange { first, last });
                self.totals.totals.purse_total += ItemRange { first, last }.count();
                None
            }
            Section::Metadata => record.decode_element().map(|(item, text)| Some(Action::Metadata(item, text)))?,
            Section::Operations => {
                let (id, operation) = record.decode_element::<(u64, PendingOperation)>()?;
                let account = operation.get_account();
                self.waiting_calls
                    .push(WaitingCall::new(id, operation, |handle| record.resolve_handle(handle, account)));
                None
            }
            Section::SpendingLimits => {
                let (id, (purse, remaining_count, epoch)) = record.decode_element::<(_, (_, _, Option<Epoch>))>()?;
                let (purse, epoch) = (PurseKey::new(self.vat, purse), epoch.unwrap_or(0));
                Some(Action::SpendingFacet(id, SpendingFacet { purse, epoch, remaining_count }))
            }
            Section::Listeners => {
                let (purse, listener) = record.decode_element()?;
                record.resolve_object(listener).map(|listener| Action::Listener(purse, listener))
            }
            Section::Settlements => {
                Some(Action::Orphan(record.decode_element::<(u64, Skipped)>()?.0, record.payload.into()))
            }
            Section::Revocations => {
                let (purse, (epoch, last_operation_id)) = record.decode_element()?;
                self.revocations.insert(purse, (epoch, last_operation_id));
                Some(Action::Epoch(purse, epoch))
            }
            Section::JournalHeads => {
                record.decode_element().map(|(purse, number)| Some(Action::JournalHead(purse, number)))?
            }
            Section::KeyBuckets => {
                self.key_buckets.extend([record.decode_element::<(u64, u64)>()?]);
                None
            }
            Section::Keys => self.decode_key(record).map(|()| None)?,
            Section::Waiters { awaits_receipt } => self.decode_waiter(record, awaits_receipt)?,
            Section::RemoteCalls => self.decode_remote_call(record)?,
            Section::RevocationTimes => {
                let (key, (time_us, _)) = record.decode_element::<(u64, (u64, u64))>()?;
                let (purse, epoch) = (key / u64::from(EPOCH_COUNT), key % u64::from(EPOCH_COUNT));
                let times_us = self.revocation_times.get_mut(&purse);
                times_us
                    .and_then(|times_us| times_us.get_mut(epoch as usize))
                    .into_iter()
                    .for_each(|entry| *entry = time_us);
                None
            }
            _ => None,
        };
        self.actions.extend(action);
        Ok(())
    }

    fn decode_options(&mut self, record: &mut Record<'_, '_>) -> Result {
        let (options, _, partitions) = record.decode::<(LedgerOptions, OfferId, Option<(Vec<u64>, u32)>)>()?;
        let LedgerOptions { name, supply, policy, policy_timeout_us, .. } = options;
        // Version 0.2.0 accepted a right to reply as the policy. A vat that never exists refuses as much, and can be replaced.
        let missing_policy = ObjectReference::new(VatId::new(self.vat.shard(), Role::Contract, (1 << 39) - 1), 0);
        let settings = &mut self.settings;
        settings.policy = policy.map(|policy| record.resolve_object(policy).unwrap_or(missing_policy));
        (settings.name, settings.supply) = (name, supply);
        settings.policy_timeout_us = policy_timeout_us.unwrap_or(DEFAULT_POLICY_TIMEOUT_US);
        // It could also create a ledger that lists itself as each of its partitions, and has all of the purses.
        if let Some((vats, _)) = partitions.filter(|(vats, _)| BTreeSet::from_iter(vats).len() == vats.len()) {
            settings.partitions = vats.into_iter().map(VatId).collect();
        }
        // Up to version 4, the state does not say whether the ledger comes from 0.1.0, which had no partitions.
        (settings.has_shared_auditor, self.totals.is_partitioned) =
            (settings.partitions.len() == 1, settings.partitions.len() > 1);
        self.totals.supply_count = (self.vat == settings.ledger).then(|| supply.count());
        Ok(())
    }

    fn expect_purse(&mut self, index: u32) {
        if index < self.purse_count {
            self.sections.push_front(Section::Purse);
        }
    }

    fn decode_purse(&mut self, record: &mut Record<'_, '_>) -> Result {
        let (unit_count, generation, account, _, _, has_offers) = record.decode::<(u64, u32, u64, u32, u32, bool)>()?;
        let index = self.last_purse.map_or(0, |(index, _)| index + 1);
        let id = u64::from(generation) << (ROW_BITS + 1) | u64::from(index);
        self.last_purse = Some((index, id));
        self.expect_purse(index + 1);
        if has_offers {
            self.sections.push_front(Section::Offers);
        }
        // A free record counts too, so that the verification finds any units in one.
        self.totals.totals.purse_total += u128::from(unit_count);
        if account != 0 {
            let (account, unit_balance) = (AccountId(account), self.settings.is_fungible().then_some(unit_count));
            self.totals.totals.purse_count += 1;
            self.accounts.insert(account);
            self.actions.push_back(Action::Purse(FixedPurse {
                key: PurseKey::new(self.vat, id),
                account,
                epoch: 0,
                unit_balance,
            }));
        }
        Ok(())
    }

    fn decode_offer(&mut self, record: &mut Record<'_, '_>) -> Result<Option<Action>> {
        let ((offer_key, entry), Some((_, purse))) = (record.decode_element()?, self.last_purse) else {
            return Ok(None);
        };
        let key = HoldKey { purse: PurseKey::new(self.vat, purse), offer_key };
        let OfferEntry::Held(hold) = entry else {
            self.waiting_offers.push(key);
            return Ok(None);
        };
        let ExportedHold { amount, escrow, offer_id, account, is_cancellable, is_cancel_sent, spending_facet, .. } =
            hold;
        self.totals.totals.hold_total += u128::from(amount.count());
        self.totals.totals.hold_count += 1;
        let holds = self.unchecked_holds.entry(VatId(escrow)).or_default();
        holds.push((offer_id, (purse, offer_key)));
        if holds.len() == HOLDS_PER_CHECK {
            self.stage_hold_check(VatId(escrow));
        }
        Ok(Some(Action::Hold(Hold {
            key,
            amount,
            escrow: VatId(escrow).shard(),
            offer_id,
            owner: AccountId(account).into(),
            spending_facet,
            period_index: 0,
            is_cancellable,
            is_cancel_sent,
            is_released: false,
            extension: Vec::new(),
        })))
    }

    /// Version 0.2.0 could keep a hold whose offer the escrow had refused, and only an upgrade of the ledger released it.
    fn stage_hold_check(&mut self, escrow: VatId) {
        let (holds, issuer) = (self.unchecked_holds.remove(&escrow).unwrap_or_default(), self.settings.issuer);
        let call = Call::to_peer(escrow, "check_holds", &(holds,)).into_message(self.vat, issuer);
        self.stage_message(
            self.vat.shard(),
            issuer,
            PeerMessage::Conversion(ConversionMessage::Output(EncodedMessage::new(&call, None))),
        );
    }

    fn close_ranges(&mut self) {
        let (purse, ranges) = std::mem::take(&mut self.open_ranges);
        self.actions.extend((!ranges.is_empty()).then_some(Action::Items(purse, ranges)));
    }

    fn decode_key(&mut self, record: &mut Record<'_, '_>) -> Result {
        let (record_id, checksum, fingerprint, account, next_id, ByteString(result), has_progress) =
            record.decode_element()?;
        let key = ExportedKey { checksum, fingerprint, account: AccountId(account), next_id, result };
        if has_progress {
            self.pending_key = Some((record_id, key));
            let waiters = [true, false].map(|awaits_receipt| Section::Waiters { awaits_receipt });
            waiters.into_iter().chain([Section::KeyProgress]).for_each(|section| self.sections.push_front(section));
        } else {
            self.finished_keys.insert(record_id, key);
        }
        Ok(())
    }

    fn get_pending_key(&self) -> Result<(KeyId, &ExportedKey)> {
        let (record_id, key) = self.pending_key.as_ref().ok_or_else(|| format_error!("no key is in progress"))?;
        Ok((KeyId::new(self.vat, *record_id, key.checksum), key))
    }

    /// A key with a result is still in progress while it has waiters. It gets that result again, which answers them.
    fn decode_key_progress(&mut self, record: &mut Record<'_, '_>) -> Result {
        let (kind, retention_us, _, _, is_accepted, has_result) =
            record.decode::<(ResultKind, u64, u32, bool, bool, bool)>()?;
        let (id, &ExportedKey { fingerprint, account, ref result, .. }) = self.get_pending_key()?;
        let reply = ReplyTarget { vat: self.vat, call_id: encode_own_call_id(id.record_id), account };
        let message = match has_result {
            true => Some(PeerMessage::Conversion(ConversionMessage::KeyResult(id, result.clone()))),
            false => is_accepted.then_some(PeerMessage::OfferOpened(reply)),
        };
        self.key_messages.extend(message.map(|message| (account, message)));
        let offer_key = if let ResultKind::Offer(offer_key) = kind { Some(offer_key) } else { None };
        let state = KeyState::Pending {
            offer_key,
            is_withdrawal: matches!(kind, ResultKind::Withdrawal),
            is_accepted,
            item_weight: 0,
        };
        let record = KeyRecord { fingerprint, owner: account.into(), epoch: UNKNOWN_KEY_EPOCH, retention_us, state };
        self.actions.push_back(Action::Key(id, record, None));
        Ok(())
    }

    fn decode_waiter(&mut self, record: &mut Record<'_, '_>, awaits_receipt: bool) -> Result<Option<Action>> {
        // Version 4 has only the right to reply, and version 5 no object for the call that has started the operation.
        let is_pair = Decoder::new(&record.payload[1..], &mut []).begin_array().is_ok();
        let (reply, object_id) = match is_pair {
            true => record.decode_element::<(Option<Handle>, Option<u64>)>()?,
            false => (record.decode_element()?, None),
        };
        let (id, &ExportedKey { account, .. }) = self.get_pending_key()?;
        let Some(reply) = record.resolve_reply(reply, account) else { return Ok(None) };
        self.key_callers.entry(id.record_id).or_insert(reply.vat);
        let waiter = KeyWaiter { reply, object_id: object_id.unwrap_or(0), awaits_receipt, owner: account.into() };
        Ok(Some(Action::KeyWaiter(id, waiter)))
    }

    /// After the drain, only a deposit can wait for an answer that will come.
    fn decode_remote_call(&mut self, record: &mut Record<'_, '_>) -> Result<Option<Action>> {
        let handles = record.handles.clone();
        let (id, (account, purpose, _, locks, reply)) =
            record.decode_element::<(u64, (u64, _, u32, Vec<Lock>, Option<Handle>))>()?;
        if !matches!(purpose, RemotePurpose::Deposit(_)) {
            record.handles = handles;
            return Ok(None);
        }
        let request = ReplyTarget {
            vat: self.vat,
            call_id: encode_own_call_id(id << REMOTE_CALL_SHIFT),
            account: AccountId(account),
        };
        let caller = locks.first().map(|&((.., sender), _)| VatId(sender)).filter(|&vat| is_caller(vat));
        let (caller, reply) =
            (caller.unwrap_or(get_kernel_vat(self.vat.shard())), record.resolve_reply(reply, request.account));
        self.awaited_deposits.insert(id, AwaitedDeposit { request, caller, reply });
        Ok(Some(Action::Deposit(request.call_id)))
    }

    /// Answers the rights to reply that `record` has, and that no action has taken. An audit waits in a skipped record.
    fn refuse_remaining_replies(&mut self, section: Section, mut record: Record<'_, '_>) {
        for handle in std::mem::take(&mut record.handles) {
            if let Some(reply) = record.resolve_reply(Some(handle), self.settings.issuer) {
                let refusal = match section {
                    Section::SkippedRecord => create_overload_refusal(OverloadCause::VatBusy),
                    _ => create_lost_refusal(),
                };
                self.stage_reply(reply, Err(refusal));
            }
        }
    }

    pub(super) fn stage_message(&mut self, shard: ShardId, account: AccountId, message: PeerMessage) {
        self.actions.push_back(Action::StagedMessage(shard, account, Box::new(message)));
    }

    /// Adds the actions that need records from several sections.
    fn finish_export(&mut self) -> Result {
        let Settings { ledger, issuer, journal, .. } = self.settings;
        self.actions.extend((self.issued_count > 0).then_some(Action::IssuedCount(self.issued_count)));
        self.actions
            .extend(journal.map(|journal| Action::Journal(issuer, journal.size, self.journal_position.clone())));
        self.actions.push_back(Action::Settings(Box::new(self.settings.clone())));
        for (bucket, mut record_id) in std::mem::take(&mut self.key_buckets) {
            while let Some(key) = self.finished_keys.remove(&record_id) {
                self.add_finished_key(record_id, &key, Some(bucket.saturating_mul(KEY_BUCKET_US)))?;
                record_id = key.next_id;
            }
        }
        for (record_id, key) in std::mem::take(&mut self.finished_keys) {
            self.add_finished_key(record_id, &key, None)?;
        }
        for account in std::mem::take(&mut self.accounts) {
            let message = RegistrationMessage::Register { ledger, requester: None };
            self.stage_message(ledger.shard(), account, PeerMessage::Registration(message));
        }
        for (account, message) in std::mem::take(&mut self.key_messages) {
            self.stage_message(self.vat.shard(), account, message);
        }
        while let Some(&escrow) = self.unchecked_holds.keys().next() {
            self.stage_hold_check(escrow);
        }
        let revocation_times = std::mem::take(&mut self.revocation_times);
        self.actions
            .extend(revocation_times.into_iter().map(|(purse, times_us)| Action::RevocationTimes(purse, times_us)));
        // A deposit has started only after the calls that it must follow.
        for deposit in std::mem::take(&mut self.awaited_deposits).into_values() {
            let message = PeerMessage::Conversion(ConversionMessage::AwaitedDeposit(deposit));
            self.stage_message(self.vat.shard(), deposit.request.account, message);
        }
        self.stage_waiting_calls();
        self.actions.push_back(Action::Totals(self.totals));
        // An import that 0.4.0 has begun continues by the number of its actions, so new ones come last.
        self.actions.extend(self.waiting_offers.drain(..).map(Action::WaitingOffer));
        Ok(())
    }

    /// Version 0.2.0 stored failures that must not consume their key. Those are left out.
    fn add_finished_key(&mut self, record_id: u64, key: &ExportedKey, expiry_us: Option<u64>) -> Result {
        let result = KeyedResult::decode_stored(&key.result).map_err(|error| format_error!("{error}"))?;
        if !result.is_transient() {
            let (fingerprint, owner, state) = (key.fingerprint, key.account.into(), KeyState::Finished(result));
            let record = KeyRecord {
                fingerprint,
                owner,
                epoch: UNKNOWN_KEY_EPOCH,
                retention_us: DEFAULT_KEY_RETENTION_US,
                state,
            };
            self.actions.push_back(Action::Key(KeyId::new(self.vat, record_id, key.checksum), record, expiry_us));
        }
        Ok(())
    }
}
