//! The rings of journals, against a model that keeps every entry.

use std::collections::BTreeSet;

use kenvat_interface::{Amount, EntryKind, JournalEntry, Outcome, SettlementId};
use kenvat_ledger::journal::{Details, JournalSize, Journals, NewEntry, StatementRequest};
use kenvat_ledger::store::Purse;
use kenvat_protocol::{ShardId, Status, tables};
use kenvat_shard_state::testing::MemoryHost;
use kenvat_shard_state::{Host, Quotas};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ACCOUNT, LEDGER, SHARD, assert_refused, into_refusal};

const SECOND_US: u64 = 1_000_000;

struct JournalFixture {
    journals: Journals,
    host: MemoryHost,
    /// Every entry that was appended, with its steady time.
    entries: Vec<(JournalEntry, u64)>,
    purses_with_entries: BTreeSet<u64>,
}

impl JournalFixture {
    fn new(entry_count: u64, max_age_us: Option<u64>) -> Self {
        let mut host = MemoryHost::new(SHARD, 4, Quotas::default());
        let mut journals = Journals::open(&mut host.state).unwrap();
        let size = JournalSize { entry_count, max_age_us };
        into_refusal(journals.configure_journal(LEDGER, ACCOUNT, size, &mut host)).unwrap();
        Self { journals, host, entries: Vec::new(), purses_with_entries: BTreeSet::new() }
    }

    fn reopen_journals(&mut self) {
        self.host.commit_batch(|_, _| {});
        self.host.discard_changes();
        self.journals = Journals::open(&mut self.host.state).unwrap();
    }

    fn append_entry(&mut self, kind: EntryKind, purse: u64, amount: Amount, details: Details<'_>) {
        let (has_journal_entries, unit_balance) = (!self.purses_with_entries.insert(purse), Some(purse + 1));
        let row = Purse {
            is_frozen: false,
            account: ACCOUNT,
            epoch: 0,
            unit_balance,
            has_listener: false,
            is_approved: true,
            has_journal_entries,
        };
        let time_us = self.host.time.time_us;
        let entry = NewEntry::new(time_us, kind, (purse, row), &amount, details);
        self.journals.append_entry(LEDGER.shard(), LEDGER, &entry, &mut self.host).unwrap();
        let parts = Vec::from_iter(amount.items().chunks(16).map(|items| Amount::Items(items.into())));
        for amount in if parts.is_empty() { vec![amount] } else { parts } {
            let entry = JournalEntry {
                is_seizure: None,
                number: self.entries.len() as u64 + 1,
                time_us,
                kind,
                purse,
                amount,
                balance: unit_balance,
                counterparty: details.counterparty,
                offer_key: details.offer_key,
                memo: details.memo.map(Into::into),
                settlement: details.settlement.map(|(shard, number)| SettlementId { shard: shard.0, number }),
                key: details.key.map(Into::into),
            };
            self.entries.push((entry, self.host.steady_time_us));
        }
    }

    fn append_credit(&mut self, purse: u64) {
        self.append_entry(EntryKind::Credit, purse, 1.into(), Details::default());
    }

    fn advance_time(&mut self, duration_us: u64) {
        self.host.steady_time_us += duration_us;
        while self.journals.next_expiry_steady_us().is_some_and(|time_us| time_us <= self.host.steady_time_us) {
            self.journals.erase_expired_entries(&mut self.host).unwrap();
        }
    }

    /// Returns the entries from `cursor` on, and the number of missed ones.
    fn read_journal(&mut self, mut cursor: u64) -> (Vec<JournalEntry>, u64) {
        let (mut entries, mut missed_count) = (Vec::new(), 0);
        loop {
            let (page, is_last) =
                into_refusal(self.journals.read_journal_page(LEDGER, Some(cursor), &mut self.host)).unwrap();
            assert!(page.entries.len() <= 128 && (is_last || !page.entries.is_empty()));
            assert!(page.entries.last().is_none_or(|entry| entry.number + 1 == page.next));
            (cursor, missed_count) = (page.next, missed_count + page.missed_count);
            entries.extend(page.entries);
            if is_last {
                return (entries, missed_count);
            }
        }
    }

    fn create_request(&self, purse: u64, cursor: Option<u64>) -> StatementRequest {
        StatementRequest { purse, has_entries: self.purses_with_entries.contains(&purse), cursor }
    }

