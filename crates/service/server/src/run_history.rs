//! Records how this node's recent processes ended, so that the next one can report a crash loop.
//!
//! The file has one [`Event`] per line. It is only a diagnostic: it is never synced, unreadable lines are skipped,
//! and a failure to write it does not stop the node.

use std::fmt::{self, Display};
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::panic;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kenvat_node::Recurrence;
use kenvat_protocol::NodeId;
use kenvat_protocol::problem::{Alarm, ProblemKind, format_duration};
use tracing::warn;

const FILE_NAME: &str = "runs";
const CRASH_LOOP: Recurrence = Recurrence { event_count: 3, max_interval: Duration::from_secs(600) };
const MAX_KEPT_EVENT_COUNT: usize = 32;
const MAX_ERROR_CHARACTER_COUNT: usize = 1000;

enum Event {
    Started { unix_time_us: u64 },
    Failed { error: String },
    Stopped,
}

impl Event {
    fn parse(line: &str) -> Option<Self> {
        match line.split_once(' ') {
            Some(("started", time)) => Some(Self::Started { unix_time_us: time.parse().ok()? }),
            Some(("failed", error)) => Some(Self::Failed { error: error.to_owned() }),
            _ => (line == "stopped").then_some(Self::Stopped),
        }
    }
}

impl Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Started { unix_time_us } => writeln!(formatter, "started {unix_time_us}"),
            Self::Failed { error } => writeln!(formatter, "failed {}", error.replace('\n', " ")),
            Self::Stopped => writeln!(formatter, "stopped"),
        }
    }
}

#[derive(Clone)]
pub(crate) struct RunHistory {
    path: PathBuf,
}

impl RunHistory {
    /// Records a start in `data_directory`. If that continues a crash loop, it also returns the alarm and its duration.
    pub fn record_start(data_directory: &Path, node: NodeId, unix_time_us: u64) -> (Self, Option<(Alarm, Duration)>) {
        let history = Self { path: data_directory.join(FILE_NAME) };
        let text = fs::read_to_string(&history.path).unwrap_or_default();
        let mut events: Vec<Event> = text.lines().filter_map(Event::parse).collect();
        events.push(Event::Started { unix_time_us });
        let events = &events[events.len().saturating_sub(MAX_KEPT_EVENT_COUNT)..];
        history.write_events(events, OpenOptions::new().write(true).truncate(true));
        (history, find_crash_loop(node, events))
    }

    /// Records a requested shutdown, or the error that ends the process.
    pub fn record_exit(&self, error: Option<&str>) {
        let to_event = |error: &str| Event::Failed { error: error.chars().take(MAX_ERROR_CHARACTER_COUNT).collect() };
        self.write_events(&[error.map_or(Event::Stopped, to_event)], OpenOptions::new().append(true));
    }

    /// A release build aborts on a panic, so no caller sees its message.
    pub fn record_panics(&self) {
        let (history, previous_hook) = (self.clone(), panic::take_hook());
        panic::set_hook(Box::new(move |information| {
            history.record_exit(Some(&information.to_string()));
            previous_hook(information);
        }));
    }

    fn write_events(&self, events: &[Event], options: &mut OpenOptions) {
        let text = String::from_iter(events.iter().map(Event::to_string));
        if let Err(error) = options.create(true).open(&self.path).and_then(|mut file| file.write_all(text.as_bytes())) {
            warn!(path = %self.path.display(), %error, "cannot record this run, so a crash loop may go unreported");
        }
    }
}

fn find_crash_loop(node: NodeId, events: &[Event]) -> Option<(Alarm, Duration)> {
    // The starts that followed a crash, each with that crash's first error, since the last requested shutdown.
    let (mut restarts, mut is_running, mut first_error) = (Vec::new(), false, None);
    for event in events {
        match event {
            Event::Started { unix_time_us } => {
                restarts.extend(is_running.then_some((*unix_time_us, first_error)));
                (is_running, first_error) = (true, None);
            }
            Event::Failed { error } => first_error = first_error.or(Some(error)),
            Event::Stopped => (restarts, is_running) = (Vec::new(), false),
        }
    }
    let (first_us, _) = restarts[restarts.len().checked_sub(CRASH_LOOP.event_count)?];
    let &(last_us, last_error) = restarts.last()?;
    let span = Duration::from_micros(last_us.checked_sub(first_us)?);
    let alarm_duration = CRASH_LOOP.get_alarm_duration(span)?;
    let (reason, remedy) = match last_error {
        Some(error) => (format!("the last process failed with: {error}"), "remove that cause; the node's log has more"),
        None => (
            "the last process left no error, so it was killed, for example for lack of memory, or lost power"
                .to_owned(),
            "look for out-of-memory kills in the machine's kernel log, and read the end of the node's log",
        ),
    };
    let cause =
        format!("it restarted after a crash {} times in {}; {reason}", CRASH_LOOP.event_count, format_duration(span));
    Some((Alarm::new(ProblemKind::CrashLoop, format!("Node {node} is in a crash loop"), cause, remedy), alarm_duration))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn record_start(directory: &TempDir, time_s: u64) -> (RunHistory, Option<(Alarm, Duration)>) {
        RunHistory::record_start(directory.path(), NodeId(2), time_s * 1_000_000)
    }

    #[test]
    fn reports_the_third_crash_with_its_first_error_until_a_requested_shutdown() {
        let directory = TempDir::new().unwrap();
        assert!([0, 5000].into_iter().all(|time_s| record_start(&directory, time_s).1.is_none()));
        let (history, _) = record_start(&directory, 5020);
        history.record_exit(Some("the first\nerror"));
        history.record_exit(Some("a later error"));
        let (alarm, duration) = record_start(&directory, 5040).1.unwrap();
        assert_eq!(
            alarm.cause,
            "it restarted after a crash 3 times in 40s; the last process failed with: the first error"
        );
        assert_eq!(duration, Duration::from_secs(40));

        let (history, crash_loop) = record_start(&directory, 5041);
        assert!(crash_loop.unwrap().0.cause.contains("it was killed"));
        history.record_exit(None);
        assert!([5042, 5043, 5044].into_iter().all(|time_s| record_start(&directory, time_s).1.is_none()));
    }

    #[test]
    fn ignores_infrequent_crashes_and_a_damaged_file() {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join(FILE_NAME), b"\xff{").unwrap();
        assert!((0..100).all(|hour| record_start(&directory, hour * 3600).1.is_none()));
        assert_eq!(fs::read_to_string(directory.path().join(FILE_NAME)).unwrap().lines().count(), MAX_KEPT_EVENT_COUNT);
    }
}
