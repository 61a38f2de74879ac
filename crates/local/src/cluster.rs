//! A cluster of child processes.
//!
//! Its directory holds `cluster.toml`, `nodes.json`, `data/NODE/`, `logs/NODE.log` and, if it is
//! secure, `keys/`.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{NODES_PER_HOST, Pool};
use ledgerline_model::overview::SOME_GROUP_WAITS;
use ledgerline_model::{ByNode, GroupKind, NodeId, Topology, TxnId};
use ledgerline_security::Keys;
use ledgerline_text_file as text_file;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::cores::{self, Cores, GeneratorShare};
use crate::{Host, Shape, health::answers, ports::Ports, spares::spare_name};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a node gets to leave after SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Every method blocks. Dropping it kills the nodes, and removes a temporary directory.
pub struct LocalCluster {
    binary: PathBuf,
    dir: PathBuf,
    topology: Arc<Topology>,
    cores: Cores,
    /// A child is forgotten when it is reaped, so no signal can reach a reused pid.
    children: Mutex<ByNode<Option<Child>>>,
    /// The nodes' standard input. It closes however this process ends, and then they exit.
    lifeline: (PipeReader, PipeWriter),
    ports: Mutex<Ports>,
    temporary: Option<TempDir>,
    _lock: File,
}

impl LocalCluster {
    /// Starts the cluster in `dir`, or a new one of this shape if there is none, and waits until
    /// it can commit. `binary` is the `ledgerline` command. Without `dir`, a temporary one is used.
    pub fn start(binary: &Path, dir: Option<&Path>, shape: &Shape) -> Result<Self> {
        Self::prepare(binary, dir, shape)?.launch()
    }

    /// Starts a prepared cluster, and waits until it can commit.
    pub fn launch(self) -> Result<Self> {
        self.start_all()?;
        let unformed = self.dir.join("unformed");
        if unformed.exists() {
            self.wait_for("/healthz")?;
            self.run(&["bootstrap", "--if-new", "--file-is-new"])?;
            fs::remove_file(unformed)?;
        }
        self.wait_ready()?;
        Ok(self)
    }

    /// For a new cluster whose directories a restore makes.
    pub fn skip_bootstrap(&self) -> Result<()> {
        let unformed = self.dir.join("unformed");
        Ok(unformed.exists().then(|| fs::remove_file(unformed)).transpose().map(drop)?)
    }

    /// Gives a prepared cluster TLS and tokens, for good, unless it has them.
    pub fn secure(mut self) -> Result<Self> {
        let mut file = self.topology.file().clone();
        if file.security.is_none() {
            // A start that was cut short may have left keys, which the file does not name.
            if self.keys().0.exists() {
                let aside = self.dir.join(format!("keys.unused-{:08x}", fastrand::u32(..)));
                fs::rename(self.keys().0, aside)?;
            }
            file.security = Some(ledgerline_security::issue(&self.topology, &self.keys(), None)?);
            replace_file(&self.cluster_file(), &file.to_toml())?;
            self.topology = Arc::new(Topology::new(file)?);
        }
        Ok(self)
    }

    /// Gives a prepared cluster that is new so many idle store nodes. It comes before [`Self::secure`].
    pub fn with_spares(mut self, count: usize) -> Result<Self> {
        let mut file = self.topology.file().clone();
        if count <= file.spares.len() {
            return Ok(self);
        }
        ensure!(
            self.dir.join("unformed").exists() && file.security.is_none(),
            "this cluster was made with {} spares. `ledgerline host add` adds more",
            file.spares.len()
        );
        ensure!(count <= NODES_PER_HOST, "there can be at most {NODES_PER_HOST} spares");
        let spare = |number| NodeEntry { name: spare_name(number), ..NodeEntry::default() };
        file.spares = (0..count).map(spare).collect();
        let first = file.nodes.len();
        assign_ports(&mut file, &mut locked(&self.ports), |index| index >= first)?;
        self.topology = Arc::new(Topology::new(file)?);
        replace_file(&self.cluster_file(), &self.topology.file().to_toml())?;
        Ok(self)
    }

