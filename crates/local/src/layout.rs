//! Which host gets which replica. Pure, so that `init` and local clusters share it.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use ledgerline_model::cluster::{ClusterFile, Members, NodeEntry, Retention, StoreEntry};
use ledgerline_model::{StoreKind, Topology};

/// How many of everything a cluster has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// A multiple of three.
    pub coordinators: usize,
    pub decision_groups: usize,
    pub stores: Vec<StoreLayout>,
}

/// Written `name:type:shards`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreLayout {
    pub name: String,
    pub kind: StoreKind,
    pub shards: usize,
}

/// Written `name` or `name@zone`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub zone: Option<String>,
}

impl Layout {
    pub fn nodes(&self) -> usize {
        self.coordinators + 3 * self.stores.iter().map(|store| store.shards).sum::<usize>()
    }

    /// Places every node. Coordinators share `hosts` with the stores, unless they are given hosts
    /// of their own. `next_address` gives an unused `host:port` on a host.
    pub fn cluster_file(
        &self,
        id: String,
        hosts: &[Host],
        coordinator_hosts: &[Host],
        mut next_address: impl FnMut(&Host) -> String,
    ) -> Result<ClusterFile> {
        self.check()?;
        ensure!(
            hosts.iter().chain(coordinator_hosts).map(|host| &host.name).all_unique(),
            "a host is listed twice"
        );
        let (mut placed, mut nodes_left) = (Vec::new(), self.nodes());
        if !coordinator_hosts.is_empty() {
            placed = place(coordinator_hosts, self.coordinators / 3).context("the coordinators")?;
            nodes_left -= self.coordinators;
        }
        let mut placed = placed.into_iter().chain(place(hosts, nodes_left / 3)?);
        let mut nodes = Vec::new();
        let mut add = |names: Members| {
            for (name, host) in names.iter().zip(placed.next().expect("placed above")) {
                let (peer, api) = (next_address(host), next_address(host));
                nodes.push(NodeEntry { name: name.clone(), peer, api });
            }
            names
        };

        let triples: Vec<_> = (0..self.coordinators / 3)
            .map(|triple| add([0, 1, 2].map(|seat| format!("coordinator-{}", 3 * triple + seat))))
            .collect();
        // Groups share a triple only when there are too few, and then prefer different leaders.
        let coordinator_group = |index: usize| {
            let mut members = triples[index % triples.len()].clone();
            members.rotate_left(index / triples.len() % 3);
            members
        };
        let stores = self.stores.iter().map(|StoreLayout { name, kind, shards }| {
            let members = |shard| ['a', 'b', 'c'].map(|seat| format!("{name}-{shard}{seat}"));
            let shards = (0..*shards).map(members).map(&mut add).collect();
            StoreEntry { name: name.clone(), kind: *kind, shards }
        });
        let file = ClusterFile {
            id,
            retention: Retention::default(),
            catalog: coordinator_group(self.decision_groups),
            decision_groups: (0..self.decision_groups).map(coordinator_group).collect(),
            stores: stores.collect(),
            nodes,
            security: None,
        };
        Topology::new(file.clone())?;
        Ok(file)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.coordinators > 0 && self.coordinators.is_multiple_of(3),
            "the number of coordinators must be a multiple of three"
        );
        ensure!(
            self.coordinators / 3 <= self.decision_groups + 1,
            "{} decision groups and the catalog cannot occupy {} coordinators",
            self.decision_groups,
            self.coordinators
        );
        Ok(())
    }
}

/// For each of `groups` groups, three different hosts, the preferred leader's first. They are in
/// as many different zones as there are, and within that rule the hosts are loaded evenly.
fn place(hosts: &[Host], groups: usize) -> Result<Vec<[&Host; 3]>> {
    ensure!(hosts.len() >= 3, "three replicas need at least three hosts");
    ensure!(
        hosts.iter().map(|host| host.zone.is_some()).all_equal(),
        "give every host a zone, or none"
    );
    // Leaders are dealt like cards, to one zone after another.
    let rank_in_zone =
        |host: usize| hosts[..host].iter().filter(move |h| h.zone == hosts[host].zone);
    let mut order: Vec<_> = (0..hosts.len()).collect();
    order.sort_by_key(|&host| rank_in_zone(host).count());
    let mut placed: Vec<_> = order.iter().cycle().take(groups).map(|&host| [host; 3]).collect();

    let mut replicas = vec![0; hosts.len()];
    for group in &placed {
        replicas[group[0]] += 1;
    }
    for group in &mut placed {
        for seat in 1..3 {
            let taken = &group[..seat];
            let in_zone =
                |host: usize| taken.iter().filter(move |&&t| hosts[t].zone == hosts[host].zone);
            // Ties go to the hosts that follow the leader's, so that no host is always the last.
            let after_leader = order.iter().cycle().skip_while(|&&host| host != group[0]);
            let free = after_leader.take(hosts.len()).copied().filter(|host| !taken.contains(host));
            let best = free.min_by_key(|&host| (in_zone(host).count(), replicas[host]));
            group[seat] = best.expect("there are three hosts");
            replicas[group[seat]] += 1;
        }
    }
    Ok(placed.into_iter().map(|group| group.map(|host| &hosts[host])).collect())
}

