//! The log of administrative actions. The control group stores those that change the cluster map, and shard 1 all others.

use std::ops::ControlFlow;

use bytes::Bytes;
use kenvat_interface::{Encode, encode_payload};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveSettings;
use crate::backup::BackupRequest;
use crate::cluster::AdminToken;
use crate::codec::decode_value;
use crate::operator::{ControlRequest, OperatorRequest, PayoutRequest};
use crate::state::{StateError, StateKey, StateReader};
use crate::tables::ADMINISTRATIVE_EVENTS;
use crate::{AccountId, NodeId, ShardId, TokenHash, VatId};

pub const ADMIN_TOKEN_LABEL: &str = "administrator";
const JOIN_TOKEN_LABEL: &str = "join";
/// A page ends with the event that reaches this stored size.
const PAGE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdministrativeEvent {
    pub action: String,
    /// The name and the CBOR value of each. A reference appears as its vat's id.
    pub arguments: Vec<(String, Bytes)>,
    pub actor: Actor,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub token_label: Option<String>,
    pub token_hash: Option<TokenHash>,
    /// For a call, the session or contract that made it, and its account.
    pub caller: Option<(VatId, AccountId)>,
}

/// The time at which a group stored an event, and a number that is unique within that time.
pub type EventKey = (u64, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPage {
    pub events: Vec<(EventKey, AdministrativeEvent)>,
    pub has_more: bool,
}

impl Actor {
    pub fn from_admin_token(token: AdminToken) -> Self {
        Self { token_label: Some(ADMIN_TOKEN_LABEL.into()), token_hash: Some(token.hash), caller: None }
    }

    pub fn from_join_token() -> Self {
        Self { token_label: Some(JOIN_TOKEN_LABEL.into()), ..Self::default() }
    }
}

impl AdministrativeEvent {
    pub fn new(action: &str, arguments: &[(&str, &dyn Encode)], actor: Actor) -> Self {
        let arguments = arguments.iter().map(|&(name, value)| (name.into(), encode_payload(value).0.into()));
        Self { action: action.into(), arguments: arguments.collect(), actor }
    }

    /// Describes a request that has changed the cluster map.
    pub fn from_control_request(request: &ControlRequest, actor: Actor) -> Self {
        let create_event = |action, arguments: &[(&str, &dyn Encode)]| Self::new(action, arguments, actor);
        let list_ids = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|node| u64::from(node.0)));
        match request {
            ControlRequest::Join(descriptor) => create_event("join_node", &[("address", &descriptor.address)]),
            ControlRequest::SetDraining { node, is_draining, .. } => {
                create_event("set_draining", &[("node", &u64::from(node.0)), ("is_draining", is_draining)])
            }
            ControlRequest::SetCordoned { nodes, is_cordoned, .. } => {
                create_event("set_cordoned", &[("nodes", &list_ids(nodes)), ("is_cordoned", is_cordoned)])
            }
            ControlRequest::SetMaintenance { nodes, duration, .. } => {
                let duration_s = duration.map(|duration| duration.as_secs());
                create_event("set_maintenance", &[("nodes", &list_ids(nodes)), ("duration_s", &duration_s)])
            }
            ControlRequest::SetLeaderZones { zones, .. } => create_event("set_leader_zones", &[("zones", zones)]),
            ControlRequest::Remove(node) => create_event("remove_node", &[("node", &u64::from(node.0))]),
            ControlRequest::GrowShards { shard_count } => create_event("add_shards", &[("total", shard_count)]),
            ControlRequest::Form => create_event("form_cluster", &[]),
            ControlRequest::RotateAdminToken(token) => {
                create_event("rotate_admin_token", &[("token_hash", &hex::encode(token.hash.0))])
            }
            ControlRequest::ChangeAddress { node, address, machine, zone }
            | ControlRequest::ChangeAddressAfter { node, address, machine, zone, .. } => create_event(
                "change_address",
                &[("node", &u64::from(node.0)), ("address", address), ("machine", machine), ("zone", zone)],
            ),
            ControlRequest::SetArchive(settings) => {
                let ArchiveSettings { location, interval_s, retention_s, is_running, .. } = settings;
                create_event(
                    "set_archive",
                    &[
                        ("location", location),
                        ("interval_s", interval_s),
                        ("retention_s", retention_s),
                        ("is_running", is_running),
                    ],
                )
            }
            ControlRequest::RaiseFormatVersions(versions) => create_event(
                "finalize_upgrade",
                &[("required_version", &u64::from(versions.required)), ("active_version", &u64::from(versions.active))],
            ),
            ControlRequest::ConfirmMap { .. } | ControlRequest::GetCurrentMap | ControlRequest::ReadEvents { .. } => {
                create_event("read", &[])
            }
        }
    }

    /// Describes a request that acts on a shard without the control group, and returns that shard. The match has no wildcard, so
    /// that each new request must be classified.
    pub fn from_operator_request(request: &OperatorRequest, actor: Actor) -> Option<(ShardId, Self)> {
        let create_event = |shard: ShardId, action, arguments: &[(&str, &dyn Encode)]| {
            Some((shard, Self::new(action, &[&[("shard", &shard.0 as &dyn Encode)], arguments].concat(), actor)))
        };
        match request {
            OperatorRequest::GetClusterMap
            | OperatorRequest::GetWorkerStatus { .. }
            | OperatorRequest::ConfirmJoin { .. }
            | OperatorRequest::CheckVersions(_)
            | OperatorRequest::QueryShard { .. } => None,
            // The control group records these when they change its map.
            OperatorRequest::Control(_) | OperatorRequest::DeclareLost { .. } => None,
            // The worker reports it to the control group, which may be unavailable until then.
            OperatorRequest::VouchForDisk { .. } => None,
            OperatorRequest::ResetTime { shard, generation, .. }
            | OperatorRequest::ResetTimeFrom { shard, generation, .. } => {
                create_event(*shard, "reset_time", &[("generation", generation)])
            }
            OperatorRequest::Payouts { shard, request, .. } => {
                let PayoutRequest { accepted_peers, acknowledged_count, has_reset_partitions, first_index: _ } =
                    request;
                let accepted_shards = Vec::from_iter(accepted_peers.iter().map(|peer| peer.0));
                let is_read = accepted_peers.is_empty() && *acknowledged_count == 0 && !has_reset_partitions;
                let arguments: [(_, &dyn Encode); 2] =
                    [("accepted_shards", &accepted_shards), ("acknowledged_count", acknowledged_count)];
                create_event(*shard, "reconcile_payouts", &arguments).filter(|_| !is_read)
            }
            OperatorRequest::Backup { shard, request, .. } => match request {
                // Every backup has shard 1.
                BackupRequest::Hold { attempt, .. } => {
                    create_event(*shard, "start_backup", &[("attempt", attempt)]).filter(|_| *shard == ShardId::ROOT)
                }
                BackupRequest::CheckLeader
                | BackupRequest::Release { .. }
                | BackupRequest::ReadFragment { .. }
                | BackupRequest::Close { .. } => None,
                // The batch that ends a restore has its event.
                BackupRequest::Restore { .. } => None,
            },
        }
    }
}

pub fn create_event_key((time_us, serial): EventKey) -> StateKey {
    StateKey::new(ADMINISTRATIVE_EVENTS, [time_us, serial, 0])
}

pub fn read_events(start: EventKey, state: &mut dyn StateReader) -> Result<EventPage, StateError> {
    let (mut events, mut size_bytes) = (Vec::new(), 0);
    state.scan_range(create_event_key(start)..=create_event_key((u64::MAX, u64::MAX)), &mut |key, value| {
        events.push(decode_value(value).map(|event| ((key.parts[0], key.parts[1]), event)));
        size_bytes += value.len();
        if size_bytes < PAGE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(EventPage { events: events.into_iter().collect::<Result<_, _>>()?, has_more: size_bytes >= PAGE_BYTES })
}
