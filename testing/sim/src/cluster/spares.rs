//! Machines and disks that come back from the past believing that they are current.
//!
//! Only the other members can expose those, and nothing can if none of them saw the seat go further.
//! So each lever here says whether they have.

use std::{collections::BTreeMap, mem, time::Duration};

use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId};

use super::platter::Directory;
use super::{Cluster, Doubt, Host};
use crate::trace;

/// A replica's files, with its witness.
pub struct Snapshot {
    files: Directory,
    witness: Option<Vec<u8>>,
    last_index: u64,
    generation: u32,
}

/// A machine that has been replaced, and is paused with its memory intact.
pub struct Original {
    node: NodeId,
    host: Host,
    generations: BTreeMap<GroupId, u32>,
}

impl Cluster {
    /// Whether one more harmed disk, this node's, would still leave the group a majority of good ones.
    pub fn can_spare(&mut self, node: NodeId, group: GroupId) -> bool {
        let members = self.topology.group(group).members;
        let others = members.into_iter().filter(|&member| member != node);
        others.filter(|&it| self.doubt(it, group) == Some(Doubt::Harmed)).count()
            < members.quorums().spare()
    }

    /// The same, of a disk that is beyond doubt so far.
    pub fn can_lose(&mut self, node: NodeId, group: GroupId) -> bool {
        self.doubt(node, group).is_none() && self.can_spare(node, group)
    }

    pub fn take_snapshot(&mut self, node: NodeId, group: GroupId) -> Option<Snapshot> {
        let replica = self.replica(node, group)?;
        let (last_index, generation) = (replica.last_index, replica.storage.generation);
        let mut drive = self.host(node).drive.state();
        let witness = drive.witnesses.get(&group).cloned();
        Some(Snapshot { files: drive.directory(group).copy(), witness, last_index, generation })
    }

    /// The witness is put back too if the others can do without its word. The node must be down.
    pub fn go_back(&mut self, node: NodeId, group: GroupId, snapshot: &Snapshot) {
        self.swap_files(node, group, snapshot.files.copy());
        if let Some(witness) = &snapshot.witness
            && self.is_seen_beyond(node, group, snapshot.last_index)
        {
            trace!(self.now, "{node} gets the witness of those files");
            let host = self.host(node);
            host.drive.state().witnesses.insert(group, witness.clone());
            host.gone_back.insert(group, snapshot.generation);
        }
    }

    /// Starts another machine in the node's place: on empty disks, or on copies of the original's.
    pub fn replace(&mut self, node: NodeId, is_empty: bool) -> Option<Original> {
        let replicas = self.all_replicas(node)?;
        if !replicas.iter().all(|replica| self.can_lose(node, replica.group))
            || !self.host(node).is_up()
        {
            return None;
        }
        trace!(self.now, "{node} is replaced; by an empty machine: {is_empty}");
        self.pause(node);
        let original = self.exchange(node, Host::default());
        for group in replicas.iter().map(|it| it.group) {
            if is_empty {
                self.swap_files(node, group, Directory::default());
            } else {
                let files = original.drive.state().directory(group).copy();
                *self.host(node).drive.state().directory(group) = files;
                self.host(node).doubt(group, Doubt::Rebooted);
            }
        }
        self.start(node);
        let generations = replicas.iter().map(|it| (it.group, it.storage.generation)).collect();
        Some(Original { node, host: original, generations })
    }

    /// The successor has caught up. It stops for good, and the original runs again.
    /// Otherwise nothing happens, and the original is handed back.
    pub fn bring_back(&mut self, original: Original, unnoticed: Duration) -> Option<Original> {
        let node = original.node;
        let is_ready = original.generations.keys().all(|&group| {
            let successor = self.replica(node, group);
            successor.is_some_and(|it| it.standing == Standing::Sound)
                && self.doubt(node, group).is_none()
                && self.can_spare(node, group)
        });
        let gained = self.gained_since(&original);
        if !is_ready || !gained.into_iter().all(|group| self.can_spare(node, group)) {
            return Some(original);
        }
        self.switch_back(original, unnoticed);
        None
    }

