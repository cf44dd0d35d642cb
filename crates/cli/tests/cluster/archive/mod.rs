//! Continuous archives of real clusters, in a directory and in an S3-compatible server.

mod directory;
mod drill;
mod s3_server;

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use kenvat_client::Token;
use kenvat_client::objects::Home;
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};

use crate::fixture::{Fixture, connect_client, create_operator, wait_until};

type Environment = Vec<(String, String)>;

fn get_unix_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is after 1970").as_micros() as u64
}

fn create_options(node_count: usize, environment: &Environment) -> LocalClusterOptions {
    let options = Fixture::create_options(node_count, 1);
    LocalClusterOptions { shards_per_worker: Some(1), environment: environment.clone(), ..options }
}

fn start_empty_cluster(location: &str, environment: &Environment) -> Result<LocalCluster> {
    let restore_location = Some(location.to_owned());
    LocalCluster::start(LocalClusterOptions {
        restore_location,
        shards_per_worker: None,
        ..create_options(3, environment)
    })
}

async fn open_restored_account(cluster: LocalCluster, token: Token) -> Result<Fixture> {
    let client = connect_client(&cluster)?;
    Ok(Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token })
}

/// Returns a whole second after this call, once the leaders report it as restorable.
pub async fn wait_until_archived(fixture: &Fixture) -> Result<u64> {
    let (operator, time_us) = (create_operator(fixture)?, (get_unix_time_us() + 100_000).next_multiple_of(1_000_000));
    wait_until(async || {
        let (_, map, statuses) = operator.get_cluster_status().await?;
        Ok(kenvat_backup::archive::ArchiveHealth::from_statuses(&map, &statuses).restorable_time_us >= Some(time_us))
    })
    .await?;
    Ok(time_us)
}
