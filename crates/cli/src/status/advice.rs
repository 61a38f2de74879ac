//! Why a group has no leader, and what an operator can do about it.

use std::cmp::Reverse;

use ledgerline_model::overview::GroupStatus;
use ledgerline_model::status::{Halt, ReplicaStatus, Standing, Work};
use ledgerline_model::{Group, NodeId, Topology};

use super::View;
use crate::vouch::{flags_for, rebooted::table_reach, waits};

impl View<'_> {
    pub(super) fn why_waiting(&self, group: &Group, status: &GroupStatus) -> Option<String> {
        let halt = |node| Some((node, self.replica(group, node)?.halt()?));
        let stands =
            |it: &(_, _)| status.leader.is_none() || matches!(it.1, Halt::MissingBodies { .. });
        if let Some((node, halt)) = group.members.into_iter().filter_map(halt).find(stands) {
            return Some(self.why_halted(group, node, halt));
        }
        if status.leader.is_some() {
            let is_stuck = !self.health.serves(group) && !self.is_hidden(group);
            let why = "too few of its replicas answer and keep up. Start them, or see to their disks and links.";
            return is_stuck.then(|| why.into());
        }
        if self.is_hidden(group) {
            return None;
        }
        let mut replicas = group.members.iter().filter_map(|&node| self.replica(group, node));
        let awaited = replicas.find_map(|it| match &it.work {
            // A replica that only tries to refound the shard has other ways out, unless it may not stand.
            Work::Shard(stats) if it.leader.is_some() || it.storage.lacks_a_marked_entry => {
                stats.awaited.first()
            }
            _ => None,
        });
        if let Some(&awaited) = awaited {
            let name = &self.topology.group(awaited).name;
            return Some(format!("its new leader needs {name}, to fence the leaders before it."));
        }
        if let Some((leader, silent)) = self.members(group).roll_call() {
            if silent.contains(&Topology::CATALOG) {
                return Some(format!(
                    "a node that is in none of its groups has a later layout, so its disks may be \
                     old. Copy that node's `layout` file to a coordinator, and restart that one. Or \
                     give up the stores and commits that came since with `{}`.",
                    self.vouch(group, self.name(leader))
                ));
            }
            let silent = Vec::from_iter(silent.iter().map(|&it| &*self.topology.group(it).name));
            let (silent, leader) = (silent.join(" and "), self.name(leader));
            let serves =
                |it: &Group| self.status.of_group(&it.name).is_some_and(|it| it.leader.is_some());
            if group.id == Topology::CATALOG && !self.topology.decision_groups().iter().any(serves)
            {
                return Some(format!(
                    "it needs {silent}, to confirm that its disks are not old. Repair {silent}."
                ));
            } else if group.id == Topology::CATALOG {
                return Some(format!(
                    "it needs {silent}, to confirm that its disks are not old. Repair {silent}. Or, if \
                     no decision group has halted, risk stale reads with \
                     `ledgerline vouch --name {leader} --group {} --yes`.",
                    group.name
                ));
            } else if self.members(group).any(ReplicaStatus::is_contradicted).is_some() {
                return Some(format!(
                    "it has forgotten outcomes: a replica of {silent} knows of commits, a layout or a \
                     vouch that its disks lack. Start its other nodes or put back newer disks, or \
                     accept the loss with `{}`.",
                    self.vouch(group, leader)
                ));
            }
            return Some(format!(
                "its roll call needs {silent}, to confirm that its disks are not old. Bring back \
                 {silent}, or risk wrong outcomes with `{}`.",
                self.vouch(group, leader)
            ));
        }
        Some(self.why_no_election(group))
    }

    fn why_no_election(&self, group: &Group) -> String {
        let why = self.why_its_members_elect_nobody(group);
        match self.awaited_former_holder(group) {
            Some(holder) => format!(
                "its former holder {} may have the last copy of some commits. Start or reconnect \
                 that, and let its successor fetch its files. Only if they are gone for good: {why}",
                self.name(holder)
            ),
            None => why,
        }
    }

    fn awaited_former_holder(&self, group: &Group) -> Option<NodeId> {
        group.members.into_iter().find_map(|node| {
            let replica = self.replica(group, node)?;
            let is_empty =
                matches!(replica.standing, Standing::Suspect { .. }) && replica.last_index == 0;
            Some(group.tenure_of(node)?.testator().filter(|_| is_empty)?.0)
        })
    }

    fn why_its_members_elect_nobody(&self, group: &Group) -> String {
        let those = |wanted: fn(Option<&Standing>) -> bool| -> Vec<_> {
            let is_wanted = |node: &NodeId| wanted(self.replica(group, *node).map(|r| &r.standing));
            group.members.into_iter().filter(is_wanted).map(|node| self.name(node)).collect()
        };
        let down = those(|standing| standing.is_none());
        let lost = those(|standing| matches!(standing, Some(Standing::Suspect { lost: true, .. })));
        let suspect = those(|standing| matches!(standing, Some(Standing::Suspect { .. })));
        let behind = those(|standing| matches!(standing, Some(Standing::CatchingUp { .. })));
        let merit = |&node: &NodeId| {
            self.replica(group, node).map(|it| (!it.storage.has_lost_data, table_reach(it)))
        };
        let best_of = |names: &[&str]| {
            let named = group.members.into_iter().filter(|&it| names.contains(&self.name(it)));
            self.name(named.min_by_key(|it| Reverse(merit(it))).expect("there is one"))
        };
        let is_new = self.status.groups.iter().all(|group| group.term.0 == 0);
        let cure = self.members(group).cure();
        match (&down[..], &lost[..], &suspect[..]) {
            (_, [_, ..], _) if is_new => {
                "it has not been formed. Start every node, then run `ledgerline bootstrap`.".into()
            }
            _ if !group.members.quorums().goes_on_without(down.len()) => {
                format!("it has no majority. Start or reconnect {}.", down.join(" or "))
            }
            _ if self.members(group).any(|it| it.storage.is_forked).is_some() => {
                format!(
                    "it has two histories, since old disks have served clients. Either choice loses \
                     some commits. Choose a node that has the one to keep, and run \
                     `ledgerline vouch --name NAME --accept-loss --group {}`.",
                    group.name
                )
            }
            _ if let Some((node, replica)) = self.members(group).last_hollow() => {
                let name = self.name(node);
                let copying = those(|standing| standing == Some(&Standing::Copying))[0];
                let or_else = match table_reach(replica) {
                    0 => "No vouch can help".into(),
                    _ => format!(
                        "Or go on from the old table of {name}, without any commit since, with `{}`",
                        self.vouch(group, name)
                    ),
                };
                format!(
                    "no replica has a whole table, since {copying} was copying one when the others lost \
                     their data. Restore one of their disks. {or_else}."
                )
            }
            _ if lost.len() == group.members.len() => {
                let end = |node: &NodeId| self.replica(group, *node).map(|it| it.last_index);
                let furthest = group.members.into_iter().max_by_key(end).expect("it has members");
                match end(&furthest) {
                    Some(1..) => format!(
                        "every replica has lost data. Restore one of them, or accept the loss with `{}`.",
                        self.vouch(group, self.name(furthest))
                    ),
                    _ => "every replica has lost its disk. Restore one of them.".into(),
                }
            }
            _ if group.members.quorums().meets_every_quorum(lost.len()) => format!(
                "{} have {} lost data, perhaps the only copies of some commits. Restore a disk, or \
                 accept that risk with `{}`.",
                lost.join(" and "),
                if lost.len() == 2 { "both" } else { "all" },
                self.vouch(group, best_of(&lost))
            ),
            ([down, ..], _, [suspect, ..]) if let Some(cure) = cure => format!(
                "{suspect} cannot tell whether its disk is current until {down} answers. Start \
                 {down}, or risk losing commits with `{cure}`."
            ),
            ([down, ..], [], []) if let Some(cure) = cure => format!(
                "its replicas have heard of a log entry that only {down} may have. If this lasts, \
                 start {down}, or risk losing commits with `{cure}`."
            ),
            ([down, ..], _, [suspect, ..]) => format!(
                "{suspect} cannot tell whether its disk is current until {down} answers. Start \
                 {down}, or risk losing commits with `{}`.",
                self.vouch(group, suspect)
            ),
            ([], [], [suspect, ..]) if !behind.is_empty() => format!(
                "{suspect} cannot tell whether its disk is current, and {} has lost data. If this \
                 lasts and you know that {suspect} only rebooted, run `{}`.",
                behind[0],
                self.vouch(group, suspect)
            ),
            ([], [lost, ..], _) if let Some(cure) = cure => format!(
                "{lost} has lost data, and too few of the others can tell that their disks are \
                 current. If this lasts and you know that they only rebooted, run `{cure}`."
            ),
            (_, [], [])
                if !behind.is_empty()
                    && !group.members.quorums().goes_on_without(behind.len() + down.len()) =>
            {
                format!(
                    "{} have heard of a log entry that nobody has. If this lasts, go on without it \
                     with `{}`.",
                    behind.join(" and "),
                    self.vouch(group, best_of(&behind))
                )
            }
            _ if let Some(node) = self.members(group).any(has_only_rebooted) => {
                let name = self.name(node);
                format!(
                    "{name} cannot tell whether its disk is current, and too few of the others can say. \
                     If this lasts and you know that it only rebooted, run `{}`.",
                    self.vouch(group, name)
                )
            }
            _ if let Some(node) = self.members(group).stranded() => format!(
                "its replicas have heard of a commit that none of them has. If this lasts, and no disk \
                 can be brought back, accept the loss with `{}`.",
                self.vouch(group, self.name(node))
            ),
            _ if !lost.is_empty()
                && let Some(node) = self.members(group).any(is_only_behind) =>
            {
                format!(
                    "it waits for a log entry that only a lost disk had. If this lasts, accept that with \
                     `{}`.",
                    self.vouch(group, self.name(node))
                )
            }
            _ => "its replicas are electing a leader, or cannot reach each other.".into(),
        }
    }

    /// The command for that member. It speaks for the node's other replicas too, unless they run other risks.
    fn vouch(&self, group: &Group, name: &str) -> String {
        let node = self.topology.node_named(name).expect("it is a member");
        let flags_in = |group: &Group| {
            let (replica, members) = (self.replica(group, node)?, self.members(group));
            waits(node, replica, &members).then(|| flags_for(node, replica, &members))
        };
        let flags = flags_in(group).unwrap_or_default();
        let others = self.topology.groups_of(node).filter(|it| it.id != group.id);
        match others.filter_map(flags_in).all(|it| it == flags) {
            true => format!("ledgerline vouch --name {name}{flags}"),
            false => format!("ledgerline vouch --name {name}{flags} --group {}", group.name),
        }
    }

    fn why_halted(&self, group: &Group, node: NodeId, halt: Halt) -> String {
        let name = |group| &self.topology.group(group).name;
        let why = match halt {
            Halt::LogBehind { group, commits } => format!(
                "its disks lack {commits} commits of {} that they once had. Put back newer disks",
                name(group)
            ),
            Halt::FeedBehind { group, commits } => format!(
                "{} has forgotten {commits} commits that this shard has. Put back that group's \
                 newer disks and restart {}",
                name(group),
                self.name(node)
            ),
            Halt::Forgotten { shard, commits } => format!(
                "it has forgotten outcomes: {} alone has {commits} commits that it knows nothing \
                 of. Put back newer disks",
                name(shard)
            ),
            Halt::FewerOutcomes { shard } => format!(
                "it has forgotten outcomes: {} has counted more than it knows of, and clients may \
                 have been told them. Put back newer disks",
                name(shard)
            ),
            Halt::MissingBodies { shard } => format!(
                "too few of its disks are left to rebuild commits that {} may need. Start that shard \
                 and this group's other nodes, and put back their disks",
                name(shard)
            ),
            Halt::Diverged { transaction } => format!(
                "{transaction} has committed, and writes something else when it is run again. Unless \
                 a decision group has lost data, that is a bug. Go back to the build that committed it"
            ),
            Halt::Invalid { transaction } => format!(
                "{transaction} has committed, and fails when it is run again. Unless a decision \
                 group has lost data, that is a bug. Go back to the build that committed it"
            ),
        };
        let vouch = self.vouch(group, self.name(node));
        format!("it has HALTED, because {why}, or accept the loss with `{vouch}`.")
    }
}

