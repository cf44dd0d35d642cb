//! Tests of the sans-IO client against the real kernel. All durations are virtual time.

mod model;
mod scenario;
mod send_window;
mod shard;
mod takeover;

use std::collections::BTreeSet;
use std::time::Duration;

use kenvat_client::ClientError;
use kenvat_client::protocol::client::Party;
use kenvat_client::protocol::session::{
    AdmissionWindow, Command, EventKind, SessionCredential, SessionKey, SessionRequest, SessionResponse,
};
use kenvat_client::protocol::{Timestamp, VatId};
use kenvat_client::sans_io::{Endpoint, RoutingOptions, SessionEvent, SessionOptions, SessionTable};
use model::{Model, NODE_COUNT};
use shard::{LARGE_PAYLOAD_BYTES, create_call, create_deferred_call, create_listener_call, create_padded_call};

const GRID_WIDTH: u32 = 5;

/// Returns a model whose client has made a call and learned the cluster's nodes.
fn start_model(options: RoutingOptions) -> (Model, VatId) {
    discover_nodes(Model::new(options, 1))
}

/// Like `start_model`, with a grid whose last row is incomplete.
fn start_grid_model(seed: u64) -> (Model, VatId) {
    let mut model = Model::new(create_gateway_options(), seed);
    model.node_count = GRID_WIDTH * GRID_WIDTH - 2;
    discover_nodes(model)
}

fn discover_nodes(mut model: Model) -> (Model, VatId) {
    let session = model.open_sessions(1)[0];
    model.run_for_ms(100);
    complete_call(&mut model, session, 0);
    model.run_for_ms(100);
    (model, session)
}

fn complete_call(model: &mut Model, session: VatId, number: u64) -> Duration {
    model.submit_call(session, number);
    wait_for_reply(model, number)
}

/// Makes call 1, after which [`shard::Shard::send_messages`] reaches the session.
fn add_listener(model: &mut Model, session: VatId) {
    model.submit_command(session, create_listener_call(1), 1);
    wait_for_reply(model, 1);
}

fn wait_for_reply(model: &mut Model, number: u64) -> Duration {
    model.run_until(
        |model| matches!(model.client_events.last(), Some(SessionEvent::Reply { tag, .. }) if *tag == number),
    )
}

#[test]
fn idle_client_learns_of_a_new_leader_node_before_every_known_node_stops() {
    let (mut model, session) = discover_nodes(Model::new(RoutingOptions::default(), 0));
    model.run_for_ms(1500);
    model.node_count += 1;
    model.elect_leader(model.node_count, true);
    model.isolated_nodes.extend(1..=NODE_COUNT);
    model.run_for_ms(200);
    model.paused_nodes.extend(1..=NODE_COUNT);
    complete_call(&mut model, session, 1);
}

#[test]
fn follows_nodes_that_change_their_addresses_one_at_a_time() {
    let (mut model, session) = start_model(RoutingOptions::default());
    for node in 1..=NODE_COUNT {
        model.paused_nodes.insert(node);
        model.moved_nodes.insert(node);
        model.run_for_ms(5_000);
        model.paused_nodes.clear();
        model.run_for_ms(35_000);
        complete_call(&mut model, session, node.into());
    }
}

#[test]
fn idle_client_follows_a_cluster_whose_nodes_are_replaced_one_at_a_time() {
    let (mut model, session) = start_model(RoutingOptions::default());
    for node in 1..=3 * NODE_COUNT {
        model.node_count += 1;
        model.run_for_ms(35_000);
        model.paused_nodes.insert(node);
        model.elect_leader(model.node_count, false);
        model.run_for_ms(35_000);
    }
    complete_call(&mut model, session, 1);
    model.run_for_ms(5_000);
    model.request_nodes.clear();
    model.run_for_ms(100_000);
    assert!(model.request_nodes.is_empty(), "an idle session sends nothing while a connection is authenticated");
}

fn create_gateway_options() -> RoutingOptions {
    RoutingOptions { max_direct_worker_count: 0, ..RoutingOptions::default() }
}

