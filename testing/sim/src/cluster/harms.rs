//! Which entries of a trail the faults have taken from more than a minority of the disks.
//!
//! The faults count a disk as repaired once its replica is sound, and may harm the next before it has fetched the trail
//! again. Nothing promises the entries that are lost so. No node is asked anything here, so no run changes.

use std::{collections::BTreeMap, ops::Range};

use ledgerline_model::{Group, GroupId, NodeId};
use ledgerline_storage::directory::TRAIL;

use super::{Cluster, Doubt};

/// By group, oldest first.
#[derive(Default)]
pub(crate) struct Harms(BTreeMap<GroupId, Vec<Harm>>);

struct Harm {
    seat: usize,
    /// The disk had no later entry: this is where the next leader to be seen had got to.
    through: Option<u64>,
    /// Damage costs the replica its files only when it is found, so `through` waits for the repair.
    rotten: Option<NodeId>,
    /// By seat: the intact files just before. Those of a disk that is still harmed may go at any time, and are left out.
    files: Vec<Vec<Range<u64>>>,
}

/// The cursors from which a read needs the file of the trail with this name.
pub fn cursors_of(name: &str) -> Option<Range<u64>> {
    let mut numbers = name.strip_prefix(TRAIL)?.split('-').map_while(|it| it.parse().ok());
    Some(numbers.next()?..numbers.next()?)
}

impl Harms {
    /// Whether a harm took a copy of the entry after this cursor, while a minority had yet to fetch it again.
    pub fn excuses(&self, group: &Group, cursor: u64) -> bool {
        let harms = self.0.get(&group.id).map_or(&[][..], Vec::as_slice);
        let reaches = |harm: &Harm| harm.through.is_none_or(|it| cursor < it);
        harms.iter().enumerate().any(|(at, harm)| {
            let has_file = |seat: usize| harm.files[seat].iter().any(|it| it.contains(&cursor));
            let may_be_in_its_log = harm.files[harm.seat].iter().all(|it| it.end <= cursor);
            let was_lost = |seat| harms[..at].iter().any(|it| it.seat == seat && reaches(it));
            let others = (0..group.members.len()).filter(|&seat| seat != harm.seat);
            (has_file(harm.seat) || may_be_in_its_log && reaches(harm))
                && others.filter(|&it| was_lost(it) && !has_file(it)).count()
                    >= group.members.quorums().spare()
        })
    }
}

impl Cluster {
    /// To be called before the node's files of that group go, or are damaged.
    pub(super) fn note_harm(&mut self, node: NodeId, group: GroupId, is_rot: bool) {
        if let Some(group) = self.topology.clone().find_group(group) {
            self.note_harm_in(group, node, is_rot);
        }
    }

    pub(super) fn note_harm_in(&mut self, group: &Group, node: NodeId, is_rot: bool) {
        let Some(seat) = group.member_of(node).filter(|_| group.store().is_none()) else { return };
        let files = |member| match self.host(member).doubts.get(&group.id) {
            Some(Doubt::Harmed) if member != node => Vec::new(),
            _ => self.intact_trail(member, group.id),
        };
        let files = group.members.into_iter().map(files).collect();
        let harm = Harm { seat, through: None, rotten: is_rot.then_some(node), files };
        self.harms.0.entry(group.id).or_default().push(harm);
    }

    pub(super) fn note_leaders_index(&mut self, group: GroupId, last_index: u64) {
        for harm in self.harms.0.get_mut(&group).into_iter().flatten() {
            let doubt = harm.rotten.and_then(|it| self.hosts[usize::from(it.0)].doubts.get(&group));
            if doubt != Some(&Doubt::Harmed) {
                harm.through.get_or_insert(last_index);
            }
        }
    }

    pub(crate) fn intact_trail(&mut self, node: NodeId, group: GroupId) -> Vec<Range<u64>> {
        let drive = self.host(node).drive.state();
        let files = drive.directories.get(&group).into_iter().flat_map(|it| &it.files);
        let intact = files.filter(|(_, file)| !file.content().is_damaged());
        intact.filter_map(|(name, _)| cursors_of(name)).collect()
    }
}
