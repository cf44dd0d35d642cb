//! Runs the operations of the protocol tests in `clients/python/tests/protocol`, whose `drivers.py` describes them.
//!
//! Usage: `protocol_driver OPTIONS_JSON`

use std::error::Error;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use kenvat_client::protocol::VatId;
use kenvat_client::protocol::session::{EventKind, ReceivedReference};
use kenvat_client::{Client, ClientError, ClientOptions, Profile, Reference, Reply, Session};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct Options {
    addresses: Vec<String>,
    ca_certificate: String,
    timeout_ms: u64,
}

#[derive(Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
enum Operation {
    Open { token: String, idle_timeout_ms: Option<u64> },
    Resume { secret: String },
    Call { target: u64, method: String, arguments: Value },
    Release { target: u64 },
    ReceiveEvent,
    Detach,
    Close,
}

type Answer = Result<Value, ClientError>;

fn bind_slot(session: &Session, slot: u64) -> Reference {
    session.bind_reference(ReceivedReference { slot, vat: VatId(0) })
}

fn convert_error(error: &ClientError) -> Value {
    let (outcome, code) = match error {
        ClientError::Rejected { status, .. } => ("rejected", format!("{status:?}")),
        ClientError::Failed { status, .. } => ("failed", format!("{status:?}")),
        ClientError::SessionEnded { .. } => ("not_submitted", "SessionEnded".to_owned()),
        ClientError::SessionTakenOver => ("not_submitted", "SessionTakenOver".to_owned()),
        ClientError::Unavailable { .. } => ("unknown", "Unavailable".to_owned()),
        _ => ("unknown", "OutcomeUnknown".to_owned()),
    };
    json!({ "outcome": outcome, "code": code, "message": error.to_string() })
}

async fn receive_event(session: Session) -> Answer {
    let event = session.wait_for_events(0, 1).await?.remove(0);
    session.confirm_events(event.index);
    let field = if matches!(event.kind, EventKind::Reply { .. }) { "result" } else { "arguments" };
    Ok(json!({ field: Reply::from_event(session, event)?.to_json()? }))
}

/// Returns once the next operation may start, with the future answer of this one.
async fn start_operation(
    client: &Client,
    current_session: &mut Option<Session>,
    operation: Operation,
) -> Result<BoxFuture<'static, Answer>, ClientError> {
    let get_session = || current_session.clone().expect("an open or a resume comes first");
    let session = match operation {
        Operation::Open { token, idle_timeout_ms } => {
            let token = token.parse().expect("the token is well-formed");
            match idle_timeout_ms.map(Duration::from_millis) {
                Some(idle_timeout) => client.open_session_with_timeout(&token, idle_timeout).await?,
                None => client.open_session(&token).await?,
            }
        }
        Operation::Resume { secret } => {
            client.resume_session(&secret.parse().expect("the secret is well-formed")).await?
        }
        Operation::Call { target, method, arguments } => {
            let reply = bind_slot(&get_session(), target).call_json(&method, &arguments);
            return Ok(async { reply.await?.to_json() }.boxed());
        }
        Operation::Release { target } => {
            bind_slot(&get_session(), target).release()?;
            return Ok(async { Ok(Value::Null) }.boxed());
        }
        Operation::ReceiveEvent => return Ok(receive_event(get_session()).boxed()),
        Operation::Detach => return Ok(get_session().detach().map(|result| result.map(Value::from)).boxed()),
        Operation::Close => {
            let session = get_session();
            return Ok(async move { session.close().await.map(Value::from) }.boxed());
        }
    };
    let secret = current_session.insert(session).save().expose_secret();
    Ok(async { Ok(secret.into()) }.boxed())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let Options { addresses, ca_certificate, timeout_ms } =
        serde_json::from_str(&std::env::args().nth(1).ok_or("expected OPTIONS_JSON")?)?;
    let mut options = ClientOptions { request_timeout: Duration::from_millis(timeout_ms), ..ClientOptions::default() };
    options.routing.is_discovery_enabled = false;
    let client = Client::connect_lazily(&Profile { addresses, token: None, ca_certificate }, options)?;
    let mut session = None;
    // The main function has a thread of its own, which may block.
    for (id, line) in std::io::stdin().lines().enumerate() {
        let started = start_operation(&client, &mut session, serde_json::from_str(&line?)?).await;
        tokio::spawn(async move {
            match async { started?.await }.await {
                Ok(result) => println!("{}", json!({ "id": id, "result": result })),
                Err(error) => println!("{}", json!({ "id": id, "error": convert_error(&error) })),
            }
        });
    }
    Ok(())
}
