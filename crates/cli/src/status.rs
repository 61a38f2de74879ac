//! `ledgerline status`: who leads, who lags, and what each waiting group is waiting for.

mod generation_ids;
mod hosts;
pub mod losses;
mod restart;

use std::{io::Write, process::ExitCode, time::Duration};

use anyhow::{Result, bail};
use ledgerline_client::{Client, Error};
use ledgerline_model::overview::{ClusterStatus, GroupStatus, SOME_GROUP_WAITS, SOME_LOSS_STANDS};
use ledgerline_model::status::{Halt, LOCKS_CLEAR_WITHIN, ReplicaStatus, Standing, Work};
use ledgerline_model::{Group, NodeId, Rejection, Topology};

use crate::cluster::{ClusterArg, survey};
use crate::table::table;
use crate::vouch::{flag_for, rebooted::Members};

/// Show nodes, leaders, lag and in-doubt transactions. Works while nodes are down. Exits with 3 if
/// some group has no leader, or no majority of it answers. Otherwise exits with 4 if some group has
/// a loss that has not been cleared
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print everything that each node reports, for scripts
    #[arg(long)]
    json: bool,
    /// How long to wait for a node that does not answer
    #[arg(long, default_value_t = 1000)]
    timeout_ms: u64,
    /// Also say whether these nodes or hosts can be stopped or rebooted together now. It then exits
    /// with 0 if they can, and with 5 if not
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "json")]
    before_restart: Vec<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let topology = args.cluster.load_current()?;
    let leaving = restart::nodes_named(&topology, &args.before_restart)?;
    let timeout = Duration::from_millis(args.timeout_ms);
    let Survey { status, refusing } = crate::block_on(async {
        Survey::take(&args.cluster.client()?.with_timeout(timeout)).await
    })?;
    let view = View { topology: &topology, status: &status, refusing: &refusing };
    let text = if args.json { view.json()? } else { view.table() };
    writeln!(std::io::stdout(), "{text}")?;
    if !leaving.is_empty() {
        let (verdict, code) = match &restart::obstacles(&view, &leaving)[..] {
            [] => ("Safe to restart".into(), 0),
            obstacles => {
                (format!("NOT safe to restart: {}", obstacles.join("; ")), restart::NOT_SAFE)
            }
        };
        writeln!(std::io::stdout(), "{verdict}.")?;
        return Ok(code.into());
    }
    Ok(if !view.every_group_serves() {
        SOME_GROUP_WAITS.into()
    } else if status.groups.iter().any(|group| !group.losses.is_empty()) {
        SOME_LOSS_STANDS.into()
    } else {
        ExitCode::SUCCESS
    })
}

/// What the nodes say of themselves.
pub struct Survey {
    pub status: ClusterStatus,
    /// Those that are up, and do not take the caller's token.
    refusing: Vec<NodeId>,
}

impl Survey {
    /// Fails if no node gives a report.
    pub async fn take(client: &Client) -> Result<Self> {
        let (topology, mut answers) = (client.topology(), survey(client).await);
        if answers.iter().all(Result::is_err) {
            let (first, why) = (&topology.file().nodes[0], answers.remove(0).unwrap_err());
            bail!("no node answered. {} at {}: {why:#}", first.name, first.api);
        }
        let refuses = |(_, answer): &(NodeId, &Result<_>)| {
            let error = answer.as_ref().err().and_then(|it| it.downcast_ref());
            matches!(
                error,
                Some(Error::Rejected(Rejection::Unauthenticated | Rejection::Forbidden(_)))
            )
        };
        let refusing = topology.nodes().zip(&answers).filter(refuses).map(|it| it.0).collect();
        let status = ClusterStatus::new(topology, answers.into_iter().map(Result::ok).collect());
        Ok(Self { status, refusing })
    }
}

struct View<'a> {
    topology: &'a Topology,
    status: &'a ClusterStatus,
    refusing: &'a [NodeId],
}