/// Client retries must neither run a call twice nor report a success as a failure.
#[test]
fn each_call_runs_once_and_in_order_through_loss_and_failover() {
    const CALL_COUNT: u64 = 60;
    for seed in 0..200 {
        let mut model = Model::new(RoutingOptions::default(), seed);
        model.fault_probability = 0.1;
        let sessions = model.open_sessions(3);
        for number in 0..CALL_COUNT {
            (0..).zip(&sessions).for_each(|(index, &session)| model.submit_call(session, index * CALL_COUNT + number));
            model.run_for_ms((seed + number) % 40);
            if number % 20 == 7 {
                model.elect_leader(1 + number as u32 % NODE_COUNT, seed % 2 == 0);
            }
        }
        model.run_until(|model| model.client_events.len() == 3 * CALL_COUNT as usize);
        model.run_for_ms(1_000);

        assert_eq!(model.client_events.len(), 3 * CALL_COUNT as usize, "seed {seed}");
        let is_own_reply = |event: &_| matches!(event, SessionEvent::<u64>::Reply { tag, event } if event.payload[..] == tag.to_le_bytes());
        assert!(model.client_events.iter().all(is_own_reply), "seed {seed}");
        let mut numbers = model.shard.list_executed_calls();
        numbers.sort_by_key(|number| number / CALL_COUNT);
        assert!(numbers.into_iter().eq(0..3 * CALL_COUNT), "seed {seed}");
    }
}

#[test]
fn long_backlog_is_resent_in_growing_parts() {
    const CALL_COUNT: u64 = 30_000;
    let (mut model, session) = start_model(RoutingOptions::default());
    (1..=CALL_COUNT).for_each(|number| model.submit_call(session, number));
    assert_eq!(model.intercept_commands().len(), 764, "the first window has 128 KiB");

    let mut part_sizes = Vec::new();
    while model.client_events.len() <= CALL_COUNT as usize {
        let previous_count = model.client_events.len();
        model.run_until(|model| model.client_events.len() > previous_count);
        model.run_for_ms(1);
        part_sizes.push(model.client_events.len() - previous_count);
    }
    assert_eq!(part_sizes, [763, 1_526, 3_052, 6_104, 12_208, 6_347]);
    assert!(model.shard.list_executed_calls().into_iter().eq(0..=CALL_COUNT));
}

#[test]
fn connects_to_the_leader_in_a_small_cluster() {
    let (mut model, session) = start_model(RoutingOptions::default());
    complete_call(&mut model, session, 1);
    assert_eq!(model.request_nodes.last(), model.leader.as_ref());
}

#[test]
fn enters_a_large_cluster_in_the_leaders_column_through_one_row() {
    for seed in 0..8 {
        let (mut model, session) = start_grid_model(seed);
        let initial_links = model.links.clone();
        for leader in 1..=model.node_count {
            model.elect_leader(leader, true);
            // The first reply opens the connection that the second call uses.
            for number in [2 * leader, 2 * leader + 1] {
                complete_call(&mut model, session, number.into());
            }
            assert_eq!(model.request_nodes.last().unwrap() % GRID_WIDTH, leader % GRID_WIDTH, "seed {seed}");
        }
        // The gateways from before and after discovery, and the first column gateway.
        assert!(
            initial_links.len() <= 2 * create_gateway_options().gateway_count + 1,
            "seed {seed}: {initial_links:?}"
        );
        model.links.retain(|link, _| !initial_links.contains_key(link));
        assert!(model.links.len() <= GRID_WIDTH as usize, "seed {seed}: {:?}", model.links);
        let rows = BTreeSet::from_iter(model.links.values().map(|node| (node - 1) / GRID_WIDTH));
        assert_eq!(rows.len(), 1, "seed {seed}: {:?}", model.links);
    }
}

#[test]
fn enters_the_leaders_column_through_another_row_if_its_gateway_is_slow() {
    for seed in 0..8 {
        // The first three of four rows are slow.
        let mut model = Model::new(create_gateway_options(), seed);
        (model.node_count, model.slow_nodes) = (16, (1..=12).collect());
        let (mut model, session) = discover_nodes(model);
        let initial_nodes = BTreeSet::from_iter(model.links.values().copied());
        for leader in (1..=16).filter(|node| !initial_nodes.contains(node)) {
            model.elect_leader(leader, true);
            (0..3).for_each(|index| _ = complete_call(&mut model, session, u64::from(3 * leader + index)));
            assert_eq!(model.request_nodes.last(), Some(&(13 + (leader - 1) % 4)), "seed {seed}, leader {leader}");
        }
    }
}

