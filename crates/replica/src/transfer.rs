//! Copies the leader's checkpoint to a follower that its log no longer reaches.
//!
//! The leader *offers* a manifest. The follower fetches the runs one chunk at a time, which paces
//! the copy to its disk, and shows the offer to Raft only when it has them all. If the leader's log
//! has moved on by then it offers again, and the follower fetches only the runs that it lacks.

use std::{io, mem, sync::Arc};

use bytes::Bytes;
use ledgerline_protocol::probe;
use ledgerline_storage::table::{Run, RunInfo};
use ledgerline_storage::{Access, Disk, Fault, File, Job, Lane};
use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, SnapshotStatus};

use crate::checkpoint::{Checkpoint, Manifest};
use crate::{Finished, Replica, Seat, entries, message::Message};

/// Ticks of silence after which a fetch is repeated, an offer is renewed, or a download is dropped.
const REFETCH_TICKS: u32 = 8;
const REOFFER_TICKS: u32 = 40;
const ABANDON_TICKS: u32 = 400;

#[derive(Default)]
pub struct Transfers {
    uploads: [Option<Upload>; 3],
    download: Option<Download>,
    /// Outlives a download, because its job may still be running.
    copy: Copy,
    /// Runs copied so far.
    copied: Vec<Arc<Run>>,
    /// Accepted by Raft, and waiting to be installed.
    accepted: Option<Checkpoint>,
}

struct Upload {
    checkpoint: Checkpoint,
    idle_ticks: u32,
}

struct Download {
    from: Seat,
    term: u64,
    manifest: Manifest,
    idle_ticks: u32,
}

#[derive(Default)]
enum Copy {
    #[default]
    None,
    Fetching(Partial),
    /// A job has the [`Partial`] of the run with this hash.
    Writing(u64),
}

/// A run that is being copied.
pub struct Partial {
    info: RunInfo,
    file: Option<Arc<dyn File>>,
    offset: u64,
}

impl Replica {
    pub(crate) fn offer_checkpoint(&mut self, to: Seat, term: u64) -> Message {
        let checkpoint = self.checkpoints.latest.clone();
        let manifest = checkpoint.manifest.clone();
        self.transfers.uploads[to.0] = Some(Upload { checkpoint, idle_ticks: 0 });
        Message::Offer { term, manifest }
    }

    pub(crate) fn handle_fetch(&mut self, to: Seat, hash: u64, offset: u64) {
        let Some(run) = self.offered_run(to, hash) else { return };
        let chunk_bytes = self.tuning.chunk_bytes;
        let read = Job::new(Lane::Checkpoint, move || run.read_raw(offset, chunk_bytes));
        self.spawn(read, move |bytes| Finished::ChunkRead {
            to,
            run: hash,
            offset,
            bytes: bytes.into(),
        });
    }

    /// The follower's copy did not match its hash. If the original does not either, this stops
    /// the replica; otherwise the follower simply tries again.
    pub(crate) fn handle_bad_copy(&mut self, from: Seat, hash: u64) {
        if let Some(run) = self.offered_run(from, hash) {
            probe!("a copy of a run is bad");
            self.spawn(Job::new(Lane::Checkpoint, move || run.verify()), |()| Finished::Chore);
        }
    }

    fn offered_run(&mut self, to: Seat, hash: u64) -> Option<Arc<Run>> {
        let upload = self.transfers.uploads[to.0].as_mut()?;
        let run = upload.checkpoint.runs.iter().find(|run| run.info.hash == hash)?;
        upload.idle_ticks = 0;
        Some(run.clone())
    }

    pub(crate) fn handle_offer(&mut self, from: Seat, term: u64, manifest: Manifest) {
        let superseded = self.transfers.download.as_ref().is_some_and(|current| {
            (current.term, current.manifest.position) > (term, manifest.position)
        });
        if term >= self.raft.raft.term && !superseded {
            self.transfers.download = Some(Download { from, term, manifest, idle_ticks: 0 });
            self.continue_download();
        }
    }

    pub(crate) fn handle_chunk(&mut self, hash: u64, offset: u64, bytes: Bytes) {
        let wanted = matches!(&self.transfers.copy, Copy::Fetching(partial)
            if (partial.info.hash, partial.offset) == (hash, offset));
        if !wanted {
            return;
        }
        self.stats.snapshot_bytes_received += bytes.len() as u64;
        let Copy::Fetching(mut partial) =
            mem::replace(&mut self.transfers.copy, Copy::Writing(hash))
        else {
            unreachable!()
        };
        let disk = self.disk.clone();
        let write = Job::new(Lane::Checkpoint, move || {
            partial.append(&*disk, &bytes)?;
            if partial.offset < partial.info.bytes {
                return Ok(Finished::ChunkWritten(partial));
            }
            partial.finish(&*disk).map(Finished::Copy)
        });
        self.spawn(write, |finished| finished);
    }

    pub(crate) fn handle_chunk_written(&mut self, partial: Partial) {
        self.transfers.copy = Copy::Fetching(partial);
        self.note_progress();
    }

    pub(crate) fn handle_copied(&mut self, copy: Option<Run>) {
        let Copy::Writing(run) = mem::take(&mut self.transfers.copy) else { unreachable!() };
        match (copy, &self.transfers.download) {
            (Some(copy), _) => self.transfers.copied.push(Arc::new(copy)),
            (None, Some(download)) => self.send(download.from, Message::BadCopy { run }),
            (None, None) => {}
        }
        self.note_progress();
    }

