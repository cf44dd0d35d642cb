//! Compares the files in `monitoring/` with what nodes export. `crates/cli/tests/cluster/prometheus` runs them.

use kenvat_protocol::leadership::LeaderExclusion;

use super::*;
use crate::backups::Backups;
use crate::conversion::ConversionQueue;
use crate::cost_tests::TestGateway;

const RULES: &str = include_str!("../../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../../monitoring/dashboard.json");

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("kenvat_")).collect()
}

fn encode_status(status: WorkerStatus) -> String {
    let mut samples = Samples::default();
    samples.add_worker(status);
    samples.encode_text().unwrap()
}

#[test]
fn nodes_export_every_metric_of_the_alert_rules_and_the_dashboard() -> anyhow::Result<()> {
    let gateway = TestGateway::start(1)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // What only some clusters export.
    let mut text = encode_status(WorkerStatus {
        leader_exclusion: Some(LeaderExclusion::PacketLoss),
        zones: [("a".to_owned(), true)].into(),
        metrics: [Metric::ArchiveLagMicroseconds, Metric::ArchiveUploadedBytesTotal]
            .map(|id| (id, 1))
            .into_iter()
            .collect(),
        ..WorkerStatus::default()
    });
    let (used_names, start) = (&list_metric_names(RULES) | &list_metric_names(DASHBOARD), Instant::now());
    loop {
        for node in &gateway.nodes {
            let conversions = ConversionQueue::new(1, usize::MAX);
            let state = GatewayState::new(node.handle().clone(), 1, conversions, Backups::new(None));
            state.monitor.count_response(StatusCode::OK);
            text += str::from_utf8(&runtime.block_on(get_recent_scrape(state))?)?;
        }
        let missing_names = &used_names - &list_metric_names(&text);
        if missing_names.is_empty() {
            return Ok(());
        }
        // A shard may be between two leaders, and the process's metrics appear after a moment.
        assert!(
            start.elapsed().as_secs() < 60,
            "the files in monitoring/ use {missing_names:?}, which no node exports"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn only_a_fault_of_the_node_counts_as_an_alarm_among_the_leader_exclusions() {
    use LeaderExclusion::*;
    let is_alarm = |exclusion| {
        let text = encode_status(WorkerStatus { leader_exclusion: Some(exclusion), ..WorkerStatus::default() });
        text.contains("kind=\"excluded_leader\"} 1") && text.contains("kenvat_alarms{node=\"0\",worker=\"0\"} 1")
    };
    assert_eq!([PacketLoss, CpuStarvation, RepeatedOutages].map(is_alarm), [true; 3]);
    assert_eq!([OutsideLeaderZones, Cordoned, Maintenance].map(is_alarm), [false; 3]);
}

#[test]
fn zone_name_stays_text_in_both_formats() {
    let zones = [("a\"\n# HELP b".to_owned(), true)].into();
    let metrics = [(Metric::LogSyncsTotal, 1)].into_iter().collect();
    let text = encode_status(WorkerStatus { zones, metrics, ..WorkerStatus::default() });
    let plain_text = String::from_utf8(convert_to_plain_text(text.as_bytes()).into()).unwrap();
    let expected_sample = r#"kenvat_is_in_zone{node="0",zone="a\"\n# HELP b"} 1"#;
    assert!(text.contains(expected_sample) && plain_text.contains(expected_sample), "{plain_text}");
    assert!(plain_text.contains("# TYPE kenvat_log_syncs_total counter\nkenvat_log_syncs_total{"), "{plain_text}");
}
