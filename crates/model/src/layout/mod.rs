//! The layout: which nodes there are, who holds each group's replicas, and which shard has each slot.
//!
//! The cluster file gives the first layout, and the catalog logs the later ones. Nodes and groups keep their numbers
//! for good, and no number is used twice. So the groups of one kind need not be neighbours, and there may be gaps.
//!
//! A layout is stored and sent as JSON, whose readers skip the fields that they do not know.

mod authority;
mod change;
mod check;
mod growth;
mod homes;
mod lineage;
mod old_disks;
mod owners;
mod ranks;
mod registrars;
mod removal;
mod spares;
mod succession;
mod tenure;

use std::collections::BTreeMap;
use std::ops::{Not, Range};

use serde::{Deserialize, Serialize};

pub use self::authority::Authority;
pub use self::change::{Change, NODES_PER_HOST, NewHost, NewStore};
pub use self::growth::{Growth, GrowthStage, MoreGroups};
pub use self::homes::{Homes, Zones};
pub use self::lineage::{Lineage, Stage, Succession};
pub use self::old_disks::{OldDisks, Unconfirmed};
pub use self::ranks::{NewHomes, Ranks};
pub use self::removal::OldHost;
pub use self::succession::OldShards;
pub use self::tenure::{FirstCopy, Tenure};
use crate::cluster::{ClusterFile, Members, NodeEntry};
pub use crate::upgrade::{ClusterVersion, Versions};
use crate::{GroupId, Invalid, Membership, NodeId, StoreKind, Timestamp};

/// Partitions hash to this many slots.
pub const SLOTS: u16 = 1 << 14;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Zero for the first. A timestamp is never issued twice, even by a catalog that was restored.
    pub version: Timestamp,
    /// In the order of their numbers.
    pub nodes: Vec<NodeRecord>,
    pub stores: Vec<StoreRecord>,
    /// In the order of their numbers.
    pub groups: Vec<Group>,
    /// The lowest numbers that have never been used.
    pub next_node: NodeId,
    pub next_group: GroupId,
    pub authorities: Vec<Authority>,
    /// Oldest first. They stay for good, because a request or a restored log may name any earlier shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub successions: Vec<Succession>,
    /// The shards that have been replaced or cancelled, as they last were. Nobody needs their files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<Group>,
    #[serde(default, skip_serializing_if = "Versions::are_first")]
    pub versions: Versions,
    /// Digests of the latest tokens to be revoked, oldest first. Every node keeps them for a catalog that goes back to old disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<String>,
    /// The ids of the stolen tokens, in order, likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stolen: Vec<String>,
    /// The zones in which groups are to be led, the best first. See [`Ranks`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<String>,
    /// An operator's word that no more coordinators than this are ever on [old disks](OldDisks) at once. Without it any minority may be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_disks: Option<u8>,
    /// Oldest first. They stay for good, because an id may have any date.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub growths: Vec<Growth>,
    /// A copy of [the cluster file's](ClusterFile::registrars), which an archive keeps for a restore.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registrars: Vec<String>,
    /// That the cluster file's note of [shared hosts](ClusterFile::shared_hosts) has held, for when addresses have changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared_hosts: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub name: String,
    /// As in [`NodeEntry`], like the next two.
    pub peer: String,
    pub api: String,
    pub zone: Option<String>,
    pub pool: Pool,
    /// It began as one, so it may hold any store's data.
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub was_spare: bool,
    /// It has held a shard that it holds no longer. A node with another layout may take it for a member of
    /// another shard, so messages to and from it name the one that they are about.
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub has_served: bool,
    /// An operator wants it emptied and removed.
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub is_leaving: bool,
}

