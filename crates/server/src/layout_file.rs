//! The latest layout that a node has had, kept in its data directory, with the tickets by which it can tell of it.
//!
//! The coordinators have it too, so a file that is missing, old or damaged costs only time. The exception is a
//! layout that allows more old disks. A node that loses that is one of the bad disks until it has it again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::{mem, thread};

use anyhow::{Context, Result, ensure};
use ledgerline_model::{Topology, layout::Layout, partition_hash};
use ledgerline_protocol::codec;
use tracing::warn;

use crate::network::Tickets;

const NAME: &str = "layout";
const TICKETS: &str = "tickets";

enum Kept {
    Layout(Arc<Topology>),
    Tickets(Tickets),
}

/// At most one of each kind, in the order in which they were last saved.
type Unwritten = Mutex<Vec<Kept>>;

/// Writes on a thread of its own, because the disk may be slow. It skips whatever has been replaced meanwhile.
pub struct LayoutFile {
    unwritten: Arc<Unwritten>,
    bell: mpsc::SyncSender<()>,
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

    /// The coordinators give them again, if the file is missing or damaged.
    pub fn load_tickets(data_dir: &Path) -> Tickets {
        codec::decode(&fs::read(data_dir.join(TICKETS)).unwrap_or_default()).unwrap_or_default()
    }

    pub fn keep_in(data_dir: PathBuf) -> io::Result<Self> {
        let (unwritten, (bell, rings)) = (Arc::default(), mpsc::sync_channel(1));
        let due = Arc::clone(&unwritten);
        let writer = thread::Builder::new().name("layout".into()).spawn(move || {
            for kept in rings.iter().flat_map(|()| mem::take(&mut *lock(&due))) {
                if let Err(error) = write(&data_dir, kept) {
                    warn!(%error, "cannot keep the layout, so the next start will fetch it again");
                }
            }
        })?;
        Ok(Self { unwritten, bell, writer })
    }

    pub fn save(&self, topology: Arc<Topology>) {
        self.queue(Kept::Layout(topology));
    }

    /// Returns once it is on the disk, after all that was queued before.
    pub fn save_now(self, data_dir: PathBuf, topology: Arc<Topology>) -> io::Result<Self> {
        self.close();
        write(&data_dir, Kept::Layout(topology))?;
        Self::keep_in(data_dir)
    }

    pub fn save_tickets(&self, tickets: &Tickets) {
        self.queue(Kept::Tickets(tickets.clone()));
    }

    fn queue(&self, kept: Kept) {
        let mut unwritten = lock(&self.unwritten);
        unwritten.retain(|it| mem::discriminant(it) != mem::discriminant(&kept));
        unwritten.push(kept);
        // If it has rung already, the writer has yet to look.
        _ = self.bell.try_send(());
    }

    /// Waits for the disk.
    pub fn close(self) {
        drop(self.bell);
        self.writer.join().expect("a panic ends the process");
    }
}

fn lock(unwritten: &Unwritten) -> MutexGuard<'_, Vec<Kept>> {
    unwritten.lock().expect("a panic ends the process")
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

fn write(data_dir: &Path, kept: Kept) -> io::Result<()> {
    let (name, bytes) = match kept {
        Kept::Layout(topology) => {
            let json = topology.layout().to_json();
            (NAME, format!("{}\n{json}", checksum(&topology, &json)).into_bytes())
        }
        Kept::Tickets(tickets) => (TICKETS, codec::encode(&tickets)),
    };
    let path = data_dir.join(name);
    let draft_path = path.with_extension("new");
    let mut draft =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft_path)?;
    draft.write_all(&bytes)?;
    draft.sync_all()?;
    fs::rename(draft_path, path)?;
    File::open(data_dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use ledgerline_model::StoreKind;
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};

    use super::*;

    #[test]
    fn a_disk_that_hangs_leaves_only_the_latest_layout_waiting() {
        let members = |group: &str| Vec::from([0, 1, 2].map(|member| format!("{group}{member}")));
        let store =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![members("s")] };
        let file = ClusterFile::of_groups(members("c"), vec![members("c")], vec![store]);
        let (topology, dir) =
            (Arc::new(Topology::new(file).unwrap()), tempfile::tempdir().unwrap());
        // To open a pipe for writing hangs until somebody reads it.
        let pipe = dir.path().join(TICKETS).with_extension("new");
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let layouts = LayoutFile::keep_in(dir.path().into()).unwrap();
        layouts.save_tickets(&Tickets::default());
        (0..1_000).for_each(|_| layouts.save(topology.clone()));
        assert!(Arc::strong_count(&topology) <= 3);

        fs::read(pipe).unwrap();
        layouts.close();
        assert!(read(&dir.path().join(NAME), &topology).is_ok());
    }
}
