//! The accounts of one set-up, and the registries through which its sessions and processes exchange values.
//!
//! There is one registry vat on each shard. Registries are public, but their keys and all tokens derive from the
//! administrator token and the deployment's name. Any process with that token can therefore join or reuse a deployment,
//! and the processes need no connection between them.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use kenvat_client::objects::{Administration, Code, Home, SpawnOptions, hash_secret};
use kenvat_client::{Client, ClientError, Reference, Session, Status, Token};
use kenvat_interface::ByteString;
use kenvat_protocol::abi::MAX_MESSAGE_REFERENCES;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::{HashMap, ShardId, TokenHash};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::contracts::Registry;

const MANIFEST_KEY: &str = "manifest";
const MAX_PART_BYTES: usize = 256 << 10;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long a process waits for the others, or for an overloaded vat.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1_800);

/// Repeats `attempt`, with growing pauses, until it has a result.
pub async fn poll_until<T>(subject: &str, mut attempt: impl AsyncFnMut() -> Result<Option<T>>) -> Result<T> {
    let (start_time, mut delay) = (std::time::Instant::now(), MIN_RETRY_DELAY);
    loop {
        if let Some(result) = attempt().await? {
            return Ok(result);
        }
        ensure!(start_time.elapsed() < WAIT_TIMEOUT, "timed out after {WAIT_TIMEOUT:?} waiting for {subject}");
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(MAX_RETRY_DELAY);
    }
}

/// Repeats a call while it is refused as overloaded.
pub async fn retry_overloaded<T, F: Future<Output = Result<T, ClientError>>>(call: impl Fn() -> F) -> Result<T> {
    poll_until("an overloaded vat", async || match call().await {
        Err(ClientError::Rejected { status: Status::Overloaded, .. }) => Ok(None),
        result => Ok(Some(result?)),
    })
    .await
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    description: String,
    shard_count: u32,
}

#[derive(Clone)]
pub struct Deployment {
    name: String,
    admin_token: Token,
    /// The token of the account that owns the registries.
    main_token: Token,
    /// The shards that have a registry.
    pub shard_count: u32,
}

impl Deployment {
    /// Finds the deployment `name`, or else creates it if `may_create` and waits for it if not. `description` says
    /// what it holds. Also returns whether this call created it.
    pub async fn open(
        client: &Client,
        admin_token: Token,
        name: &str,
        description: &str,
        may_create: bool,
    ) -> Result<(Self, bool)> {
        let administration = Administration(client.open_session(&admin_token).await?.root());
        let mut deployment =
            Self { name: format!("bench-{name}"), admin_token, main_token: admin_token, shard_count: 1 };
        let find_account = async || {
            let account = administration.find_account(&deployment.name).await;
            account.context("a benchmark needs the administrator token, to create its accounts")
        };
        let is_created = may_create && find_account().await?.is_none();
        deployment.main_token = if is_created {
            deployment.create_account(&administration, "").await?
        } else {
            let account = poll_until("process 0 to create the deployment", find_account).await?;
            Token { shard: ShardId(account.shard), secret: deployment.derive_secret("") }
        };
        administration.0.session().close().await?;

        let store = deployment.open_main_store(client).await?;
        if is_created {
            let shard_count =
                deployment.create_registries(&store.home).await.context("cannot create the registries")?;
            store.put_value(MANIFEST_KEY, &Manifest { description: description.to_owned(), shard_count }).await?;
        }
        let manifest: Manifest = poll_until("the registries", async || store.find_manifest().await).await?;
        store.home.0.session().close().await?;
        ensure!(
            manifest.description == description,
            "deployment {name} holds \"{}\", but this run needs \"{description}\"; choose another --deployment",
            manifest.description
        );
        deployment.shard_count = manifest.shard_count;
        Ok((deployment, is_created))
    }

    /// Creates an ordinary account. This is the only change that a benchmark makes with the administrator's rights.
    pub async fn create_account(&self, administration: &Administration, name_suffix: &str) -> Result<Token> {
        let (name, secret) = (format!("{}{name_suffix}", self.name), self.derive_secret(name_suffix));
        let account = retry_overloaded(|| administration.create_account(&name, &hash_secret(&secret))).await;
        Ok(Token { shard: ShardId(account.with_context(|| format!("cannot create account {name}"))?.shard), secret })
    }

    /// Returns the token of an account that [`Self::create_account`] has created.
    pub async fn find_token(&self, administration: &Administration, name_suffix: &str) -> Result<Token> {
        let name = format!("{}{name_suffix}", self.name);
        let account = retry_overloaded(|| administration.find_account(&name)).await?;
        let shard = ShardId(account.with_context(|| format!("account {name} does not exist"))?.shard);
        Ok(Token { shard, secret: self.derive_secret(name_suffix) })
    }

