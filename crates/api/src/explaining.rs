//! Explains one transaction, from the [notes](ledgerline_protocol::notes) that the coordinators have kept.
//!
//! Its gateway may have been any of them, and its group may have another leader by now. So all are asked.

use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_model::explain::{At, Explanation, SLOW, Step, StepName, WaitedFor};
use ledgerline_model::{Date, GroupId, NodeId, Topology, layout::ClusterVersion};
use ledgerline_protocol::notes::{Course, Notes, Receipt, TurnedAway, Wait};
use ledgerline_protocol::{Admin, Request, Response, TxnKey, Unavailable};

use crate::auth::caller::{Caller, Need};
use crate::{Api, STATUS_TIMEOUT, blame};

impl Api {
    /// The caller must be allowed to look the id up.
    pub(crate) async fn explain(&self, txn: TxnKey, caller: &Caller) -> Found {
        let topology = self.topology();
        let is_understood = topology.layout().versions.active >= ClusterVersion::EXPLANATIONS;
        let nodes = topology.coordinators().iter().filter(|&&it| is_understood || it == self.me);
        let ask = async |&node: &NodeId| match self
            .node
            .call(Request::Admin(node, Admin::Notes(txn)), STATUS_TIMEOUT)
            .await
        {
            Response::Notes(notes) => Some((node, *notes)),
            _ => None,
        };
        let all = Vec::from_iter(join_all(nodes.map(ask)).await.into_iter().flatten());
        let blamed = all.iter().find_map(|(_, it)| it.blamed.as_ref());
        let at = blamed.and_then(|it| blame::place(it.shard, it.names.as_ref(), caller, &topology));
        Found { explanation: Narrator { topology: &topology, caller, txn }.explain(&all), at }
    }
}

#[derive(Default)]
pub struct Found {
    pub explanation: Option<Explanation>,
    /// An earlier leader may know it, where the present one does not.
    pub at: Option<At>,
}

struct Narrator<'a> {
    topology: &'a Topology,
    caller: &'a Caller,
    txn: TxnKey,
}

