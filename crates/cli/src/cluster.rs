//! The arguments that most commands share: which cluster, and as whom.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, fs::File, io, io::Write, sync::Arc, sync::OnceLock};

use anyhow::{Context, Result, ensure};
use ledgerline_client::{Client, Credentials};
use ledgerline_local::note;
use ledgerline_model::access::ROOT_APP;
use ledgerline_model::layout::Pool;
use ledgerline_model::{Membership, NodeId, Topology, cluster::ClusterFile};
use ledgerline_security::Keys;
use ledgerline_text_file as text_file;

/// Operators' commands must work while the coordinators are down.
pub const BY_THE_FILE: &str = "No coordinator gave the layout, so this goes by the cluster file, which lacks \
                               any later stores, hosts and moves";

#[derive(clap::Args)]
pub struct ClusterArg {
    /// The cluster file, as written by `init` or `dev`
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "FILE", group = "ClusterArg")]
    cluster: PathBuf,
    #[command(flatten)]
    identity: IdentityArg,
    #[arg(skip)]
    current: OnceLock<Arc<Topology>>,
}

#[derive(clap::Args, Default)]
pub struct IdentityArg {
    /// For a secure cluster. Other users can see arguments, so prefer the variable [default:
    /// keys/root.token beside the cluster file]
    #[arg(long, env = "LEDGERLINE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The authority to trust [default: the cluster file's]
    #[arg(long, env = "LEDGERLINE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Use this application's transaction ids instead of the token's own. Needs `admin`
    #[arg(long, value_name = "NAME")]
    as_app: Option<String>,
}

#[derive(clap::Args)]
pub struct ReplicasArg {
    /// Replicas of the catalog and of each decision group, in a new cluster, which gets at least that
    /// many coordinators. Any minority of them may fail. Shards always have three [default: as `init`
    /// chooses for a named shape, else 3]
    #[arg(long, value_name = "3|5..12", value_parser = group_size)]
    pub coordinator_replicas: Option<usize>,
}

pub fn group_size(text: &str) -> Result<usize> {
    text.parse().ok().filter(|&it| Membership::is_size(it)).context("it must be 3, or 5 to 12")
}

impl ClusterArg {
    pub fn load(&self) -> Result<Arc<Topology>> {
        self.current.get().cloned().map_or_else(|| load(&self.cluster), Ok)
    }

    /// The same, with the nodes and stores that have been added. It says so if no coordinator answers in time.
    /// Later clients have those too. Call it outside the runtime.
    pub fn load_current(&self) -> Result<Arc<Topology>> {
        let client = crate::block_on(async {
            let client = self.client()?;
            let current = client.try_refreshed().await;
            Ok(current.inspect_err(|why| note!("{BY_THE_FILE}: {why}.")).unwrap_or(client))
        })?;
        Ok(self.current.get_or_init(|| client.topology().clone()).clone())
    }

    /// Call it within the runtime.
    pub fn client(&self) -> Result<Client> {
        let topology = self.load()?;
        let credentials = self.credentials(&topology)?;
        Ok(Client::new_as(topology, credentials))
    }

    pub fn path(&self) -> &Path {
        &self.cluster
    }

    pub fn credentials(&self, topology: &Topology) -> Result<Credentials> {
        self.identity.credentials(&self.cluster, topology)
    }

    /// For asking about an id. An operator who meant an application's, and was told of the root
    /// token's own, would take a committed sale for a cancelled one.
    pub fn client_of_an_app(&self) -> Result<Client> {
        let topology = self.load()?;
        let Credentials { token, app, .. } = self.credentials(&topology)?;
        let root = topology.file().security.as_ref().map(|security| &security.root_token);
        ensure!(
            app.is_some() || token.is_none_or(|token| Some(&token.hash()) != root),
            "each application has its own ids. Say whose this is: --as-app NAME, or --as-app \
             {ROOT_APP} if it was sent with the root token"
        );
        self.client()
    }
}

