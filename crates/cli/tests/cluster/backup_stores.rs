//! Backups to locations that are shared, moved, slow, unavailable or stalled.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use kenvat_local_cluster::LocalClusterOptions;
use serde_json::Value;

use crate::fixture::{Fixture, ProcessGuard, RunCommand, TEST_TIMEOUT, build_command, wait_until};
use crate::http::api::{Api, Caller};
use crate::interposer::Interposer;

const BULK_DELETE_RESPONSE: &str =
    "<DeleteResult><Error><Key>other</Key><Code>AccessDenied</Code><Message>denied</Message></Error></DeleteResult>";

/// Decides a `PUT` before it is stored, from its path and whether it is conditional. A returned status refuses it.
type PutHook = dyn FnMut(&str, bool, &mut HashMap<String, Vec<u8>>) -> Option<u16> + Send;

/// Returns the status that refuses a `GET` of a path, if any.
type GetHook = dyn FnMut(&str) -> Option<u16> + Send;

fn start_object_store(upload_bytes_per_s: usize, put_hook: Box<PutHook>) -> Result<String> {
    start_object_store_with_hooks(upload_bytes_per_s, put_hook, Box::new(|_| None))
}

/// Serves `GET` and `PUT` like S3, and returns its endpoint. It reads each upload at `upload_bytes_per_s`.
fn start_object_store_with_hooks(
    upload_bytes_per_s: usize,
    put_hook: Box<PutHook>,
    get_hook: Box<GetHook>,
) -> Result<String> {
    let (listener, state) = (TcpListener::bind("127.0.0.1:0")?, Mutex::new((HashMap::new(), put_hook, get_hook)));
    let serve_request = move |mut socket: TcpStream| -> Result<()> {
        let mut reader = BufReader::new(&socket);
        let lines: Vec<_> = (&mut reader).lines().map_while(|line| line.ok().filter(|line| !line.is_empty())).collect();
        let find_header = |prefix| lines.iter().find_map(|line| line.strip_prefix(prefix));
        let mut body = vec![0; find_header("content-length: ").map_or(Ok(0), str::parse)?];
        for (index, chunk) in body.chunks_mut(upload_bytes_per_s).enumerate() {
            std::thread::sleep(Duration::from_secs((index > 0).into()));
            reader.read_exact(chunk)?;
        }
        let (objects, put_hook, get_hook) = &mut *state.lock().unwrap();
        let is_conditional = find_header("if-none-match: *").is_some();
        let copy_keys = objects
            .keys()
            .filter_map(|path: &String| path.strip_prefix("/bucket/"))
            .filter(|key| key.contains("copies"));
        let (copy_list, part_list) = (format_list(copy_keys), format_list(["daily/part"].into_iter()));
        let (status, body) = match lines.first().context("no request")?.split(' ').collect::<Vec<_>>()[..] {
            ["PUT", path, _] => {
                let refusal = put_hook(path, is_conditional, objects);
                let refusal = refusal.or((is_conditional && objects.contains_key(path)).then_some(412));
                (refusal.unwrap_or_else(|| (objects.insert(path.to_owned(), body), 200).1), &[][..])
            }
            ["GET", path, _] if let Some(status) = get_hook(path) => {
                (status, &b"<html><body>Try again later</body></html>"[..])
            }
            ["GET", path, _] if path.contains("list-type=2") && path.contains("copies") => (200, copy_list.as_bytes()),
            // A client that deletes the listed key in bulk gets an error for another key.
            ["GET", path, _] if path.contains("list-type=2") => (200, part_list.as_bytes()),
            ["POST", _, _] => (200, BULK_DELETE_RESPONSE.as_bytes()),
            [_, path, _] => objects.get(path).map_or((404, &[][..]), |body| (200, &body[..])),
            _ => (400, &[][..]),
        };
        let headers = "connection: close\r\netag: \"1\"\r\nlast-modified: Mon, 01 Jan 2024 00:00:00 GMT";
        write!(socket, "HTTP/1.1 {status} -\r\n{headers}\r\ncontent-length: {}\r\n\r\n", body.len())?;
        Ok(socket.write_all(body)?)
    };
    let endpoint = format!("http://{}", listener.local_addr()?);
    let serve_request = Arc::new(serve_request);
    std::thread::spawn(move || {
        for (socket, serve_request) in listener.incoming().flatten().zip(std::iter::repeat(serve_request)) {
            std::thread::spawn(move || serve_request(socket));
        }
    });
    Ok(endpoint)
}