impl Narrator<'_> {
    fn explain(&self, all: &[(NodeId, Notes)]) -> Option<Explanation> {
        let receipts = all.iter().filter_map(|(node, it)| Some((*node, it.receipt.as_ref()?)));
        let receipt = receipts.clone().max_by_key(|it| it.1.total);
        let course = all.iter().find_map(|(node, it)| Some((*node, it.course.as_ref()?)));
        let refusal = all.iter().flat_map(|it| &it.1.turned_away).max_by_key(|it| it.at_ms);
        let dates = [receipt.map(|it| it.1.began_ms), course.map(|it| it.1.began_ms)];
        let began_ms = dates.into_iter().flatten().chain(refusal.map(|it| it.at_ms)).min()?;

        let mut steps = Vec::new();
        match (receipt, course) {
            (_, Some((leader, course))) => {
                let led = Duration::from_micros(course.steps_us.map(u64::from).iter().sum());
                let forward =
                    |(node, it): (_, &Receipt)| self.forward(node, it.total.saturating_sub(led));
                steps.extend(receipt.map(forward));
                steps.extend(self.steps_of(leader, course));
            }
            (Some((gateway, it)), None) => {
                let rest = it.total.saturating_sub(it.last_sent);
                steps.push(self.forward(gateway, it.last_sent));
                steps.push(match refusal {
                    Some(refusal) => self.turned_away(refusal, rest),
                    None => self.decide(it, rest),
                });
            }
            (None, None) => steps.extend(refusal.map(|it| self.turned_away(it, Duration::ZERO))),
        }
        let longest = match (refusal, course) {
            (Some(_), None) => steps.last(),
            // Its reason matters more than its time.
            (_, Some((_, Course { is_silent: true, .. } | Course { wait: Some(_), .. })))
                if all.iter().any(|it| it.1.blamed.is_some()) =>
            {
                steps.iter().find(|it| it.step == StepName::Vote)
            }
            _ => steps.iter().max_by(|one, other| one.ms.total_cmp(&other.ms)),
        }?;
        let total_ms = (steps.iter().map(|it| it.ms).sum::<f64>() * 1e3).round() / 1e3;
        let mut summary = format!("{:.0} of {total_ms:.0} ms: {}.", longest.ms, longest.detail);
        if let (Some(refusal), Some(_)) = (refusal, course) {
            let earlier = self.turned_away(refusal, Duration::ZERO).detail;
            summary += &format!(" Before that, {earlier}.");
        }
        let origins = receipts.map(|it| it.1.origin);
        Some(Explanation {
            summary,
            began: Date(began_ms).to_string(),
            total_ms,
            steps,
            retry_of: origins.clone().find_map(|it| it.retry_of),
            traceparent: origins.clone().find_map(|it| it.trace).map(|it| it.to_string()),
        })
    }

    fn forward(&self, gateway: NodeId, took: Duration) -> Step {
        let (gateway, group) = (self.node(gateway), self.own_group());
        let detail = format!("{gateway} waited to reach a leader of {group}");
        step(StepName::Forward, took, of_groups([group]), detail)
    }

    fn decide(&self, receipt: &Receipt, took: Duration) -> Step {
        let group = self.own_group();
        let detail = match receipt.has_timed_out {
            true => format!("no leader of {group} answered before the timeout"),
            false => format!("the leader of {group} had it, and has kept no details"),
        };
        step(StepName::Decide, took, of_groups([group]), detail)
    }

    fn turned_away(&self, refusal: &TurnedAway, took: Duration) -> Step {
        let groups = Vec::from_iter(refusal.behind.iter().map(|&it| self.group(it)));
        let mut detail = match refusal.cause {
            Unavailable::TimedOut => "a copy ran out of time, and got no outcome".into(),
            cause => format!("a copy was turned away without an outcome, because {cause}"),
        };
        if !groups.is_empty() {
            detail += &format!(" (behind: {})", groups.join(", "));
        }
        step(StepName::Queue, took, of_groups(groups), detail)
    }

    fn steps_of(&self, leader: NodeId, course: &Course) -> [Step; 5] {
        let [queue, vote, stamp, log, tally] =
            course.steps_us.map(|it| Duration::from_micros(it.into()));
        let (leader, catalog) = (self.node(leader), self.group(Topology::CATALOG));
        let queued = format!("it queued at {leader}, the leader of {}", self.own_group());
        let tallier = course.tallier.map(|it| self.group(it));
        let tallied = match &tallier {
            Some(shard) => format!("it waited for any shard's disks, and {shard} was the first"),
            None => "it waited for any shard's disks, and none answered".into(),
        };
        [
            step(StepName::Queue, queue, WaitedFor::default(), queued),
            self.vote(course, vote),
            step(
                StepName::Timestamp,
                stamp,
                of_groups([catalog]),
                "it waited for the catalog".into(),
            ),
            self.log(&leader, course, log),
            step(StepName::Tally, tally, of_groups(tallier), tallied),
        ]
    }

    fn vote(&self, course: &Course, took: Duration) -> Step {
        // Whatever it waited for at another shard was over when this one fell silent.
        let wait =
            course.wait.as_deref().filter(|it| !course.is_silent || Some(it.0) == course.slowest);
        let (waited_for, mut detail) = match (wait, course.slowest.map(|it| self.group(it))) {
            (Some((shard, wait)), slowest) => {
                let (mut waited_for, mut detail) = self.wait(*shard, wait);
                if let Some(other) = slowest.filter(|_| course.slowest != Some(*shard)) {
                    detail += &format!(". It also waited long for shard {other}'s vote");
                    waited_for.groups.push(other);
                }
                (waited_for, detail)
            }
            (None, Some(shard)) if course.is_silent && took < SLOW => {
                (of_groups([shard.clone()]), format!("it ended before shard {shard} had voted"))
            }
            (None, Some(shard)) if course.is_silent => {
                (of_groups([shard.clone()]), format!("shard {shard} was silent, and never voted"))
            }
            (None, Some(shard)) => {
                (of_groups([shard.clone()]), format!("it waited longest for shard {shard}'s vote"))
            }
            (None, None) => (WaitedFor::default(), "no shard had voted".into()),
        };
        if course.attempts > 1 {
            detail += &format!(" ({} attempts)", course.attempts);
        }
        step(StepName::Vote, took, waited_for, detail)
    }

    fn wait(&self, shard: GroupId, wait: &Wait) -> (WaitedFor, String) {
        let at = blame::place(shard, wait.names(), self.caller, self.topology).unwrap_or_default();
        let is_operator = self.caller.may(Need::Monitor).is_ok();
        let (holder, in_line) = match *wait {
            Wait::Key(_, holder, count) => (holder, at.partition.is_some().then_some(count)),
            _ => (None, None),
        };
        let sees_its_own = self.caller.may_see_its_applications_ids() && at.partition.is_some();
        let may_see = |it: &TxnKey| is_operator || it.app == self.txn.app && sees_its_own;
        let held_by = holder.filter(may_see).map(|it| it.id);
        let (shard, a_key) =
            (self.group(shard), if at.partition.is_some() { "" } else { "a key in " });
        let mut detail = match (wait, held_by) {
            (Wait::Key(..), Some(id)) => format!("it waited for {a_key}{at}, which {id} held"),
            (Wait::Key(..), None) => {
                format!("it waited for {a_key}{at}, which another transaction held")
            }
            (Wait::Crowd(_), _) => format!("too many were waiting for {a_key}{at}"),
            (Wait::Seats(_), _) => format!("it waited for other buyers' seats, in {at}"),
            (Wait::Thread, _) => format!("shard {shard} was too busy to vote"),
            (Wait::Disk, _) => format!("shard {shard} had to read from its disk"),
            (Wait::Log, _) => format!("shard {shard} was behind in writing to its disks"),
        };
        detail.extend(in_line.map(|count| match count {
            ..2 => ". No other was in line".into(),
            _ => format!(". {count} were in line for it"),
        }));
        let At { partition, key, .. } = at;
        (WaitedFor { partition, key, held_by, in_line, ..of_groups([shard]) }, detail)
    }

    fn log(&self, leader: &str, course: &Course, took: Duration) -> Step {
        let (group, nodes) = (self.own_group(), course.late.iter().map(|&it| self.node(it)));
        let nodes = Vec::from_iter(nodes);
        let mut detail = format!("it waited for the disks of {group}");
        let followers = Vec::from_iter(nodes.iter().map(String::as_str).filter(|&it| it != leader));
        if !followers.is_empty() {
            detail += &format!(", and these followers were late: {}", followers.join(", "));
        }
        if let Some(sync_ms) = course.sync_ms {
            let slow = if followers.len() < nodes.len() { "had a slow disk, and " } else { "" };
            detail += &format!(". The leader, {leader}, {slow}took {sync_ms} ms for a write");
        }
        let waited_for = WaitedFor { nodes, sync_ms: course.sync_ms, ..of_groups([group]) };
        step(StepName::Log, took, waited_for, detail)
    }

    fn own_group(&self) -> String {
        self.group(self.topology.decision_group_of(self.txn.id))
    }

    /// Another coordinator may have a later layout.
    fn group(&self, id: GroupId) -> String {
        self.topology.recall_group(id).map_or_else(|| format!("group {id}"), |it| it.name.clone())
    }

    fn node(&self, id: NodeId) -> String {
        let name = self.topology.has_node(id).then(|| self.topology.node(id).name.clone());
        name.unwrap_or_else(|| format!("node {id}"))
    }
}

fn step(step: StepName, took: Duration, waited_for: WaitedFor, detail: String) -> Step {
    Step { step, ms: took.as_micros() as f64 / 1e3, waited_for, detail }
}

fn of_groups(groups: impl IntoIterator<Item = String>) -> WaitedFor {
    WaitedFor { groups: groups.into_iter().collect(), ..WaitedFor::default() }
}