    /// Exempts an account that [`Self::create_account`] has created from the cost limiter.
    pub async fn raise_fuel_quota(&self, administration: &Administration, name_suffix: &str) -> Result<()> {
        let arguments = serde_json::json!([format!("{}{name_suffix}", self.name), { "fuel_per_second": 1_u64 << 50 }]);
        retry_overloaded(|| administration.0.call_json("set_quotas", &arguments)).await?;
        Ok(())
    }

    pub async fn open_main_store(&self, client: &Client) -> Result<Store> {
        self.open_store(client, &self.main_token).await
    }

    /// Opens a session of the account that `token` belongs to.
    pub async fn open_store(&self, client: &Client, token: &Token) -> Result<Store> {
        Ok(self.create_store(Home(retry_overloaded(|| client.open_session(token)).await?.root())))
    }

    pub fn create_store(&self, home: Home) -> Store {
        Store { deployment: self.clone(), home, registries: RefCell::default() }
    }

    /// Opens a session that lives on `shard`, and whose root is the shard's registry.
    pub async fn open_shard_session(&self, client: &Client, shard: ShardId) -> Result<Session> {
        let token = Token { shard, secret: self.derive_secret(&get_registry_name(shard)) };
        retry_overloaded(|| client.open_session(&token))
            .await
            .with_context(|| format!("cannot open a session on shard {shard}"))
    }

    /// As [`Self::open_shard_session`] for each of `shards`, with new registries of the account `name_suffix`, which is created
    /// if it does not exist. No limit of another account applies to their calls.
    pub async fn open_separate_sessions(
        &self,
        client: &Client,
        name_suffix: &str,
        shards: &[ShardId],
    ) -> Result<Vec<Session>> {
        let administration = Administration(retry_overloaded(|| client.open_session(&self.admin_token)).await?.root());
        let name = format!("{}{name_suffix}", self.name);
        let token = match retry_overloaded(|| administration.find_account(&name)).await? {
            Some(_) => self.find_token(&administration, name_suffix).await?,
            None => self.create_account(&administration, name_suffix).await?,
        };
        administration.0.session().close().await?;
        let home = self.open_store(client, &token).await?.home;
        let code_hash = retry_overloaded(|| home.upload(&ByteString(kenvat_modules::REGISTRY.to_vec()))).await?;
        let open_session = async |&shard: &ShardId| {
            let options = SpawnOptions { shard: Some(shard.0), ..SpawnOptions::new(Code::Hash(&code_hash)) };
            let registry = retry_overloaded(|| home.spawn(options)).await?.root;
            let token = Token { shard, secret: self.derive_secret(&format!("vat-{}", registry.vat())) };
            retry_overloaded(|| home.export_token(&registry, &hash_secret(&token.secret), None)).await?;
            retry_overloaded(|| client.open_session(&token)).await
        };
        let sessions = try_join_all(shards.iter().map(open_session)).await?;
        home.0.session().close().await?;
        Ok(sessions)
    }

    fn derive_secret(&self, purpose: &str) -> [u8; 32] {
        TokenHash::from_secret(&encode_value(&(&self.name, purpose, self.admin_token.secret))).0
    }

    async fn create_registries(&self, home: &Home) -> Result<u32> {
        let shard_count = home.get_account().await?.shard_count.context("the home reported no shard count")?;
        let code_hash = home.upload(&ByteString(kenvat_modules::REGISTRY.to_vec())).await?;
        let create_registry = async |shard| {
            let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::new(Code::Hash(&code_hash)) };
            let registry = retry_overloaded(|| home.spawn(options)).await?.root;
            let name = get_registry_name(ShardId(shard));
            retry_overloaded(|| home.export_token(&registry, &hash_secret(&self.derive_secret(&name)), None)).await?;
            retry_overloaded(|| home.publish(&name, &registry)).await
        };
        try_join_all((1..=shard_count).map(create_registry)).await?;
        Ok(shard_count)
    }
}

fn count_parts(data: &[u8], references: &[Reference]) -> usize {
    data.len().div_ceil(MAX_PART_BYTES).max(references.len().div_ceil(MAX_MESSAGE_REFERENCES)).max(1)
}

fn get_registry_name(shard: ShardId) -> String {
    format!("registry-{shard}")
}

/// One account's session, used as a key-value store of values and reference lists of any size.
pub struct Store {
    deployment: Deployment,
    pub home: Home,
    registries: RefCell<HashMap<ShardId, Registry>>,
}

impl Store {
    pub async fn put_value(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.write_entry(&self.locate_key(key).await?, key, &encode_value(value), &[]).await.map(drop)
    }