    /// Keeps a prepared cluster's nodes off some cores, for a load generator.
    pub fn beside_generator(mut self, share: GeneratorShare) -> Result<Self> {
        self.cores = Cores::new(cores::count()?, share);
        Ok(self)
    }

    /// Like [`Self::start`], but only writes the files.
    pub fn prepare(binary: &Path, dir: Option<&Path>, shape: &Shape) -> Result<Self> {
        let (dir, temporary) = match dir {
            Some(dir) => (path::absolute(dir)?, None),
            None => {
                let temporary = TempDir::with_prefix("ledgerline-")?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        fs::create_dir_all(dir.join("logs")).with_context(|| format!("creating {dir:?}"))?;
        let lock = File::create(dir.join("lock"))?;
        lock.try_lock().with_context(|| format!("a cluster is already running in {dir:?}"))?;

        let path = dir.join("cluster.toml");
        let mut file = if path.exists() {
            ClusterFile::parse(&text_file::read(&path)?).with_context(|| format!("{path:?}"))?
        } else {
            File::create(dir.join("unformed"))?;
            // Each process stands in for a host.
            let layout = shape.layout();
            let host = |index: usize| Host { name: index.to_string(), zone: None };
            let hosts: Vec<_> = (0..layout.nodes()).map(host).collect();
            layout.cluster_file(TxnId::generate().to_string(), &hosts, &[], |_| String::new())?
        };
        Topology::new(file.clone()).with_context(|| format!("{path:?}"))?;
        let ports = match reclaim_ports(&file) {
            Some(ports) => ports,
            None => {
                let mut ports = Ports::default();
                assign_ports(&mut file, &mut ports, |_| true)?;
                replace_file(&path, &file.to_toml())?;
                ports
            }
        };
        let topology = Arc::new(Topology::new(file)?);
        Ok(Self {
            binary: path::absolute(binary)?,
            dir,
            children: Mutex::default(),
            topology,
            cores: Cores::new(cores::count()?, GeneratorShare::Cores(0)),
            lifeline: io::pipe()?,
            ports: Mutex::new(ports),
            temporary,
            _lock: lock,
        })
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub fn cores(&self) -> Cores {
        self.cores
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    pub fn keys(&self) -> Keys {
        Keys::beside(&self.cluster_file())
    }

    /// Where the node's API is.
    pub fn url(&self, node: NodeId) -> String {
        let scheme = if self.topology.file().security.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.topology.node(node).api)
    }

    pub fn data_dir(&self, node: NodeId) -> PathBuf {
        self.dir.join("data").join(self.name(node))
    }

    pub fn log_file(&self, node: NodeId) -> PathBuf {
        self.dir.join("logs").join(format!("{}.log", self.name(node)))
    }

    /// `None` unless the node is running or paused.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.reap()[node].as_ref().map(Child::id)
    }

    pub fn running(&self) -> Vec<NodeId> {
        let children = self.reap();
        self.topology.nodes().filter(|&node| children[node].is_some()).collect()
    }

    pub fn pids(&self) -> Vec<u32> {
        self.reap().values().flatten().map(Child::id).collect()
    }

    /// Runs a `ledgerline` command that takes `--cluster`, and returns what it printed.
    pub fn run(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.binary);
        // A token or an authority in the environment would be another cluster's.
        command.env_remove("LEDGERLINE_TOKEN").env_remove("LEDGERLINE_CA");
        let output = command.args(arguments).arg("--cluster").arg(self.cluster_file()).output()?;
        let has_reported = arguments.first() == Some(&"status")
            && output.status.code() == Some(SOME_GROUP_WAITS.into());
        ensure!(
            output.status.success() || has_reported,
            "{}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Starts the node unless it is running. Does not wait for it.
    pub fn start_node(&self, node: NodeId) -> Result<()> {
        self.start_node_with(node, &self.cluster_file(), &[])
    }

    /// Starts the node with a cluster file of its own, and further arguments.
    pub fn start_node_with(&self, node: NodeId, file: &Path, arguments: &[&str]) -> Result<()> {
        self.spawn(node, file, arguments)?;
        self.write_nodes_json()
    }

    /// Starts every node that is not running. Does not wait for them.
    pub fn start_all(&self) -> Result<()> {
        let file = self.cluster_file();
        self.remaining().into_iter().try_for_each(|node| self.spawn(node, &file, &[]))?;
        self.write_nodes_json()
    }

    /// The cluster file as it would be if this node had moved to other ports.
    pub fn file_with_moved(&self, node: NodeId) -> Result<ClusterFile> {
        let mut file = self.topology.file().clone();
        assign_ports(&mut file, &mut locked(&self.ports), |index| index == usize::from(node.0))?;
        Ok(file)
    }

    /// SIGKILL, and waits until the process is gone.
    pub fn kill(&self, node: NodeId) {
        self.end(&[node], Signal::KILL);
    }

    pub fn kill_all(&self) {
        self.end(&self.topology.nodes().collect::<Vec<_>>(), Signal::KILL);
    }

    /// SIGTERM, and waits until the node has handed over and left.
    pub fn stop(&self, node: NodeId) {
        self.end(&[node], Signal::TERM);
    }

    pub fn pause(&self, node: NodeId) {
        self.signal(&[node], Signal::STOP);
    }

    pub fn resume(&self, node: NodeId) {
        self.signal(&[node], Signal::CONT);
    }

    /// Kills every node at once, starts them all, and waits until the cluster can commit.
    pub fn restart_all(&self) -> Result<()> {
        self.kill_all();
        self.start_all()?;
        self.wait_ready()
    }

    /// Waits until every node is ready. Fails at once if one is not running.
    pub fn wait_ready(&self) -> Result<()> {
        self.wait_for("/readyz")
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        answers(&self.topology, node, "/readyz").unwrap_or(false)
    }

    /// The nodes that no coordinator knows to have been removed.
    fn remaining(&self) -> Vec<NodeId> {
        let kept =
            |&node| ledgerline_server::LayoutFile::load(&self.data_dir(node), &self.topology);
        let layouts = Vec::from_iter(self.topology.coordinators().iter().map(kept));
        self.topology
            .nodes()
            .filter(|&node| layouts.iter().all(|it| !it.has_removed(self.name(node))))
            .collect()
    }

    fn wait_for(&self, path: &str) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for node in self.remaining() {
            while !answers(&self.topology, node, path).unwrap_or(false) {
                let problem = match self.pid(node) {
                    None => "has exited",
                    Some(_) if Instant::now() > deadline => "did not become ready",
                    Some(_) => {
                        sleep(POLL_INTERVAL);
                        continue;
                    }
                };
                bail!("{} {problem}. Its log ends:\n{}", self.name(node), self.log_tail(node));
            }
        }
        Ok(())
    }

    pub fn log_tail(&self, node: NodeId) -> String {
        let log = fs::read_to_string(self.log_file(node)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(15)..].join("\n")
    }

    fn name(&self, node: NodeId) -> &str {
        &self.topology.node(node).name
    }

    fn command(&self, node: NodeId, file: &Path) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(["node", "--name", self.name(node), "--cluster"]).arg(file);
        command.arg("--data-dir").arg(self.data_dir(node));
        if self.topology.file().security.is_some() {
            command.arg("--keys").arg(self.keys().0);
        }
        command
    }

    fn spawn(&self, node: NodeId, file: &Path, arguments: &[&str]) -> Result<()> {
        let slot = &mut self.reap()[node];
        if slot.is_none() {
            let log = File::options().create(true).append(true).open(self.log_file(node))?;
            let mut command = self.command(node, file);
            command.args(arguments).arg("--exit-with-stdin").stdin(self.lifeline.0.try_clone()?);
            // In a process group of its own, a node does not hear the terminal's Ctrl-C, and the
            // kernel hangs up on it if it is orphaned while paused.
            command.stdout(log.try_clone()?).stderr(log).process_group(0);
            let child = self.cores.spawn(&mut command, node, self.topology());
            *slot = Some(child.with_context(|| format!("starting {:?}", self.binary))?);
        }
        Ok(())
    }

    fn signal(&self, nodes: &[NodeId], signal: Signal) {
        let children = self.reap();
        for child in nodes.iter().flat_map(|&node| &children[node]) {
            kill_process(Pid::from_child(child), signal).expect("an unreaped child exists");
        }
    }

    fn end(&self, nodes: &[NodeId], signal: Signal) {
        self.signal(nodes, signal);
        self.signal(nodes, Signal::CONT);
        let deadline = Instant::now() + STOP_TIMEOUT;
        while nodes.iter().any(|&node| self.pid(node).is_some()) {
            if Instant::now() > deadline {
                self.signal(nodes, Signal::KILL);
            }
            sleep(Duration::from_millis(2));
        }
    }

    /// Forgets the children that have exited.
    fn reap(&self) -> MutexGuard<'_, ByNode<Option<Child>>> {
        let mut children = locked(&self.children);
        for slot in children.values_mut() {
            slot.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        }
        children
    }

