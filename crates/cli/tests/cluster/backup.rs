//! Backups of a loaded cluster, and their restore into new ones.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use kenvat_backup::{BackupOptions, BackupStore, Progress, Transport, create_backup};
use kenvat_client::interface::Amount;
use kenvat_client::objects::{Home, Purse, audit_ledger};
use kenvat_client::{ClientError, Operator, Profile};
use kenvat_local_cluster::{LocalCluster, LocalClusterOptions};
use kenvat_modules::COUNTER;
use kenvat_protocol::backup::BackupRequest;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use serde_json::json;

use crate::fixture::{
    BINARY, Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method, connect_client, create_operator,
    open_administration, wait_until, with_timeout,
};
use crate::swaps::{Market, SUPPLY};

fn start_empty_cluster(node_count: usize, location: &str) -> Result<LocalCluster> {
    LocalCluster::start(LocalClusterOptions {
        workers_per_node: Some(1),
        restore_location: Some(location.to_owned()),
        // Every offer in the backup is then past its deadline.
        clock_offset_us: 2 * 3_600_000_000,
        timeout: TEST_TIMEOUT,
        ..LocalClusterOptions::new(BINARY, node_count)
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_under_load_is_restored_on_more_nodes() -> Result<()> {
    let (fixture, directory) = (Fixture::start(3).await?, tempfile::tempdir()?);
    let location = directory.path().join("backup").display().to_string();
    let (market, counter) = (Market::create(&fixture).await?, fixture.spawn_vat(COUNTER, None).await?);
    for (name, reference) in [("counter", &counter), ("0", &market.treasuries[0].0), ("1", &market.treasuries[1].0)] {
        fixture.home.set_reference(name, reference).await?;
    }
    call_method(&counter, "add", json!([5])).await?;
    drop(market.make_offer(0, market.allocate_swap_id(), Duration::from_secs(3600)));
    wait_until(async || Ok(market.treasuries[0].get_balance().await? != Amount::Units(SUPPLY))).await?;
    let create_backup = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        fixture.build_admin_command(&format!("backup create {location}")).capture_output(true).map(drop)
    };
    market.run_swaps_during(&fixture, create_backup).await?;
    call_method(&counter, "add", json!([1])).await?;
    let newer_vat = fixture.spawn_vat(COUNTER, Some(counter.vat().shard())).await?.vat();
    fixture.build_admin_command(&format!("backup create {location}")).assert_fails_with("holds a backup already");
    fixture.build_account_command("backup create other").assert_fails_with("the token does not permit");
    fixture
        .build_admin_command(&format!("restore {location} --keep-tokens"))
        .assert_fails_with("was not created for this backup");
    build_command(directory.path(), "backup verify backup").assert_prints("6 shards");
    let (saved_session, token) = (fixture.home.0.session().save(), fixture.token);
    let old_admin_token = fixture.cluster.admin_profile().token.context("no token")?;
    drop(fixture);

    let cluster = start_empty_cluster(4, &location)?;
    let build_admin_command = |arguments: &str| {
        let mut command = build_command(directory.path(), arguments);
        command.env("KENVAT_PROFILE", cluster.admin_profile_path());
        command
    };
    build_admin_command("status").assert_fails_with("kenvat restore");
    build_admin_command("restore backup --keep-tokens").assert_prints("Restored backup");
    let client = connect_client(&cluster)?;
    assert!(matches!(client.resume_session(&saved_session).await, Err(ClientError::SessionEnded { .. })));
    assert!(matches!(client.open_session(&old_admin_token).await, Err(ClientError::Rejected { .. })));
    open_administration(&cluster, &client).await?.create_account_with_token("newcomer").await?;
    let fixture = Fixture { home: Home(client.open_session(&token).await?.root()), cluster, client, token };
    let counter = fixture.home.get_reference("counter").await?;
    assert_eq!(call_method(&counter, "add", json!([2])).await?, 7);
    assert!(fixture.spawn_vat(COUNTER, Some(counter.vat().shard())).await?.vat() > newer_vat);
    for name in ["0", "1"] {
        let ledger = Purse(fixture.home.get_reference(name).await?).get_ledger().await?;
        wait_until(async || {
            let report = audit_ledger(&ledger.0).await?;
            assert_eq!(report.purse_total + report.hold_total, u128::from(SUPPLY), "{report:?}");
            Ok(report.hold_count == 0)
        })
        .await?;
    }
    Market::create(&fixture).await?.assert_swap_is_paid().await?;

    // Neither a repeated restore nor a restart returns to the backup.
    fixture.build_admin_command(&format!("restore {location} --keep-tokens")).assert_prints("Restored backup");
    fixture.cluster.stop_nodes(0..4)?;
    (0..4).try_for_each(|node_index| fixture.cluster.restart_node(node_index))?;
    fixture.wait_until_healthy()?;
    assert_eq!(call_method(&counter, "get_count", json!([])).await?, 7);
    fixture.build_admin_command("backup create second").assert_prints("Wrote backup");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_stops_at_a_damaged_part_and_continues_after_its_repair() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    // A custom section of 2 MiB makes the module a value of several fragments.
    let module = [COUNTER, &[0, 0x80, 0x80, 0x80, 1, 0], &vec![7; (2 << 20) - 1]].concat();
    let counter = fixture.spawn_vat(&module, None).await?;
    fixture.home.set_reference("counter", &counter).await?;
    call_method(&counter, "add", json!([5])).await?;
    // One node may be down.
    fixture.cluster.kill_node(2)?;
    let summary = fixture.build_admin_command("backup create backup").get_json()?;
    let location = fixture.cluster.directory().join("backup");
    let part_name = format!("{}/shard-{:05}.000000", summary["id"].as_str().context("no id")?, counter.vat().shard().0);
    let (part_path, cluster) = (location.join(&part_name), start_empty_cluster(3, &location.display().to_string())?);
    let mut restore = fixture.build_admin_command("restore backup --keep-tokens");
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path());

    let contents = fs::read(&part_path)?;
    fs::write(&part_path, [&contents[..100], &[!contents[100]], &contents[101..]].concat())?;
    build_command(&location, "backup verify .").assert_fails_with(&format!("{part_name} is damaged"));
    restore.assert_fails_with(&format!("{part_name} is damaged"));
    fs::remove_file(&part_path)?;
    build_command(&location, "backup verify .").assert_fails_with(&format!("{part_name} is missing"));
    fs::write(&part_path, contents)?;
    restore.assert_prints("Restored backup");
    let home = Home(with_timeout(connect_client(&cluster)?.open_session(&fixture.token)).await??.root());
    assert_eq!(call_method(&home.get_reference("counter").await?, "get_count", json!([])).await?, 5);
    Ok(())
}

/// Passes each request to a function, which may send it.
struct MockTransport<F>(F);

impl<F: AsyncFn(OperatorRequest) -> Result<OperatorResponse, ClientError>> Transport for MockTransport<F> {
    async fn send_request(&self, request: OperatorRequest) -> Result<OperatorResponse, ClientError> {
        self.0(request).await
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_replaces_the_admin_token_of_a_rotation_that_the_map_has_lost() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    fixture.build_admin_command("cluster rotate-admin-token --output-profile lost.toml").capture_output(true)?;
    let token = Profile::load(&fixture.cluster.directory().join("lost.toml"))?.token.context("no token")?;
    let operator = Operator { token, ..create_operator(&fixture)? };
    let transport = MockTransport(async |mut request| {
        if let OperatorRequest::Control(ControlRequest::ConfirmMap { token_generation, .. }) = &mut request {
            *token_generation = 1;
        }
        let mut response = operator.send_request(request).await?;
        if let OperatorResponse::ClusterMap { map, .. } = &mut response {
            map.admin_token.generation = 0;
        }
        Ok(response)
    });
    let location = fixture.cluster.directory().join("backup").display().to_string();
    create_backup(&transport, &BackupStore::create(&location)?, &BackupOptions::default(), &Progress::default())
        .await?;

    let (cluster, mut restore) =
        (start_empty_cluster(3, &location)?, fixture.build_admin_command("restore backup --keep-tokens"));
    restore.env("KENVAT_PROFILE", cluster.admin_profile_path()).assert_prints("Restored backup");
    let client = connect_client(&cluster)?;
    assert!(with_timeout(client.open_session(&token)).await?.is_err(), "the restore has kept the token");
    open_administration(&cluster, &client).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_has_the_time_of_its_last_attempt() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let operator = create_operator(&fixture)?;
    let transport = MockTransport(async |request| match request {
        OperatorRequest::Backup { request: BackupRequest::Hold { attempt: ..3, .. }, .. } => {
            Err(ClientError::Unavailable { reason: "the leader has stopped".into() })
        }
        request => operator.send_request(request).await,
    });
    let store = BackupStore::create(&fixture.cluster.directory().join("backup").display().to_string())?;
    let options = BackupOptions { first_id: 0, start_time: UNIX_EPOCH, ..BackupOptions::default() };
    let summary = create_backup(&transport, &store, &options, &Progress::default()).await?.to_summary();
    // The delays after three attempts add up to 3 s.
    assert!(summary.unix_time_s >= 3, "unix_time_s is {}", summary.unix_time_s);
    Ok(())
}

/// Serves signed `PUT` and `GET` requests for objects, one per connection.
fn start_object_server() -> Result<SocketAddr> {
    let (listener, mut objects) = (TcpListener::bind("127.0.0.1:0")?, HashMap::new());
    let mut serve_request = move |mut socket: TcpStream| -> Result<()> {
        let mut reader = BufReader::new(&socket);
        let lines: Vec<_> = (&mut reader).lines().map_while(|line| line.ok().filter(|line| !line.is_empty())).collect();
        let find_header = |prefix| lines.iter().find_map(|line| line.strip_prefix(prefix));
        find_header("authorization: AWS4-HMAC-SHA256 Credential=test-key/").context("the request is not signed")?;
        let mut body = vec![0; find_header("content-length: ").map_or(Ok(0), str::parse)?];
        reader.read_exact(&mut body)?;
        let (status, body) = match lines[0].split(' ').collect::<Vec<_>>()[..] {
            ["PUT", path, _] => (200, (objects.insert(path.to_owned(), body), &[][..]).1),
            [_, path, _] => objects.get(path).map_or((404, &[][..]), |body| (200, body)),
            _ => (400, &[][..]),
        };
        let headers = "connection: close\r\netag: \"1\"\r\nlast-modified: Mon, 01 Jan 2024 00:00:00 GMT";
        write!(socket, "HTTP/1.1 {status} -\r\n{headers}\r\ncontent-length: {}\r\n\r\n", body.len())?;
        Ok(socket.write_all(body)?)
    };
    let address = listener.local_addr()?;
    std::thread::spawn(move || listener.incoming().try_for_each(|socket| serve_request(socket?)));
    Ok(address)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn writes_and_verifies_a_backup_in_an_object_store() -> Result<()> {
    let (fixture, endpoint) = (Fixture::start(3).await?, format!("http://{}", start_object_server()?));
    let build_s3_command = |mut command: std::process::Command| {
        command.env_clear().env("KENVAT_PROFILE", fixture.cluster.admin_profile_path());
        command.envs([("AWS_ENDPOINT", &*endpoint), ("AWS_METADATA_ENDPOINT", &endpoint), ("AWS_ALLOW_HTTP", "true")]);
        command.envs([("AWS_ACCESS_KEY_ID", "test-key"), ("AWS_SECRET_ACCESS_KEY", "test-secret")]);
        command
    };
    let verify =
        |location| build_s3_command(build_command(fixture.cluster.directory(), &format!("backup verify {location}")));
    let summary = build_s3_command(fixture.build_admin_command("backup create s3://bucket/daily/1")).get_json()?;
    assert_eq!(verify("s3://bucket/daily/1/").get_json()?, summary);
    verify("s3://bucket/daily").assert_fails_with("holds no complete backup");
    Ok(())
}