    pub async fn find_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let entry = self.read_entry(&self.locate_key(key).await?, key).await?;
        Ok(entry.map(|(data, _)| decode_value(&data)).transpose()?)
    }

    /// As [`Self::find_value`], and removes the entry.
    pub async fn take_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let registry = self.locate_key(key).await?;
        let Some((data, _)) = self.read_entry(&registry, key).await? else { return Ok(None) };
        self.remove_entry(&registry, key, count_parts(&data, &[])).await?;
        Ok(Some(decode_value(&data)?))
    }

    pub async fn put_references(&self, key: &str, references: &[Reference]) -> Result<()> {
        self.write_entry(&self.locate_key(key).await?, key, &[], references).await.map(drop)
    }

    pub async fn get_references(&self, key: &str) -> Result<Vec<Reference>> {
        let entry = self.read_entry(&self.locate_key(key).await?, key).await?;
        Ok(entry.with_context(|| format!("the deployment has no entry {key}"))?.1)
    }

    /// Gives `references` to a session from [`Deployment::open_shard_session`], and returns them as it holds them.
    pub async fn pass_references(&self, references: &[Reference], receiver: &Session) -> Result<Vec<Reference>> {
        self.pass_through_registry(references, &Registry(receiver.root())).await
    }

    /// As [`Self::pass_references`], to the session of another store.
    pub async fn pass_references_to_store(&self, references: &[Reference], receiver: &Self) -> Result<Vec<Reference>> {
        let shard = ShardId(1 + (receiver.home.0.vat().shard().0 - 1) % self.deployment.shard_count);
        self.pass_through_registry(references, &receiver.get_registry(shard).await?).await
    }

    /// `receiver` is a registry as the receiving session holds it.
    async fn pass_through_registry(&self, references: &[Reference], receiver: &Registry) -> Result<Vec<Reference>> {
        let key = format!("session-{}-{}", self.home.0.session().id(), receiver.0.session().id());
        let registry = self.get_registry(receiver.0.vat().shard()).await?;
        let part_count = self.write_entry(&registry, &key, &[], references).await?;
        let entry = self.read_entry(receiver, &key).await?;
        self.remove_entry(&registry, &key, part_count).await?;
        Ok(entry.context("a registry lost an entry")?.1)
    }

    async fn remove_entry(&self, registry: &Registry, key: &str, part_count: usize) -> Result<()> {
        let remove_part = async |index| retry_overloaded(|| registry.remove(&self.get_part_key(key, index))).await;
        try_join_all((0..part_count).map(remove_part)).await.map(drop)
    }

    /// Also returns `None` while the first registry is not yet published.
    async fn find_manifest(&self) -> Result<Option<Manifest>> {
        let result = self.find_value(MANIFEST_KEY).await;
        match result.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>()?.status()) {
            Some(Status::InvalidArgument) => Ok(None),
            _ => result,
        }
    }

    async fn locate_key(&self, key: &str) -> Result<Registry> {
        let [first, second, third, ..] = self.deployment.derive_secret(key);
        self.get_registry(ShardId(1 + u32::from_le_bytes([first, second, third, 0]) % self.deployment.shard_count))
            .await
    }

    async fn get_registry(&self, shard: ShardId) -> Result<Registry> {
        if let Some(registry) = self.registries.borrow().get(&shard) {
            return Ok(registry.clone());
        }
        let path = format!("{}/{}", self.deployment.name, get_registry_name(shard));
        let registry = Registry(retry_overloaded(|| self.home.lookup(&path)).await?);
        self.registries.borrow_mut().insert(shard, registry.clone());
        Ok(registry)
    }

    fn get_part_key(&self, key: &str, part_index: usize) -> String {
        hash_secret(&self.deployment.derive_secret(&format!("{key}#{part_index}")))
    }

    /// Splits an entry into parts that fit in a message, and returns their count. Each part starts with that count.
    /// Part 0 is written last, so a reader that finds it finds all.
    async fn write_entry(
        &self,
        registry: &Registry,
        key: &str,
        data: &[u8],
        references: &[Reference],
    ) -> Result<usize> {
        let part_count = count_parts(data, references);
        let write_part = async |index| {
            let part_data =
                ByteString(encode_value(&(part_count, data.chunks(MAX_PART_BYTES).nth(index).unwrap_or_default())));
            let part_references = references.chunks(MAX_MESSAGE_REFERENCES).nth(index).unwrap_or_default();
            retry_overloaded(|| registry.put(&self.get_part_key(key, index), &part_data, part_references)).await
        };
        try_join_all((1..part_count).map(&write_part)).await?;
        write_part(0).await?;
        Ok(part_count)
    }

    async fn read_entry(&self, registry: &Registry, key: &str) -> Result<Option<(Vec<u8>, Vec<Reference>)>> {
        let read_part = async |index| retry_overloaded(|| registry.get(&self.get_part_key(key, index))).await;
        let Some(first_part) = read_part(0).await? else { return Ok(None) };
        let part_count: usize = decode_value(&first_part.0.0)?;
        let other_parts = try_join_all((1..part_count).map(read_part)).await?;
        let (mut data, mut references) = (Vec::new(), Vec::new());
        for part in [Some(first_part)].into_iter().chain(other_parts) {
            let Some((ByteString(part_data), part_references)) = part else { bail!("entry {key} lacks a part") };
            data.extend_from_slice(decode_value::<(usize, &[u8])>(&part_data)?.1);
            references.extend(part_references);
        }
        Ok(Some((data, references)))
    }
}
