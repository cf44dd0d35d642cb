//! Takeovers of a session. `KENVAT_TAKEOVER_SEED` runs and prints one seed of the randomized tests.

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_client::ClientError;
use kenvat_client::protocol::session::{Command, MAX_FENCED_SEQUENCE_COUNT, SessionRequest};
use kenvat_client::sans_io::SessionState;
use rand::Rng;

use crate::scenario::{Result, Scenario};
use crate::shard::{LARGE_PAYLOAD_BYTES, create_call, create_deferred_call, create_listener_call, create_padded_call};

const SEED_COUNT: u64 = 10_000;
const STEP_COUNT: usize = 40;
/// The connection of a client without epochs, such as curl, and the number of its calls.
const FOREIGN_CONNECTION: usize = 9;
const FOREIGN_NUMBER: u64 = 1_000_000;

fn create_large_call(number: u64) -> Command {
    create_padded_call("echo", number, LARGE_PAYLOAD_BYTES)
}

fn submit_without_epoch(scenario: &mut Scenario, sequence: u64, command: Command) {
    let request =
        SessionRequest::Submit { credential: scenario.credential, epoch: None, sequence, confirmed_event: 0, command };
    scenario.send_request(FOREIGN_CONNECTION, request);
}

fn confirm_without_epoch(scenario: &mut Scenario, confirmed_event: u64) {
    let (credential, received_event) = (scenario.credential, u64::MAX);
    let request = SessionRequest::Resume {
        credential,
        epoch: None,
        probe_id: 1,
        confirmed_event,
        received_event,
        is_renewal: false,
    };
    scenario.send_request(FOREIGN_CONNECTION, request);
}

/// Every client with a handle makes calls and confirms events, also after it has been superseded.
struct RandomRun {
    scenario: Scenario,
    has_foreign_client: bool,
    /// The client that nothing may supersede, because no claim or foreign request has been possible since its resume began.
    protected_client: Option<usize>,
    /// Its calls from this number on must all run.
    first_protected_call: u64,
}

impl RandomRun {
    fn run_step(&mut self) -> Result {
        let scenario = &mut self.scenario;
        let (random_index, session) = (scenario.random.random_range(0..scenario.clients.len()), scenario.session());
        let index = self.protected_client.filter(|_| scenario.random.random_bool(0.6)).unwrap_or(random_index);
        let (client, now) = (&mut scenario.clients[index], scenario.now);
        let (is_resuming, step) = (client.resume_probe_id.is_some(), scenario.random.random_range(0..23));
        match step {
            _ if client.has_crashed => {}
            0..7 if is_resuming => {}
            0..7 if client.has_handle => {
                (0..scenario.random.random_range(1..4)).try_for_each(|_| self.submit_call(index))?
            }
            0..7 | 10..12 => self.resume_session(index),
            7..10 => {
                self.protected_client.take_if(|&mut protected| protected == index && is_resuming);
                scenario.drop_handle(index);
            }
            12 => _ = client.awaited_calls.pop_first(),
            13 | 14 if client.has_handle => client.table.confirm_events(session, u64::MAX, now),
            15 => scenario.shard.set_low_event_quota(scenario.random.random_bool(0.6)),
            16 => scenario.reconnect_client(index),
            17 => {
                let delay = Duration::from_millis(scenario.random.random_range(1..1_000));
                client.delivery_times[scenario.random.random_range(0..2)] = now + delay;
            }
            18 if index > 0 && scenario.random.random_bool(0.3) => {
                self.protected_client.take_if(|&mut protected| protected == index);
                scenario.crash_client(index);
            }
            19 => scenario.shard.replace_leader(),
            20 if self.has_foreign_client => self.send_foreign_request(index),
            _ => scenario.shard.answer_deferred_call(),
        }
        let duration_ms = [0, 0, 1, 1, 2, 3, 5, 10, 100, 700][self.scenario.random.random_range(0..10)];
        self.scenario.run_for_ms(duration_ms)?;
        self.check_protected_client()
    }

