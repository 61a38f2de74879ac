//! `ledgerline home`, and what `status` says of the homes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_local::say;
use ledgerline_model::{Topology, layout::NewHomes, overview::ClusterStatus};

use crate::{cluster::ClusterArg, survey::Survey};

const POLL: Duration = Duration::from_millis(100);
/// The nodes of a lost zone never answer.
const SURVEY: Duration = Duration::from_secs(1);

/// Choose the zones in which groups are led, and wait until the leaders have moved
///
/// Each group is led in the first of them where it has a member that is well. It can be interrupted and repeated.
#[derive(clap::Args)]
pub struct Args {
    /// The best first. Zones that are not listed come last
    #[arg(value_delimiter = ',', value_name = "ZONE,...", required_unless_present = "none")]
    zones: Vec<String>,
    /// Spread the leaders over all zones
    #[arg(long, conflicts_with = "zones")]
    none: bool,
    #[command(flatten)]
    cluster: ClusterArg,
    /// How long to wait for the leaders. The homes stay in force afterwards
    #[arg(long, default_value_t = 30)]
    timeout_s: u64,
}

pub fn run(Args { zones, cluster, timeout_s, .. }: Args) -> Result<()> {
    let homes = NewHomes { zones };
    crate::block_on(async {
        let mut client = cluster.client()?.try_refreshed().await.context("setting the homes")?;
        let topology = client.topology();
        homes.check(topology.layout())?;
        ensure!(
            homes.zones.is_empty()
                || homeless(topology, &homes.zones).len() < topology.groups().len(),
            "no group has a replica there, so the homes have not been changed. Replicas move to a new zone when you \
             remove the hosts that have them"
        );
        client.set_homes(&homes).await.context("setting the homes")?;
        if homes.zones.is_empty() {
            say!("There are no homes. Each group goes back to its first member.");
            return Ok(());
        }
        let began = Instant::now();
        loop {
            // Someone else may change the homes meanwhile, and a split or a healing the groups.
            client = client.refreshed().await;
            let topology = client.topology();
            let obstacle = match Survey::take(&client.clone().with_timeout(SURVEY)).await {
                _ if topology.layout().homes != homes.zones => {
                    "they have been changed again".into()
                }
                Err(error) => format!("{error:#}"),
                Ok(survey) => match &not_at_home(survey.topology(), &survey.status())[..] {
                    [] => break,
                    groups => format!("these groups are not led there: {}", groups.join(", ")),
                },
            };
            ensure!(
                began.elapsed() < Duration::from_secs(timeout_s),
                "the homes were set, but {obstacle}. See `ledgerline status`"
            );
            tokio::time::sleep(POLL).await;
        }
        say!("{} The homes are {}.", arrival(client.topology()), homes.zones.join(", "));
        Ok(())
    })
}

/// The groups that have no leader, or have a member in a better home than their leader's.
fn not_at_home<'a>(topology: &'a Topology, status: &ClusterStatus) -> Vec<&'a str> {
    let leader = |name| topology.node_named(status.of_group(name)?.leader.as_ref()?);
    let away = topology.groups().iter().filter(|group| {
        !topology.is_forming(group)
            && leader(&group.name).is_none_or(|it| topology.ranks().is_away(group, it))
    });
    away.map(|group| &*group.name).collect()
}

/// The groups that have no member in any of these zones.
fn homeless<'a>(topology: &'a Topology, zones: &[String]) -> Vec<&'a str> {
    let is_there = |node| topology.node(node).zone.as_ref().is_some_and(|it| zones.contains(it));
    let groups = topology.groups().iter().filter(|it| !it.members.into_iter().any(is_there));
    groups.map(|it| &*it.name).collect()
}

/// What to say once no leader has anywhere better to go.
fn arrival(topology: &Topology) -> String {
    match &homeless(topology, &topology.layout().homes)[..] {
        [] => "Every group is led at home.".into(),
        groups => {
            format!("NOT led at home, since they have no replica there: {}.", groups.join(", "))
        }
    }
}

pub fn summary(topology: &Topology, status: &ClusterStatus) -> Option<String> {
    let homes = Some(topology.layout().homes.join(", ")).filter(|it| !it.is_empty())?;
    Some(match &not_at_home(topology, status)[..] {
        [] => format!("Homes: {homes}. {}", arrival(topology)),
        away => format!("Homes: {homes}. NOT led at home: {}.", away.join(", ")),
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_local::Wishes;

    use super::*;

    #[test]
    fn a_group_with_no_replica_at_home_is_not_said_to_be_led_there() {
        let hosts = ["a@east", "b@mid", "c@west", "d@south"].map(|it| it.parse().unwrap()).into();
        let stores = vec!["seats:kv:4".parse().unwrap()];
        let wishes = Wishes { hosts, stores, base_port: 7400, ..Wishes::default() };
        let said = |homes: &[&str]| {
            let mut file = wishes.plan("id").unwrap().file;
            file.homes = homes.iter().map(|&it| it.into()).collect();
            arrival(&Topology::new(file).unwrap())
        };
        assert!(
            said(&["south"]).starts_with("NOT led at home, since they have no replica there: ")
        );
        assert_eq!(said(&["south", "west"]), "Every group is led at home.");
    }
}
