//! The nodes, their disks and their links: what can be done to them, and what has been.

use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use ledgerline_local::LocalCluster;
use ledgerline_model::{NodeId, Topology, cluster::ClusterFile};
use ledgerline_server::witness_directory;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use tokio::runtime::Runtime;

use crate::links::{Cut, Limp, Link, Links};
use crate::{Plan, disks, quota::Quota, say};

pub struct Machines {
    cluster: LocalCluster,
    links: Links,
    /// What a node is given when it starts. Its peers' addresses are those of the proxies.
    file: ClusterFile,
    machines: Vec<Machine>,
    partitions: Vec<Partition>,
    quota: Option<Quota>,
}

/// What makes a node useless as a leader, though it goes on talking to everybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sickness {
    /// It gets a twelfth of a core
    Starved,
    /// All its traffic with other nodes shares 8 Mbit/s, with a second of queue
    Narrow,
    /// One in twenty of its writes to other nodes is sent again after 200 ms
    Lossy,
    /// It is paused, so it does not talk after all
    Silent,
}

#[derive(Clone, Copy, Default)]
pub struct Machine {
    power: Power,
    /// Its disk was old, empty or without a witness, and it has not been seen sound since.
    in_doubt: bool,
    /// Its disk has a flipped byte, which it may not have come across yet.
    pub has_rot: bool,
    ever_had_rot: bool,
    pub has_backup: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Power {
    #[default]
    Off,
    On,
    Paused,
}

pub struct Partition {
    pub links: Vec<Link>,
    pub cut: Cut,
    /// The node that is at one end of all the links, if there is one.
    pub around: Option<NodeId>,
    /// That node can neither hear nor be heard.
    pub is_total: bool,
}

impl Machine {
    pub fn is_in_question(self) -> bool {
        self.in_doubt || self.has_rot
    }
}

impl Machines {
    pub fn new(plan: &Plan, dir: &Path, runtime: Runtime) -> Result<Self> {
        // Every connection in the cluster takes two descriptors here.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let cluster = LocalCluster::prepare(&plan.binary, Some(dir), &plan.shape)?;
        let topology = cluster.topology().clone();
        let mut machines = Self {
            links: Links::new(runtime, topology.clone()),
            file: topology.file().clone(),
            machines: vec![Machine::default(); topology.nodes().len()],
            partitions: Vec::new(),
            quota: None,
            cluster,
        };
        topology.nodes().try_for_each(|node| machines.change_address(node))?;
        Ok(machines)
    }

    /// Nodes that start from now on dial each other directly.
    pub fn bypass_proxies(&mut self) {
        self.file = self.topology().file().clone();
    }

    pub fn bootstrap(&self) -> Result<()> {
        self.cluster.run(&["bootstrap"])?;
        self.cluster.wait_ready()
    }

    pub fn topology(&self) -> &Arc<Topology> {
        self.cluster.topology()
    }

    pub fn dir(&self) -> &Path {
        self.cluster.dir()
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.topology().node(node).name
    }

    pub fn machine(&self, node: NodeId) -> Machine {
        self.machines[usize::from(node.0)]
    }

    /// The other members of the node's groups.
    pub fn fellows(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let members = self.topology().groups_of(node).flat_map(|group| group.members);
        members.filter(move |&member| member != node)
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.machine(node).power == Power::On
    }

    pub fn is_broken(&self, node: NodeId) -> bool {
        !self.is_running(node)
            || self.partitions.iter().any(|partition| partition.around == Some(node))
    }

    /// Whether some node works only in part. It may go on leading a group that it cannot serve.
    pub fn has_partial_cut(&self) -> bool {
        let partial = self.partitions.iter().filter(|partition| !partition.is_total);
        partial.flat_map(|partition| partition.around).any(|node| self.is_running(node))
    }

    pub fn start(&mut self, node: NodeId) -> Result<()> {
        match self.machine(node).power {
            Power::On => {}
            Power::Paused => self.cluster.resume(node),
            Power::Off => {
                // It may still be ending.
                self.cluster.kill(node);
                let file = self.dir().join(format!("{}.toml", self.name(node)));
                fs::write(&file, self.file.to_toml())?;
                let behind_the_proxy = ["--listen-peer", &self.topology().node(node).peer];
                self.cluster.start_node_with(node, &file, &behind_the_proxy)?;
            }
        }
        self.machine_mut(node).power = Power::On;
        Ok(())
    }

    pub fn start_all(&mut self) -> Result<()> {
        self.topology().nodes().try_for_each(|node| self.start(node))
    }

    pub fn kill(&mut self, node: NodeId) -> Result<()> {
        self.check_running()?;
        self.cluster.kill(node);
        self.machine_mut(node).power = Power::Off;
        Ok(())
    }

    /// It does not wait for them to end, which can take seconds on a busy disk.
    pub fn kill_together(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.check_running()?;
        for &node in nodes {
            let pid = self.cluster.pid(node).and_then(|it| Pid::from_raw(it as i32));
            pid.into_iter().try_for_each(|it| kill_process(it, Signal::KILL))?;
            self.machine_mut(node).power = Power::Off;
        }
        Ok(())
    }

    pub fn kill_all(&mut self) -> Result<()> {
        self.check_running()?;
        self.cluster.kill_all();
        self.machines.iter_mut().for_each(|machine| machine.power = Power::Off);
        Ok(())
    }

    pub fn pause(&mut self, node: NodeId) {
        if self.is_running(node) {
            self.cluster.pause(node);
            self.machine_mut(node).power = Power::Paused;
        }
    }

    pub fn cut(&mut self, partition: Partition) {
        self.partitions.push(partition);
        self.apply_cuts();
    }