    fn submit_call(&mut self, index: usize) -> Result {
        let create_call =
            [create_call, create_deferred_call, create_large_call][self.scenario.random.random_range(0..3)];
        match self.scenario.try_call(index, create_call) {
            Err(ClientError::SessionTakenOver) if self.protected_client != Some(index) => Ok(()),
            result => result.map_err(|error| format!("client {index} cannot call: {error}")),
        }
    }

    fn resume_session(&mut self, index: usize) {
        let scenario = &mut self.scenario;
        if self.protected_client != Some(index) {
            let is_concurrent = scenario.clients.iter().any(|client| client.resume_probe_id.is_some());
            self.protected_client = (!is_concurrent).then_some(index);
            self.first_protected_call = scenario.calls.len() as u64 + 1;
        }
        scenario.resume_session(index);
    }

    /// Takes the next number of client `index`, skips it, or confirms its replies.
    fn send_foreign_request(&mut self, index: usize) {
        let scenario = &mut self.scenario;
        let admitted_sequence =
            scenario.get_state(index).and_then(SessionState::position).unwrap_or_default().admitted_sequence;
        scenario.log_step(FOREIGN_CONNECTION, format_args!("uses the session after {admitted_sequence}"));
        match scenario.random.random_range(0..3) {
            0 => submit_without_epoch(scenario, admitted_sequence + 1, create_call(FOREIGN_NUMBER)),
            1 => submit_without_epoch(scenario, admitted_sequence + 1 + MAX_FENCED_SEQUENCE_COUNT, Command::Fence),
            _ => confirm_without_epoch(scenario, u64::MAX),
        }
        self.protected_client = None;
    }

    fn list_protected_calls(&self) -> impl Iterator<Item = (u64, bool)> {
        let calls = self.scenario.calls.range(self.first_protected_call..);
        calls
            .filter(|(_, call)| Some(call.client) == self.protected_client)
            .map(|(&number, call)| (number, call.is_abandoned))
    }

    fn check_protected_client(&self) -> Result {
        let abandoned_call = self.list_protected_calls().find(|&(_, is_abandoned)| is_abandoned);
        abandoned_call
            .map_or(Ok(()), |(number, _)| Err(format!("false takeover: call {number} has an unknown outcome")))
    }

    /// The calls that run are a prefix of the calls of each epoch, in the order of the epochs.
    fn run_and_check(&mut self) -> Result {
        self.scenario.fault_probability = [0.0, 0.03, 0.2][self.scenario.random.random_range(0..3)];
        (0..STEP_COUNT).try_for_each(|_| self.run_step())?;
        self.scenario.recover()?;
        self.check_protected_client()?;
        let mut numbers = self.scenario.shard.list_executed_calls();
        numbers.retain(|&number| number != FOREIGN_NUMBER);
        let calls = &self.scenario.calls;
        if !numbers.iter().map(|number| (calls[number].epoch, number)).is_sorted_by(|left, right| left < right) {
            return Err(format!("wrong order or repeated call: the calls {numbers:?} ran"));
        }
        let has_successor =
            |number: u64| numbers.iter().any(|&other| other > number && calls[&other].epoch == calls[&number].epoch);
        let required_calls = calls.keys().copied().filter(|&number| has_successor(number));
        if let Some(number) = required_calls
            .chain(self.list_protected_calls().map(|call| call.0))
            .find(|number| !numbers.contains(number))
        {
            return Err(format!("lost call: {number} is not among {numbers:?}"));
        }
        let sequences = BTreeSet::from_iter(calls.values().map(|call| call.sequence));
        if sequences.len() < calls.len() { Err("two calls have one number".to_owned()) } else { Ok(()) }
    }
}