#[test]
fn enters_through_a_row_of_another_zone_while_its_own_is_down() {
    for seed in 0..8 {
        // Each zone has two rows of four nodes, so the nodes of one column are 12 apart in it.
        let mut model = Model::new(create_gateway_options(), seed);
        (model.node_count, model.zone_count) = (24, 3);
        let (mut model, session) = discover_nodes(model);
        let get_column = |node: u32| (node - 1) / 3 % 4;
        let get_gateway = |model: &mut Model, leader: u32, first_number: u64| {
            model.elect_leader(leader, true);
            (first_number..first_number + 3).for_each(|number| _ = complete_call(model, session, number));
            *model.request_nodes.last().unwrap()
        };
        let initial_nodes = BTreeSet::from_iter(model.links.values().copied());
        let mut leaders = (1..=24).filter(|node| !initial_nodes.contains(node));
        let lost_zone = get_gateway(&mut model, leaders.next().unwrap(), 1) % 3;
        model.paused_nodes.extend((1..=24).filter(|node| node % 3 == lost_zone));
        for leader in leaders.filter(|node| node % 3 != lost_zone) {
            get_gateway(&mut model, leader, 10 * u64::from(leader));
            // A connection to a paused node fails only with its handshake.
            model.run_for_ms(11_000);
            let gateway = get_gateway(&mut model, leader, 10 * u64::from(leader) + 5);
            assert_eq!(get_column(gateway), get_column(leader), "seed {seed}, leader {leader}");
        }

        // The zone's nodes are still catching up when they first answer again.
        let connected_nodes = BTreeSet::from_iter(model.links.values().copied());
        let leader = (1..=24).find(|node| node % 3 != lost_zone && !connected_nodes.contains(node)).unwrap();
        model.paused_nodes.clear();
        for (number, pause_ms, is_expected_back) in
            [(1_000, 11_000, false), (1_010, 2_000, false), (1_020, 31_000, true)]
        {
            model.run_for_ms(pause_ms);
            assert_eq!(get_gateway(&mut model, leader, number) % 3 == lost_zone, is_expected_back, "seed {seed}");
        }
    }
}

#[test]
fn avoids_an_isolated_column_gateway_and_returns_after_the_partition() {
    let mut isolated_gateway_count = 0;
    for seed in 0..8 {
        let (mut model, session) = start_grid_model(seed);
        // A worker of the incomplete row is never a column gateway.
        model.elect_leader(model.node_count, true);
        (1..=2).for_each(|number| _ = complete_call(&mut model, session, number));
        let gateway = *model.request_nodes.last().unwrap();
        model.isolated_nodes.extend(Some(gateway).filter(|&node| node != model.node_count));
        isolated_gateway_count += model.isolated_nodes.len();
        for number in 3..6 {
            assert!(complete_call(&mut model, session, number) < Duration::from_secs(1), "seed {seed}");
        }
        model.isolated_nodes.clear();
        model.run_for_ms(10_000);
        (6..=7).for_each(|number| _ = complete_call(&mut model, session, number));
        assert_eq!(model.request_nodes.last(), Some(&gateway), "seed {seed}");
    }
    assert!(isolated_gateway_count >= 4, "only {isolated_gateway_count} seeds isolated a gateway");
}

#[test]
fn leaves_a_row_whose_zone_answers_pings_but_is_cut_off() {
    for seed in 0..8 {
        // Each zone has three rows of nine nodes.
        let mut model = Model::new(create_gateway_options(), seed);
        (model.node_count, model.zone_count) = (81, 3);
        let (mut model, session) = discover_nodes(model);
        let mut numbers = 1..;
        let mut call_leader = |model: &mut Model, leader| {
            model.elect_leader(leader, true);
            numbers.by_ref().take(2).map(|number| complete_call(model, session, number)).max().unwrap()
        };
        (1..=81).for_each(|leader| _ = call_leader(&mut model, leader));
        let count_links = |&zone: &u32| model.links.values().filter(|&node| node % 3 == zone).count();
        let isolated_zone = (0..3).max_by_key(count_links).unwrap();
        model.isolated_nodes.extend((1..=81).filter(|node| node % 3 == isolated_zone));
        let leaders = (1..=81).filter(|node| node % 3 != isolated_zone);
        let durations = Vec::from_iter(leaders.map(|leader| call_leader(&mut model, leader)));
        assert!(durations.iter().all(|duration| duration.as_millis() < 600), "seed {seed}: {durations:?}");
        let slow_count = durations.iter().filter(|duration| duration.as_millis() >= 100).count();
        assert!(slow_count <= 2, "seed {seed}: {durations:?}");
    }
}

