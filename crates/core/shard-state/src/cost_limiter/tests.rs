use super::*;
use crate::cost::{CLIENT_CALL_CREDIT, COMMAND_CREDIT, get_output_cost};

const HONEST: Payer = Payer(AccountId(1), WorkKind::Turns);
const MICROSECOND: Duration = Duration::from_micros(1);

/// Each millisecond, [`HONEST`] gets `call_count` calls of a client, and each of `flood_count` other accounts runs turns of 100 µs until it has
/// a debt, or has run 10.
#[derive(Default)]
struct Model {
    limiter: CostLimiter,
    time_ms: u64,
    call_count: u64,
    flood_count: u64,
}

impl Model {
    /// Returns the part of the thread that the floods use.
    fn run_for(&mut self, duration_ms: u64, mut run_other_work: impl FnMut(&mut CostLimiter)) -> f64 {
        let mut turn_count = 0;
        for _ in 0..duration_ms {
            self.time_ms += 1;
            let limiter = &mut self.limiter;
            limiter.advance_time(Timestamp(self.time_ms * 1000));
            (0..self.call_count).for_each(|_| limiter.charge_cost(HONEST, 50 * MICROSECOND, CLIENT_CALL_CREDIT, || 0));
            assert_eq!(limiter.find_debt(HONEST), None);
            for payer in (0..self.flood_count).map(|index| Payer(AccountId(100 + index), WorkKind::Turns)) {
                for _ in 0..10 {
                    if limiter.find_debt(payer).is_none() {
                        limiter.charge_cost(payer, 100 * MICROSECOND, Credit::NONE, || 0);
                        turn_count += 1;
                    }
                }
            }
            run_other_work(limiter);
        }
        turn_count as f64 / 10.0 / duration_ms as f64
    }
}

/// Returns a model in which the honest account has been alone for 5 s.
fn create_established_model(flood_count: u64) -> Model {
    let mut model = Model { call_count: 2, ..Model::default() };
    model.run_for(5_000, |_| {});
    Model { flood_count, ..model }
}

#[test]
fn nothing_waits_while_no_other_account_gets_calls() {
    assert_eq!(Model { flood_count: 3, ..Model::default() }.run_for(3_000, |_| {}), 3.0);
}

#[test]
fn own_earlier_calls_do_not_limit_an_account() {
    let mut model = create_established_model(0);
    model.run_for(1_000, |limiter| limiter.charge_cost(HONEST, 5_000 * MICROSECOND, Credit::NONE, || 0));
}

#[test]
fn more_accounts_gain_nothing() {
    for flood_count in [1, 8, 500] {
        let rate = create_established_model(flood_count).run_for(3_000, |_| {});
        assert!((0.06..0.125).contains(&rate), "{flood_count} accounts use {rate}");
    }
}

#[test]
fn calls_of_clients_can_grow_at_once_during_a_flood() {
    let mut model = create_established_model(100);
    model.run_for(1_000, |_| {});
    model.call_count = 40;
    model.run_for(1_000, |_| {});
}

#[test]
fn lasting_floods_earn_a_bounded_reservation() {
    let mut model = create_established_model(8);
    model.run_for(300_000, |_| {});
    let rate = model.run_for(10_000, |_| {});
    assert!((0.4..0.6).contains(&rate), "the floods use {rate}");
}

#[test]
fn established_work_without_credit_and_small_loans_do_not_wait_behind_a_flood() {
    let [established, newcomer] = [2, 3].map(|id| Payer(AccountId(id), WorkKind::Turns));
    let run_turn = |limiter: &mut CostLimiter, payer, cost_us| {
        limiter.charge_cost(payer, cost_us * MICROSECOND, Credit::NONE, || 0);
        assert_eq!(limiter.find_debt(payer), None, "{payer:?}");
    };
    let mut model = create_established_model(0);
    model.run_for(5_000, |limiter| run_turn(limiter, established, 150));
    model.flood_count = 100;
    model.run_for(1_000, |limiter| run_turn(limiter, established, 200));
    run_turn(&mut model.limiter, newcomer, 3_000);
    assert_eq!(model.limiter.get_priority(established), Priority::Reserved);
}

