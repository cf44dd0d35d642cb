//! Feeds every route its largest and worst-shaped legal inputs, and compares the bytes that the gateway allocates with the
//! bytes that the caller sends and the cluster supplies. The cluster runs in this process, on other threads.
//!
//! For the times: `cargo test --release -p kenvat-gateway --lib -- --ignored --nocapture`.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::num::{NonZeroU8, NonZeroUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use http_body_util::BodyExt;
use kenvat_client::objects::{Administration, Home};
use kenvat_client::{Arguments, Client, Operator, Profile, Reference, Token};
use kenvat_protocol::abi::{MAX_MESSAGE_REFERENCES, MAX_PAYLOAD_BYTES};
use kenvat_protocol::cluster::ClusterSettings;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};
use kenvat_protocol::session::ClientHandle;
use kenvat_server::{JoinToken, Node, NodeConfig, create_cluster};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tower_service::Service;

use crate::GatewayState;
use crate::backups::Backups;
use crate::conversion::ConversionQueue;
use crate::requester::Connection;
use crate::routes::{build_router, list_api_routes};

/// What any request may allocate.
const BASE_BYTES: usize = 1 << 20;
/// What it may allocate in all, not at once, for each byte of its body and of the events that it returns.
const INPUT_MULTIPLE: usize = 160;

/// A gateway on the current thread, and its cluster.
pub struct TestGateway {
    runtime: Runtime,
    /// Runs the test's own client, whose allocations must not be counted.
    client_runtime: Runtime,
    router: Router,
    pub nodes: Vec<Node>,
    admin_token: Token,
    token: Token,
    home: Home,
    repeat_count: usize,
    measured_paths: BTreeSet<&'static str>,
    _directory: tempfile::TempDir,
}

struct TestSession {
    path: String,
    secret: String,
}

impl Drop for TestGateway {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.handle().request_shutdown());
        self.nodes.iter().for_each(|node| _ = node.wait_for_exit());
    }
}

