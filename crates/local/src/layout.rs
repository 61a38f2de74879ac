//! Which host gets which replica. Pure, so that `init` and local clusters share it.

use std::{collections::HashSet, net::Ipv6Addr, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use ledgerline_model::cluster::{ClusterFile, Members, NodeEntry, Retention, StoreEntry};
use ledgerline_model::{Membership, StoreKind, Topology, groups_that_suit};

/// A decision leader drives every commit of its group, and its thread is the first to fill. It counts
/// as this many followers: enough, at twelve coordinators and four groups, to follow no decision group.
const DECISION_LEADER_LOAD: usize = 3;
/// A store has no more slots than this for its shards to share. Nothing else needs nearly as many.
const MOST_OF_A_KIND: usize = 1 << 14;
/// The longest that DNS allows.
const LABEL_BYTES: usize = 63;

/// How many of everything a cluster has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// At least as many as a group has.
    pub coordinators: usize,
    /// Of the catalog and of each decision group: three, or five to twelve.
    pub coordinator_replicas: usize,
    pub decision_groups: usize,
    pub stores: Vec<StoreLayout>,
    /// The one of two zones that gets each group's majority, as far as its hosts allow.
    pub main_zone: Option<String>,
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
    /// What is chosen for this many coordinators on this many hosts, which are so many machines.
    /// An application's own ids keep every group busy, and none can be removed. So there are no more than suit those.
    pub fn usual(
        coordinators: usize,
        [hosts, machines]: [usize; 2],
        coordinator_replicas: usize,
        stores: Vec<StoreLayout>,
    ) -> Self {
        // The catalog has a leader's host to itself too.
        let led_apart = coordinators.min(hosts).saturating_sub(1);
        // With fewer, some coordinators would be in no group.
        let fewest = coordinators.checked_div(coordinator_replicas).unwrap_or_default();
        let decision_groups =
            groups_that_suit(machines, coordinator_replicas).min(led_apart).max(fewest);
        Self { coordinators, coordinator_replicas, decision_groups, stores, main_zone: None }
    }

    /// The same on one machine, where each process stands in for a host.
    pub fn local(coordinators: usize, replicas: usize, stores: Vec<StoreLayout>) -> Self {
        Self::usual(coordinators, [coordinators, 1], replicas, stores)
    }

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
        check_hosts(&hosts.iter().chain(coordinator_hosts).collect_vec())?;
        let homes = self.homes(hosts, coordinator_hosts)?;
        let mut coordinator_groups = match self.coordinator_replicas {
            _ if self.has_triples() => self.groups_of_three(),
            all if all == self.coordinators && all > 5 => self.groups_of_all(),
            _ => self.overlapping_groups(&homes[..self.coordinators])?,
        }
        .into_iter()
        .map(|members| members.into_iter().map(coordinator_name).collect());

        let mut homes = homes.into_iter();
        let mut nodes = Vec::new();
        let mut add = |names: Members| {
            for (name, host) in names.iter().zip(&mut homes) {
                let (peer, api) = (next_address(host), next_address(host));
                nodes.push(NodeEntry { name: name.clone(), peer, api, zone: host.zone.clone() });
            }
            names
        };
        add((0..self.coordinators).map(coordinator_name).collect());
        let stores = self.stores.iter().zip(self.stems());
        let stores = stores.map(|(StoreLayout { name, kind, shards }, stem)| {
            let members =
                |shard| ['a', 'b', 'c'].map(|seat| format!("{stem}-{shard}{seat}")).into();
            let shards = (0..*shards).map(members).map(&mut add).collect();
            StoreEntry { name: name.clone(), kind: *kind, shards }
        });
        let file = ClusterFile {
            id,
            retention: Retention::default(),
            catalog: coordinator_groups.next_back().expect("the catalog is last"),
            decision_groups: coordinator_groups.collect(),
            stores: stores.collect(),
            nodes,
            spares: Vec::new(),
            spare_coordinators: Vec::new(),
            first_version: ledgerline_model::layout::ClusterVersion::NEWEST,
            restore: None,
            homes: Vec::new(),
            old_disks: None,
            registrars: Vec::new(),
            shared_hosts: None,
            security: None,
        };
        let file = file.with_usual_registrars();
        Topology::new(file.clone())?;
        Ok(file)
    }

    /// What the names of each store's nodes begin with. They become DNS labels in certificates, and not every store's
    /// name makes one. A restore must take whatever stores the old cluster had.
    fn stems(&self) -> Vec<String> {
        let names = HashSet::<_>::from_iter(self.stores.iter().map(|it| it.name.to_lowercase()));
        let mut others = (0..).map(|it| format!("store{it}")).filter(|it| !names.contains(it));
        let mut taken = HashSet::new();
        let stem = |StoreLayout { name, shards, .. }: &StoreLayout| {
            let will_do = !name.starts_with('-')
                && format!("{name}-{}a", shards.saturating_sub(1)).len() <= LABEL_BYTES
                && taken.insert(name.to_lowercase());
            if will_do { name.clone() } else { others.next().expect("they never end") }
        };
        self.stores.iter().map(stem).collect()
    }

    /// Each node's host: the coordinators', and then those of each shard's three replicas.
    fn homes<'a>(&self, hosts: &'a [Host], own: &'a [Host]) -> Result<Vec<&'a Host>> {
        // Triples are placed like shards. Other groups overlap, so their nodes are dealt
        // out singly, and the groups are then chosen from among them.
        let (singles, triples) =
            if self.has_triples() { (0, self.coordinators / 3) } else { (self.coordinators, 0) };
        let main_zone = &self.main_zone;
        let shards = (self.nodes() - self.coordinators) / 3;
        if own.is_empty() {
            return place(hosts, singles, triples + shards, main_zone);
        }
        let coordinators = place(own, singles, triples, main_zone).context("the coordinators")?;
        Ok([coordinators, place(hosts, 0, shards, main_zone)?].concat())
    }

    /// Whether the coordinators divide into sets of three, each of which holds whole groups.
    fn has_triples(&self) -> bool {
        self.coordinator_replicas == 3 && self.coordinators.is_multiple_of(3)
    }

    /// The decision groups and then the catalog, each as the numbers of its coordinators. Groups
    /// share a triple only when there are too few, and then prefer different leaders.
    fn groups_of_three(&self) -> Vec<Vec<usize>> {
        let triples = self.coordinators / 3;
        let group = |index: usize| {
            (0..3).map(|seat| 3 * (index % triples) + (seat + index / triples) % 3).collect()
        };
        (0..=self.decision_groups).map(group).collect()
    }

    /// The same for groups that have every coordinator, wherever those are. Followers stand for election
    /// in their order, so those that lead nothing come first, and a different one first in each group.
    /// The first groups are the busy ones, so their next in line lead later groups.
    fn groups_of_all(&self) -> Vec<Vec<usize>> {
        let leaders = self.coordinators.min(self.decision_groups + 1);
        let idle = self.coordinators - leaders;
        let group = |index: usize| {
            let mut members = Vec::from_iter((0..leaders).map(|step| (index + step) % leaders));
            members[1..].rotate_left(leaders.saturating_sub(3) / 2);
            members.splice(1..1, (0..idle).map(|step| leaders + (index + step) % idle));
            members
        };
        (0..=self.decision_groups).map(group).collect()
    }

    /// The same for any other groups, given each coordinator's host. A group's replicas are on
    /// different hosts and in as many zones as there are. Within that rule the coordinators are
    /// loaded evenly, and none leads twice until all lead once.
    fn overlapping_groups(&self, homes: &[&Host]) -> Result<Vec<Vec<usize>>> {
        let (count, size) = (homes.len(), self.coordinator_replicas);
        let mut groups = Vec::from_iter((0..=self.decision_groups).map(|it| vec![it % count]));
        let mut load = vec![0; count];
        for (index, group) in groups.iter().enumerate() {
            load[group[0]] += if index < self.decision_groups { DECISION_LEADER_LOAD } else { 1 };
        }
        // New ids go to the first few groups, and every commit needs the catalog. A leader that
        // followed one of those would have less time for its own, and would be slow to acknowledge.
        let first_few = self.decision_groups.min(count / 3);
        for (index, group) in groups.iter_mut().enumerate() {
            let is_busy = index < first_few || index == self.decision_groups;
            while group.len() < size {
                let is_apart = |&node: &usize| group.iter().all(|&it| homes[it] != homes[node]);
                let in_zone = |node: usize| {
                    homes[node].crowding(group.iter().map(|&it| homes[it]), &self.main_zone)
                };
                let free = (0..count).map(|step| (group[0] + step) % count).filter(is_apart);
                let best = free
                    .min_by_key(|&node| (in_zone(node), is_busy && node < first_few, load[node]));
                let best =
                    best.with_context(|| format!("{size} replicas need at least {size} hosts"))?;
                load[best] += 1;
                group.push(best);
            }
        }
        ensure!(!load.contains(&0), "some coordinators would be in no group: add decision groups");
        Ok(groups)
    }

    fn check(&self) -> Result<()> {
        let shards = self.stores.iter().map(|store| store.shards);
        ensure!(
            shards.chain([self.coordinators, self.decision_groups]).all(|it| it <= MOST_OF_A_KIND),
            "there can be at most {MOST_OF_A_KIND} coordinators, decision groups, or shards of a store"
        );
        let size = self.coordinator_replicas;
        ensure!(
            Membership::is_size(size),
            "a group of coordinators has three replicas, or five to twelve"
        );
        ensure!(self.coordinators >= size, "groups of {size} need at least {size} coordinators");
        ensure!(
            self.coordinators <= self.coordinator_replicas * (self.decision_groups + 1),
            "{} decision groups and the catalog cannot occupy {} coordinators",
            self.decision_groups,
            self.coordinators
        );
        Ok(())
    }
}

