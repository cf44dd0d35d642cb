use std::collections::BTreeMap;

use kenvat_protocol::state::{MemoryState, WriteBatch};
use kenvat_protocol::tables::{HOURLY_VAT_USAGE, STORED_SIZES};
use kenvat_protocol::usage::{NO_VAT, OTHER_VATS};
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{BatchId, ShardId};

use super::*;

const FIRST_HOUR: u64 = 480_000;
const ALL_ROWS: UsageQuery = UsageQuery {
    account: None,
    is_by_vat: true,
    first_hour: 0,
    end_hour: u64::MAX,
    period_hours: 1,
    start: UsageKey { account: 0, vat: 0, hour: 0 },
    max_row_count: 1000,
    awaited_serial: None,
};

type Rows = BTreeMap<UsageKey, UsageCounters>;

#[derive(Default)]
struct Fixture {
    log: UsageLog,
    overlay: StateOverlay,
    state: MemoryState,
    hour: u64,
    /// The usage in committed batches, and that in the open one.
    expected_rows: Rows,
    open_increments: Vec<(UsageKey, UsageCounters)>,
}

fn get_account(index: u64) -> AccountId {
    AccountId(VatId::new(ShardId::ROOT, Role::Account, index).0)
}

impl Fixture {
    fn add_usage(&mut self, account: AccountId, vat: u64, fuel_used: u64) {
        let counters = UsageCounters { turn_count: 1, fuel_used, written_bytes: 2, cost_ns: 3 };
        self.log.add_usage(account, vat, counters);
        self.open_increments.push((UsageKey { account: account.0, vat, hour: self.hour }, counters));
    }

    fn commit_batch(&mut self) {
        if self.log.is_step_due() {
            self.log.run_step(self.hour, FORMAT_VERSION_5, &mut self.overlay, &mut self.state).unwrap();
        }
        let mut batch = WriteBatch::default();
        self.log.append_record(self.hour * HOUR_US, &mut self.overlay);
        self.overlay.write_changes(&mut batch, BatchId(1));
        self.state.apply_batch(&batch.into_bytes()).unwrap();
        self.overlay.handle_commit(BatchId(1));
        self.open_increments
            .drain(..)
            .for_each(|(key, counters)| *self.expected_rows.entry(key).or_default() += counters);
    }

    /// The lost batch also has a step of the fold.
    fn fail_over(&mut self) {
        if self.log.is_step_due() {
            self.log.run_step(self.hour, FORMAT_VERSION_5, &mut self.overlay, &mut self.state).unwrap();
        }
        (self.log, self.overlay) = (UsageLog::open(&mut self.state).unwrap(), StateOverlay::default());
        self.open_increments.clear();
    }

    fn send_query(&mut self, query: &UsageQuery) -> UsageAnswer {
        self.log.answer_query(query, self.hour * HOUR_US, &mut self.overlay, &mut self.state).unwrap()
    }

    fn read_rows(&mut self, mut query: UsageQuery) -> Rows {
        let mut all_rows = Rows::new();
        loop {
            match self.send_query(&query) {
                UsageAnswer::Pending { awaited_serial } => query.awaited_serial = Some(awaited_serial),
                UsageAnswer::Page { rows, next, .. } => {
                    assert!(
                        rows.iter().all(|&(key, counters)| all_rows.insert(key, counters).is_none()),
                        "a row is repeated"
                    );
                    let Some(next) = next else { return all_rows };
                    query.start = next;
                }
            }
            self.commit_batch();
        }
    }

    fn compute_rows(&self, query: &UsageQuery) -> Rows {
        let mut rows = Rows::new();
        for (&UsageKey { account, vat, hour }, &counters) in &self.expected_rows {
            if query.account.is_none_or(|id| id == account) && (query.first_hour..query.end_hour).contains(&hour) {
                let hour = query.first_hour.max(hour / query.period_hours * query.period_hours);
                *rows
                    .entry(UsageKey { account, vat: if query.is_by_vat { vat } else { NO_VAT }, hour })
                    .or_default() += counters;
            }
        }
        rows
    }
}

