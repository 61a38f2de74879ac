//! How many coordinators must return from a power cut, and how many of their disks may be old.

use std::fmt;

use itertools::Itertools;
use ledgerline_model::{Group, Topology};

/// Of the group that can do without the fewest.
#[derive(Debug)]
pub struct Resumption {
    needed: usize,
    size: usize,
    old_disks: usize,
    /// `None` if no limit is set.
    without_a_limit: Option<usize>,
    spares_any_zone: bool,
}

impl Resumption {
    pub fn of(topology: &Topology) -> Self {
        let old_disks = |group: &Group| {
            let limit = topology.layout().old_disks_of(group);
            limit.map_or(group.members.quorums().minority(), usize::from)
        };
        let needed = |group: &Group| match group.store() {
            Some(_) => group.members.quorums().majority(),
            None => group.members.quorums().needed_despite(old_disks(group)),
        };
        let can_spare = |group: &&Group| group.members.len() - needed(group);
        let spares_any_zone = topology.groups().iter().all(|group| {
            let zones = group.members.into_iter().map(|it| &topology.node(it).zone).counts();
            zones.into_iter().all(|(zone, lost)| zone.is_some() && lost <= can_spare(&group))
        });
        let groups = topology.coordinator_groups().iter();
        let group = groups.min_by_key(can_spare).expect("there is a catalog");
        let layout = topology.layout();
        Self {
            needed: needed(group),
            size: group.members.len(),
            old_disks: layout.old_disks.map_or(old_disks(group), usize::from),
            without_a_limit: layout.old_disks.map(|_| layout.most_old_disks().into()),
            spares_any_zone,
        }
    }
}

impl fmt::Display for Resumption {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { needed, size, old_disks, .. } = self;
        let zone = if self.spares_any_zone { ", so a zone may stay dead" } else { "" };
        write!(
            f,
            "A power cut needs no operator if {needed} of a group's {size} coordinators return{zone}. "
        )?;
        match self.without_a_limit {
            None => write!(
                f,
                "Up to {old_disks} may be on old disks: see `ledgerline old-disks --help`."
            ),
            Some(usual) => write!(
                f,
                "In exchange, confirmed commits can be lost if more than {old_disks} are on old disks or \
                 snapshots at once, where the default allows {usual}."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::cluster::ClusterFile;
    use ledgerline_model::layout::ClusterVersion;

    use super::*;

    fn said_of_twelve(old_disks: Option<u8>) -> String {
        let names = Vec::from_iter((0..12).map(|it| format!("{}-{it}", it % 3)));
        let mut file = ClusterFile::of_groups(names.clone(), vec![names], Vec::new());
        file.nodes.iter_mut().for_each(|node| node.zone = Some(node.name[..1].into()));
        (file.old_disks, file.first_version) = (old_disks, ClusterVersion::NEWEST);
        Resumption::of(&Topology::new(file).unwrap()).to_string()
    }

    #[test]
    fn it_says_what_each_limit_survives_and_what_it_gives_up() {
        for (old_disks, words) in [
            (None, "11 of a group's 12 coordinators return. Up to 5 may be"),
            (Some(3), "9 of a group's 12 coordinators return. In exchange"),
            (Some(2), "8 of a group's 12 coordinators return, so a zone may stay dead"),
            (Some(1), "can be lost if more than 1 are on old disks"),
        ] {
            let said = said_of_twelve(old_disks);
            assert!(said.contains(words), "{said}");
        }
    }
}
