//! What the Rust client promises about its futures and sessions.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use kenvat_client::interface::{LedgerOptions, Supply};
use kenvat_client::json::{convert_bytes, encode_json};
use kenvat_client::objects::{Home, Purse, hash_secret};
use kenvat_client::protocol::session::{Command, EventKind, MAX_DROPPED_SLOT_COUNT, ReceivedReference};
use kenvat_client::{Arguments, Client, ClientError, ClientOptions, Session, Status};
use kenvat_modules::{COUNTER, REGISTRY, SEQUENCE_CHECKER};
use serde_json::{Value, json};

use crate::fixture::{
    Fixture, RunCommand, TEST_TIMEOUT, call_method, connect_client, open_administration, wait_until, with_timeout,
};

/// Returns the address of a proxy that carries 40 kB/s in each direction of each connection, and counts the bytes.
fn start_slow_proxy(node_address: SocketAddr, byte_count: Arc<AtomicUsize>) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let copy_bytes = move |mut source: TcpStream, mut destination: TcpStream| {
        let mut buffer = [0; 1000];
        while let Ok(length @ 1..) = source.read(&mut buffer)
            && destination.write_all(&buffer[..length]).is_ok()
        {
            byte_count.fetch_add(length, Ordering::Relaxed);
            thread::sleep(Duration::from_micros(25) * length as u32);
        }
        _ = [source, destination].map(|stream| stream.shutdown(Shutdown::Both));
    };
    thread::spawn(move || -> std::io::Result<()> {
        loop {
            let (client, node) = (listener.accept()?.0, TcpStream::connect(node_address)?);
            for (source, destination) in [(client.try_clone()?, node.try_clone()?), (node, client)] {
                let copy_bytes = copy_bytes.clone();
                thread::spawn(move || copy_bytes(source, destination));
            }
        }
    });
    Ok(address)
}

fn create_call(target_slot: u64, method: &str, arguments: Value) -> Result<Command> {
    let Arguments { payload, handles } = encode_json(&arguments)?;
    Ok(Command::Call { target_slot, method: method.to_owned(), payload, handles, is_urgent: false })
}