#[test]
fn reaches_the_successor_of_a_paused_leader_without_being_told() {
    let (mut model, session) = start_model(RoutingOptions::default());
    model.paused_nodes.extend(model.leader.take());
    model.submit_call(session, 1);
    model.run_for_ms(400);
    model.elect_leader(3, false);
    assert!(wait_for_reply(&mut model, 1) < Duration::from_millis(300));
}

#[test]
fn resends_at_once_when_a_new_leader_is_announced() {
    let (mut model, session) = start_model(RoutingOptions::default());
    model.leader = None;
    model.submit_call(session, 1);
    model.run_for_ms(30);
    model.elect_leader(3, true);
    assert!(wait_for_reply(&mut model, 1) < Duration::from_millis(10));
}

#[test]
fn leaves_gateways_that_answer_pings_but_are_cut_off() {
    let (mut model, session) = start_model(create_gateway_options());
    model.isolated_nodes.extend(model.request_nodes.last());
    model.leader = Some(1);
    assert!(complete_call(&mut model, session, 1) < Duration::from_secs(1));

    let (mut model, session) = start_model(create_gateway_options());
    model.isolated_nodes.extend(model.links.values());
    model.leader = (1..=NODE_COUNT).find(|node| !model.isolated_nodes.contains(node));
    assert!(complete_call(&mut model, session, 1) < Duration::from_secs(5));
}

#[test]
fn only_one_session_probes_an_unavailable_shard() {
    const SESSION_COUNT: usize = 1_000;
    let mut model = Model::new(RoutingOptions::default(), 1);
    let sessions = model.open_sessions(SESSION_COUNT);
    model.leader = None;
    sessions.iter().for_each(|&session| model.submit_call(session, 0));
    model.run_for_ms(20_000);
    model.request_nodes.clear();
    model.run_for_ms(10_000);
    assert!(model.request_nodes.len() < SESSION_COUNT / 5, "{} requests", model.request_nodes.len());

    model.elect_leader(NODE_COUNT, false);
    assert!(model.run_until(|model| model.client_events.len() == SESSION_COUNT) < Duration::from_millis(300));
}

#[test]
fn idle_session_confirms_its_last_reply_and_then_sends_nothing() {
    let (mut model, session) = start_model(RoutingOptions::default());
    assert_eq!(model.shard.count_saved_events(session), 1);
    model.run_until(|model| model.shard.count_saved_events(session) == 0);
    model.request_nodes.clear();
    model.run_for_ms(60_000);
    assert_eq!(model.request_nodes, [0; 0]);
}

#[test]
fn steady_events_do_not_hide_a_lost_command() {
    let (mut model, session) = start_model(RoutingOptions::default());
    add_listener(&mut model, session);
    let leader = model.leader.take();
    model.submit_call(session, 2);
    model.run_for_ms(5);
    model.leader = leader;
    for _ in 0..40 {
        model.shard.send_messages(1, 0);
        model.run_for_ms(50);
    }
    assert_eq!((model.shard.list_executed_calls(), model.get_state(session).inbox().len()), (vec![0, 1, 2], 40));
}

#[test]
fn numbered_command_runs_once_across_a_client_crash() {
    let (mut model, session) = start_model(RoutingOptions::default());
    let credential = model.get_state(session).credential();
    for _ in 0..2 {
        model.client.sessions_mut().submit_numbered_command(session, 2, create_call(7), model.now).unwrap();
        model.run_for_ms(10_000);
        model.restart_client();
        model.client.sessions_mut().restore_session(credential, model.now);
        model.run_until(|model| model.get_state(session).is_synchronized());
        let kinds = Vec::from_iter(model.get_state(session).inbox().iter().map(|event| &event.kind));
        assert_eq!(kinds, [&EventKind::Reply { sequence: 2, status: 0 }]);
    }
    model.client.sessions_mut().confirm_events(session, 2, model.now);
    complete_call(&mut model, session, 8);
    assert_eq!((model.shard.list_executed_calls(), model.shard.count_saved_events(session)), (vec![0, 7, 8], 1));
}