fn is_only_behind(replica: &ReplicaStatus) -> bool {
    matches!(replica.standing, Standing::CatchingUp { .. }) && !replica.storage.has_lost_data
}

fn has_only_rebooted(replica: &ReplicaStatus) -> bool {
    matches!(replica.standing, Standing::Suspect { lost: false, .. })
}

#[cfg(test)]
mod tests {
    use ledgerline_local::{Host, Shape};
    use ledgerline_model::status::{NodeStatus, StorageStats};
    use ledgerline_model::{Term, overview::ClusterStatus};

    use super::*;

    /// What is said of a shard whose members stand so, each with so many entries and files in its table.
    fn advice(members: [(Standing, u64); 3]) -> String {
        advice_in(members, |_| {})
    }

    fn advice_in(members: [(Standing, u64); 3], change: fn(&mut Group)) -> String {
        let hosts = ["a", "b", "c"].map(|it| Host { name: it.into(), zone: None });
        let mut ports = 7_000..;
        let address = |host: &Host| format!("{}:{}", host.name, ports.next().unwrap());
        let file = Shape::Small.layout().cluster_file("test".into(), &hosts, &[], address);
        let topology = Topology::new(file.unwrap()).unwrap();
        let group = &mut topology.shards()[0].clone();
        change(group);
        let mut nodes = Vec::from_iter(topology.nodes().map(|_| None));
        for (node, (standing, table_runs)) in group.members.into_iter().zip(members) {
            let has_lost_data = matches!(standing, Standing::Suspect { lost: true, .. });
            let is_hollow = standing == Standing::Copying;
            let replicas = vec![ReplicaStatus {
                group: group.id,
                standing,
                term: Term(1),
                leader: None,
                serving: false,
                last_index: table_runs,
                applied_index: table_runs,
                storage: StorageStats {
                    table_runs,
                    has_lost_data,
                    is_hollow,
                    ..Default::default()
                },
                work: Work::Shard(Box::default()),
            }];
            let (reads, turns) = Default::default();
            nodes[usize::from(node.0)] = Some(NodeStatus {
                node,
                ready: false,
                replicas,
                reads,
                turns,
                generation_id_source: None,
                timers_failed: 0,
                is_backfilling: false,
                laggards: None,
                newest_version: Default::default(),
                layout: topology.version(),
            });
        }
        View::new(&topology, &ClusterStatus::new(&topology, nodes), &[]).why_no_election(group)
    }

