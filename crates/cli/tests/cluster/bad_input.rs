//! Malformed input and missing credentials get a clear error and harm no node.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::Result;
use kenvat_modules::COUNTER;
use kenvat_protocol::client::{CLIENT_ALPN, ClientHello, ClientResponse, SERVER_NAME};
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::versions::{RELEASE_VERSIONS, VersionRange};
use kenvat_server::{JoinToken, PEER_ALPN};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, TEST_TIMEOUT, build_command, call_method};

pub fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// Sends `request` over TLS with no client certificate, and returns what arrives until the node closes the connection.
pub fn exchange_bytes(fixture: &Fixture, alpn: &[u8], request: &[u8]) -> Result<Vec<u8>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(fixture.cluster.admin_profile().ca_certificate.as_bytes())?)?;
    let builder = ClientConfig::builder_with_provider(kenvat_server::build_tls_provider())
        .with_safe_default_protocol_versions()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols.push(alpn.to_vec());
    let socket = TcpStream::connect(fixture.cluster.addresses()[0])?;
    socket.set_read_timeout(Some(TEST_TIMEOUT))?;
    let mut stream = StreamOwned::new(ClientConnection::new(Arc::new(config), SERVER_NAME.try_into()?)?, socket);
    stream.write_all(request)?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response)?;
    Ok(response)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn malformed_frames_and_modules_harm_no_node() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    TcpStream::connect(fixture.cluster.addresses()[0])?.write_all(b"GET / HTTP/1.1\r\n\r\n")?;
    let response = exchange_bytes(&fixture, CLIENT_ALPN, &encode_frame(&[0xff; 8]))?;
    assert!(String::from_utf8_lossy(&response).contains("malformed record"));

    let encode_hello = |versions| encode_frame(&encode_value(&ClientHello { versions, worker_index: None }));
    let response = exchange_bytes(&fixture, CLIENT_ALPN, &encode_hello(VersionRange { oldest: 99, newest: 99 }))?;
    let expected_text =
        format!("wire version 99 is not supported; this node uses {RELEASE_VERSIONS}; use an earlier client");
    assert!(String::from_utf8_lossy(&response).contains(&expected_text));
    let response = exchange_bytes(&fixture, CLIENT_ALPN, &encode_frame(&[3, 0]))?;
    assert!(response.ends_with(
        format!("version 3 is not supported; this node uses {RELEASE_VERSIONS}; update the client").as_bytes()
    ));
    let response =
        exchange_bytes(&fixture, CLIENT_ALPN, &[encode_hello(RELEASE_VERSIONS), encode_frame(&[0xff; 64])].concat())?;
    let second_frame = &response[4 + usize::from(response[0]) + 4..];
    assert!(matches!(decode_value(second_frame)?, ClientResponse::ProtocolError { .. }));

    let wasi_module = wat::parse_str(r#"(module (import "wasi_snapshot_preview1" "fd_write" (func)))"#)?;
    let future_module =
        wat::parse_str(r#"(module (import "kenvat_v99" "syscall" (func (param i32 i32) (result i64))))"#)?;
    for (module, expected_text) in [
        (&b"not a module"[..], "header of a binary core module"),
        (&COUNTER[..COUNTER.len() / 2], "end"),
        (&wasi_module, "wasi_snapshot_preview1"),
        (&future_module, "kenvat_v99.syscall"),
        (&future_module, "kenvat_v1.syscall"),
    ] {
        let message = fixture.spawn_vat(module, None).await.unwrap_err().to_string();
        assert!(message.starts_with("rejected with no effect") && message.contains(expected_text), "{message}");
    }
    assert_eq!(call_method(&fixture.spawn_vat(COUNTER, None).await?, "add", json!([1])).await?, 1);
    fixture.cluster.check_processes()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn peers_and_operators_without_credentials_get_nothing() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let response = exchange_bytes(&fixture, PEER_ALPN, &encode_frame(&encode_value(&RELEASE_VERSIONS)))?;
    assert!(response.ends_with(b"a peer must present a certificate of this cluster"));
    fixture.build_account_command("status").assert_fails_with("the token does not permit this request");
    fixture.build_account_command("account create other").assert_fails_with("needs the administrator token");

    let (directory, seed) = (fixture.cluster.directory(), fixture.cluster.addresses()[0]);
    let arguments = format!("node --seed {seed} --address 127.0.0.2:{} --data-directory foreign", seed.port());
    build_command(directory, &arguments)
        .env("KENVAT_JOIN_TOKEN", JoinToken::generate().expose_secret())
        .assert_fails_with(&format!("the join token does not belong to the cluster at {seed}"));
    fixture.build_admin_command("status --wait").assert_prints("3 of 3 nodes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_refuses_a_wrong_directory_token_or_configuration() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let directory = fixture.cluster.directory();
    let build_node_command =
        |flags| build_command(directory, &format!("node --join-token-file credentials/join-token {flags}"));
    build_node_command("--data-directory node-1").assert_fails_with("in use by another process");
    fixture.cluster.kill_node(1)?;
    build_node_command("--data-directory node-1 --workers 7")
        .assert_fails_with("workers is 7, but this node joined with 1");
    build_node_command("--data-directory node-1")
        .env("KENVAT_JOIN_TOKEN", JoinToken::generate().expose_secret())
        .assert_fails_with("belongs to another cluster");
    build_node_command("--data-directory empty --address")
        .arg(fixture.cluster.addresses()[1].to_string())
        .assert_fails_with("has no identity; set --seed");
    build_command(directory, "cluster create --nodes 3 --address localhost --data-directory node-1")
        .assert_fails_with("belongs to another cluster");
    fs::write(directory.join("bad.toml"), "workers = 1\n\n[worker.routing]\nmax_direct_workers = -1\n")?;
    build_node_command("--config bad.toml").assert_fails_with("line 4, key worker.routing.max_direct_workers");

    fixture.cluster.restart_node(1)?;
    fixture.wait_until_healthy().map(drop)
}

/// As in `kenvat status 2>&1 | head`.
#[test]
fn commands_fail_without_an_abort_or_leftover_files_when_their_output_is_closed() -> Result<()> {
    let bench =
        "bench messages --local-nodes 3 --vats 4 --rate 10 --duration-s 1 --workers-per-node 1 --shards-per-worker 1";
    for arguments in ["status", bench] {
        let (directory, (_, writer)) = (tempfile::tempdir()?, std::io::pipe()?);
        let mut command = build_command(directory.path(), arguments);
        let status = command.env("TMPDIR", directory.path()).stdout(writer.try_clone()?).stderr(writer).status()?;
        assert_eq!((status.code(), fs::read_dir(directory.path())?.count()), (Some(1), 0), "{arguments}");
    }
    Ok(())
}
