//! `ledgerline host`: changes to a running cluster's machines.
//!
//! The keys are written first, then the cluster file, and then the layout. So the cluster never has a node
//! that cannot be started, and a second run finds in the file what the first had left to do.

mod remove;

use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use ledgerline_client::Client;
use ledgerline_local::{Host, note, say};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{Change, NewHost, NodeRecord, Pool};
use ledgerline_model::{GroupId, Topology};
use ledgerline_security::{Keys, Signer, Token, authorities::for_clients, issue_for_added};

use crate::cluster::{ClusterArg, lock, replace, save};

/// Add a machine to a running cluster, or remove one
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Add(Add),
    Remove(remove::Remove),
}

/// Give a machine idle nodes, for new stores and for replicas that must move. It can be interrupted and repeated
///
/// It adds them to the cluster file and its keys, and says how to start them. No other host needs the new
/// file, new keys or a restart.
#[derive(clap::Args)]
struct Add {
    #[arg(value_name = "HOST[@ZONE]")]
    host: Host,
    #[command(flatten)]
    cluster: ClusterArg,
    /// How many spares the host is to have been given in all, with those that stores have taken [default: enough for
    /// any other host's shards, and at least 3; none with --coordinators]
    #[arg(long, value_name = "N")]
    spares: Option<usize>,
    /// Likewise, how many coordinators [default: 1 if every host has one, else 0]
    #[arg(long, value_name = "N")]
    coordinators: Option<usize>,
    /// Each node takes the host's next two free ports from here
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// The cluster file names your own authority. You then get a signing request for each node
    #[arg(long)]
    own_authority: bool,
}

pub fn run(Args { action }: Args) -> Result<()> {
    match action {
        Action::Add(add) => crate::block_on(add.run()),
        Action::Remove(remove) => crate::block_on(remove.run()),
    }
}

impl Add {
    async fn run(self) -> Result<()> {
        let _turn = lock(self.cluster.path())?;
        let client = self.cluster.client()?;
        let root = self.root_token(client.topology())?;
        // The catalog answers this, so nothing is written for a cluster that could not take the change.
        client.tokens().await.context("the cluster has not been changed by this run")?;
        let spares = loop {
            let current =
                self.cluster.client()?.try_refreshed().await.context("fetching the layout")?;
            let joined = self.join(&current, root.as_ref()).await;
            if joined.is_ok() || !self.give_up_taken_names().await? {
                break joined?;
            }
        };
        self.advise(&spares, client.topology().file().security.is_some());
        Ok(())
    }

    /// A run with another copy of the file may have chosen the same names, and reached the cluster first. This takes
    /// them from this host in the file, and returns whether there were any.
    async fn give_up_taken_names(&self) -> Result<bool> {
        let listed = self.cluster.load()?;
        let is_here = |node: &NodeEntry| node.host() == self.host.name;
        // The file's addresses would override the layout's, and hide the difference.
        let others = Topology::new(without_spares(listed.file(), is_here))?;
        let client = Client::new_as(others.into(), self.cluster.credentials(&listed)?);
        let client = client.try_refreshed().await.context("fetching the layout")?;
        let is_taken = |own: &NodeEntry| {
            let is_rival = |it: &NodeRecord| it.name == own.name && it.entry() != *own;
            is_here(own) && client.topology().layout().nodes.iter().any(is_rival)
        };
        let file = without_spares(listed.file(), is_taken);
        if file == *listed.file() {
            return Ok(false);
        }
        note!("Another copy of the cluster file has given out the same names. Choosing others.");
        save(&file, self.cluster.path()).map(|()| true)
    }

    /// How many nodes of each pool the host is to have. By default, enough to take any other's place.
    fn wanted(&self, topology: &Topology) -> Vec<(Pool, usize)> {
        let mut hosts = BTreeMap::<_, (usize, bool)>::new();
        for node in topology.nodes().filter(|&it| topology.host_of(it) != self.host.name) {
            let (shards, has_coordinator) = hosts.entry(topology.host_of(node)).or_default();
            *shards += usize::from(topology.shard_of(node).is_some());
            *has_coordinator |= topology.is_coordinator(node);
        }
        let coordinators = self.coordinators.unwrap_or(hosts.values().all(|it| it.1).into());
        let enough = hosts.values().map(|it| it.0).fold(3, usize::max);
        let spares = self.spares.unwrap_or(if self.coordinators > Some(0) { 0 } else { enough });
        let mut wanted = vec![(Pool::Coordinators, coordinators), (Pool::Spare, spares)];
        wanted.retain(|&(pool, count)| count > 0 || pool == Pool::Spare && coordinators == 0);
        wanted
    }

