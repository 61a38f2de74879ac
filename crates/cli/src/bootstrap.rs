//! `ledgerline bootstrap`: forms a new cluster's groups, once.
//!
//! An empty disk may be new or may have lost everything, and forming a lost group anew would sell
//! its seats again. So this must never mistake a loss for a bootstrap that was cut short.
//!
//! A group forms only after three or more replicas have been told that they are new. Two of *every*
//! group are told before the third of *any*. Once anything has formed, a group that is still to form
//! therefore has two told replicas, and a group that lost its disks has none.
//!
//! The first nodes' disks are not the only evidence. Every replica may since have moved to other nodes,
//! so nothing is formed while any node is silent, or is missing from the operator's cluster file.
//! All of those files may be from before the other nodes were added. So a mark is left beside the operator's,
//! and a node refuses if some node that its own lacks has called it. Failing both, only the file's age tells.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::status::{NodeStatus, ReplicaStatus, Standing};
use ledgerline_model::{Date, Group, Membership, NodeId, Term, Topology, TxnId};

use crate::{cluster::ClusterArg, survey::survey};

/// For the next group to elect its first leader, which takes a fraction of a second on an idle machine.
const ELECTION_PATIENCE: Duration = Duration::from_secs(15);
/// A cluster that runs calls its first coordinator at least once a second.
const CALLS_COME_WITHIN: Duration = Duration::from_millis(1_500);
/// An install script that is run later than this after `init` is more likely to be a rerun than the first.
const FORMED_WITHIN: Duration = Duration::from_secs(7 * 24 * 3_600);

/// Form a new cluster's groups. Every node must be running, spares too. Safe to repeat if it was cut short
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Succeed, doing nothing, if the cluster has been formed already
    #[arg(long)]
    if_new: bool,
    /// Form it although the cluster file was made over a week ago. If it has served before, its seats are sold again
    #[arg(long)]
    never_formed: bool,
    /// For `dev`, which has just made the file: no earlier cluster can call
    #[arg(long, hide = true)]
    file_is_new: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disk {
    Empty,
    Told,
    Used,
}

#[derive(Debug, PartialEq, Eq)]
enum Plan {
    /// The groups, by index, that are still to form.
    Form(Vec<usize>),
    Formed,
    Lost(usize),
}

type Answer = (NodeId, Result<NodeStatus>);

pub fn run(args: Args) -> Result<()> {
    let topology = args.cluster.load()?;
    let (mark, id) = (args.cluster.path().with_extension("formed"), &topology.file().id);
    let is_marked = fs::read_to_string(&mark).is_ok_and(|it| it.trim() == id);
    let leave_mark = || {
        if !is_marked && let Err(error) = fs::write(&mark, format!("{id}\n")) {
            note!("Could not note in {mark:?} that this cluster has been formed: {error}.");
        }
    };
    let formed = |advice: &str| {
        ensure!(args.if_new, "this cluster has already been formed{advice}");
        Ok(())
    };
    if topology.file().restore.is_some() {
        return formed(", by a restore. Start each node on the directory that the restore wrote");
    }
    let found_formed = || {
        leave_mark();
        formed("")
    };
    crate::block_on(async {
        // This needs only one coordinator, so it spares the wait for nodes that are gone.
        if args.cluster.client()?.refreshed().await.topology().version() > topology.version() {
            return found_formed();
        }
        let client = args.cluster.client()?.with_timeout(Duration::from_secs(30));
        let (groups, statuses) = (topology.groups(), survey(&client).await);
        if statuses.iter().flatten().any(|it| it.layout > topology.version()) {
            return found_formed();
        }
        let (idle, holders): (Vec<_>, Vec<_>) =
            topology.nodes().zip(statuses).partition(|&(node, _)| topology.is_idle(node));
        let disks = disks(&topology, holders)?;
        let unused = groups.iter().zip(&disks).filter(|(_, disks)| !disks.contains(&Disk::Used));
        let unused = Vec::from_iter(unused.map(|(group, _)| group));
        let untold: Vec<_> = match plan(&disks) {
            Plan::Form(indexes) => indexes.into_iter().map(|index| &groups[index]).collect(),
            // An earlier run told everybody, but did not see them elect their leaders.
            Plan::Formed if !unused.is_empty() => Vec::new(),
            Plan::Formed => return found_formed(),
            Plan::Lost(index) => bail!(
                "this cluster has already been formed, and {} has lost its disks. Restore one of \
                 them; `ledgerline status` says more",
                groups[index].name
            ),
        };
        rule_out_successors(&client, idle).await?;
        ensure!(
            !is_marked,
            "this cluster has already been formed, as {mark:?} says, and these nodes have none of its \
             data. That may be on hosts that were added: use the latest cluster file. Only if all of \
             it is gone for good, remove that mark to begin again with nothing"
        );
        if !args.file_is_new {
            let is_begun = disks.iter().flatten().any(|&it| it != Disk::Empty);
            ensure!(
                is_begun || args.never_formed || !is_stale(id),
                "nothing has been formed, because this cluster file was made over a week ago, and its cluster \
                 may have served since. Its data may be on hosts that were added, and are down. Only if it \
                 has never been formed, or all of its data is gone for good, add --never-formed"
            );
            tokio::time::sleep(CALLS_COME_WITHIN).await;
        }
        for seat in 0..Membership::MOST {
            let large_enough = untold.iter().filter(|group| seat < group.members.len());
            try_join_all(large_enough.map(|group| tell(&client, group, seat))).await?;
        }
        await_leaders(&client, &unused).await?;
        leave_mark();
        say!("Formed {} groups.", unused.len());
        Ok(())
    })
}