/// Whose replicas a node may hold, and so how far it is trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pool {
    Coordinators,
    /// It indexes [`Layout::stores`].
    Store(usize),
    /// An idle store node, which any store may take.
    #[default]
    Spare,
    /// It is no longer part of the cluster. Its record keeps its name and number from being used again.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRecord {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: StoreKind,
    /// Its replicas are being told that their empty disks are new, and it gets no requests yet.
    pub is_forming: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub id: GroupId,
    /// `catalog`, `decision-0`, `seats-3`.
    pub name: String,
    pub kind: GroupKind,
    /// The node that holds each member. Their order sets their [`Ranks`].
    pub members: Membership,
    /// Those that a shard has of its store. The other groups have none.
    pub slots: Range<u16>,
    /// By member. It is empty until one of them changes hands.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tenures: Vec<Tenure>,
    /// It is one of [`Layout::retired`].
    #[serde(default, skip_serializing_if = "<&bool>::not")]
    pub is_retired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupKind {
    Catalog,
    Decision,
    /// `store` indexes [`Topology::stores`](crate::Topology::stores).
    Shard {
        store: usize,
        shard: usize,
    },
}

impl Group {
    pub fn store(&self) -> Option<usize> {
        if let GroupKind::Shard { store, .. } = self.kind { Some(store) } else { None }
    }
}

impl NodeRecord {
    pub fn entry(&self) -> NodeEntry {
        let Self { name, peer, api, zone, .. } = self.clone();
        NodeEntry { name, peer, api, zone }
    }
}