    /// `None` for a cluster without tokens.
    fn root_token(&self, topology: &Topology) -> Result<Option<Token>> {
        let Some(security) = &topology.file().security else { return Ok(None) };
        let root =
            self.cluster.credentials(topology)?.token.filter(|it| it.hash() == security.root_token);
        root.context("only the root token can add a host").map(Some)
    }

    /// The nodes that say that they are on this host, and that some coordinator's file has on another. It would take
    /// them for rivals of their own names.
    async fn moved_here(&self, client: &Client) -> Result<Vec<String>> {
        let (topology, status) = (client.topology(), client.status().await?);
        let mut here = status.nodes.into_iter().filter(|it| it.host == self.host.name).peekable();
        if here.peek().is_none() {
            return Ok(Vec::new());
        }
        let layouts =
            topology.coordinators().iter().map(async |&it| client.node(it).layout().await);
        let layouts = join_all(layouts).await.into_iter().flatten();
        let listed = Vec::from_iter(layouts.flat_map(|it| it.nodes).map(|it| it.entry()));
        let has_moved =
            |name: &String| listed.iter().any(|it| it.name == *name && it.host() != self.host.name);
        Ok(here.map(|it| it.name).filter(has_moved).collect())
    }

    /// Returns all the nodes that the host has been given.
    async fn join(&self, client: &Client, root: Option<&Token>) -> Result<Vec<NodeEntry>> {
        let (topology, keys) = (client.topology(), Keys::beside(self.cluster.path()));
        let has_zones = topology.nodes().any(|it| topology.node(it).zone.is_some());
        ensure!(
            self.host.zone.is_some() || !has_zones,
            "the cluster's hosts have zones, so write this one as {}@ZONE",
            self.host.name
        );
        let moved = self.moved_here(client).await?;
        let (mut file, mut new, mut parts) = (with_every_node(topology), Vec::new(), Vec::new());
        for (pool, count) in self.wanted(topology) {
            let is_here = |node: &&NodeEntry| {
                node.host() == self.host.name
                    && !topology.has_removed(&node.name)
                    && file.spare_coordinators.contains(&node.name) == (pool == Pool::Coordinators)
            };
            let mut spares = Vec::from_iter(file.spares.iter().filter(is_here).cloned());
            let is_in_zone = spares.iter().all(|spare| spare.zone == self.host.zone);
            ensure!(is_in_zone, "{} has been added with another zone", self.host.name);
            // A run that was cut short may have left keys, and those are never overwritten.
            let is_free = |name: &str| !keys.private_key(name).exists();
            let more = (pool, count.saturating_sub(spares.len()));
            let more = self.host.add_spares(&mut file, more, self.base_port, is_free)?;
            spares.extend(more.clone());
            new.extend(more);
            let host = NewHost { spares, authority: None };
            let trial = Change::AddHost(host.clone()).apply(topology, GroupId::default());
            trial.context("the cluster has not been changed by this run")?;
            parts.push((pool, host));
        }

        if file.security.is_some() && !new.is_empty() {
            let signer = if self.own_authority { Signer::Operator } else { Signer::NewAuthority };
            issue_for_added(&file, &new, &keys, signer)?;
        }
        if let Some((security, root)) = file.security.as_mut().zip(root) {
            let stores =
                file.spares.iter().filter(|it| !file.spare_coordinators.contains(&it.name));
            security
                .passes
                .extend(stores.map(|it| (it.name.clone(), root.pass_for(&it.name).hash())));
            for authority in unused_authorities(topology, &keys)? {
                security.authority = security.authority.replace(&authority, "");
            }
            for (_, host) in &mut parts {
                let authorities = authorities_of(&host.spares, &keys)?;
                for authority in &authorities {
                    if !security.authority.contains(authority) {
                        security.authority =
                            format!("{}\n{authority}", security.authority.trim_end());
                    }
                }
                host.authority = Some(authorities.concat()).filter(|it| !it.is_empty());
            }
            replace(&keys.authority(), &for_clients(&security.authority))?;
            replace(&keys.nodes_authority(), &security.authority)?;
        }
        save(&file, self.cluster.path())?;
        for (pool, mut host) in parts.clone() {
            host.spares.retain(|it| !moved.contains(&it.name));
            crate::store::explain(match pool {
                _ if host.spares.is_empty() => Ok(()),
                Pool::Coordinators => client.add_coordinators(&host).await,
                _ => client.add_host(&host).await,
            })?;
        }
        Ok(parts.into_iter().flat_map(|(_, host)| host.spares).collect())
    }

