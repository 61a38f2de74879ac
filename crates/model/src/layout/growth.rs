//! Adding decision groups.
//!
//! An id's *home* is its hash, modulo the number of groups that there were at the id's own date. A *growth* adds groups
//! from a date on which no group has decided anything yet. So no id that has an outcome ever changes its home.
//!
//! `journal/more-decision-groups.md` has the argument, and `testing/models/growth.py` the model. Change that first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClusterVersion, Group, GroupKind, Layout, Stage};
use crate::{ByNode, GroupId, Invalid, Membership, NodeId, Timestamp, Topology};

/// Every shard's takeover asks each group, and every coordinator may follow them all.
const MOST_GROUPS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// In order. There is at least one.
    pub groups: Vec<GroupId>,
    pub stage: GrowthStage,
    /// How many dates have been proposed.
    pub tries: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrowthStage {
    /// The replicas are being told that their empty disks are new. Nobody needs the groups yet.
    Forming,
    /// Shards and readers of the logs must heed the groups, which decide nothing yet.
    Joined,
    /// No id of that date or later may be decided. `since` is the version of the layout that began this.
    Proposed { from_ms: u64, since: Timestamp },
    /// That proposal stands, so ids of that date or later are spread over all the groups.
    Switched { from_ms: u64, since: Timestamp },
}

/// An operator's request that there be so many decision groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoreGroups {
    pub count: usize,
    /// Even if a coordinator's memory budget is too small for them in the worst case.
    #[serde(default)]
    pub overcommit: bool,
}

impl Growth {
    pub fn last(&self) -> GroupId {
        self.groups[self.groups.len() - 1]
    }

    pub fn switch_ms(&self) -> Option<u64> {
        if let GrowthStage::Switched { from_ms, .. } = self.stage { Some(from_ms) } else { None }
    }

    /// Whether it can have come from the earlier one.
    pub(crate) fn continues(&self, earlier: &Self) -> bool {
        self.groups == earlier.groups
            && match earlier.stage {
                GrowthStage::Forming => true,
                GrowthStage::Switched { .. } => self.stage == earlier.stage,
                _ => self.stage != GrowthStage::Forming,
            }
    }
}

impl Layout {
    /// The one that has yet to switch.
    pub fn growth_under_way(&self) -> Option<&Growth> {
        self.growths.last().filter(|it| it.switch_ms().is_none())
    }

    /// Whether it is a decision group that nobody needs yet.
    pub fn has_yet_to_join(&self, group: GroupId) -> bool {
        let is_forming = |it: &&Growth| it.stage == GrowthStage::Forming;
        self.growths.last().filter(is_forming).is_some_and(|it| it.groups.contains(&group))
    }

    /// The catalog, and then the decision groups that have joined.
    pub fn coordinator_groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|it| it.store().is_none() && !self.has_yet_to_join(it.id))
    }

    /// The last decision group that has joined since the first layout.
    pub fn last_joined(&self) -> Option<GroupId> {
        self.growths.iter().rfind(|it| it.stage != GrowthStage::Forming).map(Growth::last)
    }

    /// A growth must be under way.
    pub fn advance_growth(&mut self, stage: GrowthStage) {
        let growth = self.growths.last_mut().expect("one is under way");
        growth.tries += u32::from(matches!(stage, GrowthStage::Proposed { .. }));
        growth.stage = stage;
    }

    /// Groups are numbered in the order in which they begin to serve, and old disks are exposed by that.
    pub(super) fn check_not_growing(&self, field: &str) -> Result<(), Invalid> {
        let problem = "decision groups are being added. Wait for that to end";
        self.growth_under_way().map_or(Ok(()), |_| Err(Invalid::new(field, problem)))
    }

    pub(super) fn check_growths(&self) -> Result<(), Invalid> {
        let deciding = self.groups.iter().filter(|it| it.kind == GroupKind::Decision);
        let deciding = Vec::from_iter(deciding.map(|it| it.id));
        let added = Vec::from_iter(self.growths.iter().flat_map(|it| it.groups.clone()));
        let dates = self.growths.iter().map(|it| it.switch_ms().unwrap_or(u64::MAX));
        let is_sound = self.growths.iter().all(|it| !it.groups.is_empty())
            && deciding[1..].ends_with(&added)
            && dates.is_sorted_by(|one, next| one < next);
        let problem = "must add the last decision groups, at rising dates";
        is_sound.then_some(()).ok_or(Invalid::new("growths", problem))
    }
}