#[test]
fn backlog_of_a_failover_runs_at_once_but_known_floods_stay_limited() {
    let (mut model, payer) = (create_established_model(8), Payer(AccountId(2), WorkKind::Turns));
    model.run_for(1_000, |_| {});
    model.limiter.handle_failover(Timestamp(model.time_ms * 1000));
    let rate = model.run_for(1_500, |limiter| {
        limiter.charge_cost(payer, 400 * MICROSECOND, Credit::NONE, || 0);
        assert_eq!(limiter.find_debt(payer), None);
    });
    assert!(rate < 0.09, "the floods use {rate}");
}

#[test]
fn reservation_of_the_operator_applies_at_once() {
    let (mut model, payer) = (create_established_model(100), Payer(AccountId(2), WorkKind::Turns));
    model.run_for(1_000, |_| {});
    model.run_for(1_000, |limiter| {
        limiter.charge_cost(payer, 900 * MICROSECOND, Credit::NONE, || 1_000_000_000);
        assert_eq!(limiter.find_debt(payer), None);
    });
}

#[test]
fn equal_large_debts_end_one_after_another() {
    let mut model = create_established_model(0);
    let payers = Vec::from_iter((2..22).map(|id| Payer(AccountId(id), WorkKind::Turns)));
    payers.iter().for_each(|&payer| model.limiter.charge_cost(payer, 10_000 * MICROSECOND, Credit::NONE, || 0));
    assert_eq!(model.limiter.get_affordable_bytes(payers[0]), UNPAID_WRITTEN_BYTES);
    assert!(model.limiter.get_affordable_bytes(HONEST) > 1 << 20);
    let mut debt_count = payers.len();
    model.run_for(6_000, |limiter| {
        let previous_count = std::mem::replace(&mut debt_count, limiter.debts.len());
        assert!(previous_count - debt_count <= 1, "{previous_count} debts became {debt_count}");
    });
    assert_eq!(debt_count, 0);
}

#[test]
fn large_debt_ends_although_older_accounts_keep_making_new_ones() {
    let (mut model, newcomer) = (create_established_model(0), Payer(AccountId(1000), WorkKind::Turns));
    let run_long_turns = |limiter: &mut CostLimiter| {
        for payer in (2..10).map(|id| Payer(AccountId(id), WorkKind::Turns)) {
            if limiter.find_debt(payer).is_none() {
                limiter.charge_cost(payer, 2_500 * MICROSECOND, Credit::NONE, || 0);
            }
        }
    };
    model.run_for(120_000, run_long_turns);
    model.limiter.charge_cost(newcomer, 10_000 * MICROSECOND, Credit::NONE, || 0);
    assert!(model.limiter.find_debt(newcomer).is_some());
    model.run_for(1_000, run_long_turns);
    assert_eq!(model.limiter.find_debt(newcomer), None);
}

#[test]
fn one_large_write_blocks_its_account_only_briefly() {
    let (mut model, payer) = (create_established_model(8), Payer(AccountId(2), WorkKind::Turns));
    model.run_for(1_000, |_| {});
    model.limiter.charge_cost(payer, get_output_cost(8 << 20), CLIENT_CALL_CREDIT, || 0);
    model.run_for(10_000, |_| {});
    assert!(model.limiter.find_debt(payer).is_none(), "the account still waits after 10 s");
}

#[test]
fn system_work_keeps_its_rate_beside_floods() {
    let (mut model, mut step_count) = (create_established_model(100), 0);
    model.run_for(2_000, |limiter| {
        if limiter.find_debt(Payer::SYSTEM).is_none() {
            limiter.charge_cost(Payer::SYSTEM, 500 * MICROSECOND, Credit::NONE, || 0);
            step_count += 1;
        }
    });
    assert!((240..400).contains(&step_count), "{step_count} steps");
}

#[test]
fn pool_is_unlimited_half_a_second_after_the_last_protected_call() {
    let mut model = create_established_model(1);
    model.run_for(1_000, |_| {});
    model.call_count = 0;
    model.run_for(500, |_| {});
    assert_eq!(model.run_for(1_000, |_| {}), 1.0);
}

