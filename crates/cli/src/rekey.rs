//! `ledgerline rekey`: new keys for a cluster, or its first.

use std::{fs, path::Path, path::PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_local::say;
use ledgerline_model::{Topology, cluster::ClusterFile};
use ledgerline_security::Keys;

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
}

#[derive(clap::Args)]
pub struct AuthorityArg {
    /// Your own authority's certificate. You then get a signing request for each node
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
}

pub fn run(Args { cluster, authority }: Args) -> Result<()> {
    let mut file = crate::cluster::load(&cluster)?.file().clone();
    let advice = authority.issue(&mut file, &cluster)?;
    crate::cluster::save(&file, &cluster)?;
    say!(
        "Changed {}. Copy it to every host, and restart every node.\n\n{advice}",
        cluster.display()
    );
    Ok(())
}

impl AuthorityArg {
    /// Secures `file`, which is to be written at `path`. Returns what to do with the keys.
    pub fn issue(&self, file: &mut ClusterFile, path: &Path) -> Result<String> {
        let read = |path| fs::read_to_string(path).with_context(|| format!("reading {path:?}"));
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
             ca.crt and a token from\n`ledgerline token create`; Prometheus needs ca.crt and \
             metrics.token."
        ))
    }
}
