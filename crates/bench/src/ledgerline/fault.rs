//! Faults at set times of a run, for a cluster that the benchmark started.

use std::{fs, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_local::LocalCluster;
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::status::Work;
use ledgerline_model::{NodeId, Topology};

const BUSIEST: &str = "busiest";

/// Written `20s:kill:TARGET`, `20s:kill-majority:TARGET`, `20s:pause:TARGET`, `30s:restart`,
/// `30s:restart-empty` or `30s:resume`. A target is a node, a group (its leader then), or `busiest`
/// (the leader of the shard that has had the most work in the run). The last three act on every
/// node that is down.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub at: Duration,
    action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Action {
    Kill(String),
    /// The target, and one more member of its group.
    KillMajority(String),
    Pause(String),
    Restart {
        empty: bool,
    },
    Resume,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let fields: Vec<_> = text.split(':').collect();
        let action = match fields[1..] {
            ["kill", target] => Action::Kill(target.into()),
            ["kill-majority", target] => Action::KillMajority(target.into()),
            ["pause", target] => Action::Pause(target.into()),
            ["restart"] => Action::Restart { empty: false },
            ["restart-empty"] => Action::Restart { empty: true },
            ["resume"] => Action::Resume,
            _ => bail!(
                "after the time, write kill:TARGET, kill-majority:TARGET, pause:TARGET, restart, \
                 restart-empty or resume"
            ),
        };
        let seconds = fields[0].strip_suffix('s').and_then(|seconds| seconds.parse().ok());
        let at = Duration::try_from_secs_f64(seconds.context("write the time like 20s or 1.5s")?)?;
        Ok(Self { at, action })
    }
}

impl Fault {
    pub(super) fn check(&self, topology: &Topology, length: Duration) -> Result<()> {
        ensure!(
            self.at <= length,
            "a fault at {:?} would come after the run's {length:?}",
            self.at
        );
        if let Action::Kill(target) | Action::KillMajority(target) | Action::Pause(target) =
            &self.action
        {
            let is_group = topology.groups().iter().any(|group| group.name == *target);
            let known = target == BUSIEST || is_group || topology.node_named(target).is_some();
            ensure!(
                known,
                "a fault's target is a node, a group or `{BUSIEST}`, and not `{target}`"
            );
        }
        Ok(())
    }
}

/// The nodes that are down without having been `killed`, each with its last words.
pub(super) fn stopped(cluster: &LocalCluster, killed: &[NodeId]) -> Vec<(NodeId, String)> {
    let story = |node| {
        let (name, log) = (&cluster.topology().node(node).name, cluster.log_tail(node));
        (node, format!("found that {name} had stopped BY ITSELF. Its log ends:\n{log}"))
    };
    let down = cluster.topology().nodes().filter(|&node| cluster.pid(node).is_none());
    down.filter(|node| !killed.contains(node)).map(story).collect()
}

/// Carries out faults, and remembers what they left down.
pub(super) struct Saboteur<'a> {
    cluster: &'a LocalCluster,
    note: &'a dyn Fn(String),
    /// From the start of the run, so that loading does not count as being busy.
    first_status: Option<ClusterStatus>,
    killed: Vec<NodeId>,
    paused: Vec<NodeId>,
}

impl<'a> Saboteur<'a> {
    pub fn new(
        cluster: &'a LocalCluster,
        first_status: Option<ClusterStatus>,
        note: &'a dyn Fn(String),
    ) -> Self {
        Self { cluster, note, first_status, killed: Vec::new(), paused: Vec::new() }
    }

    pub fn inject(
        &mut self,
        fault: &Fault,
        status: impl Fn() -> Option<ClusterStatus>,
    ) -> Result<()> {
        match &fault.action {
            Action::Kill(target) => {
                let (node, who) = self.find(target, status);
                self.kill(node, &who);
            }
            Action::KillMajority(target) => {
                let (node, who) = self.find(target, status);
                let topology = self.cluster.topology();
                let mut members = topology.groups_of(node).flat_map(|group| group.members);
                let other = members.find(|&other| other != node).expect("a node is in a group");
                self.kill(node, &who);
                self.kill(other, &topology.node(other).name);
            }
            Action::Pause(target) => {
                let (node, who) = self.find(target, status);
                self.cluster.pause(node);
                self.paused.push(node);
                (self.note)(format!("paused {who}"));
            }
            Action::Restart { empty } => self.restart(*empty)?,
            Action::Resume => self.resume(),
        }
        Ok(())
    }

    /// Brings back every node, and owns up to any that stopped without being told to.
    pub fn heal(mut self) -> Result<()> {
        for (node, story) in stopped(self.cluster, &self.killed) {
            (self.note)(story);
            self.killed.push(node);
        }
        self.resume();
        self.restart(false)
    }

    fn kill(&mut self, node: NodeId, who: &str) {
        self.cluster.kill(node);
        self.killed.push(node);
        (self.note)(format!("killed {who}"));
    }

    fn restart(&mut self, empty: bool) -> Result<()> {
        for node in std::mem::take(&mut self.killed) {
            if empty {
                fs::remove_dir_all(self.cluster.data_dir(node))?;
            }
            self.cluster.start_node(node)?;
            let disk = if empty { " with an empty disk" } else { "" };
            (self.note)(format!("restarted {}{disk}", self.name(node)));
        }
        Ok(())
    }

    fn resume(&mut self) {
        for node in std::mem::take(&mut self.paused) {
            self.cluster.resume(node);
            (self.note)(format!("resumed {}", self.name(node)));
        }
    }

    /// The node, and how to speak of it.
    fn find(&self, target: &str, status: impl Fn() -> Option<ClusterStatus>) -> (NodeId, String) {
        let topology = self.cluster.topology();
        if let Some(node) = topology.node_named(target) {
            return (node, target.into());
        }
        let status = status();
        let messages = |status: &Option<ClusterStatus>, node: &NodeId| {
            let node = status.as_ref()?.of_node(&topology.node(*node).name)?;
            let Work::Shard(stats) = &node.replicas.first()?.work else { return None };
            Some(stats.messages)
        };
        let work = |node: &NodeId| {
            let before = messages(&self.first_status, node).unwrap_or(0);
            messages(&status, node).unwrap_or(0).saturating_sub(before)
        };
        let named = topology.groups().iter().find(|group| group.name == target);
        let shards = topology.shards().iter();
        let busiest = shards.max_by_key(|shard| shard.members.iter().map(work).sum::<u64>());
        let group = named.or(busiest).expect("there is a shard");

        let leader =
            status.as_ref().and_then(|status| status.of_group(&group.name)?.leader.as_ref());
        let leader = leader.and_then(|leader| topology.node_named(leader));
        let (node, how) =
            leader.map_or((group.members[0], "a member"), |node| (node, "the leader"));
        (node, format!("{}, {how} of {}", self.name(node), group.name))
    }

    fn name(&self, node: NodeId) -> &str {
        &self.cluster.topology().node(node).name
    }
}
