//! What all workloads share: the connections, the recorder, and the calls that set up accounts and vats.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result};
use kenvat_client::json::{convert_bytes, convert_integer};
use kenvat_client::objects::{SpawnedVat, hash_secret};
use kenvat_client::protocol::{ShardId, VatId};
use kenvat_client::{Client, ClientError, ClientOptions, Operator, Profile, Reference, Reply, Session, Status, Token};
use serde_json::{Value, json};

use super::LoadOptions;
use crate::history::Operation;
use crate::recorder::Recorder;

const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Context {
    pub recorder: Arc<Recorder>,
    pub client: Client,
    pub operator: Operator,
    pub profile: Profile,
    pub options: LoadOptions,
    administration: Reference,
    is_stopped: AtomicBool,
}

pub fn encode_reference(reference: &Reference) -> Value {
    json!({"$ref": reference.slot()})
}

pub fn describe_preparation(method: &str) -> Operation {
    Operation::Prepare { method: method.to_owned() }
}

/// Repeats `send_request` while its error says that a repeat is safe and may succeed.
pub async fn retry_request<T>(mut send_request: impl AsyncFnMut() -> Result<T, ClientError>) -> Result<T, ClientError> {
    loop {
        match send_request().await {
            Err(ClientError::Rejected { status: Status::Overloaded, .. } | ClientError::Unavailable { .. }) => {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

impl Context {
    pub async fn connect(profile: Profile, options: LoadOptions, recorder: Arc<Recorder>) -> Result<Self> {
        let client = Client::connect_lazily(&profile, ClientOptions::default())?;
        let admin_token = profile.token.context("the profile has no token; the checker needs the administrator's")?;
        let administration = client.open_session(&admin_token).await?.root();
        let operator = Operator { client: client.clone(), token: admin_token };
        Ok(Self { recorder, client, operator, profile, options, administration, is_stopped: AtomicBool::new(false) })
    }

    pub fn stop_workloads(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Sleeps for a random delay, and returns whether the run continues.
    pub async fn wait_for_next_round(&self) -> bool {
        let delay_us = rand::random_range(0..=2000 * u64::from(self.options.delay_ms));
        tokio::time::sleep(Duration::from_micros(delay_us)).await;
        !self.is_stopped.load(Ordering::Relaxed)
    }

    /// Makes a call that must succeed once it is admitted.
    pub async fn require_call(
        &self,
        operation: Operation,
        target: &Reference,
        method: &str,
        arguments: Value,
    ) -> Result<Reply> {
        let result =
            retry_request(async || self.recorder.send_call(operation.clone(), target, method, &arguments).await);
        result.await.with_context(|| format!("`{method}` on vat {} failed", target.vat()))
    }

    pub async fn call_method(&self, target: &Reference, method: &str, arguments: Value) -> Result<Reply> {
        self.require_call(describe_preparation(method), target, method, arguments).await
    }

    /// Calls a method whose result holds one reference.
    pub async fn fetch_reference(&self, target: &Reference, method: &str, arguments: Value) -> Result<Reference> {
        Ok(self.call_method(target, method, arguments).await?.get_reference(0)?)
    }

    pub async fn open_session(&self, token: &Token) -> Result<Session> {
        let operation = describe_preparation("open_session");
        let open = async || self.recorder.send_request(operation.clone(), self.client.open_session(token)).await;
        Ok(retry_request(open).await?)
    }

    /// Returns the home of a new account, in a new session.
    pub async fn create_home(&self) -> Result<Reference> {
        let name = format!("checker-{:016x}", rand::random::<u64>());
        let token = self.request_token(&self.administration, "create_account", json!(name)).await?;
        Ok(self.open_session(&token).await?.root())
    }

    /// Replaces all tokens of `home`, and ends their sessions.
    pub async fn rotate_token(&self, home: VatId) -> Result<Token> {
        self.request_token(&self.administration, "rotate_token", convert_integer(home.0)).await
    }

    pub async fn set_quotas(&self, operation: Operation, home: &Reference, quotas: Value) -> Result<()> {
        let arguments = json!([convert_integer(home.vat().0), quotas]);
        self.require_call(operation, &self.administration, "set_quotas", arguments).await.map(drop)
    }

    pub async fn export_token(&self, reference: &Reference) -> Result<Token> {
        self.request_token(&reference.session().root(), "export_token", encode_reference(reference)).await
    }

    pub async fn spawn_vat(&self, home: &Reference, module: &[u8]) -> Result<SpawnedVat> {
        // Every account has few vats, so a random shard spreads them regardless of where its rotation starts.
        let account = self.call_method(home, "get_account", json!([])).await?.to_json()?;
        let shard = rand::random_range(1..=account["shard_count"].as_u64().context("no shard_count in the account")?);
        Ok(self.call_method(home, "spawn", json!([{"code": convert_bytes(module), "shard": shard}])).await?.decode()?)
    }

    /// Passes `reference`, from a home's session, through the directory to the session of `recipient_home`.
    pub async fn share_reference(&self, reference: &Reference, recipient_home: &Reference) -> Result<Reference> {
        let (home, name) = (reference.session().root(), format!("{:016x}", rand::random::<u64>()));
        let path = self.call_method(&home, "publish", json!([name, encode_reference(reference)])).await?.to_json()?;
        let shared_reference = self.fetch_reference(recipient_home, "lookup", json!([path])).await?;
        self.call_method(&home, "unpublish", json!([name])).await?;
        Ok(shared_reference)
    }

    async fn request_token(&self, issuer: &Reference, method: &str, subject: Value) -> Result<Token> {
        let secret = rand::random();
        let result = self.call_method(issuer, method, json!([subject, hash_secret(&secret)])).await?.to_json()?;
        Ok(Token { shard: ShardId(serde_json::from_value(result["shard"].clone())?), secret })
    }
}
