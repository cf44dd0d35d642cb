//! The `http` section of the configuration, and the pools that it limits.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use serde_json::json;

use super::api::{Api, Caller};
use crate::fixture::{RunCommand, TEST_TIMEOUT};

fn restart_first_node(api: &Api, configuration: &str) -> Result<()> {
    let cluster = &api.fixture.cluster;
    fs::write(cluster.directory().join("node.toml"), configuration)?;
    cluster.kill_node(0)?;
    cluster.restart_node(0)?;
    cluster.wait_until_ready()
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_the_configured_certificate_and_names_a_bad_file() -> Result<()> {
    let api = Api::start().await?;
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let path = api.fixture.cluster.directory().join("public.pem");
    fs::write(&path, (certified.signing_key.serialize_pem() + &certified.cert.pem()).replace('\n', "\r\n"))?;
    restart_first_node(&api, "http.certificate_file = 'public.pem'")?;
    api.build_curl(0, "/healthz").arg("--cacert").arg(&path).assert_prints("alive");
    api.build_curl(0, "/healthz").assert_fails_with("certificate");

    fs::write(&path, certified.cert.pem())?;
    let message = restart_first_node(&api, "http.certificate_file = 'public.pem'").unwrap_err().to_string();
    assert!(message.contains("http.certificate_file"), "{message}");
    Ok(())
}

/// Opens a connection to node 0, and sends `text` on it.
fn send_text(api: &Api, text: &str) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(api.get_tls_url(0).trim_start_matches("https://"))?;
    stream.set_read_timeout(Some(TEST_TIMEOUT))?;
    stream.write_all(text.as_bytes())?;
    Ok(stream)
}

fn format_head(session: &Caller<'_>, request_line: &str, body_bytes: usize) -> String {
    let (method, path) = request_line.split_once(' ').unwrap_or_default();
    let Caller { path_prefix, secret, .. } = session;
    format!(
        "{method} {path_prefix}{path} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {secret}\r\ncontent-length: {body_bytes}\r\n\r\n"
    )
}

fn read_status_line(stream: &mut TcpStream) -> Result<String> {
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line)?;
    Ok(String::from_utf8(status_line.into())?)
}

/// Returns a session of another token of the same account.
async fn open_other_session(api: &Api) -> Result<Caller<'_>> {
    api.open_session_with_token(&api.fixture.home.create_token(&api.fixture.home.0, None).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn full_connection_pool_evicts_only_the_party_that_holds_the_most() -> Result<()> {
    let api = Api::start().await?;
    restart_first_node(&api, "http.max_connections = 16")?;
    let (session, other_session) = (api.open_session()?, open_other_session(&api).await?);
    let mut long_poll = send_text(&api, &format_head(&session, "GET ", 0))?;
    assert_eq!(read_status_line(&mut long_poll)?, "HTTP/1.1 200");
    long_poll.write_all(format_head(&session, "GET /events?wait_ms=60000", 0).as_bytes())?;

    let mut idle_connections = Vec::new();
    for text in ["", "GET /healthz HTTP/1.1\r\n", &format_head(&other_session, "GET ", 0)] {
        for _ in 0..40 {
            let mut stream = send_text(&api, text)?;
            if text.ends_with("\r\n\r\n") {
                read_status_line(&mut stream)?;
            }
            idle_connections.push(stream);
        }
        api.build_curl(0, "/healthz").assert_prints("alive");
    }
    session.call_method(0, 1, &json!(0), "get_account", json!([]))?;
    let mut lines = BufReader::new(long_poll).split(b'}');
    assert!(lines.any(|line| String::from_utf8_lossy(&line.unwrap()).contains(r#"{"events":[{"index":1"#)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_bodies_of_one_token_do_not_block_the_large_body_of_another() -> Result<()> {
    const BODY_BYTES: usize = 16 << 20;
    let api = Api::start().await?;
    let (session, other_session) = (api.open_session()?, open_other_session(&api).await?);
    let head = format_head(&other_session, "PUT /calls/1", BODY_BYTES);
    let unfinished_request = head.clone() + &" ".repeat(BODY_BYTES / 2);
    // An evicted request's connection may close before it has been written.
    let requests = [vec![&head; 64], vec![&unfinished_request; 40]].concat();
    let _connections = Vec::from_iter(requests.into_iter().map(|text| send_text(&api, text)));
    let padded_call = format!(r#"{{"method": "get_account"{}}}"#, " ".repeat(BODY_BYTES / 2));
    session.send_request(0, "PUT /calls/1", padded_call, 200)?;
    let metrics = api.build_curl(0, "/metrics").capture_output(true)?;
    assert!(metrics.contains(r#"pool="bodies"} "#) && !metrics.contains(r#"pool="bodies"} 0"#), "{metrics}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_allows_every_requested_header() -> Result<()> {
    const HEADER_NAMES: &str = "authorization,baggage,content-type,traceparent,tracestate,x-request-id";
    let api = Api::start().await?;
    for path in ["/v1/sessions", "/v1/sessions/1/calls"] {
        let mut command = api.build_curl(0, path);
        command.args(["--include", "--request", "OPTIONS", "--header", "Origin: https://shop.example"]);
        command.args(["--header", "Access-Control-Request-Method: POST"]);
        command.args(["--header", &format!("Access-Control-Request-Headers: {HEADER_NAMES}")]);
        command.assert_prints(&format!("access-control-allow-headers: {HEADER_NAMES}"));
    }
    Ok(())
}
