//! The `http` section of the configuration.

use std::fs;
use std::net::TcpStream;

use anyhow::Result;

use super::api::Api;
use crate::fixture::RunCommand;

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

#[tokio::test(flavor = "multi_thread")]
async fn connection_beyond_the_limit_waits_for_a_free_one() -> Result<()> {
    let api = Api::start().await?;
    restart_first_node(&api, "http.max_connections = 1")?;
    let _silent_connection = TcpStream::connect(api.get_tls_url(0).trim_start_matches("https://"))?;
    api.build_curl(0, "/healthz").args(["--max-time", "0.5"]).assert_fails_with("(28)");
    // The handshake timeout closes the silent connection.
    api.build_curl(0, "/healthz").assert_prints("alive");
    Ok(())
}
