//! `ledgerline host`: changes to a running cluster's machines.
//!
//! The keys are written first, then the cluster file, and then the layout. So the cluster never has a node
//! that cannot be started, and a second run finds in the file what the first had left to do.

use std::fs;

use anyhow::{Context, Result, ensure};
use ledgerline_client::Client;
use ledgerline_local::{Host, say};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{Change, NewHost, NodeRecord};
use ledgerline_model::{GroupId, Topology};
use ledgerline_security::{Keys, Signer, Token, issue_for_added};

use crate::cluster::{ClusterArg, replace, save};

/// Add a machine to a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Add(Add),
}

/// Give a machine idle store nodes, which any store may take. It can be interrupted and repeated
///
/// It adds them to the cluster file and its keys, and says how to start them. No other host needs the new
/// file, new keys or a restart.
#[derive(clap::Args)]
struct Add {
    #[arg(value_name = "HOST[@ZONE]")]
    host: Host,
    #[command(flatten)]
    cluster: ClusterArg,
    /// How many spares the host is to have been given in all, with those that stores have taken
    #[arg(long, default_value_t = 3, value_name = "N")]
    spares: usize,
    /// Each node takes the host's next two free ports from here
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// The cluster file names your own authority. You then get a signing request for each node
    #[arg(long)]
    own_authority: bool,
}

pub fn run(Args { action: Action::Add(add) }: Args) -> Result<()> {
    crate::block_on(async {
        let client = add.cluster.client()?;
        let root = add.root_token(client.topology())?;
        // The catalog answers this, so nothing is written for a cluster that could not take the change.
        client.tokens().await.context("the cluster has not been changed by this run")?;
        let spares = add.join(&client.refreshed().await, root).await?;
        add.advise(&spares, client.topology().file().security.is_some());
        Ok(())
    })
}

impl Add {
    /// `None` for a cluster without tokens.
    fn root_token(&self, topology: &Topology) -> Result<Option<Token>> {
        let Some(security) = &topology.file().security else { return Ok(None) };
        let root =
            self.cluster.credentials(topology)?.token.filter(|it| it.hash() == security.root_token);
        root.context("only the root token can add a host").map(Some)
    }

    /// Returns all of the host's spares.
    async fn join(&self, client: &Client, root: Option<Token>) -> Result<Vec<NodeEntry>> {
        let (topology, keys) = (client.topology(), Keys::beside(self.cluster.path()));
        let mut file = with_every_node(topology);
        let is_here = |node: &&NodeEntry| node.host() == self.host.name;
        let mut spares = Vec::from_iter(file.spares.iter().filter(is_here).cloned());
        let is_in_zone = spares.iter().all(|spare| spare.zone == self.host.zone);
        ensure!(is_in_zone, "{} has been added with another zone", self.host.name);
        let count = self.spares.saturating_sub(spares.len());
        // A run that was cut short may have left keys, and those are never overwritten.
        let is_free = |name: &str| !keys.private_key(name).exists();
        let new = self.host.spares(count, self.base_port, file.all_nodes(), is_free)?;
        spares.extend(new.clone());
        let mut host = NewHost { spares, authority: None };
        let trial = Change::AddHost(host.clone()).apply(topology, GroupId::default());
        trial.context("the cluster has not been changed by this run")?;

        file.spares.extend(new.clone());
        if let Some((security, root)) = file.security.as_mut().zip(root) {
            if !new.is_empty() {
                let signer =
                    if self.own_authority { Signer::Operator } else { Signer::NewAuthority };
                issue_for_added(&file.id, &new, &keys, signer)?;
            }
            let passes =
                file.spares.iter().map(|it| (it.name.clone(), root.pass_for(&it.name).hash()));
            security.passes.extend(passes);
            let authorities = authorities_of(&host.spares, &keys)?;
            for authority in &authorities {
                if !security.authority.contains(authority) {
                    security.authority = format!("{}\n{authority}", security.authority.trim_end());
                }
            }
            replace(&keys.authority(), &security.authority)?;
            host.authority = Some(authorities.concat()).filter(|it| !it.is_empty());
        }
        save(&file, self.cluster.path())?;
        crate::store::explain(client.add_host(&host).await)?;
        Ok(host.spares)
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
                "Give each its NAME.crt and NAME.key from {}/. Prometheus needs the new ca.crt.",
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
    let pending = file.spares.iter().filter(|it| topology.node_named(&it.name).is_none());
    ClusterFile { spares: added.chain(pending.cloned()).collect(), ..file.clone() }
}

/// Those that were made for any of these nodes.
fn authorities_of(nodes: &[NodeEntry], keys: &Keys) -> Result<Vec<String>> {
    let paths = nodes.iter().map(|node| keys.authority_of(&node.name)).filter(|path| path.exists());
    let mut authorities = paths.map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    authorities.dedup();
    Ok(authorities)
}
