//! Sends requests with curl, and checks every exchange against the OpenAPI description that the node serves.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, anyhow, ensure};
use kenvat_client::Token;
use kenvat_local_cluster::LocalClusterOptions;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Fixture, RunCommand, TEST_TIMEOUT};

pub struct Api {
    pub fixture: Fixture,
    pub description: Value,
    /// The method and path template of each operation that has succeeded.
    pub used_operations: RefCell<BTreeSet<(String, String)>>,
}

/// Prefixes paths, and authenticates with one secret.
#[derive(Clone)]
pub struct Caller<'a> {
    api: &'a Api,
    pub path_prefix: String,
    pub secret: String,
    pub idempotency_key: Option<String>,
}

impl Api {
    pub async fn start() -> Result<Self> {
        let fixture = Fixture::start_with_options(LocalClusterOptions {
            zone_count: Some(3),
            workers_per_node: Some(1),
            shards_per_worker: Some(2),
            node_configuration: "http.backup_location = 'backups'".to_owned(),
            timeout: TEST_TIMEOUT,
            ..LocalClusterOptions::new(BINARY, 3)
        });
        let mut api = Self { fixture: fixture.await?, description: Value::Null, used_operations: RefCell::default() };
        api.description = serde_json::from_str(&api.build_curl(0, "/v1/openapi.json").capture_output(true)?)?;
        Ok(api)
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.fixture.cluster.admin_profile_path().with_file_name("ca.pem")
    }

    pub fn get_tls_url(&self, node_index: usize) -> String {
        self.fixture.cluster.get_http_url(node_index).replace("http:", "https:")
    }

    pub fn build_curl(&self, node_index: usize, path: &str) -> Command {
        let mut command = Command::new("curl");
        command.args(["--silent", "--show-error", "--noproxy", "*", "--max-time", &TEST_TIMEOUT.as_secs().to_string()]);
        command.arg("--cacert").arg(self.get_ca_path()).arg(self.get_tls_url(node_index) + path);
        command
    }

    pub fn create_caller(&self, secret: String) -> Caller<'_> {
        Caller { api: self, path_prefix: String::new(), secret, idempotency_key: None }
    }

    pub fn open_session(&self) -> Result<Caller<'_>> {
        self.open_session_with_token(&self.fixture.token)
    }

    pub fn open_session_with_token(&self, token: &Token) -> Result<Caller<'_>> {
        let opened = self.create_caller(token.expose_secret()).send_request(0, "POST /v1/sessions", "", 201)?;
        let get_text = |name: &str| opened[name].as_str().map(str::to_owned).context("a field is not text");
        Ok(Caller {
            path_prefix: format!("/v1/sessions/{}", get_text("id")?),
            ..self.create_caller(get_text("secret")?)
        })
    }

    fn check_exchange(&self, method: &str, path: &str, request: &str, status: u16, response: &Value) -> Result<()> {
        let segments: Vec<&str> = path.split('?').next().unwrap_or_default().split('/').collect();
        let is_match = |template: &&String| {
            template.split('/').count() == segments.len()
                && template.split('/').zip(&segments).all(|(part, &segment)| part == segment || part.starts_with('{'))
        };
        let mut templates = self.description["paths"].as_object().context("no paths")?.keys();
        let template = templates.find(is_match).with_context(|| format!("{path} is not described"))?;
        let operation = format!("/paths/{}/{}", template.replace('/', "~1"), method.to_lowercase());
        self.check_content(&format!("{operation}/responses/{status}"), response)?;
        if status < 300 {
            self.used_operations.borrow_mut().insert((method.to_lowercase(), template.clone()));
            if !request.is_empty() {
                self.check_content(&format!("{operation}/requestBody"), &serde_json::from_str(request)?)?;
            }
        }
        Ok(())
    }

    /// `pointer` names a response or a request body in the description.
    fn check_content(&self, pointer: &str, content: &Value) -> Result<()> {
        let definition = self.description.pointer(pointer).with_context(|| format!("{pointer} is not described"))?;
        if let Some(target) = definition["$ref"].as_str() {
            return self.check_content(target.trim_start_matches('#'), content);
        }
        let Some(schema) = definition.pointer("/content/application~1json/schema") else {
            let is_described = if definition["content"].is_null() { content == "" } else { content.is_string() };
            ensure!(is_described, "{pointer} does not describe {content}");
            return Ok(());
        };
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        let document = json!({ "allOf": [schema], "components": self.description["components"] });
        compiler.add_resource("urn:kenvat:schema", document).unwrap();
        let schema_index = compiler.compile("urn:kenvat:schema", &mut schemas).unwrap();
        schemas.validate(content, schema_index).map_err(|error| anyhow!("{pointer}: {error:#}\n{content}"))
    }
}

impl Caller<'_> {
    /// `request_line` is a method and a path. A response that is not JSON is returned as a string.
    pub fn send_request(
        &self,
        node_index: usize,
        request_line: &str,
        body: impl ToString,
        expected_status: u16,
    ) -> Result<Value> {
        let (method, path) = request_line.split_once(' ').unwrap_or((request_line, ""));
        let (path, body, body_file) =
            (self.path_prefix.clone() + path, body.to_string(), tempfile::NamedTempFile::new()?);
        let mut command = self.api.build_curl(node_index, &path);
        command.args(["--request", method, "--write-out", "\n%{http_code}"]);
        command.args(["--header", &format!("Authorization: Bearer {}", self.secret)]);
        if let Some(key) = &self.idempotency_key {
            command.args(["--header", &format!("Idempotency-Key: {key}")]);
        }
        if !body.is_empty() {
            fs::write(&body_file, &body)?;
            command.args(["--data-binary", &format!("@{}", body_file.path().display())]);
        }
        let output = command.capture_output(true)?;
        let (text, status) = output.rsplit_once('\n').context("curl printed no status")?;
        ensure!(status == expected_status.to_string(), "{request_line} gave {status}, not {expected_status}: {text}");
        let response = serde_json::from_str(text).unwrap_or_else(|_| text.into());
        self.api.check_exchange(method, &path, &body, expected_status, &response)?;
        Ok(response)
    }

    /// Returns the result of a call that succeeds.
    pub fn call_method(
        &self,
        node_index: usize,
        sequence: u64,
        target: &Value,
        method: &str,
        arguments: Value,
    ) -> Result<Value> {
        let body = json!({ "target": target, "method": method, "arguments": arguments });
        Ok(self.send_request(node_index, &format!("PUT /calls/{sequence}?wait_ms=60000"), body, 200)?["result"].take())
    }
}
