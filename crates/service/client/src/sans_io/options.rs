//! The timers and limits of a client's sessions.

use std::time::Duration;

use kenvat_protocol::session::SESSION_IDLE_TIMEOUT;

#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// How long a shard with waiting sessions may be silent before one of them probes it.
    pub probe_delay: Duration,
    /// The interval between unanswered probes of a shard, and the first between resends of the same commands.
    pub retry_interval: Duration,
    /// How long a waiting session may make no progress before it resumes. It doubles while the session waits.
    pub resume_delay: Duration,
    /// The longest time between the requests of a waiting session. A shard reports a session as idle from 30 s on.
    pub max_resume_delay: Duration,
    /// How long a missing event may still arrive by itself.
    pub reorder_delay: Duration,
    /// How long a confirmation waits for a command to carry it.
    pub confirmation_delay: Duration,
    /// How often an idle session resumes so that it does not expire.
    pub keepalive_interval: Duration,
    /// While the inbox takes this much memory, later events stay at the shard until some are confirmed. It is unlimited by
    /// default, because an awaited reply may be behind unread events. A cache of many sessions sets it. See `journal/audit-of-tests-and-switches.md`.
    pub max_inbox_bytes: usize,
    /// Whether a session that is no longer used still delivers its confirmations and its numbered commands. A cache turns it off to free the inbox at once.
    pub confirms_after_release: bool,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            probe_delay: Duration::from_millis(300),
            retry_interval: Duration::from_millis(100),
            resume_delay: Duration::from_millis(600),
            max_resume_delay: Duration::from_secs(20),
            reorder_delay: Duration::from_millis(20),
            confirmation_delay: Duration::from_secs(3),
            keepalive_interval: SESSION_IDLE_TIMEOUT / 100,
            max_inbox_bytes: usize::MAX,
            confirms_after_release: true,
        }
    }
}
