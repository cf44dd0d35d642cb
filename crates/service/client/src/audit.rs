//! Audits of many ledgers, as the command line and the web console report them.
//!
//! A ledger that cannot be checked gets a report that says why, so one unavailable shard hides no other result.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared, join_all};
use futures_util::{FutureExt, Stream, StreamExt, stream};
use kenvat_interface::{AuditReport, Decode};
use kenvat_protocol::{Role, ShardId, Status, VatId};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::json::convert_integer;
use crate::objects::{Administration, Auditor, LedgerEntry};
use crate::{ClientError, Reference};

/// One round scans all shards, and serves every audit that waits. Each audit has two calls, of which an account may have 4,096.
const CONCURRENT_AUDIT_COUNT: usize = 1024;
/// How long a shard or a ledger may leave one call unanswered. A failover takes about a second.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
const STALLED_AUDIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A [`kenvat_interface::Audit`], with the fields that say what it waits for.
#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct AuditAnswer {
    run: u64,
    report: Option<AuditReport>,
    /// It changes while the audit advances.
    step_count: Option<u64>,
    missing_shards: Option<Vec<u32>>,
    partial_report: Option<PartialReport>,
}

/// The sums of a ledger without some shards. They prove nothing, because units can be on their way to or from those.
#[derive(Clone, Copy, Debug, Decode)]
#[value(crate = kenvat_interface, extensible)]
pub struct PartialReport {
    pub supply_total: u128,
    pub purse_total: u128,
    pub hold_total: u128,
    pub purse_count: u64,
    pub hold_count: u64,
}

/// What an audit does while shards are unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completeness {
    /// It waits for them until its timeout.
    Required,
    /// It returns the sums of the others.
    Optional,
}

/// What is known about an audit that has no report.
#[derive(Clone, Debug, Default)]
struct Outage {
    shards: Vec<ShardId>,
    partial_report: Option<PartialReport>,
}

fn create_outage_error(shard: ShardId) -> ClientError {
    ClientError::Unavailable { reason: format!("shard {shard} is unavailable") }
}

/// The outcome of auditing one ledger.
#[derive(Clone, Debug)]
pub struct LedgerAudit {
    pub vat: VatId,
    /// The ledger's name and totals, or why they are unknown.
    pub result: Result<(String, AuditReport), ClientError>,
    /// The shards that the audit needs and that did not answer.
    pub unavailable_shards: Vec<ShardId>,
    /// The ledger's name and its sums on the other shards, with [`Completeness::Optional`].
    pub partial_result: Option<(String, PartialReport)>,
}

impl LedgerAudit {
    /// `unavailable_shards` must not be empty.
    fn from_outage(vat: VatId, unavailable_shards: Vec<ShardId>) -> Self {
        Self { vat, result: Err(create_outage_error(unavailable_shards[0])), unavailable_shards, partial_result: None }
    }

