//! What an operator can change back and forth: drains, cordons, maintenance, the leader zones and the nodes' locations.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::problem::format_duration;
use kenvat_protocol::{NodeId, Timestamp};

use crate::membership;

const MAX_MAINTENANCE_DURATION: Duration = Duration::from_secs(7 * 86_400);
/// A smaller change of the offset between the cluster time and the monotonic time counts as drift.
const MIN_CLOCK_STEP_US: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Setting {
    Drain(NodeId),
    Cordon(NodeId),
    Maintenance(NodeId),
    Location(NodeId),
    LeaderZones,
}

impl Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Drain(node) | Self::Cordon(node) | Self::Maintenance(node) | Self::Location(node) => {
                write!(formatter, "node {node}")
            }
            Self::LeaderZones => formatter.write_str("the leader zones"),
        }
    }
}

/// Refuses a request that was sent before the last decision on its setting, so that a delayed duplicate undoes nothing.
/// `sender_version` is the version of the sender's map.
pub(crate) struct Settings {
    /// The map version that holds the last decision on each setting. Any other is in the `initial_version` or before.
    decided_versions: BTreeMap<Setting, u64>,
    initial_version: u64,
    last_decided_version: u64,
    /// The cluster time at which the ends of the maintenances were last computed, or 0 if it is unknown.
    pub maintenance_time_us: u64,
    /// The last known cluster time minus the monotonic time.
    clock_offset_us: Option<i64>,
}

impl Settings {
    pub fn new(initial_version: u64) -> Self {
        Self {
            decided_versions: BTreeMap::new(),
            initial_version,
            last_decided_version: 0,
            maintenance_time_us: 0,
            clock_offset_us: None,
        }
    }

    /// A request that changes nothing is a decision too, because it must overrule one that is still in flight.
    pub fn needs_next_version(&self, map: &ClusterMap) -> bool {
        self.last_decided_version > map.version
    }

    pub fn set_draining(
        &mut self,
        map: &mut ClusterMap,
        node: NodeId,
        is_draining: bool,
        sender_version: u64,
    ) -> Result<(), String> {
        let state = if is_draining { NodeState::Draining } else { NodeState::Active };
        if map.get_node(node).is_some_and(|record| record.state != state) {
            self.check_order(Setting::Drain(node), sender_version)?;
        }
        if is_draining {
            membership::drain_node(map, node)?;
        } else {
            membership::set_node_state(map, node, state)?;
        }
        self.record_decision(Setting::Drain(node), map);
        Ok(())
    }

    pub fn set_cordoned(
        &mut self,
        map: &mut ClusterMap,
        nodes: &[NodeId],
        is_cordoned: bool,
        sender_version: u64,
    ) -> Result<(), String> {
        self.change_nodes(map, nodes, Setting::Cordon, sender_version, |record| record.is_cordoned = is_cordoned)
    }

    pub fn set_maintenance(
        &mut self,
        map: &mut ClusterMap,
        nodes: &[NodeId],
        duration: Option<Duration>,
        cluster_time_us: u64,
        sender_version: u64,
    ) -> Result<(), String> {
        if duration.is_some_and(|duration| duration.is_zero() || duration > MAX_MAINTENANCE_DURATION) {
            let limit = format_duration(MAX_MAINTENANCE_DURATION);
            return Err(format!("the duration of a maintenance must be above zero and at most {limit}"));
        }
        self.end_expired_maintenance(map, cluster_time_us);
        self.maintenance_time_us = cluster_time_us;
        let end_us = duration.map(|duration| cluster_time_us + duration.as_micros() as u64);
        self.change_nodes(map, nodes, Setting::Maintenance, sender_version, |record| record.maintenance_end_us = end_us)
    }

