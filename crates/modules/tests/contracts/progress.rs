//! A shard makes progress, and serves other accounts, when no work has a price.

use std::cell::Cell;
use std::time::Duration;

use kenvat_harness::{HarnessOptions, PendingCall, Timing};
use kenvat_interface::{Amount, ByteString, Handle, NoArguments, Placement, Result};
use kenvat_kernel::vats::VatOptions;
use kenvat_kernel::{KernelOptions, WorkClocks};
use kenvat_modules::COUNTER;
use kenvat_protocol::Timestamp;
use kenvat_protocol::defect::{Defect, inject_defect};
use kenvat_protocol::session::Command;

use crate::market::{ITEMS, Market, UNITS, create_terms};
use crate::policy::answer_request;

const CALL_COUNT: usize = 500;

thread_local! {
    static TIME_US: Cell<u64> = const { Cell::new(0) };
    /// What each step takes.
    static STEP_TIME_US: Cell<u64> = const { Cell::new(0) };
}

/// Returns options with which each step takes [`STEP_TIME_US`].
fn create_measuring_options() -> KernelOptions {
    let read_time = || {
        TIME_US.set(TIME_US.get() + STEP_TIME_US.get());
        Timestamp(TIME_US.get())
    };
    let work_clocks = Some(WorkClocks { read_time, read_cpu_time: || Duration::from_micros(TIME_US.get()) });
    KernelOptions { work_clocks, ..KernelOptions::default() }
}

/// Returns a market of one shard, on which no fuel limits a slice.
fn create_unpriced_market() -> Market {
    inject_defect(Some(Defect::ZeroPrices));
    let vats = VatOptions { slice_fuel: u64::MAX >> 8, ..VatOptions::default() };
    let kernel = KernelOptions { vats, ..create_measuring_options() };
    Market::new(HarnessOptions { shard_count: 1, kernel, ..HarnessOptions::default() })
}

/// Returns a counter of another account.
fn spawn_bystander(market: &mut Market) -> Handle {
    let home = market.create_account("bob");
    market.spawn(home, COUNTER, &NoArguments).unwrap().root
}

/// Makes each step take 2 ms, and requires that `counter` answers before a tenth of `calls`, which all succeed.
#[track_caller]
fn assert_interleaved(market: &mut Market, counter: Handle, start_calls: impl FnOnce(&mut Market) -> Vec<PendingCall>) {
    STEP_TIME_US.set(2_000);
    let initial_batch_count = market.cluster().sum_metric("batches_total");
    let mut calls = start_calls(market).into_iter();
    market.wait_until("the first reply", |market| market.poll_payload(calls.as_slice()[0])).unwrap();
    calls.next();
    market.call::<u64>(counter, "get_count", &NoArguments).unwrap();
    let waiting_calls = Vec::from_iter(calls.filter(|&call| market.poll_payload(call).map(Result::unwrap).is_none()));
    assert!(
        waiting_calls.len() > CALL_COUNT * 9 / 10,
        "only {} calls end after the other account's",
        waiting_calls.len()
    );
    for call in waiting_calls {
        market.wait_until("a reply", |market| market.poll_payload(call)).unwrap();
    }
    let batch_count = market.cluster().sum_metric("batches_total") - initial_batch_count;
    assert!(batch_count > CALL_COUNT as u64 / 10, "the calls took {batch_count} batches");
}

/// Returns transfers of `amount` to its own purse, of which the policy has approved all but the first.
fn start_waiting_transfers(market: &mut Market, policy: Handle, purse: Handle, amount: &Amount) -> Vec<PendingCall> {
    let calls = Vec::from_iter((0..CALL_COUNT).map(|_| market.start_call(purse, "transfer", &(purse, amount))));
    (1..CALL_COUNT).for_each(|index| answer_request(market, policy, index, None));
    calls
}

#[test]
fn slow_requests_end_their_slices() {
    let mut market = create_unpriced_market();
    let (counter, home) = (spawn_bystander(&mut market), market.home);
    assert_interleaved(&mut market, counter, |market| {
        (0..CALL_COUNT).map(|_| market.start_call(home, "list_references", &NoArguments)).collect()
    });
}

