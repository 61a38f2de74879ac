//! How many spares a new cluster gets, and their names and ports.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use itertools::Itertools;
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{NODES_PER_HOST, Pool};

use crate::{Host, Wishes, layout::coordinator_name};

/// A new cluster has the spares to become whole again after so many hosts are lost, one after the other.
const LOSSES: usize = 2;

impl Host {
    /// Gives the file so many more idle nodes of that pool here, and returns them. They get names that no
    /// other has, and ports from `base_port` on that none has on this host.
    pub fn add_spares(
        &self,
        file: &mut ClusterFile,
        (pool, count): (Pool, usize),
        base_port: u16,
        is_name_free: impl Fn(&str) -> bool,
    ) -> Result<Vec<NodeEntry>> {
        ensure!(count <= NODES_PER_HOST, "a host can get at most {NODES_PER_HOST} spares at once");
        let taken =
            BTreeSet::from_iter(file.all_nodes().flat_map(|it| [&it.name, &it.peer, &it.api]));
        let names =
            (0..).map(if pool == Pool::Coordinators { coordinator_name } else { spare_name });
        let names = names.filter(|it| !taken.contains(it) && is_name_free(it));
        let addresses = (base_port..=u16::MAX).map(|port| format!("{}:{port}", self.name));
        let mut addresses = addresses.filter(|it| !taken.contains(it));
        let spares = Vec::from_iter(names.take(count).map_while(|name| {
            let (peer, api) = (addresses.next()?, addresses.next()?);
            Some(NodeEntry { name, peer, api, zone: self.zone.clone() })
        }));
        ensure!(spares.len() == count, "--base-port leaves too few ports");
        file.spares.extend(spares.clone());
        let names = spares.iter().map(|spare| spare.name.clone());
        file.spare_coordinators.extend(names.filter(|_| pool == Pool::Coordinators));
        Ok(spares)
    }
}

impl Wishes {
    /// With `per_host` store nodes, or else as many as its hosts can make use of.
    pub fn add_spares(&self, file: &mut ClusterFile, per_host: Option<usize>) -> Result<()> {
        // The count assumes that any store may have any of them.
        file.shared_hosts = Some(file.placement());
        let count = per_host.unwrap_or_else(|| self.spares_per_host(file));
        for host in self.hosts_for_spare_coordinators(file).into_iter().filter(|_| count > 0) {
            host.add_spares(file, (Pool::Coordinators, 1), self.base_port, |_| true)?;
        }
        for host in &self.hosts {
            host.add_spares(file, (Pool::Spare, count), self.base_port, |_| true)?;
        }
        Ok(())
    }

    /// A lost host's replicas must stay in its zone. Without zones, each must avoid its shard's two other hosts.
    fn spares_per_host(&self, file: &ClusterFile) -> usize {
        let names = BTreeSet::from_iter(file.stores.iter().flat_map(|it| &it.shards).flatten());
        let held =
            file.nodes.iter().filter(|it| names.contains(&it.name)).counts_by(NodeEntry::host);
        let zones = self.hosts.iter().counts_by(|host| &host.zone);
        let needs = self.hosts.iter().map(|host| {
            let homes = zones[&host.zone].saturating_sub(3usize.saturating_sub(zones.len()));
            let losses = LOSSES.min(homes.saturating_sub(1));
            (losses * held.get(&*host.name).unwrap_or(&0)).div_ceil((homes - losses).max(1))
        });
        // Even with no other host to go to, one stands in for a process or a disk that has died.
        needs.max().unwrap_or(0).clamp(1, NODES_PER_HOST)
    }

    /// Coordinators stand in for each other, so spares are needed only where groups have nearly all of them.
    fn hosts_for_spare_coordinators(&self, file: &ClusterFile) -> Vec<&Host> {
        let hosts =
            if self.coordinator_hosts.is_empty() { &self.hosts } else { &self.coordinator_hosts };
        let names = BTreeSet::from_iter(file.decision_groups.iter().flatten().chain(&file.catalog));
        let used =
            file.nodes.iter().filter(|it| names.contains(&it.name)).counts_by(NodeEntry::host);
        let (mut taken, mut free): (Vec<_>, Vec<_>) =
            hosts.iter().partition(|it| used.contains_key(&*it.name));
        while taken.len() < file.catalog.len() + LOSSES
            && let Some(at) = free
                .iter()
                .position_min_by_key(|host| taken.iter().filter(|it| it.zone == host.zone).count())
        {
            taken.push(free.remove(at));
        }
        taken.split_off(used.len())
    }
}

pub(crate) fn spare_name(number: usize) -> String {
    format!("spare-{number}")
}