#[test]
fn rows_and_totals_equal_the_committed_usage_whenever_leaders_fail() {
    let (mut fixture, mut seed) = (Fixture { hour: FIRST_HOUR, ..Fixture::default() }, 1_u64);
    let mut draw_number = |limit: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) % limit
    };
    let mut interrupted_fold_count = 0;
    for _ in 0..1500 {
        for _ in 0..draw_number(40) {
            fixture.add_usage(get_account(1 + draw_number(3)), 16 * draw_number(100), draw_number(1000));
        }
        match draw_number(20) {
            0 => _ = fixture.send_query(&ALL_ROWS),
            1..4 => {
                interrupted_fold_count += u32::from(fixture.log.progress.last_folded_key.is_some());
                fixture.fail_over();
            }
            _ => {}
        }
        fixture.commit_batch();
        fixture.hour += u64::from(draw_number(25) == 0);
        let query =
            UsageQuery { account: Some(get_account(2).0), is_by_vat: false, period_hours: u64::MAX, ..ALL_ROWS };
        if draw_number(4) == 0 {
            let total = fixture.log.read_total(get_account(2), 0, &mut fixture.overlay, &mut fixture.state).unwrap();
            assert_eq!(total, fixture.compute_rows(&query).into_values().next().unwrap_or_default());
        }
    }
    assert!(interrupted_fold_count > 10, "{interrupted_fold_count}");
    assert_eq!(fixture.read_rows(ALL_ROWS), fixture.expected_rows);
    for _ in 0..100 {
        let first_hour = FIRST_HOUR + draw_number(60);
        let query = UsageQuery {
            account: Some(draw_number(5)).filter(|&index| index > 0).map(|index| get_account(index).0),
            is_by_vat: draw_number(2) == 0,
            first_hour,
            end_hour: first_hour + draw_number(60),
            period_hours: [1, 24, u64::MAX][draw_number(3) as usize],
            max_row_count: 1 + draw_number(200) as u32,
            ..ALL_ROWS
        };
        assert_eq!(fixture.read_rows(query), fixture.compute_rows(&query), "{query:?}");
    }
    assert_eq!(fixture.state.values.keys().filter(|key| key.table == USAGE_JOURNAL).count(), 2);
}

#[test]
fn journal_and_rows_are_bounded_without_a_reader() {
    let mut fixture = Fixture { hour: FIRST_HOUR, ..Fixture::default() };
    for batch_index in 0..800 {
        (0..1000).for_each(|index| fixture.add_usage(get_account(1), 16 + batch_index % 17 * 1000 + index, 1));
        fixture.commit_batch();
    }
    assert!(fixture.log.progress.first_serial > 0);
    let rows = fixture.read_rows(ALL_ROWS);
    assert_eq!(
        (rows.len() as u64, rows.keys().next().map(|key| key.vat)),
        (rows::MAX_HOURLY_VAT_COUNT + 1, Some(OTHER_VATS))
    );
    assert_eq!(rows.values().map(|counters| counters.turn_count).sum::<u64>(), 800_000);

    fixture.hour += 101 * 24;
    for _ in 0..40 {
        fixture.add_usage(get_account(1), NO_VAT, 1);
        fixture.read_rows(ALL_ROWS);
    }
    assert_eq!(fixture.state.values.keys().filter(|key| key.table == HOURLY_VAT_USAGE).count(), 1);
    assert_eq!(fixture.read_rows(UsageQuery { is_by_vat: false, ..ALL_ROWS }).len(), 2);
}

/// Adds batches with 1,000 of 3,000 accounts, until a fold starts.
fn fill_journal(fixture: &mut Fixture) {
    for batch_index in 0..1000 {
        (0..1000).for_each(|index| fixture.add_usage(get_account(1 + 3 * index + batch_index % 3), NO_VAT, 1 << 40));
        fixture.commit_batch();
        if fixture.log.is_step_due() {
            return;
        }
    }
    panic!("no fold has started");
}

