//! Splitting and merging shards.
//!
//! A shard's slots never change. New shards, its *heirs*, copy it and then replace it. A split has one *parent*
//! and two heirs, and a merge has two parents and one heir. In every layout, each slot has exactly one owner.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Group, GroupKind, Layout, Pool, Stage, Succession, shard_name, spares::Spares};
use crate::{ByGroup, GroupId, Invalid, NodeId, Topology};

/// An operator's request to split one shard, or to merge two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldShards {
    pub shards: Vec<String>,
    /// They are to stay as they are after all.
    #[serde(default)]
    pub cancel: bool,
}

impl OldShards {
    /// The succession of just these shards, if it has begun and has not been cancelled.
    pub fn succession<'a>(
        &self,
        topology: &'a Topology,
    ) -> Result<Option<&'a Succession>, Invalid> {
        let parents = Vec::from_iter(self.parents(topology)?.iter().map(|it| it.id));
        match parents.iter().find_map(|&it| topology.lineage().end_of(it)) {
            Some(other) if other.parents != parents => Err(refusal(other.describe(topology))),
            own => Ok(own),
        }
    }

    pub(super) fn replace_in(
        &self,
        layout: &mut Layout,
        topology: &Topology,
        spares: &[NodeId],
        unused: GroupId,
    ) -> Result<(), Invalid> {
        match (self.succession(topology)?, self.cancel) {
            (Some(_), false) | (None, true) => Ok(()),
            (Some(it), true) if it.stage.is_committed() => {
                Err(refusal(format!("it is too late to cancel: {}", it.describe(topology))))
            }
            (Some(it), true) => {
                layout.cancel(it);
                Ok(())
            }
            (None, false) => {
                layout.check_not_growing("shard")?;
                layout.next_group = layout.next_group.max(unused);
                layout.push_succession(&self.parents(topology)?, topology, spares)
            }
        }
    }

    fn parents<'a>(&self, topology: &'a Topology) -> Result<Vec<&'a Group>, Invalid> {
        if !(1..=2).contains(&self.shards.len()) {
            return Err(refusal("name one shard to split, or two to merge".into()));
        }
        let shards = || topology.shards().iter().chain(&topology.layout().retired);
        let named = |name: &String| {
            let missing =
                || format!("there is no shard `{name:.64}`. `ledgerline status` lists them");
            shards().find(|it| it.name == *name).ok_or_else(|| refusal(missing()))
        };
        let mut parents = self.shards.iter().map(named).collect::<Result<Vec<_>, _>>()?;
        parents.sort_by_key(|it| it.slots.start);
        Ok(parents)
    }
}

impl Succession {
    /// The layout in which it is cancelled, and has begun again with new heirs on some of those nodes.
    /// No group has had the id `unused`, or a later one.
    pub fn begun_again(
        &self,
        topology: &Topology,
        nodes: &[NodeId],
        unused: GroupId,
    ) -> Result<Layout, Invalid> {
        let mut layout = topology.layout().clone();
        layout.cancel(self);
        let cancelled = topology.with_layout(layout.clone())?;
        let parents = Vec::from_iter(self.parents.iter().map(|&it| cancelled.group(it)));
        layout.next_group = layout.next_group.max(unused);
        layout.push_succession(&parents, &cancelled, nodes)?;
        layout.check().map(|()| layout)
    }

    /// Such as "seats-0 is being split into seats-2 and seats-3".
    pub fn describe(&self, topology: &Topology) -> String {
        let [parents, heirs] = [&self.parents, &self.heirs].map(|shards| {
            Vec::from_iter(shards.iter().map(|&it| &*topology.group(it).name)).join(" and ")
        });
        let verb = match (self.parents.len(), self.stage.is_committed()) {
            (1, false) => "is being split",
            (1, true) => "has been split",
            (_, false) => "are being merged",
            (_, true) => "have been merged",
        };
        format!("{parents} {verb} into {heirs}")
    }
}

impl Layout {
    /// The succession must be one of this layout's.
    pub fn advance(&mut self, succession: &Succession, stage: Stage) -> &mut Succession {
        if stage == Stage::Done {
            self.retire(&succession.parents);
        }
        let own = self.successions.iter_mut().find(|it| *it == succession).expect("it is there");
        own.tries += u32::from(matches!(stage, Stage::Sealing(_)));
        own.stage = stage;
        own
    }