impl Layout {
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("plain data")
    }

    /// A hash of all but its version and its lists of tokens.
    pub fn arrangement(&self) -> u64 {
        let (version, revoked, stolen) = Default::default();
        let bare = Self { version, revoked, stolen, ..self.clone() };
        crate::partition_hash(&bare.to_json())
    }

    pub fn from_json(json: &[u8]) -> Result<Self, Invalid> {
        serde_json::from_slice(json).map_err(|error| Invalid::new("layout", error.to_string()))
    }

    /// The store and the slots of any shard that there is or has been.
    pub fn slots_of(&self, shard: GroupId) -> Option<(&StoreRecord, &Range<u16>)> {
        let group = match self.groups.binary_search_by_key(&shard, |it| it.id) {
            Ok(at) => &self.groups[at],
            Err(_) => self.retired.iter().find(|it| it.id == shard)?,
        };
        Some((&self.stores[group.store()?], &group.slots))
    }

    /// Together they have each slot of each open store once.
    pub fn serving_shards(&self) -> impl Iterator<Item = &Group> {
        let lineage = Lineage::of(self);
        let owners = self.groups.iter().filter(move |it| lineage.owns_its_slots(it.id));
        owners.filter(|it| it.store().is_some_and(|it| !self.stores[it].is_forming))
    }

    /// Whether that was a shard, whose rows others have taken over.
    pub fn has_retired(&self, shard: GroupId) -> bool {
        self.successions.iter().any(|it| it.stage.is_committed() && it.parents.contains(&shard))
            || shard < self.next_group && self.groups.iter().all(|it| it.id != shard)
    }

    /// Nodes are numbered in the file's order, spares last. The catalog is the first group, then come the decision
    /// groups, and then each store's shards.
    pub(crate) fn first(file: &ClusterFile) -> Result<Self, Invalid> {
        let (first, oldest, newest) =
            (file.first_version, ClusterVersion::FIRST, ClusterVersion::NEWEST);
        if !(oldest..=newest).contains(&first) {
            let problem = format!("this build opens only versions {oldest} to {newest}");
            return Err(Invalid::new("first_version", problem));
        }
        let versions = Versions { required: first, active: first };
        let (mut layout, mut numbers) = (Self { versions, ..Self::default() }, BTreeMap::new());
        for entry in &file.nodes {
            numbers.insert(&entry.name, layout.push_node(entry.clone(), Pool::Coordinators)?);
        }
        for entry in &file.spares {
            let is_coordinator = file.spare_coordinators.contains(&entry.name);
            layout.push_node(
                entry.clone(),
                if is_coordinator { Pool::Coordinators } else { Pool::Spare },
            )?;
        }
        if let Some(name) = file
            .spare_coordinators
            .iter()
            .find(|&it| file.spares.iter().all(|spare| spare.name != *it))
        {
            return Err(Invalid::new("spare_coordinators", format!("there is no spare `{name}`")));
        }
        layout.check_nodes()?;
        if !file.homes.is_empty() {
            NewHomes { zones: file.homes.clone() }.set_in(&mut layout)?;
        }
        let holders = |group: &str, names: &Members| {
            let missing = |name| invalid_group(group, format!("there is no node `{name}`"));
            let number = |name| numbers.get(name).copied().ok_or_else(|| missing(name));
            names.iter().map(number).collect::<Result<Vec<_>, _>>()
        };
        let catalog = holders("catalog", &file.catalog)?;
        layout.push_group("catalog".into(), GroupKind::Catalog, &catalog, 0..0)?;
        for (index, members) in file.decision_groups.iter().enumerate() {
            let name = format!("decision-{index}");
            let members = holders(&name, members)?;
            layout.push_group(name, GroupKind::Decision, &members, 0..0)?;
        }
        for entry in &file.stores {
            let shards = entry.shards.iter().enumerate();
            let shards = shards.map(|(shard, it)| holders(&shard_name(&entry.name, shard), it));
            let record =
                StoreRecord { name: entry.name.clone(), kind: entry.kind, is_forming: false };
            layout.push_store(record, &shards.collect::<Result<Vec<_>, _>>()?)?;
        }
        OldDisks { old_disks: file.old_disks }.set_in(&mut layout)?;
        layout.registrars.clone_from(&file.registrars);
        Ok(layout)
    }

    fn push_node(&mut self, entry: NodeEntry, pool: Pool) -> Result<NodeId, Invalid> {
        let id = self.next_node;
        self.next_node.0 =
            id.0.checked_add(1).ok_or_else(|| Invalid::new("node", "lists too many"))?;
        let NodeEntry { name, peer, api, zone } = entry;
        let (was_spare, has_served, is_leaving) = (pool == Pool::Spare, false, false);
        self.nodes.push(NodeRecord {
            id,
            name,
            peer,
            api,
            zone,
            pool,
            was_spare,
            has_served,
            is_leaving,
        });
        Ok(id)
    }

    /// Its shards share the slots evenly, and their holders join its pool.
    fn push_store(&mut self, record: StoreRecord, shards: &[Vec<NodeId>]) -> Result<(), Invalid> {
        let store = self.stores.len();
        let first_slot = |shard: usize| (shard * usize::from(SLOTS)).div_ceil(shards.len()) as u16;
        for (shard, holders) in shards.iter().enumerate() {
            let (name, kind) = (shard_name(&record.name, shard), GroupKind::Shard { store, shard });
            self.push_group(name, kind, holders, first_slot(shard)..first_slot(shard + 1))?;
            let taken = self.nodes.iter_mut().filter(|node| holders.contains(&node.id));
            taken.for_each(|node| node.pool = Pool::Store(store));
        }
        self.stores.push(record);
        Ok(())
    }

    fn push_group(
        &mut self,
        name: String,
        kind: GroupKind,
        holders: &[NodeId],
        slots: Range<u16>,
    ) -> Result<(), Invalid> {
        let is_shard = matches!(kind, GroupKind::Shard { .. });
        let sizes = if is_shard { "three" } else { "three, or five to twelve" };
        let Some(members) = Membership::new(holders).filter(|it| !is_shard || it.len() == 3) else {
            return Err(invalid_group(&name, format!("must have {sizes} members")));
        };
        let id = self.next_group;
        if id == GroupId::NONE {
            return Err(invalid_group(&name, "is one too many".into()));
        }
        self.next_group.0 += 1;
        self.groups.push(Group {
            id,
            name,
            kind,
            members,
            slots,
            tenures: Vec::new(),
            is_retired: false,
        });
        Ok(())
    }
}

fn shard_name(store: &str, shard: usize) -> String {
    format!("{store}-{shard}")
}

fn invalid_group(name: &str, problem: String) -> Invalid {
    Invalid::new(format!("group {name}"), problem)
}
