//! The changes that an operator can make to a layout.
//!
//! A change says what is to be so. One that has been made already changes nothing, so it can be repeated.

use serde::{Deserialize, Serialize};

use super::{
    Layout, NodeRecord, OldDisks, OldHost, OldShards, Pool, SLOTS, StoreRecord, Versions,
    spares::Spares,
};
use crate::cluster::{NodeEntry, check_addresses, host_in};
use crate::{GroupId, Invalid, NodeId, StoreKind, Topology};

/// The most nodes that one change adds.
pub const NODES_PER_HOST: usize = 256;
/// Of a new store, node or zone. Names become parts of file names and of certificates' DNS labels.
const NAME_BYTES: usize = 48;
const ADDRESS_BYTES: usize = 260;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddHost(NewHost),
    /// With the spares that have just answered. The store is placed on no others.
    AddStore(NewStore, Vec<NodeId>),
    /// Its nodes are to be emptied, and then removed.
    RemoveHost(OldHost),
    /// The same as [`Self::AddHost`], but the new nodes are coordinators.
    AddCoordinators(NewHost),
    /// A split or a merge. The heirs are placed like a new store's shards.
    Replace(OldShards, Vec<NodeId>),
    /// The versions are to be at least these.
    Upgrade(Versions),
    SetHomes(super::NewHomes),
    OldDisks(OldDisks),
    AddGroups(super::MoreGroups),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewHost {
    pub spares: Vec<NodeEntry>,
    /// The certificate, in PEM, of whoever issued theirs, unless the cluster file names that one.
    pub authority: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewStore {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: StoreKind,
    pub shards: usize,
}

impl Change {
    /// The layout that results, still under the old version. No new group gets a number below `unused`.
    pub fn apply(&self, topology: &Topology, unused: GroupId) -> Result<Layout, Invalid> {
        let mut layout = topology.layout().clone();
        match self {
            Self::AddHost(host) => host.add_to(&mut layout, topology, Pool::Spare)?,
            Self::AddCoordinators(host) => {
                host.add_to(&mut layout, topology, Pool::Coordinators)?
            }
            Self::RemoveHost(host) => host.remove_from(&mut layout, topology)?,
            Self::Replace(shards, spares) => {
                shards.replace_in(&mut layout, topology, spares, unused)?
            }
            Self::SetHomes(homes) => homes.set_in(&mut layout)?,
            Self::Upgrade(versions) => layout.versions.raise_to(*versions),
            Self::OldDisks(limit) => limit.set_in(&mut layout)?,
            Self::AddGroups(more) => more.add_to(&mut layout, topology, unused)?,
            Self::AddStore(store, _) if store.is_in(topology)? => {}
            Self::AddStore(NewStore { name, kind, shards }, spares) => {
                layout.check_not_growing("name")?;
                let holders = Spares::place(topology, spares, *shards, None)?;
                let record = StoreRecord { name: name.clone(), kind: *kind, is_forming: true };
                layout.next_group = layout.next_group.max(unused);
                layout.push_store(record, &holders)?;
            }
        }
        layout.check().map(|()| layout)
    }
}

impl NewStore {
    /// Fails if it is neither there nor could be.
    fn is_in(&self, topology: &Topology) -> Result<bool, Invalid> {
        check_name("name", &self.name)?;
        if !(1..=usize::from(SLOTS)).contains(&self.shards) {
            return Err(Invalid::new("shards", format!("must be from 1 to {SLOTS}")));
        }
        let Some(store) = topology.store_named(&self.name) else { return Ok(false) };
        let (name, kind, shards) = (&store.name, store.kind, store.shards.len());
        if (kind, shards) != (self.kind, self.shards) {
            let problem = format!("there is a store {name}:{kind}:{shards} already");
            return Err(Invalid::new("name", problem));
        }
        Ok(true)
    }
}

impl NewHost {
    fn add_to(&self, layout: &mut Layout, topology: &Topology, pool: Pool) -> Result<(), Invalid> {
        if !(1..=NODES_PER_HOST).contains(&self.spares.len()) {
            return Err(Invalid::new("spares", format!("must be from 1 to {NODES_PER_HOST}")));
        }
        for (index, spare) in self.spares.iter().enumerate() {
            if layout.nodes.iter().all(|node| node.entry() != *spare) {
                check_newcomer(spare, layout, topology)
                    .map_err(|bad| bad.within("spares", index))?;
                layout.push_node(spare.clone(), pool)?;
            }
        }
        check_addresses(&Vec::from_iter(in_place(layout, topology).map(NodeRecord::entry)))?;
        self.add_authority(layout, topology)
    }
}

/// Without the nodes that have left their listed hosts, whose addresses another machine may take.
fn in_place<'a>(layout: &'a Layout, topology: &Topology) -> impl Iterator<Item = &'a NodeRecord> {
    layout
        .nodes
        .iter()
        .filter(|it| !topology.has_node(it.id) || topology.machine_of(it.id) == host_in(&it.peer))
}

fn check_newcomer(spare: &NodeEntry, layout: &Layout, topology: &Topology) -> Result<(), Invalid> {
    check_name("name", &spare.name)?;
    // Certificates cannot tell names apart by case alone.
    if layout.nodes.iter().any(|node| node.name.eq_ignore_ascii_case(&spare.name)) {
        return Err(Invalid::new("name", format!("there is another node `{}`", spare.name)));
    }
    for (field, text, most) in [
        ("peer", &*spare.peer, ADDRESS_BYTES),
        ("api", &spare.api, ADDRESS_BYTES),
        ("zone", spare.zone.as_deref().unwrap_or_default(), NAME_BYTES),
    ] {
        if text.len() > most {
            return Err(Invalid::too_large(field, most, "bytes"));
        }
    }
    let has_zones = layout.nodes.iter().any(|node| node.zone.is_some());
    let neighbour = in_place(layout, topology).find(|node| node.entry().host() == spare.host());
    let problem = match (&spare.zone, neighbour.and_then(|node| node.zone.as_ref())) {
        (None, _) if has_zones => "must be given, because the cluster's hosts have zones".into(),
        (Some(given), Some(zone)) if given != zone => format!("the host is in zone {zone}"),
        _ => return Ok(()),
    };
    Err(Invalid::new("zone", problem))
}

fn check_name(field: &str, name: &str) -> Result<(), Invalid> {
    if name.len() > NAME_BYTES || !super::check::is_plain(name) {
        let problem = format!("must be 1 to {NAME_BYTES} letters, digits, `-` and `_`");
        return Err(Invalid::new(field, problem));
    }
    Ok(())
}
