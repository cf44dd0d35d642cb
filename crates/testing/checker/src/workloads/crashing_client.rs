//! A client that calls a counter, crashes at a random time, and resumes its session.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kenvat_client::json::encode_json;
use kenvat_client::protocol::session::{Command, ROOT_SLOT};
use kenvat_client::{Arguments, Client, ClientOptions, Profile, Reference, Reply, SavedSession, Session};
use serde_json::json;

use super::Context;
use super::context::retry_request;
use super::counters::{choose_call, read_count};
use crate::history::{Entry, Operation, Response};
use crate::recorder::Recorder;

const PIPELINE_DEPTH: u64 = 3;
const MAX_LIFETIME_MS: u64 = 600;
/// Makes most crashes fall between the submission of a command and the confirmation of its reply.
const REPLY_PROCESSING_DELAY: Duration = Duration::from_millis(20);

pub struct CrashingClient {
    counter: Reference,
    saved_session: SavedSession,
    /// Whether it submits numbered commands instead of ordinary calls.
    is_numbered: bool,
}

/// What an application keeps on its own disk.
#[derive(Clone, Copy, Default)]
struct Progress {
    submitted_sequence: u64,
    answered_sequence: u64,
}

/// One process of the client. It has its own runtime, and dropping that closes its sockets with no further request.
struct Incarnation {
    recorder: Arc<Recorder>,
    profile: Profile,
    saved_session: SavedSession,
    is_numbered: bool,
    progress: Progress,
    /// `None` only collects the outstanding replies.
    lifetime: Option<Duration>,
    unanswered_call_ids: Vec<usize>,
}

impl CrashingClient {
    pub async fn deploy(context: &Context, is_numbered: bool) -> Result<Self> {
        let counter = context.spawn_vat(&context.create_home().await?, kenvat_modules::COUNTER).await?.root;
        let saved_session = context.open_session(&context.export_token(&counter).await?).await?.save();
        Ok(Self { counter, saved_session, is_numbered })
    }

    pub async fn run_until_stopped(&self, context: &Context) -> Result<()> {
        let mut progress = Progress::default();
        loop {
            let is_running = context.wait_for_next_round().await;
            let incarnation = Incarnation {
                recorder: context.recorder.clone(),
                profile: context.profile.clone(),
                saved_session: self.saved_session,
                is_numbered: self.is_numbered,
                progress,
                lifetime: is_running.then(|| Duration::from_millis(rand::random_range(1..MAX_LIFETIME_MS))),
                unanswered_call_ids: Vec::new(),
            };
            progress = tokio::task::spawn_blocking(|| incarnation.run_until_crash()).await??;
            read_count(context, &self.counter).await?;
            if !is_running {
                return Ok(());
            }
        }
    }
}

impl Incarnation {
    fn run_until_crash(mut self) -> Result<Progress> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let lifetime = self.lifetime.unwrap_or(Duration::MAX);
        runtime.block_on(async { tokio::time::timeout(lifetime, self.resume_session()).await.unwrap_or(Ok(())) })?;
        for call_id in self.unanswered_call_ids {
            self.recorder.write_entry(Entry::Response(call_id, Response::Interrupted));
        }
        Ok(self.progress)
    }

    async fn resume_session(&mut self) -> Result<()> {
        let client = Client::connect_lazily(&self.profile, ClientOptions::default())?;
        let session = retry_request(async || client.resume_session(&self.saved_session).await).await?;
        if self.is_numbered {
            return self.submit_numbered_commands(session).await;
        }
        while self.lifetime.is_some() {
            self.send_ordinary_calls(&session).await;
        }
        Ok(())
    }

    async fn send_ordinary_calls(&mut self, session: &Session) {
        // These are the replies to calls of earlier incarnations.
        session.confirm_events(u64::MAX);
        let pending_replies = Vec::from_iter((0..PIPELINE_DEPTH).map(|_| {
            let (operation, method, arguments) = choose_call(&session.root());
            self.unanswered_call_ids.push(self.recorder.write_request(operation, Some(self.saved_session.root_vat)));
            session.root().call_json(method, &arguments)
        }));
        tokio::time::sleep(REPLY_PROCESSING_DELAY).await;
        for pending_reply in pending_replies {
            let result = pending_reply.await;
            self.recorder.write_reply(self.unanswered_call_ids.remove(0), &result);
        }
    }

    async fn submit_numbered_commands(&mut self, session: Session) -> Result<()> {
        let Arguments { payload, handles } = encode_json(&json!([1]))?;
        let command =
            Command::Call { target_slot: ROOT_SLOT, method: "add".to_owned(), payload, handles, is_urgent: false };
        let (counter, progress) = (self.saved_session.root_vat.0, &mut self.progress);
        if progress.answered_sequence > 0 {
            // A repeat of any earlier command must have no effect either.
            session.submit_numbered_command(rand::random_range(1..=progress.answered_sequence), command.clone())?;
        }
        loop {
            let sequences = progress.answered_sequence + 1..=progress.submitted_sequence;
            for sequence in sequences.clone() {
                self.unanswered_call_ids.push(
                    self.recorder
                        .write_request(Operation::NumberedAdd { counter, sequence }, Some(self.saved_session.root_vat)),
                );
                session.submit_numbered_command(sequence, command.clone())?;
            }
            tokio::time::sleep(REPLY_PROCESSING_DELAY).await;
            for sequence in sequences {
                let event = session.wait_for_reply(sequence).await?;
                let event_index = event.index;
                self.recorder
                    .write_reply(self.unanswered_call_ids.remove(0), &Reply::from_event(session.clone(), event));
                progress.answered_sequence = sequence;
                session.confirm_events(event_index);
            }
            if self.lifetime.is_none() {
                return Ok(());
            }
            progress.submitted_sequence += PIPELINE_DEPTH;
        }
    }
}
