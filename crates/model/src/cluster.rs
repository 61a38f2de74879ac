//! The cluster file: which nodes exist, where they listen, and which groups they form.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Invalid, StoreKind};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Chosen at random when the file is first written. Disks and peers are checked against it.
    pub id: String,
    #[serde(default)]
    pub retention: Retention,
    /// The coordinator nodes that issue timestamps.
    pub catalog: Members,
    pub decision_groups: Vec<Members>,
    #[serde(rename = "store")]
    pub stores: Vec<StoreEntry>,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeEntry>,
    /// Without it there is no TLS and no token, and nodes keep to loopback.
    pub security: Option<Security>,
}

/// Whom the cluster trusts. None of this is secret: tokens are given by their hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Security {
    /// The certificates, in PEM, of those who may issue the nodes' certificates.
    pub authority: String,
    /// It may do anything, on any coordinator.
    pub root_token: String,
    /// It may read metrics, on any node.
    pub metrics_token: String,
    /// By store node, what stands in for the root token there.
    pub passes: BTreeMap<String, String>,
}

/// Names of a group's replicas: three for a shard, and three or five for a group of coordinators.
/// The first leads whenever it is well.
pub type Members = Vec<String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Retention {
    /// How long an id's outcome can be asked for.
    pub outcomes_s: u64,
    /// How long a snapshot can be read.
    pub versions_s: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { outcomes_s: 24 * 3600, versions_s: 60 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreEntry {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: StoreKind,
    pub shards: Vec<Members>,
}

/// Addresses are `host:port`. They may change; names and their order may not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub name: String,
    /// Where other nodes connect.
    pub peer: String,
    /// Where clients connect, with HTTP or gRPC.
    pub api: String,
}

impl ClusterFile {
    pub fn parse(text: &str) -> Result<Self, Invalid> {
        toml::from_str(text).map_err(|error| Invalid::new("cluster file", error.to_string()))
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a cluster file has only strings, numbers and tables")
    }
}