#[tokio::test(flavor = "multi_thread")]
async fn every_wrapper_sends_its_call_before_it_is_polled() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let home = &fixture.home;
    let (old, new) = (fixture.spawn_vat(COUNTER, None).await?, fixture.spawn_vat(COUNTER, None).await?);
    home.set_reference("payee", &old).await?;
    let path = home.publish("payee", &old).await?;
    drop(home.replace_reference("payee", &new));
    assert_eq!(home.get_reference("payee").await?.vat(), new.vat());
    let (_, published) = tokio::try_join!(home.republish("payee", &new), home.lookup(&path))?;
    assert_eq!(published.vat(), new.vat());

    let (released, token) = (old.clone(), home.create_token(&old, None));
    let attenuation = old.attenuate(None, None);
    released.release()?;
    assert_eq!(attenuation.await?.vat(), old.vat());
    home.revoke_token(&hash_secret(&token.await?.secret)).await?;

    let administration = open_administration(&fixture.cluster, &fixture.client).await?;
    drop(administration.create_account_with_token("other"));
    wait_until(async || Ok(administration.find_account("other").await?.is_some())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn call_runs_although_its_future_session_and_client_are_dropped() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    fixture.home.set_reference("counter", &counter).await?;
    let reference = Home(fixture.client.open_session(&fixture.token).await?.root()).get_reference("counter").await?;
    let (saved, received) =
        (reference.session().save(), ReceivedReference { slot: reference.slot(), vat: counter.vat() });
    drop(reference);

    for expected_count in 1..=4 {
        let client = if expected_count <= 2 { fixture.client.clone() } else { connect_client(&fixture.cluster)? };
        let session = client.resume_session(&saved).await?;
        drop(session.bind_reference(received).call_json("add", &json!([1])));
        drop((session, client));
        wait_until(async || Ok(call_method(&counter, "get_count", json!([])).await? == expected_count)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn full_session_with_a_dropped_call_can_be_resumed_and_emptied() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let (saved, received) = (counter.session().save(), ReceivedReference { slot: counter.slot(), vat: counter.vat() });
    let (payload, handles) = Default::default();
    let command =
        Command::Call { target_slot: received.slot, method: "get_count".into(), payload, handles, is_urgent: false };
    counter.session().synchronize().await?;
    let first_sequence = counter.session().position().admitted_sequence + 1;
    for sequence in first_sequence..first_sequence + 5_000 {
        counter.session().submit_numbered_command(sequence, command.clone())?;
    }
    with_timeout(counter.session().wait_for_reply(first_sequence + 4_999)).await??;
    fixture.build_admin_command("account quotas tester max_session_event_bytes=100000").capture_output(true)?;
    drop((counter, fixture.home));

    let client = connect_client(&fixture.cluster)?;
    drop(client.resume_session(&saved).await?.bind_reference(received).call_json("add", &json!([1])));
    let session = with_timeout(client.resume_session(&saved)).await??;
    let reply = session.bind_reference(received).call_json("get_count", &json!([]));
    session.confirm_events(session.position().last_event);
    assert_eq!(with_timeout(reply).await??.to_json()?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_directly_after_a_dropped_call_accepts_calls_behind_it() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let (saved, received) = (counter.session().save(), ReceivedReference { slot: counter.slot(), vat: counter.vat() });
    drop((counter, fixture.home));
    let client = connect_client(&fixture.cluster)?;
    for round in 1..=20 {
        drop(client.resume_session(&saved).await?.bind_reference(received).call_json("add", &json!([1])));
        let reference = client.resume_session(&saved).await?.bind_reference(received);
        assert_eq!(call_method(&reference, "get_count", json!([])).await?, round);
    }
    Ok(())
}

/// A delayed request would take the session's events from a client that has resumed it.
#[tokio::test(flavor = "multi_thread")]
async fn dropped_session_confirms_an_early_reply_without_a_delay() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let saved = fixture.home.0.session().save();
    let purse = loop {
        let mint = fixture.home.create_ledger(&LedgerOptions::new("coin", Supply::Units(7))).await?.root;
        if mint.0.vat().shard() != saved.credential.session.shard() {
            let Purse(purse) = mint.get_treasury().await?;
            break ReceivedReference { slot: purse.slot(), vat: purse.vat() };
        }
    };
    drop((fixture.home, fixture.client));
    let wait_for_tasks = || wait_until(async || Ok(tokio::runtime::Handle::current().metrics().num_alive_tasks() == 0));
    wait_for_tasks().await?;
    let mut options = ClientOptions { request_timeout: TEST_TIMEOUT, ..ClientOptions::default() };
    options.session.reorder_delay = 2 * TEST_TIMEOUT;
    for _ in 0..5 {
        let client = Client::connect_lazily(&fixture.cluster.admin_profile(), options.clone())?;
        let session = client.resume_session(&saved).await?;
        assert_eq!(session.list_events(0, 1), []);
        call_method(&session.bind_reference(purse), "get_balance", json!([])).await?;
        drop((session, client));
        wait_for_tasks().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn awaited_reply_is_confirmed_although_its_session_and_client_are_dropped() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let session = fixture.client.open_session(&fixture.token).await?;
    let saved = session.save();
    drop(session);
    let list_saved_events = async || {
        let events = connect_client(&fixture.cluster)?.resume_session(&saved).await?.list_events(0, usize::MAX);
        anyhow::Ok(Vec::from_iter(events.iter().map(|event| event.index)))
    };
    // The reply to a numbered command stays unconfirmed, so that later ones must be confirmed singly.
    for expected_indexes in [vec![], vec![3]] {
        for client in [fixture.client.clone(), connect_client(&fixture.cluster)?] {
            call_method(&client.resume_session(&saved).await?.root(), "get_account", json!([])).await?;
            drop(client);
            wait_until(async || Ok(list_saved_events().await? == expected_indexes)).await?;
        }
        let session = fixture.client.resume_session(&saved).await?;
        let sequence = session.position().admitted_sequence + 1;
        session.submit_numbered_command(sequence, Command::Attenuate { slot: 0, methods: None, expiry_us: None })?;
        session.wait_for_reply(sequence).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_calls_and_replies_cross_a_slow_link() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.home.set_reference("registry", &fixture.spawn_vat(REGISTRY, None).await?).await?;
    let (mut profile, mut options) = (fixture.cluster.admin_profile(), ClientOptions::default());
    let (addresses, byte_count) = (fixture.cluster.addresses().iter(), Arc::<AtomicUsize>::default());
    profile.addresses =
        addresses.map(|&address| start_slow_proxy(address, byte_count.clone())).collect::<Result<_>>()?;
    (options.routing.is_discovery_enabled, options.request_timeout) = (false, TEST_TIMEOUT);
    let home = Home(Client::connect_lazily(&profile, options)?.open_session(&fixture.token).await?.root());
    let registry = with_timeout(home.get_reference("registry")).await??;

    // Each transfer takes 5 s.
    let expected_bytes = convert_bytes(&[7; 200_000]);
    call_method(&registry, "put", json!(["key", expected_bytes, []])).await?;
    for _ in 0..2 {
        assert_eq!(call_method(&registry, "get", json!(["key"])).await?[0], expected_bytes);
    }
    println!("the proxies carried {byte_count:?} bytes for 600,000 bytes of payloads");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_command_is_divided_or_refused_and_blocks_nothing() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (counter, session) = (fixture.spawn_vat(COUNTER, None).await?, fixture.home.0.session());
    let slots = Vec::from_iter((0..=MAX_DROPPED_SLOT_COUNT as u64).rev().map(|offset| counter.slot() + offset));
    session.drop_slots(slots.clone())?;
    let error = counter.call_json("get_count", &json!([])).await.unwrap_err();
    assert_eq!(error.status(), Some(Status::InvalidReference));
    for command in [Command::Drop { slots }, create_call(0, &"a".repeat(70 << 20), json!([]))?] {
        let error = session.submit_command(command).with_timeout(TEST_TIMEOUT).await.unwrap_err();
        assert_eq!(error.status(), Some(Status::LimitExceeded), "{error}");
    }
    with_timeout(try_join_all((0..2).map(|_| fixture.home.get_account()))).await??;
    assert_eq!(session.list_events(0, 1), []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_a_command_that_a_crashed_process_submitted_gets_its_reply() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let session = fixture.client.open_session(&fixture.home.create_token(&counter, None).await?).await?;
    let command = create_call(0, "add_later", json!([1, 3000]))?;
    let other_session = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?;
    other_session.submit_numbered_command(1, command.clone())?;
    other_session.wait_for_admission(1).await?;
    session.synchronize().await?;
    // The events now go to the other process.
    other_session.synchronize().await?;
    drop(other_session);

    session.submit_numbered_command(1, command)?;
    assert_eq!(with_timeout(session.wait_for_reply(1)).await??.payload[..], [1]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_for_a_reply_that_cannot_come_fails() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let session = fixture.client.open_session(&fixture.home.create_token(&counter, None).await?).await?;
    session.submit_numbered_command(1, create_call(0, "add_later", json!([1, 3_600_000]))?)?;
    session.submit_numbered_command(2, create_call(0, "add", json!([1]))?)?;
    session.submit_numbered_command(3, Command::Drop { slots: Vec::new() })?;
    session.confirm_events(session.wait_for_reply(2).await?.index);
    session.synchronize().await?;

    for session in [connect_client(&fixture.cluster)?.resume_session(&session.save()).await?, session] {
        for (sequence, expected_text) in [(2, "was confirmed"), (3, "has no reply")] {
            let error = with_timeout(session.wait_for_reply(sequence)).await?.unwrap_err();
            assert!(error.to_string().contains(expected_text), "{error}");
        }
        assert!(tokio::time::timeout(Duration::from_secs(1), session.wait_for_reply(1)).await.is_err());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn query_wakes_no_other_waiter() -> Result<()> {
    const QUERY_COUNT: usize = 1000;
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let session = fixture.client.open_session(&fixture.home.create_token(&counter, None).await?).await?;
    session.submit_numbered_command(1, create_call(0, "add_later", json!([1, 3_600_000]))?)?;
    let (poll_count, other_session) = (Arc::new(AtomicUsize::new(0)), session.clone());
    let waiter = tokio::spawn({
        let poll_count = poll_count.clone();
        async move {
            let mut reply = std::pin::pin!(other_session.wait_for_reply(1));
            std::future::poll_fn(|context| {
                poll_count.fetch_add(1, Ordering::Relaxed);
                reply.as_mut().poll(context)
            })
            .await
        }
    });
    for _ in 0..QUERY_COUNT {
        assert_eq!(session.query_answer(1).await?, None);
    }
    waiter.abort();
    let poll_count = poll_count.load(Ordering::Relaxed);
    assert!(poll_count < QUERY_COUNT / 2, "{QUERY_COUNT} queries woke the waiter {poll_count} times");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_fails_once_another_client_has_confirmed_the_reply() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let session = fixture.client.open_session(&fixture.home.create_token(&counter, None).await?).await?;
    let mut reply = std::pin::pin!(session.wait_for_reply(1));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut reply).await.is_err());

    let other_session = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?;
    other_session.submit_numbered_command(1, create_call(0, "add", json!([1]))?)?;
    other_session.confirm_events(other_session.wait_for_reply(1).await?.index);
    other_session.synchronize().await?;
    session.synchronize().await?;
    let error = with_timeout(reply).await?.unwrap_err();
    assert!(error.to_string().contains("was confirmed"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_excludes_other_clients_although_this_one_still_has_the_session() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let session = fixture.client.open_session(&fixture.home.create_token(&counter, None).await?).await?;
    let open_call = session.root().call_json("add_later", &json!([1, 3_600_000]));
    call_method(&session.root(), "get_count", json!([])).await?;

    let other_session = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?;
    assert!(matches!(with_timeout(open_call).await?, Err(ClientError::OutcomeUnknown { .. })));
    assert_eq!(session.root().call_json("add", &json!([100])).await.unwrap_err(), ClientError::SessionTakenOver);
    assert_eq!(session.close().await, Err(ClientError::SessionTakenOver));
    assert_eq!(call_method(&other_session.root(), "add", json!([1])).await?, 1);

    let listener = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?;
    let other_session = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?;
    assert_eq!(with_timeout(listener.wait_for_events(u64::MAX, 1)).await?, Err(ClientError::SessionTakenOver));

    // Concurrent handlers of one client share one claim.
    let saved = session.save();
    let resume_and_add =
        async || call_method(&fixture.client.resume_session(&saved).await?.root(), "add", json!([1])).await;
    try_join_all((0..10).map(|_| resume_and_add())).await?;
    assert!(other_session.root().call_json("add", &json!([100])).await.is_err());
    assert_eq!(call_method(&session.root(), "get_count", json!([])).await?, 11);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn detach_delivers_dropped_calls_before_another_client_resumes() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let token = fixture.home.create_token(&counter, None).await?;
    let (clients, mut session) =
        ([fixture.client.clone(), connect_client(&fixture.cluster)?], fixture.client.open_session(&token).await?);
    let saved = session.save();
    for round in 1..=10 {
        session.confirm_events(u64::MAX);
        assert_eq!(call_method(&session.root(), "get_count", json!([])).await?, 100 * (round - 1));
        (0..100).for_each(|_| drop(session.root().call_json("add_later", &json!([1, 0]))));
        with_timeout(session.detach()).await??;
        session = clients[round % 2].resume_session(&saved).await?;
        wait_until(async || Ok(session.list_events(0, usize::MAX).len() == 100)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn flush_detach_and_drop_deliver_the_calls_whose_replies_fill_the_session() -> Result<()> {
    const CALL_COUNT: usize = 3000;
    let fixture = Fixture::start(3).await?;
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let token = fixture.home.create_token(&counter, None).await?;
    fixture.build_admin_command("account quotas tester max_session_event_bytes=100000").capture_output(true)?;
    let options = ClientOptions { request_timeout: TEST_TIMEOUT, ..ClientOptions::default() };
    let client = Client::connect_lazily(&fixture.cluster.admin_profile(), options)?;
    // The session answers a call of an empty slot at once, so these replies fill it before the last call is admitted.
    let drop_calls = |session: &Session| {
        let call = create_call(99, "add", json!([]))?;
        (0..CALL_COUNT).for_each(|_| drop(session.submit_command(call.clone())));
        drop(session.root().call_json("add", &json!([1])));
        anyhow::Ok(())
    };
    let session = client.open_session(&token).await?;
    drop_calls(&session)?;
    session.flush().await?;
    wait_until(async || Ok(call_method(&counter, "get_count", json!([])).await? == 1)).await?;
    session.close().await?;

    for (expected_count, is_detached) in [(2, true), (3, false)] {
        let session = client.open_session(&token).await?;
        let saved = session.save();
        drop_calls(&session)?;
        if is_detached {
            session.detach().await?
        } else {
            drop(session)
        }
        wait_until(async || Ok(call_method(&counter, "get_count", json!([])).await? == expected_count)).await?;
        // Replies that arrive before the drop are discarded, so the number of saved ones depends on timing.
        client.resume_session(&saved).await?.close().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_to_the_calls_of_an_event_handler_do_not_fill_its_session() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let (sender, registry) =
        (fixture.spawn_vat(SEQUENCE_CHECKER, None).await?, fixture.spawn_vat(REGISTRY, None).await?);
    call_method(&registry, "put", json!(["key", convert_bytes(&[0; 500_000]), []])).await?;
    call_method(&sender, "send_messages", json!([{ "$own": 1 }, 0, 200])).await?;
    let session = registry.session();
    for _ in 0..199 {
        let events = with_timeout(session.wait_for_events(0, 1)).await??;
        with_timeout(call_method(&registry, "get", json!(["key"]))).await??;
        session.confirm_events(events[0].index);
    }
    // Another process finds the last of those messages, and one behind the deleted replies.
    call_method(&sender, "send_messages", json!([{ "$own": 1 }, 0, 1])).await?;
    let events = connect_client(&fixture.cluster)?.resume_session(&session.save()).await?.list_events(0, usize::MAX);
    assert_eq!(events.iter().filter(|event| matches!(event.kind, EventKind::Message { .. })).count(), 2);
    Ok(())
}

#[tokio::test]
async fn flush_covers_numbered_commands() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let token = fixture.home.create_token(&fixture.spawn_vat(COUNTER, None).await?, None).await?;
    let session = fixture.client.open_session(&token).await?;
    for sequence in 1..=10 {
        session.submit_numbered_command(sequence, create_call(0, "add", json!([1]))?)?;
    }
    session.flush().await?;
    assert_eq!(session.position().admitted_sequence, 10);
    Ok(())
}

#[tokio::test]
async fn wait_for_events_makes_requests() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let token = fixture.home.create_token(&fixture.spawn_vat(COUNTER, None).await?, None).await?;
    // Only a request of the waiting client directs the event back to it.
    let listener = fixture.client.open_session(&token).await?;
    let other_session = connect_client(&fixture.cluster)?.attach_session(&listener.save(), None).await?;
    other_session.submit_numbered_command(1, create_call(0, "add", json!([1]))?)?;
    other_session.wait_for_reply(1).await?;
    drop(other_session);
    let event = with_timeout(listener.wait_for_events(0, 1)).await?;
    assert!(matches!(event.as_deref(), Ok([_]) | Err(ClientError::SessionTakenOver)), "{event:?}");
    Ok(())
}