    pub(crate) fn install_download(&mut self) {
        let checkpoint = self.transfers.accepted.take().expect("Raft was shown a whole download");
        self.install(checkpoint);
    }

    pub(crate) fn is_copying(&self, peer: Seat) -> bool {
        self.progress(peer).state == ProgressState::Snapshot
    }

    /// Raft would go on probing a follower that has acknowledged its snapshot, one message at a
    /// time. A slow one would then miss the entries that came meanwhile, and need another.
    pub(crate) fn resume_if_installed(&mut self, peer: Seat) {
        if self.is_raft_leader() && self.progress(peer).state == ProgressState::Probe {
            let progress = self.raft.raft.mut_prs().get_mut(peer.raft_id());
            progress.expect("membership is fixed").become_replicate();
        }
    }

    pub(crate) fn tick_transfers(&mut self) {
        for peer in self.me.others() {
            let Some(upload) = &mut self.transfers.uploads[peer.0] else { continue };
            upload.idle_ticks += 1;
            let progress = self.raft.raft.prs().get(peer.raft_id()).expect("membership is fixed");
            if progress.state != ProgressState::Snapshot || upload.idle_ticks > REOFFER_TICKS {
                self.transfers.uploads[peer.0] = None;
                self.raft.report_snapshot(peer.raft_id(), SnapshotStatus::Failure);
            }
        }
        let Some(download) = &mut self.transfers.download else { return };
        download.idle_ticks += 1;
        if download.idle_ticks > ABANDON_TICKS {
            self.end_download();
        } else if download.idle_ticks % REFETCH_TICKS == 0 {
            self.continue_download();
        }
    }

    fn note_progress(&mut self) {
        match &mut self.transfers.download {
            Some(download) => download.idle_ticks = 0,
            None => return self.end_download(),
        }
        self.continue_download();
    }

    fn continue_download(&mut self) {
        let Transfers { download: Some(download), copy, copied, accepted: None, .. } =
            &mut self.transfers
        else {
            return;
        };
        let (from, runs) = (download.from, &download.manifest.runs);
        match copy {
            Copy::Writing(_) => {}
            Copy::Fetching(Partial { info, offset, .. })
                if runs.iter().any(|run| run.hash == info.hash) =>
            {
                let fetch = Message::Fetch { run: info.hash, offset: *offset };
                self.send(from, fetch);
            }
            Copy::Fetching(_) => {
                probe!("a newer offer makes a half-copied run useless");
                self.discard_partial();
                self.continue_download();
            }
            Copy::None => {
                if let Err(mut info) = match_copies(runs, copied, self.table.runs()) {
                    info.name = self.table.new_name();
                    *copy = Copy::Fetching(Partial { info, file: None, offset: 0 });
                    self.continue_download();
                }
            }
        }
    }

    /// Shows Raft a download that is complete. It may count on runs of the present table, so no
    /// merge may be adopted between this and its installation.
    pub(crate) fn finish_download(&mut self) {
        let Transfers { download: Some(download), copy: Copy::None, copied, .. } = &self.transfers
        else {
            return;
        };
        let Ok(runs) = match_copies(&download.manifest.runs, copied, self.table.runs()) else {
            return;
        };
        let Download { from, term, manifest, .. } = self.transfers.download.take().expect("done");
        let mut message = eraftpb::Message::default();
        (message.msg_type, message.term) = (MessageType::MsgSnapshot, term);
        (message.from, message.to) = (from.raft_id(), self.me.raft_id());
        message.set_snapshot(entries::snapshot_at(manifest.position));
        self.step(message);
        if self.raft.snap().is_some() {
            self.transfers.copied.retain(|copy| !runs.iter().any(|run| Arc::ptr_eq(run, copy)));
            self.transfers.accepted = Some(Checkpoint { manifest, runs });
        }
        self.end_download();
    }

    fn end_download(&mut self) {
        self.transfers.download = None;
        self.discard_partial();
        for run in mem::take(&mut self.transfers.copied) {
            self.table.discard(run.info.name);
        }
    }

    fn discard_partial(&mut self) {
        if let Copy::Fetching(partial) = &self.transfers.copy {
            if partial.file.is_some() {
                self.table.discard(partial.info.name);
            }
            self.transfers.copy = Copy::None;
        }
    }
}

/// A copy of its own for each of the runs, or else the first run that has none. The table has
/// most of them if the last snapshot was out of date by the time it had been installed.
fn match_copies(
    runs: &[RunInfo],
    copied: &[Arc<Run>],
    table: &[Arc<Run>],
) -> Result<Vec<Arc<Run>>, RunInfo> {
    let mut copies = [copied, table].concat();
    let mut take = |run: &RunInfo| {
        let at = copies.iter().position(|copy| copy.info.hash == run.hash).ok_or(*run)?;
        Ok(copies.swap_remove(at))
    };
    runs.iter().map(&mut take).collect()
}

impl Partial {
    fn append(&mut self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(disk.create(&Run::file_name(self.info.name), Access::Bulk)?),
        };
        file.write_at(self.offset, bytes)?;
        self.offset += bytes.len() as u64;
        Ok(())
    }

    /// `None` if what arrived is not the run that was offered.
    fn finish(self, disk: &dyn Disk) -> Result<Option<Run>, Fault> {
        self.file.expect("a run is never empty").sync()?;
        disk.sync()?;
        match Run::open(disk, self.info).and_then(|run| run.verify().map(|()| run)) {
            Err(Fault::Damaged(_)) => {
                disk.remove(&Run::file_name(self.info.name))?;
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}
