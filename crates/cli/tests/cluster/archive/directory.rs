//! The commands, on an archive in a directory.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use kenvat_backup::KEY_FILE_VARIABLE;
use kenvat_backup::archive::format_time_us;
use kenvat_modules::COUNTER;
use kenvat_protocol::ShardId;
use serde_json::json;

use super::{create_options, get_unix_time_us, open_restored_account, start_empty_cluster, wait_until_archived};
use crate::fixture::{Fixture, ProcessGuard, RunCommand, build_command, call_method, create_operator, wait_until};

/// In the order of their cuts. Those that are being written have a `#`.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path);
    files.filter(|path| !path.to_string_lossy().contains('#')).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refuses_a_time_between_a_stop_and_the_next_start() -> Result<()> {
    let fixture = Fixture::start_with_options(create_options(3, &vec![])).await?;
    let build = |arguments: &str| fixture.build_admin_command(arguments);
    build("archive start archive").capture_output(true)?;
    build("archive stop").capture_output(true)?;
    // No worker begins a cut once it has the map with the stop.
    let operator = create_operator(&fixture)?;
    let version = operator.get_current_map().await?.version;
    wait_until(async || {
        let (_, _, statuses) = operator.get_cluster_status().await?;
        Ok(statuses.iter().filter(|status| status.map_version >= version).count() == 3)
    })
    .await?;
    let time_us = (get_unix_time_us() + 1_000_000).next_multiple_of(1_000_000);
    wait_until(async || Ok(get_unix_time_us() > time_us + 1_500_000)).await?;
    build("archive start archive").capture_output(true)?;
    let time = format_time_us(time_us);
    build_command(fixture.cluster.directory(), &format!("backup verify archive --to-time {time}"))
        .assert_fails_with(&format!("cannot restore {time}"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_stay_on_disk_through_a_restart_until_the_store_returns() -> Result<()> {
    let fixture = Fixture::start_with_options(create_options(3, &vec![])).await?;
    let (cluster, directory) = (&fixture.cluster, fixture.cluster.directory());
    let list_copies = |node_index| list_files(&cluster.get_data_directory(node_index).join("archive-spool"));
    fixture.build_admin_command("archive start archive").capture_output(true)?;
    fs::rename(directory.join("archive"), directory.join("unmounted"))?;
    wait_until(async || Ok((0..3).all(|node_index| !list_copies(node_index).is_empty()))).await?;
    (0..3).try_for_each(|node_index| cluster.kill_node(node_index))?;
    let copies = Vec::from_iter((0..3).flat_map(list_copies));
    fs::rename(directory.join("unmounted"), directory.join("archive"))?;
    (0..3).try_for_each(|node_index| cluster.restart_node(node_index))?;
    wait_until(async || Ok(copies.iter().all(|path| !path.exists()))).await?;
    wait_until_archived(&fixture).await?;
    let status = build_command(directory, "archive status archive").get_json()?;
    assert_eq!(status["ranges"].as_array().map(Vec::len), Some(1), "{status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restores_the_time_before_a_mistake_or_a_damaged_object() -> Result<()> {
    let (fixture, directory) = (Fixture::start_with_options(create_options(3, &vec![])).await?, tempfile::tempdir()?);
    let (path, counter) = (directory.path().join("archive"), fixture.spawn_vat(COUNTER, Some(ShardId(2))).await?);
    let location = path.display().to_string();
    fixture.home.set_reference("counter", &counter).await?;
    fixture.build_admin_command("archive status").assert_fails_with("the cluster has no archive");
    fixture.build_account_command("archive start other").assert_fails_with("the token does not permit");
    fixture.build_admin_command("archive start other --interval-s 0").assert_fails_with("from 1 to 60 s");
    fixture.build_admin_command(&format!("archive start {location}")).assert_prints("newest restorable time is 2");
    fixture.build_admin_command("archive start other").assert_fails_with("run `kenvat archive stop` first");
    fixture.build_admin_command(&format!("backup create {location}")).assert_fails_with("holds an archive");
    fixture.build_admin_command("status").assert_prints("newest restorable time is");

    call_method(&counter, "add", json!([5])).await?;
    let early_time = format_time_us(wait_until_archived(&fixture).await?);
    call_method(&counter, "add", json!([1])).await?;
    // It continues after a stop, and with shards that the early time lacks.
    fixture.build_admin_command("archive stop").assert_prints("is stopped");
    fixture.build_admin_command("archive status").assert_fails_with("is stopped");
    fixture.build_admin_command("cluster add-shards --total 4").capture_output(true)?;
    fixture.build_admin_command(&format!("archive start {location}")).capture_output(true)?;
    wait_until_archived(&fixture).await?;
    // The added shard has an empty base, and then a snapshot.
    wait_until(async || Ok(list_files(&path.join("shard-00004/bases")).len() > 1)).await?;
    fixture.build_admin_command("archive stop").capture_output(true)?;
    let token = fixture.token;
    drop(fixture);

    let build = |arguments: &str| build_command(directory.path(), arguments);
    build("backup verify archive").assert_prints("4 shards");
    build("archive status archive").assert_prints("Restorable from");
    build("backup verify archive --to-time 2027-01-08").assert_fails_with("expected a time with its zone");
    build("backup verify archive --to-time 2001-01-01T01:00:00+01:00")
        .assert_fails_with("cannot restore 2001-01-01T00:00:00Z");

    let cluster = start_empty_cluster(&location, &vec![])?;
    let profile_path = cluster.admin_profile_path();
    let build_restore = |arguments: &str| {
        let mut command = build(&format!("restore archive --keep-tokens {arguments}"));
        command.env("KENVAT_PROFILE", &profile_path);
        command
    };
    // Only the last shard's base is later than the early time, and only the later times need it.
    let part_path = list_files(&path.join("shard-00004/parts")).pop().context("no part")?;
    let (contents, part_name) = (fs::read(&part_path)?, part_path.strip_prefix(&path)?.display().to_string());
    fs::write(&part_path, [&[!contents[0]], &contents[1..]].concat())?;
    build("backup verify archive").assert_fails_with(&format!("{part_name} is damaged"));
    let message = build_restore("").capture_output(false)?;
    assert!(message.contains(&format!("{part_name} is damaged")), "{message}");
    // Without the part, the newest time is restored from the shard's empty base and its whole log.
    fs::remove_file(&part_path)?;
    build("backup verify archive").assert_fails_with(&format!("{part_name} is missing; the newest time"));
    let offered_time = message.split("--to-time ").nth(1).context("no time is offered")?.trim();
    assert!(offered_time > early_time.as_str(), "{message}");
    build(&format!("backup verify archive --to-time {offered_time}")).assert_prints("4 shards");

    build_restore(&format!("--to-time {early_time}")).assert_prints("Restored archive");
    let fixture = open_restored_account(cluster, token).await?;
    assert_eq!(call_method(&fixture.home.get_reference("counter").await?, "add", json!([2])).await?, 7);
    call_method(&fixture.spawn_vat(COUNTER, Some(ShardId(4))).await?, "add", json!([1])).await?;
    build_restore(&format!("--to-time {offered_time}")).assert_fails_with("this cluster restores");
    build_restore("").assert_prints("3 shards");
    assert_eq!(call_method(&fixture.home.get_reference("counter").await?, "get_count", json!([])).await?, 7);
    fixture.build_admin_command(&format!("archive start {location}")).assert_fails_with("holds another archive");
    drop(fixture);

    fs::write(&part_path, contents)?;
    let mut process = ProcessGuard(build("dev --port 0 --json --restore-from archive").stdout(Stdio::piped()).spawn()?);
    BufReader::new(process.0.stdout.as_mut().context("no pipe")?).read_line(&mut String::new())?;
    build("account rotate tester --output-profile tester.toml").capture_output(true)?;
    assert_eq!(build("call counter get_count --profile tester.toml").get_json()?, 6);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn encrypts_archives_and_backups_and_deletes_what_is_older_than_the_retention() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let [key_path, other_key_path, path] = ["key", "other-key", "archive"].map(|name| directory.path().join(name));
    fs::write(&key_path, "1f".repeat(32) + "\n")?;
    fs::write(&other_key_path, "2e".repeat(32))?;
    let environment = vec![(KEY_FILE_VARIABLE.to_owned(), key_path.display().to_string())];
    let fixture = Fixture::start_with_options(create_options(3, &environment)).await?;
    let build = |arguments: &str, key_path: Option<&PathBuf>| {
        let mut command = build_command(directory.path(), arguments);
        command.env("KENVAT_PROFILE", fixture.cluster.admin_profile_path());
        command.envs(key_path.map(|key_path| (KEY_FILE_VARIABLE, key_path)));
        command
    };
    let counter = fixture.spawn_vat(COUNTER, None).await?;
    fixture.home.set_reference("a-secret-name", &counter).await?;
    call_method(&counter, "add", json!([5])).await?;

    // The nodes never write in plain text while they have a key.
    build("archive start plain", None).assert_fails_with("the archive is not encrypted");
    assert_eq!(list_files(&directory.path().join("plain")).len(), 1);
    build("archive stop", None).capture_output(true)?;

    build("archive start archive --retention 2s", Some(&key_path)).capture_output(true)?;
    let first_files = list_files(&path.join("shard-00003"));
    wait_until(async || Ok(first_files.iter().all(|path| !path.exists()))).await?;
    // A store's rule for old objects deletes the descriptor first. Only the cluster that has written the rest can replace it.
    fs::remove_file(path.join("archive.json"))?;
    build("backup verify archive", Some(&key_path)).assert_fails_with("archive.json");
    build("archive start archive", Some(&other_key_path)).assert_fails_with("holds objects of another archive or key");
    build("archive start archive", Some(&key_path)).capture_output(true)?;
    build("backup create backup", Some(&key_path)).assert_prints("encrypted");
    build("backup create plain-backup", None).capture_output(true)?;
    build("archive stop", None).capture_output(true)?;
    let has_secret = |name: &str| {
        let mut contents = list_files(&directory.path().join(name)).into_iter().flat_map(fs::read);
        contents.any(|contents| contents.windows(13).any(|window| window == b"a-secret-name"))
    };
    assert_eq!([has_secret("plain-backup"), has_secret("backup")], [true, false]);
    for name in ["archive", "backup"] {
        let verify = |key_path| build(&format!("backup verify {name}"), key_path);
        verify(None).assert_fails_with(&format!("is encrypted; set {KEY_FILE_VARIABLE}"));
        verify(Some(&other_key_path)).assert_fails_with("is encrypted with another key");
        verify(Some(&key_path)).assert_prints(", encrypted.");
    }
    build("backup verify plain-backup", Some(&key_path)).assert_fails_with("the backup is not encrypted");
    build("backup verify plain-backup", None).capture_output(true)?;

    let cluster = start_empty_cluster(&path.display().to_string(), &vec![])?;
    let mut restore = build("restore archive --keep-tokens", Some(&key_path));
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).assert_prints("Restored archive");
    let restored = open_restored_account(cluster, fixture.token).await?;
    assert_eq!(call_method(&restored.home.get_reference("a-secret-name").await?, "get_count", json!([])).await?, 5);
    Ok(())
}
