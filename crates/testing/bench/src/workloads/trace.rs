//! Reads and validates a trace one line at a time.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytes;
use kenvat_interface::Amount;
use kenvat_interface::limits::MAX_PARTITION_COUNT;
use kenvat_protocol::HashSet;
use serde::Deserialize;

use crate::market::{InitialPurse, IssuerKind, IssuerPlan, JsonAmount, Operation, Population, PurseName, Side, Swap};

const VERSION: u64 = 1;
const MAX_LINE_BYTES: u64 = 64 << 20;
const MAX_EXCERPT_BYTES: usize = 120;
const MAX_VAT_COUNT: u32 = 10_000_000;
/// About 31 years, so that sums of times cannot overflow.
const MAX_TIME_US: u64 = 1_000_000_000_000_000;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields, expecting = "an object with a \"type\"")]
enum TraceLine {
    Header {
        version: u64,
        issuer_count: u32,
        trader_count: u32,
        agent_count: u32,
    },
    Issuer {
        issuer: u32,
        kind: IssuerKind,
        #[serde(default)]
        policy: bool,
        partition_count: Option<u32>,
    },
    Purse {
        trader: u32,
        issuer: u32,
        amount: JsonAmount,
    },
    Swap {
        at_us: u64,
        agent: u32,
        left: Side,
        right: Side,
        right_delay_us: Option<u64>,
        cancel_after_us: Option<u64>,
        timeout_us: u64,
    },
    Transfer {
        at_us: u64,
        issuer: u32,
        from: u32,
        to: u32,
        amount: JsonAmount,
    },
    Balance {
        at_us: u64,
        trader: u32,
        issuer: u32,
    },
}

/// The header and the set-up lines.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct TraceSetup {
    issuer_count: u32,
    trader_count: u32,
    agent_count: u32,
    issuers: BTreeMap<u32, IssuerPlan>,
    purses: BTreeMap<PurseName, Amount>,
}

/// What the purse lines have handed out so far.
#[derive(Default)]
struct IssuedRights {
    unit_totals: BTreeMap<u32, u64>,
    items: HashSet<(u32, u64)>,
}

fn check_index(name: &str, index: u32, count: u32) -> Result<()> {
    ensure!(index < count, "{name} {index} is not below the header's {name}_count {count}");
    Ok(())
}

impl TraceSetup {
    pub fn has_purse(&self, purse: PurseName) -> bool {
        self.purses.contains_key(&purse)
    }

