//! Sends a generator's calls through the HTTP API, as the TypeScript client does: pipelined batches over HTTP/1.1 and TLS.
//!
//! It borrows sessions that the Rust client has set up, and returns them for the final check.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::{Request, StatusCode};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use kenvat_client::json::{decode_json_text, encode_json};
use kenvat_client::{Arguments, Client, ClientError, OverloadCause, Reference, Reply, Session, Status};
use kenvat_protocol::client::HTTP_PORT_OFFSET;
use kenvat_protocol::session::{AdmissionWindow, ClientHandle, ReceivedReference};
use kenvat_protocol::throttle::{ADVICE_LIFETIME, MAX_STALL_TIME};
use kenvat_protocol::{HashMap, VatId};
use kenvat_server::{Address, build_tls_provider};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, sleep_until, timeout};

use crate::generator::{Generator, map_concurrently};
use crate::load::get_unix_time_us;
use crate::progress::print_diagnostic;
use crate::side_client::BackgroundRuntime;

const MAX_BATCH_COMMAND_COUNT: usize = 1024;
/// While the requests younger than [`BATCH_DELAY`] carry this many commands, new ones share the next. A poll counts as one. All three
/// values are those of `clients/typescript/src/pipeline.ts`.
const MAX_RECENT_COMMAND_COUNT: usize = 2;
const BATCH_DELAY: Duration = Duration::from_millis(10);
const MAX_REQUEST_COUNT: usize = 32;
const SUBMIT_WAIT_MS: u64 = 1_000;
const POLL_WAIT_MS: u64 = 10_000;
/// How much later than its `wait_ms` an answer may arrive.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const CONCURRENT_SESSION_COUNT: usize = 256;

type ReplySender = oneshot::Sender<Result<Reply, ClientError>>;

struct QueuedCall {
    /// The command as JSON.
    command: String,
    is_urgent: bool,
    sender: ReplySender,
}

pub struct HttpReply(oneshot::Receiver<Result<Reply, ClientError>>);

impl Future for HttpReply {
    type Output = Result<Reply, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let create_error = |_| Err(ClientError::OutcomeUnknown { reason: "the HTTP session has failed".into() });
        self.0.poll_unpin(context).map(|result| result.unwrap_or_else(create_error))
    }
}

struct Nodes {
    client: HttpClient<HttpsConnector<HttpConnector>, Full<Bytes>>,
    urls: Vec<String>,
}

pub struct HttpTransport {
    sessions: HashMap<VatId, (Session, mpsc::UnboundedSender<QueuedCall>)>,
    client: Client,
    runtime: BackgroundRuntime,
}

impl HttpTransport {
    /// Without `urls` it uses every node, at its default HTTP port.
    pub async fn start(generator: &Generator, urls: &[String], sessions: Vec<Session>) -> Result<Self> {
        let urls = if urls.is_empty() { list_node_urls(generator).await? } else { urls.to_vec() };
        let nodes = Arc::new(Nodes::new(urls, &generator.run.profile.ca_certificate)?);
        let runtime = BackgroundRuntime::start("http-client")?;
        let probe_nodes = nodes.clone();
        runtime.spawn_task(async move { probe_nodes.check_liveness().await }).await?;
        let start_pipeline = async |(index, session): (usize, Session)| {
            session.synchronize().await?;
            let (sender, receiver) = mpsc::unbounded_channel();
            let pipeline = Pipeline::new(session.clone(), nodes.clone(), generator.index + index);
            drop(
                runtime.spawn_task(
                    pipeline
                        .run(receiver)
                        .map(|result| Ok(_ = result.inspect_err(|error| print_diagnostic(format!("{error:#}"))))),
                ),
            );
            Ok((session.id(), (session, sender)))
        };
        let sessions =
            map_concurrently(sessions.into_iter().enumerate(), CONCURRENT_SESSION_COUNT, start_pipeline).await?;
        Ok(Self { sessions: sessions.into_iter().collect(), client: generator.client.clone(), runtime })
    }