#[test]
fn folds_without_a_reader_write_only_the_rows_of_past_hours() {
    let mut fixture = Fixture { hour: FIRST_HOUR, ..Fixture::default() };
    let row_counts = [0, 0, 1, 0].map(|added_hours| {
        fixture.hour += added_hours;
        fill_journal(&mut fixture);
        while fixture.log.is_step_due() {
            fixture.commit_batch();
        }
        invariants::assert_bounded_usage_journal(&fixture.state);
        fixture.state.values.keys().filter(|key| key.table == HOURLY_VAT_USAGE).count()
    });
    assert_eq!(row_counts, [0, 0, 3000, 3000]);
    assert_eq!(fixture.read_rows(ALL_ROWS), fixture.expected_rows);
}

#[test]
fn reader_gets_the_sums_that_a_new_leader_has_carried() {
    // The first leader that the repeated query reaches has carried them itself, or has only found them.
    for (step_count, has_second_failover) in [(64, false), (66, true), (100, false), (100, true)] {
        let mut fixture = Fixture { hour: FIRST_HOUR, ..Fixture::default() };
        fill_journal(&mut fixture);
        let UsageAnswer::Pending { awaited_serial } = fixture.send_query(&ALL_ROWS) else { panic!("no fold has run") };
        fixture.fail_over();
        let expected_total = fixture.expected_rows.first_key_value().map(|(_, &counters)| counters);
        for _ in 0..step_count {
            fixture.commit_batch();
            let total = fixture.log.read_total(get_account(1), 0, &mut fixture.overlay, &mut fixture.state);
            assert_eq!(total.ok(), expected_total);
        }
        assert!(step_count < 100 || fixture.log.tail.next_serial > awaited_serial, "no sum was carried");
        if has_second_failover {
            fixture.fail_over();
        }
        let rows = fixture.read_rows(UsageQuery { awaited_serial: Some(awaited_serial), ..ALL_ROWS });
        assert!(rows == fixture.expected_rows, "step_count {step_count}");
    }
}

#[test]
fn journal_of_small_batches_is_bounded_without_a_reader() {
    let mut fixture = Fixture { hour: FIRST_HOUR, ..Fixture::default() };
    let max_record_count = FOLDED_BYTES / RECORD_OVERHEAD_BYTES;
    for batch_index in 0..4 * max_record_count {
        fixture.add_usage(get_account(1), NO_VAT, 1);
        fixture.commit_batch();
        let key_count = fixture.state.values.len() as u64;
        assert!(key_count < max_record_count * 5 / 4, "{key_count} keys after {batch_index} batches");
    }
}

/// Other tests' checks for leaks omit this table.
#[test]
fn stored_sizes_take_one_key_per_hour_and_expire() {
    let (mut fixture, mut size) = (Fixture { hour: FIRST_HOUR, ..Fixture::default() }, StoredSize::default());
    let count_keys = |fixture: &Fixture| fixture.state.values.keys().filter(|key| key.table == STORED_SIZES).count();
    for minute in 0..600 {
        let mut batch = WriteBatch::default();
        size.record_size(
            get_account(1),
            (1 + minute % 2) << 20,
            FIRST_HOUR * HOUR_US + minute * HOUR_US / 60,
            &mut batch,
        );
        fixture.state.apply_batch(&batch.into_bytes()).unwrap();
    }
    assert_eq!(count_keys(&fixture), 10 + 1);

    fixture.hour += 10 + rows::ACCOUNT_RETENTION_HOURS;
    for _ in 0..10 {
        fixture.add_usage(get_account(1), NO_VAT, 1);
        fixture.read_rows(UsageQuery { first_hour: fixture.hour, ..ALL_ROWS });
    }
    assert_eq!(count_keys(&fixture), 1, "only the current size remains");
}