fn format_list<'a>(keys: impl Iterator<Item = &'a str>) -> String {
    let fields = "<Size>1</Size><LastModified>2024-01-01T00:00:00Z</LastModified>";
    let entries = String::from_iter(keys.map(|key| format!("<Contents><Key>{key}</Key>{fields}</Contents>")));
    format!("<ListBucketResult>{entries}</ListBucketResult>")
}

fn build_store_command(fixture: &Fixture, endpoint: &str, arguments: &str) -> Command {
    let mut command = build_command(fixture.cluster.directory(), &format!("backup {arguments} s3://bucket/daily"));
    command.env_clear().env("KENVAT_PROFILE", fixture.cluster.admin_profile_path());
    command.envs([("AWS_ENDPOINT", endpoint), ("AWS_METADATA_ENDPOINT", endpoint), ("AWS_ALLOW_HTTP", "true")]);
    command.envs([("AWS_ACCESS_KEY_ID", "test-key"), ("AWS_SECRET_ACCESS_KEY", "test-secret")]);
    command
}

fn assert_backup_is_stored(fixture: &Fixture, endpoint: &str) -> Result<()> {
    let summary = build_store_command(fixture, endpoint, "create --timeout-s 150").get_json()?;
    assert_eq!(build_store_command(fixture, endpoint, "verify").get_json()?, summary);
    Ok(())
}

fn create_administrator(api: &Api) -> Result<Caller<'_>> {
    Ok(api.create_caller(api.fixture.cluster.admin_profile().token.context("no token")?.expose_secret()))
}