    pub fn submit_call(
        &self,
        target: &Reference,
        method: &str,
        arguments: &Arguments,
        is_urgent: bool,
    ) -> Result<HttpReply> {
        let convert_handle = |handle: &ClientHandle| match *handle {
            ClientHandle::Slot(slot) => Ok(ReceivedReference { slot, vat: VatId(0) }),
            _ => bail!("the HTTP transport passes no objects of the client"),
        };
        let references = arguments.handles.iter().map(convert_handle).collect::<Result<Vec<_>>>()?;
        let arguments = decode_json_text(&arguments.payload, &references)?;
        let urgent_field = if is_urgent { r#","urgent":true"# } else { "" };
        let command =
            format!(r#"{{"target":{},"method":{method:?},"arguments":{arguments}{urgent_field}}}"#, target.slot());
        let (sender, receiver) = oneshot::channel();
        _ = self.sessions[&target.session().id()].1.send(QueuedCall { command, is_urgent, sender });
        Ok(HttpReply(receiver))
    }

    /// Stops sending, and lets the Rust client continue the sessions.
    pub async fn stop(self) -> Result<()> {
        let sessions = Vec::from_iter(self.sessions.into_values().map(|(session, _)| session));
        drop(self.runtime);
        let resume = async |session: Session| {
            self.client.resume_session(&session.save()).await?.confirm_events(u64::MAX);
            Ok(())
        };
        map_concurrently(sessions, CONCURRENT_SESSION_COUNT, resume).await.map(drop)
    }
}

async fn list_node_urls(generator: &Generator) -> Result<Vec<String>> {
    if let Ok(cluster) = generator.run.get_local_cluster() {
        return Ok((0..cluster.node_count())
            .map(|index| cluster.get_http_url(index).replace("http:", "https:"))
            .collect());
    }
    let (map, _) = generator.client.get_cluster_map(&generator.run.admin_token).await?;
    let format_url = |address: &str| {
        let port = address.parse::<Address>()?.port().saturating_add(HTTP_PORT_OFFSET);
        Ok(format!("https://{}:{port}", address.rsplit_once(':').map_or(address, |(host, _)| host)))
    };
    map.members().map(|node| format_url(&node.descriptor.address)).collect()
}

impl Nodes {
    fn new(urls: Vec<String>, ca_certificate: &str) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_certificate.as_bytes()) {
            roots.add(certificate?)?;
        }
        let builder =
            rustls::ClientConfig::builder_with_provider(build_tls_provider()).with_safe_default_protocol_versions()?;
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let tls_config = builder.with_root_certificates(roots).with_no_client_auth();
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config)
            .https_only()
            .enable_http1()
            .wrap_connector(connector);
        Ok(Self { client: HttpClient::builder(TokioExecutor::new()).build(connector), urls })
    }

    async fn check_liveness(&self) -> Result<()> {
        for url in &self.urls {
            let send_request = async {
                anyhow::Ok(timeout(10 * RESPONSE_TIMEOUT, self.client.get(format!("{url}/healthz").parse()?)).await??)
            };
            send_request.await.with_context(|| format!("cannot reach the HTTP API at {url}; see --http-url"))?;
        }
        Ok(())
    }

    /// Returns `None` if the request should be repeated.
    async fn send_request(self: Arc<Self>, request: Request<Full<Bytes>>, wait_ms: u64) -> Result<Option<EventPage>> {
        let exchange = async {
            let response = self.client.request(request).await?;
            anyhow::Ok((response.status(), response.into_body().collect().await?.to_bytes()))
        };
        match timeout(Duration::from_millis(wait_ms) + RESPONSE_TIMEOUT, exchange).await {
            Ok(Ok((status, body))) if status != StatusCode::SERVICE_UNAVAILABLE => {
                ensure!(status.is_success(), "a batch got HTTP status {status}: {body:?}");
                Ok(Some(serde_json::from_slice(&body)?))
            }
            _ => Ok(None),
        }
    }
}

#[derive(Deserialize)]
struct EventPage {
    events: Vec<EventBody>,
    admitted_sequence: u64,
    admission_window: Option<AdmissionWindow>,
}

#[derive(Deserialize)]
struct EventBody {
    index: u64,
    sequence: u64,
    #[serde(default)]
    result: Value,
    error: Option<ErrorBody>,
}

#[derive(Deserialize)]
struct ErrorBody {
    code: String,
    message: String,
}

impl EventBody {
    fn into_reply(self, session: &Session) -> Result<Result<Reply, ClientError>> {
        if let Some(ErrorBody { code, message }) = self.error {
            let status = (1..).map_while(Status::from_code).find(|status| format!("{status:?}") == code);
            return Ok(Err(ClientError::from_status(
                status.map_or(u32::MAX, |status| status as u32),
                message.as_bytes(),
            )));
        }
        let Arguments { payload, handles } = encode_json(&self.result)?;
        let convert_handle =
            |(ClientHandle::Slot(slot)
             | ClientHandle::Own(slot)
             | ClientHandle::Age(slot)
             | ClientHandle::Time(slot))| { ReceivedReference { slot, vat: VatId(0) } };
        Ok(Ok(Reply {
            session: session.clone(),
            payload,
            references: handles.into_iter().map(convert_handle).collect(),
        }))
    }
}

/// One session's commands and requests.
struct Pipeline {
    session: Session,
    nodes: Arc<Nodes>,
    /// Selects the node.
    rotation_count: usize,
    authorization: String,
    admitted_sequence: u64,
    /// The JSON of each command after `admitted_sequence`, of which `sent_count` have been sent.
    commands: VecDeque<String>,
    sent_count: usize,
    received_event: u64,
    /// The cluster's advice on load shedding, and when it came.
    advice: Option<(AdmissionWindow, Instant)>,
    reply_senders: HashMap<u64, ReplySender>,
}