    #[test]
    fn the_last_table_is_offered_only_if_there_is_one_and_no_better() {
        let lost = || (Standing::Suspect { lost: true, silent: Vec::new() }, 0);
        let [hollow, empty] = [1, 0].map(|runs| (Standing::Copying, runs));
        let said = advice([lost(), hollow.clone(), empty.clone()]);
        assert!(said.starts_with("no replica has a whole table, since seats-0b was"), "{said}");
        assert!(said.ends_with("`ledgerline vouch --name seats-0b --accept-loss`."), "{said}");
        let said = advice([lost(), lost(), empty]);
        assert!(said.ends_with("No vouch can help."), "{said}");
        let said = advice([lost(), hollow, (Standing::Sound, 1)]);
        assert!(!said.contains("whole table"), "{said}");
    }

    fn lost(entries: u64) -> (Standing, u64) {
        (Standing::Suspect { lost: true, silent: Vec::new() }, entries)
    }

    #[test]
    fn a_former_holder_comes_before_any_vouch() {
        let said = advice_in([lost(0), lost(0), (Standing::Sound, 1)], |group| {
            group.tenures.resize(3, Default::default());
            let tenure = &mut group.tenures[1];
            (tenure.is_new, tenure.follows) = (true, Some(Default::default()));
            tenure.predecessors.push(NodeId(0));
        });
        assert!(
            said.starts_with("its former holder coordinator-0 may have the last copy"),
            "{said}"
        );
    }

    #[test]
    fn an_old_disk_with_a_newer_table_is_preferred() {
        let said = advice([lost(0), (Standing::Copying, 1), lost(2)]);
        assert!(said.ends_with("`ledgerline vouch --name seats-0c --accept-loss`."), "{said}");
    }

    #[test]
    fn a_vouch_beside_a_newcomer_that_has_not_joined_is_printed_with_its_flag() {
        let members = || [lost(0), lost(0), (Standing::Sound, 1)];
        let said = advice(members());
        assert!(said.ends_with("`ledgerline vouch --name seats-0a`."), "{said}");
        let said = advice_in(members(), |group| {
            group.tenures.resize(3, Default::default());
            group.tenures[1].is_new = true;
        });
        assert!(said.ends_with("`ledgerline vouch --name seats-0a --accept-loss`."), "{said}");
    }
}