    /// Moves the ends of the maintenances with a step of the cluster time in either direction, so that each keeps its duration.
    pub fn compensate_clock_step(&mut self, map: &mut ClusterMap, cluster_time_us: u64, now: Timestamp) {
        if cluster_time_us == 0 {
            return;
        }
        let offset_us = cluster_time_us.wrapping_sub(now.0) as i64;
        let step_us = offset_us.saturating_sub(self.clock_offset_us.replace(offset_us).unwrap_or(offset_us));
        if step_us.unsigned_abs() >= MIN_CLOCK_STEP_US {
            let ends_us = map.nodes.iter_mut().filter_map(|record| record.maintenance_end_us.as_mut());
            for time_us in ends_us.chain([&mut self.maintenance_time_us]).filter(|time_us| **time_us != 0) {
                *time_us = time_us.saturating_add_signed(step_us);
            }
        }
    }

    /// If the cluster time has gone back between two leaderships, the ends go back with it.
    pub fn end_expired_maintenance(&mut self, map: &mut ClusterMap, cluster_time_us: u64) {
        if cluster_time_us == 0 {
            return;
        }
        let step_us = self.maintenance_time_us.saturating_sub(cluster_time_us);
        self.maintenance_time_us -= step_us;
        let latest_end_us = cluster_time_us + MAX_MAINTENANCE_DURATION.as_micros() as u64;
        for record in &mut map.nodes {
            let end_us = record.maintenance_end_us.map(|end_us| end_us.saturating_sub(step_us).min(latest_end_us));
            record.maintenance_end_us = end_us.filter(|&end_us| end_us > cluster_time_us);
        }
    }

    pub fn change_address(
        &mut self,
        map: &mut ClusterMap,
        node: NodeId,
        location @ [address, machine, zone]: [&String; 3],
        sender_version: u64,
    ) -> Result<(), String> {
        let descriptor = &membership::get_node_mut(map, node)?.descriptor;
        if location != [&descriptor.address, &descriptor.machine, &descriptor.zone] {
            self.check_order(Setting::Location(node), sender_version)?;
        }
        membership::change_address(map, node, address, machine, zone)?;
        self.record_decision(Setting::Location(node), map);
        Ok(())
    }

    pub fn set_leader_zones(
        &mut self,
        map: &mut ClusterMap,
        zones: &[String],
        sender_version: u64,
    ) -> Result<(), String> {
        let zones = membership::check_leader_zones(map, zones)?;
        if zones != map.leader_zones {
            self.check_order(Setting::LeaderZones, sender_version)?;
        }
        map.leader_zones = zones;
        self.record_decision(Setting::LeaderZones, map);
        Ok(())
    }

    /// Changes all of `nodes`, or none.
    fn change_nodes(
        &mut self,
        map: &mut ClusterMap,
        nodes: &[NodeId],
        get_setting: fn(NodeId) -> Setting,
        sender_version: u64,
        change_record: impl Fn(&mut NodeRecord),
    ) -> Result<(), String> {
        for &node in nodes {
            let record = membership::get_node_mut(map, node)?;
            if record.state == NodeState::Removed {
                return Err(format!("node {node} is removed"));
            }
            let mut changed_record = record.clone();
            change_record(&mut changed_record);
            if changed_record != *record {
                self.check_order(get_setting(node), sender_version)?;
            }
        }
        for &node in nodes {
            change_record(membership::get_node_mut(map, node)?);
            self.record_decision(get_setting(node), map);
        }
        Ok(())
    }

    fn check_order(&self, setting: Setting, sender_version: u64) -> Result<(), String> {
        let decided_version = self.decided_versions.get(&setting).copied().unwrap_or(self.initial_version);
        if sender_version < decided_version {
            return Err(format!(
                "the request for {setting} is older than cluster map {decided_version}; repeat the command"
            ));
        }
        Ok(())
    }

    fn record_decision(&mut self, setting: Setting, map: &ClusterMap) {
        self.last_decided_version = map.version + 1;
        self.decided_versions.insert(setting, self.last_decided_version);
    }
}
