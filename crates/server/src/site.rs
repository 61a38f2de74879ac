//! A node's place on its machine: the data directory and the memory with which its [`Node`] is opened.
//!
//! A spare is opened a second time, when a layout gives it a shard.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use ledgerline_model::{NodeId, Topology};
use ledgerline_node::{HypervisorWatch, NewTopology, Node};
use ledgerline_protocol::Clock;

use crate::{disk::DataDir, layout_file::LayoutFile, memory, network::Tickets};

/// The node has been given a layout that does not follow from its own, and has kept it for its next start.
#[derive(Debug, thiserror::Error)]
#[error("the cluster's layout has changed in a way that takes a restart")]
pub struct OtherLayout;

pub struct Settings {
    pub me: NodeId,
    pub data_dir: PathBuf,
    pub most_files: usize,
    /// If not the default.
    pub budget_bytes: Option<usize>,
    pub hypervisor: HypervisorWatch,
}

pub struct Site {
    settings: Settings,
    /// That with which the directory was opened.
    topology: Arc<Topology>,
    /// `None` only while it is opened again.
    data: Option<DataDir>,
    /// `None` once the node is to restart.
    layout_file: Option<LayoutFile>,
}

impl Site {
    /// Takes the directory, and checks that it is this node's.
    pub fn claim(settings: Settings, topology: Arc<Topology>) -> Result<Self> {
        let data = Some(settings.open_directory(&topology)?);
        let layout_file = Some(LayoutFile::keep_in(settings.data_dir.clone())?);
        Ok(Self { settings, topology, data, layout_file })
    }

    pub fn open_node(&self, clock: Clock) -> Result<Node> {
        let Settings { me, budget_bytes, ref hypervisor, .. } = self.settings;
        let (topology, data) = (self.topology.clone(), self.data.as_ref().expect("it is open"));
        let tuning = memory::tuning(budget_bytes, topology.groups_of(me).count().max(1));
        let tuning =
            if budget_bytes.is_none() { memory::shared(tuning, &topology, me) } else { tuning };
        let seed = fastrand::u64(..);
        let node = Node::open(topology, me, tuning, seed, clock, hypervisor.clone(), |it| {
            data.disk(it.id)
        })?;
        data.warm()?;
        Ok(node)
    }

    pub fn keep_tickets(&self, tickets: &Tickets) {
        self.layout_file.iter().for_each(|file| file.save_tickets(tickets));
    }

    /// Keeps the layout. Returns the node that is to take the present one's place, if it needs one.
    pub fn follow(&mut self, new: &NewTopology, clock: Clock) -> Result<Option<Node>> {
        let (me, topology) = (self.settings.me, &new.topology);
        tracing::info!(version = %topology.version(), "the layout has changed");
        self.layout_file.iter().for_each(|file| file.save(topology.clone()));
        if !new.needs_new_node {
            return Ok(None);
        }
        // Only a spare has no disk jobs under way, and the network knows nodes by their numbers.
        if self.topology.groups_of(me).next().is_some() || !topology.extends(&self.topology) {
            self.layout_file.take().into_iter().for_each(LayoutFile::close);
            return Err(OtherLayout.into());
        }
        (self.topology, self.data) = (topology.clone(), None);
        self.data = Some(self.settings.open_directory(topology)?);
        self.open_node(clock).map(Some)
    }
}

impl Settings {
    fn open_directory(&self, topology: &Topology) -> Result<DataDir> {
        DataDir::open(&self.data_dir, topology, self.me, self.most_files, &self.hypervisor)
            .with_context(|| format!("data directory {}", self.data_dir.display()))
    }
}
