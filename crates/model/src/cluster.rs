//! The cluster file: the first [layout](crate::layout), where nodes listen, and whom they trust.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::upgrade::ClusterVersion;
use crate::{Invalid, StoreKind};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Chosen at random when the file is first written. Disks and peers are checked against it.
    pub id: String,
    /// The cluster version at which it began. Upgrades change only the layout's.
    #[serde(default, skip_serializing_if = "ClusterVersion::is_first")]
    pub first_version: ClusterVersion,
    /// Chosen at random by the restore that made its directories. Those of two restores have the same terms and
    /// indexes but other rows, and only this keeps them from serving together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore: Option<String>,
    /// As in the [layout](crate::layout::Layout::old_disks), at first. It cannot be edited.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub old_disks: Option<u8>,
    #[serde(default)]
    pub retention: Retention,
    /// The first layout's [homes](crate::layout::Ranks). `ledgerline home` changes only the layout's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<String>,
    /// A timer's [registrar](Self::registrar_of) is in the first of these stores that is not its own. Failing that,
    /// it is in the first other store by name, ledgers before the rest. It cannot be edited.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registrars: Vec<String>,
    /// The coordinator nodes that issue timestamps.
    pub catalog: Members,
    pub decision_groups: Vec<Members>,
    /// Those of the spares that are coordinators, and take over the replicas of one that is lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spare_coordinators: Vec<String>,
    /// No host is one store's own if this is `all`, or [`Self::placement`]. `init` gives the latter, so
    /// that its word lapses once an operator places the stores by hand.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_hosts: Option<String>,
    #[serde(rename = "store")]
    pub stores: Vec<StoreEntry>,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeEntry>,
    /// The nodes that began in no group. A file need list one only for that node's own sake.
    #[serde(rename = "spare", default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<NodeEntry>,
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

/// Names of a group's replicas: three for a shard, and three or five to twelve for coordinators.
/// Unless there are homes, the first leads whenever it is well.
pub type Members = Vec<String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Retention {
    /// How long an id's outcome can be asked for.
    pub outcomes_s: u64,
    /// How long a snapshot can be read.
    pub versions_s: u64,
}

impl Retention {
    /// Ten years: as good as for ever, and far from overflowing any clock.
    const LONGEST_S: u64 = 10 * 365 * 24 * 3600;

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        for (name, seconds) in [("outcomes_s", self.outcomes_s), ("versions_s", self.versions_s)] {
            if !(1..=Self::LONGEST_S).contains(&seconds) {
                let problem = format!("must be from 1 to {} seconds", Self::LONGEST_S);
                return Err(Invalid::new(format!("retention.{name}"), problem));
            }
        }
        Ok(())
    }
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

/// Addresses are `host:port`. They and zones may change; names and their order may not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub name: String,
    /// Where other nodes connect.
    pub peer: String,
    /// Where clients connect, with HTTP or gRPC.
    pub api: String,
    /// The hosts of one zone may all fail together.
    pub zone: Option<String>,
}

impl NodeEntry {
    /// The host at which other nodes reach it.
    pub fn host(&self) -> &str {
        host_in(&self.peer)
    }

    pub fn is_on_loopback(&self) -> bool {
        self.machine() == LOOPBACK
    }

    pub fn machine(&self) -> &str {
        machine_at(self.host())
    }

    /// As far as their addresses show.
    pub fn shares_a_machine_with(&self, other: &Self) -> bool {
        self.machine() == other.machine()
    }
}

const LOOPBACK: &str = "localhost";

/// A name that is the same for all the hosts that are known to be one machine.
pub fn machine_at(host: &str) -> &str {
    let is_loopback =
        host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    if is_loopback { LOOPBACK } else { host }
}

impl ClusterFile {
    /// Has a node for each name in the groups, in order of first mention, and no addresses. It is for
    /// clusters whose messages are carried by a test.
    pub fn of_groups(
        catalog: Members,
        decision_groups: Vec<Members>,
        stores: Vec<StoreEntry>,
    ) -> Self {
        let shards = stores.iter().flat_map(|store| &store.shards);
        let names = [&catalog].into_iter().chain(&decision_groups).chain(shards).flatten();
        let mut seen = BTreeSet::new();
        let node = |name: &String| NodeEntry { name: name.clone(), ..NodeEntry::default() };
        Self {
            id: "test".into(),
            nodes: names.filter(|&name| seen.insert(name)).map(node).collect(),
            catalog,
            decision_groups,
            stores,
            first_version: ClusterVersion::default(),
            restore: None,
            homes: Vec::new(),
            old_disks: None,
            registrars: Vec::new(),
            shared_hosts: None,
            retention: Retention::default(),
            spare_coordinators: Vec::new(),
            spares: Vec::new(),
            security: None,
        }
    }

    pub fn parse(text: &str) -> Result<Self, Invalid> {
        toml::from_str(text).map_err(|error| Invalid::new("cluster file", error.to_string()))
    }

    /// Apart from the other checks, since a simulated cluster has no addresses.
    pub fn check_addresses(&self) -> Result<(), Invalid> {
        check_addresses(self.all_nodes())
    }

    /// A hash of which hosts each store is on.
    pub fn placement(&self) -> String {
        let hosts = BTreeMap::from_iter(self.nodes.iter().map(|it| (&it.name, it.host())));
        let stores = self.stores.iter().map(|store| {
            let names = store.shards.iter().flatten();
            (&store.name, BTreeSet::from_iter(names.map(|it| hosts.get(it))))
        });
        let json = serde_json::to_string(&Vec::from_iter(stores)).expect("plain data");
        format!("{:016x}", crate::partition_hash(&json))
    }

    pub fn all_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().chain(&self.spares)
    }

    /// What a node serves to clients. The first release's refuse any field that it lacked, so the rest
    /// goes to them in the layout.
    pub fn for_clients(&self) -> Self {
        let nodes = self.nodes.iter().map(|node| NodeEntry { zone: None, ..node.clone() });
        Self {
            nodes: nodes.collect(),
            spares: Vec::new(),
            spare_coordinators: Vec::new(),
            first_version: ClusterVersion::FIRST,
            restore: None,
            homes: Vec::new(),
            old_disks: None,
            registrars: Vec::new(),
            shared_hosts: None,
            ..self.clone()
        }
    }
}

pub(crate) fn check_addresses<'a>(
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
) -> Result<(), Invalid> {
    let mut taken = BTreeSet::new();
    for (index, node) in nodes.into_iter().enumerate() {
        for (field, address) in [("peer", &node.peer), ("api", &node.api)] {
            let problem = if !is_host_and_port(address) {
                "must be HOST:PORT, with a port from 1 to 65535, and an IPv6 address in brackets"
            } else if !taken.insert(address) {
                "is listed twice"
            } else {
                continue;
            };
            return Err(Invalid::new(field, format!("`{address}` {problem}")).within("node", index));
        }
    }
    Ok(())
}

pub(crate) fn host_in(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

pub(crate) fn is_host_and_port(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_name = host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    let is_host = (is_name && !host.is_empty()) || address.parse::<SocketAddr>().is_ok();
    is_host && port.parse::<NonZeroU16>().is_ok()
}