pub(crate) fn coordinator_name(number: usize) -> String {
    format!("coordinator-{number}")
}

/// A host for each of `singles` nodes, and then three different hosts for each of `groups` groups,
/// the preferred leader's first. A group's are in as many different zones as there are, and within
/// that rule the hosts are loaded evenly.
fn place<'a>(
    hosts: &'a [Host],
    singles: usize,
    groups: usize,
    main_zone: &Option<String>,
) -> Result<Vec<&'a Host>> {
    ensure!(hosts.len() >= 3, "three replicas need at least three hosts");
    // Single nodes and leaders are dealt like cards, to one zone after another.
    let mut order: Vec<_> = (0..hosts.len()).collect();
    order.sort_by_cached_key(|&host| hosts[host].crowding(hosts[..host].iter(), main_zone));
    let mut dealt = order.iter().copied().cycle();
    let singles: Vec<_> = dealt.by_ref().take(singles).collect();
    let mut placed: Vec<_> = dealt.take(groups).map(|host| [host; 3]).collect();

    let mut replicas = vec![0; hosts.len()];
    for &host in singles.iter().chain(placed.iter().map(|group| &group[0])) {
        replicas[host] += 1;
    }
    for group in &mut placed {
        for seat in 1..3 {
            let taken = &group[..seat];
            let in_zone =
                |host: usize| hosts[host].crowding(taken.iter().map(|&it| &hosts[it]), main_zone);
            // Ties go to the hosts that follow the leader's, so that no host is always the last.
            let after_leader = order.iter().cycle().skip_while(|&&host| host != group[0]);
            let free = after_leader.take(hosts.len()).copied().filter(|host| !taken.contains(host));
            let best = free.min_by_key(|&host| (in_zone(host), replicas[host]));
            group[seat] = best.expect("there are three hosts");
            replicas[group[seat]] += 1;
        }
    }
    Ok(singles.iter().chain(placed.as_flattened()).map(|&host| &hosts[host]).collect())
}