    /// It lasts until everything is healed. A node that limps is within reach, and counts as well.
    pub fn limp(&mut self, node: NodeId, limp: Limp) {
        self.links.set_limp(Some((node, limp)));
    }

    /// Until [`Self::cure`], nothing else may be done to any node.
    pub fn sicken(&mut self, node: NodeId, sickness: Sickness) {
        match sickness {
            Sickness::Starved => self.quota = self.cluster.pid(node).map(Quota::impose),
            Sickness::Narrow => self.links.set_bottleneck(Some(node)),
            Sickness::Lossy => self.limp(node, Limp::Lossy),
            Sickness::Silent => self.cluster.pause(node),
        }
    }

    pub fn cure(&mut self) {
        self.quota = None;
        self.links.set_bottleneck(None);
        self.links.set_limp(None);
        self.topology().nodes().for_each(|node| self.cluster.resume(node));
    }

    pub fn heal_all(&mut self) -> Result<()> {
        self.links.set_limp(None);
        self.heal_all_but(&[])
    }

    pub fn heal_all_but(&mut self, broken: &[NodeId]) -> Result<()> {
        let mut healed = self.topology().nodes().filter(|node| !broken.contains(node));
        healed.try_for_each(|node| self.start(node))?;
        self.partitions.retain(|it| it.around.is_some_and(|node| broken.contains(&node)));
        self.apply_cuts();
        Ok(())
    }

    /// Nodes that are running are not told.
    pub fn change_address(&mut self, node: NodeId) -> Result<()> {
        self.file.nodes[usize::from(node.0)].peer = self.links.listen_for(node)?.to_string();
        Ok(())
    }

    pub fn back_up(&mut self, node: NodeId) -> Result<()> {
        disks::copy(&self.data_dir(node)?, &self.backup_dir(node))?;
        self.machine_mut(node).has_backup = true;
        Ok(())
    }

    pub fn restore(&mut self, node: NodeId) -> Result<()> {
        self.wipe(node)?;
        fs::rename(self.backup_dir(node), self.cluster.data_dir(node))?;
        self.machine_mut(node).has_backup = false;
        Ok(())
    }

    pub fn wipe(&mut self, node: NodeId) -> Result<()> {
        fs::remove_dir_all(self.data_dir(node)?)?;
        let machine = self.machine_mut(node);
        (machine.in_doubt, machine.has_rot) = (true, false);
        Ok(())
    }

    pub fn flip_a_byte(&mut self, node: NodeId, rng: &mut Rng) -> Result<()> {
        if let Some((file, offset)) = disks::flip_a_byte(&self.data_dir(node)?, rng)? {
            say!("  at {offset} in {}", file.strip_prefix(self.dir())?.display());
            let machine = self.machine_mut(node);
            (machine.has_rot, machine.ever_had_rot) = (true, true);
        }
        Ok(())
    }

    /// What a reboot does.
    pub fn lose_witnesses(&mut self, node: NodeId) -> Result<()> {
        let dir = witness_directory(&self.file.id)?;
        for group in self.topology().groups_of(node) {
            match fs::remove_file(dir.join(format!("{}.{}", self.name(node), group.name))) {
                // It has not run since it last lost them.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    ensure!(self.machine(node).in_doubt, "no witness of {} in {dir:?}", group.name);
                }
                removed => removed?,
            }
        }
        self.machine_mut(node).in_doubt = true;
        Ok(())
    }

    /// The node has read all of its data, so any damage is now known to it.
    pub fn note_scrubbed(&mut self, node: NodeId) {
        let machine = self.machine_mut(node);
        (machine.in_doubt, machine.has_rot) = (true, false);
    }

    /// Every replica has been seen sound.
    pub fn trust_disks(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.in_doubt = false);
    }

    pub fn check_running(&self) -> Result<()> {
        let running = self.cluster.running();
        for node in self.topology().nodes().filter(|&node| self.machine(node).power != Power::Off) {
            let (name, tail) = (self.name(node), || self.cluster.log_tail(node));
            ensure!(running.contains(&node), "{name} exited unasked. Its log ends:\n{}", tail());
        }
        Ok(())
    }

    /// Finds what leaves no other trace: a panic just before a kill, and a node that restarted
    /// itself over damage that nobody had done.
    pub fn check_logs(&self) -> Result<()> {
        for node in self.topology().nodes() {
            let log = fs::read_to_string(self.cluster.log_file(node))?;
            let is_bad = |line: &&str| {
                line.contains("panicked")
                    || line.contains(" ERROR ") && !self.machine(node).ever_had_rot
            };
            if let Some(line) = log.lines().find(is_bad) {
                bail!("{} logged: {line}", self.name(node));
            }
        }
        self.check_running()
    }

    fn apply_cuts(&self) {
        let partitions = self.partitions.iter();
        self.links.set_cuts(partitions.flat_map(|it| it.links.iter().map(|&link| (link, it.cut))));
    }

    /// It exists, though perhaps empty.
    fn data_dir(&self, node: NodeId) -> io::Result<PathBuf> {
        assert!(self.machine(node).power == Power::Off, "only a dead node's disk is touched");
        let dir = self.cluster.data_dir(node);
        fs::create_dir_all(&dir)?;
        Ok(dir)
    }

    fn backup_dir(&self, node: NodeId) -> PathBuf {
        self.dir().join("backups").join(self.name(node))
    }

    fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        self.quota = None;
        self.cluster.kill_all();
        if let Ok(witnesses) = witness_directory(&self.file.id) {
            let _ = fs::remove_dir_all(witnesses);
        }
    }
}
