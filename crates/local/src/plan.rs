//! Chooses the safest layout that some hosts allow. See `journal/the-safest-layout.md`.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::{Result, bail, ensure};
use itertools::{Itertools, iproduct};
use ledgerline_model::cluster::{ClusterFile, machine_at};
use ledgerline_model::{Membership, Topology};

use crate::{Host, Layout, StoreLayout, Survival};

/// They survive as many failures as five. But two majorities of six share two members, so one machine that is
/// resumed from a snapshot can hide nothing.
const USUAL_COORDINATORS: usize = 6;

/// What an operator asks for. Whatever is `None` is chosen.
#[derive(Clone, Debug, Default)]
pub struct Wishes {
    pub hosts: Vec<Host>,
    /// If there are none, the coordinators share `hosts` with the stores.
    pub coordinator_hosts: Vec<Host>,
    pub stores: Vec<StoreLayout>,
    pub coordinators: Option<usize>,
    pub coordinator_replicas: Option<usize>,
    pub decision_groups: Option<usize>,
    /// Each node takes its host's next two ports from here.
    pub base_port: u16,
}

/// A cluster that survives the loss of any host, and of any zone if it was given three or more.
#[derive(Debug)]
pub struct Plan {
    pub file: ClusterFile,
    pub survival: Survival,
}

impl Wishes {
    /// Surviving a zone comes first, and then surviving as many coordinators as can be.
    pub fn plan(&self, id: &str) -> Result<Plan> {
        let unavoidable = usize::from(matches!(self.zones().len(), 1 | 2));
        let is_ideal = |it: &Plan| it.survival.vital_zones().count() == unavoidable;
        let judged = self.candidates().into_iter().map(|layout| self.judge(&layout, id));
        let (plans, mut refusals): (Vec<_>, Vec<_>) =
            judged.take_while_inclusive(|it| !it.as_ref().is_ok_and(is_ideal)).partition_result();
        let risk = |it: &Plan| (it.survival.vital_zones().count(), Reverse(it.file.catalog.len()));
        // The last candidate asks the least of the hosts, so its refusal is the one to mend.
        plans.into_iter().min_by_key(risk).ok_or_else(|| refusals.pop().expect("one was tried"))
    }

    /// The layouts that grant the wishes. Of two that are as safe, the earlier is better.
    fn candidates(&self) -> Vec<Layout> {
        let own = self.coordinator_hosts.len();
        let homes = if own == 0 { &self.hosts } else { &self.coordinator_hosts };
        let (hosts, machines) =
            (homes.len(), homes.iter().unique_by(|it| machine_at(&it.name)).count());
        // Only groups of all the coordinators go on with any majority of them.
        let usual = if own == 0 { USUAL_COORDINATORS } else { own };
        let widest = self.coordinators.unwrap_or(usual).min(hosts).clamp(5, Membership::MOST);
        let sizes = match self.coordinator_replicas {
            Some(size) => vec![size],
            None => (3..=widest).rev().filter(|&it| Membership::is_size(it)).collect(),
        };
        // Of two zones, one has each group's majority. If it is always the same, the other may fail.
        let main_zones = match self.zones()[..] {
            [larger, smaller] => vec![Some(larger), Some(smaller), None],
            _ => vec![None],
        };
        let mut layouts = Vec::new();
        for (size, wanted, main_zone) in iproduct!(sizes, [own, 0], main_zones) {
            let coordinators = self.coordinators.unwrap_or(wanted.max(size));
            let usual = Layout::usual(coordinators, [hosts, machines], size, self.stores.clone());
            // Uneven zones can leave a coordinator out of the usual groups, but not if each leads one.
            for groups in [usual.decision_groups, coordinators.saturating_sub(1)] {
                layouts.push(Layout {
                    decision_groups: self.decision_groups.unwrap_or(groups),
                    main_zone: main_zone.cloned(),
                    ..usual.clone()
                });
            }
        }
        layouts.dedup();
        layouts
    }

    fn judge(&self, layout: &Layout, id: &str) -> Result<Plan> {
        let file = self.place(layout, id)?;
        let topology = Topology::new(file.clone())?;
        for group in topology.groups() {
            let size = group.members.len();
            let is_apart = group.members.iter().map(|&it| topology.node(it).host()).all_unique();
            ensure!(is_apart, "{size} replicas need at least {size} hosts");
        }
        let survival = Survival::of(&topology);
        if let Some((zone, group)) = survival.vital_zones().next()
            && self.zones().len() >= 3
        {
            bail!(
                "losing zone {zone} would stop {group}, whose hosts have too few in other zones. \
                 A group of three needs hosts in three zones, and a larger one needs hosts for a \
                 majority outside each zone. Add such hosts, or choose fewer --coordinator-replicas. \
                 To accept the risk, give no zones"
            );
        }
        Ok(Plan { file, survival })
    }

    fn place(&self, layout: &Layout, id: &str) -> Result<ClusterFile> {
        let mut ports = BTreeMap::new();
        let next_address = |host: &Host| {
            let next = ports.entry(host.name.clone()).or_insert(u32::from(self.base_port));
            *next += 1;
            format!("{}:{}", host.name, *next - 1)
        };
        let file =
            layout.cluster_file(id.into(), &self.hosts, &self.coordinator_hosts, next_address)?;
        ensure!(ports.values().all(|&next| next <= 1 << 16), "--base-port leaves too few ports");
        file.check_addresses()?;
        Ok(file)
    }

    /// The one with the most hosts is first.
    fn zones(&self) -> Vec<&String> {
        let zones = self.coordinator_hosts.iter().chain(&self.hosts).flat_map(|host| &host.zone);
        let hosts = zones.clone().counts();
        zones.unique().sorted_by_key(|zone| Reverse(hosts[zone])).collect()
    }
}