fn run_random_steps(client_count: usize, has_foreign_client: bool) {
    let printed_seed = std::env::var("KENVAT_TAKEOVER_SEED").ok().map(|text| text.parse().unwrap());
    for seed in printed_seed.map_or(0..SEED_COUNT, |seed| seed..seed + 1) {
        let mut scenario = Scenario::new(seed, client_count);
        scenario.is_verbose = printed_seed.is_some();
        scenario.forgets_replyless_runs = seed % 2 == 1;
        scenario.shard.loses_releases = seed % 4 < 2;
        let mut run = RandomRun { scenario, has_foreign_client, protected_client: Some(0), first_protected_call: 1 };
        assert_eq!(run.run_and_check(), Ok(()), "seed {seed}");
    }
}

#[test]
fn one_client_that_drops_and_resumes_a_session_loses_no_call() {
    run_random_steps(1, false);
}

#[test]
fn two_clients_get_their_own_replies_and_keep_the_order_of_their_epochs() {
    run_random_steps(2, false);
}

#[test]
fn three_clients_get_their_own_replies_and_keep_the_order_of_their_epochs() {
    run_random_steps(3, false);
}

#[test]
fn client_without_epochs_causes_no_wrong_reply_and_no_hang() {
    run_random_steps(2, true);
}

#[test]
fn idle_session_repeats_a_lost_resume() -> Result {
    let mut scenario = Scenario::new(0, 1);
    scenario.resume_session(0);
    scenario.drain_output()?;
    scenario.reconnect_client(0);
    scenario.recover()
}

/// Returns a scenario in which client 2 has resumed the session while call 1, the first after the resume of client 1, is delayed.
fn take_over_delayed_call() -> Result<Scenario> {
    let mut scenario = Scenario::new(0, 3);
    scenario.complete_resume(1)?;
    scenario.delay_requests(1, 50);
    scenario.submit_call(1);
    scenario.complete_resume(2)?;
    Ok(scenario)
}

#[test]
fn racing_clients_share_no_reply() -> Result {
    let mut scenario = take_over_delayed_call()?;
    scenario.clients[2].delivery_times = scenario.clients[1].delivery_times;
    scenario.submit_call(2);
    scenario.assert_executed_calls(&[2])?;
    assert_eq!([1, 2].map(|number| scenario.calls[&number].is_abandoned), [true, false]);
    Ok(())
}

#[test]
fn successors_call_runs_after_a_predecessors_delayed_call_has_arrived() -> Result {
    let mut scenario = take_over_delayed_call()?;
    scenario.run_for_ms(100)?;
    scenario.submit_call(2);
    scenario.assert_executed_calls(&[2])?;
    assert_eq!(scenario.try_call(1, create_call), Err(ClientError::SessionTakenOver));
    scenario.complete_resume(1)?;
    scenario.submit_call(1);
    scenario.assert_executed_calls(&[2, 3])
}

#[test]
fn delayed_call_does_not_run_after_a_successors_dropped_call() -> Result {
    let mut scenario = take_over_delayed_call()?;
    scenario.submit_call(2);
    scenario.drop_handle(2);
    scenario.assert_executed_calls(&[2])
}

/// The replies to calls 1 to 3 fill the session, and client 0 has dropped it.
fn fill_session(client_count: usize) -> Result<Scenario> {
    let mut scenario = Scenario::new(0, client_count);
    (0..3).for_each(|_| scenario.try_call(0, create_large_call).unwrap());
    scenario.drop_handle(0);
    scenario.run_for_ms(100)?;
    scenario.shard.set_low_event_quota(true);
    scenario.shard.loses_releases = true;
    Ok(scenario)
}

#[test]
fn calls_of_two_released_clients_have_different_numbers() -> Result {
    let mut scenario = fill_session(3)?;
    for index in [1, 2] {
        scenario.complete_resume(index)?;
        scenario.submit_call(index);
        scenario.drop_handle(index);
    }
    assert_ne!(scenario.calls[&4].sequence, scenario.calls[&5].sequence, "two calls have one number");
    scenario.assert_executed_calls(&[1, 2, 3, 5])
}