impl Pipeline {
    fn new(session: Session, nodes: Arc<Nodes>, rotation_count: usize) -> Self {
        Self {
            authorization: format!("Bearer {}", session.save().expose_secret()),
            admitted_sequence: session.position().admitted_sequence,
            received_event: session.position().last_event,
            commands: VecDeque::new(),
            sent_count: 0,
            advice: None,
            reply_senders: HashMap::default(),
            session,
            nodes,
            rotation_count,
        }
    }

    async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<QueuedCall>) -> Result<()> {
        let (mut requests, mut calls) = (FuturesUnordered::new(), Vec::new());
        // For each request that may be recent, oldest first: its number, its command count, and until when it is.
        let (mut recent_requests, mut request_count) = (VecDeque::<(u64, usize, Instant)>::new(), 0);
        loop {
            let is_delayed = self.sent_count < self.commands.len();
            let delay_end = recent_requests.front().filter(|_| is_delayed).map(|&(.., end)| end);
            tokio::select! {
                () = async { sleep_until(delay_end.expect("the branch is enabled").into()).await }, if delay_end.is_some() => {}
                call_count = receiver.recv_many(&mut calls, MAX_BATCH_COMMAND_COUNT) => if call_count == 0 {
                    return Ok(());
                },
                Some((number, result)) = requests.next() => match result? {
                    Some(page) => {
                        recent_requests.retain(|&(recent_number, ..)| recent_number != number);
                        self.handle_page(page)?;
                    }
                    None => {
                        recent_requests.clear();
                        (requests, self.sent_count) = (FuturesUnordered::new(), 0);
                        self.rotation_count += 1;
                        sleep(RETRY_DELAY).await;
                    }
                },
            }
            let lifetime = ADVICE_LIFETIME + if self.commands.is_empty() { Duration::ZERO } else { MAX_STALL_TIME };
            let has_backlog = self.commands.len() - self.sent_count >= MAX_BATCH_COMMAND_COUNT;
            let is_open = |(window, time): (AdmissionWindow, Instant)| {
                time.elapsed() >= lifetime || (!has_backlog && window.contains(get_unix_time_us()))
            };
            for QueuedCall { command, is_urgent, sender } in calls.drain(..) {
                if !is_urgent && !self.advice.is_none_or(is_open) {
                    let message = OverloadCause::LoadShedding.to_string();
                    _ = sender.send(Err(ClientError::Rejected { status: Status::Overloaded, message }));
                    continue;
                }
                self.commands.push_back(command);
                self.reply_senders.insert(self.admitted_sequence + self.commands.len() as u64, sender);
            }
            let now = Instant::now();
            recent_requests.retain(|&(.., end)| now < end);
            while (self.sent_count < self.commands.len()
                && recent_requests.iter().map(|&(_, count, _)| count.max(1)).sum::<usize>() < MAX_RECENT_COMMAND_COUNT
                && requests.len() < MAX_REQUEST_COUNT)
                || (requests.is_empty() && !self.reply_senders.is_empty())
            {
                let wait_ms = if self.commands.is_empty() { POLL_WAIT_MS } else { SUBMIT_WAIT_MS };
                let previous_count = self.sent_count;
                let (request, number) =
                    (self.nodes.clone().send_request(self.take_batch(wait_ms)?, wait_ms), request_count);
                requests.push(request.map(move |result| (number, result)));
                recent_requests.push_back((number, self.sent_count - previous_count, now + BATCH_DELAY));
                request_count += 1;
            }
        }
    }

    fn take_batch(&mut self, wait_ms: u64) -> Result<Request<Full<Bytes>>> {
        let mut body =
            format!(r#"{{"first_sequence":{},"commands":["#, self.admitted_sequence + self.sent_count as u64 + 1);
        for (index, command) in self.commands.range(self.sent_count..).take(MAX_BATCH_COMMAND_COUNT).enumerate() {
            body.extend([if index == 0 { "" } else { "," }, command]);
            self.sent_count += 1;
        }
        let (url, id) = (&self.nodes.urls[self.rotation_count % self.nodes.urls.len()], self.session.id());
        let url =
            format!("{url}/v1/sessions/{id}/calls?pipelined=true&confirm={}&wait_ms={wait_ms}", self.received_event);
        Ok(Request::post(url).header("authorization", &self.authorization).body(Full::from(body + "]}"))?)
    }

    fn handle_page(&mut self, EventPage { events, admitted_sequence, admission_window }: EventPage) -> Result<()> {
        self.advice = admission_window.map(|window| (window, Instant::now()));
        let admitted_count = admitted_sequence.saturating_sub(self.admitted_sequence) as usize;
        ensure!(admitted_count <= self.commands.len(), "another client uses session {}", self.session.id());
        self.commands.drain(..admitted_count);
        self.admitted_sequence += admitted_count as u64;
        self.sent_count = self.sent_count.saturating_sub(admitted_count);
        for event in events {
            self.received_event = self.received_event.max(event.index);
            if let Some(sender) = self.reply_senders.remove(&event.sequence) {
                _ = sender.send(event.into_reply(&self.session)?);
            }
        }
        Ok(())
    }
}
