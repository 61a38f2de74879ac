//! Chooses the spares that hold new shards, by the rules that `init` keeps.
//!
//! No host gets two replicas of a shard, unless the cluster was made on one machine. Of three zones or more,
//! none gets two. Of two zones, the one with the catalog's majority gets the shard's, if its spares allow.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Pool, owners::Owners};
use crate::{Group, Invalid, NodeId, Topology};

type Zone<'a> = Option<&'a str>;

#[derive(Clone)]
pub struct Spares<'a> {
    /// By zone and host.
    free: BTreeMap<(Zone<'a>, &'a str), Vec<NodeId>>,
    zoning: Zoning<'a>,
}

#[derive(Clone, Copy, PartialEq)]
enum Zoning<'a> {
    None,
    /// This zone should have two of a shard's replicas.
    Main(Zone<'a>),
    Apart,
}

impl<'a> Spares<'a> {
    /// Three of `offered` for each shard, the preferred leader first. A `store` that exists may have spares of its own.
    pub fn place(
        topology: &'a Topology,
        offered: &[NodeId],
        shards: usize,
        store: Option<usize>,
    ) -> Result<Vec<Vec<NodeId>>, Invalid> {
        let spares = Self::new(topology, offered, store);
        let (count, zoning) = (spares.free.values().flatten().count(), spares.zoning);
        let unzoned = Self { zoning: Zoning::None, ..spares.clone() };
        let mut ways = [spares].into_iter().chain((zoning != Zoning::Apart).then_some(unzoned));
        ways.find_map(|mut it| (0..shards).map(|shard| it.take(shard)).collect()).ok_or_else(|| {
            let apart = if zoning == Zoning::Apart { "in three zones" } else { "on three hosts" };
            let problem = format!(
                "the change would take {} spares: three for each new shard, {apart}. The {count} that \
                 answer do not allow that. `ledgerline host add` adds more. Those on another store's own host do \
                 not count",
                3 * shards
            );
            Invalid::new("shards", problem)
        })
    }

    fn new(topology: &'a Topology, offered: &[NodeId], store: Option<usize>) -> Self {
        let keepers = BTreeSet::from_iter(topology.groups().iter().flat_map(Group::predecessors));
        let is_its_own = |node| {
            store.map(Pool::Store) == Some(topology.pool_of(node))
                && topology.is_idle(node)
                && !keepers.contains(&node)
        };
        let owners = Owners::of(topology);
        let zone_of = |node| topology.node(node).zone.as_deref();
        let catalog = topology.group(Topology::CATALOG).members;
        let mut free = BTreeMap::<_, Vec<_>>::new();
        for &node in BTreeSet::from_iter(offered).into_iter().rev() {
            if topology.has_node(node)
                && (owners.is_spare_for(node, store) || is_its_own(node))
                && !topology.is_leaving(node)
            {
                free.entry((zone_of(node), topology.host_of(node))).or_default().push(node);
            }
        }
        let zones = BTreeSet::from_iter(topology.nodes().map(zone_of));
        let share = |zone: &Zone| catalog.iter().filter(|&&it| zone_of(it) == *zone).count();
        let zoning = match zones.iter().flatten().count() {
            0 | 1 => Zoning::None,
            2 => Zoning::Main(zones.into_iter().max_by_key(share).flatten()),
            _ => Zoning::Apart,
        };
        Self { free, zoning }
    }

    /// To take from the zones and hosts that have most left leaves room for as many shards as any way does.
    fn take(&mut self, shard: usize) -> Option<Vec<NodeId>> {
        let mut homes: Vec<(Zone, &str)> = Vec::new();
        let mut left = BTreeMap::<Zone, usize>::new();
        self.free.iter().for_each(|(home, nodes)| *left.entry(home.0).or_default() += nodes.len());
        while homes.len() < 3 {
            let is_allowed = |home: &(Zone, &str)| match self.zoning {
                Zoning::Apart => homes.iter().all(|taken| taken.0 != home.0 && taken.1 != home.1),
                Zoning::None | Zoning::Main(_) => homes.iter().all(|taken| taken.1 != home.1),
            };
            let merit = |zone: Zone<'a>| match self.zoning {
                Zoning::None => 0,
                Zoning::Main(main) => usize::from((zone == main) == (homes.len() < 2)),
                Zoning::Apart => left[&zone],
            };
            let open = self.free.iter().filter(|(home, it)| !it.is_empty() && is_allowed(home));
            let (&best, _) = open.min_by_key(|(home, it)| Reverse((merit(home.0), it.len())))?;
            homes.push(best);
        }
        homes.sort_unstable();
        homes.rotate_left(shard % 3);
        homes.iter().map(|home| self.free.get_mut(home)?.pop()).collect()
    }
}
