//! Which losses of hosts and zones leave every group of a cluster its majority.

use std::{collections::BTreeMap, fmt};

use itertools::Itertools;
use ledgerline_model::{Group, Topology, cluster::NodeEntry};

/// Computed from the cluster file alone, so it is true however the nodes were placed.
#[derive(Debug)]
pub struct Survival {
    /// The fewest hosts whose loss stops the catalog or a decision group.
    coordinators: Outage,
    /// The fewest whose loss stops a shard, if there is any shard.
    shards: Option<Outage>,
    /// By zone, the groups that its loss stops.
    zones: BTreeMap<String, Vec<String>>,
    /// The zone that has more than half of the coordinators. Timers and dates need half.
    most_clocks: Option<String>,
    /// How many coordinators hold replicas, and how many of them any group can spare.
    spare: (usize, usize),
}

#[derive(Debug)]
struct Outage {
    hosts: Vec<String>,
    group: String,
}

impl Survival {
    pub fn of(topology: &Topology) -> Self {
        let smallest = |groups: &[Group]| {
            groups.iter().map(|it| Outage::smallest(topology, it)).min_by_key(|it| it.hosts.len())
        };
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for group in topology.groups() {
            for (zone, lost) in nodes(topology, group).filter_map(|it| it.zone.clone()).counts() {
                let stopped = zones.entry(zone).or_default();
                stopped.extend(stops(group, lost).then(|| group.name.clone()));
            }
        }
        let clocks = topology.coordinators().iter().filter(|&&it| !topology.is_idle(it));
        let by_zone = clocks.clone().filter_map(|&it| topology.node(it).zone.clone()).counts();
        let most_clocks = by_zone.into_iter().find(|it| 2 * it.1 > clocks.clone().count());
        let spare =
            topology.coordinator_groups().iter().map(|it| it.members.quorums().spare()).min();
        Self {
            spare: (clocks.count(), spare.expect("there is a catalog")),
            most_clocks: most_clocks.map(|(zone, _)| zone),
            coordinators: smallest(topology.coordinator_groups()).expect("there is a catalog"),
            shards: smallest(topology.shards()),
            zones,
        }
    }

    /// `None` if any majority of the coordinators is enough.
    pub fn narrow_groups(&self) -> Option<String> {
        let (all, spare) = self.spare;
        (spare < (all - 1) / 2).then(|| {
            format!(
                "A majority of the {all} coordinators is not enough: losing {} can stop a group.",
                spare + 1
            )
        })
    }

    /// Each zone that the cluster cannot do without, and the first group that its loss stops.
    pub fn vital_zones(&self) -> impl Iterator<Item = (&String, &String)> {
        self.zones.iter().filter_map(|(zone, stopped)| Some((zone, stopped.first()?)))
    }
}

impl Outage {
    fn smallest(topology: &Topology, group: &Group) -> Self {
        let by_host = nodes(topology, group).map(NodeEntry::host).sorted().dedup_with_count();
        let (mut hosts, mut lost) = (Vec::new(), 0);
        for (replicas, host) in by_host.sorted_by(|a, b| b.0.cmp(&a.0)) {
            if !stops(group, lost) {
                hosts.push(host.to_owned());
                lost += replicas;
            }
        }
        Self { hosts, group: group.name.clone() }
    }
}

fn nodes<'a>(topology: &'a Topology, group: &Group) -> impl Iterator<Item = &'a NodeEntry> {
    group.members.into_iter().map(|node| topology.node(node))
}

fn stops(group: &Group, lost_replicas: usize) -> bool {
    !group.members.quorums().goes_on_without(lost_replicas)
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (last, others) = self.hosts.split_last().expect("a whole group has a majority");
        match others.len() {
            0 => write!(f, "may not survive the loss of one host. Losing {last}")?,
            1 => write!(f, "survive the loss of any 1 host. Losing {} and {last}", others[0])?,
            any => {
                let others = others.join(", ");
                write!(f, "survive the loss of any {any} hosts. Losing {others} and {last}")?;
            }
        }
        write!(f, " stops {}.", self.group)
    }
}

impl fmt::Display for Survival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "  The coordinators {}", self.coordinators)?;
        self.narrow_groups().iter().try_for_each(|it| write!(f, "\n  {it}"))?;
        self.shards.iter().try_for_each(|outage| write!(f, "\n  The stores {outage}"))?;
        if self.zones.is_empty() {
            f.write_str("\n  No zones were given, so losing one may stop everything.")?;
        }
        self.zones.iter().try_for_each(|(zone, stopped)| match &stopped[..] {
            [] if self.most_clocks.as_ref() == Some(zone) => {
                write!(
                    f,
                    "\n  Every group survives the loss of zone {zone}. But timers and dates stop."
                )
            }
            [] => write!(f, "\n  Everything survives the loss of zone {zone}."),
            [only] => write!(f, "\n  WARNING: losing zone {zone} stops {only}."),
            [first, ..] => {
                let count = stopped.len();
                write!(f, "\n  WARNING: losing zone {zone} stops {count} groups, such as {first}.")
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn a_zone_with_most_of_the_clocks_is_missed_though_no_group_needs_it() {
        let group = |third: &str| Vec::from(["east-0", "east-1", third].map(String::from));
        let groups = vec![group("west-1"), group("west-2")];
        let mut file = ClusterFile::of_groups(group("west-0"), groups, Vec::new());
        file.nodes.iter_mut().for_each(|node| node.zone = Some(node.name[..4].into()));
        let said = Survival::of(&Topology::new(file).unwrap()).to_string();
        assert!(said.contains("loss of zone west. But timers and dates stop."), "{said}");
    }
}
