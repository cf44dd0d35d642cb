//! Every version opens the data directories and the backups of every earlier release. `docs/internals/formats.md` has the rules.
//!
//! An archive fixes its nodes' addresses and its deadlines. The nodes therefore have a loopback address of their own,
//! and a wall clock that starts at a fixed date.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use kenvat_backup::BackupStore;
use kenvat_client::interface::{Amount, ItemRange, LedgerOptions, Outcome, Receipt, Supply, Terms};
use kenvat_client::objects::{Home, Purse};
use kenvat_client::{Profile, Reply};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::{COUNTER, SWAP_AGENT, TRADER};
use serde_json::json;
use tempfile::TempDir;

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, open_administration,
    wait_until, with_timeout,
};

const ARCHIVE_DIRECTORY: &str = "tests/data-directories";
const BACKUP_DIRECTORY: &str = "tests/backups";
const SESSION_FILE: &str = "session";
const IP_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 107, 118, 1);
/// Below the range from which Linux chooses free ports.
const FIRST_PORT: u16 = 29_171;
const DAY: Duration = Duration::from_secs(86_400);
/// Since the Unix epoch.
const CREATION_TIME: Duration = Duration::from_secs(1_700_000_000);
const SUPPLY: u64 = 1000;
const TRADER_UNITS: u64 = 100;
const PRICE: u64 = 30;
const SEAT: u64 = 7;

fn build_options(directory: &Path, start_time: Duration) -> Result<LocalClusterOptions> {
    Ok(LocalClusterOptions {
        directory: Some(directory.to_owned()),
        ip_address: IP_ADDRESS,
        first_port: Some(FIRST_PORT),
        workers_per_node: Some(1),
        shards_per_worker: Some(1),
        clock_offset_us: start_time.as_micros() as i64 - SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64,
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, 3)
    })
}

/// Waits until no other run of this test uses the nodes' addresses. The returned socket is the lock.
async fn lock_addresses() -> Result<UdpSocket> {
    let mut lock = None;
    wait_until(async || {
        lock = UdpSocket::bind((IP_ADDRESS, FIRST_PORT)).ok();
        Ok(lock.is_some())
    })
    .await?;
    lock.context("no lock")
}

/// Creates a counter, two ledgers, and a trader that awaits the receipt of an open offer for the account's session.
async fn populate_cluster(fixture: &Fixture) -> Result<()> {
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    let (trader, agent) = (fixture.spawn_vat(TRADER, None).await?, fixture.spawn_vat(SWAP_AGENT, None).await?);
    call_method(&counter, "add", json!([5])).await?;
    let create_treasury = async |name, supply| {
        fixture.home.create_ledger(&LedgerOptions::new(name, supply)).await?.root.get_treasury().await
    };
    let money = create_treasury("money", Supply::Units(SUPPLY)).await?;
    let seats = create_treasury("seats", Supply::Items(ItemRange { first: 1, last: 10 })).await?;
    let trader_money = money.withdraw(&Amount::Units(TRADER_UNITS)).await?;
    trader.call_typed::<()>("add_purse", &(0u64, &trader_money)).await?;
    trader.call_typed::<()>("add_purse", &(1u64, seats.get_ledger().await?.create_purse().await?)).await?;
    for (name, reference) in
        [("counter", &counter), ("trader", &trader), ("agent", &agent), ("money", &money.0), ("seats", &seats.0)]
    {
        fixture.home.set_reference(name, reference).await?;
    }

    let terms = Terms::new(PRICE, [SEAT]).with_data(&SEAT).with_timeout(30 * DAY);
    drop(trader.call_typed::<Receipt<Purse>>("trade", &(SEAT, &agent, 0u64, 1u64, &terms)));
    let escrow =
        open_administration(&fixture.cluster, &fixture.client).await?.get_escrow(agent.vat().shard().0).await?;
    wait_until(async || Ok(escrow.inspection.list_offers(None).await?.entries.len() == 1)).await
}

/// Archives the directory of a populated cluster whose nodes were killed.
async fn create_archive(archive_path: &Path) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let fixture = Fixture::start_with_options(build_options(directory.path(), CREATION_TIME)?).await?;
    with_timeout(populate_cluster(&fixture)).await??;
    fs::write(directory.path().join(SESSION_FILE), fixture.home.0.session().save().expose_secret())?;
    drop(fixture);
    write_archive(archive_path, directory.path(), &["."])
}

