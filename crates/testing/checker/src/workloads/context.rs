//! What all workloads share: the connections, the recorder, and the calls that set up accounts and vats.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result};
use kenvat_client::json::{convert_bytes, convert_integer};
use kenvat_client::objects::{AccountInfo, SpawnedVat, hash_secret};
use kenvat_client::protocol::{ShardId, VatId};
use kenvat_client::{Client, ClientError, ClientOptions, Profile, Reference, Reply, Session, Status, Token};
use serde_json::{Value, json};
use tokio::sync::RwLock;

use super::LoadOptions;
use crate::history::Operation;
use crate::operator::RetryingOperator;
use crate::recorder::Recorder;

const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Context {
    pub recorder: Arc<Recorder>,
    pub client: Client,
    pub operator: RetryingOperator,
    pub profile: Profile,
    pub options: LoadOptions,
    /// A rotation of the administrator token holds the write lock, and replaces the session.
    pub administration: RwLock<Reference>,
    pub initial_token_generation: u64,
    /// The shards on which workloads spawn vats.
    pub shard_count: Cell<u32>,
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
            Err(
                ClientError::Rejected {
                    status: Status::Overloaded | Status::VatSuspended | Status::QuotaExceeded, ..
                }
                | ClientError::Unavailable { .. },
            ) => {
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
        let administration = RwLock::new(client.open_session(&admin_token).await?.root());
        let operator = RetryingOperator::new(client.clone(), admin_token);
        let map = operator.get_cluster_map().await?;
        Ok(Self {
            recorder,
            client,
            operator,
            profile,
            options,
            administration,
            initial_token_generation: map.admin_token.generation,
            shard_count: Cell::new(map.shard_count()),
            is_stopped: AtomicBool::new(false),
        })
    }

    pub fn stop_workloads(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Sleeps for a random delay, and returns whether the run continues.
    pub async fn wait_for_next_round(&self) -> bool {
        self.wait_for_rounds(1).await
    }

    pub async fn wait_for_rounds(&self, round_count: u32) -> bool {
        let delay_us = rand::random_range(0..=2000 * u64::from(self.options.delay_ms) * u64::from(round_count));
        tokio::time::sleep(Duration::from_micros(delay_us)).await;
        !self.is_stopped.load(Ordering::Relaxed)
    }

    /// Waits for `mean_round_count` rounds on average. Returns false as soon as the run stops.
    pub async fn wait_for_random_round(&self, mean_round_count: u32) -> bool {
        while self.wait_for_next_round().await {
            if rand::random_ratio(1, mean_round_count) {
                return true;
            }
        }
        false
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

    pub async fn call_administration(&self, operation: Operation, method: &str, arguments: Value) -> Result<Reply> {
        self.require_call(operation, &*self.administration.read().await, method, arguments).await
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
        let token = self.request_token(&*self.administration.read().await, "create_account", json!(name)).await?;
        Ok(self.open_session(&token).await?.root())
    }

    /// Replaces all tokens of `home`, and ends their sessions.
    pub async fn rotate_token(&self, home: VatId) -> Result<Token> {
        self.request_token(&*self.administration.read().await, "rotate_token", convert_integer(home.0)).await
    }

    pub async fn set_quotas(&self, operation: Operation, home: &Reference, quotas: Value) -> Result<()> {
        let arguments = json!([convert_integer(home.vat().0), quotas]);
        self.call_administration(operation, "set_quotas", arguments).await.map(drop)
    }

    /// Resumes the vat after about `round_count` rounds.
    pub async fn suspend_vat(&self, VatId(vat): VatId, round_count: u32) -> Result<()> {
        let arguments = json!([convert_integer(vat)]);
        self.call_administration(Operation::Suspend { vat }, "suspend_vat", arguments.clone()).await?;
        self.wait_for_rounds(round_count).await;
        self.call_administration(Operation::Resume { vat }, "resume_vat", arguments).await.map(drop)
    }

    pub async fn export_token(&self, reference: &Reference) -> Result<Token> {
        self.request_token(&reference.session().root(), "export_token", encode_reference(reference)).await
    }

    pub fn choose_shard(&self) -> u32 {
        rand::random_range(1..=self.shard_count.get())
    }

    /// Every account has few vats, so a random shard spreads them regardless of where its rotation starts.
    pub async fn spawn_vat(&self, home: &Reference, module: &[u8]) -> Result<SpawnedVat> {
        self.spawn_vat_on_shard(home, module, self.choose_shard()).await
    }

    pub async fn spawn_vat_on_shard(&self, home: &Reference, module: &[u8], shard: u32) -> Result<SpawnedVat> {
        // A home that is cut off from the control group does not know of an added shard.
        while self.call_method(home, "get_account", json!([])).await?.decode::<AccountInfo>()?.shard_count < Some(shard)
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let is_upgradable = module == kenvat_modules::HEAP_CHECKER;
        let arguments = json!([{"code": convert_bytes(module), "shard": shard, "upgradable": is_upgradable}]);
        Ok(self.call_method(home, "spawn", arguments).await?.decode()?)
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
