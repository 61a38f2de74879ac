//! The latest layout that a node has had, kept in its data directory.
//!
//! The coordinators have it too, so a file that is missing, old or damaged costs only time.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Topology, layout::Layout, partition_hash};
use tracing::warn;

const NAME: &str = "layout";

/// Writes on a thread of its own, because the disk may be slow.
pub struct LayoutFile {
    topologies: mpsc::Sender<Arc<Topology>>,
    writer: thread::JoinHandle<()>,
}

impl LayoutFile {
    /// `first`, with the layout that is kept in the directory if there is one.
    pub fn load(data_dir: &Path, first: &Arc<Topology>) -> Arc<Topology> {
        let path = data_dir.join(NAME);
        if !path.exists() {
            return first.clone();
        }
        read(&path, first).map(Arc::new).unwrap_or_else(|error| {
            warn!(?path, "ignoring the layout that was kept, and fetching it again: {error:#}");
            first.clone()
        })
    }

    pub fn keep_in(data_dir: PathBuf) -> io::Result<Self> {
        let (topologies, queue) = mpsc::channel::<Arc<Topology>>();
        let writer = thread::Builder::new().name("layout".into()).spawn(move || {
            for topology in queue {
                if let Err(error) = write(&data_dir, &topology) {
                    warn!(%error, "cannot keep the layout, so the next start will fetch it again");
                }
            }
        })?;
        Ok(Self { topologies, writer })
    }

    pub fn save(&self, topology: Arc<Topology>) {
        self.topologies.send(topology).expect("a panic ends the process");
    }

    /// Waits for the disk.
    pub fn close(self) {
        drop(self.topologies);
        self.writer.join().expect("a panic ends the process");
    }
}

/// It covers the fingerprint, so another cluster's file counts as damaged.
fn checksum(topology: &Topology, json: &str) -> String {
    format!("{:016x}", partition_hash(json) ^ topology.fingerprint())
}

fn read(path: &Path, first: &Topology) -> Result<Topology> {
    let text = fs::read_to_string(path)?;
    let (sum, json) = text.split_once('\n').context("it is cut short")?;
    ensure!(sum == checksum(first, json), "it is damaged, or another cluster's");
    Ok(first.with_layout(Layout::from_json(json.as_bytes())?)?)
}

fn write(data_dir: &Path, topology: &Topology) -> io::Result<()> {
    let (path, json) = (data_dir.join(NAME), topology.layout().to_json());
    let draft_path = path.with_extension("new");
    let mut draft = File::create(&draft_path)?;
    write!(draft, "{}\n{json}", checksum(topology, &json))?;
    draft.sync_all()?;
    fs::rename(draft_path, path)?;
    File::open(data_dir)?.sync_all()
}
