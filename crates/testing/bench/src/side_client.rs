//! A client with a thread and connections of its own, for load that must not delay a generator's measured calls.

use anyhow::Result;
use kenvat_client::{Client, Profile};
use tokio::runtime::{Builder, Runtime};

use crate::run::connect_client;

pub struct SideClient {
    pub client: Client,
    runtime: BackgroundRuntime,
}

/// One thread. Unlike a plain runtime, it may be dropped within another.
pub struct BackgroundRuntime(Option<Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl BackgroundRuntime {
    pub fn start(thread_name: &str) -> Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(1).thread_name(thread_name).enable_all().build()?)))
    }

    pub fn spawn_task<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let handle = self.0.as_ref().expect("only `drop` takes the runtime").spawn(task);
        async move { handle.await? }
    }
}

impl SideClient {
    pub async fn connect(profile: &Profile) -> Result<Self> {
        let (runtime, profile) = (BackgroundRuntime::start("side-client")?, profile.clone());
        Ok(Self { client: runtime.spawn_task(async move { connect_client(&profile).await }).await?, runtime })
    }

    /// Starts `task` on this client's thread at once.
    pub fn spawn_task<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.runtime.spawn_task(task)
    }
}