impl TestGateway {
    pub fn start(repeat_count: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let addresses = [(); 3].map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let addresses = addresses.map(|listener| listener.local_addr().unwrap().to_string().parse().unwrap());
        let configs = [0, 1, 2].map(|index| NodeConfig {
            data_directory: Some(directory.path().join(index.to_string())),
            seeds: addresses.to_vec(),
            address: addresses.get(index).cloned(),
            machine: Some(index.to_string()),
            workers: Some(NonZeroU8::MIN),
            cores: Some(NonZeroUsize::MIN),
            ..NodeConfig::default()
        });
        let settings = ClusterSettings { initial_node_count: 3, shards_per_worker: 1, restore: None };
        let credentials = create_cluster(&configs[0], settings, 0, directory.path())?;
        let join_token: JoinToken = std::fs::read_to_string(credentials.join_token_file)?.parse()?;
        let profile = Profile::load(&credentials.admin_profile)?;
        let admin_token = profile.token.context("the profile has no token")?;
        let client_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let starts = configs.map(|config| {
            let join_token = join_token.clone();
            std::thread::spawn(move || Node::start(config, &join_token, None))
        });
        let (token, home) = client_runtime.block_on(async {
            let operator =
                Operator { client: Client::connect_lazily(&profile, Default::default())?, token: admin_token };
            let start_time = Instant::now();
            while let Err(error) = operator.send_request(OperatorRequest::Control(ControlRequest::Form)).await {
                ensure!(start_time.elapsed() < Duration::from_secs(120), "the cluster did not form: {error}");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            let administration = Administration(operator.client.open_session(&admin_token).await?.root());
            let token = administration.create_account_with_token("tester").await?.1;
            Ok((token, Home(operator.client.open_session(&token).await?.root())))
        })?;
        let nodes = starts.into_iter().map(|start| start.join().unwrap()).collect::<Result<Vec<_>>>()?;
        let state =
            GatewayState::new(nodes[0].handle().clone(), 64, ConversionQueue::new(1, usize::MAX), Backups::new(None));
        Ok(Self {
            runtime: Builder::new_current_thread().enable_all().build()?,
            client_runtime,
            router: build_router(state),
            nodes,
            admin_token,
            token,
            home,
            repeat_count,
            measured_paths: BTreeSet::new(),
            _directory: directory,
        })
    }

    fn send_request(&mut self, request_line: &str, secret: &str, body: Bytes) -> (u16, Bytes) {
        let (method, path) = request_line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(path).header("authorization", format!("Bearer {secret}"));
        let request = request.extension(Connection::new(Ipv4Addr::LOCALHOST.into())).body(Body::from(body)).unwrap();
        self.runtime.block_on(async {
            let response = self.router.call(request).await.unwrap();
            (response.status().as_u16(), response.into_body().collect().await.unwrap().to_bytes())
        })
    }

    fn fetch_json(&mut self, request_line: &str, secret: &str, body: Value) -> Value {
        let (status, response) = self.send_request(request_line, secret, body.to_string().into());
        assert!(status < 300, "{request_line}: {response:?}");
        serde_json::from_slice(&response).unwrap()
    }

    fn open_session(&mut self) -> TestSession {
        let opened = self.fetch_json("POST /v1/sessions", &self.token.expose_secret(), Value::Null);
        let [id, secret] = ["id", "secret"].map(|name| opened[name].as_str().unwrap().to_owned());
        TestSession { path: format!("/v1/sessions/{id}"), secret }
    }

    /// Returns a session whose first unconfirmed event is a message with `payload`, and which has used sequence 1.
    fn deliver_message(&mut self, name: &str, payload: Vec<u8>, reference_count: usize) -> Result<TestSession> {
        let session = self.open_session();
        let command = json!({ "method": "set_reference", "arguments": [name, { "$own": 1 }] });
        self.fetch_json(&format!("PUT {}/calls/1", session.path), &session.secret, command);
        let arguments =
            Arguments { payload: payload.into(), handles: vec![ClientHandle::Slot(0); reference_count].into() };
        self.client_runtime.block_on(async {
            let object: Reference = self.home.get_reference(name).await?;
            object.call("notify", arguments).await
        })?;
        Ok(session)
    }

    /// Checks the status, and that the request allocates at most what `body` and `event_bytes` pay for.
    fn measure_request(
        &mut self,
        name: &str,
        request_line: &str,
        secret: &str,
        body: String,
        event_bytes: usize,
        expected_status: u16,
    ) {
        let segments = Vec::from_iter(request_line.split([' ', '?']).nth(1).unwrap().split('/'));
        let is_match = |template: &&str| {
            template.split('/').count() == segments.len()
                && template.split('/').zip(&segments).all(|(part, &segment)| part == segment || part.starts_with('{'))
        };
        self.measured_paths.extend(list_api_routes().into_iter().map(|(path, _)| path).filter(is_match));
        let (body, mut min_duration, mut max_allocated_bytes) = (Bytes::from(body), Duration::MAX, 0);
        for _ in 0..if request_line.starts_with("DELETE") { 1 } else { self.repeat_count } {
            let start_time = Instant::now();
            let allocations = allocation_counter::measure(|| {
                let (status, response) = self.send_request(request_line, secret, body.clone());
                assert_eq!(status, expected_status, "{name}: {:?}", response.slice(..response.len().min(400)));
                let max_response_bytes = BASE_BYTES / 4 + 24 * event_bytes;
                assert!(response.len() <= max_response_bytes, "{name}: a response of {} bytes", response.len());
            });
            min_duration = min_duration.min(start_time.elapsed());
            max_allocated_bytes = max_allocated_bytes.max(allocations.bytes_total as usize);
        }
        let (input_bytes, method) = (body.len() + event_bytes, request_line.split(' ').next().unwrap());
        println!(
            "{method:<6} {name:<44} {input_bytes:>9} bytes in {max_allocated_bytes:>11} allocated {min_duration:>9.1?}"
        );
        let limit_bytes = BASE_BYTES + INPUT_MULTIPLE * input_bytes;
        assert!(
            max_allocated_bytes <= limit_bytes,
            "{name} allocated {max_allocated_bytes} bytes, above {limit_bytes}"
        );
    }

    fn measure_commands(&mut self) {
        let repeat_item = |item: &str, count: usize| format!("[{}{item}]", format!("{item},").repeat(count - 1));
        let create_call =
            |item: &str, count| format!(r#"{{"target":99,"method":"m","arguments":{}}}"#, repeat_item(item, count));
        let nest_item = |open: &str, close: &str, depth| format!("{}0{}", open.repeat(depth), close.repeat(depth));
        let long_text = "A".repeat(8 << 20);
        for (name, command, expected_status) in [
            ("integers", create_call("0", 1_000_000), 422),
            ("nested objects", create_call(&nest_item(r#"{"":"#, "}", 98), 900), 422),
            ("nested arrays", create_call(&nest_item("[", "]", 98), 5_000), 422),
            ("nested $map", create_call(&nest_item(r#"{"$map":[[0,"#, "]]}", 40), 1_500), 422),
            ("references", create_call(r#"{"$own":1}"#, 80_000), 422),
            ("escapes", create_call(&format!(r#""{}""#, r"\n".repeat(7 << 20)), 1), 422),
            ("base64", create_call(&format!(r#"{{"$bytes":"{long_text}"}}"#), 1), 422),
            ("dropped slots", format!(r#"{{"drop":{}}}"#, repeat_item(r#"{"$ref":9}"#, 1 << 16)), 204),
            ("long restricted method", format!(r#"{{"attenuate":{{"methods":["{long_text}"]}}}}"#), 413),
            ("long unknown field", format!(r#"{{"{long_text}":0}}"#), 400),
            ("long reserved key", create_call(&format!(r#"{{"${long_text}":0}}"#), 1), 400),
        ] {
            let TestSession { path, secret } = self.open_session();
            self.measure_request(name, &format!("PUT {path}/calls/1"), &secret, command.clone(), 0, expected_status);
            let single_call = command.replacen(r#""target":99,"#, "", 1);
            let status = if single_call.len() > 2 << 20 {
                413
            } else if expected_status == 204 {
                400
            } else {
                422
            };
            self.measure_request(name, "POST /v1/calls", &self.token.expose_secret(), single_call, 0, status);
            let batch = format!(r#"{{"first_sequence":2,"commands":[{command}]}}"#);
            let status = if matches!(expected_status, 204 | 422) { 200 } else { expected_status };
            self.measure_request(name, &format!("POST {path}/calls?wait_ms=0"), &secret, batch, 0, status);
        }
        let TestSession { path, secret } = self.open_session();
        let commands = repeat_item(&create_call(&nest_item(r#"{"":"#, "}", 98), 2), 4096);
        let batch = format!(r#"{{"first_sequence":1,"commands":{commands}}}"#);
        self.measure_request("longest batch", &format!("POST {path}/calls?wait_ms=0"), &secret, batch, 0, 200);
        self.measure_request("most events", &format!("GET {path}/events"), &secret, String::new(), 1024 * 64, 200);
        self.measure_request("oldest reply", &format!("GET {path}/calls/1"), &secret, String::new(), 64, 422);
        self.measure_request("call state", &format!("GET {path}/calls/1/state"), &secret, String::new(), 0, 200);
        for (name, claim, expected_status) in [
            ("claim", r#"{"expected_epoch":0,"oldest_sequence":1}"#.to_owned(), 200),
            ("oversized claim", format!(r#"{{"{long_text}":0}}"#), 413),
        ] {
            self.measure_request(name, &format!("POST {path}/claims"), &secret, claim, 0, expected_status);
        }
        self.measure_request("position", &format!("GET {path}"), &secret, String::new(), 0, 200);
        self.measure_request("close", &format!("DELETE {path}"), &secret, String::new(), 0, 204);
    }

    fn measure_events(&mut self) -> Result<()> {
        let fill_array =
            |item: &[u8]| [&[0x9f], &*item.repeat((MAX_PAYLOAD_BYTES - 512) / item.len()), &[0xff]].concat();
        let nest_item = |prefix: &[u8], item: &[u8]| [&*prefix.repeat(98), item].concat();
        let create_field =
            |index: u32| [0x63, (index >> 12 & 63) as u8, (index >> 6 & 63) as u8, (index & 63) as u8, 0];
        let fields =
            Vec::from_iter((0..200_000_u32).flat_map(|index| {
                create_field(index * 7919 % 200_003).map(|byte| if byte == b'$' { b'~' } else { byte })
            }));
        for (name, payload, reference_count) in [
            ("byte-strings", fill_array(&[0x40]), 0),
            ("byte-strings-in-nested-maps", nest_item(&[0xa1, 0x00], &fill_array(&[0x40])), 0),
            ("byte-strings-in-nested-keys", [nest_item(&[0xa1], &fill_array(&[0x40])), vec![0; 98]].concat(), 0),
            ("byte-strings-in-nested-objects", nest_item(&[0xa1, 0x60], &fill_array(&[0x40])), 0),
            ("nested-maps", fill_array(&nest_item(&[0xa1, 0x40], &[0x40])), 0),
            ("nested-tags", fill_array(&nest_item(&[0xd7], &[0x40])), 0),
            ("floats", fill_array(&[0xf9, 0x80, 0x01]), 0),
            ("escapes", [&[0x7a, 0, 0x0f, 0, 0][..], &vec![1; 0x0f_0000]].concat(), 0),
            ("unsorted-keys", [&[0xbf], &*fields, &[0xff]].concat(), 0),
            ("repeated-keys", [&[0xbf], &*[0x60, 0x40].repeat(500_000), &[0xff]].concat(), 0),
            ("references", fill_array(&[0xd8, 39, 0]), MAX_MESSAGE_REFERENCES),
            ("malformed", fill_array(&[0x40])[..1_000_000].to_vec(), 0),
        ] {
            let event_bytes = payload.len();
            let TestSession { path, secret } = self.deliver_message(name, payload, reference_count)?;
            self.measure_request(name, &format!("GET {path}/events?after=1"), &secret, String::new(), event_bytes, 200);
        }
        Ok(())
    }

    /// These routes read no body, and their responses do not depend on the caller's input.
    fn measure_routes_without_input(&mut self) -> Result<()> {
        let session = self.open_session();
        let command = json!({ "method": "create_ledger", "arguments": [{ "name": "a", "supply": { "units": 1 } }] });
        let ledger = self.fetch_json(&format!("PUT {}/calls/1", session.path), &session.secret, command);
        let ledger = ledger["result"]["root"]["vat"].as_str().context("no vat")?;
        let (token, admin_token) = (self.token.expose_secret(), self.admin_token.expose_secret());
        for (request_line, secret, expected_status) in [
            ("POST /v1/sessions", &token, 201),
            ("GET /v1/cluster", &admin_token, 200),
            (&format!("GET /v1/names?ids={ledger}"), &admin_token, 200),
            ("PUT /v1/nodes/9/cordon", &admin_token, 400),
            ("DELETE /v1/nodes/1/cordon", &token, 401),
            ("PUT /v1/nodes/1/maintenance?duration_s=18446744073709551615", &admin_token, 400),
            ("DELETE /v1/nodes/1/maintenance", &admin_token, 204),
            (&format!("PUT /v1/leader-zones?zones={}", "a,".repeat(20_000)), &admin_token, 400),
            ("GET /v1/audits", &admin_token, 200),
            ("POST /v1/settlements", &admin_token, 200),
            ("GET /v1/usage?by_vat=true", &admin_token, 200),
            ("GET /v1/cluster/events", &admin_token, 200),
            ("GET /v1/offers", &admin_token, 200),
            ("GET /v1/shards/1/offers", &admin_token, 200),
            (&format!("GET /v1/ledgers/{ledger}/purses/0/offers/1"), &admin_token, 404),
            ("DELETE /v1/shards/1/offers/1", &admin_token, 404),
            ("GET /v1/backups/daily", &admin_token, 404),
            ("GET /v1/openapi.json", &token, 200),
            ("GET /metrics", &token, 200),
            ("GET /healthz", &token, 200),
            ("GET /readyz", &token, 200),
        ] {
            self.measure_request(
                request_line.split(' ').nth(1).unwrap(),
                request_line,
                secret,
                String::new(),
                0,
                expected_status,
            );
        }
        let ignored_body = Bytes::from(vec![b' '; 16 << 20]);
        let allocations = allocation_counter::measure(|| _ = self.send_request("GET /healthz", "", ignored_body));
        assert!(allocations.bytes_total < BASE_BYTES as u64, "an ignored body allocated {allocations:?}");
        Ok(())
    }
}

fn measure_routes(repeat_count: usize) -> Result<()> {
    let mut gateway = TestGateway::start(repeat_count)?;
    gateway.measure_commands();
    gateway.measure_events()?;
    gateway.measure_routes_without_input()?;
    assert_eq!(gateway.measured_paths, list_api_routes().into_iter().map(|(path, _)| path).collect());
    Ok(())
}

#[test]
fn every_route_allocates_a_bounded_multiple_of_its_input() -> Result<()> {
    measure_routes(1)
}

#[test]
#[ignore = "a benchmark: prints the best of five times for each input"]
fn measure_every_route() -> Result<()> {
    measure_routes(5)
}
