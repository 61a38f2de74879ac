//! Why a group has no leader, and what an operator can do about it.

use ledgerline_model::overview::GroupStatus;
use ledgerline_model::status::{Halt, ReplicaStatus, Standing, Work};
use ledgerline_model::{Group, NodeId, Topology};

use super::View;
use crate::vouch::flag_for;

impl View<'_> {
    pub(super) fn why_waiting(&self, group: &Group, status: &GroupStatus) -> Option<String> {
        if status.leader.is_some() {
            return None;
        }
        let halt = |node| Some((node, self.replica(group, node)?.halt()?));
        if let Some((node, halt)) = group.members.into_iter().find_map(halt) {
            return Some(self.why_halted(node, halt));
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
                let why = "a node that is in none of its groups has a later layout, so its disks may be \
                           old. Copy that node's `layout` file to a coordinator, and restart that one.";
                return Some(why.into());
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
                    "it has forgotten outcomes: a replica of {silent} has commits that it knows nothing \
                     of. Put back newer disks, or accept the loss with \
                     `ledgerline vouch --name {leader} --accept-loss`."
                ));
            }
            return Some(format!(
                "its roll call needs {silent}, to confirm that its disks are not old. Bring back \
                 {silent}, or risk wrong outcomes with `ledgerline vouch --name {leader} --yes`."
            ));
        }
        Some(self.why_no_election(group))
    }

    fn why_no_election(&self, group: &Group) -> String {
        let those = |wanted: fn(Option<&Standing>) -> bool| -> Vec<_> {
            let is_wanted = |node: &NodeId| wanted(self.replica(group, *node).map(|r| &r.standing));
            group.members.into_iter().filter(is_wanted).map(|node| self.name(node)).collect()
        };
        let down = those(|standing| standing.is_none());
        let lost = those(|standing| matches!(standing, Some(Standing::Suspect { lost: true, .. })));
        let suspect = those(|standing| matches!(standing, Some(Standing::Suspect { .. })));
        let behind = those(|standing| matches!(standing, Some(Standing::CatchingUp { .. })));
        let is_new = self.status.groups.iter().all(|group| group.term.0 == 0);
        let cure = self.members(group).cure();
        match (&down[..], &lost[..], &suspect[..]) {
            (_, [_, ..], _) if is_new => {
                "it has not been formed. Start every node, then run `ledgerline bootstrap`.".into()
            }
            _ if down.len() > group.members.minority() => {
                format!("it has no majority. Start or reconnect {}.", down.join(" or "))
            }
            _ if self.members(group).any(|it| it.storage.is_forked).is_some() => {
                "it has two histories, since old disks have served clients. Either choice loses some \
                 commits. Choose a node that has the one to keep, and run `ledgerline vouch --name NAME --accept-loss`."
                    .into()
            }
            _ if let Some((node, replica)) = self.members(group).last_hollow() => {
                let name = self.name(node);
                let or_else = match replica.storage.table_runs {
                    0 => "No vouch can help".into(),
                    _ => format!(
                        "Or go on from its old table, without any commit since, with `{}`",
                        self.vouch(group, name)
                    ),
                };
                format!(
                    "no replica has a whole table, since {name} was copying one when the others lost \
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
            (_, [first, ..], _) if lost.len() > group.members.minority() => format!(
                "{} have {} lost data, perhaps the only copies of some commits. Restore a disk, or \
                 accept that risk with `{}`.",
                lost.join(" and "),
                if lost.len() == 2 { "both" } else { "all" },
                self.vouch(group, first)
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
                 {down}, or risk losing commits with `{}`.", self.vouch(group, suspect)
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
                if !behind.is_empty() && behind.len() + down.len() > group.members.minority() =>
            {
                format!(
                    "{} have heard of a log entry that nobody has. If this lasts, release the one that \
                 only rebooted with `ledgerline vouch --even-if-behind --name NAME`.",
                    behind.join(" and ")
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
                 `ledgerline vouch --even-if-behind --name {}`.",
                    self.name(node)
                )
            }
            _ => "its replicas are electing a leader, or cannot reach each other.".into(),
        }
    }

    /// The command for that member.
    fn vouch(&self, group: &Group, name: &str) -> String {
        let replica = self.topology.node_named(name).and_then(|node| self.replica(group, node));
        let flag = replica.map_or("", |it| flag_for(it, &self.members(group)));
        format!("ledgerline vouch --name {name}{flag}")
    }

    fn why_halted(&self, node: NodeId, halt: Halt) -> String {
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
            Halt::Diverged { transaction } => format!(
                "{transaction} has committed, and writes something else when it is run again. Unless \
                 a decision group has lost data, that is a bug. Go back to the build that committed it"
            ),
            Halt::Invalid { transaction } => format!(
                "{transaction} has committed, and fails when it is run again. Unless a decision \
                 group has lost data, that is a bug. Go back to the build that committed it"
            ),
        };
        let name = self.name(node);
        format!(
            "it has HALTED, because {why}, or accept the loss with \
             `ledgerline vouch --name {name} --accept-loss`."
        )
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

    /// What is said of a shard whose members stand so, each with so many files in its table.
    fn advice(members: [(Standing, u64); 3]) -> String {
        let hosts = ["a", "b", "c"].map(|it| Host { name: it.into(), zone: None });
        let mut ports = 7_000..;
        let address = |host: &Host| format!("{}:{}", host.name, ports.next().unwrap());
        let file = Shape::Small.layout().cluster_file("test".into(), &hosts, &[], address);
        let topology = Topology::new(file.unwrap()).unwrap();
        let group = &topology.shards()[0];
        let mut nodes = Vec::from_iter(topology.nodes().map(|_| None));
        for (node, (standing, table_runs)) in group.members.into_iter().zip(members) {
            let has_lost_data = matches!(standing, Standing::Suspect { lost: true, .. });
            let replicas = vec![ReplicaStatus {
                group: group.id,
                standing,
                term: Term(1),
                leader: None,
                serving: false,
                last_index: 0,
                applied_index: 0,
                storage: StorageStats { table_runs, has_lost_data, ..Default::default() },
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
                newest_version: Default::default(),
                layout: topology.version(),
            });
        }
        View { topology: &topology, status: &ClusterStatus::new(&topology, nodes), refusing: &[] }
            .why_no_election(group)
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
}
