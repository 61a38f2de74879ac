//! The one layer that owns a node's sockets, files, threads and clocks.
//!
//! ```text
//!  clients ── API threads ── inbox ──┐                    ┌── log lane ────────┐
//!                                    ├── the core thread ─┼── checkpoint lane ─┼── disk
//!  other nodes ── peer sockets ──────┘     owns the Node  └── merge lane ──────┘
//! ```
//!
//! System calls and waking other threads cost more than the protocol does. So the core thread
//! reads and writes the peer sockets itself, and whatever crosses to another thread crosses once
//! a turn. Only a coordinator that is full gives the sockets a thread of their own.

mod container;
mod core_thread;
mod disk;
mod edge;
mod expiry;
mod files;
mod generation_id;
mod lanes;
mod layout_file;
mod memory;
mod network;
mod os;
mod site;
mod sleep;
mod steal;
mod stopwatch;
mod version_file;

use std::net::ToSocketAddrs;
use std::time::{Duration, Instant};
use std::{io, path::PathBuf, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use ledgerline_api::{Count, Process};
use ledgerline_model::{NodeId, Topology, cluster::ClusterFile, layout::ClusterVersion};
use ledgerline_protocol::seed_hash_maps_at_random;
use ledgerline_security::{Keys, tls::NodeTls};
use tracing::info;

pub use disk::witness_directory;
pub use generation_id::MappedId;
pub use layout_file::LayoutFile;
pub use ledgerline_node::HypervisorWatch;
pub use ledgerline_storage::Fault;
pub use os::{give_up_raw_access, raise_open_file_limit, write_back};
pub use site::{OtherLayout, Removed, Twin};

use crate::network::listen::{listen, local_address};
use crate::site::{Settings, Site};
use crate::version_file::VersionFile;
use crate::{
    core_thread::CoreThread,
    files::Files,
    lanes::Lanes,
    network::{Links, Network},
    sleep::Sleeper,
};

pub struct Config {
    pub topology: Arc<Topology>,
    pub me: NodeId,
    pub data_dir: PathBuf,
    /// Where to listen, if not where the cluster file implies.
    pub listen_peer: Option<String>,
    pub listen_api: Option<String>,
    /// Used if the cluster file has a `[security]` table.
    pub keys: Keys,
    /// If it has none, listen beyond loopback all the same.
    pub insecure: bool,
    /// For the whole node, apart from the page cache, if not the default.
    pub memory_bytes: Option<usize>,
    /// For [`Tuning::replace_after`](ledgerline_protocol::Tuning::replace_after), if not the default.
    pub replace_after: Option<Duration>,
    /// How many lines the logger has dropped.
    pub dropped_lines: Count,
    pub hypervisor: HypervisorWatch,
    pub newest_version: ClusterVersion,
}

/// Runs the node on this thread until SIGTERM or SIGINT, or until an error, which may be a
/// [`Fault`]. Other threads may still be writing then: the caller must end the process.
pub fn run(config: Config) -> Result<()> {
    let Config { topology, me, data_dir, listen_peer, listen_api, keys, insecure, .. } = config;
    os::ignore_hangups();
    let version_file = VersionFile::read(&data_dir, config.newest_version)?;
    let tickets = LayoutFile::load_tickets(&data_dir);
    let kept = LayoutFile::load(&data_dir, &topology);
    ensure!(!kept.has_removed(&topology.node(me).name), Removed);
    // A spare's number is the layout's, which need not be its place in this cluster file.
    let (me, topology) = match kept.node_named(&topology.node(me).name) {
        Some(me) => (me, kept),
        None => (me, topology),
    };
    let entry = topology.node(me);
    let ClusterFile { id, security, .. } = topology.file();
    let tls = security.as_ref().map(|it| NodeTls::load(&it.authority, id, &entry.name, &keys));
    let mut tls = tls.transpose()?;
    tls.iter_mut().zip(topology.authority()).try_for_each(|(tls, it)| tls.trust(&it))?;
    if tls.as_ref().is_some_and(|tls| !tls.names_host_of(&entry.api)) {
        tracing::warn!(
            address = entry.api,
            "the node's certificate does not name its host, so clients that have no cluster file \
             will refuse it there. Run `ledgerline rekey`"
        );
    }
    let listen_peer = listen_peer.unwrap_or_else(|| local_address(&entry.peer));
    let listen_api = listen_api.unwrap_or_else(|| local_address(&entry.api));
    ensure!(
        listen_peer != listen_api || listen_peer.ends_with(":0"),
        "peers and clients cannot both be served on {listen_peer}"
    );
    for address in [&listen_peer, &listen_api] {
        address.to_socket_addrs().with_context(|| format!("cannot listen on {address}"))?;
        ensure!(
            tls.is_some() || insecure || is_loopback(address),
            "whoever can reach {address} could read, write and vote, because this cluster has no \
             TLS and no tokens. Run `ledgerline rekey`, or pass --insecure"
        );
    }
    let replicas = topology.groups_of(me).count().max(1);
    container::check_limits(replicas)?;
    let files = Files::share(os::raise_open_file_limit(), topology.nodes().len())?;
    seed_hash_maps_at_random();
    let budget_bytes = config.memory_bytes.filter(memory::is_possible);
    let watch = config.hypervisor.clone();
    let was_resumed = Arc::new(move || watch.check().is_err());
    let (most_files, hypervisor) = (files.stored, config.hypervisor);
    let replace_after = config.replace_after;
    let settings = Settings { me, data_dir, most_files, budget_bytes, replace_after, hypervisor };
    let required = version_file.required.max(topology.layout().versions.required);
    if required < ClusterVersion::OLDEST && !topology.is_coordinator(me) {
        network::scouting::outwait_earlier_coordinators(&topology, tls.as_ref());
    }
    let site = Site::claim(settings, topology.clone(), version_file)?;
    let peers = listen(&listen_peer)?;
    let clients = listen(&listen_api)?;

    let started = Instant::now();
    let tuning = memory::tuning(budget_bytes, replicas);
    let connections = files.clients.min(memory::connections(&tuning, replicas));
    let (peer, api, has_tls) = (peers.local_addr()?, clients.local_addr()?, tls.is_some());
    let mut sleeper = Sleeper::new()?;
    let certificates = tls.iter().flat_map(|tls| tls.lifetimes.clone()).collect();
    let front = edge::Front {
        listener: clients,
        connections,
        tls: tls.as_ref().map(|tls| tls.api.clone()),
        process: Process { certificates, dropped_lines: config.dropped_lines, was_resumed },
    };
    let network = Network::new(peers, tls, topology.clone(), me, sleeper.registry()?)?
        .with_strangers(files.strangers)
        .with_tickets(tickets)
        .with_versions(site.version_file.required, config.newest_version);
    let mut network = Links::new(network, network::is_bulk, &sleeper);
    let clock = os::clock(Default::default());
    let node = site.open_node(clock, |is_done| network.listen_until(&mut sleeper, is_done))?;
    info!(node = entry.name, %peer, %api, tls = has_tls, recovery = ?started.elapsed(), "started");

    let edge = edge::start(front, topology.clone(), me, sleeper.bell())?;
    CoreThread::new(node, site, network, Lanes::new(sleeper.bell()), edge, sleeper).run()?;
    info!("stopped");
    Ok(())
}

fn is_loopback(address: &str) -> bool {
    address.to_socket_addrs().is_ok_and(|mut found| found.all(|it| it.ip().is_loopback()))
}

/// A process that was killed a moment ago may still hold its lock and its ports. On busy cores its threads
/// of low priority take seconds to end. The wait is guessed: see `journal/bugs/giving-room-back.md`.
fn outwait_predecessor<T>(
    held: io::ErrorKind,
    mut take: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        match take() {
            Err(error) if error.kind() == held && Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_taken_over_from_a_predecessor_that_needs_seconds_to_end() {
        let bind = std::net::TcpListener::bind;
        let held = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = held.local_addr().unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(3));
            drop(held);
        });
        outwait_predecessor(io::ErrorKind::AddrInUse, || bind(address)).unwrap();
    }
}