impl IdentityArg {
    pub fn credentials(&self, cluster_file: &Path, topology: &Topology) -> Result<Credentials> {
        if topology.file().security.is_none() {
            return Ok(Credentials::default());
        }
        // Parsed here, because clap would print a value that it finds malformed.
        let token = match &self.token {
            Some(token) => token.parse()?,
            None => Keys::beside(cluster_file)
                .read_root_token()
                .context("this cluster needs a token: set LEDGERLINE_TOKEN")?,
        };
        let read = |path| text_file::read(path).with_context(|| format!("reading {path:?}"));
        let authority = self.ca.as_ref().map(read).transpose()?;
        Ok(Credentials { token: Some(token), authority, app: self.as_app.clone() })
    }
}

pub fn load(file: &Path) -> Result<Arc<Topology>> {
    let load = || -> Result<_> {
        let topology = Topology::new(ClusterFile::parse(&text_file::read(file)?)?)?;
        topology.file().check_addresses()?;
        Ok(topology)
    };
    load().map(Arc::new).with_context(|| file.display().to_string())
}

/// Waits for any other command that is changing the file or its keys.
pub fn lock(path: &Path) -> Result<File> {
    let lock = || -> io::Result<_> {
        fs::metadata(path)?;
        let file = File::options().append(true).create(true).open(path.with_extension("lock"))?;
        file.lock().map(|()| file)
    };
    lock().with_context(|| path.display().to_string())
}

/// The file holds the cluster's id, so it must never be half written, even by a power cut.
pub fn save(file: &ClusterFile, path: &Path) -> Result<()> {
    let refusal = || format!("{} would be invalid, so it has not been written", path.display());
    Topology::new(file.clone()).with_context(refusal)?;
    let old = fs::read_to_string(path).unwrap_or_default();
    let removals = old.lines().filter(|it| it.starts_with(REMOVED));
    replace(path, &removals.fold(file.to_toml(), |text, line| text + line + "\n"))
}

/// Begins a comment that names a node, for the Helm chart. Earlier builds would refuse a new field.
pub const REMOVED: &str = "# Removed: ";

/// The nodes that have been removed, and that the file lists without saying so.
pub fn unnoted_removals(topology: &Topology, path: &Path) -> Result<Vec<String>> {
    if !topology.layout().nodes.iter().any(|it| it.pool == Pool::Removed) {
        return Ok(Vec::new());
    }
    let text = text_file::read(path)?;
    let noted = BTreeSet::from_iter(text.lines().filter_map(|it| it.strip_prefix(REMOVED)));
    let file = ClusterFile::parse(&text)?;
    let names = file.nodes.into_iter().chain(file.spares).map(|it| it.name);
    let has_gone = |it: &str| topology.has_removed(it) && topology.node_named(it).is_none();
    Ok(names.filter(|it| has_gone(it) && !noted.contains(&**it)).collect())
}

pub fn note_removals(topology: &Topology, path: &Path) -> Result<()> {
    if unnoted_removals(topology, path)?.is_empty() {
        return Ok(());
    }
    let _turn = lock(path)?;
    let new = unnoted_removals(topology, path)?.into_iter().map(|it| format!("{REMOVED}{it}"));
    let start = if fs::read_to_string(path)?.ends_with('\n') { "" } else { "\n" };
    // In place, so that the file keeps its owner and its mode.
    let mut file = File::options().append(true).open(path)?;
    file.write_all(new.fold(start.to_owned(), |text, line| text + &line + "\n").as_bytes())?;
    Ok(file.sync_all()?)
}

pub fn replace(path: &Path, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let draft_path = path.with_extension("new");
        let mut draft = File::create(&draft_path)?;
        draft.write_all(text.as_bytes())?;
        draft.sync_all()?;
        fs::rename(draft_path, path)?;
        File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("writing {}", path.display()))
}

pub fn node_named(topology: &Topology, name: &str) -> Result<NodeId> {
    topology.node_named(name).with_context(|| format!("the cluster file has no node `{name}`"))
}