impl MoreGroups {
    pub(super) fn add_to(
        &self,
        layout: &mut Layout,
        topology: &Topology,
        unused: GroupId,
    ) -> Result<(), Invalid> {
        let present = deciding(layout).count();
        if self.count == present {
            return Ok(());
        }
        self.check(present, topology)?;
        layout.next_group = layout.next_group.max(unused);
        let mut groups = Vec::new();
        for index in present..self.count {
            let members = place(layout, topology)?;
            groups.push(layout.next_group);
            layout.push_group(format!("decision-{index}"), GroupKind::Decision, &members, 0..0)?;
        }
        layout.growths.push(Growth { groups, stage: GrowthStage::Forming, tries: 0 });
        Ok(())
    }

    fn check(&self, present: usize, topology: &Topology) -> Result<(), Invalid> {
        let (layout, coordinators) = (topology.layout(), topology.coordinators());
        let succession = layout.successions.iter().find(|it| it.stage != Stage::Done);
        let problem = if self.count < present {
            format!("there are {present} decision groups already, and none can be removed")
        } else if self.count > coordinators.len().min(MOST_GROUPS) {
            let most = coordinators.len().min(MOST_GROUPS);
            format!("must be at most {most}: one for each coordinator, up to {MOST_GROUPS}")
        } else if layout.versions.active < ClusterVersion::GROWTHS {
            "the cluster's version is too old. Run `ledgerline upgrade finish` first".into()
        } else if let Some(succession) = succession {
            format!("{}. Wait for that to end", succession.describe(topology))
        } else if let Some(store) = layout.stores.iter().find(|it| it.is_forming) {
            format!("the store {} is being added. Wait for that to end", store.name)
        } else if let Some(&node) = coordinators.iter().find(|&&it| topology.is_leaving(it)) {
            format!("{} is being removed. Wait for that to end", topology.node(node).name)
        } else {
            return layout.check_not_growing("count");
        };
        Err(Invalid::new("count", problem))
    }
}

fn deciding(layout: &Layout) -> impl Iterator<Item = &Group> + Clone {
    layout.groups.iter().filter(|it| it.kind == GroupKind::Decision)
}

/// A new group has the members of an old one, or all but one of them and another of the same zone. So it outlasts
/// whatever that one does. Its first member leads the fewest groups, of those in a zone that has such a leader.
fn place(layout: &Layout, topology: &Topology) -> Result<Membership, Invalid> {
    let leader_of = |it: &Group| {
        topology.find_group(it.id).map_or(it.members[0], |it| topology.ranks().preferred_leader(it))
    };
    let (mut leads, mut holds) = (ByNode::<usize>::default(), ByNode::<usize>::default());
    for group in layout.groups.iter().filter(|it| it.store().is_none()) {
        leads[leader_of(group)] += if group.kind == GroupKind::Decision { 2 } else { 1 };
        group.members.iter().for_each(|&node| holds[node] += 1);
    }
    let zone = |node| &topology.node(node).zone;
    let zones = BTreeSet::from_iter(deciding(layout).map(|it| zone(leader_of(it))));
    let led_by = |leader: NodeId, old: &Group| {
        let mut members = old.members;
        let is_neighbour = |&it: &NodeId| topology.host_of(it) == topology.host_of(leader);
        let busiest = || {
            let seats = (0..members.len()).filter(|&at| zone(members[at]) == zone(leader));
            seats.max_by_key(|&at| holds[members[at]])
        };
        let seat = members.iter().position(is_neighbour).or_else(busiest)?;
        members[seat] = leader;
        members.rotate_left(seat);
        Some(members)
    };
    let leaders = topology.coordinators().iter().filter(|&&it| zones.contains(zone(it)));
    let choices = leaders.flat_map(|&it| deciding(layout).filter_map(move |old| led_by(it, old)));
    let load = |members: &Membership| members.iter().map(|&it| holds[it]).sum::<usize>();
    let best = choices.min_by_key(|members| (leads[members[0]], load(members)));
    best.ok_or_else(|| Invalid::new("count", "no coordinator can lead another group"))
}
