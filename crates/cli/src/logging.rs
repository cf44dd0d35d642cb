//! A node's log. Only one thread writes to standard error, so a collector that stops reading blocks no other.

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{panic, process, thread};

use kenvat_server::LogLevel;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Further lines are dropped and counted.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
/// How long the last lines, and the message of an error or a panic, may delay the exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Standard error, which reports dropped lines when it accepts writes again.
#[derive(Default)]
struct LogWriter {
    dropped_lines: Arc<OnceLock<ErrorCounter>>,
    reported_count: usize,
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write(line)
    }

    /// Is called when the queue is empty.
    fn flush(&mut self) -> io::Result<()> {
        let total_count = self.dropped_lines.get().map_or(0, ErrorCounter::dropped_lines);
        let dropped_line_count = total_count - std::mem::replace(&mut self.reported_count, total_count);
        if dropped_line_count > 0 {
            tracing::error!(dropped_line_count, "standard error was not read in time, so log lines were dropped");
        }
        Ok(())
    }
}

/// Dropping the guard writes the queued lines.
pub fn initialize_logging(level: LogLevel, is_json: bool) -> WorkerGuard {
    let level = match level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
    };
    let writer = LogWriter::default();
    let dropped_lines = writer.dropped_lines.clone();
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT).thread_name("logger");
    let (writer, guard) = builder.lossy(true).finish(writer);
    dropped_lines.get_or_init(|| writer.error_counter());

    let filter = Targets::new().with_target("kenvat", level).with_default(LevelFilter::ERROR);
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_target(false);
    let layer = if is_json {
        layer.json().flatten_event(true).with_span_list(false).boxed()
    } else {
        layer.with_ansi(io::stderr().is_terminal()).boxed()
    };
    tracing_subscriber::registry().with(layer).with(filter).init();

    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        schedule_exit(1);
        print_panic(information);
    }));
    guard
}

/// Ends the process with `status` after [`EXIT_TIMEOUT`], in case its last message blocks on standard error.
pub fn schedule_exit(status: i32) {
    let exit_later = move || {
        thread::sleep(EXIT_TIMEOUT);
        process::exit(status);
    };
    // Without the thread, the process still exits once standard error is read.
    let _ = thread::Builder::new().name("exit-timer".to_owned()).spawn(exit_later);
}