fn write_archive(archive_path: &Path, directory: &Path, entries: &[&str]) -> Result<()> {
    let mut tar = Command::new("tar");
    tar.args(["--create", "--xz", "--owner=0", "--group=0", "--exclude=node-?.log", "--file"]).arg(archive_path);
    tar.args(entries).current_dir(directory).capture_output(true).map(drop)
}

fn extract_archive(archive_path: &Path) -> Result<TempDir> {
    println!(
        "Opening {}. After a failure, see \"Stored data of earlier releases\" in docs/internals/formats.md.",
        archive_path.display()
    );
    let (directory, mut tar) = (tempfile::tempdir()?, Command::new("tar"));
    tar.args(["--extract", "--file"]).arg(archive_path).arg("--directory").arg(directory.path());
    tar.capture_output(true).map(|_| directory)
}

/// Starts the cluster in `directory` a day after its creation, and resumes the account's session.
async fn resume_cluster(directory: &Path) -> Result<Fixture> {
    let cluster = LocalCluster::start(build_options(directory, CREATION_TIME + DAY)?)?;
    let client = connect_client(&cluster)?;
    let saved_session = fs::read_to_string(directory.join(SESSION_FILE))?.parse().map_err(anyhow::Error::msg)?;
    let home = Home(client.resume_session(&saved_session).await?.root());
    let token = Profile::load(&directory.join("tester.toml"))?.token.context("no token")?;
    Ok(Fixture { cluster, client, home, token })
}

/// Settles the open offer, which resumes the trader's task. If `is_resumed`, that answers the session's old call.
async fn assert_open_offer_settles(home: &Home, is_resumed: bool) -> Result<()> {
    let (trader, agent) = (home.get_reference("trader").await?, home.get_reference("agent").await?);
    let (money, seats) = (Purse(home.get_reference("money").await?), Purse(home.get_reference("seats").await?));
    let terms = Terms::new([SEAT], PRICE).with_data(&SEAT).with_timeout(DAY);
    assert_eq!(seats.make_offer(SEAT, &agent, &money, &terms).await?.outcome, Outcome::Paid);
    assert_eq!(money.get_balance().await?, Amount::Units(SUPPLY - TRADER_UNITS + PRICE));

    let session = home.0.session();
    let is_paid_receipt = |event| {
        let receipt = Reply::from_event(session.clone(), event).and_then(|reply| reply.decode::<Receipt<Purse>>());
        receipt.is_ok_and(|receipt| receipt.outcome == Outcome::Paid)
    };
    if is_resumed {
        wait_until(async || Ok(session.list_events(0, usize::MAX).into_iter().any(is_paid_receipt))).await?;
    } else {
        wait_until(async || Ok(call_method(&trader, "get_paid_count", json!([])).await? != 0)).await?;
    }
    assert_eq!(call_method(&trader, "get_paid_count", json!([])).await?, 1, "the code after the await ran once");
    assert_eq!(call_method(&trader, "get_balance", json!([0])).await?, TRADER_UNITS - PRICE);
    assert_eq!(call_method(&trader, "get_balance", json!([1])).await?, json!([SEAT]));
    Ok(())
}

async fn check_archive(archive_path: &Path) -> Result<()> {
    let directory = extract_archive(archive_path)?;
    check_cluster(resume_cluster(directory.path()).await?, true).await
}

/// Archives a backup of the cluster in `data_path`, and its account's profile.
async fn create_backup_archive(data_path: &Path, backup_path: &Path) -> Result<()> {
    let directory = extract_archive(data_path)?;
    let fixture = resume_cluster(directory.path()).await?;
    fixture.wait_until_healthy()?;
    fixture.build_admin_command("backup create backup").capture_output(true)?;
    write_archive(backup_path, directory.path(), &["backup", "tester.toml"])
}

async fn check_backup_archive(archive_path: &Path) -> Result<()> {
    check_backup(&extract_archive(archive_path)?).await
}

