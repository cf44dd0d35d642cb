//! Results go to standard output, as text or JSON. Errors and progress go to standard error.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use kenvat_client::interface::Amount;
use serde::Serialize;
use serde_json::{Value, json};

const PROGRESS_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Output {
    is_json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum RecordFormat {
    Csv,
    Jsonl,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    pub fn is_json(self) -> bool {
        self.is_json
    }

    pub fn select_format(self, format: Option<RecordFormat>) -> RecordFormat {
        format.unwrap_or(if self.is_json { RecordFormat::Jsonl } else { RecordFormat::Csv })
    }

    /// Prints `value` on one line with `--json`, and otherwise `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let line = if self.is_json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(io::stdout(), "{}", escape_invisible_characters(line.trim_end()))?)
    }

    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        if self.is_json {
            eprintln!("{}", escape_invisible_characters(&json!({ "error": message }).to_string()));
        } else {
            eprintln!("error: {}", escape_control_characters(message.trim_end()));
        }
    }

    /// Sets the message of `progress`. Without a terminal, a new message is printed as a line of text instead.
    pub fn report_waiting_reason(self, progress: &ProgressBar, reason: String) {
        if progress.is_hidden() && !self.is_json && progress.message() != reason {
            eprintln!("waiting: {}", escape_control_characters(&reason));
        }
        progress.set_message(reason);
    }

    pub fn start_byte_progress(self) -> ByteProgress {
        let template = "[{bar:30}] {bytes} of {total_bytes}, {bytes_per_sec} ({elapsed})";
        let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
        let bar = self.start_progress("", Some(0)).with_style(style);
        ByteProgress { last_line_time: (bar.is_hidden() && !self.is_json).then(Instant::now), bar }
    }

    /// Returns a bar with `step_count` steps, or a spinner without. It is drawn only on a terminal.
    pub fn start_progress(self, message: impl Into<Cow<'static, str>>, step_count: Option<u64>) -> ProgressBar {
        let (progress, template) = match step_count {
            Some(step_count) => (ProgressBar::new(step_count), "{msg} [{bar:30}] {human_pos}/{human_len} ({elapsed})"),
            None => (ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})"),
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
        let progress = progress.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
        progress.enable_steady_tick(PROGRESS_REFRESH_INTERVAL);
        progress
    }
}

/// A bar on a terminal, and otherwise an occasional line of text.
pub struct ByteProgress {
    bar: ProgressBar,
    last_line_time: Option<Instant>,
}

impl ByteProgress {
    pub fn update_bytes(&mut self, copied_bytes: u64, total_bytes: u64) {
        self.bar.set_length(total_bytes);
        self.bar.set_position(copied_bytes);
        if let Some(time) = self.last_line_time.as_mut().filter(|time| time.elapsed() >= PROGRESS_LINE_INTERVAL) {
            *time = Instant::now();
            eprintln!("{} of {}", HumanBytes(copied_bytes), HumanBytes(total_bytes));
        }
    }
}

/// Writes to standard output. A slow consumer stalls neither the connections to the cluster nor Ctrl-C.
pub async fn write_output(bytes: Vec<u8>) -> Result<()> {
    Ok(tokio::task::spawn_blocking(move || io::stdout().write_all(&bytes)).await??)
}

/// A reader such as `head` closes the pipe once it has enough.
pub fn ignore_closed_output<T: Default>(result: Result<T>) -> Result<T> {
    let is_closed =
        |error: &anyhow::Error| error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe);
    result.or_else(|error| if is_closed(&error) { Ok(T::default()) } else { Err(error) })
}

/// Keeps a terminal and a spreadsheet from interpreting a user's `text` in CSV. In many locales, a spreadsheet
/// starts a new cell at each semicolon.
pub fn escape_cell(text: &str) -> String {
    let escape_part = |cell: &str| {
        let content = cell.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
        format!("{}{}", if content.starts_with(['=', '+', '-', '@']) { "'" } else { "" }, escape_line(cell))
    };
    Vec::from_iter(text.split(';').map(escape_part)).join(";")
}

/// Returns a number of units, or a list of item ids.
pub fn format_amount(amount: &Amount) -> String {
    match amount.items() {
        [] => amount.count().to_string(),
        items => format!("{items:?}"),
    }
}

pub fn format_time(time_us: u64) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time_us)).to_string()
}

/// Joins all `ids` with commas, for a list of which no other record remains.
pub fn join_ids(ids: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    Vec::from_iter(ids.into_iter().map(|id| id.to_string())).join(", ")
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Returns a table of the fields `keys` of JSON objects.
pub fn format_records<const N: usize>(keys: [&str; N], records: &[Value]) -> String {
    let header = keys.map(str::to_uppercase);
    let rows = records.iter().map(|record| keys.map(|key| escape_line(&convert_scalar(&record[key]))));
    format_table(header.each_ref().map(String::as_str), rows)
}

/// Returns text without quotes, an integer of any size as digits, null as a dash, and anything else as JSON.
pub fn format_scalar(value: &Value) -> String {
    escape_control_characters(&convert_scalar(value))
}

pub fn convert_scalar(value: &Value) -> String {
    let text = value.as_str().or(value["$int"].as_str()).or(value.as_null().map(|()| "-"));
    text.map_or_else(|| value.to_string(), str::to_owned)
}

/// Keeps text from a contract from controlling the terminal, or from passing for a line of kenvat's own.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' => escaped.push_str("\n  "),
            _ if character.is_control() => escaped.extend(character.escape_default()),
            _ => escaped.push(character),
        }
    }
    escape_invisible_characters(&escaped)
}

/// As [`escape_control_characters`], for text that must stay on one line.
pub fn escape_line(text: &str) -> String {
    escape_control_characters(&text.replace('\n', "\\n"))
}

/// Escapes what JSON leaves unescaped and a terminal obeys: C1 controls, line separators and Unicode's bidirectional
/// controls. A JSON document keeps its value.
pub fn escape_invisible_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match u32::from(character) {
            code @ (0x7f..=0x9f | 0x61c | 0x200e | 0x200f | 0x2028..=0x202e | 0x2066..=0x2069) => {
                escaped.push_str(&format!("\\u{code:04x}"))
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bidirectional_controls_stay_text_and_json_keeps_its_value() {
        let name = json!("gold\\\u{202e}revlis\u{2069}\u{200f}\u{61c} זהב");
        assert_eq!(format_scalar(&name), r"gold\\u202erevlis\u2069\u200f\u061c זהב");
        let document = escape_invisible_characters(&name.to_string());
        assert!(!document.contains('\u{202e}'));
        assert_eq!(serde_json::from_str::<Value>(&document).unwrap(), name);
    }

    #[test]
    fn each_record_is_one_line() {
        assert_eq!(format_records(["name"], &[json!({ "name": "a\nb" })]), "NAME\na\\nb");
    }

    #[test]
    fn contract_text_stays_text() {
        assert_eq!(format_scalar(&json!("a\x1b[2J\r\nerror: é")), "a\\u{1b}[2J\\r\n  error: é");
        assert_eq!(format_scalar(&json!({"$int": "18446744073709551615"})), "18446744073709551615");
    }
}
