//! The source's side of a copy (see `transfer`): the checkpoint that it holds open for each hollow peer.

use std::{mem, sync::Arc};

use bytes::Bytes;
use ledgerline_model::Membership;
use ledgerline_storage::table::Run;
use ledgerline_storage::{Fault, Job, Lane};

use crate::basics::Member;
use crate::catch_up::large_state::StateInfo;
use crate::catch_up::pacing::ABANDON_TICKS;
use crate::durable::manifest::{Checkpoint, Manifest};

#[derive(Default)]
pub struct Uploads {
    /// By member.
    slots: [Option<Upload>; Membership::MOST],
    /// How many in a row a peer has had no room for.
    too_large_offers: u64,
}

/// To drop one can close files that have been removed, which takes long.
pub struct Upload {
    checkpoint: Checkpoint,
    large_state: Option<StateInfo>,
    idle_ticks: u32,
    /// Repeated fetches must not pile up behind a slow disk.
    is_reading: bool,
}

pub enum Chunk {
    InMemory(Bytes),
    OnDisk(Job<Result<Bytes, Fault>>),
}

impl Uploads {
    /// A checkpoint at or after this index: the one that the peer has begun to copy, or else the latest.
    /// A state of more than `small_bytes` is left out of the manifest, to be fetched like a run.
    pub fn offer(
        &mut self,
        to: Member,
        index: u64,
        latest: &Checkpoint,
        small_bytes: usize,
    ) -> Option<(Manifest, Option<StateInfo>)> {
        if self.offered(to, index).is_none() {
            let suffices = latest.manifest.position.index >= index;
            self.slots[to.0] = suffices.then(|| Upload::new(latest.clone(), small_bytes));
        }
        let Upload { checkpoint, large_state, .. } = self.slots[to.0].as_ref()?;
        let mut manifest = checkpoint.manifest.clone();
        if large_state.is_some() {
            manifest.state.clear();
        }
        Some((manifest, *large_state))
    }

    /// What the peer has been offered, if that is at or after this index.
    pub fn offered(&self, peer: Member, index: u64) -> Option<&Checkpoint> {
        Some(&self.slots[peer.0].as_ref()?.checkpoint)
            .filter(|it| it.manifest.position.index >= index)
    }

    /// Every run that is held open for a peer has a name below this.
    pub fn offered_below(&self) -> u64 {
        let runs = self.slots.iter().flatten().flat_map(|upload| &upload.checkpoint.runs);
        runs.map(|run| run.info.name + 1).max().unwrap_or(0)
    }

    pub fn run(&self, peer: Member, hash: u64) -> Option<Arc<Run>> {
        self.slots[peer.0].as_ref()?.run(hash)
    }

    /// The peer still wants its offer. Returns whether it has one.
    pub fn renew(&mut self, peer: Member) -> bool {
        self.slots[peer.0].as_mut().map(|upload| upload.idle_ticks = 0).is_some()
    }

    /// The peer has asked for a chunk, so it has room.
    pub fn note_fetch(&mut self, peer: Member) {
        if self.renew(peer) {
            self.too_large_offers = 0;
        }
    }

    /// It must be followed by [`Self::end_read`].
    pub fn read(&mut self, peer: Member, hash: u64, offset: u64, most: usize) -> Option<Chunk> {
        let upload = self.slots[peer.0].as_mut().filter(|it| !it.is_reading)?;
        if upload.large_state.is_some_and(|it| it.hash() == hash) {
            let state = &upload.checkpoint.manifest.state;
            let rest = state.slice(state.len().min(offset as usize)..);
            return Some(Chunk::InMemory(rest.slice(..most.min(rest.len()))));
        }
        let run = upload.run(hash)?;
        upload.is_reading = true;
        let read = move || Ok(run.read_raw(run.info.start + offset, most)?.into());
        Some(Chunk::OnDisk(Job::new(Lane::Copy, read)))
    }

    /// Returns whether the peer still has an offer.
    pub fn end_read(&mut self, peer: Member) -> bool {
        self.slots[peer.0].as_mut().map(|upload| upload.is_reading = false).is_some()
    }

    pub fn end(&mut self, peer: Member) -> Option<Upload> {
        self.slots[peer.0].take()
    }

    /// Ends the upload if the peer's own table has got as far.
    pub fn end_if_held(&mut self, peer: Member, applied_index: u64) -> Option<Upload> {
        self.slots[peer.0].take_if(|it| it.checkpoint.manifest.position.index <= applied_index)
    }

    /// Ends all uploads, which would keep an old table's files open.
    pub fn end_all(&mut self) -> impl Send + use<> {
        mem::take(&mut self.slots)
    }

    /// Returns whether to compact the table, which is tried at longer and longer intervals.
    pub fn note_too_large(&mut self) -> bool {
        self.too_large_offers += 1;
        self.too_large_offers.is_power_of_two()
    }

    /// Returns the uploads that their peers have abandoned.
    pub fn tick(&mut self) -> Vec<Upload> {
        let is_abandoned = |upload: &mut Upload| {
            upload.idle_ticks += 1;
            upload.idle_ticks > ABANDON_TICKS
        };
        self.slots.iter_mut().filter_map(|slot| slot.take_if(is_abandoned)).collect()
    }
}

impl Upload {
    fn new(checkpoint: Checkpoint, small_bytes: usize) -> Self {
        let state = &checkpoint.manifest.state;
        let large_state = (state.len() > small_bytes).then(|| StateInfo::of(state));
        Self { checkpoint, large_state, idle_ticks: 0, is_reading: false }
    }

    fn run(&self, hash: u64) -> Option<Arc<Run>> {
        self.checkpoint.runs.iter().find(|run| run.info.hash == hash).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{empty_table, next_checkpoint};

    const PEER: Member = Member(1);

    #[test]
    fn a_peer_keeps_its_offer_while_that_will_do() {
        let (mut table, mut uploads) = (empty_table().1, Uploads::default());
        let [older, newer] = [5, 8].map(|index| next_checkpoint(&mut table, index));
        let offers = [(3, &older), (5, &newer), (6, &newer), (9, &newer)]
            .map(|(index, latest)| Some(uploads.offer(PEER, index, latest, 0)?.0.position.index));
        assert_eq!(offers, [Some(5), Some(5), Some(8), None]);
    }

    #[test]
    fn reads_do_not_pile_up_and_runs_are_held_open_only_while_the_peer_asks() {
        let (checkpoint, mut uploads) =
            (next_checkpoint(&mut empty_table().1, 5), Uploads::default());
        let run = checkpoint.runs[0].info;
        uploads.offer(PEER, 5, &checkpoint, 0);
        assert_eq!([(); 2].map(|()| uploads.read(PEER, run.hash, 0, 10).is_some()), [true, false]);
        assert!(uploads.end_if_held(PEER, 4).is_none());
        for _ in 0..2 {
            uploads.note_fetch(PEER);
            assert!((0..ABANDON_TICKS).all(|_| uploads.tick().is_empty()));
        }
        assert_eq!(uploads.offered_below(), run.name + 1);
        assert_eq!((uploads.tick().len(), uploads.offered_below()), (1, 0));
    }
}
