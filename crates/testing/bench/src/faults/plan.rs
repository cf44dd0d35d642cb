//! Fault files and random fault schedules.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::RunOptions;

const MAX_FILE_BYTES: u64 = 16 << 20;
const MAX_TIME_S: f64 = 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Wipe,
    Rollback,
    Pause,
    Partition,
    SlowDisk,
}

impl Action {
    /// Returns whether the node does not run while the fault lasts.
    pub fn is_stopping(self) -> bool {
        !matches!(self, Self::Partition | Self::SlowDisk)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    Node(usize),
    LeaderOfIssuer(u32),
    FollowerOfIssuer(u32),
    LeaderOfAgent(u32),
    RandomNodes(usize),
    Zone(usize),
    Previous,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub target: FaultTarget,
    #[serde(default)]
    pub duration_s: f64,
    #[serde(default)]
    pub one_way: bool,
}

/// How many of each kind of target exist.
#[derive(Clone, Copy)]
struct TargetLimits {
    node_count: usize,
    zone_count: usize,
    issuer_count: u32,
    agent_count: u32,
}

impl Fault {
    /// Draws a fault that is due at once and within the promises: any number of nodes may stop, but only one may lose data.
    pub fn draw(random: &mut impl Rng, node_count: usize) -> Self {
        use Action::*;
        let action =
            *[Kill, Kill, Wipe, Rollback, Pause, Partition, SlowDisk].choose(random).expect("the list has actions");
        let target = match (action, random.random_range(0..10)) {
            (Kill, 0) => FaultTarget::All,
            (Kill | Pause | Partition, 1..=3) => FaultTarget::RandomNodes(random.random_range(2..node_count)),
            _ => FaultTarget::RandomNodes(1),
        };
        // A long fault outlasts the time after which the other replicas demote a silent one.
        let duration_s = if random.random_bool(0.1) { 6.0 } else { f64::from(random.random_range(0..20)) / 10.0 };
        Self { at_s: 0.0, action, target, duration_s, one_way: action == Partition && random.random() }
    }

    fn check(&self, is_first: bool, limits: TargetLimits) -> Result<()> {
        let TargetLimits { node_count, zone_count, issuer_count, agent_count } = limits;
        for (name, seconds) in [("at_s", self.at_s), ("duration_s", self.duration_s)] {
            ensure!((0.0..=MAX_TIME_S).contains(&seconds), "{name} {seconds} is outside 0..={MAX_TIME_S}");
        }
        ensure!(!self.one_way || self.action == Action::Partition, "one_way applies only to a partition");
        match self.target {
            FaultTarget::Node(index) if index >= node_count => bail!("node {index} is outside 0..{node_count}"),
            FaultTarget::Zone(_) if zone_count == 0 => bail!("the target \"zone\" needs --local-zones"),
            FaultTarget::Zone(index) if index >= zone_count => bail!("zone {index} is outside 0..{zone_count}"),
            FaultTarget::RandomNodes(count) if !(1..=node_count).contains(&count) => {
                bail!("random_nodes {count} is outside 1..={node_count}")
            }
            FaultTarget::LeaderOfIssuer(index) | FaultTarget::FollowerOfIssuer(index) if index >= issuer_count => {
                bail!("issuer {index} is outside 0..{issuer_count}")
            }
            FaultTarget::LeaderOfAgent(index) if index >= agent_count => {
                bail!("agent {index} is outside 0..{agent_count}")
            }
            FaultTarget::Previous if is_first => bail!("the target is \"previous\", but no fault precedes it"),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultPlan {
    /// In order of time.
    Scheduled(Vec<Fault>),
    Random {
        max_count: usize,
    },
}

impl FaultPlan {
    /// Reads the plan that `options` select, and checks it against the cluster's and the workload's sizes.
    pub fn load(options: &RunOptions, issuer_count: u32, agent_count: u32) -> Result<Self> {
        let Some((path, node_count)) = options.faults.as_deref().zip(options.local_nodes) else {
            return Ok(options
                .random_faults
                .map_or(Self::Scheduled(Vec::new()), |max_count| Self::Random { max_count }));
        };
        let limits =
            TargetLimits { node_count, zone_count: options.local_zones.unwrap_or(0), issuer_count, agent_count };
        let faults = read_text(path).and_then(|text| parse_faults(&text, limits));
        Ok(Self::Scheduled(faults.with_context(|| format!("fault file {}", path.display()))?))
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Scheduled(faults) if faults.is_empty())
    }
}

fn read_text(path: &Path) -> Result<String> {
    let file = std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1);
    let text = std::io::read_to_string(encoding_rs_io::DecodeReaderBytes::new(file))?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes");
    Ok(text)
}

fn parse_faults(text: &str, limits: TargetLimits) -> Result<Vec<Fault>> {
    // Every name in the format is lower-case, and it has no free text.
    let mut faults: Vec<Fault> =
        serde_json::from_str(&text.to_ascii_lowercase()).context("expected a JSON list of faults")?;
    faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    for (index, fault) in faults.iter().enumerate() {
        let result = fault.check(index == 0, limits);
        result.with_context(|| format!("the fault at {} s", fault.at_s))?;
    }
    Ok(faults)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: TargetLimits = TargetLimits { node_count: 3, zone_count: 3, issuer_count: 1, agent_count: 1 };

    #[test]
    fn reads_faults_in_order_of_time() {
        let text = r#"[{"at_s":7.5,"action":"Partition","target":"previous","duration_s":1,"one_way":true},
            {"at_s":5,"action":"kill","target":{"leader_of_issuer":0},"duration_s":3}]"#;
        let expected_faults = [
            Fault {
                at_s: 5.0,
                action: Action::Kill,
                target: FaultTarget::LeaderOfIssuer(0),
                duration_s: 3.0,
                one_way: false,
            },
            Fault {
                at_s: 7.5,
                action: Action::Partition,
                target: FaultTarget::Previous,
                duration_s: 1.0,
                one_way: true,
            },
        ];
        assert_eq!(parse_faults(text, LIMITS).unwrap(), expected_faults);
    }

    #[test]
    fn names_the_cause_of_each_error() {
        for (fields, expected_message) in [
            (r#""action":"crash","target":"all""#, "unknown variant `crash`"),
            (r#""action":"kill","target":{"node":3}"#, "node 3 is outside 0..3"),
            (r#""action":"kill","target":{"leader_of_agent":1}"#, "agent 1 is outside 0..1"),
            (r#""action":"kill","target":{"zone":3}"#, "zone 3 is outside 0..3"),
            (r#""action":"kill","target":"previous""#, "no fault precedes it"),
            (r#""action":"kill","target":"all","duration_s":-1"#, "duration_s -1"),
            (r#""action":"kill","target":"all","duration":1"#, "unknown field `duration`"),
        ] {
            let error = parse_faults(&format!(r#"[{{"at_s":1,{fields}}}]"#), LIMITS).unwrap_err();
            assert!(format!("{error:#}").contains(expected_message), "{error:#}");
        }
    }
}
