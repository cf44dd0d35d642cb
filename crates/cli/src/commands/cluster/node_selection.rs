//! The nodes to which a command applies.

use anyhow::{Context, Result, ensure};
use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeRecord, normalize_zone};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct NodeSelection {
    /// The nodes' ids, as `kenvat status` lists them
    #[arg(value_name = "NODE", value_delimiter = ',')]
    nodes: Vec<u32>,
    /// All nodes of this zone
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
}

impl NodeSelection {
    pub fn is_zone(&self) -> bool {
        self.zone.is_some()
    }

    /// A zone includes its removed nodes.
    pub fn find_nodes<'a>(&self, map: &'a ClusterMap) -> Result<Vec<&'a NodeRecord>> {
        let Some(zone) = self.zone.as_deref().map(normalize_zone) else {
            let find_node = |&id| map.get_node(NodeId(id)).with_context(|| format!("the cluster has no node {id}"));
            return self.nodes.iter().map(find_node).collect();
        };
        let nodes = Vec::from_iter(map.nodes.iter().filter(|node| !zone.is_empty() && node.descriptor.zone == zone));
        ensure!(!nodes.is_empty(), "no node is in zone {zone:?}; `kenvat status` lists the zones");
        Ok(nodes)
    }
}