    /// Returns a hash of the set-up that does not depend on the order or the spelling of its lines.
    pub fn compute_hash(&self) -> u64 {
        let counts = [self.issuer_count, self.trader_count, self.agent_count].map(u64::from);
        let describe_issuer = |(&issuer, plan): (&u32, &IssuerPlan)| {
            [issuer, plan.kind as u32, plan.has_policy.into(), plan.partition_count].map(u64::from)
        };
        let purse_words = self.purses.iter().flat_map(|(purse, amount)| {
            [purse.trader.into(), purse.key.into(), amount.count()].into_iter().chain(amount.items().iter().copied())
        });
        let words = counts.into_iter().chain(self.issuers.iter().flat_map(describe_issuer)).chain(purse_words);
        // Processes of different builds must agree, which the standard hashers do not promise.
        words.fold(0, |hash: u64, word| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn from_header(line: Option<TraceLine>) -> Result<Self> {
        let Some(TraceLine::Header { version, issuer_count, trader_count, agent_count }) = line else {
            bail!("a trace must start with a header line");
        };
        ensure!(version == VERSION, "version {version} is not supported; expected {VERSION}");
        for (name, count) in
            [("issuer_count", issuer_count), ("trader_count", trader_count), ("agent_count", agent_count)]
        {
            ensure!(count <= MAX_VAT_COUNT, "{name} {count} exceeds {MAX_VAT_COUNT}");
        }
        Ok(Self { issuer_count, trader_count, agent_count, ..Self::default() })
    }

    fn add_issuer(&mut self, issuer: u32, plan: IssuerPlan) -> Result<()> {
        check_index("issuer", issuer, self.issuer_count)?;
        let count = plan.partition_count;
        ensure!(
            (1..=MAX_PARTITION_COUNT).contains(&count),
            "partition_count {count} is not from 1 to {MAX_PARTITION_COUNT}"
        );
        ensure!(count == 1 || plan.kind == IssuerKind::Fungible, "partition_count {count} needs a fungible issuer");
        ensure!(self.issuers.insert(issuer, plan).is_none(), "issuer {issuer} is declared twice");
        Ok(())
    }

    fn add_purse(&mut self, trader: u32, issuer: u32, amount: Amount, issued: &mut IssuedRights) -> Result<()> {
        self.check_party(trader, issuer, Some(&amount))?;
        let total = issued.unit_totals.entry(issuer).or_default();
        *total = total
            .checked_add(amount.count())
            .with_context(|| format!("the total of issuer {issuer} exceeds {}", u64::MAX))?;
        if let Some(item) = amount.items().iter().find(|&&item| !issued.items.insert((issuer, item))) {
            bail!("item {item} of issuer {issuer} is already in another purse");
        }
        let is_new = self.purses.insert(PurseName { trader, key: issuer }, amount).is_none();
        ensure!(is_new, "trader {trader} already has a purse of issuer {issuer}");
        Ok(())
    }

    fn check_party(&self, trader: u32, issuer: u32, amount: Option<&Amount>) -> Result<()> {
        check_index("trader", trader, self.trader_count)?;
        check_index("issuer", issuer, self.issuer_count)?;
        match (self.issuers.get(&issuer).map(|plan| plan.kind), amount) {
            (None, _) => bail!("no earlier line declares issuer {issuer}"),
            (Some(IssuerKind::Fungible), Some(Amount::Items(_))) => {
                bail!("issuer {issuer} is fungible, so the amount must be an integer")
            }
            (Some(IssuerKind::NonFungible), Some(Amount::Units(_))) => {
                bail!("issuer {issuer} is non-fungible, so the amount must be a list of item ids")
            }
            _ => Ok(()),
        }
    }

    /// Returns a timed line's time and operation. A missing purse or a lack of funds is for the cluster to reject.
    fn convert_line(&self, line: TraceLine) -> Result<(u64, Operation)> {
        match line {
            TraceLine::Swap { at_us, agent, left, right, right_delay_us, cancel_after_us, timeout_us } => {
                check_index("agent", agent, self.agent_count)?;
                let sides = [left, right];
                sides.iter().try_for_each(|side| self.check_party(side.trader, side.issuer, Some(&side.amount.0)))?;
                let times = [
                    ("right_delay_us", right_delay_us),
                    ("cancel_after_us", cancel_after_us),
                    ("timeout_us", Some(timeout_us)),
                ];
                times.into_iter().try_for_each(|(name, time_us)| check_time(name, time_us.unwrap_or_default()))?;
                Ok((at_us, Operation::Swap(Swap { agent, sides, right_delay_us, cancel_after_us, timeout_us })))
            }
            TraceLine::Transfer { at_us, issuer, from, to, amount: JsonAmount(amount) } => {
                [from, to].into_iter().try_for_each(|trader| self.check_party(trader, issuer, Some(&amount)))?;
                let [source, destination] = [from, to].map(|trader| PurseName { trader, key: issuer });
                Ok((at_us, Operation::Transfer { issuer, source, destination, amount }))
            }
            TraceLine::Balance { at_us, trader, issuer } => {
                self.check_party(trader, issuer, None)?;
                Ok((at_us, Operation::Balance { trader, issuer }))
            }
            TraceLine::Header { .. } => bail!("a trace has only one header"),
            TraceLine::Issuer { .. } | TraceLine::Purse { .. } => bail!("set-up lines must precede the timed lines"),
        }
    }
}

fn describe_parse_error(error: &serde_json::Error, line: &[u8]) -> anyhow::Error {
    let cause = error.to_string().replace(" at line 1 column", " at column");
    let hint = if error.is_data() { "" } else { "; each line must be one JSON object and end with LF or CRLF" };
    let excerpt = String::from_utf8_lossy(&line[..line.len().min(MAX_EXCERPT_BYTES)]);
    anyhow!("{cause}{hint}; the line starts with: {}", excerpt.replace(char::is_control, " "))
}

fn check_time(name: &str, time_us: u64) -> Result<()> {
    ensure!(time_us <= MAX_TIME_US, "{name} {time_us} exceeds {MAX_TIME_US}");
    Ok(())
}

impl Population for TraceSetup {
    fn issuer_count(&self) -> u32 {
        self.issuer_count
    }

    fn agent_count(&self) -> u32 {
        self.agent_count
    }

    fn trader_count(&self) -> u32 {
        self.trader_count
    }

    /// No line can use an undeclared issuer, so its kind does not matter.
    fn get_issuer(&self, issuer: u32) -> IssuerPlan {
        self.issuers.get(&issuer).copied().unwrap_or(IssuerPlan {
            kind: IssuerKind::Fungible,
            has_policy: false,
            partition_count: 1,
        })
    }

    fn list_purses(&self, trader: u32) -> Vec<InitialPurse> {
        let purses = self.purses.range(PurseName { trader, key: 0 }..=PurseName { trader, key: u32::MAX });
        purses.map(|(purse, amount)| InitialPurse { key: purse.key, amount: amount.clone() }).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimedOperation {
    pub line: u64,
    pub at_us: u64,
    pub operation: Operation,
}

pub struct TraceReader<R> {
    input: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    buffer: Vec<u8>,
    line_number: u64,
    /// The timed line that ended the set-up.
    unread_line: Option<TraceLine>,
    previous_time_us: u64,
}

impl<R: Read> TraceReader<R> {
    pub fn new(input: R) -> Self {
        let input = BufReader::with_capacity(1 << 18, DecodeReaderBytes::new(input));
        Self { input, buffer: Vec::new(), line_number: 0, unread_line: None, previous_time_us: 0 }
    }

    /// Reads the lines before the first timed one.
    pub fn read_setup(&mut self) -> Result<TraceSetup> {
        self.locate_error(|reader| {
            let (mut setup, mut issued) = (TraceSetup::from_header(reader.parse_line()?)?, IssuedRights::default());
            loop {
                match reader.parse_line()? {
                    Some(TraceLine::Issuer { issuer, kind, policy, partition_count }) => setup.add_issuer(
                        issuer,
                        IssuerPlan { kind, has_policy: policy, partition_count: partition_count.unwrap_or(1) },
                    )?,
                    Some(TraceLine::Purse { trader, issuer, amount }) => {
                        setup.add_purse(trader, issuer, amount.0, &mut issued)?
                    }
                    line => {
                        reader.unread_line = line;
                        return Ok(setup);
                    }
                }
            }
        })
    }

    /// Skips the lines before `line_number`, instead of [`Self::read_setup`].
    pub fn skip_to_line(&mut self, line_number: u64) -> Result<()> {
        while self.line_number + 1 < line_number && self.read_line()? {}
        Ok(())
    }

    pub fn read_operation(&mut self, setup: &TraceSetup) -> Result<Option<TimedOperation>> {
        self.locate_error(|reader| {
            let Some(line) = reader.parse_line()? else { return Ok(None) };
            let (at_us, operation) = setup.convert_line(line)?;
            check_time("at_us", at_us)?;
            let previous_time_us = std::mem::replace(&mut reader.previous_time_us, at_us);
            ensure!(
                at_us >= previous_time_us,
                "at_us {at_us} is out of order: the previous line has {previous_time_us}"
            );
            Ok(Some(TimedOperation { line: reader.line_number, at_us, operation }))
        })
    }

    fn locate_error<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        read(self).with_context(|| format!("line {}", self.line_number))
    }

    fn read_line(&mut self) -> Result<bool> {
        self.buffer.clear();
        self.line_number += 1;
        let length = self.input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut self.buffer)?;
        ensure!(length as u64 <= MAX_LINE_BYTES, "the line exceeds {MAX_LINE_BYTES} bytes");
        Ok(length > 0)
    }

    /// Returns the next line that is not blank.
    fn parse_line(&mut self) -> Result<Option<TraceLine>> {
        while self.unread_line.is_none() && self.read_line()? {
            // Every name in the format is lower-case, and it has no free text.
            self.buffer.make_ascii_lowercase();
            let text = self.buffer.trim_ascii_end();
            if !text.is_empty() {
                return serde_json::from_slice(text).map(Some).map_err(|error| describe_parse_error(&error, text));
            }
        }
        Ok(self.unread_line.take())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = include_str!("../../samples/trace.jsonl");

    fn read_trace(bytes: &[u8]) -> Result<(TraceSetup, Vec<TimedOperation>)> {
        let mut reader = TraceReader::new(bytes);
        let setup = reader.read_setup()?;
        let operations = std::iter::from_fn(|| reader.read_operation(&setup).transpose()).collect::<Result<_>>()?;
        Ok((setup, operations))
    }

    #[test]
    fn reads_the_sample() {
        let (setup, operations) = read_trace(SAMPLE.as_bytes()).unwrap();
        let expected_purses =
            [(0, Amount::Units(0)), (1, Amount::from([7, 8]))].map(|(key, amount)| InitialPurse { key, amount });
        assert_eq!(setup.list_purses(1), expected_purses);
        assert_eq!(
            Vec::from_iter(operations.iter().map(|timed| (timed.line, timed.at_us))),
            [(8, 0), (9, 900_000), (10, 990_000)]
        );
    }

    #[test]
    fn reads_files_as_editors_save_them() {
        let expected_trace = read_trace(SAMPLE.as_bytes()).unwrap();
        let text = format!("\u{feff}{}\r\n  \r\n", SAMPLE.to_uppercase().replace('\n', " \r\n"));
        assert_eq!(read_trace(text.as_bytes()).unwrap(), expected_trace);
        assert_eq!(
            read_trace(&Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap(),
            expected_trace
        );
        assert_eq!(read_trace(format!("\n{SAMPLE}").as_bytes()).unwrap().1[0].line, 9, "blank lines are counted");
    }

    #[test]
    fn names_the_line_and_the_cause_of_each_error() {
        for (original, replacement, expected_message) in [
            (r#""version":1"#, r#""version":2"#, "line 1: version 2 is not supported"),
            (r#""issuer":1,"kind""#, r#""issuer":0,"kind""#, "line 3: issuer 0 is declared twice"),
            (r#""amount":500"#, r#""amount":-5"#, "line 4: invalid type: integer `-5`, expected an amount"),
            (r#""amount":[]"#, r#""amount":3"#, "line 5: issuer 1 is non-fungible"),
            (r#""amount":0"#, r#""amount":18446744073709551615"#, "line 6: the total of issuer 0 exceeds"),
            (r#""amount":[]"#, r#""amount":[8]"#, "line 7: item 8 of issuer 1 is already in another purse"),
            (r#""amount":[7]"#, r#""amount":[7,7]"#, "line 8: item 7 is listed twice"),
            (r#""agent":0"#, r#""agent":1"#, "line 8: agent 1 is not below the header's agent_count 1"),
            ("cancel_after_us", "cancel_after", "line 8: unknown field `cancel_after`"),
            (r#""amount":5}"#, r#""amount":5"#, "line 9: EOF while parsing an object at column"),
            ("990000", "5", "line 10: at_us 5 is out of order"),
            (SAMPLE, "", "line 1: a trace must start with a header"),
        ] {
            let error = read_trace(SAMPLE.replace(original, replacement).as_bytes()).unwrap_err();
            assert!(format!("{error:#}").starts_with(expected_message), "{error:#}");
        }
    }
}
