//! `ledgerline bootstrap`: forms a new cluster's groups, once.
//!
//! An empty disk may be new or may have lost everything, and forming a lost group anew would sell
//! its seats again. So this must never mistake a loss for a bootstrap that was cut short.
//!
//! A group forms only after three or more replicas have been told that they are new. Two of *every*
//! group are told before the third of *any*. Once anything has formed, a group that is still to form
//! therefore has two told replicas, and a group that lost its disks has none.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use ledgerline_client::Client;
use ledgerline_local::say;
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{Group, Membership, Term};

use crate::cluster::{ClusterArg, survey};

/// For the next group to elect its first leader, which takes a fraction of a second on an idle machine.
const ELECTION_PATIENCE: Duration = Duration::from_secs(15);

/// Form a new cluster's groups. Every node must be running. Safe to repeat if it was cut short
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Succeed, doing nothing, if the cluster has been formed already
    #[arg(long)]
    if_new: bool,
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

pub fn run(args: Args) -> Result<()> {
    let topology = args.cluster.load()?;
    // The first nodes may all have been replaced, and be back on empty disks.
    if args.cluster.load_current()?.version() > topology.version() {
        ensure!(args.if_new, "this cluster has already been formed");
        return Ok(());
    }
    crate::block_on(async {
        let client = args.cluster.client()?.with_timeout(Duration::from_secs(30));
        let groups = topology.groups();
        let disks = disks(&client).await?;
        let unused = groups.iter().zip(&disks).filter(|(_, disks)| !disks.contains(&Disk::Used));
        let unused = Vec::from_iter(unused.map(|(group, _)| group));
        let untold: Vec<_> = match plan(&disks) {
            Plan::Form(indexes) => indexes.into_iter().map(|index| &groups[index]).collect(),
            // An earlier run told everybody, but did not see them elect their leaders.
            Plan::Formed if !unused.is_empty() => Vec::new(),
            Plan::Formed if args.if_new => return Ok(()),
            Plan::Formed => bail!("this cluster has already been formed"),
            Plan::Lost(index) => bail!(
                "this cluster has already been formed, and {} has lost its disks. Restore one of \
                 them; `ledgerline status` says more",
                groups[index].name
            ),
        };
        for seat in 0..Membership::MOST {
            let large_enough = untold.iter().filter(|group| seat < group.members.len());
            try_join_all(large_enough.map(|group| tell(&client, group, seat))).await?;
        }
        await_leaders(&client, &unused).await?;
        say!("Formed {} groups.", unused.len());
        Ok(())
    })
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
async fn disks(client: &Client) -> Result<Vec<Vec<Disk>>> {
    let topology = client.topology();
    let mut disks =
        Vec::from_iter(topology.groups().iter().map(|it| it.members.map(|_| Disk::Used)));
    let answers = topology.nodes().zip(survey(client).await);
    for (node, status) in answers {
        if topology.is_idle(node) {
            let has_a_replica = status.is_ok_and(|it| !it.replicas.is_empty());
            ensure!(!has_a_replica, "this cluster has already been formed");
            continue;
        }
        let entry = topology.node(node);
        let status = status.with_context(|| format!("{} at {}", entry.name, entry.api))?;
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