#[test]
fn delayed_calls_of_crashed_processes_never_replace_a_later_call() {
    let (mut model, session) = start_model(RoutingOptions::default());
    let credential = model.get_state(session).credential();
    let mut delayed_commands = Vec::new();
    for numbers in [1..3, 3..5] {
        numbers.for_each(|number| model.submit_call(session, number));
        delayed_commands.extend(model.intercept_commands());
        model.restart_client();
        model.client.sessions_mut().restore_session(credential, model.now);
        model.run_for_ms(100);
    }
    model.fault_probability = 0.3;
    for number in 5..8 {
        delayed_commands
            .iter()
            .for_each(|(connection, request)| model.shard.send_request(*connection, request.clone()));
        complete_call(&mut model, session, number);
    }
    assert_eq!(model.shard.list_executed_calls(), [0, 5, 6, 7]);
}

#[test]
fn resumed_session_keeps_the_replies_to_its_released_calls() {
    let (mut model, session) = start_model(RoutingOptions::default());
    let credential = model.get_state(session).credential();
    model.submit_command(session, create_deferred_call(1), 1);
    assert!(model.client.sessions_mut().release_session(session, model.now));
    model.run_until(|model| !model.get_state(session).has_unadmitted_commands());

    model.client.sessions_mut().restore_session(credential, model.now);
    model.submit_call(session, 2);
    model.shard.answer_deferred_call();
    wait_for_reply(&mut model, 2);
    assert_eq!(model.get_state(session).inbox().len(), 1);
}

/// The reply exceeds the size at which a client confirms without waiting for a command, and arrives after the resume.
#[test]
fn resumed_session_keeps_a_large_reply_to_a_released_call() {
    let (mut model, session) = start_model(RoutingOptions::default());
    let credential = model.get_state(session).credential();
    model.submit_command(session, create_padded_call("echo", 1, 300 << 10), 1);
    assert!(model.client.sessions_mut().release_session(session, model.now));
    model.client.sessions_mut().restore_session(credential, model.now);
    complete_call(&mut model, session, 2);
    model.run_for_ms(60_000);
    assert_eq!([model.get_state(session).inbox().len(), model.shard.count_saved_events(session)], [1, 1]);
}

/// The replies exceed the size at which a client confirms without waiting for a command.
#[test]
fn replies_that_arrive_after_an_outage_stay_unconfirmed_for_a_released_session() {
    const CALL_COUNT: u64 = 200;
    let (mut model, session) = start_model(RoutingOptions::default());
    for number in 1..=CALL_COUNT {
        model.submit_command(session, create_padded_call("echo", number, LARGE_PAYLOAD_BYTES), number);
    }
    model
        .intercept_commands()
        .into_iter()
        .for_each(|(connection, request)| model.shard.send_request(connection, request));
    model.paused_nodes.extend(1..=NODE_COUNT);
    model.submit_call(session, 0);
    model.run_for_ms(500);
    assert!(model.client.sessions_mut().release_session(session, model.now));
    model.paused_nodes.clear();
    model.run_for_ms(60_000);
    let expected_count = CALL_COUNT as usize + 1;
    assert_eq!([model.get_state(session).inbox().len(), model.shard.count_saved_events(session)], [expected_count; 2]);
}

/// Makes 30 calls, one per millisecond as far as the shard sees them, whose replies are ten times what the session may save.
fn submit_calls_beyond_the_event_quota(model: &mut Model, session: VatId, is_released: bool) {
    model.shard.set_low_event_quota(true);
    (1..=30).for_each(|number| {
        model.submit_command(session, create_padded_call("echo", number, LARGE_PAYLOAD_BYTES), number)
    });
    if is_released {
        model.client.sessions_mut().release_session(session, model.now);
    }
    for (connection, request) in model.intercept_commands() {
        model.shard.send_request(connection, request);
        model.run_for_ms(1);
    }
    model.run_for_ms(100_000);
}

#[test]
fn released_calls_are_admitted_although_their_replies_fill_the_session() {
    for is_released in [false, true] {
        let (mut model, session) = start_model(RoutingOptions::default());
        submit_calls_beyond_the_event_quota(&mut model, session, is_released);
        assert_eq!(model.shard.list_executed_calls().len(), 31, "is_released {is_released}");
        assert_eq!(model.shard.count_saved_events(session), if is_released { 30 } else { 0 });
    }
}