    /// Returns the entries of `purse`, oldest first, and whether older ones are missing.
    fn read_statement(&mut self, purse: u64) -> (Vec<JournalEntry>, bool) {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let request = self.create_request(purse, cursor);
            let page = into_refusal(self.journals.read_statement(LEDGER, request, &mut self.host)).unwrap();
            assert!(page.entries.len() <= 128 && (page.next.is_none() || page.entries.len() >= 20));
            entries.extend(page.entries);
            if page.next.is_none() {
                return (entries.into_iter().rev().collect(), page.is_truncated);
            }
            cursor = page.next;
        }
    }

    fn count_records(&mut self, table: u8) -> usize {
        self.reopen_journals();
        self.host.state.values.keys().filter(|key| key.table == table).count()
    }
}

#[test]
fn pages_and_statements_have_exactly_the_retained_entries() {
    for (seed, entry_count, max_age_s) in
        [(0, 1, None), (1, 37, Some(60)), (2, 700, None), (3, 700, Some(90)), (4, 5000, Some(600))]
    {
        let max_age_us = max_age_s.map(|age_s| age_s * SECOND_US);
        let (mut fixture, mut rng) = (JournalFixture::new(entry_count, max_age_us), ChaCha8Rng::seed_from_u64(seed));
        let long_text = "t".repeat(255);
        for _ in 0..60 {
            // The clocks of the purses' shards have no relation to the journal's steady time.
            fixture.host.time.time_us = rng.random_range(0..1 << 51);
            let purse_count = [1, 3, 40, 300][rng.random_range(0..4)];
            for _ in 0..rng.random_range(0..400) {
                let mut choose_text = || [None, None, Some("text"), Some(&long_text[..])][rng.random_range(0..4)];
                let details = Details { memo: choose_text(), key: choose_text(), ..Details::default() };
                let settlement = rng.random::<bool>().then_some((ShardId(2), 9));
                let details = Details { settlement, counterparty: Some(rng.random()), ..details };
                let amount =
                    if rng.random_ratio(1, 20) { Amount::from_items(0..rng.random_range(0..50)) } else { 5.into() };
                fixture.append_entry(EntryKind::Debit, rng.random_range(0..purse_count), amount, details);
            }
            if rng.random() {
                fixture.reopen_journals();
            }
            fixture.advance_time(rng.random_range(0..40 * SECOND_US));

            let (entries, missed_count) = fixture.read_journal(1);
            let (missed_entries, retained_entries) = fixture.entries.split_at(missed_count as usize);
            assert_eq!(entries, Vec::from_iter(retained_entries.iter().map(|(entry, _)| entry.clone())));
            let get_age_us = |(_, time_us): &(JournalEntry, u64)| fixture.host.steady_time_us - time_us;
            let is_too_old = |entry| max_age_us.is_some_and(|age_us| get_age_us(entry) > age_us + SECOND_US + 1000);
            assert!(entries.len() as u64 <= entry_count && !retained_entries.iter().any(is_too_old));
            let has_expired = |entry| max_age_us.is_some_and(|age_us| get_age_us(entry) >= age_us);
            assert!(entries.len() as u64 == entry_count || missed_entries.iter().all(has_expired));

            let truncated_purses = BTreeSet::from_iter(missed_entries.iter().map(|(entry, _)| entry.purse));
            for purse in [0, 2, 39, rng.random_range(0..300), 1000] {
                let expected_entries = Vec::from_iter(entries.iter().filter(|entry| entry.purse == purse).cloned());
                assert_eq!(fixture.read_statement(purse), (expected_entries, truncated_purses.contains(&purse)));
            }
        }
        fixture.advance_time(1000 * SECOND_US);
        let expected_count = if max_age_us.is_some() { 0 } else { entry_count as usize };
        assert_eq!(fixture.count_records(tables::LEDGER_RECORDS), expected_count);
        assert_eq!(
            (fixture.count_records(tables::JOURNAL_EXPIRIES), fixture.journals.next_expiry_steady_us()),
            (0, None)
        );
    }
}

#[test]
fn heads_are_bounded_by_the_ring_and_a_purse_without_one_is_still_truncated() {
    let mut fixture = JournalFixture::new(100, None);
    (0..20_000).for_each(|index| fixture.append_credit(index * 7919 % 20_000));
    let head_count = fixture.count_records(tables::JOURNAL_HEADS);
    assert!(head_count <= 300, "{head_count} heads");
    assert_eq!(fixture.read_statement(0), (Vec::new(), true));
    fixture.append_credit(0);
    assert_eq!(fixture.read_statement(0), (vec![fixture.entries[20_000].0.clone()], true));
}