    fn write_nodes_json(&self) -> Result<()> {
        let children = self.reap();
        let describe = |node: NodeId| {
            let place = self.topology.groups_of(node).find_map(|group| match group.kind {
                GroupKind::Shard { store, shard } => Some((&self.topology.stores()[store], shard)),
                GroupKind::Catalog | GroupKind::Decision => None,
            });
            let command = self.command(node, &self.cluster_file());
            let argv = std::iter::once(command.get_program()).chain(command.get_args());
            let role = match self.topology.pool_of(node) {
                Pool::Coordinators => "coordinator",
                Pool::Store(_) => "store",
                Pool::Spare | Pool::Removed => "spare",
            };
            json!({
                "name": self.name(node),
                "role": role,
                "store": place.map(|(store, _)| &store.name),
                "shard": place.map(|(_, shard)| shard),
                "pid": children[node].as_ref().map(Child::id),
                "data_dir": self.data_dir(node).to_string_lossy(),
                "http": self.url(node),
                "command": argv.map(|word| word.to_string_lossy()).collect::<Vec<_>>(),
            })
        };
        let nodes: Vec<_> = self.topology.nodes().map(describe).collect();
        replace_file(&self.dir.join("nodes.json"), &serde_json::to_string_pretty(&nodes)?)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
        if self.temporary.is_none() {
            return;
        }
        if let Ok(witnesses) = ledgerline_server::witness_directory(&self.topology.file().id) {
            let _ = fs::remove_dir_all(witnesses);
        }
        if std::thread::panicking() {
            // The logs are about to be removed, and a failed test needs them.
            for node in self.topology.nodes() {
                crate::note!("--- {}\n{}", self.name(node), self.log_tail(node));
            }
        }
    }
}

fn reclaim_ports(file: &ClusterFile) -> Option<Ports> {
    let addresses = file.all_nodes().flat_map(|node| [&node.peer, &node.api]);
    let ports = addresses.map(|address| Some(address.parse::<SocketAddr>().ok()?.port()));
    Ports::reclaim(ports.collect::<Option<Vec<_>>>()?.into_iter())
}

fn assign_ports(
    file: &mut ClusterFile,
    ports: &mut Ports,
    to: impl Fn(usize) -> bool,
) -> Result<()> {
    let nodes =
        file.nodes.iter_mut().chain(&mut file.spares).enumerate().filter(|(index, _)| to(*index));
    let addresses: Vec<_> = nodes.flat_map(|(_, node)| [&mut node.peer, &mut node.api]).collect();
    let free = ports.reserve(addresses.len())?;
    for (address, port) in addresses.into_iter().zip(free) {
        *address = format!("127.0.0.1:{port}");
    }
    Ok(())
}

/// Whoever reads the file meanwhile, or after a power cut, sees all of the old text or all of the new.
pub fn replace_file(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, text)?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, path)?;
    Ok(File::open(path.with_file_name("."))?.sync_all()?)
}

/// A panic elsewhere must not keep the nodes from being killed.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
