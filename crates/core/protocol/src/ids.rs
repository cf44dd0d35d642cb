//! Identifiers. None is ever reused within a cluster.

use std::fmt;

use kenvat_abi::Role;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

macro_rules! define_id {
    ($(#[$meta:meta])* $name:ident($inner:ty), |$id:ident| $($format:tt)*) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let $id = self;
                write!(formatter, $($format)*)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
}

define_id! {
    /// One process with its data directory. The founding node is 1.
    NodeId(u32), |id| "{}", id.0
}
define_id! {
    /// One thread of a node, with its own links and write-ahead log. Replicas are placed on workers.
    WorkerId(u32), |id| "{}.{}", id.node(), id.index()
}
define_id! {
    /// A set of vats with one replicated log. Ids are dense and have at most 20 bits.
    ShardId(u32), |id| "{}", id.0
}
define_id! {
    /// From the low bits up: the role (4 bits), the shard (20 bits) and an index within the shard (39 bits).
    VatId(u64), |id| "{}", id.0
}
define_id! {
    /// The id of the account's home vat, whose role is [`Role::Account`].
    AccountId(u64), |id| "{}", id.0
}
define_id! {
    /// Counts the write batches of one shard within one leadership, from 1.
    BatchId(u64), |id| "{}", id.0
}
define_id! {
    /// A client connection of one worker. The first id after a start is random.
    ConnectionId(u64), |id| "{}", id.0
}
define_id! {
    /// The SHA-256 hash of a module as it was uploaded.
    CodeHash([u8; 32]), |id| "{}", hex::encode(id.0)
}

impl NodeId {
    pub const FOUNDER: Self = Self(1);
}

impl WorkerId {
    pub const fn new(node: NodeId, index: u8) -> Self {
        Self(node.0 << 8 | index as u32)
    }

    pub const fn node(self) -> NodeId {
        NodeId(self.0 >> 8)
    }

    pub const fn index(self) -> u8 {
        self.0 as u8
    }
}

impl ShardId {
    /// The Raft group that holds membership and placement. It has no vats.
    pub const CONTROL: Self = Self(0);
    /// The shard of the administration object and the directory.
    pub const ROOT: Self = Self(1);
    pub const MAX: Self = Self((1 << 20) - 1);
}

impl VatId {
    pub const fn new(shard: ShardId, role: Role, index: u64) -> Self {
        Self(index << 24 | (shard.0 as u64) << 4 | role as u64)
    }

    pub const fn shard(self) -> ShardId {
        ShardId((self.0 >> 4) as u32 & ShardId::MAX.0)
    }

    pub const fn role(self) -> Option<Role> {
        Role::from_vat_id(self.0)
    }

    pub const fn index(self) -> u64 {
        self.0 >> 24
    }

    /// Returns whether this is any partition of a partitioned ledger.
    pub const fn is_partition(self) -> bool {
        kenvat_abi::is_partition_vat_id(self.0)
    }

    /// Returns the id that the kernel attests to contracts and clients: a partition's ledger, and otherwise this one.
    pub const fn get_ledger_vat(self) -> Self {
        Self(kenvat_abi::get_ledger_vat_id(self.0))
    }
}

impl AccountId {
    pub const fn home_vat(self) -> VatId {
        VatId(self.0)
    }
}

impl CodeHash {
    pub fn from_code(code: &[u8]) -> Self {
        Self(Sha256::digest(code).into())
    }
}