impl View<'_> {
    /// A leader that has just lost its majority may not know it yet.
    fn every_group_serves(&self) -> bool {
        self.groups().all(|(group, status)| {
            let silent = group.members.into_iter().filter(|&it| self.replica(group, it).is_none());
            status.leader.is_some() && silent.count() <= group.members.minority()
        })
    }

    fn json(&self) -> Result<String> {
        let mut json = serde_json::to_value(self.status)?;
        for (index, (group, status)) in self.groups().enumerate() {
            let standings =
                group.members.map(|node| self.replica(group, node).map(|r| &r.standing));
            json["groups"][index]["standings"] = serde_json::to_value(standings)?;
            json["groups"][index]["waiting"] = self.why_waiting(group, status).into();
        }
        Ok(serde_json::to_string_pretty(&json)?)
    }

    fn table(&self) -> String {
        let rows = self.groups().map(|(group, status)| {
            let troubles = group.members.iter().flat_map(|&m| self.trouble(group, m));
            let loss = (!status.losses.is_empty()).then(|| "it went on from a LOSS".into());
            let troubles: Vec<_> = troubles.chain(old_lock(status)).chain(loss).collect();
            [
                status.name.clone(),
                status.leader.clone().unwrap_or("-".into()),
                status.term.to_string(),
                status.lag.to_string(),
                status.in_doubt.to_string(),
                if troubles.is_empty() { "all sound".into() } else { troubles.join("; ") },
            ]
        });
        let mut lines =
            vec![table(["GROUP", "LEADER", "TERM", "LAG", "IN DOUBT", "REPLICAS"], rows)];

        let ClusterStatus { nodes, in_doubt, .. } = self.status;
        let up = nodes.iter().filter(|node| node.status.is_some()).count();
        lines.push(format!("\n{}", hosts::summary(&self.status.layout)));
        lines.push(format!("\n{}", generation_ids::summary(self.status)));
        lines.extend(crate::upgrade::summary(self.status, self.topology.layout().versions));
        lines.push(format!("{up} of {} nodes answered. In doubt: {in_doubt}.", nodes.len()));
        for (group, status) in self.groups() {
            let why = self.why_waiting(group, status);
            lines.extend(why.map(|why| format!("{} waits: {why}", group.name)));
        }
        if !self.refusing.is_empty() {
            lines.push(format!(
                "{} nodes are up but refuse this token, so their groups may well be serving. During a \
                 change of keys, try the other root token. Vouch for nothing on this report.",
                self.refusing.len()
            ));
        }
        let waiting = self
            .groups()
            .filter(|(group, it)| it.leader.is_none() && it.term.0 > 0 && !self.is_hidden(group));
        // The longer command does all that the shorter does.
        if let Some(cure) = waiting.filter_map(|(group, _)| self.members(group).cure()).max() {
            lines.push(format!(
                "After a power cut, if no disk was restored from a backup or a snapshot, `{cure}` \
                 deals with every group at once. Without --yes it only says what that risks."
            ));
        }
        lines.extend(losses::report(self.status));
        lines.join("\n")
    }

    fn trouble(&self, group: &Group, node: NodeId) -> Option<String> {
        let replica = self.replica(group, node);
        let what = match replica.map(|replica| &replica.standing) {
            _ if replica.is_some_and(|replica| replica.halt().is_some()) => "has HALTED".into(),
            Some(Standing::Sound) => return None,
            None if self.refusing.contains(&node) => "refuses this token".into(),
            None => "does not answer".into(),
            Some(_) if group.tenure_of(node).is_some_and(|it| it.is_new) => {
                "is new, and is catching up".into()
            }
            Some(Standing::Suspect { lost: true, .. }) => "has an empty or incomplete disk".into(),
            Some(Standing::Suspect { .. }) if replica.is_some_and(ReplicaStatus::is_torn) => {
                "has a disk that may be old, and whose last write is torn or damaged".into()
            }
            Some(Standing::Suspect { lost: false, .. }) => "has a disk that may be old".into(),
            Some(Standing::Copying) => {
                "is copying a table, and counts for a majority meanwhile".into()
            }
            Some(Standing::CatchingUp { floor_index }) => {
                format!("is catching up to {floor_index}")
            }
        };
        Some(format!("{} {what}", self.name(node)))
    }

    /// Why a group has no leader, and what an operator can do about it.
    fn why_waiting(&self, group: &Group, status: &GroupStatus) -> Option<String> {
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

    /// A member that refuses the token may be the leader, so nothing shows that the group waits.
    fn is_hidden(&self, group: &Group) -> bool {
        group.members.iter().any(|member| self.refusing.contains(member))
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

    fn groups(&self) -> impl Iterator<Item = (&Group, &GroupStatus)> {
        self.topology.groups().iter().zip(&self.status.groups)
    }

    fn members(&self, group: &Group) -> Members<'_> {
        Members(group.members.map(|node| (node, self.replica(group, node))))
    }

    fn replica(&self, group: &Group, node: NodeId) -> Option<&ReplicaStatus> {
        let replicas = &self.status.of_node(self.name(node))?.replicas;
        replicas.iter().find(|replica| replica.group == group.id)
    }

    fn name(&self, node: NodeId) -> &str {
        &self.topology.node(node).name
    }
}

fn is_only_behind(replica: &ReplicaStatus) -> bool {
    matches!(replica.standing, Standing::CatchingUp { .. }) && !replica.storage.has_lost_data
}

fn has_only_rebooted(replica: &ReplicaStatus) -> bool {
    matches!(replica.standing, Standing::Suspect { lost: false, .. })
}

/// Sound replicas are no comfort to those who wait for a key.
fn old_lock(status: &GroupStatus) -> Option<String> {
    let age = Duration::from_millis(status.oldest_lock_ms);
    (age > LOCKS_CLEAR_WITHIN).then(|| {
        format!("a key has been LOCKED for {:.1} s: see `ledgerline locks`", age.as_secs_f64())
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_local::{Host, Shape};
    use ledgerline_model::Term;
    use ledgerline_model::status::{NodeStatus, StorageStats};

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