impl FromStr for StoreLayout {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [name, kind, shards] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("write a store as name:type:shards, such as seats:kv:4");
        };
        Ok(Self {
            name: name.into(),
            kind: serde_json::from_value(kind.into())?,
            shards: shards.parse().context("the number of shards")?,
        })
    }
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, zone) = text.split_once('@').map_or((text, None), |(a, b)| (a, Some(b)));
        ensure!(!name.is_empty() && zone != Some(""), "write a host as name or name@zone");
        Ok(Self { name: name.into(), zone: zone.map(Into::into) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Shape;

    fn hosts(count: usize, zones: usize) -> Vec<Host> {
        let host =
            |i| Host { name: format!("h{i}"), zone: Some(format!("z{}", i * zones / count)) };
        (0..count).map(host).collect()
    }

    fn spread<'a>(hosts: &[Host], uses: impl Iterator<Item = &'a Host>) -> usize {
        let mut counts = vec![0; hosts.len()];
        uses.for_each(|host| counts[hosts.iter().position(|it| it == host).unwrap()] += 1);
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    fn full_size(hosts: &[Host], coordinator_hosts: &[Host]) -> Result<ClusterFile> {
        let address = |host: &Host| host.name.clone();
        Shape::Brambleway.layout().cluster_file("id".into(), hosts, coordinator_hosts, address)
    }

    /// Each node's host, coordinators first.
    fn homes<'a>(file: &ClusterFile, hosts: &'a [Host]) -> impl Iterator<Item = &'a Host> {
        file.nodes.iter().map(|node| hosts.iter().find(|host| host.name == node.peer).unwrap())
    }

    #[test]
    fn replicas_are_apart_and_evenly_spread() {
        for (count, zones) in [(3, 1), (4, 1), (7, 1), (54, 1), (6, 2), (3, 3), (54, 3), (20, 5)] {
            let hosts = hosts(count, zones);
            for groups in 1..=120 {
                let placed = place(&hosts, groups).unwrap();
                for group in &placed {
                    assert_eq!(BTreeSet::from(group.map(|host| &host.name)).len(), 3);
                    assert_eq!(BTreeSet::from(group.map(|host| &host.zone)).len(), zones.min(3));
                }
                assert!(spread(&hosts, placed.iter().map(|group| group[0])) <= 1);
                // The last groups may find the emptiest host in their leader's zone.
                let replicas = spread(&hosts, placed.iter().flatten().copied());
                assert!(replicas <= 2, "{groups} groups on {count} hosts in {zones} zones");
            }
        }
    }

    #[test]
    fn at_full_size_each_host_has_three_nodes_and_no_coordinator_leads_twice() {
        let hosts = hosts(54, 3);
        let file = full_size(&hosts, &[]).unwrap();
        assert_eq!(file.nodes.len(), 162);
        assert_eq!(spread(&hosts, homes(&file, &hosts)), 0);
        assert_eq!(file.decision_groups.iter().flatten().collect::<BTreeSet<_>>().len(), 12);
        assert!(file.decision_groups.iter().all(|members| members[0] != file.catalog[0]));
    }

    #[test]
    fn coordinators_can_have_hosts_of_their_own() {
        let all = hosts(54, 1);
        for own in [4, 12] {
            let (coordinator_hosts, hosts) = all.split_at(own);
            let file = full_size(hosts, coordinator_hosts).unwrap();
            assert_eq!(spread(coordinator_hosts, homes(&file, &all).take(12)), 0);
            assert!(homes(&file, &all).take(12).step_by(3).map(|host| &host.name).all_unique());
            assert!(spread(hosts, homes(&file, &all).skip(12)) <= 1);
        }
        assert!(full_size(&all[2..], &all[..2]).is_err());
        assert!(full_size(&all[2..], &all[..3]).is_err());
    }
}
