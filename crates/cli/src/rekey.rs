//! `ledgerline rekey`: new keys for a cluster, or its first.

use std::{collections::BTreeSet, path::Path, path::PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_local::say;
use ledgerline_model::{Topology, cluster::ClusterFile};
use ledgerline_security::Keys;
use ledgerline_text_file as text_file;

/// Make new certificates and a new root token, and put them in the cluster file
///
/// Nothing changes until the nodes are restarted with the new files. Data, and the tokens made by
/// `token create`, are kept.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file to change
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    #[command(flatten)]
    authority: AuthorityArg,
    /// Accept an edited id, node names, groups or stores, because no node has been started yet
    #[arg(long)]
    new_cluster: bool,
}

#[derive(clap::Args)]
pub struct AuthorityArg {
    /// Your own authority's certificate. You then get a signing request for each node
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
}

pub fn run(Args { cluster, authority, new_cluster }: Args) -> Result<()> {
    let _turn = crate::cluster::lock(&cluster)?;
    let topology = crate::cluster::load(&cluster)?;
    ensure!(
        new_cluster || is_layout_as_written(&topology, &text_file::read(&cluster)?),
        "the layout in {} has been edited: its id, node names, groups or stores. Nodes that have \
         data would refuse it, so undo that. If no node has been started yet, pass --new-cluster",
        cluster.display()
    );
    let mut file = topology.file().clone();
    let advice = authority.issue(&mut file, &cluster)?;
    crate::cluster::save(&file, &cluster)?;
    say!(
        "Changed {}. Copy it to every host, and restart every node.\n\n{advice}",
        cluster.display()
    );
    Ok(())
}

/// A file that does not record its layout still shows which store nodes its keys were made for.
fn is_layout_as_written(topology: &Topology, text: &str) -> bool {
    let stores = topology.nodes().filter(|&node| !topology.is_coordinator(node));
    let stores = BTreeSet::from_iter(stores.map(|node| &topology.node(node).name));
    match ClusterFile::layout_as_written(text) {
        Some(written) => written == topology.fingerprint(),
        None => topology.file().security.as_ref().is_none_or(|it| it.passes.keys().eq(stores)),
    }
}

impl AuthorityArg {
    /// Secures `file`, which is to be written at `path`. Returns what to do with the keys.
    pub fn issue(&self, file: &mut ClusterFile, path: &Path) -> Result<String> {
        let read = |path| text_file::read(path).with_context(|| format!("reading {path:?}"));
        let authority = self.authority.as_ref().map(read).transpose()?;
        let keys = Keys::beside(path);
        let dir = keys.0.display();
        ensure!(
            !keys.0.exists(),
            "{dir} exists, and keys are never overwritten: move it aside, also if an earlier run \
             was cut short"
        );
        let signing = match authority {
            Some(_) => format!("Have your authority sign each {dir}/NAME.csr, giving NAME.crt.\n"),
            None => String::new(),
        };
        let topology = Topology::new(file.clone())?;
        file.security = Some(ledgerline_security::issue(&topology, &keys, authority)?);
        Ok(format!(
            "{signing}Give each node only its own NAME.crt and NAME.key from {dir}/, in keys/ beside \
             its cluster file.\nroot.token can do anything, so keep it off those hosts. Clients need \
             ca.crt and a token from\n`ledgerline token create`; Prometheus needs nodes-ca.crt and \
             metrics.token."
        ))
    }
}