#[test]
fn dropped_call_runs_after_a_predecessor_has_crashed_with_a_delayed_call() -> Result {
    let mut scenario = fill_session(2)?;
    scenario.complete_resume(0)?;
    scenario.submit_call(0);
    scenario.drop_handle(0);
    scenario.complete_resume(1)?;
    scenario.delay_requests(1, 100);
    scenario.submit_call(1);
    scenario.drain_output()?;
    scenario.crash_client(1);
    scenario.complete_resume(0)?;
    scenario.submit_call(0);
    scenario.drop_handle(0);
    scenario.run_for_ms(50)?;
    scenario.delay_requests(0, 200);
    scenario.assert_executed_calls(&[1, 2, 3, 6])
}

#[test]
fn client_that_resumes_its_own_full_session_keeps_its_dropped_calls() -> Result {
    for (delay_ms, fault_probability) in (0..12).flat_map(|delay_ms| [(delay_ms, 0.0), (delay_ms, 0.2)]) {
        let mut scenario = fill_session(1)?;
        scenario.fault_probability = fault_probability;
        for _ in 0..4 {
            scenario.resume_session(0);
            while scenario.clients[0].resume_probe_id.is_some() {
                scenario.run_for_ms(1)?;
            }
            scenario.submit_call(0);
            scenario.run_for_ms(delay_ms)?;
            scenario.drop_handle(0);
        }
        assert_eq!(scenario.shard.list_executed_calls(), [1, 2, 3], "the session is full");
        scenario.assert_executed_calls(&[1, 2, 3, 4, 5, 6, 7])?;
    }
    Ok(())
}

#[test]
fn delayed_claim_of_a_crashed_client_does_not_supersede_its_successor() -> Result {
    let mut scenario = Scenario::new(0, 3);
    scenario.delay_requests(1, 100);
    scenario.resume_session(1);
    scenario.drain_output()?;
    scenario.crash_client(1);
    scenario.complete_resume(2)?;
    scenario.run_for_ms(200)?;
    scenario.submit_call(2);
    scenario.assert_executed_calls(&[1])
}

#[test]
fn delayed_claim_of_a_crashed_client_does_not_supersede_an_owner_that_has_resumed_again() -> Result {
    let mut scenario = Scenario::new(0, 3);
    scenario.delay_requests(1, 100);
    scenario.resume_session(1);
    scenario.drain_output()?;
    scenario.crash_client(1);
    scenario.complete_resume(0)?;
    scenario.shard.replace_leader();
    scenario.run_for_ms(200)?;
    scenario.submit_call(0);
    scenario.assert_executed_calls(&[1])?;
    scenario.complete_resume(2)?;
    assert_eq!(scenario.try_call(0, create_call), Err(ClientError::SessionTakenOver));
    Ok(())
}

#[test]
fn superseded_client_without_calls_cannot_close_the_session() -> Result {
    for is_notified in [true, false] {
        let mut scenario = Scenario::new(0, 2);
        let session = scenario.session();
        if !is_notified {
            scenario.clients[0].delivery_times[1] = scenario.now + Duration::from_millis(100);
        }
        scenario.complete_resume(1)?;
        scenario.clients[0].table.close_session(session, scenario.now);
        scenario.run_for_ms(200)?;
        assert_eq!(scenario.get_state(0).unwrap().end_error(), Some(&ClientError::SessionTakenOver));
        scenario.submit_call(1);
        scenario.assert_executed_calls(&[1])?;
    }
    Ok(())
}

#[test]
fn predecessor_confirms_its_own_replies_and_none_of_its_successors() -> Result {
    let mut scenario = Scenario::new(0, 2);
    scenario.submit_call(0);
    scenario.run_for_ms(10)?;
    scenario.delay_requests(0, 100);
    scenario.drop_handle(0);
    scenario.complete_resume(1)?;
    scenario.submit_call(1);
    scenario.drop_handle(1);
    scenario.run_for_ms(200)?;
    assert_eq!(scenario.shard.count_saved_events(scenario.session()), 1);
    let (credential, epoch) = (scenario.credential, Some(0));
    for request in [
        SessionRequest::Resume {
            credential,
            epoch,
            probe_id: 1,
            confirmed_event: 2,
            received_event: 0,
            is_renewal: false,
        },
        SessionRequest::ConfirmReplies { credential, epoch, indexes: vec![2] },
        SessionRequest::Close { credential, epoch },
    ] {
        scenario.send_request(0, request);
    }
    assert_eq!(scenario.shard.count_saved_events(scenario.session()), 1);
    Ok(())
}