#[test]
fn cursors_must_name_an_entry_of_their_purse_or_journal() {
    let mut fixture = JournalFixture::new(10, None);
    [1, 2, 1].into_iter().for_each(|purse| fixture.append_credit(purse));
    for cursor in [2, 4, u64::MAX] {
        let request = fixture.create_request(1, Some(cursor));
        assert_refused(
            fixture.journals.read_statement(LEDGER, request, &mut fixture.host),
            Status::InvalidArgument,
            "`cursor`",
        );
    }
    let JournalFixture { journals, host, .. } = &mut fixture;
    assert_refused(
        journals.read_journal_page(LEDGER, Some(5), host),
        Status::InvalidArgument,
        "the next entry number 4",
    );
    assert_refused(
        journals.read_journal_page(crate::ACCOUNT.home_vat(), None, host),
        Status::Forbidden,
        "enable_journal",
    );
}

#[test]
fn outcome_is_the_newest_end_of_the_offer_on_any_page() {
    let mut fixture = JournalFixture::new(1000, None);
    for (kind, offer_key) in
        [(EntryKind::Refund, 1), (EntryKind::Refund, 2), (EntryKind::Release, 1), (EntryKind::Payout, 2)]
    {
        fixture.append_entry(kind, 5, 1.into(), Details { offer_key: Some(offer_key), ..Details::default() });
    }
    (0..128).for_each(|_| fixture.append_credit(5));
    for (offer_key, expected_end) in [(1, Some((Outcome::Paid, 3))), (2, Some((Outcome::Refunded, 2))), (3, None)] {
        let mut search_page = |cursor| {
            let request = fixture.create_request(5, cursor);
            into_refusal(fixture.journals.find_outcome(LEDGER, request, offer_key, &mut fixture.host)).unwrap()
        };
        let first_search = search_page(None);
        assert_eq!((first_search.outcome, first_search.next), (None, Some(4)));
        let search = search_page(first_search.next);
        assert_eq!((search.outcome.zip(search.entry.map(|entry| entry.number)), search.next), (expected_end, None));
    }
}

#[test]
fn cursor_from_lost_turns_continues_with_the_first_entry_after_the_restore() {
    let mut fixture = JournalFixture::new(1000, None);
    (0..3).for_each(|_| fixture.append_credit(1));
    fixture.reopen_journals();
    (fixture.host.id_epoch, fixture.host.time.time_us) = (7, 5_000_000);
    assert_eq!(fixture.read_journal(500), (Vec::new(), 0));
    (0..2).for_each(|_| fixture.append_credit(1));
    fixture.reopen_journals();
    let list_numbers = |entries: Vec<JournalEntry>| Vec::from_iter(entries.iter().map(|entry| entry.number));
    assert_eq!(list_numbers(fixture.read_journal(500).0), [5_000_000, 5_000_001]);
    assert_eq!(list_numbers(fixture.read_journal(1).0), [1, 2, 3, 5_000_000, 5_000_001]);
    assert_eq!(list_numbers(fixture.read_statement(1).0), [1, 2, 3, 5_000_000, 5_000_001]);
}

#[test]
fn reader_that_has_followed_one_restore_skips_no_entry_of_a_later_backup() {
    // Each history has the first `saved_count` entries of the original one, and `new_count` after its restore at `time_us`.
    let restore_journal = |saved_count, time_us, new_count| {
        let mut fixture = JournalFixture::new(1000, None);
        (0..saved_count).for_each(|_| fixture.append_credit(1));
        (fixture.host.id_epoch, fixture.host.time.time_us) = (time_us as u32, time_us);
        (0..new_count).for_each(|_| fixture.append_credit(1));
        fixture
    };
    // The reader of the manual, whose state is the numbers that it has processed.
    let follow_journal = |mut fixture: JournalFixture, numbers: &mut Vec<u64>| {
        let mut cursor = numbers.last().map_or(1, |number| number + 1);
        loop {
            let result = fixture.journals.read_journal_page(LEDGER, Some(cursor), &mut fixture.host);
            let (page, is_end) = into_refusal(result).unwrap();
            if let Some(previous_number) = page.previous_number {
                assert!(previous_number + 1 < cursor);
                numbers.retain(|&number| number <= previous_number);
                cursor = numbers.last().map_or(1, |number| number + 1);
                continue;
            }
            numbers.extend(page.entries.iter().map(|entry| entry.number));
            cursor = page.next;
            if is_end {
                return;
            }
        }
    };
    for new_count in [2, 0] {
        let mut numbers = Vec::new();
        for (saved_count, time_us, new_count) in [(3, 1000, 2), (6, 2000, new_count), (6, 3000, 1), (0, 4000, 1)] {
            follow_journal(restore_journal(saved_count, time_us, new_count), &mut numbers);
            assert_eq!(numbers, Vec::from_iter((1..=saved_count).chain(time_us..time_us + new_count)));
        }
    }
}

