//! `ledgerline status`: who leads, who lags, and what each waiting group is waiting for.

mod advice;
mod backfills;
mod generation_ids;
mod hosts;
mod layouts;
pub mod losses;
mod restart;

use std::{io::Write, process::ExitCode, time::Duration};

use anyhow::Result;
use ledgerline_local::note;
use ledgerline_model::overview::{
    ClusterStatus, GroupStatus, Health, SOME_GROUP_WAITS, SOME_LOSS_STANDS,
};
use ledgerline_model::status::{LOCKS_CLEAR_WITHIN, ReplicaStatus, Standing};
use ledgerline_model::{Group, NodeId, Topology};

use crate::cluster::{ClusterArg, unnoted_removals};
use crate::survey::Survey;
use crate::table::table;
use crate::vouch::rebooted::Members;

/// Show nodes, leaders, lag and in-doubt transactions. Works while nodes are down. Exits with 3 if
/// some group has no leader, if no majority of it answers and keeps up, or if the layout cannot be fetched. Otherwise exits with 4 if some group has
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
    let timeout = Duration::from_millis(args.timeout_ms);
    let survey = crate::block_on(async {
        let mut survey = Survey::take(&args.cluster.client()?.with_timeout(timeout)).await?;
        if !args.before_restart.is_empty() {
            restart::watch_for_laggards(&mut survey).await;
        }
        Ok(survey)
    })?;
    survey.note_doubts();
    let (topology, status) = (survey.topology(), survey.status());
    let leaving = restart::nodes_named(topology, &args.before_restart)?;
    let view = View::new(topology, &status, &survey.refusing);
    let lacks_layout = survey.coordinator_ahead().is_some();
    let text = if args.json { view.json()? } else { view.table() };
    writeln!(std::io::stdout(), "{text}")?;
    // The file may have been a pipe, which cannot be read again.
    let unnoted = unnoted_removals(topology, args.cluster.path()).unwrap_or_default();
    if let Some(first) = unnoted.first() {
        note!(
            "The cluster file does not say that these nodes have been removed, so a Helm chart would still run them: \
             {}. `ledgerline host remove {first}` notes them all.",
            unnoted.join(" ")
        );
    }
    if !leaving.is_empty() {
        let unknown = lacks_layout.then(|| "the layout could not be fetched".into());
        let obstacles = view.health.obstacles_to_restarting(&leaving).chain(unknown);
        let (verdict, code) = match &Vec::from_iter(obstacles)[..] {
            [] => ("Safe to restart".into(), 0),
            obstacles => {
                (format!("NOT safe to restart: {}", obstacles.join("; ")), restart::NOT_SAFE)
            }
        };
        writeln!(std::io::stdout(), "{verdict}.")?;
        return Ok(code.into());
    }
    Ok(if lacks_layout || !topology.groups().iter().all(|it| view.health.serves(it)) {
        SOME_GROUP_WAITS.into()
    } else if status.groups.iter().any(|group| !group.losses.is_empty()) {
        SOME_LOSS_STANDS.into()
    } else {
        ExitCode::SUCCESS
    })
}

struct View<'a> {
    topology: &'a Topology,
    status: &'a ClusterStatus,
    health: Health<'a>,
    refusing: &'a [NodeId],
}

impl<'a> View<'a> {
    fn new(topology: &'a Topology, status: &'a ClusterStatus, refusing: &'a [NodeId]) -> Self {
        let health = Health::new(topology, status.nodes.iter().flat_map(|it| &it.status));
        Self { topology, status, health, refusing }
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
        lines.extend(ledgerline_local::Survival::of(self.topology).narrow_groups());
        lines.extend(crate::home::summary(self.topology, self.status));
        lines.push(ledgerline_local::Resumption::of(self.topology).to_string());
        lines.extend(backfills::summary(self.status));
        lines.extend(layouts::summary(self.status));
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
            Some(Standing::Sound) if self.health.is_out_of_step(group, node) => {
                "does not keep up".into()
            }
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

    /// A member that refuses the token may be the leader, so nothing shows that the group waits.
    fn is_hidden(&self, group: &Group) -> bool {
        group.members.iter().any(|member| self.refusing.contains(member))
    }

    fn groups(&self) -> impl Iterator<Item = (&Group, &GroupStatus)> {
        self.topology.groups().iter().zip(&self.status.groups)
    }

    fn members(&self, group: &Group) -> Members<'_> {
        Members::by(group, |node| self.replica(group, node))
    }

    fn replica(&self, group: &Group, node: NodeId) -> Option<&ReplicaStatus> {
        self.health.replica(group, node)
    }

    fn name(&self, node: NodeId) -> &str {
        &self.topology.node(node).name
    }
}

/// Sound replicas are no comfort to those who wait for a key.
fn old_lock(status: &GroupStatus) -> Option<String> {
    let age = Duration::from_millis(status.oldest_lock_ms);
    (age > LOCKS_CLEAR_WITHIN).then(|| {
        format!("a key has been LOCKED for {:.1} s: see `ledgerline locks`", age.as_secs_f64())
    })
}
