//! One load thread: its client, its share of the set-up, and its synchronization with the others.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::objects::{Administration, Code, Home, SpawnOptions, SpawnedVat};
use kenvat_client::{Client, Reference, Session};
use kenvat_interface::ByteString;
use kenvat_protocol::ShardId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::contracts::create_module_variant;
use crate::deployment::{Store, retry_overloaded};
use crate::load::RunClock;
use crate::run::Run;

const CONCURRENT_ACCOUNT_COUNT: usize = 16;
const CONCURRENT_SESSION_COUNT: usize = 256;
/// What all generators together have in flight to the deployment's home shard, which drops an account's requests beyond 16 MiB.
const MAX_PASSED_BYTES: usize = 4 << 20;
/// Upper bounds of what a request takes of that shard's queue, without references and for each.
const REQUEST_BYTES: usize = 1 << 10;
const REFERENCE_BYTES: usize = 16;

/// Applies `function` to `items`, to at most `limit` at once, and returns the results in order.
pub async fn map_concurrently<I, T>(
    items: impl IntoIterator<Item = I>,
    limit: usize,
    function: impl AsyncFn(I) -> Result<T>,
) -> Result<Vec<T>> {
    stream::iter(items).map(|item| function(item)).buffered(limit).try_collect().await
}

/// Uploads `module`, and spawns one vat for each of `shards`. `None` leaves the shard to the cluster.
pub async fn spawn_vats(
    home: &Home,
    module: &[u8],
    shards: impl IntoIterator<Item = Option<ShardId>>,
) -> Result<Vec<Reference>> {
    Ok(spawn_controlled_vats(home, module, shards).await?.into_iter().map(|vat| vat.root).collect())
}

/// As [`spawn_vats`], with each vat's control reference.
pub async fn spawn_controlled_vats(
    home: &Home,
    module: &[u8],
    shards: impl IntoIterator<Item = Option<ShardId>>,
) -> Result<Vec<SpawnedVat>> {
    let code_hash = retry_overloaded(|| home.upload(&ByteString(module.to_vec()))).await?;
    map_concurrently(shards, 1_024, async |shard| {
        let options = SpawnOptions { shard: shard.map(|shard| shard.0), ..SpawnOptions::new(Code::Hash(&code_hash)) };
        retry_overloaded(|| home.spawn(options)).await
    })
    .await
}

/// Spawns a vat whose code is variant number `variant` of `module`.
pub async fn spawn_variant(home: &Home, module: &[u8], variant: u32) -> Result<Reference> {
    let module = create_module_variant(module, variant)?;
    Ok(retry_overloaded(|| home.spawn(SpawnOptions::new(Code::Inline(&module)))).await?.root)
}

/// Numbered vats of one kind, divided among accounts.
#[derive(Clone, Copy)]
pub struct VatGroup {
    /// Is part of account names.
    pub name: &'static str,
    pub progress_label: &'static str,
    pub vat_count: u32,
    pub vats_per_account: u32,
}

impl VatGroup {
    fn list_accounts(&self) -> impl Iterator<Item = (String, Range<u32>)> + Clone {
        (0..self.vat_count)
            .step_by(self.vats_per_account as usize)
            .map(|start| (format!("-{}-{start}", self.name), start..self.vat_count.min(start + self.vats_per_account)))
    }
}

/// A vat's reference in the session on the vat's own shard, where a call to it needs no message between shards.
pub struct LocalVat {
    pub reference: Reference,
    /// The shared references, as that session holds them.
    pub shared_references: Arc<[Reference]>,
}

pub fn list_sessions<'a>(vats: impl IntoIterator<Item = &'a LocalVat>) -> Vec<Session> {
    let sessions = vats.into_iter().map(|vat| vat.reference.session());
    BTreeMap::from_iter(sessions.map(|session| (session.id(), session))).into_values().cloned().collect()
}

