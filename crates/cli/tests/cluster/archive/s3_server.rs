//! A MinIO server on loopback, with one bucket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::Environment;
use crate::fixture::{ProcessGuard, RunCommand, wait_until};

const ACCESS_KEY: &str = "test-key";
const SECRET_KEY: &str = "test-secret";

pub struct S3Server {
    process: Option<ProcessGuard>,
    binary: PathBuf,
    address: SocketAddr,
    directory: TempDir,
}

impl S3Server {
    /// Returns `None` if `scripts/test` could not install the server, and has said so.
    pub async fn start() -> Result<Option<Self>> {
        if std::env::var_os("KENVAT_SKIP_S3_TESTS").is_some() {
            return Ok(None);
        }
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/install-s3-server");
        let (binary, directory) = (Command::new(script).capture_output(true)?.trim().into(), tempfile::tempdir()?);
        // No other test uses this loopback address, so the port stays free during an outage.
        let address = TcpListener::bind("127.39.0.1:0")?.local_addr()?;
        let mut server = Self { process: None, binary, address, directory };
        server.restart().await?;
        server.build_curl_command("bucket").args(["--request", "PUT"]).capture_output(true)?;
        Ok(Some(server))
    }

    pub async fn restart(&mut self) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command
            .args(["server", "--quiet", "--address", &self.address.to_string()])
            .arg(self.directory.path().join("data"));
        command.env_clear().env("HOME", self.directory.path()).env("GOMAXPROCS", "2");
        command.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
        command.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off"), ("MINIO_CALLHOME_ENABLE", "off")]);
        self.process = Some(ProcessGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?));
        wait_until(async || Ok(self.build_curl_command("").output()?.status.success())).await
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Answers requests in place of the killed server, with each of `errors` in turn, until `is_done`.
    pub async fn answer_with_errors(
        &self,
        errors: &[(&str, &str)],
        mut is_done: impl AsyncFnMut() -> Result<bool>,
    ) -> Result<()> {
        let listener = TcpListener::bind(self.address)?;
        let mut responses = Vec::from_iter(errors.iter().map(|(status, code)| {
            let body = format!("<Error><Code>{code}</Code></Error>");
            format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
        }));
        listener.set_nonblocking(true)?;
        let (stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
        let responder = std::thread::spawn(move || {
            while stop_receiver.recv_timeout(Duration::from_millis(5)).is_err() {
                let Ok((mut socket, _)) = listener.accept() else { continue };
                // It reads the whole request, since closing the socket earlier would reset the connection.
                _ = socket
                    .set_read_timeout(Some(Duration::from_millis(20)))
                    .map(|()| socket.read_to_end(&mut Vec::new()));
                _ = socket.write_all(responses[0].as_bytes());
                responses.rotate_left(1);
            }
        });
        let result = wait_until(async || is_done().await).await;
        stop_sender.send(())?;
        responder.join().ok().context("the responder has panicked").and(result)
    }

    /// `path` may hold a range such as `[1-9]`, which gives a request for each number.
    pub fn build_curl_command(&self, path: &str) -> Command {
        let mut command = Command::new("curl");
        command.args(["--silent", "--show-error", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        command.args([
            "--user",
            &format!("{ACCESS_KEY}:{SECRET_KEY}"),
            "--header",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        ]);
        command.arg(format!("http://{}/{path}", self.address));
        command
    }

    pub fn create_environment(&self) -> Environment {
        let endpoint = format!("http://{}", self.address);
        let variables = [
            ("AWS_ENDPOINT", endpoint.as_str()),
            ("AWS_ENDPOINT_URL_S3", &endpoint),
            ("AWS_METADATA_ENDPOINT", &endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
            ("NO_PROXY", "*"),
        ];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }
}
