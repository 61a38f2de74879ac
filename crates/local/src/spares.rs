//! Names and ports for the spares of a host.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use ledgerline_model::{cluster::NodeEntry, layout::NODES_PER_HOST};

use crate::Host;

impl Host {
    /// So many more nodes here, with names that none of `present` has, and ports from `base_port` on
    /// that none of them has on this host.
    pub fn spares<'a>(
        &self,
        count: usize,
        base_port: u16,
        present: impl Iterator<Item = &'a NodeEntry>,
        is_name_free: impl Fn(&str) -> bool,
    ) -> Result<Vec<NodeEntry>> {
        ensure!(count <= NODES_PER_HOST, "a host can get at most {NODES_PER_HOST} spares at once");
        let taken = BTreeSet::from_iter(present.flat_map(|it| [&it.name, &it.peer, &it.api]));
        let names = (0..).map(spare_name).filter(|it| !taken.contains(it) && is_name_free(it));
        let addresses = (base_port..=u16::MAX).map(|port| format!("{}:{port}", self.name));
        let mut addresses = addresses.filter(|it| !taken.contains(it));
        let spares = Vec::from_iter(names.take(count).map_while(|name| {
            let (peer, api) = (addresses.next()?, addresses.next()?);
            Some(NodeEntry { name, peer, api, zone: self.zone.clone() })
        }));
        ensure!(spares.len() == count, "--base-port leaves too few ports");
        Ok(spares)
    }
}

pub(crate) fn spare_name(number: usize) -> String {
    format!("spare-{number}")
}
