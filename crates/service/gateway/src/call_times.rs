//! Dates the calls of a request, so that a ledger can tell whether their idempotency keys may have expired meanwhile.
//!
//! A client that repeats the cluster's time from an answer needs nothing else. For any other, the node adds the waits that it knows of.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::HeaderName;
use axum::http::request::Parts;
use kenvat_protocol::session::{Command, MIN_REPORTED_AGE};
use parking_lot::Mutex;

use crate::SharedState;
use crate::error::{ApiError, ApiResult};

pub const TIME: HeaderName = HeaderName::from_static("kenvat-time-ms");
const AGE: HeaderName = HeaderName::from_static("kenvat-age-ms");
const TICK_INTERVAL: Duration = Duration::from_secs(2);
/// No call is refused for a shorter wait.
const MIN_PAUSE: Duration = Duration::from_secs(5);
/// For this long after a pause, a request may be one that has waited in its socket.
const BACKLOG_DURATION: Duration = Duration::from_secs(3);

/// Notices that the process has not run.
pub struct PauseDetector {
    last_tick: Instant,
    /// The start and the end of the last pause.
    pause: Option<(Instant, Instant)>,
}

impl PauseDetector {
    pub fn new() -> Self {
        Self { last_tick: Instant::now(), pause: None }
    }

    pub async fn run_ticks(detector: Arc<Mutex<Self>>) {
        loop {
            detector.lock().find_arrival_time(Instant::now());
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Returns the earliest time at which a request that is read at `now` may have arrived.
    fn find_arrival_time(&mut self, now: Instant) -> Instant {
        let last_tick = std::mem::replace(&mut self.last_tick, now);
        self.pause.take_if(|&mut (_, end)| last_tick >= end + BACKLOG_DURATION);
        if now >= last_tick + MIN_PAUSE {
            self.pause = Some((self.pause.map_or(last_tick, |(start, _)| start), now));
        }
        self.pause.filter(|&(_, end)| now < end + BACKLOG_DURATION).map_or(now, |(start, _)| start)
    }
}

/// When the first command of a request was made.
#[derive(Clone, Copy)]
pub enum CallTime {
    ClusterTimeMs(u64),
    /// This long before that moment.
    Age(Duration, Instant),
}

impl CallTime {
    pub fn date_command(self, command: &mut Command) {
        match self {
            Self::ClusterTimeMs(time_ms) => command.date_call(time_ms),
            Self::Age(age, arrival_time) => {
                let age = age.saturating_add(arrival_time.elapsed());
                command.add_age(if age < MIN_REPORTED_AGE { Duration::ZERO } else { age })
            }
        }
    }
}

impl FromRequestParts<SharedState> for CallTime {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let parse_header = |name: HeaderName, title: &str| {
            let Some(value) = parts.headers.get(name) else { return Ok(None) };
            let create_error = || ApiError::new_invalid_request(format!("{title} is not a number of milliseconds"));
            value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(create_error).map(Some)
        };
        let age = Duration::from_millis(parse_header(AGE, "Kenvat-Age-Ms")?.unwrap_or(0));
        Ok(match parse_header(TIME, "Kenvat-Time-Ms")? {
            Some(time_ms) => Self::ClusterTimeMs(time_ms),
            None => Self::Age(age, state.pause_detector.lock().find_arrival_time(Instant::now())),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_after_a_pause_are_dated_at_its_start() {
        let mut detector = PauseDetector::new();
        let start = detector.last_tick;
        let arrival_times_s = [2, 4, 84, 86, 170, 172, 173, 175]
            .map(|time_s| (detector.find_arrival_time(start + Duration::from_secs(time_s)) - start).as_secs());
        assert_eq!(arrival_times_s, [2, 4, 4, 4, 4, 4, 173, 175]);
    }
}
