//! Operations of the kernel: messages, sessions, uploads, spawns and cold vats.

use anyhow::{Result, ensure};
use kenvat_client::objects::{Code, SpawnOptions};
use kenvat_interface::ByteString;
use kenvat_modules::SEQUENCE_CHECKER;
use rand::RngCore;
use wasm_encoder::{CustomSection, Section};

use super::{Limits, Suite};
use crate::contracts::{SequenceChecker, create_module_variant};
use crate::deployment::retry_overloaded;
use crate::generator::{map_concurrently, spawn_variant, spawn_vats};

const LARGE_PAYLOAD_BYTES: usize = 1_000_000;
const CONCURRENT_SPAWN_COUNT: usize = 128;

fn create_random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

pub(super) async fn time_messages(suite: &Suite<'_>) -> Result<()> {
    for (name, size_bytes, limits) in
        [("call", 0, Limits::SMALL), ("call_with_1_mb", LARGE_PAYLOAD_BYTES, Limits::LARGE)]
    {
        let receiver = SequenceChecker(spawn_vats(suite.home, SEQUENCE_CHECKER, [None]).await?.remove(0));
        let padding = ByteString(create_random_bytes(size_bytes));
        let send_message = async |stream| retry_overloaded(|| receiver.receive_message(stream, 0, &padding)).await;
        suite.time_operation(name, limits, send_message).await?;
        let counts = receiver.get_counts().await?;
        ensure!(counts.received_count > 0 && counts.violation_count == 0, "the receiver of {name} has {counts:?}");
    }
    Ok(())
}

pub(super) async fn time_creation(suite: &Suite<'_>) -> Result<()> {
    let (home, client) = (suite.home, &suite.generator.client);
    let token = home.create_token(&home.0, None).await?;
    let open_session = async |_| Ok(retry_overloaded(|| client.open_session(&token)).await?.close().await?);
    suite.time_operation("open_and_close_session", Limits::SMALL, open_session).await?;

    let code_hash = home.upload(&ByteString(SEQUENCE_CHECKER.to_vec())).await?;
    let spawn = async |_| retry_overloaded(|| home.spawn(SpawnOptions::new(Code::Hash(&code_hash)))).await.map(drop);
    suite.time_operation("spawn", Limits { max_count: 50_000, ..Limits::SMALL }, spawn).await?;

    for (name, padding_bytes, max_count) in [("upload", 0, 400), ("upload_of_1_mb", LARGE_PAYLOAD_BYTES, 32)] {
        let padding = CustomSection { name: "padding".into(), data: create_random_bytes(padding_bytes).into() };
        let upload = async |variant| {
            let mut module = ByteString(create_module_variant(SEQUENCE_CHECKER, variant as u32)?);
            padding.append_to(&mut module.0);
            retry_overloaded(|| home.upload(&module)).await.map(drop)
        };
        suite.time_operation(name, Limits { max_count, ..Limits::LARGE }, upload).await?;
    }
    Ok(())
}

/// Spawns vats of distinct modules. On a local cluster it then restarts every node, so that no vat is loaded and no
/// module is compiled, and times one call to each vat from that restart.
pub(super) async fn time_cold_vats(suite: &Suite<'_>) -> Result<()> {
    let vat_count = suite.options.cold_vats;
    let spawn =
        async |variant| spawn_variant(suite.home, SEQUENCE_CHECKER, u32::MAX - variant).await.map(SequenceChecker);
    let vats = suite
        .time_once("spawn_distinct_modules", map_concurrently(0..vat_count as u32, CONCURRENT_SPAWN_COUNT, spawn))
        .await?;
    let call_vats = || map_concurrently(&vats, vat_count, async |vat| retry_overloaded(|| vat.get_counts()).await);
    suite.time_once("call_all_warm_vats", call_vats()).await?;
    if suite.generator.run.get_local_cluster().is_err() {
        return Ok(());
    }
    let restart_and_call = async {
        suite.restart_nodes()?;
        call_vats().await
    };
    suite.time_once("restart_and_call_all_cold_vats", restart_and_call).await.map(drop)
}