#[test]
fn slow_woken_steps_end_their_slices() {
    let mut market = create_unpriced_market();
    let (counter, policy) = (spawn_bystander(&mut market), market.spawn_fixture().root);
    let purse = market.open_ledger_with_policy(UNITS, Some(policy)).treasury;
    let calls = start_waiting_transfers(&mut market, policy, purse, &Amount::Units(1));
    assert_interleaved(&mut market, counter, |market| {
        market.start_call(policy, "answer_policy_request", &(0, ()));
        calls
    });
}

#[test]
fn large_woken_steps_end_their_batches() -> Result {
    let mut market = create_unpriced_market();
    let policy = market.spawn_fixture().root;
    let ledger = market.open_ledger_with_policy(ITEMS, Some(policy));
    market.call::<()>(ledger.mint, "enable_journal", &(1_000_000,))?;
    let amount = Amount::Items((1 << 63..(1 << 63) + 4096).collect());
    let calls = start_waiting_transfers(&mut market, policy, ledger.treasury, &amount);
    answer_request(&mut market, policy, 0, None);
    calls.into_iter().try_for_each(|call| market.wait_for_reply::<()>(call))?;
    let largest_bytes = market.cluster().sum_metric("largest_batch_bytes");
    assert!(largest_bytes < 10 << 20, "a batch has {largest_bytes} bytes");
    Ok(())
}

/// A credit runs on delivery, so another account's message waits for those that precede it in their channel.
#[test]
fn credits_of_many_scattered_items_enter_their_channel_one_at_a_time() -> Result {
    let mut market =
        Market::new(HarnessOptions { shard_count: 6, kernel: create_measuring_options(), ..HarnessOptions::default() });
    let (ledger, home) = (market.open_ledger(ITEMS), market.home);
    let source_index = u64::from(market.get_vat_id(home).shard().0) - 1;
    let amounts =
        Vec::from_iter((0..24).map(|index| Amount::from_items((0..4_096).map(|item| 2 * (4_096 * index + item)))));
    let mut open_purse = |shard_index| {
        let arguments = (Amount::from_items([]), Placement::<Handle>::Spread(shard_index));
        market.call::<Handle>(ledger.treasury, "withdraw", &arguments)
    };
    let (source, destination) = (open_purse(source_index)?, open_purse(source_index + 1)?);
    amounts.iter().try_for_each(|amount| market.transfer(ledger.treasury, source, amount.clone()))?;
    market.cluster().set_timing(Timing::FLEET);
    STEP_TIME_US.set(10_000);
    let mut calls =
        Vec::from_iter(amounts.iter().map(|amount| market.start_call(source, "transfer", &(destination, amount))));
    // A round trip between two shards takes 34 ms, so credits that end within 30 ms were in the channel together.
    let mut end_times_ms = Vec::new();
    for time_ms in 0..5_000 {
        market.advance_time(Duration::from_millis(1));
        let ended_calls = calls.extract_if(.., |call| market.poll_payload(*call).map(Result::unwrap).is_some());
        end_times_ms.extend(ended_calls.map(|_| time_ms));
    }
    assert!(
        calls.is_empty() && end_times_ms.windows(2).all(|times_ms| times_ms[1] - times_ms[0] > 30),
        "{end_times_ms:?}"
    );
    Ok(())
}

#[test]
fn refunds_of_many_scattered_items_enter_their_channel_one_at_a_time() -> Result {
    let mut market = Market::new(HarnessOptions { shard_count: 6, ..HarnessOptions::default() });
    let (ledger, agent) = (market.open_ledger(ITEMS), market.spawn_fixture().root);
    let placement = Placement::<Handle>::Spread(market.get_vat_id(agent).shard().0.into());
    let purse = market.call::<Handle>(ledger.treasury, "withdraw", &(Amount::from_items([]), placement))?;
    let (deadline_us, mut offers) = (market.get_time_us() + 10_000_000, Vec::new());
    for index in 0..12 {
        let amount = Amount::from_items((0..4_096).map(|item| 2 * (4_096 * index + item)));
        market.transfer(ledger.treasury, purse, amount.clone())?;
        let terms = create_terms(amount, Amount::from_items([1])).with_deadline_us(deadline_us);
        offers.push(market.make_offer(purse, agent, purse, terms));
    }
    market.cluster().set_timing(Timing::FLEET);
    offers.into_iter().try_for_each(|offer| market.wait_for_receipt(offer).map(drop))?;
    // A round trip between two shards takes 34 ms.
    let duration_ms = (market.get_time_us() - deadline_us) / 1_000;
    assert!(duration_ms > 11 * 30, "12 refunds took {duration_ms} ms");
    Ok(())
}