    /// Its parents go on as if it had never begun.
    pub fn cancel(&mut self, succession: &Succession) {
        assert!(!succession.stage.is_committed(), "the heirs may have had commits");
        self.successions.retain(|it| it != succession);
        self.retire(&succession.heirs);
    }

    fn retire(&mut self, shards: &[GroupId]) {
        for group in Vec::from_iter(self.groups.extract_if(.., |it| shards.contains(&it.id))) {
            group.members.into_iter().chain(group.predecessors()).for_each(|it| self.release(it));
            self.retired.push(Group { is_retired: true, ..group });
        }
    }

    fn push_succession(
        &mut self,
        parents: &[&Group],
        topology: &Topology,
        spares: &[NodeId],
    ) -> Result<(), Invalid> {
        parents.iter().try_for_each(|parent| check_parent(parent, topology))?;
        let (ranges, store) = (slots_of_heirs(parents)?, parents[0].store().expect("a shard"));
        let holders = Spares::place(topology, spares, ranges.len(), Some(store))?;
        let mut heirs = Vec::new();
        for (slots, holders) in ranges.into_iter().zip(holders) {
            let all = self.groups.iter().chain(&self.retired);
            let shard = all.filter(|it| it.store() == Some(store)).count();
            let name = shard_name(&self.stores[store].name, shard);
            heirs.push(self.next_group);
            self.push_group(name, GroupKind::Shard { store, shard }, &holders, slots)?;
            holders.into_iter().for_each(|node| self.node_mut(node).pool = Pool::Store(store));
        }
        let parents = parents.iter().map(|it| it.id).collect();
        let wraps = !self.versions.are_obsolete();
        self.successions.push(Succession {
            parents,
            heirs,
            stage: Stage::Forming,
            tries: 0,
            wraps,
            has_no_loss: false,
        });
        Ok(())
    }

    pub(super) fn check_successions(&self) -> Result<(), Invalid> {
        let live = self.groups.iter().map(|it| (it.id, it.store().map(|_| true)));
        let is_live =
            ByGroup::from_iter(live.chain(self.retired.iter().map(|it| (it.id, Some(false)))));
        let is_sound = |it: &Succession| {
            let is_done = it.stage == Stage::Done;
            matches!((it.parents.iter().max(), it.heirs.iter().min()), (Some(a), Some(b)) if a < b)
                && it.parents.iter().all(|&parent| is_live[parent] == Some(!is_done))
                && it.heirs.iter().all(|&heir| is_live[heir].is_some_and(|it| it || is_done))
        };
        let problem = "must lead from shards of the layout to later ones";
        self.successions
            .iter()
            .all(is_sound)
            .then_some(())
            .ok_or(Invalid::new("successions", problem))
    }
}

fn check_parent(parent: &Group, topology: &Topology) -> Result<(), Invalid> {
    let name = &parent.name;
    let problem = match topology.lineage().origin_of(parent.id) {
        Some(it) if it.stage != Stage::Done => {
            format!("{}. Wait for that to end", it.describe(topology))
        }
        _ if topology.find_group(parent.id).is_none() => format!("{name} was cancelled"),
        _ if topology.is_forming(parent) => format!("the store of {name} is still being added"),
        _ => return Ok(()),
    };
    Err(refusal(problem))
}

fn slots_of_heirs(parents: &[&Group]) -> Result<Vec<Range<u16>>, Invalid> {
    let (first, last) = (parents[0], parents[parents.len() - 1]);
    let slots = first.slots.start..last.slots.end;
    let middle = slots.start.midpoint(slots.end);
    let problem = match parents.len() {
        1 if slots.len() < 2 => format!("{} has only one slot", first.name),
        1 => return Ok(vec![slots.start..middle, middle..slots.end]),
        _ if first.id == last.id => {
            format!("only neighbours can be merged, and {} is named twice", first.name)
        }
        _ if first.store() != last.store() => {
            format!("{} and {} are shards of different stores", first.name, last.name)
        }
        _ if first.slots.end != last.slots.start => format!(
            "only neighbours can be merged, but {} has the slots {:?}, and {} has {:?}",
            first.name, first.slots, last.name, last.slots
        ),
        _ => return Ok(vec![slots]),
    };
    Err(refusal(problem))
}

fn refusal(problem: String) -> Invalid {
    Invalid::new("shard", problem)
}