#[test]
fn ordinary_command_follows_numbered_commands_and_skips_none() {
    for fault_probability in [0.0, 0.5] {
        let (mut model, session) = start_model(RoutingOptions::default());
        let credential = model.get_state(session).credential();
        model.restart_client();
        model.client.sessions_mut().restore_session(credential, model.now);
        model.run_for_ms(100);
        model.client.sessions_mut().submit_numbered_command(session, 2, create_call(1), model.now).unwrap();
        model.intercept_commands();
        model.fault_probability = fault_probability;
        complete_call(&mut model, session, 2);
        assert_eq!(model.shard.list_executed_calls(), [0, 1, 2]);
    }
}

#[test]
fn wrong_key_gets_no_event_that_was_directed_to_the_same_connection() {
    let (mut model, session) = start_model(RoutingOptions::default());
    add_listener(&mut model, session);
    model.client.sessions_mut().remove_session(session);
    model.client.sessions_mut().restore_session(SessionCredential { session, key: SessionKey([0; 16]) }, model.now);
    model.shard.send_messages(1, 0);
    model.run_until(|model| model.get_state(session).end_error().is_some());
    assert!(model.get_state(session).inbox().is_empty() && model.get_state(session).position().is_none());
}

#[test]
fn end_of_a_session_makes_sent_calls_unknown_and_refuses_new_ones() {
    let (mut model, session) = start_model(RoutingOptions::default());
    model.client.sessions_mut().close_session(session, model.now);
    model.submit_call(session, 1);
    model.run_until(|model| matches!(model.client_events.last(), Some(SessionEvent::Unanswered { tag: 1, .. })));
    let result = model.client.sessions_mut().submit_command(session, create_call(2), Some(2), model.now);
    assert!(matches!(result, Err(ClientError::SessionEnded { .. })));
}

/// Parallel HTTP requests reach the client in any order.
#[test]
fn numbered_commands_are_sent_in_order_without_a_resend() {
    let (mut table, now, session) = (SessionTable::<()>::new(SessionOptions::default()), Timestamp::ZERO, VatId(19));
    table.attach_session(SessionCredential { session, key: SessionKey([0; 16]) }, None, now);
    let resumed = SessionResponse::Resumed {
        session,
        probe_id: 1,
        admitted_sequence: 0,
        confirmed_event: 0,
        last_event: 0,
        last_possible_gap: 0,
        replyless: Default::default(),
        party: Party::AUTHENTICATED,
    };
    table.handle_response(resumed, now);
    for sequence in [1, 4, 3, 6, 2, 5] {
        table.submit_numbered_command(session, sequence, Command::Drop { slots: Vec::new() }, now).unwrap();
    }
    let sent_sequences = std::iter::from_fn(|| table.poll_request()).filter_map(|(_, request)| match request {
        SessionRequest::Submit { sequence, .. } => Some(sequence),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sent_sequences), [1, 2, 3, 4, 5, 6]);
}

#[test]
fn reading_a_backlog_in_pages_verifies_each_reply_once() {
    let (mut table, now, session) = (SessionTable::<()>::new(SessionOptions::default()), Timestamp::ZERO, VatId(19));
    table.attach_session(SessionCredential { session, key: SessionKey([0; 16]) }, None, now);
    let resumed = SessionResponse::Resumed {
        session,
        probe_id: 1,
        admitted_sequence: 100,
        confirmed_event: 0,
        last_event: 100,
        last_possible_gap: 100,
        replyless: Default::default(),
        party: Party::AUTHENTICATED,
    };
    table.handle_response(resumed, now);
    for index in 1..=100 {
        let (kind, payload) = (EventKind::Reply { sequence: index, status: 0 }, vec![0; 300].into());
        let event = kenvat_protocol::session::Event { index, kind, payload, references: Default::default() };
        table.handle_response(SessionResponse::Event { session, event }, now);
    }
    let state = table.get_session(session).unwrap();
    let indexes = (0..100).step_by(4).flat_map(|after_index| state.list_unverified_replies(after_index, 1024, 1000));
    assert_eq!(Vec::from_iter(indexes), Vec::from_iter(1..=100));
}