#[test]
fn call_ends_if_a_client_without_epochs_takes_its_number_skips_it_or_confirms_its_reply() -> Result {
    let interferences: [fn(&mut Scenario); 4] = [
        |scenario| submit_without_epoch(scenario, 2, create_call(FOREIGN_NUMBER)),
        |scenario| submit_without_epoch(scenario, MAX_FENCED_SEQUENCE_COUNT, Command::Fence),
        |scenario| confirm_without_epoch(scenario, 1),
        |scenario| {
            let request =
                SessionRequest::ConfirmReplies { credential: scenario.credential, epoch: None, indexes: vec![1] };
            scenario.send_request(FOREIGN_CONNECTION, request);
        },
    ];
    for interfere in interferences {
        let mut scenario = Scenario::new(0, 1);
        scenario.try_call(0, create_deferred_call).unwrap();
        scenario.run_for_ms(10)?;
        scenario.delay_requests(0, 100);
        scenario.submit_call(0);
        confirm_without_epoch(&mut scenario, 0);
        scenario.shard.answer_deferred_call();
        interfere(&mut scenario);
        scenario.shard.replace_leader();
        scenario.recover()?;
        assert!(scenario.calls.values().all(|call| call.is_abandoned));
        assert!(!scenario.shard.list_executed_calls().contains(&2));
        scenario.complete_resume(0)?;
        scenario.submit_call(0);
        scenario.recover()?;
        assert_eq!(scenario.shard.list_executed_calls().last(), Some(&3));
    }
    Ok(())
}

#[test]
fn reader_without_epochs_and_a_late_confirmation_of_inherited_events_end_no_epoch() -> Result {
    let mut scenario = Scenario::new(0, 2);
    scenario.try_call(0, create_listener_call).unwrap();
    scenario.run_for_ms(10)?;
    scenario.shard.send_messages(20, 0);
    scenario.complete_resume(1)?;
    scenario.try_call(1, create_deferred_call).unwrap();
    scenario.run_for_ms(10)?;
    confirm_without_epoch(&mut scenario, 21);
    scenario.shard.answer_deferred_call();
    scenario.assert_executed_calls(&[1, 2])?;
    assert!(!scenario.calls[&2].is_abandoned);
    Ok(())
}

#[test]
fn superseded_listener_leaves_the_events_to_its_successor() -> Result {
    let mut scenario = Scenario::new(0, 3);
    let session = scenario.session();
    scenario.complete_resume(1)?;
    scenario.complete_resume(2)?;
    scenario.try_call(2, create_deferred_call).unwrap();
    scenario.run_for_ms(10)?;
    scenario.delay_requests(2, 10_000);
    scenario.shard.answer_deferred_call();
    for _ in 0..2 {
        scenario.clients[1].table.resume_session(session, scenario.now);
        scenario.run_for_ms(10)?;
        scenario.clients[1].table.confirm_events(session, u64::MAX, scenario.now);
    }
    scenario.submit_call(2);
    scenario.assert_executed_calls(&[1, 2])
}

#[test]
fn superseded_client_continues_its_numbered_commands() -> Result {
    let mut scenario = Scenario::new(0, 2);
    scenario.delay_requests(0, 50);
    let session = scenario.session();
    scenario.clients[0].table.submit_numbered_command(session, 1, create_call(1), scenario.now).unwrap();
    scenario.complete_resume(1)?;
    for (index, sequence) in [(1, 2), (0, 3), (1, 3), (1, 4)] {
        scenario.clients[index]
            .table
            .submit_numbered_command(session, sequence, create_call(sequence), scenario.now)
            .unwrap();
        scenario.run_for_ms(2_000)?;
    }
    scenario.assert_executed_calls(&[1, 2, 3, 4])
}