    pub fn to_json(&self) -> Value {
        let vat = convert_integer(self.vat.0);
        let convert_total = |total: u128| convert_integer(i128::try_from(total).unwrap_or(i128::MAX));
        macro_rules! convert_sums {
            ($name:expr, $report:expr, $result:expr) => {
                json!({
                    "vat": vat,
                    "name": $name,
                    "supply_total": convert_total($report.supply_total),
                    "purse_total": convert_total($report.purse_total),
                    "hold_total": convert_total($report.hold_total),
                    "purse_count": $report.purse_count,
                    "hold_count": $report.hold_count,
                    "result": $result,
                })
            };
        }
        match (&self.result, &self.partial_result) {
            (Ok((name, report)), _) => {
                convert_sums!(name, report, if report.is_balanced { "balanced" } else { "unbalanced" })
            }
            (_, Some((name, report))) => convert_sums!(name, report, "partial"),
            (Err(ClientError::Unavailable { reason }), _) => {
                json!({ "vat": vat, "result": format!("error: {reason}") })
            }
            (Err(error), _) => json!({ "vat": vat, "result": format!("error: {error}") }),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditResult {
    Balanced,
    /// No ledger is known to be unbalanced, but some were not checked.
    Incomplete,
    Unbalanced,
}

/// The overall result of several ledgers' audits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    pub result: AuditResult,
    pub balanced_count: usize,
    pub unbalanced_count: usize,
    pub unchecked_count: usize,
    pub unavailable_shards: BTreeSet<ShardId>,
}

impl AuditSummary {
    pub fn from_audits(audits: &[LedgerAudit]) -> Self {
        let count_ledgers = |expected| {
            let states = audits.iter().map(|audit| audit.result.as_ref().ok().map(|(_, report)| report.is_balanced));
            states.filter(|&is_balanced| is_balanced == expected).count()
        };
        let [balanced_count, unbalanced_count, unchecked_count] = [Some(true), Some(false), None].map(count_ledgers);
        let result = match (unbalanced_count, unchecked_count) {
            (0, 0) => AuditResult::Balanced,
            (0, _) => AuditResult::Incomplete,
            _ => AuditResult::Unbalanced,
        };
        let unavailable_shards = audits.iter().flat_map(|audit| &audit.unavailable_shards).copied().collect();
        Self { result, balanced_count, unbalanced_count, unchecked_count, unavailable_shards }
    }

    /// Accounts for the result of [`list_stale_shards`], whose ledgers may have had no audit.
    pub fn with_stale_shards(mut self, shards: &[ShardId]) -> Self {
        self.unavailable_shards.extend(shards);
        if self.result == AuditResult::Balanced && !shards.is_empty() {
            self.result = AuditResult::Incomplete;
        }
        self
    }
}

async fn await_root_answer<T>(call: impl Future<Output = Result<T, ClientError>>) -> Result<T, ClientError> {
    let reason = format!("shard {}, which lists the ledgers, gave no answer within {ANSWER_TIMEOUT:?}", ShardId::ROOT);
    timeout(ANSWER_TIMEOUT, call).await.map_err(|_| ClientError::Unavailable { reason })?
}

/// Returns the shards whose ledgers a following [`list_ledgers`] may omit, because shard 1 has lost committed state.
pub async fn list_stale_shards(administration: &Administration) -> Result<Vec<ShardId>, ClientError> {
    Ok(await_root_answer(administration.list_stale_shards()).await?.into_iter().map(ShardId).collect())
}

/// Returns every ledger in the cluster. A ledger that is created later follows them, so an index into the list is stable.
pub async fn list_ledgers(administration: &Administration) -> Result<Vec<LedgerEntry>, ClientError> {
    let (mut ledgers, mut cursor) = (Vec::new(), None);
    loop {
        let page = await_root_answer(administration.list_ledgers(cursor)).await?;
        ledgers.extend(page.items);
        cursor = page.next;
        if cursor.is_none() {
            return Ok(ledgers);
        }
    }
}

/// As [`crate::objects::audit_ledger`], but fails with [`ClientError::Unavailable`] if one step takes longer than `step_timeout`.
pub async fn audit_ledger_with_timeout(ledger: &Reference, step_timeout: Duration) -> Result<AuditReport, ClientError> {
    run_audit(ledger, step_timeout, Completeness::Required, &mut Outage::default()).await
}

async fn run_audit(
    ledger: &Reference,
    step_timeout: Duration,
    completeness: Completeness,
    outage: &mut Outage,
) -> Result<AuditReport, ClientError> {
    let create_error =
        |_| ClientError::Unavailable { reason: format!("the audit made no progress within {step_timeout:?}") };
    let start_step = |run: Option<u64>, allows_partial: bool| match allows_partial {
        true => ledger.call_typed::<AuditAnswer>("audit", &(run, true)),
        false => ledger.call_typed::<AuditAnswer>("audit", &(run,)),
    };
    let mut step = start_step(None, false);
    let (mut progress_time, mut last_step_count, mut allows_partial) = (Instant::now(), None, false);
    loop {
        let remaining_time = step_timeout.saturating_sub(progress_time.elapsed());
        let AuditAnswer { run, report, step_count, missing_shards, partial_report } =
            match (timeout(remaining_time, step).await, outage.shards.first()) {
                (Err(_), Some(&shard)) => return Err(create_outage_error(shard)),
                (answer, _) => answer.map_err(create_error)??,
            };
        *outage = Outage { shards: missing_shards.into_iter().flatten().map(ShardId).collect(), partial_report };
        if let Some(report) = report {
            return Ok(report);
        }
        if let Some(&shard) = outage.shards.first().filter(|_| partial_report.is_some()) {
            return Err(create_outage_error(shard));
        }
        allows_partial |= completeness == Completeness::Optional && !outage.shards.is_empty();
        if last_step_count.replace(step_count) != Some(step_count) {
            progress_time = Instant::now();
        }
        sleep(STALLED_AUDIT_POLL_INTERVAL).await;
        step = start_step(Some(run), allows_partial);
    }
}

/// Fails unless `reference` points into a genuine ledger. Any contract can imitate a ledger's answers.
pub fn check_ledger_role(reference: &Reference) -> Result<(), ClientError> {
    if reference.vat().role() == Some(Role::Ledger) {
        return Ok(());
    }
    let message = format!("vat {} is not a ledger, so its answers prove nothing", reference.vat());
    Err(ClientError::Rejected { status: Status::InvalidReference, message })
}

/// Audits the ledger of a public or an auditor facet.
pub async fn audit_facet(auditor: &Auditor, completeness: Completeness) -> LedgerAudit {
    let (vat, mut outage) = (auditor.0.vat(), Outage::default());
    let get_info = async {
        check_ledger_role(&auditor.0)?;
        let reason = format!("the ledger gave no answer within {ANSWER_TIMEOUT:?}");
        timeout(ANSWER_TIMEOUT, auditor.get_info()).await.map_err(|_| ClientError::Unavailable { reason })?
    };
    let get_report = async { Ok(run_audit(&auditor.0, ANSWER_TIMEOUT, completeness, &mut outage).await) };
    let (result, partial_result) = match tokio::try_join!(biased; get_info, get_report) {
        Ok((info, Ok(report))) => (Ok((info.name, report)), None),
        Ok((info, Err(error))) => (Err(error), outage.partial_report.map(|report| (info.name, report))),
        Err(error) => (Err(error), None),
    };
    LedgerAudit { vat, result, unavailable_shards: outage.shards, partial_result }
}

/// Yields one audit for each of `ledgers`, in their order. All unavailable shards together cost one timeout.
pub fn audit_ledgers(
    administration: &Administration,
    ledgers: Vec<LedgerEntry>,
    completeness: Completeness,
) -> impl Stream<Item = LedgerAudit> + use<> {
    let (results, missing_shards) = Default::default();
    let probes = Arc::new(ShardProbes { administration: administration.clone(), results, missing_shards });
    ledgers.iter().flat_map(LedgerEntry::list_vats).for_each(|vat| drop(probes.start_probe(vat)));
    let audit_entry = move |ledger| {
        let probes = probes.clone();
        async move { probes.audit_entry(ledger, completeness).await }
    };
    stream::iter(ledgers).map(audit_entry).buffered(CONCURRENT_AUDIT_COUNT)
}

/// Remembers whether each shard's kernel answers.
struct ShardProbes {
    administration: Administration,
    results: Mutex<HashMap<ShardId, Shared<BoxFuture<'static, bool>>>>,
    /// The shards for which an audit has waited in vain. Every audit needs them.
    missing_shards: OnceLock<Vec<ShardId>>,
}

impl ShardProbes {
    /// Resolves to whether the shard of `vat` is available.
    fn start_probe(&self, vat: VatId) -> Shared<BoxFuture<'static, bool>> {
        let create_probe = || {
            timeout(ANSWER_TIMEOUT, self.administration.describe_vat(vat.0))
                .map(|answer| answer.is_ok())
                .boxed()
                .shared()
        };
        self.results.lock().entry(vat.shard()).or_insert_with(create_probe).clone()
    }

    /// Returns the audit of a ledger that has a vat on an unavailable shard.
    async fn find_outage(&self, ledger: &LedgerEntry) -> Option<LedgerAudit> {
        let probes = ledger.list_vats().map(|vat| self.start_probe(vat).map(move |is_available| (vat, is_available)));
        let unavailable_vats = join_all(probes).await.into_iter().filter(|(_, is_available)| !is_available);
        let unavailable_shards = Vec::from_iter(BTreeSet::from_iter(unavailable_vats.map(|(vat, _)| vat.shard())));
        (!unavailable_shards.is_empty()).then(|| LedgerAudit::from_outage(VatId(ledger.vat), unavailable_shards))
    }

    async fn audit_entry(&self, ledger: LedgerEntry, completeness: Completeness) -> LedgerAudit {
        let outage = self.find_outage(&ledger).await;
        let is_home_available = |audit: &LedgerAudit| !audit.unavailable_shards.contains(&audit.vat.shard());
        if let Some(audit) = outage.filter(|audit| completeness == Completeness::Required || !is_home_available(audit))
        {
            return audit;
        }
        if let Some(shards) = self.missing_shards.get() {
            return LedgerAudit::from_outage(VatId(ledger.vat), shards.clone());
        }
        let audit = audit_facet(&ledger.audit, completeness).await;
        if !audit.unavailable_shards.is_empty() && audit.partial_result.is_none() {
            self.missing_shards.get_or_init(|| audit.unavailable_shards.clone());
        }
        if !audit.unavailable_shards.is_empty() || !matches!(audit.result, Err(ClientError::Unavailable { .. })) {
            return audit;
        }
        // A shard may have failed since its probe.
        for vat in ledger.list_vats() {
            let mut results = self.results.lock();
            if results.get(&vat.shard()).is_some_and(|probe| probe.peek() == Some(&true)) {
                results.remove(&vat.shard());
            }
        }
        self.find_outage(&ledger).await.unwrap_or(audit)
    }
}
