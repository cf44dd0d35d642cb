//! The set-up on the in-process harness, whose calls block until their replies arrive.

use futures_util::FutureExt;
use kenvat_harness::Harness;
use kenvat_interface::{Audit, AuditReport, Error, Handle, LedgerOptions, NoArguments, Result};

use crate::{Ledger, MarketClient};

pub struct HarnessClient<'a> {
    pub harness: &'a mut Harness,
    pub home: Handle,
}

impl HarnessClient<'_> {
    pub fn open_ledger(mut self, options: &LedgerOptions) -> Result<Ledger<Handle>> {
        Ledger::create(&mut self, options).now_or_never().expect("the harness never yields")
    }

    pub fn fetch_facets(mut self, mint: Handle) -> Result<Ledger<Handle>> {
        Ledger::fetch_facets(&mut self, mint).now_or_never().expect("the harness never yields")
    }
}

impl MarketClient for HarnessClient<'_> {
    type Reference = Handle;
    type Error = Error;

    async fn spawn_vat(&mut self, module: &[u8]) -> Result<Handle> {
        Ok(self.harness.spawn(self.home, module, &NoArguments)?.root)
    }

    async fn create_ledger(&mut self, options: &LedgerOptions) -> Result<Handle> {
        self.harness.create_ledger(self.home, options)
    }

    async fn fetch_reference(&mut self, target: &Handle, method: &'static str) -> Result<Handle> {
        self.harness.call(*target, method, &NoArguments)
    }
}

/// Runs an audit of `ledger` to its end.
pub fn run_audit(harness: &mut Harness, ledger: Ledger<Handle>) -> Result<AuditReport> {
    let mut audit: Audit = harness.call(ledger.public_facet, "audit", &NoArguments)?;
    loop {
        match audit.report {
            Some(report) => return Ok(report),
            None => audit = harness.call(ledger.public_facet, "audit", &(audit.run,))?,
        }
    }
}
