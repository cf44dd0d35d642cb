//! `kenvat cluster events`: prints the log of administrative actions.

use anyhow::Result;
use kenvat_client::events::{Event, EventCursor};

use crate::connection::ConnectionArguments;
use crate::output::{
    Output, RecordFormat, convert_scalar, escape_cell, escape_invisible_characters, format_time, ignore_closed_output,
    write_output,
};
use crate::time_arguments::parse_report_time;

const COLUMNS: [&str; 7] = ["time", "action", "arguments", "token_label", "token_hash", "caller", "account"];

#[derive(clap::Args)]
pub struct Arguments {
    /// Omit the events before this time, such as 2027-01-31, 2027-01-31T08:00:00Z, or 2h for that long ago
    #[arg(long, value_name = "TIME", value_parser = parse_report_time)]
    since: Option<u64>,
    /// [default: csv, or jsonl with --json]
    #[arg(long)]
    format: Option<RecordFormat>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { since, format, connection }: &Arguments, output: Output) -> Result<()> {
    let (operator, format) = (connection.connect_operator()?, output.select_format(*format));
    let print_pages = async {
        let (mut next, mut header) = (Some(EventCursor::from_time(since.unwrap_or(0))), Some(COLUMNS));
        while let Some(cursor) = next {
            let events;
            (events, next) = operator.read_events(cursor).await?;
            write_output(match format {
                RecordFormat::Csv => format_csv(&events, header.take())?,
                RecordFormat::Jsonl => {
                    let lines = events.iter().map(|event| Ok(serde_json::to_string(event)? + "\n"));
                    escape_invisible_characters(&lines.collect::<Result<String>>()?).into_bytes()
                }
            })
            .await?;
        }
        Ok(())
    };
    ignore_closed_output(connection.limit_duration(print_pages, "later events were not printed").await)
}

fn format_csv(events: &[Event], header: Option<[&str; 7]>) -> Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    header.map(|header| writer.write_record(header)).transpose()?;
    for Event { time_us, action, arguments, token_label, token_hash, caller, account } in events {
        let arguments =
            Vec::from_iter(arguments.iter().map(|(name, value)| format!("{name}={}", convert_scalar(value))));
        let texts = [action, &arguments.join(" "), token_label.as_deref().unwrap_or_default()].map(escape_cell);
        writer.serialize((format_time(time_us.0), texts, token_hash, [caller, account].map(|id| id.map(|id| id.0))))?;
    }
    Ok(writer.into_inner()?)
}