/// One client calls a contract of another account each millisecond, with 6 KB of arguments, and each turn sends 50 calls.
#[test]
fn bulk_calls_of_a_client_wait_only_without_idle_time() {
    let have_waited = [true, false].map(|has_idle_time| {
        let (mut model, mut account_ids, mut has_waited) = (create_established_model(0), 1_000.., false);
        model.limiter.set_idle_time(has_idle_time);
        model.run_for(1_000, |limiter| {
            let client = Payer(AccountId(2), WorkKind::Requests);
            limiter.charge_cost(client, get_output_cost(6_000), COMMAND_CREDIT, || 0);
            limiter.charge_cost(client, 100 * MICROSECOND, Credit::NONE, || 0);
            let owner = Payer(AccountId(account_ids.next().unwrap()), WorkKind::Turns);
            limiter.charge_cost(owner, 1_000 * MICROSECOND, CLIENT_CALL_CREDIT, || 0);
            (0..50).for_each(|_| limiter.charge_cost(owner, 4 * MICROSECOND, Credit::NONE, || 0));
            has_waited |= limiter.has_debts();
        });
        has_waited
    });
    assert_eq!(have_waited, [false, true]);
}

#[test]
fn idle_time_pays_neither_for_later_work_nor_for_large_writes_or_offers() {
    for (cost, credit, later_cost) in [
        (MICROSECOND, CLIENT_CALL_CREDIT, 1_000 * MICROSECOND),
        (get_output_cost(64 << 10), CLIENT_CALL_CREDIT, Duration::ZERO),
        (1_000 * MICROSECOND, Credit::FromEscrow(MICROSECOND), Duration::ZERO),
    ] {
        let mut model = create_established_model(0);
        model.limiter.set_idle_time(true);
        let payers = Vec::from_iter((2..102).map(|id| Payer(AccountId(id), WorkKind::Turns)));
        for &payer in &payers {
            model.limiter.charge_cost(payer, cost, credit, || 0);
            model.limiter.advance_time(model.limiter.now);
            model.limiter.charge_cost(payer, later_cost, Credit::NONE, || 0);
        }
        assert!(model.limiter.debts.len() > 80, "{} debts for {cost:?} and {later_cost:?}", model.limiter.debts.len());
    }
}

/// Returns the part of the thread that 100 floods use in their first second. 10 s earlier, each has run `prepare_flood` on an idle thread.
fn measure_first_second(prepare_flood: impl Fn(&mut CostLimiter, Payer)) -> f64 {
    let mut model = Model::default();
    for payer in (100..200).map(|id| Payer(AccountId(id), WorkKind::Turns)) {
        prepare_flood(&mut model.limiter, payer);
        model.run_for(100, |_| {});
    }
    model.call_count = 2;
    model.run_for(10_000, |_| {});
    Model { flood_count: 100, ..model }.run_for(1_000, |_| {})
}

#[test]
fn earlier_bursts_give_floods_no_large_reservations_or_savings() {
    let rate =
        measure_first_second(|limiter, payer| limiter.charge_cost(payer, 30_000 * MICROSECOND, Credit::NONE, || 0));
    assert!(rate < 0.5, "the floods use {rate}");
}

#[test]
fn advances_that_an_unlimited_pool_has_lent_are_not_refunded() {
    let rate = measure_first_second(|limiter, payer| {
        limiter.charge_advance(payer, 100_000 * MICROSECOND, || 0);
        limiter.refund_advance(payer, 100_000 * MICROSECOND);
    });
    assert!(rate < 0.31, "the floods use {rate}");
}

#[test]
fn only_debts_of_turns_and_requests_throttle_the_flows_of_an_account() {
    let results = WorkKind::ALL.map(|kind| {
        let (mut limiter, payer) = (create_established_model(0).limiter, Payer(AccountId(2), kind));
        limiter.charge_cost(payer, Duration::from_millis(100), Credit::NONE, || 0);
        assert!(limiter.find_debt(payer).is_some());
        limiter.is_throttled(payer.0)
    });
    assert_eq!(results, [true, true, false, false]);
}