    /// The same, however far the successor has got.
    pub fn switch_back(&mut self, original: Original, unnoticed: Duration) {
        let node = original.node;
        trace!(self.now, "FAULT: the machine that {node} has replaced comes back");
        self.crash(node);
        let gained = self.gained_since(&original);
        for &group in gained.iter().chain(original.generations.keys()) {
            self.note_harm(node, group, false);
        }
        self.exchange(node, Host { came_back_at: Some(self.now), ..original.host });
        for group in gained {
            self.harmed_groups.insert(group);
            self.host(node).doubt(group, Doubt::Harmed);
        }
        for (group, generation) in original.generations {
            self.harmed_groups.insert(group);
            self.host(node).doubt(group, Doubt::Harmed);
            self.host(node).gone_back.insert(group, generation);
        }
        self.reconnect(node);
        self.resume_unaware(node, unnoticed);
    }

    /// Both machines stay alive, as on the two sides of a partition: the one that runs is paused, and the other runs.
    pub fn take_turns(&mut self, other: &mut Original) {
        let node = other.node;
        trace!(self.now, "FAULT: the other machine of {node} runs");
        self.pause(node);
        other.host = self.exchange(node, mem::take(&mut other.host));
        self.reconnect(node);
        self.resume(node, Duration::ZERO);
    }

    /// Whether a real node would exit now, and leave its place to the other machine.
    pub fn would_give_way(&mut self, node: NodeId) -> bool {
        self.process(node).is_some_and(|it| it.has_a_living_twin())
    }

    /// The groups that only the successor has files of. For those, the original's return is a wiped disk.
    fn gained_since(&self, original: &Original) -> Vec<GroupId> {
        let groups = self.topology.groups_of(original.node).map(|it| it.id);
        groups.filter(|group| !original.generations.contains_key(group)).collect()
    }

    /// Whether every other member with a good disk has logged that the node went beyond this index.
    /// So must each former holder that still has files. It may not know that it was replaced, and would make a
    /// majority with the node.
    fn is_seen_beyond(&mut self, node: NodeId, group: GroupId, index: u64) -> bool {
        let members = self.topology.group(group).members;
        let seat = members.iter().position(|&it| it == node).expect("a member");
        let has_seen =
            |host: &Host| host.marks.get(&group).is_some_and(|marks| marks[seat] > index);
        let is_seen = members.into_iter().filter(|&it| it != node).all(|other| {
            self.status(other);
            let host = self.host(other);
            host.doubts.get(&group) == Some(&Doubt::Harmed) || has_seen(host)
        });
        let has_log = |host: &Host| {
            let drive = host.drive.state();
            let directory = drive.directories.get(&group);
            directory.is_some_and(|it| it.files.keys().any(|name| name.starts_with("log-")))
        };
        let mut outsiders = (0..).zip(&self.hosts).filter(|it| !members.contains(&NodeId(it.0)));
        is_seen && outsiders.all(|(_, host)| !has_log(host) || has_seen(host))
    }

    /// The new machine inherits the faults that are still to be repaired.
    pub(super) fn exchange(&mut self, node: NodeId, new: Host) -> Host {
        self.idleness.note_exchanged(&self.topology, node);
        let host = self.host(node);
        let old = mem::replace(host, new);
        host.life = host.life.max(old.life) + 1;
        (host.disk_delay, host.rivals, host.stalled) =
            (old.disk_delay, old.rivals, old.stalled.clone());
        (host.clocks.skew_ms, host.clocks.jump_ms) = (old.clocks.skew_ms, old.clocks.jump_ms);
        host.drive.state().full = old.drive.state().full;
        host.was_sound = old.was_sound.clone();
        // Their steps were on the agenda of its earlier life.
        let lanes = host.process.iter_mut().flat_map(|it| it.lanes.values_mut());
        lanes.for_each(|queue| queue.is_moving = false);
        old
    }
}