/// `init` dates the cluster's id.
fn is_stale(id: &str) -> bool {
    let oldest = Date::from(SystemTime::now() - FORMED_WITHIN);
    id.parse().is_ok_and(|id: TxnId| id.unix_ms() < oldest.0)
}

/// Fails unless every node to which a replica could have moved has said that it has none.
async fn rule_out_successors(client: &Client, idle: Vec<Answer>) -> Result<()> {
    let topology = client.topology();
    // Any other idle node is neither a member nor a spare, and no server starts it.
    for (node, status) in idle.into_iter().filter(|&(node, _)| topology.is_added(node)) {
        status.with_context(|| {
            format!(
                "nothing has been formed, because {} does not answer, and may hold this cluster's \
                 data. Start it, and run this again",
                whereabouts(topology, node)
            )
        })?;
    }
    let check_file_of = async |&node: &NodeId| {
        let layout = client.node(node).layout().await;
        let nodes = layout.with_context(|| whereabouts(topology, node))?.nodes;
        match nodes.iter().find(|it| topology.node_named(&it.name).is_none()) {
            Some(unknown) => bail!(
                "nothing has been formed, because {} knows of a node {}, which may hold this \
                 cluster's data. Use the latest cluster file",
                topology.node(node).name,
                unknown.name
            ),
            None => Ok(()),
        }
    };
    try_join_all(topology.coordinators().iter().map(check_file_of)).await.map(drop)
}

fn whereabouts(topology: &Topology, node: NodeId) -> String {
    format!("{} at {}", topology.node(node).name, topology.node(node).api)
}

/// A replica that is told may know better, or be unable to reach the others.
async fn await_leaders(client: &Client, groups: &[&Group]) -> Result<()> {
    let (mut awaited, mut last_progress) = (groups.to_vec(), Instant::now());
    loop {
        let statuses = survey(client).await;
        let replicas = || statuses.iter().flatten().flat_map(|status| &status.replicas);
        let before = awaited.len();
        awaited.retain(|group| !replicas().any(|it| it.group == group.id && it.leader.is_some()));
        let Some(first) = awaited.first() else { return Ok(()) };
        if awaited.len() < before {
            last_progress = Instant::now();
        }
        ensure!(
            last_progress.elapsed() < ELECTION_PATIENCE,
            "{} of {} groups have not formed, among them {}. Either its nodes cannot reach each \
             other's peer addresses, or they have had data before and lost it. See their logs and \
             `ledgerline status`, and run this again",
            awaited.len(),
            groups.len(),
            first.name
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// By group, then by seat.
fn disks(topology: &Topology, holders: Vec<Answer>) -> Result<Vec<Vec<Disk>>> {
    let mut disks =
        Vec::from_iter(topology.groups().iter().map(|it| it.members.map(|_| Disk::Used)));
    for (node, status) in holders {
        let status = status.with_context(|| whereabouts(topology, node))?;
        for replica in &status.replicas {
            let seat = topology.group(replica.group).members.iter().position(|&m| m == node);
            let at = topology.groups().partition_point(|group| group.id < replica.group);
            disks[at][seat.expect("surveyed")] = disk_of(replica);
        }
    }
    Ok(disks)
}

fn disk_of(replica: &ReplicaStatus) -> Disk {
    match (&replica.standing, replica.term, replica.last_index) {
        (Standing::Suspect { lost: true, .. }, Term(0), 0) => Disk::Empty,
        (Standing::Suspect { lost: false, .. }, Term(0), 0) => Disk::Told,
        _ => Disk::Used,
    }
}

fn plan(groups: &[impl AsRef<[Disk]>]) -> Plan {
    let groups = Vec::from_iter(groups.iter().map(AsRef::as_ref));
    let has_formed = |disks: &[Disk]| disks.contains(&Disk::Used) || !disks.contains(&Disk::Empty);
    let unformed: Vec<_> = (0..groups.len()).filter(|&i| !has_formed(groups[i])).collect();
    let lost = unformed.iter().find(|&&index| groups[index][..2] != [Disk::Told; 2]);
    match lost {
        Some(&index) if unformed.len() < groups.len() => Plan::Lost(index),
        _ if unformed.is_empty() => Plan::Formed,
        _ => Plan::Form(unformed),
    }
}

async fn tell(client: &Client, group: &Group, seat: usize) -> Result<()> {
    let node = group.members[seat];
    let name = &client.topology().node(node).name;
    client.node(node).bootstrap(group.id).await.with_context(|| format!("telling {name}"))
}

#[cfg(test)]
mod tests {
    use super::Disk::{Empty, Told, Used};
    use super::*;

    #[test]
    fn a_run_that_was_cut_short_is_finished() {
        assert_eq!(plan(&[[Empty; 3], [Empty; 3]]), Plan::Form(vec![0, 1]));
        assert_eq!(plan(&[[Told, Told, Empty], [Told, Empty, Empty]]), Plan::Form(vec![0, 1]));
        assert_eq!(plan(&[[Used; 3], [Told, Told, Empty]]), Plan::Form(vec![1]));
        let five = [Told, Told, Told, Empty, Empty];
        assert_eq!(plan(&[&five[..], &[Used; 3]]), Plan::Form(vec![0]));
    }

    #[test]
    fn a_group_that_lost_its_disks_is_never_formed_again() {
        assert_eq!(plan(&[[Used; 3], [Empty; 3]]), Plan::Lost(1));
        assert_eq!(plan(&[[Empty; 3], [Empty, Empty, Used]]), Plan::Lost(0));
        assert_eq!(plan(&[[Used; 3], [Empty, Empty, Used]]), Plan::Formed);
    }
}
