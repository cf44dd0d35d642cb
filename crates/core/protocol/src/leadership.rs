//! Why a worker should lead no shard.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

/// An excluded worker keeps its replicas and its vote. It leads a shard only while no replica without an exclusion, or with
/// one that is declared earlier here, is available.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaderExclusion {
    OutsideLeaderZones,
    Cordoned,
    Maintenance,
    PacketLoss,
    CpuStarvation,
    RepeatedOutages,
}

impl LeaderExclusion {
    /// Returns whether the operator has asked for it. Any other exclusion is a fault of the node.
    pub fn is_requested(self) -> bool {
        self <= Self::Maintenance
    }

    /// Returns what the operator can do to end it, as an imperative.
    pub fn get_remedy(self) -> &'static str {
        match self {
            Self::OutsideLeaderZones => "add its zone with `kenvat cluster leader-zones`",
            Self::Cordoned => "when it should lead again, run `kenvat cluster uncordon NODE`",
            Self::Maintenance => "wait until that ends, or run `kenvat cluster maintenance NODE --end`",
            Self::PacketLoss => {
                "check its network interface and its switch; it leads again by itself once it has recovered"
            }
            Self::CpuStarvation => {
                "check its CPU quota and what else runs on its machine; it leads again by itself once it has recovered"
            }
            Self::RepeatedOutages => {
                "check its network link, and whether its process is paused; it leads again by itself once it has recovered"
            }
        }
    }
}

/// Completes the sentence "The node leads nothing, because ...".
impl Display for LeaderExclusion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::OutsideLeaderZones => "it is outside the leader zones",
            Self::Cordoned => "it is cordoned",
            Self::Maintenance => "it is in maintenance",
            Self::PacketLoss => "its links lose 2% of their packets or more",
            Self::CpuStarvation => "it gets at most a quarter of the CPU time that it needs",
            Self::RepeatedOutages => "most of its peers have lost contact with it three times within 20 s",
        })
    }
}