/// Returns the first state of the backup `name` that is not `running`.
async fn run_backup(administrator: &Caller<'_>, name: &str) -> Result<Value> {
    let mut state = administrator.send_request(0, &format!("PUT /v1/backups/{name}"), "", 200)?;
    wait_until(async || {
        if state["state"] == "running" {
            state = administrator.send_request(0, &format!("GET /v1/backups/{name}"), "", 200)?;
        }
        Ok(state["state"] != "running")
    })
    .await?;
    Ok(state)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_does_not_replace_one_that_completes_just_before_it() -> Result<()> {
    let complete_other_backup = |path: &str, _, objects: &mut HashMap<_, _>| {
        if path.ends_with("manifest.json") {
            objects.insert(path.to_owned(), b"another manifest".to_vec());
        }
        None
    };
    let (fixture, endpoint) =
        (Fixture::start(3).await?, start_object_store(usize::MAX, Box::new(complete_other_backup))?);
    build_store_command(&fixture, &endpoint, "create").assert_fails_with("holds a backup already");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_reaches_a_store_without_conditional_writes() -> Result<()> {
    let endpoint = start_object_store(usize::MAX, Box::new(|_, is_conditional, _| is_conditional.then_some(501)))?;
    assert_backup_is_stored(&Fixture::start(3).await?, &endpoint)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_one_of_two_overlapping_backups_succeeds_without_conditional_writes() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    for conditional_status in [Some(501), None] {
        // Each manifest is accepted but stays invisible, like one whose upload is still in progress.
        let delay_manifests = move |path: &str, is_conditional, objects: &mut HashMap<_, _>| {
            // The store ignores the condition.
            if conditional_status.is_none() {
                objects.remove(path);
            }
            conditional_status.filter(|_| is_conditional).or(path.ends_with("manifest.json").then_some(200))
        };
        let endpoint = start_object_store(usize::MAX, Box::new(delay_manifests))?;
        build_store_command(&fixture, &endpoint, "create").assert_prints("Wrote backup");
        build_store_command(&fixture, &endpoint, "create").assert_fails_with("another backup has claimed");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_continues_after_an_outage_of_the_store() -> Result<()> {
    let mut refusal_counts = HashMap::<String, u32>::new();
    let refuse_first_uploads = move |path: &str, _, _: &mut HashMap<_, _>| {
        let refusal_count = refusal_counts.entry(path.to_owned()).or_default();
        *refusal_count += 1;
        (path.contains("shard-00001") && *refusal_count <= 15).then_some(503)
    };
    let endpoint = start_object_store(usize::MAX, Box::new(refuse_first_uploads))?;
    assert_backup_is_stored(&Fixture::start(3).await?, &endpoint)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn downloads_continue_after_an_outage_of_the_store() -> Result<()> {
    let mut refusal_counts = HashMap::<String, u32>::new();
    let refuse_first_downloads = move |path: &str| {
        let refusal_count = refusal_counts.entry(path.to_owned()).or_default();
        *refusal_count += 1;
        ((path.contains("shard-00001") || path.ends_with("manifest.json")) && *refusal_count <= 11).then_some(503)
    };
    let endpoint =
        start_object_store_with_hooks(usize::MAX, Box::new(|_, _, _| None), Box::new(refuse_first_downloads))?;
    assert_backup_is_stored(&Fixture::start(3).await?, &endpoint)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_continues_after_conflicts_with_its_own_write_of_the_manifest() -> Result<()> {
    // The client of the store repeats each request 10 times.
    let mut statuses = std::iter::once(504).chain([409; 15]);
    let delay_manifest =
        move |path: &str, _, _: &mut HashMap<_, _>| path.ends_with("manifest.json").then(|| statuses.next()).flatten();
    assert_backup_is_stored(&Fixture::start(3).await?, &start_object_store(usize::MAX, Box::new(delay_manifest))?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_keeps_its_parts_if_its_manifest_is_refused_but_not_visible() -> Result<()> {
    let hide_manifest = |path: &str, _, _: &mut HashMap<_, _>| path.ends_with("manifest.json").then_some(412);
    let has_listed_parts = Arc::new(Mutex::new(false));
    let record_listing = {
        let has_listed_parts = has_listed_parts.clone();
        move |path: &str| {
            *has_listed_parts.lock().unwrap() |= path.contains("list-type=2");
            None
        }
    };
    let endpoint = start_object_store_with_hooks(usize::MAX, Box::new(hide_manifest), Box::new(record_listing))?;
    build_store_command(&Fixture::start(3).await?, &endpoint, "create").assert_fails_with("does not have it yet");
    assert!(!*has_listed_parts.lock().unwrap(), "the parts were listed for their deletion");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn salvage_reads_its_collection_from_an_object_store_after_an_outage() -> Result<()> {
    let mut statuses = [503; 11].into_iter();
    let refuse_first_lists = move |path: &str| path.contains("list-type=2").then(|| statuses.next()).flatten();
    let endpoint = start_object_store_with_hooks(usize::MAX, Box::new(|_, _, _| None), Box::new(refuse_first_lists))?;
    let fixture = Fixture::start(3).await?;
    fixture.cluster.stop_nodes(0..3)?;
    let template = build_store_command(&fixture, &endpoint, "collect");
    let mut collect =
        build_command(fixture.cluster.directory(), "backup collect s3://bucket/remains node-0 node-1 node-2");
    collect
        .env_clear()
        .envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))))
        .capture_output(true)?;
    let report = build_store_command(&fixture, &endpoint, "salvage --from s3://bucket/remains").get_json()?;
    assert_eq!(build_store_command(&fixture, &endpoint, "verify").get_json()?, report["backup"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_completes_although_one_upload_takes_40_s() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    // The module has a custom section of 2 MiB.
    let module = [kenvat_modules::COUNTER, &[0, 0x80, 0x80, 0x80, 1, 0], &vec![7; (2 << 20) - 1]].concat();
    fixture.spawn_vat(&module, None).await?;
    assert_backup_is_stored(&fixture, &start_object_store(module.len() / 40, Box::new(|_, _, _| None))?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_syncs_each_new_directory_into_its_parent_and_needs_no_hard_link() -> Result<()> {
    let (fixture, interposer) = (Fixture::start(3).await?, Interposer::build()?);
    let directory = fixture.cluster.directory().canonicalize()?;
    let summary = interposer.wrap_command(&fixture.build_admin_command("backup create year/month/day")).get_json()?;
    let synced_paths = interposer.take_synced_paths()?;
    for path in directory.join("year/month/day").ancestors().take(4) {
        assert!(synced_paths.iter().any(|synced_path| synced_path == path), "{path:?} is not in {synced_paths:?}");
    }
    assert_eq!(build_command(&directory, "backup verify year/month/day").get_json()?, summary);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn request_for_a_backup_that_was_moved_away_writes_a_new_one() -> Result<()> {
    let api = Api::start().await?;
    let (administrator, directory) = (create_administrator(&api)?, api.fixture.cluster.directory());
    assert_eq!(run_backup(&administrator, "nightly").await?["state"], "complete");
    fs::rename(directory.join("backups/nightly"), directory.join("archive"))?;
    let state = run_backup(&administrator, "nightly").await?;
    assert_eq!(build_command(directory, "backup verify backups/nightly").get_json()?, state["backup"]);
    fs::remove_dir_all(directory.join("backups/nightly"))?;
    administrator.send_request(0, "GET /v1/backups/nightly", "", 404).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_in_an_unreadable_location_is_neither_missing_nor_failed() -> Result<()> {
    let api = Api::start().await?;
    let (administrator, directory) = (create_administrator(&api)?, api.fixture.cluster.directory());
    let expected_state = run_backup(&administrator, "monday").await?;
    run_backup(&administrator, "tuesday").await?;
    // Every access to a link that names itself fails with `ELOOP`.
    fs::rename(directory.join("backups"), directory.join("intact"))?;
    std::os::unix::fs::symlink("backups", directory.join("backups"))?;
    for method in ["GET", "PUT"] {
        administrator.send_request(0, &format!("{method} /v1/backups/monday"), "", 503)?;
    }
    fs::remove_file(directory.join("backups"))?;
    fs::rename(directory.join("intact"), directory.join("backups"))?;
    assert_eq!(administrator.send_request(0, "GET /v1/backups/monday", "", 200)?, expected_state);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_backup_location_blocks_neither_other_requests_nor_the_exit() -> Result<()> {
    let interposer = Interposer::build()?;
    let fixture = Fixture::start_with_options(LocalClusterOptions {
        workers_per_node: Some(1),
        node_configuration: "http.backup_location = 'stalled-mount'".to_owned(),
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(interposer.get_binary_path(), 3)
    });
    let api = Api { fixture: fixture.await?, description: Value::Null, used_operations: Default::default() };
    fs::create_dir_all(api.fixture.cluster.directory().join("stalled-mount/daily"))?;
    let mut request = api.build_curl(0, "/v1/backups/daily");
    request.args(["--header", &format!("Authorization: Bearer {}", create_administrator(&api)?.secret)]);
    let _stalled_request = ProcessGuard(request.stdout(Stdio::null()).spawn()?);
    wait_until(async || Ok(interposer.has_stalled_thread())).await?;
    api.build_curl(0, "/healthz").assert_prints("alive");
    request.stdout(Stdio::piped()).assert_prints("Unavailable");
    api.fixture.cluster.stop_nodes([0])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failed_backup_has_the_job_id_of_the_request_that_started_it() -> Result<()> {
    let api = Api::start().await?;
    let (administrator, directory) = (create_administrator(&api)?, api.fixture.cluster.directory());
    // A link without a target holds no backup, and cannot become a directory.
    fs::create_dir_all(directory.join("backups"))?;
    std::os::unix::fs::symlink("missing/target", directory.join("backups/daily"))?;
    let mut job_ids = Vec::new();
    for node_index in 0..2 {
        job_ids.push(administrator.send_request(node_index, "PUT /v1/backups/daily", "", 200)?["job_id"].clone());
        let get_state = || administrator.send_request(node_index, "GET /v1/backups/daily", "", 200);
        wait_until(async || Ok(get_state()?["state"] == "failed")).await?;
        assert_eq!(get_state()?["job_id"], job_ids[node_index]);
    }
    assert_ne!(job_ids[0], job_ids[1]);
    Ok(())
}

/// The proxy answers the first listing with status 200 and a body that is no listing.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn page_of_a_proxy_is_not_an_empty_listing() -> Result<()> {
    let listing_count = Arc::new(Mutex::new(0));
    let counted_listings = listing_count.clone();
    let answer_first_listing = move |path: &str| {
        let count = &mut *counted_listings.lock().unwrap();
        *count += usize::from(path.contains("list-type=2"));
        (path.contains("list-type=2") && *count == 1).then_some(200)
    };
    let endpoint = start_object_store_with_hooks(usize::MAX, Box::new(|_, _, _| None), Box::new(answer_first_listing))?;
    build_store_command(&Fixture::start(3).await?, &endpoint, "salvage salvaged --from")
        .assert_fails_with("the collection is empty");
    assert_eq!(*listing_count.lock().unwrap(), 2, "the listing was not repeated");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn page_of_a_proxy_is_not_a_damaged_object() -> Result<()> {
    let mut is_page_due = true;
    let answer_first_part =
        move |path: &str| (path.contains("shard-") && std::mem::take(&mut is_page_due)).then_some(200);
    let endpoint = start_object_store_with_hooks(usize::MAX, Box::new(|_, _, _| None), Box::new(answer_first_part))?;
    assert_backup_is_stored(&Fixture::start(3).await?, &endpoint)
}
