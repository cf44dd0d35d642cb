//! The history file: every result that clients received, then every purse as read from the cluster.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;

use super::JsonAmount;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum HistoryLine<'a> {
    Result {
        line: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        side: Option<&'static str>,
        outcome: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        amount: Option<JsonAmount>,
        sent_us: u64,
        completed_us: u64,
    },
    Purse {
        trader: u32,
        issuer: u32,
        /// Present where a trader has several purses of one issuer.
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<u32>,
        amount: JsonAmount,
    },
}

pub struct History(Mutex<BufWriter<File>>);

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create history file {}", path.display()))?;
        Ok(Self(Mutex::new(BufWriter::with_capacity(1 << 18, file))))
    }

    pub(super) fn write_line(&self, line: &HistoryLine<'_>) -> Result<()> {
        let mut text = serde_json::to_vec(line)?;
        text.push(b'\n');
        self.0.lock().write_all(&text).context("cannot write the history file")
    }

    pub fn flush(&self) -> Result<()> {
        self.0.lock().flush().context("cannot write the history file")
    }
}