/// See `journal/bugs/large-client-calls-start-at-once.md`.
#[test]
#[should_panic(expected = "the uploads have written")]
fn known_issue_large_uploads_of_many_accounts_reach_the_logs_gradually() {
    let mut market = Market::new(HarnessOptions { shard_count: 1, ..HarnessOptions::default() });
    let counter = spawn_bystander(&mut market);
    let homes = Vec::from_iter((0..8).map(|index| market.create_account(&format!("uploader-{index}"))));
    (0..10_000).for_each(|_| _ = market.start_call(counter, "get_count", &NoArguments));
    market.advance_time(Duration::from_millis(200));
    let initial_bytes = market.cluster().sum_metric("batch_bytes_total");
    for (index, home) in (0..).zip(homes) {
        market.start_call(home, "upload", &(ByteString(vec![index; 1 << 20]),));
    }
    market.advance_time(Duration::from_millis(50));
    let written_mib = (market.cluster().sum_metric("batch_bytes_total") - initial_bytes) >> 20;
    assert!(written_mib < 3, "the uploads have written {written_mib} MiB in 50 ms");
}

#[test]
fn large_drop_runs_in_steps_and_precedes_the_next_command() {
    let mut market = create_unpriced_market();
    let home = market.home;
    let references = [(); 3].map(|()| market.attenuate(home, None, None).unwrap());
    let mut slots = Vec::from_iter((1 << 20..).take(65_536));
    for (index, reference) in [0, 30_000, 65_535].into_iter().zip(references) {
        slots[index] = reference.value;
    }
    STEP_TIME_US.set(10_000);
    let initial_batch_count = market.cluster().sum_metric("batches_total");
    market.submit_command(home, Command::Drop { slots });
    for call in references.map(|reference| market.start_call(reference, "get_usage", &NoArguments)) {
        let error = market.wait_until("a reply", |market| market.poll_payload(call)).err().unwrap();
        assert!(error.message().contains("no reference in slot"), "{error}");
    }
    let batch_count = market.cluster().sum_metric("batches_total") - initial_batch_count;
    assert!(batch_count >= 30, "the command took {batch_count} batches");
}

#[test]
fn disabling_an_account_ends_its_calls_that_wait_for_a_silent_policy() -> Result {
    let mut market = Market::default();
    let policy = market.spawn_fixture().root;
    let purse = market.open_ledger_with_policy(UNITS, Some(policy)).treasury;
    (0..20).for_each(|_| _ = market.start_call(purse, "transfer", &(purse, 1)));
    market.start_call(purse, "get_balance", &NoArguments);
    market.run_until_idle();
    assert_eq!(market.cluster().sum_metric("ledger_steps"), 21);
    let administration = market.administration();
    market.call::<()>(administration, "set_account_disabled", &("alice", true))?;
    market.run_until_idle();
    assert_eq!(["ledger_steps", "ledger_calls"].map(|name| market.cluster().sum_metric(name)), [0, 0]);
    Ok(())
}

#[test]
fn deletion_of_an_account_deletes_slow_contracts_in_several_slices() -> Result {
    let mut market = create_unpriced_market();
    let counter = spawn_bystander(&mut market);
    (0..200).for_each(|_| _ = market.spawn_example(COUNTER));
    let (administration, initial_batch_count) = (market.administration(), market.cluster().sum_metric("batches_total"));
    STEP_TIME_US.set(10_000);
    market.call::<()>(administration, "delete_account", &("alice", "bob"))?;
    let batch_count = market.cluster().sum_metric("batches_total") - initial_batch_count;
    assert!(batch_count >= 200, "the deletion took {batch_count} batches");
    market.run_until_idle();
    assert_eq!(market.cluster().sum_metric("vats"), 1);
    market.call::<u64>(counter, "get_count", &NoArguments).map(drop)
}