    fn advise(&self, spares: &[NodeEntry], is_secure: bool) {
        let (host, file) = (&self.host.name, self.cluster.path().display());
        let names = Vec::from_iter(spares.iter().map(|spare| &*spare.name)).join(" ");
        let (keys, flag) =
            (Keys::beside(self.cluster.path()).0, if is_secure { "" } else { " --insecure" });
        say!("The cluster has these nodes on {host}: {names}\n");
        if is_secure && self.own_authority {
            say!("Have your authority sign each {}/NAME.csr, giving NAME.crt.", keys.display());
        }
        if is_secure {
            say!(
                "Give each its NAME.crt and NAME.key from {}/. Prometheus needs the new nodes-ca.crt.",
                keys.display()
            );
        }
        say!("Copy {file} to {host}, and run there, for each NAME:\n");
        say!(
            "  ledgerline node --cluster {file} --name NAME --data-dir /var/lib/ledgerline/NAME{flag}"
        );
    }
}

/// The cluster file, with the nodes that were added through other copies of it. They are in the layout's order,
/// so that a new node begins with the numbers that it will keep.
fn with_every_node(topology: &Topology) -> ClusterFile {
    let file = topology.file();
    let known = topology.layout().nodes.iter().map(NodeRecord::entry);
    let added = known.filter(|node| file.nodes.iter().all(|first| first.name != node.name));
    let pending = file
        .spares
        .iter()
        .filter(|it| topology.layout().nodes.iter().all(|node| node.name != it.name));
    let spares = Vec::from_iter(added.chain(pending.cloned()));
    // Only a coordinator may have such a name, so a removed one must stay listed as one.
    let names = spares.iter().map(|spare| spare.name.clone());
    let is_coordinator = |name: &String| match topology.node_named(name) {
        Some(node) => topology.is_coordinator(node),
        None => name.starts_with("coordinator-"),
    };
    ClusterFile {
        spare_coordinators: names.filter(is_coordinator).collect(),
        spares,
        ..file.clone()
    }
}

fn without_spares(file: &ClusterFile, is_dropped: impl Fn(&NodeEntry) -> bool) -> ClusterFile {
    let mut file = file.clone();
    file.spares.retain(|it| !is_dropped(it));
    file.spare_coordinators.retain(|name| file.spares.iter().any(|it| it.name == *name));
    file
}

/// Those that were made for removed nodes, and that the cluster has forgotten.
fn unused_authorities(topology: &Topology, keys: &Keys) -> Result<Vec<String>> {
    let layout = topology.layout();
    let removed = layout.nodes.iter().filter(|it| it.pool == Pool::Removed);
    let mut unused = authorities_of(&Vec::from_iter(removed.map(NodeRecord::entry)), keys)?;
    unused.retain(|it| layout.authorities.iter().all(|kept| !kept.certificate.contains(it)));
    Ok(unused)
}

/// Those that were made for any of these nodes.
fn authorities_of(nodes: &[NodeEntry], keys: &Keys) -> Result<Vec<String>> {
    let paths = nodes.iter().map(|node| keys.authority_of(&node.name)).filter(|path| path.exists());
    let mut authorities = paths.map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    authorities.dedup();
    Ok(authorities)
}
