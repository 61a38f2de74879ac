//! Which host gets which replica. Pure, so that `init` and local clusters share it.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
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

    /// Places every node. `next_address` gives an unused `host:port` on the host at that index.
    pub fn cluster_file(
        &self,
        id: String,
        hosts: &[Host],
        mut next_address: impl FnMut(usize) -> String,
    ) -> Result<ClusterFile> {
        self.check(hosts)?;
        let mut placed = place(hosts, self.nodes() / 3).into_iter();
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

    fn check(&self, hosts: &[Host]) -> Result<()> {
        let names: BTreeSet<_> = hosts.iter().map(|host| &host.name).collect();
        ensure!(names.len() == hosts.len(), "a host is listed twice");
        ensure!(hosts.len() >= 3, "three replicas need at least three hosts");
        ensure!(
            hosts.iter().all(|host| host.zone.is_some() == hosts[0].zone.is_some()),
            "give every host a zone, or none"
        );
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
fn place(hosts: &[Host], groups: usize) -> Vec<[usize; 3]> {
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
            let free = order.iter().copied().filter(|host| !taken.contains(host));
            let best = free.min_by_key(|&host| (in_zone(host).count(), replicas[host]));
            group[seat] = best.expect("there are three hosts");
            replicas[group[seat]] += 1;
        }
    }
    placed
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
    use super::*;
    use crate::Shape;

    fn hosts(count: usize, zones: usize) -> Vec<Host> {
        let host =
            |i| Host { name: format!("h{i}"), zone: Some(format!("z{}", i * zones / count)) };
        (0..count).map(host).collect()
    }

    fn spread(hosts: usize, uses: impl Iterator<Item = usize>) -> usize {
        let mut counts = vec![0; hosts];
        uses.for_each(|host| counts[host] += 1);
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    #[test]
    fn replicas_are_apart_and_evenly_spread() {
        for (count, zones) in [(3, 1), (4, 1), (7, 1), (54, 1), (6, 2), (3, 3), (54, 3), (20, 5)] {
            let hosts = hosts(count, zones);
            for groups in 1..=120 {
                let placed = place(&hosts, groups);
                for group in &placed {
                    assert_eq!(BTreeSet::from(*group).len(), 3);
                    assert_eq!(BTreeSet::from(group.map(|h| &hosts[h].zone)).len(), zones.min(3));
                }
                assert!(spread(count, placed.iter().map(|group| group[0])) <= 1);
                // The last groups may find the emptiest host in their leader's zone.
                let replicas = spread(count, placed.iter().flatten().copied());
                assert!(replicas <= 2, "{groups} groups on {count} hosts in {zones} zones");
            }
        }
    }

    #[test]
    fn at_full_size_each_host_has_three_nodes_and_no_coordinator_leads_twice() {
        let mut used = Vec::new();
        let address = |host| {
            used.push(host);
            format!("h{host}:1")
        };
        let file = Shape::Brambleway.layout().cluster_file("id".into(), &hosts(54, 3), address);
        let file = file.unwrap();
        assert_eq!(file.nodes.len(), 162);
        assert_eq!(spread(54, used.into_iter()), 0);
        assert_eq!(file.decision_groups.iter().flatten().collect::<BTreeSet<_>>().len(), 12);
        assert!(file.decision_groups.iter().all(|members| members[0] != file.catalog[0]));
    }
}
