//! Cordons, maintenance and the leader zones. Each answers once the control group has committed, before the leaderships move.

use std::time::Duration;

use axum::extract::{Path, Query};
use axum::http::{Method, StatusCode};
use kenvat_client::ClientError;
use kenvat_protocol::NodeId;
use kenvat_protocol::operator::OperatorError;
use serde::Deserialize;

use crate::administration::Administrator;
use crate::error::{ApiError, ApiResult};
use crate::extract::Checked;

const MAX_ZONE_COUNT: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MaintenanceQuery {
    duration_s: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneQuery {
    /// Separated by commas.
    zones: String,
}

/// `PUT` cordons the node, and `DELETE` ends that.
pub async fn set_cordon(
    Administrator(operator): Administrator,
    method: Method,
    Checked(Path(node)): Checked<Path<u32>>,
) -> ApiResult<StatusCode> {
    convert_result(operator.set_cordoned(&[NodeId(node)], method == Method::PUT).await)
}

pub async fn start_maintenance(
    Administrator(operator): Administrator,
    Checked(Path(node)): Checked<Path<u32>>,
    Checked(Query(query)): Checked<Query<MaintenanceQuery>>,
) -> ApiResult<StatusCode> {
    convert_result(operator.set_maintenance(&[NodeId(node)], Some(Duration::from_secs(query.duration_s))).await)
}

pub async fn end_maintenance(
    Administrator(operator): Administrator,
    Checked(Path(node)): Checked<Path<u32>>,
) -> ApiResult<StatusCode> {
    convert_result(operator.set_maintenance(&[NodeId(node)], None).await)
}

pub async fn set_leader_zones(
    Administrator(operator): Administrator,
    Checked(Query(query)): Checked<Query<ZoneQuery>>,
) -> ApiResult<StatusCode> {
    let zones = Vec::from_iter(query.zones.splitn(MAX_ZONE_COUNT + 1, ',').map(str::to_owned));
    if zones.len() > MAX_ZONE_COUNT {
        return Err(ApiError::new_invalid_request(format!("zones has more than {MAX_ZONE_COUNT} names")));
    }
    convert_result(operator.set_leader_zones(&zones).await)
}

pub async fn clear_leader_zones(Administrator(operator): Administrator) -> ApiResult<StatusCode> {
    convert_result(operator.set_leader_zones(&[]).await)
}

fn convert_result(result: Result<(), ClientError>) -> ApiResult<StatusCode> {
    match result {
        Err(ClientError::Operator(OperatorError::Refused(reason))) => Err(ApiError::new_invalid_request(reason)),
        result => Ok(result.map(|()| StatusCode::NO_CONTENT)?),
    }
}