#[test]
fn throttled_sessions_share_one_window_that_spares_cancels_and_expires() {
    let (mut table, sessions) = (SessionTable::<()>::new(SessionOptions::default()), [19, 20, 21].map(VatId));
    for (probe_id, session) in (1..).zip(sessions) {
        table.attach_session(SessionCredential { session, key: SessionKey([0; 16]) }, Some(0), Timestamp::ZERO);
        let resumed = SessionResponse::Resumed {
            session,
            probe_id,
            admitted_sequence: 0,
            confirmed_event: 0,
            last_event: 0,
            last_possible_gap: 0,
            replyless: Default::default(),
            party: Party::AUTHENTICATED,
        };
        table.handle_response(resumed, Timestamp::ZERO);
    }
    for (session, open_us) in [(sessions[0], 10_000), (sessions[1], 50_000)].repeat(100) {
        table.handle_response(
            SessionResponse::Throttled { session, account: None, window: AdmissionWindow { open_us } },
            Timestamp::ZERO,
        );
    }
    let mut submit_calls = |method: &str, time_ms: u64| {
        let (payload, handles) = Default::default();
        let command = Command::Call {
            target_slot: 0,
            method: method.to_owned(),
            payload,
            handles,
            is_urgent: method == "cancel_offer",
        };
        sessions.map(|session| table.submit_command(session, command.clone(), None, Timestamp(time_ms * 1000)).is_ok())
    };
    assert_eq!(submit_calls("trade", 20), [true; 3]);
    assert_eq!(submit_calls("trade", 25), [false, false, true]);
    assert_eq!(submit_calls("cancel_offer", 35), [true; 3]);
    assert_eq!(submit_calls("trade", 120), [true; 3]);
    assert_eq!(submit_calls("trade", 535), [false, false, true], "the shards have admitted none of those calls");
    assert_eq!(submit_calls("trade", 3_035), [true; 3]);
}

#[test]
fn early_reply_answers_once_and_only_behind_the_earlier_events() {
    let (mut table, now, session) = (SessionTable::<u64>::new(SessionOptions::default()), Timestamp::ZERO, VatId(19));
    let token = kenvat_protocol::Token { shard: session.shard(), secret: [0; 32] };
    let (request_id, party) = (table.open_session(&token, SessionKey([0; 16]), now), Party::AUTHENTICATED);
    table.handle_response(SessionResponse::Opened { request_id, session, root_vat: session, party }, now);
    (1..=3).for_each(|tag| assert_eq!(table.submit_command(session, create_call(tag), Some(tag), now), Ok(tag)));
    let create_early_reply = |sequence, after_event| SessionResponse::EarlyReply {
        session,
        sequence,
        status: 0,
        payload: Default::default(),
        after_event,
    };
    let create_event = |index, sequence| {
        let (kind, (payload, references)) =
            (kenvat_protocol::session::EventKind::Reply { sequence, status: 0 }, Default::default());
        SessionResponse::Event { session, event: kenvat_protocol::session::Event { index, kind, payload, references } }
    };
    for (response, expected_tag) in [
        (create_early_reply(2, 1), None),
        (create_early_reply(1, 0), Some(1)),
        (create_early_reply(1, 0), None),
        // A new leader has saved the replies in another order.
        (create_event(1, 3), Some(3)),
        (create_early_reply(2, 1), Some(2)),
        (create_event(2, 1), None),
        (create_event(3, 2), None),
    ] {
        table.handle_response(response, now);
        let tags = std::iter::from_fn(|| table.poll_event()).filter_map(|event| match event {
            SessionEvent::Reply { tag, .. } => Some(tag),
            _ => None,
        });
        assert_eq!(Vec::from_iter(tags), Vec::from_iter(expected_tag));
    }
    let state = table.get_session(session).unwrap();
    assert!(state.inbox().is_empty() && state.pending_command_count() == 0);
}

#[test]
fn session_that_its_shard_has_rolled_back_ends() {
    let (mut model, session) = start_model(RoutingOptions::default());
    let state = model.shard.copy_state();
    complete_call(&mut model, session, 1);
    model.shard.roll_back(state);
    model.submit_call(session, 2);
    model.run_until(|model| matches!(model.client_events.last(), Some(SessionEvent::Unanswered { tag: 2, .. })));
    assert!(model.get_state(session).end_error().is_some_and(|error| error.to_string().contains("has lost")));
}