pub struct Generator {
    pub run: Arc<Run>,
    /// This generator's number among those of all processes.
    pub index: usize,
    pub count: usize,
    pub client: Client,
    pub store: Store,
    sessions: RefCell<Vec<Session>>,
}

impl Generator {
    pub async fn connect(run: Arc<Run>, thread_index: usize) -> Result<Self> {
        let client = crate::run::connect_client(&run.profile).await?;
        let store = match &run.shared_home {
            Some(home) => run.deployment.create_store(home.clone()),
            None => run.deployment.open_main_store(&client).await?,
        };
        Ok(Self {
            index: run.options.process_index * run.thread_count + thread_index,
            count: run.options.process_count * run.thread_count,
            sessions: RefCell::new(
                run.shared_home.is_none().then(|| store.home.0.session().clone()).into_iter().collect(),
            ),
            run,
            client,
            store,
        })
    }

    pub fn create_random(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.run.options.seed.rotate_left(24) ^ self.index as u64)
    }

    /// Returns this generator's share of `items`.
    pub fn select_share<I: Iterator + Clone>(&self, items: I) -> impl Iterator<Item = I::Item> + Clone + use<I> {
        items.skip(self.index).step_by(self.count)
    }

    /// As [`map_concurrently`], as one phase of the progress display. `count_steps` weighs an item.
    pub async fn run_phase<I, T>(
        &self,
        label: &'static str,
        items: impl Iterator<Item = I> + Clone,
        limit: usize,
        count_steps: impl Fn(&I) -> usize,
        function: impl AsyncFn(I) -> Result<T>,
    ) -> Result<Vec<T>> {
        let bar = self.run.progress.begin_phase(label, items.clone().map(|item| count_steps(&item)).sum());
        let run_step = async |item| {
            let step_count = count_steps(&item);
            function(item).await.inspect(|_| bar.inc(step_count as u64))
        };
        let results = map_concurrently(items, limit, run_step).await;
        let results = results.with_context(|| format!("failed with {} {label}", bar.position()))?;
        self.run.progress.finish_phase(label);
        Ok(results)
    }

    /// Creates this generator's share of the group's accounts, unless the deployment is reused. `create_vats` spawns
    /// the vats of one account. Returns the references that it returned in all generators, in order.
    pub async fn deploy_group(
        &self,
        group: VatGroup,
        create_vats: impl AsyncFn(&Store, Range<u32>) -> Result<Vec<Reference>>,
    ) -> Result<Vec<Reference>> {
        if !self.run.is_reused {
            let deployment = &self.run.deployment;
            let administration = Administration(self.client.open_session(&self.run.admin_token).await?.root());
            let deploy_account = async |(name, indexes): (String, Range<u32>)| {
                let token = deployment.create_account(&administration, &name).await?;
                let store = deployment.open_store(&self.client, &token).await?;
                store.put_references(&name, &create_vats(&store, indexes).await?).await?;
                Ok(store.home.0.session().close().await?)
            };
            let accounts = self.select_share(group.list_accounts());
            self.run_phase(
                group.progress_label,
                accounts,
                CONCURRENT_ACCOUNT_COUNT,
                |(_, indexes)| indexes.len(),
                deploy_account,
            )
            .await?;
            administration.0.session().close().await?;
            self.gather_values(group.name, ()).await?;
        }
        let read_account = async |(name, _): (String, _)| self.store.get_references(&name).await;
        let read_group = async || {
            Ok(map_concurrently(group.list_accounts(), CONCURRENT_SESSION_COUNT, read_account).await?.concat())
        };
        if self.run.shared_home.is_none() {
            return read_group().await;
        }
        let references = self.run.shared_groups.lock().entry(group.name).or_default().clone();
        references.get_or_try_init(read_group).await.cloned()
    }

    /// Exempts the accounts that own the vats `vat_indexes` of `group` from the cost limiter.
    pub async fn raise_fuel_quotas(&self, group: VatGroup, vat_indexes: Range<u32>) -> Result<()> {
        let administration = Administration(self.client.open_session(&self.run.admin_token).await?.root());
        let owners =
            group.list_accounts().filter(|(_, owned)| owned.start < vat_indexes.end && vat_indexes.start < owned.end);
        let raise_quota =
            async |(name, _): (String, _)| self.run.deployment.raise_fuel_quota(&administration, &name).await;
        map_concurrently(owners, CONCURRENT_ACCOUNT_COUNT, raise_quota).await?;
        Ok(administration.0.session().close().await?)
    }

    /// Opens a session on each shard that has one of `vats`, and gives it those vats and all `shared_references`.
    pub async fn localize_vats(&self, vats: &[Reference], shared_references: &[Reference]) -> Result<Vec<LocalVat>> {
        let local_vats = self.localize_vats_for(&self.client, vats, shared_references).await?;
        self.sessions.borrow_mut().extend(list_sessions(&local_vats));
        Ok(local_vats)
    }

    /// As [`Self::localize_vats`], with sessions of `client`, which the caller closes.
    pub async fn localize_vats_for(
        &self,
        client: &Client,
        vats: &[Reference],
        shared_references: &[Reference],
    ) -> Result<Vec<LocalVat>> {
        let mut shard_vats: BTreeMap<ShardId, Vec<Reference>> = BTreeMap::new();
        for vat in vats {
            shard_vats.entry(vat.vat().shard()).or_default().push(vat.clone());
        }
        let localize_shard = async |(&shard, vats): (&ShardId, &Vec<Reference>)| {
            let session = self.run.deployment.open_shard_session(client, shard).await?;
            let mut references = self.store.pass_references(&[vats, shared_references].concat(), &session).await?;
            let shared_references: Arc<[Reference]> = references.split_off(vats.len()).into();
            Ok((shard, (references.into_iter(), shared_references)))
        };
        let reference_count = shared_references.len() + vats.len().div_ceil(shard_vats.len().max(1));
        let session_bytes = REQUEST_BYTES + reference_count * REFERENCE_BYTES;
        let limit = (MAX_PASSED_BYTES / self.count / session_bytes).clamp(1, CONCURRENT_SESSION_COUNT);
        let shards = self.run_phase("sessions opened", shard_vats.iter(), limit, |_| 1, localize_shard);
        let mut shards = BTreeMap::from_iter(shards.await?);
        let take_local_vat = |vat: &Reference| {
            let (references, shared_references) = shards.get_mut(&vat.vat().shard())?;
            Some(LocalVat { reference: references.next()?, shared_references: shared_references.clone() })
        };
        vats.iter().map(take_local_vat).collect::<Option<_>>().context("a registry returned too few references")
    }

    /// Waits until the generators of all processes have reached the point `name`, and returns their values.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(&self, name: &str, value: T) -> Result<Vec<T>> {
        self.run.gather_values(&self.store, name, self.index, self.count, value).await
    }

    /// Reports that the set-up is complete, and waits for the common start of the load.
    pub async fn wait_for_start(&self) -> RunClock {
        self.run.barrier.wait().await;
        let clock = *self.run.clock.wait().await;
        clock.sleep_until(0).await;
        clock
    }

    /// Reports that this generator's load has ended, and waits until all load and all faults have. Returns the number
    /// of operations, of all generators, that got no answer.
    pub async fn wait_for_end(&self, unfinished_count: u64) -> u64 {
        *self.run.own_unfinished_count.lock() += unfinished_count;
        self.run.barrier.wait().await;
        *self.run.total_unfinished_count.wait().await
    }

    /// Makes [`Self::close_sessions`] close `session`.
    pub fn register_session(&self, session: Session) {
        self.sessions.borrow_mut().push(session);
    }

    pub async fn close_sessions(&self) -> Result<()> {
        let close_session = async |session: Session| Ok(session.close().await?);
        map_concurrently(self.sessions.take(), CONCURRENT_SESSION_COUNT, close_session).await.map(drop)
    }
}