/// Checks a salvage of the archived directories, which no node of this version has opened.
async fn check_salvage(archive_path: &Path) -> Result<()> {
    let directory = extract_archive(archive_path)?;
    build_command(directory.path(), "backup collect collection node-0 node-1 node-2").capture_output(true)?;
    let report = build_command(directory.path(), "backup salvage backup --from collection").get_json()?;
    assert_eq!([&report["faults"], &report["unproven_shards"]], [&json!([]); 2]);
    check_backup(&directory).await
}

async fn check_backup(directory: &TempDir) -> Result<()> {
    check_cluster(restore_cluster(directory).await?, false).await
}

async fn restore_cluster(directory: &TempDir) -> Result<Fixture> {
    let (location, profile_path) = (directory.path().join("backup"), directory.path().join("tester.toml"));
    let token = Profile::load(&profile_path)?.token.context("no token")?;
    build_command(directory.path(), "backup verify backup").capture_output(true)?;
    let restore_location = Some(location.display().to_string());
    let options = build_options(&directory.path().join("cluster"), CREATION_TIME + 2 * DAY)?;
    let cluster = LocalCluster::start(LocalClusterOptions { restore_location, shards_per_worker: None, ..options })?;
    let mut restore = build_command(directory.path(), "restore backup --keep-tokens");
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).assert_prints("Restored backup");
    cluster.admin_profile().with_token(token).save(&cluster.directory().join("tester.toml"))?;
    let client = connect_client(&cluster)?;
    let home = Home(with_timeout(client.open_session(&token)).await??.root());
    Ok(Fixture { cluster, client, home, token })
}

async fn check_cluster(fixture: Fixture, is_resumed: bool) -> Result<()> {
    // A node would also recover by discarding an unreadable replica, but it would then report an alarm.
    fixture.wait_until_healthy()?;
    fixture.build_account_command("call counter add 1").assert_prints("6");
    with_timeout(assert_open_offer_settles(&fixture.home, is_resumed)).await??;
    assert_eq!(fixture.build_admin_command("audit").get_json()?["balanced_count"], 2);
    fixture.cluster.check_processes()
}

/// `scripts/save-data-fixture` commits the archives that this test creates.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn opens_the_data_directories_of_this_and_every_released_version() -> Result<()> {
    let _lock = lock_addresses().await?;
    let current_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("data-directories.tar.xz");
    create_archive(&current_path).await?;
    check_archive(&current_path).await?;
    for entry in fs::read_dir(ARCHIVE_DIRECTORY)? {
        check_archive(&entry?.path()).await?;
    }
    let backup_path = current_path.with_file_name("backup.tar.xz");
    create_backup_archive(&current_path, &backup_path).await?;
    check_backup_archive(&backup_path).await?;
    for entry in fs::read_dir(BACKUP_DIRECTORY)? {
        check_backup_archive(&entry?.path()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn salvages_the_data_directories_of_every_released_version() -> Result<()> {
    let _lock = lock_addresses().await?;
    for entry in fs::read_dir(ARCHIVE_DIRECTORY)? {
        check_salvage(&entry?.path()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn forced_salvage_without_the_root_converts_the_other_shards() -> Result<()> {
    let _lock = lock_addresses().await?;
    let directory = extract_archive(&Path::new(ARCHIVE_DIRECTORY).join("0.3.0.tar.xz"))?;
    build_command(directory.path(), "backup collect collection node-0 node-1 node-2").capture_output(true)?;
    let collection = BackupStore::open(&directory.path().join("collection").display().to_string())?;
    for copy in collection.read_node_copies().await? {
        let mut copy = serde_json::to_value(copy)?;
        copy["replicas"].as_array_mut().context("no replicas")?.retain(|replica| replica["shard"] != 1);
        collection.write_node_copy(&serde_json::from_value(copy)?).await?;
    }
    build_command(directory.path(), "backup salvage backup --from collection --force").capture_output(true)?;
    let fixture = restore_cluster(&directory).await?;
    let money = Purse(with_timeout(fixture.home.get_reference("money")).await??);
    assert_eq!(with_timeout(money.get_balance()).await??, Amount::Units(SUPPLY - TRADER_UNITS));
    fixture.cluster.check_processes()
}