/// Restores the session in a client whose inbox takes a fifth of the 100 messages that follow the replies 1 and 2. Event 103 is a reply.
fn restore_with_small_inbox() -> (Model, VatId) {
    let (mut model, session) = start_model(RoutingOptions::default());
    let credential = model.get_state(session).credential();
    add_listener(&mut model, session);
    model.shard.send_messages(100, 1000);
    complete_call(&mut model, session, 2);
    model.restart_client();
    let options = SessionOptions { max_inbox_bytes: 20_000, ..SessionOptions::default() };
    model.client = Endpoint::new(vec!["1".into()], options, RoutingOptions::default(), 0, model.now);
    model.client.sessions_mut().restore_session(credential, model.now);
    (model, session)
}

#[test]
fn backlog_beyond_the_inbox_limit_is_read_in_parts() {
    let (mut model, session) = restore_with_small_inbox();
    let mut indexes = Vec::new();
    while indexes.last() != Some(&103) {
        model.run_until(|model| model.get_state(session).is_synchronized());
        assert!(model.get_state(session).measure_buffered_bytes() < 22_000);
        indexes.extend(model.get_state(session).inbox().iter().map(|event| event.index));
        model.client.sessions_mut().confirm_events(session, u64::MAX, model.now);
    }
    assert_eq!(indexes, Vec::from_iter(3..=103));
}

#[test]
fn reply_beyond_a_full_inbox_can_be_confirmed() {
    let (mut model, session) = restore_with_small_inbox();
    model.run_until(|model| model.get_state(session).is_synchronized());
    // Event 104 does not exist yet.
    model.client.sessions_mut().confirm_replies(session, &[103, 104].into(), model.now);
    assert_eq!([103, 104].map(|index| model.get_state(session).is_confirming_reply(index)), [true, false]);
    model.run_until(|model| !model.get_state(session).is_confirming_reply(103));
}

#[test]
fn session_makes_requests_while_events_keep_arriving() {
    for confirms_events in [true, false] {
        let (mut model, session) = start_model(RoutingOptions::default());
        add_listener(&mut model, session);
        let options = SessionOptions::default();
        let max_interval = if confirms_events { options.confirmation_delay } else { options.max_resume_delay };
        for _ in 0..3 {
            model.request_nodes.clear();
            for _ in 0..max_interval.as_millis() / 100 + 2 {
                model.shard.send_messages(1, 0);
                model.run_for_ms(100);
                let index = if confirms_events { model.get_state(session).received_event() } else { 0 };
                model.client.sessions_mut().confirm_events(session, index, model.now);
            }
            assert!((1..=2).contains(&model.request_nodes.len()), "{confirms_events}: {:?}", model.request_nodes);
        }
    }
}

#[test]
fn released_session_delivers_its_numbered_commands_up_to_a_gap() {
    let (mut model, session) = start_model(RoutingOptions::default());
    model.fault_probability = 0.5;
    let table = model.client.sessions_mut();
    for number in [1, 2, 3, 5] {
        table.submit_numbered_command(session, number + 1, create_call(number), model.now).unwrap();
    }
    assert!(table.release_session(session, model.now));
    model.run_until(|model| {
        model.client.sessions_mut().abandon_commands_after_gap(session, model.now);
        !model.get_state(session).has_unadmitted_commands()
    });
    assert_eq!(model.shard.list_executed_calls(), [0, 1, 2, 3]);
}

#[test]
fn keyed_call_has_the_time_of_the_cluster() {
    use kenvat_client::protocol::session::ClientHandle;

    let mut model = Model::new(RoutingOptions::default(), 1);
    model.client.record_format_version(kenvat_client::protocol::versions::FORMAT_VERSION_5);
    let (mut model, session) = discover_nodes(model);
    model.run_for_ms(3_000);
    for (tag, method) in [(1, "transfer"), (2, "get_balance")] {
        let (method, payload, handles) = (method.into(), Default::default(), Default::default());
        model.submit_command(
            session,
            Command::Call { target_slot: 0, method, payload, handles, is_urgent: false },
            tag,
        );
    }
    let handles = model.intercept_commands().into_iter().map(|(_, request)| match request {
        SessionRequest::Submit { command: Command::Call { handles, .. }, .. } => handles.to_vec(),
        request => panic!("unexpected {request:?}"),
    });
    // The model's nodes report the time of the request, whose round trip takes 2 ms.
    assert_eq!(Vec::from_iter(handles), [vec![ClientHandle::Time(model.now.0 / 1000 - 2)], vec![]]);
}
