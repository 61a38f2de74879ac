//! A node's place on its machine: the data directory and the memory with which its [`Node`] is opened.

mod steward;

use std::{io, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use ledgerline_model::{NodeId, Topology};
use ledgerline_node::{Chore, Done, HypervisorWatch, NewTopology, Node, Vacancy};
use ledgerline_protocol::{Clock, Tuning};

use self::steward::Steward;
use crate::version_file::VersionFile;
use crate::{disk::DataDir, lanes::Lanes, layout_file::LayoutFile, memory, network::Tickets, os};

pub const OPENING_POLL: Duration = Duration::from_millis(2);

#[derive(Debug, thiserror::Error)]
#[error("this node has been removed from its cluster")]
pub struct Removed;

#[derive(Debug, thiserror::Error)]
#[error("another machine is running this node too. Keep one of them, and wipe the other")]
pub struct Twin;

/// The node has been given a layout that does not follow from its own, and has kept it for its next start.
#[derive(Debug, thiserror::Error)]
#[error("the cluster's layout has changed in a way that takes a restart")]
pub struct OtherLayout;

#[derive(Clone)]
pub struct Settings {
    pub me: NodeId,
    pub data_dir: PathBuf,
    pub most_files: usize,
    /// If not the default, like the next.
    pub budget_bytes: Option<usize>,
    pub replace_after: Option<Duration>,
    pub hypervisor: HypervisorWatch,
}

pub struct Site {
    settings: Settings,
    /// That with which the directory was opened.
    topology: Arc<Topology>,
    /// The last that was given to the layout file.
    latest: Arc<Topology>,
    data: Arc<DataDir>,
    steward: Steward,
    pub version_file: VersionFile,
    /// `None` once the node is to restart.
    layout_file: Option<LayoutFile>,
}

impl Site {
    /// Takes the directory, and checks that it is this node's.
    pub fn claim(
        settings: Settings,
        topology: Arc<Topology>,
        mut version_file: VersionFile,
    ) -> Result<Self> {
        let data = Arc::new(settings.open_directory(&topology)?);
        version_file.claim(topology.layout().versions.required)?;
        let steward = Steward::start(Arc::downgrade(&data), settings.clone())?;
        let layout_file = Some(LayoutFile::keep_in(settings.data_dir.clone())?);
        let latest = topology.clone();
        Ok(Self { settings, topology, latest, data, steward, version_file, layout_file })
    }

    /// This thread is to `listen` until the logs have been read, and say for how long it has.
    pub fn open_node(
        &self,
        clock: Clock,
        listen: impl FnOnce(&dyn Fn() -> bool) -> io::Result<Duration>,
    ) -> Result<Node> {
        let Settings { me, ref hypervisor, .. } = self.settings;
        let (topology, data) = (self.topology.clone(), &self.data);
        let tuning = self.settings.tuning(&topology);
        let seed = fastrand::u64(..);
        let mut listened = Duration::ZERO;
        // After a power cut each group waits for its slowest member, so the logs are read side by side.
        let open_all = |vacancies: Vec<Vacancy>, tuning: &Tuning| {
            thread::scope(|scope| {
                let open = |vacancy: Vacancy| {
                    let (disk, tuning) = (data.disk(vacancy.group), tuning.clone());
                    thread::Builder::new().spawn_scoped(scope, move || vacancy.open(disk, tuning))
                };
                let threads = vacancies.into_iter().map(open).collect::<io::Result<Vec<_>>>()?;
                listened = listen(&|| threads.iter().all(|it| it.is_finished()))?;
                let opened =
                    threads.into_iter().map(|it| it.join().expect("a panic stops the node"));
                opened.filter_map(Result::transpose).collect()
            })
        };
        let mut node =
            Node::open_with(topology, me, tuning, seed, clock, hypervisor.clone(), open_all)?;
        node.note_early_listening(listened);
        // Logs are slow to read where many nodes share a disk, and those with longer ones are still at it.
        data.warm(os::monotonic() - clock.now)?;
        Ok(node.with_gauge(data.gauge()).with_newest_version(self.version_file.newest))
    }

    pub fn keep_tickets(&self, tickets: &Tickets) {
        self.layout_file.iter().for_each(|file| file.save_tickets(tickets));
    }

    /// Keeps the layout, and fails if the node cannot go on with it.
    pub fn follow(&mut self, new: &NewTopology) -> Result<()> {
        if new.topology.version() == self.latest.version() {
            return Ok(());
        }
        tracing::info!(version = %new.topology.version(), "the layout has changed");
        self.version_file.require(new.topology.layout().versions.required)?;
        let earlier = std::mem::replace(&mut self.latest, new.topology.clone());
        let is_binding = new.topology.is_coordinator(self.settings.me)
            && new.topology.layout().allows_more_old_disks_than(earlier.layout());
        if let Some(file) = self.layout_file.take_if(|_| is_binding) {
            let saved = file.save_now(self.settings.data_dir.clone(), new.topology.clone());
            self.layout_file = Some(saved.context("keeping the new limit on old disks")?);
        } else if let Some(file) = &self.layout_file {
            file.save(new.topology.clone());
        }
        if !new.needs_new_node {
            return Ok(());
        }
        self.layout_file.take().into_iter().for_each(LayoutFile::close);
        let is_removed = new.topology.has_removed(&self.topology.node(self.settings.me).name);
        Err(if is_removed { Removed.into() } else { OtherLayout.into() })
    }

    /// Returns whether the node waits for one of them.
    pub fn begin_chores(&mut self, node: &mut Node, lanes: &mut Lanes<Done>) -> bool {
        for chore in node.take_chores() {
            if let Chore::Tidy(groups) = &chore {
                groups.iter().for_each(|group| lanes.close(group.id));
            }
            self.steward.submit(chore);
        }
        self.steward.is_awaited()
    }

    pub fn deliver_replicas(&mut self, node: &mut Node) -> Result<()> {
        while let Some(report) = self.steward.poll() {
            match report? {
                steward::Report::Opened(group, replica) => {
                    node.handle_opened(group, *replica);
                    node.set_memory(&self.settings.tuning(node.topology()));
                }
                steward::Report::Visited(visited) => node.handle_visited(visited),
            }
        }
        Ok(())
    }
}

impl Settings {
    fn tuning(&self, topology: &Topology) -> Tuning {
        let tuning = memory::tuning(self.budget_bytes, topology.groups_of(self.me).count().max(1));
        let tuning = if self.budget_bytes.is_none() {
            memory::shared(tuning, topology, self.me)
        } else {
            tuning
        };
        let replace_after = self.replace_after.unwrap_or(tuning.replace_after);
        let cores = thread::available_parallelism().map_or(1, |it| it.get() as u32);
        let scrub_rests = memory::scrub_rests(topology, self.me);
        Tuning { scrub_rests, replace_after, cores, ..tuning }
    }

    fn open_directory(&self, topology: &Topology) -> Result<DataDir> {
        DataDir::open(&self.data_dir, topology, self.me, self.most_files, &self.hypervisor)
            .with_context(|| format!("data directory {}", self.data_dir.display()))
    }
}