/// One host or zone that passed for two would be given a majority of some group.
fn check_hosts(hosts: &[&Host]) -> Result<()> {
    if let Some(host) = hosts.iter().duplicates_by(|host| host.canonical_name()).next() {
        bail!("a host is listed twice: {}", host.name);
    }
    ensure!(
        hosts.iter().map(|host| host.zone.is_some()).all_equal(),
        "give every host a zone, or none"
    );
    let zones = hosts.iter().flat_map(|host| &host.zone).unique();
    if let Some(zone) = zones.duplicates_by(|zone| zone.to_lowercase()).next() {
        bail!("zone {zone} is spelled in two ways");
    }
    Ok(())
}

impl Host {
    /// The next replica goes where this is lowest. That fills the zones evenly, but for a main zone,
    /// which stays one or two replicas ahead and so has the majority of a group of any size.
    fn crowding<'a>(
        &self,
        taken: impl Iterator<Item = &'a Self>,
        main_zone: &Option<String>,
    ) -> usize {
        let in_zone = taken.filter(|host| host.zone == self.zone).count();
        2 * in_zone + if self.zone == *main_zone { 0 } else { 3 }
    }

    fn canonical_name(&self) -> String {
        match self.name.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            Ok(address) => address.to_canonical().to_string(),
            Err(_) => self.name.trim_end_matches('.').to_lowercase(),
        }
    }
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
        let is_stray = |it: char| it == '@' || it.is_whitespace() || it.is_control();
        ensure!(
            zone.is_none_or(|it| !it.contains(is_stray)),
            "a zone's name has no space and no @"
        );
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

    fn four_groups() -> Shape {
        "groups=4,seats=17,payments=17,orders=16".parse().unwrap()
    }

    fn eleven_groups(replicas: usize) -> Layout {
        Layout { decision_groups: 11, coordinator_replicas: replicas, ..Shape::Brambleway.layout() }
    }

    fn full_size(hosts: &[Host], coordinator_hosts: &[Host]) -> Result<ClusterFile> {
        let address = |host: &Host| host.name.clone();
        four_groups().layout().cluster_file("id".into(), hosts, coordinator_hosts, address)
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
                let placed = place(&hosts, 0, groups, &None).unwrap();
                let (placed, _) = placed.as_chunks::<3>();
                for group in placed {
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

    fn with_fives(hosts: &[Host], coordinator_hosts: &[Host]) -> Result<ClusterFile> {
        let layout = four_groups().with_coordinator_replicas(Some(5)).layout();
        layout.cluster_file("id".into(), hosts, coordinator_hosts, |host| host.name.clone())
    }

    #[test]
    fn groups_of_five_outlast_any_two_hosts_or_any_one_of_three_zones() {
        for (count, zones) in [(5, 1), (6, 3), (7, 3), (12, 3), (54, 1), (54, 3), (20, 5)] {
            let hosts = hosts(count, zones);
            let file = with_fives(&hosts, &[]).unwrap();
            let homes = Vec::from_iter(homes(&file, &hosts));
            assert!(spread(&hosts, homes.iter().copied()) <= 2 || count % zones != 0);
            let topology = Topology::new(file).unwrap();
            assert_eq!(topology.coordinators().len(), 12);
            let groups = topology.coordinator_groups();
            assert!(groups.iter().map(|group| group.members[0]).all_unique());
            for group in groups {
                let homes = group.members.map(|node| homes[usize::from(node.0)]);
                assert_eq!(homes.iter().map(|host| &host.name).unique().count(), 5);
                let in_a_zone = homes.iter().counts_by(|host| &host.zone).into_values().max();
                assert_eq!(in_a_zone, Some(5usize.div_ceil(zones)), "{count} in {zones} zones");
            }
        }
        let few = with_fives(&hosts(4, 1), &[]).unwrap_err();
        assert_eq!(few.to_string(), "5 replicas need at least 5 hosts");
    }

    #[test]
    fn with_groups_of_five_a_decision_leader_follows_no_other_decision_group() {
        for zones in [1, 3] {
            let file = with_fives(&hosts(54, zones), &[]).unwrap();
            let replicas = file.decision_groups.iter().flatten().counts();
            assert!(file.decision_groups.iter().all(|members| replicas[&members[0]] == 1));
            assert!(replicas.values().all(|&count| count <= 3), "{replicas:?}");
        }
    }

    #[test]
    fn the_leaders_that_get_new_ids_first_follow_neither_each_other_nor_the_catalog() {
        let layout = eleven_groups(5);
        let file = layout.cluster_file("id".into(), &hosts(12, 1), &[], |it| it.name.clone());
        let ClusterFile { decision_groups, catalog, .. } = file.unwrap();
        let replicas = decision_groups[..4].iter().flatten().chain(&catalog).counts();
        assert!(decision_groups[..4].iter().all(|members| replicas[&members[0]] == 1));
    }

    #[test]
    fn groups_of_twelve_have_every_coordinator_and_each_its_own_leader_and_successor() {
        let layouts = [eleven_groups(12), Shape::Brambleway.layout()];
        for (count, layout) in itertools::iproduct!([3, 12, 54], layouts) {
            let file =
                layout.cluster_file("id".into(), &hosts(count, 3), &[], |it| it.name.clone());
            let topology = Topology::new(file.unwrap()).unwrap();
            let groups = topology.coordinator_groups();
            assert_eq!(
                (topology.coordinators().len(), groups.len()),
                (12, layout.decision_groups + 1)
            );
            assert!(groups.iter().all(|group| group.members.len() == 12));
            for seat in [0, 1] {
                assert!(groups.iter().map(|group| group.members[seat]).all_unique());
            }
            let busy = topology.decision_groups().iter().take(4).flat_map(|it| &it.members[..2]);
            assert!(busy.chain(&topology.group(Topology::CATALOG).members[..2]).all_unique());
        }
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