#[test]
fn journal_that_is_enabled_after_a_restore_reuses_no_number() {
    let mut fixture = JournalFixture::new(1000, None);
    let mut host = MemoryHost::new(SHARD, 4, Quotas::default());
    (host.id_epoch, host.time.time_us) = (7, 5_000_000);
    (fixture.journals, fixture.host) = (Journals::open(&mut host.state).unwrap(), host);
    let size = JournalSize { entry_count: 1000, max_age_us: None };
    into_refusal(fixture.journals.configure_journal(LEDGER, ACCOUNT, size, &mut fixture.host)).unwrap();
    (0..5).for_each(|_| fixture.append_credit(1));
    for (cursor, expected_previous_number) in [(None, None), (Some(4), Some(0))] {
        let (page, _) = into_refusal(fixture.journals.read_journal_page(LEDGER, cursor, &mut fixture.host)).unwrap();
        assert_eq!((page.entries.len(), page.missed_count, page.previous_number), (5, 0, expected_previous_number));
    }
}

/// The clocks were ahead at the first restore.
#[test]
fn cursor_of_a_restore_with_higher_numbers_continues_with_the_first_entry_of_the_next_restore() {
    for new_count in [0, 2] {
        let mut fixture = JournalFixture::new(1000, None);
        (0..3).for_each(|_| fixture.append_credit(1));
        (fixture.host.id_epoch, fixture.host.time.time_us) = (7, 5_000_000);
        (0..new_count).for_each(|_| fixture.append_credit(1));
        let mut read_page = |cursor| fixture.journals.read_journal_page(LEDGER, Some(cursor), &mut fixture.host);
        let (page, _) = into_refusal(read_page(9_000_000)).unwrap();
        assert_eq!((page.entries.len(), page.previous_number), (new_count, Some(3)));
        assert_refused(read_page(i64::MAX as u64), Status::InvalidArgument, "the next entry number");
    }
}

/// The reader has followed a restore of the first 3 entries up to the number 1000. A backup with 6 is restored next.
#[test]
#[should_panic(expected = "the reader skips entries")]
fn known_issue_reader_that_only_follows_next_skips_no_entry_of_a_later_backup() {
    let mut fixture = JournalFixture::new(1000, None);
    (0..6).for_each(|_| fixture.append_credit(1));
    (fixture.host.id_epoch, fixture.host.time.time_us) = (7, 2000);
    fixture.append_credit(1);
    let numbers = Vec::from_iter(fixture.read_journal(1001).0.iter().map(|entry| entry.number));
    assert_eq!(numbers, [4, 5, 6, 2000], "the reader skips entries");
}

#[test]
fn issuer_pays_once_for_a_journal_whose_size_cannot_change() {
    let mut fixture = JournalFixture::new(1000, None);
    fixture.append_credit(1);
    fixture.advance_time(100 * SECOND_US);
    let mut configure_journal = |vat, entry_count, max_age_us| {
        let size = JournalSize { entry_count, max_age_us };
        fixture.journals.check_space(&[vat], ACCOUNT, size, &mut fixture.host)?;
        fixture.journals.configure_journal(vat, ACCOUNT, size, &mut fixture.host)
    };
    assert_refused(configure_journal(LEDGER, 999, None), Status::InvalidArgument, "cannot be changed");
    assert_refused(configure_journal(LEDGER, 0, None), Status::InvalidArgument, "at least 1");
    assert_refused(configure_journal(LEDGER, 1000, Some(59 * SECOND_US)), Status::InvalidArgument, "1 minute");
    for entry_count in [(8 << 30) / 512, u64::MAX] {
        assert_refused(
            configure_journal(ACCOUNT.home_vat(), entry_count, None),
            Status::QuotaExceeded,
            "max_shard_ledger_bytes on shard",
        );
    }
    into_refusal(configure_journal(LEDGER, 1000, Some(60 * SECOND_US))).unwrap();
    fixture.advance_time(0);
    assert_eq!(fixture.read_journal(1), (Vec::new(), 1));
    assert_eq!(fixture.host.get_usage(ACCOUNT).unwrap().ledger_bytes, 512_000);
}
