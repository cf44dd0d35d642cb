//! What the Rust client promises about its futures and sessions.

use anyhow::Result;
use kenvat_client::objects::{Home, hash_secret};
use kenvat_client::protocol::session::ReceivedReference;
use kenvat_modules::COUNTER;
use serde_json::json;

use crate::fixture::{Fixture, call_method, connect_client, open_administration, wait_until};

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
