//! `kenvat account usage` with a period: what accounts and their contracts have used, for billing.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use kenvat_client::Reference;
use kenvat_client::json::parse_integer;
use kenvat_client::names::find_account;
use kenvat_client::objects::Administration;
use kenvat_client::usage::{UsageOptions, UsagePeriod, UsageRow};
use kenvat_protocol::{Role, VatId};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::objects::list_items;
use crate::output::{Output, RecordFormat, escape_cell, format_time, ignore_closed_output, write_output};
use crate::time_arguments::parse_report_time;

const COLUMNS: [&str; 9] =
    ["account", "name", "vat", "start", "turn_count", "fuel_used", "written_bytes", "cost_ns", "stored_byte_hours"];

#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Report of a period, for administrators")]
pub struct ReportArguments {
    /// Report every account
    #[arg(long, conflicts_with = "name")]
    all: bool,
    /// Print a row for each contract, and one with vat 0 for the account's other work
    #[arg(long)]
    by_vat: bool,
    /// The start, which is rounded down to the hour: 2027-01-01, 2027-01-01T08:00:00Z, or 30d for that long ago
    #[arg(long, value_name = "TIME", value_parser = parse_report_time)]
    since: Option<u64>,
    /// The end, which is also rounded down and is excluded
    #[arg(long, value_name = "TIME", value_parser = parse_report_time)]
    until: Option<u64>,
    /// Print a row for each hour, or for each day in UTC
    #[arg(long)]
    period: Option<Period>,
    /// [default: csv, or jsonl with --json]
    #[arg(long)]
    format: Option<RecordFormat>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Period {
    Hour,
    Day,
}

#[derive(Serialize)]
struct NamedRow<'a> {
    #[serde(flatten)]
    row: &'a UsageRow,
    /// A deleted account has none.
    name: Option<&'a str>,
}

impl ReportArguments {
    pub fn is_requested(&self) -> bool {
        *self != Self::default()
    }

    pub async fn print_report(
        self,
        root: &Reference,
        name: Option<String>,
        connection: &ConnectionArguments,
        output: Output,
    ) -> Result<()> {
        let Self { all, by_vat, since, until, period, format } = self;
        ensure!(all || name.is_some(), "name the account to report, or pass --all");
        ensure!(until.is_none() || since < until, "--until must be after --since");
        let (account, names): (_, HashMap<u64, String>) = match name {
            Some(name) => match find_account(&Administration(root.clone()), &name).await? {
                Some(info) => (Some(info.account), [(info.account, info.name)].into()),
                // The rows of a deleted account stay.
                None => {
                    let id = name.parse().ok().filter(|&id| VatId(id).role() == Some(Role::Account));
                    (Some(id.with_context(|| format!("no account has the name or id {name:?}"))?), HashMap::new())
                }
            },
            None => {
                let accounts = list_items(root, "list_accounts", None).await?.into_iter();
                (
                    None,
                    accounts
                        .filter_map(|entry| Some((parse_integer(&entry["account"])?, entry["name"].as_str()?.into())))
                        .collect(),
                )
            }
        };
        let period = match period {
            Some(Period::Hour) => UsagePeriod::Hour,
            Some(Period::Day) => UsagePeriod::Day,
            None => UsagePeriod::Total,
        };
        let options = UsageOptions { account, by_vat, since_us: since.unwrap_or(0), until_us: until, period };
        let (operator, format, mut cursor) = (connection.connect_operator()?, output.select_format(format), None);
        loop {
            let (rows, next) = operator.read_usage(&options, cursor).await?;
            let rows = rows.iter().map(|row| NamedRow { row, name: names.get(&row.account.0).map(String::as_str) });
            let result = write_output(format_rows(rows, format, cursor.is_none())?).await;
            if result.is_err() || next.is_none() {
                return ignore_closed_output(result);
            }
            cursor = next;
        }
    }
}

fn format_rows<'a>(
    rows: impl Iterator<Item = NamedRow<'a>>,
    format: RecordFormat,
    has_header: bool,
) -> Result<Vec<u8>> {
    if format == RecordFormat::Jsonl {
        return Ok(rows.map(|row| Ok(serde_json::to_string(&row)? + "\n")).collect::<Result<String>>()?.into_bytes());
    }
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    if has_header {
        writer.write_record(COLUMNS)?;
    }
    for NamedRow { row, name } in rows {
        let UsageRow { account, vat, start_us, turn_count, fuel_used, written_bytes, cost_ns, stored_byte_hours } = row;
        let counters = [turn_count, fuel_used, written_bytes, cost_ns, stored_byte_hours].map(|counter| counter.0);
        writer.serialize((
            account.0,
            name.map(escape_cell),
            vat.map(|vat| vat.0),
            format_time(start_us.0),
            counters,
        ))?;
    }
    Ok(writer.into_inner()?)
}
